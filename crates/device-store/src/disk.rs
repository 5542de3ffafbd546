//! The file system under a store: how much of it is free, and a reserve for when none is.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use postern_sys::open_beside;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use super::wipe;
use crate::{Error, Result};

/// What is never filled with bundles, so that the transactions that free space can still be written.
pub(super) const MARGIN_BYTES: u64 = 256 << 10;
const RESERVE_BYTES: u64 = 2 * MARGIN_BYTES;
/// A file system that tells no size, as ramfs and some FUSE mounts do, has room until a write fails.
const UNTOLD_FREE_BYTES: u64 = 1 << 40;
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;
/// How a disk reports a lost block, and a file system a wrong checksum.
const UNREADABLE: [Errno; 2] = [Errno::IO, Errno::BADMSG];
pub(super) const PAGE_BYTES: usize = 4_096;
pub(super) const OWNER_ONLY: u32 = 0o600;

pub(super) struct Disk {
    store: PathBuf,
    inode: u64,
    /// For reading what SQLite would take from its cache or its log.
    file: File,
    /// The log and its index, with the inodes that this process has open.
    companions: Vec<(PathBuf, u64)>,
    /// A file that holds the margin against other programs.
    reserve: PathBuf,
    /// An empty file. No backup can bring back the time of its last change.
    stamp: PathBuf,
}

impl Disk {
    pub(super) fn under(store: &Path) -> io::Result<Self> {
        let store = std::path::absolute(store)?;
        let (reserve, inode) = (store.with_added_extension("reserve"), store.metadata()?.ino());
        let stamp = followed_by(&store.canonicalize()?, ".stamp");
        Ok(Self { reserve, stamp, inode, file: File::open(&store)?, companions: Vec::new(), store })
    }

    /// A file that replaces another often gets its inode, and one that is written over keeps its time of birth too.
    pub(super) fn identity(&self) -> u64 {
        let created = self.file.metadata().and_then(|it| it.created()).ok();
        let created = created.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        let stamped = self.stamp.metadata().map_or(0, |it| it.ctime() << 30 | it.ctime_nsec());
        self.inode ^ created.unwrap_or_default().as_nanos() as u64 ^ stamped as u64
    }

    pub(super) fn renew_identity(&self) -> io::Result<()> {
        open_to_write(&self.store, &self.stamp)?.set_modified(SystemTime::now())
    }

    /// For once SQLite has opened its log. No other SQLite removes that for as long as this one has it open.
    pub(super) fn note_log(&mut self) -> io::Result<()> {
        let real = self.store.canonicalize()?;
        let paths = ["-wal", "-shm"].map(|end| followed_by(&real, end)).into_iter();
        self.companions =
            paths.map(|path| path.metadata().map(|file| (path, file.ino()))).collect::<io::Result<_>>()?;
        Ok(())
    }

    /// Whether the next start would find what this process writes.
    pub(super) fn check_files(&self) -> Result<()> {
        // A wipe removes the store first.
        let lost = self.companions.iter().find(|(path, inode)| is_gone(path, *inode));
        match lost {
            _ if self.has_wipe_begun() => Err(Error::NotJoined),
            Some((path, _)) => Err(Error::Damaged(format!(
                "{} was removed or replaced while it was open; close the device and open it again",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Whether the store's file is gone, though the folder may have another device's by now.
    pub(super) fn is_wiped(&self) -> bool {
        is_gone(&self.store, self.inode)
    }

    /// Whether the store is gone, or has the mark of a wipe that is under way or was cut short.
    pub(super) fn has_wipe_begun(&self) -> bool {
        let mut start = [0; wipe::MARK.len()];
        self.file.read_exact_at(&mut start, 0).is_ok() && start == wipe::MARK
            || wipe::marker(&self.store).exists()
            || self.is_wiped()
    }

    pub(super) fn store(&self) -> &Path {
        &self.store
    }

    /// With the room that it holds beyond its end.
    pub(super) fn store_bytes(&self) -> io::Result<u64> {
        let file = self.store.metadata()?;
        Ok(file.len().max(file.blocks() * BLOCK_BYTES))
    }

    /// Makes the store's file hold the room to grow to `bytes`. Its length stays, and SQLite's next cut ends the hold.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    pub(super) fn hold_room_to_grow(&self, bytes: u64) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(&self.store)?;
        let length = file.metadata()?.len().min(bytes);
        Ok(rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, length, bytes - length)?)
    }

    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    pub(super) fn hold_room_to_grow(&self, _bytes: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Gives up the reserve if the disk is full.
    pub(super) fn free_bytes(&self) -> io::Result<u64> {
        let free = || {
            rustix::fs::statvfs(&self.store).map(|disk| match disk.f_blocks.saturating_mul(disk.f_frsize) {
                0 => UNTOLD_FREE_BYTES,
                _ => disk.f_bavail.saturating_mul(disk.f_frsize),
            })
        };
        match free()? {
            ..MARGIN_BYTES if self.give_up_reserve() => Ok(free()?),
            bytes => Ok(bytes),
        }
    }

    /// Returns whether there was one.
    pub(super) fn give_up_reserve(&self) -> bool {
        fs::remove_file(&self.reserve).is_ok()
    }

    pub(super) fn reserved_bytes(&self) -> u64 {
        self.reserve.metadata().map_or(0, |file| file.len())
    }

    pub(super) fn renew_reserve(&self) -> io::Result<()> {
        if self.reserved_bytes() >= RESERVE_BYTES || self.free_bytes()? < 4 * RESERVE_BYTES {
            return Ok(());
        }
        self.open_reserve()?.write_all(&vec![0; RESERVE_BYTES as usize])
    }

    /// Makes the reserve hold at least `bytes` more than it usually does. Nothing is written.
    pub(super) fn extend_reserve(&self, bytes: u64) -> io::Result<()> {
        let (file, wanted) = (self.open_reserve()?, (RESERVE_BYTES + bytes).next_multiple_of(RESERVE_BYTES));
        let held = file.metadata()?.len();
        if held < wanted {
            rustix::fs::fallocate(file, FallocateFlags::empty(), held, wanted - held)?;
        }
        Ok(())
    }

    /// Gives back what the reserve was extended by.
    pub(super) fn trim_reserve(&self) -> io::Result<()> {
        if self.reserved_bytes() > RESERVE_BYTES {
            self.open_reserve()?.set_len(RESERVE_BYTES)?;
        }
        Ok(())
    }

    fn open_reserve(&self) -> io::Result<File> {
        open_to_write(&self.store, &self.reserve)
    }
}

/// Creates the file if need be, for the store's owner.
pub(super) fn open_to_write(store: &Path, path: &Path) -> io::Result<File> {
    open_beside(store, path, OpenOptions::new().read(true).write(true).create(true).truncate(false))
}

fn is_gone(path: &Path, inode: u64) -> bool {
    path.metadata().map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |file| file.ino() != inode)
}

pub(super) fn is_lost_block(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|it| UNREADABLE.contains(&it))
}

pub(super) fn folder(store: &Path) -> &Path {
    store.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(".".as_ref())
}

pub(super) fn followed_by(path: &Path, end: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(end);
    name.into()
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(io::Error::other(format!("{} was not removed: {error}", path.display())))
        }
        _ => Ok(()),
    }
}
