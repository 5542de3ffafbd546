//! Which devices are in which missions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::sync::Arc;

use postern_admin::Fill;
use postern_names::{Looks, NameIndex, lowercase};
use postern_seal::NamesKey;
use postern_wire::pb::dossier::Kind;
use postern_wire::{MissionTag, Partition};
use serde::{Deserialize, Serialize};

use super::records::*;
use crate::state::operators::Issue;
use crate::state::table::Table;

/// So many of a mission's devices share a partition before the mission goes on in another.
const RUN_MAX: u32 = 256;
/// A device in more missions, such as a dispatch server, has its memberships indexed, and its grants do not name all.
pub(crate) const LONG_LIST: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Part {
    Outsider,
    Member,
    Lead,
}

/// Gives a name its part in one mission, and leaves its others alone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Move {
    pub device: DeviceIndex,
    pub mission: Arc<str>,
    pub part: Part,
}

impl Membership {
    pub(super) fn part(&self) -> Part {
        if self.leads { Part::Lead } else { Part::Member }
    }
}

impl Part {
    pub(super) fn enter(self, memberships: &mut Vec<Membership>, mission: MissionIndex, issue: Issue) {
        let new = Membership { mission, leads: self == Self::Lead, issue };
        match memberships.iter().position(|known| known.mission == mission) {
            Some(at) if self == Self::Outsider => _ = memberships.remove(at),
            Some(at) if memberships[at].part() != self => memberships[at] = new,
            None if self != Self::Outsider => memberships.push(new),
            _ => {}
        }
    }
}

/// The phones that hold their names, the revoked ones too.
#[derive(Default)]
pub(crate) struct Members {
    pub all: BTreeSet<DeviceIndex>,
    pub leads: BTreeSet<DeviceIndex>,
}

pub(crate) struct Missions {
    all: Table<Mission>,
    /// By device.
    memberships: Table<Arc<[Membership]>>,
    names: NameIndex<MissionIndex>,
    looks: Looks,
    members: Vec<Members>,
    /// Of those that keep themselves filled. Only their rules' cards store it.
    fills: BTreeMap<MissionIndex, Fill>,
    /// Of the devices with long lists.
    long_lists: BTreeMap<(DeviceIndex, MissionIndex), Membership>,
    key: NamesKey,
    tags: Vec<MissionTag>,
    by_tag: BTreeMap<MissionTag, MissionIndex>,
    /// Where the newest devices that were added to each went, and how many of them.
    runs: BTreeMap<Box<str>, (Partition, u32)>,
}

impl Index<MissionIndex> for Missions {
    type Output = Mission;

    fn index(&self, mission: MissionIndex) -> &Mission {
        &self.all[mission]
    }
}

impl Missions {
    pub(super) fn open(records: &DirectoryRecords, added: &DirectoryAdditions, key: &NamesKey) -> Self {
        let mut this = Self {
            all: added.missions.clone(),
            memberships: added.memberships.clone(),
            names: NameIndex::default(),
            looks: Looks::default(),
            members: Vec::new(),
            fills: BTreeMap::new(),
            long_lists: BTreeMap::new(),
            key: key.clone(),
            tags: Vec::new(),
            by_tag: BTreeMap::new(),
            runs: BTreeMap::new(),
        };
        added.missions.iter().for_each(|mission| this.index_name(&mission.name));
        // In version 1 a device had one mission.
        for device in records.devices.iter().skip(added.memberships.len()) {
            let mission = this.open_spelled(&device.added_to);
            this.memberships.push([Membership { mission, leads: false, issue: device.issue }].into());
        }
        records.devices.indexed().for_each(|(index, device)| this.index_device(index, device));
        for card in added.keyless.values() {
            if let Some(Kind::Mission(rule)) = &card.dossier.0.kind
                && let Some(Ok(fill)) = rule.fill.as_deref().map(str::parse)
                && let Some(&mission) = this.names.spelled(&rule.name)
            {
                this.set_fill(mission, fill);
            }
        }
        this
    }

    pub(super) fn store(&self, added: &mut DirectoryAdditions) {
        (added.missions, added.memberships) = (self.all.clone(), self.memberships.clone());
    }

    pub(crate) fn by_name(&self, name: &str) -> Option<MissionIndex> {
        self.names.get(name).copied()
    }

    pub(crate) fn by_tag(&self, tag: MissionTag) -> Option<MissionIndex> {
        self.by_tag.get(&tag).copied()
    }

    pub(crate) fn tag(&self, mission: MissionIndex) -> MissionTag {
        self.tags[mission as usize]
    }

    /// The mission need not exist yet.
    pub(crate) fn tag_of_name(&self, name: &str) -> MissionTag {
        self.by_name(name).map_or_else(|| self.key.mission_tag(name), |known| self.tag(known))
    }

    /// Those that have members or a rule, in the order of their names.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = MissionIndex> {
        self.in_order().filter(|mission| self.is_in_use(*mission))
    }

    /// Of their names, whether in use or not.
    pub(crate) fn in_order(&self) -> impl Iterator<Item = MissionIndex> {
        self.names.values().copied()
    }

    pub(crate) fn is_in_use(&self, mission: MissionIndex) -> bool {
        !self.members(mission).all.is_empty() || self[mission].rule.is_some()
    }

    /// A mission in use that a new one of this name could be taken for.
    pub(crate) fn name_like(&self, name: &str) -> Option<&str> {
        let alike = self.looks.alike(name).and_then(|other| self.names.spelled(other));
        let mut others = self.names.all(name).into_iter().chain(alike);
        others.find(|other| self.is_in_use(**other)).map(|other| &*self[*other].name)
    }

    pub(crate) fn fill(&self, mission: MissionIndex) -> &Fill {
        self.fills.get(&mission).unwrap_or(&Fill::Named)
    }

    pub(crate) fn is_filled(&self, mission: MissionIndex) -> bool {
        self.fills.contains_key(&mission)
    }

    pub(super) fn is_filled_by_tag(&self, tag: MissionTag) -> bool {
        self.by_tag(tag).is_some_and(|it| self.is_filled(it))
    }

    pub(crate) fn filled(&self) -> impl Iterator<Item = MissionIndex> {
        self.fills.keys().copied()
    }

    pub(super) fn set_fill(&mut self, mission: MissionIndex, fill: Fill) {
        match fill {
            Fill::Named => self.fills.remove(&mission),
            fill => self.fills.insert(mission, fill),
        };
    }

    /// The device's missions, but for those that keep themselves filled.
    pub(crate) fn ordinary(&self, device: DeviceIndex) -> impl Iterator<Item = MissionIndex> {
        self.memberships(device).iter().map(|it| it.mission).filter(|it| !self.is_filled(*it))
    }

    /// Those on record.
    pub(crate) fn members(&self, mission: MissionIndex) -> &Members {
        &self.members[mission as usize]
    }

    /// A phone that was replaced keeps those that it had then.
    pub(crate) fn memberships(&self, device: DeviceIndex) -> &[Membership] {
        &self.memberships[device]
    }

    pub(crate) fn names_of(&self, device: DeviceIndex) -> impl Iterator<Item = &str> {
        self.memberships(device).iter().map(|membership| &*self[membership.mission].name)
    }

    pub(crate) fn membership(&self, device: DeviceIndex, mission: MissionIndex) -> Option<&Membership> {
        match self.memberships(device) {
            own if own.len() <= LONG_LIST => own.iter().find(|it| it.mission == mission),
            _ => self.long_lists.get(&(device, mission)),
        }
    }

    /// By the record.
    pub(crate) fn part(&self, device: DeviceIndex, mission: MissionIndex) -> Part {
        self.membership(device, mission).map_or(Part::Outsider, Membership::part)
    }

    /// The partition of the mission's newest devices, if it has room for another.
    pub(super) fn open_partition(&self, name: &str) -> Option<Partition> {
        self.runs.get(&*lowercase(name)).filter(|(_, run)| *run < RUN_MAX).map(|(partition, _)| *partition)
    }

    /// Finds or makes a mission by a name from a record, whose twin is another mission.
    pub(super) fn open_spelled(&mut self, name: &Arc<str>) -> MissionIndex {
        self.names.spelled(name).copied().unwrap_or_else(|| {
            self.index_name(name);
            self.all.push(Mission { name: name.clone(), rule: None })
        })
    }

    pub(super) fn set_rule(&mut self, name: &Arc<str>, rule: Rule) -> MissionIndex {
        let mission = self.open_spelled(name);
        self.all[mission].rule = Some(rule);
        mission
    }

    /// Devices must come in the order of their indexes.
    pub(super) fn add_device(&mut self, index: DeviceIndex, device: &Device, memberships: Vec<Membership>) {
        self.memberships.push(memberships.into());
        self.index_device(index, device);
    }

    /// Returns the missions that the device has joined or left by it.
    pub(super) fn set_memberships(
        &mut self,
        device: DeviceIndex,
        holds_name: bool,
        new: Vec<Membership>,
    ) -> BTreeSet<MissionIndex> {
        let missions = |list: &[Membership]| BTreeSet::from_iter(list.iter().map(|it| it.mission));
        let changed = &missions(self.memberships(device)) ^ &missions(&new);
        self.delist(device);
        self.long_lists.extract_if((device, 0)..=(device, u32::MAX), |_, _| true).for_each(drop);
        self.memberships[device] = new.into();
        self.index_memberships(device, holds_name);
        changed
    }

    /// For a phone that loses its name.
    pub(super) fn delist(&mut self, device: DeviceIndex) {
        for membership in self.memberships.index(device).iter() {
            let members = &mut self.members[membership.mission as usize];
            members.all.remove(&device);
            members.leads.remove(&device);
        }
    }

    fn index_memberships(&mut self, device: DeviceIndex, holds_name: bool) {
        let own = self.memberships.index(device);
        if own.len() > LONG_LIST {
            self.long_lists.extend(own.iter().map(|it| ((device, it.mission), *it)));
        }
        for membership in own.iter().filter(|_| holds_name) {
            let members = &mut self.members[membership.mission as usize];
            members.all.insert(device);
            members.leads.extend(membership.leads.then_some(device));
        }
    }

    fn index_name(&mut self, name: &Arc<str>) {
        let (mission, tag) = (self.members.len() as MissionIndex, self.key.mission_tag(name));
        self.tags.push(tag);
        self.by_tag.insert(tag, mission);
        self.names.insert(name, mission);
        self.looks.insert(name);
        self.members.push(Members::default());
    }

    fn index_device(&mut self, index: DeviceIndex, device: &Device) {
        self.index_memberships(index, device.holds_name);
        // A replacement stays in its predecessor's partition, which says nothing about the next device's.
        if device.line == index {
            let (partition, run) = self.runs.entry(lowercase(&device.added_to).into()).or_default();
            *run = if *partition == device.partition { *run + 1 } else { 1 };
            *partition = device.partition;
        }
    }
}
