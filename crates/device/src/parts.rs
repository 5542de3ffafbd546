//! Runs the directory, the outbox and the inbox in one transaction, and passes the first one's news to the others.
//!
//! The store is the truth. Whatever a part keeps in memory is read again when another process has written, or
//! a transaction has failed, so that several processes can share one device.

use postern_wire::{BootTime, Entropy, pb};

use crate::clock::Clock;
use crate::directory::Directory;
use crate::identity::Me;
use crate::inbox::Inbox;
use crate::migrate::migrate;
use crate::outbox::Outbox;
use crate::per_edge::PerEdge;
use crate::records::{self, Counters, Records};
use crate::transaction::{Events, Transaction};
use crate::{Clocks, Config, Error, Event, MemoryStore, Result, Settings};

pub(crate) struct Parts {
    pub tx: Transaction,
    pub directory: Directory,
    pub outbox: Outbox,
    pub inbox: Inbox,
    saved_counters: Counters,
    stale: bool,
    is_wiped: bool,
}

impl Parts {
    pub(crate) fn open(
        mut records: Records,
        config: Config,
        mut entropy: Entropy,
        clocks: Clocks,
    ) -> Result<Self> {
        let identity = records.find(&records::identity())?.ok_or(Error::NotJoined)?;
        let anchor = records.find(&records::known())?.and_then(|known| known.anchor);
        let mut parts = Self {
            directory: Directory::new(identity.root, identity.id),
            tx: Transaction {
                records,
                me: Me::new(identity),
                config,
                settings: Settings::default(),
                clock: Clock::new(clocks, anchor, &mut entropy),
                entropy,
                now: clocks.now,
                counters: Counters::default(),
                events: Events::default(),
                needs_scrub: true,
            },
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            saved_counters: Counters::default(),
            stale: true,
            is_wiped: false,
        };
        parts.transact(clocks.now, |parts| {
            migrate(&mut parts.tx, &mut parts.directory, &mut parts.outbox.outcomes)
        })?;
        Ok(parts)
    }

    /// Runs `work` on current state. If anything fails, nothing has changed and no event is left.
    pub(crate) fn transact<T>(
        &mut self,
        now: BootTime,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.is_wiped {
            return Err(Error::NotJoined);
        }
        self.tx.now = self.tx.now.max(now);
        let (events, counters) = (self.tx.events.count(), self.tx.counters);
        let mut outcomes = self.outbox.outcomes.count();
        let attempt = || {
            self.stale |= self.tx.records.0.begin()?;
            if self.stale {
                self.load()?;
                outcomes = self.outbox.outcomes.count();
            }
            let result = work(self)?;
            self.save()?;
            self.tx.records.0.commit()?;
            Ok(result)
        };
        attempt().inspect_err(|_| {
            self.tx.records.0.roll_back();
            self.tx.events.keep_earliest(events);
            (self.tx.counters, self.tx.needs_scrub) = (counters, true);
            self.outbox.outcomes.roll_back(outcomes);
            self.inbox.drop_unsaved_chunks();
            // Nobody may act on what was rolled back, such as a revocation that was never shown.
            self.load().ok();
            self.stale = true;
        })
    }

    /// Erases every record, and lets go of the store.
    pub(crate) fn wipe(&mut self) -> Result<()> {
        if self.is_wiped {
            return Err(Error::NotJoined);
        }
        let records = &mut self.tx.records;
        let erased = records.0.begin().and_then(|_| records.delete_all()).and_then(|()| records.0.commit());
        erased.inspect_err(|_| records.0.roll_back())?;
        records.0.scrub();
        *records = Records(Box::new(MemoryStore::default()));
        self.tx.events.keep_earliest(0);
        self.is_wiped = true;
        Ok(())
    }

    /// Takes a card if it is this device's own, and newer.
    pub(crate) fn take_own_card(&mut self, signed: &pb::Signed) -> Result<()> {
        let had_joined = self.directory.has_joined();
        if !self.directory.take_own_card(&self.tx.me, signed) {
            return Ok(());
        }
        if !had_joined {
            self.tx.emit(Event::Joined);
        }
        if self.directory.is_revoked() {
            self.close_ended_edges()?;
            self.tx.emit(Event::Revoked);
        }
        Ok(())
    }

    /// Returns false if anything in it failed to verify, in which case the rest is still taken.
    pub(crate) fn take_directory(&mut self, update: &pb::Directory) -> Result<bool> {
        let mut sound = true;
        for signed in &update.cards {
            match self.directory.take_card(&mut self.tx, signed)? {
                Some(id) if id == self.tx.me.id => self.take_own_card(signed)?,
                Some(_) => {}
                None => sound = false,
            }
        }
        for signed in &update.grants {
            sound &= self.directory.take_grant(&mut self.tx, signed)?;
        }
        if sound {
            self.directory.advance_to(update.through);
        }
        if !update.cards.is_empty() || !update.grants.is_empty() {
            self.outbox.index_names(&self.tx, &self.directory);
            self.close_ended_edges()?;
        }
        self.outbox.look_again();
        Ok(sound)
    }

    fn close_ended_edges(&mut self) -> Result<()> {
        let Self { tx, directory, outbox, inbox, .. } = self;
        outbox.close_ended_edges(tx, directory)?;
        inbox.close_ended_edges(tx, directory)?;
        outbox.look_again();
        outbox.place_waiting(tx, directory)
    }

    fn load(&mut self) -> Result<()> {
        let Self { tx, directory, outbox, inbox, .. } = self;
        // Another process may have wiped the device.
        tx.records.find(&records::identity())?.ok_or(Error::NotJoined)?;
        let counters = tx.records.find(&records::counters())?.unwrap_or_default();
        let settings = tx.records.find(&records::settings())?.unwrap_or_default();
        let (mut edges, mut sending, mut receiving) = <(PerEdge<_>, PerEdge<_>, PerEdge<_>)>::default();
        for (edge, sent, received) in tx.records.all(&records::edges())? {
            sending.load(edge.grant, sent);
            receiving.load(edge.grant, received);
            edges.load(edge.grant, edge);
        }
        let waiting = tx.records.all(&records::waiting())?;
        let outcomes = tx.records.find(&records::outcome_count())?.unwrap_or(0);
        // The last step that can fail, so that the parts never disagree.
        directory.reload(&mut tx.records, edges)?;
        outbox.reload(sending, waiting, outcomes);
        outbox.index_names(tx, directory);
        inbox.reload(receiving);
        tx.settings = settings;
        (tx.counters, self.saved_counters, self.stale) = (counters, counters, false);
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        let Self { tx, directory, outbox, inbox, .. } = self;
        let mut changed = directory.take_changed_edges();
        changed.extend(outbox.take_changed_edges().into_iter().chain(inbox.take_changed_edges()));
        for grant in changed {
            tx.records.put_edge(directory.edge(grant), outbox.sending(grant), inbox.receiving(grant))?;
        }
        directory.save(&mut tx.records)?;
        if std::mem::replace(&mut self.saved_counters, tx.counters) != tx.counters {
            tx.records.put(&records::counters(), &tx.counters)?;
        }
        Ok(())
    }
}
