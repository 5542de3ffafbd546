//! Dates the bundles that were queued while the time was unknown, or by a clock that was far ahead.

use postern_wire::BundleId;

use super::bundles::sent_bundle;
use crate::Result;
use crate::records::{self, SentBundle};
use crate::transaction::Transaction;

/// A waiting bundle with its true dates, unless they are still unknown.
pub(super) fn dated(tx: &mut Transaction, bundle: BundleId) -> Result<Option<SentBundle>> {
    let (mut sent, latest) = (sent_bundle(tx, bundle)?, tx.clock.latest(tx.now));
    let undated = records::undated().id(&bundle.0);
    if let Some((moment, valid_for)) = tx.records.find(&undated)? {
        if !tx.clock.can_date() {
            return Ok(None);
        }
        let (bounds, likeliest) = tx.clock.date(tx.now, &moment);
        (sent.queued_after, sent.queued_by) = (bounds.early, bounds.late);
        sent.expires_at = likeliest + valid_for;
        tx.records.delete(&undated)?;
    } else if tx.clock.is_anchored() && sent.queued_by > latest {
        // No checkpoint would ever follow it.
        sent.queued_by = latest;
    } else {
        return Ok(Some(sent));
    }
    tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
    Ok(Some(sent))
}
