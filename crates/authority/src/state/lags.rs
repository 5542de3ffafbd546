//! The steps by which an operator has corrected a time that was behind.
//!
//! Relays had stamped bundles by that time. So one that came after a phone was lost may bear a time from before.

use std::time::Duration;

use postern_wire::{Time, TimeBounds, pb};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// The last one before the step. It orders the steps, which times cannot.
    checkpoint: u64,
    /// By the corrected time.
    until: Time,
    at_most: Duration,
}

impl Lag {
    /// `None` unless the time was surely behind.
    pub(crate) fn between(old: TimeBounds, new: TimeBounds, checkpoint: u64) -> Option<Self> {
        (old.late < new.early).then(|| Self { checkpoint, until: new.early, at_most: new.late - old.early })
    }

    pub(super) fn dossier(self) -> pb::LagDossier {
        let at_most_ms = self.at_most.as_millis() as u64;
        pb::LagDossier { checkpoint: self.checkpoint, until: self.until.0, at_most_ms }
    }

    /// It replaces an earlier revision.
    pub(super) fn adopt(
        lags: &mut Vec<Self>,
        &pb::LagDossier { checkpoint, until, at_most_ms }: &pb::LagDossier,
    ) {
        let at_most = Duration::from_millis(at_most_ms);
        lags.retain(|it| (it.checkpoint, it.at_most) != (checkpoint, at_most));
        lags.push(Self { checkpoint, until: Time(until), at_most });
        lags.sort_by_key(|it| it.checkpoint);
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
