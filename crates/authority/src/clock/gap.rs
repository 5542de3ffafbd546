//! The time after a gap that no monotonic clock spans. Only wall clocks can tell it, so it takes two
//! sets of them: the authority's, and most of the relays'.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, RelayId, Time, TimeBounds};

use super::readings::Reading;

/// The authority nodes' wall clocks name no time if their bounds are wider.
pub(crate) const WALLS_APART_MAX: Duration = Duration::from_secs(5);
/// How far from the authority's a relay's wall clock may be. The tightest that a majority meets is used,
/// so that one loose clock does not widen the bounds.
const TOLERANCES: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4)];

/// Each relay's wall clock, as its last Hello gave it.
#[derive(Debug, Default)]
pub(crate) struct RelayWalls(BTreeMap<RelayId, Reading>);

impl RelayWalls {
    pub(crate) fn record(&mut self, relay: RelayId, wall: Time, now: BootTime) {
        self.0.insert(relay, Reading::of_wall(wall, now, now));
    }

    /// Bounds that cover the nodes' `wall` clocks and a majority of the relays', if those are all close.
    /// They hold the true time unless both sets are wrong.
    pub(crate) fn agreed_with(
        &self,
        wall: TimeBounds,
        is_majority: impl Fn(&dyn Fn(RelayId) -> bool) -> bool,
        now: BootTime,
    ) -> Option<TimeBounds> {
        if wall.late - wall.early > WALLS_APART_MAX {
            return None;
        }
        TOLERANCES.into_iter().find_map(|tolerance| {
            let near = |reading: &Reading| {
                Some(reading.at(now))
                    .filter(|it| wall.early - it.early <= tolerance && it.late - wall.late <= tolerance)
            };
            let cover = |all: TimeBounds, one: TimeBounds| TimeBounds {
                early: all.early.min(one.early),
                late: all.late.max(one.late),
            };
            is_majority(&|relay| self.0.get(&relay).and_then(near).is_some())
                .then(|| self.0.values().filter_map(near).fold(wall, cover))
        })
    }
}
