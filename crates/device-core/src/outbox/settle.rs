//! Moves sent bundles from state to state, and frees what is no longer needed.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::{Envelope, GrantId};

use super::Outbox;
use super::bundles::{entry_key, forget, sent_bundle};
use super::dating::may_be_dated_twice;
use super::lapsed::{has_lapsed, note_lapse};
use super::orders::has_left;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, Entry, SentBundle};
use crate::transaction::Transaction;
use crate::{Delivery, Error, Event, Result, State};

/// How long past its expiry a bundle waits for a receipt, at the least.
const RECEIPT_WAIT_MIN: Duration = Duration::from_secs(24 * 3600);

impl Outbox {
    /// The envelope to submit for a position: its header alone, once the bundle has expired, is being cancelled,
    /// or is an order that the edge no longer takes.
    ///
    /// That is for good, so a directory that lags ends no order: it may have a grant's edition from before a joining.
    pub(super) fn envelope_to_submit(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        seq: u64,
    ) -> Result<(Envelope, SentBundle)> {
        let mut entry = tx.records.get(&entry_key(grant, seq))?;
        let mut envelope = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
        let has_expired = envelope.header().expires_at <= tx.clock.passed(tx.now);
        if envelope.wrapped_key().is_some()
            && (has_expired || !directory.lags() && has_left(tx, grant, envelope.header().mission)?)
        {
            envelope = envelope.shrunk();
            entry.envelope = envelope.bytes().clone();
            tx.records.put(&entry_key(grant, seq), &entry)?;
            // Another copy of this process may have delivered it. The custodians or the recipient will tell.
            if has_expired && tx.config.track_delivery {
                note_lapse(tx, entry.copy)?;
            } else {
                self.headers.look_at(grant);
                self.advance(tx, entry.copy, false, |_| State::Unknown)?;
            }
        }
        if envelope.wrapped_key().is_some() && self.is_withdrawn(tx, grant, seq)? {
            tx.records.put(&entry.copy.left_bare_key(), &())?;
            envelope = envelope.shrunk();
        }
        Ok((envelope, sent_bundle(tx, entry.copy.bundle)?))
    }

    /// For a position whose body the store has lost. Its header goes alone, so that the edge flows on. It may have been
    /// submitted before, and then a receipt still settles it.
    pub(super) fn give_up_body(&mut self, tx: &mut Transaction, grant: GrantId, seq: u64) -> Result<()> {
        let entry = tx.records.get(&entry_key(grant, seq))?;
        let envelope = Envelope::parse(entry.envelope).map_err(Error::damaged)?.shrunk().bytes().clone();
        tx.records.put(&entry_key(grant, seq), &Entry { envelope, ..entry })?;
        self.headers.look_at(grant);
        self.advance(tx, entry.copy, false, |_| State::Unknown)
    }

    /// The next position on the edge is stored, as all before it are.
    pub(super) fn accept_next(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<()> {
        let tracked = tx.config.track_delivery || {
            let sending = self.sending.get(grant);
            sending.settled < sending.accepted
        };
        let sending = self.sending.get_mut(grant);
        sending.accepted += 1;
        sending.settled += u64::from(!tracked);
        let key = entry_key(grant, sending.accepted);
        if sending.accepted == sending.tip.seq {
            self.unaccepted.remove(&grant);
            self.questioned.remove(&grant);
            self.headers.forget(grant);
            self.runs.note_all_accepted(grant);
        }
        self.endings.extend((tracked && directory.is_held(grant)).then_some(grant));
        let entry = Entry { envelope: Bytes::new(), ..tx.records.get(&key)? };
        self.advance(
            tx,
            entry.copy,
            !tracked,
            |state| {
                if state == State::Queued { State::Accepted } else { state }
            },
        )?;
        if tracked { tx.records.put(&key, &entry) } else { tx.records.delete(&key) }
    }

    /// For accepted copies that may never get a receipt.
    pub(super) fn doubt_expired(&mut self, tx: &mut Transaction, entries: &[Entry]) -> Result<()> {
        for entry in entries {
            let is_accepted = tx.records.get(&entry.copy.key())?.state.is_in_custody();
            if is_accepted && sent_bundle(tx, entry.copy.bundle)?.expires_at <= tx.clock.passed(tx.now) {
                self.advance(tx, entry.copy, false, |_| State::Unknown)?;
            }
        }
        Ok(())
    }

    /// Forgets finished bundles, and stops waiting for receipts that are long overdue.
    pub(crate) fn sweep(&mut self, tx: &mut Transaction) -> Result<()> {
        let passed = tx.clock.passed(tx.now);
        let due = records::finished().number(passed.0);
        for bundle in tx.records.between(&records::finished(), &due, usize::MAX)? {
            let sent = sent_bundle(tx, bundle)?;
            forget(tx, bundle, &sent)?;
        }
        tx.records.delete_between(&records::finished(), &due)?;
        self.outcomes.sweep(tx)?;

        let wait = tx.config.remember_sent.max(RECEIPT_WAIT_MIN);
        self.give_up_claims(tx, passed.before(wait))?;
        let owed = self.sending.iter().filter(|(_, sending)| sending.settled < sending.accepted);
        for (grant, first, last) in
            Vec::from_iter(owed.map(|(grant, sending)| (grant, sending.settled + 1, sending.accepted)))
        {
            let mut entries = Vec::new();
            for seq in first..=last {
                let entry = tx.records.get(&entry_key(grant, seq))?;
                if sent_bundle(tx, entry.copy.bundle)?.expires_at + wait > passed {
                    break;
                }
                entries.push(entry);
            }
            self.settle_entries(tx, grant, &entries, |_, before| {
                if before.is_in_custody() { State::Unknown } else { before }
            })?;
        }
        Ok(())
    }

    /// `entries` are the edge's oldest.
    pub(super) fn settle_entries(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        entries: &[Entry],
        state: impl Fn(u64, State) -> State,
    ) -> Result<()> {
        for entry in entries {
            self.advance(tx, entry.copy, true, |before| state(entry.seq, before))?;
        }
        self.let_go(tx, grant, entries)
    }

    /// Forgets the edge's oldest positions, whose copies are settled or have a [claim](super::claims).
    pub(super) fn let_go(&mut self, tx: &mut Transaction, grant: GrantId, entries: &[Entry]) -> Result<()> {
        let Some(last) = entries.last() else { return Ok(()) };
        self.sending.get_mut(grant).settled = last.seq;
        tx.records.delete_between(&entry_key(grant, 0), &entry_key(grant, last.seq))
    }

    pub(super) fn settle(&mut self, tx: &mut Transaction, copy: CopyId, state: State) -> Result<()> {
        self.advance(tx, copy, true, |_| state)
    }

    pub(super) fn advance(
        &mut self,
        tx: &mut Transaction,
        copy: CopyId,
        is_last: bool,
        next: impl FnOnce(State) -> State,
    ) -> Result<()> {
        let bundle = copy.bundle;
        let (mut addressee, mut sent) = (tx.records.get(&copy.key())?, sent_bundle(tx, bundle)?);
        let (before, mut state) = (addressee.state, next(addressee.state));
        // The phone that was backed up may have given it a later expiry.
        if state == State::Expired
            && tx.records.find(&copy.inherited_key())?.is_some()
            && may_be_dated_twice(tx, &sent)?
        {
            state = State::Unknown;
        }
        let is_missed =
            matches!(state, State::Expired | State::NotMember | State::Withheld | State::RecipientReplaced);
        if is_missed && state != before && tx.records.find(&copy.unvouchable_key())?.is_some() {
            state = State::Unknown;
        }
        if state != before && state.is_in_custody() && has_lapsed(tx, copy, &sent)? {
            tx.records.put(&copy.key(), &Addressee { state, ..addressee })?;
            self.expect_expiry(tx, &sent)?;
        } else if state != before {
            addressee.state = state;
            tx.records.put(&copy.key(), &addressee)?;
            let delivery = Delivery { id: bundle, to: addressee.name, state };
            if state != State::Accepted {
                self.outcomes.keep(tx, &delivery)?;
            } else if before == State::Held {
                self.outcomes.confirm(tx, &Delivery { state: before, ..delivery.clone() })?;
            }
            let was_unconfirmed = before == State::Queued && self.take_unconfirmed(tx, copy)?;
            if !(was_unconfirmed && state == State::Accepted) {
                tx.emit(Event::Delivery(delivery));
            }
            if state.is_in_custody() && !is_last {
                self.expect_expiry(tx, &sent)?;
            }
        }
        sent.queued -= u16::from(before == State::Queued);
        sent.unsettled -= u16::from(is_last);
        if sent.queued == 0 && sent.key.take().is_some() {
            tx.needs_scrub = true;
            tx.records.delete(&records::bodies().id(&bundle.0))?;
            self.stop_addressing(tx, sent.number)?;
        }
        if is_last && sent.unsettled == 0 {
            if tx.config.remember_sent.is_zero() {
                return forget(tx, bundle, &sent);
            }
            let until = tx.clock.counted(tx.now) + tx.config.remember_sent;
            tx.records.put(&records::finished().number(until.0).id(&bundle.0), &bundle)?;
        }
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)
    }
}
