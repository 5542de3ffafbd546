//! Tells a repeated send from another bundle under the same idempotency key, and lets recipients do so.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_names::name_key;
use postern_seal::{PayloadKey, RepeatId};
use postern_wire::limits::{CHUNK_TAG_BYTES, PAYLOAD_BYTES_MAX, VALIDITY_MAX};
use postern_wire::{BundleId, GrantId, Hash, Receipt, Time, chunk_count};

use super::bundles::{deliveries, sent_bundle};
use crate::directory::Directory;
use crate::records::{self, CopyId, Intent, Key, SentBundle};
use crate::transaction::Transaction;
use crate::{Error, Outgoing, Reason, Result, Sent};

/// A retry may count its validity down to the same deadline.
const DEADLINE_SLACK: Duration = Duration::from_secs(2);
/// Well over the time by which one copy's bundle must precede another's to come first.
const BRANCH_SLACK: Duration = Duration::from_secs(10);

pub(super) const KEY_TAKEN: Error = Error::BadInput(
    "that idempotency key belongs to another bundle, with other content, recipients or validity",
);

impl Outgoing<'_> {
    /// Whoever lacks the key cannot test a guess at the payload.
    pub(super) fn intent(&self) -> Intent {
        let key = Hash::of(&[b"postern/1/intent\0", self.idempotency_key.unwrap_or_default().as_bytes()]);
        Intent { payload: Hash::of(&[&key.0, self.payload]), valid_for: self.valid_for }
    }

    /// A standby has the same keys, so its repeat is the very same bundle, and the custodians' word on it covers the
    /// primary's too. With another deadline only the repeat id is the same. Other content is never dropped.
    pub(super) fn seal(&self, tx: &mut Transaction) -> Result<(PayloadKey, Bytes)> {
        let Some(key) = self.idempotency_key.filter(|_| tx.settings.failover) else {
            return Ok(PayloadKey::seal(self.payload, &mut tx.entropy));
        };
        if self.payload.len() + size_of::<RepeatId>() > PAYLOAD_BYTES_MAX {
            return Err(Error::Limit(Reason::PayloadTooLarge));
        }
        let id = Hash::of(&[b"postern/1/repeat-id\0", &tx.me.blind(key).0, &self.intent().payload.0]);
        let secret = tx.me.order_secret(key, tx.clock.counted(tx.now) + self.valid_for);
        Ok(PayloadKey::seal_with_id(id.first_half(), self.payload, &secret.0))
    }
}

/// No copy of a store can tell a repeat from a new order, nor whether it is the standby. Refusing on the primary too shows
/// the mistake on an ordinary day, and not in the middle of a takeover.
pub(crate) fn check_relative_validity(tx: &Transaction, idempotency_key: Option<&str>) -> Result<()> {
    if idempotency_key.is_some() && tx.settings.failover {
        return Err(Error::BadInput(
            "with failover on, an idempotency key needs a deadline, the same at each attempt (send_until): \
             a standby would count the validity anew, and deliver an order that has expired",
        ));
    }
    Ok(())
}

/// The validity that ends at the deadline in UTC, for a bundle that is queued in this transaction.
pub(crate) fn time_left(tx: &Transaction, deadline: Time) -> Result<Duration> {
    match deadline + tx.clock.utc_offset() - tx.clock.counted(tx.now) {
        _ if !tx.clock.can_date() => Err(Error::TimeUnknown),
        Duration::ZERO => Err(Error::BadInput("its deadline has passed, so nothing is queued")),
        left => Ok(left),
    }
}

/// Notes a receipt that another copy of this device has earned, such as the primary whose standby this is.
pub(super) fn note_rival(tx: &mut Transaction, receipt: &Receipt) -> Result<()> {
    match receipt.expires_at {
        Some(until) if Some(until) > tx.records.find(&records::rivalled_until())? => {
            tx.records.put(&records::rivalled_until(), &until)
        }
        _ => Ok(()),
    }
}

/// The recipient has signed for a bundle of this store, and so for whatever another copy had sent before.
pub(super) fn note_signed_for(tx: &mut Transaction, grant: GrantId, bundle: BundleId) -> Result<()> {
    if !tx.settings.failover {
        return Ok(());
    }
    let queued_after = sent_bundle(tx, bundle)?.queued_after.before(BRANCH_SLACK);
    tx.records.put(&records::signed_for_before().id(&grant.0), &queued_after)
}

/// From when the custodians must vouch for an order that another copy of this device may have queued first. What it
/// queued before that has expired earlier, or has earned a [rival's receipt](note_rival). Such a receipt does not say
/// which orders it covers, so they must then vouch for all.
pub(super) fn first_attempt_after(
    tx: &mut Transaction,
    grant: GrantId,
    sent: &SentBundle,
) -> Result<Option<Time>> {
    if sent.idempotency.is_none() || !tx.settings.failover {
        return Ok(None);
    }
    let signed_for_before = tx.records.find(&records::signed_for_before().id(&grant.0))?;
    let signed_for_before = if may_be_a_repeat(tx, sent)? { None } else { signed_for_before };
    Ok(Some(earliest_attempt(sent).max(signed_for_before.unwrap_or_default())))
}

fn earliest_attempt(sent: &SentBundle) -> Time {
    sent.expires_at.before(VALIDITY_MAX + BRANCH_SLACK)
}

fn after_replacement_key(copy: CopyId) -> Key<()> {
    records::after_replacement().id(&copy.bundle.0).number(copy.index)
}

/// For a copy that is bound for the name's present phone, whose custodians know nothing of what an earlier one has read.
pub(super) fn note_earlier_phone(
    tx: &mut Transaction,
    directory: &Directory,
    sent: &SentBundle,
    (copy, name): (CopyId, &str),
) -> Result<()> {
    let follows_another_phone = |grant: &GrantId| {
        let edge = directory.edge(*grant);
        edge.follows.is_some_and(|(last, revoked_by)| {
            revoked_by > earliest_attempt(sent)
                && directory.find_edge(last).is_some_and(|last| last.recipient != edge.recipient)
        })
    };
    if sent.idempotency.is_some()
        && tx.settings.failover
        && directory.grants_to(name).iter().any(follows_another_phone)
        && !may_have_reached_earlier_phone(tx, copy)?
    {
        tx.records.put(&after_replacement_key(copy), &())?;
    }
    Ok(())
}

pub(super) fn may_have_reached_earlier_phone(tx: &mut Transaction, copy: CopyId) -> Result<bool> {
    Ok(tx.records.find(&after_replacement_key(copy))?.is_some())
}

/// Whether another copy is known to have sent something that may be the same order, under another id or long ago.
pub(super) fn may_be_a_repeat(tx: &mut Transaction, sent: &SentBundle) -> Result<bool> {
    Ok(sent.idempotency.is_some()
        && tx.settings.failover
        && tx.records.find(&records::rivalled_until())?.is_some_and(|until| sent.expires_at <= until))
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
