//! Has worker threads encrypt and write for the reactor's thread.
//!
//! A link lends a worker its socket, its transport and the frames that are queued, and gets them back in a later
//! turn. The two threads never wait for each other, and the link's owner can take every byte back at any moment:
//!
//! - Lent bytes count as unsent until the loan is back, whatever has become of them meanwhile.
//! - A link that ends during a loan is [severed](sever), so the worker finds a dead socket however late it wakes.
//! - A worker never touches a disk, so it dies with the process and keeps no socket open.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use mio::net::TcpStream;
use postern_wire::{LinkId, PublicKey, Service};

use crate::outflow::Outflow;
use crate::transport::Transport;
use crate::{Errands, Haste, Helpers, Waker};

/// A write costs about as much as so many bytes in it.
const WRITE_COST_BYTES: usize = 8 << 10;
/// Some tenths of a millisecond, beside which a worker's wake is cheap.
const JOB_COST_BYTES: usize = 192 << 10;

/// Threads that share the descriptor table. They sleep until they are given work.
#[derive(Clone)]
pub struct Workers(pub(crate) Helpers);

impl Workers {
    /// Fails on a kernel that cannot abort a connection while another thread has its descriptor.
    pub fn start(threads: usize, waker: &Waker) -> io::Result<Self> {
        sever(&socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?)?;
        Helpers::named("worker", threads, || {}, waker).map(Self)
    }

    /// A job that no worker begins in time is done by the reactor's own thread.
    pub fn errands<T>(&self) -> Errands<T> {
        self.0.errands()
    }
}

/// Resets the connection and discards what the kernel holds of it. Every later write fails.
pub(crate) fn sever(socket: &impl std::os::fd::AsFd) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::net::connect_unspec(socket)?);
    #[cfg(not(target_os = "linux"))]
    Err((socket, io::ErrorKind::Unsupported).1.into())
}

/// What a link lends.
pub(crate) struct Loan {
    pub(crate) transport: Box<dyn Transport>,
    pub(crate) outflow: Outflow,
    pub(crate) writable: bool,
    pub(crate) has_failed: bool,
}

impl Loan {
    fn write(&mut self, socket: &TcpStream) {
        let sealed = self.outflow.seal(&mut *self.transport);
        let written =
            sealed.and_then(|()| self.outflow.write(&mut *self.transport, socket, &mut self.writable));
        self.has_failed = written.is_err();
    }
}

/// The reactor's side of all loans.
pub(crate) struct Loans {
    pub(crate) workers: Workers,
    errands: Errands<Vec<(LinkId, Loan)>>,
    /// The next job, and its cost so far.
    gathered: Vec<(LinkId, Arc<TcpStream>, Loan)>,
    cost: usize,
}

impl Loans {
    pub(crate) fn new(workers: &Workers) -> Self {
        Self { workers: workers.clone(), errands: workers.errands(), gathered: Vec::new(), cost: 0 }
    }

    /// [`Self::send_off`] must follow.
    pub(crate) fn add(&mut self, link: LinkId, socket: Arc<TcpStream>, loan: Loan) {
        self.cost += WRITE_COST_BYTES + loan.outflow.bytes();
        self.gathered.push((link, socket, loan));
        if self.cost >= JOB_COST_BYTES {
            self.send_off();
        }
    }

    pub(crate) fn send_off(&mut self) {
        if std::mem::take(&mut self.cost) == 0 {
            return;
        }
        let write = |(link, socket, mut loan): (LinkId, Arc<TcpStream>, Loan)| {
            loan.write(&socket);
            (link, loan)
        };
        let loans = std::mem::take(&mut self.gathered);
        self.errands.begin(Haste::None, move || loans.into_iter().map(write).collect());
    }

    pub(crate) fn next_returned(&self) -> Option<Vec<(LinkId, Loan)>> {
        self.errands.next_done()
    }
}

/// Stands in for a transport that a worker has.
pub(crate) struct Lent;

impl Transport for Lent {
    fn receive(&mut self, _: &mut &[u8], _: &mut BytesMut) -> io::Result<()> {
        unreachable!("a link is not read during a loan")
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        None
    }

    fn seal(&mut self, _: &[u8]) -> io::Result<()> {
        unreachable!("a link is not written during a loan")
    }

    fn wants_write(&self) -> bool {
        false
    }

    fn write_to(&mut self, _: &mut dyn io::Write) -> io::Result<usize> {
        unreachable!("a link is not written during a loan")
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        Ok(0)
    }
}
