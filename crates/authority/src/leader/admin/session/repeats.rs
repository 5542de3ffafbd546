//! Gives a late repeat the answer of its first try, where that made no revocation to know it by.

use postern_admin::limits::REASON_BYTES_MAX;
use postern_admin::{Error, ErrorKind, FirstAnswer, Request, Response, Role};
use postern_wire::{Hash, PublicKey, RequestId, Time, pb};

use super::call::{Call, Outcome, done};
use super::check;
use crate::leader::admin::pending::is_pending;
use crate::leader::admin::restrict::revocations;
use crate::leader::admin::restrict::selection::check_as_shown;
use crate::proto::Proto;
use crate::state::{Change, Duty, Record, Rows, State, Verb};

/// One request under a caller's id, which may be of several.
///
/// A caller that gets no answer has none noted. So each entry notes that the request has got this far. A repeat may do
/// the rest until another change has followed, and from then on nothing tells the rest from what that has undone.
pub(crate) struct Attempt {
    id: RequestId,
    is_overtaken: bool,
}

impl Attempt {
    pub(crate) fn of(state: &State, key: PublicKey, once: RequestId, deed: &str) -> Self {
        let id =
            RequestId(Hash::of(&[b"postern/1/attempt-id", &key.0, &once.0, deed.as_bytes()]).first_half());
        Self { id, is_overtaken: state.is_overtaken(id) }
    }
}

/// Rows that are only staged have no line in the audit trail, and are dropped if the request fails.
pub(super) fn note_progress(call: &Call, changes: &mut Vec<Change>) {
    let takes_effect = changes.iter().any(|it| matches!(it, Change::Record(_)));
    if let Some(Attempt { id, .. }) = call.so_far.attempt.as_ref().filter(|_| takes_effect) {
        changes.insert(0, Change::BeginPart(*id));
        changes.push(Change::EndPart(*id));
    }
}

fn is_overtaken(call: &Call) -> bool {
    call.so_far.attempt.as_ref().is_some_and(|it| it.is_overtaken)
}

fn callers_key(call: &Call) -> PublicKey {
    call.state().operators.all[call.operator].key
}

fn spent(fate: &str) -> Error {
    check::refused(format!(
        "nothing was changed, and a new request needs a new key: this key's first try {fate}"
    ))
}

pub(crate) fn note(call: &mut Call, request: RequestId, answer: FirstAnswer) -> Outcome {
    check::request_id(request)?;
    call.so_far.role = match call.state().operators.all[call.operator].role {
        Role::Viewer => Role::Revoker,
        own => own,
    };
    let (key, mut dossier) = (callers_key(call), pb::AnswerDossier::default());
    match &answer {
        FirstAnswer::DoneBy(number) => {
            dossier.done_by = revocations::find(call.state(), *number)?.request.to_bytes()
        }
        FirstAnswer::Finished => dossier.is_finished = true,
        FirstAnswer::Refused(why) => {
            dossier.refusal = why[..why.floor_char_boundary(REASON_BYTES_MAX)].into()
        }
    }
    call.log(vec![Change::NoteAnswer(key, request, Proto(dossier))], move |call| match answer {
        FirstAnswer::DoneBy(number) if call.state().number_answered(key, request) != Some(number) => {
            Err(spent(&format!("came before number {number}")))
        }
        _ => call.confirm_if_possible(|_| done(Response::Done)),
    })
}

/// Makes the request a repeat of the one that had done its work, or refuses it again.
pub(crate) fn recall(call: &Call, request: &mut Request) -> Result<(), Error> {
    let (state, key) = (call.state(), callers_key(call));
    let Some((id, noted)) = request.id().and_then(|id| Some((id, state.noted_answer(key, id)?))) else {
        return Ok(());
    };
    match state.number_answered(key, id) {
        Some(number) => request.set_id(revocations::find(state, number)?.request),
        None if noted.is_finished => {}
        None if noted.done_by.is_empty() => return Err(spent(&format!("was refused: {}", noted.refusal))),
        // That revocation was pending, and a restore has lost it. So the work is still to be done.
        None => {}
    }
    Ok(())
}

/// For a request that has found something to do.
pub(crate) fn check_unfinished(call: &Call, request: RequestId) -> Result<(), Error> {
    match call.state().noted_answer(callers_key(call), request) {
        Some(noted) if noted.is_finished => Err(spent("has done all that there was to do then")),
        _ => Ok(()),
    }
}

/// Whether the request's first try has been answered and is not pending, or else is overtaken. It may then change nothing.
pub(crate) fn is_answered(call: &Call) -> bool {
    let (state, key) = (call.state(), callers_key(call));
    call.so_far.once.is_some_and(|id| match state.number_answered(key, id) {
        Some(number) => !is_pending(state, number),
        None => is_overtaken(call) || state.noted_answer(key, id).is_some_and(|it| it.is_finished),
    })
}

/// Whether a repeat's change would only set anew what is so, or count a term that still runs from a later moment.
fn is_in_force(call: &Call, change: &Change) -> bool {
    let (state, now) = (call.state(), call.time().late);
    let still_runs = |present: Time, anew: Time| now < present && present <= anew;
    match change {
        Change::Record(_) => true,
        Change::Reinvite { device, issue, expires_at } => {
            let present = &state.directory.devices()[*device];
            present.issue.by == issue.by && still_runs(present.invite_expiry, *expires_at)
        }
        Change::SetLimitedOperator(new, missions) => state.operators.by_key(new.key).is_some_and(|index| {
            let present = &state.operators.all[index];
            (present.role, state.operators.missions(index)) == (new.role, missions)
                && present.expires_at.zip(new.expires_at).is_some_and(|(end, anew)| still_runs(end, anew))
        }),
        Change::InviteRelay(id, new) => state.roster.relays.get(id).is_some_and(|it| {
            (&it.zone, &it.address, it.invite_expiry) == (&new.zone, &new.address, new.invite_expiry)
        }),
        Change::SetDuty(id, new) => match (state.roster.relays[id].duty, *new) {
            (Duty::Maintenance { until }, Duty::Maintenance { until: anew }) => still_runs(until, anew),
            (present, new) => present == new,
        },
        Change::SetAddress(id, address) => state.roster.relays[id].address == *address,
        Change::Identify { people, .. } => {
            people.iter().all(|Proto(new)| state.people.of(&new.device).is_some_and(|it| it.id == new.id))
        }
        _ => false,
    }
}

/// For a request that is about to log these. Every handler comes through here, so none can overlook a key. A repeat whose
/// first try still holds is left with nothing to log.
pub(super) fn check_unspent(call: &mut Call, changes: &mut Vec<Change>) -> Result<(), Error> {
    if is_answered(call) && changes.iter().all(|change| is_in_force(call, change)) {
        changes.clear();
    }
    let changes_something = changes.iter().any(|change| match change {
        Change::Record(_) => false,
        Change::Issue(batch) => match &batch.rows {
            Rows::Devices { rows, .. } => !rows.is_empty(),
            Rows::Grants { rows, .. } | Rows::ListedGrants { rows, .. } => !rows.is_empty(),
        },
        _ => true,
    });
    let Some(id) = call.so_far.once.take_if(|_| changes_something) else { return Ok(()) };
    match call.state().number_answered(callers_key(call), id) {
        Some(number) if is_pending(call.state(), number) => Err(Error::new(
            ErrorKind::Unavailable,
            format!("this key's first try is logged as number {number}, which is NOT committed yet"),
        )),
        Some(number) => Err(spent(&format!("was done as number {number}"))),
        None => {
            check_unfinished(call, id)?;
            match is_overtaken(call) {
                true => Err(spent("has done some or all of this, and a later change may have undone that")),
                false => Ok(()),
            }
        }
    }
}

/// As [`check_as_shown`], for a change in parts. Its own first parts change what is left to do, and that is still
/// what was shown unless another command has come between.
pub(crate) fn check_preview(
    call: &mut Call,
    action: Verb,
    shown: Option<Hash>,
    present: Hash,
) -> Result<(), Error> {
    call.so_far.shown = shown;
    let Err(refusal) = check_as_shown(shown, present) else { return Ok(()) };
    let (state, now) = (call.state(), call.issue().at);
    let (begun, is_overtaken) = call
        .so_far
        .gist
        .and_then(|gist| call.reign.plans.begun_at(state, gist, shown, now))
        .ok_or(refusal)?;
    let mut since = state.audit.newest_first().map(|it| it.1).take_while(|it| it.at >= begun);
    let comes_between = |it: &Record| {
        it.verb.may_outdate_preview()
            && it.is_among(&state.operators, |issue| (issue.by, it.verb) != (call.operator, action))
    };
    if is_overtaken || since.any(comes_between) {
        return Err(check::refused(
            "an earlier try has done a part of this, and what is left may have changed since the preview; preview it again",
        ));
    }
    Ok(())
}
