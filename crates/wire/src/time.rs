use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::CLOCK_DRIFT_PERCENT;
use crate::pb;

/// A reading of one machine's monotonic clock, which counts through a suspend.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTime(pub Duration);

impl BootTime {
    /// For I/O shells. Protocol logic takes the time as an argument.
    #[expect(clippy::disallowed_methods, reason = "for I/O shells")]
    #[cfg(unix)]
    pub fn now() -> Self {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let clock = rustix::time::ClockId::Boottime;
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        let clock = rustix::time::ClockId::Monotonic;
        Self(rustix::time::clock_gettime(clock).try_into().expect("a monotonic clock is not negative"))
    }
}

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for BootTime {
    type Output = Duration;

    /// Zero if `earlier` is later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Authority time, in Unix milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// For I/O shells. It may be wrong by any amount.
    #[expect(clippy::disallowed_methods, reason = "for I/O shells")]
    pub fn wall_clock() -> Self {
        Self(0) + std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    pub fn before(self, span: Duration) -> Self {
        Self(0) + (self - (Self(0) + span))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// The true time lies between these. Release by `late` and delete by `early`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBounds {
    pub early: Time,
    pub late: Time,
}

impl TimeBounds {
    /// The bounds after a local clock has counted between `least` and `most`.
    pub fn after(self, least: Duration, most: Duration) -> Self {
        let drift = |span: Duration| span * CLOCK_DRIFT_PERCENT / 100;
        Self {
            early: self.early + (least - drift(least)),
            late: self.late + (most + drift(most) + Duration::from_millis(1)),
        }
    }

    pub fn later_by(self, span: Duration) -> Self {
        Self { early: self.early + span, late: self.late + span }
    }

    pub fn width(self) -> Duration {
        self.late - self.early
    }

    /// The times that both allow, if there are any.
    pub fn within(self, other: Self) -> Option<Self> {
        let (early, late) = (self.early.max(other.early), self.late.min(other.late));
        (early <= late).then_some(Self { early, late })
    }

    pub fn meets(self, other: Self) -> bool {
        self.within(other).is_some()
    }

    /// The times that either allows, and those between.
    pub fn covering(self, other: Self) -> Self {
        Self { early: self.early.min(other.early), late: self.late.max(other.late) }
    }
}

/// Bounds that another machine gave in answer to a question. They held at some moment between the question
/// and the answer's arrival, both on this machine's monotonic clock.
///
/// An answer can wait in a socket for any length of time, so a time that answers no question has no known age.
/// With the question, an answer that was read late is merely wide.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Reading {
    pub bounds: TimeBounds,
    pub asked: BootTime,
    pub answered: BootTime,
}

impl Reading {
    pub fn exact(bounds: TimeBounds, now: BootTime) -> Self {
        Self { bounds, asked: now, answered: now }
    }

    pub fn at(&self, now: BootTime) -> TimeBounds {
        self.bounds.after(now - self.answered, now - self.asked)
    }

    /// What this reading and a `newer` one say together. If they contradict each other, the time has been
    /// set in between, and the newer one holds.
    pub fn followed_by(&self, newer: Self) -> Self {
        let now = newer.answered;
        self.at(now).within(newer.at(now)).map_or(newer, |both| Self::exact(both, now))
    }
}

impl pb::Checkpoint {
    /// The bounds at the moment when it was proposed.
    pub fn time(&self) -> TimeBounds {
        TimeBounds { early: Time(self.time_early), late: Time(self.time_late) }
    }
}
