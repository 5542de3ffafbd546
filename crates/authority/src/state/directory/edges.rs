//! An edge runs between two names, and outlasts their phones. Each pair of phones has a grant of its own.

use std::collections::BTreeSet;

use postern_wire::{GrantId, Time, pb};

use super::dates::Dates;
use super::devices::Devices;
use super::grants::Grants;
use super::holds::Holds;
use super::hubs::Remainders;
use super::records::*;
use crate::state::measures::subjects;

/// What there is between two devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edge {
    Ungranted,
    Granted(GrantIndex),
    /// Suspended or held under the grant of an earlier phone. Relays know both by grant, so the present
    /// phones get none with a term until the edge opens again. Or else it is yet to be passed on to a hub's new phone.
    Held(GrantIndex),
    /// Suspended, and ended by release 0.2.0 without cause. Nothing grants it until it is resumed.
    Barred(GrantIndex),
    /// By that revocation.
    Revoked(u64),
}

/// What devices and grants say together.
#[derive(Clone, Copy)]
pub(crate) struct Edges<'a> {
    devices: &'a Devices,
    grants: &'a Grants,
    holds: &'a Holds,
    dates: &'a Dates,
    remainders: &'a Remainders,
}

impl<'a> Edges<'a> {
    pub(super) fn new(
        devices: &'a Devices,
        grants: &'a Grants,
        holds: &'a Holds,
        dates: &'a Dates,
        remainders: &'a Remainders,
    ) -> Self {
        Self { devices, grants, holds, dates, remainders }
    }

    pub(crate) fn edge(self, sender: DeviceIndex, recipient: DeviceIndex) -> Edge {
        let edge = self.edge_as_granted(sender, recipient);
        let is_to_be_passed_on = edge == Edge::Ungranted
            && [sender, recipient].iter().any(|end| self.remainders.is_passing_on(self.devices[*end].line));
        let latest = is_to_be_passed_on.then(|| self.latest_grant(sender, recipient)).flatten();
        latest.filter(|it| !self.is_closed(&self.grants[*it])).map_or(edge, Edge::Held)
    }

    /// Whether an earlier phone's grant stands for an edge that a hub's new phone is yet to be given.
    pub(crate) fn awaits_passing_on(self, index: GrantIndex) -> bool {
        let ends =
            [self.grants[index].sender, self.grants[index].recipient].map(|it| self.devices.holder(it));
        ends.iter().any(|end| self.remainders.is_passing_on(self.devices[*end].line))
            && self.edge(ends[0], ends[1]) == Edge::Held(index)
    }

    /// Whatever a hub's new phone is yet to be given.
    pub(super) fn edge_as_granted(self, sender: DeviceIndex, recipient: DeviceIndex) -> Edge {
        let is_own = |index: &GrantIndex| {
            let grant = &self.grants[*index];
            (grant.sender, grant.recipient) == (sender, recipient) && !self.is_closed(grant)
        };
        if let Some(own) = self.grants_between(sender, recipient).rfind(is_own) {
            return Edge::Granted(own);
        }
        let Some(latest) = self.latest_grant(sender, recipient) else { return Edge::Ungranted };
        let grant = &self.grants[latest];
        match grant.restriction {
            restriction if restriction.is_revoked() => Edge::Revoked(restriction.revoked),
            restriction if restriction.is_suspended() && self.ended_by(grant).is_some() => {
                Edge::Barred(latest)
            }
            restriction if restriction.is_suspended() => Edge::Held(latest),
            _ if self.is_held(grant) => Edge::Held(latest),
            _ => Edge::Ungranted,
        }
    }

    /// The latest grant of an edge that a revoked phone's successor would take over.
    pub(crate) fn waiting_for_phone(self, sender: DeviceIndex, recipient: DeviceIndex) -> Option<GrantIndex> {
        let is_lost = [sender, recipient].iter().any(|end| self.devices[*end].restriction.is_revoked());
        is_lost.then(|| self.latest_grant(sender, recipient))?.filter(|it| !self.is_closed(&self.grants[*it]))
    }

    /// As [`Self::edge`], but an edge that waits for a phone is held.
    pub(crate) fn edge_of_names(self, sender: DeviceIndex, recipient: DeviceIndex) -> Edge {
        self.waiting_for_phone(sender, recipient).map_or_else(|| self.edge(sender, recipient), Edge::Held)
    }

    /// Whether the grant is held or has lapsed.
    pub(crate) fn has_stopped(self, index: GrantIndex, now: Time) -> bool {
        self.is_held(&self.grants[index]) || self.grants[index].not_after <= now
    }

    /// The same for all the grants of an edge, and for no others.
    pub(crate) fn edge_key(self, sender: DeviceIndex, recipient: DeviceIndex) -> (DeviceIndex, DeviceIndex) {
        (self.devices[sender].line, self.devices[recipient].line)
    }

    /// The grant that speaks for the edge: the live one, or else the last to end. Indexes do not tell,
    /// since a restore takes grants back in any order.
    pub(crate) fn latest_grant(self, sender: DeviceIndex, recipient: DeviceIndex) -> Option<GrantIndex> {
        let grants = self.grants_between(sender, recipient);
        grants.max_by_key(|grant| self.lasted_until(*grant))
    }

    pub(crate) fn is_latest(self, index: GrantIndex) -> bool {
        let grant = &self.grants[index];
        !grant.is_dormant()
            && (!self.is_dead(grant) || self.latest_grant(grant.sender, grant.recipient) == Some(index))
    }

    /// Whether the grant itself is revoked or ended, whatever has become of its phones.
    pub(crate) fn is_closed(self, grant: &Grant) -> bool {
        grant.restriction.is_revoked() || self.ended_by(grant).is_some()
    }

    /// Whether it speaks for an edge that the names' phones have, or that their next ones would take over.
    pub(crate) fn is_standing(self, index: GrantIndex) -> bool {
        !self.is_closed(&self.grants[index]) && self.is_latest(index)
    }

    /// Whether nothing permits the grant at present, and what waits on it is kept.
    pub(crate) fn is_held(self, grant: &Grant) -> bool {
        self.holds.on(grant.id).is_some() && !self.is_closed(grant)
    }

    /// Whether it is standing and not held. It may have lapsed, or be suspended.
    pub(crate) fn is_open(self, index: GrantIndex) -> bool {
        self.holds.on(self.grants[index].id).is_none() && self.is_standing(index)
    }

    /// Whether the grant keeps its edge suspended for phones that are not revoked.
    pub(crate) fn is_holding(self, grant: &Grant) -> bool {
        let (sender, recipient) = (self.devices.holder(grant.sender), self.devices.holder(grant.recipient));
        grant.restriction.is_suspended()
            && [sender, recipient].iter().all(|end| !self.devices[*end].restriction.is_revoked())
            && matches!(self.edge(sender, recipient), Edge::Held(held) if self.grants[held].id == grant.id)
    }

    /// Whether it keeps its edge suspended, and no grant tells senders of the present phones.
    pub(crate) fn lacks_dormant_grant(self, grant: &Grant) -> bool {
        self.is_dead(grant)
            && self.is_holding(grant)
            && !self.is_closed(grant)
            && !self.is_held(grant)
            && self.dormant_grants(grant.sender, grant.recipient).next().is_none()
    }

    /// The suspended edges that a name's present phone has no grant for.
    pub(crate) fn held_edges_of(self, device: DeviceIndex) -> usize {
        self.grants_of_name(device).filter(|grant| self.is_holding(&self.grants[*grant])).count()
    }

    /// All that a restriction of this grant's edge must name: the latest, with any twin that a restore has
    /// left, and earlier senders' grants, under which a released quarantine is still delivered.
    pub(crate) fn grants_in_force(self, latest: GrantIndex) -> impl Iterator<Item = GrantIndex> {
        let Grant { sender, recipient, .. } = self.grants[latest];
        let others = self.grants_between(sender, recipient).chain(self.dormant_grants(sender, recipient));
        others.filter(move |&other| {
            let [edge, _, recipient] = self.restrictions(&self.grants[other]);
            let may_deliver = !recipient.is_revoked() && self.ended_by(&self.grants[other]).is_none();
            let matters = || may_deliver || self.lasted_until(other) == self.lasted_until(latest);
            other == latest || (!edge.is_revoked() && matters())
        })
    }

    /// The revocation that ended it, by the edge or by either phone.
    pub(super) fn ending(self, grant: &Grant) -> Option<u64> {
        let numbers = self.restrictions(grant).map(|restriction| restriction.revoked);
        numbers.into_iter().filter(|number| *number != 0).chain(self.ended_by(grant)).min()
    }

    /// Earlier phones' grants count too: one whose far end was revoked as well has not been passed on yet.
    pub(super) fn latest_grants_of_name(self, device: DeviceIndex) -> BTreeSet<GrantIndex> {
        let grants = self.grants_of_name(device).map(|grant| &self.grants[grant]);
        grants.filter_map(|grant| self.latest_grant(grant.sender, grant.recipient)).collect()
    }

    /// The latest grant of each edge that the measure names by an unrevoked grant that has ended, or whose phone has.
    pub(super) fn latest_for_earlier_phones(self, measure: &pb::Measure) -> impl Iterator<Item = GrantIndex> {
        let named =
            subjects(measure).filter_map(move |id| Some(&self.grants[self.grants.by_id(GrantId(id))?]));
        let earlier = named.filter(move |grant| self.is_dead(grant) && !grant.restriction.is_revoked());
        earlier.filter_map(move |grant| self.latest_grant(grant.sender, grant.recipient))
    }

    fn lasted_until(self, grant: GrantIndex) -> u64 {
        self.ending(&self.grants[grant]).unwrap_or(u64::MAX)
    }

    /// With those of phones that had the same names before.
    pub(crate) fn grants_between(
        self,
        sender: DeviceIndex,
        recipient: DeviceIndex,
    ) -> impl DoubleEndedIterator<Item = GrantIndex> {
        self.with_dormant(sender, recipient).filter(move |grant| !self.grants[*grant].is_dormant())
    }

    /// Those that may yet be woken.
    pub(super) fn dormant_grants(
        self,
        sender: DeviceIndex,
        recipient: DeviceIndex,
    ) -> impl Iterator<Item = GrantIndex> {
        let is_dormant = move |grant: &Grant| grant.is_dormant() && !self.is_dead(grant);
        self.with_dormant(sender, recipient).filter(move |grant| is_dormant(&self.grants[*grant]))
    }

    pub(super) fn with_dormant(
        self,
        sender: DeviceIndex,
        recipient: DeviceIndex,
    ) -> impl DoubleEndedIterator<Item = GrantIndex> {
        let (from, to) = self.edge_key(sender, recipient);
        self.grants.between_lines(from, to..=to)
    }

    /// Of the same sender's earlier grants to the same name, the last to end, and by which revocation.
    pub(crate) fn predecessor(self, index: GrantIndex) -> Option<(u64, GrantId)> {
        let Grant { sender, recipient, .. } = self.grants[index];
        let end = self.ending(&self.grants[index]).unwrap_or(u64::MAX);
        let others = self.with_dormant(sender, recipient).map(|other| &self.grants[other]);
        let ended = others
            .filter(|grant| grant.sender == sender)
            .filter_map(|grant| Some((self.ending(grant)?, grant.id)));
        ended.filter(|(number, _)| *number < end).max()
    }

    /// The same sender's first grant to the same name, unless that is this one.
    pub(crate) fn first_grant(self, index: GrantIndex) -> Option<&'a Grant> {
        let Grant { sender, recipient, .. } = self.grants[index];
        let own = self.with_dormant(sender, recipient).filter(|it| self.grants[*it].sender == sender);
        let first = own.min_by_key(|it| (self.lasted_until(*it), self.grants[*it].not_before));
        first.filter(|it| *it != index).map(|it| &self.grants[it])
    }

    /// The latest grant to the same recipient from a phone that had the sender's name before.
    pub(crate) fn earlier_phones_grant(self, index: GrantIndex) -> Option<GrantId> {
        let Grant { sender, recipient, .. } = self.grants[index];
        // After a restore, indexes are in the order in which cards came back.
        let rank = |phone: DeviceIndex| {
            (self.devices[phone].holds_name, self.dates.moment(self.devices[phone].issue.at), phone)
        };
        let others = self.grants_between(sender, recipient).map(|other| &self.grants[other]);
        let earlier =
            others.filter(|grant| grant.recipient == recipient && rank(grant.sender) < rank(sender));
        earlier.max_by_key(|grant| (rank(grant.sender), grant.not_before)).map(|grant| grant.id)
    }

    /// With those of phones that had the same name before or after.
    pub(crate) fn grants_from_name(self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.grants.between_lines(self.devices[device].line, 0..=u32::MAX)
    }

    /// From and to all the phones that have had its name.
    pub(crate) fn grants_of_name(self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.grants_from_name(device).chain(self.grants_to_name(device))
    }

    pub(super) fn grants_to_name(self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.devices.phones_of_name(device).flat_map(move |phone| self.grants.to(phone))
    }

    /// From it, and then to it.
    pub(crate) fn grants_of(self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        let outgoing =
            self.grants_from_name(device).filter(move |grant| self.grants[*grant].sender == device);
        outgoing.chain(self.grants.to(device).filter(move |grant| self.grants[*grant].sender != device))
    }

    /// Those of the edge, its sender and its recipient.
    pub(crate) fn restrictions(self, grant: &Grant) -> [Restriction; 3] {
        [grant.restriction, self.devices[grant.sender].restriction, self.devices[grant.recipient].restriction]
    }

    /// Whether the grant has ended, or the edge or either of its devices is revoked.
    pub(crate) fn is_dead(self, grant: &Grant) -> bool {
        self.ending(grant).is_some()
    }

    /// The grant, and if it is alive, any other live one that a restore has left on its edge. Senders may be
    /// using either, so they end together.
    pub(super) fn live_twins(self, index: GrantIndex) -> Vec<GrantIndex> {
        let grant = &self.grants[index];
        let is_twin = |other: GrantIndex| !self.is_dead(grant) && !self.is_dead(&self.grants[other]);
        self.grants_between(grant.sender, grant.recipient)
            .filter(|&other| other == index || is_twin(other))
            .collect()
    }

    /// Whether its sender is revoked, and what was released on it needs the edge's renewals to arrive.
    pub(super) fn carries_released_mail(self, index: GrantIndex) -> bool {
        let grant = &self.grants[index];
        let [_, sender, recipient] = self.restrictions(grant);
        sender.is_revoked()
            && !recipient.is_revoked()
            && !self.is_closed(grant)
            && self.grants.ends_before_released_mail(index)
    }

    /// The revocation that ended it without cause.
    pub(crate) fn ended_by(self, grant: &Grant) -> Option<u64> {
        self.grants.ended_by(grant.id)
    }
}
