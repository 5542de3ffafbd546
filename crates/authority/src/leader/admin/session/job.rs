//! Logs a request that is too large for one entry in parts, between which checkpoints and restrictions pass.
//!
//! Each part leaves a sound state, and has the request's operation say how far it has got. A job is resumed by repeating
//! the request, which finds what is left to do, and the operator's client does that by itself when a leader is lost.

use std::sync::Arc;

use postern_admin::{Error, Reply};

use super::call::{Call, Outcome, Step, repeat};
use super::remainders::{Concern, await_remainders};
use crate::leader::lanes::{Lane, Standing};
use crate::state::{Change, State};

pub(crate) trait Job: Send + Sized + 'static {
    /// The lane that it leaves after each part, and enters again. If there is none, its plan must stay true, so it
    /// keeps its place and gives way only to restrictions.
    const LANE_OF_A_PART: Option<Lane> = None;

    /// The command's words.
    fn action(&self) -> &'static str;
    /// In any unit. There is a first part even if nothing is left.
    fn left(&self) -> usize;
    fn is_ready(&self, _: &mut Call) -> bool {
        true
    }
    /// `None` if it can leave none.
    fn remainders(&self) -> Option<Concern> {
        None
    }
    /// It must allow for what has overtaken the job.
    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error>;

    /// Goes on with `then` once all parts are applied.
    fn log(
        self,
        call: &mut Call,
        then: impl FnOnce(&mut Call, Self, Logged) -> Outcome + Send + 'static,
    ) -> Outcome {
        let progress = Progress::new(self.action(), self.left());
        Running { job: self, progress, logged: Logged::default(), then }.take_turn(call)
    }
}

/// The last revocation that a job's parts have made.
#[derive(Default)]
pub(crate) struct Logged {
    last: Option<u64>,
    ends_with_own: bool,
}

impl Logged {
    /// The one that commits last. An earlier attempt, or what has overtaken this one, may have logged what it found done.
    pub(crate) fn awaited(&self, state: &State) -> Option<u64> {
        if self.ends_with_own { self.last } else { self.last.max(state.revocations.pending_rearrangement()) }
    }
}

/// Tells the operator, and `status` for as long as it is kept.
pub(crate) struct Progress {
    action: &'static str,
    total: u64,
    token: Arc<()>,
}

impl Progress {
    pub(crate) fn new(action: &'static str, total: usize) -> Self {
        Self { action, total: total as u64, token: Arc::default() }
    }

    /// How much is done, and of how much.
    fn at(&self, left: usize) -> (u64, u64) {
        (self.total.saturating_sub(left as u64), self.total)
    }

    pub(crate) fn report(&self, call: &mut Call, left: usize) {
        let ((done, total), operation) = (self.at(left), call.so_far.attempt.id);
        call.send(&Reply::Progress { done, total });
        call.reign.lanes.note_job(
            &self.token,
            Standing { operation, action: self.action, operator: call.operator, done, total },
        );
    }
}

struct Running<J, F> {
    job: J,
    progress: Progress,
    logged: Logged,
    then: F,
}

impl<J: Job, F: FnOnce(&mut Call, J, Logged) -> Outcome + Send + 'static> Running<J, F> {
    fn take_turn(self, call: &mut Call) -> Outcome {
        if self.has_turn(call) { self.log_part(call) } else { self.await_turn() }
    }

    fn has_turn(&self, call: &mut Call) -> bool {
        self.job.is_ready(call) && J::LANE_OF_A_PART.is_none_or(|it| call.try_lane(it)) && call.try_to_go_on()
    }

    /// It tries no sooner than the next poll, so every other request has had its chance by then.
    fn await_turn(self) -> Outcome {
        let mut this = Some(self);
        repeat(move |call| {
            this.take_if(|it| it.has_turn(call)).map_or(Ok(Step::Wait), |it| it.log_part(call))
        })
    }

    fn finish(self, call: &mut Call) -> Outcome {
        let Self { job, mut logged, then, .. } = self;
        let Some(concern) = job.remainders() else { return then(call, job, logged) };
        await_remainders(call, job.action(), concern, move |call, last| {
            logged.last = logged.last.or(last);
            then(call, job, logged)
        })
    }

    fn log_part(mut self, call: &mut Call) -> Outcome {
        let (left, changes) = (self.job.left(), self.job.next_part(call)?);
        if self.job.left() > 0 {
            self.progress.report(call, left);
        }
        call.so_far.attempt.parts = self.progress.at(self.job.left());
        let request = changes.iter().rev().find_map(|change| match change {
            Change::Record(line) => line.request,
            _ => None,
        });
        call.log(changes, move |call| {
            let own = request.and_then(|it| call.state().revocations.number_of(it));
            self.logged = Logged { last: own.or(self.logged.last), ends_with_own: own.is_some() };
            if self.job.left() == 0 {
                return self.finish(call);
            }
            if J::LANE_OF_A_PART.is_some() {
                call.leave_lane()
            } else {
                call.give_way()
            }
            self.await_turn()
        })
    }
}
