//! Tells a slow disk from a hiccup, by the waits for a sync that a relay reports about once a second.

use std::time::Duration;

use postern_wire::{BootTime, pb};

/// A report catches a sync at any moment of it. So most waits are this long once syncs take over a second.
const LONG_WAIT: Duration = Duration::from_millis(500);
const LEAVE_AFTER: Duration = Duration::from_secs(20);
/// A disk looks well as soon as it has nothing to write.
pub(crate) const DISTRUST: Duration = Duration::from_mins(15);

/// From the best to the worst.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    #[default]
    Sound,
    /// It was lately too slow, or failing. It gets partitions only if they must move, and no other relay can take them.
    Distrusted,
    Slow,
    /// It has been slow for so long that its partitions go to a sound neighbour.
    TooSlow,
    /// The relay keeps restarting, as it does for each failed sync. Its partitions go to a sound neighbour too.
    Failing,
}

#[derive(Debug, Default)]
pub struct DiskRecord {
    /// A bit for each of the last reports, the latest lowest: whether it told of a long wait.
    long_waits: u8,
    slow_since: Option<BootTime>,
    too_slow_at: Option<BootTime>,
    pace: Pace,
}

impl DiskRecord {
    pub fn observe(&mut self, now: BootTime, report: &pb::RelayReport) {
        let wait = Duration::from_millis(report.sync_wait_ms);
        self.long_waits = self.long_waits << 1 | u8::from(wait >= LONG_WAIT);
        match self.long_waits.count_ones() {
            ..4 => self.slow_since = None,
            4..6 => {}
            6.. => _ = self.slow_since.get_or_insert(now),
        }
        self.pace = match self.slow_since {
            // One long wait is a disk that hangs, which has its own rule.
            Some(since)
                if self.pace == Pace::TooSlow
                    || now - since >= LEAVE_AFTER && (LONG_WAIT..now - since).contains(&wait) =>
            {
                self.too_slow_at = Some(now);
                Pace::TooSlow
            }
            Some(_) => Pace::Slow,
            None if self.too_slow_at.is_some_and(|at| now - at < DISTRUST) => Pace::Distrusted,
            None => Pace::Sound,
        };
    }

    pub fn pace(&self) -> Pace {
        self.pace
    }
}
