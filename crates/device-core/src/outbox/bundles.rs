//! The records of one sent bundle.

use postern_seal::{PayloadKey, SealingPublicKey};
use postern_wire::{BundleId, Envelope, GrantId, Header};

use crate::directory::Directory;
use crate::records::{self, SentBundle, SentCopy};
use crate::transaction::Transaction;
use crate::{Delivery, Result, Sent};

pub(crate) fn deliveries(tx: &mut Transaction, id: BundleId) -> Result<Vec<Delivery>> {
    Ok(copies_of(tx, id)?
        .into_iter()
        .map(|copy| Delivery { id, state: copy.shown(), to: copy.name })
        .collect())
}

pub(crate) fn sent(tx: &mut Transaction, id: BundleId) -> Result<Option<Sent>> {
    Ok(tx.records.find(&records::sent_bundles().id(&id.0))?.map(|sent| sent.summary()))
}

pub(super) fn sent_bundle(tx: &mut Transaction, id: BundleId) -> Result<SentBundle> {
    tx.records.get(&records::sent_bundles().id(&id.0))
}

pub(super) fn save(tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
    tx.records.put(&records::sent_bundles().id(&sent.id().0), sent)
}

pub(super) fn copies_of(tx: &mut Transaction, id: BundleId) -> Result<Vec<SentCopy>> {
    tx.records.all(&records::copies().id(&id.0))
}

/// Without the payload's key it is the header alone. `None` if the recipient has no usable key.
pub(super) fn envelop(
    tx: &mut Transaction,
    directory: &Directory,
    header: Header,
    key: Option<[u8; 32]>,
) -> Option<Envelope> {
    envelop_on(tx, directory, header.grant, header, key)
}

/// For a header of either lane of that grant.
pub(super) fn envelop_on(
    tx: &mut Transaction,
    directory: &Directory,
    grant: GrantId,
    header: Header,
    key: Option<[u8; 32]>,
) -> Option<Envelope> {
    let (_, recipient) = directory.peer(directory.edge(grant).recipient).keys?;
    let payload_key = PayloadKey::from_bytes(key.unwrap_or_default());
    let whole = tx.me.sealer.seal(header, &payload_key, SealingPublicKey(recipient)).ok()?;
    Some(if key.is_some() { whole } else { whole.shrunk() })
}

pub(super) fn forget(tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
    sent.keys.iter().try_for_each(|hash| tx.records.delete(&records::idempotency().id(&hash.0)))?;
    tx.needs_scrub = true;
    tx.records.delete(&records::resent().id(&sent.id().0))?;
    tx.records.delete(&records::copies().id(&sent.id().0))?;
    tx.records.delete(&records::sent_bundles().id(&sent.id().0))?;
    tx.records.unfile(sent.id())
}
