//! How much of its full pace gathering may use.
//!
//! Nobody knows what a disk can take, or who else uses it, so commits tell. One that somebody waits for and that is slow
//! halves the share, and time raises the share again. For example, sixty relays on one disk all gather after a backlog
//! has come. Their commits go from 1 ms to 100, and within half a second each relay gathers at an eighth of its pace.

use std::time::Duration;

use postern_wire::BootTime;

/// Gathering never stops for commits, since a scattered mailbox costs its phone far more than this costs a sender.
const SHARE_MIN: f64 = 1.0 / 8.0;
const RECOVERY_A_SECOND: f64 = 1.0 / 16.0;
/// The commits that follow a slow one may still be behind the same writes.
const CUT_INTERVAL: Duration = Duration::from_millis(100);
/// A commit is slow if it takes twice the usual time, and this, and half of the round trip that its waiter has anyway.
const SLACK: Duration = Duration::from_millis(10);
/// The usual time is the shortest, and creeps up over about this many longer commits.
const USUAL_DRIFT: u32 = 1_024;

#[derive(Default)]
pub(super) struct Share {
    usual: Option<Duration>,
    /// When the share was last cut, and to what.
    cut: Option<(BootTime, f64)>,
}

impl Share {
    pub(super) fn at(&self, now: BootTime) -> f64 {
        self.cut.map_or(1.0, |(at, share)| (share + (now - at).as_secs_f64() * RECOVERY_A_SECOND).min(1.0))
    }

    pub(super) fn note_commit(&mut self, now: BootTime, took: Duration, round_trip: Duration) {
        let usual = self.usual.map_or(took, |usual| took.min(usual + (usual + SLACK) / USUAL_DRIFT));
        self.usual = Some(usual);
        let is_slow = took > 2 * usual + SLACK + round_trip / 2;
        if is_slow && self.cut.is_none_or(|(at, _)| now - at >= CUT_INTERVAL) {
            self.cut = Some((now, (self.at(now) / 2.0).max(SHARE_MIN)));
        }
    }
}
