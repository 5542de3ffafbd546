//! What other machines' clocks have said.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, PublicKey, Time, TimeBounds};
use serde::{Deserialize, Serialize};

use super::Footing;

/// How wrong a wall clock in good order may be.
const WALL_ERROR: Duration = Duration::from_millis(100);
/// Two wall clocks whose bounds are no farther apart bear each other out.
const AGREEMENT: Duration = Duration::from_millis(500);
const READING_AGE_MAX: Duration = Duration::from_secs(5);
/// A relay gives up a silent link sooner than this, so its Hello is no older when it arrives.
const HELLO_AGE_MAX: Duration = Duration::from_secs(3);

/// Bounds that held at a moment between `asked` and `at`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Reading {
    bounds: TimeBounds,
    asked: BootTime,
    at: BootTime,
}

impl Reading {
    pub(super) fn exact(bounds: TimeBounds, now: BootTime) -> Self {
        Self { bounds, asked: now, at: now }
    }

    pub(super) fn of_wall(reading: Time, asked: BootTime, now: BootTime) -> Self {
        let early = Time(reading.0.saturating_sub(WALL_ERROR.as_millis() as u64));
        Self { bounds: TimeBounds { early, late: reading + WALL_ERROR }, asked, at: now }
    }

    /// The Hello may have waited in a socket ever since `listening`, if this process was frozen.
    pub(crate) fn from_relay(bounds: TimeBounds, listening: BootTime, now: BootTime) -> Self {
        Self { bounds: TimeBounds { late: bounds.late + HELLO_AGE_MAX, ..bounds }, asked: listening, at: now }
    }

    pub(super) fn at(&self, now: BootTime) -> TimeBounds {
        self.bounds.after(now - self.at, now - self.asked)
    }
}

/// Of three readings, the middle one. Of two, bounds that cover both, since either may be wrong.
pub(super) fn median(readings: impl Iterator<Item = TimeBounds>) -> Option<TimeBounds> {
    let (mut early, mut late): (Vec<_>, Vec<_>) = readings.map(|bounds| (bounds.early, bounds.late)).unzip();
    early.sort_unstable();
    late.sort_unstable();
    Some(TimeBounds { early: early[early.len().checked_sub(1)? / 2], late: late[late.len() / 2] })
}

/// Authority time as one node tells it to another.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct KeptTime {
    pub(super) bounds: TimeBounds,
    pub(super) footing: Footing,
    pub(super) is_leaders: bool,
}

/// What a node knows of the time, whether it leads or not.
#[derive(Debug, Default)]
pub(crate) struct Readings {
    walls: BTreeMap<PublicKey, Reading>,
    /// The last leader's time. This node's monotonic clock carries it on.
    kept: Option<(Reading, Footing)>,
}

impl Readings {
    pub(crate) fn record_wall(&mut self, node: PublicKey, reading: Time, asked: BootTime, now: BootTime) {
        self.walls.insert(node, Reading::of_wall(reading, asked, now));
    }

    /// A leader's word replaces what is kept, since an operator may have set the time.
    pub(crate) fn keep(&mut self, told: KeptTime, asked: BootTime, now: BootTime) {
        if told.is_leaders || self.kept.is_none() {
            self.kept = Some((Reading { bounds: told.bounds, asked, at: now }, told.footing));
        }
    }

    pub(crate) fn kept(&self, now: BootTime) -> Option<KeptTime> {
        self.kept.map(|(reading, footing)| KeptTime { bounds: reading.at(now), footing, is_leaders: false })
    }

    /// `None` unless that many nodes' wall clocks were read lately.
    pub(crate) fn wall(&self, least: usize, now: BootTime) -> Option<TimeBounds> {
        let recent = self.walls.values().filter(|reading| now - reading.at <= READING_AGE_MAX);
        let readings: Vec<_> = recent.map(|reading| reading.at(now)).collect();
        let mut bounds = median(readings.iter().copied()).filter(|_| readings.len() >= least)?;
        // Bundles are deleted by the early bound, so a middle clock that no other bears out does not set it.
        let is_near = |other: &&TimeBounds| {
            other.early - bounds.late <= AGREEMENT && bounds.early - other.late <= AGREEMENT
        };
        if readings.iter().filter(is_near).count() < 2 {
            bounds.early = readings.iter().map(|reading| reading.early).min()?;
        }
        Some(bounds)
    }
}
