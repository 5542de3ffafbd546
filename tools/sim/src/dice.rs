use std::ops::Range;

use postern_wire::Entropy;

/// The simulator's own random choices.
pub(crate) struct Dice(Entropy);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Entropy::from_seed(seed))
    }

    /// Randomness for a node's logic.
    pub(crate) fn entropy(&mut self) -> Entropy {
        Entropy::from_seed(self.0.number())
    }

    pub(crate) fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.bytes()
    }

    pub(crate) fn percent(&mut self, chance: u64) -> bool {
        self.0.below(100) < chance
    }

    pub(crate) fn within(&mut self, range: Range<u64>) -> u64 {
        range.start + self.0.below(range.end - range.start)
    }

    /// Each power of two in the range is about as likely as any other.
    pub(crate) fn spread(&mut self, range: Range<u64>) -> u64 {
        let bits = self.within(range.start.max(1).ilog2().into()..u64::from((range.end - 1).ilog2()) + 1);
        self.within(range.start.max(1 << bits)..range.end.min(2 << bits))
    }

    pub(crate) fn index(&mut self, len: usize) -> usize {
        self.0.below(len as u64) as usize
    }

    pub(crate) fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.index(N)]
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> Option<T> {
        choices.get(self.index(choices.len())).copied()
    }

    pub(crate) fn weighted<T: Copy>(&mut self, choices: &[(T, u64)]) -> Option<T> {
        let mut left = self.0.below(choices.iter().map(|(_, weight)| weight).sum());
        choices.iter().find_map(|&(choice, weight)| match left.checked_sub(weight) {
            Some(rest) => {
                left = rest;
                None
            }
            None => Some(choice),
        })
    }

    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).rev().for_each(|last| items.swap(last, self.index(last + 1)));
    }
}
