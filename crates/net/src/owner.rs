//! Lets root work in another user's folder, and leave nothing there that this user cannot open.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io, panic, thread};

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

/// If root calls this, `work` runs as the file's owner. A `chown` afterwards would be missed in a crash, and would
/// follow whatever links that user has laid.
pub fn as_owner_of<T: Send>(file: &Path, work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let owner = fs::metadata(file)?;
    let (user, group) = (Uid::from_raw(owner.uid()), Gid::from_raw(owner.gid()));
    if !geteuid().is_root() || user.is_root() {
        return Ok(work());
    }
    // In Linux each thread has its own user, and these calls change only the caller's.
    let as_owner = || {
        set_thread_groups(&[])?;
        set_thread_gid(group)?;
        set_thread_uid(user)?;
        Ok(work())
    };
    thread::scope(|scope| scope.spawn(as_owner).join()).unwrap_or_else(|cause| panic::resume_unwind(cause))
}
