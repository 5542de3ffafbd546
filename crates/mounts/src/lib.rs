//! An empty mount point looks like a lost disk, and what a node writes there vanishes when the disk is mounted.
//! So a node notes in its folder, outside its data, that the data had a mount of its own. It does not start without
//! that mount, and it stops if the data's path comes to lead to another.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

const NOTE_FILE: &str = "mount.toml";
const NOTE_HEADING: &str = "# The node does not start without the mount that its data was on. Remove this only if the data has none now.";
const VERSION: u32 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What a path leads to, or would if it were created. It means nothing to another process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mount {
    id: u64,
    device: (u32, u32),
}

impl Mount {
    pub fn of(path: &Path) -> io::Result<Self> {
        for path in std::path::absolute(path)?.ancestors() {
            match statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).map_err(io::Error::from) {
                Ok(it) => {
                    return Ok(Self { id: it.stx_mnt_id, device: (it.stx_dev_major, it.stx_dev_minor) });
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(naming(path, error)),
            }
        }
        Err(naming(path, ErrorKind::NotFound.into()))
    }

    pub fn shares_file_system_with(self, other: Self) -> bool {
        self.device == other.device
    }

    /// Fails if `data` no longer leads here.
    pub fn check(self, data: &Path) -> io::Result<()> {
        if Self::of(data)? == self {
            return Ok(());
        }
        Err(naming(data, io::Error::other("a disk was mounted or unmounted here while the node was running")))
    }
}

/// What sets the data apart from the node's folder and all above it. Those cannot be missing, or the folder would be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Separation {
    None,
    /// A sandbox makes one for each path that may be written, even for an empty mount point.
    Mount,
    FileSystem,
}

impl Separation {
    fn between(dir: &Path, data: Mount) -> io::Result<Self> {
        let dir = dir.canonicalize().map_err(|error| naming(dir, error))?;
        let mounts = dir.ancestors().map(Mount::of).collect::<io::Result<Vec<_>>>()?;
        Ok(if mounts.contains(&data) {
            Self::None
        } else if mounts.iter().any(|mount| mount.device == data.device) {
            Self::Mount
        } else {
            Self::FileSystem
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Note {
    version: u32,
    data_has_own: Separation,
}

/// A node's folder and its data.
pub struct Site<'a> {
    pub dir: &'a Path,
    pub data: &'a Path,
}

impl Site<'_> {
    /// The data's mount, which is noted if it is new. Fails with [`ErrorKind::NotConnected`] if a noted one is missing.
    pub fn mount(&self) -> io::Result<Mount> {
        let (mount, noted) = (Mount::of(self.data)?, self.noted()?);
        let found = Separation::between(self.dir, mount)?;
        if found < noted {
            let advice = format!(
                "its disk is not mounted; mount it, or a new one if it is lost, and remove {} only if the data \
                 is to have no disk of its own",
                self.note_path().display()
            );
            return Err(naming(self.data, io::Error::new(ErrorKind::NotConnected, advice)));
        }
        if found > noted {
            self.note(found).map_err(|error| {
                let why = "the node's folder must be writable, or a start without the data's disk would go unnoticed";
                io::Error::new(error.kind(), format!("{why}: {error}"))
            })?;
        }
        Ok(mount)
    }

    /// Like [`Self::mount`], but waits for one that is missing.
    pub fn await_mount(&self) -> io::Result<Mount> {
        let mut warn_at = Instant::now();
        loop {
            match self.mount() {
                Err(error) if error.kind() == ErrorKind::NotConnected => {
                    if Instant::now() >= warn_at {
                        tracing::error!(%error, "waiting, and serving nothing");
                        warn_at = Instant::now() + WARNING_INTERVAL;
                    }
                    thread::sleep(POLL_INTERVAL);
                }
                outcome => return outcome,
            }
        }
    }

    fn note_path(&self) -> PathBuf {
        self.dir.join(NOTE_FILE)
    }

    fn noted(&self) -> io::Result<Separation> {
        let read =
            || match toml::from_str(&fs::read_to_string(self.note_path())?).map_err(io::Error::other)? {
                Note { version: VERSION, data_has_own } => Ok(data_has_own),
                Note { version, .. } => {
                    Err(io::Error::other(format!("this release does not know version {version}")))
                }
            };
        match read() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Separation::None),
            outcome => outcome.map_err(|error| naming(&self.note_path(), error)),
        }
    }

    fn note(&self, data_has_own: Separation) -> io::Result<()> {
        let text = toml::to_string(&Note { version: VERSION, data_has_own }).map_err(io::Error::other)?;
        postern_net::write_secret(&self.note_path(), format!("{NOTE_HEADING}\n{text}").as_bytes())
    }
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
