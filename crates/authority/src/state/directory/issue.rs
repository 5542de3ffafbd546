//! Adds devices and grants, one batch at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use postern_wire::{DeviceId, GrantId, Hash, Time};

use super::extensions::Extension;
use super::missions::LONG_LIST;
use super::*;
use crate::state::operators::Issue;

const GRANT_ID_DOMAIN: &[u8] = b"postern/1/grant-id";

pub(super) fn derived_id(seed: &[u8; 16], row: usize) -> [u8; 16] {
    Hash::of(&[seed, &(row as u64).to_be_bytes()]).first_half()
}

impl Directory {
    /// How many times [`Self::advance`] has work to do.
    pub(crate) fn steps_left(&self) -> usize {
        self.imports.waiting().max(self.outdated.len().div_ceil(restrict::REISSUES_A_STEP))
    }

    pub(in crate::state) fn advance(&mut self) {
        self.reissue_outdated();
        if let Some(batch) = self.imports.take_next() {
            self.issue(&batch);
        }
    }

    pub(in crate::state) fn issue(&mut self, batch: &Batch) {
        match &batch.rows {
            Rows::Devices { invite_expiry, rows } => {
                self.repair_missions(rows, batch.issue);
                for (row, new) in rows.iter().enumerate() {
                    self.invite(DeviceId(derived_id(&batch.seed, row)), new, batch.issue, *invite_expiry);
                }
            }
            Rows::Grants { not_before, rows } => {
                rows.iter().for_each(|new| self.grant_explicitly(*new, batch.issue, *not_before))
            }
            Rows::ListedGrants { not_before, rows } => {
                for new in rows {
                    if self.departed_end(new.sender, new.recipient).is_none() {
                        self.grant_explicitly(*new, batch.issue, *not_before);
                    }
                }
            }
        }
    }

    /// See [`Leavings::departed_end`].
    pub(crate) fn departed_end(&self, sender: DeviceIndex, recipient: DeviceIndex) -> Option<DeviceIndex> {
        let latest = self.edges().latest_grant(sender, recipient);
        let latest = latest.map(|it| (&self.grants[it], self.last_granted(it)));
        self.leavings()
            .departed_end((sender, recipient), latest.filter(|(it, _)| self.edges().ended_by(it).is_none()))
    }

    fn grant_explicitly(&mut self, new: NewGrant, issue: Issue, not_before: Time) {
        let (named, term) = ((new.sender, new.recipient), Term::explicit(new.not_after));
        if self.is_replaying_release {
            return self.grant(named, term, new.overrules, issue, not_before);
        }
        // Either name may have had a new phone since the row was checked.
        let ends = (self.devices.holder(named.0), self.devices.holder(named.1));
        let known = self.edges().latest_grant(ends.0, ends.1).map(|it| (it, self.grants.explicit_until(it)));
        match self.edges().waiting_for_phone(ends.0, ends.1) {
            Some(latest) => {
                let Grant { sender, recipient, .. } = self.grants[latest];
                // What a revoked sender has in quarantine needs it.
                let may_have_mail = (sender, recipient) == ends
                    && !self.devices[recipient].restriction.is_revoked()
                    && self.edges().is_open(latest);
                let has_leaver = self.leavings().is_leaver(sender) || self.leavings().is_leaver(recipient);
                if may_have_mail || (self.edges().has_stopped(latest, not_before) && !has_leaver) {
                    self.renew(latest, term, issue);
                }
            }
            None => self.grant(ends, term, new.overrules, issue, not_before),
        }
        let Some((grant, earlier_end)) = known else { return };
        if earlier_end > not_before {
            self.note_extension(grant, Extension { issue, earlier_end });
        } else if self.grants.explicit_until(grant) > not_before {
            self.note_explicit_origin(grant, issue);
            self.set_extensions(grant, Vec::new());
        }
    }

    pub(in crate::state) fn reinvite(&mut self, index: DeviceIndex, issue: Issue, expires_at: Time) {
        let device = self.devices.edit(index);
        if device.keys.is_none() {
            (device.issue, device.invite_expiry) = (issue, expires_at);
            self.revise_card(index);
        }
    }

    /// `invite_expiry` names the invite that the leader checked.
    pub(in crate::state) fn enrol(
        &mut self,
        index: DeviceIndex,
        keys: DeviceKeys,
        invite_expiry: Time,
        at: Time,
    ) {
        let device = self.devices.edit(index);
        if device.keys.is_none() && device.invite_expiry == invite_expiry && !device.restriction.is_revoked()
        {
            (device.keys, device.joined_at) = (Some(keys), Some(at));
            self.publish_card(index);
        }
    }

    /// Gives a revoked device's name to a new one, with its missions and its edges.
    pub(in crate::state) fn replace(
        &mut self,
        old: DeviceIndex,
        id: DeviceId,
        issue: Issue,
        invite_expiry: Time,
        not_before: Time,
    ) {
        let device = &self.devices[old];
        if !device.holds_name || !device.restriction.is_revoked() {
            return;
        }
        let restriction = Restriction::default();
        let fresh =
            Device { id, keys: None, joined_at: None, invite_expiry, issue, restriction, ..device.clone() };
        self.take_name_from(old);
        self.add_device(
            Device { standing: Standing::Good, ..fresh },
            self.missions().memberships(old).to_vec(),
        );
        self.note_memberships(self.devices.holder(old));
        if self.is_hub(old) {
            let (hubs, grants) = (vec![self.devices[old].line], self.edges().grants_of_name(old).collect());
            return self.remainders.add(Remainder { hubs, work: Work::PassOn, grants, now: not_before });
        }
        for grant in self.edges().latest_grants_of_name(old) {
            self.pass_on(grant, not_before);
        }
    }

    /// After a restore. Relays give a hub's new card back, but what that phone was yet to be given was only in the log.
    pub(in crate::state) fn resume_passing_on(&mut self, now: Time) {
        for hub in Vec::from_iter(self.hubs()) {
            let grants = self.edges().grants_of_name(hub).filter(|it| self.is_stranded(*it, now)).collect();
            self.remainders.add(Remainder { hubs: vec![hub], work: Work::PassOn, grants, now });
        }
    }

    /// Whether an earlier phone's grant speaks for an edge that is permitted, and that the present phones never had.
    fn is_stranded(&self, index: GrantIndex, now: Time) -> bool {
        let (edges, grant) = (self.edges(), &self.grants[index]);
        let ends = [grant.sender, grant.recipient].map(|end| self.devices.holder(end));
        // Their own grant may be lost, while a revocation that has ended or shortened it has come back.
        let is_untouched = |own: GrantId| {
            let term = self.grants.term(index);
            let cut = self.holds().limits.cut(own, term, 0);
            !self.is_used(own) && (cut.not_after, cut.explicit_until) == (term.not_after, term.explicit_until)
        };
        edges.is_dead(grant)
            && edges.is_open(index)
            && ends.iter().all(|end| !self.devices[*end].restriction.is_revoked())
            && !Outlook::PRESENT.holds(self, index, now)
            && self.grant_ids(ends[0], ends[1]).take(1).all(is_untouched)
    }

    fn invite(&mut self, id: DeviceId, new: &NewDevice, issue: Issue, invite_expiry: Time) {
        if let Some(known) = self.devices.by_name(&new.name) {
            // Only in released logs: a leader now gives a known device's row no zone.
            if !new.zone.is_empty() {
                self.move_to_zone(known, &new.zone);
            }
            return;
        }
        let mission = self.open_mission(&new.mission);
        self.add_invited(id, new, mission, issue, invite_expiry);
    }

    pub(super) fn add_invited(
        &mut self,
        id: DeviceId,
        new: &NewDevice,
        mission: MissionIndex,
        issue: Issue,
        invite_expiry: Time,
    ) {
        let added_to = self.missions()[mission].name.clone();
        let beside_its_mission =
            self.missions.open_partition(&added_to).filter(|_| !self.missions.is_filled(mission));
        let device = Device {
            id,
            number: 0,
            name: new.name.clone(),
            line: self.devices().len() as DeviceIndex,
            holds_name: true,
            zone: new.zone.clone(),
            partition: beside_its_mission.unwrap_or_else(|| self.devices.least_loaded()),
            added_to,
            keys: None,
            joined_at: None,
            invite_expiry,
            issue,
            restriction: Restriction::default(),
            standing: Standing::Good,
        };
        self.add_device(device, vec![Membership { mission, leads: false, issue }]);
    }

    /// `overrules` is as in [`NewGrant`].
    pub(super) fn grant(
        &mut self,
        (sender, recipient): (DeviceIndex, DeviceIndex),
        term: Term,
        overrules: u64,
        issue: Issue,
        not_before: Time,
    ) {
        let is_gone = |end| self.devices[end].restriction.is_revoked() || self.leavings().is_leaver(end);
        if !is_gone(sender) && !is_gone(recipient) {
            let edge = self.edges().edge(sender, recipient);
            self.grant_on(((sender, recipient), edge), term, overrules, issue, not_before);
        }
    }

    fn grant_on(
        &mut self,
        ((sender, recipient), edge): ((DeviceIndex, DeviceIndex), Edge),
        term: Term,
        overrules: u64,
        issue: Issue,
        not_before: Time,
    ) {
        match edge {
            Edge::Granted(index) | Edge::Held(index) => self.renew(index, term, issue),
            Edge::Barred(_) => {}
            Edge::Revoked(number) if number != overrules => {}
            Edge::Revoked(_) | Edge::Ungranted => {
                let dormant = self.edges().dormant_grants(sender, recipient).next();
                match dormant {
                    Some(dormant) => self.wake(dormant, term, issue),
                    None => self.add_next_grant((sender, recipient), term, issue, not_before),
                }
            }
        }
    }

    fn add_next_grant(
        &mut self,
        ends: (DeviceIndex, DeviceIndex),
        term: Term,
        issue: Issue,
        not_before: Time,
    ) {
        let id = self.next_grant_id(ends.0, ends.1);
        let restriction = self.take_unmatched(id.0);
        let grant = Grant::new(id, ends, not_before..term.not_after, issue);
        self.add_grant(Grant { restriction, ..grant }, term.explicit_until)
    }

    pub(super) fn wake(&mut self, dormant: GrantIndex, term: Term, issue: Issue) {
        self.grants.wake(dormant, term);
        self.grants.edit(dormant).issue = issue;
        self.publish_grant(dormant);
    }

    /// The first of the edge's ids that has not been used. So a grant that is made again after a restore is
    /// the same edge as the one that was lost, and its bundles stay in one order.
    pub(super) fn next_grant_id(&self, sender: DeviceIndex, recipient: DeviceIndex) -> GrantId {
        self.grant_ids(sender, recipient).find(|id| !self.is_used(*id)).expect("only so many ids are used")
    }

    fn grant_ids(&self, sender: DeviceIndex, recipient: DeviceIndex) -> impl Iterator<Item = GrantId> {
        let [from, to] = [sender, recipient].map(|end| self.devices()[end].id);
        (0u64..).map(move |turn| {
            GrantId(Hash::of(&[GRANT_ID_DOMAIN, &from.0, &to.0, &turn.to_be_bytes()]).first_half())
        })
    }

    fn is_used(&self, id: GrantId) -> bool {
        self.grants().by_id(id).is_some() || self.ending_of_lost(id).is_some()
    }

    fn ending_of_lost(&self, id: GrantId) -> Option<u64> {
        let revoked = self.unmatched.get(&id.0).filter(|lost| lost.is_revoked());
        revoked.map(|lost| lost.revoked).or(self.grants.ended_by(id))
    }

    /// The revocation that ended the edge's last grant before this one, and that grant. A restore may have lost the
    /// grant and got its revocation back. What was queued before that must stay dead too.
    pub(crate) fn predecessor(&self, index: GrantIndex) -> Option<(u64, GrantId)> {
        let (edges, grant) = (self.edges(), &self.grants()[index]);
        let (sender, end) = (grant.sender, edges.ending(grant).unwrap_or(u64::MAX));
        let phones = BTreeSet::from_iter(
            edges.with_dormant(sender, grant.recipient).map(|other| self.grants()[other].recipient),
        );
        let used = phones.into_iter().flat_map(|phone| {
            self.grant_ids(sender, phone).take_while(|id| *id != grant.id && self.is_used(*id))
        });
        let lost = used.filter(|id| self.grants().by_id(*id).is_none());
        let ended = lost.filter_map(|id| Some((self.ending_of_lost(id)?, id)));
        ended.filter(|(number, _)| *number < end).chain(edges.predecessor(index)).max()
    }

    /// Unlike [`Self::grant`], it passes over an edge that has closed since it was chosen, or that a sync or a
    /// leaving has left to run out, unless last reports are released on it.
    pub(in crate::state) fn renew_explicitly(&mut self, chosen: GrantIndex, not_after: Time, issue: Issue) {
        let Grant { sender, recipient, .. } = self.grants()[chosen];
        let is_left_to_run_out = || {
            self.grants.explicit_until(chosen) == Time(0) || self.departed_end(sender, recipient).is_some()
        };
        let renewed = if !self.is_replaying_release && self.last_reports_need_renewal(chosen, issue.at) {
            chosen
        } else if (self.is_replaying_release || !is_left_to_run_out())
            && !self.edges().is_closed(&self.grants()[chosen])
            && !self.edges().is_held(&self.grants[chosen])
            && let Edge::Granted(index) | Edge::Held(index) =
                self.edges().edge(self.devices().holder(sender), self.devices().holder(recipient))
        {
            index
        } else {
            return;
        };
        // It begins no term even where that had lapsed, or a routine renewal would hide who had begun it.
        let earlier_end = self.grants.explicit_until(renewed);
        self.renew(renewed, Term::explicit(not_after), issue);
        self.note_extension(renewed, Extension { issue, earlier_end });
    }

    pub(super) fn renew(&mut self, index: GrantIndex, term: Term, issue: Issue) {
        let (edges, mut grants) = (self.edges(), self.edges().live_twins(index));
        if !self.is_replaying_release && edges.is_latest(index) {
            let earlier = edges.grants_between(self.grants[index].sender, self.grants[index].recipient);
            grants.extend(earlier.filter(|other| *other != index && edges.carries_released_mail(*other)));
        }
        for index in grants {
            if self.grants.extend(index, term) {
                match self.is_replaying_release {
                    true => self.grants.edit(index).issue = issue,
                    false => self.set_issue(index, issue),
                }
                self.publish_grant(index);
                let Grant { sender, recipient, .. } = self.grants[index];
                let dormant = Vec::from_iter(self.edges().dormant_grants(sender, recipient));
                dormant.into_iter().for_each(|grant| self.publish_grant(grant));
            }
        }
    }

    /// Gives an edge that is neither closed nor held to the present phones. If it is suspended, their grant is dormant.
    pub(super) fn pass_on(&mut self, latest: GrantIndex, not_before: Time) {
        let Grant { sender, recipient, restriction, .. } = self.grants()[latest];
        let is_leaver = |end| self.leavings().is_leaver(end);
        if restriction.is_suspended() || !(is_leaver(sender) || is_leaver(recipient)) {
            self.pass_on_even_to_leaver(latest, not_before);
        }
    }

    pub(super) fn pass_on_even_to_leaver(&mut self, latest: GrantIndex, not_before: Time) {
        // It keeps its issuer, or a replacement would hide an edge that a stolen key had granted.
        let Grant { sender, recipient, issue, restriction, .. } = self.grants()[latest];
        let (sender, recipient) = (self.devices().holder(sender), self.devices().holder(recipient));
        let (edges, grant) = (self.edges(), &self.grants[latest]);
        if edges.is_closed(grant) || edges.is_held(grant) {
            return;
        }
        if !restriction.is_suspended() {
            if [sender, recipient].iter().all(|end| !self.devices[*end].restriction.is_revoked()) {
                let edge = ((sender, recipient), edges.edge_as_granted(sender, recipient));
                self.grant_on(edge, self.grants.term(latest), 0, issue, not_before);
            }
            if let Edge::Granted(own) = self.edges().edge(sender, recipient) {
                self.inherit_issues(own, latest);
            }
        } else if !self.is_replaying_release {
            self.add_dormant_grant(latest, not_before);
        }
    }

    pub(in crate::state) fn add_dormant_grant(&mut self, holding: GrantIndex, not_before: Time) {
        let grant = &self.grants[holding];
        if self.edges().lacks_dormant_grant(grant) {
            let ends = (self.devices.holder(grant.sender), self.devices.holder(grant.recipient));
            self.add_next_grant(ends, Term::explicit(Time(0)), grant.issue, not_before);
        }
    }

    /// One device's moves must come together.
    pub(in crate::state) fn regroup(&mut self, moves: &[Move], issue: Issue) {
        for moves in moves.chunk_by(|one, other| one.device == other.device) {
            let device = self.devices().holder(moves[0].device);
            let mut memberships = self.missions().memberships(device).to_vec();
            moves
                .iter()
                .for_each(|it| it.part.enter(&mut memberships, self.open_mission(&it.mission), issue));
            self.record_memberships(device, memberships);
        }
    }

    pub(super) fn record_memberships(&mut self, device: DeviceIndex, memberships: Vec<Membership>) {
        self.set_memberships(device, memberships);
        if !self.note_memberships(device) {
            self.revise_card(device);
        }
    }

    /// Publishes the grants that name other missions by it. The caller publishes the card.
    pub(super) fn set_memberships(&mut self, device: DeviceIndex, memberships: Vec<Membership>) {
        let shortest = self.missions.memberships(device).len().min(memberships.len());
        let led = |missions: &Missions| {
            Vec::from_iter(missions.filled().filter(|it| missions.part(device, *it) == Part::Lead))
        };
        let led_before = led(&self.missions);
        let changed = self.missions.set_memberships(device, self.devices[device].holds_name, memberships);
        if led(&self.missions) != led_before {
            self.outdate_grants_of(device);
        }
        if changed.is_empty() {
            return;
        }
        let is_joined = |mission: &MissionIndex| self.missions.membership(device, *mission).is_some();
        let joined = BTreeSet::from_iter(changed.iter().copied().filter(is_joined));
        let is_outdated = |grant: &Grant| {
            let far_end = if grant.recipient == device { grant.sender } else { grant.recipient };
            let theirs = self.missions.memberships(far_end);
            let is_shared = || changed.iter().any(|it| self.missions.membership(far_end, *it).is_some());
            match grant.recipient == device {
                true if shortest > LONG_LIST => theirs.iter().any(|it| changed.contains(&it.mission)),
                true => true,
                false if theirs.len() > LONG_LIST => is_shared(),
                // A joiner's grants must stop calling it an outsider.
                false => !self.is_replaying_release && theirs.iter().any(|it| joined.contains(&it.mission)),
            }
        };
        let grants = self.edges().grants_of(device).map(|index| (index, &self.grants[index]));
        let outdated = grants.filter(|(_, grant)| !self.edges().is_dead(grant) && is_outdated(grant));
        let outdated: Vec<_> = outdated.map(|(index, _)| index).collect();
        match self.is_hub(device) {
            true => self.outdated.extend(outdated.into_iter().map(Item::Grant)),
            false => outdated.into_iter().for_each(|grant| self.publish_grant(grant)),
        }
    }

    /// Finds or makes the mission that an operator has named.
    pub(super) fn open_mission(&mut self, name: &Arc<str>) -> MissionIndex {
        self.missions().by_name(name).unwrap_or_else(|| self.missions.open_spelled(name))
    }

    /// Makes and renews the grants that are due on a device's edges.
    pub(in crate::state) fn follow_rules(&mut self, device: DeviceIndex, now: Time) {
        for rules::RuledEdge { ends, known, due, .. } in self.ruled_edges(device, now).collect::<Vec<_>>() {
            let Some((not_after, issue)) = due else { continue };
            // A renewal must not hide who granted the edge since.
            let earlier = known
                .map(|known| self.grants()[known].issue)
                .filter(|earlier| self.dates.moment(earlier.at) >= self.dates.moment(issue.at));
            let term = Term { not_after, explicit_until: Time(0) };
            match known.filter(|_| self.devices[ends.0].restriction.is_revoked()) {
                Some(released) => self.renew(released, term, earlier.unwrap_or(issue)),
                None => self.grant(ends, term, 0, earlier.unwrap_or(issue), now),
            }
        }
    }

    pub(in crate::state) fn set_rule(&mut self, name: &Arc<str>, rule: Rule) -> MissionIndex {
        self.missions.set_rule(name, rule)
    }
}
