//! Gives phones on loopback many addresses, as real ones have.
//!
//! One address has 28,000 ports for each node, and the kernel's search for a free one grows slow at half of that.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU8, Ordering};

use nix::sys::socket::sockopt::IpBindAddressNoPort;
use nix::sys::socket::{SockaddrIn, bind, setsockopt};

pub(super) fn choose(socket: BorrowedFd<'_>, node: SocketAddr) -> io::Result<()> {
    static TURN: AtomicU8 = AtomicU8::new(0);
    if node.is_ipv4() && node.ip().is_loopback() {
        setsockopt(&socket, IpBindAddressNoPort, &true)?;
        bind(socket.as_raw_fd(), &SockaddrIn::new(127, 1, TURN.fetch_add(1, Ordering::Relaxed), 1, 0))?;
    }
    Ok(())
}
