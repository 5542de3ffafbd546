//! Missions that have outgrown their orders.

use postern_admin::{Problem, Talk};
use postern_wire::limits::RECIPIENTS_MAX;

use super::View;
use crate::leader::wording::{argument, problem};

const NAMED_MAX: usize = 10;

/// Only a note, since a large mission may be there for its edges alone.
pub(super) fn outgrown(view: View) -> Option<Problem> {
    let missions = view.state.directory.missions();
    let has_rule = |it: &_| missions[*it].rule.is_some_and(|rule| rule.talk != Talk::None);
    let may_be_large = |it: &_| missions.is_filled(*it) || missions.members(*it).all.len() > RECIPIENTS_MAX;
    let large = missions
        .in_use()
        .filter(may_be_large)
        .filter(|it| view.state.directory.members(*it).nth(RECIPIENTS_MAX + 1).is_some());
    let names = Vec::from_iter(large.filter(has_rule).take(NAMED_MAX).map(|it| argument(&missions[it].name)));
    let message = format!(
        "an order has at most {RECIPIENTS_MAX} recipients, so one to all members is refused in {}; split the mission",
        names.join(", ")
    );
    (!names.is_empty()).then(|| problem("mission_outgrown", message, None))
}
