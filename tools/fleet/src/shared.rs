//! What a run's threads have in common.

use std::fmt::Arguments;
use std::io::{Write, stderr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use postern_history::Event;
use postern_operator::{Client, Profile};
use serde::Serialize;

use crate::crew::Crew;
use crate::meeting::Meeting;
use crate::recorder::Recorder;
use crate::{Share, clock, lock};

pub(crate) struct Shared {
    pub share: Share,
    pub crew: Crew,
    pub meeting: Meeting,
    profile: Profile,
    /// Where `authority replace` saves the present nodes.
    admin_file: PathBuf,
    verbose: bool,
    recorder: Mutex<Recorder>,
    warnings: Mutex<Vec<String>>,
    failure: Mutex<Option<anyhow::Error>>,
    over: AtomicBool,
}

/// Counts work that other threads have yet to finish.
#[derive(Default)]
pub(crate) struct Tickets(Arc<(Mutex<usize>, Condvar)>);

/// Dropped when its work is done.
pub(crate) struct Ticket(Arc<(Mutex<usize>, Condvar)>);

impl Shared {
    pub(crate) fn new(
        share: Share,
        crew: Crew,
        meeting: Meeting,
        (profile, admin_file): (Profile, PathBuf),
        recorder: Recorder,
        verbose: bool,
    ) -> Self {
        let (warnings, failure, over) = Default::default();
        Self {
            share,
            crew,
            meeting,
            profile,
            admin_file,
            verbose,
            recorder: Mutex::new(recorder),
            warnings,
            failure,
            over,
        }
    }

    pub(crate) fn admin(&self) -> Client {
        Client::new(Profile::load(&self.admin_file).unwrap_or_else(|_| self.profile.clone()))
    }

    /// What all shares see alike is recorded by share 0 alone.
    pub(crate) fn record<S: Serialize>(&self, event: Event<S>) {
        if self.share.leads() {
            lock(&self.recorder).record(event);
        }
    }

    pub(crate) fn flush_history(&self) -> Result<()> {
        lock(&self.recorder).flush()
    }

    pub(crate) fn say(&self, progress: Arguments<'_>) {
        say(self.verbose, progress);
    }

    /// For what the report should mention, though it breaks no promise.
    pub(crate) fn warn(&self, warning: String) {
        self.say(format_args!("warning: {warning}"));
        lock(&self.warnings).push(warning);
    }

    pub(crate) fn warnings(&self) -> Vec<String> {
        lock(&self.warnings).clone()
    }

    /// Ends the run at its next step.
    pub(crate) fn fail(&self, error: anyhow::Error) {
        lock(&self.failure).get_or_insert(error);
    }

    pub(crate) fn check(&self) -> Result<()> {
        lock(&self.failure).take().map_or_else(|| self.crew.check(), Err)
    }

    pub(crate) fn end(&self) {
        self.over.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_over(&self) -> bool {
        self.over.load(Ordering::Relaxed)
    }
}

/// Lines start with the time of day in UTC, to set them beside the nodes' logs.
pub(crate) fn say(verbose: bool, progress: Arguments<'_>) {
    if verbose {
        let ms = clock::now() / 1_000 % 86_400_000;
        let (hour, minute, second) = (ms / 3_600_000, ms / 60_000 % 60, (ms % 60_000) as f64 / 1e3);
        // In one write, so that the lines of several shares do not mix.
        let _ = stderr().write_all(format!("{hour:02}:{minute:02}:{second:06.3} {progress}\n").as_bytes());
    }
}

impl Tickets {
    pub(crate) fn issue(&self) -> Ticket {
        *lock(&self.0.0) += 1;
        Ticket(self.0.clone())
    }

    /// Returns whether all were returned in time.
    pub(crate) fn await_all(&self, patience: Duration) -> bool {
        let (open, changed) = &*self.0;
        let waited = changed.wait_timeout_while(lock(open), patience, |open| *open > 0);
        !waited.unwrap_or_else(PoisonError::into_inner).1.timed_out()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        *lock(&self.0.0) -= 1;
        self.0.1.notify_all();
    }
}
