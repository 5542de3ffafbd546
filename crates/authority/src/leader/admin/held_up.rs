//! Whose marks keep deliveries closed once the log is whole, and who may give them up.

use std::cell::Cell;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{AuditEntry, Cutoff, Error, ErrorKind, Response, Role};
use postern_wire::RequestId;

use super::session::call::{Call, Outcome, done, when};
use super::session::check;
use super::session::scope::Scope;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Mark, OperatorIndex, ROOT_OPERATOR, State};

const GIVING_UP: &str = "authority resume-deliveries";
const WITHOUT: &str = "without: ";
/// Of two names, in one turn. Any further name that is unknown may be a misspelt one of its key's own.
const COMPARISONS_MAX: usize = 50_000;

/// Call it before any request of the turn is served. Keys and missions are then as they were when the marks were set.
pub(super) fn judge(turn: &Turn, reign: &mut Reign) {
    let state = turn.state;
    if reign.opening().is_open() || !reign.takes_changes(turn) {
        return;
    }
    let (last_time, last_revocation) =
        (reign.opening().last_open(state), reign.opening().last_published(state));
    // The last checkpoint is before any mark. A mark's own date was told to its caller, but may be by clocks that were ahead.
    let now = reign.timekeeping().clock().map(|clock| clock.at(turn.now).late);
    let asked_at =
        |mark: &Mark| Some(mark.first_asked_at()).filter(|it| Some(*it) <= now).unwrap_or_default();
    let comparisons = Cell::new(COMPARISONS_MAX);
    reign.judge_brake(turn, |mark| {
        state.operators.by_key(mark.key).is_some_and(|index| {
            let operator = &state.operators.all[index];
            operator.role.covers(mark.cutoff().role())
                && operator.revoked.is_none_or(|number| number > last_revocation)
                && operator.expires_at.is_none_or(|end| end > last_time.max(asked_at(mark)))
                && mark
                    .cutoff()
                    .concerns
                    .is_none_or(|it| Scope::of_operator(state, index).has_any_of(&it, &comparisons))
        })
    });
}

fn is_full_admin(state: &State, operator: OperatorIndex) -> bool {
    state.operators.all[operator].role == Role::Admin && state.operators.missions(operator).is_empty()
}

/// Whether deliveries are closed for another admin's request to revoke this key, which may thus be a thief's.
pub(super) fn is_accused(state: &State, operator: OperatorIndex) -> bool {
    let revocation = Cutoff::of_operator(state.operators.name(operator));
    let accusers = state.brake.marks().filter(|mark| mark.id == revocation.id);
    let mut accusers = accusers.filter_map(|mark| state.operators.by_key(mark.key));
    operator != ROOT_OPERATOR && accusers.any(|other| other != operator && is_full_admin(state, other))
}

/// Such a key must neither open deliveries nor make a key that does.
pub(super) fn check_not_accused(call: &Call) -> Result<(), Error> {
    if !is_accused(call.state(), call.operator) {
        return Ok(());
    }
    let message = "another admin has asked to revoke this key, and deliveries wait for that; if it is not meant, \
                   another admin or the root key can run `postern authority resume-deliveries`";
    Err(Error::new(ErrorKind::Forbidden, message))
}

pub(super) fn may_give_up(state: &State, operator: OperatorIndex) -> impl Fn(&Mark) -> bool + use<> {
    let (is_accused, is_admin) = (is_accused(state, operator), is_full_admin(state, operator));
    let key = state.operators.all[operator].key;
    move |mark| !is_accused && (is_admin || mark.key == key)
}

/// Gives up those of the agreed restrictions that the caller may, and lists all that are left.
pub(super) fn resume_deliveries(agreed: Vec<RequestId>) -> Outcome {
    if agreed.len() > LISTED_MAX {
        return Err(check::bad_input(format!("that is over the limit of {LISTED_MAX} restrictions")));
    }
    when(|call| call.reign.is_brake_settled(), move |call| give_up(call, &agreed))
}

fn give_up(call: &mut Call, agreed: &[RequestId]) -> Outcome {
    let (state, may_give_up) = (call.state(), may_give_up(call.state(), call.operator));
    let mut marks = Vec::from_iter(state.brake.marks().filter(|mark| agreed.contains(&mark.id)));
    if marks.is_empty() {
        return list(state);
    }
    check_not_accused(call)?;
    marks.retain(|mark| may_give_up(mark));
    if marks.is_empty() {
        let message = "what is still held up was asked for by others, so only they, an admin of all missions or the \
                       root key can give it up";
        return Err(Error::new(ErrorKind::Forbidden, message));
    }
    let lines = marks
        .iter()
        .map(|it| it.cutoff())
        .flat_map(|it| if it.lines.is_empty() { vec![it.words] } else { it.lines });
    let audit = lines.map(|line| call.audit(GIVING_UP, format!("{WITHOUT}{line}"))).collect();
    let names = Vec::from_iter(marks.iter().map(|mark| mark.name()));
    call.log(audit, move |call| {
        // No relay is fed the audit entries while any mark is left.
        call.so_far.is_unconfirmed = false;
        call.reign.lift_brake(call.turn, |mark| names.contains(&mark.name()));
        when(|call| call.reign.is_brake_settled(), |call| list(call.state()))
    })
}

/// The words of the request that an entry gives up.
pub(super) fn given_up_by(entry: &AuditEntry) -> Option<&str> {
    entry.subject.strip_prefix(WITHOUT).filter(|_| entry.action == GIVING_UP)
}

fn list(state: &State) -> Outcome {
    let all = state.held_up().map(|mark| mark.describe(&state.operators));
    done(Response::HeldUp(all.take(LISTED_MAX).collect()))
}
