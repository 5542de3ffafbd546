//! Who had given the places that release 0.5.0 reserved for its leavers. Only the words of its audit trail say so, as in
//! `ana leaves dam and joins ridge, ben leads dam`.
//!
//! A name can hold a comma, so those words cannot be read without the names. Each place's are converted when it is first
//! needed, and again only if a restore brings back more.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use postern_admin::limits::NAME_BYTES_MAX;

use super::sentences::EXACT;
use crate::state::{DeviceIndex, Issue, MissionIndex, Part, Record, State, Verb};

const VERBS: [(&str, Part); 5] = [
    ("joins ", Part::Member),
    ("leads ", Part::Lead),
    ("stops leading ", Part::Member),
    ("leaves ", Part::Outsider),
    ("stays out of ", Part::Outsider),
];
const UNLISTING: &str = "is off the roster";

/// Each act with the part that it gave.
#[derive(Clone, Copy, Default)]
pub(in crate::state) struct Givers {
    /// The last joining by name. That release reserved all of a leaver's places, whoever had given them.
    pub joining: Option<(Issue, Part)>,
    /// The command that gave the name its last part, passing over each return to the roster that gave no more than
    /// the name had had.
    pub giving: Option<(Issue, Part)>,
}

/// By the name's line.
#[derive(Default)]
pub(in crate::state) struct ReservedPlaces(Mutex<BTreeMap<(DeviceIndex, MissionIndex), Givers>>);

impl ReservedPlaces {
    /// By the entries of earlier releases alone.
    pub(in crate::state) fn givers(
        &self,
        state: &State,
        device: DeviceIndex,
        mission: MissionIndex,
    ) -> Givers {
        let place = (state.directory.devices()[device].line, mission);
        *self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(place).or_insert_with(|| Givers {
            joining: last_joining(state, device, mission),
            giving: last_giving(state, device, mission),
        })
    }
}

/// The newest first, each with its subject.
fn old_entries(state: &State) -> impl Iterator<Item = (&Record, &str)> {
    let converted = state.audit.newest_first().filter(|(_, record)| record.is_converted());
    converted.map(|(index, record)| (record, &*state.audit.words(index).subject))
}

fn starts_deed(text: &str) -> bool {
    text.starts_with(UNLISTING) || VERBS.iter().any(|(verb, _)| text.starts_with(verb))
}

/// The text, and what follows each `gap` in it.
fn tails<'a>(text: &'a str, gap: &'static str) -> impl Iterator<Item = &'a str> {
    [text].into_iter().chain(text.match_indices(gap).map(move |(at, _)| &text[at + gap.len()..]))
}

/// All that the subject says of the name. A mission's name can hold a comma, so only the next device's deeds end that.
fn deeds_of<'a>(state: &State, subject: &'a str, name: &str) -> Option<&'a str> {
    let own = |it: &'a str| it.strip_prefix(name)?.strip_prefix(' ').filter(|it| starts_deed(it));
    let rest = tails(subject.trim_end_matches(EXACT), ", ").find_map(own)?;
    let is_of_next = |text: &str| {
        let mut ends = text.match_indices(' ').map(|it| it.0).take_while(|end| *end <= NAME_BYTES_MAX);
        ends.any(|end| {
            starts_deed(&text[end + 1..]) && state.directory.devices().by_name(&text[..end]).is_some()
        })
    };
    let end = rest.match_indices(", ").map(|it| it.0).find(|at| is_of_next(&rest[at + 2..]));
    Some(&rest[..end.unwrap_or(rest.len())])
}

/// If the first of the deeds is about the mission.
fn first_part(deeds: &str, mission: &str) -> Option<Part> {
    VERBS.into_iter().find_map(|(verb, part)| {
        let rest = deeds.strip_prefix(verb)?.strip_prefix(mission)?;
        (rest.is_empty() || rest.starts_with(" and ")).then_some(part)
    })
}

fn last_giving(state: &State, device: DeviceIndex, mission: MissionIndex) -> Option<(Issue, Part)> {
    let (name, mission) =
        (&state.directory.devices()[device].name, &state.directory.missions()[mission].name);
    let own = old_entries(state)
        .filter(|(record, subject)| record.verb.is_regrouping() && subject.contains(&**name));
    let steps = own.filter_map(|entry| {
        let deeds = deeds_of(state, entry.1, name)?;
        let part = tails(deeds, " and ").find_map(|it| first_part(it, mission))?;
        Some((entry, part, tails(deeds, " and ").any(|it| it.starts_with(UNLISTING))))
    });
    let mut steps = steps.skip_while(|(.., is_unlisting)| *is_unlisting);
    let (mut entry, mut part, _) = steps.next().filter(|it| it.1 != Part::Outsider)?;
    while !entry.1.contains(EXACT)
        && let Some((.., true)) = steps.next()
        && let Some((earlier, had, _)) = steps.next()
        && (had == Part::Lead || had == part)
    {
        (entry, part) = (earlier, had);
    }
    Some((entry.0.issue(&state.operators), part))
}

fn last_joining(state: &State, device: DeviceIndex, mission: MissionIndex) -> Option<(Issue, Part)> {
    let (device, mission) = (&state.directory.devices()[device], &*state.directory.missions()[mission].name);
    let (record, part) = old_entries(state).find_map(|(record, subject)| {
        let part = match record.verb {
            Verb::DeviceAdd => (subject.trim_end_matches(EXACT) == &*device.name
                && &*device.added_to == mission)
                .then_some(Part::Member),
            Verb::MissionJoin | Verb::MissionMove | Verb::MissionLeave => {
                let deeds = deeds_of(state, subject, &device.name)?;
                let is_move = record.verb == Verb::MissionMove && deeds.starts_with("leaves ");
                let moved_to = deeds.split_once(" and ").filter(|_| is_move);
                first_part(deeds, mission).or_else(|| first_part(moved_to?.1, mission))
            }
            _ => None,
        };
        Some((record, part?))
    })?;
    (part != Part::Outsider).then(|| (record.issue(&state.operators), part))
}
