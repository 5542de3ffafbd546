//! Drops an order that a sender's standby has sent again, in a bundle of its own.

use std::time::Duration;

use postern_seal::RepeatId;
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{DeviceId, Header};

use crate::Result;
use crate::records::{self, Key, Repeatable};
use crate::transaction::Transaction;

/// By this device's clock, a sender may seem to have forgotten its idempotency key this much too soon.
const CLOCKS_APART_MAX: Duration = Duration::from_secs(3600);

/// Returns whether the order is new. The id alone does not tell: this device may have been offline since the sender
/// forgot its idempotency key, and so have had no occasion to forget the id.
pub(super) fn note_repeat_id(
    tx: &mut Transaction,
    sender: DeviceId,
    id: RepeatId,
    header: &Header,
) -> Result<bool> {
    if tx
        .records
        .find(&key(sender, id))?
        .is_some_and(|first| first.until.is_none_or(|until| header.queued_after < until))
    {
        return Ok(false);
    }
    let until = tx.clock.counted(tx.now) + VALIDITY_MAX;
    tx.records.put(&records::ageing_repeat_ids().number(until.0).id(&sender.0).id(&id), &(sender, id))?;
    let until = Some(header.expires_at.clamp(until.before(CLOCKS_APART_MAX), until));
    tx.records.put(&key(sender, id), &Repeatable { until })?;
    Ok(true)
}

pub(super) fn forget_old_repeat_ids(tx: &mut Transaction) -> Result<()> {
    let passed = tx.clock.passed(tx.now);
    let due = records::ageing_repeat_ids().number(passed.0);
    for (sender, id) in tx.records.between(&records::ageing_repeat_ids(), &due, usize::MAX)? {
        // A new order may have taken the id over.
        if tx.records.find(&key(sender, id))?.is_some_and(|order| order.until <= Some(passed)) {
            tx.records.delete(&key(sender, id))?;
        }
    }
    tx.records.delete_between(&records::ageing_repeat_ids(), &due)
}

fn key(sender: DeviceId, id: RepeatId) -> Key<Repeatable> {
    records::repeat_ids().id(&sender.0).id(&id)
}
