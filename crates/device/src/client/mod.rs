//! The blocking interface for applications.

mod worker;

use std::collections::BTreeMap;
use std::fs::{OpenOptions, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use postern_net::{Reactor, Waker};
use postern_wire::{BootTime, BundleId, Entropy, Time, pb};

use crate::{
    Cancellation, Cancelled, Clocks, Config, Contact, Delay, Delivery, Device, Error, Event, Mode, Outgoing,
    Pending, Result, Sent, Settings, SqliteStore, State, Status, ToMission,
};
use worker::Shared;

const STORE_FILE: &str = "device.db";
const COLLECTOR_LOCK_FILE: &str = "collector.lock";
/// How long going offline waits for the relay to confirm the last receipts.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(3);
/// How long `join` goes on, once joined, to learn its custodians and grants.
const FIRST_SYNC_TIME_MAX: Duration = Duration::from_secs(10);
const OPEN_THREADS_MAX: usize = 4;
const GATHER_TIME: Duration = Duration::from_secs(1);
const EVENTS_PAYLOAD_BYTES_MAX: usize = 16 << 20;

/// It has no `Debug`, so that the key cannot reach a log.
#[derive(Clone)]
pub struct Options {
    /// Encrypts the store. It has to be the same from `join` on.
    pub store_key: Option<[u8; 32]>,
    pub config: Config,
    /// Addresses to dial in the place of advertised ones, for tunnels.
    pub routes: BTreeMap<String, String>,
}

impl Default for Options {
    fn default() -> Self {
        let open_threads =
            std::thread::available_parallelism().map_or(1, |cores| cores.get().min(OPEN_THREADS_MAX));
        Self {
            store_key: None,
            config: Config { open_threads, gather_time: GATHER_TIME, ..Config::default() },
            routes: BTreeMap::new(),
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct SyncLimits {
    pub timeout: Duration,
    /// Counts frames in both directions. The frames that cross the limit, of about 16 KiB each way, come on top.
    pub bytes: Option<u64>,
    /// Whether to collect as well as send.
    pub collect: bool,
}

/// Whatever the outcome, what was done is kept, parts of long bundles too.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Synced {
    /// All is accepted that can be at present and, if it collected, the device is caught up.
    Done,
    /// With `DiskFull` it comes at once, so that the application can confirm its inbox and sync again.
    OutOfTime(Delay),
    OutOfBytes,
}

/// A device that lives in a folder. Threads can share it, and several processes can open one folder,
/// though only one of them can collect.
pub struct Client {
    home: PathBuf,
    shared: Arc<Shared>,
    waker: Waker,
    worker: Option<JoinHandle<()>>,
}

impl Client {
    /// Makes the device's keys and enrols it. Repeating it, after a timeout or a crash, is harmless.
    pub fn join(home: &Path, invite: &str, options: &Options, timeout: Duration) -> Result<Self> {
        let invite =
            pb::Invite::from_text(invite).map_err(|_| Error::BadInput("this is not a Postern invite"))?;
        let start = BootTime::now();
        postern_net::create_folder(home).map_err(|error| Error::Io(format!("cannot create {error}")))?;
        let device = Device::create(
            store(home, options)?,
            &invite,
            options.config,
            Entropy::from_os(),
            Clocks::read(),
        )?;
        let had_joined = device.card().is_some();
        let client = Self::start(home, device, options)?;
        client.change(|state| state.device.set_mode(Mode::SendOnly));
        let joined = client.shared.wait_for(timeout, |state| {
            while !had_joined && let Some(event) = state.device.next_event()? {
                if let Event::JoinRefused { detail } = event {
                    return Err(Error::InviteRefused(detail));
                }
            }
            Ok(state.device.card().map(drop))
        })?;
        joined.ok_or_else(|| Error::TimedOut(client.status().delay.unwrap_or(Delay::Unreachable)))?;
        let timeout = timeout.saturating_sub(BootTime::now() - start).min(FIRST_SYNC_TIME_MAX);
        client.sync(SyncLimits { timeout, bytes: None, collect: false })?;
        Ok(client)
    }

    /// Opens a device that has joined. It starts offline.
    pub fn open(home: &Path, options: &Options) -> Result<Self> {
        if !home.join(STORE_FILE).try_exists()? {
            return Err(Error::NotJoined);
        }
        let device = Device::open(store(home, options)?, options.config, Entropy::from_os(), Clocks::read())?;
        if device.card().is_none() {
            return Err(Error::NotJoined);
        }
        Self::start(home, device, options)
    }

    fn start(home: &Path, device: Device, options: &Options) -> Result<Self> {
        let reactor = Reactor::new(device.signing_key(), options.routes.clone())?;
        let (waker, shared) = (reactor.waker(), Shared::new(device));
        let for_worker = shared.clone();
        let worker = std::thread::Builder::new()
            .name("postern-device".into())
            .spawn(move || for_worker.run(reactor))?;
        Ok(Self { home: home.into(), shared, waker, worker: Some(worker) })
    }

    /// Returns once the bundle is on this device's disk. It needs no connection.
    pub fn send(&self, outgoing: Outgoing) -> Result<Sent> {
        self.change(|state| state.device.send(BootTime::now(), outgoing))
    }

    /// One bundle to those who are in the mission when the device next connects. It needs no connection.
    pub fn send_to_mission(&self, bundle: ToMission) -> Result<Sent> {
        self.change(|state| state.device.send_to_mission(BootTime::now(), bundle))
    }

    /// As [`send`](Self::send), for a bundle that expires at a deadline in [authority time](Self::time), so that a
    /// standby's repeat gains no time. It is refused once that has passed, and while the device does not know the time.
    pub fn send_until(
        &self,
        to: &[String],
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        self.change(|state| state.device.send_until(BootTime::now(), to, payload, deadline, idempotency_key))
    }

    /// The same for an [order](Self::send_to_mission).
    pub fn send_to_mission_until(
        &self,
        mission: &str,
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        self.change(|state| {
            state.device.send_to_mission_until(BootTime::now(), mission, payload, deadline, idempotency_key)
        })
    }

    /// Whom this device may reach and their missions, as of its last connection.
    pub fn contacts(&self) -> Result<Vec<Contact>> {
        self.shared.lock().device.contacts()
    }

    /// All or none, with one write to the disk.
    pub fn send_all(&self, bundles: &[Outgoing]) -> Result<Vec<Sent>> {
        self.change(|state| state.device.send_all(BootTime::now(), bundles))
    }

    /// Connects if need be, and waits until the bundle is queued for no recipient, or the time is over.
    /// The link stays up until [`go_offline`](Self::go_offline).
    pub fn wait_accepted(&self, id: BundleId, timeout: Duration) -> Result<Vec<Delivery>> {
        self.stay_online();
        self.shared.wait_for(timeout, |state| {
            let is_decided =
                state.device.deliveries(id)?.iter().all(|delivery| delivery.state != State::Queued);
            if state.device.is_revoked() && !is_decided {
                Err(Error::Revoked)
            } else {
                Ok(is_decided.then_some(()))
            }
        })?;
        self.deliveries(id)
    }

    /// Takes a bundle back from the recipients in `to`, or from all if that is empty. Connects if need be, and waits
    /// until none is pending, or the time is over. Safe to repeat. The link stays up until [`go_offline`](Self::go_offline).
    pub fn cancel(&self, id: BundleId, to: &[String], timeout: Duration) -> Result<Vec<Cancellation>> {
        self.change(|state| state.device.cancel(id, to))?;
        self.stay_online();
        let mut answers = Vec::new();
        self.shared.wait_for(timeout, |state| {
            answers = state.device.cancellations(id, to)?;
            Ok(answers.iter().all(|it| it.answer != Cancelled::Pending).then_some(()))
        })?;
        Ok(answers)
    }

    fn stay_online(&self) {
        self.change(|state| {
            state.resting_mode = state.resting_mode.max(Mode::SendOnly);
            if state.device.mode() == Mode::Offline {
                state.device.set_mode(Mode::SendOnly);
            }
        });
    }

    /// Connects, sends and collects within the limits, and then hangs up unless the client follows.
    /// What came is waiting in [`next_event`](Self::next_event).
    pub fn sync(&self, limits: SyncLimits) -> Result<Synced> {
        let start = BootTime::now();
        if limits.collect {
            self.become_collector()?;
        }
        self.change(|state| {
            state.device.set_budget(limits.bytes);
            state.device.fetch_outcomes();
            let mode = if limits.collect { Mode::Collect } else { Mode::SendOnly };
            state.device.set_mode(mode.max(state.resting_mode));
        });
        let mut delay = Delay::Unreachable;
        let outcome = self.shared.wait_for(limits.timeout, |state| match state.device.unfinished() {
            _ if state.device.is_revoked() => Err(Error::Revoked),
            _ if state.device.mode() == Mode::Offline => Ok(Some(Synced::OutOfBytes)),
            None => Ok(Some(Synced::Done)),
            Some(Delay::DiskFull) => Ok(Some(Synced::OutOfTime(Delay::DiskFull))),
            Some(reason) => {
                delay = reason;
                Ok(None)
            }
        });
        self.rest(limits.timeout.saturating_sub(BootTime::now() - start));
        Ok(outcome?.unwrap_or(Synced::OutOfTime(delay)))
    }

    /// Stays connected in the background, sending and collecting, until [`go_offline`](Self::go_offline).
    pub fn follow(&self) -> Result<()> {
        self.become_collector()?;
        self.change(|state| {
            state.resting_mode = Mode::Collect;
            state.device.set_mode(Mode::Collect);
        });
        Ok(())
    }

    pub fn go_offline(&self) {
        self.shared.lock().resting_mode = Mode::Offline;
        self.rest(FLUSH_TIME_MAX);
    }

    /// Goes offline for good, so that the client can be dropped: calls that wait in other threads end with
    /// [`Error::Closed`].
    pub fn stop(&self) {
        self.go_offline();
        self.change(|state| state.stop = true);
    }

    /// Makes unconfirmed bundles come as events without connecting. Collecting does that too.
    pub fn open_inbox(&self) -> Result<()> {
        self.become_collector()?;
        self.change(|state| state.device.show_inbox());
        Ok(())
    }

    pub fn next_event(&self, timeout: Duration) -> Result<Option<Event>> {
        Ok(self.next_events(1, timeout)?.pop())
    }

    /// Waits for one event, and takes up to `count` that are there. Empty if the time is over.
    pub fn next_events(&self, count: usize, timeout: Duration) -> Result<Vec<Event>> {
        let events = self.shared.wait_for(timeout, |state| {
            let (mut events, mut bytes) = (Vec::new(), 0);
            while events.len() < count && bytes < EVENTS_PAYLOAD_BYTES_MAX {
                match state.device.next_event() {
                    Ok(Some(event)) => {
                        bytes += if let Event::Bundle(bundle) = &event { bundle.payload.len() } else { 0 };
                        events.push(event);
                    }
                    // Those already taken must not be lost. The error comes again with the next call.
                    Err(error) if events.is_empty() => return Err(error),
                    Ok(None) | Err(_) => break,
                }
            }
            Ok(Some(events).filter(|events| !events.is_empty()))
        });
        Ok(events?.unwrap_or_default())
    }

    /// Erases the inbox up to and including this number. Until then, its items come again after a restart.
    pub fn confirm(&self, number: u64) -> Result<()> {
        self.change(|state| state.device.confirm(number))
    }

    /// The ends of sent bundles that are not confirmed, oldest first.
    pub fn outcomes(&self) -> Result<Vec<Delivery>> {
        self.shared.lock().device.outcomes()
    }

    /// Stops these outcomes from coming again. Any that is no outcome, or has changed since, is passed over.
    pub fn confirm_outcomes(&self, seen: &[Delivery]) -> Result<()> {
        self.change(|state| state.device.confirm_outcomes(seen))
    }

    /// A sent bundle as it is dated now. `None` if it is unknown or forgotten.
    pub fn sent(&self, id: BundleId) -> Result<Option<Sent>> {
        self.shared.lock().device.sent(id)
    }

    /// Whether the device knows of a grant to that name that has not ended.
    pub fn can_reach(&self, name: &str) -> bool {
        self.shared.lock().device.can_reach(name)
    }

    /// Authority time, by which validities count. After a reboot it is unknown until a relay has told it.
    pub fn time(&self) -> Option<Time> {
        self.shared.lock().device.time(BootTime::now())
    }

    /// Whether a recipient has yet to sign for a bundle that was accepted.
    pub fn awaits_receipts(&self) -> bool {
        self.shared.lock().device.awaits_receipts()
    }

    /// A sent bundle's state for each recipient. Empty for a bundle that is unknown or forgotten.
    pub fn deliveries(&self, id: BundleId) -> Result<Vec<Delivery>> {
        self.shared.lock().device.deliveries(id)
    }

    /// All that recipients have not signed for yet, oldest first, and what each waits for.
    pub fn outbox(&self) -> Result<Vec<Pending>> {
        self.shared.lock().device.outbox()
    }

    pub fn status(&self) -> Status {
        self.shared.lock().device.status()
    }

    pub fn settings(&self) -> Settings {
        self.shared.lock().device.settings().clone()
    }

    /// See [`Settings::failover`]. Set it before the folder is copied for a standby.
    pub fn set_failover(&self, failover: bool) -> Result<()> {
        self.change(|state| state.device.set_failover(failover))
    }

    /// What relays pass to their webhook when mail waits. They hear of it with the next connection. `None` takes it back.
    pub fn set_wake_token(&self, token: Option<&str>) -> Result<()> {
        self.change(|state| state.device.set_wake_token(token))
    }

    /// How long a quiet link waits before it checks that its relay is alive: 1 to 110 s, and 10 s at each start.
    pub fn set_ping_period(&self, period: Duration) -> Result<()> {
        self.change(|state| state.device.set_ping_period(period))
    }

    /// Erases the keys, the inbox and the outbox for good, and removes the device's files. It tells nobody.
    pub fn wipe(&self) -> Result<()> {
        self.change(|state| {
            (state.resting_mode, state.collector_lock) = (Mode::Offline, None);
            // The folder may belong to another device by now.
            if state.device.is_wiped() {
                return Err(Error::NotJoined);
            }
            let wiped = Self::wipe_folder(&self.home);
            // It finds its store gone, and forgets what it has in memory.
            state.device.wipe().ok();
            wiped
        })
    }

    /// As [`wipe`](Self::wipe), for a folder that is not open here or cannot be opened. It needs no store key.
    pub fn wipe_folder(home: &Path) -> Result<()> {
        let had_store = crate::store::wipe(&home.join(STORE_FILE));
        // It is empty, and only there if the device has collected.
        std::fs::remove_file(home.join(COLLECTOR_LOCK_FILE)).ok();
        if had_store? { Ok(()) } else { Err(Error::NotJoined) }
    }

    /// How many bundles and notices in the inbox are not confirmed.
    pub fn unconfirmed(&self) -> Result<u64> {
        self.shared.lock().device.unconfirmed()
    }

    fn rest(&self, patience: Duration) {
        self.change(|state| state.device.flush());
        // A worker that has failed has no link left to flush.
        self.shared
            .wait_for(patience.min(FLUSH_TIME_MAX), |state| Ok(state.device.is_flushed().then_some(())))
            .ok();
        self.change(|state| {
            state.device.set_budget(None);
            if state.device.mode() != state.resting_mode {
                state.device.set_mode(state.resting_mode);
            }
        });
    }

    /// Kept until the client is dropped, since the inbox has one reader.
    fn become_collector(&self) -> Result<()> {
        let mut state = self.shared.lock();
        if state.collector_lock.is_none() {
            let path = self.home.join(COLLECTOR_LOCK_FILE);
            let file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)?;
            file.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => Error::AlreadyCollecting,
                TryLockError::Error(error) => error.into(),
            })?;
            state.collector_lock = Some(file);
        }
        Ok(())
    }

    fn change<T>(&self, change: impl FnOnce(&mut worker::Session) -> T) -> T {
        let result = change(&mut self.shared.lock());
        self.waker.wake();
        result
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.stop();
        if let Some(worker) = self.worker.take() {
            worker.join().ok();
        }
    }
}

fn store(home: &Path, options: &Options) -> Result<Box<SqliteStore>> {
    SqliteStore::open(&home.join(STORE_FILE), options.store_key.as_ref()).map(Box::new)
}
