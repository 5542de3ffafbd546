//! Releases before 0.7.0 kept only the words of what was done. Each such entry is read here, once, as it enters the state.
//!
//! The words below are those releases' own, and never change. A record follows from its entry alone, so that a snapshot,
//! a replay and a restore all give the same.

use postern_admin::{AuditEntry, FirstTargets, Talk, Target};

use crate::state::records::{Author, Detail, Record, Setting, Verb};

/// Release 0.6.0 put this after the subjects that earlier ones had also used for the parts of an import.
pub(super) const EXACT: char = '\t';
const TALKS: [(&str, Talk); 4] =
    [("none", Talk::None), ("leads", Talk::Leads), ("all", Talk::All), ("announce", Talk::Announce)];

pub(in crate::state) fn record(entry: &AuditEntry) -> Record {
    let AuditEntry { at, operator, action, subject, .. } = entry;
    let verb = match Verb::ALL.iter().find(|it| it.words() == action) {
        Some(verb) => *verb,
        None if action.starts_with("adopt ") => Verb::Adopt,
        None if action.starts_with("authority ") => Verb::Upkeep,
        None => Verb::Other,
    };
    let is_exact = subject.contains(EXACT);
    let detail = match verb {
        Verb::DeviceAdd if is_exact => Some(Detail::Added(subject.trim_end_matches(EXACT).to_owned())),
        Verb::DeviceAdd => Some(Detail::AddedOrImported(subject.clone())),
        Verb::MissionJoin if !is_exact && subject.contains(" leads ") => Some(Detail::AppointedOrImported),
        Verb::DeviceImport | Verb::DeviceSync if !is_exact => {
            count_rezoned(subject).map(Detail::MayHaveRezoned)
        }
        Verb::MissionSet => Some(Detail::Rules(subject.split(" minutes, ").filter_map(setting).collect())),
        Verb::ConfirmTime if subject != "a step of 0 s" => Some(Detail::TimeStep),
        Verb::ResumeDeliveries => subject.strip_prefix("without: ").map(first_targets).map(Detail::GivenUp),
        _ => None,
    };
    Record {
        operation: None,
        by: Author::Name(operator.clone()),
        at: *at,
        verb,
        detail: detail.unwrap_or(Detail::None),
    }
}

/// As in `2 devices: ana, ben` or `1,200 new zones`.
fn count_rezoned(subject: &str) -> Option<usize> {
    let (count, noun) = subject.split_once(' ')?;
    let may_be_zones = ["device:", "devices:", "new zone"].iter().any(|it| noun.starts_with(it));
    count.replace(',', "").parse().ok().filter(|_| may_be_zones)
}

/// As in `ridge: members all, talk announce until …, in grants of 60`.
fn setting(deed: &str) -> Option<Setting> {
    let (head, rest) = deed.rsplit_once(" talk ")?;
    let (mission, fills) = match head.strip_suffix(':') {
        Some(mission) => (mission, None),
        None => head.rsplit_once(": members ").map(|(name, fill)| (name, Some(fill != "named,")))?,
    };
    let word = rest.split([' ', ',']).next()?;
    let talk = TALKS.iter().find(|it| it.0 == word).map(|it| it.1);
    Some(Setting { mission: mission.to_owned(), talk, fills })
}

/// The devices, edges and missions that a held-up request's words name in full.
pub(super) fn first_targets(words: &str) -> FirstTargets {
    let subjects = words.split_once(' ').map_or("", |(_verb, rest)| rest).split(", ");
    let target = |subject: &str| match subject.split(" since ").next()?.split_once(' ')? {
        ("device", name) => Some(Target::Device { line: 0, name: name.split(" out of ").next()?.into() }),
        ("edge", ends) => {
            ends.split_once(':').map(|(from, to)| Target::Edge { line: 0, from: from.into(), to: to.into() })
        }
        ("mission", name) => Some(Target::Mission { line: 0, name: name.into() }),
        _ => None,
    };
    // A name may have a comma.
    let mut whole = Vec::<String>::new();
    for subject in subjects {
        match whole.last_mut().filter(|_| target(subject).is_none()) {
            Some(last) => *last += &format!(", {subject}"),
            None => whole.push(subject.into()),
        }
    }
    FirstTargets {
        targets: whole.iter().filter_map(|it| target(it)).collect(),
        has_more: words.contains('…'),
    }
}
