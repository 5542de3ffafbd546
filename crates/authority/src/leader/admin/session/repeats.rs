//! Gives a late repeat the answer of its first try, where that made no revocation to know it by.

use postern_admin::limits::REASON_BYTES_MAX;
use postern_admin::{Error, FirstAnswer, Request, Response};
use postern_wire::{PublicKey, RequestId, pb};

use super::call::{Call, Outcome, done};
use super::check;
use crate::leader::admin::restrict::revocations;
use crate::proto::Proto;
use crate::state::Change;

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
    let (key, mut dossier) = (callers_key(call), pb::AnswerDossier::default());
    match &answer {
        FirstAnswer::DoneBy(number) => {
            dossier.done_by = revocations::find(call.state(), *number)?.request.to_bytes()
        }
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

/// It goes into the log with the request, so that a late repeat which gets no further than its alias is known for one.
pub(crate) fn note_alias(call: &mut Call, alias_and_id: Option<(RequestId, RequestId)>) {
    if let Some((alias, id)) = alias_and_id {
        let (key, dossier) =
            (callers_key(call), pb::AnswerDossier { done_by: id.to_bytes(), ..Default::default() });
        call.reign.log.send_along(Change::NoteAnswer(key, alias, Proto(dossier)));
    }
}

/// Makes the request a repeat of the one that had done its work, or refuses it again.
pub(crate) fn recall(call: &Call, request: &mut Request) -> Result<(), Error> {
    let (state, key) = (call.state(), callers_key(call));
    let Some((id, noted)) = request.id().and_then(|id| Some((id, state.noted_answer(key, id)?))) else {
        return Ok(());
    };
    match state.number_answered(key, id) {
        Some(number) => request.set_id(revocations::find(state, number)?.request),
        None if noted.done_by.is_empty() => return Err(spent(&format!("was refused: {}", noted.refusal))),
        // That revocation was pending, and a restore has lost it. So the work is still to be done.
        None => {}
    }
    Ok(())
}
