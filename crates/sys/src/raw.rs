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

/// How many more bytes a TCP socket would send at once, without waiting for its peer. It takes Linux 5.4.
pub fn sendable_bytes(socket: BorrowedFd<'_>) -> io::Result<usize> {
    const SEGMENT_BYTES: usize = 4;
    const SEGMENTS_IN_FLIGHT: usize = 6;
    const CONGESTION_WINDOW: usize = 20;
    const UNSENT_BYTES: usize = 36;
    const PEERS_WINDOW: usize = 57;
    /// After a pause, the next write cuts the congestion window to this.
    const RESTART_WINDOW: usize = 10;

    // First, because an acknowledgement that comes between the two calls then only makes the answer smaller.
    let unacknowledged = unacknowledged_bytes(socket)?;
    let info = tcp_info(socket.as_raw_fd())?.map(|word| word as usize);
    let segments = info[CONGESTION_WINDOW].min(RESTART_WINDOW).saturating_sub(info[SEGMENTS_IN_FLIGHT]);
    let room = info[PEERS_WINDOW].saturating_sub(unacknowledged).min(segments * info[SEGMENT_BYTES]);
    Ok(if info[UNSENT_BYTES] > 0 { 0 } else { room })
}

/// What a TCP socket has received since it connected.
#[derive(Debug, Clone, Copy)]
pub struct Received {
    /// Those with no gap before them, read or not. The end of the stream counts as one.
    pub bytes: u64,
    /// Whether every packet has come in its turn.
    pub is_in_order: bool,
}

/// Another thread may own the socket, as for [`unread_bytes`]. It takes Linux 5.4.
pub fn received(socket: RawFd) -> io::Result<Received> {
    const BYTES_RECEIVED: usize = 32;
    const PACKETS_OUT_OF_ORDER: usize = 56;

    let info = tcp_info(socket)?;
    let halves = [info[BYTES_RECEIVED], info[BYTES_RECEIVED + 1]].map(u32::to_ne_bytes);
    let bytes = u64::from_ne_bytes(halves.as_flattened().try_into().expect("two words have eight bytes"));
    Ok(Received { bytes, is_in_order: info[PACKETS_OUT_OF_ORDER] == 0 })
}

/// `struct tcp_info` as words, since the C libraries' copies of it end too early.
fn tcp_info(socket: RawFd) -> io::Result<[u32; 58]> {
    let mut info = [0; _];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let buffer = info.as_mut_ptr().cast();
    // SAFETY: the call writes at most `length` bytes into the buffer, which is that long, and then sets `length`.
    if unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut length) } != 0 {
        return Err(io::Error::last_os_error());
    } else if (length as usize) < size_of_val(&info) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    Ok(info)
}

/// Has a TCP socket drop each packet whose time to live is below `hops`. Unlike a filter, that needs no privilege.
pub fn require_hops_left(socket: BorrowedFd<'_>, hops: u8) -> io::Result<()> {
    let is_ipv6 = rustix::net::sockopt::socket_domain(socket)? == rustix::net::AddressFamily::INET6;
    let (level, option) = if is_ipv6 {
        (libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT)
    } else {
        (libc::IPPROTO_IP, libc::IP_MINTTL)
    };
    let (hops, length) = (libc::c_int::from(hops), size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the call reads one int through the pointer.
    if unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const hops).cast(), length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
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
