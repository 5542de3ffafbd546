//! Locks that last for exactly as long as their holder.
//!
//! A classic `fcntl` lock is lost when its process closes *any* descriptor of the file, as a backup of the folder does.
//! A lock of the open file description is not, and other processes' classic locks respect it. But a forked child would
//! share it, and keep it after its holder has died. So a child closes these descriptors before `fork` returns.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

#[cfg(not(target_os = "android"))]
use libc::flock as LockRequest;
// On 32-bit Android `flock` has short offsets, and the C library passes it on as it is. The kernel reads long ones.
#[cfg(target_os = "android")]
use libc::flock64 as LockRequest;
// `File`'s own locks always fail on Android.
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());
/// How many forks lie between the first process and this one.
static GENERATION: AtomicU64 = AtomicU64::new(0);

thread_local!(static HELD_OVER_FORK: RefCell<Option<MutexGuard<'static, Vec<RawFd>>>> = const { RefCell::new(None) });

/// Tells the process that made it from a forked copy, which has none of its threads or locks.
#[derive(Clone, Copy)]
pub struct Process(u64);

impl Process {
    pub fn current() -> Self {
        static WATCH: Once = Once::new();
        // SAFETY: the handlers take nothing, and live as long as the library.
        WATCH.call_once(|| unsafe {
            libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child));
        });
        Self(GENERATION.load(Ordering::Relaxed))
    }

    pub fn has_forked(self) -> bool {
        self.0 != GENERATION.load(Ordering::Relaxed)
    }
}

fn descriptors() -> MutexGuard<'static, Vec<RawFd>> {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn before_fork() {
    HELD_OVER_FORK.set(Some(descriptors()));
}

extern "C" fn in_parent() {
    HELD_OVER_FORK.take();
}

extern "C" fn in_child() {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    if let Some(mut descriptors) = HELD_OVER_FORK.take() {
        for descriptor in descriptors.drain(..) {
            // SAFETY: its `LockFile` sees the new generation, and never uses it again.
            unsafe { libc::close(descriptor) };
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    None,
    Shared,
    Exclusive,
}

/// A file that is open to be locked. In a forked child every call fails.
pub struct LockFile {
    file: ManuallyDrop<File>,
    opener: Process,
}

impl LockFile {
    pub fn open(options: &OpenOptions, path: &Path) -> io::Result<Self> {
        let (opener, mut descriptors) = (Process::current(), descriptors());
        let file = options.open(path)?;
        descriptors.push(file.as_raw_fd());
        Ok(Self { file: ManuallyDrop::new(file), opener })
    }

    /// Never map it: a mapping would keep the locks alive in a child.
    pub fn file(&self) -> io::Result<&File> {
        if self.opener.has_forked() {
            Err(io::Error::other("it was opened before a fork"))
        } else {
            Ok(&self.file)
        }
    }

    /// Takes `flock`'s kind of lock. Returns false if another holder is in the way.
    pub fn try_lock_whole(&self) -> io::Result<bool> {
        match flock(self.file()?, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(true),
            Err(Errno::WOULDBLOCK) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns false if another holder is in the way.
    pub fn try_set(&self, bytes: Range<u32>, lock: Lock) -> io::Result<bool> {
        match self.control(libc::F_OFD_SETLK, bytes, lock) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// A lock that another holder has on any of these bytes.
    pub fn held_by_others(&self, bytes: Range<u32>) -> io::Result<Lock> {
        self.control(libc::F_OFD_GETLK, bytes, Lock::Exclusive)
    }

    fn control(&self, command: libc::c_int, bytes: Range<u32>, lock: Lock) -> io::Result<Lock> {
        let kinds = [(Lock::Shared, libc::F_RDLCK), (Lock::Exclusive, libc::F_WRLCK)];
        // SAFETY: it is plain numbers, and these commands want the others to be zero.
        let mut request: LockRequest = unsafe { std::mem::zeroed() };
        request.l_type =
            kinds.iter().find(|(it, _)| *it == lock).map_or(libc::F_UNLCK, |(_, kind)| *kind) as _;
        (request.l_whence, request.l_start, request.l_len) =
            (libc::SEEK_SET as _, bytes.start as _, bytes.len() as _);
        // SAFETY: both commands take a pointer to an `flock`.
        if unsafe { libc::fcntl(self.file()?.as_raw_fd(), command, &raw mut request) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(kinds
            .iter()
            .find(|(_, kind)| i64::from(request.l_type) == i64::from(*kind))
            .map_or(Lock::None, |(it, _)| *it))
    }
}

impl Drop for LockFile {
    fn drop(&mut self) {
        if self.opener.has_forked() {
            return;
        }
        // A child that has only just been spawned still has the descriptor. A length of 0 means all.
        self.try_set(0..0, Lock::None).ok();
        flock(&*self.file, FlockOperation::Unlock).ok();
        let mut descriptors = descriptors();
        descriptors.retain(|descriptor| *descriptor != self.file.as_raw_fd());
        // SAFETY: it is not used again.
        unsafe { ManuallyDrop::drop(&mut self.file) };
    }
}
