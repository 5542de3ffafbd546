//! What operators can do while a restored log is closed, and what they are told.

use postern_admin::{
    Action, Cause, DeviceQuery, Error, ErrorKind, FirstAnswer, NodeRequest, Request, Response, Restrict,
    Resumption, Role, Selection, Target,
};

use super::call::{Call, Outcome, done};
use super::check;
use crate::genesis::Past;
use crate::leader::admin::pending::is_pending;
use crate::leader::diagnosis::restoring::{explain, may_go_on, unheard};
use crate::leader::opening::UNFOUNDED;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Change, OperatorIndex, ROOT_OPERATOR, State, Verb};

const NO_TIME: &str = "the time is unknown, so NOTHING of this is logged; `postern authority confirm-time` starts \
    deliveries at once, so first cut off any phone that must not collect";
const REPEAT_IN_DOUBT: &str = "this request was made before, and whether that still holds is NOT known yet, so cut \
    off a later phone with a new request";
const ROOT_HINT: &str = "if they are gone, `postern authority resume --root-key FILE` says what it waits for";

/// Until the hearing is over the log may be old, and only what helps to end the hearing is served. A restore with
/// every relay in reach is over in moments, so most requests wait for that too.
pub(crate) fn must_wait(
    request: &Request,
    caller: Option<OperatorIndex>,
    turn: &mut Turn,
    reign: &Reign,
) -> bool {
    let (state, wait) = (turn.state, reign.opening().wait(turn.state));
    let expected_until = wait.expects_relays_until();
    if reign.opening().is_open() {
        return reign.is_holding() && !needs_no_hearing(request);
    } else if turn.now < expected_until {
        turn.wake_at(expected_until);
    }
    let is_stuck = state.restore.is_closed && turn.now >= expected_until && !wait.needs_nobody();
    let has_taken_back = reign.opening().is_informed()
        && state.restore.is_closed
        && !reign.opening().is_taking_back(turn, &reign.log);
    let lacks_time = reign.lacks_time();
    match request {
        _ if needs_no_hearing(request) => false,
        // It is told why it cannot be served.
        _ if is_unfounded(turn) && turn.now >= expected_until => false,
        // A closed log may take a list once it is read. An old log shows a key only what that could see at the time.
        Request::FindNames { .. } | Request::ListDevices(DeviceQuery { may_be_old: true, .. })
            if has_waited_in_vain(turn, reign) =>
        {
            false
        }
        Request::WriteOff(write_off) if write_off.preview || write_off.root_order.is_some() => false,
        Request::ConfirmClocks { .. } => !reign.opening().is_informed() && !reign.timekeeping().is_unknown(),
        // It follows a request that has been served.
        Request::NoteAnswer { answer: FirstAnswer::Finished | FirstAnswer::DoneBy(_), .. } => false,
        Request::NoteServed { .. } => !reign.opening().is_informed(),
        // These need no cards or grants, and a seized relay must not hold them up with a long answer.
        Request::RevokeRelay { .. } | Request::RevocationStatus { .. } | Request::WriteOff(_) => {
            !reign.opening().is_informed()
        }
        // The root key cannot have been revoked, so it need not wait to say that a restore may deliver.
        Request::ResumeDeliveries { .. } if caller == Some(ROOT_OPERATOR) && !reign.takes_changes(turn) => {
            false
        }
        // Keys and missions are judged as they were before any later request.
        _ if reign.takes_changes(turn) && reign.is_weighing(turn) => true,
        // Only an operator ends these waits, and must first hear what is logged and what is not.
        _ if reign.lacks_only_time(turn) || reign.is_braked(state) => false,
        // Such a revocation is then in the log before the first lease.
        Request::Restrict(restrict) if is_by_name(state, reign, restrict) => !has_taken_back,
        Request::ResumeAuthority { .. } => !is_stuck || !reign.opening().is_settled(&reign.log),
        Request::RotateSigner { .. } if wait.unheard().is_empty() => !has_taken_back,
        _ => !has_taken_back || !(is_stuck || lacks_time),
    }
}

/// Whether the authority waits for relays, for who knows how long. Deliveries then start with nobody watching.
fn is_recovering(turn: &Turn, reign: &Reign) -> bool {
    !reign.opening().is_open()
        && !reign.takes_changes(turn)
        && (turn.state.restore.is_closed || turn.has_lost_placement() || reign.opening().follows_outage(turn))
}

/// Whether relays are still waited for, although every one in reach has had its time.
fn has_waited_in_vain(turn: &Turn, reign: &Reign) -> bool {
    is_recovering(turn, reign) && turn.now >= reign.opening().wait(turn.state).expects_relays_until()
}

fn needs_no_hearing(request: &Request) -> bool {
    matches!(
        request,
        Request::Status
            | Request::ListKeepers
            | Request::ListRelays
            | Request::Node(NodeRequest::List)
            | Request::Found
    )
}

/// Whether it only gives permission, and so loses nothing by waiting. Whatever may take any away must be in the log
/// before deliveries start.
fn only_gives(request: &Request) -> bool {
    match request {
        Request::Restrict(restrict) => restrict.action == Action::Resume,
        Request::AddDevices(_)
        | Request::Reinvite { .. }
        | Request::ListInvites { .. }
        | Request::ReplaceRevoked { .. }
        | Request::RenewGrants(_)
        | Request::ReleaseQuarantine(_)
        | Request::AddRelays(_) => true,
        _ => false,
    }
}

fn is_report(request: &Request) -> bool {
    matches!(
        request,
        Request::RevocationReport { .. } | Request::Exposure { .. } | Request::ReportedBundles { .. }
    )
}

/// The log may be a new network's or a lost one, and nothing has shown which.
fn is_unfounded(turn: &Turn) -> bool {
    turn.has_lost_placement() && !turn.state.restore.is_closed && turn.past == Past::Unknown
}

/// A closed log does only what no unheard relay could change the meaning of.
pub(crate) fn check_request(call: &Call, request: &Request) -> Result<(), Error> {
    if is_unfounded(call.turn) && !needs_no_hearing(request) {
        return Err(Error::new(ErrorKind::Unavailable, UNFOUNDED));
    }
    if call.reign.lacks_only_time(call.turn) {
        let must_wait = only_gives(request) || is_report(request);
        return if must_wait { Err(Error::new(ErrorKind::Unavailable, NO_TIME)) } else { Ok(()) };
    }
    let is_allowed = match request {
        Request::Restrict(restrict) => is_by_name(call.state(), call.reign, restrict),
        // A refusal by a log that may be old must not last.
        Request::NoteAnswer { answer, .. } => !matches!(answer, FirstAnswer::Refused(_)),
        // The log may lack clearances.
        _ if is_report(request) => false,
        // A new key may retire the one under which a needed relay has its papers, or be the twin of that one.
        Request::RotateSigner { .. } => call.reign.opening().wait(call.state()).needed().is_empty(),
        Request::WriteOff(_)
        | Request::RevokeRelay { .. }
        | Request::RevokeOperator { .. }
        | Request::ResumeAuthority { .. }
        | Request::ResumeDeliveries { .. }
        | Request::NoteServed { .. }
        | Request::Found
        | Request::ConfirmClocks { .. }
        | Request::Node(_) => true,
        _ => request.role() == Role::Viewer,
    };
    if is_allowed || !call.state().restore.is_closed {
        return Ok(());
    }
    let mut message = format!("{}; until then it only revokes and suspends by name", explain(call.view()).0);
    let (state, key) = (call.state(), call.key());
    if request.cuts_off() && request.id().is_some_and(|id| state.number_answered(key, id).is_some()) {
        message += &format!("; {REPEAT_IN_DOUBT}");
    }
    Err(Error::new(ErrorKind::Unavailable, message))
}

/// A name that is revoked may have a successor, and one that is cut short a longer one, which only an unheard relay knows of.
fn is_by_name(state: &State, reign: &Reign, restrict: &Restrict) -> bool {
    let (directory, devices) = (&state.directory, state.directory.devices());
    let has_every_name = reign.opening().wait(state).has_heard_of_every_name();
    // A name that the log lacks must not be skipped. Otherwise the handler says that it is not found.
    let is_unknown_plain = has_every_name || !restrict.skip_unknown;
    let is_plain = |target: &Target| match target {
        Target::Device { name, .. } => {
            devices.by_name(name).map_or(is_unknown_plain, |it| !devices[it].restriction.is_revoked())
        }
        Target::Edge { from, to, .. } => {
            devices.by_name(from).zip(devices.by_name(to)).map_or(is_unknown_plain, |(from, to)| {
                directory
                    .edges()
                    .grants_between(from, to)
                    .any(|it| !directory.edges().is_dead(&directory.grants()[it]))
            })
        }
        Target::Mission { .. } => false,
    };
    let is_whole =
        || has_every_name && crate::leader::admin::roster::open_end::check_whole(state, restrict).is_ok();
    let Selection { targets, issued_by, open_end, .. } = &restrict.selection;
    // Since its commit, a repeat's names may have got such successors too.
    state.revocations.number_of(restrict.request).is_some_and(|it| has_every_name || is_pending(state, it))
        || (restrict.action != Action::Resume
            && issued_by.is_none()
            && (open_end.is_none() || is_whole())
            && targets.iter().all(is_plain))
}

/// What the log does not have, an unheard relay may.
pub(crate) fn qualify(call: &Call, error: Error) -> Error {
    if error.kind != ErrorKind::NotFound || !call.state().restore.is_closed {
        return error;
    }
    Error::new(ErrorKind::Unavailable, format!("{}, but {}", error.message, explain(call.view()).0))
}

/// Until the hearing is over, the log may only have forgotten the caller's key or its renewal.
pub(crate) fn may_have_forgotten(state: &State, reign: &Reign, caller: Option<OperatorIndex>) -> bool {
    !reign.opening().is_informed()
        && caller.is_none_or(|caller| state.operators.all[caller].revoked.is_none())
}

/// For such a caller.
pub(crate) fn qualify_refusal(error: &Error) -> Error {
    let message =
        format!("{}, unless the relays know better, who are yet to be heard; {ROOT_HINT}", error.message);
    Error::new(ErrorKind::Unavailable, message).because(Cause::KeyInDoubt)
}

pub(crate) fn found(call: &mut Call) -> Outcome {
    let state = call.state();
    if call.operator != ROOT_OPERATOR {
        return Err(Error::new(ErrorKind::Forbidden, "only the root key can say that a network is new"));
    }
    if state.roster.placed.is_none() {
        if call.turn.past == Past::InUse || call.reign.opening().has_met_placement() {
            return Err(check::refused("this network has had relays, so it is not new; start them"));
        }
        tracing::info!("the root key says that the network is new");
        call.turn.past = Past::New;
        call.go_on();
    }
    done(Response::Done)
}

pub(crate) fn resume(call: &mut Call, agreed: Option<Resumption>) -> Outcome {
    if call.operator != ROOT_OPERATOR {
        return Err(Error::new(ErrorKind::Forbidden, "only the root key can go on without relays"));
    }
    let (state, wait) = (call.state(), call.reign.opening().wait(call.state()));
    if !state.restore.is_closed {
        return done(Response::Resumption(Resumption::default()));
    }
    let mut stands = Resumption {
        is_closed: true,
        unheard: unheard(call.view()),
        unvouched: wait.unvouched().into_iter().map(|card| card.address).collect(),
        partitions_at_risk: 0,
        is_resumed: wait.is_resumed(),
    };
    let has_placement = !call.turn.has_lost_placement();
    let may_go_on = !stands.unvouched.is_empty() || (has_placement && may_go_on(call.view()));
    if state.restore.is_misled || !may_go_on {
        return Err(check::refused(explain(call.view()).0));
    } else if !agreed.is_some_and(|agreed| covers(&agreed, &stands)) {
        return done(Response::Resumption(stands));
    }
    let placement = call.reign.take_unvouched_placement(call.turn);
    stands.is_resumed |= placement.is_none();
    let mut changes = placement.unwrap_or(vec![Change::Resume]);
    changes.push(call.audit(Verb::ResumeAuthority, format!("without {}", stands.unheard.join(", "))));
    call.log(changes, |call| {
        // A closed log feeds nobody, so the audit entry cannot be waited for.
        call.so_far.is_unconfirmed = false;
        done(Response::Resumption(stands))
    })
}

/// Whether the operator has agreed to all that is at stake now. A request may be repeated or come late: a yes to
/// "are these relays yours?" must not then count as a yes to going on without some of them.
fn covers(agreed: &Resumption, stands: &Resumption) -> bool {
    let is_no_worse = stands.unheard.iter().all(|relay| agreed.unheard.contains(relay));
    agreed.unvouched == stands.unvouched && (is_no_worse || !stands.unvouched.is_empty())
}
