//! The records of one sent bundle: its body, its recipients and its envelopes.

use bytes::Bytes;
use postern_seal::{PayloadKey, SealingPublicKey};
use postern_wire::{BundleId, Envelope, GrantId, Header};

use super::unconfirmed::shown_state;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, SentBundle};
use crate::transaction::Transaction;
use crate::{Delivery, Error, Result, Sent};

pub(crate) fn deliveries(tx: &mut Transaction, id: BundleId) -> Result<Vec<Delivery>> {
    let addressees = tx.records.all(&records::addressees().id(&id.0))?;
    let delivery = |(index, addressee): (_, Addressee)| {
        let state = shown_state(tx, CopyId { bundle: id, index }, addressee.state)?;
        Ok(Delivery { id, to: addressee.name, state })
    };
    (0..).zip(addressees).map(delivery).collect()
}

pub(crate) fn sent(tx: &mut Transaction, id: BundleId) -> Result<Option<Sent>> {
    Ok(tx.records.find(&records::sent_bundles().id(&id.0))?.map(|sent| sent.summary()))
}

pub(super) fn sent_bundle(tx: &mut Transaction, bundle: BundleId) -> Result<SentBundle> {
    tx.records.get(&records::sent_bundles().id(&bundle.0))
}

pub(super) fn chunk(tx: &mut Transaction, bundle: BundleId, index: u32) -> Result<Bytes> {
    tx.records.get(&records::bodies().id(&bundle.0).number(index))
}

/// `None` if the recipient has no usable key.
pub(super) fn envelop(
    tx: &mut Transaction,
    directory: &Directory,
    header: Header,
    sent: &SentBundle,
) -> Result<Option<Envelope>> {
    let key = sent.key.ok_or_else(|| Error::Damaged("a queued bundle has no key".into()))?;
    Ok(wrap(tx, directory, header, key))
}

pub(super) fn wrap(
    tx: &mut Transaction,
    directory: &Directory,
    header: Header,
    key: [u8; 32],
) -> Option<Envelope> {
    let (_, recipient) = directory.peer(directory.edge(header.grant).recipient).keys?;
    tx.me.sealer.seal(header, &PayloadKey::from_bytes(key), SealingPublicKey(recipient)).ok()
}

pub(super) fn forget(tx: &mut Transaction, bundle: BundleId, sent: &SentBundle) -> Result<()> {
    if let Some(hash) = sent.idempotency {
        tx.records.delete(&records::idempotency().id(&hash.0))?;
        tx.records.delete(&records::intents().id(&bundle.0))?;
        tx.records.delete(&records::out_of_turn().id(&bundle.0))?;
        tx.records.delete(&records::ticketed().id(&bundle.0))?;
        if let Some(hash) = tx.records.find(&records::order_keys().id(&bundle.0))? {
            tx.records.delete(&records::idempotency().id(&hash.0))?;
            tx.records.delete(&records::order_keys().id(&bundle.0))?;
        }
    }
    tx.needs_scrub = true;
    tx.records.delete(&records::counted_times().id(&bundle.0))?;
    tx.records.delete(&records::order_missions().id(&bundle.0))?;
    tx.records.delete(&records::inherited().id(&bundle.0))?;
    tx.records.delete(&records::cancel_refusals().id(&bundle.0))?;
    tx.records.delete(&records::left_bare().id(&bundle.0))?;
    tx.records.delete(&records::left_behind().id(&bundle.0))?;
    tx.records.delete(&records::unvouchable().id(&bundle.0))?;
    tx.records.delete(&records::lapsed().id(&bundle.0))?;
    tx.records.delete(&records::deadlines().id(&bundle.0))?;
    tx.records.delete(&records::undated().id(&bundle.0))?;
    tx.records.delete(&records::latest_expiries().id(&bundle.0))?;
    tx.records.delete(&records::addressees().id(&bundle.0))?;
    tx.records.delete(&records::sent_bundles().id(&bundle.0))?;
    tx.records.unfile(bundle)
}

impl CopyId {
    pub(super) fn key(self) -> records::Key<Addressee> {
        records::addressees().id(&self.bundle.0).number(self.index)
    }

    pub(super) fn left_behind_key(self) -> records::Key<()> {
        records::left_behind().id(&self.bundle.0).number(self.index)
    }

    pub(super) fn unvouchable_key(self) -> records::Key<()> {
        records::unvouchable().id(&self.bundle.0).number(self.index)
    }

    pub(super) fn inherited_key(self) -> records::Key<()> {
        records::inherited().id(&self.bundle.0).number(self.index)
    }
}

pub(super) fn entry_key(grant: GrantId, seq: u64) -> records::Key<records::Entry> {
    records::entries().id(&grant.0).number(seq)
}
