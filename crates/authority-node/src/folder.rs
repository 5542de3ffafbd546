//! A node's folder. Everything outside `data/` is enough for the node to rejoin.

use std::fs::{self, File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use postern_authority::{Genesis, ListNumber};
use postern_net::{CertificateFiles, Routes, create_folder, read_key, write_key, write_secret};
use postern_wire::SigningKey;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::error::{Error, about};
use crate::notes;
use crate::roster::Roster;

const CONFIG: &str = "authority.toml";
pub(crate) const KEY: &str = "node.key";
const GENESIS: &str = "genesis.toml";
const MEMBERS: &str = "members.toml";
/// Its presence tells a node with an empty log that the network is not a new one, whatever the root key says.
const IN_USE: &str = "in-use.toml";
/// Of every TOML file here.
const VERSION: u32 = 1;

/// `authority.toml`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Config {
    /// Checked and written as for the other files. It is named here since unknown settings are refused.
    #[serde(rename = "version", skip_serializing)]
    pub _version: IgnoredAny,
    pub listen: SocketAddr,
    /// By default `127.0.0.1:9470`.
    pub metrics: Option<SocketAddr>,
    /// Relative to the node's folder.
    pub data: PathBuf,
    #[serde(default, skip_serializing_if = "Routes::is_empty")]
    pub routes: Routes,
    /// Lets a browser that finds no relay ask the way.
    pub wss: Option<CertificateFiles>,
}

/// `members.toml`.
#[derive(Serialize, Deserialize)]
struct Members {
    #[serde(flatten)]
    roster: Roster,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    placement: Option<ListNumber>,
}

pub(crate) struct Folder {
    pub dir: PathBuf,
    pub config: Config,
    pub key: SigningKey,
    pub genesis: Genesis,
    pub roster: Roster,
}

impl Folder {
    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        Ok(Self {
            dir: dir.to_owned(),
            config: read_toml(&dir.join(CONFIG))?,
            key: read_key(&dir.join(KEY))?,
            genesis: read_toml(&dir.join(GENESIS))?,
            roster: read_roster(dir)?,
        })
    }

    pub(crate) fn check_vacant(dir: &Path) -> Result<(), Error> {
        match [CONFIG, KEY].map(|name| dir.join(name)).into_iter().find(|path| path.exists()) {
            Some(path) => Err(Error::bad_file(&path, "already exists; choose a folder that holds no node")),
            None => Ok(()),
        }
    }

    pub(crate) fn write(&self) -> Result<(), Error> {
        create_folder(&self.dir)?;
        write_key(&self.dir.join(KEY), &self.key)?;
        write_toml(&self.dir.join(GENESIS), "Holds the network's secret keys. Do not edit.", &self.genesis)?;
        write_roster(&self.dir, &self.roster)?;
        write_toml(&self.dir.join(CONFIG), "An authority node's settings, read when it starts.", &self.config)
    }

    /// Operators copy a folder to its machine, and tools that copy do not sync.
    pub(crate) fn sync(&self) -> Result<(), Error> {
        for name in [CONFIG, KEY, GENESIS, MEMBERS, "."] {
            let path = self.dir.join(name);
            File::open(&path).and_then(|file| file.sync_all()).map_err(about(path.display()))?;
        }
        Ok(())
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.dir.join(&self.config.data)
    }

    /// Keeps other processes out for as long as the file is open.
    pub(crate) fn lock(&self) -> Result<File, Error> {
        let folder = File::open(&self.dir).map_err(about(self.dir.display()))?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(self.dir.clone())),
            Err(TryLockError::Error(error)) => Err(about(self.dir.display())(error).into()),
        }
    }
}

fn read_roster(dir: &Path) -> Result<Roster, Error> {
    let Members { roster, placement } = read_toml(&dir.join(MEMBERS))?;
    // Earlier releases wrote no number, and noted each placement after the nodes that it names.
    let noted = || notes::placement(dir).map(|noted| noted.as_ref().map(ListNumber::of).unwrap_or_default());
    Ok(Roster { number: placement.map_or_else(noted, Ok)?, ..roster })
}

pub(crate) fn write_roster(dir: &Path, roster: &Roster) -> Result<(), Error> {
    let placement = Some(roster.number).filter(|number| *number != ListNumber::default());
    let members = Members { roster: roster.clone(), placement };
    write_toml(&dir.join(MEMBERS), "The authority's nodes. The node keeps this file up to date.", &members)
}

pub(crate) fn was_in_use(dir: &Path) -> bool {
    dir.join(IN_USE).exists()
}

pub(crate) fn write_in_use(dir: &Path) -> Result<(), Error> {
    write_toml(&dir.join(IN_USE), "This network has had relays. Do not remove.", &toml::Table::new())
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = fs::read_to_string(path).map_err(|error| Error::bad_file(path, error))?;
    match parse::<Versioned>(path, &text)?.version {
        VERSION => parse(path, &text),
        other => Err(Error::bad_file(path, format!("this release does not know version {other}"))),
    }
}

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

fn parse<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, Error> {
    toml::from_str(text).map_err(|error: toml::de::Error| {
        // The error's own text quotes the line, which may hold a key.
        let before = text.as_bytes().get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
        let line = before.split(|byte| *byte == b'\n').count();
        Error::bad_file(path, format!("line {line}: {}", error.message()))
    })
}

pub(crate) fn write_toml(path: &Path, heading: &str, value: &impl Serialize) -> Result<(), Error> {
    let text = toml::to_string(value).map_err(|error| Error::bad_file(path, error))?;
    Ok(write_secret(path, format!("# {heading}\nversion = {VERSION}\n{text}").as_bytes())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Written by the first release, for a network that was never used.
    fn sample() -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/samples/folder-v1");
        for name in [CONFIG, KEY, GENESIS, MEMBERS] {
            write_secret(&dir.path().join(name), &fs::read(samples.join(name)).unwrap()).unwrap();
        }
        dir
    }

    #[test]
    fn a_folder_of_version_1_is_read_and_written_alike() {
        let (old, new) = (sample(), tempfile::tempdir().unwrap());
        let folder = Folder { dir: new.path().to_owned(), ..Folder::read(old.path()).unwrap() };
        assert!(folder.roster.is_voter(folder.key.public()));
        folder.write().unwrap();
        for name in [CONFIG, KEY, GENESIS, MEMBERS] {
            assert_eq!(fs::read(old.path().join(name)).unwrap(), fs::read(new.path().join(name)).unwrap());
        }
    }

    #[test]
    fn a_file_of_a_later_version_is_refused_by_its_version() {
        for name in [CONFIG, GENESIS, MEMBERS] {
            let dir = sample();
            fs::write(dir.path().join(name), "version = 2\nnovelty = true\n").unwrap();
            let error = Folder::read(dir.path()).err().unwrap().to_string();
            assert!(error.contains(name) && error.contains("does not know version 2"), "{error}");
        }
    }
}
