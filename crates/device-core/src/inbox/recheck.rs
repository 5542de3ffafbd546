//! When to ask whether a hold has ended. A relay says what it holds only when it is asked, and a discard leaves no
//! other sign. A device for which nothing is held never asks.

use std::time::Duration;

use postern_wire::BootTime;

use crate::timing::backoff;
use crate::transaction::Transaction;

const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// A verdict names every held edge, so a long one is asked for less often.
const PAUSE_AN_EDGE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Recheck {
    /// When the last verdict came and the next is due, if that named any hold.
    span: Option<(BootTime, BootTime)>,
    least_pause: Duration,
    in_vain: u32,
}

impl Recheck {
    pub(super) fn take_verdict(&mut self, tx: &mut Transaction, held_edges: usize) {
        if held_edges == 0 {
            return *self = Self::default();
        }
        self.least_pause = PAUSE_MIN.max(PAUSE_AN_EDGE * held_edges as u32);
        let pause = backoff(&mut tx.entropy, PAUSE_MIN, PAUSE_MAX, self.in_vain).max(self.least_pause);
        (self.span, self.in_vain) = (Some((tx.now, tx.now + pause)), self.in_vain.saturating_add(1));
    }

    /// Something has happened on a held edge.
    pub(super) fn hurry(&mut self) {
        self.span = self.span.map(|(at, _)| (at, at + self.least_pause));
        self.in_vain = 0;
    }

    pub(super) fn due_at(&self) -> Option<BootTime> {
        self.span.map(|(_, due)| due)
    }

    pub(super) fn note_request(&mut self) {
        self.span = None;
    }
}
