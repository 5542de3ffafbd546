//! Counts a bundle once, though a standby or a restored sender has given it several positions.

use std::collections::BTreeMap;

use postern_admin::{Exposed, Tally};
use postern_wire::pb::NamedBundle;

use super::edge::Findings;

/// What became of a position. Of a bundle's several, the first in this order counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    Acknowledged,
    MaybeHanded,
    Unknown,
    Expired,
    /// These two were never handed.
    Stopped,
    Waiting,
}

impl Fate {
    fn count_in(self, tally: &mut Tally) -> &mut u64 {
        match self {
            Self::Acknowledged => &mut tally.acknowledged,
            Self::MaybeHanded => &mut tally.maybe_handed,
            Self::Unknown => &mut tally.unknown,
            Self::Expired => &mut tally.expired,
            Self::Stopped | Self::Waiting => &mut tally.never_handed,
        }
    }

    fn exposure(self) -> Option<Exposed> {
        match self {
            Self::Acknowledged => Some(Exposed::Acknowledged),
            Self::MaybeHanded => Some(Exposed::MaybeHanded),
            Self::Unknown => Some(Exposed::Unknown),
            Self::Expired | Self::Stopped | Self::Waiting => None,
        }
    }
}

/// Keeps the first arrival and the first handover.
pub(super) fn merge_times(known: &mut NamedBundle, other: &NamedBundle) {
    known.received_at = known.received_at.min(other.received_at);
    known.handed_at = [known.handed_at, other.handed_at].into_iter().filter(|at| *at > 0).min().unwrap_or(0);
}

/// Turns counts of positions into counts of bundles, and lists those that may have been read.
pub(super) fn count_once(mut findings: Findings, positions: Vec<(NamedBundle, Fate)>) -> Findings {
    let (mut bundles, mut indexes, mut repeats) = (Vec::new(), BTreeMap::new(), Vec::new());
    for (bundle, fate) in positions {
        let index = *indexes.entry(bundle.id.clone()).or_insert(bundles.len());
        match bundles.get_mut(index) {
            Some((known, counted)) => {
                merge_times(known, &bundle);
                repeats.push(fate.max(*counted));
                *counted = fate.min(*counted);
            }
            None => bundles.push((bundle, fate)),
        }
    }
    let mut named = Tally::default();
    bundles.iter().for_each(|(_, fate)| *fate.count_in(&mut named) += 1);
    for fate in repeats {
        // The counts are one custodian's, who may not have had the repeat.
        let count = fate.count_in(&mut findings.tally);
        let was_counted = *count > *fate.count_in(&mut named);
        *count -= u64::from(was_counted);
        findings.waiting = findings.waiting.saturating_sub((was_counted && fate == Fate::Waiting).into());
    }
    findings.exposed = bundles.into_iter().filter_map(|(it, fate)| Some((it, fate.exposure()?))).collect();
    findings
}
