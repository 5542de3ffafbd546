//! Counts the relay's work in *steps*, since its logic reads no clock. A step is one entry of an index that is looked
//! at: a bundle, a span, a receipt or an edge. It takes some tens of nanoseconds.
//!
//! The indexes count for themselves wherever they are walked, so no caller can forget to. Only differences of the
//! count mean anything, and so relays that share a thread, as in the simulator, do not disturb each other.

use std::cell::Cell;
use std::iter::Inspect;

/// What one part of a turn may use. The rest waits for the next turn, which then comes at once.
const SLICE_STEPS: u64 = 1 << 15;
const IDS_COPIED_A_STEP: usize = 32;

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn count(steps: usize) {
    STEPS.set(STEPS.get() + steps as u64);
}

/// Counts a step for each item that is taken.
pub(crate) fn counted<I: Iterator>(items: I) -> Inspect<I, impl FnMut(&I::Item) + Copy> {
    items.inspect(|_| count(1))
}

/// Copies ids, so that a job can go through them in slices. That is far quicker than looking each one up.
pub(crate) fn listed<T>(ids: impl Iterator<Item = T>) -> Vec<T> {
    let ids = Vec::from_iter(ids);
    count_copied(ids.len());
    ids
}

/// Counts ids that are read in a row, and not looked up.
pub(crate) fn count_copied(ids: usize) {
    count(ids / IDS_COPIED_A_STEP);
}

/// How many steps relays have taken on this thread.
pub fn steps_taken() -> u64 {
    STEPS.get()
}

/// One part's share of a turn. The default is over already.
#[derive(Clone, Copy, Default)]
pub(crate) struct Slice {
    ends_at: u64,
}

impl Slice {
    pub(crate) fn begin() -> Self {
        Self { ends_at: steps_taken() + SLICE_STEPS }
    }

    /// Ends the items with the slice. Whether that left any out, [`Self::is_over`] tells afterwards.
    pub(crate) fn bound<T>(self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        items.take_while(move |_| !self.is_over())
    }

    pub(crate) fn is_over(self) -> bool {
        steps_taken() >= self.ends_at
    }
}
