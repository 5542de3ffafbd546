//! The names in `data/`, and how a file gets or loses one.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use postern_net::create_folder;

use crate::error::about;

pub(super) const LOG: &str = "log";
pub(super) const SNAPSHOT: &str = "snapshot";
/// In a snapshot's format. It is no part of the log.
pub(super) const BACKUP: &str = "backup";
pub(super) const KEPT: &str = "kept-requests";
/// Only release 0.6.0 wrote it.
pub(super) const MARKS: &str = "held-up";
/// The last files that the node gave up on. Nothing reads them.
const SET_ASIDE: &str = "set-aside";
pub(super) const DRAFT_PREFIX: &str = "draft-";

/// Changes when a file is replaced or written to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp {
    device: u64,
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
}

impl Stamp {
    pub(super) fn of(file: &Metadata) -> Self {
        let modified = (file.mtime(), file.mtime_nsec());
        Self { device: file.dev(), inode: file.ino(), bytes: file.len(), modified }
    }

    pub(super) fn at(path: &Path) -> Option<Self> {
        path.metadata().ok().as_ref().map(Self::of)
    }
}

/// Keeps a file that is about to be replaced. It keeps its name too until then, in case the node crashes.
pub(super) fn link_aside(data: &Path, name: &str) -> io::Result<()> {
    let (file, aside) = (data.join(name), data.join(SET_ASIDE).join(name));
    if !file.exists() {
        return Ok(());
    }
    create_folder(&data.join(SET_ASIDE))?;
    if aside.exists() {
        fs::remove_file(&aside)?;
    }
    fs::hard_link(file, aside)
}

pub(super) fn set_aside(data: &Path, names: &[&str]) -> io::Result<()> {
    create_folder(&data.join(SET_ASIDE))?;
    for name in names.iter().filter(|name| data.join(name).exists()) {
        fs::rename(data.join(name), data.join(SET_ASIDE).join(name)).map_err(about(data.display()))?;
    }
    File::open(data)?.sync_all()
}

/// A file that only its owner can read, and that [`publish`] gives its name.
pub(super) fn draft(data: &Path) -> io::Result<tempfile::NamedTempFile> {
    create_folder(data)?;
    tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(data)
}

/// The caller has synced the draft.
pub(super) fn publish(draft: tempfile::NamedTempFile, data: &Path, name: &str) -> io::Result<File> {
    let file = draft.persist(data.join(name))?;
    File::open(data)?.sync_all()?;
    Ok(file)
}
