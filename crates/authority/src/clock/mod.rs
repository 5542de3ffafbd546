//! Authority time: narrow bounds that monotonic clocks carry forward.
//!
//! Carried bounds widen by the drift allowance, and wall clocks draw them in again. A wall clock never moves
//! a bound outwards, so one that is far off does nothing. There are two sets of wall clocks, the authority
//! nodes' and the relays', and the wider the bounds are, the more it takes to narrow them:
//!
//! - Narrow bounds leave no room for harm, so the nodes' clocks are enough.
//! - Wide bounds keep whatever either set shows within them. After ten minutes with no leader they are 12 s
//!   apart. If the nodes' clocks are then 5 s ahead, the bounds stay 5 s wide and nothing is signed. If the
//!   nodes' clocks are a day ahead, they are proven wrong, and the relays' decide.
//! - If no monotonic clock spans the gap, both sets must agree, on a gap of an hour at most.

mod readings;
#[cfg(test)]
mod tests;

use std::time::Duration;

use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, Reading, Time, TimeBounds};
use serde::{Deserialize, Serialize};

pub(crate) use readings::{Readings, median, shown_by_most, wall_reading};

/// Wall clocks that are further apart name no time. It leaves bounds that rest on them room to age.
const WALLS_APART_MAX: Duration = Duration::from_millis(1_900);
/// Bounds that have grown this wide are not being held by the nodes' wall clocks.
const ASK_RELAYS_AT: Duration = Duration::from_secs(1);
/// Wall clocks that are nearer than this to the bounds are not worth a warning.
const DOUBT_MIN: Duration = Duration::from_secs(5);
/// Bundles are deleted across a gap of this length on the word of wall clocks alone.
const UNATTENDED_GAP_MAX: Duration = Duration::from_secs(3600);
/// Machines that boot with the time of their shutdown agree, and are all behind until they are set.
const GUESS_TIME: Duration = Duration::from_secs(3600);

/// What a majority of each set of wall clocks shows, with the offset to UTC added. `None` until a majority has been read.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Walls {
    pub nodes: Option<TimeBounds>,
    pub relays: Option<TimeBounds>,
}

/// Authority time as one node tells it to another.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct KeptTime {
    bounds: TimeBounds,
    #[serde(default)]
    guess_until: Time,
    is_leaders: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    reading: Reading,
    /// Until then the time rests on wall clocks alone, and a later time that most nodes show withdraws it.
    guess_until: Time,
}

impl Clock {
    /// `None` if the bounds are too wide to go by.
    pub(crate) fn set(bounds: TimeBounds, now: BootTime) -> Option<Self> {
        named(bounds).map(|bounds| Self { reading: Reading::exact(bounds, now), guess_until: Time(0) })
    }

    /// A new leader's clock, if the time is known closely enough.
    ///
    /// The gap since the `logged` time is spanned by what this node has `kept`, or by what the `relays` have.
    /// The outer `None` says that too few relays have answered, and the inner one that all have restarted.
    pub(crate) fn resume(
        logged: TimeBounds,
        kept: Option<Self>,
        relays: Option<Option<TimeBounds>>,
        walls: Walls,
        now: BootTime,
    ) -> Option<Self> {
        if let Some(guess) = kept.filter(|kept| kept.is_withdrawn(walls, now)) {
            return Self::guess(guess.at(now).early, walls, now);
        }
        // Whoever has missed an operator's step forward is behind the log.
        let kept = kept.filter(|kept| kept.at(now).late >= logged.early);
        let own = kept.map(|kept| kept.at(now));
        // If the wall clocks disagree with it, the relays have a say.
        let is_borne_out = own.zip(walls.nodes.and_then(named)).is_some_and(|(own, wall)| own.meets(wall));
        let relays = if is_borne_out { relays.flatten() } else { relays? };
        let carried = match (own, relays.filter(|relays| relays.late >= logged.early)) {
            (Some(own), Some(relays)) => own.within(relays).unwrap_or(own.covering(relays)),
            (Some(carried), None) | (None, Some(carried)) => carried,
            (None, None) if logged == TimeBounds::default() => return Self::set(walls.agreed()?, now),
            (None, None) => return Self::guess(logged.early, walls, now),
        };
        let carried = TimeBounds { early: carried.early.max(logged.early), ..carried };
        let guess_until = kept.map_or(Time(0), |kept| kept.guess_until);
        let mut clock = Self { reading: Reading::exact(carried, now), guess_until };
        clock.narrow(walls, now);
        clock.holds(walls, now).then_some(clock)
    }

    /// After a gap that began at `since` and that no monotonic clock spans.
    fn guess(since: Time, walls: Walls, now: BootTime) -> Option<Self> {
        let credible = TimeBounds { early: since, late: since + UNATTENDED_GAP_MAX };
        let agreed = walls.agreed().filter(|agreed| agreed.meets(credible))?;
        let clock = Self::set(TimeBounds { early: agreed.early.max(since), ..agreed }, now)?;
        Some(Self { guess_until: agreed.late + GUESS_TIME, ..clock })
    }

    pub(crate) fn at(&self, now: BootTime) -> TimeBounds {
        self.reading.at(now)
    }

    pub(crate) fn narrow(&mut self, walls: Walls, now: BootTime) {
        let bounds = self.at(now);
        let within = |wall: TimeBounds| bounds.within(named(wall)?);
        let narrowed = match (walls.nodes.and_then(within), walls.relays.and_then(within)) {
            (Some(by_nodes), _) if bounds.width() <= CHECKPOINT_WIDTH_MAX => by_nodes,
            _ if walls.nodes.is_none() || walls.relays.is_none() => return,
            (Some(by_nodes), Some(by_relays)) => by_nodes.covering(by_relays),
            (Some(by_one), None) | (None, Some(by_one)) => by_one,
            (None, None) => return,
        };
        self.reading = Reading::exact(narrowed, now);
    }

    /// Whether anything may be signed by this time.
    pub(crate) fn holds(&self, walls: Walls, now: BootTime) -> bool {
        self.at(now).width() <= CHECKPOINT_WIDTH_MAX && !self.is_withdrawn(walls, now)
    }

    pub(crate) fn needs_relays(&self, now: BootTime) -> bool {
        self.at(now).width() > ASK_RELAYS_AT
    }

    fn is_withdrawn(&self, walls: Walls, now: BootTime) -> bool {
        let bounds = self.at(now);
        bounds.early < self.guess_until && walls.nodes.is_some_and(|wall| wall.early > bounds.late)
    }

    /// How far the nodes' wall clocks are from the bounds, if an operator should look.
    pub(crate) fn distance_from(&self, wall: TimeBounds, now: BootTime) -> Option<Duration> {
        let bounds = self.at(now);
        Some((wall.early - bounds.late).max(bounds.early - wall.late)).filter(|apart| *apart >= DOUBT_MIN)
    }

    pub(crate) fn to_keep(self, is_leaders: bool, now: BootTime) -> KeptTime {
        KeptTime { bounds: self.at(now), guess_until: self.guess_until, is_leaders }
    }
}

impl Walls {
    /// These hold the true time unless both sets are wrong by the same amount.
    fn agreed(self) -> Option<TimeBounds> {
        named(self.nodes?.covering(self.relays?))
    }
}

fn named(wall: TimeBounds) -> Option<TimeBounds> {
    (wall.width() <= WALLS_APART_MAX).then_some(wall)
}
