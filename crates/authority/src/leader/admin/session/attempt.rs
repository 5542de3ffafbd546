//! One try of a request, which begins an [`Operation`], resumes it, or reads its result. No handler tells a repeat by
//! itself: it finds what is left to do, and all that it logs and answers comes through here.

use std::time::Duration;

use postern_admin::limits::REASON_BYTES_MAX;
use postern_admin::{
    DevicesAdded, EarlierRun, Error, ErrorKind, FirstAnswer, GrantsAdded, Plan, Reply, Request, Response,
    Role,
};
use postern_wire::{Hash, PublicKey, RequestId, Time};

use super::call::{Call, Outcome, done};
use super::check;
use super::in_force::{changes_something, is_in_force};
use crate::leader::admin::pending::is_pending;
use crate::leader::admin::restrict::revocations;
use crate::leader::admin::restrict::selection::check_as_shown;
use crate::state::{self, Change, Name, Operation, Progress, Run, State, What};

/// The next day's sync of the same file is no repeat.
const REPEATS_WITHIN: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Attempt {
    /// Of its operation.
    pub id: RequestId,
    words: String,
    is_retyped: bool,
    /// The caller's id, until the request has begun to change something.
    once: Option<RequestId>,
    /// An earlier try under that id has changed something, and another change has followed. Nothing then tells what is
    /// left to do from what that has undone.
    is_overtaken: bool,
    has_begun: bool,
    owes_plan: bool,
    /// The most that this try or an earlier one has set out to do.
    plan: Plan,
    shown: Option<Hash>,
    earlier_run: Option<EarlierRun>,
    /// As in [`Run`]: how much is done, and of how much.
    pub parts: (u64, u64),
}

impl Attempt {
    /// `rows` is a hash of those that have come ahead of the request.
    pub(crate) fn of(
        state: &State,
        key: PublicKey,
        request: &mut Request,
        once: Option<RequestId>,
        rows: Hash,
    ) -> Self {
        let Some(words) = request.deed() else { return Self::default() };
        let id = match (once, &*request) {
            (Some(once), _) => Name::Step(once, &request.step()).id(key.operator_id()),
            // It may name a whole fleet, and must not wait for a hash of that.
            (None, Request::Restrict(it)) if it.selection.issued_by.is_none() => {
                Name::Call(it.request).id(key.operator_id())
            }
            (None, _) => Name::Retyped(Hash::of(&[&rows.0, &request.gist().0])).id(key.operator_id()),
        };
        let since = once.and_then(|once| {
            stored(state, id).and_then(|it| it.1.since).or(state.noted_rank(key, once, &words))
        });
        let is_overtaken =
            since.is_some_and(|since| state.others_since(id, since).any(|it| it.verb.may_undo()));
        // Under its own id, a request that has made a revocation is its handler's to finish.
        let finished = request.id().filter(|it| state.outcome(key, *it) == Some(state::Outcome::Done));
        let (is_retyped, owes_plan) = (once.is_none(), request.wants_plan().is_some_and(|it| *it));
        Self { id, words, is_retyped, once: once.or(finished), is_overtaken, owes_plan, ..Self::default() }
    }
}

/// When its operation last set out, and how far that has got.
fn stored(state: &State, id: RequestId) -> Option<(Time, Run)> {
    state.operation(id).and_then(|it| Some((it.asked_at, it.run()?.clone())))
}

/// For as long as it is pending, and for a while after that.
fn is_recent(call: &Call, (asked_at, run): &(Time, Run)) -> bool {
    let (revocations, now) = (&call.state().revocations, call.issue().at);
    let awaited = run.awaits.and_then(|it| revocations.get(revocations.number_of(it)?));
    now - awaited.map_or(*asked_at, |it| it.committed_at.unwrap_or(now).max(*asked_at)) < REPEATS_WITHIN
}

fn spent(fate: &str) -> Error {
    check::refused(format!(
        "nothing was changed, and a new request needs a new key: this key's first try {fate}"
    ))
}

impl Call<'_, '_> {
    /// Makes the request a repeat of the one that had done its work, or refuses it again.
    pub(super) fn recall(&mut self, request: &mut Request) -> Result<(), Error> {
        let (state, key) = (self.state(), self.key());
        let unheard = stored(state, self.so_far.attempt.id);
        self.so_far.attempt.plan = unheard.map(|it| Plan::from_json(&it.1.plan)).unwrap_or_default();
        match request.id().and_then(|id| Some((state.outcome(key, id)?, state.number_answered(key, id)))) {
            Some((_, Some(number))) => request.set_id(revocations::find(state, number)?.request),
            Some((state::Outcome::Refused(why), None)) => return Err(spent(&format!("was refused: {why}"))),
            // A revocation that was pending may be lost in a restore, and the work is then still to be done.
            _ => {}
        }
        Ok(())
    }

    /// Why the request may change nothing, if an earlier try under its caller's id has.
    fn objection(&self) -> Option<Error> {
        let (state, Attempt { once, is_overtaken, .. }) = (self.state(), &self.so_far.attempt);
        Some(match state.number_answered(self.key(), (*once)?) {
            Some(number) if is_pending(state, number) => Error::new(
                ErrorKind::Unavailable,
                format!("this key's first try is logged as number {number}, which is NOT committed yet"),
            ),
            Some(number) => spent(&format!("was done as number {number}")),
            None if state.outcome(self.key(), (*once)?) == Some(state::Outcome::Done) => {
                spent("has done all that there was to do then")
            }
            None if *is_overtaken => {
                spent("has done some or all of this, and a later change may have undone that")
            }
            None => return None,
        })
    }

    /// Whether the request's first try has been answered and is not pending, or else is overtaken.
    pub(crate) fn is_answered(&self) -> bool {
        self.objection().is_some_and(|it| it.kind == ErrorKind::Refused)
    }

    /// As [`check_as_shown`], for a change in parts. Its own first parts change what is left to do, and that is still
    /// what was shown unless another operation has come between.
    pub(crate) fn check_preview(&mut self, shown: Option<Hash>, present: Hash) -> Result<(), Error> {
        self.so_far.attempt.shown = shown;
        let Err(refusal) = check_as_shown(shown, present) else { return Ok(()) };
        let (state, id) = (self.state(), self.so_far.attempt.id);
        let begun = stored(state, id).filter(|it| it.1.shown == shown && is_recent(self, it));
        if state
            .others_since(id, begun.and_then(|it| it.1.since).ok_or(refusal)?)
            .any(|it| it.verb.may_outdate_preview())
        {
            return Err(check::refused(
                "an earlier try has done a part of this, and what is left may have changed since the preview; preview it again",
            ));
        }
        Ok(())
    }

    /// Call it before anything is logged: a repeat could not count what this try does.
    pub(crate) fn tell_plan(&mut self, plan: impl FnOnce() -> Response) {
        let late = stored(self.state(), self.so_far.attempt.id).filter(|it| !is_recent(self, it));
        let attempt = &mut self.so_far.attempt;
        if !attempt.owes_plan && attempt.shown.is_none() {
            return;
        }
        let plan = plan();
        // However late it comes, a command that finds its work done repeats the one that was never answered. But rows
        // may be the next night's.
        if let Some((asked_at, _)) = late.filter(|_| attempt.is_retyped && !attempt.has_begun) {
            attempt.earlier_run = attempt.plan.clone().into_earlier_run(asked_at);
            if attempt.earlier_run.is_some() || !Plan::of(plan.clone()).is_empty() {
                attempt.plan = Plan::default();
            }
        }
        attempt.plan.hear(plan.clone());
        if attempt.owes_plan {
            self.send(&Reply::Part(plan));
        }
    }

    /// For a request that is about to log these. A repeat whose first try still holds is left with nothing to log.
    pub(super) fn check_unspent(&mut self, changes: &mut Vec<Change>) -> Result<(), Error> {
        if self.is_answered() && changes.iter().all(|it| is_in_force(self.state(), self.time().late, it)) {
            changes.clear();
        } else if changes.iter().any(changes_something) {
            self.objection().map_or(Ok(()), Err)?;
            self.so_far.attempt.once = None;
        }
        Ok(())
    }

    /// Has the entry say which operation it belongs to, and how far that has then got.
    pub(super) fn note_progress(&mut self, changes: &mut Vec<Change>) {
        let (asker, asked_at, earlier) =
            (self.key(), self.issue().at, stored(self.state(), self.so_far.attempt.id));
        let (attempt, earlier) = (&mut self.so_far.attempt, earlier.map(|it| it.1));
        let kept = earlier.clone().filter(|_| attempt.has_begun || !attempt.is_retyped).unwrap_or_default();
        let Attempt { id, is_retyped, shown, parts: (done, total), .. } = *attempt;
        let mut run =
            Run { done, total, shown: shown.or(kept.shown), plan: attempt.plan.to_brief_json(), ..kept };
        // Rows that are only staged have no record, and are dropped if the request fails.
        for change in changes.iter_mut() {
            let Change::Record(line) = change else { continue };
            (line.record.operation, run.awaits, attempt.has_begun) =
                (Some(id), line.request.or(run.awaits), true);
        }
        if attempt.has_begun && earlier.as_ref().map_or(!is_retyped || run.is_open(), |it| *it != run) {
            let (what, progress) = (What::in_words(attempt.words.clone()), Progress::Begun(run));
            changes.insert(
                0,
                Change::SetOperation(Operation { id, asker, asked_at, is_retyped, what, progress }),
            );
        }
    }

    /// Gives an answer the counts of all tries. They are kept until its asker has heard of the commit too.
    pub(crate) fn complete(&mut self, answer: Response) -> Response {
        let (state, attempt) = (self.state(), &mut self.so_far.attempt);
        let mut whole = std::mem::take(&mut attempt.plan).complete(answer);
        if let Response::GrantsAdded(GrantsAdded { earlier_run, .. })
        | Response::DevicesAdded(DevicesAdded { earlier_run, .. }) = &mut whole
        {
            *earlier_run = attempt.earlier_run.take();
        }
        let awaited = match &whole {
            Response::MembersChanged(it) => it.revocation,
            Response::MissionsSet(it) => it.revocation,
            Response::GrantsAdded(it) => it.revocation,
            Response::DevicesAdded(it) => it.members.revocation,
            _ => None,
        };
        let pending =
            awaited.filter(|it| *it > state.revocations.committed()).and_then(|it| state.revocations.get(it));
        match (stored(state, attempt.id), pending.map(|it| it.request)) {
            (Some((_, run)), Some(awaits)) if run.is_open() && run.awaits != Some(awaits) => {
                let run = Progress::Begun(Run { awaits: Some(awaits), ..run });
                self.reign.log.send_along(Change::AdvanceOperation(attempt.id, run));
            }
            (_, Some(_)) => {}
            (_, None) => self.note_heard(),
        }
        whole
    }

    /// The request's asker knows how it has ended.
    pub(crate) fn note_heard(&mut self) {
        let id = self.so_far.attempt.id;
        self.close_runs(|operation, _| operation.id == id);
    }

    pub(crate) fn note_commit_heard(&mut self, number: u64) {
        let (key, request) = (self.key(), self.state().revocations.get(number).map(|it| it.request));
        self.close_runs(|operation, run| {
            (operation.asker, run.awaits) == (key, request) && run.done == run.total
        });
    }

    fn close_runs(&mut self, is_heard: impl Fn(&Operation, &Run) -> bool) {
        for (operation, Run { since, .. }) in self.state().operations.open().filter(|it| is_heard(it.0, it.1))
        {
            let closed = Progress::Begun(Run { since: *since, ..Run::default() });
            self.reign.closing =
                self.reign.log.propose(self.turn.now, vec![Change::AdvanceOperation(operation.id, closed)]);
        }
    }
}

/// Ends the operation of a caller's id. The first answer stands.
pub(super) fn note_answer(call: &mut Call, request: RequestId, answer: FirstAnswer) -> Outcome {
    check::request_id(request)?;
    call.so_far.role = match call.state().operators.all[call.operator].role {
        Role::Viewer => Role::Revoker,
        own => own,
    };
    let outcome = match &answer {
        FirstAnswer::DoneBy(number) => {
            state::Outcome::DoneBy(revocations::find(call.state(), *number)?.request)
        }
        FirstAnswer::Finished => state::Outcome::Done,
        FirstAnswer::Refused(why) => {
            state::Outcome::Refused(why[..why.floor_char_boundary(REASON_BYTES_MAX)].into())
        }
    };
    let key = call.key();
    let ended = Operation::ended(Name::Call(request).id(key.operator_id()), key, call.issue().at, outcome);
    call.log(vec![Change::SetOperation(ended)], move |call| match answer {
        FirstAnswer::DoneBy(number) if call.state().number_answered(key, request) != Some(number) => {
            Err(spent(&format!("came before number {number}")))
        }
        _ => call.confirm_if_possible(|_| done(Response::Done)),
    })
}
