//! A relay's folder: what says who it is and where it listens, beside its `data` folder.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use postern_net::{CertificateFiles, Routes, create_folder, read_key, write_key, write_secret};
use postern_relay::Identity;
use postern_wire::{Entropy, SigningKey, pb};
use serde::{Deserialize, Serialize};

use crate::webhook::WakeUrl;

const CONFIG_FILE: &str = "relay.toml";
const KEY_FILE: &str = "relay.key";
const INVITE_FILE: &str = "relay.invite";
const VERSION: u32 = 1;
const METRICS_DEFAULT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9471);

/// `relay.toml`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub version: u32,
    pub listen: SocketAddr,
    pub metrics: SocketAddr,
    /// Relative to the relay's folder, or absolute.
    pub data: PathBuf,
    /// The relay treats its disk as full beyond this.
    pub disk_bytes_max: Option<u64>,
    /// The threads that serve, and so the cores that it can use. By default one for each core, up to eight.
    pub workers: Option<NonZeroU8>,
    /// Called when mail waits for a phone that has left a token.
    pub wake_url: Option<WakeUrl>,
    /// Lets it serve off loopback with no nftables table, though a relay that is slow to die can then leak.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_weak_fence: bool,
    #[serde(default, skip_serializing_if = "Routes::is_empty")]
    pub routes: Routes,
    /// Lets in browsers, and phones on networks that pass only HTTPS.
    pub wss: Option<CertificateFiles>,
}

impl RelayConfig {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(CONFIG_FILE);
        ensure!(path.exists(), "{} does not exist; the first start needs --invite", path.display());
        let read = || {
            let config: Self = toml::from_str(&fs::read_to_string(&path)?)?;
            ensure!(config.version == VERSION, "this release does not know version {}", config.version);
            Ok(config)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        Ok(write_secret(&dir.join(CONFIG_FILE), toml::to_string(self)?.as_bytes())?)
    }
}

pub(crate) struct Folder {
    pub(crate) config: RelayConfig,
    pub(crate) key: SigningKey,
    pub(crate) identity: Identity,
}

impl Folder {
    pub(crate) fn open(dir: &Path) -> Result<Self> {
        let mut config = RelayConfig::read(dir)?;
        config.data = dir.join(config.data);
        config.wss = config.wss.map(|files| files.under(dir));
        let key = read_key(&dir.join(KEY_FILE))?;
        let mut identity = Identity::from_invite(&read_invite(dir)?, key.public())?;
        identity.known_nodes = crate::known_nodes::read(dir)?;
        Ok(Self { config, key, identity })
    }
}

/// Makes a relay's folder from its invite. What is there already is kept, so it is harmless to repeat.
pub fn init(dir: &Path, invite: &str, listen: Option<SocketAddr>, metrics: Option<SocketAddr>) -> Result<()> {
    let invite = pb::Invite::from_text(invite)?;
    ensure!(!invite.authorities.is_empty(), "this is a device's invite; `postern relay add` makes a relay's");
    let new_key = SigningKey::generate(&mut Entropy::from_os());
    Identity::from_invite(&invite, new_key.public())?;
    let listen = listen
        .or_else(|| postern_net::listen_address(&invite.own_address))
        .with_context(|| format!("the invite's address {:?} has no port", invite.own_address))?;

    create_folder(dir).context("cannot make the relay's folder")?;
    let known = read_invite(dir).ok();
    ensure!(
        known.as_ref().is_none_or(|known| known.subject == invite.subject),
        "{} belongs to another relay; give this one a folder of its own",
        dir.display()
    );
    if known.as_ref() != Some(&invite) {
        write_secret(&dir.join(INVITE_FILE), format!("{}\n", invite.to_text()).as_bytes())?;
    }
    // The configuration comes last and marks the folder as complete. After that a key is never made
    // afresh, since the network knows the relay by the old one.
    if dir.join(CONFIG_FILE).exists() {
        return Ok(());
    }
    if !dir.join(KEY_FILE).exists() {
        write_key(&dir.join(KEY_FILE), &new_key)?;
    }
    let (metrics, data) = (metrics.unwrap_or(METRICS_DEFAULT), "data".into());
    RelayConfig {
        version: VERSION,
        listen,
        metrics,
        data,
        disk_bytes_max: None,
        workers: None,
        wake_url: None,
        allow_weak_fence: false,
        routes: Routes::new(),
        wss: None,
    }
    .write(dir)
}

fn read_invite(dir: &Path) -> Result<pb::Invite> {
    let path = dir.join(INVITE_FILE);
    let read = || anyhow::Ok(pb::Invite::from_text(&fs::read_to_string(&path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invite(subject: u8, own_address: &str) -> pb::Invite {
        let key = SigningKey::from_seed([1; 32]).public().to_bytes();
        pb::Invite {
            root_key: key.clone(),
            subject: vec![subject; 16].into(),
            secret: vec![2; 32].into(),
            authorities: vec![pb::Contact { address: "127.0.0.1:1".into(), key, zone: "north".into() }],
            own_address: own_address.into(),
            ..Default::default()
        }
    }

    #[test]
    fn a_second_init_keeps_the_key_and_the_operators_edits() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, text) = (dir.path(), invite(1, "relay.example:7400").to_text());
        init(dir, &text, None, None).unwrap();
        let key = Folder::open(dir).unwrap().key.public();
        let mut config = RelayConfig::read(dir).unwrap();
        assert_eq!(config.listen.to_string(), "[::]:7400");
        config.disk_bytes_max = Some(1 << 30);
        config.routes.insert("a:1".into(), "b:2".into());
        config.write(dir).unwrap();

        init(dir, &text, None, None).unwrap();
        assert_eq!(Folder::open(dir).unwrap().key.public(), key);
        assert_eq!(RelayConfig::read(dir).unwrap(), config);
    }

    #[test]
    fn the_wrong_invite_and_a_mistyped_setting_are_named() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        let refusal = |invite: &str| format!("{:#}", init(dir, invite, None, None).unwrap_err());
        assert!(refusal("postern1?").contains("malformed invite"));
        assert!(refusal(&pb::Invite::default().to_text()).contains("device's invite"));
        assert!(refusal(&invite(1, "relay.example").to_text()).contains("has no port"));
        assert_eq!(fs::read_dir(dir).unwrap().count(), 0);

        init(dir, &invite(1, "127.0.0.1:7400").to_text(), None, None).unwrap();
        assert!(refusal(&invite(2, "127.0.0.1:7400").to_text()).contains("another relay"));
        let path = dir.join(CONFIG_FILE);
        fs::write(&path, fs::read_to_string(&path).unwrap() + "disk_max = 5\n").unwrap();
        assert!(format!("{:#}", RelayConfig::read(dir).unwrap_err()).contains("disk_max"));
    }
}
