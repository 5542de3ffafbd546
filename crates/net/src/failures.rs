//! Says in the log when a node's address keeps failing. The logic only dials again.

use std::collections::HashMap;
use std::fmt::Display;
use std::time::Duration;

use postern_wire::BootTime;

/// Longer than a node takes to restart.
const QUIET_FOR: Duration = Duration::from_secs(5);
const REPEAT_AFTER: Duration = Duration::from_secs(60);

struct Streak {
    began: BootTime,
    latest: BootTime,
    dials: u64,
    reported: Option<BootTime>,
}

#[derive(Default)]
pub(crate) struct DialFailures(HashMap<String, Streak>);

impl DialFailures {
    pub(crate) fn failed(&mut self, address: &str, error: impl Display, now: BootTime) {
        // Those that nobody dials any more.
        self.0.retain(|_, streak| now - streak.latest < 2 * REPEAT_AFTER);
        let fresh = Streak { began: now, latest: now, dials: 0, reported: None };
        let streak = self.0.entry(address.to_owned()).or_insert(fresh);
        (streak.latest, streak.dials) = (now, streak.dials + 1);
        if now >= streak.reported.map_or(streak.began + QUIET_FOR, |reported| reported + REPEAT_AFTER) {
            streak.reported = Some(now);
            let (dials, seconds) = (streak.dials, (now - streak.began).as_secs());
            tracing::warn!(address, dials, seconds, %error, "cannot connect to a node");
        }
    }

    pub(crate) fn succeeded(&mut self, address: &str) {
        if self.0.remove(address).is_some_and(|streak| streak.reported.is_some()) {
            tracing::info!(address, "connected to a node again");
        }
    }
}
