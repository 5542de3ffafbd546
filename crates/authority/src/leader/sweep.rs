//! Goes round all devices for a hub or the lead of a filled mission, whose edges are too many to tend from its own end.

use std::collections::BTreeMap;

use crate::state::DeviceIndex;

/// The lap, and the next device in it.
type Position = (u64, DeviceIndex);

#[derive(Default)]
pub(super) struct Sweep {
    at: Position,
    /// A later lead only moves this, so that no device is put off for good.
    end: Position,
    /// The leads that an operator waits for, and where the round of each ends.
    awaited: BTreeMap<DeviceIndex, Position>,
}

impl Sweep {
    pub(super) fn go_round(&mut self, awaited: Option<DeviceIndex>) {
        self.end = (self.at.0 + 1, self.at.1);
        self.awaited.extend(awaited.map(|lead| (lead, self.end)));
    }

    pub(super) fn next(&mut self, devices: usize) -> Option<DeviceIndex> {
        let (lap, device) = Some(self.at).filter(|at| *at < self.end)?;
        self.at = if device as usize + 1 < devices { (lap, device + 1) } else { (lap + 1, 0) };
        Some(device)
    }

    /// Call it once all that has come of the devices so far is applied.
    pub(super) fn settle(&mut self) {
        self.awaited.retain(|_, end| self.at < *end);
    }

    pub(super) fn is_awaited_for(&self, lead: DeviceIndex) -> bool {
        self.awaited.contains_key(&lead)
    }
}
