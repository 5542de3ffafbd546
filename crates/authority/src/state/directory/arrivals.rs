//! When names that had grants to them already last came into a mission. No ticket from before then is for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{MissionTag, Time, pb};
use serde::{Deserialize, Serialize};

use super::{DeviceIndex, Directory, Grant, Part, Rearrangement};

/// By the name's line. A membership's own issue will not do, since a new part or rule changes that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Arrivals(Arc<BTreeMap<(DeviceIndex, MissionTag), Time>>);

impl Directory {
    /// The places that the change may give, and that nobody has yet.
    pub(in crate::state) fn vacancies(&self, change: &Rearrangement) -> Vec<(DeviceIndex, MissionTag)> {
        // A released snapshot has no arrivals, and its log must replay to the same state.
        if change.ignores_fills {
            return Vec::new();
        }
        let tag = |name: &Arc<str>| self.missions.tag_of_name(name);
        let filled = Vec::from_iter(self.missions.filled().map(|it| self.missions.tag(it)));
        let mut places = Vec::from_iter(change.moves.iter().map(|it| (it.device, tag(&it.mission))));
        places.extend(change.regrouped().flat_map(|device| filled.iter().map(move |it| (device, *it))));
        for (name, _) in &change.rules {
            let present = self.missions.by_name(name).map(|it| self.missions.fill(it));
            if let Some(fill) = change.fill_of(name).filter(|it| present != Some(it)) {
                let (devices, mission) = (0..self.devices.len() as DeviceIndex, tag(name));
                places.extend(
                    devices.filter(|it| fill.covers(&self.devices[*it].zone)).map(|it| (it, mission)),
                );
            }
        }
        places.retain(|&(device, mission)| {
            !self.is_in(device, mission) && self.edges().grants_to_name(device).next().is_some()
        });
        places
    }

    /// After the change, with its [vacancies](Self::vacancies).
    pub(in crate::state) fn note_arrivals(&mut self, mut places: Vec<(DeviceIndex, MissionTag)>, now: Time) {
        places.retain(|&(device, mission)| self.is_in(device, mission));
        for (device, mission) in places {
            Arc::make_mut(&mut self.arrivals.0).insert((self.devices[device].line, mission), now);
        }
    }

    fn is_in(&self, device: DeviceIndex, mission: MissionTag) -> bool {
        self.missions.by_tag(mission).is_some_and(|it| self.leavings().part(device, it) != Part::Outsider)
    }

    pub(super) fn adopt_arrivals(&mut self, recipient: DeviceIndex, grant: &pb::Grant) {
        for (mission, at) in grant.arrivals() {
            let known = Arc::make_mut(&mut self.arrivals.0).entry((self.devices[recipient].line, mission));
            known.and_modify(|known| *known = at.max(*known)).or_insert(at);
        }
    }

    /// If the grant is older than that.
    pub(crate) fn arrival(&self, grant: &Grant, mission: MissionTag) -> Option<pb::Joining> {
        let at = self.arrivals.0.get(&(self.devices[grant.recipient].line, mission))?;
        (grant.not_before < *at).then(|| pb::Joining { mission: mission.to_bytes(), at: at.0 })
    }
}
