//! Signs of life that a device has ordered ahead. Each stands for a ping and its pong, and costs the relay one write in a
//! turn that it takes anyway.

use std::time::Duration;

use postern_wire::BootTime;

/// So a device that has gone, or has become quiet, costs few.
const BEATS_A_PING: u8 = 12;
const PERIOD_MIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Beats {
    period: Duration,
    left: u8,
    /// The count of bytes written to the link, and when it was first seen.
    quiet_since: (u64, BootTime),
}

impl Beats {
    pub(super) fn every(period: Duration) -> Self {
        Self { period: period.max(PERIOD_MIN), left: BEATS_A_PING, ..Self::default() }
    }

    pub(super) fn are_ordered(&self) -> bool {
        self.left > 0
    }

    pub(super) fn take_due(&mut self, now: BootTime, written: u64) -> bool {
        if written != self.quiet_since.0 {
            self.quiet_since = (written, now);
        }
        let is_due = self.are_ordered() && now - self.quiet_since.1 >= self.period;
        self.left -= u8::from(is_due);
        is_due
    }
}
