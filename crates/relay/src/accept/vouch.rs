//! Custodians vouch for a new run along with its copies and signals. See [`crate::replicas::Openings`].

use postern_wire::{GrantId, Header, Place, RelayId};

use super::Accepting;
use crate::custody::Edge;
use crate::effect::Effect;

impl Accepting<'_> {
    pub(super) fn doubts(&self, header: &Header) -> bool {
        let edge = self.custody.directory().edge(header.grant);
        let replica = edge.and_then(|edge| self.replicas.get(edge.partition));
        replica.is_some_and(|replica| replica.openings().compare_at(header.grant, header.place.run).is_some())
    }

    /// Without a lease it may have been replaced unawares, and be a newcomer in the peer's placement.
    pub(super) fn can_vouch_for(&self, header: &Header) -> bool {
        self.custody.directory().edge(header.grant).is_some_and(|edge| {
            edge.queue.as_ref().is_some_and(|queue| queue.is_line_through(&header.place))
                && self.replicas.get(edge.partition).is_some_and(|replica| replica.is_whole())
                && self.view.gate.open(self.view.now).is_ok()
        })
    }

    /// A peer has the bundle, or else none will signal it.
    pub(super) fn settle_lone(&mut self, grant: GrantId, place: Place, is_at_peer: bool) {
        if let Some(edge) = self.custody.directory().edge(grant)
            && let Some(openings) = self.replicas.openings_mut(edge.partition)
            && if is_at_peer {
                openings.second(grant, place)
            } else {
                openings.give_up_on_signal(grant, place, self.view.now)
            }
        {
            self.effects.push_back(Effect::RunVouchedFor(edge.terms.recipient, grant));
        }
    }

    pub(super) fn take_vouching(&mut self, peer: RelayId, grant: GrantId, run: u64) {
        // The peer speaks of this edge alone. A new phone's first mail also waits for all that the last one had sent.
        let is_begun = |edge: &&Edge| {
            edge.earlier_phones.is_none() || edge.queue.as_ref().is_some_and(|it| it.receipts.len() > 0)
        };
        if let Some(edge) = self.custody.directory().edge(grant).filter(is_begun)
            && self.view.is_surely_co_custodian(edge.partition, peer)
            && self.replicas.openings_mut(edge.partition).is_some_and(|openings| openings.vouch(grant, run))
        {
            self.effects.push_back(Effect::RunVouchedFor(edge.terms.recipient, grant));
        }
    }
}
