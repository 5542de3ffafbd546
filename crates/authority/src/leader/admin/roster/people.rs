//! Which device a roster's row means.
//!
//! A device keeps its name for life, because phones address their mail by it while they are offline. A person's
//! name does not: people marry, and a later hire may have the name of one who has left. So a row with an id means
//! the device that has this id, whatever name the row gives. If `Ana Silva` is taken and a row brings her name with
//! the new id `E7`, that row gets a device of its own, named `Ana Silva (E7)`.
//!
//! Ids can be wrong too. A column that was sorted by itself, or that only counts the rows, would give one person's
//! phone another's missions. So a row that changes whose a phone may be, by a new name, a return or a choice
//! between namesakes, needs an id that cannot be a row's number, or else the operator's word. A row that counts
//! as left changes nothing about who is who: it may be a future hire's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::{DeviceRow, Error, LastCell, PeopleMatched, Response};
use postern_names::{id_key, is_same_name, lowercase, name_key};
use postern_wire::Time;
use postern_wire::pb::PersonDossier as Person;

use super::cut_row;
use super::leaver_notes::{has_fallen_silent, left_by};
use crate::leader::admin::devices::lookup::{self, qualified};
use crate::leader::admin::restrict::names::NAMES_IN_A_ROW;
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check;
use crate::proto::Proto;
use crate::state::{Change, DeviceIndex, Doubt, Part, State, Verb};

/// About 5 ms of work to apply.
pub(crate) const PEOPLE_AN_ENTRY: usize = 1_024;
/// For so long a hire counts as new. A phone may also be added that long before the first day.
const HIRING_TIME: Duration = Duration::from_secs(60 * 24 * 3600);
const ROW_NUMBER_ADVICE: &str = "if the column only counts the rows, pass --column id=, and if a person keeps that \
    number for good, --column id=HEADING; --same-people settles it for one run";
const RENAME_BY_ID: &str = "If no id ever passes to another person, add `rename-by-id = true` to the mapping";

/// What a row means.
pub(crate) struct Meaning {
    /// The device's name, which may be yet to be made.
    pub name: String,
    pub known: Option<DeviceIndex>,
    /// Whether the row gives the device its id, or its person another name.
    pub is_news: bool,
}

pub(crate) fn meaning(state: &State, row: &DeviceRow) -> Result<Meaning, Error> {
    check::name("device's name", &row.name)?;
    check::optional_name("id", &row.person)?;
    let (name, is_news) = match state.people.by_id(&row.person) {
        _ if id_key(&row.person).is_empty() => (by_name(state, row)?.to_owned(), false),
        Some(person) if is_same_name(&person.listed_as, &row.name) => {
            (check_namesake(state, person, row).map(|()| person.device.clone())?, false)
        }
        Some(person) => (check_renaming(state, person, row).map(|()| person.device.clone())?, true),
        None => (for_new_id(state, row)?, true),
    };
    let known = state.directory.devices().by_name(&name);
    let name = known.map_or(name, |known| state.directory.devices()[known].name.to_string());
    Ok(Meaning { name, known, is_news: is_news && !row.has_left })
}

/// The one whose device has that name.
fn person_named<'a>(state: &'a State, name: &str) -> Option<&'a Person> {
    let devices = state.directory.devices();
    state.people.of(devices.by_name(name).map_or(name, |known| &devices[known].name))
}

fn is_in_a_mission(state: &State, device: &str) -> bool {
    state
        .directory
        .devices()
        .by_name(device)
        .is_some_and(|it| !state.directory.leavings().is_in_no_mission(it))
}

/// For a row with no id.
fn by_name<'a>(state: &'a State, row: &'a DeviceRow) -> Result<&'a str, Error> {
    let Some(known) =
        lookup::by_name(state, &row.name).or_else(|error| row.has_left.then_some(None).ok_or(error))?
    else {
        return Ok(&row.name);
    };
    let device = &state.directory.devices()[known].name;
    let Some(person) = state.people.of(device).filter(|_| !row.has_left && !row.is_vouched_for) else {
        return Ok(device);
    };
    let is_her_name = is_same_name(&person.listed_as, &row.name);
    let is_with_id = row.name.ends_with(&qualified("", &person.id));
    // A new hire's id is often still to come, and her name may be one that somebody else has or had.
    let is_doubtful = row.lacks_id || !(is_her_name || row.names_a_device || stays(state, person, row));
    if is_doubtful && !is_with_id {
        return Err(check::refused(format!(
            "this row has no id, and {:?} is the phone of {:?}; give the row its id, or pass --same-people if it is that person",
            row.name,
            qualified(&person.listed_as, &person.id)
        )));
    }
    Ok(device)
}

/// Why a row does not bring a leaver's phone back: it may be about someone else, or have lost its status.
///
/// Say that Ana Silva left ridge on Monday, and Tuesday's file lists that name there. Monday's file may have been
/// wrong, or another Ana Silva may have been hired, and only an id or the operator can tell. Her mail stays held
/// meanwhile. The other rows go in, since a refusal would keep in all who really left that night. Nothing is at stake
/// once the phone that left is revoked, or if its invite has run out unused. But if a sync has revoked it, a return
/// brings a new phone with the old one's explicit grants.
pub(crate) fn doubt_of_return(
    state: &State,
    row: &DeviceRow,
    known: DeviceIndex,
    now: Time,
) -> Option<String> {
    let (directory, leavings) = (&state.directory, state.directory.leavings());
    let hold = state.hold_on(known, Doubt::HasLeft);
    if row.has_left || row.is_vouched_for || !(leavings.is_in_no_mission(known) || hold.is_some()) {
        return None;
    }
    let phone = &directory.devices()[known];
    let numbers = leavings.former_missions(known).filter_map(|it| leavings.number_of(known, it)).chain(hold);
    let left_at =
        numbers.filter_map(|it| Some(directory.dates().moment(state.revocations.get(it)?.issue.at))).max();
    let is_new_phone = left_at.is_some_and(|at| at < directory.dates().moment(phone.issue.at));
    let is_rehired = row.hired_at.zip(left_at).is_some_and(|(hired, left)| hired > left.at);
    let is_unused = phone.keys.is_none() && phone.invite_expiry < now;
    let is_harmless = || (is_unused || phone.restriction.is_revoked()) && !state.is_revoked_as_leaver(known);
    if row.last_cell == Some(LastCell::Status) || row.lacks_status {
        let (cause, advice) = match row.lacks_status {
            true => ("this row's status is empty", "if that is right, pass --same-people"),
            false => ("the file may be cut short in this row", "if it is whole, end it with a line break"),
        };
        return Some(format!("{:?} has left, and {cause}; {advice}", phone.name));
    } else if has_fallen_silent(state, &phone.name, row) && !is_rehired {
        return Some(format!(
            "{:?} has left, and the column that said so is missing or empty; if she is back, pass --same-people",
            phone.name
        ));
    } else if is_proven(row) || is_new_phone || is_harmless() {
        return None;
    }
    let advice = if row.has_row_number {
        ROW_NUMBER_ADVICE
    } else {
        "if it is, as when you correct a bad file, pass --same-people to bring the old phone back with its mail, \
         and if not, give the row another name or an employee number"
    };
    Some(format!(
        "{:?} has left, and nothing shows that this row is about the same person; {advice}",
        phone.name
    ))
}

/// Why a row does not give a phone another mission.
///
/// Say that Ana Silva leaves ridge on the day on which another Ana Silva starts in harbour. Without ids, that file is
/// the same as if she had moved. So her phone loses ridge, which is right either way, and does not get harbour.
pub(crate) fn doubt_of_move(state: &State, row: &DeviceRow, known: DeviceIndex) -> Option<String> {
    let phone = &state.directory.devices()[known];
    (row.may_be_namesake && is_moved_by_name(state, row, known) && !phone.restriction.is_revoked()).then(|| {
        format!(
            "this row would put the phone of {:?} into {:?}, and no id shows that it is about the same person; if it \
             is, pass --same-people, and if not, give the row another name. For later files, add employee numbers, \
             or pass --move-by-name if a name never passes to another person",
            phone.name, row.mission
        )
    })
}

pub(crate) fn is_proven(row: &DeviceRow) -> bool {
    row.is_vouched_for || !(id_key(&row.person).is_empty() || row.has_row_number)
}

/// A row's number passes from one namesake to the other when the first leaves, or when the two change places.
fn check_namesake(state: &State, person: &Person, row: &DeviceRow) -> Result<(), Error> {
    if is_proven(row) || (row.has_namesake && !row.has_left && stays(state, person, row)) {
        return Ok(());
    }
    let holder = person_named(state, &row.name).filter(|it| is_same_name(&it.listed_as, &row.name));
    let mut others = state.people.listed_as(&row.name).chain(holder).filter(|it| it.device != person.device);
    // A row that says again that someone has left changes nothing.
    let is_at_stake = !row.has_left || is_in_a_mission(state, &person.device);
    if !is_at_stake || !others.any(|it| is_in_a_mission(state, &it.device) || !stays(state, person, row)) {
        return Ok(());
    }
    Err(check::refused(format!(
        "two people have the name {:?}, and only the id {:?} says which this is; {ROW_NUMBER_ADVICE}",
        row.name, row.person
    )))
}

/// Whether the row gives the person no new mission.
fn stays(state: &State, person: &Person, row: &DeviceRow) -> bool {
    state.directory.devices().by_name(&person.device).is_none_or(|known| !gets_a_mission(state, row, known))
}

fn gets_a_mission(state: &State, row: &DeviceRow, known: DeviceIndex) -> bool {
    let mission = state.directory.missions().by_name(&row.mission);
    !row.has_left && mission.is_none_or(|it| state.directory.part(known, it) == Part::Outsider)
}

/// A leaver's return has [its own doubt](doubt_of_return).
fn is_moved_by_name(state: &State, row: &DeviceRow, known: DeviceIndex) -> bool {
    let has_joined = state.directory.devices()[known].keys.is_some();
    !(is_proven(row) || row.mission.is_empty())
        && has_joined
        && gets_a_mission(state, row, known)
        && !state.directory.leavings().is_in_no_mission(known)
}

/// A marriage changes a part of a name.
fn has_nothing_in_common(one: &str, other: &str) -> bool {
    let words = |name: &str| -> BTreeSet<String> {
        let own = name.split_once('@').map_or(name, |(own, _)| own).split(|it: char| !it.is_alphanumeric());
        own.filter(|word| !word.is_empty()).map(|word| name_key(word).into_owned()).collect()
    };
    words(one).is_disjoint(&words(other))
}

fn has_new_note(old: &str, new: &str) -> bool {
    ["(", "[", "*", " - ", " – "].iter().any(|mark| new.matches(mark).count() > old.matches(mark).count())
}

/// A new name with a new hire date is a new person, however much of the name is the same.
fn check_hire_date(state: &State, row: &DeviceRow, known: DeviceIndex, now: Time) -> Result<(), Error> {
    let devices = state.directory.devices();
    let (name, added) = (&devices[known].name, devices[devices[known].line].issue.at);
    let is_new = |hired: Time| hired > added + HIRING_TIME || hired + HIRING_TIME > now;
    match state.people.of(name).filter(|_| !row.is_vouched_for && row.hired_at.is_some_and(is_new)) {
        Some(Person { id, listed_as, .. }) => Err(check::refused(format!(
            "the id {id:?} is that of {listed_as:?}, and this row gives it another name and a recent hire date; {}",
            renaming_advice(name)
        ))),
        None => Ok(()),
    }
}

fn renaming_advice(device: &str) -> String {
    format!(
        "if it is the same person, pass --same-people, and if not, give {device:?} another id with `postern device identify`"
    )
}

fn check_renaming(state: &State, person: &Person, row: &DeviceRow) -> Result<(), Error> {
    let Person { device, id, listed_as, .. } = person;
    let holds_name = |other: &str| {
        let is_listed_so = person_named(state, other).is_none_or(|it| is_same_name(&it.listed_as, &row.name));
        !is_same_name(other, device) && is_listed_so && is_in_a_mission(state, other)
    };
    let is_taken =
        holds_name(&row.name) || state.people.listed_as(&row.name).any(|it| holds_name(&it.device));
    let advice = renaming_advice(device);
    let doubt = if is_taken && !row.has_namesake {
        "another person's name; check that the column of ids has not slipped".to_owned()
    } else if row.is_vouched_for {
        return Ok(());
    } else if row.has_row_number {
        format!("another name; {ROW_NUMBER_ADVICE}")
    } else if !row.has_lifelong_id && !stays(state, person, row) {
        format!("another name and another mission; {advice}. {RENAME_BY_ID}")
    } else if !row.has_lifelong_id && has_nothing_in_common(listed_as, &row.name) {
        format!("a wholly different name; {advice}. {RENAME_BY_ID}")
    } else if !row.has_left && has_new_note(listed_as, &row.name) {
        format!("a note behind the name, which may say that she has left; {advice}")
    } else {
        return Ok(());
    };
    Err(check::refused(format!("the id {id:?} is that of {listed_as:?}, and this row gives it {doubt}")))
}

fn for_new_id(state: &State, row: &DeviceRow) -> Result<String, Error> {
    let (is_known, own) =
        (state.directory.devices().by_name(&row.name).is_some(), qualified(&row.name, &row.person));
    let has_no_id = person_named(state, &row.name).is_none();
    // This is how a roster gains its ids. A leaver who had none may be anyone, so her phone stays out.
    let is_holder = is_known && has_no_id && is_in_a_mission(state, &row.name);
    let is_free = !is_known && has_no_id && state.people.listed_as(&row.name).next().is_none();
    match row.has_namesake {
        true if is_holder => Err(check::refused(format!(
            "several rows have the name {:?}, and its phone has no id yet; say whose it is with `postern device identify NAME ID`",
            row.name
        ))),
        false if is_holder || is_free => Ok(row.name.clone()),
        _ if person_named(state, &own).is_some() => {
            Err(check::refused(format!("{own:?} is another person's device")))
        }
        _ => Ok(own),
    }
}

/// What the rows of one request say about people.
#[derive(Default)]
pub(crate) struct People {
    /// By the keys of their devices' names.
    news: BTreeMap<String, Person>,
    /// For each device, the line, the name and the id of its first row.
    firsts: BTreeMap<String, (u64, String, String)>,
    pub matched: PeopleMatched,
}

impl People {
    /// Gives the row its device's name, and returns that device if it exists.
    pub(crate) fn place(&mut self, call: &Call, row: &mut DeviceRow) -> Result<Option<DeviceIndex>, Error> {
        let state = call.state();
        let meaning = meaning(state, row)?;
        cut_row::check(state, row, &meaning)?;
        let Meaning { name, known, is_news } = meaning;
        known.filter(|_| is_news).map_or(Ok(()), |it| check_hire_date(state, row, it, call.time().late))?;
        self.check_one_person(&name, row)?;
        let listed_as = std::mem::replace(&mut row.name, name);
        self.matched.said_to_have_left += usize::from(row.has_left);
        let moved = &mut self.matched.moved_by_name;
        if !row.may_be_namesake
            && known.is_some_and(|it| is_moved_by_name(state, row, it))
            && !moved.contains(&row.name)
        {
            check::push_listed(moved, || row.name.clone());
        }
        if !is_news {
            return Ok(known);
        }
        let person = Person {
            device: row.name.clone(),
            id: row.person.clone(),
            listed_as,
            left_by: left_by(state, &row.name),
        };
        match self.news.insert(name_key(&row.name).into(), person.clone()) {
            Some(first) if id_key(&first.id) != id_key(&person.id) => {
                Err(check::bad_input(format!("{:?} is listed with two ids", row.name)))
            }
            Some(_) => Ok(known),
            None => {
                let had_id = state.people.of(&row.name).is_some();
                self.matched.identified += usize::from(known.is_some() && !had_id);
                if !is_same_name(&person.listed_as, &person.device) {
                    let list = if had_id { &mut self.matched.renamed } else { &mut self.matched.namesakes };
                    check::push_listed(list, || (person.listed_as, person.device));
                }
                Ok(known)
            }
        }
    }

    /// A device answers to several names, and rows that use two of them may be about two people.
    fn check_one_person(&mut self, device: &str, row: &DeviceRow) -> Result<(), Error> {
        if row.has_left {
            return Ok(());
        }
        let own = || (row.line, row.name.clone(), id_key(&row.person));
        let (line, name, id) = self.firsts.entry(lowercase(device).into()).or_insert_with(own);
        if is_same_name(name, &row.name) && *id == id_key(&row.person) {
            return Ok(());
        }
        Err(check::bad_input(format!(
            "this row and line {line}, which has {name:?}, both mean the phone {device:?}; \
             give two people an id each, and one person the same name and id in all her rows"
        )))
    }

    /// Call it before new devices are added, so that none is ever without its id.
    pub(crate) fn log(
        mut self,
        call: &mut Call,
        action: Verb,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let batch: Vec<_> =
            std::iter::from_fn(|| self.news.pop_first()).take(PEOPLE_AN_ENTRY).map(|(_, it)| it).collect();
        if batch.is_empty() {
            return then(call);
        }
        // An entry must be found by all that it counts. New devices can only be found in the entry that adds them.
        let is_known = |person: &&Person| call.state().directory.devices().by_name(&person.device).is_some();
        let told = Vec::from_iter(batch.iter().filter(|it| batch.len() <= NAMES_IN_A_ROW || is_known(it)));
        let described = Vec::from_iter(told.iter().take(NAMES_IN_A_ROW).map(|it| describe(it))).join(", ");
        let subject = format!("{}: {described}", check::count(told.len(), "id"));
        let people = batch.iter().cloned().map(Proto).collect();
        let mut changes = vec![Change::Identify { people, overrules: false, issue: call.issue() }];
        changes.extend((!told.is_empty()).then(|| call.audit(action, subject)));
        call.log(changes, move |call| {
            match batch.iter().find(|person| call.state().people.of(&person.device) != Some(person)) {
                Some(lost) => Err(check::refused(format!(
                    "another request has just given out the name or the id of {:?}; repeat this one",
                    lost.listed_as
                ))),
                None => self.log(call, action, then),
            }
        })
    }
}

pub(super) fn describe(Person { device, id, listed_as, .. }: &Person) -> String {
    if device == listed_as { format!("{device} is {id}") } else { format!("{device} is {id}, {listed_as}") }
}

/// An operator settles whose phone it is.
pub(crate) fn identify(call: &mut Call, name: &str, id: String) -> Outcome {
    check::name("id", &id)?;
    let (state, devices) = (call.state(), call.state().directory.devices());
    let device = &devices[check::device(state, name)?];
    let other = state.people.by_id(&id).filter(|other| *other.device != *device.name);
    let is_in_use = |other: &&Person| {
        let phone = devices.by_name(&other.device).map(|it| &devices[it]);
        phone.is_some_and(|it| it.keys.is_some() && !it.restriction.is_revoked())
    };
    if let Some(Person { device, .. }) = other.filter(is_in_use) {
        return Err(check::refused(format!(
            "the id {id:?} is that of {device:?}; give that device another, or revoke it"
        )));
    }
    let listed_as = state.people.of(&device.name).map_or(&*device.name, |it| &it.listed_as).to_owned();
    let person =
        Person { device: device.name.to_string(), id, listed_as, left_by: left_by(state, &device.name) };
    let audit = call.audit(Verb::DeviceIdentify, describe(&person));
    let cleared = other.map(|other| Person { device: other.device.clone(), ..Default::default() });
    let people = cleared.into_iter().chain([person]).map(Proto).collect();
    call.log(vec![Change::Identify { people, overrules: true, issue: call.issue() }, audit], |call| {
        call.spread(0..call.state().directory.partitions(), 1, |_| done(Response::Done))
    })
}
