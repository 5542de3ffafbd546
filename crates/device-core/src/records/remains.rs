//! The keys that a damaged store still has, for a [rescue](crate::rescue) to choose from.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;

use super::{Key, Records, SentBundle, decode, end};
use crate::store::KeyBytes;
use crate::{Error, Result};

/// Each is erased in the end, unless it is kept.
pub(crate) struct Remains(BTreeSet<KeyBytes>);

impl Remains {
    pub(crate) fn of(records: &mut Records) -> Result<Self> {
        Ok(Self(records.0.keys()?.into_iter().collect()))
    }

    /// What follows the prefix in each key that has it.
    pub(crate) fn under<T>(&self, records: &mut Records, prefix: &Key<T>) -> Result<Vec<KeyBytes>> {
        let from = records.stored(prefix)?;
        Ok(self.0.range(from.clone()..end(&from)).map(|key| key[from.len()..].into()).collect())
    }

    /// The numbers that end the keys with the prefix.
    pub(crate) fn numbers<T>(&self, records: &mut Records, prefix: &Key<T>) -> Result<Vec<u64>> {
        let ends = self.under(records, prefix)?;
        Ok(ends.iter().filter_map(|end| Some(u64::from_be_bytes(*end.last_chunk()?))).collect())
    }

    /// Those with the prefix that can be read.
    pub(crate) fn read<T: DeserializeOwned>(&self, records: &mut Records, prefix: &Key<T>) -> Result<Vec<T>> {
        let from = records.stored(prefix)?;
        self.0.range(from.clone()..end(&from)).filter_map(|key| read(records, key).transpose()).collect()
    }

    /// Each with whether it is [filed](Records::file_under), which this notes anew, since that note may be lost.
    pub(crate) fn sent_bundles(&self, records: &mut Records) -> Result<Vec<(SentBundle, bool)>> {
        let (filed, table) = (super::filed(), super::sent_bundles());
        let is_filed = |key: &[u8]| {
            key.starts_with(filed.bytes()) && key.get(1 + size_of::<u64>()..) == Some(table.bytes())
        };
        let mut bundles = Vec::new();
        for key in self.0.iter().filter(|key| is_filed(key) || key.starts_with(table.bytes())) {
            let Some(sent) = read::<SentBundle>(records, key)? else { continue };
            if is_filed(key) {
                records.file_under(sent.id(), sent.number)?;
            }
            bundles.push((sent, is_filed(key)));
        }
        Ok(bundles)
    }

    /// All that have the prefix.
    pub(crate) fn keep<T>(&mut self, records: &mut Records, prefix: &Key<T>) -> Result<()> {
        let from = records.stored(prefix)?;
        self.0.extract_if(from.clone()..end(&from), |_| true).for_each(drop);
        Ok(())
    }

    pub(crate) fn erase_the_rest(self, records: &mut Records) -> Result<()> {
        records.forget_numbers();
        self.0.into_iter().try_for_each(|key| records.0.delete(&key, &[&key[..], &[0]].concat()))
    }
}

impl Records {
    /// As [`Self::find`], but one that is damaged counts as absent.
    pub(crate) fn find_readable<T: DeserializeOwned>(&mut self, key: &Key<T>) -> Result<Option<T>> {
        let key = self.stored(key)?;
        read(self, &key)
    }
}

fn read<T: DeserializeOwned>(records: &mut Records, key: &[u8]) -> Result<Option<T>> {
    match records.0.get(key).and_then(|value| value.map(decode).transpose()) {
        Err(Error::Damaged(_)) => Ok(None),
        record => record,
    }
}
