//! Chooses which of a device's first attempts its custodians remember.
//!
//! A standby mostly repeats the newest, so those always stay. As many older ones stay too, while there is room.
//! Those that have expired make room first.

use std::collections::BTreeSet;

use postern_wire::limits::FIRST_ATTEMPTS_MAX;
use postern_wire::{BundleId, Time};

/// After when it was queued, its mark, and how long its note lasts.
type Attempt = (u64, BundleId, Time);

#[derive(Default)]
pub(super) struct Attempts {
    settled: BTreeSet<Attempt>,
    /// Those for which `settled` had no room.
    passing: BTreeSet<Attempt>,
    by_expiry: BTreeSet<(Time, u64, BundleId)>,
    /// None lasts longer.
    until: Time,
}

impl Attempts {
    /// Returns the mark that must go for it, which may be its own.
    pub(super) fn insert(&mut self, attempt @ (queued_after, mark, until): Attempt) -> Option<BundleId> {
        self.until = self.until.max(until);
        self.by_expiry.insert((until, queued_after, mark));
        self.settled.insert(attempt);
        if self.settled.len() > FIRST_ATTEMPTS_MAX {
            self.passing.extend(self.settled.pop_last());
        }
        if self.passing.len() <= FIRST_ATTEMPTS_MAX {
            return None;
        }
        let dropped @ (_, mark, _) = self.expired().or(self.passing.first().copied())?;
        self.remove(dropped);
        Some(mark)
    }

    /// It goes by the newest attempt's time, since a relay that reads its notes back knows no other yet.
    fn expired(&self) -> Option<Attempt> {
        let &(until, queued_after, mark) = self.by_expiry.first()?;
        let &(passed, ..) = self.passing.last()?;
        (until.0 <= passed).then_some((queued_after, mark, until))
    }

    pub(super) fn remove(&mut self, attempt @ (queued_after, mark, until): Attempt) {
        self.by_expiry.remove(&(until, queued_after, mark));
        self.passing.remove(&attempt);
        if self.settled.remove(&attempt) {
            self.settled.extend(self.passing.pop_first());
        }
    }

    pub(super) fn len(&self) -> usize {
        self.by_expiry.len()
    }

    pub(super) fn until(&self) -> Time {
        self.until
    }
}
