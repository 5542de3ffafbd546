//! SQLite's locks on a database and on its log's index, taken through [`LockFile`]s.
//!
//! The bytes are those of <https://sqlite.org/walformat.html>, so any other SQLite can share the files. Each connection
//! has descriptors of its own. SQLite's own layer shares them within a process, and so also with a forked child.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::{File, Metadata, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::ptr;

use libsqlite3_sys::{
    SQLITE_LOCK_EXCLUSIVE, SQLITE_LOCK_NONE, SQLITE_LOCK_PENDING, SQLITE_LOCK_RESERVED, SQLITE_LOCK_SHARED,
};

use crate::{Lock, LockFile};

const PENDING: Range<u32> = 0x4000_0000..0x4000_0001;
const RESERVED: Range<u32> = PENDING.end..PENDING.end + 1;
const SHARED: Range<u32> = RESERVED.end..RESERVED.end + 510;
const FIRST_INDEX_LOCK: u32 = 120;
/// Each transaction holds one of these.
const READ_MARKS: Range<u32> = 123..128;
/// Shared by all who have the index mapped. Whoever finds it free knows that the index is left over from a crash.
const INDEX_IN_USE: Range<u32> = 128..129;

/// Where a method returns false, another connection is in the way.
pub(crate) struct DatabaseLocks {
    path: PathBuf,
    file: LockFile,
    level: c_int,
    index: Option<Index>,
}

struct Index {
    locks: LockFile,
    mapped: File,
    /// Each is mapped from the file's start, since a region may be shorter than a page.
    mappings: Vec<(*mut c_void, usize)>,
}

impl DatabaseLocks {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let file = LockFile::open(OpenOptions::new().read(true).write(true), path)?;
        Ok(Self { path: path.into(), file, level: SQLITE_LOCK_NONE, index: None })
    }

    /// SQLite then leaves the log at that path alone, which may be another database's.
    pub(crate) fn has_moved(&self) -> bool {
        !self.file.file().is_ok_and(|file| is_at(file, &self.path))
    }

    pub(crate) fn raise(&mut self, level: c_int) -> io::Result<bool> {
        let is_raised = match level {
            _ if level <= self.level => return Ok(true),
            SQLITE_LOCK_SHARED => {
                let is_shared =
                    self.file.try_set(PENDING, Lock::Shared)? && self.file.try_set(SHARED, Lock::Shared)?;
                self.file.try_set(PENDING, Lock::None)?;
                is_shared
            }
            SQLITE_LOCK_RESERVED => self.file.try_set(RESERVED, Lock::Exclusive)?,
            _ => {
                if self.level == SQLITE_LOCK_RESERVED {
                    if !self.file.try_set(PENDING, Lock::Exclusive)? {
                        return Ok(false);
                    }
                    self.level = SQLITE_LOCK_PENDING;
                }
                self.file.try_set(SHARED, Lock::Exclusive)?
            }
        };
        if is_raised {
            self.level = level.min(SQLITE_LOCK_EXCLUSIVE);
        }
        Ok(is_raised)
    }

    pub(crate) fn lower(&mut self, level: c_int) -> io::Result<bool> {
        if level < self.level {
            self.file.try_set(SHARED, if level == SQLITE_LOCK_SHARED { Lock::Shared } else { Lock::None })?;
            self.file.try_set(PENDING.start..RESERVED.end, Lock::None)?;
            self.level = level;
        }
        Ok(true)
    }

    pub(crate) fn is_reserved(&self) -> io::Result<bool> {
        Ok(self.level >= SQLITE_LOCK_RESERVED || self.file.held_by_others(RESERVED)? != Lock::None)
    }

    /// Opens the index, unless it is open.
    pub(crate) fn open_index(&mut self) -> io::Result<bool> {
        if self.index.is_some() {
            return Ok(true);
        }
        let (path, database) = (self.index_path(), self.file.file()?.metadata()?);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(database.mode() & 0o777);
        options.custom_flags(libc::O_NOFOLLOW);
        let (locks, mapped) = (LockFile::open(&options, &path)?, options.open(&path)?);
        // It works only for root, whose visit must not lock the owner out.
        fchown(&mapped, Some(database.uid()), Some(database.gid())).ok();
        match locks.held_by_others(INDEX_IN_USE)? {
            Lock::Shared => {}
            Lock::None if locks.try_set(INDEX_IN_USE, Lock::Exclusive)? => mapped.set_len(0)?,
            // Its holder may die before it has emptied the index.
            _ => return Ok(false),
        }
        let is_open = locks.try_set(INDEX_IN_USE, Lock::Shared)?;
        self.index = is_open.then_some(Index { locks, mapped, mappings: Vec::new() });
        Ok(is_open)
    }

    /// Null if the index does not reach that far, and is not to `grow`.
    pub(crate) fn map_index(&mut self, region: usize, bytes: usize, grow: bool) -> io::Result<*mut c_void> {
        let Index { mapped, mappings, .. } = self.index.as_mut().ok_or(io::ErrorKind::NotFound)?;
        let end = (region + 1) * bytes;
        if mappings.last().is_none_or(|(_, length)| *length < end) {
            let missing = (end as u64).saturating_sub(mapped.metadata()?.len());
            if missing > 0 && !grow {
                return Ok(ptr::null_mut());
            }
            // Written out, since a hole that a full disk cannot fill would kill the process.
            mapped.write_all_at(&vec![0; missing as usize], end as u64 - missing)?;
            let access = libc::PROT_READ | libc::PROT_WRITE;
            // SAFETY: it is a new mapping, of bytes that the file has.
            let start =
                unsafe { libc::mmap(ptr::null_mut(), end, access, libc::MAP_SHARED, mapped.as_raw_fd(), 0) };
            if start == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            mappings.push((start, end));
        }
        // A region keeps the address that it was first given.
        let (start, _) = mappings[mappings.partition_point(|(_, length)| *length < end)];
        Ok(start.wrapping_byte_add(region * bytes))
    }

    pub(crate) fn lock_index(&self, first: u32, count: u32, lock: Lock) -> io::Result<bool> {
        let (index, start) = (self.index.as_ref().ok_or(io::ErrorKind::NotFound)?, FIRST_INDEX_LOCK + first);
        index.locks.try_set(start..start + count, lock)
    }

    pub(crate) fn has_other_readers(&self) -> io::Result<bool> {
        let Some(index) = &self.index else { return Ok(false) };
        Ok(index.locks.held_by_others(READ_MARKS)? != Lock::None)
    }

    pub(crate) fn close_index(&mut self, remove: bool) {
        let path = self.index_path();
        if self.index.take().is_some_and(|index| remove && is_at(&index.mapped, &path)) {
            std::fs::remove_file(path).ok();
        }
    }

    fn index_path(&self) -> PathBuf {
        let mut name = self.path.clone().into_os_string();
        name.push("-shm");
        name.into()
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        for &(start, length) in &self.mappings {
            // SAFETY: SQLite has given up its pointers into the index.
            unsafe { libc::munmap(start, length) };
        }
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |file: Metadata| (file.dev(), file.ino());
    file.metadata().is_ok_and(|open| path.metadata().is_ok_and(|named| identity(named) == identity(open)))
}
