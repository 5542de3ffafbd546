//! Tells a repeated send from another bundle under the same idempotency key.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_wire::{BundleId, Hash};

use super::bundles::{deliveries, sent_bundle};
use crate::records::{self, Intent};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Result, Sent};

/// A retry may count its validity down to the same deadline.
const DEADLINE_SLACK: Duration = Duration::from_secs(2);

impl Outgoing<'_> {
    /// Whoever lacks the key cannot test a guess at the payload.
    pub(super) fn intent(&self) -> Intent {
        let key = Hash::of(&[b"postern/1/intent\0", self.idempotency_key.unwrap_or_default().as_bytes()]);
        Intent { payload: Hash::of(&[&key.0, self.payload]), valid_for: self.valid_for }
    }
}

/// The bundle that has the key, if `outgoing` asks for the same. `body_bytes` is its size when sealed.
pub(super) fn repeat(
    tx: &mut Transaction,
    first: BundleId,
    outgoing: &Outgoing,
    body_bytes: usize,
) -> Result<Sent> {
    let (sent, deliveries) = (sent_bundle(tx, first)?, deliveries(tx, first)?);
    let names = BTreeSet::from_iter(deliveries.iter().map(|delivery| &delivery.to[..]));
    let deadline = tx.clock.counted(tx.now) + outgoing.valid_for;
    let has_same_deadline = (deadline - sent.expires_at).max(sent.expires_at - deadline) <= DEADLINE_SLACK;
    // Format 1 kept no intent, which leaves the recipients and the size to go by.
    let has_same_intent = tx.records.find(&records::intents().id(&first.0))?.is_none_or(|intent| {
        intent.payload == outgoing.intent().payload
            && (intent.valid_for == outgoing.valid_for || has_same_deadline)
    });
    if has_same_intent
        && names == BTreeSet::from_iter(outgoing.names())
        && sent.body_bytes as usize == body_bytes
    {
        return Ok(sent.summary());
    }
    Err(Error::BadInput(
        "that idempotency key belongs to another bundle, with other content, recipients or validity",
    ))
}
