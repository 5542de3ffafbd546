//! Erases a store without reading it, so that neither a lost key nor damage stands in the way.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, OpenFlags};

use super::disk::{OWNER_ONLY, PAGE_BYTES, folder, followed_by, remove};
use super::log::Log;
use super::{key_files, side_files};
use crate::Error;

/// The files that can hold records, by what follows the store's name.
const WITH_RECORDS: [&str; 7] =
    ["", key_files::ENDS[0], key_files::ENDS[1], "-wal.twin", "-wal.draft", "-wal", "-journal"];
/// Other processes may have the first of these mapped, so they are only removed.
const WITHOUT_RECORDS: [&str; 5] = ["-shm", ".reserve", ".stamp", "-wal.copying", "-wal.torn"];
/// A store starts with this until all behind it is erased. Zeros there would pass for a [lost page](super::first_page).
pub(super) const MARK: &[u8] = b"being wiped";
const ZEROS: [u8; PAGE_BYTES] = [0; _];
/// A process that is frozen in a write delays the wipe by this much.
const WRITER_WAIT_MAX: Duration = Duration::from_secs(5);

/// Overwrites and removes the store's files, and returns whether there were any. One that fails does not keep
/// the others from going.
pub fn wipe(store: &Path) -> io::Result<bool> {
    if store.symlink_metadata().is_ok() && leave_marker(store) {
        File::open(folder(store))?.sync_all().ok();
    }
    let lock = keep_writers_out(store);
    // A link is followed only to what has proved to be a database.
    let real = lock.as_ref().and_then(|_| store.canonicalize().ok()).unwrap_or_else(|| store.into());
    let [with_records, without_records] = [&WITH_RECORDS[..], &WITHOUT_RECORDS].map(|ends| {
        let paths = ends.iter().map(|end| followed_by(&real, end));
        paths.filter(|path| path.symlink_metadata().is_ok()).collect::<Vec<_>>()
    });
    let mut overwritten: Vec<_> =
        with_records.iter().map(|path| overwrite(path, if *path == real { MARK } else { &[] })).collect();
    if with_records.contains(&real) && overwritten.iter().all(Result::is_ok) {
        overwritten.push(write_to(&real, |file| write_pages(file, &ZEROS, 0..PAGE_BYTES as u64)));
    }
    let links = [store.into(), followed_by(store, ".reserve")];
    // Their keys were in the store.
    let side_files = side_files::paths(&real).unwrap_or_default();
    let all = with_records.iter().chain(&without_records).chain(&links).chain(&side_files);
    let removed: Vec<_> = all.map(|path| remove(path)).collect();
    let removed = removed.into_iter().collect::<io::Result<()>>();
    if !with_records.is_empty() {
        // A power cut would otherwise bring back the zeros, which pass for a damaged store.
        [store, &real].into_iter().try_for_each(|path| File::open(folder(path))?.sync_all())?;
    }
    let has_marker = marker(store).exists();
    let removed = removed.and_then(|()| remove(&marker(store)));
    if has_marker {
        File::open(folder(store))?.sync_all()?;
    }
    overwritten.into_iter().collect::<io::Result<()>>().and(removed)?;
    Ok(!with_records.is_empty() || has_marker)
}

/// A file that says that a wipe has begun. A commit that is under way can overwrite the mark in the store, but not this.
pub(super) fn marker(store: &Path) -> PathBuf {
    followed_by(store, ".wiping")
}

/// Returns whether that worked. A disk with no room for another file can still rename one that holds no records.
fn leave_marker(store: &Path) -> bool {
    let real = store.canonicalize().unwrap_or_else(|_| store.into());
    let stand_ins =
        [followed_by(&real, ".stamp"), followed_by(store, ".reserve"), followed_by(&real, "-shm")];
    marker(store).exists()
        || File::create_new(marker(store)).is_ok()
        || stand_ins.iter().any(|file| fs::rename(file, marker(store)).is_ok())
}

pub(super) fn cut_short() -> Error {
    Error::damaged("its wipe was cut short, so wipe it again")
}

/// A write that is under way would put records back behind the zeros. Readers hold nothing up.
fn keep_writers_out(store: &Path) -> Option<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE;
    let mut connection =
        Connection::open_with_flags_and_vfs(store, flags, postern_sys::erasing_vfs()).ok()?;
    if Log::beside(store).ok()?.begin(&mut connection, WRITER_WAIT_MAX).is_err() {
        // The log cannot be emptied, and is erased with the rest.
        connection.busy_timeout(Duration::ZERO).ok()?;
        connection.execute_batch("BEGIN IMMEDIATE").ok()?;
    }
    Some(connection)
}

/// Puts `mark` at the file's start before anything else, and zeros behind it.
fn overwrite(path: &Path, mark: &[u8]) -> io::Result<()> {
    write_to(path, |file| {
        if mark.is_empty() || file.metadata()?.len() < mark.len() as u64 {
            return fill_with_zeros(file);
        }
        let mut page = ZEROS;
        page[..mark.len()].copy_from_slice(mark);
        let marked = write_pages(file, &page, 0..PAGE_BYTES as u64).and_then(|()| file.sync_data());
        let erased = write_pages(file, &ZEROS, PAGE_BYTES as u64..u64::MAX);
        marked.and(erased).and(file.sync_data())
    })
}

fn write_to(path: &Path, work: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let attempt = || {
        if !path.symlink_metadata()?.is_file() {
            return Err(io::Error::other("it is a link, or no file"));
        }
        // Where this fails, the file may be writable all the same.
        fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY)).ok();
        work(&OpenOptions::new().write(true).open(path)?)
    };
    match attempt() {
        // Another process of the device has erased it meanwhile, as each does with a twin when it closes.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(io::Error::other(format!("{} was not overwritten: {error}", path.display()))),
        written => written,
    }
}

pub(super) fn fill_with_zeros(file: &File) -> io::Result<()> {
    fill_with_zeros_unsynced(file).and(file.sync_data())
}

pub(super) fn fill_with_zeros_unsynced(file: &File) -> io::Result<()> {
    write_pages(file, &ZEROS, 0..u64::MAX)
}

/// Writes `page` over each of the file's pages in `range`, also behind one that fails.
///
/// The kernel reads a block before it changes a part of it, so only a whole page replaces one that cannot be read.
fn write_pages(file: &File, page: &[u8; PAGE_BYTES], range: Range<u64>) -> io::Result<()> {
    let end = range.end.min(file.metadata()?.len());
    let mut outcome = Ok(());
    for at in (range.start..end).step_by(PAGE_BYTES) {
        let within_file = &page[..(end - at).min(PAGE_BYTES as u64) as usize];
        outcome = outcome.and(file.write_all_at(within_file, at).or_else(|_| file.write_all_at(page, at)));
    }
    outcome
}
