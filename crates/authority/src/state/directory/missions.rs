//! Which devices are in which missions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_names::{Looks, NameIndex, lowercase};
use postern_wire::Partition;
use serde::{Deserialize, Serialize};

use super::{Device, DeviceIndex, Directory, Rule};
use crate::state::operators::Issue;

/// So many of a mission's devices share a partition before the mission goes on in another.
const RUN_MAX: u32 = 256;

pub(crate) type MissionIndex = u32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mission {
    pub name: Arc<str>,
    pub rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub mission: MissionIndex,
    pub leads: bool,
    pub issue: Issue,
}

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
    fn part(&self) -> Part {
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

/// It follows from the stored records alone, so every node's is the same.
#[derive(Default)]
pub(super) struct Missions {
    names: NameIndex<MissionIndex>,
    looks: Looks,
    members: Vec<Members>,
    /// Where the newest devices that were added to each went, and how many of them.
    runs: BTreeMap<Box<str>, (Partition, u32)>,
}

impl Missions {
    pub(super) fn index(&mut self, name: &Arc<str>) {
        self.names.insert(name, self.members.len() as MissionIndex);
        self.looks.insert(name);
        self.members.push(Members::default());
    }

    /// The partition of the mission's newest devices, if it has room for another.
    pub(super) fn open_partition(&self, name: &str) -> Option<Partition> {
        self.runs.get(&*lowercase(name)).filter(|(_, run)| *run < RUN_MAX).map(|(partition, _)| *partition)
    }

    /// Devices must come in the order of their indexes.
    pub(super) fn note_partition(&mut self, index: DeviceIndex, device: &Device) {
        // A replacement stays in its predecessor's partition, which says nothing about the next device's.
        if device.line == index {
            let (partition, run) = self.runs.entry(lowercase(&device.added_to).into()).or_default();
            *run = if *partition == device.partition { *run + 1 } else { 1 };
            *partition = device.partition;
        }
    }

    pub(super) fn enlist(&mut self, device: DeviceIndex, memberships: &[Membership]) {
        for membership in memberships {
            let members = &mut self.members[membership.mission as usize];
            members.all.insert(device);
            members.leads.extend(membership.leads.then_some(device));
        }
    }

    pub(super) fn delist(&mut self, device: DeviceIndex, memberships: &[Membership]) {
        for membership in memberships {
            let members = &mut self.members[membership.mission as usize];
            members.all.remove(&device);
            members.leads.remove(&device);
        }
    }
}

impl Directory {
    pub(crate) fn mission(&self, index: MissionIndex) -> &Mission {
        &self.added.missions[index]
    }

    pub(crate) fn mission_by_name(&self, name: &str) -> Option<MissionIndex> {
        self.missions.names.get(name).copied()
    }

    /// Those that have members or a rule, in the order of their names.
    pub(crate) fn missions(&self) -> impl Iterator<Item = MissionIndex> {
        self.missions.names.values().copied().filter(|mission| self.is_in_use(*mission))
    }

    pub(crate) fn is_in_use(&self, mission: MissionIndex) -> bool {
        !self.members(mission).all.is_empty() || self.mission(mission).rule.is_some()
    }

    /// A mission in use that a new one of this name could be taken for.
    pub(crate) fn mission_like(&self, name: &str) -> Option<&str> {
        let alike = self.missions.looks.alike(name).and_then(|other| self.missions.names.spelled(other));
        let mut others = self.missions.names.all(name).into_iter().chain(alike);
        others.find(|other| self.is_in_use(**other)).map(|other| &*self.mission(*other).name)
    }

    pub(crate) fn members(&self, mission: MissionIndex) -> &Members {
        &self.missions.members[mission as usize]
    }

    /// A phone that was replaced keeps those that it had then.
    pub(crate) fn memberships(&self, device: DeviceIndex) -> &[Membership] {
        &self.added.memberships[device]
    }

    pub(crate) fn mission_names(&self, device: DeviceIndex) -> impl Iterator<Item = &str> {
        self.memberships(device).iter().map(|membership| &*self.mission(membership.mission).name)
    }

    /// Of the phone's name, whichever phone has that now.
    pub(crate) fn part(&self, device: DeviceIndex, mission: MissionIndex) -> Part {
        let mut memberships = self.memberships(self.holder(device)).iter();
        memberships.find(|it| it.mission == mission).map_or(Part::Outsider, Membership::part)
    }

    /// One device's moves must come together.
    pub(in crate::state) fn regroup(&mut self, moves: &[Move], issue: Issue) {
        for moves in moves.chunk_by(|one, other| one.device == other.device) {
            let device = self.holder(moves[0].device);
            let mut memberships = self.memberships(device).to_vec();
            moves
                .iter()
                .for_each(|it| it.part.enter(&mut memberships, self.open_mission(&it.mission), issue));
            self.set_memberships(device, memberships);
            self.revise_card(device);
        }
    }

    /// The caller publishes the card.
    pub(super) fn set_memberships(&mut self, device: DeviceIndex, memberships: Vec<Membership>) {
        let old = std::mem::replace(&mut self.added.memberships[device], memberships.into());
        let new = self.added.memberships[device].clone();
        if self.devices()[device].holds_name {
            self.missions.delist(device, &old);
            self.missions.enlist(device, &new);
        }
        // Senders learn a device's missions from their grants to it.
        if !old.iter().map(|it| it.mission).eq(new.iter().map(|it| it.mission)) {
            let live = self.grants_to(device).filter(|grant| !self.is_dead(&self.grants()[*grant]));
            live.collect::<Vec<_>>().into_iter().for_each(|grant| self.publish_grant(grant));
        }
    }

    /// Finds or makes the mission that an operator has named.
    pub(super) fn open_mission(&mut self, name: &Arc<str>) -> MissionIndex {
        let known = self.mission_by_name(name).filter(|_| self.is_upgraded());
        known.unwrap_or_else(|| self.stored_mission(name))
    }

    /// The same for a name from a record, whose twin is another mission.
    pub(super) fn stored_mission(&mut self, name: &Arc<str>) -> MissionIndex {
        self.missions.names.spelled(name).copied().unwrap_or_else(|| {
            self.missions.index(name);
            self.added.missions.push(Mission { name: name.clone(), rule: None })
        })
    }
}
