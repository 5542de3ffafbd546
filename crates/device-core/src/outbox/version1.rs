//! What release 0.1.0 left behind: positions that may lack receipts, and edges that an expiry far ahead has blocked.

use std::time::Duration;

use postern_wire::limits::{VALIDITY_CLOCK_SLACK, VALIDITY_MAX};
use postern_wire::{Envelope, GrantId, Header, Time, TimeBounds};

use super::Outbox;
use super::bundles::{entry_key, envelop, sent_bundle, wrap};
use crate::directory::Directory;
use crate::records::{self, Entry, SentBundle};
use crate::transaction::Transaction;
use crate::{Error, Result};

/// Relays of that release may have dropped the receipt for such a position. A restored recipient can then pass it only
/// if the run that follows is *marked*, and so is not submitted before that position is accepted. A position that has
/// left no entry is accepted already, so its mark costs no wait.
pub(super) fn may_be_of_first_release(tx: &mut Transaction, grant: GrantId, seq: u64) -> Result<bool> {
    Ok(seq > 0
        && tx.records.find(&records::from_first_release())?.is_some()
        && tx.records.find(&entry_key(grant, seq))?.is_none_or(|entry| entry.lineage.is_none()))
}

impl Outbox {
    /// Format 1 signed whatever the wall clock said, and an expiry that no relay takes blocks its edge.
    /// As no relay has that envelope, its position can be signed again.
    pub(crate) fn unblock_edges(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let limit = tx.clock.latest(tx.now) + VALIDITY_MAX + VALIDITY_CLOCK_SLACK;
        let is_blocked = |grant: &GrantId| self.sending.get(*grant).horizon > limit;
        for grant in Vec::from_iter(self.unaccepted.iter().copied().filter(is_blocked)) {
            let first = entry_key(grant, self.sending.get(grant).accepted + 1);
            let mut horizon = None;
            for entry in tx.records.between(&first, &records::entries().id(&grant.0), usize::MAX)? {
                horizon = Some(sign_again(tx, directory, grant, entry, horizon, limit)?);
            }
            self.sending.get_mut(grant).horizon = horizon.unwrap_or(limit);
        }
        Ok(())
    }
}

/// Returns the horizon of the next position.
fn sign_again(
    tx: &mut Transaction,
    directory: &Directory,
    grant: GrantId,
    entry: Entry,
    horizon: Option<Time>,
    limit: Time,
) -> Result<Time> {
    let old = Envelope::parse(entry.envelope).map_err(Error::damaged)?;
    let mut sent = sent_bundle(tx, entry.copy.bundle)?;
    if sent.expires_at > limit {
        date_by_neighbours(tx, directory, &mut sent, grant)?;
    }
    let header = Header {
        expires_at: sent.expires_at,
        horizon: horizon.unwrap_or(old.header().horizon.min(limit)),
        version: sent.envelope_version(),
        ..*old.header()
    }
    .queued_within(TimeBounds { early: sent.queued_after, late: sent.queued_by });
    if (header.expires_at, header.horizon) != (old.header().expires_at, old.header().horizon) {
        let whole = if old.wrapped_key().is_some() { envelop(tx, directory, header, &sent)? } else { None };
        // A recipient without a usable key could read neither form.
        if let Some(envelope) = whole.or_else(|| Some(wrap(tx, directory, header, [0; 32])?.shrunk())) {
            let envelope = envelope.bytes().clone();
            tx.records.put(&entry_key(grant, entry.seq), &Entry { envelope, ..entry })?;
        }
    }
    Ok(header.horizon.max(header.expires_at))
}

/// Its validity counts from the earliest that it can have been queued, so that it is not lengthened.
fn date_by_neighbours(
    tx: &mut Transaction,
    directory: &Directory,
    sent: &mut SentBundle,
    grant: GrantId,
) -> Result<()> {
    let latest = tx.clock.latest(tx.now);
    let earlier = tx.records.all(&records::sent_bundles())?.into_iter();
    let earlier = earlier.filter(|other| other.number < sent.number && other.queued_after <= latest);
    let queued_after =
        earlier.map(|other| other.queued_after).fold(directory.edge(grant).not_before, Time::max);
    let valid_for = Some(sent.expires_at - sent.queued_by).filter(|span| *span <= VALIDITY_MAX);
    sent.expires_at = queued_after + valid_for.unwrap_or(Duration::ZERO);
    (sent.queued_after, sent.queued_by) = (Time(0), latest);
    tx.records.put(&records::sent_bundles().id(&sent.summary().id.0), sent)
}
