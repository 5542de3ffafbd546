//! True time, and each machine's view of it.

use std::time::Duration;

use postern_wire::limits::CLOCK_DRIFT_PERCENT;
use postern_wire::{BootId, BootTime, Time};

use crate::dice::Dice;

/// True time, in microseconds from the start of the run.
pub(crate) type Micros = u64;

pub(crate) const MS: Micros = 1_000;
pub(crate) const SECOND: Micros = 1_000_000;
pub(crate) const NEVER: Micros = Micros::MAX / 4;
const UNIX_START: Micros = 1_800_000_000 * SECOND;
const MILLION: u64 = 1_000_000;

pub(crate) fn unix(now: Micros) -> postern_history::Micros {
    UNIX_START + now
}

pub(crate) fn true_time(now: Micros) -> Time {
    Time(unix(now) / MS)
}

pub(crate) struct Clock {
    pub(crate) boot: BootId,
    pub(crate) wall_error_ms: i64,

    booted_at: Micros,
    reading_at_boot: Micros,
    /// Its ticks for a million true ones.
    rate: u64,
}

impl Clock {
    /// Any two drifting clocks stay within the allowed drift of each other, often only just.
    pub(crate) fn new(drifts: bool, dice: &mut Dice) -> Self {
        let most = MILLION * u64::from(CLOCK_DRIFT_PERCENT) / 200 - 50;
        let between = dice.within(MILLION - most..MILLION + most);
        let rate = if drifts { dice.one_of([MILLION - most, between, MILLION + most]) } else { MILLION };
        let mut clock =
            Self { boot: BootId::default(), wall_error_ms: 0, booted_at: 0, reading_at_boot: 0, rate };
        clock.reboot(0, dice);
        clock
    }

    pub(crate) fn reboot(&mut self, now: Micros, dice: &mut Dice) {
        (self.boot, self.booted_at) = (BootId(dice.bytes()), now);
        self.reading_at_boot = dice.spread(SECOND..100_000 * SECOND);
    }

    pub(crate) fn monotonic(&self, now: Micros) -> BootTime {
        BootTime(Duration::from_micros(self.reading_at_boot + (now - self.booted_at) * self.rate / MILLION))
    }

    /// The first true time at which the monotonic clock shows `reading`.
    pub(crate) fn when(&self, reading: BootTime) -> Micros {
        let ticks = reading.0.as_nanos().div_ceil(1_000).saturating_sub(self.reading_at_boot.into());
        self.booted_at + (ticks * u128::from(MILLION)).div_ceil(self.rate.into()).min(NEVER.into()) as Micros
    }

    pub(crate) fn wall(&self, now: Micros) -> Time {
        Time(true_time(now).0.saturating_add_signed(self.wall_error_ms))
    }
}
