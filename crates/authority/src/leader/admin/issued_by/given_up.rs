//! The held-up requests that a key has given up, and of which the log has only words, as of all before release 0.7.0.
//! Left at that, they would let a stolen phone collect. To give up a hold is a resumption, and needs none of this.

use postern_admin::{Selection, Target};
use postern_wire::{DeviceId, Time};

use crate::leader::admin::held_up::given_up_by;
use crate::leader::admin::restrict::selection::{Selected, is_entry_hit, was_issued};
use crate::state::State;

/// Each with when it was given up, and its words.
pub(super) fn requests<'a>(state: &'a State, selection: &Selection) -> Vec<(Time, &'a str)> {
    let entries = state.audit.newest_first().take_while(|_| selection.issued_by.is_some());
    let all = entries.filter_map(|(_, entry)| Some((entry, given_up_by(entry)?)));
    let is_hit = was_issued(state, selection);
    all.filter(|it| is_entry_hit(state, &is_hit, it.0)).map(|(entry, words)| (entry.at, words)).collect()
}

/// The ids of the grants and the phones that it had named. A name's later phone is not meant.
pub(super) fn spared(state: &State, (at, words): (Time, &str)) -> impl Iterator<Item = [u8; 16]> {
    let selection = Selection { targets: targets_in(words), ..Default::default() };
    let selected = Selected::by(state, &selection).map(|it| it.0).unwrap_or_default();
    let ([mut phones, grants], devices) = (selected.subjects(state), state.directory.devices());
    phones.retain(|(id, _)| devices.by_id(DeviceId(*id)).is_some_and(|it| devices[it].issue.at <= at));
    phones.into_iter().chain(grants).map(|(id, _)| id)
}

/// The devices, edges and missions that the words name in full.
fn targets_in(words: &str) -> Vec<Target> {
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
    whole.iter().filter_map(|it| target(it)).collect()
}
