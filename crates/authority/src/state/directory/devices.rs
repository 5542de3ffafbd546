//! Every phone that there has been, and the ways to find one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use postern_names::{Looks, NameIndex};
use postern_wire::{DeviceId, Partition};

use super::records::{Device, DeviceIndex};
use crate::state::table::Table;

/// The indexes are B-trees because growing a hash table of millions would hold a checkpoint up.
#[derive(Default)]
pub(crate) struct Devices {
    all: Table<Device>,
    names: NameIndex<DeviceIndex>,
    looks: Looks,
    /// Each line, with the phones that came after its first.
    successors: BTreeSet<(DeviceIndex, DeviceIndex)>,
    ids: BTreeMap<DeviceId, DeviceIndex>,
    /// Devices in each partition.
    loads: Vec<u32>,
    revoked: usize,
}

impl Deref for Devices {
    type Target = Table<Device>;

    fn deref(&self) -> &Table<Device> {
        &self.all
    }
}

impl Devices {
    pub(super) fn open(all: Table<Device>, partitions: u32) -> Self {
        let mut this = Self { all, loads: vec![0; partitions as usize], ..Self::default() };
        (0..this.all.len() as DeviceIndex).for_each(|device| this.enter_in_indexes(device));
        this
    }

    pub(crate) fn partitions(&self) -> u32 {
        self.loads.len() as u32
    }

    pub(crate) fn unrevoked(&self) -> usize {
        self.len() - self.revoked
    }

    pub(crate) fn count_in(&self, partition: Partition) -> usize {
        self.loads[partition as usize] as usize
    }

    pub(crate) fn by_id(&self, id: DeviceId) -> Option<DeviceIndex> {
        self.ids.get(&id).copied()
    }

    pub(crate) fn by_name(&self, name: &str) -> Option<DeviceIndex> {
        self.names.get(name).copied()
    }

    pub(crate) fn beginning_with(&self, start: &str) -> impl Iterator<Item = DeviceIndex> {
        self.names.beginning_with(start).copied()
    }

    /// For a name from a record, whose twin is another device.
    pub(super) fn by_spelling(&self, name: &str) -> Option<DeviceIndex> {
        self.names.spelled(name).copied()
    }

    /// A name that a new device of this name could be taken for.
    pub(crate) fn name_like(&self, name: &str) -> Option<&str> {
        let twin = self.names.all(name).first().map(|twin| &*self[**twin].name);
        twin.or_else(|| self.looks.alike(name))
    }

    /// The phone that has this one's name now.
    pub(crate) fn holder(&self, device: DeviceIndex) -> DeviceIndex {
        let Device { holds_name, name, .. } = &self[device];
        if *holds_name { device } else { self.by_spelling(name).unwrap_or(device) }
    }

    /// In the order of their names.
    pub(crate) fn name_holders(&self) -> impl Iterator<Item = DeviceIndex> {
        self.names.values().copied()
    }

    /// All the phones that have had this one's name.
    pub(crate) fn phones_of_name(&self, device: DeviceIndex) -> impl Iterator<Item = DeviceIndex> {
        let line = self[device].line;
        let later = self.successors.range((line, 0)..=(line, u32::MAX)).map(|(_, phone)| *phone);
        [line].into_iter().chain(later)
    }

    /// Of equals, the first in bit-reversed order, so that a few missions land far apart in the placement.
    pub(super) fn least_loaded(&self) -> Partition {
        let partitions = (0..).zip(&self.loads);
        let least = partitions.min_by_key(|(partition, load): &(u32, _)| (**load, partition.reverse_bits()));
        least.map_or(0, |(partition, _)| partition)
    }

    pub(super) fn add(&mut self, device: Device) -> DeviceIndex {
        let index = self.all.push(device);
        self.enter_in_indexes(index);
        index
    }

    /// Not for its id, name, line or partition, by which it is found.
    pub(super) fn edit(&mut self, index: DeviceIndex) -> &mut Device {
        &mut self.all[index]
    }

    pub(super) fn count_revocation(&mut self) {
        self.revoked += 1;
    }

    pub(super) fn forget_revocation(&mut self, index: DeviceIndex) {
        self.revoked -= usize::from(self.all[index].restriction.is_revoked());
    }

    fn enter_in_indexes(&mut self, index: DeviceIndex) {
        let device = &self.all[index];
        if device.holds_name {
            self.names.insert(&device.name, index);
            self.looks.insert(&device.name);
        }
        self.successors.extend((device.line != index).then_some((device.line, index)));
        self.ids.insert(device.id, index);
        self.loads[device.partition as usize] += 1;
        self.revoked += usize::from(device.restriction.is_revoked());
    }
}
