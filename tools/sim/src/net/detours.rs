//! Links through a carrier. The link to the carrier is a socket like any other, which its dialler's logic never sees.
//! Once the carrier's logic agrees, the link inside connects, and all of its frames take both hops.

use bytes::Bytes;
use postern_wire::{Approach, PublicKey, Service};

use super::hosts::HostId;
use super::socket::Hold;
use super::{Incoming, Internet, Presence, SocketId, Step};
use crate::clock::Micros;

impl Internet {
    pub(super) fn dial_carrier(
        &mut self,
        inner: SocketId,
        address: &str,
        carrier: PublicKey,
        node: PublicKey,
    ) {
        let outer =
            self.dial(self.sockets[inner].host, Approach::Plain, Service::Detour, address, Some(carrier));
        self.sockets[outer].backlog.push((self.now, Bytes::copy_from_slice(&node.0)));
        (self.sockets[outer].inner, self.sockets[inner].outer) = (Some(inner), Some(outer));
    }

    /// `accepted` is the carrier's end.
    pub(super) fn join_to_node(&mut self, accepted: SocketId, address: &str) {
        let inner = self.sockets[accepted].peer.and_then(|outer| self.sockets[outer].inner);
        let (inner, node) = (inner.expect("only a detour is carried"), self.host_at(address));
        crate::trace::count("detour carried");
        self.sockets[accepted].inner = Some(inner);
        (self.sockets[inner].carried_by, self.sockets[inner].wanted.0) = (Some(accepted), node);
        let delay =
            node.map_or(0, |node| self.paths.delay(self.sockets[accepted].host, node, &mut self.dice));
        self.agenda.add(self.now + 3 * delay, (inner, Step::Connect));
    }

    /// Whether a packet of that socket's link would get from one of its ends to the other.
    pub(super) fn passes(&self, id: SocketId, from: HostId, to: HostId) -> bool {
        let Some(accepted) = self.sockets[id].carried_by.map(|accepted| &self.sockets[accepted]) else {
            return self.reaches(from, to);
        };
        let is_carrying = accepted.hold == Hold::Open && !accepted.lost && !self.is_carrier_paused(id);
        let is_allowed = [from, to].into_iter().all(|end| self.paths.has_detours(end));
        is_carrying && is_allowed && self.reaches(from, accepted.host) && self.reaches(accepted.host, to)
    }

    pub(super) fn is_carrier_paused(&self, id: SocketId) -> bool {
        let carrier = self.sockets[id].carried_by.map(|accepted| self.sockets[accepted].host);
        carrier.is_some_and(|carrier| self.stations[carrier].presence == Presence::Paused)
    }

    /// How long that packet takes.
    pub(super) fn delay(&mut self, id: SocketId, from: HostId, to: HostId) -> Micros {
        let carrier = self.sockets[id].carried_by.map(|accepted| self.sockets[accepted].host);
        let first_hop = carrier.map_or(0, |carrier| self.paths.delay(from, carrier, &mut self.dice));
        first_hop + self.paths.delay(carrier.unwrap_or(from), to, &mut self.dice)
    }

    /// A detour ends with any of its sockets.
    pub(super) fn end_detour(&mut self, id: SocketId) {
        let socket = &self.sockets[id];
        match (socket.outer, socket.inner) {
            (Some(outer), _) => self.reset(outer),
            (_, Some(inner)) if socket.dialled => self.carry(inner, self.now, Incoming::Closed),
            (_, Some(inner)) => {
                let carrier = socket.host;
                let at_node =
                    self.sockets[inner].peer.filter(|end| self.reaches(carrier, self.sockets[*end].host));
                if let Some(end) = at_node {
                    let delay = self.paths.delay(carrier, self.sockets[end].host, &mut self.dice);
                    self.carry(end, self.now + delay, Incoming::Closed);
                }
            }
            (None, None) => {}
        }
    }
}
