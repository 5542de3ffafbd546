//! Tells what a roster has given from what an operator has given by name.
//!
//! In a filled mission, a sync takes back the first kind and leaves the second alone. An issue has the time of its entry
//! in the audit trail, which names the command. That outlasts restores, and is as true of what earlier releases made.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use postern_wire::Time;

use crate::state::{DeviceIndex, Grounds, Issue, MissionIndex, Part, State, UNKNOWN_OPERATOR};

/// When rosters were synced or imported, and by whom. It reads the audit trail when it first needs to.
#[derive(Default)]
pub(crate) struct Origins(OnceCell<BTreeSet<(Time, String)>>);

fn rosters(state: &State) -> BTreeSet<(Time, String)> {
    let (mut rosters, mut by_name) = (BTreeSet::new(), BTreeSet::new());
    for entry in state.audit.as_logged() {
        match &*entry.action {
            "device sync" | "device import" => rosters.insert((entry.at, &entry.operator)),
            "mission join" | "mission move" => by_name.insert((entry.at, &entry.operator)),
            _ => continue,
        };
    }
    rosters.difference(&by_name).map(|(at, operator)| (*at, operator.to_string())).collect()
}

impl Origins {
    pub(crate) fn is_roster(&self, state: &State, issue: Issue) -> bool {
        self.0.get_or_init(|| rosters(state)).contains(&(issue.at, state.operators.name(issue.by).to_owned()))
    }

    /// All that a membership on record rests on, or that a leaver's would at her return.
    pub(crate) fn grounds(&self, state: &State, device: DeviceIndex, mission: MissionIndex) -> Grounds {
        let earlier = earlier_grounds(state, device, mission);
        let Some(own) = state.directory.missions().membership(device, mission) else { return earlier };
        Grounds {
            named: earlier.named.or_else(|| (!self.is_roster(state, own.issue)).then_some(own.issue)),
            appointed: own.leads.then(|| earlier.appointed.unwrap_or(own.issue)),
        }
    }
}

/// Those besides a membership's own issue.
pub(crate) fn earlier_grounds(state: &State, device: DeviceIndex, mission: MissionIndex) -> Grounds {
    let (noted, directory) = (state.noted_grounds(device, mission), &state.directory);
    if noted != Grounds::default()
        || !directory.missions().is_filled(mission)
        || !directory.leavings().was_reserved_by_release(device, mission)
    {
        return noted;
    }
    let leads = directory.part(device, mission) == Part::Lead
        || directory.leavings().led_until_unlisted(device, directory.missions().tag(mission));
    let Some((issue, part)) = last_joining(state, device, mission) else { return noted };
    Grounds { named: Some(issue), appointed: (leads && part == Part::Lead).then_some(issue) }
}

/// By name, as the audit trail tells it. Release 0.5.0 reserved all of a leaver's places, whoever had given them.
fn last_joining(state: &State, device: DeviceIndex, mission: MissionIndex) -> Option<(Issue, Part)> {
    let (device, mission) = (&state.directory.devices()[device], &*state.directory.missions()[mission].name);
    let part_in = |deeds: &str| {
        let verbs = [
            ("joins ", Part::Member),
            ("leads ", Part::Lead),
            ("stops leading ", Part::Member),
            ("leaves ", Part::Outsider),
        ];
        verbs.into_iter().find_map(|(verb, part)| {
            let rest = deeds.strip_prefix(verb)?.strip_prefix(mission)?;
            (rest.is_empty() || rest.starts_with(", ") || rest.starts_with(" and ")).then_some(part)
        })
    };
    let (entry, part) = state.audit.newest_first().find_map(|(_, entry)| {
        let subject = &*entry.subject;
        let part = match &*entry.action {
            "device add" => {
                (subject == &*device.name && &*device.added_to == mission).then_some(Part::Member)
            }
            "mission join" | "mission move" | "mission leave" => {
                let mut starts = [0].into_iter().chain(subject.match_indices(", ").map(|it| it.0 + 2));
                starts.find_map(|at| {
                    let deeds = subject[at..].strip_prefix(&*device.name)?.strip_prefix(' ')?;
                    let moved_to = || {
                        deeds
                            .split_once(" and ")
                            .filter(|_| entry.action == "mission move" && deeds.starts_with("leaves "))
                    };
                    part_in(deeds).or_else(|| part_in(moved_to()?.1))
                })
            }
            _ => None,
        };
        Some((entry, part?))
    })?;
    let by = state.operators.named(&entry.operator).first().copied().unwrap_or(UNKNOWN_OPERATOR);
    (part != Part::Outsider).then_some((Issue { by, at: entry.at }, part))
}
