//! Relays of release 0.1.0 kept only 8 receipts of an edge. For a predecessor whose receipt they may have
//! dropped, a restored device can get no proof, and goes on without it. Later receipts never call for this.

use std::collections::BTreeSet;

use postern_wire::{Envelope, GrantId, Place, Receipt};

use super::Inbox;

/// The edges on which a version 1 reminder has come on one link. Fewer than 8 prove nothing, since a later receipt for
/// the same run takes the place of such a one.
#[derive(Default)]
pub(super) struct OldReminders(BTreeSet<GrantId>);

impl OldReminders {
    pub(super) fn note(&mut self, receipt: &Receipt) {
        self.0.extend(receipt.expires_at.is_none().then_some(receipt.grant));
    }

    pub(super) fn may_lack_predecessor(&self, inbox: &Inbox, grant: GrantId, place: Place) -> bool {
        let receiving = inbox.receiving.get(grant);
        self.0.contains(&grant) && place.seq - 1 <= receiving.highest && receiving.forgotten.is_some()
    }
}

/// Whether its predecessor was accepted, so that a relay would have it. A mark says so. Up to version 2, a sender that
/// 0.1.0 set up also submits the start of any run only then.
pub(super) fn can_go_alone(envelope: &Envelope) -> bool {
    let header = envelope.header();
    envelope.is_marked() || (header.is_marked || header.version < 3) && header.place.seq == header.place.first
}
