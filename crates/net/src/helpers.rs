//! Threads that do jobs for a reactor's thread, and wake it for the results.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use postern_wire::BootTime;

use crate::Waker;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone, Copy)]
pub enum Haste {
    /// For the node's own dials, so that no crowd of callers can cost it a lease or a peer.
    First,
    Urgent,
    None,
}

#[derive(Default)]
struct Jobs {
    urgent: VecDeque<Job>,
    /// Each with the time at which it was given.
    others: VecDeque<(BootTime, Job)>,
    /// Since one of the others was taken.
    urgent_taken: usize,
    idle_threads: usize,
}

impl Jobs {
    /// Urgent jobs are short. After this many, another has its turn, or a flood of them would stop all else.
    const URGENT_IN_A_ROW_MAX: usize = 64;

    fn take(&mut self) -> Option<Job> {
        if self.others.is_empty() || !self.urgent.is_empty() && self.urgent_taken < Self::URGENT_IN_A_ROW_MAX
        {
            self.urgent_taken += usize::from(!self.others.is_empty());
            return self.urgent.pop_front();
        }
        self.urgent_taken = 0;
        self.others.pop_front().map(|(_, job)| job)
    }
}

/// The threads last as long as the process.
#[derive(Clone)]
pub struct Helpers(Arc<(Mutex<Jobs>, Condvar)>);

/// One user's jobs, whose results come in any order.
pub struct Errands<T> {
    helpers: Helpers,
    done: (Sender<T>, Receiver<T>),
}

impl Helpers {
    /// Returns once each thread has called `prepare`.
    pub fn start(threads: usize, prepare: fn(), waker: &Waker) -> io::Result<Self> {
        Self::named("helper", threads, prepare, waker)
    }

    pub(crate) fn named(name: &str, threads: usize, prepare: fn(), waker: &Waker) -> io::Result<Self> {
        let (helpers, (preparing, prepared)) = (Self(Arc::default()), channel::<()>());
        for _ in 0..threads {
            let (helpers, waker, preparing) = (helpers.clone(), waker.clone(), preparing.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                prepare();
                drop(preparing);
                loop {
                    helpers.next_job()();
                    waker.wake();
                }
            })?;
        }
        drop(preparing);
        prepared.recv().ok();
        Ok(helpers)
    }

    pub fn errands<T>(&self) -> Errands<T> {
        Errands { helpers: self.clone(), done: channel() }
    }

    /// When the oldest job without haste was given, if no thread has begun it.
    pub(crate) fn waiting_since(&self) -> Option<BootTime> {
        self.jobs().others.front().map(|(since, _)| *since)
    }

    /// Does that job on this thread, if it was given by `time`. Returns whether it has.
    pub(crate) fn help_if_waiting_since(&self, time: BootTime) -> bool {
        let job = self.jobs().others.pop_front_if(|(since, _)| *since <= time);
        job.map(|(_, job)| job()).is_some()
    }

    fn jobs(&self) -> MutexGuard<'_, Jobs> {
        self.0.0.lock().expect("no holder panics")
    }

    fn next_job(&self) -> Job {
        let mut jobs = self.jobs();
        loop {
            if let Some(job) = jobs.take() {
                return job;
            }
            jobs.idle_threads += 1;
            jobs = self.0.1.wait(jobs).expect("no holder panics");
            jobs.idle_threads -= 1;
        }
    }
}

impl<T: Send + 'static> Errands<T> {
    /// A helper may have a descriptor table of its own, so only a job for [`crate::Workers`] may use a descriptor.
    pub fn begin(&self, haste: Haste, job: impl FnOnce() -> T + Send + 'static) {
        let (done, mut jobs) = (self.done.0.clone(), self.helpers.jobs());
        let job = Box::new(move || _ = done.send(job()));
        match haste {
            Haste::First => jobs.urgent.push_front(job),
            Haste::Urgent => jobs.urgent.push_back(job),
            Haste::None => jobs.others.push_back((BootTime::now(), job)),
        }
        let is_any_idle = jobs.idle_threads > 0;
        drop(jobs);
        if is_any_idle {
            self.helpers.0.1.notify_one();
        }
    }

    pub fn next_done(&self) -> Option<T> {
        self.done.1.try_recv().ok()
    }
}
