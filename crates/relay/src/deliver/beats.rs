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
}

impl Beats {
    pub(super) fn every(period: Duration) -> Self {
        Self { period: period.max(PERIOD_MIN), left: BEATS_A_PING }
    }

    pub(super) fn next_at(&self, quiet_since: BootTime) -> Option<BootTime> {
        (self.left > 0).then(|| quiet_since + self.period)
    }

    pub(super) fn take_due(&mut self, now: BootTime, quiet_since: BootTime) -> bool {
        let is_due = self.next_at(quiet_since).is_some_and(|at| at <= now);
        self.left -= u8::from(is_due);
        is_due
    }
}
