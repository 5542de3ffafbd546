//! Between accepting a caller and its handshake: a look at its first message decides when it is served.

use std::io;

use postern_wire::{Admission, BootTime, Call, Knock, LinkId, Node, Precedence, Service};
use rustls::ServerConnection;

use super::Reactor;
use crate::Haste;
use crate::door::{CLIENT_HELLO_BYTES_MAX, Lane, Wish};
use crate::handshakes::Errand;
use crate::link::Entry;
use crate::listener::{Listener, is_client};
use crate::schedule::Class;
use crate::transport::noise::{CALL_MARK, OpenedCall};
use crate::transport::{Transport, tls};
use crate::tunnel::Certificate;

/// The node's say in it.
pub(super) trait Judge {
    fn knock(&mut self, knock: &Knock) -> Precedence;
    fn call(&mut self, call: &Call) -> Option<Admission>;
}

impl<N: Node + ?Sized> Judge for Option<&mut N> {
    fn knock(&mut self, knock: &Knock) -> Precedence {
        self.as_mut().map_or(Precedence::Stranger, |node| node.knocked(BootTime::now(), knock))
    }

    fn call(&mut self, call: &Call) -> Option<Admission> {
        self.as_mut()?.called(BootTime::now(), call)
    }
}

/// With the lane in which the caller waits if it is a stranger.
type Sorted = io::Result<(Box<dyn Transport>, Precedence, Option<Lane>)>;

/// The caller is sorted again, by its first message inside the tunnel.
fn sort_tunnel(certificate: &Certificate) -> Sorted {
    Ok((certificate.accepting()?, Precedence::Stranger, Some(Lane::Tunnels)))
}

fn sort_client_hello(listener: &Listener, wish: Wish, judge: &mut dyn Judge) -> Sorted {
    let tls = ServerConnection::new(listener.tls.clone()).map_err(io::Error::other)?;
    let precedence = wish.knock.map_or(Precedence::Stranger, |knock| judge.knock(&knock));
    let lane = match wish.service {
        None | Some(Service::Device) => Some(Lane::Strangers),
        Some(Service::Peer | Service::Detour) => Some(Lane::Peers),
        // At a relay, an operator is one more caller who could be anybody.
        Some(Service::Admin) if !listener.services.contains(&Service::Raft) => Some(Lane::Strangers),
        // An election turns many honest relays away, so the authority's services have no pace.
        Some(_) => None,
    };
    Ok((tls::boxed(tls.into()), precedence, lane))
}

/// Opening a call costs less than accepting its connection did. The answer, and all that follows, is paced.
fn sort_call(opened: Option<Box<OpenedCall>>, judge: &mut dyn Judge) -> Sorted {
    let opened = opened.ok_or_else(|| io::Error::other("its call does not open"))?;
    let admission = judge.call(&opened.call).ok_or_else(|| io::Error::other("its call was not admitted"))?;
    Ok((Box::new(opened.admit(admission)), admission.precedence, Some(Lane::Strangers)))
}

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

    /// The first message stays in the socket or the tunnel, for the handshake to read.
    pub(super) fn sort(&mut self, id: LinkId, judge: &mut dyn Judge) {
        let (Some(link), Some(listener)) = (self.links.get_mut(&id), &mut self.listener) else { return };
        if link.hung_up {
            return self.fail(id, io::Error::other("it left before its handshake"));
        }
        let in_tunnel = !link.transport.unsorted().is_empty();
        let bytes = match link.transport.unsorted() {
            [] => link.peek(&mut self.scratch[..CLIENT_HELLO_BYTES_MAX]),
            bytes => &bytes[..bytes.len().min(CLIENT_HELLO_BYTES_MAX)],
        };
        let certificate = self.certificate.as_ref().filter(|_| !in_tunnel);
        let is_call = bytes.first() == Some(&CALL_MARK);
        if is_call && let Some(&call) = bytes.first_chunk() {
            let identity = self.identity.clone();
            let open = move || OpenedCall::open(&identity, &call).map(Box::new);
            match &mut self.handshakes {
                Some(handshakes) => {
                    link.errand = Some(handshakes.begin(id, Haste::Urgent, move || Errand::Opened(open())))
                }
                None => self.sort_opened_call(id, open(), judge),
            }
        } else if !is_call && let Some(wish) = Wish::parse(bytes, &listener.services) {
            let service = wish.service;
            let sorted = match certificate {
                Some(certificate) if wish.is_web => sort_tunnel(certificate),
                _ => sort_client_hello(listener, wish, judge),
            };
            self.line_up(id, service, sorted);
        } else {
            link.readable &= in_tunnel;
        }
    }

    pub(super) fn sort_opened_call(
        &mut self,
        id: LinkId,
        call: Option<Box<OpenedCall>>,
        judge: &mut dyn Judge,
    ) {
        self.line_up(id, Some(Service::Device), sort_call(call, judge));
    }

    pub(super) fn has_room_for(&mut self, service: Option<Service>) -> bool {
        let trusted = self.links.len().saturating_sub(self.strangers.len());
        !is_client(service) || self.listener.as_mut().is_none_or(|it| it.admits_client(trusted))
    }

    fn line_up(&mut self, id: LinkId, service: Option<Service>, sorted: Sorted) {
        if !self.has_room_for(service) {
            return self.fail(id, io::Error::other("the limit on open files leaves it no room"));
        }
        let (Some(link), Some(listener)) = (self.links.get_mut(&id), &mut self.listener) else { return };
        let in_tunnel = !link.transport.unsorted().is_empty();
        let (transport, precedence, lane) = match sorted {
            Ok(sorted) => sorted,
            Err(error) => return self.fail(id, error),
        };
        if in_tunnel {
            link.transport.carry(transport);
            (link.tunnel_lane, link.readable) = (link.lane.take(), true);
        } else {
            link.transport = transport;
        }
        let lane = match (precedence, lane) {
            (Precedence::Known, _) => {
                link.tunnel_lane.take().into_iter().for_each(|lane| listener.door.refund(lane));
                self.callers.known += 1;
                return self.begin_handshake(id, Class::Known);
            }
            (Precedence::Last, _) => Lane::Last,
            (_, Some(lane)) => lane,
            (_, None) => {
                self.callers.unknown += 1;
                return self.begin_handshake(id, Class::Known);
            }
        };
        (link.entry, link.lane) = (Entry::Waiting, Some(lane));
        listener.door.line_up(lane, id, link.source, listener.handshakes.remove(&id).unwrap_or_default());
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

    pub(super) fn refund_handshakes(&mut self, id: LinkId, count: u32) {
        let (Some(link), Some(listener)) = (self.links.get_mut(&id), &mut self.listener) else { return };
        for lane in [link.lane.take(), link.tunnel_lane.take()].into_iter().flatten() {
            (0..count).for_each(|_| listener.door.refund(lane));
        }
    }

    fn begin_handshake(&mut self, id: LinkId, class: Class) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.entry = Entry::LetIn(class);
        self.enqueue(id);
    }
}
