//! Slows down a sender that is faster than the way on. To refuse it would only send its whole backlog to the next relay,
//! and a chunk cannot be refused at all. So its link is not read until there is room again.
//!
//! It hears from the [bulk](crate::links::Bulk) that its bundles advance. If they do not, it leaves as from a silent relay.

use std::collections::BTreeMap;

use postern_wire::{LinkId, Partition, RelayId};

use super::Accepting;
use crate::fence::Sockets;
use crate::route::Route;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Forward(RelayId),
    Copies(Partition),
}

/// The sessions that wait for each way.
pub(super) type Slowed = BTreeMap<Way, Vec<LinkId>>;

impl Accepting<'_> {
    fn is_filling(&self, net: &Sockets, way: Way) -> bool {
        match way {
            Way::Forward(peer) => {
                self.peers.is_filling(net, peer) && self.peers.is_worth_trying(peer, self.view.now)
            }
            // One second zone is enough.
            Way::Copies(partition) => {
                let peers = || self.view.co_custodians(partition);
                let is_healthy = |peer| self.peers.is_healthy(peer, self.view.now);
                peers().any(|it| self.peers.is_filling(net, it) && is_healthy(it))
                    && peers().all(|it| self.peers.is_filling(net, it) || !is_healthy(it))
            }
        }
    }

    /// For after a frame has gone that way. A forwarder's link is never paused, since others depend on it.
    pub(super) fn slow_if_filling(&mut self, net: &mut Sockets, route: Route, way: Way) {
        if route.via.is_none() && self.is_filling(net, way) {
            net.pause(route.session);
            let slowed = self.accepts.slowed.entry(way).or_default();
            if slowed.last() != Some(&route.session) {
                slowed.push(route.session);
            }
        }
    }

    /// The sessions whose way has room again.
    pub(crate) fn take_unslowed(&mut self, net: &Sockets) -> Vec<LinkId> {
        let open =
            Vec::from_iter(self.accepts.slowed.keys().copied().filter(|it| !self.is_filling(net, *it)));
        open.iter().filter_map(|way| self.accepts.slowed.remove(way)).flatten().collect()
    }
}
