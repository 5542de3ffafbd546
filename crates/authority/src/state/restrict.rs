//! Numbers a revocation and carries it into the rest of the state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use postern_admin::AuditEntry;
use postern_wire::pb::{LeavingKind, MeasureKind};
use postern_wire::{
    DeviceId, Hash, MissionTag, OperatorId, Partition, RelayId, RequestId, Signable, Time, pb,
};

use super::State;
use super::change::Ending;
use super::directory::{
    Cut, Difference, GrantIndex, Outlook, Part, Postponed, Rearrangement, Remainder, Work,
};
use super::measures::{describe, measure, subjects};
use super::operators::{Issue, UNKNOWN_OPERATOR};
use super::revocations::{Order, Revocation};
use super::roster::relay_id;
use crate::proto::Proto;

/// Whether it only takes permission away, so that it is safe in any place of the list.
pub(crate) fn closes(measure: &pb::Measure) -> bool {
    use MeasureKind::*;
    match measure.kind() {
        RevokeDevice | RevokeGrant | RevokeRelay | RevokeOperator => true,
        SuspendDevice | SuspendGrant => !measure.lifts_cause,
        DiscardQuarantine | LeaveMission | HoldGrant | LimitGrant | Unspecified => true,
        WithdrawQuarantineRelease | WithdrawHeldRelease => true,
        ReleaseUntagged => measure.is_withdrawal,
        ResumeDevice | ResumeGrant | ReturnToMission | ReopenGrant | ReleaseQuarantine | ReleaseHeld => false,
    }
}

impl State {
    /// The date of the revocation with that number.
    pub(crate) fn revoked_at(&self, number: u64) -> Option<Time> {
        self.revocations.get(number).map(|it| self.directory.dates().moment(it.issue.at).at)
    }

    pub(super) fn restrict(&mut self, order: &Order) {
        if self.revocations.number_of(order.request).is_some() {
            return;
        }
        let mut order = order.clone();
        // A phone that is called broken may have been reported stolen a moment before.
        if order.measures.iter().any(|measure| self.revokes_restricted_device(&measure.0)) {
            order.measures.retain(|measure| measure.0.kind() != MeasureKind::ReleaseQuarantine);
        }
        for Proto(measure) in &mut order.measures {
            let ends_explicit_term = measure.kind() == MeasureKind::LimitGrant && measure.is_withdrawal;
            if ends_explicit_term
                || matches!(measure.kind(), MeasureKind::RevokeGrant | MeasureKind::SuspendGrant)
            {
                self.directory.add_successors(measure);
            }
        }
        let asked = order.measures.into_iter().map(|measure| measure.0).collect();
        order.measures = self.directory.holds().causes.settle(asked).into_iter().map(Proto).collect();
        self.append(&order, self.sign_next(&order));
        for Proto(measure) in &order.measures {
            if matches!(measure.kind(), MeasureKind::ResumeGrant | MeasureKind::ReopenGrant) {
                self.directory.grant_held_edges(measure, self.lead.time.early);
            }
        }
    }

    pub(super) fn sign_next(&self, order: &Order) -> pb::Signed {
        self.keys.sign(&pb::Revocation {
            number: self.revocations.latest() + 1,
            previous_hash: self.revocations.hash().to_bytes(),
            request: order.request.to_bytes(),
            issued_at: order.issue.at.0,
            issuer: self.operators.id(order.issue.by).to_bytes(),
            measures: order.measures.iter().map(|measure| measure.0.clone()).collect(),
        })
    }

    pub(super) fn rearrange_in_part(&mut self, part: &Rearrangement, order: &Order, now: Time) {
        if self.revocations.number_of(order.request).is_none() {
            self.rearrange(part, order, now);
            // Release 0.5.0 forgot the missions that a job had resumed.
            let ruled = part
                .anew
                .iter()
                .filter(|it| !part.ignores_fills || part.rules.iter().any(|set| set.0 == **it));
            let missions = self.directory.missions();
            let ruled = Vec::from_iter(ruled.filter_map(|it| missions.by_name(it)));
            self.directory.ruled_anew.extend(ruled);
        }
    }

    fn revokes_restricted_device(&self, measure: &pb::Measure) -> bool {
        let mut devices = subjects(measure).filter_map(|id| self.directory.devices().by_id(DeviceId(id)));
        measure.kind() == MeasureKind::RevokeDevice
            && devices.any(|it| {
                self.directory.devices()[it].restriction.is_revoked() || self.is_suspended_in_doubt(it)
            })
    }

    pub(super) fn rearrange(&mut self, change: &Rearrangement, order: &Order, now: Time) {
        if self.revocations.number_of(order.request).is_some() {
            return;
        }
        let mut order = order.clone();
        let (difference, Postponed { hubs, grants }) =
            Difference::of(&self.directory, &self.with_bases(change), now);
        let bare = Order {
            request: order.request,
            issue: order.issue,
            reason: order.reason.clone(),
            measures: Vec::new(),
        };
        let work = Work::Review { order: bare, is_only_review: difference.is_only_review };
        self.directory.remainders.add(Remainder { hubs: hubs.clone(), work, grants, now });
        order.measures.extend(difference.measures(&self.directory).into_iter().map(Proto));
        let vacancies = self.directory.vacancies(change);
        for (mission, rule) in &change.rules {
            self.note_new_end(mission, rule.until, order.issue);
            self.set_rule(mission, *rule, change);
            if change.fill_of(mission).is_some() && !change.ignores_fills {
                self.note_fill(mission, order.issue);
            }
        }
        change.filling.inherited.iter().for_each(|mission| self.note_inherited_fill(*mission));
        change.filling.zones.iter().for_each(|(device, zone)| self.move_to_zone(*device, zone, order.issue));
        difference.relabelled().for_each(|device| self.directory.publish_announcements_to(device));
        let kept_out = self.directory.kept_out(&change.moves);
        self.directory.note_joinings(&change.moves, now);
        let outdated = self.directory.count_outdated();
        // An earlier release's grants do not say which of their orders outlast a change of lead.
        change.filling.inherited.iter().for_each(|mission| self.directory.outdate_grants_of_named(*mission));
        self.directory.regroup(&change.moves, order.issue);
        self.note_grounds(change);
        let left: BTreeSet<_> =
            change.moves.iter().filter(|it| it.part == Part::Outsider).map(|it| &it.mission).collect();
        left.into_iter().for_each(|mission| self.witness_left_mission(mission));
        if !order.measures.is_empty() {
            // A send that follows the answer needs the grants to say what has reopened.
            kept_out.into_iter().for_each(|device| self.directory.outdate_grants_of(device));
            self.restrict(&order);
        }
        self.directory.note_arrivals(vacancies, now);
        // Only its grants stop a former lead of a filled mission from giving orders.
        if !hubs.is_empty() && !change.ignores_fills {
            self.directory.reissue_later_since(outdated, hubs, now);
        } else if !order.measures.is_empty() || !change.ignores_fills {
            self.directory.reissue_since(outdated);
        }
    }

    /// For a restored log that opens at that time.
    pub(super) fn resume_remainders(&mut self, at: Time) {
        let order = Order {
            request: RequestId(Hash::of(&[b"postern/1/resumed-remainder", &at.0.to_be_bytes()]).first_half()),
            issue: Issue { by: UNKNOWN_OPERATOR, at },
            reason: "a restore has interrupted a change to a hub's edges".to_owned(),
            measures: Vec::new(),
        };
        self.directory.resume_closing(&order, self.lead.time.early);
        self.directory.resume_passing_on(self.lead.time.early);
    }

    pub(super) fn work_off_remainder(&mut self) {
        let Some(Remainder { work, grants, now, .. }) = self.directory.remainders.take_part() else { return };
        match work {
            Work::PassOn => self.directory.pass_on_part(&grants, now),
            Work::Reissue { outdated_at } => self.directory.reissue_part(&grants, outdated_at),
            Work::Review { order, is_only_review } => {
                let now = now.max(self.lead.time.early);
                let difference = Difference::of_postponed(&self.directory, &grants, is_only_review, now);
                let measures = difference.measures(&self.directory).into_iter();
                let measures =
                    Vec::from_iter(measures.map(|it| Proto(pb::Measure { is_late_part: true, ..it })));
                if !measures.is_empty() {
                    let request =
                        RequestId(Hash::of(&[&order.request.0, &self.revocations.hash().0]).first_half());
                    self.restrict_and_reissue(&Order { request, measures, ..order });
                    self.directory.remainders.last_request = Some(request);
                }
            }
        }
    }

    pub(super) fn relist(&mut self, change: &Rearrangement, order: &Order, now: Time) {
        let (directory, mut change) = (&self.directory, change.clone().ignoring_fills());
        let ends =
            |grant: GrantIndex| (directory.grants()[grant].sender, directory.grants()[grant].recipient);
        change.relisted.retain(|grant| directory.departed_end(ends(*grant).0, ends(*grant).1).is_none());
        self.rearrange(&change, order, now);
    }

    pub(super) fn sync_grants(&mut self, cuts: &[Cut], order: &Order, now: Time) {
        let cuts = self.directory.cut_measures(cuts, now).into_iter().map(Proto);
        let measures = Vec::from_iter(order.measures.iter().cloned().chain(cuts));
        if !measures.is_empty() {
            self.restrict_and_reissue(&Order { measures, ..order.clone() });
        }
    }

    pub(super) fn release(&mut self, order: &Order) {
        let limits = order.measures.iter().flat_map(|it| self.directory.limits_of_release(&it.0)).map(Proto);
        let measures = order.measures.iter().cloned().chain(limits).collect();
        self.restrict_and_reissue(&Order { measures, ..order.clone() });
    }

    fn restrict_and_reissue(&mut self, order: &Order) {
        let outdated = self.directory.count_outdated();
        self.restrict(order);
        self.directory.reissue_since(outdated);
    }

    /// Relays know a suspended membership by the phone. A new one's grants name the mission only once a revocation has
    /// named that phone too, and no relay is fed them before it has saved this one.
    pub(super) fn pass_on_suspended_memberships(&mut self, phone: DeviceId, at: Time) {
        let Some(index) = self.directory.devices().by_id(phone) else { return };
        let suspension = |mission: MissionTag| pb::Measure {
            mission: mission.to_bytes(),
            is_suspension: true,
            is_inherited: true,
            holds_untagged: true,
            ..measure(MeasureKind::LeaveMission, [phone.0].into_iter())
        };
        let by_fill = |mission| pb::Measure {
            leaving: LeavingKind::ByFill.into(),
            is_inherited: false,
            holds_untagged: false,
            ..suspension(mission)
        };
        let leavings = self.directory.leavings();
        let measures = leavings.suspended_missions(index).map(suspension);
        let measures =
            Vec::from_iter(measures.chain(leavings.suspended_by_fill(index).map(by_fill)).map(Proto));
        if !measures.is_empty() && !self.directory.is_replaying_release {
            self.restrict_and_reissue(&Order {
                request: RequestId(Hash::of(&[b"postern/1/inherited-suspension", &phone.0]).first_half()),
                issue: Issue { by: UNKNOWN_OPERATOR, at },
                reason: "a suspended member has a new phone".to_owned(),
                measures,
            });
        }
    }

    /// Stands for a mission or an operator as the cause of a suspension.
    pub(crate) fn cause(&self, kind: &str, name: &str) -> Bytes {
        Bytes::copy_from_slice(&self.card_id(format!("postern/1/suspended-{kind}").as_bytes(), name))
    }

    pub(super) fn end_edges(&mut self, ending: &Ending) {
        let Ending { request, issue, reason, devices, leavers, now } = ending;
        let directory = &self.directory;
        let devices = devices.iter().map(|it| (*it, false)).chain(leavers.iter().map(|it| (*it, true)));
        let edges = devices
            .flat_map(|(device, is_leaver)| Outlook::PRESENT.endings(directory, device, is_leaver, *now));
        let grants: BTreeSet<_> = edges.flat_map(|edge| directory.edges().grants_in_force(edge)).collect();
        if !grants.is_empty() {
            let ids = grants.into_iter().map(|grant| directory.grants()[grant].id.0);
            let measures =
                vec![Proto(pb::Measure { is_without_cause: true, ..measure(MeasureKind::RevokeGrant, ids) })];
            self.restrict(&Order { request: *request, issue: *issue, reason: reason.clone(), measures });
        }
    }

    /// Keeps its number if it follows this list's end. If not, it gets a new one and keeps only what closes: out of
    /// its place in the order, a resumption might lift a suspension that came after it.
    pub(super) fn adopt_revocation(&mut self, signed: &pb::Signed) {
        // The issuer's card comes later.
        self.operators.reserve(&pb::Revocation::unverified(signed).unwrap_or_default().issuer);
        self.adopt_revocation_with(signed, |_, order| order.measures.retain(|measure| closes(&measure.0)));
    }

    pub(super) fn adopt_revocation_with(&mut self, signed: &pb::Signed, trim: fn(&Self, &mut Order)) {
        let Some((mut order, follows)) = self.lacked_order(signed) else { return };
        // An operator who is revoked stays so when that card comes back.
        let of_operators = order.measures.iter().filter(|it| it.0.kind() == MeasureKind::RevokeOperator);
        of_operators.flat_map(|it| subjects(&it.0)).for_each(|id| _ = self.operators.reserve(&id));
        let number = self.revocations.latest() + 1;
        self.revocations.recovered.insert(number);
        self.directory.ruled_anew.clear();
        if follows {
            self.append(&order, signed.clone());
        } else {
            trim(self, &mut order);
            self.restrict(&order);
        }
        // The audit trail has only the first part.
        if order.measures.iter().any(|it| it.0.is_late_part) {
            return;
        }
        let entry = AuditEntry {
            at: order.issue.at,
            operator: self.operators.name(order.issue.by).to_owned(),
            action: "revocation".to_owned(),
            subject: describe(signed),
            reason: order.reason,
            revocation: Some(number),
        };
        self.audit.stand_in(order.request, entry);
    }

    /// What a relay's revocation orders, unless the list has it, and whether it follows the list's end.
    pub(super) fn lacked_order(&self, signed: &pb::Signed) -> Option<(Order, bool)> {
        let revocation = pb::Revocation::unverified(signed).ok()?;
        let follows = revocation.number == self.revocations.latest() + 1
            && revocation.previous_hash == self.revocations.hash().0[..];
        let order = Order {
            request: RequestId::parse(&revocation.request).ok()?,
            issue: Issue { by: self.operators.by_id(&revocation.issuer), at: Time(revocation.issued_at) },
            reason: format!("recovered from a relay, where it was number {}", revocation.number),
            measures: revocation.measures.into_iter().map(Proto).collect(),
        };
        self.revocations.number_of(order.request).is_none().then_some((order, follows))
    }

    /// For a log whose list ends in revocations that were never committed, and whose numbers have gone to others.
    pub(super) fn keep_revocations(&mut self, count: u64, adopted_again: &[RequestId]) {
        let measures = |number| self.revocations.get(number).map(Revocation::measures).unwrap_or_default();
        let dropped: Vec<_> = (count + 1..=self.revocations.latest()).flat_map(measures).collect();
        let kept: Vec<_> = (1..=count).map(|number| (number, measures(number))).collect();
        let touched: BTreeSet<_> = dropped.iter().flat_map(subjects).collect();
        for subject in &touched {
            self.roster.forget_revocation(RelayId(*subject));
            self.operators.forget_revocation(OperatorId(*subject));
            self.directory.forget_restrictions(*subject);
        }
        self.directory.forget_holds();
        for (number, measure) in kept.iter().flat_map(|(number, all)| all.iter().map(|it| (*number, it))) {
            let Some(act) = self.revocations.get(number).map(|it| self.act(it.issue)) else { continue };
            self.directory.recall_holds(measure, number, act, self.revocations.is_recovered(number));
            // These have ended terms, which is not forgotten here. They must not end a later renewal's.
            if matches!(measure.kind(), MeasureKind::ReopenGrant | MeasureKind::LimitGrant) {
                continue;
            }
            for subject in subjects(measure).filter(|subject| touched.contains(subject)) {
                self.apply_measure(measure, subject, number);
            }
        }
        let revocations = &self.revocations;
        self.audit.renumber(|number| {
            let request = revocations.get(number)?.request;
            let place = adopted_again.iter().position(|other| *other == request);
            Some(place.map_or(number, |place| count + 1 + place as u64))
        });
        self.revocations.keep(count);
    }

    /// Returns the partition of the mailbox in which it ends edges.
    fn apply_measure(&mut self, measure: &pb::Measure, subject: [u8; 16], number: u64) -> Option<Partition> {
        match measure.kind() {
            MeasureKind::RevokeRelay => self.roster.revoke(RelayId(subject), number, self.lead.time.late),
            MeasureKind::RevokeOperator => self.operators.revoke(OperatorId(subject), number),
            _ => return self.directory.restrict(measure, subject, number),
        }
        None
    }

    pub(super) fn append(&mut self, order: &Order, signed: pb::Signed) {
        let number = self.revocations.latest() + 1;
        let mut closed = BTreeSet::new();
        for Proto(measure) in &order.measures {
            self.directory.recall_holds(
                measure,
                number,
                self.act(order.issue),
                self.revocations.is_recovered(number),
            );
            closed
                .extend(subjects(measure).filter_map(|subject| self.apply_measure(measure, subject, number)));
        }
        self.revocations.push(Revocation {
            request: order.request,
            issue: order.issue,
            reason: order.reason.clone(),
            hash: Hash::of(&[&signed.payload]),
            signed: Proto(signed),
            committed_at: None,
            custodians: Arc::new(self.releasers(closed)),
            testimony: BTreeMap::new(),
        });
    }

    fn releasers(&self, partitions: BTreeSet<Partition>) -> BTreeMap<Partition, Vec<RelayId>> {
        let relays = |partition| self.roster.keepers(partition).map(relay_id).collect();
        partitions.into_iter().map(|partition| (partition, relays(partition))).collect()
    }
}
