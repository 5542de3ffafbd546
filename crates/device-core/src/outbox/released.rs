//! Converts what earlier releases have stored of sent bundles.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_names::name_key;
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{BundleId, Time};

use super::Outbox;
use super::bundles::sent_bundle;
use super::dating::latest_expiry;
use super::unplaced::waiting_list;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, Key, Waiting};
use crate::transaction::Transaction;
use crate::{Result, State};

const CLOCKS_APART_MAX: Duration = Duration::from_secs(10);

impl Outbox {
    /// With failover on, format 4 took any bundle with an idempotency key for a possible repeat, and asked relays for
    /// the first attempt. Whatever it had not ruled out stays in doubt.
    pub(crate) fn leave_attempts(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let rivalled_until = tx.records.find(&Key::<Time>::of(b"^"))?;
        let attempts = tx.records.all(&Key::<(u64, BundleId)>::of(b"-"))?;
        let unasked = BTreeSet::from_iter(attempts.into_iter().map(|(_, bundle)| bundle));
        for bundle in BTreeSet::from_iter(tx.records.all(&records::idempotency())?) {
            if let Some(filter) = tx.records.find(&Key::<Vec<u8>>::of(b"[").id(&bundle.0))? {
                self.add_absentees(tx, directory, bundle, &filter)?;
            }
            if unasked.contains(&bundle) {
                date_back(tx, bundle)?;
            }
            let sent = sent_bundle(tx, bundle)?;
            if tx.settings.failover && sent.unsettled > 0 {
                let latest = latest_expiry(tx, &sent)?;
                tx.records.put(&records::latest_expiries().id(&bundle.0), &latest)?;
                for copy in (0..sent.recipients).map(|index| CopyId { bundle, index }) {
                    tx.records.put(&copy.inherited_key(), &())?;
                    if Some(sent.expires_at) <= rivalled_until {
                        tx.records.put(&copy.unvouchable_key(), &())?;
                    }
                }
            }
        }
        [b"^", b"%", b"-", b"[", b"]"].into_iter().try_for_each(|it| tx.records.delete(&Key::<()>::of(it)))
    }

    /// Adds a copy, which is there only to be cancelled, for each who passes the Bloom filter of the first attempt's
    /// recipients.
    fn add_absentees(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
        filter: &[u8],
    ) -> Result<()> {
        let (mut sent, all) =
            (sent_bundle(tx, bundle)?, tx.records.all(&records::addressees().id(&bundle.0))?);
        let mut known = BTreeSet::from_iter(all.iter().map(|it| name_key(&it.name)));
        for name in directory.edges().filter_map(|edge| directory.recipient_of(edge.grant)) {
            let hash = tx.me.blind(&format!("recipient\0{bundle}\0{}", name_key(name))).0;
            let mut bits = hash[8..16].chunks(2).map(|it| usize::from(u16::from_be_bytes([it[0], it[1]])));
            if sent.recipients < u16::MAX
                && self.live_grant_to(directory, name).is_some()
                && bits.all(|bit| filter[bit / 8 % filter.len()] & 1 << (bit % 8) != 0)
                && known.insert(name_key(name))
            {
                let copy = CopyId { bundle, index: sent.recipients };
                tx.records.put(&copy.key(), &Addressee { name: name.into(), state: State::Unknown })?;
                sent.recipients += 1;
            }
        }
        tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)
    }
}

/// The first attempt may be as old as any bundle with that expiry, and was for none of this store's grants.
fn date_back(tx: &mut Transaction, bundle: BundleId) -> Result<()> {
    let mut sent = sent_bundle(tx, bundle)?;
    sent.queued_after = sent.queued_after.min(sent.expires_at.before(VALIDITY_MAX + CLOCKS_APART_MAX));
    tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
    tx.records.put(&records::out_of_turn().id(&bundle.0), &())?;
    tx.records.delete(&records::counted_times().id(&bundle.0))?;
    for (index, addressee) in (0u16..).zip(tx.records.all(&records::addressees().id(&bundle.0))?) {
        let key = waiting_list(tx, &addressee.name).number(sent.number).number(index);
        if let Some(waiting) = tx.records.find(&key)? {
            tx.records.put(&key, &Waiting { meant_for: None, known_dead: None, ..waiting })?;
        }
    }
    Ok(())
}
