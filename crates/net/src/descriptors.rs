//! Room for a process's sockets.

use std::os::fd::RawFd;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A table of this size costs the kernel half a megabyte.
const TABLE_SIZE_MAX: u64 = 1 << 16;

/// Lifts the soft limit on open files, often 1,024, to the hard one.
pub(crate) fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// For a process that will have many connections. Linux doubles its table of descriptors as it fills, and each
/// time blocks the caller for tens of milliseconds. Using one high number now gets that over with.
/// Returns the limit on open files.
pub fn grow_descriptor_table() -> u64 {
    raise_descriptor_limit();
    grow_to_limit()
}

/// Like [`grow_descriptor_table`], where a reactor has raised the limit already.
pub(crate) fn grow_to_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = limit.min(TABLE_SIZE_MAX).saturating_sub(1) as RawFd;
    // A failure costs only that time.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest);
    limit
}
