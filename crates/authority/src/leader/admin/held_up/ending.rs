//! Ends operations that are held up, and the wait after a restore.

use postern_admin::limits::LISTED_MAX;
use postern_admin::{Error, ErrorKind, HeldUp, Response, Role, SignedRequest};
use postern_wire::pb::MeasureKind::{ResumeDevice, ResumeGrant, SuspendDevice, SuspendGrant};
use postern_wire::{RequestId, pb};

use crate::leader::admin::session::call::{Call, Outcome, done, when};
use crate::leader::admin::session::check;
use crate::leader::turn::audit;
use crate::state::{
    self, Change, Detail, GIVEN_UP, Hold, Issue, Operation, OperatorIndex, Order, Progress, State,
    UNKNOWN_OPERATOR, Verb, measure,
};

/// Stands for the wait after a restore, among the operations that are held up.
const RESTORE: RequestId = RequestId(*b"postern/restored");
const RESTORE_WORDS: &str = "whatever was asked before the restore, and is lost with the nodes' data";

/// A revocation that suspends or resumes these devices and grants for the operation's cause. `by` is the operator who has
/// asked for it. `--issued-by` then takes it back like any of that key's resumptions.
pub(super) fn turn_hold(
    call: &Call,
    operation: &Operation,
    (request, by): (RequestId, Option<OperatorIndex>),
    (holds, [devices, grants]): (bool, [Vec<[u8; 16]>; 2]),
) -> Vec<Change> {
    if devices.is_empty() && grants.is_empty() {
        return Vec::new();
    }
    let (kinds, why, action) = match holds {
        true => ([SuspendDevice, SuspendGrant], "held for a request that is NOT carried out:", "hold"),
        false => ([ResumeDevice, ResumeGrant], "no longer held for", Verb::EndHold.words()),
    };
    let measures = kinds.into_iter().zip([devices, grants]);
    let measures = measures
        .map(|(kind, ids)| pb::Measure { cause: operation.cause(), ..measure(kind, ids.into_iter()) });
    let (subject, issue) =
        (operation.describe(call.state()), Issue { by: by.unwrap_or(UNKNOWN_OPERATOR), ..call.issue() });
    let order = Order { issue, ..call.bare_order(request, measures.collect(), &format!("{why} {subject}")) };
    let entry = match by {
        Some(_) => call.audit_of_revocation(request, Verb::EndHold, subject, ""),
        None => audit(call.turn, "authority", action, subject, Some(request)),
    };
    vec![Change::Restrict(order), entry]
}

/// Frees the mail that the operation holds, unless something else holds that too.
pub(super) fn end(
    call: &mut Call,
    operation: &Operation,
    outcome: state::Outcome,
    by: Option<OperatorIndex>,
) -> Vec<Change> {
    let (state, request) = (call.state(), RequestId(call.turn.entropy.bytes()));
    let lifting = state
        .operations
        .get(operation.id)
        .map(|it| turn_hold(call, it, (request, by), (false, state.held_by(it))));
    let mut changes = lifting.unwrap_or_default();
    changes.push(Change::SetOperation(Operation::ended(
        operation.id,
        operation.asker,
        operation.asked_at,
        outcome,
    )));
    changes
}

/// Plans the changes once no other is on its way, and answers when they are logged.
fn log_in_turn(
    plan: impl FnOnce(&mut Call) -> Result<Vec<Change>, Error> + Send + 'static,
    answer: fn(&State) -> Response,
) -> Outcome {
    when(
        |call| call.reign.log.is_applied(call.reign.operating),
        move |call| {
            let changes = plan(call)?;
            if changes.is_empty() {
                return done(answer(call.state()));
            }
            let ticket = call.reign.log.next_ticket();
            let logging = call.log(changes, move |call| {
                // A restore that loses this only holds the mail again, and no relay is fed while deliveries are closed.
                call.so_far.is_unconfirmed = false;
                done(answer(call.state()))
            })?;
            call.reign.operating = ticket;
            Ok(logging)
        },
    )
}

/// The card keeps a copy that comes late from holding what has been resumed since.
pub(crate) fn note_served(nonce: RequestId) -> Outcome {
    let plan = move |call: &mut Call| {
        let served = Operation::ended(
            SignedRequest::id(call.key(), nonce),
            call.key(),
            call.issue().at,
            state::Outcome::Done,
        );
        let is_news = call.state().end_of(served.id).is_none();
        Ok(if is_news { end(call, &served, state::Outcome::Done, Some(call.operator)) } else { Vec::new() })
    };
    log_in_turn(plan, |_| Response::Done)
}

/// Gives up those of the agreed restrictions that the caller may, and lists all that are left.
pub(crate) fn resume_deliveries(agreed: Vec<RequestId>) -> Outcome {
    if agreed.len() > LISTED_MAX {
        return Err(check::bad_input(format!("that is over the limit of {LISTED_MAX} restrictions")));
    }
    log_in_turn(move |call| give_up(call, &agreed), list)
}

fn give_up(call: &mut Call, agreed: &[RequestId]) -> Result<Vec<Change>, Error> {
    let (state, mut changes) = (call.state(), Vec::new());
    let caller = &state.operators.all[call.operator];
    let is_full_admin = caller.role == Role::Admin && state.operators.missions(call.operator).is_empty();
    let ends_restore = state.operations.await_resumption && agreed.contains(&RESTORE);
    if ends_restore && is_full_admin {
        changes
            .extend([Change::ResumeDeliveries, call.audit(Verb::ResumeDeliveries, "after a restore".into())]);
    }
    let operations = Vec::from_iter(state.operations.held_up().filter(|it| agreed.contains(&it.id)));
    for operation in operations.iter().filter(|it| is_full_admin || it.asker == caller.key) {
        let holds_mail = state.holds_mail(operation);
        if operation.closes_everything() || !holds_mail {
            let line = call.line(Verb::ResumeDeliveries, format!("{GIVEN_UP}{}", operation.what.words));
            changes.push(line.with(Detail::GivenUp(operation.what.first_targets.clone())).into());
        }
        match operation.hold().filter(|it| it.closes_everything && holds_mail) {
            Some(hold) => {
                let hold = Hold { is_unresolved: false, closes_everything: false, ..hold.clone() };
                changes.push(Change::AdvanceOperation(operation.id, Progress::HeldUp(hold)));
            }
            None => changes.extend(end(call, operation, state::Outcome::GivenUp, Some(call.operator))),
        }
    }
    if changes.is_empty() && (ends_restore || !operations.is_empty()) {
        let message = "what is still held up was asked for by others, so only they, an admin of all missions or the \
                       root key can give it up";
        return Err(Error::new(ErrorKind::Forbidden, message));
    }
    Ok(changes)
}

fn list(state: &State) -> Response {
    let restore = HeldUp {
        id: RESTORE,
        operator: "(restore)".into(),
        what: RESTORE_WORDS.into(),
        closes_everything: true,
    };
    let operations = state.operations.held_up().map(|it| HeldUp {
        id: it.id,
        operator: state.operators.name_of(it.asker).to_owned(),
        what: it.what.words.clone(),
        closes_everything: it.closes_everything(),
    });
    let mut all =
        Vec::from_iter(state.operations.await_resumption.then_some(restore).into_iter().chain(operations));
    all.sort_by_key(|it| !it.closes_everything);
    all.truncate(LISTED_MAX);
    Response::HeldUp(all)
}
