//! Reads what the audit trail says of a name's missions, as in `ana leaves dam and joins ridge, ben leads dam`.

use postern_admin::AuditEntry;
use postern_admin::limits::NAME_BYTES_MAX;

use crate::leader::admin::audit::{is_exact, is_regrouping, plain_subject};
use crate::state::{DeviceIndex, Issue, MissionIndex, Part, State};

const VERBS: [(&str, Part); 5] = [
    ("joins ", Part::Member),
    ("leads ", Part::Lead),
    ("stops leading ", Part::Member),
    ("leaves ", Part::Outsider),
    ("stays out of ", Part::Outsider),
];

const UNLISTING: &str = "is off the roster";

fn starts_deed(text: &str) -> bool {
    text.starts_with(UNLISTING) || VERBS.iter().any(|(verb, _)| text.starts_with(verb))
}

/// The text, and what follows each `gap` in it.
fn tails<'a>(text: &'a str, gap: &'static str) -> impl Iterator<Item = &'a str> {
    [text].into_iter().chain(text.match_indices(gap).map(move |(at, _)| &text[at + gap.len()..]))
}

/// All that the entry says of the name. A mission's name can hold a comma, so only the next device's deeds end that.
pub(super) fn of<'a>(state: &State, entry: &'a AuditEntry, name: &str) -> Option<&'a str> {
    let own = |it: &'a str| it.strip_prefix(name)?.strip_prefix(' ').filter(|it| starts_deed(it));
    let rest = tails(plain_subject(entry), ", ").find_map(own)?;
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
pub(super) fn first_part(deeds: &str, mission: &str) -> Option<Part> {
    VERBS.into_iter().find_map(|(verb, part)| {
        let rest = deeds.strip_prefix(verb)?.strip_prefix(mission)?;
        (rest.is_empty() || rest.starts_with(" and ")).then_some(part)
    })
}

/// The command that gave the name its last part, passing over each return to the roster before release 0.6.0 that
/// gave no more than the name had had.
pub(super) fn last_giving(
    state: &State,
    device: DeviceIndex,
    mission: MissionIndex,
) -> Option<(Issue, Part)> {
    let (name, mission) =
        (&state.directory.devices()[device].name, &state.directory.missions()[mission].name);
    let entries = state.audit.newest_first().map(|it| it.1);
    let steps = entries.filter(|it| is_regrouping(it) && it.subject.contains(&**name)).filter_map(|entry| {
        let deeds = of(state, entry, name)?;
        let part = tails(deeds, " and ").find_map(|it| first_part(it, mission))?;
        Some((entry, part, tails(deeds, " and ").any(|it| it.starts_with(UNLISTING))))
    });
    let mut steps = steps.skip_while(|(.., is_unlisting)| *is_unlisting);
    let (mut entry, mut part, _) = steps.next().filter(|it| it.1 != Part::Outsider)?;
    while !is_exact(entry)
        && let Some((.., true)) = steps.next()
        && let Some((earlier, had, _)) = steps.next()
        && (had == Part::Lead || had == part)
    {
        (entry, part) = (earlier, had);
    }
    Some((state.issue_of_entry(entry), part))
}
