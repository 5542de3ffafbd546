mod files;
mod old_phones;
mod revocation;
mod serving;
mod set_aside;

use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{DEVICE_SILENCE_MAX, is_wake_token};
use postern_wire::pb::to_device::Kind as Frame;
use postern_wire::{
    BootTime, BundleId, DeviceId, Entropy, GrantId, LinkId, Message, Network, Node, PublicKey, Service,
    SigningKey, Time, pb,
};
pub use serving::{Errand, Page, Served};

use crate::budget::Budget;
use crate::identity::enrol;
use crate::inbox::{Next, open_ahead};
use crate::links::{Input, Links};
use crate::outbox::{self, Awaiting, Sender};
use crate::parts::Parts;
use crate::records::{self, Records};
use crate::store::BUSY_TIME_MAX;
use crate::timing::earliest;
use crate::utc::InUtc;
use crate::{
    Cancellation, Clocks, Config, Contact, Delay, Delivery, Draft, Error, Event, Expiry, FileInfo, Mode,
    Pending, Recipients, Result, Sent, Settings, Status, Store, Ticket, ToMission, Wait,
};

const STORE_RETRY: Duration = Duration::from_secs(1);
const BUSY_RETRY: Duration = Duration::from_millis(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// For a waiting bundle's expiry, which only a certain lower bound on the time can establish.
const EXPIRY_CHECK_MIN: Duration = Duration::from_millis(100);
/// A ping must come before the relay gives the link up.
const PING_PERIODS: std::ops::RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(110);
const _: () = assert!(PING_PERIODS.end().as_secs() < DEVICE_SILENCE_MAX.as_secs());
const FIRST_ERASING_STEP: u64 = 64;
const NOTHING_DUE: Duration = Duration::from_secs(3600);

/// A device's protocol logic. It does no I/O but through its [`Store`], and reads no clock.
///
/// Link events are only queued. [`Node::poll`] handles them in one store transaction, and sends frames
/// and shows events only once that has committed. So poll after any link event, after `set_mode`, `send`
/// or `flush`, and at the time that the last poll returned.
pub struct Device {
    parts: Parts,
    links: Links,
    inputs: Vec<(LinkId, BootTime, Input)>,
    mode: Mode,
    must_hang_up: bool,
    shows_inbox: bool,
    /// The last of `CaughtUp` and `Delayed` that was emitted.
    reported: Option<Option<Delay>>,
    store_failure: Option<(Error, BootTime)>,
    sweep_at: BootTime,
    scrub_at: BootTime,
    /// Since when another process has kept every poll out of the store.
    busy_since: Option<BootTime>,
    budget: Budget,
    cut_short_by: Option<Delay>,
    /// Mail has found no room since the device last began to collect.
    has_lacked_room: bool,
}

impl Device {
    /// Makes and stores the device's keys. It joins once it is online. The same invite again resumes that.
    pub fn create(
        store: Box<dyn Store>,
        invite: &pb::Invite,
        config: Config,
        mut entropy: Entropy,
        clocks: Clocks,
    ) -> Result<Self> {
        let mut records = Records::new(store);
        enrol(&mut records, invite, &mut entropy).inspect_err(|_| records.0.roll_back())?;
        Self::open(records.0, config, entropy, clocks)
    }

    /// The device starts offline.
    pub fn open(store: Box<dyn Store>, config: Config, entropy: Entropy, clocks: Clocks) -> Result<Self> {
        Ok(Self {
            parts: Parts::open(Records::new(store), config, entropy, clocks)?,
            links: Links::default(),
            inputs: Vec::new(),
            mode: Mode::Offline,
            must_hang_up: false,
            shows_inbox: false,
            reported: None,
            store_failure: None,
            sweep_at: clocks.now,
            scrub_at: clocks.now,
            busy_since: None,
            budget: Budget::default(),
            cut_short_by: None,
            has_lacked_room: false,
        })
    }

    pub fn id(&self) -> DeviceId {
        self.parts.tx.me.id
    }

    /// Also the key of its TLS connections.
    pub fn signing_key(&self) -> &SigningKey {
        &self.parts.tx.me.signing
    }

    pub fn card(&self) -> Option<&pb::Signed> {
        self.parts.directory.signed_card()
    }

    /// How it would begin a Noise link, if it has a pass. For tools that speak the protocol themselves.
    pub fn call(&mut self) -> Option<postern_wire::Approach> {
        crate::links::call(&mut self.parts.tx)
    }

    pub fn sender_of(&self, grant: GrantId) -> Option<&str> {
        self.parts.directory.sender_of(grant)
    }

    /// For the notice of a revoked edge: whether its sender is revoked too. An edge's end is told only once.
    pub fn is_sender_revoked(&self, from: &str, spot: [u8; 16]) -> bool {
        let mut edges = self.parts.directory.edges_of_former_phones(from);
        edges.any(|grant| crate::inbox::spot_of(grant, Default::default()) == spot)
    }

    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// Choosing `Collect` again asks for a new verdict. Only one process may collect from a store.
    pub fn set_mode(&mut self, mode: Mode) {
        if self.parts.directory.is_revoked() && mode != Mode::Offline {
            self.shows_inbox |= mode == Mode::Collect;
            return self.parts.tx.emit(Event::Revoked);
        }
        self.must_hang_up |= mode < self.mode;
        self.mode = mode;
        self.reported = None;
        if mode == Mode::Collect {
            // What has been confirmed since takes room until it is scrubbed.
            if std::mem::take(&mut self.has_lacked_room) {
                self.scrub_at = BootTime::default();
            }
            self.show_inbox();
            self.links.ask_again();
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.parts.tx.settings
    }

    /// See [`Settings::failover`].
    pub fn set_failover(&mut self, failover: bool) -> Result<()> {
        self.change_settings(|settings| settings.failover = failover)
    }

    /// Relays hear of it with the next connection. `None` takes it back.
    pub fn set_wake_token(&mut self, token: Option<&str>) -> Result<()> {
        if token.is_some_and(|token| !is_wake_token(token)) {
            return Err(Error::BadInput(
                "a wake token has 1 to 1,536 of the characters A-Z, a-z, 0-9, - and _",
            ));
        }
        self.change_settings(|settings| settings.wake_token = Some(token.unwrap_or_default().into()))
    }

    fn change_settings(&mut self, change: impl FnOnce(&mut Settings)) -> Result<()> {
        self.parts.transact(self.parts.tx.now, |Parts { tx, owes_spare_keys, .. }| {
            *owes_spare_keys = true;
            change(&mut tx.settings);
            tx.records.put(&records::settings(), &tx.settings)
        })
    }

    /// Changes [`Config::idle_ping`].
    pub fn set_ping_period(&mut self, period: Duration) -> Result<()> {
        if !PING_PERIODS.contains(&period) {
            return Err(Error::BadInput("the ping period must be from 1 to 110 seconds"));
        }
        self.parts.tx.config.idle_ping = period;
        Ok(())
    }

    /// Erases the keys and all else from the store, and closes it. The device can do nothing afterwards.
    pub fn wipe(&mut self) -> Result<()> {
        let erased = self.parts.wipe();
        self.set_mode(Mode::Offline);
        erased
    }

    pub fn is_wiped(&self) -> bool {
        self.parts.is_wiped()
    }

    /// How many bundles and notices in the inbox are not confirmed.
    pub fn unconfirmed(&mut self) -> Result<u64> {
        self.parts.transact(self.parts.tx.now, |parts| crate::inbox::unconfirmed(&mut parts.tx))
    }

    /// The device starts nothing more once this many bytes have passed, in either direction. It then waits for the
    /// answers that it is owed, and goes offline unless it has [finished](Self::unfinished).
    pub fn set_budget(&mut self, bytes: Option<u64>) {
        self.budget.set(bytes);
        self.cut_short_by = None;
    }

    pub fn budget_left(&self) -> u64 {
        self.budget.left()
    }

    pub fn spent_bytes(&self) -> u64 {
        self.budget.spent_bytes
    }

    /// What was unfinished, if the budget has ended the connection.
    pub fn cut_short_by(&self) -> Option<Delay> {
        self.cut_short_by
    }

    /// See [`Store::set_patience`].
    pub fn set_patience(&mut self, patience: Duration) {
        self.parts.tx.records.0.set_patience(patience);
    }

    /// After a panic, so that other processes can write again.
    pub fn abandon_transaction(&mut self) {
        self.parts.abandon_transaction();
    }

    /// Takes what other processes have written since the last poll, and returns whether there was any.
    pub fn refresh(&mut self) -> Result<bool> {
        if !self.parts.tx.records.0.has_changed() {
            return Ok(false);
        }
        match self.parts.transact(self.parts.tx.now, |_| Ok(true)) {
            Err(error) if error.is_retryable() => Ok(false),
            result => result,
        }
    }

    /// Makes the stored inbox part of the events, as collecting does.
    pub fn show_inbox(&mut self) {
        self.shows_inbox = true;
    }

    /// Seals and stores a bundle. It needs no connection.
    pub fn send<'a>(&mut self, now: BootTime, draft: impl Into<Draft<'a>>) -> Result<Sent> {
        Ok(self.send_all(now, &[draft.into()])?[0])
    }

    /// Seals and stores an order. Its recipients are fixed once a relay has told who is in the mission now.
    pub fn send_to_mission(&mut self, now: BootTime, order: ToMission) -> Result<Sent> {
        self.send(now, order)
    }

    /// As [`send`](Self::send), for a bundle that expires at a deadline in [authority time](Self::time).
    pub fn send_until(
        &mut self,
        now: BootTime,
        to: &[String],
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        self.send(
            now,
            Draft { idempotency_key, ..Draft::new(Recipients::Names(to), payload, Expiry::At(deadline)) },
        )
    }

    /// The same for an [order](Self::send_to_mission).
    pub fn send_to_mission_until(
        &mut self,
        now: BootTime,
        mission: &str,
        payload: &[u8],
        deadline: Time,
        idempotency_key: Option<&str>,
    ) -> Result<Sent> {
        let order = Draft::new(Recipients::Mission(mission), payload, Expiry::At(deadline));
        self.send(now, Draft { idempotency_key, ..order })
    }

    /// Those of the bundle that has the key, if one has. A send with it is then a repeat or is refused, and its files need
    /// only be [described](crate::Attachment::described).
    pub fn files_under_key(&mut self, idempotency_key: &str) -> Result<Option<Vec<(BundleId, FileInfo)>>> {
        let key = records::idempotency().id(&self.parts.tx.me.blind(idempotency_key).0);
        self.change(|parts| {
            let Some(bundle) = parts.tx.records.find(&key)? else { return Ok(None) };
            let files = parts.tx.records.all(&records::sent_files().id(&bundle.0))?;
            Ok(Some(files.into_iter().map(|file| (file.listed.id, file.listed.info)).collect()))
        })
    }

    /// Has a relay tell who is in the missions, unless one has since then. A relay that cannot is not asked again.
    pub fn ask_for_members(&mut self, since: BootTime) {
        self.links.ask_for_directory(since);
    }

    /// Whether a relay has sent all that it had at some moment after this one. If its lease was stale, a ticket stays open
    /// for those whom it has missed.
    pub fn knows_members(&self, since: BootTime) -> bool {
        self.links.is_synced()
            && !self.must_hang_up
            && !self.parts.directory.lags()
            && self.links.has_lease_since(since)
    }

    /// Fixes a bundle's id, time and recipients, and queues nothing. It needs [failover](Settings::failover) on, and
    /// [the time](Self::knows_time). A mission's members are those on record, so first wait until it
    /// [knows them](Self::knows_members).
    pub fn prepare(
        &mut self,
        now: BootTime,
        to: Recipients,
        payload: &[u8],
        deadline: Time,
    ) -> Result<Ticket> {
        self.parts.transact(now, |parts| outbox::prepare(&mut parts.sender(), to, payload, deadline))
    }

    /// Queues the ticket's bundle, unless this store has. It reaches each recipient once, whichever copies send it.
    pub fn send_prepared(&mut self, now: BootTime, ticket: &Ticket, payload: &[u8]) -> Result<Sent> {
        self.queue(now, |s| outbox::queue_prepared(s, ticket, payload))
    }

    /// Whom it may reach, as of its last connection.
    pub fn contacts(&mut self) -> Result<Vec<Contact>> {
        let contacts = |parts: &mut Parts| outbox::contacts(&mut parts.sender());
        self.parts.transact(self.parts.tx.now, contacts).map(|all| self.in_utc(all))
    }

    /// Its own missions that it may send orders to, as of its last connection, each with whom an order would reach.
    pub fn missions(&mut self) -> Result<Vec<(String, Vec<String>)>> {
        self.parts.transact(self.parts.tx.now, |parts| outbox::missions(&mut parts.sender()))
    }

    /// The missions in which this name may give it orders, as of its last connection. There are none without
    /// [`keeps_senders_missions`](Config::keeps_senders_missions).
    pub fn missions_from(&mut self, sender: &str) -> Result<Vec<String>> {
        self.parts.directory.missions_from(&mut self.parts.tx, sender).map(Vec::from_iter)
    }

    /// Its own missions in which anyone can give it orders, as of its last connection, each with those who can. There are
    /// none without [`keeps_senders_missions`](Config::keeps_senders_missions).
    pub fn order_givers(&mut self) -> Result<Vec<(String, Vec<String>)>> {
        self.parts.directory.order_givers(&mut self.parts.tx)
    }

    /// It changes whenever contacts or missions may have. `None` while some of that news has yet to come.
    pub fn directory_edition(&self) -> Option<u64> {
        (!self.parts.directory.lags()).then(|| self.parts.directory.through())
    }

    /// Has the next connection bring every grant again. Releases before 0.6.0 did not keep which of a grant's missions
    /// are the device's own, so until then [`missions`](Self::missions) lists them all.
    pub fn fetch_grants_again(&mut self) -> Result<()> {
        self.change(|parts| {
            parts.directory.start_over();
            Ok(())
        })
    }

    /// The senders whose mail relays keep back at present. Empty without a connection.
    pub fn held_senders(&self) -> Vec<&str> {
        self.links.held_edges().into_iter().filter_map(|grant| self.sender_of(grant)).collect()
    }

    /// The senders whose mail waits until they have accounted for an earlier bundle. Empty without a connection.
    pub fn awaited_senders(&self) -> Vec<&str> {
        self.links.edges_held_by_senders().filter_map(|grant| self.sender_of(grant)).collect()
    }

    /// The newest version of the formats that a contact's card says it reads, as of the last connection.
    #[doc(hidden)]
    pub fn version_read_by(&mut self, name: &str) -> Result<Option<u32>> {
        self.parts.transact(self.parts.tx.now, |Parts { directory, .. }| {
            let live = directory.grants_to(name).iter().find(|grant| !directory.has_ended(**grant));
            Ok(live.map(|grant| directory.version_read_on(*grant)))
        })
    }

    /// All or none, in one transaction.
    pub fn send_all<'a>(
        &mut self,
        now: BootTime,
        drafts: &[impl Into<Draft<'a>> + Copy],
    ) -> Result<Vec<Sent>> {
        self.queue(now, |s| drafts.iter().map(|&draft| outbox::queue(s, draft.into())).collect())
    }

    fn queue<T: InUtc>(&mut self, now: BootTime, queue: impl Fn(&mut Sender) -> Result<T>) -> Result<T> {
        self.with_room(now, |parts| queue(&mut parts.sender())).map(|sent| self.in_utc(sent))
    }

    fn in_utc<T: InUtc>(&self, value: T) -> T {
        value.in_utc(self.parts.tx.clock.utc_offset())
    }

    /// Stores a request to take a bundle back from the recipients in `to`, or from all if that is empty.
    pub fn cancel(&mut self, id: BundleId, to: &[String]) -> Result<()> {
        self.parts.transact(self.parts.tx.now, |parts| outbox::cancel(&mut parts.sender(), id, to))
    }

    /// What became of such a request.
    pub fn cancellations(&mut self, id: BundleId, to: &[String]) -> Result<Vec<Cancellation>> {
        self.parts.transact(self.parts.tx.now, |parts| outbox::cancellations(&mut parts.sender(), id, to))
    }

    /// Outcomes from other processes come last, so that old ones never stand before news.
    pub fn next_event(&mut self) -> Result<Option<Event>> {
        Ok(self.next_numbered_event()?.map(|(_, event)| event))
    }

    /// As [`next_event`](Self::next_event), with the number that confirms it if it is an item of the inbox.
    pub fn next_numbered_event(&mut self) -> Result<Option<(Option<u64>, Event)>> {
        if self.has_item()?
            && let Some((number, item)) = self.parts.inbox.show_item()
        {
            return Ok(Some((Some(number), self.in_utc(item))));
        }
        let event = match self.parts.tx.events.pop() {
            None => self
                .parts
                .read(|Parts { tx, outbox, .. }| outbox.outcomes.next_unshown(tx))?
                .map(Event::Delivery),
            event => event,
        };
        let event = if event.is_some() { event } else { self.next_end_of_file()? };
        Ok(event.map(|event| (None, event)))
    }

    /// Whether [`next_event`](Self::next_event) has one. It shows none.
    pub fn has_event(&mut self) -> Result<bool> {
        let has_item = self.has_item()?;
        let has_outcome = |Parts { tx, outbox, .. }: &mut Parts| outbox.outcomes.has_unshown(tx);
        Ok(has_item
            || self.parts.tx.events.count() > 0
            || self.parts.read(has_outcome)?
            || self.has_end_of_file()?)
    }

    /// All that is not confirmed comes again, as after a start. So does a revocation.
    pub fn rewind_inbox(&mut self) {
        let Parts { tx, directory, inbox, outbox, .. } = &mut self.parts;
        inbox.rewind();
        inbox.files.rewind();
        tx.events.withdraw_outcomes();
        outbox.outcomes.rewind();
        outbox.files.rewind();
        if directory.is_revoked() {
            tx.events.withdraw(&Event::Revoked);
            tx.emit(Event::Revoked);
        }
    }

    fn has_item(&mut self) -> Result<bool> {
        if !self.shows_inbox {
            return Ok(false);
        }
        let lost = match self.parts.read(|Parts { tx, inbox, .. }| inbox.look_ahead(tx))? {
            Next::Nothing => return Ok(false),
            Next::Item => return Ok(true),
            Next::Lost(number) => number,
        };
        self.fetch_again(lost).map(|()| false)
    }

    fn fetch_again(&mut self, lost: u64) -> Result<()> {
        self.parts.transact(self.parts.tx.now, |Parts { tx, inbox, .. }| inbox.note_lost(tx, lost))?;
        self.parts.tx.events.withdraw(&Event::CaughtUp);
        self.parts.tx.emit(Event::Delayed(Delay::Store));
        (self.must_hang_up, self.reported) = (true, None);
        Ok(())
    }

    /// Whether reading events has left something for a poll to do.
    pub fn wants_poll(&self) -> bool {
        self.must_hang_up || self.parts.has_started_over
    }

    /// Bounds the memory of events that nobody reads, by dropping the oldest. The inbox and the outcomes lose nothing.
    pub fn keep_latest_events(&mut self, count: usize) {
        let Parts { tx, outbox, .. } = &mut self.parts;
        tx.events.keep_latest(count).into_iter().for_each(|number| outbox.outcomes.show_later(number));
    }

    /// Stores how far [`next_event`](Self::next_event) has shown the inbox, so that a later process can confirm that far.
    pub fn save_shown(&mut self) -> Result<()> {
        let shown = self.parts.inbox.unsaved_shown();
        if shown.is_none() && !self.parts.inbox.consumers.has_unsaved_shown() {
            return Ok(());
        }
        let saved = self.change(|Parts { tx, inbox, .. }| {
            if inbox.consumers.has_unsaved_shown() {
                inbox.consumers.save(tx)?;
            }
            shown.map_or(Ok(()), |shown| crate::inbox::save_shown(tx, shown))
        });
        let Some(shown) = shown else { return saved };
        match saved {
            // There may be no room to mend a lost page, and yet enough for this.
            Err(Error::DiskFull) => self.parts.tx.records.0.raise_mark(shown)?,
            saved => saved?,
        }
        self.parts.inbox.note_saved(shown);
        Ok(())
    }

    /// Erases the inbox up to and including this number. One that this store has not shown is refused.
    pub fn confirm(&mut self, number: u64) -> Result<()> {
        self.confirm_in_steps(number, |Parts { tx, inbox, .. }, through| {
            inbox.check_shown(tx, None, through)?;
            inbox.confirm(tx, None, through)
        })
    }

    /// One step does, unless the disk is full.
    fn confirm_in_steps(
        &mut self,
        number: u64,
        confirm: impl Fn(&mut Parts, u64) -> Result<()>,
    ) -> Result<()> {
        match self.change(|parts| confirm(parts, number)) {
            Err(Error::DiskFull) => {}
            result => return result,
        }
        // Erasing takes room in the store's log, so a full disk is made room on in steps.
        let unconfirmed = self.unconfirmed()?;
        let (mut done, mut step) = (self.parts.tx.counters.inbox - unconfirmed, FIRST_ERASING_STEP);
        self.parts.tx.records.0.scrub();
        while done < number {
            let through = number.min(done + step);
            match self.change(|parts| confirm(parts, through)) {
                Ok(()) => (done, step) = (through, step + step.div_ceil(4)),
                Err(Error::DiskFull) if step > 1 => step /= 2,
                Err(error) => return Err(error),
            }
            self.parts.tx.records.0.scrub();
        }
        Ok(())
    }

    /// The ends of sent bundles that are not confirmed, oldest first.
    pub fn outcomes(&mut self) -> Result<Vec<Delivery>> {
        self.parts.read(|Parts { tx, outbox, .. }| outbox.outcomes.all(tx))
    }

    /// Moves these outcomes to the end of the inbox, where they have numbers and are confirmed as bundles are.
    /// Any that is no outcome, or has changed since, is passed over.
    pub fn number_outcomes(&mut self, seen: &[Delivery]) -> Result<()> {
        self.parts.transact(self.parts.tx.now, |Parts { tx, outbox, .. }| {
            for outcome in seen {
                if outbox.outcomes.confirm(tx, outcome)? {
                    crate::inbox::add_outcome(tx, outcome.clone())?;
                }
            }
            Ok(())
        })
    }

    /// Stops these outcomes from coming again. Any that is no outcome, or has changed since, is passed over.
    pub fn confirm_outcomes(&mut self, seen: &[Delivery]) -> Result<()> {
        self.parts.transact(self.parts.tx.now, |Parts { tx, outbox, inbox, .. }| {
            for outcome in seen {
                if !outbox.outcomes.confirm(tx, outcome)? {
                    inbox.confirm_outcome(tx, outcome)?;
                }
            }
            Ok(())
        })
    }

    /// A sent bundle as it is dated now. `None` if it is unknown or forgotten.
    pub fn sent(&mut self, id: BundleId) -> Result<Option<Sent>> {
        self.parts.read(|parts| outbox::sent(&mut parts.tx, id)).map(|sent| self.in_utc(sent))
    }

    /// If not, what it sends waits undated until a relay has told it.
    pub fn knows_time(&self) -> bool {
        self.parts.tx.clock.can_date()
    }

    /// Whether the expiry that `send` answers is the one that is signed. After slow answers it is a guess, like one from a
    /// device that does not [know the time](Self::knows_time).
    pub fn dates_at_once(&self) -> bool {
        self.knows_time() && !self.parts.tx.clock.may_lag()
    }

    /// Whether [the time](Self::time) rests on a slow answer, so that another may show it to be seconds later.
    pub fn time_may_lag(&self) -> bool {
        self.parts.tx.clock.may_yet_improve()
    }

    /// UTC by the authority's clock, if the device [knows it](Self::knows_time).
    pub fn time(&self, now: BootTime) -> Option<Time> {
        self.knows_time().then(|| self.in_utc(self.parts.tx.clock.counted(now)))
    }

    /// Whether the device knows of a grant to that name that has not ended.
    pub fn can_reach(&self, name: &str) -> bool {
        self.parts.outbox.edges.live_grant_to(&self.parts.directory, name).is_some()
    }

    /// Asks for every receipt that relays have for this device. It is [unfinished](Self::unfinished) until they have come.
    pub fn fetch_outcomes(&mut self) {
        self.parts.outbox.readings.fetch();
    }

    /// Whether a recipient has yet to sign for a bundle that was accepted.
    pub fn awaits_receipts(&self) -> bool {
        self.parts.outbox.awaits_receipts(&self.parts.directory)
    }

    /// Whether relays have yet to say what became of bundles that can go no more.
    pub fn awaits_custodians(&self) -> bool {
        (self.parts.outbox.awaits_custodians() || self.links.awaits_answers(&self.parts))
            && !self.parts.directory.is_revoked()
    }

    /// Erases what lingers of deleted data at once, where `poll` does so every second.
    pub fn scrub(&mut self) {
        self.parts.tx.needs_scrub = self.parts.tx.needs_scrub && !self.parts.tx.records.0.scrub();
    }

    /// Returns when the next is due. Writes alone call for one too, but not in the midst of a short exchange.
    fn scrub_if_due(&mut self, now: BootTime) -> Option<BootTime> {
        if self.parts.tx.needs_scrub && self.scrub_at <= now {
            self.scrub();
            self.scrub_at = now + SCRUB_INTERVAL;
        }
        self.parts.tx.needs_scrub.then_some(self.scrub_at)
    }

    /// A sent bundle's state for each recipient. Empty for a bundle that is unknown or forgotten.
    pub fn deliveries(&mut self, id: BundleId) -> Result<Vec<Delivery>> {
        self.parts.read(|parts| outbox::deliveries(&mut parts.tx, id))
    }

    pub fn is_over(&mut self, wait: &mut Awaiting) -> Result<bool> {
        wait.is_over(&mut self.parts.tx)
    }

    /// All that recipients have not signed for yet, oldest first.
    pub fn outbox(&mut self) -> Result<Vec<Pending>> {
        let wait_on = |grant| if self.must_hang_up { Wait::Connection } else { self.links.wait_on(grant) };
        let pending =
            self.parts.transact(self.parts.tx.now, |parts| outbox::pending(&mut parts.sender(), wait_on));
        pending.map(|all| self.in_utc(all))
    }

    pub fn status(&self) -> Status {
        let Parts { tx, directory, .. } = &self.parts;
        Status {
            id: self.id(),
            name: directory.card().and_then(|card| tx.me.names.open(self.id(), &card.sealed_name).ok()),
            revoked: directory.is_revoked(),
            relay: self.links.relay().filter(|_| !self.must_hang_up).map(str::to_owned),
            synced: self.links.is_synced() && !self.must_hang_up,
            delay: self.delay_or(self.inbox_delay()),
            queued: self.has_queued() || self.parts.outbox.files.has_queued(),
            refusal: self.links.refusal(),
            traffic_bytes: self.traffic_bytes(),
        }
    }

    /// Those that are open or being dialled, with their addresses.
    pub fn links(&self) -> impl Iterator<Item = (LinkId, &str)> {
        self.links.addresses()
    }

    /// Whether a custodian has welcomed one of them.
    pub fn is_served(&self) -> bool {
        self.links.relay().is_some()
    }

    /// Whether the relay there has turned out to be another network's, or revoked.
    pub fn is_foreign(&self, address: &str) -> bool {
        self.links.foreign.contains(address)
    }

    /// Whether any bundle is still `Queued` for any recipient.
    pub fn has_queued(&self) -> bool {
        self.parts.tx.counters.queued > 0
    }

    pub fn is_revoked(&self) -> bool {
        self.parts.directory.is_revoked()
    }

    /// Bytes of frames since the device was opened, in both directions.
    pub fn traffic_bytes(&self) -> u64 {
        self.budget.traffic_bytes
    }

    /// `None` once a longer connection would achieve nothing: the directory is current, all is accepted
    /// that can be at present, the receipts that were asked for have come and, if it collects, the device is caught up
    /// and has what its relay has of files.
    pub fn unfinished(&self) -> Option<Delay> {
        self.unfinished_as(self.mode)
    }

    /// For a caller that has asked for this mode, which may be less than the device's.
    pub fn unfinished_as(&self, mode: Mode) -> Option<Delay> {
        if self.busy_since.is_some() {
            return Some(Delay::Store);
        }
        let inbox = self.inbox_delay().filter(|_| mode == Mode::Collect);
        let files =
            || (mode == Mode::Collect && self.links.is_fetching(&self.parts)).then_some(Delay::Collecting);
        let outbox = || self.links.outbox_delay(&self.parts).or_else(files);
        // Only the application can end a full disk, so that is the last reason to give.
        self.delay_or(if inbox == Some(Delay::DiskFull) { outbox().or(inbox) } else { inbox.or_else(outbox) })
    }

    /// Whether frames wait behind a long directory, of which each poll verifies a part.
    pub fn has_backlog(&self) -> bool {
        self.links.has_backlog()
    }

    /// Why the last poll could not use the store.
    pub fn store_failure(&self) -> Option<&Error> {
        self.store_failure.as_ref().map(|(error, _)| error)
    }

    /// Asks the relay to confirm that it has the receipts sent so far. Going offline sooner loses
    /// nothing, but those bundles travel again.
    pub fn flush(&mut self) {
        self.links.flush();
    }

    pub fn is_flushed(&self) -> bool {
        self.links.is_flushed()
    }

    fn inbox_delay(&self) -> Option<Delay> {
        self.links.delay().or_else(|| self.parts.inbox.holds_items_up(&self.parts.tx).then_some(Delay::Store))
    }

    fn delay_or(&self, delay: Option<Delay>) -> Option<Delay> {
        match self.store_failure {
            Some((Error::DiskFull, _)) => Some(Delay::DiskFull),
            Some(_) => Some(Delay::Store),
            None if self.must_hang_up => Some(Delay::Unreachable),
            None => delay,
        }
    }

    fn work(&mut self, net: &mut dyn Network, now: BootTime) -> Result<Option<BootTime>> {
        let Self { parts, links, inputs, mode, sweep_at, budget, must_hang_up, .. } = self;
        parts.transact(now, |parts| {
            if parts.has_started_over {
                return Err(Error::mending());
            }
            let parcels = inputs.iter_mut().filter_map(|(_, _, input)| match input {
                Input::Parcels(parcels, _) => Some(parcels),
                _ => None,
            });
            open_ahead(&parts.tx, &parts.directory, parcels.flatten());
            let receipts = inputs.iter().filter_map(|(_, _, input)| match input {
                Input::Frame(Frame::Receipts(it), _) => Some(&it.receipts),
                _ => None,
            });
            outbox::check_receipts_ahead(&mut parts.sender(), receipts.flatten());
            for (link, at, input) in std::mem::take(inputs) {
                links.take(parts, link, at, input)?;
            }
            // What a budget has left is known only once the receipts for what has come are paid.
            links.take_backlog(parts, budget.is_limited())?;
            links.greeting().into_iter().for_each(|greeting| budget.note_greeted(greeting));
            let Parts { tx, directory, outbox, inbox, .. } = parts;
            if inbox.has_lost() && directory.is_revoked() {
                inbox.stop_waiting(tx, directory, &[])?;
            } else if inbox.has_lost() && links.has_heard_all() {
                *must_hang_up |= inbox.stop_waiting(tx, directory, &links.held_edges())?;
            }
            outbox::place_waiting(&mut outbox.with(tx, directory))?;
            outbox::take_step(&mut outbox.with(tx, directory))?;
            if tx.clock.can_date() {
                outbox.edges.unblock(tx, directory)?;
            }
            if *sweep_at <= now && tx.clock.is_anchored() {
                *sweep_at = now + SWEEP_INTERVAL;
                outbox::sweep(&mut outbox.with(tx, directory))?;
                inbox.sweep(tx, directory)?;
            }
            outbox::files::follow_time(&mut outbox.with(tx, directory))?;
            inbox.end_dead_files(tx, directory)?;
            let expiry = outbox.next_expiry().into_iter().chain(inbox.files.next_expiry()).min();
            let until_expiry = expiry.map(|at| at - tx.clock.passed(now));
            let due = until_expiry.map(|wait| now + wait.max(EXPIRY_CHECK_MIN));
            let due = earliest(due, inbox.save_chunks(tx, *mode != Mode::Collect || budget.is_limited())?);
            if *mode == Mode::Offline
                || directory.is_revoked()
                || links.invite_refused
                || budget.is_spent() && links.relay().is_none()
            {
                return Ok(due);
            }
            Ok(earliest(due, links.pump(parts, net, *mode == Mode::Collect, budget)?))
        })
    }

    fn report(&mut self) {
        let delay = self.delay_or(self.inbox_delay());
        if self.mode != Mode::Collect || self.reported == Some(delay) {
            return;
        }
        if self.store_failure.is_none() && self.links.is_searching() {
            self.reported.take_if(|reported| reported.is_none());
        } else if delay != Some(Delay::Collecting) {
            self.reported = Some(delay);
            self.parts.tx.emit(delay.map_or(Event::CaughtUp, Event::Delayed));
        }
    }
}

impl Node for Device {
    fn connected(&mut self, now: BootTime, link: LinkId) {
        self.inputs.push((link, now, Input::Connected));
    }

    fn opened(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId, _: Service, peer: PublicKey) {
        self.inputs.push((link, now, Input::Opened(peer)));
    }

    fn frame(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        let bytes = frame.len();
        let input = match pb::ToDevice::decode(frame).map(|frame| frame.kind) {
            Ok(Some(frame @ (Frame::Parcel(_) | Frame::Packed(_)))) => self
                .links
                .unpack(link, &frame)
                .map_or(Input::Garbage, |parcels| Input::Parcels(parcels, bytes)),
            Ok(Some(frame)) => Input::Frame(frame, bytes),
            Ok(None) => Input::Unknown(bytes),
            Err(_) => Input::Garbage,
        };
        self.budget.count(bytes);
        self.inputs.push((link, now, input));
    }

    fn closed(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId) {
        self.inputs.push((link, now, Input::Closed));
    }

    fn garbled(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId) {
        self.inputs.push((link, now, Input::Garbage));
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        if std::mem::take(&mut self.parts.has_started_over) {
            self.links.hang_up(&mut self.parts, net);
            self.inputs.clear();
            (self.store_failure, self.reported) = (None, None);
        }
        if std::mem::take(&mut self.must_hang_up) {
            // What cannot be stored comes again.
            if self.links.is_gathering()
                && self.parts.transact(now, |parts| self.links.take_gathered(parts)).is_err()
            {
                self.parts.inbox.drop_unsaved_chunks();
            }
            self.links.hang_up(&mut self.parts, net);
        }
        if let Some((_, retry_at)) = self.store_failure.as_ref().filter(|(_, at)| *at > now) {
            return *retry_at;
        }
        let due = match self.work(net, now) {
            Ok(due) => {
                (self.store_failure, self.busy_since) = (None, None);
                self.links.transmit(net, &mut self.budget);
                due
            }
            // Nothing has been taken, and the links can wait.
            Err(Error::Busy) if now - *self.busy_since.get_or_insert(now) < BUSY_TIME_MAX => {
                return now + BUSY_RETRY;
            }
            Err(_) if self.parts.has_started_over => return now + BUSY_RETRY,
            // What the links believe rests on the transaction that failed, so they go with it.
            Err(error) => {
                tracing::warn!(%error, "the device's store failed");
                self.links.hang_up(&mut self.parts, net);
                self.parts.inbox.drop_unsaved_chunks();
                self.inputs.clear();
                self.store_failure = Some((error, now + STORE_RETRY));
                Some(now + STORE_RETRY)
            }
        };
        if self.links.delay() == Some(Delay::DiskFull) && !self.has_lacked_room {
            self.has_lacked_room = !self.give_up_confirmed_unsent();
        }
        let is_spent =
            self.mode != Mode::Offline && self.budget.is_limited() && self.links.has_spent(&self.budget, now);
        let cut_short_by = is_spent.then(|| self.unfinished()).flatten();
        let must_stop =
            self.parts.directory.is_revoked() || self.links.invite_refused || cut_short_by.is_some();
        if must_stop && self.mode != Mode::Offline {
            self.cut_short_by =
                cut_short_by.map(|delay| if self.links.lacks_room() { Delay::DiskFull } else { delay });
            // The next link measures the room, of which the log is to take none.
            (self.mode, self.scrub_at) = (Mode::Offline, now);
            self.links.hang_up(&mut self.parts, net);
        }
        self.report();
        self.parts.inbox.consumers.follow_time(&self.parts.tx, now);
        let due = earliest(
            due,
            outbox::next_step_at(&mut self.parts.sender()).filter(|_| self.store_failure.is_none()),
        );
        let due = earliest(due, self.must_hang_up.then_some(now + BUSY_RETRY));
        earliest(due, self.scrub_if_due(now)).unwrap_or(now + NOTHING_DUE)
    }
}
