//! Who has left what, and what follows from that for an edge. A leaving counts for a name, whichever of the
//! name's phones the revocation has named.

use std::collections::BTreeMap;

use postern_wire::{DeviceId, MissionTag, Time};
use serde::{Deserialize, Serialize};

use super::Directory;
use super::dates::{Dates, Moment};
use super::devices::Devices;
use super::holds::{Holds, Leaving, ROSTER, RULE};
use super::missions::{LONG_LIST, Missions, Move, Part};
use super::records::{DeviceIndex, Grant, Membership, MissionIndex};

/// One of the things that a rule's permit rests on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Footing {
    Rule(MissionIndex),
    /// Of the phone that holds the name.
    Membership(DeviceIndex, MissionIndex),
}

#[derive(Clone, Copy)]
pub(crate) struct Leavings<'a> {
    pub(super) directory: &'a Directory,
    pub(super) devices: &'a Devices,
    pub(super) missions: &'a Missions,
    pub(super) holds: &'a Holds,
    pub(super) dates: &'a Dates,
}

impl Leavings<'_> {
    /// Whether a roster has left the name out, and none has listed it since.
    pub(crate) fn is_leaver(self, device: DeviceIndex) -> bool {
        self.has_no_membership(device) && self.has_left(device, ROSTER)
    }

    /// Whether it is a leaver, and led the mission until the roster left it out.
    pub(crate) fn led_until_unlisted(self, device: DeviceIndex, mission: MissionTag) -> bool {
        self.part_until_unlisted(device, mission) == Part::Lead
    }

    /// The part on record that a leaver had until the roster left it out.
    pub(crate) fn part_until_unlisted(self, device: DeviceIndex, mission: MissionTag) -> Part {
        let leavings = if self.is_leaver(device) { self.of(device) } else { BTreeMap::new() };
        match leavings
            .get(&mission)
            .zip(leavings.get(&ROSTER))
            .filter(|(own, roster)| own.number == roster.number && !own.is_confirmed)
        {
            Some((own, _)) if own.has_led == Some(true) => Part::Lead,
            Some(_) => Part::Member,
            None => Part::Outsider,
        }
    }

    /// And not on its way to one.
    pub(crate) fn is_in_no_mission(self, device: DeviceIndex) -> bool {
        self.has_no_membership(device) && !self.is_between_missions(device)
    }

    pub(crate) fn has_no_membership(self, device: DeviceIndex) -> bool {
        self.missions.memberships(self.devices.holder(device)).is_empty()
    }

    /// Whether a roster in parts has taken the name out of its missions, and is yet to give it the new ones.
    pub(crate) fn is_between_missions(self, device: DeviceIndex) -> bool {
        self.has_no_membership(device)
            && self.of(device).into_values().max_by_key(|it| it.number).is_some_and(|it| it.is_half_of_move)
    }

    /// Whether its leaving of the mission was the first half of a move, and it has been given no part since.
    pub(crate) fn is_on_its_way_from(self, device: DeviceIndex, mission: MissionTag) -> bool {
        let memberships = self.missions.memberships(self.devices.holder(device));
        self.standing(device, mission).is_some_and(|leaving| {
            let is_older =
                |it: &Membership| self.dates.moment(it.issue.at) <= self.dates.moment(leaving.since);
            // One who has left her new mission too has no later membership either.
            leaving.is_half_of_move && memberships.iter().all(is_older) && !self.is_in_no_mission(device)
        })
    }

    pub(crate) fn has_left(self, device: DeviceIndex, mission: MissionTag) -> bool {
        self.number_of(device, mission).is_some()
    }

    /// The revocation by which the name has left the mission, unless it has returned.
    pub(crate) fn number_of(self, device: DeviceIndex, mission: MissionTag) -> Option<u64> {
        self.standing(device, mission).map(|it| it.number)
    }

    pub(super) fn standing(self, device: DeviceIndex, mission: MissionTag) -> Option<Leaving> {
        self.phones(device).filter_map(|phone| self.holds.leaving(phone, mission)).max_by_key(|it| it.number)
    }

    /// A suspended membership or rule permits nothing, but stays on record. So a roster can still end or change it,
    /// and a resumption brings back only what is left.
    pub(crate) fn is_suspended(self, footing: Footing) -> bool {
        match footing {
            Footing::Rule(mission) => self.holds.is_suspended([RULE].into_iter(), self.missions.tag(mission)),
            Footing::Membership(device, mission) => {
                self.holds.is_suspended(self.phones(device), self.missions.tag(mission))
            }
        }
    }

    /// Those on record that a release before 0.6.0 has suspended, to which every leaving was an exception.
    pub(crate) fn suspended_by_release(self) -> impl Iterator<Item = Membership> {
        let all = self.holds.suspensions.iter();
        all.filter(move |it| self.holds.leaving(it.0, it.1).is_some_and(|it| it.is_exception)).filter_map(
            move |&(phone, tag)| {
                let device = self.devices.holder(self.devices.by_id(phone)?);
                self.missions.membership(device, self.missions.by_tag(tag)?).copied()
            },
        )
    }

    pub(crate) fn suspended_places(self) -> impl Iterator<Item = (DeviceIndex, MissionIndex)> {
        self.holds.suspensions.iter().filter_map(move |&(phone, tag)| {
            Some((self.devices.holder(self.devices.by_id(phone)?), self.missions.by_tag(tag)?))
        })
    }

    pub(crate) fn suspended_missions(self, device: DeviceIndex) -> impl Iterator<Item = MissionTag> {
        self.former_missions(device).filter(move |tag| self.holds.is_suspended(self.phones(device), *tag))
    }

    /// Those that the name has left, and not returned to. A restore may have forgotten the name of one that is empty.
    pub(crate) fn former_missions(self, device: DeviceIndex) -> impl Iterator<Item = MissionTag> {
        self.of(device).into_keys().filter(|tag| *tag != ROSTER)
    }

    /// When the name last left anything that it has not returned to.
    pub(crate) fn last_leaving(self, device: DeviceIndex) -> Time {
        self.of(device).into_values().map(|it| it.since).max().unwrap_or_default()
    }

    /// Whether the name's missions, or its parts in them, may have changed after that time.
    pub(crate) fn has_moved_after(self, device: DeviceIndex, time: Time) -> bool {
        let made = self.missions.memberships(self.devices.holder(device)).iter().map(|it| it.issue.at);
        made.chain([self.last_move(device)]).any(|at| self.dates.moment(at) > self.dates.moment(time))
    }

    /// The missions that it has left after that time, and not returned to.
    pub(crate) fn left_after(self, device: DeviceIndex, time: Time) -> impl Iterator<Item = MissionTag> {
        let is_later = move |it: &Leaving| self.dates.moment(it.since) > self.dates.moment(time);
        self.of(device).into_iter().filter(move |(_, it)| is_later(it)).map(|(tag, _)| tag)
    }

    /// When the name last left anything, or returned.
    pub(super) fn last_move(self, device: DeviceIndex) -> Time {
        self.phones(device)
            .filter_map(|phone| self.holds.last_moves.get(&phone))
            .copied()
            .max()
            .unwrap_or_default()
    }

    /// Those of the former ordinary missions that it has left last, in one revocation.
    pub(crate) fn last_missions(self, device: DeviceIndex) -> impl Iterator<Item = MissionTag> {
        let mut all = self.of(device);
        all.retain(|tag, _| *tag != ROSTER && !self.missions.is_filled_by_tag(*tag));
        let last = all.values().map(|it| it.number).max();
        all.into_iter().filter(move |(_, it)| Some(it.number) == last).map(|(tag, _)| tag)
    }

    /// The ordinary missions that relays know it to have returned to, if it is in none. Only a restore that has brought
    /// back a return, and not the card that went with it, leaves any.
    pub(crate) fn unfinished_returns(self, device: DeviceIndex) -> impl Iterator<Item = MissionTag> {
        let holder = self.devices.holder(device);
        let phones = self.has_no_membership(holder).then(|| self.phones(holder)).into_iter().flatten();
        let returns = phones.flat_map(move |phone| self.holds.returns_of(phone));
        returns.filter(move |tag| !self.missions.is_filled_by_tag(*tag))
    }

    /// The last revocation by which `device` has left the roster, or a mission that `other` is or was in.
    pub(crate) fn parting(self, device: DeviceIndex, other: DeviceIndex) -> Option<u64> {
        self.partings(device, other).map(|(_, leaving)| leaving.number).max()
    }

    /// The end of the edge whose leaving a file's row or a routine renewal would undo.
    ///
    /// That is one who is in no mission, or who has left the other's: if the edge is held, or if it was last granted
    /// before that leaving and the two share no mission now. Such a grant lasts until it lapses, and no longer.
    /// A filled mission neither keeps a grant renewable nor stops its renewals.
    ///
    /// `latest` comes with when it was last granted.
    pub(crate) fn departed_end(
        self,
        (from, to): (DeviceIndex, DeviceIndex),
        latest: Option<(&Grant, Moment)>,
    ) -> Option<DeviceIndex> {
        let has_parted = |end, other, (grant, granted): (&Grant, Moment)| match self.holds.on(grant.id) {
            Some(_) if !grant.restriction.is_revoked() => self.parting(end, other).is_some(),
            _ => {
                !self.share_mission(end, other)
                    && self.partings(end, other).any(|(tag, it)| {
                        !self.missions.is_filled_by_tag(tag) && self.dates.moment(it.since) >= granted
                    })
            }
        };
        let has_left = |&(end, other): &(DeviceIndex, DeviceIndex)| {
            self.is_in_no_mission(end)
                || self.is_left_with_filled_missions(end)
                || latest.is_some_and(|grant| has_parted(end, other, grant))
        };
        [(from, to), (to, from)].into_iter().find(has_left).map(|(end, _)| end)
    }

    fn is_left_with_filled_missions(self, device: DeviceIndex) -> bool {
        self.missions.ordinary(self.devices.holder(device)).next().is_none()
            && !self.has_no_membership(device)
            && self.last_missions(device).next().is_some()
    }

    fn partings(
        self,
        device: DeviceIndex,
        other: DeviceIndex,
    ) -> impl Iterator<Item = (MissionTag, Leaving)> {
        let is_shared = move |tag: MissionTag| {
            let is_member = |mission| self.part(other, mission) != Part::Outsider;
            tag == ROSTER || self.has_left(other, tag) || self.missions.by_tag(tag).is_some_and(is_member)
        };
        self.of(device).into_iter().filter(move |(tag, _)| is_shared(*tag))
    }

    fn share_mission(self, one: DeviceIndex, other: DeviceIndex) -> bool {
        let mut ends = [one, other].map(|end| self.devices.holder(end));
        ends.sort_by_key(|end| self.missions.memberships(*end).len());
        self.missions.ordinary(ends[0]).any(|it| self.missions.membership(ends[1], it).is_some())
    }

    /// Whether the phone's grants must not take the mission's orders. They do while its membership is suspended, or
    /// senders would give theirs up. But relays hold those only for the phones that a suspension has named.
    pub(crate) fn is_out_of(self, phone: DeviceIndex, mission: MissionTag) -> bool {
        self.has_left(phone, mission)
            && !self.holds.is_suspended([self.devices[phone].id].into_iter(), mission)
    }

    pub(crate) fn was_never_in(self, device: DeviceIndex, mission: MissionIndex) -> bool {
        self.missions.part(self.devices.holder(device), mission) == Part::Outsider
            && !self.has_left(device, self.missions.tag(mission))
    }

    /// Whether the sender has never been in any of the recipient's missions.
    pub(crate) fn is_from_outsider(self, grant: &Grant) -> bool {
        let recipient = self.devices.holder(grant.recipient);
        let is_recipients = |tag| {
            self.missions.by_tag(tag).is_some_and(|it| self.missions.membership(recipient, it).is_some())
        };
        !self.share_mission(grant.sender, recipient)
            && !self.former_missions(grant.sender).any(is_recipients)
            && self.announced_missions(grant).next().is_none()
            && self.shared_but_not_led(grant).all(|it| self.missions.membership(grant.sender, it).is_none())
    }

    /// The missions that a grant names: its recipient's, or if those are very many, the ones that its sender shares.
    /// A sender who has left keeps her held grant, and is not to follow by it where the recipient goes.
    pub(crate) fn named_missions(self, grant: &Grant) -> Vec<MissionIndex> {
        let is_long = self.missions.memberships(grant.recipient).len() > LONG_LIST;
        let candidates = (self.missions.ordinary(if is_long { grant.sender } else { grant.recipient }))
            .filter(|it| self.missions.part(grant.recipient, *it) != Part::Outsider)
            .chain(self.announced_missions(grant));
        let is_member = |mission: &MissionIndex| {
            !(self.is_suspended(Footing::Membership(grant.recipient, *mission))
                && self.is_out_of(grant.recipient, self.missions.tag(*mission)))
        };
        let has_parted =
            self.holds.on(grant.id).is_some() && self.parting(grant.sender, grant.recipient).is_some();
        let may_know = |mission: &MissionIndex| {
            !has_parted
                || self.missions.part(grant.sender, *mission) != Part::Outsider
                || self.has_left(grant.sender, self.missions.tag(*mission))
        };
        candidates.filter(is_member).filter(may_know).collect()
    }

    /// Takes names out of the missions that the list of revocations says they have left. Only a restore that
    /// has brought back a leaving, and not the card that went with it, gives this anything to do.
    pub(crate) fn unfinished(self) -> Vec<Move> {
        let mut moves = Vec::new();
        for (phone, tag) in self.holds.leavings() {
            let Some(device) = self.devices.by_id(phone).map(|it| self.devices.holder(it)) else { continue };
            let own = self.missions.memberships(device).iter().map(|it| it.mission);
            let left = own.filter(|mission| tag == ROSTER || self.missions.tag(*mission) == tag);
            let names = left.map(|mission| self.missions[mission].name.clone());
            moves.extend(names.map(|mission| Move { device, mission, part: Part::Outsider }));
        }
        moves.sort_by_key(|it| it.device);
        moves
    }

    pub(super) fn phones(self, device: DeviceIndex) -> impl Iterator<Item = DeviceId> {
        self.devices.phones_of_name(device).map(move |phone| self.devices[phone].id)
    }

    pub(super) fn of(self, device: DeviceIndex) -> BTreeMap<MissionTag, Leaving> {
        self.phones(device).flat_map(|phone| self.holds.leavings_of(phone)).collect()
    }
}
