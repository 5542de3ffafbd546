//! Missions that keep themselves filled.
//!
//! Only their leads, and others whom an operator has named, have a membership on record. The rest follow from the
//! roster, so whatever goes by a device's own missions does not see them. [`Outlook`] says who they are, and
//! `dropouts` tells relays as they go and come back.

use postern_admin::Fill;
use postern_wire::limits::EDITION_LAG_MAX;
use postern_wire::{MissionTag, Time, pb};

use super::holds::{Dropout, Leaving};
use super::*;

/// Relays stop a mission's orders for as long as a leaving stands. So any leaving keeps a name out of a filled mission.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Bar {
    UntilNamed,
    /// By a change that states its zone or the mission's fill, or gives it its first mission. It is not enough that the
    /// log's state would take it in: a restore can bring a leaving back and lose the new zone that was its cause.
    UntilReadmitted,
}

impl Leavings<'_> {
    pub(super) fn bar(self, device: DeviceIndex, mission: MissionTag) -> Option<Bar> {
        let is_by_roster = |it: Leaving| !it.is_confirmed && self.directory.sync_dates.contains(it.since);
        match self.standing(device, mission) {
            Some(leaving) if leaving.is_exception && !is_by_roster(leaving) => Some(Bar::UntilNamed),
            Some(_) if self.holds.is_suspended(self.phones(device), mission) => None,
            Some(_) => Some(Bar::UntilReadmitted),
            None => (self.dropout(device, mission) == Some(Dropout::Out)).then_some(Bar::UntilReadmitted),
        }
    }

    pub(super) fn dropout(self, device: DeviceIndex, mission: MissionTag) -> Option<Dropout> {
        self.phones(device).find_map(|phone| self.holds.dropouts.get(&(phone, mission))).map(|it| it.0)
    }

    /// The number and the date of the revocation that has last told relays of that.
    pub(super) fn revocation_of_dropout(
        self,
        device: DeviceIndex,
        mission: MissionTag,
    ) -> Option<(u64, Time)> {
        self.phones(device)
            .filter_map(|phone| self.holds.dropouts.get(&(phone, mission)))
            .map(|it| it.1)
            .max()
    }

    /// The missions that take the name in by themselves, on a footing that is suspended.
    pub(crate) fn suspended_by_fill(self, device: DeviceIndex) -> impl Iterator<Item = MissionTag> {
        let tags = self.missions.filled().map(move |it| self.missions.tag(it));
        tags.filter(move |it| self.dropout(device, *it) == Some(Dropout::Suspended))
    }

    /// Whether the name has left the mission or dropped out of it, and no operator has made that an exception.
    pub(crate) fn may_be_readmitted(self, device: DeviceIndex, mission: MissionTag) -> bool {
        self.bar(device, mission) == Some(Bar::UntilReadmitted)
    }

    /// Whether it is a leaver, and had been named for the mission.
    pub(crate) fn has_reservation(self, device: DeviceIndex, mission: MissionTag) -> bool {
        self.is_leaver(device) && self.standing(device, mission).is_some_and(|it| it.is_reservation)
    }

    /// Whether the name has a reservation from before release 0.6.0, or its membership dates from a return with one.
    /// In an ordinary mission only a lead's counts, since the return names the mission but need not name the part.
    pub(crate) fn was_reserved_by_release(self, device: DeviceIndex, mission: MissionIndex) -> bool {
        let tag = self.missions.tag(mission);
        let is_reserved = match self.missions.membership(device, mission) {
            Some(own) => {
                self.phones(device).any(|it| self.holds.reinstated.get(&(it, tag)) == Some(&own.issue.at))
            }
            None => {
                self.has_reservation(device, tag)
                    && self.standing(device, tag).is_some_and(|it| it.is_exception)
            }
        };
        is_reserved && (self.missions.is_filled(mission) || self.leads_or_led(device, mission))
    }

    /// Whether the name leads the mission, or did until a roster left it out.
    pub(crate) fn leads_or_led(self, device: DeviceIndex, mission: MissionIndex) -> bool {
        self.part(device, mission) == Part::Lead
            || self.led_until_unlisted(device, self.missions.tag(mission))
    }

    /// All of those.
    pub(crate) fn reserved_by_release(self) -> impl Iterator<Item = (DeviceIndex, MissionIndex)> {
        let all = self.holds.leavings().chain(self.holds.reinstated.keys().copied());
        let places = all.filter_map(move |(phone, tag)| {
            Some((self.devices.holder(self.devices.by_id(phone)?), self.missions.by_tag(tag)?))
        });
        places.filter(move |it| self.was_reserved_by_release(it.0, it.1))
    }

    /// Those of them whose names were suspended there when they left the roster, and have yet to return.
    pub(crate) fn reserved_while_suspended(self) -> impl Iterator<Item = (DeviceIndex, MissionIndex)> {
        self.reserved_by_release().filter(move |&(device, mission)| {
            let standing = self.standing(device, self.missions.tag(mission));
            self.is_leaver(device) && standing.is_some_and(|it| it.ends_suspension)
        })
    }

    /// Of the phone's name, whether or not a membership is on record.
    pub(super) fn part(self, device: DeviceIndex, mission: MissionIndex) -> Part {
        let membership = Outlook::PRESENT.membership(self.directory, self.devices.holder(device), mission);
        membership.as_ref().map_or(Part::Outsider, Membership::part)
    }

    /// The filled missions that a grant names. Only a lead's do, or any member could give its neighbours their orders.
    pub(super) fn announced_missions(self, grant: &Grant) -> impl Iterator<Item = MissionIndex> {
        let &Grant { sender, recipient, .. } = grant;
        let has_led = move |tag| self.standing(sender, tag).is_some_and(|it| it.has_led == Some(true));
        self.missions.filled().filter(move |it| {
            self.missions
                .membership(sender, *it)
                .map_or_else(|| has_led(self.missions.tag(*it)), |own| own.leads)
                && self.part(recipient, *it) != Part::Outsider
                && !self.has_missed_suspension(recipient, *it)
        })
    }

    /// Whether the phone is newer than the suspension that its membership rests on, so that relays would not hold its orders.
    fn has_missed_suspension(self, phone: DeviceIndex, mission: MissionIndex) -> bool {
        let (tag, id) = (self.missions.tag(mission), self.devices[phone].id);
        (self.is_suspended(Footing::Rule(mission)) || self.dropout(phone, tag).is_some())
            && self.missions.membership(phone, mission).is_none()
            && !self.holds.dropouts.contains_key(&(id, tag))
            && !self.holds.is_suspended([id].into_iter(), tag)
    }

    /// Whether the name is in the mission, or relays have been told that it has left. No leaving or return changes that,
    /// so a grant that goes by it cannot lag behind one.
    pub(crate) fn is_or_was_in(self, device: DeviceIndex, mission: MissionIndex) -> bool {
        let tag = self.missions.tag(mission);
        self.part(device, mission) != Part::Outsider
            || self.has_left(device, tag)
            || self.dropout(device, tag).is_some()
    }

    /// The filled missions that both ends are in, and that the sender does not lead.
    pub(crate) fn shared_but_not_led(self, grant: &Grant) -> impl Iterator<Item = MissionIndex> {
        let &Grant { sender, recipient, .. } = grant;
        self.missions.filled().filter(move |it| {
            self.part(sender, *it) == Part::Member && self.part(recipient, *it) != Part::Outsider
        })
    }
}

impl Directory {
    /// Those on record, and those that the mission takes in by itself.
    pub(crate) fn members(&self, mission: MissionIndex) -> impl Iterator<Item = DeviceIndex> {
        self.members_if(Some(mission), None)
    }

    /// If it were given that fill. A `mission` of `None` is yet to be made.
    pub(crate) fn members_if(
        &self,
        mission: Option<MissionIndex>,
        fill: Option<&Fill>,
    ) -> impl Iterator<Item = DeviceIndex> {
        let (named, after) = (
            mission.map(|it| &self.missions.members(it).all),
            Outlook::with_fill(mission.zip(fill.cloned())),
        );
        let fill = fill.or(mission.map(|it| self.missions.fill(it))).cloned().unwrap_or_default();
        let end = if fill == Fill::Named { 0 } else { self.devices.len() as DeviceIndex };
        let is_taken_in = move |it: &DeviceIndex| match mission.zip(named) {
            _ if !self.devices[*it].holds_name => false,
            Some((mission, named)) => !named.contains(it) && after.membership(self, *it, mission).is_some(),
            None => fill.covers(&self.devices[*it].zone) && after.is_in_any_mission(self, *it),
        };
        named.into_iter().flatten().copied().chain((0..end).filter(is_taken_in))
    }

    /// Those on record come first. The others bear the issue of their rule.
    pub(crate) fn memberships(&self, device: DeviceIndex) -> impl Iterator<Item = Membership> {
        let unnamed =
            self.missions.filled().filter(move |it| self.missions.membership(device, *it).is_none());
        let taken_in = unnamed.filter_map(move |it| Outlook::PRESENT.membership(self, device, it));
        self.missions.memberships(device).iter().copied().chain(taken_in)
    }

    pub(crate) fn has_rule_for(&self, device: DeviceIndex) -> bool {
        self.memberships(device).any(|it| self.missions[it.mission].rule.is_some())
    }

    /// The first filled mission that the name leads.
    pub(crate) fn announces_to(&self, device: DeviceIndex) -> Option<MissionIndex> {
        self.missions.filled().find(|it| self.missions.part(self.devices.holder(device), *it) == Part::Lead)
    }

    pub(crate) fn is_named_for_filled(&self, device: DeviceIndex) -> bool {
        self.missions.filled().any(|it| self.missions.membership(self.devices.holder(device), it).is_some())
    }

    /// Whether the name is or was on record in a filled mission.
    pub(crate) fn may_have_announced(&self, device: DeviceIndex) -> bool {
        self.is_named_for_filled(device)
            || self.missions.filled().any(|it| self.leavings().has_left(device, self.missions.tag(it)))
    }

    /// Whether a rule has made the grant, and nothing but a filled mission's permits it, if anything does.
    pub(crate) fn is_only_for_announcements(&self, index: GrantIndex, now: Time) -> bool {
        self.grants.is_by_rule(index)
            && self.grants.explicit_until(index) <= now
            && Outlook::PRESENT.permitting(self, &self.grants[index]).all(|it| self.missions.is_filled(it))
    }

    /// The same, for a grant from or to one who leads such a mission now.
    pub(crate) fn is_open_for_announcements(&self, index: GrantIndex, now: Time) -> bool {
        let Grant { sender, recipient, .. } = self.grants[index];
        let is_report = || Outlook::PRESENT.permits(self, &self.grants[index]);
        (self.announces_to(sender).is_some() || (self.announces_to(recipient).is_some() && is_report()))
            && self.is_only_for_announcements(index, now)
    }

    /// The same, for a grant by which a mere member writes to one who leads such a mission, or may have.
    pub(crate) fn is_only_for_reports(&self, index: GrantIndex, now: Time) -> bool {
        let Grant { sender, recipient, .. } = self.grants[index];
        let has_led = |mission| {
            let leaving = self.leavings().standing(sender, self.missions.tag(mission));
            leaving.is_some_and(|it| it.has_led != Some(false))
        };
        self.may_have_announced(recipient)
            && self.is_only_for_announcements(index, now)
            && (!self.may_have_announced(sender)
                || (self.announces_to(recipient).is_some()
                    && self.announces_to(sender).is_none()
                    && !self.missions.filled().any(has_led)))
    }

    /// For a grant that does not name the filled mission. See [`pb::Grant::joined`].
    pub(crate) fn end_of_outside_orders(
        &self,
        grant: &Grant,
        mission: MissionIndex,
        filled_at: Time,
    ) -> Option<pb::Joining> {
        // Relays go on admitting by the earlier edition until this one comes.
        let (leavings, tag, end) = (self.leavings(), self.missions.tag(mission), filled_at + EDITION_LAG_MAX);
        if grant.not_before >= end
            || !leavings.is_or_was_in(grant.recipient, mission)
            || leavings.has_missed_suspension(grant.recipient, mission)
        {
            return None;
        }
        let joined_at = self.joining(grant, tag).map(|it| Time(it.at).min(end));
        let at = joined_at.or(leavings.was_never_in(grant.sender, mission).then_some(end))?;
        Some(pb::Joining { mission: tag.to_bytes(), at: at.0 })
    }

    pub(in crate::state) fn set_fill(&mut self, mission: MissionIndex, fill: Fill) {
        if *self.missions.fill(mission) != fill {
            self.missions.set_fill(mission, fill);
            self.outdate_grants_of_named(mission);
        }
    }

    pub(in crate::state) fn outdate_grants_of_named(&mut self, mission: MissionIndex) {
        for named in self.missions.members(mission).all.clone() {
            self.outdate_grants_of(named);
        }
    }

    /// The grants to the phone that may name a filled mission, or have done so.
    pub(crate) fn announcements_to(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.grants.to(device).filter(|it| self.may_have_announced(self.grants[*it].sender))
    }

    /// Of a mission that is or was filled. One that is no longer stopped with its present rule at the latest.
    pub(super) fn may_have_had_orders(&self, device: DeviceIndex, mission: MissionIndex) -> bool {
        if self.missions.is_filled(mission) {
            return self.announcements_to(device).next().is_some();
        }
        let was_named = |sender| !self.leavings().was_never_in(sender, mission);
        let added = self.dates.moment(self.devices[device].issue.at);
        self.missions[mission].rule.is_some_and(|it| added <= self.dates.moment(it.issue.at))
            && self.grants.to(device).any(|it| was_named(self.grants[it].sender))
    }

    pub(in crate::state) fn publish_announcements_to(&mut self, device: DeviceIndex) {
        let live = self.announcements_to(device).filter(|it| !self.edges().is_dead(&self.grants[*it]));
        Vec::from_iter(live).into_iter().for_each(|grant| self.publish_grant(grant));
    }

    /// Returns whether that is another zone.
    pub(in crate::state) fn move_to_zone(&mut self, device: DeviceIndex, zone: &Arc<str>) -> bool {
        let is_other = self.devices[device].zone != *zone;
        if is_other {
            self.set_zone(device, zone.clone());
            self.revise_card(device);
        }
        is_other
    }

    /// The caller publishes the card.
    pub(super) fn set_zone(&mut self, device: DeviceIndex, zone: Arc<str>) {
        let old = std::mem::replace(&mut self.devices.edit(device).zone, zone.clone());
        let differs = |it| self.missions.fill(it).covers(&old) != self.missions.fill(it).covers(&zone);
        if self.missions.filled().any(differs) {
            let is_live = |it: &GrantIndex| !self.edges().is_dead(&self.grants[*it]);
            for grant in Vec::from_iter(self.grants.to(device).filter(is_live)) {
                self.publish_grant(grant);
            }
        }
    }
}
