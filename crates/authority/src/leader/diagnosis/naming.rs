//! Several relays in one sentence.

use postern_wire::RelayId;

use super::View;
use crate::leader::wording::argument;

pub(super) const NAMED_MAX: usize = 6;

pub(super) fn subject(view: View, ids: &[RelayId]) -> String {
    format!("{} {}", if ids.len() == 1 { "relay" } else { "relays" }, names(view, ids))
}

pub(super) fn names(view: View, ids: &[RelayId]) -> String {
    some(ids.iter().map(|id| argument(&view.state.roster.name(*id))).collect())
}

pub(super) fn some(mut items: Vec<String>) -> String {
    items.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    first(items)
}

pub(super) fn first(mut items: Vec<String>) -> String {
    let more = items.drain(NAMED_MAX.min(items.len())..).count();
    items.join(", ") + &if more > 0 { format!(" and {more} more") } else { String::new() }
}

/// Goes behind the word "roster".
pub(super) fn whose_roster(missions: &[String]) -> String {
    match missions.is_empty() {
        true => String::new(),
        false => format!(" of {}", some(missions.iter().map(|it| argument(it)).collect())),
    }
}
