//! Copies that end before a relay has accepted their position, as behind an edge that is closed.
//!
//! Their sender is told at once, since the edge may never open again. The header stays in line, and fills the position
//! if it does.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{Envelope, GrantId};

use super::Outbox;
use super::bundles::entry_key;
use crate::records::Entry;
use crate::transaction::Transaction;
use crate::{Error, Result, State};

/// Tells the edges on which only such headers wait.
#[derive(Default)]
pub(super) struct Headers {
    /// Each position up to this one is accepted, or has ended.
    ended_through: BTreeMap<GrantId, u64>,
    unreviewed: BTreeSet<GrantId>,
}

impl Headers {
    pub(super) fn look_at(&mut self, grant: GrantId) {
        self.unreviewed.insert(grant);
    }

    pub(super) fn forget(&mut self, grant: GrantId) {
        self.ended_through.remove(&grant);
    }
}

impl Outbox {
    /// For a copy that keeps its position, accepted or not. `next` must not return [`State::Queued`].
    pub(super) fn restate(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        entry: Entry,
        next: impl FnOnce(State) -> State,
    ) -> Result<()> {
        self.advance(tx, entry.copy, false, next)?;
        if entry.envelope.is_empty() {
            return Ok(());
        }
        self.headers.look_at(grant);
        self.early_ends += 1;
        let envelope = Envelope::parse(entry.envelope).map_err(Error::damaged)?.shrunk().bytes().clone();
        tx.records.put(&entry_key(grant, entry.seq), &Entry { envelope, ..entry })
    }

    /// Changes whenever [`Self::is_withdrawn`] may have.
    pub(super) fn withdrawals(&self) -> u64 {
        self.cancel_requests + self.early_ends
    }

    /// Whether the position is to be submitted without its body from now on.
    pub(super) fn is_withdrawn(&self, tx: &mut Transaction, grant: GrantId, seq: u64) -> Result<bool> {
        let Some(Entry { copy, .. }) = tx.records.find(&entry_key(grant, seq))? else { return Ok(true) };
        Ok(tx.records.get(&copy.key())?.state != State::Queued
            || tx.records.find(&copy.cancelling_key())?.is_some())
    }

    /// Brings [`Self::has_unaccepted_bundles`] up to date.
    pub(crate) fn review_headers(&mut self, tx: &mut Transaction) -> Result<()> {
        while let Some(grant) = self.headers.unreviewed.pop_first() {
            let known = self.headers.ended_through.remove(&grant).unwrap_or(0);
            let mut through = known.max(self.sending.get(grant).accepted);
            while let Some(entry) = tx.records.find(&entry_key(grant, through + 1))?
                && tx.records.get(&entry.copy.key())?.state != State::Queued
            {
                through += 1;
            }
            if through > self.sending.get(grant).accepted {
                self.headers.ended_through.insert(grant, through);
            }
        }
        Ok(())
    }

    pub(super) fn has_unaccepted_bundles(&self) -> bool {
        let ended_through = |grant| self.headers.ended_through.get(grant).copied().unwrap_or(0);
        self.unaccepted.iter().any(|grant| ended_through(grant) < self.sending.get(*grant).tip.seq)
    }
}
