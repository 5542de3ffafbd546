//! Moves sent bundles from state to state, and frees what is no longer needed.

use std::time::Duration;

use bytes::Bytes;
use postern_wire::{BundleId, Envelope, GrantId, Receipt, SkipReason};

use super::{entry_key, expired};
use crate::book::Book;
use crate::records::{self, CopyId, Entry, Original, Waiting};
use crate::{Delivery, Error, Event, Result, State};

/// How long past its expiry a bundle waits for a receipt, at the least.
const RECEIPT_WAIT_MIN: Duration = Duration::from_secs(24 * 3600);

impl Book {
    /// The envelope to submit for a position: its header alone, once the bundle has expired.
    pub(super) fn outgoing(&mut self, grant: GrantId, seq: u64) -> Result<(Envelope, Original)> {
        let mut entry = self.records.get(&entry_key(grant, seq))?;
        let mut envelope = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
        if envelope.wrapped_key().is_some() && envelope.header().expires_at <= self.clock.passed(self.now) {
            envelope = envelope.shrunk();
            entry.envelope = envelope.bytes().clone();
            self.records.put(&entry_key(grant, seq), &entry)?;
            let was_submitted = seq <= self.edge(grant).sending.submitted;
            self.advance(entry.copy, false, |_| expired(was_submitted))?;
        }
        Ok((envelope, self.original(entry.copy.bundle)?))
    }

    /// The next position on the edge is stored, as all before it are.
    pub(super) fn accept_next(&mut self, grant: GrantId) -> Result<()> {
        let tracked = self.config.track_delivery || {
            let sending = &self.edge(grant).sending;
            sending.settled < sending.accepted
        };
        let sending = &mut self.edge_mut(grant).sending;
        sending.accepted += 1;
        sending.settled += u64::from(!tracked);
        let key = entry_key(grant, sending.accepted);
        if sending.accepted == sending.tip.seq {
            self.cache.unaccepted.remove(&grant);
        }
        let entry = Entry { envelope: Bytes::new(), ..self.records.get(&key)? };
        self.advance(
            entry.copy,
            !tracked,
            |state| if state == State::Queued { State::Accepted } else { state },
        )?;
        if tracked { self.records.put(&key, &entry) } else { self.records.delete(&key) }
    }

    /// Settles the accepted positions that a receipt covers, and returns whether there were any.
    pub(super) fn take_receipt(&mut self, receipt: &Receipt, signed: &[u8]) -> Result<bool> {
        let Receipt { grant, place, .. } = *receipt;
        let Some(edge) = self.find_edge(grant) else { return Ok(false) };
        let (first, last) = (edge.sending.settled + 1, edge.sending.accepted.min(place.seq));
        let key = self.cache.peers.get(&edge.recipient).and_then(|peer| peer.keys);
        let Some((key, _)) = key.filter(|_| first <= last) else { return Ok(false) };
        if Receipt::verify(signed, self.network(), &key).is_err() {
            return Ok(false);
        }
        let entries = self.records.between(&entry_key(grant, first), &entry_key(grant, last), usize::MAX)?;
        // After a restore the receipt may be for another branch, which shares only some ancestors with this one.
        let is_ancestor =
            |entry: &Entry| entry.run == place.run || entry.run == place.parent && entry.seq < place.first;
        let (covered, others) =
            entries.split_at(entries.iter().rposition(is_ancestor).map_or(0, |index| index + 1));
        self.doubt_expired(others)?;
        self.settle_entries(grant, covered, |seq, before| {
            match receipt
                .skips
                .iter()
                .find(|skip| (skip.from..=skip.to).contains(&seq))
                .map(|skip| skip.reason)
            {
                None => State::Delivered,
                Some(SkipReason::Expired) => State::Expired,
                Some(SkipReason::Unopenable) => State::Unopenable,
                Some(SkipReason::Unknown) if before == State::Expired => before,
                Some(SkipReason::Unknown) => State::Unknown,
            }
        })?;
        Ok(!covered.is_empty())
    }

    /// The recipient has gone past these in runs that this store has forgotten, so their own receipt may be gone.
    fn doubt_expired(&mut self, entries: &[Entry]) -> Result<()> {
        for entry in entries {
            let is_accepted = self.records.get(&entry.copy.key())?.state == State::Accepted;
            if is_accepted && self.original(entry.copy.bundle)?.expires_at <= self.clock.passed(self.now) {
                self.advance(entry.copy, false, |_| State::Unknown)?;
            }
        }
        Ok(())
    }

    /// A relay has refused the edge for good. What it has not accepted may yet go under a newer grant.
    pub(super) fn recall(&mut self, grant: GrantId) -> Result<()> {
        let sending = &mut self.edge_mut(grant).sending;
        let (first, submitted) = (entry_key(grant, sending.accepted + 1), sending.submitted);
        (sending.refused, sending.tip.seq) = (true, sending.accepted);
        let all = records::entries().id(&grant.0);
        for Entry { copy, seq, .. } in self.records.between(&first, &all, usize::MAX)? {
            let addressee = self.records.get(&copy.key())?;
            if addressee.state == State::Queued {
                let original = self.original(copy.bundle)?;
                self.wait(
                    &original,
                    Waiting {
                        copy,
                        name: addressee.name,
                        meant_for: Some(grant),
                        known_dead: None,
                        was_submitted: seq <= submitted,
                    },
                )?;
            } else {
                self.settle(copy, addressee.state)?;
            }
        }
        self.cache.unaccepted.remove(&grant);
        self.unplaced.look_again();
        self.index_names();
        self.records.delete_between(&first, &all)
    }

    /// The authority has ended the edge.
    pub(crate) fn withhold(&mut self, grant: GrantId) -> Result<()> {
        self.recall(grant)?;
        let state = self.state_on_dead_edge(grant);
        let entries = self.records.all(&records::entries().id(&grant.0))?;
        self.settle_entries(
            grant,
            &entries,
            |_, before| if before == State::Accepted { state } else { before },
        )
    }

    /// Forgets finished bundles, and stops waiting for receipts that are long overdue.
    pub(crate) fn sweep_outbox(&mut self) -> Result<()> {
        let passed = self.clock.passed(self.now);
        let due = records::finished().number(passed.0);
        for bundle in self.records.between(&records::finished(), &due, usize::MAX)? {
            let original = self.original(bundle)?;
            self.forget(bundle, &original)?;
        }
        self.records.delete_between(&records::finished(), &due)?;
        self.sweep_outcomes()?;

        let wait = self.config.remember_sent.max(RECEIPT_WAIT_MIN);
        let owed = self.edges().filter(|edge| edge.sending.settled < edge.sending.accepted);
        for (grant, first, last) in
            Vec::from_iter(owed.map(|edge| (edge.grant, edge.sending.settled + 1, edge.sending.accepted)))
        {
            let mut entries = Vec::new();
            for seq in first..=last {
                let entry = self.records.get(&entry_key(grant, seq))?;
                if self.original(entry.copy.bundle)?.expires_at + wait > passed {
                    break;
                }
                entries.push(entry);
            }
            self.settle_entries(grant, &entries, |_, before| {
                if before == State::Accepted { State::Unknown } else { before }
            })?;
        }
        Ok(())
    }

    /// `entries` are the edge's oldest.
    fn settle_entries(
        &mut self,
        grant: GrantId,
        entries: &[Entry],
        state: impl Fn(u64, State) -> State,
    ) -> Result<()> {
        let Some(last) = entries.last() else { return Ok(()) };
        for entry in entries {
            self.advance(entry.copy, true, |before| state(entry.seq, before))?;
        }
        self.edge_mut(grant).sending.settled = last.seq;
        self.records.delete_between(&entry_key(grant, 0), &entry_key(grant, last.seq))
    }

    pub(super) fn settle(&mut self, copy: CopyId, state: State) -> Result<()> {
        self.advance(copy, true, |_| state)
    }

    fn advance(&mut self, copy: CopyId, is_last: bool, next: impl FnOnce(State) -> State) -> Result<()> {
        let bundle = copy.bundle;
        let (mut addressee, mut original) = (self.records.get(&copy.key())?, self.original(bundle)?);
        let (before, state) = (addressee.state, next(addressee.state));
        if state != before {
            addressee.state = state;
            self.records.put(&copy.key(), &addressee)?;
            let delivery = Delivery { id: bundle, to: addressee.name, state };
            if state != State::Accepted {
                self.keep_outcome(&delivery)?;
            }
            self.emit(Event::Delivery(delivery));
        }
        original.queued -= u16::from(before == State::Queued);
        original.unsettled -= u16::from(is_last);
        if original.queued == 0 && original.key.take().is_some() {
            self.needs_scrub = true;
            self.records.delete(&records::bodies().id(&bundle.0))?;
        }
        if original.unsettled == 0 {
            if self.config.remember_sent.is_zero() {
                return self.forget(bundle, &original);
            }
            let until = self.clock.estimate(self.now) + self.config.remember_sent;
            self.records.put(&records::finished().number(until.0).id(&bundle.0), &bundle)?;
        }
        self.records.put(&records::originals().id(&bundle.0), &original)
    }

    fn forget(&mut self, bundle: BundleId, original: &Original) -> Result<()> {
        if let Some(hash) = original.idempotency {
            self.records.delete(&records::idempotency().id(&hash.0))?;
            self.records.delete(&records::intents().id(&bundle.0))?;
        }
        self.needs_scrub = true;
        self.records.delete(&records::undated().id(&bundle.0))?;
        self.records.delete(&records::addressees().id(&bundle.0))?;
        self.records.delete(&records::originals().id(&bundle.0))
    }
}
