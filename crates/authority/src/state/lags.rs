//! The steps by which an operator has corrected a time that was behind.
//!
//! Relays had stamped bundles by that time. So one that came after a phone was lost may bear a time from before.

use std::time::Duration;

use postern_wire::{Time, TimeBounds};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// By the corrected time.
    until: Time,
    at_most: Duration,
}

impl Lag {
    /// `None` unless the time was surely behind.
    pub(crate) fn between(old: TimeBounds, new: TimeBounds) -> Option<Self> {
        (old.late < new.early).then(|| Self { until: new.early, at_most: new.late - old.early })
    }

    /// If the time is set back behind a lag's end, that end was by a wrong time, and would cover what is yet to come.
    pub(crate) fn end_by(&mut self, now: Time) {
        self.until = self.until.min(now);
    }

    /// The earliest that the network's time may have been at a true time. Nobody knows when a lag began.
    pub(crate) fn earliest_stamp(lags: &[Self], time: Time) -> Time {
        let undo = |time: Time, lag: &Self| match time < lag.until {
            true => Time(time.0.saturating_sub(lag.at_most.as_millis() as u64)),
            false => time,
        };
        lags.iter().rev().fold(time, undo)
    }
}
