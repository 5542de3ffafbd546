//! A request is known again by its revocation. One that has made none is known by a card, which outlasts a restore too.

use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, PublicKey, RequestId, pb};

use super::State;

/// With the key, so that no operator can answer for another's request.
fn card_id(key: PublicKey, request: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/answer-id", &key.0, &request.0]).first_half()
}

impl State {
    pub(super) fn note_answer(&mut self, key: PublicKey, request: RequestId, answer: &pb::AnswerDossier) {
        if self.number_answered(key, request).is_none() && self.noted_answer(key, request).is_none() {
            self.witness(card_id(key, request), Kind::Answer(answer.clone()));
        }
    }

    pub(crate) fn noted_answer(&self, key: PublicKey, request: RequestId) -> Option<&pb::AnswerDossier> {
        match &self.directory.keyless_card(card_id(key, request))?.dossier.0.kind {
            Some(Kind::Answer(answer)) => Some(answer),
            _ => None,
        }
    }

    /// The request's own revocation, or the one that had done its work.
    pub(crate) fn number_answered(&self, key: PublicKey, request: RequestId) -> Option<u64> {
        let done_by = |request: &RequestId| RequestId::parse(&self.noted_answer(key, *request)?.done_by).ok();
        // An alias, the request itself, and the one that had done its work.
        std::iter::successors(Some(request), done_by).take(3).find_map(|it| self.revocations.number_of(it))
    }
}
