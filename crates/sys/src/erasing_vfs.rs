//! SQLite's own file layer, except that it overwrites whatever it gives back to the file system, and has
//! [other locks](crate::sqlite_locks).
//!
//! `secure_delete` zeroes pages inside the database. Their earlier versions are in the log, which SQLite
//! truncates and deletes as it is, and only SQLite knows when no reader needs them.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::fs::OpenOptions;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::ptr;
use std::sync::Once;
use std::sync::atomic::{Ordering, fence};

use libsqlite3_sys::{
    SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_FCNTL_HAS_MOVED, SQLITE_FCNTL_PRAGMA, SQLITE_FULL,
    SQLITE_IOERR_CORRUPTFS, SQLITE_IOERR_LOCK, SQLITE_OK, SQLITE_OPEN_MAIN_DB, SQLITE_OPEN_WAL,
    SQLITE_SHM_EXCLUSIVE, SQLITE_SHM_UNLOCK, SQLITE_SYNC_FULL, sqlite3_file, sqlite3_io_methods, sqlite3_vfs,
    sqlite3_vfs_find, sqlite3_vfs_register,
};

use crate::Lock;
use crate::sqlite_forks::hold_mutexes_over_forks;
use crate::sqlite_locks::DatabaseLocks;

/// A statement that fails as busy while another connection has a transaction open.
pub const REQUIRE_NO_READERS: &str = "PRAGMA require_no_readers";

const NAME: &CStr = c"postern-erasing";
static ZEROS: [u8; 64 << 10] = [0; _];
const LOG_HEADER_BYTES: i64 = 32;

thread_local!(static SYNCS: Cell<u64> = const { Cell::new(0) });
thread_local!(static READS_ZEROS: Cell<bool> = const { Cell::new(false) });

/// For work that overwrites every page which it reads. Any other must hear of a page that the disk cannot give.
pub fn with_unreadable_pages_as_zeros<T>(work: impl FnOnce() -> T) -> T {
    READS_ZEROS.set(true);
    let result = work();
    READS_ZEROS.set(false);
    result
}

/// How often this thread has synced an open database or its log. A log's first sync is followed by its folder's.
pub fn sqlite_syncs() -> u64 {
    SYNCS.get()
}

/// SQLite hands back a pointer to the first field, which is one to the whole.
#[repr(C)]
struct Wrapped<T> {
    ours: T,
    inner: *const T,
    /// Null, but for a database's methods.
    locks: *mut DatabaseLocks,
}

/// Registers it, and returns the name by which to open a database with it.
pub fn erasing_vfs() -> &'static CStr {
    static REGISTER: Once = Once::new();
    // SAFETY: the VFS without locks is a static of SQLite's, and ours is leaked.
    REGISTER.call_once(|| unsafe {
        let inner = sqlite3_vfs_find(c"unix-none".as_ptr());
        assert!(!inner.is_null(), "SQLite could not start");
        let ours = sqlite3_vfs {
            szOsFile: (methods_offset(inner) + size_of::<Wrapped<sqlite3_io_methods>>()) as c_int,
            pNext: ptr::null_mut(),
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            ..*inner
        };
        let wrapped = Wrapped { ours, inner, locks: ptr::null_mut() };
        sqlite3_vfs_register(Box::into_raw(Box::new(wrapped)).cast(), 0);
        hold_mutexes_over_forks();
    });
    NAME
}

/// A file's own copy of its methods follows the inner VFS's state.
unsafe fn methods_offset(inner: *const sqlite3_vfs) -> usize {
    // SAFETY: the caller passes a registered VFS.
    (unsafe { (*inner).szOsFile } as usize).next_multiple_of(align_of::<Wrapped<sqlite3_io_methods>>())
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the one above, so `file` has room for the methods. SQLite never moves an open file.
    unsafe {
        let inner_vfs = (*vfs.cast::<Wrapped<sqlite3_vfs>>()).inner.cast_mut();
        let code = (*inner_vfs).xOpen.expect("every VFS opens")(inner_vfs, name, file, flags, out_flags);
        let inner = (*file).pMethods;
        if code == SQLITE_OK && !inner.is_null() {
            let methods = file.byte_add(methods_offset(inner_vfs)).cast::<Wrapped<sqlite3_io_methods>>();
            let sync = if flags & SQLITE_OPEN_WAL == 0 { sync } else { sync_log };
            let mut ours = sqlite3_io_methods { xTruncate: Some(truncate), xSync: Some(sync), ..*inner };
            let mut locks = ptr::null_mut();
            if flags & SQLITE_OPEN_MAIN_DB != 0 && !name.is_null() {
                // SQLite closes a file that has methods, even if it failed to open.
                let Ok(opened) =
                    DatabaseLocks::open(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()).as_ref())
                else {
                    return SQLITE_CANTOPEN;
                };
                (ours, locks) = (database_methods(ours), Box::into_raw(Box::new(opened)));
            }
            methods.write(Wrapped { ours, inner, locks });
            (*file).pMethods = methods.cast();
        }
        code
    }
}

fn database_methods(methods: sqlite3_io_methods) -> sqlite3_io_methods {
    sqlite3_io_methods {
        xClose: Some(close),
        xRead: Some(read_page),
        xWrite: Some(write_page),
        xLock: Some(lock),
        xUnlock: Some(unlock),
        xCheckReservedLock: Some(check_reserved),
        xFileControl: Some(control),
        xShmMap: Some(map_index),
        xShmLock: Some(lock_index),
        xShmBarrier: Some(barrier),
        xShmUnmap: Some(unmap_index),
        ..methods
    }
}

/// For an open file with [`database_methods`], which SQLite uses from one thread at a time.
unsafe fn parts<'a>(file: *mut sqlite3_file) -> (&'a sqlite3_io_methods, &'a mut DatabaseLocks) {
    // SAFETY: `open` has put both there.
    unsafe {
        let wrapped = &*(*file).pMethods.cast::<Wrapped<sqlite3_io_methods>>();
        (&*wrapped.inner, &mut *wrapped.locks)
    }
}

fn code(is_done: io::Result<bool>) -> c_int {
    match is_done {
        Ok(true) => SQLITE_OK,
        Ok(false) => SQLITE_BUSY,
        Err(error) if error.kind() == io::ErrorKind::StorageFull => SQLITE_FULL,
        Err(_) => SQLITE_IOERR_LOCK,
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: it is a database's method, and the last that is called.
    unsafe {
        let (inner, locks) = parts(file);
        drop(Box::from_raw(locks));
        inner.xClose.expect("every file closes")(file)
    }
}

unsafe extern "C" fn read_page(file: *mut sqlite3_file, data: *mut c_void, bytes: c_int, at: i64) -> c_int {
    // SAFETY: it is a database's method, and `data` has room for that many bytes.
    unsafe {
        let code = parts(file).0.xRead.expect("every file reads")(file, data, bytes, at);
        if code != SQLITE_IOERR_CORRUPTFS || !READS_ZEROS.get() {
            return code;
        }
        data.cast::<u8>().write_bytes(0, bytes as usize);
        SQLITE_OK
    }
}

/// Rebalancing leaves copies of rows in the unused middle of a page, where `secure_delete` never reaches them.
/// Pages in the log have checksums, so they are cleaned on their way into the database.
unsafe extern "C" fn write_page(
    file: *mut sqlite3_file,
    data: *const c_void,
    bytes: c_int,
    at: i64,
) -> c_int {
    // SAFETY: it is a database's method, and `data` has that many bytes.
    unsafe {
        let cleaned = without_leftovers(std::slice::from_raw_parts(data.cast(), bytes as usize));
        let data = cleaned.as_ref().map_or(data, |page| page.as_ptr().cast());
        parts(file).0.xWrite.expect("every file writes")(file, data, bytes, at)
    }
}

/// A page as the database gets it. `None` unless it is a table's leaf with leftovers.
///
/// No other page of a file under 800 GB starts as those do:
/// see <https://sqlite.org/fileformat2.html#b_tree_pages>.
pub fn without_leftovers(page: &[u8]) -> Option<Vec<u8>> {
    const TABLE_LEAF: u8 = 13;
    let header @ &[TABLE_LEAF, ..] = page.first_chunk::<8>()? else { return None };
    let number = |at: usize| usize::from(u16::from_be_bytes([header[at], header[at + 1]]));
    let unused = header.len() + 2 * number(3)..number(5);
    page.get(unused.clone())?.iter().any(|byte| *byte != 0).then(|| {
        let mut page = page.to_vec();
        page[unused].fill(0);
        page
    })
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: it is a database's method.
    code(unsafe { parts(file) }.1.raise(level))
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: it is a database's method.
    code(unsafe { parts(file) }.1.lower(level))
}

unsafe extern "C" fn check_reserved(file: *mut sqlite3_file, answer: *mut c_int) -> c_int {
    // SAFETY: it is a database's method, and `answer` has room for one.
    unsafe { code(parts(file).1.is_reserved().map(|it| answer.write(it.into())).map(|()| true)) }
}

unsafe extern "C" fn control(file: *mut sqlite3_file, operation: c_int, argument: *mut c_void) -> c_int {
    // SAFETY: it is a database's method, and the argument is a pragma's three strings, or a pointer to an int.
    unsafe {
        let (inner, locks) = parts(file);
        if operation == SQLITE_FCNTL_PRAGMA
            && CStr::from_ptr(argument.cast::<*const c_char>().add(1).read()) == c"require_no_readers"
        {
            return code(locks.has_other_readers().map(|has| !has));
        } else if operation != SQLITE_FCNTL_HAS_MOVED {
            return inner.xFileControl.expect("every file has controls")(file, operation, argument);
        }
        argument.cast::<c_int>().write(locks.has_moved().into());
        SQLITE_OK
    }
}

unsafe extern "C" fn map_index(
    file: *mut sqlite3_file,
    region: c_int,
    bytes: c_int,
    grow: c_int,
    start: *mut *mut c_void,
) -> c_int {
    // SAFETY: it is a database's method, and `start` has room for a pointer.
    let (locks, start) = unsafe { (parts(file).1, &mut *start) };
    *start = ptr::null_mut();
    code(locks.open_index().and_then(|is_open| {
        if is_open {
            *start = locks.map_index(region as usize, bytes as usize, grow != 0)?;
        }
        Ok(is_open)
    }))
}

unsafe extern "C" fn lock_index(file: *mut sqlite3_file, first: c_int, count: c_int, flags: c_int) -> c_int {
    let lock = match flags {
        _ if flags & SQLITE_SHM_UNLOCK != 0 => Lock::None,
        _ if flags & SQLITE_SHM_EXCLUSIVE != 0 => Lock::Exclusive,
        _ => Lock::Shared,
    };
    // SAFETY: it is a database's method.
    code(unsafe { parts(file) }.1.lock_index(first as u32, count as u32, lock))
}

extern "C" fn barrier(_: *mut sqlite3_file) {
    fence(Ordering::SeqCst);
}

unsafe extern "C" fn unmap_index(file: *mut sqlite3_file, remove: c_int) -> c_int {
    // SAFETY: it is a database's method.
    unsafe { parts(file) }.1.close_index(remove != 0);
    SQLITE_OK
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, flags: c_int) -> c_int {
    SYNCS.set(SYNCS.get() + 1);
    // SAFETY: only `open` installs this function, in a `Wrapped`.
    unsafe {
        let inner = &*(*(*file).pMethods.cast::<Wrapped<sqlite3_io_methods>>()).inner;
        inner.xSync.expect("every file syncs")(file, flags)
    }
}

/// SQLite syncs a log's new header before the first frame, lest a power cut leave the old header with only some of its
/// frames. A log that has nothing but the header is new, or was erased, and so has no old frames.
unsafe extern "C" fn sync_log(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe {
        let mut length = 0;
        let code = (*(*file).pMethods).xFileSize.expect("every file has a size")(file, &raw mut length);
        if code == SQLITE_OK && length == LOG_HEADER_BYTES { SQLITE_OK } else { sync(file, flags) }
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: only `open` installs this function, in a `Wrapped`. Each call gets the open file and live buffers.
    unsafe {
        let inner = &*(*(*file).pMethods.cast::<Wrapped<sqlite3_io_methods>>()).inner;
        let (Some(length_of), Some(write), Some(truncate)) = (inner.xFileSize, inner.xWrite, inner.xTruncate)
        else {
            unreachable!("every file has these methods")
        };
        let mut length = 0;
        length_of(file, &raw mut length);
        erase(
            size as u64..length as u64,
            |zeros, at| write(file, zeros.as_ptr().cast(), zeros.len() as c_int, at as i64) == SQLITE_OK,
            || sync(file, SQLITE_SYNC_FULL) == SQLITE_OK,
        );
        truncate(file, size)
    }
}

/// SQLite deletes only logs and journals.
unsafe extern "C" fn delete(vfs: *mut sqlite3_vfs, name: *const c_char, sync_folder: c_int) -> c_int {
    // SAFETY: SQLite passes a terminated path.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes());
    // Deleting a link frees nothing, and the file behind it is somebody else's.
    if let Ok(file) =
        OpenOptions::new().write(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)
    {
        let length = file.metadata().ok().filter(|file| file.nlink() == 1).map_or(0, |file| file.len());
        erase(0..length, |zeros, at| file.write_all_at(zeros, at).is_ok(), || file.sync_data().is_ok());
    }
    // SAFETY: `vfs` is the one above.
    unsafe {
        let inner = (*vfs.cast::<Wrapped<sqlite3_vfs>>()).inner.cast_mut();
        (*inner).xDelete.expect("every VFS deletes")(inner, name, sync_folder)
    }
}

/// Stops at an error: a full disk that copies on write refuses, and has to get its space back all the same.
fn erase(range: std::ops::Range<u64>, write: impl Fn(&[u8], u64) -> bool, sync: impl Fn() -> bool) {
    let mut starts = range.clone().step_by(ZEROS.len());
    let zero = |at: u64| write(&ZEROS[..(range.end - at).min(ZEROS.len() as u64) as usize], at);
    // A log's header goes first, or a power cut could leave its older part to be replayed alone.
    let is_headless = range.start > 0 || starts.next().is_some_and(|at| zero(at) && sync());
    if is_headless && starts.clone().next().is_some() && starts.all(zero) {
        sync();
    }
}
