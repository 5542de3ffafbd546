//! Tells a relay that keeps failing from one that has restarted. Each of its boots is heard, so it is never silent for long.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;

use crate::disk::DISTRUST;
use crate::{Pace, REPLACE_AFTER};

/// A boot that lasts this long ends a series.
const STEADY_AFTER: Duration = Duration::from_secs(60);
const BOOTS_OF_A_LOOP: u32 = 5;
/// For this long after a loop's latest boot, partitions leave.
const FAILING_FOR: Duration = Duration::from_secs(20);
/// A boot greets on each new link, and twins do so by turns.
const BOOTS_KEPT: usize = 8;

#[derive(Debug, Default)]
pub struct BootRecord {
    known: VecDeque<Vec<u8>>,
    /// Of the present series.
    boots: u32,
    first_at: BootTime,
    last_at: BootTime,
    looped_at: Option<BootTime>,
}

impl BootRecord {
    pub fn observe(&mut self, now: BootTime, boot: &[u8]) {
        if self.known.iter().any(|known| known == boot) {
            return;
        }
        self.known.truncate(BOOTS_KEPT - 1);
        self.known.push_front(boot.into());
        if self.boots == 0 || now - self.last_at >= STEADY_AFTER {
            (self.boots, self.first_at) = (0, now);
        }
        (self.boots, self.last_at) = (self.boots.saturating_add(1), now);
        if self.boots >= BOOTS_OF_A_LOOP && now - self.first_at >= REPLACE_AFTER {
            self.looped_at = Some(now);
        }
    }

    pub fn pace(&self, now: BootTime) -> Pace {
        match self.looped_at.map(|at| now - at) {
            Some(ago) if ago < FAILING_FOR => Pace::Failing,
            Some(ago) if ago < DISTRUST => Pace::Distrusted,
            _ => Pace::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minute_of_short_boots_is_a_loop() {
        let pace = |boots: &str, seconds_apart: u64| {
            let (mut record, mut now) = (BootRecord::default(), BootTime::default());
            for boot in boots.bytes() {
                now = now + Duration::from_secs(seconds_apart);
                record.observe(now, &[boot]);
            }
            record.pace(now)
        };
        assert_eq!([pace("abcdefg", 10), pace("abcdefgggg", 10)], [Pace::Failing, Pace::Distrusted]);
        assert_eq!([pace("abcdefg", 2), pace("abcdefg", 70), pace("abababab", 10)], [Pace::Sound; 3]);
    }
}
