//! Dates bundles anew when the network's time turns out to have been set since the device last heard it.
//!
//! A bundle is dated when it is queued, by counting on from the last contact. No new position leaves before the
//! link's Welcome has borne that count out, so those that it has dated wrongly can still be signed again.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BundleId, Envelope, GrantId, Header};

use super::Outbox;
use super::bundles::{entry_key, sent_bundle};
use super::dating::{latest_expiry, signed_time};
use super::tickets::is_ticketed;
use crate::clock::Correction;
use crate::directory::Directory;
use crate::records::{self, Entry};
use crate::transaction::Transaction;
use crate::{Result, Sent};

impl Outbox {
    pub(crate) fn follow_correction(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        correction: Correction,
    ) -> Result<()> {
        let mut edges = Vec::new();
        for &grant in &self.unaccepted {
            edges.push((grant, self.never_submitted(tx, directory, grant)?));
        }
        let waiting = tx.records.all(&records::waiting())?.into_iter().filter(|it| !it.was_submitted);
        let placed = edges.iter().flat_map(|(_, entries)| entries).map(|entry| entry.copy);
        let mut copies = BTreeMap::<BundleId, u16>::new();
        placed.chain(waiting.map(|it| it.copy)).for_each(|copy| *copies.entry(copy.bundle).or_default() += 1);
        for (bundle, count) in std::mem::take(&mut copies) {
            if date_anew(tx, bundle, count, correction)? {
                copies.insert(bundle, count);
            }
        }
        for (grant, entries) in edges {
            let Some(first) = entries.iter().find(|entry| copies.contains_key(&entry.copy.bundle)) else {
                continue;
            };
            let mut horizon = Default::default();
            self.move_and_amend(tx, directory, (grant, first.seq), |tx, old, sent| {
                let header = Header { expires_at: sent.expires_at, horizon: old.horizon.max(horizon), ..old };
                horizon = header.horizon.max(latest_expiry(tx, sent)?);
                Ok(header.queued_within(signed_time(tx, sent)?))
            })?;
        }
        self.unplaced.look_again();
        Ok(())
    }

    /// Those that can be signed again. An envelope of an earlier version goes as its release would have sent it.
    fn never_submitted(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<Vec<Entry>> {
        let sending = self.sending.get(grant);
        let first = entry_key(grant, sending.submitted.max(sending.accepted) + 1);
        let mut entries = tx.records.between(&first, &records::entries().id(&grant.0), usize::MAX)?;
        let has_key =
            directory.find_peer(directory.edge(grant).recipient).is_some_and(|it| it.keys.is_some());
        let is_whole = |entry: &Entry| {
            Envelope::parse(entry.envelope.clone()).is_ok_and(|it| it.wrapped_key().is_some())
        };
        entries.retain(|entry| has_key && entry.lineage.is_some() && is_whole(entry));
        Ok(entries)
    }
}

/// No correction moves the expiry of this bundle, in UTC.
pub(crate) fn keep_deadline(tx: &mut Transaction, sent: Sent) -> Result<Sent> {
    tx.records.put(&records::deadlines().id(&sent.id.0), &()).map(|()| sent)
}

/// Returns whether it did. A bundle has one expiry, so not if a relay may hold one of its copies, or a ticket has fixed it.
fn date_anew(
    tx: &mut Transaction,
    bundle: BundleId,
    unsent_copies: u16,
    correction: Correction,
) -> Result<bool> {
    let mut sent = sent_bundle(tx, bundle)?;
    if unsent_copies < sent.unsettled
        || is_ticketed(tx, bundle)?
        || tx.records.find(&records::undated().id(&bundle.0))?.is_some()
    {
        return Ok(false);
    }
    let (queued, latest) = (signed_time(tx, &sent)?.early, latest_expiry(tx, &sent)?);
    let (old, Correction { stepped, missed, offsets }) = ((sent.queued_by, sent.expires_at), correction);
    // It was not queued in the future. The count runs ahead of a time that has lost an outage, or after a reboot.
    let is_ahead = queued > tx.clock.latest(tx.now);
    let back = if is_ahead { queued - tx.clock.counted(tx.now) } else { Duration::ZERO };
    // When it was queued does not follow a step: a later time could take it past a revocation. But after a pause it may
    // have been queued that much later. Its header then claims no close time, and so does not go ahead of what the
    // machine has sent meanwhile.
    let queued_by = sent.queued_by.max((sent.queued_by + missed).min(tx.clock.latest(tx.now)));
    (sent.queued_after, sent.queued_by) = (sent.queued_after.before(back), queued_by.before(back));
    sent.expires_at = match tx.records.find(&records::deadlines().id(&bundle.0))? {
        Some(()) => (sent.expires_at + offsets[1]).before(offsets[0]),
        None => (sent.expires_at + stepped).before(back),
    };
    if (sent.queued_by, sent.expires_at) == old {
        return Ok(false);
    }
    if queued.before(back) > sent.queued_after {
        tx.records.put(&records::counted_times().id(&bundle.0), &queued.before(back))?;
    }
    if is_ahead || sent.expires_at != old.1 {
        // A copy of this device may have sent it as it was.
        tx.records.put(&records::latest_expiries().id(&bundle.0), &latest.max(sent.expires_at))?;
    }
    tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
    Ok(true)
}
