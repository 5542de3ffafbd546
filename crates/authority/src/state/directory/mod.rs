//! Devices and grants, and the ways to find them.

mod adopt;
mod dossier;
mod edges;
mod history;
mod issue;
mod missions;
mod records;
mod restrict;
mod rules;

use std::collections::{BTreeMap, BTreeSet};

use postern_names::{Looks, NameIndex};
use postern_wire::{DeviceId, GrantId, Partition, Time};

use super::table::Table;
pub(crate) use dossier::LOST_MISSION;
pub(crate) use edges::Edge;
use history::History;
use missions::Missions;
pub(crate) use missions::{Membership, Mission, MissionIndex, Move, Part};
pub(crate) use records::*;
pub(crate) use rules::{Outlook, Rule};

/// The indexes are B-trees because growing a hash table of millions would hold a checkpoint up.
pub(crate) struct Directory {
    records: DirectoryRecords,
    added: DirectoryAdditions,
    history: History,
    names: NameIndex<DeviceIndex>,
    looks: Looks,
    /// Each line, with the phones that came after its first.
    successors: BTreeSet<(DeviceIndex, DeviceIndex)>,
    device_ids: BTreeMap<DeviceId, DeviceIndex>,
    grant_ids: BTreeMap<GrantId, GrantIndex>,
    /// By the lines of the sender and the recipient.
    edges: BTreeSet<(DeviceIndex, DeviceIndex, GrantIndex)>,
    incoming: Vec<Vec<GrantIndex>>,
    missions: Missions,
    /// Devices in each partition.
    loads: Vec<u32>,
    revoked_devices: usize,
}

impl Directory {
    pub(super) fn open(records: DirectoryRecords, added: DirectoryAdditions) -> Self {
        let line = |device| records.devices[device].line;
        let grants = || records.grants.indexed();
        let mut directory = Self {
            added,
            history: History::default(),
            names: NameIndex::default(),
            looks: Looks::default(),
            successors: BTreeSet::new(),
            device_ids: BTreeMap::new(),
            grant_ids: grants().map(|(index, grant)| (grant.id, index)).collect(),
            edges: grants()
                .map(|(index, grant)| (line(grant.sender), line(grant.recipient), index))
                .collect(),
            incoming: Vec::new(),
            missions: Missions::default(),
            loads: vec![0; records.partitions as usize],
            revoked_devices: 0,
            records,
        };
        directory.added.missions.iter().for_each(|mission| directory.missions.index(&mission.name));
        directory.fill_in_version_1();
        (0..directory.records.devices.len() as u32).for_each(|device| directory.index_device(device));
        for (index, grant) in directory.records.grants.indexed() {
            directory.incoming[grant.recipient as usize].push(index);
        }
        directory.history = History::rebuild(&directory.records, &directory.added);
        directory
    }

    /// In version 1 a device had one mission, and every grant was explicit.
    fn fill_in_version_1(&mut self) {
        for index in self.added.memberships.len()..self.devices().len() {
            let Device { added_to, issue, .. } = self.devices()[index as DeviceIndex].clone();
            let mission = self.stored_mission(&added_to);
            self.added.memberships.push([Membership { mission, leads: false, issue }].into());
        }
        for grant in self.records.grants.iter().skip(self.added.explicit_until.len()) {
            self.added.explicit_until.push(grant.not_after);
        }
    }

    pub(super) fn additions(&self) -> &DirectoryAdditions {
        &self.added
    }

    pub(super) fn records(&self) -> &DirectoryRecords {
        &self.records
    }

    pub(crate) fn number(&self) -> u64 {
        self.records.number
    }

    pub(crate) fn partitions(&self) -> u32 {
        self.records.partitions
    }

    pub(crate) fn devices(&self) -> &Table<Device> {
        &self.records.devices
    }

    pub(crate) fn grants(&self) -> &Table<Grant> {
        &self.records.grants
    }

    pub(crate) fn unrevoked_devices(&self) -> usize {
        self.devices().len() - self.revoked_devices
    }

    pub(crate) fn devices_in(&self, partition: Partition) -> usize {
        self.loads[partition as usize] as usize
    }

    pub(crate) fn device_by_name(&self, name: &str) -> Option<DeviceIndex> {
        self.names.get(name).copied()
    }

    /// A name that a new device of this name could be taken for.
    pub(crate) fn name_like(&self, name: &str) -> Option<&str> {
        let twin = self.names.all(name).first().map(|twin| &*self.devices()[**twin].name);
        twin.or_else(|| self.looks.alike(name))
    }

    /// The phone that has this one's name now.
    pub(crate) fn holder(&self, device: DeviceIndex) -> DeviceIndex {
        let Device { holds_name, name, .. } = &self.devices()[device];
        if *holds_name { device } else { self.names.spelled(name).copied().unwrap_or(device) }
    }

    pub(crate) fn device_by_id(&self, id: DeviceId) -> Option<DeviceIndex> {
        self.device_ids.get(&id).copied()
    }

    pub(crate) fn grant_by_id(&self, id: GrantId) -> Option<GrantIndex> {
        self.grant_ids.get(&id).copied()
    }

    /// In the order of their names.
    pub(crate) fn name_holders(&self) -> impl Iterator<Item = DeviceIndex> {
        self.names.values().copied()
    }

    /// With those of phones that had the same names before.
    pub(crate) fn grants_between(
        &self,
        sender: DeviceIndex,
        recipient: DeviceIndex,
    ) -> impl DoubleEndedIterator<Item = GrantIndex> {
        let (from, to) = self.edge_key(sender, recipient);
        self.edges.range((from, to, 0)..=(from, to, u32::MAX)).map(|(_, _, grant)| *grant)
    }

    /// Of the same sender's earlier grants to the same name, the last to end, and by which revocation.
    pub(crate) fn predecessor(&self, index: GrantIndex) -> Option<(u64, GrantId)> {
        let Grant { sender, recipient, .. } = self.grants()[index];
        let end = self.ending(&self.grants()[index]).unwrap_or(u64::MAX);
        let others = self.grants_between(sender, recipient).map(|other| &self.grants()[other]);
        let ended = others
            .filter(|grant| grant.sender == sender)
            .filter_map(|grant| Some((self.ending(grant)?, grant.id)));
        ended.filter(|(number, _)| *number < end).max()
    }

    /// With those of phones that had the same name before or after.
    pub(crate) fn grants_from_name(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        let line = self.devices()[device].line;
        self.edges.range((line, 0, 0)..=(line, u32::MAX, u32::MAX)).map(|(_, _, grant)| *grant)
    }

    pub(crate) fn grants_to(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.incoming[device as usize].iter().copied()
    }

    /// From and to all the phones that have had its name.
    pub(crate) fn grants_of_name(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        let line = self.devices()[device].line;
        let later = self.successors.range((line, 0)..=(line, u32::MAX)).map(|(_, phone)| *phone);
        let incoming = [line].into_iter().chain(later).flat_map(|phone| self.grants_to(phone));
        self.grants_from_name(device).chain(incoming)
    }

    /// From it, and then to it.
    pub(crate) fn grants_of(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        let outgoing =
            self.grants_from_name(device).filter(move |grant| self.grants()[*grant].sender == device);
        outgoing.chain(self.grants_to(device).filter(move |grant| self.grants()[*grant].sender != device))
    }

    /// Those of the edge, its sender and its recipient.
    pub(crate) fn restrictions(&self, grant: &Grant) -> [Restriction; 3] {
        [
            grant.restriction,
            self.devices()[grant.sender].restriction,
            self.devices()[grant.recipient].restriction,
        ]
    }

    /// Whether the grant has ended, or the edge or either of its devices is revoked.
    pub(crate) fn is_dead(&self, grant: &Grant) -> bool {
        self.ending(grant).is_some()
    }

    /// The revocation that ended it without cause.
    pub(crate) fn ended_by(&self, grant: &Grant) -> Option<u64> {
        self.added.ended.get(&grant.id).copied()
    }

    /// How far operators have granted it. If it lasts longer, a mission's rule has carried it there.
    pub(crate) fn explicit_until(&self, grant: GrantIndex) -> Time {
        self.added.explicit_until[grant]
    }

    pub(crate) fn is_by_rule(&self, grant: GrantIndex) -> bool {
        self.explicit_until(grant) < self.grants()[grant].not_after
    }

    pub(crate) fn released_before(&self, grant: GrantId) -> Option<Time> {
        self.records.released_before.get(&grant).copied()
    }

    /// What a partition has been given since that number. Pass over what [`Self::number_of`] has outgrown.
    pub(crate) fn history_after(&self, partition: Partition, number: u64) -> &[(u64, Item)] {
        self.history.after(partition, number)
    }

    /// The number of what the partition was last given.
    pub(crate) fn last_number_in(&self, partition: Partition) -> u64 {
        self.history_after(partition, 0).last().map_or(0, |(number, _)| *number)
    }

    pub(crate) fn number_of(&self, item: Item) -> u64 {
        item.number(&self.records, &self.added)
    }

    fn note_in_history(&mut self, partition: Partition, item: Item) {
        self.history.push(&self.records, &self.added, partition, item);
    }

    fn index_device(&mut self, index: DeviceIndex) {
        let device = &self.records.devices[index];
        if device.holds_name {
            self.names.insert(&device.name, index);
            self.looks.insert(&device.name);
            self.missions.enlist(index, &self.added.memberships[index]);
        }
        self.successors.extend((device.line != index).then_some((device.line, index)));
        self.device_ids.insert(device.id, index);
        self.incoming.push(Vec::new());
        self.loads[device.partition as usize] += 1;
        self.revoked_devices += usize::from(device.restriction.is_revoked());
        self.missions.note_partition(index, device);
    }

    /// Its name goes to another phone.
    fn take_name_from(&mut self, index: DeviceIndex) {
        self.records.devices[index].holds_name = false;
        self.missions.delist(index, &self.added.memberships[index]);
        self.publish_card(index);
    }

    fn add_device(&mut self, device: Device, memberships: Vec<Membership>) {
        self.added.memberships.push(memberships.into());
        let index = self.records.devices.push(device);
        self.index_device(index);
        self.publish_card(index);
    }

    fn add_grant(&mut self, grant: Grant, explicit_until: Time) {
        self.added.explicit_until.push(explicit_until);
        let (from, to) = self.edge_key(grant.sender, grant.recipient);
        let (id, recipient) = (grant.id, grant.recipient);
        let index = self.records.grants.push(grant);
        self.grant_ids.insert(id, index);
        self.edges.insert((from, to, index));
        self.incoming[recipient as usize].push(index);
        self.publish_grant(index);
    }

    /// Gives the card a new number, for its own partition and for those at the far ends of its grants.
    fn publish_card(&mut self, index: DeviceIndex) {
        self.records.number += 1;
        let device = &mut self.records.devices[index];
        device.number = self.records.number;
        if device.restriction.is_revoked() {
            device.standing = if device.holds_name { Standing::Revoked } else { Standing::Replaced };
        }
        let far_ends = self.grants_of(index).map(|grant| {
            let grant = &self.grants()[grant];
            if grant.sender == index { grant.recipient } else { grant.sender }
        });
        let partitions: Vec<_> =
            far_ends.chain([index]).map(|device| self.devices()[device].partition).collect();
        for partition in partitions {
            self.note_in_history(partition, Item::Card(index));
        }
    }

    fn publish_grant(&mut self, index: GrantIndex) {
        self.records.number += 1;
        let grant = &mut self.records.grants[index];
        grant.number = self.records.number;
        if grant.restriction.is_revoked() || self.added.ended.contains_key(&grant.id) {
            grant.standing = Standing::Revoked;
        }
        for end in [grant.sender, grant.recipient] {
            self.note_in_history(self.devices()[end].partition, Item::Grant(index));
        }
    }
}
