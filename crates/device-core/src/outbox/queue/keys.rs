//! Tells a repeated send from another bundle under the same idempotency key.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_names::name_key;
use postern_wire::limits::CHUNK_TAG_BYTES;
use postern_wire::{Hash, Time, chunk_count};

use crate::outbox::bundles::{copies_of, sent_bundle};
use crate::records::{self, Intent};
use crate::transaction::Transaction;
use crate::{Attachment, Error, Recipients, Result, Sent};

/// A retry may count its validity down to the same deadline.
const DEADLINE_SLACK: Duration = Duration::from_secs(2);

/// An unset variable gives a blank key, under which a second "all clear" would pass for the repeat of the first.
pub(super) fn check(key: &str) -> Result<()> {
    if key.trim().is_empty() {
        return Err(Error::BadInput("the idempotency key is blank; give each bundle its own, or none"));
    }
    Ok(())
}

/// The hashes to list the bundle under, and what it asks for. An order is known by its key with its mission, and takes
/// the key alone too. Whoever lacks the key cannot test a guess at the payload.
pub(super) fn describe(
    tx: &Transaction,
    key: &str,
    to: Recipients,
    (payload, files): (&[u8], &[Attachment]),
    valid_for: Duration,
) -> (Vec<Hash>, Intent) {
    let keys = match to {
        Recipients::Names(_) => vec![key.to_owned()],
        Recipients::Mission(name) | Recipients::Members(name, _) => {
            vec![format!("mission\0{}\0{key}", name_key(name)), key.to_owned()]
        }
    };
    let salt = Hash::of(&[b"postern/1/intent\0", keys[0].as_bytes()]);
    let with_file = |hash: Hash, file: &Attachment| Hash::of(&[&hash.0, &records::encode(&file.listed.info)]);
    let intent = Intent { payload: files.iter().fold(Hash::of(&[&salt.0, payload]), with_file), valid_for };
    (keys.iter().map(|key| tx.me.blind(key)).collect(), intent)
}

/// An order's repeat is for those of the first, whoever has joined or left since.
pub(super) fn find_first(
    tx: &mut Transaction,
    keys: &[Hash],
    (intent, deadline): (&Intent, Option<Time>),
    to: Recipients,
    payload: &[u8],
    is_urgent: bool,
) -> Result<Option<Sent>> {
    let mut listed =
        keys.iter().filter_map(|hash| tx.records.find(&records::idempotency().id(&hash.0)).transpose());
    let Some(first) = listed.next().transpose()? else { return Ok(None) };
    let (sent, copies) = (sent_bundle(tx, first)?, copies_of(tx, first)?);
    let in_utc = |time: Time| time.before(tx.clock.utc_offset());
    let deadline = deadline.unwrap_or_else(|| in_utc(tx.clock.counted(tx.now)) + intent.valid_for);
    // A correction of the time moves the expiry that is shown, and not the one that was asked for.
    let has_same_deadline = [sent.deadline, Some(in_utc(sent.dates.expires_at))]
        .into_iter()
        .flatten()
        .any(|first| (deadline - first).max(first - deadline) <= DEADLINE_SLACK);
    let has_same_intent = match &sent.intent {
        Some(first) => {
            first.payload == intent.payload && (first.valid_for == intent.valid_for || has_same_deadline)
        }
        // Format 1 kept none, which leaves the recipients and the size to go by.
        None => {
            sent.body_bytes as usize
                == payload.len() + chunk_count(sent.body_bytes) as usize * CHUNK_TAG_BYTES
        }
    };
    let has_same_names = match to {
        Recipients::Names(names) => {
            BTreeSet::from_iter(names.iter().map(|it| name_key(it)))
                == copies.iter().map(|it| name_key(&it.name)).collect()
        }
        Recipients::Mission(_) | Recipients::Members(..) => true,
    };
    let is_same =
        sent.keys.first() == keys.first() && has_same_intent && has_same_names && sent.is_urgent == is_urgent;
    if is_same { Ok(Some(sent.summary())) } else { Err(Error::KEY_TAKEN) }
}
