//! The thread that runs a client's device on real sockets.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, LockResult, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use postern_net::{Event, Reactor};
use postern_sys::LockFile;
use postern_wire::BootTime;

use super::attaching::Attaching;
use super::dials::Dials;
use super::syncs::Syncs;
use crate::{Device, Error, Mode};

/// What one store transaction takes, if it is there without waiting.
const BATCH_BYTES_MAX: u64 = 2 << 20;
/// Frames behind a long directory are only queued, and an answer that may pass them can be far down the socket.
const BACKLOG_BATCH_BYTES_MAX: u64 = 16 << 20;
const LONG_WAIT: Duration = Duration::from_millis(10);
const SHARE_MAX: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_millis(50);
/// For another process's write, before the last erasing.
const CLOSING_PATIENCE: Duration = Duration::from_millis(250);
const UNREAD_EVENTS_MAX: usize = 200_000;
/// How long an ending thread lets its goodbye leave.
const LINGER_MAX: Duration = Duration::from_millis(50);

pub(super) struct Shared {
    state: Mutex<Session>,
    /// Held while waiting for the state. A thread that sends batch after batch would otherwise take the state again
    /// before the worker has woken, and nothing would leave until it had finished.
    turnstile: Mutex<()>,
    changed: Condvar,
}

pub(super) struct Session {
    pub device: Device,
    pub syncs: Syncs,
    pub collector_lock: Option<LockFile>,
    pub attaching: Attaching,
    pub failure: Option<Error>,
    pub dials: Dials,
    pub stop: bool,
}

impl Session {
    fn hear(&mut self, event: Event, reactor: &mut Reactor) {
        self.dials.hear(&event, &self.device);
        event.give_to(&mut self.device, reactor);
    }
}

/// After the application has long held the state, as to queue a batch, the worker keeps it out for a while in turn.
/// Sending that batch takes several round trips, and is cheapest while its records are still in memory.
struct Share<'a> {
    _turnstile: LockResult<MutexGuard<'a, ()>>,
    ends_at: BootTime,
    heard_at: BootTime,
    /// It ends sooner if the relay says nothing for this long.
    pause_max: Duration,
}

impl Shared {
    pub(super) fn new(device: Device, dials: Dials, attaching: Attaching) -> Arc<Self> {
        let state = Session {
            device,
            syncs: Syncs::default(),
            collector_lock: None,
            attaching,
            failure: None,
            dials,
            stop: false,
        };
        Arc::new(Self { state: Mutex::new(state), turnstile: Mutex::new(()), changed: Condvar::new() })
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Session> {
        let _next_in_line = self.turnstile.lock();
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Calls `check` after each poll, until it has a result or the time is over.
    pub(super) fn wait_for<T>(
        &self,
        timeout: Duration,
        mut check: impl FnMut(&mut Session) -> crate::Result<Option<T>>,
    ) -> crate::Result<Option<T>> {
        let (start, mut state) = (BootTime::now(), self.lock());
        loop {
            if let Some(result) = check(&mut state)? {
                return Ok(Some(result));
            } else if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            let left = timeout.saturating_sub(BootTime::now() - start);
            if left.is_zero() {
                return Ok(None);
            }
            state = self.changed.wait_timeout(state, left).unwrap_or_else(PoisonError::into_inner).0;
        }
    }

    pub(super) fn run(&self, mut reactor: Reactor) {
        let ending = match catch_unwind(AssertUnwindSafe(|| self.serve(&mut reactor))) {
            Ok(served) => served.map_or_else(Error::from, |()| Error::Closed),
            Err(_) => {
                self.lock().device.abandon_transaction();
                Error::damaged("the device's thread has failed on what it read")
            }
        };
        self.lock().failure = Some(ending);
        self.changed.notify_all();
    }

    fn serve(&self, reactor: &mut Reactor) -> std::io::Result<()> {
        let (mut due, mut batch_bytes) = (BootTime::now(), 0);
        let mut share: Option<Share> = None;
        loop {
            let until = share.as_ref().map_or(due, |share| due.min(share.heard_at + share.pause_max));
            let mut events = gather(reactor, until, batch_bytes)?;
            let asked_at = BootTime::now();
            share.take_if(|it| {
                it.ends_at <= asked_at || events.is_empty() && it.heard_at + it.pause_max <= asked_at
            });
            let turnstile = share.is_none().then(|| self.turnstile.lock());
            let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
            let waited = BootTime::now() - asked_at;
            if let Some(turnstile) = turnstile
                && waited > LONG_WAIT
                && state.device.budget_left() == u64::MAX
            {
                // The relay has answered in the meantime, and must not pass for silent.
                events.extend(gather(reactor, BootTime::default(), batch_bytes)?);
                let (ends_at, pause_max) =
                    (asked_at + waited + SHARE_MAX.min(3 * waited), PAUSE_MAX.min(waited / 2));
                let is_sending = state.device.mode() != Mode::Offline && state.device.has_queued();
                share = is_sending.then_some(Share {
                    _turnstile: turnstile,
                    ends_at,
                    heard_at: asked_at,
                    pause_max,
                });
            }
            let has_news = !events.is_empty() || waited > LONG_WAIT;
            events.into_iter().for_each(|event| state.hear(event, reactor));
            let Session { syncs, device, dials, attaching, .. } = &mut *state;
            attaching.clear_if_due(device);
            due = reactor.settle(device);
            dials.follow(device);
            // The calls that a spent budget did not concern dial again.
            if device.cut_short_by().is_some() {
                due = BootTime::default();
            }
            syncs.judge(device);
            let bytes_max =
                if state.device.has_backlog() { BACKLOG_BATCH_BYTES_MAX } else { BATCH_BYTES_MAX };
            batch_bytes = state.device.budget_left().min(bytes_max);
            state.device.keep_latest_events(UNREAD_EVENTS_MAX);
            state.failure = state.device.store_failure().filter(|error| !error.is_retryable()).cloned();
            if state.stop {
                let Session { device, attaching, .. } = &mut *state;
                device.set_patience(CLOSING_PATIENCE);
                device.scrub();
                attaching.close(device);
                let until = BootTime::now() + LINGER_MAX;
                while reactor.link_count() > 0 && BootTime::now() < until {
                    gather(reactor, until, 0)?;
                }
                return Ok(());
            }
            share.take_if(|_| !state.device.has_queued());
            share.iter_mut().filter(|_| has_news).for_each(|share| share.heard_at = BootTime::now());
            drop(state);
            self.changed.notify_all();
        }
    }
}

fn gather(reactor: &mut Reactor, mut until: BootTime, bytes_max: u64) -> std::io::Result<Vec<Event>> {
    let (mut events, mut bytes) = (Vec::new(), 0);
    loop {
        let before = events.len();
        reactor.wait(until)?;
        while let Some(event) = reactor.next_event() {
            bytes += if let Event::Frame { frame, .. } = &event { frame.len() as u64 } else { 0 };
            events.push(event);
        }
        if events.len() == before || bytes >= bytes_max {
            return Ok(events);
        }
        until = BootTime::default();
    }
}
