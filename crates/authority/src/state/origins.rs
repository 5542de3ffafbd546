//! Tells what a roster has given from what an operator has given by name.
//!
//! In a filled mission, a sync takes back the first kind and leaves the second alone. An issue names its record, which
//! has the command. That outlasts restores, and is as true of what earlier releases made.
//!
//! Before 0.6.0 an import appointed its leads by `mission join`, and one of a single row was logged as `device add`.
//! A lead whom an import can have appointed counts as a roster's. A single row's place is held until an operator settles it.

use postern_wire::Time;

use super::released::places::Givers;
use super::{Detail, DeviceIndex, Grounds, Issue, MissionIndex, Part, Record, State, Verb};

#[derive(PartialEq)]
pub(crate) enum Origin {
    Roster,
    Name,
    Either,
}

fn is_by_name(record: &Record) -> bool {
    matches!(record.verb, Verb::MissionJoin | Verb::MissionMove)
}

impl State {
    /// What the key did at that time.
    fn records_of(&self, Issue { by, at }: Issue) -> impl Iterator<Item = &Record> {
        self.audit.givings_at(at).filter(move |it| it.keys(&self.operators).contains(&by))
    }

    /// Of one of a membership's grounds.
    pub(crate) fn origin(&self, (device, mission): (DeviceIndex, MissionIndex), issue: Issue) -> Origin {
        let (records, phone) = (Vec::from_iter(self.records_of(issue)), &self.directory.devices()[device]);
        if records.iter().any(|it| it.verb.is_of_roster()) && !records.iter().any(|it| is_by_name(it)) {
            return Origin::Roster;
        }
        let may_be_imports = phone.added_to == self.directory.missions()[mission].name
            && records.iter().any(|it| match it.detail {
                Detail::AddedOrImported(_) => true,
                Detail::AppointedOrImported => !self.had_phone(device, issue.at),
                _ => false,
            });
        match self.audit.was_surely_added_by_name(&phone.name) {
            None if may_be_imports => Origin::Roster,
            Some(false) if may_be_imports => Origin::Either,
            _ => Origin::Name,
        }
    }

    /// An import appoints only those whose invites are open.
    fn had_phone(&self, device: DeviceIndex, at: Time) -> bool {
        let devices = self.directory.devices();
        devices.phones_of_name(device).map(|it| &devices[it]).any(|phone| {
            phone.joined_at.is_some_and(|it| it < at)
                && self.revoked_at(phone.restriction.revoked).is_none_or(|it| it > at)
        })
    }

    /// Whether a sync has held the place, since either a roster or a name may have given it.
    pub(crate) fn is_held_for_origin(&self, device: DeviceIndex, mission: MissionIndex) -> bool {
        let is_either = |it| self.origin((device, mission), it) == Origin::Either;
        self.is_place_held(device, mission) && self.grounds(device, mission).named.is_some_and(is_either)
    }

    /// All that a membership on record rests on, or that a leaver's would at her return.
    pub(crate) fn grounds(&self, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let earlier = self.earlier_grounds(device, mission);
        let Some(own) = self.directory.missions().membership(device, mission) else { return earlier };
        let is_named = || self.origin((device, mission), own.issue) != Origin::Roster;
        Grounds {
            named: earlier.named.or_else(|| is_named().then_some(own.issue)),
            appointed: own.leads.then(|| earlier.appointed.unwrap_or(own.issue)),
        }
    }

    /// Those besides a membership's own issue.
    pub(crate) fn earlier_grounds(&self, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let (noted, directory) = (self.noted_grounds(device, mission), &self.directory);
        if noted != Grounds::default() || !directory.leavings().was_reserved_by_release(device, mission) {
            return noted;
        }
        let (Givers { joining, giving }, leads) =
            (self.givers(device, mission), directory.leavings().leads_or_led(device, mission));
        let joining = joining.filter(|it| self.origin((device, mission), it.0) != Origin::Roster);
        let appointments = giving.into_iter().chain(joining).filter(|it| leads && it.1 == Part::Lead);
        Grounds {
            named: joining.map(|it| it.0).filter(|_| directory.missions().is_filled(mission)),
            appointed: appointments.map(|it| it.0).max_by_key(|it| directory.dates().moment(it.at)),
        }
    }

    /// The roster that gave a place which release 0.5.0 then reserved for a leaver. That release gave such a place
    /// back unasked, so the return that is its issue does not vouch for it.
    pub(crate) fn earlier_listing(&self, device: DeviceIndex, mission: MissionIndex) -> Option<Issue> {
        self.directory.missions().membership(device, mission)?;
        let is_named = self.earlier_grounds(device, mission).named.is_some();
        Some(self.givers(device, mission).giving.filter(|_| !is_named)?.0)
    }

    /// Of a reserved place. A return under this release comes after all that the earlier ones have logged.
    fn givers(&self, device: DeviceIndex, mission: MissionIndex) -> Givers {
        let (old, missions) = (self.reserved_places.givers(self, device, mission), self.directory.missions());
        let Some(own) = missions.membership(device, mission) else { return old };
        let giving = Some((own.issue, if own.leads { Part::Lead } else { Part::Member }));
        match self.records_of(own.issue).find(|it| !it.is_converted()) {
            Some(record) if is_by_name(record) => Givers { joining: giving, giving },
            Some(_) => Givers { giving, ..old },
            None => old,
        }
    }
}
