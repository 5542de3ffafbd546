//! How long copies take to be fsynced at one place, the way there and back included.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;

/// An older measurement says nothing, unless a newer one is under way.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pace {
    begun: u64,
    /// For each turn that has unfinished copies: the number of its last, and when it was.
    under_way: VecDeque<(u64, BootTime)>,
    /// It rises at once and falls by an eighth at a time, so an erratic disk counts as slow.
    measured: Option<(Duration, BootTime)>,
}

impl Pace {
    /// Called each turn, with how many copies have begun and how many of those have finished.
    pub(super) fn observe(&mut self, now: BootTime, begun: u64, finished: u64) {
        if std::mem::replace(&mut self.begun, begun) < begun {
            self.under_way.push_back((begun, now));
        }
        let done = std::iter::from_fn(|| self.under_way.pop_front_if(|(last, _)| *last <= finished));
        if let Some(took) = done.map(|(_, began)| now - began).max() {
            let lately = self.measured.filter(|(_, at)| now - *at < MEMORY).unwrap_or_default().0;
            self.measured = Some((took.max(lately - lately / 8), now));
        }
    }

    pub(super) fn expected(&self, now: BootTime) -> Option<Duration> {
        let (took, at) = self.measured?;
        match self.under_way.front() {
            Some((_, began)) => Some(took.max(now - *began)),
            None => (now - at < MEMORY).then_some(took),
        }
    }
}
