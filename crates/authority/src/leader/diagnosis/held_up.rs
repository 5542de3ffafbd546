//! The restrictions for which deliveries are closed, in words.

use postern_admin::{HeldUp, Problem, utc_date};

use super::{View, naming};
use crate::leader::admin::pending::is_pending;
use crate::leader::wording::{argument, problem};
use crate::state::{Mark, State};

const NOT_DONE: &str = "the authority could not do what was asked while it waited for relays";
const GIVE_UP: &str = "give it up with `postern authority resume-deliveries`";

/// No command is offered, since only the operator knows whether what was held up is still meant.
pub(super) fn as_problem(view: View) -> Option<Problem> {
    let all = listed(view.state, view.state.held_up().collect())?;
    let cause = if view.reign.is_braked(view.state) {
        advice(view)
    } else {
        format!("{NOT_DONE}: {all}; look here again once that wait is over")
    };
    Some(problem("restriction_held_up", format!("nothing is delivered, since {cause}"), None))
}

/// Only a whole log can tell which marks are fresh.
fn advice(view: View) -> String {
    let (state, last_open) = (view.state, view.reign.opening().last_open(view.state));
    let (folded, whole): (Vec<_>, Vec<_>) = state.held_up().partition(|mark| mark.is_folded());
    // A list that is logged out of its turn may yet be undone.
    let is_logged_early = |mark: &Mark| {
        let number = mark.request().and_then(|id| state.number_answered(mark.key, id));
        mark.cutoff().has_a_turn() && number.is_some_and(|it| is_pending(state, it))
    };
    let (answered, open): (Vec<_>, Vec<_>) =
        whole.into_iter().partition(|mark| state.has_answered(mark) && !is_logged_early(mark));
    let (undated, dated): (Vec<_>, Vec<_>) = open.into_iter().partition(|mark| mark.asked_at().is_none());
    // No checkpoint is signed under the brake. So such a mark was lifted or lost, and old data has brought it back.
    let (revived, fresh): (_, Vec<_>) = dated.into_iter().partition(|mark| mark.asked_at() < Some(last_open));
    let (mut in_turn, fresh): (Vec<_>, _) = fresh.into_iter().partition(|mark| mark.cutoff().has_a_turn());
    in_turn.sort_by_cached_key(|mark| mark.first_asked_at());
    let parts = [
        listed_in_order(state, &in_turn).map(|all| {
            format!(
                "{NOT_DONE}: {all}; repeat that now, in this order; if a list's file has changed since, stop the job \
                 that repeats it, sync the newest file, repeat the rest, and only then {GIVE_UP}"
            )
        }),
        listed(state, fresh).map(|all| format!("{NOT_DONE}: {all}; repeat that now, or {GIVE_UP}")),
        listed(state, folded).map(|all| {
            format!("the nodes have lost {all}; repeat every command that has exited with 3, and only then {GIVE_UP}")
        }),
        listed(state, revived).map(|all| {
            format!(
                "old data has brought back what was asked before deliveries last ran: {all}; a repeat would hit whoever \
                 has those names now, so see in `postern audit` that it was dealt with, and {GIVE_UP}"
            )
        }),
        listed(state, answered).map(|all| {
            format!("a caller has asked again for what was done before: {all}; a new request would hit whoever has those \
                     names now, so {GIVE_UP}")
        }),
        listed(state, undated).map(|all| {
            format!(
                "an earlier release has held up {all}; if `postern audit` shows that it was dealt with, {GIVE_UP}, and \
                 only otherwise repeat that now"
            )
        }),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join("; also, ")
}

fn listed(state: &State, marks: Vec<&Mark>) -> Option<String> {
    (!marks.is_empty()).then(|| naming::some(marks.into_iter().map(|mark| words(state, mark)).collect()))
}

fn listed_in_order(state: &State, marks: &[&Mark]) -> Option<String> {
    (!marks.is_empty()).then(|| naming::first(marks.iter().map(|mark| words(state, mark)).collect()))
}

fn words(state: &State, mark: &Mark) -> String {
    let (HeldUp { operator, what, .. }, operators) = (mark.describe(&state.operators), &state.operators);
    let mut words = format!("{what:?} by {}", argument(&operator));
    words.extend(mark.asked_at().map(|at| format!(" at {}", utc_date(state.steps.utc(at)))));
    let is_revoked = operators.by_key(mark.key).is_some_and(|it| operators.all[it].revoked.is_some());
    words + if is_revoked { " (that key is revoked, so give this up if a thief may have asked)" } else { "" }
}
