//! The restrictions that are held up, and what each holds. Held mail expires, so each is a problem.

use postern_admin::{Problem, utc_date};
use postern_wire::{DeviceId, GrantId};

use super::{View, naming};
use crate::leader::wording::{argument, problem};
use crate::state::{Operation, State};

const RESUME: &str = "postern authority resume-deliveries";
/// Any further ones are only counted.
const SHOWN_MAX: usize = 20;

/// Only the operator knows whether a request is still meant, so no command is offered for one.
pub(super) fn as_problems(view: View) -> Vec<Problem> {
    let state = view.state;
    let restored = "nothing is delivered after a restore until you say so; first repeat every revocation or leaving that \
                    had not exited with 0, unless it is listed here as held up";
    let mut problems = Vec::from_iter(
        state.operations.await_resumption.then(|| problem("restored", restored, RESUME.to_owned())),
    );
    let kept = view
        .shelf
        .all()
        .filter(|it| it.is_unweighed(state) && state.operators.by_key(it.operation.asker).is_some());
    let mut all = Vec::from_iter(state.operations.held_up().chain(kept.map(|it| &it.operation)));
    all.sort_by_key(|it| (it.hold().is_some_and(|it| !it.closes_everything), it.asked_at));
    let code = |it: &Operation| {
        if it.hold().is_none_or(|it| it.closes_everything) { "restriction_held_up" } else { "mail_held" }
    };
    problems.extend(all.iter().take(SHOWN_MAX).map(|it| problem(code(it), message(view, it), None)));
    let more = all.len().saturating_sub(SHOWN_MAX);
    problems.extend(
        (more > 0)
            .then(|| problem("mail_held", format!("{more} more are held up, which `{RESUME}` lists"), None)),
    );
    problems
}

fn message(View { state, reign, .. }: View, operation: &Operation) -> String {
    let (operators, Operation { id, asker, asked_at, what, .. }) = (&state.operators, operation);
    let mut asked = format!("{:?} by {}", what.words, argument(operators.name_of(*asker)));
    asked.extend((asked_at.0 > 0).then(|| format!(" at {}", utc_date(state.steps.utc(*asked_at)))));
    if operators.by_key(*asker).is_some_and(|it| operators.all[it].revoked.is_some()) {
        asked += " (that key is revoked, so a thief may have asked)";
    }
    let Some(hold) = operation.hold() else {
        return format!(
            "{asked} is NOT done; it is kept, and the mail that it would stop is held before the first delivery"
        );
    };
    // An old log may lack the repeat, and to repeat it once more would hit the name's next phone.
    if !reign.confirmed_holds.contains(id) {
        let held = if hold.closes_everything { "nothing is delivered" } else { "its mail stays held" };
        return format!(
            "{asked} was held up, and the relays may show that it has been done since; {held} meanwhile, so do not repeat \
             it before the authority has heard them"
        );
    }
    if hold.closes_everything {
        return format!(
            "nothing is delivered, since {asked} is NOT done, and the authority cannot tell all that it means; unless \
             `postern audit` shows that it was dealt with, repeat that now with the right names, and then run `{RESUME}`"
        );
    }
    let keys = hold
        .keys
        .iter()
        .map(|key| format!("the key of {} changes nothing", argument(operators.name_of(*key))));
    let held = Vec::from_iter(held_mail(state, operation).into_iter().chain(keys)).join(", and ");
    if held.is_empty() {
        return format!(
            "{asked} was held up, and holds no mail at present; if this stays, it is NOT done, so repeat it, or give it up \
             with `{RESUME} --give-up {id}`"
        );
    }
    format!("{asked} is NOT done, so {held}; repeat that now, or give it up with `{RESUME} --give-up {id}`")
}

fn held_mail(state: &State, operation: &Operation) -> Option<String> {
    let (directory, [devices, grants]) = (&state.directory, state.held_by(operation));
    let name = |device| argument(&directory.devices()[device].name);
    let devices = devices.into_iter().filter_map(|id| directory.devices().by_id(DeviceId(id))).map(name);
    let edges =
        grants.into_iter().filter_map(|id| Some(&directory.grants()[directory.grants().by_id(GrantId(id))?]));
    let all =
        Vec::from_iter(devices.chain(edges.map(|it| format!("{}:{}", name(it.sender), name(it.recipient)))));
    (!all.is_empty()).then(|| format!("mail is held, until it expires, for {}", naming::first(all)))
}
