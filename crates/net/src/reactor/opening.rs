//! How incoming links begin: listening and accepting.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mio::Interest;
use mio::net::TcpStream;
use postern_wire::limits::HANDSHAKE_TIME_MAX;
use postern_wire::{BootTime, LinkId, Service};

use super::{LISTENER, Reactor, token};
use crate::handshakes::Handshakes;
use crate::link::Entry;
use crate::link::Link;
use crate::listener::{Listener, Room};
use crate::schedule::Class;
use crate::{Certificate, Helpers};

const ACCEPTS_A_VISIT: usize = 256;
/// The pause before accepting again, when there was no room or no descriptor.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

impl Reactor {
    /// Accepts links for these services, and returns the address that was bound.
    pub fn listen(&mut self, address: SocketAddr, services: &[Service]) -> io::Result<SocketAddr> {
        let mut listener = Listener::bind(address, self.identity.server(services), services)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
        self.poll.registry().register(&mut listener.socket, token(LISTENER), Interest::READABLE)?;
        self.listener.insert(listener).socket.local_addr()
    }

    /// Accepts links inside `wss` too, on the same port.
    pub fn accept_wss(&mut self, certificate: Certificate) {
        self.certificate = Some(certificate);
    }

    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_ref()
    }

    /// Without helpers, handshakes run on this thread.
    pub fn shake_hands_on(&mut self, helpers: &Helpers) {
        self.handshakes = Some(Handshakes::new(helpers));
    }

    pub(super) fn take_errands(&mut self) {
        while let Some((id, errand)) = self.handshakes.as_mut().and_then(Handshakes::next_done) {
            self.links.entry(id).and_modify(|link| link.errand = Some(errand));
            self.enqueue(id);
        }
    }

    /// The listener queues behind the callers that it let in, so it cannot outrun their sorting.
    pub(super) fn schedule_listener(&mut self) {
        if !std::mem::replace(&mut self.listener_scheduled, true) {
            self.schedule.push(Class::Door, LISTENER);
        }
    }

    pub(super) fn accept(&mut self) {
        let now = BootTime::now();
        self.listener_scheduled = false;
        for _ in 0..ACCEPTS_A_VISIT {
            match self.accept_one(now).map_err(|error| error.kind()) {
                Ok(()) | Err(ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
                Err(ErrorKind::WouldBlock) => return,
                Err(kind) => {
                    tracing::debug!(%kind, "not accepting for a moment");
                    // New callers must not bring the listener back before the pause is over.
                    self.listener_scheduled = true;
                    self.deadlines.insert((now + ACCEPT_PAUSE, LISTENER));
                    return;
                }
            }
        }
        self.schedule_listener();
    }

    fn accept_one(&mut self, now: BootTime) -> io::Result<()> {
        let listener = self.listener.as_mut().ok_or(ErrorKind::WouldBlock)?;
        if self.handshakes.as_ref().is_some_and(Handshakes::are_behind) {
            return Err(ErrorKind::ResourceBusy.into());
        }
        let is_silent = |id| {
            self.links.get(&id).is_some_and(|link| matches!(link.entry, Entry::Unsorted) && !link.readable)
        };
        let displaced = match listener.room(self.links.len(), &self.strangers, now, is_silent) {
            Room::Free => None,
            Room::InPlaceOf(oldest) => Some(oldest),
            Room::None => return Err(ErrorKind::QuotaExceeded.into()),
        };
        let id = new_id();
        let (socket, address) = listener.socket.accept()?;
        let socket = watch(&self.poll, id, socket)?;
        listener.handshakes.insert(id, now);
        self.insert(id, Link::accepted(socket, address.ip().into()), now);
        self.strangers.add(id, now);
        if let Some(oldest) = displaced {
            self.fail(oldest, io::Error::other("it made way for a newer caller"));
        }
        Ok(())
    }

    pub(super) fn insert(&mut self, id: LinkId, link: Link, now: BootTime) {
        self.links.insert(id, Box::new(link));
        self.set_deadline(id, Some(now + HANDSHAKE_TIME_MAX));
    }

    /// A caller keeps its deadline until it is trusted. A server may stay silent.
    pub(super) fn finish_handshake(&mut self, id: LinkId) {
        if self.listener.as_mut().and_then(|listener| listener.handshakes.remove(&id)).is_none() {
            self.set_deadline(id, None);
        }
        if let Some(address) = self.links.get_mut(&id).and_then(|link| link.awaited_node.take()) {
            self.dial_failures.succeeded(&address);
        }
    }
}

pub(super) fn watch(poll: &mio::Poll, id: LinkId, mut socket: TcpStream) -> io::Result<TcpStream> {
    poll.registry().register(&mut socket, token(id), Interest::READABLE | Interest::WRITABLE)?;
    Ok(socket)
}

pub(super) fn new_id() -> LinkId {
    static NEXT: AtomicU64 = AtomicU64::new(LISTENER.0 + 1);
    LinkId(NEXT.fetch_add(1, Ordering::Relaxed))
}
