//! Senders that were refused for want of a second zone. They are told as soon as there is one again, so a send waits
//! no longer than the outage. Their own retries, which come ever more rarely, are only a fallback.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::pb::{self, Reason};
use postern_wire::{GrantId, Partition};

use super::Accepting;
use crate::layout::ZONES_NEEDED;
use crate::route::Route;

/// A route is kept for the whole outage, though its link may have ended.
const ROUTES_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Outages {
    refused: BTreeMap<Partition, BTreeSet<Route>>,
    routes: usize,
}

impl Accepting<'_> {
    pub(super) fn turn_away(&mut self, route: Route, ticket: u64, grant: GrantId, reason: Reason) {
        let (view, edge) = (self.view, self.custody.directory().edge(grant));
        let Some(edge) = edge.filter(|_| reason == Reason::NoSecondZone) else {
            return self.accepts.senders.refuse(route, ticket, reason, 0);
        };
        // If only two custodians count, no other gets anything accepted while those two are apart.
        let counted = view.co_custodians(edge.partition).filter(|peer| view.counts(edge.partition, *peer));
        let is_everywhere = view.gate.open(view.now).is_ok()
            && view.counts(edge.partition, view.own)
            && counted.count() < ZONES_NEEDED;
        let refusal = pb::Refusal { ticket, reason: reason.into(), next_chunk: 0, is_everywhere };
        self.accepts.senders.give_refusal(route, refusal);
        let Outages { refused, routes } = &mut self.accepts.outages;
        *routes +=
            usize::from(*routes < ROUTES_MAX && refused.entry(edge.partition).or_default().insert(route));
    }

    pub(crate) fn end_outages(&mut self) {
        let (view, Outages { refused, routes }) = (self.view, &mut self.accepts.outages);
        let is_over = |partition: Partition| {
            view.co_custodians(partition)
                .any(|peer| view.counts(partition, peer) && self.peers.is_healthy(peer, view.now))
                || self.replicas.get(partition).is_none()
        };
        for route in refused.extract_if(.., |partition, _| is_over(*partition)).flat_map(|(_, routes)| routes)
        {
            *routes -= 1;
            self.accepts.senders.invite_retry(route);
        }
    }
}
