//! Chooses which of a device's first attempts its custodians remember.
//!
//! A standby mostly repeats the newest, so those always stay. As many older ones stay too, while there is room.

use std::collections::BTreeSet;

use postern_wire::limits::FIRST_ATTEMPTS_MAX;
use postern_wire::{BundleId, Time};

/// After when it was queued, and its mark.
type Attempt = (u64, BundleId);

#[derive(Default)]
pub(super) struct Attempts {
    settled: BTreeSet<Attempt>,
    /// Those for which `settled` had no room.
    passing: BTreeSet<Attempt>,
    /// None lasts longer.
    until: Time,
}

impl Attempts {
    /// Returns the mark that must go for it, which may be its own.
    pub(super) fn insert(&mut self, attempt: Attempt, until: Time) -> Option<BundleId> {
        self.until = self.until.max(until);
        self.settled.insert(attempt);
        if self.settled.len() > FIRST_ATTEMPTS_MAX {
            self.passing.extend(self.settled.pop_last());
        }
        let dropped = (self.passing.len() > FIRST_ATTEMPTS_MAX).then(|| self.passing.pop_first());
        dropped.flatten().map(|(_, mark)| mark)
    }

    pub(super) fn remove(&mut self, attempt: Attempt) {
        self.settled.remove(&attempt);
        self.passing.remove(&attempt);
    }

    pub(super) fn len(&self) -> usize {
        self.settled.len() + self.passing.len()
    }

    pub(super) fn until(&self) -> Time {
        self.until
    }
}
