//! Finds the numbers that a restored sender has used again after their first receipts had gone.
//!
//! A receipt speaks for all its ancestors, and those were signed for before it. Say that run K's parent has no receipt
//! any more. If a number below K has only receipts that were signed after K's, they are for another branch. So K's
//! ancestor at that number is a further bundle, which no receipt names.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use crate::work;

/// Takes an edge's receipts in the order of their runs.
#[derive(Default)]
pub(super) struct Reuse {
    /// The numbers below this have been looked at.
    next: u64,
    /// The serial and the end of each receipt that may reach further.
    open: BinaryHeap<Reverse<(u64, u64)>>,
    /// Stretches of numbers, each after the lowest serial that it was signed for with.
    signed: BinaryHeap<(u64, u64, u64)>,
    /// They do not overlap.
    found: Vec<Range<u64>>,
}

impl Reuse {
    pub(super) fn add(&mut self, numbers: Range<u64>, serial: u64, has_parent: bool) {
        self.advance_to(numbers.start);
        while !has_parent && let Some(&(_, from, end)) = self.signed.peek().filter(|it| it.0 > serial) {
            work::count(1);
            self.signed.pop();
            self.found.push(from..end);
        }
        self.open.push(Reverse((serial, numbers.end)));
    }

    fn advance_to(&mut self, number: u64) {
        while self.next < number
            && let Some(&Reverse((serial, end))) = self.open.peek()
        {
            let reached = end.min(number);
            if reached > self.next {
                self.signed.push((serial, self.next, reached));
                self.next = reached;
            }
            if end <= number {
                self.open.pop();
            }
        }
        self.next = number;
    }

    /// In rising order.
    pub(super) fn take_found(&mut self) -> Vec<Range<u64>> {
        let mut found = std::mem::take(self).found;
        found.sort_unstable_by_key(|numbers| numbers.start);
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reused(receipts: &[(Range<u64>, u64, bool)]) -> Vec<u64> {
        let mut reuse = Reuse::default();
        for (numbers, serial, has_parent) in receipts {
            reuse.add(numbers.clone(), *serial, *has_parent);
        }
        reuse.take_found().into_iter().flatten().collect()
    }

    #[test]
    fn a_number_counts_again_only_if_no_receipt_for_it_can_be_an_ancestors() {
        assert_eq!(reused(&[(1..3, 1, false), (6..8, 2, false)]), [0; 0], "one line with a gap");
        assert_eq!(reused(&[(1..9, 7, false), (4..6, 2, true)]), [0; 0], "a parent that went on");
        assert_eq!(reused(&[(1..3, 9, false), (6..8, 2, false), (10..12, 3, false)]), [1, 2]);
        assert_eq!(reused(&[(2..9, 9, false), (5..7, 2, false)]), [2, 3, 4], "a branch that has caught up");
        assert_eq!(
            reused(&[(1..6, 9, false), (1..3, 8, false), (3..5, 1, true), (7..8, 2, false)]),
            [1, 2, 5]
        );
    }
}
