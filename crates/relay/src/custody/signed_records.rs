//! Signed objects that are not part of the directory. With them a relay is the authority's witness.

use std::collections::BTreeMap;

use postern_store::{Location, Store};
use postern_wire::{PublicKey, Signable, WireError, pb};

use super::record::{SignedKind, SignedRecord};

/// By kind and number. Kinds of which only the newest is kept have the number 0.
#[derive(Default)]
pub(crate) struct SignedRecords(BTreeMap<(SignedKind, u64), SignedRecord>);

impl SignedRecords {
    /// By epoch, and then by key, since an epoch can have several.
    pub(crate) fn signer_number(signed: &pb::Signed) -> Result<u64, WireError> {
        let card = pb::SignerCard::unverified(signed)?;
        let PublicKey([a, b, c, d, ..]) = PublicKey::parse(&card.key)?;
        Ok(u64::from(card.epoch) << 32 | u64::from(u32::from_be_bytes([a, b, c, d])))
    }

    pub(crate) fn save(&mut self, store: &mut Store, kind: SignedKind, number: u64, signed: &pb::Signed) {
        let record = SignedRecord::write(store, kind, signed);
        self.put(store, kind, number, record);
    }

    pub(super) fn put(&mut self, store: &mut Store, kind: SignedKind, number: u64, record: SignedRecord) {
        if let Some(old) = self.0.insert((kind, number), record) {
            store.free(old.at);
        }
    }

    pub(crate) fn forget(&mut self, store: &mut Store, kind: SignedKind) {
        self.0
            .extract_if((kind, 0)..=(kind, u64::MAX), |_, _| true)
            .for_each(|(_, record)| store.free(record.at));
    }

    pub(crate) fn all(&self, kind: SignedKind) -> impl Iterator<Item = pb::Signed> {
        self.0.range((kind, 0)..=(kind, u64::MAX)).map(|(_, record)| record.signed())
    }

    pub(crate) fn newest(&self, kind: SignedKind) -> Option<pb::Signed> {
        self.0.get(&(kind, 0)).map(SignedRecord::signed)
    }

    pub(super) fn rewrite_if(&mut self, store: &mut Store, picked: &dyn Fn(Location) -> bool) {
        for ((kind, _), record) in self.0.iter_mut().filter(|(_, record)| picked(record.at)) {
            record.rewrite(store, *kind);
        }
    }
}

/// The number in a `Followed` record.
pub(crate) fn number_in(record: &pb::Signed) -> u64 {
    record.payload.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}
