//! The device library's [`Client`](postern_device::Client) for other languages. Every call blocks, and
//! any thread may make it.

mod files;
mod handle;
mod listening;
mod shorthands;
mod types;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use postern_device as device;

pub use files::{FileDelivery, FileInfo, FileState, IncomingFile};
use handle::Handle;
pub use listening::{Listener, Listening};
pub use types::{
    Cancellation, Cancelled, Contact, Delivery, Event, Outgoing, Pending, PosternError, Sent, Settings,
    State, Status, Synced, Ticket, Unsent,
};

uniffi::setup_scaffolding!("postern");

type Result<T> = std::result::Result<T, PosternError>;

#[derive(uniffi::Record)]
pub struct Options {
    /// 32 bytes that encrypt the store, from the platform's keystore for example.
    #[uniffi(default = None)]
    pub store_key: Option<Vec<u8>>,
    /// Addresses to dial in the place of advertised ones, for tunnels.
    #[uniffi(default)]
    pub routes: HashMap<String, String>,
    /// Any text that differs from each boot of the phone to the next, for where the system keeps its own from the library.
    #[uniffi(default = None)]
    pub boot_id: Option<String>,
    /// Connects in a WebSocket, for a network that passes only HTTPS. The relays need a certificate.
    #[uniffi(default = false)]
    pub wss: bool,
    /// An HTTP proxy to connect through: `http://[USER:PASSWORD@]HOST:PORT`.
    #[uniffi(default = None)]
    pub proxy: Option<String>,
}

/// A device that lives in a folder. Releasing the object closes it, as `close` does.
#[derive(uniffi::Object)]
pub struct Device(Arc<Handle>);

impl Device {
    fn new(client: device::Client) -> Arc<Self> {
        Arc::new(Self(Arc::new(Handle::new(client))))
    }

    fn call<T>(&self, call: impl FnOnce(&device::Client) -> device::Result<T>) -> Result<T> {
        self.0.call(call)
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.close();
    }
}

#[uniffi::export]
impl Device {
    /// Makes the device's keys and enrols it. Repeating it, after a timeout or a crash, is harmless.
    #[uniffi::constructor(default(options = None))]
    pub fn join(
        home: String,
        invite: String,
        timeout: Duration,
        options: Option<Options>,
    ) -> Result<Arc<Self>> {
        Ok(Self::new(device::Client::join(home.as_ref(), &invite, &convert(options)?, timeout)?))
    }

    /// Opens a device that has joined. It starts offline.
    #[uniffi::constructor(default(options = None))]
    pub fn load(home: String, options: Option<Options>) -> Result<Arc<Self>> {
        Ok(Self::new(device::Client::open(home.as_ref(), &convert(options)?)?))
    }

    /// Returns once the bundle is on this device's disk. It needs no connection. The arguments are the fields of `Outgoing`:
    /// give `valid_for` or `deadline`, and with `mission` leave `to` empty.
    #[uniffi::method(default(valid_for = None, idempotency_key = None, mission = None, deadline = None, attach = [], urgent = false, latest = None))]
    #[expect(clippy::too_many_arguments, reason = "other languages name them, and leave most out")]
    pub fn send(
        &self,
        to: Vec<String>,
        payload: Vec<u8>,
        valid_for: Option<Duration>,
        idempotency_key: Option<String>,
        mission: Option<String>,
        deadline: Option<u64>,
        attach: Vec<String>,
        urgent: bool,
        latest: Option<String>,
    ) -> Result<Sent> {
        let bundle =
            Outgoing { to, payload, valid_for, idempotency_key, mission, deadline, attach, urgent, latest };
        Ok(self.call(|client| client.send_with_files(bundle.draft()?, &bundle.attach))?.into())
    }

    /// Fixes a bundle's id, time and recipients, and queues nothing. Record the ticket's text and the payload where a
    /// standby can read them, and then call `send_prepared`. It needs failover on, and the time.
    #[uniffi::method(default(urgent = false))]
    pub fn prepare(&self, to: Vec<String>, payload: Vec<u8>, deadline: u64, urgent: bool) -> Result<Ticket> {
        let to = device::Recipients::Names(&to);
        Ok(self
            .call(|client| client.prepare(to, &payload, device::Time(deadline)))?
            .with_urgency(urgent)
            .into())
    }

    /// The same for an order. It first asks a relay who is in the mission, and fails with `members_unknown` if none
    /// has told within 10 s.
    #[uniffi::method(default(urgent = false))]
    pub fn prepare_for_mission(
        &self,
        mission: String,
        payload: Vec<u8>,
        deadline: u64,
        urgent: bool,
    ) -> Result<Ticket> {
        let to = device::Recipients::Mission(&mission);
        Ok(self
            .call(|client| client.prepare(to, &payload, device::Time(deadline)))?
            .with_urgency(urgent)
            .into())
    }

    /// Queues the bundle of a ticket's text, unless this store has. It reaches each recipient once, whichever copies of the
    /// device send it. Another payload is refused. Past its deadline it is not sent, and is `unknown`, since another copy
    /// may have.
    pub fn send_prepared(&self, ticket: String, payload: Vec<u8>) -> Result<Sent> {
        Ok(self.call(|client| client.send_prepared(&ticket.parse()?, &payload))?.into())
    }

    /// Whom this device may reach and their missions, as of its last connection.
    pub fn contacts(&self) -> Result<Vec<Contact>> {
        Ok(list(self.call(device::Client::contacts)?))
    }

    /// Authority time in Unix milliseconds, by which validities count. After a reboot it is unknown until a relay has told it.
    pub fn time(&self) -> Result<Option<u64>> {
        self.call(|client| client.check_open().map(|()| client.time().map(|time| time.0)))
    }

    /// All or none, with one write to the disk.
    pub fn send_all(&self, bundles: Vec<Outgoing>) -> Result<Vec<Sent>> {
        let send = |client: &device::Client| {
            let drafts = bundles.iter().map(|bundle| Ok((bundle.draft()?, &bundle.attach[..])));
            client.send_all_with_files(&drafts.collect::<device::Result<Vec<_>>>()?)
        };
        Ok(list(self.call(send)?))
    }

    /// Connects if need be, and waits until the bundle is queued for no recipient, or the time is over.
    pub fn wait_accepted(&self, id: String, timeout: Duration) -> Result<Vec<Delivery>> {
        Ok(list(self.call(|client| client.wait_accepted(bundle_id(&id)?, timeout))?))
    }

    /// Takes a bundle back from the recipients in `to`, or from all if that is empty. Connects if need be, and waits
    /// until none is pending, or the time is over.
    #[uniffi::method(default(to = []))]
    pub fn cancel(&self, id: String, timeout: Duration, to: Vec<String>) -> Result<Vec<Cancellation>> {
        Ok(list(self.call(|client| client.cancel(bundle_id(&id)?, &to, timeout))?))
    }

    /// The copies that have ended before relays accepted them, and whose payload and files are still kept. Oldest first.
    pub fn unsent(&self) -> Result<Vec<Unsent>> {
        Ok(list(self.call(device::Client::unsent)?))
    }

    /// Queues a new bundle with an unsent one's payload, files, mission and urgency, for the recipients in `to` or for all
    /// for whom it is unsent. Its validity counts anew and a deadline stays, unless you give either. A copy that
    /// `is_revoked` goes only with `despite_revocation`. A repeat returns the first call's bundle.
    #[uniffi::method(default(to = [], valid_for = None, deadline = None, despite_revocation = false))]
    pub fn resend(
        &self,
        id: String,
        to: Vec<String>,
        valid_for: Option<Duration>,
        deadline: Option<u64>,
        despite_revocation: bool,
    ) -> Result<Sent> {
        let expiry = match (valid_for, deadline) {
            (Some(_), Some(_)) => Err(device::Error::BadInput("give `valid_for` or `deadline`, not both"))?,
            (span, at) => {
                span.map(device::Expiry::After).or(at.map(|at| device::Expiry::At(device::Time(at))))
            }
        };
        let terms = device::Resend { to: &to, expiry, despite_revocation };
        Ok(self.call(|client| client.resend(bundle_id(&id)?, terms))?.into())
    }

    /// Lets go of an unsent bundle for the recipients in `to`, or for all if that is empty. Safe to repeat.
    #[uniffi::method(default(to = []))]
    pub fn discard_unsent(&self, id: String, to: Vec<String>) -> Result<()> {
        self.call(|client| client.discard_unsent(bundle_id(&id)?, &to))
    }

    /// Connects, sends and collects within the limits, and then hangs up unless the device follows.
    #[uniffi::method(default(byte_budget = None, collect = true))]
    pub fn sync(&self, timeout: Duration, byte_budget: Option<u64>, collect: bool) -> Result<Synced> {
        Ok(self
            .call(|client| client.sync(device::SyncLimits { timeout, bytes: byte_budget, collect }))?
            .into())
    }

    /// Stays connected in the background, sending and collecting.
    pub fn follow(&self) -> Result<()> {
        self.call(device::Client::follow)
    }

    pub fn go_offline(&self) -> Result<()> {
        self.0.tell(device::Client::go_offline)
    }

    /// Hangs up and lets go of the folder, so that another process can collect. Calls that wait in other threads,
    /// and all later ones, fail with `closed`. Closing again is harmless.
    pub fn close(&self) {
        self.0.close();
    }

    /// Makes unconfirmed bundles come as events without connecting. Collecting does that too.
    pub fn open_inbox(&self) -> Result<()> {
        self.call(device::Client::open_inbox)
    }

    /// Waits for one event, and takes up to `count` that are there. Empty if the time is over.
    #[uniffi::method(default(count = 1000))]
    pub fn next_events(&self, timeout: Duration, count: u32) -> Result<Vec<Event>> {
        self.call(|client| client.next_events(count as usize, timeout).map(Event::convert_all))
    }

    /// Waits until an event is there, and returns whether one is. It takes none.
    pub fn wait_for_event(&self, timeout: Duration) -> Result<bool> {
        self.call(|client| client.wait_for_event(timeout, || false))
    }

    /// For when you have failed on events that you took. All that is not confirmed comes again, so that
    /// confirming a later one erases none that was not handled.
    pub fn rewind_inbox(&self) -> Result<()> {
        self.call(device::Client::rewind_inbox)
    }

    /// Gives the listener what `next_events` would return, as it comes. It does not connect: call `follow` or `sync` too.
    pub fn listen(&self, listener: Arc<dyn Listener>) -> Result<Arc<Listening>> {
        self.call(device::Client::check_open)?;
        Listening::start(self.0.clone(), listener).map(Arc::new)
    }

    /// Erases the inbox up to and including this number. Until then, its items come again after a restart.
    /// A number that this store has not shown is refused.
    pub fn confirm(&self, number: u64) -> Result<()> {
        self.call(|client| client.confirm(number))
    }

    /// The ends of sent bundles that are not confirmed, oldest first.
    pub fn outcomes(&self) -> Result<Vec<Delivery>> {
        Ok(list(self.call(device::Client::outcomes)?))
    }

    /// Stops a `StateChanged` event from coming again after a restart. It does nothing for `Accepted`.
    pub fn confirm_outcome(&self, id: String, recipient: String, state: State) -> Result<()> {
        self.confirm_outcomes(vec![Delivery { id, recipient, state }])
    }

    /// The same for many, with one write to the disk.
    pub fn confirm_outcomes(&self, seen: Vec<Delivery>) -> Result<()> {
        let convert = |Delivery { id, recipient, state }| {
            Ok(device::Delivery { id: bundle_id(&id)?, to: recipient, state })
        };
        let seen = seen.into_iter().map(convert).collect::<Result<Vec<_>>>()?;
        self.call(|client| client.confirm_outcomes(&seen))
    }

    /// A sent bundle as it is dated now. Absent if it is unknown or forgotten.
    pub fn sent(&self, id: String) -> Result<Option<Sent>> {
        Ok(self.call(|client| client.sent(bundle_id(&id)?))?.map(Sent::from))
    }

    /// A sent bundle's state for each recipient. Empty for a bundle that is unknown or forgotten.
    pub fn deliveries(&self, id: String) -> Result<Vec<Delivery>> {
        Ok(list(self.call(|client| client.deliveries(bundle_id(&id)?))?))
    }

    /// All that recipients have not signed for yet, oldest first, and what each waits for.
    pub fn outbox(&self) -> Result<Vec<Pending>> {
        Ok(list(self.call(device::Client::outbox)?))
    }

    pub fn status(&self) -> Result<Status> {
        self.call(|client| client.check_open().map(|()| client.status().into()))
    }

    /// Why the last link failed, in words for people. It is absent once a link has opened since.
    pub fn link_failure(&self) -> Result<Option<String>> {
        self.call(|client| Ok(client.link_failure()))
    }

    pub fn settings(&self) -> Result<Settings> {
        self.call(|client| client.check_open().map(|()| client.settings()))
    }

    /// Lets a copy of the folder take over: receipts wait for `confirm`, and recipients drop a repeated order.
    pub fn set_failover(&self, failover: bool) -> Result<()> {
        self.call(|client| client.set_failover(failover))
    }

    /// What relays pass to their webhook when mail waits. They hear of it with the next connection.
    pub fn set_wake_token(&self, token: Option<String>) -> Result<()> {
        self.call(|client| client.set_wake_token(token.as_deref()))
    }

    /// How long a quiet link waits before it checks that its relay is alive: 1 to 110 s, and 10 s at each start.
    pub fn set_ping_period(&self, period: Duration) -> Result<()> {
        self.call(|client| client.set_ping_period(period))
    }

    /// Erases the keys, the inbox and the outbox for good, and removes the device's files. It tells nobody.
    pub fn wipe(&self) -> Result<()> {
        self.call(device::Client::wipe)
    }
}

/// Wipes a device's folder without opening it, as when its store key is lost or its store is damaged.
#[uniffi::export]
pub fn wipe_folder(home: String) -> Result<()> {
    Ok(device::Client::wipe_folder(home.as_ref())?)
}

fn convert(options: Option<Options>) -> Result<device::Options> {
    let Some(options) = options else { return Ok(device::Options::default()) };
    let store_key = options.store_key.map(<[u8; 32]>::try_from).transpose();
    let proxy = options.proxy.as_deref().map(str::parse).transpose().map_err(device::Error::BadInput)?;
    Ok(device::Options {
        store_key: store_key.map_err(|_| device::Error::BadInput("a store key has 32 bytes"))?,
        routes: options.routes.into_iter().collect(),
        tunnel: device::Tunnel { wss: options.wss, proxy },
        boot_id: options.boot_id,
        ..device::Options::default()
    })
}

fn bundle_id(text: &str) -> device::Result<device::BundleId> {
    text.parse().map_err(|_| device::Error::BadInput("a bundle id has 32 hexadecimal digits"))
}

fn list<T, U: From<T>>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(U::from).collect()
}
