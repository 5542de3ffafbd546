//! When a full phone next tries for room. Trying means writing, which can hold the app up for seconds.

use std::time::Duration;

use postern_wire::BootTime;

use crate::session::STORE_RETRY;

/// A longer turn has probably tried for much room. The next try waits so many times its excess.
const LONG_TURN: Duration = Duration::from_secs(1);
const LONG_TURNS_APART: u32 = 20;
/// A turn is also long if the browser has stalled it, and mail waits meanwhile.
const PUT_OFF_MAX: Duration = Duration::from_secs(30);

pub(crate) struct RoomSearch {
    due_at: BootTime,
    /// Only once, or long turns would put it off for ever.
    may_be_put_off: bool,
}

impl RoomSearch {
    pub(crate) fn at_once() -> Self {
        Self { due_at: BootTime::default(), may_be_put_off: false }
    }

    pub(crate) fn take_if_due(&mut self, now: BootTime, last_turn: Duration) -> bool {
        let pause = PUT_OFF_MAX.min(LONG_TURNS_APART * last_turn.saturating_sub(LONG_TURN));
        if self.may_be_put_off && !pause.is_zero() && now + pause > self.due_at {
            *self = Self { due_at: now + pause, may_be_put_off: false };
        }
        let is_due = self.due_at <= now;
        if is_due {
            *self = Self { due_at: now + STORE_RETRY, may_be_put_off: true };
        }
        is_due
    }
}

#[test]
fn long_turns_put_a_search_off_but_not_for_long() {
    let searches = |turn_seconds: u64| {
        let (mut search, turn) = (RoomSearch::at_once(), Duration::from_secs(turn_seconds));
        let starts = (0..=80).step_by(turn_seconds as usize);
        Vec::from_iter(starts.filter(|at| search.take_if_due(BootTime(Duration::from_secs(*at)), turn)))
    };
    assert_eq!(searches(1), [0, 15, 30, 45, 60, 75]);
    assert_eq!(searches(2), [0, 22, 44, 66]);
    assert_eq!(searches(10), [0, 40, 80]);
}
