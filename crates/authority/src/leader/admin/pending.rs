//! What is logged and not yet committed. The state has it already, but no answer may show it as done: a relay may still deliver.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{DeviceState, GrantState};
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, MissionTag, Time, pb};

use super::session::call::Call;
use crate::state::{
    Device, DeviceIndex, Grant, MissionIndex, Part, RULE, Restriction, State, commit_card_id, subjects,
};

/// A few milliseconds. Further edges are not searched, and are taken to concern every mission and every lapsed grant.
const LOOK_UPS_MAX: usize = 16_384;

/// What was committed before a restore has stayed in force, though this log has yet to commit it.
pub(crate) fn is_pending(state: &State, number: u64) -> bool {
    let uncommitted = state.revocations.get(number).filter(|_| number > state.revocations.committed());
    uncommitted.is_some_and(|it| state.directory.keyless_card(commit_card_id(it.request)).is_none())
}

pub(crate) fn is_in_force(state: &State, number: u64) -> bool {
    number != 0 && !is_pending(state, number)
}

pub(crate) fn device_state(state: &State, device: &Device, now: Time) -> DeviceState {
    let Restriction { revoked, suspended } = device.restriction;
    match device.keys {
        _ if is_in_force(state, revoked) => DeviceState::Revoked,
        _ if is_pending(state, revoked) => DeviceState::RevocationPending,
        _ if is_in_force(state, suspended) => DeviceState::Suspended,
        _ if is_pending(state, suspended) => DeviceState::SuspensionPending,
        Some(_) => DeviceState::Active,
        None if now < device.invite_expiry => DeviceState::Invited,
        None => DeviceState::InviteExpired,
    }
}

/// The last pending number of each thing whose own record has none.
#[derive(Clone, Default)]
pub(crate) struct Pending {
    /// The last committed number and the latest, when this was worked out.
    span: (u64, u64),
    /// By the name's line. Leavings, and suspensions.
    memberships: BTreeMap<(DeviceIndex, MissionIndex), u64>,
    /// The same, by mission.
    members: BTreeMap<MissionIndex, Vec<DeviceIndex>>,
    suspended_rules: BTreeSet<MissionIndex>,
    missions: BTreeMap<MissionIndex, u64>,
    shortened: BTreeMap<GrantId, u64>,
    look_ups: usize,
    unsearched: Option<u64>,
}

impl Pending {
    pub(crate) fn of(state: &State) -> Self {
        let revocations = &state.revocations;
        let mut this = Self { span: (revocations.committed(), revocations.latest()), ..Self::default() };
        for (number, revocation) in
            (revocations.committed() + 1..).map_while(|it| Some((it, revocations.get(it)?)))
        {
            if !is_pending(state, number) {
                continue;
            }
            for measure in revocation.measures() {
                match measure.kind() {
                    MeasureKind::LeaveMission => this.add_leavings(state, &measure, number),
                    MeasureKind::HoldGrant
                    | MeasureKind::LimitGrant
                    | MeasureKind::RevokeGrant
                    | MeasureKind::SuspendGrant => this.add_ends(state, &measure, number),
                    _ => {}
                }
            }
        }
        this
    }

    /// For the rows of a streamed list, between which more may be logged.
    pub(crate) fn following<M, T>(self, describe: impl Fn(&State, &Self, M) -> T) -> impl Fn(&Call, M) -> T {
        let this = RefCell::new(self);
        move |call, row| {
            let (state, mut this) = (call.state(), this.borrow_mut());
            if this.span != (state.revocations.committed(), state.revocations.latest()) {
                *this = Self::of(state);
            }
            describe(state, &this, row)
        }
    }

    fn add_leavings(&mut self, state: &State, measure: &pb::Measure, number: u64) {
        let (devices, tag) = (state.directory.devices(), MissionTag::parse(&measure.mission).ok());
        let Some(mission) = tag.and_then(|it| state.directory.missions().by_tag(it)) else { return };
        self.missions.insert(mission, number);
        for id in subjects(measure).map(DeviceId) {
            if id == RULE {
                self.suspended_rules.insert(mission);
            } else if let Some(line) = devices.by_id(id).map(|it| devices[it].line)
                && self.memberships.insert((line, mission), number).is_none()
            {
                self.members.entry(mission).or_default().push(line);
            }
        }
    }

    fn add_ends(&mut self, state: &State, measure: &pb::Measure, number: u64) {
        self.look_ups += subjects(measure).len();
        if self.look_ups > LOOK_UPS_MAX {
            return self.unsearched = Some(number);
        }
        let (directory, grants) = (&state.directory, state.directory.grants());
        for grant in subjects(measure).filter_map(|id| grants.by_id(GrantId(id))).map(|it| &grants[it]) {
            let of_sender = directory.memberships(grant.sender).map(|it| it.mission);
            let shared = of_sender.filter(|it| directory.part(grant.recipient, *it) != Part::Outsider);
            self.missions.extend(shared.map(|it| (it, number)));
            self.shortened.extend((measure.kind() == MeasureKind::LimitGrant).then_some((grant.id, number)));
        }
    }

    pub(crate) fn memberships_of(&self, device: &Device) -> impl Iterator<Item = (MissionIndex, u64)> {
        let own = self.memberships.range((device.line, 0)..=(device.line, MissionIndex::MAX));
        own.map(|((_, mission), number)| (*mission, *number))
    }

    /// Those who are out of the mission by the log alone.
    pub(crate) fn leavers(&self, state: &State, mission: MissionIndex) -> impl Iterator<Item = DeviceIndex> {
        let named = self.members.get(&mission).into_iter().flatten();
        let holders = named.map(|line| state.directory.devices().holder(*line));
        holders.filter(move |it| state.directory.part(*it, mission) == Part::Outsider)
    }

    pub(crate) fn suspends_rule(&self, mission: MissionIndex) -> bool {
        self.suspended_rules.contains(&mission)
    }

    pub(crate) fn on_mission(&self, mission: MissionIndex) -> Option<u64> {
        self.missions.get(&mission).copied().max(self.unsearched)
    }

    /// On any phone that the name has had.
    pub(crate) fn on_phones(state: &State, device: DeviceIndex) -> Option<u64> {
        let devices = state.directory.devices();
        let restrictions = devices.phones_of_name(device).map(|it| devices[it].restriction);
        let open = restrictions.filter(|it| !is_in_force(state, it.revoked));
        open.map(|it| it.revoked.max(it.suspended)).max().filter(|it| is_pending(state, *it))
    }

    pub(crate) fn on_name(&self, state: &State, device: DeviceIndex) -> Option<u64> {
        let memberships = self.memberships_of(&state.directory.devices()[device]);
        memberships.map(|(_, number)| number).max().max(Self::on_phones(state, device))
    }

    /// On the grant itself, and not on its ends.
    pub(crate) fn on_grant(&self, state: &State, grant: &Grant) -> Option<u64> {
        let held = state.directory.holds().on(grant.id).map_or(0, |it| it.number);
        let last = held.max(grant.restriction.revoked).max(grant.restriction.suspended);
        is_pending(state, last).then_some(last).max(self.shortened.get(&grant.id).copied())
    }

    pub(crate) fn grant_state(&self, state: &State, grant: &Grant, now: Time) -> GrantState {
        let (edges, own) = (state.directory.edges(), grant.restriction);
        let all = edges.restrictions(grant);
        let judge = |numbers: &[u64], in_force, pending| {
            if numbers.iter().any(|it| is_in_force(state, *it)) { in_force } else { pending }
        };
        let suspended =
            |numbers: &[u64]| judge(numbers, GrantState::Suspended, GrantState::SuspensionPending);
        let ended = |number| judge(&[number], GrantState::Ended, GrantState::EndPending);
        let hold = || state.directory.holds().on(grant.id).filter(|_| edges.is_held(grant));
        if own.is_suspended() && edges.is_holding(grant) {
            suspended(&[own.suspended])
        } else if let Some(number) = edges.ended_by(grant).filter(|_| !own.is_revoked()) {
            ended(number)
        } else if all.into_iter().any(Restriction::is_revoked) {
            judge(&all.map(|it| it.revoked), GrantState::Revoked, GrantState::RevocationPending)
        } else if let Some(hold) = hold().filter(|_| !own.is_suspended()) {
            ended(hold.number)
        } else if all.into_iter().any(Restriction::is_suspended) {
            suspended(&all.map(|it| it.suspended))
        } else if now < grant.not_after {
            GrantState::Active
        } else if self.unsearched.is_some() || self.shortened.contains_key(&grant.id) {
            GrantState::EndPending
        } else {
            GrantState::Lapsed
        }
    }
}
