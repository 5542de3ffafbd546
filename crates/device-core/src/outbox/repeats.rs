//! Tells a repeated send from another bundle under the same idempotency key.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_names::name_key;
use postern_wire::limits::CHUNK_TAG_BYTES;
use postern_wire::{BundleId, Hash, Time, chunk_count};

use super::bundles::{deliveries, sent_bundle};
use crate::records::{self, Intent};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Result, Sent};

/// A retry may count its validity down to the same deadline.
const DEADLINE_SLACK: Duration = Duration::from_secs(2);

pub(super) const KEY_TAKEN: Error = Error::BadInput(
    "that idempotency key belongs to another bundle, with other content, recipients or validity",
);

impl Outgoing<'_> {
    /// Whoever lacks the key cannot test a guess at the payload.
    pub(super) fn intent(&self) -> Intent {
        let key = Hash::of(&[b"postern/1/intent\0", self.idempotency_key.unwrap_or_default().as_bytes()]);
        Intent { payload: Hash::of(&[&key.0, self.payload]), valid_for: self.valid_for }
    }
}

/// The validity that ends at the deadline in UTC, for a bundle that is queued in this transaction.
pub(crate) fn time_left(tx: &Transaction, deadline: Time) -> Result<Duration> {
    match deadline + tx.clock.utc_offset() - tx.clock.counted(tx.now) {
        _ if !tx.clock.can_date() => Err(Error::TimeUnknown),
        Duration::ZERO => Err(Error::BadInput("its deadline has passed, so nothing is queued")),
        left => Ok(left),
    }
}

/// The bundle that has the key, if `outgoing` asks for the same.
pub(super) fn repeat(tx: &mut Transaction, first: BundleId, outgoing: &Outgoing) -> Result<Sent> {
    let (sent, deliveries) = (sent_bundle(tx, first)?, deliveries(tx, first)?);
    let names = BTreeSet::from_iter(deliveries.iter().map(|delivery| name_key(&delivery.to)));
    let deadline = tx.clock.counted(tx.now) + outgoing.valid_for;
    let has_same_deadline = (deadline - sent.expires_at).max(sent.expires_at - deadline) <= DEADLINE_SLACK;
    // Format 1 kept no intent, which leaves the recipients and the size to go by.
    let tag_bytes = chunk_count(sent.body_bytes) as usize * CHUNK_TAG_BYTES;
    let has_same_size = sent.body_bytes as usize == outgoing.payload.len() + tag_bytes;
    let has_same_intent =
        tx.records.find(&records::intents().id(&first.0))?.map_or(has_same_size, |intent| {
            intent.payload == outgoing.intent().payload
                && (intent.valid_for == outgoing.valid_for || has_same_deadline)
        });
    if has_same_intent && names == outgoing.name_keys() {
        return Ok(sent.summary());
    }
    Err(KEY_TAKEN)
}
