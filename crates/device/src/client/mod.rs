//! The blocking interface for applications.

mod attaching;
mod dials;
mod files;
mod resending;
mod serving;
mod syncs;
mod tickets;
mod worker;

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use postern_net::{Reactor, Tunnel, Waker};
use postern_sys::{LockFile, Process};
use postern_wire::{BootId, BootTime, BundleId, DeviceId, Entropy, Hash, Time, pb};

use crate::store::BUSY_TIME_MAX;
use crate::{
    Awaiting, Cancellation, Cancelled, Clocks, Config, Contact, Delay, Delivery, Device, Draft, Error, Event,
    Mode, Pending, Result, Sent, Settings, SqliteStore, Status, Store, ToMission,
};
use attaching::Attaching;
use dials::Dials;
use worker::{Session, Shared};

const STORE_FILE: &str = "device.db";
const COLLECTOR_LOCK_FILE: &str = "collector.lock";
/// How long going offline waits for the relay to confirm the last receipts.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(3);
/// How long `join` goes on, once joined, to learn its custodians and grants.
const FIRST_SYNC_TIME_MAX: Duration = Duration::from_secs(10);
/// How long one attempt waits for another process's write. Meanwhile it keeps this one's other threads out.
const ATTEMPT_TIME_MAX: Duration = Duration::from_millis(5);
/// How often a wait for events looks at what other processes have stored.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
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
    /// For a network that passes only HTTPS, or only what goes through its proxy.
    pub tunnel: Tunnel,
    /// Any text that differs from each boot of the machine to the next, for where the system keeps its own from the
    /// library. Without either, each start counts as a reboot.
    pub boot_id: Option<String>,
}

impl Options {
    fn clocks(&self) -> Clocks {
        let (clocks, named) = (crate::machine_clocks(), self.boot_id.as_ref());
        Clocks {
            boot: named.map(|name| BootId(Hash::of(&[name.as_bytes()]).first_half())).or(clocks.boot),
            ..clocks
        }
    }
}

impl Default for Options {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            store_key: None,
            config: Config {
                open_threads: cores,
                seal_threads: cores,
                gather_time: GATHER_TIME,
                ..Config::default()
            },
            routes: BTreeMap::new(),
            tunnel: Tunnel::default(),
            boot_id: None,
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct SyncLimits {
    pub timeout: Duration,
    /// Counts frames in both directions. The greeting and one chunk of 16 KiB may come on top.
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
/// though only one of them can collect. A forked child has to open the folder itself: calls on its parent's client
/// fail with [`Error::Forked`], or answer as for a device that knows nothing.
pub struct Client {
    /// Absolute, and free of links.
    home: PathBuf,
    id: DeviceId,
    opener: Process,
    patience: Duration,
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
        let home = home.canonicalize()?;
        let device = Device::create(
            store(&home, options, BUSY_TIME_MAX)?,
            &invite,
            options.config,
            Entropy::from_os(),
            options.clocks(),
        )?;
        let had_joined = device.card().is_some();
        let client = Self::start(home, device, options, BUSY_TIME_MAX)?;
        client.change(|state| state.device.set_mode(Mode::SendOnly))?;
        let joined = client.shared.wait_for(timeout, |state| {
            while !had_joined && let Some(event) = state.device.next_event()? {
                if let Event::JoinRefused { detail } = event {
                    return Err(Error::InviteRefused(detail));
                }
            }
            Ok(state.device.card().map(drop))
        })?;
        joined.ok_or_else(|| client.timed_out(client.status().delay.unwrap_or(Delay::Unreachable)))?;
        let timeout = timeout.saturating_sub(BootTime::now() - start).min(FIRST_SYNC_TIME_MAX);
        client.sync(SyncLimits { timeout, bytes: None, collect: false })?;
        Ok(client)
    }

    /// Opens a device that has joined. It starts offline.
    pub fn open(home: &Path, options: &Options) -> Result<Self> {
        Self::open_with_patience(home, options, BUSY_TIME_MAX)
    }

    /// This call, and later ones that have no timeout, wait for so long for another process's write. The default is 10 s.
    pub fn open_with_patience(home: &Path, options: &Options, patience: Duration) -> Result<Self> {
        if !home.join(STORE_FILE).try_exists()? {
            return Err(Error::NotJoined);
        }
        let home = home.canonicalize()?;
        let store = store(&home, options, patience)?;
        let device = Device::open(store, options.config, Entropy::from_os(), options.clocks())?;
        if device.card().is_none() {
            return Err(Error::NotJoined);
        }
        Self::start(home, device, options, patience)
    }

    fn start(home: PathBuf, mut device: Device, options: &Options, patience: Duration) -> Result<Self> {
        device.set_patience(ATTEMPT_TIME_MAX);
        let (id, opener) = (device.id(), Process::current());
        let mut reactor = Reactor::new(device.signing_key(), options.routes.clone())?;
        reactor.dial_through(options.tunnel.clone());
        let mut attaching = Attaching::new(&home);
        attaching.clear_if_due(&mut device);
        let (waker, shared) =
            (reactor.waker(), Shared::new(device, Dials::through(&options.tunnel), attaching));
        let for_worker = shared.clone();
        let worker = std::thread::Builder::new()
            .name("postern-device".into())
            .spawn(move || for_worker.run(reactor))?;
        Ok(Self { home, id, opener, patience, shared, waker, worker: Some(worker) })
    }

    /// Returns once the bundle is on this device's disk. It needs no connection.
    pub fn send<'a>(&self, draft: impl Into<Draft<'a>> + Copy) -> Result<Sent> {
        self.write(|device| device.send(BootTime::now(), draft))
    }

    /// One bundle to those who are in the mission when the device next connects. It needs no connection.
    pub fn send_to_mission(&self, bundle: ToMission) -> Result<Sent> {
        self.write(|device| device.send_to_mission(BootTime::now(), bundle))
    }

    /// As [`send`](Self::send), for a bundle that expires at a deadline in [authority time](Self::time).
    /// It is refused once that has passed, and while the device does not know the time.
    pub fn send_until(
        &self,
        to: &[String],
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        self.write(|device| device.send_until(BootTime::now(), to, payload, deadline, idempotency_key))
    }

    /// The same for an [order](Self::send_to_mission).
    pub fn send_to_mission_until(
        &self,
        mission: &str,
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        self.write(|device| {
            device.send_to_mission_until(BootTime::now(), mission, payload, deadline, idempotency_key)
        })
    }

    /// Whom this device may reach and their missions, as of its last connection.
    pub fn contacts(&self) -> Result<Vec<Contact>> {
        self.write(Device::contacts)
    }

    /// All or none, with one write to the disk.
    pub fn send_all<'a>(&self, bundles: &[impl Into<Draft<'a>> + Copy]) -> Result<Vec<Sent>> {
        self.write(|device| device.send_all(BootTime::now(), bundles))
    }

    /// Connects if need be, and returns whether a relay has told of the latest grants in time. Unlike a sync, it waits
    /// for no receipts. The link stays up.
    pub fn wait_for_contacts(&self, timeout: Duration) -> Result<bool> {
        self.stay(Mode::SendOnly)?;
        let synced = self.shared.wait_for(timeout, |state| match state.device.status() {
            Status { revoked: true, .. } => Err(Error::Revoked),
            Status { synced, .. } => Ok(synced.then_some(())),
        });
        Ok(synced?.is_some())
    }

    /// Connects if need be, and waits until the bundle is queued for no recipient, or the time is over. An order does not
    /// wait for members who have not joined.
    /// The link stays up until [`go_offline`](Self::go_offline).
    pub fn wait_accepted(&self, id: BundleId, timeout: Duration) -> Result<Vec<Delivery>> {
        self.stay(Mode::SendOnly)?;
        let mut acceptance = Awaiting::acceptance(id);
        self.shared.wait_for(timeout, |state| {
            let is_decided = state.device.is_over(&mut acceptance)?;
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
        let start = BootTime::now();
        let mut answers = self.write_within(timeout.max(LOOK_INTERVAL), |device| {
            device.cancel(id, to)?;
            device.cancellations(id, to)
        })?;
        self.stay(Mode::SendOnly)?;
        let (mut blocks, time_left) =
            (Awaiting::cancellation(id), || timeout.saturating_sub(BootTime::now() - start));
        self.shared.wait_for(time_left(), |Session { device, .. }| {
            Ok((!to.is_empty() || device.is_revoked() || device.is_over(&mut blocks)?).then_some(()))
        })?;
        self.shared.wait_for(time_left(), |state| {
            match state.device.cancellations(id, to) {
                Err(Error::Busy) => {}
                latest => answers = latest?,
            }
            Ok(answers.iter().all(|it| it.answer != Cancelled::Pending).then_some(()))
        })?;
        Ok(answers)
    }

    fn stay(&self, mode: Mode) -> Result<()> {
        self.change(|Session { syncs, device, .. }| syncs.stay(device, mode))
    }

    /// Connects, sends and collects within the limits, and then hangs up unless the client follows.
    /// What came is waiting in [`next_event`](Self::next_event). Calls in several threads each get their own answer.
    pub fn sync(&self, limits: SyncLimits) -> Result<Synced> {
        let start = BootTime::now();
        if limits.collect {
            self.become_collector()?;
        }
        let id = self.change(|Session { syncs, device, .. }| syncs.begin(device, limits))?;
        let outcome = self.shared.wait_for(limits.timeout, |state| state.syncs.answer(id).transpose());
        self.flush(limits.timeout.saturating_sub(BootTime::now() - start));
        let delay = self.change(|Session { syncs, device, .. }| syncs.end(device, id))?;
        Ok(outcome?.unwrap_or(Synced::OutOfTime(delay)))
    }

    /// Stays connected in the background, sending and collecting, until [`go_offline`](Self::go_offline).
    pub fn follow(&self) -> Result<()> {
        self.become_collector()?;
        self.stay(Mode::Collect)
    }

    /// A `sync` in another thread ends as out of time, since no custodian is in reach.
    pub fn go_offline(&self) {
        self.hang_up(&Ok(Synced::OutOfTime(Delay::Unreachable)));
    }

    /// Goes offline for good, so that the client can be dropped: calls that wait in other threads end with
    /// [`Error::Closed`].
    pub fn stop(&self) {
        self.hang_up(&Err(Error::Closed));
        self.change(|state| state.stop = true).ok();
    }

    /// Makes unconfirmed bundles come as events without connecting. Collecting does that too.
    pub fn open_inbox(&self) -> Result<()> {
        self.become_collector()?;
        self.change(|state| state.device.show_inbox())
    }

    pub fn next_event(&self, timeout: Duration) -> Result<Option<Event>> {
        Ok(self.next_events(1, timeout)?.pop())
    }

    /// Waits for one event, and takes up to `count` that are there. Empty if the time is over.
    pub fn next_events(&self, count: usize, timeout: Duration) -> Result<Vec<Event>> {
        Ok(self.next_numbered_events(count, timeout)?.into_iter().map(|(_, event)| event).collect())
    }

    /// As [`next_events`](Self::next_events), with the number that confirms each item of the inbox.
    pub fn next_numbered_events(&self, count: usize, timeout: Duration) -> Result<Vec<(Option<u64>, Event)>> {
        let start = BootTime::now();
        let events = self.watch(timeout, |state| {
            Ok(Some(take_events(&mut state.device, count)?).filter(|it| !it.is_empty()))
        })?;
        if events.is_some() {
            let left = timeout.saturating_sub(BootTime::now() - start);
            // A disk that is full must not keep back the items whose confirmation would make room.
            self.attempt(left.max(LOOK_INTERVAL).min(self.patience), Device::save_shown).ok();
        }
        Ok(events.unwrap_or_default())
    }

    /// Returns whether an event is there, and takes none, so a caller that gives up loses nothing.
    /// It also ends once `is_cancelled`, which it asks again after [`wake`](Self::wake).
    pub fn wait_for_event(&self, timeout: Duration, is_cancelled: impl Fn() -> bool) -> Result<bool> {
        let look = |state: &mut Session| {
            Ok(if is_cancelled() { Some(false) } else { state.device.has_event()?.then_some(true) })
        };
        Ok(self.watch(timeout, look)? == Some(true))
    }

    /// For a reader that has failed on what it took. All that is not confirmed comes again, so that confirming
    /// a later one erases none that was not handled.
    pub fn rewind_inbox(&self) -> Result<()> {
        self.change(|state| state.device.rewind_inbox())
    }

    /// Has the calls that wait in other threads look again.
    pub fn wake(&self) {
        self.change(|_| ()).ok();
    }

    /// Waits until `look` finds something, in what this process or another has stored.
    fn watch<T>(
        &self,
        timeout: Duration,
        look: impl Fn(&mut Session) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        self.check_process()?;
        let start = BootTime::now();
        loop {
            let left = timeout.saturating_sub(BootTime::now() - start);
            let found = self.shared.wait_for(left.min(LOOK_INTERVAL), |state| {
                let mut found = look(state)?;
                if found.is_none() && state.device.refresh()? {
                    self.waker.wake();
                    found = look(state)?;
                }
                if state.device.wants_poll() {
                    self.waker.wake();
                }
                Ok(found)
            })?;
            if found.is_some() || left <= LOOK_INTERVAL {
                return Ok(found);
            }
        }
    }

    /// Erases the inbox up to and including this number. Until then, its items come again after a restart.
    /// A number that this store has not shown, in this process or an earlier one, is refused.
    pub fn confirm(&self, number: u64) -> Result<()> {
        self.write(|device| device.confirm(number))
    }

    /// The ends of sent bundles that are not confirmed, oldest first.
    pub fn outcomes(&self) -> Result<Vec<Delivery>> {
        self.check_open()?;
        self.lock()?.device.outcomes()
    }

    /// Moves these outcomes to the end of the inbox, for a reader that confirms everything by number.
    pub fn number_outcomes(&self, seen: &[Delivery]) -> Result<()> {
        self.write(|device| device.number_outcomes(seen))
    }

    /// Stops these outcomes from coming again. Any that is no outcome, or has changed since, is passed over.
    pub fn confirm_outcomes(&self, seen: &[Delivery]) -> Result<()> {
        self.write(|device| device.confirm_outcomes(seen))
    }

    /// A sent bundle as it is dated now. `None` if it is unknown or forgotten.
    pub fn sent(&self, id: BundleId) -> Result<Option<Sent>> {
        self.check_open()?;
        self.lock()?.device.sent(id)
    }

    /// Whether the device knows of a grant to that name that has not ended.
    pub fn can_reach(&self, name: &str) -> bool {
        self.look(|device| device.can_reach(name)).unwrap_or_default()
    }

    /// Authority time, by which validities count. After a reboot it is unknown until a relay has told it.
    pub fn time(&self) -> Option<Time> {
        self.look(|device| device.time(BootTime::now()))?
    }

    /// Whether a recipient has yet to sign for a bundle that was accepted.
    pub fn awaits_receipts(&self) -> bool {
        self.look(Device::awaits_receipts).unwrap_or_default()
    }

    /// A sent bundle's state for each recipient. Empty for a bundle that is unknown or forgotten.
    pub fn deliveries(&self, id: BundleId) -> Result<Vec<Delivery>> {
        self.check_open()?;
        self.lock()?.device.deliveries(id)
    }

    /// All that recipients have not signed for yet, oldest first, and what each waits for.
    pub fn outbox(&self) -> Result<Vec<Pending>> {
        self.write(Device::outbox)
    }

    pub fn status(&self) -> Status {
        self.look(Device::status).unwrap_or(Status {
            id: self.id,
            name: None,
            revoked: false,
            relay: None,
            synced: false,
            delay: Some(Delay::Store),
            queued: false,
            refusal: None,
            traffic_bytes: 0,
        })
    }

    /// The addresses that were tried since a relay last served, and what became of each, in words for people.
    pub fn link_failure(&self) -> Option<String> {
        self.lock().ok()?.dials.describe()
    }

    /// These words, and then in brackets the [failure](Self::link_failure) if there is one.
    pub fn with_link_failure(&self, words: impl std::fmt::Display) -> String {
        self.link_failure().map_or_else(|| words.to_string(), |failure| format!("{words} ({failure})"))
    }

    /// The error for a wait that has ended with this delay.
    pub fn timed_out(&self, delay: Delay) -> Error {
        let failure = self.link_failure().filter(|_| delay == Delay::Unreachable);
        failure.map_or(Error::TimedOut(delay), Error::Unreachable)
    }

    pub fn settings(&self) -> Settings {
        self.look(|device| device.settings().clone()).unwrap_or_default()
    }

    /// See [`Settings::failover`]. Set it before the folder is copied for a standby.
    pub fn set_failover(&self, failover: bool) -> Result<()> {
        self.write(|device| device.set_failover(failover))
    }

    /// What relays pass to their webhook when mail waits. They hear of it with the next connection. `None` takes it back.
    pub fn set_wake_token(&self, token: Option<&str>) -> Result<()> {
        self.write(|device| device.set_wake_token(token))
    }

    /// How long a quiet link waits before it checks that its relay is alive: 1 to 110 s, and 10 s at each start.
    pub fn set_ping_period(&self, period: Duration) -> Result<()> {
        self.write(|device| device.set_ping_period(period))
    }

    /// Erases the keys, the inbox and the outbox for good, and removes the device's files. It tells nobody.
    pub fn wipe(&self) -> Result<()> {
        self.change(|Session { syncs, device, collector_lock, .. }| {
            syncs.hang_up(device, &Err(Error::NotJoined));
            *collector_lock = None;
            // The folder may belong to another device by now.
            if device.is_wiped() {
                return Err(Error::NotJoined);
            }
            let wiped = Self::wipe_folder(&self.home);
            // It finds its store gone, and forgets what it has in memory.
            device.wipe().ok();
            wiped
        })?
    }

    /// As [`wipe`](Self::wipe), for a folder that is not open here or cannot be opened. It needs no store key.
    pub fn wipe_folder(home: &Path) -> Result<()> {
        let home = std::path::absolute(home)?;
        let had_store = postern_device_store::wipe(&home.join(STORE_FILE));
        // They are empty, and only there if the device has collected or attached.
        for lock in [COLLECTOR_LOCK_FILE, attaching::LOCK_FILE] {
            std::fs::remove_file(home.join(lock)).ok();
        }
        if had_store? { Ok(()) } else { Err(Error::NotJoined) }
    }

    /// How many bundles and notices in the inbox are not confirmed.
    pub fn unconfirmed(&self) -> Result<u64> {
        self.write(Device::unconfirmed)
    }

    fn hang_up(&self, answer: &Result<Synced>) {
        self.flush(FLUSH_TIME_MAX);
        self.change(|Session { syncs, device, .. }| syncs.hang_up(device, answer)).ok();
    }

    fn flush(&self, patience: Duration) {
        if self.change(|state| state.device.flush()).is_ok() {
            // A worker that has failed has no link left to flush.
            self.shared
                .wait_for(patience.min(FLUSH_TIME_MAX), |state| Ok(state.device.is_flushed().then_some(())))
                .ok();
        }
    }

    /// Kept until the client is dropped, since the inbox has one reader.
    fn become_collector(&self) -> Result<()> {
        let mut state = self.lock()?;
        // The folder may belong to another device by now.
        if state.device.is_wiped() {
            return Err(Error::NotJoined);
        } else if state.collector_lock.is_none() {
            let file = open_lock(&self.home, COLLECTOR_LOCK_FILE)?;
            if !file.try_lock_whole()? {
                return Err(Error::AlreadyCollecting);
            }
            state.collector_lock = Some(file);
        }
        Ok(())
    }

    /// Fails after a wipe or a fork, which the calls that return no `Result` cannot tell.
    pub fn check_open(&self) -> Result<()> {
        if self.lock()?.device.is_wiped() { Err(Error::NotJoined) } else { Ok(()) }
    }

    fn check_process(&self) -> Result<()> {
        if self.opener.has_forked() { Err(Error::Forked) } else { Ok(()) }
    }

    /// In a forked child, a thread that is not there may hold the state for good.
    fn lock(&self) -> Result<MutexGuard<'_, Session>> {
        self.check_process().map(|()| self.shared.lock())
    }

    /// At what the store knows, whichever process has heard it.
    fn look<T>(&self, look: impl FnOnce(&Device) -> T) -> Option<T> {
        let mut state = self.lock().ok()?;
        if state.device.refresh() == Ok(true) {
            self.waker.wake();
        }
        Some(look(&state.device))
    }

    fn change<T>(&self, change: impl FnOnce(&mut Session) -> T) -> Result<T> {
        let result = change(&mut *self.lock()?);
        self.waker.wake();
        Ok(result)
    }

    fn write<T>(&self, write: impl FnMut(&mut Device) -> Result<T>) -> Result<T> {
        self.write_within(self.patience, write)
    }

    fn write_within<T>(&self, patience: Duration, write: impl FnMut(&mut Device) -> Result<T>) -> Result<T> {
        self.check_process()?;
        let result = self.attempt(patience.min(self.patience), write);
        self.waker.wake();
        result
    }

    fn attempt<T>(&self, patience: Duration, mut write: impl FnMut(&mut Device) -> Result<T>) -> Result<T> {
        self.attempt_on(patience, |state| write(&mut state.device))
    }

    /// Between two attempts, other threads can see their timeouts.
    fn attempt_on<T>(
        &self,
        patience: Duration,
        mut write: impl FnMut(&mut Session) -> Result<T>,
    ) -> Result<T> {
        let start = BootTime::now();
        loop {
            let result = write(&mut *self.lock()?);
            let may_pass = result
                .as_ref()
                .is_err_and(|it| [Error::Busy, Error::mending(), Error::being_read()].contains(it));
            if !may_pass || BootTime::now() - start >= patience {
                return result;
            }
            std::thread::sleep(ATTEMPT_TIME_MAX / 5);
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.opener.has_forked() {
            // The thread is the parent's, and so is the store, which closing would write to.
            return std::mem::forget((self.worker.take(), self.shared.clone()));
        }
        self.stop();
        if let Some(worker) = self.worker.take() {
            worker.join().ok();
        }
    }
}

fn take_events(device: &mut Device, count: usize) -> Result<Vec<(Option<u64>, Event)>> {
    let (mut events, mut bytes) = (Vec::new(), 0);
    while events.len() < count && bytes < EVENTS_PAYLOAD_BYTES_MAX {
        match device.next_numbered_event() {
            Ok(Some(event)) => {
                bytes += if let (_, Event::Bundle(bundle)) = &event { bundle.payload.len() } else { 0 };
                events.push(event);
            }
            // Those already taken must not be lost. The error comes again with the next call.
            Err(error) if events.is_empty() => return Err(error),
            Ok(None) | Err(_) => break,
        }
    }
    Ok(events)
}

/// Creates the file if need be, for the store's owner.
fn open_lock(home: &Path, name: &str) -> std::io::Result<LockFile> {
    let (path, mut options) = (home.join(name), OpenOptions::new());
    postern_sys::open_beside(&home.join(STORE_FILE), &path, options.write(true).create(true).truncate(false))
        .and_then(|_| LockFile::open(&options, &path))
        .map_err(|error| std::io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn store(home: &Path, options: &Options, patience: Duration) -> Result<Box<SqliteStore>> {
    let mut store = SqliteStore::open(&home.join(STORE_FILE), options.store_key.as_ref())?;
    store.set_patience(patience);
    Ok(Box::new(store))
}
