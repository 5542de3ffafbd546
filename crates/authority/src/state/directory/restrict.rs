//! What revocations do to devices and grants.

use std::collections::BTreeSet;
use std::sync::Arc;

use postern_wire::limits::RECEIPT_VALIDITY_MAX;
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, GrantId, MissionTag, Partition, Time, pb};

use super::missions::LONG_LIST;
use super::{
    Act, DeviceIndex, Directory, Grant, GrantIndex, Item, MissionIndex, Move, Part, Restriction, Term,
};
use crate::state::measures::subjects;

pub(super) const REISSUES_A_STEP: usize = 256;

impl Directory {
    /// For each measure of each revocation, in order: when the state is opened, and before [`Self::restrict`].
    pub(in crate::state) fn recall_holds(
        &mut self,
        measure: &pb::Measure,
        number: u64,
        act: Act,
        is_recovered: bool,
    ) {
        self.holds.take(measure, number, act, is_recovered);
    }

    pub(in crate::state) fn forget_holds(&mut self) {
        self.holds = Default::default();
    }

    /// Returns the partition of the mailbox in which a revocation closes edges.
    pub(in crate::state) fn restrict(
        &mut self,
        measure: &pb::Measure,
        subject: [u8; 16],
        number: u64,
    ) -> Option<Partition> {
        use MeasureKind::*;
        match measure.kind() {
            WithdrawQuarantineRelease => {
                self.grants.withdraw_release(GrantId(subject), Time(measure.before));
                return None;
            }
            WithdrawHeldRelease => return None,
            ReleaseQuarantine => {
                self.grants.release(GrantId(subject), Time(measure.before));
                self.catch_up_with_edge(self.grants.by_id(GrantId(subject))?);
                return None;
            }
            LimitGrant => {
                let grant = self.grants.by_id(GrantId(subject))?;
                self.grants.limit(grant, Time(measure.before), measure.is_withdrawal);
                self.outdated.push_back(Item::Grant(grant));
                return None;
            }
            SuspendDevice | SuspendGrant if measure.lifts_cause => return None,
            HoldGrant | ReopenGrant => {
                let grant = self.grants.by_id(GrantId(subject))?;
                if measure.kind() == ReopenGrant && measure.is_withdrawal {
                    self.grants.leave_to_rules(grant);
                }
                self.outdated.push_back(Item::Grant(grant));
                return (measure.kind() == HoldGrant)
                    .then(|| self.devices[self.grants[grant].recipient].partition);
            }
            ReleaseHeld => {
                // A lapse would stop what is released. The hold keeps the longer grant from opening anything else.
                let grant = self.grants.by_id(GrantId(subject))?;
                let term =
                    Term { not_after: Time(measure.before) + RECEIPT_VALIDITY_MAX, explicit_until: Time(0) };
                self.outdated.extend(self.grants.extend(grant, term).then_some(Item::Grant(grant)));
                return None;
            }
            LeaveMission | ReturnToMission => {
                let device = self.devices.by_id(DeviceId(subject))?;
                self.outdate_grants_of_membership(device, measure);
                return (measure.kind() == LeaveMission).then_some(self.devices[device].partition);
            }
            DiscardQuarantine | ReleaseUntagged | RevokeRelay | RevokeOperator | Unspecified => return None,
            _ => {}
        }
        let item = self.item_of(subject);
        if measure.kind() == RevokeGrant && measure.is_without_cause {
            self.grants.end(GrantId(subject), number);
            return item.and_then(|item| self.note_revoked(item));
        }
        let restriction = self.restriction_mut(item, subject);
        match measure.kind() {
            SuspendDevice | SuspendGrant => restriction.suspended = number,
            ResumeDevice | ResumeGrant => restriction.suspended = 0,
            _ if restriction.is_revoked() => {}
            _ => {
                restriction.revoked = number;
                return item.and_then(|item| self.note_revoked(item));
            }
        }
        None
    }

    /// Renewals have passed an earlier phone's grant by while nothing on it was released.
    fn catch_up_with_edge(&mut self, released: GrantIndex) {
        let Grant { sender, recipient, .. } = self.grants[released];
        if !self.is_replaying_release
            && self.edges().carries_released_mail(released)
            && let Some(latest) = self.edges().latest_grant(sender, recipient)
            && self.grants.extend(released, self.grants.term(latest))
        {
            self.outdated.push_back(Item::Grant(released));
        }
    }

    /// Undoes all that [`Self::restrict`] has done to the subject, so that its measures can be applied anew.
    pub(in crate::state) fn forget_restrictions(&mut self, subject: [u8; 16]) {
        let item = self.item_of(subject);
        if let Some(Item::Card(device)) = item {
            self.devices.forget_revocation(device);
        }
        self.grants.forget_measures(GrantId(subject));
        *self.restriction_mut(item, subject) = Restriction::default();
    }

    /// The number of the suspension that holds a device or a grant, or 0.
    pub(in crate::state) fn suspension_of(&self, subject: [u8; 16]) -> u64 {
        match self.item_of(subject) {
            Some(Item::Card(device)) => self.devices()[device].restriction.suspended,
            Some(Item::Grant(grant)) => self.grants()[grant].restriction.suspended,
            _ => self.unmatched.get(&subject).map_or(0, |restriction| restriction.suspended),
        }
    }

    pub(super) fn item_of(&self, subject: [u8; 16]) -> Option<Item> {
        let device = self.devices().by_id(DeviceId(subject)).map(Item::Card);
        device.or_else(|| self.grants().by_id(GrantId(subject)).map(Item::Grant))
    }

    pub(super) fn reissue_outdated(&mut self) {
        let step: Vec<_> = self.outdated.drain(..REISSUES_A_STEP.min(self.outdated.len())).collect();
        step.into_iter().for_each(|item| self.republish(item));
    }

    pub(crate) fn count_outdated(&self) -> usize {
        self.outdated.len()
    }

    /// Issues again at once what has become outdated since the count was this.
    pub(in crate::state) fn reissue_since(&mut self, count: usize) {
        let items = BTreeSet::from_iter(self.outdated.split_off(count));
        items.into_iter().for_each(|item| self.republish(item));
    }

    /// Grants from release 0.2.0 carry no missions' tags.
    pub(in crate::state) fn outdate_live_grants(&mut self) {
        let live = self.grants.indexed().filter(|(_, grant)| !self.edges().is_dead(grant));
        let live: Vec<_> = live.map(|(index, _)| Item::Grant(index)).collect();
        self.outdated.extend(live);
    }

    /// Grants from release 0.3.0 do not say that their sender is an outsider.
    pub(in crate::state) fn outdate_outsiders_grants(&mut self) {
        let leavings = self.leavings();
        let is_outdated = |grant: &Grant| {
            !self.edges().is_dead(grant)
                && leavings.named_missions(grant).iter().any(|it| leavings.was_never_in(grant.sender, *it))
        };
        let outdated = self.grants.indexed().filter(|(_, grant)| is_outdated(grant));
        let outdated: Vec<_> = outdated.map(|(index, _)| Item::Grant(index)).collect();
        self.outdated.extend(outdated);
    }

    /// The devices that are to leave a mission which the log does not know them to be in.
    pub(in crate::state) fn kept_out(&self, moves: &[Move]) -> BTreeSet<DeviceIndex> {
        let is_outside = |it: &Move| {
            self.missions
                .by_name(&it.mission)
                .is_none_or(|mission| self.part(it.device, mission) == Part::Outsider)
        };
        let kept_out = moves.iter().filter(|it| it.part == Part::Outsider && is_outside(it));
        kept_out.map(|it| self.devices().holder(it.device)).collect()
    }

    /// Say that `ben` joins `ridge`, and a rollback that nobody notices loses that. A sender may keep the grant that
    /// told of it, under a higher number than the log's. Once `ben` has left, relays refuse that sender's orders, and
    /// only a later edition tells it to give them up.
    pub(in crate::state) fn outdate_grants_of(&mut self, device: DeviceIndex) {
        let grants = self.grants.to(device).chain(self.edges().grants_from_name(device));
        let live: Vec<_> = grants.filter(|grant| !self.edges().is_dead(&self.grants[*grant])).collect();
        self.outdated.extend(live.into_iter().map(Item::Grant));
    }

    fn outdate_grants_of_membership(&mut self, device: DeviceIndex, measure: &pb::Measure) {
        let Some(mission) =
            MissionTag::parse(&measure.mission).ok().and_then(|tag| self.missions.by_tag(tag))
        else {
            return;
        };
        let mut grants = self.grants_into_mission(device, mission);
        // Any other change to the device's own missions publishes these by itself.
        if measure.is_suspension || self.missions.is_filled(mission) {
            grants.extend(self.grants_that_name(device, mission));
        }
        grants.retain(|grant| !self.edges().is_dead(&self.grants[*grant]));
        self.outdated.extend(grants.into_iter().map(Item::Grant));
    }

    /// The grants from a phone to a mission's members. It walks whichever are fewer, since a dispatch server
    /// has far more grants than any of its missions has members.
    fn grants_into_mission(&self, sender: DeviceIndex, mission: MissionIndex) -> Vec<GrantIndex> {
        let (edges, members) = (self.edges(), &self.missions.members(mission).all);
        if !self.missions.is_filled(mission) && edges.grants_from_name(sender).nth(members.len()).is_some() {
            return members.iter().flat_map(|member| edges.with_dormant(sender, *member)).collect();
        }
        let is_member =
            |grant: &GrantIndex| self.part(self.grants[*grant].recipient, mission) != Part::Outsider;
        edges.grants_from_name(sender).filter(is_member).collect()
    }

    /// The grants to a member that name the mission.
    fn grants_that_name(&self, recipient: DeviceIndex, mission: MissionIndex) -> Vec<GrantIndex> {
        if self.missions.memberships(recipient).len() <= LONG_LIST || self.missions.is_filled(mission) {
            return self.grants.to(recipient).collect();
        }
        let members = self.missions.members(mission).all.iter();
        members.flat_map(|member| self.edges().with_dormant(*member, recipient)).collect()
    }

    fn restriction_mut(&mut self, item: Option<Item>, subject: [u8; 16]) -> &mut Restriction {
        match item {
            Some(Item::Card(device)) => &mut self.devices.edit(device).restriction,
            Some(Item::Grant(grant)) => &mut self.grants.edit(grant).restriction,
            Some(Item::Keyless(_)) | None => Arc::make_mut(&mut self.unmatched).entry(subject).or_default(),
        }
    }

    fn note_revoked(&mut self, item: Item) -> Option<Partition> {
        self.outdated.push_back(item);
        let recipient = match item {
            Item::Card(device) => {
                self.devices.count_revocation();
                device
            }
            Item::Grant(grant) => self.grants()[grant].recipient,
            Item::Keyless(_) => return None,
        };
        Some(self.devices()[recipient].partition)
    }

    /// Adds the grants that a replacement or a rule has made for these edges since the leader selected them.
    pub(in crate::state) fn add_successors(&self, measure: &mut pb::Measure) {
        let mut successors: BTreeSet<_> =
            self.edges().latest_for_earlier_phones(measure).map(|grant| self.grants()[grant].id.0).collect();
        subjects(measure).for_each(|named| _ = successors.remove(&named));
        if !successors.is_empty() {
            measure.subjects = subjects(measure).chain(successors).flatten().collect();
        }
    }

    /// Call it once these edges are resumed or reopened.
    pub(in crate::state) fn grant_held_edges(&mut self, resumption: &pb::Measure, not_before: Time) {
        for grant in self.edges().latest_for_earlier_phones(resumption).collect::<BTreeSet<_>>() {
            self.pass_on(grant, not_before);
        }
    }
}
