//! What release 0.6.0 stored to know a repeat by: a request's answer, how far it had got, and its plan, each on a card of
//! its own kind. Its log writes those cards as it did, and each is read as an [`Operation`].

use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, OperatorId, PublicKey, RequestId, Time, pb};

use crate::state::audit::rank_at;
use crate::state::operations::{Name, SHARED_CARDS, shared_card_id};
use crate::state::{Operation, Outcome, Progress, Run, State, What};

/// In place of a rank, once another change has come between two parts.
const INTERRUPTED: u64 = 0;

fn answer_card_id(key: PublicKey, request: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/answer-id", &key.0, &request.0]).first_half()
}

/// The card names its operator only by id, so the key stays unknown until the request is repeated.
pub(in crate::state) fn of_plan(plan: &pb::PlanDossier) -> Option<Operation> {
    let issue = plan.issue.as_ref()?;
    let id = Name::Retyped(Hash::parse(&plan.gist).ok()?).id(OperatorId::parse(&issue.issuer).ok()?);
    let (asked_at, shown) = (Time(issue.at), Hash::parse(&plan.shown).ok().filter(|_| !plan.is_overtaken));
    let run = Run { since: Some(rank_at(asked_at)), shown, plan: plan.answer.clone(), ..Run::default() };
    let (asker, what) = (PublicKey([0; 32]), What::in_words(String::new()));
    Some(Operation { id, asker, asked_at, is_retyped: true, what, progress: Progress::Begun(run) })
}

impl State {
    pub(in crate::state) fn noted_outcome(&self, key: PublicKey, request: RequestId) -> Option<Outcome> {
        let answer = self.answer_on(answer_card_id(key, request))?;
        Some(match RequestId::parse(&answer.done_by) {
            Ok(other) => Outcome::DoneBy(other),
            Err(_) if answer.is_finished => Outcome::Done,
            Err(_) => Outcome::Refused(answer.refusal.clone()),
        })
    }

    /// See [`Run::since`]. That release knew one of a caller's requests by its words.
    pub(crate) fn noted_rank(&self, key: PublicKey, once: RequestId, words: &str) -> Option<u64> {
        let attempt = Hash::of(&[b"postern/1/attempt-id", &key.0, &once.0, words.as_bytes()]).first_half();
        self.rank_reached(RequestId(attempt))
    }

    pub(in crate::state) fn note_answer(
        &mut self,
        key: PublicKey,
        request: RequestId,
        answer: &pb::AnswerDossier,
    ) {
        if self.number_answered(key, request).is_none() && self.noted_outcome(key, request).is_none() {
            self.witness(answer_card_id(key, request), Kind::Answer(answer.clone()));
        }
    }

    pub(in crate::state) fn begin_part(&mut self, attempt: RequestId) {
        if self.rank_reached(attempt).is_some_and(|own| own < self.rank_of_last_change()) {
            self.note_rank(attempt, INTERRUPTED);
        }
    }

    pub(in crate::state) fn end_part(&mut self, attempt: RequestId) {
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

    fn answer_on(&self, card: [u8; 16]) -> Option<&pb::AnswerDossier> {
        if let Kind::Answer(answer) = self.kind_on(card)? { Some(answer) } else { None }
    }

    pub(in crate::state) fn note_plan(&mut self, plan: &pb::PlanDossier) {
        let plan_on =
            |card: &[u8; 16]| if let Kind::Plan(plan) = self.kind_on(*card)? { Some(plan) } else { None };
        let own = SHARED_CARDS
            .map(shared_card_id)
            .find(|card| plan_on(card).is_some_and(|it| it.gist == plan.gist));
        let asked_at = |card: &[u8; 16]| Some(plan_on(card)?.issue.as_ref()?.at);
        let free_or_oldest =
            || SHARED_CARDS.map(shared_card_id).min_by_key(asked_at).filter(|_| plan.issue.is_some());
        if let Some(card) = own.or_else(free_or_oldest) {
            self.witness_operation(card, Kind::Plan(plan.clone()));
        }
    }
}
