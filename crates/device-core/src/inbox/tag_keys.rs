//! The keys under which receipts are tagged for the custodians that get them from another.

use postern_wire::{PublicKey, TagKey};

use crate::transaction::Transaction;

#[derive(Default)]
pub(super) struct TagKeys(Vec<(PublicKey, TagKey)>);

impl TagKeys {
    /// Remembers them until it is asked for others.
    pub(super) fn with(&mut self, tx: &Transaction, relays: impl Iterator<Item = PublicKey>) -> Vec<TagKey> {
        let key_with = |relay| {
            let known = self.0.iter().copied().find(|(owner, _)| *owner == relay);
            known.or_else(|| Some((relay, TagKey::at_device(tx.me.network, &tx.me.signing, relay)?)))
        };
        self.0 = relays.filter_map(key_with).collect();
        self.0.iter().map(|(_, key)| *key).collect()
    }
}
