//! A request is known again by its revocation. One that has made none is known by a card, which outlasts a restore too.

use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, PublicKey, RequestId, pb};

use super::State;

/// In place of a rank, once another change has come between two parts.
const INTERRUPTED: u64 = 0;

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

    /// Whether an operator has changed anything since the attempt first did.
    pub(crate) fn is_overtaken(&self, attempt: RequestId) -> bool {
        self.rank_reached(attempt).is_some_and(|own| own < self.rank_of_last_change())
    }

    pub(super) fn begin_part(&mut self, attempt: RequestId) {
        if self.is_overtaken(attempt) {
            self.note_rank(attempt, INTERRUPTED);
        }
    }

    pub(super) fn end_part(&mut self, attempt: RequestId) {
        if self.rank_reached(attempt) != Some(INTERRUPTED) {
            self.note_rank(attempt, self.rank_of_last_change());
        }
    }

    fn rank_of_last_change(&self) -> u64 {
        let mut all = self.audit.ranked();
        all.find(|(_, it)| it.verb.may_undo() && !it.keys(&self.operators).is_empty()).map_or(0, |it| it.0)
    }

    fn rank_reached(&self, attempt: RequestId) -> Option<u64> {
        self.answer_on(attempt.0).map(|it| it.rank_reached)
    }

    fn note_rank(&mut self, attempt: RequestId, rank_reached: u64) {
        self.witness(attempt.0, Kind::Answer(pb::AnswerDossier { rank_reached, ..Default::default() }));
    }

    pub(crate) fn noted_answer(&self, key: PublicKey, request: RequestId) -> Option<&pb::AnswerDossier> {
        self.answer_on(card_id(key, request))
    }

    fn answer_on(&self, card: [u8; 16]) -> Option<&pb::AnswerDossier> {
        match &self.directory.keyless_card(card)?.dossier.0.kind {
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
