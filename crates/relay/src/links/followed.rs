//! How far this relay has the directory on its disk.
//!
//! The number itself is saved too, even if no card or grant came with it. Any half of the relays can then
//! show a leader that its log is old, though few of them hold what it lacks.

use std::collections::VecDeque;

use postern_store::Mark;
use postern_wire::pb;

use crate::custody::{Custody, PaperKind, number_in};

#[derive(Default)]
pub(super) struct Followed {
    saving: VecDeque<(Mark, u64)>,
}

impl Followed {
    /// The highest number of any boot, or 0.
    pub(super) fn highest(custody: &Custody) -> u64 {
        custody.papers.newest(PaperKind::Followed).map_or(0, |paper| number_in(&paper))
    }

    /// All that concerns this relay up to that number has been appended to the store.
    pub(super) fn reach(&mut self, custody: &mut Custody, number: u64) {
        if number > Self::highest(custody) {
            let paper = pb::Signed { payload: number.to_be_bytes().to_vec().into(), ..Default::default() };
            custody.papers.save(&mut custody.store, PaperKind::Followed, 0, &paper);
        }
        self.await_saved(custody, number);
    }

    pub(super) fn await_saved(&mut self, custody: &mut Custody, number: u64) {
        self.saving.push_back((custody.store.mark(), number));
    }

    /// The newest number that has become durable since the last call.
    pub(super) fn take_saved(&mut self, durable: Mark) -> Option<u64> {
        let saved = std::iter::from_fn(|| self.saving.pop_front_if(|(mark, _)| *mark <= durable));
        saved.last().map(|(_, number)| number)
    }
}
