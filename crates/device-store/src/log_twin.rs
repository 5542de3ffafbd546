//! A second copy of SQLite's log, for a commit that a reader keeps out of the store's file.
//!
//! Such a commit cannot be taken back. With a twin it outlasts damage to the log, so its call can return.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use rustix::fs::{FlockOperation, flock};

use super::disk::{OWNER_ONLY, PAGE_BYTES, folder, followed_by, remove};
use super::wipe::fill_with_zeros;
use crate::{Error, Result};

/// See <https://sqlite.org/fileformat2.html#wal_file_format>.
const HEADER_BYTES: usize = 32;
const FRAME_BYTES: usize = 24 + PAGE_BYTES;
const SALT_IN_HEADER: usize = 16;
const SALT_IN_FRAME: usize = 8;
const SALT_BYTES: usize = 8;

fn path_of(log: &Path) -> PathBuf {
    followed_by(log, ".twin")
}

/// For whoever holds the write lock, so that the log stays as it is.
pub(super) fn make(log: &Path) -> io::Result<()> {
    let frames = fs::read(log)?;
    let mut twin =
        OpenOptions::new().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(path_of(log))?;
    twin.write_all(digest(&SHA256, &frames).as_ref())?;
    twin.write_all(&frames)?;
    twin.set_len((SHA256_OUTPUT_LEN + frames.len()) as u64)?;
    twin.sync_all()?;
    File::open(folder(log))?.sync_all()
}

/// For work that reads or erases the log. It is mended first, if it has a twin.
pub(super) fn with_mended<T>(log: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let Ok(turn) = File::open(path_of(log)) else { return work() };
    // The zeros of another process's erasure would pass for damage.
    flock(&turn, FlockOperation::NonBlockingLockExclusive).map_err(|_| Error::Busy)?;
    // It may be the twin that the disk has lost.
    mend(log).ok();
    work()
}

/// Puts back the blocks that the log has lost.
fn mend(log: &Path) -> io::Result<()> {
    let Some(frames) = read(log) else { return Ok(()) };
    let log = OpenOptions::new().read(true).write(true).open(log)?;
    for (at, block) in (0..).step_by(PAGE_BYTES).zip(frames.chunks(PAGE_BYTES)) {
        if !has(&log, at, block) {
            if !is_same_log(&log, &frames) {
                break;
            }
            log.write_all_at(block, at as u64)?;
        }
    }
    Ok(())
}

/// For a log with a block that no write mends. If it has a twin, a new file takes its name.
pub(super) fn replace(log: &Path) -> io::Result<()> {
    let unreadable = File::open(log)?;
    let Some(frames) = read(log).filter(|frames| is_same_log(&unreadable, frames)) else { return Ok(()) };
    let draft = followed_by(log, ".draft");
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(&draft)?;
    file.write_all(&frames)?;
    file.sync_all()?;
    fs::rename(draft, log)?;
    File::open(folder(log))?.sync_all()
}

/// The twin's frames, if it is whole.
fn read(log: &Path) -> Option<Vec<u8>> {
    let twin = fs::read(path_of(log)).ok()?;
    let (sum, frames) = twin.split_at_checked(SHA256_OUTPUT_LEN)?;
    (digest(&SHA256, frames).as_ref() == sum).then(|| frames.to_vec())
}

/// A later log has another salt.
fn is_same_log(log: &File, frames: &[u8]) -> bool {
    let in_frames = (HEADER_BYTES + SALT_IN_FRAME..frames.len()).step_by(FRAME_BYTES);
    let mut salts = in_frames.chain([SALT_IN_HEADER]);
    salts.any(|at| frames.get(at..at + SALT_BYTES).is_some_and(|salt| has(log, at, salt)))
}

fn has(log: &File, at: usize, expected: &[u8]) -> bool {
    let mut found = vec![0; expected.len()];
    log.read_exact_at(&mut found, at as u64).is_ok() && found == expected
}

/// For whoever holds the write lock and finds the log empty.
pub(super) fn erase(log: &Path) -> io::Result<()> {
    let Ok(twin) = OpenOptions::new().write(true).open(path_of(log)) else { return Ok(()) };
    fill_with_zeros(&twin).ok();
    remove(&path_of(log))
}
