//! The sequence numbers that one boot has handed over on one edge, in any run.
//!
//! No receipt takes one away, since a recipient can sign that it never had what it has read. An edge whose bundles
//! all leave by one relay has a single range.

use std::collections::BTreeMap;

use postern_wire::limits::EDGE_QUEUE_BUNDLES_MAX;
use smallvec::SmallVec;

use crate::work::counted;

const RANGES_MAX: usize = 1_024;
const WORD: u64 = u64::BITS as u64;
/// As many as one queue can have.
const WIDE_GAPS_MAX: usize = (EDGE_QUEUE_BUNDLES_MAX / WORD) as usize;

#[derive(Default)]
pub(super) struct Numbers {
    ranges: Ranges,
    /// The numbers between ranges that had to be joined, a bit each, as far back as one queue can be long. Where brief
    /// and lasting bundles take turns, there is a range for every other number.
    gaps: BTreeMap<u64, u64>,
    /// Those that would fill a word, from their first number to their last. A sender chooses how wide they are.
    wide_gaps: BTreeMap<u64, u64>,
}

impl Numbers {
    pub(super) fn add(&mut self, seq: u64) {
        self.gaps.entry(seq / WORD).and_modify(|bits| *bits &= !(1 << (seq % WORD)));
        if let Some((from, to)) = self.wide_gap_around(seq) {
            self.wide_gaps.remove(&from);
            self.note_gap(from, seq - 1);
            self.note_gap(seq + 1, to);
        }
        self.ranges.add(seq);
        if self.ranges.0.len() > RANGES_MAX {
            self.note_gap(self.ranges.0[0].1 + 1, self.ranges.0[1].0 - 1);
            self.ranges.coarsen(RANGES_MAX);
        }
    }

    fn note_gap(&mut self, from: u64, to: u64) {
        if from > to {
            return;
        } else if to - from >= WORD {
            self.wide_gaps.insert(from, to);
            if self.wide_gaps.len() > WIDE_GAPS_MAX {
                self.wide_gaps.pop_first();
            }
            return;
        }
        let oldest = to.saturating_sub(EDGE_QUEUE_BUNDLES_MAX);
        for word in counted(from / WORD..=to / WORD) {
            let (low, high) = (from.saturating_sub(word * WORD), (to - word * WORD).min(WORD - 1));
            *self.gaps.entry(word).or_default() |= (u64::MAX << low) & (u64::MAX >> (WORD - 1 - high));
        }
        while let Some(first) = self.gaps.first_entry().filter(|first| *first.key() < oldest / WORD) {
            first.remove();
        }
    }

    fn wide_gap_around(&self, seq: u64) -> Option<(u64, u64)> {
        self.wide_gaps.range(..=seq).next_back().map(|(from, to)| (*from, *to)).filter(|(_, to)| seq <= *to)
    }

    pub(super) fn contains(&self, seq: u64) -> bool {
        self.ranges.contains(seq)
            && self.wide_gap_around(seq).is_none()
            && self.gaps.get(&(seq / WORD)).is_none_or(|bits| (bits >> (seq % WORD)) & 1 == 0)
    }

    /// At most so many ranges, which include all the numbers.
    pub(super) fn ranges(&self, ranges_max: usize) -> impl Iterator<Item = (u64, u64)> + use<> {
        let mut ranges = self.ranges.clone();
        ranges.coarsen(ranges_max);
        ranges.0.into_iter()
    }
}

/// They are sorted and do not touch, with both ends included.
#[derive(Default, Clone)]
struct Ranges(SmallVec<[(u64, u64); 1]>);

impl Ranges {
    fn add(&mut self, seq: u64) {
        let index = self.0.partition_point(|(_, to)| to + 1 < seq);
        match self.0.get_mut(index) {
            Some((from, to)) if *from <= seq + 1 => (*from, *to) = (seq.min(*from), seq.max(*to)),
            _ => self.0.insert(index, (seq, seq)),
        }
        if self.0.get(index + 1).is_some_and(|(from, _)| *from == seq + 1) {
            self.0[index].1 = self.0.remove(index + 1).1;
        }
    }

    fn contains(&self, seq: u64) -> bool {
        self.0.get(self.0.partition_point(|(_, to)| *to < seq)).is_some_and(|(from, _)| *from <= seq)
    }

    /// Joins the oldest ranges, so that the numbers between them count as handed over too.
    fn coarsen(&mut self, ranges_max: usize) {
        if let Some(spare @ 1..) = self.0.len().checked_sub(ranges_max) {
            self.0[spare].0 = self.0[0].0;
            self.0.drain(..spare);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_join_in_any_order_and_coarsening_forgets_no_number() {
        let mut numbers = Numbers::default();
        [5, 1, 9, 3, 2, 4, 12, 8, 5, 14].into_iter().for_each(|seq| numbers.add(seq));
        assert_eq!(Vec::from_iter(numbers.ranges(4)), [(1, 5), (8, 9), (12, 12), (14, 14)]);
        assert!(numbers.contains(8) && !numbers.contains(7) && !numbers.contains(15));
        assert_eq!(Vec::from_iter(numbers.ranges(2)), [(1, 12), (14, 14)]);
    }

    #[test]
    fn numbers_that_are_far_apart_take_a_few_steps_each_and_stay_exact() {
        for apart in [65, 1_000, 2_000_000] {
            let (mut numbers, before) = (Numbers::default(), crate::work::steps_taken());
            let late = [apart + 1, 2 * apart + 30, 4 * apart - 1];
            (1..=8_000).map(|count| count * apart).chain(late).for_each(|seq| numbers.add(seq));
            assert!(crate::work::steps_taken() - before < 3 * 8_000, "{apart}");
            let near = (1..=8_000).flat_map(|count| count * apart - 40..count * apart + 40);
            near.for_each(|seq| assert_eq!(numbers.contains(seq), seq % apart == 0 || late.contains(&seq)));
        }
    }

    #[test]
    fn numbers_stay_exact_beyond_the_ranges_that_are_kept() {
        let is_handed = |seq: &u64| seq % 2 == 1 && seq % 1_000 < 700 || *seq == 100;
        let mut numbers = Numbers::default();
        (1..20_000).filter(|seq| *seq != 100).filter(is_handed).chain([100]).for_each(|seq| numbers.add(seq));
        assert!((0..20_000).all(|seq| numbers.contains(seq) == is_handed(&seq)));
    }
}
