//! Which devices are in which mission, and where a mission's next device goes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_admin::name_key;
use postern_wire::Partition;

use super::records::{Device, DeviceIndex};
use crate::state::table::Table;

/// So many of a mission's devices share a partition before the mission goes on in another.
const RUN_MAX: u32 = 256;

/// By [`name_key`]. It follows from the devices' records alone, so every node's is the same.
#[derive(Default)]
pub(super) struct Missions(BTreeMap<Arc<str>, Mission>);

#[derive(Default)]
struct Mission {
    members: Vec<DeviceIndex>,
    /// Where its newest devices went, and how many of them.
    partition: Partition,
    run: u32,
}

impl Missions {
    pub(super) fn members(&self, name: &str) -> Option<&[DeviceIndex]> {
        self.0.get(&*name_key(name)).map(|mission| &mission.members[..])
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &[DeviceIndex]> {
        self.0.values().map(|mission| &mission.members[..])
    }

    /// The partition of the mission's newest devices, if it has room for another.
    pub(super) fn open_partition(&self, name: &str) -> Option<Partition> {
        self.0.get(&*name_key(name)).filter(|mission| mission.run < RUN_MAX).map(|mission| mission.partition)
    }

    /// Devices must come in the order of their indexes.
    pub(super) fn add(&mut self, index: DeviceIndex, device: &Device) {
        let mission = self.0.entry(name_key(&device.mission).into()).or_default();
        mission.members.push(index);
        // A replacement stays in its predecessor's partition, which says nothing about the next device's.
        if device.line == index {
            mission.run = if mission.partition == device.partition { mission.run + 1 } else { 1 };
            mission.partition = device.partition;
        }
    }

    /// Call it once devices have moved among these missions.
    pub(super) fn regroup(&mut self, names: &BTreeSet<Arc<str>>, devices: &Table<Device>) {
        let missions = names.iter().filter_map(|name| self.0.remove(&*name_key(name)));
        let members: BTreeSet<_> = missions.flat_map(|mission| mission.members).collect();
        members.into_iter().for_each(|member| self.add(member, &devices[member]));
    }
}
