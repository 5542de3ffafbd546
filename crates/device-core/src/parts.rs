//! Runs the directory, the outbox and the inbox in one transaction, and passes the first one's news to the others.
//!
//! The store is the truth. Whatever a part keeps in memory is read again when another process has written, or
//! a transaction has failed, so that several processes can share one device.

use std::collections::BTreeSet;

use postern_wire::{BootTime, Entropy, GrantId, pb};

use crate::change_log::{ChangeLog, Rows};
use crate::clock::Clock;
use crate::directory::Directory;
use crate::identity::Me;
use crate::inbox::{Inbox, StoredFiles};
use crate::outbox::{self, Outbox, Sender};
use crate::records::{self, Anchor, Changes, Counters, Records};
use crate::released::migrate;
use crate::rescue::{self, keys::Spare};
use crate::transaction::{Events, Transaction};
use crate::{Clocks, Config, Error, Event, MemoryStore, Result, Settings};

pub(crate) struct Parts {
    pub tx: Transaction,
    pub directory: Directory,
    pub outbox: Outbox,
    pub inbox: Inbox,
    change_log: ChangeLog,
    saved_counters: Counters,
    stale: bool,
    is_wiped: bool,
    /// The application knows that the device is revoked, or has an event to say so.
    has_told_revoked: bool,
    /// It stays if the transaction fails.
    pub has_heard_revocation: bool,
    /// How many the store had had when it was last read.
    rescues: Option<u64>,
    /// The store has started over under this process, and its links rest on what is gone.
    pub has_started_over: bool,
    /// The next commit is to renew the spare keys.
    pub owes_spare_keys: bool,
}

impl Parts {
    pub(crate) fn open(
        mut records: Records,
        config: Config,
        mut entropy: Entropy,
        clocks: Clocks,
    ) -> Result<Self> {
        let identity = match records.find(&records::identity()) {
            Ok(None) => Spare::read(&mut records)?.ok_or(Error::NotJoined)?.identity,
            Err(damage @ Error::Damaged(_)) => Spare::read(&mut records)?.ok_or(damage)?.identity,
            identity => identity?.ok_or(Error::NotJoined)?,
        };
        let anchor = records.find_readable(&records::known())?.and_then(|known| known.anchor);
        let (root, me) = (identity.root, Me::new(identity));
        let mut parts = Self {
            directory: Directory::new(root, &me),
            tx: Transaction {
                records,
                me,
                config,
                settings: Settings::default(),
                clock: Clock::new(clocks, anchor, &mut entropy),
                entropy,
                now: clocks.now,
                counters: Counters::default(),
                sent_before_start: u64::MAX,
                events: Events::default(),
                needs_scrub: true,
                signs_once_confirmed: false,
            },
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            change_log: ChangeLog::default(),
            saved_counters: Counters::default(),
            stale: true,
            is_wiped: false,
            // Going online tells of a revocation from before this start.
            has_told_revoked: true,
            has_heard_revocation: false,
            rescues: None,
            has_started_over: false,
            owes_spare_keys: false,
        };
        // Before the transaction, so that other processes need not wait while a long directory is read.
        parts.load().ok();
        parts.stale = true;
        match migrate(&mut parts) {
            // Its clock is to begin with the anchor that the rescue has kept.
            Err(_) if parts.has_started_over => {
                return Self::open(parts.tx.records, parts.tx.config, parts.tx.entropy, clocks);
            }
            migrated => migrated?,
        }
        parts.renew_spare_keys();
        parts.tx.sent_before_start = parts.tx.counters.sent;
        parts.has_told_revoked = parts.directory.is_revoked();
        Ok(parts)
    }

    pub(crate) fn sender(&mut self) -> Sender<'_> {
        self.outbox.with(&mut self.tx, &self.directory)
    }

    /// Runs `work` on current state. If anything fails, nothing has changed and no event is left.
    pub(crate) fn transact<T>(
        &mut self,
        now: BootTime,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let result = self.transact_unrescued(now, work).map_err(|error| self.rescue_after(error))?;
        if self.owes_spare_keys {
            self.renew_spare_keys();
        }
        Ok(result)
    }

    /// For a call that needs no transaction.
    pub(crate) fn read<T>(&mut self, read: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        match read(self).map_err(|error| self.rescue_after(error)) {
            Err(error) if error == Error::mending() && self.has_started_over => read(self),
            result => result,
        }
    }

    /// Returns what the call that has failed is to say. After a rescue, by any process, it can be made again.
    fn rescue_after(&mut self, error: Error) -> Error {
        if !matches!(error, Error::Damaged(_)) {
            return error;
        }
        let (had_started_over, rescued) =
            (std::mem::take(&mut self.has_started_over), rescue::run(&mut self.tx));
        // A process that has never read the store whole cannot compare.
        self.has_started_over = self.rescues.is_none() && rescued == Ok(true);
        self.load().ok();
        self.stale = true;
        let is_rescued = self.has_started_over;
        self.has_started_over |= had_started_over;
        if is_rescued { Error::mending() } else { rescued.err().filter(Error::is_retryable).unwrap_or(error) }
    }

    /// If the disk has no room for them, the next start tries again.
    fn renew_spare_keys(&mut self) {
        self.owes_spare_keys = false;
        if let Err(error) = Spare::renew(&mut self.tx.records) {
            tracing::warn!(%error, "the device's spare keys were not written");
        }
    }

    fn transact_unrescued<T>(
        &mut self,
        now: BootTime,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.is_wiped {
            return Err(Error::NotJoined);
        }
        self.tx.now = self.tx.now.max(now);
        let has_changed = self.tx.records.0.begin();
        if has_changed == Err(Error::Busy) {
            return Err(Error::Busy);
        }
        let (events, counters) = (self.tx.events.count(), self.tx.counters);
        let (mut outcomes, mut logged) = (self.outbox.outcomes.count(), self.change_log.count());
        let attempt = || {
            self.stale |= has_changed?;
            if self.stale {
                self.load()?;
                (outcomes, logged) = (self.outbox.outcomes.count(), self.change_log.count());
            }
            let result = work(self)?;
            self.save()?;
            self.tx.records.0.commit()?;
            self.outbox.end_transaction(true);
            Ok(result)
        };
        let result = attempt().inspect_err(|_| {
            self.tx.records.0.roll_back();
            self.tx.events.keep_earliest(events);
            (self.tx.counters, self.tx.needs_scrub) = (counters, true);
            self.outbox.outcomes.roll_back(outcomes);
            self.outbox.end_transaction(false);
            self.inbox.forget_read_ahead();
            if !self.take_changes().is_empty() || self.change_log.count() != logged {
                self.change_log.lose_track();
            }
            // Nobody may act on what was rolled back, such as a revocation that was never shown.
            self.load().ok();
            self.stale = true;
        });
        // Whichever process has heard it.
        if self.directory.is_revoked() && !std::mem::replace(&mut self.has_told_revoked, true) {
            self.tx.emit(Event::Revoked);
        }
        result
    }

    pub(crate) fn abandon_transaction(&mut self) {
        self.tx.records.0.roll_back();
        self.change_log.lose_track();
        self.stale = true;
    }

    /// Erases every record, and lets go of the store even if that fails.
    pub(crate) fn wipe(&mut self) -> Result<()> {
        if self.is_wiped {
            return Err(Error::NotJoined);
        }
        let records = &mut self.tx.records;
        let erased = records
            .0
            .keep_spare_keys(None)
            .and_then(|()| records.0.begin())
            .and_then(|_| records.delete_all())
            .and_then(|()| records.0.commit());
        if erased.is_ok() {
            records.0.scrub();
        } else {
            records.0.roll_back();
        }
        *records = Records::new(Box::new(MemoryStore::default()));
        self.tx.events.keep_earliest(0);
        self.inbox.forget_read_ahead();
        self.is_wiped = true;
        erased
    }

    /// By this process or by another.
    pub(crate) fn is_wiped(&self) -> bool {
        self.is_wiped || self.tx.records.0.is_wiped()
    }

    /// Takes a card if it is this device's own, and newer.
    pub(crate) fn take_own_card(&mut self, signed: &pb::Signed) -> Result<()> {
        let had_joined = self.directory.has_joined();
        if !self.directory.take_own_card(&self.tx.me, signed) {
            return Ok(());
        }
        self.owes_spare_keys = true;
        if !had_joined {
            self.tx.emit(Event::Joined);
        }
        if self.directory.is_revoked() {
            self.has_heard_revocation = true;
            self.follow_edges(&self.directory.edges().map(|edge| edge.grant).collect())?;
        }
        Ok(())
    }

    /// Returns false if anything in it failed to verify, in which case the rest is still taken.
    pub(crate) fn take_directory(&mut self, update: &pb::Directory) -> Result<bool> {
        let (mut sound, ahead) =
            (true, &mut self.directory.verify_ahead(update, self.tx.config.open_threads));
        for signed in &update.cards {
            match self.directory.take_card(&self.tx.me, signed, ahead) {
                Some(id) if id == self.tx.me.id => self.take_own_card(signed)?,
                Some(_) => {}
                None => sound = false,
            }
        }
        for signed in &update.grants {
            sound &= self.directory.take_grant(&mut self.tx, signed, ahead)?;
        }
        if sound {
            self.directory.advance_to(update.through);
        }
        let news = self.directory.take_news();
        self.follow_edges(&news)?;
        Ok(sound)
    }

    /// A relay has sent all its papers.
    pub(crate) fn end_directory(&mut self) -> Result<()> {
        let has_lagged = self.directory.lags();
        self.directory.end_series();
        if has_lagged { self.follow_edges(&BTreeSet::new()) } else { Ok(()) }
    }

    /// For after a Welcome, with the anchor from before it.
    pub(crate) fn follow_time(&mut self, old: Option<Anchor>) -> Result<()> {
        self.owes_spare_keys |= old.is_none();
        let anchors = self.directory.anchor().zip(old).filter(|(new, old)| new != old);
        let Some(correction) = anchors.and_then(|(new, old)| new.correction_since(old)) else {
            return Ok(());
        };
        outbox::follow_correction(&mut self.sender(), correction)
    }

    /// Closes those of these edges that have ended, and decides the copies that waited for any of them.
    fn follow_edges(&mut self, grants: &BTreeSet<GrantId>) -> Result<()> {
        self.inbox.close_ended_edges(&mut self.tx, &self.directory, grants)?;
        outbox::follow_edges(&mut self.sender(), grants)
    }

    fn load(&mut self) -> Result<()> {
        self.tx.records.forget_numbers();
        let rescues = rescue::check(&mut self.tx.records)?;
        // Another process may have wiped the device.
        let root = self.tx.records.find(&records::identity())?.ok_or(Error::NotJoined)?.root;
        let Self { tx, directory, outbox, inbox, change_log, .. } = self;
        if self.rescues.replace(rescues).is_some_and(|known| known != rescues) {
            (*directory, *outbox, *change_log) =
                (Directory::new(root, &tx.me), Outbox::default(), ChangeLog::default());
            inbox.start_over();
            tx.events.withdraw_outcomes();
            (self.has_started_over, self.owes_spare_keys) = (true, true);
        }
        inbox.rescued_through = tx.records.find(&records::rescued_through())?.unwrap_or_default();
        let counters = tx.records.find(&records::counters())?.unwrap_or_default();
        let settings = tx.records.find(&records::settings())?.unwrap_or_default();
        let Rows { are_all, peers, edges } = change_log.read(&mut tx.records)?;
        let sent = outbox::Stored::read(&mut tx.records)?;
        let lost = tx.records.all(&records::lost_items())?;
        let consumers = tx.records.find(&records::consumers())?.unwrap_or_default();
        let files = StoredFiles::read(&mut tx.records)?;
        // The last step that can fail, so that the parts never disagree.
        directory.reload(&mut tx.records, are_all)?;
        outbox.reload(are_all, sent);
        inbox.reload(are_all);
        inbox.load_lost(lost);
        inbox.consumers.load(consumers);
        inbox.files.reload(files);
        peers.into_iter().for_each(|peer| directory.load_peer(peer));
        for (edge, sending, receiving) in edges {
            outbox.load_edge(edge.grant, sending, directory.is_held(edge.grant));
            inbox.load_edge(edge.grant, receiving);
            directory.load_edge(edge);
        }
        change_log.follow(directory.edge_count());
        tx.clock.follow(directory.anchor());
        tx.settings = settings;
        (tx.counters, self.saved_counters, self.stale) = (counters, counters, false);
        Ok(())
    }

    fn take_changes(&mut self) -> Changes {
        let mut changes = self.directory.take_changes();
        changes
            .edges
            .extend(self.outbox.edges.take_changed().into_iter().chain(self.inbox.take_changed_edges()));
        changes
    }

    fn save(&mut self) -> Result<()> {
        let changes = self.take_changes();
        let Self { tx, directory, outbox, inbox, change_log, .. } = self;
        // First, so that its count shows the changes whatever fails.
        change_log.write(&mut tx.records, &changes, directory.edge_count())?;
        for &grant in &changes.edges {
            tx.records.put_edge(directory.edge(grant), outbox.edges.get(grant), inbox.receiving(grant))?;
        }
        for &id in &changes.peers {
            tx.records.put(&records::peers().id(&id.0), directory.peer(id))?;
        }
        directory.save(&mut tx.records)?;
        if std::mem::replace(&mut self.saved_counters, tx.counters) != tx.counters {
            tx.records.put(&records::counters(), &tx.counters)?;
        }
        Ok(())
    }
}
