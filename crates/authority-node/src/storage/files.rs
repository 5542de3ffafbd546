//! The names in `data/`, and how a file gets or loses one.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use postern_net::create_folder;

use crate::error::about;

pub(super) const LOG: &str = "log";
pub(super) const SNAPSHOT: &str = "snapshot";
/// The last files that the node gave up on. Nothing reads them.
const SET_ASIDE: &str = "set-aside";
pub(super) const DRAFT_PREFIX: &str = "draft-";

pub(super) fn set_aside(data: &Path, names: &[&str]) -> io::Result<()> {
    create_folder(&data.join(SET_ASIDE))?;
    for name in names.iter().filter(|name| data.join(name).exists()) {
        fs::rename(data.join(name), data.join(SET_ASIDE).join(name)).map_err(about(data.display()))?;
    }
    File::open(data)?.sync_all()
}

/// A file that only its owner can read, and that [`publish`] gives its name.
pub(super) fn draft(data: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(data)
}

/// The caller has synced the draft.
pub(super) fn publish(draft: tempfile::NamedTempFile, data: &Path, name: &str) -> io::Result<File> {
    let file = draft.persist(data.join(name))?;
    File::open(data)?.sync_all()?;
    Ok(file)
}
