//! Authority time: bounds that monotonic clocks carry forward. Wall clocks only choose a rate for them,
//! within the drift that a monotonic clock may have.

mod gap;
mod readings;
#[cfg(test)]
mod tests;

use std::time::Duration;

use postern_wire::{BootTime, Time, TimeBounds};
use serde::{Deserialize, Serialize};

pub(crate) use gap::{RelayWalls, WALLS_APART_MAX};
pub use readings::KeptTime;
use readings::median;
pub(crate) use readings::{Reading, Readings};

/// No Hello was on its way for longer than this.
const CAUTION_MAX: Duration = Duration::from_secs(3600);
const CAUTION_MARGIN: Duration = Duration::from_secs(1);
/// The wall clocks name one time if their bounds are no wider.
const UNANIMITY: Duration = Duration::from_secs(1);
/// Wall clocks that are nearer than this are caught up with in minutes, and are not worth a warning.
const DOUBT_MIN: Duration = Duration::from_secs(5);

/// Bundles are deleted across a gap of this length on the word of wall clocks alone.
const UNATTENDED_GAP_MAX: Duration = Duration::from_secs(3600);
/// Machines that boot with the time of their shutdown agree, and are all behind until they are set.
const GUESS_TIME_MIN: Duration = Duration::from_secs(3600);

/// What the late bound rests on, until it has agreed with the wall clocks. Each doubtful footing has a
/// caution, which goes on top of the bound for as long as wall clocks give reason for it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Footing {
    Firm,
    /// The relays' Hellos, whose age is not sure.
    Hellos {
        caution: Duration,
    },
    /// Wall clocks alone, after a gap. A later time that most of them show raises it for good.
    Guess {
        caution: Duration,
    },
}

/// Where a bound was when it last agreed with the wall clocks.
#[derive(Debug, Clone, Copy)]
struct Tether(Reading);

impl Tether {
    fn new(bound: Time, now: BootTime) -> Self {
        Self(Reading::exact(TimeBounds { early: bound, late: bound }, now))
    }

    /// How far the bound can have come since, at the slowest and at the fastest rate.
    fn reach(&self, now: BootTime) -> TimeBounds {
        self.0.at(now)
    }
}

/// The leader's clock.
#[derive(Debug)]
pub(crate) struct Clock {
    anchor: Reading,
    early: Tether,
    late: Tether,
    footing: Footing,
    /// A guess stays one until then, however well the wall clocks agree with it.
    guess_ends: BootTime,
    wall_distance: Duration,
}

impl Clock {
    pub(crate) fn set(bounds: TimeBounds, now: BootTime) -> Self {
        Self {
            anchor: Reading::exact(bounds, now),
            early: Tether::new(bounds.early, now),
            late: Tether::new(bounds.late, now),
            footing: Footing::Firm,
            guess_ends: now + GUESS_TIME_MIN,
            wall_distance: Duration::ZERO,
        }
    }

    /// A new leader's clock. A node that has `kept` the time, or relays that have kept running, span the
    /// gap since the `logged` time. Without them it is `None` until the relays' wall clocks bear out
    /// the nodes' `wall` clocks, which gives the `witnessed` time.
    pub(crate) fn resume(
        logged: TimeBounds,
        kept: Option<KeptTime>,
        relays: &[Reading],
        (wall, witnessed): (Option<TimeBounds>, Option<TimeBounds>),
        now: BootTime,
    ) -> Option<Self> {
        let relays = median(relays.iter().map(|reading| reading.at(now)));
        // Only an operator's step that this node has missed can put them so far apart.
        let kept = kept.filter(|KeptTime { bounds, .. }| {
            let fits =
                |relays: TimeBounds| relays.early <= bounds.late && bounds.late - relays.late <= CAUTION_MAX;
            logged.early <= bounds.late && relays.is_none_or(fits)
        });
        let (bounds, footing) = match (kept, relays) {
            // A Hello may be old, so it never lowers the late bound. If it is behind altogether, it may
            // instead show a small step, and the bounds cover both.
            (Some(KeptTime { bounds, footing, .. }), relays) => {
                let relays = relays.unwrap_or(bounds);
                let early =
                    if overlap(relays, bounds) { bounds.early.max(relays.early) } else { relays.early };
                (TimeBounds { early, ..bounds }, footing)
            }
            (None, Some(relays)) => (relays, Footing::Hellos { caution: Duration::ZERO }),
            (None, None) if logged == TimeBounds::default() => (witnessed?, Footing::Firm),
            (None, None) => {
                let time = witnessed.filter(|time| time.late >= logged.early)?;
                let is_short = time.early - logged.early <= UNATTENDED_GAP_MAX;
                let bounds =
                    if is_short { time } else { TimeBounds { late: time.late.max(logged.late), ..logged } };
                (bounds, Footing::Guess { caution: Duration::ZERO })
            }
        };
        let bounds =
            TimeBounds { early: bounds.early.max(logged.early), late: bounds.late.max(logged.early) };
        let mut clock = Self { footing, ..Self::set(bounds, now) };
        wall.into_iter().for_each(|wall| clock.slew(wall, now));
        Some(clock)
    }

    pub(crate) fn at(&self, now: BootTime) -> TimeBounds {
        let bounds = self.anchor.at(now);
        match self.footing {
            Footing::Hellos { caution } | Footing::Guess { caution } => {
                TimeBounds { late: bounds.late + caution, ..bounds }
            }
            Footing::Firm => bounds,
        }
    }

    pub(crate) fn to_keep(&self, now: BootTime) -> KeptTime {
        KeptTime { bounds: self.anchor.at(now), footing: self.footing, is_leaders: true }
    }

    /// Wall clocks outside the bounds are ignored, while those widen by the drift allowance. Wall clocks
    /// between the bounds draw them in, each as far as its tether reaches.
    pub(crate) fn slew(&mut self, wall: TimeBounds, now: BootTime) {
        let mut bounds = self.anchor.at(now);
        match &mut self.footing {
            Footing::Guess { caution } => {
                let shown_by_most = wall.late.min(wall.early + UNANIMITY);
                if shown_by_most > bounds.late {
                    bounds.late = shown_by_most;
                    (self.anchor, self.late) = (Reading::exact(bounds, now), Tether::new(bounds.late, now));
                }
                *caution = wall.late - bounds.late;
            }
            Footing::Hellos { caution } => {
                let ahead = wall.early - bounds.late;
                let is_plausible = !ahead.is_zero() && ahead <= CAUTION_MAX;
                *caution = if is_plausible { ahead + CAUTION_MARGIN } else { Duration::ZERO };
            }
            Footing::Firm => {}
        }
        if overlap(bounds, wall) {
            bounds.early = bounds.early.max(wall.early.min(self.early.reach(now).late));
            bounds.late = bounds.late.min(wall.late.max(self.late.reach(now).early));
            self.anchor = Reading::exact(bounds, now);
            if wall.late - wall.early <= UNANIMITY {
                self.settle(bounds, wall, now);
            }
        }
        self.wall_distance = (wall.early - bounds.early).max(self.at(now).late - wall.late);
    }

    fn settle(&mut self, bounds: TimeBounds, wall: TimeBounds, now: BootTime) {
        let (early_agrees, late_agrees) = (bounds.early >= wall.early, bounds.late <= wall.late);
        if early_agrees {
            self.early = Tether::new(bounds.early, now);
        }
        if late_agrees {
            self.late = Tether::new(bounds.late, now);
        }
        if !matches!(self.footing, Footing::Guess { .. })
            || (early_agrees && late_agrees && now >= self.guess_ends)
        {
            self.footing = Footing::Firm;
        }
    }

    /// How far the wall clocks are from the farther bound, if an operator should look.
    /// Clocks that disagree, or are unread, may cover wide bounds, but right ones are half that width from one.
    pub(crate) fn doubt(&self, now: BootTime) -> Option<Duration> {
        let bounds = self.at(now);
        Some(self.wall_distance.max((bounds.late - bounds.early) / 2)).filter(|apart| *apart >= DOUBT_MIN)
    }
}

fn overlap(one: TimeBounds, other: TimeBounds) -> bool {
    one.early <= other.late && other.early <= one.late
}
