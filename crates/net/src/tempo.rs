//! Lets work gather while a node serves a crowd.
//!
//! A wake, a commit or a write to a socket costs more than the work on the frames in it. A node that answers each event
//! at once therefore looks nearly as busy at a tenth of its capacity as at all of it. With few devices nothing waits.

use std::time::Duration;

use postern_wire::BootTime;

const PERIOD: Duration = Duration::from_millis(100);
/// Different devices that are heard in one period.
const CROWD_MIN: usize = 100;
/// From the start of one turn to the next, unless work is left over.
const TURN_INTERVAL: Duration = Duration::from_millis(2);
/// A send waits for two frames, and a phone's least patience is ten times this.
const HOLD_MAX: Duration = Duration::from_millis(20);
const HOLD_STEP: Duration = Duration::from_millis(4);
/// Frames are held for longer until the thread rests for one part in this many.
const RESTS_ONE_IN: u32 = 4;
/// With so many devices heard in a period, a thread that rests for less than half of it gives workers even its small
/// writes. That costs a little more in all, and goes on for a while, since the thread then looks less busy.
const SHARING_CROWD_MIN: usize = 10;
const SHARING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Tempo {
    period_began: BootTime,
    heard: usize,
    rested: Duration,
    is_crowded: bool,
    hold: Duration,
    /// `None` without workers.
    shares_until: Option<BootTime>,
}

impl Tempo {
    pub(crate) fn note_device(&mut self, last_heard_at: Option<BootTime>) {
        self.heard += usize::from(last_heard_at < Some(self.period_began));
    }

    pub(crate) fn begin_turn(&mut self, now: BootTime, rest: Duration) {
        self.rested += rest;
        let length = now - self.period_began;
        if length < PERIOD {
            return;
        }
        let has_heard = |devices| self.heard as f32 >= devices as f32 * length.div_duration_f32(PERIOD);
        let is_crowded = has_heard(CROWD_MIN);
        let is_short_of_time = has_heard(SHARING_CROWD_MIN) && self.rested * 2 < length;
        let shares_until =
            self.shares_until.map(|until| if is_short_of_time { now + SHARING_TIME } else { until });
        let hold = match is_crowded {
            true if self.rested * RESTS_ONE_IN < length => (self.hold + HOLD_STEP).min(HOLD_MAX),
            true => self.hold.saturating_sub(HOLD_STEP / 2),
            false => Duration::ZERO,
        };
        *self = Self { period_began: now, is_crowded, hold, shares_until, ..Self::default() };
    }

    pub(crate) fn allow_sharing(&mut self) {
        self.shares_until.get_or_insert_default();
    }

    pub(crate) fn is_sharing(&self) -> bool {
        self.shares_until > Some(self.period_began)
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    pub(crate) fn turn_interval(&self) -> Duration {
        if self.is_crowded || self.is_sharing() { TURN_INTERVAL } else { Duration::ZERO }
    }

    /// How long a few frames for a device wait for more.
    pub(crate) fn hold(&self) -> Duration {
        self.hold
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Tempo {
        pub(crate) fn holding_for_ever() -> Self {
            let hold = Duration::from_secs(3_600);
            Self { period_began: BootTime::now() + hold, hold, ..Self::default() }
        }
    }

    /// A second in which each device is heard ten times a period.
    fn play(tempo: &mut Tempo, devices: usize, rest: Duration) -> (Duration, Duration) {
        for _ in 0..10 {
            let began = tempo.period_began;
            (0..10 * devices).for_each(|frame| tempo.note_device((frame >= devices).then_some(began)));
            tempo.begin_turn(began + PERIOD, rest);
        }
        (tempo.turn_interval(), tempo.hold())
    }

    #[test]
    fn only_a_crowd_waits_and_its_frames_are_held_only_while_the_thread_gets_no_rest() {
        let (tempo, none) = (&mut Tempo::default(), Duration::ZERO);
        assert_eq!(play(tempo, CROWD_MIN / 2, none), (none, none));
        assert_eq!(play(tempo, CROWD_MIN, PERIOD / 2), (TURN_INTERVAL, none));
        assert_eq!(play(tempo, CROWD_MIN, none), (TURN_INTERVAL, HOLD_MAX));
        assert_eq!(play(tempo, CROWD_MIN, PERIOD / 2), (TURN_INTERVAL, none));
        assert_eq!(play(tempo, 0, PERIOD), (none, none));
    }
}
