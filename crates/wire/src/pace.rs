use std::time::Duration;

use crate::BootTime;

/// One for each `interval`, and up to `burst` at once. The state is a single time: until when all is paid for.
#[derive(Clone, Copy)]
pub struct Pace {
    pub interval: Duration,
    pub burst: u32,
}

impl Pace {
    pub fn next_at(self, paid_until: BootTime) -> BootTime {
        BootTime(paid_until.0.saturating_sub(self.interval * (self.burst - 1)))
    }

    /// Returns whether there was one to spend.
    pub fn spend(self, paid_until: &mut BootTime, now: BootTime) -> bool {
        let is_due = self.next_at(*paid_until) <= now;
        if is_due {
            *paid_until = now.max(*paid_until) + self.interval;
        }
        is_due
    }

    pub fn refund(self, paid_until: &mut BootTime) {
        paid_until.0 = paid_until.0.saturating_sub(self.interval);
    }
}
