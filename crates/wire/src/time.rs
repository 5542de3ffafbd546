use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::CLOCK_DRIFT_PERCENT;

/// A reading of one machine's monotonic clock, which counts through a suspend.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootTime(pub Duration);

impl BootTime {
    /// For I/O shells. Protocol logic takes the time as an argument.
    #[expect(clippy::disallowed_methods, reason = "for I/O shells")]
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
}
