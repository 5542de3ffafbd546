//! An edge runs between two names, and outlasts their phones. Each pair of phones has a grant of its own.

use std::collections::BTreeSet;

use postern_wire::{GrantId, Time, pb};

use super::*;
use crate::state::measures::subjects;

/// What there is between two devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edge {
    Ungranted,
    Granted(GrantIndex),
    /// Suspended under the grant of an earlier phone. Relays know suspensions by grant, so the present
    /// phones get none until it is resumed.
    Held(GrantIndex),
    /// Suspended, and ended without cause. Nothing grants it until it is resumed.
    Barred(GrantIndex),
    /// By that revocation.
    Revoked(u64),
}

impl Directory {
    pub(crate) fn edge(&self, sender: DeviceIndex, recipient: DeviceIndex) -> Edge {
        let is_own = |index: &GrantIndex| {
            let grant = &self.grants()[*index];
            (grant.sender, grant.recipient) == (sender, recipient) && !self.is_closed(grant)
        };
        if let Some(own) = self.grants_between(sender, recipient).rfind(is_own) {
            return Edge::Granted(own);
        }
        let Some(latest) = self.latest_grant(sender, recipient) else { return Edge::Ungranted };
        let grant = &self.grants()[latest];
        match grant.restriction {
            restriction if restriction.is_revoked() => Edge::Revoked(restriction.revoked),
            restriction if restriction.is_suspended() && self.ended_by(grant).is_some() => {
                Edge::Barred(latest)
            }
            restriction if restriction.is_suspended() && self.is_upgraded() => Edge::Held(latest),
            _ => Edge::Ungranted,
        }
    }

    /// The same for all the grants of an edge, and for no others.
    pub(crate) fn edge_key(&self, sender: DeviceIndex, recipient: DeviceIndex) -> (DeviceIndex, DeviceIndex) {
        (self.devices()[sender].line, self.devices()[recipient].line)
    }

    /// The grant that speaks for the edge: the live one, or else the last to end. Indexes do not tell,
    /// since a restore takes grants back in any order.
    pub(crate) fn latest_grant(&self, sender: DeviceIndex, recipient: DeviceIndex) -> Option<GrantIndex> {
        let grants = self.grants_between(sender, recipient);
        grants.max_by_key(|grant| self.is_upgraded().then(|| self.lasted_until(*grant)))
    }

    pub(crate) fn is_latest(&self, index: GrantIndex) -> bool {
        let grant = &self.grants()[index];
        !self.is_dead(grant) || self.latest_grant(grant.sender, grant.recipient) == Some(index)
    }

    /// Whether the grant itself is revoked or ended, whatever has become of its phones.
    pub(crate) fn is_closed(&self, grant: &Grant) -> bool {
        grant.restriction.is_revoked() || self.ended_by(grant).is_some()
    }

    /// Whether it speaks for an edge that the names' phones have, or that their next ones would take over.
    pub(crate) fn is_standing(&self, index: GrantIndex) -> bool {
        !self.is_closed(&self.grants()[index]) && self.is_latest(index)
    }

    /// Whether the grant keeps its edge suspended for phones that are not revoked.
    pub(crate) fn is_holding(&self, grant: &Grant) -> bool {
        let (sender, recipient) = (self.holder(grant.sender), self.holder(grant.recipient));
        grant.restriction.is_suspended()
            && [sender, recipient].iter().all(|end| !self.devices()[*end].restriction.is_revoked())
            && matches!(self.edge(sender, recipient), Edge::Held(held) if self.grants()[held].id == grant.id)
    }

    /// The suspended edges that a name's present phone has no grant for.
    pub(crate) fn held_edges_of(&self, device: DeviceIndex) -> usize {
        let latest = self.latest_grants_of_name(device);
        latest.into_iter().filter(|grant| self.is_holding(&self.grants()[*grant])).count()
    }

    /// All that a restriction of this grant's edge must name: the latest, with any twin that a restore has
    /// left, and earlier senders' grants, under which a released quarantine is still delivered.
    pub(crate) fn grants_in_force(&self, latest: GrantIndex) -> impl Iterator<Item = GrantIndex> {
        let Grant { sender, recipient, .. } = self.grants()[latest];
        self.grants_between(sender, recipient).filter(move |&other| {
            let [edge, _, recipient] = self.restrictions(&self.grants()[other]);
            let may_deliver = !recipient.is_revoked() && self.ended_by(&self.grants()[other]).is_none();
            let matters = || may_deliver || self.lasted_until(other) == self.lasted_until(latest);
            other == latest || (!edge.is_revoked() && matters())
        })
    }

    /// The revocation that ended it, by the edge or by either phone.
    pub(super) fn ending(&self, grant: &Grant) -> Option<u64> {
        let numbers = self.restrictions(grant).map(|restriction| restriction.revoked);
        numbers.into_iter().filter(|number| *number != 0).chain(self.ended_by(grant)).min()
    }

    /// Adds the grants that a replacement or a rule has made for these edges since the leader selected them.
    pub(in crate::state) fn add_successors(&self, measure: &mut pb::Measure) {
        let mut successors: BTreeSet<_> =
            self.latest_for_earlier_phones(measure).map(|grant| self.grants()[grant].id.0).collect();
        subjects(measure).for_each(|named| _ = successors.remove(&named));
        if !successors.is_empty() {
            measure.subjects = subjects(measure).chain(successors).flatten().collect();
        }
    }

    /// Call it once these edges are resumed.
    pub(in crate::state) fn grant_held_edges(&mut self, resumption: &pb::Measure, not_before: Time) {
        for grant in self.latest_for_earlier_phones(resumption).collect::<BTreeSet<_>>() {
            self.pass_on(grant, GrantId::default(), not_before);
        }
    }

    /// Gives an edge that is neither closed nor suspended to the present phones. Only version 1 uses `id`.
    pub(super) fn pass_on(&mut self, latest: GrantIndex, id: GrantId, not_before: Time) {
        // It keeps its issuer, or a replacement would hide an edge that a stolen key had granted.
        let Grant { sender, recipient, issue, restriction, .. } = self.grants()[latest];
        let (sender, recipient) = (self.holder(sender), self.holder(recipient));
        if !self.is_closed(&self.grants()[latest]) && !restriction.is_suspended() {
            self.grant(id, (sender, recipient), self.term(latest), 0, issue, not_before);
        }
    }

    /// Earlier phones' grants count too: one whose far end was revoked as well has not been passed on yet.
    pub(super) fn latest_grants_of_name(&self, device: DeviceIndex) -> BTreeSet<GrantIndex> {
        let grants = self.grants_of_name(device).map(|grant| &self.grants()[grant]);
        grants.filter_map(|grant| self.latest_grant(grant.sender, grant.recipient)).collect()
    }

    /// The latest grant of each edge that the measure names by an unrevoked grant that has ended, or whose phone has.
    fn latest_for_earlier_phones(&self, measure: &pb::Measure) -> impl Iterator<Item = GrantIndex> {
        let named = subjects(measure).filter_map(|id| Some(&self.grants()[self.grant_by_id(GrantId(id))?]));
        let earlier = named.filter(|grant| self.is_dead(grant) && !grant.restriction.is_revoked());
        earlier.filter_map(|grant| self.latest_grant(grant.sender, grant.recipient))
    }

    fn lasted_until(&self, grant: GrantIndex) -> u64 {
        self.ending(&self.grants()[grant]).unwrap_or(u64::MAX)
    }
}
