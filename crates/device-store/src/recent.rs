//! Writes that the table does not have yet, laid over it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use super::KeyBytes;
use crate::{Error, Result};

/// One step of a stored batch.
#[derive(Serialize, Deserialize)]
pub(super) enum Write<'a> {
    Put(#[serde(serialize_with = "whole")] &'a [u8], #[serde(serialize_with = "whole")] &'a [u8]),
    Delete(#[serde(serialize_with = "whole")] &'a [u8], #[serde(serialize_with = "whole")] &'a [u8]),
}

/// Serde would take a slice byte by byte.
fn whole<S: Serializer>(bytes: &&[u8], serializer: S) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Default)]
pub(super) struct Recent {
    rows: BTreeMap<KeyBytes, Bytes>,
    /// The start and end of each range in which the table's rows are gone. No two touch.
    deleted: BTreeMap<KeyBytes, KeyBytes>,
}

impl Recent {
    pub(super) fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// How many statements a merge takes.
    pub(super) fn write_count(&self) -> usize {
        self.rows.len() + self.deleted.len()
    }

    pub(super) fn put(&mut self, key: &[u8], value: Bytes) {
        self.rows.insert(KeyBytes::from_slice(key), value);
    }

    /// Returns whether there were any.
    pub(super) fn remove(&mut self, from: &[u8], to: &[u8]) -> bool {
        self.rows.extract_if(KeyBytes::from_slice(from)..KeyBytes::from_slice(to), |_, _| true).count() > 0
    }

    /// Hides the table's rows in `from..to`.
    pub(super) fn hide(&mut self, from: &[u8], to: &[u8]) {
        let (mut from, mut to) = (KeyBytes::from_slice(from), KeyBytes::from_slice(to));
        while let Some((start, end)) = self.last_deleted_by(&to).filter(|(_, end)| **end >= from) {
            let start = start.clone();
            (from, to) = (from.min(start.clone()), to.max(end.clone()));
            self.deleted.remove(&start);
        }
        self.deleted.insert(from, to);
    }

    pub(super) fn replay(&mut self, mut batch: &[u8]) -> Result<()> {
        while !batch.is_empty() {
            let write;
            (write, batch) = postcard::take_from_bytes(batch).map_err(Error::damaged)?;
            match write {
                Write::Put(key, value) => self.put(key, Bytes::copy_from_slice(value)),
                Write::Delete(from, to) => {
                    self.remove(from, to);
                    self.hide(from, to);
                }
            }
        }
        Ok(())
    }

    /// `None` if only the table can tell.
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        match self.rows.get(key) {
            Some(value) => Some(Some(value.clone())),
            None => self.last_deleted_by(key).filter(|(_, end)| key < &end[..]).map(|_| None),
        }
    }

    /// The first stretch of `from..to` in which the table's rows still count. It may be empty.
    pub(super) fn first_unhidden<'a>(&'a self, from: &'a [u8], to: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        let start = self.last_deleted_by(from).map_or(from, |(_, end)| from.max(end)).min(to);
        let next = self.deleted.range::<[u8], _>((Excluded(start), Unbounded)).next();
        (start, next.map_or(to, |(end, _)| to.min(end)))
    }

    pub(super) fn rows(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&KeyBytes, &Bytes)> {
        self.rows.range::<[u8], _>((Included(from), Excluded(to)))
    }

    /// The ranges to delete from the table, and then the rows to put there.
    pub(super) fn into_writes(self) -> (BTreeMap<KeyBytes, KeyBytes>, BTreeMap<KeyBytes, Bytes>) {
        (self.deleted, self.rows)
    }

    fn last_deleted_by(&self, key: &[u8]) -> Option<(&KeyBytes, &KeyBytes)> {
        self.deleted.range::<[u8], _>((Unbounded, Included(key))).next_back()
    }
}
