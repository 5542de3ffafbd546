//! Tells what a roster has given from what an operator has given by name.
//!
//! In a filled mission, a sync takes back the first kind and leaves the second alone. An issue has the time of its entry
//! in the audit trail, which names the command. That outlasts restores, and is as true of what earlier releases made.
//!
//! Before 0.6.0 an import appointed its leads by `mission join`, and one of a single row was logged as `device add`.
//! A lead whom an import can have appointed counts as a roster's. A single row's place is held until an operator settles it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use postern_wire::Time;

use super::deeds::{self, last_giving};
use crate::leader::admin::audit::{is_exact, plain_subject};
use crate::leader::admin::quarantine::revoked_at;
use crate::state::{DeviceIndex, Grounds, Issue, MissionIndex, Part, State};

/// It reads the audit trail when it first needs to.
#[derive(Default)]
pub(crate) struct Origins(OnceCell<Commands>);

/// Each by its time and its operator.
#[derive(Default)]
struct Commands {
    rosters: BTreeSet<(Time, String)>,
    old_appointments: BTreeSet<(Time, String)>,
    old_additions: BTreeSet<(Time, String)>,
    /// The subjects of `device add`, each with whether that is sure to be the command.
    added_alone: BTreeMap<String, bool>,
}

impl Commands {
    fn read(state: &State) -> Self {
        let (mut this, mut by_name) = (Self::default(), BTreeSet::new());
        for entry in state.audit.as_logged() {
            let command = || (entry.at, entry.operator.clone());
            match &*entry.action {
                "device sync" | "device import" => _ = this.rosters.insert(command()),
                "mission move" => _ = by_name.insert(command()),
                "mission join" => {
                    by_name.insert(command());
                    let may_be_imports = !is_exact(entry) && entry.subject.contains(" leads ");
                    this.old_appointments.extend(may_be_imports.then(command));
                }
                "device add" => {
                    this.added_alone.insert(plain_subject(entry).to_owned(), is_exact(entry));
                    this.old_additions.extend((!is_exact(entry)).then(command));
                }
                _ => {}
            }
        }
        Self { rosters: &this.rosters - &by_name, ..this }
    }
}

#[derive(PartialEq)]
pub(crate) enum Origin {
    Roster,
    Name,
    Either,
}

/// An import appoints only those whose invites are open.
fn had_phone(state: &State, device: DeviceIndex, at: Time) -> bool {
    let devices = state.directory.devices();
    devices.phones_of_name(device).map(|it| &devices[it]).any(|phone| {
        phone.joined_at.is_some_and(|it| it < at)
            && revoked_at(state, phone.restriction.revoked).is_none_or(|it| it > at)
    })
}

impl Origins {
    /// Of one of a membership's grounds.
    pub(crate) fn of(
        &self,
        state: &State,
        (device, mission): (DeviceIndex, MissionIndex),
        issue: Issue,
    ) -> Origin {
        let commands = self.0.get_or_init(|| Commands::read(state));
        let (command, phone) =
            ((issue.at, state.operators.name(issue.by).to_owned()), &state.directory.devices()[device]);
        if commands.rosters.contains(&command) {
            return Origin::Roster;
        }
        let may_be_imports = phone.added_to == state.directory.missions()[mission].name
            && (commands.old_additions.contains(&command)
                || (commands.old_appointments.contains(&command) && !had_phone(state, device, issue.at)));
        match commands.added_alone.get(&*phone.name) {
            None if may_be_imports => Origin::Roster,
            Some(false) if may_be_imports => Origin::Either,
            _ => Origin::Name,
        }
    }

    pub(crate) fn is_roster(&self, state: &State, place: (DeviceIndex, MissionIndex), issue: Issue) -> bool {
        self.of(state, place, issue) == Origin::Roster
    }

    /// Whether a sync has held the place, since either a roster or a name may have given it.
    pub(crate) fn is_held(&self, state: &State, device: DeviceIndex, mission: MissionIndex) -> bool {
        let is_either = |it| self.of(state, (device, mission), it) == Origin::Either;
        state.is_place_held(device, mission)
            && self.grounds(state, device, mission).named.is_some_and(is_either)
    }

    /// All that a membership on record rests on, or that a leaver's would at her return.
    pub(crate) fn grounds(&self, state: &State, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let earlier = earlier_grounds(state, device, mission);
        let Some(own) = state.directory.missions().membership(device, mission) else { return earlier };
        Grounds {
            named: earlier
                .named
                .or_else(|| (!self.is_roster(state, (device, mission), own.issue)).then_some(own.issue)),
            appointed: own.leads.then(|| earlier.appointed.unwrap_or(own.issue)),
        }
    }
}

/// Those besides a membership's own issue.
pub(crate) fn earlier_grounds(state: &State, device: DeviceIndex, mission: MissionIndex) -> Grounds {
    let (noted, directory) = (state.noted_grounds(device, mission), &state.directory);
    if noted != Grounds::default() || !directory.leavings().was_reserved_by_release(device, mission) {
        return noted;
    }
    let leads = directory.leavings().leads_or_led(device, mission);
    let is_by_name = |it: &(Issue, Part)| !Origins::default().is_roster(state, (device, mission), it.0);
    let joining = last_joining(state, device, mission).filter(is_by_name);
    let giving = leads.then(|| last_giving(state, device, mission)).flatten();
    let appointments = giving.into_iter().chain(joining).filter(|it| leads && it.1 == Part::Lead);
    Grounds {
        named: joining.map(|it| it.0).filter(|_| directory.missions().is_filled(mission)),
        appointed: appointments.map(|it| it.0).max_by_key(|it| directory.dates().moment(it.at)),
    }
}

/// The roster that gave a place which release 0.5.0 then reserved for a leaver. It
/// gave such a place back unasked, so the return that is its issue does not vouch for it.
pub(crate) fn earlier_listing(state: &State, device: DeviceIndex, mission: MissionIndex) -> Option<Issue> {
    state.directory.missions().membership(device, mission)?;
    let is_named = earlier_grounds(state, device, mission).named.is_some();
    Some((!is_named).then(|| last_giving(state, device, mission))??.0)
}

/// By name, as the audit trail tells it. Release 0.5.0 reserved all of a leaver's places, whoever had given them.
fn last_joining(state: &State, device: DeviceIndex, mission: MissionIndex) -> Option<(Issue, Part)> {
    let (device, mission) = (&state.directory.devices()[device], &*state.directory.missions()[mission].name);
    let (entry, part) = state.audit.newest_first().find_map(|(_, entry)| {
        let subject = plain_subject(entry);
        let part = match &*entry.action {
            "device add" => {
                (subject == &*device.name && &*device.added_to == mission).then_some(Part::Member)
            }
            "mission join" | "mission move" | "mission leave" => {
                let deeds = deeds::of(state, entry, &device.name)?;
                let moved_to = || {
                    deeds
                        .split_once(" and ")
                        .filter(|_| entry.action == "mission move" && deeds.starts_with("leaves "))
                };
                deeds::first_part(deeds, mission).or_else(|| deeds::first_part(moved_to()?.1, mission))
            }
            _ => None,
        };
        Some((entry, part?))
    })?;
    (part != Part::Outsider).then(|| (state.issue_of_entry(entry), part))
}
