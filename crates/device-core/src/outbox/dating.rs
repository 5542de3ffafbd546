//! Dates the bundles that were queued while the time was unknown, or by a clock that was far ahead.

use postern_wire::{BundleId, Time, TimeBounds};

use super::bundles::sent_bundle;
use crate::Result;
use crate::records::{self, SentBundle};
use crate::transaction::Transaction;

/// `queued_after` allows for the worst drift, so it falls behind by 1% of the time offline. A report holds for
/// any signed time, provided that no later copy of the bundle has a later one.
///
/// No lag is too small to mend: recipients compare the times of two bundles to the millisecond.
fn note_counted_time(tx: &mut Transaction, sent: &SentBundle, counted: Time) -> Result<()> {
    if counted <= sent.queued_after {
        return Ok(());
    }
    tx.records.put(&records::counted_times().id(&sent.summary().id.0), &counted)
}

/// For a bundle that is queued now, by a clock that can date it.
///
/// A recipient takes a keyed bundle that is signed before an earlier one for a standby's repeat, and marks it late.
/// Each process has its own reading of the time, so with failover on the store keeps them from going back.
pub(super) fn fix_signed_time(tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
    note_counted_time(tx, sent, tx.clock.counted(tx.now))?;
    if !tx.settings.failover {
        return Ok(());
    }
    let signed = signed_time(tx, sent)?.early;
    match tx.records.find(&records::last_signed_time())? {
        // One that has not come yet is from a count that has proved to be ahead.
        Some(last) if signed < last && last <= sent.queued_by => {
            tx.records.put(&records::counted_times().id(&sent.summary().id.0), &last)
        }
        _ => tx.records.put(&records::last_signed_time(), &signed),
    }
}

/// For the header's `queued_after`.
pub(super) fn signed_time(tx: &mut Transaction, sent: &SentBundle) -> Result<TimeBounds> {
    let counted = tx.records.find(&records::counted_times().id(&sent.summary().id.0))?;
    let time = counted.unwrap_or(sent.queued_after);
    // With a close time, relays would hand a standby's repeats over in turns with the primary's bundles.
    if sent.idempotency.is_some()
        && tx.records.find(&records::out_of_turn().id(&sent.summary().id.0))?.is_some()
    {
        return Ok(TimeBounds { early: time, late: Time(u64::MAX) });
    }
    Ok(TimeBounds { early: time, late: time + (sent.queued_by - sent.queued_after) })
}

/// The time before which no later header may stand for this bundle without naming it.
///
/// A backup can hold a bundle undated, and each copy of the phone then gives it an expiry of its own. Say one
/// makes it 12:00 and another 12:30. If a notice at 12:10 merely counted it among others, the recipient could
/// not know the second copy's envelope for the same bundle, and would deliver what it had called expired. So
/// the edge's horizon goes by the latest expiry that any copy can give.
pub(super) fn latest_expiry(tx: &mut Transaction, sent: &SentBundle) -> Result<Time> {
    let latest = tx.records.find(&records::latest_expiries().id(&sent.summary().id.0))?;
    Ok(latest.unwrap_or_default().max(sent.expires_at))
}

/// Whether a backup can have held the bundle undated. Its original may then have signed any earlier time.
pub(super) fn may_be_dated_twice(tx: &mut Transaction, sent: &SentBundle) -> Result<bool> {
    Ok(tx.records.find(&records::latest_expiries().id(&sent.summary().id.0))?.is_some())
}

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
        tx.records.put(&records::latest_expiries().id(&bundle.0), &(bounds.late + valid_for))?;
        // Another process may be a restored backup's, whose original has signed an earlier time.
        if tx.clock.is_from_this_process(&moment) {
            note_counted_time(tx, &sent, likeliest)?;
        }
    } else if tx.clock.is_anchored() && sent.queued_by > latest {
        // No checkpoint would ever follow it.
        sent.queued_by = latest;
    } else {
        return Ok(Some(sent));
    }
    tx.records.put(&records::sent_bundles().id(&bundle.0), &sent)?;
    Ok(Some(sent))
}
