//! Slows down a sender that is faster than the way on. To refuse it would only send its whole backlog to the next relay,
//! and a chunk cannot be refused at all. So its link is not read until there is room again. A forwarder's link carries other
//! senders too, so the forwarder is asked to do that.
//!
//! It hears from the [bulk](crate::links::Bulk) that its bundles advance. If they do not, it leaves as from a silent relay.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{LinkId, Partition, RelayId, pb};

use super::Accepting;
use crate::fence::Sockets;
use crate::links::reply;
use crate::route::Route;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Forward(RelayId),
    Copies(Partition),
}

#[derive(Default)]
pub(super) struct Slowed {
    /// The senders that wait for each way.
    by_way: BTreeMap<Way, BTreeSet<Route>>,
    /// The sessions that a custodian has asked to slow, and those that it has let go in this turn.
    asked: BTreeSet<(RelayId, LinkId)>,
    let_go: Vec<LinkId>,
}

fn ask_forwarder(net: &mut Sockets, route: Route, is_slowed: bool) {
    if let Some(via) = route.via {
        let word = pb::Forwarded { session: route.session.0, frame: None, is_slowed: Some(is_slowed) };
        reply(net, via, pb::peer_reply::Kind::Forwarded(word));
    }
}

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

    /// For after a frame has gone that way.
    pub(super) fn slow_if_filling(&mut self, net: &mut Sockets, route: Route, way: Way) {
        if self.is_filling(net, way) {
            if route.via.is_none() {
                net.pause(route.session);
            }
            ask_forwarder(net, route, true);
            self.accepts.slowed.by_way.entry(way).or_default().insert(route);
        }
    }

    pub(super) fn follow_slowing(
        &mut self,
        net: &mut Sockets,
        peer: RelayId,
        session: LinkId,
        is_slowed: bool,
    ) {
        let slowed = &mut self.accepts.slowed;
        if !is_slowed {
            slowed.let_go.extend(slowed.asked.remove(&(peer, session)).then_some(session));
        } else if self.fence.is_open(session) {
            slowed.asked.insert((peer, session));
            net.pause(session);
        }
    }

    /// The sessions whose way has room again.
    pub(crate) fn take_unslowed(&mut self, net: &mut Sockets) -> Vec<LinkId> {
        let open = Vec::from_iter(
            self.accepts.slowed.by_way.keys().copied().filter(|it| !self.is_filling(net, *it)),
        );
        let Slowed { by_way, asked, let_go } = &mut self.accepts.slowed;
        // A custodian's word ends once mail no longer goes there.
        let is_in_use = |peer| {
            self.peers.is_worth_trying(peer, self.view.now) && !self.peers.is_slow(peer, self.view.now)
        };
        let void =
            asked.extract_if(.., |(peer, session)| !(is_in_use(*peer) && self.fence.is_open(*session)));
        let_go.extend(void.map(|(_, session)| session));
        for route in open.iter().filter_map(|way| by_way.remove(way)).flatten() {
            ask_forwarder(net, route, false);
            let_go.extend(route.via.is_none().then_some(route.session));
        }
        std::mem::take(let_go)
    }
}
