//! What has been closed without cause: the grants that are held, and the missions that phones have left.
//!
//! It follows from the list of revocations alone, as the gate's own sets do. So it is not stored, and any restore
//! that brings the list back brings this back too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use postern_wire::pb::{LeavingKind, MeasureKind};
use postern_wire::{DeviceId, GrantId, IdMap, MissionTag, Time, pb};

use super::acts::{Act, Acts};
use super::halfway::Basis;
use super::limits::{Limit, Limits};
use super::suspensions::Suspensions;
use crate::state::measures::subjects;

/// Stands for the organization as a whole. A *leaver* is a name that has left this: a roster no longer lists it.
/// No order has this tag, so relays make nothing of it.
pub(crate) const ROSTER: MissionTag = MissionTag([0; 8]);
/// Stands for a mission's rule where a measure suspends that.
pub(crate) const RULE: DeviceId = DeviceId([0; 16]);

#[derive(Debug, Clone, Copy)]
pub(crate) struct Hold {
    /// The revocation that began it, and when.
    pub number: u64,
    pub since: Time,
    /// A sync of grants has left the edge out. It takes a rule, or an operator who lists it again, to reopen it.
    pub is_withdrawal: bool,
    /// What permitted the edge has run out. No operator has closed it.
    pub has_run_out: bool,
    /// A restore has brought it back from a relay, perhaps without the cards that say why it was made.
    pub is_recovered: bool,
    /// An operator has let through what reached a relay before this time.
    pub released_before: Option<Time>,
    /// It is in a later part of a change to a hub, and has the date of the first.
    is_late_part: bool,
}

impl Hold {
    /// Whether the change that made the hold came after the revocation with that number and date.
    pub(super) fn is_later_than(&self, number: u64, at: Time) -> bool {
        self.number > number && !(self.is_late_part && self.since <= at)
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Leaving {
    /// Its revocation, and when that was.
    pub number: u64,
    pub since: Time,
    pub has_led: Option<bool>,
    pub is_half_of_move: bool,
    pub basis: Basis,
    /// This and the next are as in [`LeavingKind`].
    pub is_exception: bool,
    pub is_reservation: bool,
    /// An operator has since taken the name out once more, so it has no part to come back to.
    pub is_confirmed: bool,
    /// The membership was suspended until then.
    pub ends_suspension: bool,
}

/// What relays were last told of a phone that a filled mission had taken in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Dropout {
    Out,
    Suspended,
}

#[derive(Default)]
pub(crate) struct Holds {
    pub limits: Limits,
    pub causes: Suspensions,
    pub acts: Acts,
    /// The last revocation that resumed a membership or a rule, or 0.
    pub(super) last_resumption: u64,
    grants: IdMap<GrantId, Hold>,
    left_to_rules: BTreeMap<GrantId, u64>,
    leavings: BTreeMap<(DeviceId, MissionTag), Leaving>,
    /// When each phone last left or returned.
    pub(super) last_moves: BTreeMap<DeviceId, Time>,
    /// Those of the leavings that only suspend a membership or a rule, which a key in doubt has made.
    pub(super) suspensions: BTreeSet<(DeviceId, MissionTag)>,
    /// Kept apart from the leavings, since they say nothing of a device's own missions or its explicit grants. Each
    /// has its revocation's number and date.
    pub(super) dropouts: BTreeMap<(DeviceId, MissionTag), (Dropout, (u64, Time))>,
    /// When each last returned to the roster with a reservation from before release 0.6.0.
    pub(super) reinstated: BTreeMap<(DeviceId, MissionTag), Time>,
    /// The missions that each phone has returned to since it last left any.
    returns: BTreeSet<(DeviceId, MissionTag)>,
    /// The number by which anything but a sync has first revoked each phone. A sync's revocation bears a cause.
    revoked_outright: BTreeMap<DeviceId, u64>,
}

impl Holds {
    pub(crate) fn on(&self, grant: GrantId) -> Option<Hold> {
        self.grants.get(&grant).copied()
    }

    /// In an order that differs between nodes.
    pub(super) fn released(&self) -> impl Iterator<Item = GrantId> {
        self.grants.iter().filter(|(_, hold)| hold.released_before.is_some()).map(|(grant, _)| *grant)
    }

    pub(crate) fn revoked_outright_by(&self, phone: DeviceId) -> Option<u64> {
        self.revoked_outright.get(&phone).copied()
    }

    pub(super) fn returns_of(&self, phone: DeviceId) -> impl Iterator<Item = MissionTag> {
        self.returns.range(all_of(phone)).map(|(_, mission)| *mission)
    }

    pub(crate) fn is_withdrawn(&self, grant: GrantId) -> bool {
        self.on(grant).is_some_and(|hold| hold.is_withdrawal)
    }

    pub(crate) fn is_recovered(&self, grant: GrantId) -> bool {
        self.on(grant).is_some_and(|hold| hold.is_recovered)
    }

    /// The last revocation by which a rule reopened the withdrawn grant, which ended its explicit term, or 0.
    pub(crate) fn left_to_rules_by(&self, grant: GrantId) -> u64 {
        self.left_to_rules.get(&grant).copied().unwrap_or(0)
    }

    /// Unless the phone has returned.
    pub(super) fn leaving(&self, phone: DeviceId, mission: MissionTag) -> Option<Leaving> {
        self.leavings.get(&(phone, mission)).copied()
    }

    pub(crate) fn leavings_of(&self, phone: DeviceId) -> impl Iterator<Item = (MissionTag, Leaving)> {
        let own = self.leavings.range(all_of(phone));
        own.map(|((_, mission), leaving)| (*mission, *leaving))
    }

    pub(super) fn is_suspended(
        &self,
        mut phones: impl Iterator<Item = DeviceId>,
        mission: MissionTag,
    ) -> bool {
        !self.suspensions.is_empty() && phones.any(|phone| self.suspensions.contains(&(phone, mission)))
    }

    /// Without the suspensions.
    pub(super) fn leavings(&self) -> impl Iterator<Item = (DeviceId, MissionTag)> {
        self.leavings.keys().copied().filter(|it| !self.suspensions.contains(it))
    }

    /// For each measure of each revocation, in order.
    pub(super) fn take(&mut self, measure: &pb::Measure, number: u64, act: Act, is_recovered: bool) {
        let at = act.at;
        let grants = subjects(measure).map(GrantId);
        let mission = MissionTag::parse(&measure.mission).ok();
        let memberships = subjects(measure).filter_map(|phone| Some((DeviceId(phone), mission?)));
        if measure.kind() == MeasureKind::ReturnToMission && measure.is_suspension {
            self.last_resumption = number;
        }
        if measure.kind() == MeasureKind::RevokeDevice && measure.cause.is_empty() {
            subjects(measure).for_each(|it| _ = self.revoked_outright.entry(DeviceId(it)).or_insert(number));
        }
        match measure.kind() {
            _ if measure.leaving() == LeavingKind::OfActs => self.acts.take(measure),
            MeasureKind::HoldGrant => {
                let new = Hold {
                    number,
                    since: at,
                    is_withdrawal: false,
                    has_run_out: measure.has_run_out,
                    is_recovered,
                    released_before: None,
                    is_late_part: measure.is_late_part,
                };
                for grant in grants {
                    let hold = self.grants.entry(grant).or_insert(new);
                    hold.is_withdrawal |= measure.is_withdrawal;
                    hold.is_recovered |= is_recovered;
                    hold.released_before = None;
                }
            }
            MeasureKind::ReopenGrant => {
                for grant in grants {
                    self.grants.remove(&grant);
                    self.left_to_rules.extend(measure.is_withdrawal.then_some((grant, number)));
                }
            }
            kind @ (MeasureKind::ReleaseHeld | MeasureKind::WithdrawHeldRelease) => {
                let before = Some(Time(measure.before));
                for grant in grants {
                    let release = |hold: &mut Hold| {
                        hold.released_before = match kind == MeasureKind::WithdrawHeldRelease {
                            true => hold.released_before.min(before).filter(|it| *it > Time(0)),
                            false => hold.released_before.max(before),
                        }
                    };
                    self.grants.entry(grant).and_modify(release);
                }
            }
            // The name's leaving keeps its number and its time.
            MeasureKind::LeaveMission if measure.is_inherited => self.suspensions.extend(memberships),
            MeasureKind::LeaveMission => {
                memberships.for_each(|it| self.take_leaving(it, measure, number, at))
            }
            MeasureKind::ReturnToMission => memberships.for_each(|it| self.take_return(it, measure, act)),
            MeasureKind::LimitGrant => {
                let limit = Limit { end: Time(measure.before), number, since: at, is_recovered };
                let is_released =
                    |grant| self.grants.get(&grant).is_some_and(|it| it.released_before.is_some());
                self.limits.take(measure, limit, is_released)
            }
            MeasureKind::SuspendDevice
            | MeasureKind::SuspendGrant
            | MeasureKind::ResumeDevice
            | MeasureKind::ResumeGrant => self.causes.take(measure, number),
            _ => {}
        }
    }

    fn take_leaving(
        &mut self,
        membership: (DeviceId, MissionTag),
        measure: &pb::Measure,
        number: u64,
        at: Time,
    ) {
        if !measure.is_suspension
            && matches!(measure.leaving(), LeavingKind::Exception | LeavingKind::Confirmation)
        {
            self.acts.liftings.remove(&membership);
        }
        self.returns.remove(&membership);
        match measure.leaving() {
            LeavingKind::Confirmation => {
                self.leavings.entry(membership).and_modify(|it| {
                    (it.is_exception, it.is_reservation, it.is_confirmed) = (true, false, true)
                });
            }
            LeavingKind::ByFill => {
                if self.suspensions.remove(&membership) {
                    self.leavings.remove(&membership);
                }
                let dropout = if measure.is_suspension { Dropout::Suspended } else { Dropout::Out };
                self.dropouts.insert(membership, (dropout, (number, at)));
            }
            kind => {
                let is_exception = kind == LeavingKind::Exception;
                // Earlier releases said it only by leaving the roster in the same revocation.
                let is_with_roster = self.leaving(membership.0, ROSTER).is_some_and(|it| it.number == number);
                let leaving = Leaving {
                    number,
                    since: at,
                    has_led: measure.were_leads,
                    is_half_of_move: measure.is_half_of_move,
                    basis: Basis::decode(&measure.cause),
                    is_exception,
                    is_confirmed: is_exception
                        && self.leavings.contains_key(&membership)
                        && !self.suspensions.contains(&membership),
                    ends_suspension: self.suspensions.contains(&membership),
                    is_reservation: kind == LeavingKind::Reservation || (is_exception && is_with_roster),
                };
                if membership.1 != ROSTER {
                    self.returns.extract_if(all_of(membership.0), |_| true).for_each(drop);
                }
                self.last_moves.insert(membership.0, at);
                self.leavings.insert(membership, leaving);
                self.dropouts.remove(&membership);
                self.suspensions.remove(&membership);
                self.suspensions.extend(measure.is_suspension.then_some(membership));
            }
        }
    }

    fn take_return(
        &mut self,
        membership @ (phone, mission): (DeviceId, MissionTag),
        measure: &pb::Measure,
        act: Act,
    ) {
        let leaving = self.leavings.remove(&membership);
        if leaving.is_some() && mission != ROSTER && !measure.is_suspension {
            self.returns.insert(membership);
        }
        if leaving.is_some() || measure.leaving() != LeavingKind::ByFill {
            self.last_moves.insert(phone, act.at);
        }
        if !self.suspensions.remove(&membership) && leaving.is_some_and(|it| it.is_exception) {
            self.acts.liftings.insert(membership, act);
        }
        self.dropouts.remove(&membership);
        if mission == ROSTER {
            for (membership, leaving) in self.leavings.range_mut(all_of(phone)) {
                if std::mem::take(&mut leaving.is_reservation) && leaving.is_exception {
                    self.reinstated.insert(*membership, act.at);
                }
            }
        }
    }
}

fn all_of(phone: DeviceId) -> RangeInclusive<(DeviceId, MissionTag)> {
    (phone, ROSTER)..=(phone, MissionTag([u8::MAX; 8]))
}
