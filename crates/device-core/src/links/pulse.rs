//! How often a link on which nothing is awaited is pinged.
//!
//! A relay that hangs tells nobody, so mail waits there until the device's next ping. Pings cost a phone its
//! battery, and so they follow the mail: a few for each bundle that the device usually gets. A dispatch server
//! then finds a hang within half a second, and a phone with an order an hour pings as rarely as ever.
//!
//! Such a ping orders *beats*, which the relay then sends in place of most of the next pings and pongs.

use std::time::Duration;

use postern_wire::{BootTime, pb};

use crate::Config;

const PINGS_A_GAP: u32 = 4;
const PERIOD_MIN: Duration = Duration::from_millis(300);
/// On a slow link, pings must not crowd out the mail.
const ROUND_TRIPS_A_PERIOD_MIN: u32 = 4;
/// A relay looks at its links twenty times a second.
const BEAT_LATENESS: Duration = Duration::from_millis(120);

#[derive(Default)]
pub(super) struct Pulse {
    /// When mail last came to a device that was caught up, and the usual gap before that.
    mail: Option<(BootTime, Duration)>,
    /// The period of the beats that the relay has last agreed to.
    beat: Option<Duration>,
}

impl Pulse {
    pub(super) fn note_live_mail(&mut self, now: BootTime) {
        let quiet = PINGS_A_GAP * Config::default().idle_ping;
        self.mail = match self.mail {
            None => Some((now, quiet)),
            // A burst counts once.
            Some((at, _)) if now - at < PERIOD_MIN => return,
            Some((at, gap)) => Some((now, (gap + (now - at).min(quiet)) / 2)),
        };
    }

    pub(super) fn take_pong(&mut self, pong: pb::Ping) {
        self.beat = (pong.beat_ms > 0).then(|| Duration::from_millis(pong.beat_ms.into())).or(self.beat);
    }

    pub(super) fn beat_for(period: Duration) -> Duration {
        period.saturating_sub(BEAT_LATENESS / 3)
    }

    /// Pings that are a little rarer pay for the lookout's link. They still have to find a path that has broken.
    pub(super) fn beside_lookout(period: Duration) -> Duration {
        if period == Config::default().idle_ping { period * 6 / 5 } else { period }
    }

    /// The silence after which to ping. The period changes with each bundle, which is seldom worth a new order.
    pub(super) fn silence(&self, period: Duration) -> Duration {
        self.beat
            .filter(|beat| *beat <= period + period / 4)
            .map_or(period, |beat| period.max(beat + BEAT_LATENESS))
    }

    /// An application that has asked for rarer pings than usual gets no more.
    pub(super) fn period(&self, config: &Config, heard_at: BootTime, round_trip: Duration) -> Duration {
        let Some((at, gap)) = self.mail.filter(|_| config.idle_ping <= Config::default().idle_ping) else {
            return config.idle_ping;
        };
        let least = PERIOD_MIN.max(ROUND_TRIPS_A_PERIOD_MIN * round_trip);
        (gap.max(heard_at - at) / PINGS_A_GAP).max(least).min(config.idle_ping)
    }
}
