//! What acts have left behind that can put a device into a mission, other than as a membership's own issue.

use std::collections::BTreeSet;

use postern_wire::pb::{LeavingKind, MeasureKind};

use crate::state::released;
use crate::state::{ActId, DeviceIndex, Issue, MissionIndex, State, subjects};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trace {
    Zone(DeviceIndex),
    LiftedException(DeviceIndex, MissionIndex),
    /// One of the [`Grounds`](crate::state::Grounds) of a membership, or of a leaver's return. Or else the
    /// membership that a device between missions has left.
    Ground(DeviceIndex, MissionIndex),
}

impl Trace {
    /// Each with the act that has left it.
    pub(super) fn all(state: &State) -> impl Iterator<Item = (Self, Issue)> {
        let zones = state.directory.rezonings().map(|(device, act)| (Self::Zone(device), act));
        let liftings = state.directory.liftings().map(|it| (Self::LiftedException(it.0, it.1), it.2));
        let unnoted = state.directory.leavings().reserved_by_release();
        let unnoted =
            unnoted.map(|(device, mission)| (device, mission, state.earlier_grounds(device, mission)));
        let grounds = state.all_noted_grounds().chain(unnoted).flat_map(|(device, mission, grounds)| {
            grounds.issues().map(move |it| (Self::Ground(device, mission), it))
        });
        let listings = state.directory.leavings().reserved_by_release().filter_map(|(device, mission)| {
            Some((Self::Ground(device, mission), state.earlier_listing(device, mission)?))
        });
        let old_zones =
            released::zones::authors(state).into_iter().map(|(device, it)| (Self::Zone(device), it));
        let left = state.directory.devices().name_holders().flat_map(|device| {
            state.left_grounds(device).map(move |(mission, it)| (Self::Ground(device, mission), it))
        });
        let acts = zones.chain(liftings).map(|(trace, act)| (trace, state.issue_of(act)));
        acts.chain(old_zones).chain(grounds).chain(listings).chain(left)
    }

    pub(super) fn device(self) -> DeviceIndex {
        let (Self::Zone(device) | Self::LiftedException(device, _) | Self::Ground(device, _)) = self;
        device
    }

    pub(super) fn membership(self) -> Option<(DeviceIndex, MissionIndex)> {
        match self {
            Self::Zone(_) => None,
            Self::LiftedException(device, mission) | Self::Ground(device, mission) => Some((device, mission)),
        }
    }

    pub(super) fn describe(self, state: &State) -> String {
        let (name, missions) = (&state.directory.devices()[self.device()].name, state.directory.missions());
        match self {
            Self::Zone(_) => format!("the zone of {name}"),
            Self::LiftedException(_, it) => format!("the readmission of {name} to {}", missions[it].name),
            Self::Ground(_, it) => format!("the place of {name} in {}", missions[it].name),
        }
    }
}

/// The acts whose last suspension the key has ended.
pub(super) fn acts_resumed_by(state: &State, is_hit: impl Fn(&Issue) -> bool) -> BTreeSet<ActId> {
    let mut resumed = BTreeSet::new();
    for revocation in (1..).map_while(|number| state.revocations.get(number)) {
        for measure in revocation.measures().iter().filter(|it| it.leaving() == LeavingKind::OfActs) {
            match measure.kind() == MeasureKind::ReturnToMission && is_hit(&revocation.issue) {
                true => resumed.extend(subjects(measure)),
                false => subjects(measure).for_each(|it| _ = resumed.remove(&it)),
            }
        }
    }
    resumed
}
