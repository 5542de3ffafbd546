//! Who is in which mission, and under what rule. Nothing else decides that.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::Fill;
use postern_wire::Time;

use super::fills::Bar;
use super::holds::Dropout;
use super::*;
use crate::state::operators::{Issue, UNKNOWN_OPERATOR};

/// The rules and memberships as they are, or as a request would leave them.
pub(crate) struct Outlook {
    /// Those on record. Each list is sorted by mission.
    memberships: BTreeMap<DeviceIndex, Vec<Membership>>,
    /// They join a mission that is yet to be made.
    arriving: BTreeSet<DeviceIndex>,
    /// They have left their last mission, and join another in a later part.
    halfway: BTreeSet<DeviceIndex>,
    /// Also the leavings of those who were no members.
    pub(super) leavings: BTreeSet<(DeviceIndex, MissionIndex)>,
    pub(super) rules: BTreeMap<MissionIndex, Rule>,
    pub(super) unmade: super::unmade::Unmade,
    pub(super) fills: BTreeMap<MissionIndex, Fill>,
    zones: BTreeMap<DeviceIndex, Arc<str>>,
    /// The request says anew why filled missions are to take these in. See [`Bar::UntilReadmitted`].
    readmitted: BTreeSet<DeviceIndex>,
    /// Whether the rules say anew who may talk, and do not only change their ends or terms.
    pub(super) sets_talk: bool,
    /// See [`Rearrangement::anew`].
    pub(super) anew: BTreeSet<MissionIndex>,
    /// Whether each is a leaver.
    pub(super) leavers: BTreeMap<DeviceIndex, bool>,
    pub(super) relisted: BTreeSet<GrantIndex>,
    /// Whether each is suspended.
    suspensions: BTreeMap<Footing, bool>,
    acts: BTreeMap<ActId, bool>,
    /// This and the next two are as in the [`Rearrangement`].
    pub(super) bases: BTreeMap<(DeviceIndex, MissionIndex), Basis>,
    pub(super) undecided: BTreeSet<DeviceIndex>,
    is_roster: bool,
    /// Whether relays will be told of all that the request does to filled missions.
    follows_fills: bool,
    /// As in the [`Rearrangement`]. No fill then takes back anyone who has left.
    ignores_fills: bool,
}

impl Outlook {
    pub(crate) const PRESENT: &Self = &Self::unchanged();

    const fn unchanged() -> Self {
        Self {
            memberships: BTreeMap::new(),
            arriving: BTreeSet::new(),
            halfway: BTreeSet::new(),
            leavings: BTreeSet::new(),
            rules: BTreeMap::new(),
            unmade: super::unmade::Unmade::NONE,
            fills: BTreeMap::new(),
            zones: BTreeMap::new(),
            readmitted: BTreeSet::new(),
            sets_talk: false,
            anew: BTreeSet::new(),
            leavers: BTreeMap::new(),
            relisted: BTreeSet::new(),
            suspensions: BTreeMap::new(),
            acts: BTreeMap::new(),
            bases: BTreeMap::new(),
            undecided: BTreeSet::new(),
            is_roster: false,
            follows_fills: false,
            ignores_fills: false,
        }
    }

    pub(super) fn with_fill(fill: Option<(MissionIndex, Fill)>) -> Self {
        Self { fills: fill.into_iter().collect(), ..Self::unchanged() }
    }

    /// After all of the change but its moves, which are for [`Self::enter`].
    ///
    /// It leaves out who makes the change.
    pub(crate) fn after(directory: &Directory, change: &Rearrangement) -> Self {
        let (missions, devices) = (directory.missions(), directory.devices());
        let rules = change.rules.iter().filter_map(|(name, rule)| Some((missions.by_name(name)?, *rule)));
        let rules: BTreeMap<_, _> = rules.collect();
        let mut suspensions = BTreeMap::from_iter(change.suspensions.iter().copied());
        // What an operator sets anew no longer rests on the key that is in doubt.
        let sets_talk = !change.keeps_talk;
        suspensions
            .extend(rules.keys().filter(|_| sets_talk).map(|mission| (Footing::Rule(*mission), false)));
        let mut this = Self {
            fills: rules.keys().filter_map(|it| Some((*it, change.fill_of(&missions[*it].name)?))).collect(),
            rules,
            unmade: super::unmade::Unmade::among(directory, &change.rules),
            sets_talk,
            anew: change.anew.iter().filter_map(|name| missions.by_name(name)).collect(),
            leavers: change.leavers.iter().map(|leaver| (devices.holder(*leaver), true)).collect(),
            relisted: change.relisted.iter().copied().collect(),
            suspensions,
            acts: change.filling.acts.clone(),
            bases: change.bases.clone(),
            undecided: change.undecided.clone(),
            is_roster: change.filling.is_roster,
            follows_fills: !change.ignores_fills,
            ignores_fills: change.ignores_fills,
            ..Self::unchanged()
        };
        for (device, zone) in &change.filling.zones {
            this.take_zone(devices.holder(*device), zone);
        }
        this
    }

    fn take_zone(&mut self, device: DeviceIndex, zone: &Arc<str>) {
        self.zones.insert(device, zone.clone());
        self.readmitted.extend((self.is_roster || !zone.is_empty()).then_some(device));
    }

    /// Takes the moves of one device.
    pub(crate) fn enter(&mut self, directory: &Directory, moves: &[Move]) {
        let Some(device) = moves.first().map(|it| directory.devices().holder(it.device)) else { return };
        let (missions, mut left) = (directory.missions(), Vec::new());
        let own = self.memberships.entry(device).or_insert_with(|| missions.memberships(device).to_vec());
        let mut is_arriving = false;
        for Move { mission, part, .. } in moves {
            if *part != Part::Outsider {
                self.leavers.entry(device).or_insert(false);
                self.readmitted.extend(directory.leavings().has_no_membership(device).then_some(device));
            }
            let Some(mission) = missions.by_name(mission) else {
                is_arriving |= *part != Part::Outsider;
                self.unmade.enter(device, mission, *part);
                continue;
            };
            part.enter(own, mission, Issue { by: UNKNOWN_OPERATOR, at: Time(0) });
            let footing = Footing::Membership(device, mission);
            if *part == Part::Outsider {
                left.push(mission);
            } else if directory.leavings().is_suspended(footing) {
                self.suspensions.entry(footing).or_insert(false);
            }
        }
        own.sort_unstable_by_key(|it| it.mission);
        let is_halfway = own.is_empty() && self.undecided.contains(&directory.devices()[device].line);
        self.halfway.extend((is_halfway && self.follows_fills).then_some(device));
        self.arriving.extend((is_arriving && self.follows_fills).then_some(device));
        for mission in left {
            // A roster only stops listing it there, and the mission may have reasons of its own to keep it.
            if self.is_roster && self.takes_in(directory, device, mission) {
                self.suspensions.insert(Footing::Membership(device, mission), false);
            } else {
                self.leavings.insert((device, mission));
            }
        }
    }

    /// Those that begin or end.
    pub(super) fn suspensions(&self, directory: &Directory) -> impl Iterator<Item = (Footing, bool)> {
        let all = self.suspensions.iter().map(|(footing, is_suspended)| (*footing, *is_suspended));
        all.filter(|(footing, is_suspended)| directory.leavings().is_suspended(*footing) != *is_suspended)
    }

    pub(super) fn is_leaver(&self, directory: &Directory, device: DeviceIndex) -> bool {
        let changed = self.leavers.get(&directory.devices().holder(device)).copied();
        changed.unwrap_or_else(|| directory.leavings().is_leaver(device))
    }

    pub(super) fn is_suspended(&self, directory: &Directory, footing: Footing) -> bool {
        self.suspensions.get(&footing).copied().unwrap_or_else(|| directory.leavings().is_suspended(footing))
    }

    /// Whether it is suspended, or is a membership that follows from what is suspended.
    pub(crate) fn is_in_doubt(&self, directory: &Directory, footing: Footing) -> bool {
        match footing {
            _ if self.is_suspended(directory, footing) => true,
            Footing::Rule(_) => false,
            Footing::Membership(_, mission) if *self.fill(directory, mission) == Fill::Named => false,
            Footing::Membership(device, mission) if self.follows_fills => {
                self.rests_on_suspension(directory, device, mission)
            }
            Footing::Membership(device, mission) => {
                directory.leavings().dropout(device, directory.missions().tag(mission))
                    == Some(Dropout::Suspended)
            }
        }
    }

    fn rests_on_suspension(&self, directory: &Directory, device: DeviceIndex, mission: MissionIndex) -> bool {
        self.record(directory, device, mission).is_none()
            && (self.is_suspended(directory, Footing::Rule(mission))
                || self.has_only_suspended_missions(directory, device)
                || self
                    .acts_that_admit(directory, device, mission)
                    .any(|it| self.is_act_suspended(directory, it)))
    }

    /// While it is between missions, those that it has left count.
    fn has_only_suspended_missions(&self, directory: &Directory, device: DeviceIndex) -> bool {
        let own = self.records(directory, device);
        if self.arriving.contains(&device) {
            return false;
        } else if !own.is_empty() {
            return own
                .iter()
                .all(|it| self.is_suspended(directory, Footing::Membership(device, it.mission)));
        }
        let bases = if self.memberships.contains_key(&device) {
            let left = self.leavings.range((device, MissionIndex::MIN)..=(device, MissionIndex::MAX));
            Vec::from_iter(left.filter_map(|it| self.bases.get(it).copied()))
        } else {
            Vec::from_iter(directory.leavings().bases(device).map(|(_, basis)| basis))
        };
        let is_suspended = |basis: &Basis| match *basis {
            Basis::Unnoted => false,
            Basis::Act(act) => self.is_act_suspended(directory, act),
            Basis::Nothing => true,
        };
        !bases.is_empty() && bases.iter().all(is_suspended)
    }

    /// The earlier acts without which the fill would not take the device in.
    fn acts_that_admit(
        &self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionIndex,
    ) -> impl Iterator<Item = Act> {
        let is_by_zone = matches!(self.fill(directory, mission), Fill::Zone(_))
            && self.zones.get(&device).is_none_or(|it| {
                *it == directory.devices()[device].zone && !directory.has_untraced_zone(device)
            });
        let rezoning = is_by_zone.then(|| directory.rezoning(device)).flatten();
        rezoning.into_iter().chain(directory.lifting(device, mission))
    }

    fn is_act_suspended(&self, directory: &Directory, act: Act) -> bool {
        let changed = (!self.acts.is_empty()).then(|| self.acts.get(&act.id())).flatten();
        changed.copied().unwrap_or_else(|| directory.holds().acts.is_suspended(act))
    }

    pub(super) fn rule<'a>(&'a self, directory: &'a Directory, mission: MissionIndex) -> Option<&'a Rule> {
        self.rules.get(&mission).or(directory.missions()[mission].rule.as_ref())
    }

    /// Of a phone that holds its name, like all that follow.
    pub(super) fn membership(
        &self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionIndex,
    ) -> Option<Membership> {
        self.record(directory, device, mission).or_else(|| {
            let rule = self.rule(directory, mission).filter(|_| self.takes_in(directory, device, mission))?;
            Some(Membership { mission, leads: false, issue: rule.issue })
        })
    }

    pub(super) fn record(
        &self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionIndex,
    ) -> Option<Membership> {
        match self.memberships.get(&device) {
            Some(own) => own.binary_search_by_key(&mission, |it| it.mission).ok().map(|at| own[at]),
            None => directory.missions().membership(device, mission).copied(),
        }
    }

    /// Whether the device goes from the mission's record, and stays by its fill.
    pub(super) fn ends_record(
        &self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionIndex,
    ) -> bool {
        directory.missions().membership(device, mission).is_some()
            && self.record(directory, device, mission).is_none()
            && !self.leavings.contains(&(device, mission))
    }

    pub(super) fn records<'a>(&'a self, directory: &'a Directory, device: DeviceIndex) -> &'a [Membership] {
        self.memberships.get(&device).map_or(directory.missions().memberships(device), Vec::as_slice)
    }

    pub(super) fn is_in_any_mission(&self, directory: &Directory, device: DeviceIndex) -> bool {
        match self.memberships.get(&device) {
            Some(own) => !own.is_empty() || self.arriving.contains(&device) || self.halfway.contains(&device),
            None if self.follows_fills && self.leavers.get(&device) == Some(&true) => false,
            None => !directory.leavings().is_in_no_mission(device),
        }
    }

    /// Whether the mission has the device even without a membership on record.
    fn takes_in(&self, directory: &Directory, device: DeviceIndex, mission: MissionIndex) -> bool {
        let zone = self.zones.get(&device).unwrap_or(&directory.devices()[device].zone);
        self.fill(directory, mission).covers(zone)
            && self.is_in_any_mission(directory, device)
            && !self.leavings.contains(&(device, mission))
            && directory.leavings().bar(device, directory.missions().tag(mission)).is_none_or(|bar| {
                bar == Bar::UntilReadmitted
                    && !self.ignores_fills
                    && (self.readmitted.contains(&device) || self.fills.contains_key(&mission))
            })
    }

    fn fill<'a>(&'a self, directory: &'a Directory, mission: MissionIndex) -> &'a Fill {
        self.fills.get(&mission).unwrap_or_else(|| directory.missions().fill(mission))
    }
}
