//! A few calls for which no library has a safe wrapper.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

/// Bytes written to a TCP socket that its peer has not acknowledged, sent or not (`SIOCOUTQ`).
pub fn unacknowledged_bytes(socket: BorrowedFd<'_>) -> io::Result<usize> {
    // `SIOCOUTQ` is the same number.
    queue_length(socket.as_raw_fd(), libc::TIOCOUTQ)
}

/// Bytes that wait to be read from a socket. Another thread may own it: the call changes nothing, so
/// a descriptor that has just been closed gives an error or another file's count, and does no harm.
pub fn unread_bytes(socket: RawFd) -> io::Result<usize> {
    queue_length(socket, libc::FIONREAD)
}

fn queue_length(socket: RawFd, request: libc::Ioctl) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: both requests above write one int through the pointer, and do nothing else.
    if unsafe { libc::ioctl(socket, request, &raw mut bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    usize::try_from(bytes).map_err(io::Error::other)
}

/// Gives the calling thread, and the threads that it starts later, a private copy of the descriptor table.
///
/// A killed process's sockets close only when the last thread that shares them has exited, so a thread
/// that can be stuck on a disk calls this first. The copy keeps open whatever is open now: call it before
/// any socket exists. A file opened afterwards must be used and dropped on the side that opened it, as its
/// number means another file on the other side.
pub fn unshare_descriptors() -> io::Result<()> {
    // SAFETY: the call touches no memory, and every descriptor that is open stays valid on both sides.
    if unsafe { libc::unshare(libc::CLONE_FILES) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

/// Ends the process without the C library's exit handlers. One of them wipes the TLS library's random
/// state, and aborts the process if another thread is in a handshake at that moment.
pub fn exit_at_once(code: u8) -> ! {
    // SAFETY: the call takes no pointer and does not return.
    unsafe { libc::_exit(code.into()) }
}
