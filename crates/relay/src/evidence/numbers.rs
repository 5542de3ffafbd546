//! The sequence numbers that one boot has handed over on one edge, in any run.
//!
//! No receipt takes one away, since a recipient can sign that it never had what it has read. An edge whose bundles
//! all leave by one relay has a single range.

use smallvec::SmallVec;

const RANGES_MAX: usize = 1_024;

/// Sorted ranges that do not touch, with both ends included.
#[derive(Default, Clone)]
pub(super) struct Numbers(SmallVec<[(u64, u64); 1]>);

impl Numbers {
    pub(super) fn add(&mut self, seq: u64) {
        let index = self.0.partition_point(|(_, to)| to + 1 < seq);
        match self.0.get_mut(index) {
            Some((from, to)) if *from <= seq + 1 => (*from, *to) = (seq.min(*from), seq.max(*to)),
            _ => self.0.insert(index, (seq, seq)),
        }
        if self.0.get(index + 1).is_some_and(|(from, _)| *from == seq + 1) {
            self.0[index].1 = self.0.remove(index + 1).1;
        }
        self.coarsen(RANGES_MAX);
    }

    pub(super) fn contains(&self, seq: u64) -> bool {
        self.0.get(self.0.partition_point(|(_, to)| *to < seq)).is_some_and(|(from, _)| *from <= seq)
    }

    /// Joins the oldest ranges, so that the numbers between them count as handed over too.
    pub(super) fn coarsen(&mut self, ranges_max: usize) {
        if let Some(spare @ 1..) = self.0.len().checked_sub(ranges_max) {
            self.0[spare].0 = self.0[0].0;
            self.0.drain(..spare);
        }
    }

    pub(super) fn ranges(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_join_in_any_order_and_coarsening_forgets_no_number() {
        let mut numbers = Numbers::default();
        [5, 1, 9, 3, 2, 4, 12, 8, 5, 14].into_iter().for_each(|seq| numbers.add(seq));
        assert_eq!(Vec::from_iter(numbers.ranges()), [(1, 5), (8, 9), (12, 12), (14, 14)]);
        assert!(numbers.contains(8) && !numbers.contains(7) && !numbers.contains(15));
        numbers.coarsen(2);
        assert_eq!(Vec::from_iter(numbers.ranges()), [(1, 12), (14, 14)]);
    }
}
