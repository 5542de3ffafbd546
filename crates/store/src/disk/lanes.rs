//! Hands jobs to threads. Waking a thread costs more than a cached read, so another is woken only when all
//! that are awake are waiting for the disk, and the disk can take another job.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use super::Op;
use super::depth::Depth;

pub(super) type Job = (u64, Vec<Op>);

pub(super) enum Next {
    Job(Job),
    /// Nothing came for a while.
    Idle,
    Closed,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// Threads that will look for a job without waiting for the disk first.
    attentive: usize,
    sleeping: usize,
    /// Threads that are waiting for the disk.
    away: usize,
    depth: Depth,
    is_summoning: bool,
    closed: bool,
}

impl State {
    fn has_job(&self) -> bool {
        !self.jobs.is_empty() && self.away < self.depth.get()
    }

    fn take_job(&mut self) -> Option<Job> {
        if self.has_job() { self.jobs.pop_front() } else { None }
    }
}

#[derive(Default)]
pub(super) struct JobQueue {
    state: Mutex<State>,
    changed: Condvar,
}

impl JobQueue {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn summon_if_needed(&self, mut state: MutexGuard<'_, State>) {
        if state.has_job() && state.attentive == 0 && state.sleeping > 0 && !state.is_summoning {
            state.is_summoning = true;
            drop(state);
            self.changed.notify_one();
        }
    }

    pub(super) fn push(&self, job: Job) {
        let mut state = self.lock();
        state.jobs.push_back(job);
        self.summon_if_needed(state);
    }

    /// A thread calls this when it starts.
    pub(super) fn attend(&self) {
        self.lock().attentive += 1;
    }

    /// A thread calls this before it may have to wait for the disk.
    pub(super) fn step_away(&self) {
        let mut state = self.lock();
        (state.attentive, state.away) = (state.attentive - 1, state.away + 1);
        self.summon_if_needed(state);
    }

    pub(super) fn come_back(&self, after: Duration) {
        let mut state = self.lock();
        let threads = state.attentive + state.sleeping + state.away;
        state.depth.note(after, threads);
        (state.attentive, state.away) = (state.attentive + 1, state.away - 1);
    }

    pub(super) fn try_next(&self) -> Option<Job> {
        self.lock().take_job()
    }

    pub(super) fn next(&self, patience: Duration) -> Next {
        let mut state = self.lock();
        if !state.has_job() && !state.closed {
            state.attentive -= 1;
            state.sleeping += 1;
            (state, _) = self.changed.wait_timeout(state, patience).unwrap_or_else(PoisonError::into_inner);
            state.sleeping -= 1;
            state.attentive += 1;
            state.is_summoning = false;
        }
        match state.take_job() {
            Some(job) => Next::Job(job),
            None if state.closed => Next::Closed,
            None => Next::Idle,
        }
    }

    /// Drops the jobs that have not started.
    pub(super) fn close(&self) {
        let mut state = self.lock();
        state.jobs.clear();
        state.closed = true;
        self.changed.notify_all();
    }
}
