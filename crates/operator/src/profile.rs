use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use postern_admin::Keepers;
use postern_wire::{PublicKey, SigningKey};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

/// An `admin.toml`: one operator's secret key, and how to reach the network's authority.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    version: u32,
    /// The public half of the network's root key.
    pub root: PublicKey,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
    /// The keys of nodes that were listed once. Rolled-back nodes may take one for their leader, but this client does not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<PublicKey>,
    /// The newest signing key, at a time when all of those had been replaced. Only the root key's word on a later
    /// one takes any of them back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_by_signer: Option<u32>,
    pub authorities: Vec<Contact>,
    /// As last heard from a leader. A file beside this one has them if they have changed since it was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keepers: Option<Keepers>,
    /// The file that it came from, and the nodes that this listed then.
    #[serde(skip)]
    source: Option<(PathBuf, Vec<Contact>)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub address: String,
    pub key: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct KeepersNote {
    root: PublicKey,
    keepers: Keepers,
}

impl KeepersNote {
    fn beside(profile: &Path) -> PathBuf {
        profile.with_added_extension("relays")
    }

    /// Another user could put a key of their own there, and read the names in what is sealed to it.
    fn load(profile: &Path) -> Option<Self> {
        let path = Self::beside(profile);
        postern_net::check_private(&path).ok()?;
        toml::from_str(&std::fs::read_to_string(path).ok()?).ok()
    }
}

impl Profile {
    pub fn new(root: PublicKey, key: &SigningKey, authorities: Vec<Contact>) -> Self {
        Self {
            version: VERSION,
            root,
            secret_key: *key.seed(),
            replaced: Vec::new(),
            replaced_by_signer: None,
            authorities,
            keepers: None,
            source: None,
        }
    }

    /// Refuses a file that other users can read or change.
    pub fn load(path: &Path) -> io::Result<Self> {
        let fault = |kind, what: &str| io::Error::new(kind, format!("{}: {what}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| fault(error.kind(), &error.to_string()))?;
        // The parser's full message would quote the file, secret and all.
        let profile: Self = toml::from_str(&text).map_err(|error| {
            fault(ErrorKind::InvalidData, &format!("not an operator's file: {}", error.message()))
        })?;
        if profile.version != VERSION {
            return Err(fault(ErrorKind::InvalidData, "written by a later release of Postern"));
        }
        postern_net::check_private(path).map_err(|error| fault(error.kind(), &error.to_string()))?;
        // A pipe gives its text once, and to open it again may wait for ever.
        let source = path.is_file().then(|| (path.into(), profile.authorities.clone()));
        let noted =
            source.as_ref().and_then(|_| KeepersNote::load(path)).filter(|it| it.root == profile.root);
        Ok(Self { source, keepers: noted.map(|it| it.keepers).or(profile.keepers.clone()), ..profile })
    }

    /// The profile's own file is never rewritten unasked, since it has the only copy of a key.
    pub(crate) fn note_keepers(&mut self, keepers: Keepers) {
        // An authority that has just lost its data knows no relay yet, though those in the note still run.
        if keepers.relays.is_empty() && self.keepers.is_some() {
            return;
        }
        if let Some((path, _)) = self.source.as_ref().filter(|_| self.keepers.as_ref() != Some(&keepers)) {
            let note = toml::to_string(&KeepersNote { root: self.root, keepers: keepers.clone() })
                .expect("TOML can hold it");
            let text = format!(
                "# Where commands leave a revocation while the authority is out. They keep it up to date.\n{note}"
            );
            // The folder may be read-only. The relays in the profile itself must do then.
            _ = postern_net::write_secret(&KeepersNote::beside(path), text.as_bytes());
        }
        self.keepers = Some(keepers);
    }

    /// Takes the nodes that have been saved in its file since it was read. Returns whether those are others.
    pub(crate) fn follow_file(&mut self) -> bool {
        let saved = self.source.as_ref().and_then(|(path, listed)| {
            Self::load(path).ok().filter(|saved| saved.root == self.root && saved.authorities != *listed)
        });
        saved.map(|saved| *self = saved.with_key(&self.key())).is_some()
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        postern_net::write_secret(path, self.to_text().as_bytes())
    }

    pub fn to_text(&self) -> String {
        let text = toml::to_string(self).expect("TOML can hold each of its fields");
        format!("# A Postern operator's key. Whoever has this file acts as that operator.\n{text}")
    }

    /// The same network, for the holder of another key.
    pub fn with_key(&self, key: &SigningKey) -> Self {
        Self { secret_key: *key.seed(), ..self.clone() }
    }

    /// Notes as replaced whichever nodes it listed and these are not.
    pub fn set_authorities(&mut self, present: Vec<Contact>) {
        self.replaced.extend(std::mem::replace(&mut self.authorities, present).iter().map(|node| node.key));
        self.replaced.retain(|key| self.authorities.iter().all(|node| node.key != *key));
        self.replaced.sort();
        self.replaced.dedup();
        self.replaced_by_signer = None;
    }

    pub fn key(&self) -> SigningKey {
        SigningKey::from_seed(self.secret_key)
    }
}

#[cfg(test)]
mod tests {
    use postern_admin::Keeper;

    use super::*;

    #[test]
    fn an_authority_that_knows_no_relay_does_not_empty_the_list_of_keepers() {
        let key = SigningKey::from_seed([1; 32]);
        let mut profile = Profile::new(key.public(), &key, Vec::new());
        let relay = Keeper { name: "north".into(), address: "north.test:7000".into(), key: key.public() };
        let known = Keepers { reader: key.public(), relays: vec![relay] };
        profile.note_keepers(known.clone());
        profile.note_keepers(Keepers { relays: Vec::new(), ..known.clone() });
        assert_eq!(profile.keepers, Some(known));
    }
}
