//! When senders that had grants already first joined a mission. What they had queued for it by then is an outsider's.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{MissionTag, Time, pb};
use serde::{Deserialize, Serialize};

use super::{DeviceIndex, Directory, Grant, Move, Part};

/// By the name's line.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Joinings(Arc<BTreeMap<(DeviceIndex, MissionTag), Time>>);

impl Directory {
    /// Before the moves are made.
    pub(in crate::state) fn note_joinings(&mut self, moves: &[Move], now: Time) {
        for Move { device, mission, .. } in moves.iter().filter(|it| it.part != Part::Outsider) {
            let is_first =
                self.missions.by_name(mission).is_none_or(|it| self.leavings().was_never_in(*device, it));
            if is_first
                && !self.is_replaying_release
                && self.edges().grants_from_name(*device).next().is_some()
            {
                let key = (self.devices[*device].line, self.missions.tag_of_name(mission));
                Arc::make_mut(&mut self.joinings.0).insert(key, now);
            }
        }
    }

    pub(super) fn adopt_joinings(&mut self, sender: DeviceIndex, grant: &pb::Grant) {
        // The time of a mission that it does not list need not be a joining's.
        for (mission, at) in grant.joinings().filter(|it| grant.lists(it.0)) {
            Arc::make_mut(&mut self.joinings.0).entry((self.devices[sender].line, mission)).or_insert(at);
        }
    }

    /// If the grant is older than that.
    pub(crate) fn joining(&self, grant: &Grant, mission: MissionTag) -> Option<pb::Joining> {
        let at = self.joinings.0.get(&(self.devices[grant.sender].line, mission))?;
        (grant.not_before < *at).then(|| pb::Joining { mission: mission.to_bytes(), at: at.0 })
    }
}
