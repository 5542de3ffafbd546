//! Between accepting a caller and its handshake: a look at the ClientHello decides when it is served.

use std::io;

use postern_wire::{BootTime, Knock, LinkId, Precedence, Service};

use super::Reactor;
use crate::door::{CLIENT_HELLO_BYTES_MAX, Call, Lane};
use crate::link::Entry;
use crate::schedule::Class;

pub(super) type Judge<'a> = &'a mut dyn FnMut(&Knock) -> Precedence;

/// Callers that were let in for a handshake since the start, and those that wait.
#[derive(Debug, Default, Clone, Copy)]
pub struct Callers {
    pub known: u64,
    pub unknown: u64,
    pub waiting: usize,
}

impl Reactor {
    pub fn callers(&self) -> Callers {
        Callers { waiting: self.listener.as_ref().map_or(0, |it| it.door.waiting()), ..self.callers }
    }

    /// The ClientHello stays in the socket, for the handshake to read.
    pub(super) fn sort(&mut self, id: LinkId, judge: Judge<'_>) {
        let (Some(link), Some(listener)) = (self.links.get_mut(&id), &mut self.listener) else { return };
        if link.hung_up {
            return self.fail(id, io::Error::other("it left before its handshake"));
        }
        let bytes = link.peek(&mut self.scratch[..CLIENT_HELLO_BYTES_MAX]);
        let Some(call) = Call::parse(bytes, &listener.services) else {
            link.readable = false;
            return;
        };
        let lane = match (call.knock.as_ref().map_or(Precedence::Stranger, judge), call.service) {
            (Precedence::Known, _) => {
                self.callers.known += 1;
                return self.begin_handshake(id, Class::Known);
            }
            (Precedence::Last, _) => Lane::Last,
            (_, None | Some(Service::Device)) => Lane::Strangers,
            (_, Some(Service::Peer)) => Lane::Peers,
            // An election turns many honest relays away, so the authority's services have no pace.
            (_, Some(_)) => {
                self.callers.unknown += 1;
                return self.begin_handshake(id, Class::Known);
            }
        };
        (link.entry, link.lane) = (Entry::Waiting, Some(lane));
        listener.door.line_up(lane, id, listener.handshakes.remove(&id).unwrap_or_default());
        if let Some(oldest) = listener.door.first_to_go().filter(|_| listener.door.is_overfull()) {
            self.fail(oldest, io::Error::other("too many callers are waiting"));
        }
    }

    pub(super) fn let_callers_in(&mut self, now: BootTime) {
        while let Some(listener) = &mut self.listener
            && let Some((id, accepted_at)) = listener.door.let_in(now)
        {
            listener.handshakes.insert(id, accepted_at);
            self.callers.unknown += 1;
            self.begin_handshake(id, Class::Stranger);
        }
    }

    pub(super) fn refund_handshake(&mut self, id: LinkId) {
        if let Some(lane) = self.links.get_mut(&id).and_then(|link| link.lane.take())
            && let Some(listener) = &mut self.listener
        {
            listener.door.refund(lane);
        }
    }

    fn begin_handshake(&mut self, id: LinkId, class: Class) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.entry = Entry::LetIn(class);
        self.enqueue(id);
    }
}
