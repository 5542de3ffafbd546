//! Missions that keep themselves filled.
//!
//! Only their leads, and others whom an operator has named, have a membership on record. The rest follow from the
//! roster, so nothing is logged as they come and go, and whatever goes by a device's own missions does not see them.

use postern_admin::Fill;
use postern_wire::Time;

use super::*;

impl Leavings<'_> {
    /// Whether a mission that is filled in this way takes in the phone, which holds its name.
    pub(super) fn is_taken_in(self, device: DeviceIndex, mission: MissionIndex, fill: &Fill) -> bool {
        self.is_eligible(device, mission, fill) && !self.is_in_no_mission(device)
    }

    /// The same, if the device is in any mission.
    pub(super) fn is_eligible(self, device: DeviceIndex, mission: MissionIndex, fill: &Fill) -> bool {
        fill.covers(&self.devices[device].zone) && !self.has_left(device, self.missions.tag(mission))
    }

    /// Of the phone's name, whether or not a membership is on record.
    pub(super) fn part(self, device: DeviceIndex, mission: MissionIndex) -> Part {
        let device = self.devices.holder(device);
        match self.missions.part(device, mission) {
            Part::Outsider if self.is_taken_in(device, mission, self.missions.fill(mission)) => Part::Member,
            part => part,
        }
    }

    /// The filled missions that a grant names. Only a lead's do, or any member could give its neighbours their orders.
    pub(super) fn announced_missions(self, grant: &Grant) -> impl Iterator<Item = MissionIndex> {
        let &Grant { sender, recipient, .. } = grant;
        let has_led = move |tag| {
            self.has_left(sender, tag) && self.of(sender).get(&tag).is_some_and(|it| it.has_led == Some(true))
        };
        self.missions.filled().filter(move |it| {
            (self.missions.part(sender, *it) == Part::Lead || has_led(self.missions.tag(*it)))
                && self.part(recipient, *it) != Part::Outsider
        })
    }
}

impl Directory {
    /// Those on record, and those that the mission takes in by itself.
    pub(crate) fn members(&self, mission: MissionIndex) -> impl Iterator<Item = DeviceIndex> {
        self.members_if(Some(mission), self.missions.fill(mission))
    }

    /// If it were filled in that way. `None` is a mission that is yet to be made.
    pub(crate) fn members_if(
        &self,
        mission: Option<MissionIndex>,
        fill: &Fill,
    ) -> impl Iterator<Item = DeviceIndex> {
        let (named, leavings) = (mission.map(|it| &self.missions.members(it).all), self.leavings());
        let end = if *fill == Fill::Named { 0 } else { self.devices.len() as DeviceIndex };
        let is_taken_in = move |it: &DeviceIndex| match mission.zip(named) {
            _ if !self.devices[*it].holds_name => false,
            Some((mission, named)) => !named.contains(it) && leavings.is_taken_in(*it, mission, fill),
            None => fill.covers(&self.devices[*it].zone) && !leavings.is_in_no_mission(*it),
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

    /// Whether the name is or was on record in a filled mission.
    pub(crate) fn may_have_announced(&self, device: DeviceIndex) -> bool {
        self.missions.filled().any(|it| {
            self.missions.part(self.devices.holder(device), it) != Part::Outsider
                || self.leavings().has_left(device, self.missions.tag(it))
        })
    }

    /// Whether a rule has made the grant, and nothing but a filled mission's permits it, if anything does.
    pub(crate) fn is_only_for_announcements(&self, index: GrantIndex, now: Time) -> bool {
        self.grants.is_by_rule(index)
            && self.grants.explicit_until(index) <= now
            && Outlook::PRESENT.permitting(self, &self.grants[index]).all(|it| self.missions.is_filled(it))
    }

    /// The same, for the grant of one who leads such a mission now.
    pub(crate) fn is_open_for_announcements(&self, index: GrantIndex, now: Time) -> bool {
        self.announces_to(self.grants[index].sender).is_some() && self.is_only_for_announcements(index, now)
    }

    pub(in crate::state) fn set_fill(&mut self, mission: MissionIndex, fill: Fill) {
        if *self.missions.fill(mission) != fill {
            self.missions.set_fill(mission, fill);
            for named in self.missions.members(mission).all.clone() {
                self.outdate_grants_of(named);
            }
        }
    }

    /// The caller publishes the card.
    pub(super) fn set_zone(&mut self, device: DeviceIndex, zone: Arc<str>) {
        let old = std::mem::replace(&mut self.devices.edit(device).zone, zone.clone());
        let differs = |it| self.missions.fill(it).covers(&old) != self.missions.fill(it).covers(&zone);
        if self.missions.filled().any(differs) {
            self.rezoned.push(device);
            let is_live = |it: &GrantIndex| !self.edges().is_dead(&self.grants[*it]);
            for grant in Vec::from_iter(self.grants.to(device).filter(is_live)) {
                self.publish_grant(grant);
            }
        }
    }

    /// The devices whose missions a new zone has changed since the state was opened.
    pub(crate) fn rezoned(&self) -> &[DeviceIndex] {
        &self.rezoned
    }
}
