//! What a change does to those whom filled missions take in by themselves.
//!
//! Only a leaving stops an order for sure, since a relay may have any older edition of a grant. So whoever is in such
//! a mission before a change and out after it is named in that change's revocation, and so is her return.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::pb;
use postern_wire::pb::{LeavingKind, MeasureKind};
use serde::{Deserialize, Serialize};

use super::holds::Dropout;
use super::*;
use crate::state::grounds::Grounds;
use crate::state::measures::measure;

/// What a [`Rearrangement`] says for the sake of filled missions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Filling {
    /// Devices' zones, which may be the ones that they have.
    pub zones: Vec<(DeviceIndex, Arc<str>)>,
    /// The leavings that are exceptions, or for a leaver, reservations. With no move, it confirms a standing leaving.
    pub by_name: Vec<(DeviceIndex, Arc<str>)>,
    /// Those of the rules' missions that stop filling themselves.
    pub unfilled: Vec<Arc<str>>,
    /// A move out of a filled mission then only ends the membership on record.
    pub is_roster: bool,
    /// Missions that an earlier release has filled, which named nobody who dropped out.
    pub inherited: Vec<MissionIndex>,
    /// Each with whether it is to be suspended or resumed.
    pub acts: BTreeMap<ActId, bool>,
    /// Any other membership that a move makes or changes rests on that move alone.
    pub grounds: BTreeMap<(DeviceIndex, Arc<str>), Grounds>,
    /// Undecided edges that the whole change reopens, though a restore has brought their holds back. Only the part that
    /// permits one can do that, so it does not leave it to a later one.
    pub reopening: BTreeSet<GrantIndex>,
}

/// In the order in which relays must hear of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Returns,
    IsResumed,
    IsSuspended,
    DropsOut,
}

#[derive(Default)]
pub(super) struct Dropouts {
    turns: BTreeMap<(Turn, MissionIndex), Vec<DeviceIndex>>,
    /// Leads' grants to these must come to name other missions.
    pub relabelled: BTreeSet<DeviceIndex>,
    unseen: Vec<(DeviceIndex, MissionIndex)>,
    inherited: Vec<MissionIndex>,
}

impl Dropouts {
    pub(super) fn begin(directory: &Directory, change: &Rearrangement, after: &Outlook) -> Self {
        let refilled = after.fills.keys().chain(&change.filling.inherited).copied();
        let missions = BTreeSet::from_iter(directory.missions().filled().chain(refilled));
        let mut this = Self { inherited: change.filling.inherited.clone(), ..Self::default() };
        if change.ignores_fills || missions.is_empty() {
            return this;
        }
        let named = BTreeSet::from_iter(change.regrouped().map(|it| directory.devices().holder(it)));
        for mission in missions {
            let rule = Footing::Rule(mission);
            let concerns_all = after.fills.contains_key(&mission)
                || this.inherited.contains(&mission)
                || !change.filling.acts.is_empty()
                || after.is_suspended(directory, rule) != directory.leavings().is_suspended(rule);
            match concerns_all {
                true => this.unseen.extend(directory.devices().name_holders().map(|it| (it, mission))),
                false => this.unseen.extend(named.iter().map(|it| (*it, mission))),
            }
        }
        this
    }

    /// Looks at so many memberships, and returns whether none is left. `after` must have all the moves.
    pub(super) fn advance(&mut self, directory: &Directory, after: &Outlook, most: usize) -> bool {
        for (device, mission) in self.unseen.split_off(self.unseen.len().saturating_sub(most)) {
            // Else its own move tells relays.
            if after.record(directory, device, mission).is_none()
                && !after.leavings.contains(&(device, mission))
            {
                self.look_at(directory, after, device, mission);
            }
        }
        self.unseen.is_empty()
    }

    fn look_at(
        &mut self,
        directory: &Directory,
        after: &Outlook,
        device: DeviceIndex,
        mission: MissionIndex,
    ) {
        let (leavings, tag) = (directory.leavings(), directory.missions().tag(mission));
        let [was_in, is_in] =
            [Outlook::PRESENT, after].map(|it| it.membership(directory, device, mission).is_some());
        let (footing, is_barred) =
            (Footing::Membership(device, mission), leavings.bar(device, tag).is_some());
        let was_suspended = leavings.dropout(device, tag) == Some(Dropout::Suspended);
        let is_in_doubt = is_in && after.is_in_doubt(directory, footing);
        let loses_suspended_record =
            leavings.is_suspended(footing) && after.ends_record(directory, device, mission);
        let may_have_been_in = || {
            self.inherited.contains(&mission) && !is_barred && directory.may_have_had_orders(device, mission)
        };
        let turns = [
            (Turn::Returns, is_in && is_barred),
            (Turn::IsResumed, (is_in && was_suspended && !is_in_doubt) || loses_suspended_record),
            (Turn::IsSuspended, is_in_doubt && !was_suspended && !after.is_suspended(directory, footing)),
            (Turn::DropsOut, !is_in && (was_in || may_have_been_in())),
        ];
        for (turn, _) in turns.into_iter().filter(|(_, is_due)| *is_due) {
            self.turns.entry((turn, mission)).or_default().push(device);
        }
        // A new fill has all its leads' grants issued again, at a steady pace.
        let keeps_fill = after.fills.get(&mission).is_none_or(|it| it == directory.missions().fill(mission));
        let was_in_doubt = was_suspended || leavings.is_suspended(Footing::Rule(mission));
        self.relabelled
            .extend((keeps_fill && (was_in != is_in || (is_in && was_in_doubt))).then_some(device));
    }

    pub(super) fn dropped(&self) -> impl Iterator<Item = DeviceIndex> {
        self.turns.iter().filter(|((turn, _), _)| *turn == Turn::DropsOut).flat_map(|(_, all)| all).copied()
    }

    pub(super) fn len(&self) -> usize {
        self.turns.values().map(Vec::len).sum()
    }

    pub(super) fn measures(&self, directory: &Directory) -> impl Iterator<Item = pb::Measure> {
        self.turns.iter().map(|(&(turn, mission), devices)| {
            let kind = match turn {
                Turn::Returns | Turn::IsResumed => MeasureKind::ReturnToMission,
                Turn::IsSuspended | Turn::DropsOut => MeasureKind::LeaveMission,
            };
            let phones = BTreeSet::from_iter(devices.iter().flat_map(|it| directory.leavings().phones(*it)));
            pb::Measure {
                mission: directory.missions().tag(mission).to_bytes(),
                is_suspension: matches!(turn, Turn::IsResumed | Turn::IsSuspended),
                leaving: LeavingKind::ByFill.into(),
                ..measure(kind, phones.into_iter().map(|phone| phone.0))
            }
        })
    }
}
