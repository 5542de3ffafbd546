//! The system calls that the fence, the transport and a device's store need, and the standard library lacks.
//!
//! Relays run on Linux alone. Elsewhere the crate builds, for the device library, and the calls fail.
//!
//! All of the product's `unsafe` code is here. The word stands once more, as `unsafe(no_mangle)` on the web app's one
//! export in `postern_app::host`, and only in WebAssembly, for which this crate does not build. That attribute must be
//! on the function itself, and vouches only that no other symbol has its name. The function takes no arguments, and
//! the compiler checks all of it.

mod boot;
#[cfg(feature = "sqlite")]
mod erasing_vfs;
mod folder;
#[cfg(target_os = "linux")]
mod kill_timer;
mod lock_file;
#[cfg(target_os = "linux")]
mod nftables;
mod prefetch;
#[cfg(target_os = "linux")]
mod raw;
#[cfg(target_os = "linux")]
mod shutter;
#[cfg(feature = "sqlite")]
mod sqlite_forks;
#[cfg(feature = "sqlite")]
mod sqlite_locks;
mod writeback;

pub use boot::boot_id;
#[cfg(feature = "sqlite")]
pub use erasing_vfs::{
    REQUIRE_NO_READERS, erasing_vfs, sqlite_syncs, with_unreadable_pages_as_zeros, without_leftovers,
};
pub use folder::{create_folder, open_beside};
#[cfg(target_os = "linux")]
pub use kill_timer::KillTimer;
pub use lock_file::{Lock, LockFile, Process};
pub use prefetch::prefetch;
#[cfg(target_os = "linux")]
pub use raw::{
    Received, exit_at_once, received, require_hops_left, sendable_bytes, unacknowledged_bytes, unread_bytes,
    unshare_descriptors,
};
#[cfg(target_os = "linux")]
pub use shutter::Shutter;
pub use writeback::start_writeback;

#[cfg(not(target_os = "linux"))]
pub fn unacknowledged_bytes(_socket: std::os::fd::BorrowedFd<'_>) -> std::io::Result<usize> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn sendable_bytes(_socket: std::os::fd::BorrowedFd<'_>) -> std::io::Result<usize> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn unread_bytes(_socket: std::os::fd::RawFd) -> std::io::Result<usize> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn unshare_descriptors() -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}
