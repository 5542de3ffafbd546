//! Finds the expired bundles whose records are gone, since a later header of their branch stands for them.
//!
//! Branches share numbers, so each such header's own ancestors are traced, as far as their runs can be named.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use postern_wire::{Place, pb};

/// Takes an edge's waiting bundles in the queue's order.
pub(super) struct Folded {
    runs: BTreeMap<u64, Run>,
    /// The highest sequence number of a receipt or a bundle.
    highest: u64,
    /// The same without the valid bundles, for which no header stands.
    highest_over: u64,
    has_branches: bool,
    has_unnamed_runs: bool,
}

struct Run {
    /// Its first bundle that is here, and the sequence number of the last.
    oldest: Place,
    through: u64,
    /// Up to here, what is missing before `oldest` has been found. So has all before the run, unless this is `None`.
    traced: Option<u64>,
}

/// What the queue has of a position.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Held {
    Valid,
    Expired,
    /// Expired, as are all its ancestors.
    StandIn,
}

impl Folded {
    pub(super) fn new(highest: u64, has_branches: bool) -> Self {
        Self { runs: BTreeMap::new(), highest, highest_over: highest, has_branches, has_unnamed_runs: false }
    }

    /// Whether ancestors that have no name may have been taken for another branch's.
    pub(super) fn may_lack_some(&self) -> bool {
        self.has_branches && self.has_unnamed_runs
    }

    /// Returns the missing ancestors of an expired bundle. `signed` says how far receipts speak for a position's run.
    pub(super) fn add(
        &mut self,
        place: Place,
        held: Held,
        signed: impl Fn(u64, u64) -> Option<u64>,
    ) -> Vec<pb::Stretch> {
        let mut found = Vec::new();
        let mut note = |run, numbers: RangeInclusive<u64>| {
            let (from, to) = numbers.into_inner();
            found.extend((from <= to).then_some(pb::Stretch { run, from, to, ..Default::default() }));
        };
        self.has_branches |= place.seq <= self.highest;
        let own =
            self.runs.entry(place.run).or_insert(Run { oldest: place, through: place.seq, traced: None });
        let before = std::mem::replace(&mut own.through, place.seq);
        let (mut run, mut to) = (place.run, place.seq - 1);
        if held != Held::Valid {
            note(run, before.max(signed(run, to).unwrap_or(0)) + 1..=to);
        }
        while held != Held::Valid && to > 0 {
            match (self.runs.get_mut(&run), signed(run, to)) {
                (Some(Run { oldest, through, traced }), signed) => {
                    let known = signed.max(*traced);
                    note(run, known.map_or(oldest.first, |it| it + 1)..=to.min(oldest.seq - 1));
                    note(run, (*through).max(signed.unwrap_or(0)) + 1..=to);
                    (*traced, *through) = (Some(to).max(*traced), to.max(*through));
                    (run, to) =
                        (oldest.parent, if known.is_some() { 0 } else { oldest.first.saturating_sub(1) });
                }
                (None, Some(signed)) => note(run, signed + 1..=std::mem::take(&mut to)),
                (None, None) => {
                    let accounted = if held == Held::StandIn { self.highest_over } else { self.highest };
                    note(0, accounted + 1..=to - 1);
                    note(run, to..=to);
                    self.has_unnamed_runs |= std::mem::take(&mut to) > 1;
                }
            }
        }
        self.highest = self.highest.max(place.seq);
        self.highest_over = self.highest_over.max(if held == Held::Valid { 0 } else { place.seq });
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(queue: &[(u64, u64, u64, u64, Held)]) -> (Vec<(u64, u64, u64)>, bool) {
        let mut folded = Folded::new(0, false);
        let add = |&(first, run, seq, parent, held): &_| {
            folded.add(Place { first, run, seq, parent }, held, |_, _| None)
        };
        (queue.iter().flat_map(add).map(|it| (it.run, it.from, it.to)).collect(), folded.may_lack_some())
    }

    #[test]
    fn another_branchs_bundle_hides_no_ancestor() {
        assert_eq!(
            found(&[(1, 5, 1, 0, Held::Valid), (2, 8, 2, 7, Held::StandIn)]),
            (vec![(7, 1, 1)], false)
        );
        let two_folds = [(1, 5, 3, 0, Held::StandIn), (1, 7, 3, 0, Held::StandIn)];
        assert_eq!(found(&two_folds), (vec![(5, 1, 2), (7, 1, 2)], false));
    }

    #[test]
    fn shared_ancestors_are_found_once() {
        let queue = [(1, 5, 5, 0, Held::Valid), (3, 6, 3, 5, Held::StandIn), (5, 7, 5, 5, Held::StandIn)];
        assert_eq!(found(&queue), (vec![(5, 1, 2), (5, 3, 4)], false));
    }

    #[test]
    fn unnamed_runs_are_in_doubt_only_among_branches() {
        assert_eq!(found(&[(4, 6, 4, 5, Held::StandIn)]), (vec![(0, 1, 2), (5, 3, 3)], false));
        assert!(found(&[(4, 6, 4, 5, Held::StandIn), (4, 8, 4, 7, Held::StandIn)]).1);
    }
}
