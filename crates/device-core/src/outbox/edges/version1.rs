//! What release 0.1.0 left behind: positions that may lack receipts, and edges that an expiry far ahead has blocked.

use std::time::Duration;

use postern_wire::limits::{VALIDITY_CLOCK_SLACK, VALIDITY_MAX};
use postern_wire::{Envelope, GrantId, Header, Time, TimeBounds};

use super::{Edges, entries, entry_key};
use crate::directory::Directory;
use crate::outbox::bundles::{envelop, save, sent_bundle};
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

impl Edges {
    /// Format 1 signed whatever the wall clock said, and an expiry that no relay takes blocks its edge.
    /// As no relay has that envelope, its position can be signed again.
    pub(crate) fn unblock(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let limit = tx.clock.latest(tx.now) + VALIDITY_MAX + VALIDITY_CLOCK_SLACK;
        let is_blocked = |grant: &GrantId| self.sending.get(*grant).horizon > limit;
        for grant in Vec::from_iter(self.unaccepted.iter().copied().filter(is_blocked)) {
            let mut horizon = None;
            for entry in entries(tx, grant, self.get(grant).accepted + 1..=u64::MAX)? {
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
    if sent.dates.expires_at > limit {
        date_by_neighbours(tx, directory, &mut sent, grant)?;
    }
    let header = Header {
        expires_at: sent.dates.expires_at,
        horizon: horizon.unwrap_or(old.header().horizon.min(limit)),
        version: sent.envelope_version(),
        ..*old.header()
    }
    .queued_within(TimeBounds { early: sent.dates.queued_after, late: sent.dates.queued_by });
    if (header.expires_at, header.horizon) != (old.header().expires_at, old.header().horizon) {
        // A recipient without a usable key could read neither form.
        if let Some(envelope) = envelop(tx, directory, header, sent.key_if(old.wrapped_key().is_some())?) {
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
    let earlier = earlier.filter(|other| other.number < sent.number && other.dates.queued_after <= latest);
    let queued_after =
        earlier.map(|other| other.dates.queued_after).fold(directory.edge(grant).not_before, Time::max);
    let valid_for = Some(sent.dates.expires_at - sent.dates.queued_by).filter(|span| *span <= VALIDITY_MAX);
    sent.dates.expires_at = queued_after + valid_for.unwrap_or(Duration::ZERO);
    (sent.dates.queued_after, sent.dates.signed_at, sent.dates.queued_by) = (Time(0), Time(0), latest);
    save(tx, sent)
}
