//! Partitions that should move, and have nowhere to go.

use std::collections::BTreeMap;

use postern_wire::RelayId;

use crate::layout::{FILL_MAX, Layout};
use crate::{Duty, REPLACE_AFTER, ZONES};

/// Those of one relay.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Unplaced {
    pub partitions: usize,
    pub largest_bytes: u64,
}

pub(crate) fn find(layout: &Layout) -> BTreeMap<RelayId, Unplaced> {
    let mut found = BTreeMap::<_, Unplaced>::new();
    for (share, zone) in layout.shares.iter().flat_map(|share| (0..ZONES).map(move |zone| (share, zone))) {
        let custodian = &layout.members[share.custodians[zone]];
        let others = layout.zones[zone].iter().filter(|other| **other != share.custodians[zone]);
        let mut takers = others.map(|other| &layout.members[*other]).filter(|other| other.can_receive());
        let has_failed = custodian.relay.silent_for >= REPLACE_AFTER || custodian.is_stuck_for(REPLACE_AFTER);
        let should_move = match custodian.relay.duty {
            Duty::Draining => true,
            // With no taker at all, the failure itself is what an operator has to hear of.
            Duty::Active => (has_failed || share.is_too_much_for(zone)) && takers.clone().next().is_some(),
            _ => false,
        };
        // What is on its way may be counted twice, so only a taker at rest is known to lack the room.
        if should_move
            && takers.all(|taker| taker.incoming_bytes == 0 && !taker.fits(share.bytes, FILL_MAX))
            && let Ok(relay) = RelayId::parse(&custodian.relay.card.relay)
        {
            let unplaced = found.entry(relay).or_default();
            unplaced.partitions += 1;
            unplaced.largest_bytes = unplaced.largest_bytes.max(share.bytes);
        }
    }
    found
}
