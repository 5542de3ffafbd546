use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::to_device::Kind as Frame;
use postern_wire::{
    BootTime, BundleId, DeviceId, Entropy, Envelope, GrantId, LinkId, Message, Network, Node, PublicKey,
    Service, SigningKey, pb,
};

use crate::book::Book;
use crate::enrol::enrol;
use crate::inbox::{Parcel, open_ahead};
use crate::links::{Input, Links, earliest};
use crate::records::Records;
use crate::{
    Clocks, Config, Delay, Delivery, Error, Event, Mode, Outgoing, Pending, Result, Sent, Status, Store, Wait,
};

const STORE_RETRY: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// For a waiting bundle's expiry, which only a certain lower bound on the time can establish.
const EXPIRY_CHECK_MIN: Duration = Duration::from_millis(100);
const NOTHING_DUE: Duration = Duration::from_secs(3600);

/// A device's protocol logic. It does no I/O but through its [`Store`], and reads no clock.
///
/// Link events are only queued. [`Node::poll`] handles them in one store transaction, and sends frames
/// and shows events only once that has committed. So poll after any link event, after `set_mode`, `send`
/// or `flush`, and at the time that the last poll returned.
pub struct Device {
    book: Book,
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
    traffic_bytes: u64,
    traffic_limit: Option<u64>,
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
        let mut records = Records(store);
        enrol(&mut records, invite, &mut entropy).inspect_err(|_| records.0.roll_back())?;
        Self::open(records.0, config, entropy, clocks)
    }

    /// The device starts offline.
    pub fn open(store: Box<dyn Store>, config: Config, entropy: Entropy, clocks: Clocks) -> Result<Self> {
        Ok(Self {
            book: Book::open(Records(store), config, entropy, clocks)?,
            links: Links::default(),
            inputs: Vec::new(),
            mode: Mode::Offline,
            must_hang_up: false,
            shows_inbox: false,
            reported: None,
            store_failure: None,
            sweep_at: clocks.now,
            scrub_at: clocks.now,
            traffic_bytes: 0,
            traffic_limit: None,
        })
    }

    pub fn id(&self) -> DeviceId {
        self.book.identity.id
    }

    /// Also the key of its TLS connections.
    pub fn signing_key(&self) -> &SigningKey {
        &self.book.signing
    }

    pub fn card(&self) -> Option<&pb::Signed> {
        self.book.cache.card.as_ref().map(|(signed, _)| signed)
    }

    pub fn sender_of(&self, grant: GrantId) -> Option<&str> {
        self.book.sender_of(grant)
    }

    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// Choosing `Collect` again asks for a new verdict. Only one process may collect from a store.
    pub fn set_mode(&mut self, mode: Mode) {
        if self.book.is_revoked() && mode != Mode::Offline {
            self.shows_inbox |= mode == Mode::Collect;
            return self.book.emit(Event::Revoked);
        }
        self.must_hang_up |= mode < self.mode;
        self.mode = mode;
        self.reported = None;
        if mode == Mode::Collect {
            self.show_inbox();
            self.links.ask_again();
        }
    }

    /// The device goes offline once this many more bytes of frames have passed, in either direction.
    pub fn set_budget(&mut self, bytes: Option<u64>) {
        self.traffic_limit = bytes.map(|bytes| self.traffic_bytes.saturating_add(bytes));
    }

    pub fn budget_left(&self) -> u64 {
        self.traffic_limit.map_or(u64::MAX, |limit| limit.saturating_sub(self.traffic_bytes))
    }

    /// Makes the stored inbox part of the events, as collecting does.
    pub fn show_inbox(&mut self) {
        self.shows_inbox = true;
    }

    /// Seals and stores a bundle. It needs no connection.
    pub fn send(&mut self, now: BootTime, outgoing: Outgoing) -> Result<Sent> {
        Ok(self.send_all(now, &[outgoing])?[0])
    }

    /// All or none, in one transaction.
    pub fn send_all(&mut self, now: BootTime, bundles: &[Outgoing]) -> Result<Vec<Sent>> {
        bundles.iter().try_for_each(Outgoing::check)?;
        let queue = |book: &mut Book| bundles.iter().map(|outgoing| book.queue(outgoing)).collect();
        match self.book.transact(now, queue) {
            // The store's log may be what takes the room.
            Err(Error::DiskFull) if self.book.records.0.scrub() => self.book.transact(now, queue),
            result => result,
        }
    }

    /// Outcomes from other processes come last, so that old ones never stand before news.
    pub fn next_event(&mut self) -> Result<Option<Event>> {
        match self.book.next_event(self.shows_inbox)? {
            None => Ok(self.book.next_untold()?.map(Event::Delivery)),
            event => Ok(event),
        }
    }

    /// Bounds the memory of events that nobody reads, by dropping the oldest. The inbox and the outcomes lose nothing.
    pub fn keep_latest_events(&mut self, count: usize) {
        self.book.events.drain(..self.book.events.len().saturating_sub(count));
    }

    /// Erases the inbox up to and including this number.
    pub fn confirm(&mut self, number: u64) -> Result<()> {
        let through = number.min(self.book.inbox_shown);
        self.book.transact(self.book.now, |book| book.confirm(through))
    }

    /// The ends of sent bundles that are not confirmed, oldest first.
    pub fn outcomes(&mut self) -> Result<Vec<Delivery>> {
        self.book.outcomes()
    }

    /// Stops these outcomes from coming again. Any that is no outcome, or has changed since, is passed over.
    pub fn confirm_outcomes(&mut self, seen: &[Delivery]) -> Result<()> {
        self.book.transact(self.book.now, |book| seen.iter().try_for_each(|each| book.confirm_outcome(each)))
    }

    /// A sent bundle as it is dated now. `None` if it is unknown or forgotten.
    pub fn sent(&mut self, id: BundleId) -> Result<Option<Sent>> {
        self.book.sent(id)
    }

    /// If not, what it sends waits undated until a relay has told it.
    pub fn knows_time(&self) -> bool {
        self.book.clock.can_date()
    }

    /// Whether the device knows of a grant to that name that has not ended.
    pub fn can_reach(&self, name: &str) -> bool {
        self.book.live_grant_to(name).is_some()
    }

    /// Whether a recipient has yet to sign for a bundle that was accepted.
    pub fn awaits_receipts(&self) -> bool {
        self.book.edges().any(|edge| edge.sending.settled < edge.sending.accepted)
    }

    /// Erases what lingers of deleted data at once, where `poll` does so every second.
    pub fn scrub(&mut self) {
        self.book.needs_scrub = self.book.needs_scrub && !self.book.records.0.scrub();
    }

    /// A sent bundle's state for each recipient. Empty for a bundle that is unknown or forgotten.
    pub fn deliveries(&mut self, id: BundleId) -> Result<Vec<Delivery>> {
        self.book.deliveries(id)
    }

    /// All that recipients have not signed for yet, oldest first.
    pub fn outbox(&mut self) -> Result<Vec<Pending>> {
        let wait_on = |grant| if self.must_hang_up { Wait::Connection } else { self.links.wait_on(grant) };
        self.book.transact(self.book.now, |book| book.pending(wait_on))
    }

    pub fn status(&self) -> Status {
        let book = &self.book;
        Status {
            id: self.id(),
            name: book
                .cache
                .card
                .as_ref()
                .and_then(|(_, card)| book.names.open(self.id(), &card.sealed_name).ok()),
            revoked: book.is_revoked(),
            relay: self.links.relay().filter(|_| !self.must_hang_up).map(str::to_owned),
            synced: self.links.is_synced() && !self.must_hang_up,
            delay: self.delay_or(self.links.delay()),
            queued: self.has_queued(),
            traffic_bytes: self.traffic_bytes,
        }
    }

    /// Whether any bundle is still `Queued` for any recipient.
    pub fn has_queued(&self) -> bool {
        !self.book.cache.unaccepted.is_empty() || !self.book.unplaced.is_empty()
    }

    pub fn is_revoked(&self) -> bool {
        self.book.is_revoked()
    }

    /// Bytes of frames since the device was opened, in both directions.
    pub fn traffic_bytes(&self) -> u64 {
        self.traffic_bytes
    }

    /// `None` once a longer connection would achieve nothing: the directory is current, all is accepted
    /// that can be at present and, if it collects, the device is caught up.
    pub fn unfinished(&self) -> Option<Delay> {
        let inbox = self.links.delay().filter(|_| self.mode == Mode::Collect);
        let outbox = || self.links.outbox_delay(&self.book);
        // Only the application can end a full disk, so that is the last reason to give.
        self.delay_or(if inbox == Some(Delay::DiskFull) { outbox().or(inbox) } else { inbox.or_else(outbox) })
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

    fn delay_or(&self, delay: Option<Delay>) -> Option<Delay> {
        match self.store_failure {
            Some((Error::DiskFull, _)) => Some(Delay::DiskFull),
            Some(_) => Some(Delay::Store),
            None if self.must_hang_up => Some(Delay::Unreachable),
            None => delay,
        }
    }

    fn work(&mut self, net: &mut dyn Network, now: BootTime) -> Result<Option<BootTime>> {
        let budget_bytes = self.budget_left();
        let Self { book, links, inputs, mode, sweep_at, .. } = self;
        book.transact(now, |book| {
            let parcels = inputs.iter_mut().filter_map(|(_, _, input)| match input {
                Input::Parcel(parcel, _) => Some(parcel),
                _ => None,
            });
            open_ahead(book, parcels);
            for (link, at, input) in std::mem::take(inputs) {
                links.take(book, link, at, input)?;
            }
            book.place_waiting()?;
            if book.clock.can_date() {
                book.unblock_edges()?;
            }
            if *sweep_at <= now && book.clock.is_anchored() {
                *sweep_at = now + SWEEP_INTERVAL;
                book.sweep_outbox()?;
                book.sweep_inbox()?;
            }
            let until_expiry = book.unplaced.next_expiry().map(|at| at - book.clock.passed(now));
            let due = until_expiry.map(|wait| now + wait.max(EXPIRY_CHECK_MIN));
            let due = earliest(due, book.save_chunks(*mode != Mode::Collect || budget_bytes == 0)?);
            if *mode == Mode::Offline || book.is_revoked() || links.invite_refused {
                return Ok(due);
            }
            Ok(earliest(due, links.pump(book, net, *mode == Mode::Collect, budget_bytes)?))
        })
    }

    fn report(&mut self) {
        let delay = self.delay_or(self.links.delay());
        if self.mode != Mode::Collect || self.reported == Some(delay) {
            return;
        }
        if self.store_failure.is_none() && self.links.is_searching() {
            self.reported.take_if(|reported| reported.is_none());
        } else if delay != Some(Delay::Collecting) {
            self.reported = Some(delay);
            self.book.emit(delay.map_or(Event::CaughtUp, Event::Delayed));
        }
    }
}

impl Node for Device {
    fn opened(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId, _: Service, peer: PublicKey) {
        self.inputs.push((link, now, Input::Opened(peer)));
    }

    fn frame(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        let bytes = frame.len();
        self.traffic_bytes += bytes as u64;
        let input = match pb::ToDevice::decode(frame).map(|frame| frame.kind) {
            Ok(Some(Frame::Parcel(parcel))) => match Envelope::parse(parcel.envelope) {
                Ok(envelope) => Input::Parcel(Parcel::new(envelope, parcel.body), bytes),
                Err(_) => Input::Garbage,
            },
            Ok(Some(frame)) => Input::Frame(frame, bytes),
            Ok(None) => Input::Unknown(bytes),
            Err(_) => Input::Garbage,
        };
        self.inputs.push((link, now, input));
    }

    fn closed(&mut self, _: &mut dyn Network, now: BootTime, link: LinkId) {
        self.inputs.push((link, now, Input::Closed));
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        if std::mem::take(&mut self.must_hang_up) {
            self.links.hang_up(net);
        }
        if let Some((_, retry_at)) = self.store_failure.as_ref().filter(|(_, at)| *at > now) {
            return *retry_at;
        }
        let due = match self.work(net, now) {
            Ok(due) => {
                self.store_failure = None;
                self.traffic_bytes += self.links.transmit(net);
                due
            }
            // What the links believe rests on the transaction that failed, so they go with it.
            Err(error) => {
                tracing::warn!(%error, "the device's store failed");
                self.links.hang_up(net);
                self.inputs.clear();
                self.store_failure = Some((error, now + STORE_RETRY));
                Some(now + STORE_RETRY)
            }
        };
        let must_stop = self.book.is_revoked() || self.links.invite_refused || self.budget_left() == 0;
        if must_stop && self.mode != Mode::Offline {
            self.mode = Mode::Offline;
            self.links.hang_up(net);
        }
        self.report();
        if self.book.needs_scrub && self.scrub_at <= now {
            self.scrub();
            self.scrub_at = now + SCRUB_INTERVAL;
        }
        earliest(due, self.book.needs_scrub.then_some(self.scrub_at)).unwrap_or(now + NOTHING_DUE)
    }
}
