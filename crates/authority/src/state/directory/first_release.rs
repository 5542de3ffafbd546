//! How release 0.1.0 changed the directory, where that differs. Its log must replay to the same ids and indexes.

use std::collections::BTreeSet;

use postern_wire::{DeviceId, GrantId, Time};

use super::issue::derived_id;
use super::*;
use crate::state::operators::Issue;

pub(in crate::state) struct FirstRelease<'a>(pub &'a mut Directory);

impl FirstRelease<'_> {
    /// Its cards have no dossiers and its grants name no missions, so all are issued again.
    /// Returns whether that was still to do.
    pub(in crate::state) fn upgrade(self) -> bool {
        let was_old = !std::mem::replace(&mut self.0.is_upgraded, true);
        if was_old {
            self.0.outdated.extend((0..self.0.devices.len() as DeviceIndex).map(Item::Card));
            self.0.outdate_live_grants();
        }
        was_old
    }

    pub(in crate::state) fn advance(self) {
        self.0.reissue_outdated();
        if let Some(batch) = self.0.imports.take_next() {
            self.issue(&batch);
        }
    }

    /// Names differed by their spelling, and grants had random ids.
    pub(in crate::state) fn issue(mut self, batch: &Batch) {
        let id = |row| derived_id(&batch.seed, row);
        match &batch.rows {
            Rows::Devices { invite_expiry, rows } => {
                for (row, new) in rows.iter().enumerate() {
                    if self.0.devices.by_spelling(&new.name).is_none() {
                        let mission = self.0.missions.open_spelled(&new.mission);
                        self.0.add_invited(DeviceId(id(row)), new, mission, batch.issue, *invite_expiry);
                    }
                }
            }
            Rows::Grants { not_before, rows } | Rows::ListedGrants { not_before, rows } => (0..)
                .zip(rows)
                .for_each(|(row, new)| self.grant(GrantId(id(row)), *new, batch.issue, *not_before)),
        }
    }

    pub(in crate::state) fn reinvite(self, index: DeviceIndex, issue: Issue, expires_at: Time) {
        let device = self.0.devices.edit(index);
        if device.keys.is_none() {
            (device.issue, device.invite_expiry) = (issue, expires_at);
        }
    }

    pub(in crate::state) fn replace(
        mut self,
        old: DeviceIndex,
        id: DeviceId,
        issue: Issue,
        invite_expiry: Time,
        now: Time,
    ) {
        let device = self.0.devices[old].clone();
        if !device.holds_name || !device.restriction.is_revoked() {
            return;
        }
        let (mission, restriction) = (self.0.missions.open_spelled(&device.added_to), Restriction::default());
        let fresh = Device { id, keys: None, joined_at: None, invite_expiry, issue, restriction, ..device };
        self.0.take_name_from(old);
        self.0.add_device(
            Device { standing: Standing::Good, ..fresh },
            vec![Membership { mission, leads: false, issue }],
        );
        let edges = self.0.edges();
        let ends = edges
            .grants_of_name(old)
            .map(|grant| (self.0.grants[grant].sender, self.0.grants[grant].recipient));
        let latest: BTreeSet<_> =
            ends.filter_map(|(from, to)| edges.grants_between(from, to).next_back()).collect();
        for (row, latest) in latest.into_iter().enumerate() {
            let Grant { sender, recipient, not_after, issue, restriction, .. } = self.0.grants[latest];
            let (sender, recipient) = (self.0.devices.holder(sender), self.0.devices.holder(recipient));
            if !restriction.is_revoked() && !restriction.is_suspended() {
                let new = NewGrant { sender, recipient, not_after, overrules: 0 };
                self.grant(GrantId(derived_id(&id.0, row)), new, issue, now);
            }
        }
    }

    fn grant(&mut self, id: GrantId, new: NewGrant, issue: Issue, not_before: Time) {
        let (directory, ends) = (&mut *self.0, (new.sender, new.recipient));
        if [ends.0, ends.1].iter().any(|end| directory.devices[*end].restriction.is_revoked()) {
            return;
        }
        let latest = directory.edges().grants_between(ends.0, ends.1).next_back();
        let revoked = latest.map_or(0, |latest| directory.grants[latest].restriction.revoked);
        if let Edge::Granted(own) = directory.edges().edge(ends.0, ends.1) {
            directory.renew(own, Term::explicit(new.not_after), issue);
        } else if [0, new.overrules].contains(&revoked) {
            directory.add_grant(Grant::new(id, ends, not_before..new.not_after, issue), new.not_after);
        }
    }
}
