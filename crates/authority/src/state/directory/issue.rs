//! Adds devices and grants, one batch at a time.

use std::sync::Arc;

use postern_wire::{DeviceId, GrantId, Hash, Partition, Time};

use super::*;
use crate::state::operators::Issue;

const GRANT_ID_DOMAIN: &[u8] = b"postern/1/grant-id";

fn derived_id(seed: &[u8; 16], row: usize) -> [u8; 16] {
    Hash::of(&[seed, &(row as u64).to_be_bytes()]).first_half()
}

impl Directory {
    /// Batches of activated imports: those that have been issued, and all there have been.
    pub(crate) fn import_progress(&self) -> (u64, u64) {
        (self.records.batches_issued, self.records.batches_issued + self.records.activated.len() as u64)
    }

    /// How many times [`Self::advance`] has work to do.
    pub(crate) fn steps_left(&self) -> usize {
        self.records.activated.len().max(self.records.outdated.len().div_ceil(restrict::REISSUES_A_STEP))
    }

    pub(in crate::state) fn stage(&mut self, import: u64, batch: Arc<Batch>) {
        self.records.staged.entry(import).or_default().push(batch);
    }

    pub(in crate::state) fn activate(&mut self, import: u64) {
        self.records.activated.extend(self.records.staged.remove(&import).into_iter().flatten());
    }

    pub(in crate::state) fn discard(&mut self, import: u64) {
        self.records.staged.remove(&import);
    }

    pub(in crate::state) fn discard_all_staged(&mut self) {
        self.records.staged.clear();
    }

    pub(in crate::state) fn advance(&mut self) {
        self.reissue_outdated();
        if let Some(batch) = self.records.activated.pop_front() {
            self.issue(&batch);
            self.records.batches_issued += 1;
        }
    }

    pub(in crate::state) fn issue(&mut self, batch: &Batch) {
        match &batch.rows {
            Rows::Devices { invite_expiry, rows } => {
                if self.is_upgraded() {
                    self.repair_missions(rows, batch.issue);
                }
                for (row, new) in rows.iter().enumerate() {
                    self.invite(DeviceId(derived_id(&batch.seed, row)), new, batch.issue, *invite_expiry);
                }
            }
            Rows::Grants { not_before, rows } => {
                for (row, new) in rows.iter().enumerate() {
                    let (id, term) = (GrantId(derived_id(&batch.seed, row)), Term::explicit(new.not_after));
                    self.grant(
                        id,
                        (new.sender, new.recipient),
                        term,
                        new.overrules,
                        batch.issue,
                        *not_before,
                    );
                }
            }
        }
    }

    pub(in crate::state) fn reinvite(&mut self, index: DeviceIndex, issue: Issue, expires_at: Time) {
        let device = &mut self.records.devices[index];
        if device.keys.is_none() {
            (device.issue, device.invite_expiry) = (issue, expires_at);
            if self.is_upgraded() {
                self.revise_card(index);
            }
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
        let device = &mut self.records.devices[index];
        if device.keys.is_none() && device.invite_expiry == invite_expiry && !device.restriction.is_revoked()
        {
            (device.keys, device.joined_at) = (Some(keys), Some(at));
            self.publish_card(index);
        }
    }

    /// Gives a revoked device's name to a new one, with its missions and the edges that were neither revoked nor suspended.
    pub(in crate::state) fn replace(
        &mut self,
        old: DeviceIndex,
        id: DeviceId,
        issue: Issue,
        invite_expiry: Time,
        not_before: Time,
    ) {
        let device = &self.records.devices[old];
        if !device.holds_name || !device.restriction.is_revoked() {
            return;
        }
        let restriction = Restriction::default();
        let fresh =
            Device { id, keys: None, joined_at: None, invite_expiry, issue, restriction, ..device.clone() };
        self.take_name_from(old);
        self.add_device(Device { standing: Standing::Good, ..fresh }, self.memberships(old).to_vec());
        for (row, grant) in self.latest_grants_of_name(old).into_iter().enumerate() {
            self.pass_on(grant, GrantId(derived_id(&id.0, row)), not_before);
        }
    }

    fn invite(&mut self, id: DeviceId, new: &NewDevice, issue: Issue, invite_expiry: Time) {
        let known =
            if self.is_upgraded() { self.names.get(&new.name) } else { self.names.spelled(&new.name) };
        if let Some(&known) = known {
            if self.is_upgraded() && !new.zone.is_empty() && new.zone != self.devices()[known].zone {
                self.records.devices[known].zone = new.zone.clone();
                self.revise_card(known);
            }
            return;
        }
        let mission = self.open_mission(&new.mission);
        let added_to = self.mission(mission).name.clone();
        let device = Device {
            id,
            number: 0,
            name: new.name.clone(),
            line: self.devices().len() as DeviceIndex,
            holds_name: true,
            zone: new.zone.clone(),
            partition: self.missions.open_partition(&added_to).unwrap_or_else(|| self.least_loaded()),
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

    /// Of equals, the first in bit-reversed order, so that a few missions land far apart in the placement.
    fn least_loaded(&self) -> Partition {
        let partitions = (0..).zip(&self.loads);
        let least = partitions.min_by_key(|(partition, load): &(u32, _)| (**load, partition.reverse_bits()));
        least.map_or(0, |(partition, _)| partition)
    }

    /// `overrules` is as in [`NewGrant`].
    pub(super) fn grant(
        &mut self,
        id: GrantId,
        (sender, recipient): (DeviceIndex, DeviceIndex),
        term: Term,
        overrules: u64,
        issue: Issue,
        not_before: Time,
    ) {
        if [sender, recipient].iter().any(|end| self.devices()[*end].restriction.is_revoked()) {
            return;
        }
        match self.edge(sender, recipient) {
            Edge::Granted(index) | Edge::Held(index) => self.renew(index, term, issue),
            Edge::Barred(_) => {}
            Edge::Revoked(number) if number != overrules => {}
            Edge::Revoked(_) | Edge::Ungranted => {
                let id = if self.is_upgraded() { self.next_grant_id(sender, recipient) } else { id };
                let restriction =
                    if self.is_upgraded() { self.take_unmatched(id.0) } else { Restriction::default() };
                let grant = Grant::new(id, (sender, recipient), not_before..term.not_after, issue);
                self.add_grant(Grant { restriction, ..grant }, term.explicit_until)
            }
        }
    }

    /// The first of the edge's ids that has not been used. So a grant that is made again after a restore is
    /// the same edge as the one that was lost, and its bundles stay in one order.
    pub(super) fn next_grant_id(&self, sender: DeviceIndex, recipient: DeviceIndex) -> GrantId {
        let [from, to] = [sender, recipient].map(|end| self.devices()[end].id);
        let id = |turn: u64| {
            GrantId(Hash::of(&[GRANT_ID_DOMAIN, &from.0, &to.0, &turn.to_be_bytes()]).first_half())
        };
        let is_used = |id: &GrantId| {
            self.grant_by_id(*id).is_some()
                || self.added.ended.contains_key(id)
                || self.records.unmatched.get(&id.0).is_some_and(|lost| lost.is_revoked())
        };
        (0..).map(id).find(|id| !is_used(id)).expect("only so many ids are used")
    }

    /// Unlike [`Self::grant`], it passes over an edge that has ended since it was chosen.
    pub(in crate::state) fn renew_explicitly(&mut self, chosen: GrantIndex, not_after: Time, issue: Issue) {
        let Grant { sender, recipient, .. } = self.grants()[chosen];
        if !self.is_closed(&self.grants()[chosen])
            && let Edge::Granted(index) | Edge::Held(index) =
                self.edge(self.holder(sender), self.holder(recipient))
        {
            self.renew(index, Term::explicit(not_after), issue);
        }
    }

    pub(super) fn term(&self, grant: GrantIndex) -> Term {
        Term { not_after: self.grants()[grant].not_after, explicit_until: self.explicit_until(grant) }
    }

    pub(super) fn renew(&mut self, index: GrantIndex, term: Term, issue: Issue) {
        for index in self.live_twins(index) {
            let Term { not_after, explicit_until } = self.term(index);
            if term.not_after > not_after || term.explicit_until > explicit_until {
                let grant = &mut self.records.grants[index];
                (grant.not_after, grant.issue) = (not_after.max(term.not_after), issue);
                self.added.explicit_until[index] = explicit_until.max(term.explicit_until);
                self.publish_grant(index);
            }
        }
    }

    /// The grant, and if it is alive, any other live one that a restore has left on its edge. Senders may be
    /// using either, so they end together.
    pub(super) fn live_twins(&self, index: GrantIndex) -> Vec<GrantIndex> {
        let grant = &self.grants()[index];
        let is_twin = |other: GrantIndex| !self.is_dead(grant) && !self.is_dead(&self.grants()[other]);
        self.grants_between(grant.sender, grant.recipient)
            .filter(|&other| other == index || is_twin(other))
            .collect()
    }
}
