//! Checks a recipient's word that bundles had expired or were stopped before it came.
//!
//! A thief can read a bundle and then sign that, and so can a standby or a restored phone that has forgotten it. So the
//! word counts only where every boot that was ever cleared to serve the device says that it did not hand the number over.

use postern_wire::pb::{EdgeEvidence, Stretch};

use super::edge::Bounds;
use super::positions::Positions;

/// Of the bundles that the receipts call expired or stopped. Nobody can say of the rest.
#[derive(Default)]
pub(super) struct Skips {
    /// A custodian has handed them over.
    pub handed: u64,
    /// These two left no relay.
    pub expired: u64,
    pub stopped: u64,
}

/// The relays drop a bundle's times with the bundle, so any doubt covers all of them.
pub(super) fn can_be_proven(said: &[EdgeEvidence], bounds: Bounds) -> bool {
    bounds.doubt == 0 && said.iter().all(|it| it.skips.is_some())
}

impl Skips {
    /// `counted` is the custodian whose receipts the report goes by.
    pub(super) fn check(said: &[EdgeEvidence], counted: &EdgeEvidence, bounds: Bounds) -> Self {
        let handed = said.iter().flat_map(|it| &it.skips).flat_map(|it| &it.handed);
        let handed = Positions::of(handed.copied());
        let mut skips = Self::default();
        for claim @ Stretch { expired, .. } in counted.skips.iter().flat_map(|it| &it.claimed) {
            let claimed = Positions::of([*claim].into_iter());
            let unhanded = claimed.without(&handed).count();
            skips.handed = skips.handed.saturating_add(claimed.count() - unhanded);
            let proven = if *expired { &mut skips.expired } else { &mut skips.stopped };
            *proven = proven.saturating_add(unhanded);
        }
        if can_be_proven(said, bounds) { skips } else { Self { handed: skips.handed, ..Self::default() } }
    }
}
