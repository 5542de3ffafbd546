//! The count by which cards and grants are numbered.

use std::collections::VecDeque;

use postern_wire::pb;
use serde::{Deserialize, Serialize};

const SKIPS_KEPT: usize = 4_096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Numbers {
    latest: u64,
    /// Ranges of numbers that this log passed over, without their ends. A lost log may have used them.
    skipped: VecDeque<(u64, u64)>,
}

impl Numbers {
    pub(super) fn latest(&self) -> u64 {
        self.latest
    }

    /// Whether that number can only come from a lost log.
    pub(crate) fn never_gave(&self, number: u64) -> bool {
        let mut skipped = self.skipped.iter().copied().chain([(self.latest, u64::MAX)]);
        skipped.any(|(from, to)| from < number && number < to)
    }

    pub(crate) fn given(&self) -> pb::GivenNumbers {
        let (skipped_from, skipped_to) = self.skipped.iter().copied().unzip();
        pb::GivenNumbers { highest: self.latest, skipped_from, skipped_to }
    }

    /// The number at which the latest skip ended, or 0.
    pub(crate) fn last_skip(&self) -> u64 {
        self.skipped.back().map_or(0, |(_, to)| *to)
    }

    /// For a number that was once the latest.
    pub(crate) fn count_given_after(&self, number: u64) -> u64 {
        let later_skips = self.skipped.iter().filter(|(from, _)| *from >= number);
        self.latest - number - later_skips.map(|(from, to)| to - from).sum::<u64>()
    }

    pub(super) fn draw(&mut self) -> u64 {
        self.latest += 1;
        self.latest
    }

    pub(super) fn skip_to(&mut self, number: u64) {
        if number > self.latest {
            if self.skipped.len() == SKIPS_KEPT {
                self.skipped.pop_front();
            }
            self.skipped.push_back((self.latest, number));
            self.latest = number;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_numbers_do_not_count_as_given() {
        let mut numbers = Numbers::default();
        let first = numbers.draw();
        numbers.skip_to(1_000_000);
        let second = numbers.draw();
        numbers.draw();
        assert_eq!([0, first, 1_000_000, second].map(|it| numbers.count_given_after(it)), [3, 2, 2, 1]);
    }
}
