//! Sets the brake for a revocation or a suspension that cannot be served yet, and lifts it at an operator's word.

use postern_admin::limits::LISTED_MAX;
use postern_admin::{Error, ErrorKind, Request, Response};
use postern_wire::{PublicKey, RequestId};

use super::call::{Call, Outcome, done};
use super::{check, closed};
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Change, Cutoff, Mark, State};

/// Anyone can send a request under a key that is in doubt, and the leader must decode it.
const DOUBTED_BYTES_MAX: usize = 64 << 10;

pub(crate) const SET: &str = "NOTHING of this is done, so repeat it until it is committed; deliveries stay closed \
    until you do, unless the nodes are wiped or restored again";
pub(crate) const UNLESS_NO_REVOKER: &str = "or the relays do not know the key as a revoker's";
const NOT_SET: &str =
    "NOTHING of this is done, and too many requests are held up for it to keep deliveries closed";
const STILL_ON: &str = "deliveries stay closed for this request, so cut off what must not collect, and then run \
    `postern authority resume-deliveries`";

/// For a request that must wait for relays. Returns the refusal, and when it may be sent.
pub(crate) fn hold_up(
    turn: &Turn,
    reign: &mut Reign,
    key: PublicKey,
    request: &Request,
) -> Option<(Ticket, Error)> {
    let cutoff = held_up(turn, reign, request)?;
    let reason = "the authority still waits for relays, which `postern status` names";
    Some(set(turn, reign, key, cutoff, Error::new(ErrorKind::Unavailable, reason)))
}

/// As [`hold_up`], for a key that the log does not accept, and that the relays may yet vouch for.
pub(crate) fn hold_up_in_doubt(
    turn: &Turn,
    reign: &mut Reign,
    key: PublicKey,
    frame: &[u8],
) -> Option<Ticket> {
    let request = (frame.len() <= DOUBTED_BYTES_MAX).then(|| Request::decode(frame).ok())??;
    let mark = Mark::new(held_up(turn, reign, &request)?, key, &turn.state.operators);
    // One at a time, so that strangers can write no more to the log than it keeps.
    (turn.state.brake.has(&mark) || reign.is_brake_settled()).then(|| reign.set_brake(turn, mark))?
}

fn held_up(turn: &Turn, reign: &Reign, request: &Request) -> Option<Cutoff> {
    let is_logged = request.id().is_some_and(|id| turn.state.revocations.number_of(id).is_some());
    (closed::is_held_up(turn, reign) && !is_logged).then(|| Cutoff::of(request))?
}

/// For a request that was begun, and has failed. The answer must wait for the log.
pub(crate) fn turn_away(
    turn: &Turn,
    reign: &mut Reign,
    key: PublicKey,
    cutoff: Cutoff,
    error: Error,
) -> Error {
    if error.kind == ErrorKind::Unavailable && turn.state.restore.is_closed && !reign.lacks_only_time(turn) {
        set(turn, reign, key, cutoff, error).1
    } else if turn.state.brake.marks().any(|mark| cutoff.repeats(&mark.cutoff())) {
        adding(error, STILL_ON)
    } else {
        error
    }
}

fn set(turn: &Turn, reign: &mut Reign, key: PublicKey, cutoff: Cutoff, error: Error) -> (Ticket, Error) {
    let mark = Mark::new(cutoff, key, &turn.state.operators);
    let is_revokers = mark.is_revokers(&turn.state.operators);
    match reign.set_brake(turn, mark) {
        Some(ticket) if is_revokers => (ticket, adding(error, SET)),
        Some(ticket) => (ticket, adding(error, &format!("{SET}, {UNLESS_NO_REVOKER}"))),
        None => (Ticket::default(), adding(error, NOT_SET)),
    }
}

fn adding(error: Error, fate: &str) -> Error {
    Error { message: format!("{}; {fate}", error.message), ..error }
}

/// Gives up the agreed restrictions, and lists those that are left.
pub(crate) fn resume_deliveries(call: &mut Call, agreed: &[RequestId]) -> Outcome {
    if agreed.len() > LISTED_MAX {
        return Err(check::bad_input(format!("that is over the limit of {LISTED_MAX} restrictions")));
    }
    let brake = &call.state().brake;
    let audit =
        |mark: &Mark| call.audit("authority resume-deliveries", format!("without: {}", mark.cutoff().words));
    let mut changes = Vec::from_iter(brake.marks().filter(|mark| agreed.contains(&mark.id)).map(audit));
    if changes.is_empty() {
        return list(call.state());
    }
    changes.push(Change::LiftBrake(brake.select(|mark| agreed.contains(&mark.id))));
    call.log(changes, |call| {
        // No relay is fed the audit entries while any mark is left.
        call.so_far.is_unconfirmed = false;
        list(call.state())
    })
}

fn list(state: &State) -> Outcome {
    done(Response::HeldUp(state.held_up().take(LISTED_MAX).collect()))
}
