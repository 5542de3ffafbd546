//! The start of an outgoing link.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use mio::net::TcpStream;
use postern_wire::{Approach, BootTime, PublicKey, Service};
use socket2::{Domain, Socket, Type};

use crate::link::READ_BYTES_MAX;
use crate::transport::{Identity, Transport};

/// How long one address has before the next is tried beside it, as RFC 8305 recommends.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Tunnels and mobile networks drop larger packets, and some do not say so. It holds for both directions.
const DEVICE_SEGMENT_BYTES_MAX: u32 = 1_200;

/// `SO_PRIORITY`, the highest that takes no privilege. A queue on this host that has bands sends a lease's packets first.
#[cfg(target_os = "linux")]
const LEASE_PRIORITY: u32 = 6;

/// From an advertised address to the one to dial in its place, for NAT and tunnels.
pub type Routes = BTreeMap<String, String>;

/// Reads a link's socket in its place, and says when each frame's last byte arrived.
pub trait Arrivals: Send {
    fn read(&mut self, socket: BorrowedFd<'_>, into: &mut [u8]) -> io::Result<usize>;

    /// Of the `left` bytes that the last read still has, takes those that share a date.
    fn next_stretch(&mut self, left: usize) -> (usize, BootTime);

    /// With a stretch of that date decrypted, `waiting` bytes wait to be handed up.
    fn decrypted(&mut self, waiting: usize, at: BootTime);

    /// Dates the last of the next `bytes` decrypted bytes.
    fn hand_up(&mut self, bytes: usize) -> Option<BootTime>;
}

pub(crate) type PrepareSocket = fn(BorrowedFd<'_>, SocketAddr) -> io::Result<()>;
pub(crate) type BeginArrivals = fn(BorrowedFd<'_>) -> io::Result<Box<dyn Arrivals>>;

#[derive(Clone, Copy)]
pub struct Dial<'a> {
    pub identity: &'a Identity,
    pub service: Service,
    /// `host:port`.
    pub address: &'a str,
    /// Any other server is refused, before it learns who dialled.
    pub key: Option<PublicKey>,
    pub approach: Approach,
    /// `SO_RCVBUF`, for playing a device on a poor link.
    pub receive_buffer_bytes: Option<usize>,
    /// Gets each socket before it connects to that address.
    pub prepare_socket: Option<PrepareSocket>,
    /// Dates frames by their arrival, so that a busy reader does not make them look late. Called before the first write.
    pub arrivals: Option<BeginArrivals>,
    /// Lowers what is read in one turn, for a thread on which one link's frames hold up many others.
    pub read_bytes_max: usize,
}

impl<'a> Dial<'a> {
    pub fn new(identity: &'a Identity, service: Service, address: &'a str, key: Option<PublicKey>) -> Self {
        Self {
            identity,
            service,
            address,
            key,
            approach: Approach::Plain,
            receive_buffer_bytes: None,
            prepare_socket: None,
            arrivals: None,
            read_bytes_max: READ_BYTES_MAX,
        }
    }

    /// Public for callers that drive their own socket. They must check the server's key themselves.
    pub fn transport(&self) -> io::Result<Box<dyn Transport>> {
        self.identity.approach(self.approach, self.service, self.key)
    }
}

/// A race between a host's addresses, each with a head start on the next ("happy eyeballs", RFC 8305).
pub(crate) struct Attempts {
    untried: VecDeque<SocketAddr>,
    tried: Vec<SocketAddr>,
    racing: Vec<TcpStream>,
    next_at: BootTime,
    last_error: Option<io::Error>,
    service: Service,
    receive_buffer_bytes: Option<usize>,
    prepare_socket: Option<PrepareSocket>,
}

pub(crate) enum Progress {
    Waiting { next_attempt: Option<BootTime> },
    Connected(TcpStream),
}

impl Attempts {
    pub(crate) fn new(
        service: Service,
        receive_buffer_bytes: Option<usize>,
        prepare_socket: Option<PrepareSocket>,
    ) -> Self {
        let (untried, tried, racing, next_at, last_error) = Default::default();
        Self { untried, tried, racing, next_at, last_error, service, receive_buffer_bytes, prepare_socket }
    }

    /// Keeps the resolver's order within each family, and lets the families take turns. They replace the untried ones.
    pub(crate) fn set_addresses(&mut self, addresses: &[SocketAddr], start_at: BootTime) {
        self.untried.clear();
        self.next_at = start_at;
        let (mut preferred, mut other): (VecDeque<_>, VecDeque<_>) = addresses
            .iter()
            .copied()
            .filter(|address| !self.tried.contains(address))
            .partition(|address| address.is_ipv6() == addresses[0].is_ipv6());
        while !(preferred.is_empty() && other.is_empty()) {
            self.untried.extend(preferred.pop_front().into_iter().chain(other.pop_front()));
        }
    }

    /// Looks for a winner, and starts the next attempt if one has failed or its time has come. Each new socket
    /// goes through `watch`. Once all have failed, it gives the last error.
    pub(crate) fn advance(
        &mut self,
        now: BootTime,
        mut watch: impl FnMut(TcpStream) -> io::Result<TcpStream>,
    ) -> io::Result<Progress> {
        for socket in std::mem::take(&mut self.racing) {
            match socket.take_error() {
                Ok(None) if socket.peer_addr().is_ok() => return Ok(Progress::Connected(socket)),
                Ok(None) => self.racing.push(socket),
                Ok(Some(error)) | Err(error) => (self.last_error, self.next_at) = (Some(error), now),
            }
        }
        while let Some(address) = self.untried.pop_front_if(|_| now >= self.next_at) {
            self.tried.push(address);
            match connect(address, self.service, self.receive_buffer_bytes, self.prepare_socket)
                .and_then(&mut watch)
            {
                Ok(socket) => {
                    self.racing.push(socket);
                    self.next_at = now + ATTEMPT_DELAY;
                }
                Err(error) => self.last_error = Some(error),
            }
        }
        if self.racing.is_empty() && self.untried.is_empty() {
            let none = || io::Error::new(ErrorKind::NotFound, "the host has no address");
            return Err(self.last_error.take().unwrap_or_else(none));
        }
        Ok(Progress::Waiting { next_attempt: (!self.untried.is_empty()).then_some(self.next_at) })
    }
}

fn connect(
    address: SocketAddr,
    service: Service,
    receive_buffer_bytes: Option<usize>,
    prepare_socket: Option<PrepareSocket>,
) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    if service == Service::Device {
        // Apple's kernels refuse it, and the link then has the path's own size.
        socket.set_tcp_mss(DEVICE_SEGMENT_BYTES_MAX).ok();
    }
    #[cfg(target_os = "linux")]
    if service == Service::Lease {
        socket.set_priority(LEASE_PRIORITY)?;
    }
    if let Some(bytes) = receive_buffer_bytes {
        socket.set_recv_buffer_size(bytes)?;
    }
    prepare_socket.map_or(Ok(()), |prepare| prepare(socket.as_fd(), address))?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {
            Err(error)
        }
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_families_take_turns() {
        let [a, b, c, x, y] =
            ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:1", "127.0.0.1:2"].map(|text| text.parse().unwrap());
        let mut attempts = Attempts::new(Service::Device, None, None);
        attempts.set_addresses(&[a, b, c, x, y], BootTime::default());
        assert_eq!(attempts.untried, [a, x, b, y, c]);
    }
}
