use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use super::KeyBytes;
use crate::{Error, Result, Store};

/// Room for a usual transaction.
const UNDO_KEPT: usize = 16;

/// A store for simulated devices. Clones share the contents, as processes share a file, but they must
/// not be inside transactions at the same time.
#[derive(Default)]
pub struct MemoryStore {
    shared: Arc<Mutex<Contents>>,
    commits_seen: u64,
    /// The size when the transaction began, if there is a capacity.
    bytes_before: u64,
    undo: Vec<(KeyBytes, Option<Bytes>)>,
}

#[derive(Default, Clone)]
struct Contents {
    rows: BTreeMap<KeyBytes, Bytes>,
    commits: u64,
    capacity: Option<u64>,
    identity: u64,
    spare_keys: Option<Vec<u8>>,
    has_lost_rows: bool,
}

impl Contents {
    fn check(&self) -> Result<()> {
        if self.has_lost_rows { Err(Error::damaged("rows are lost")) } else { Ok(()) }
    }

    fn bytes(&self) -> u64 {
        self.rows.values().map(|value| value.len() as u64).sum()
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::default()
    }

    /// Plays a disk with this many bytes free. A transaction that grows past that fails.
    pub fn leave_free(&self, bytes: Option<u64>) {
        let mut contents = lock(&self.shared);
        contents.capacity = bytes.map(|bytes| contents.bytes() + bytes);
    }

    /// Plays a disk that has lost the rows for which `is_lost` says so, as it is shown their keys in order.
    pub fn lose(&self, mut is_lost: impl FnMut(&[u8]) -> bool) {
        let mut contents = lock(&self.shared);
        contents.rows.retain(|key, _| !is_lost(key));
        (contents.has_lost_rows, contents.commits) = (true, contents.commits + 1);
    }

    /// An independent copy, as a backup would be.
    pub fn snapshot(&self) -> Self {
        let contents = Contents { capacity: None, ..lock(&self.shared).clone() };
        Self { shared: Arc::new(Mutex::new(contents)), ..Self::default() }
    }

    /// The same, but the device can tell that it is a copy, as it can with a file.
    pub fn evident_copy(&self) -> Self {
        let copy = self.snapshot();
        lock(&copy.shared).identity += 1;
        copy
    }
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), ..Self::default() }
    }
}

impl Store for MemoryStore {
    fn begin(&mut self) -> Result<bool> {
        let contents = lock(&self.shared);
        let commits = contents.commits;
        self.bytes_before = contents.capacity.map_or(0, |_| contents.bytes());
        Ok(std::mem::replace(&mut self.commits_seen, commits) != commits)
    }

    fn commit(&mut self) -> Result<()> {
        if !self.undo.is_empty() {
            let contents = lock(&self.shared);
            if contents.capacity.is_some_and(|capacity| contents.bytes() > capacity.max(self.bytes_before)) {
                return Err(Error::DiskFull);
            }
            drop(contents);
            self.undo.clear();
            self.undo.shrink_to(UNDO_KEPT);
            self.commits_seen += 1;
            lock(&self.shared).commits = self.commits_seen;
        }
        Ok(())
    }

    fn identity(&self) -> u64 {
        lock(&self.shared).identity
    }

    fn roll_back(&mut self) {
        let rows = &mut lock(&self.shared).rows;
        for (key, before) in self.undo.drain(..).rev() {
            match before {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        let contents = lock(&self.shared);
        contents.check().map(|()| contents.rows.get(key).cloned())
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        let contents = lock(&self.shared);
        contents.check()?;
        let rows = contents.rows.range::<[u8], _>((Included(from), Excluded(to)));
        Ok(rows.take(limit).map(|(_, value)| value.clone()).collect())
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        let key = KeyBytes::from_slice(key);
        let before = lock(&self.shared).rows.insert(key.clone(), value.into_boxed_slice().into());
        self.undo.push((key, before));
        Ok(())
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        let rows = &mut lock(&self.shared).rows;
        let deleted = rows.extract_if(KeyBytes::from_slice(from)..KeyBytes::from_slice(to), |_, _| true);
        self.undo.extend(deleted.map(|(key, value)| (key, Some(value))));
        Ok(())
    }

    fn spare_keys(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(lock(&self.shared).spare_keys.clone())
    }

    fn keep_spare_keys(&mut self, keys: Option<&[u8]>) -> Result<()> {
        lock(&self.shared).spare_keys = keys.map(Vec::from);
        Ok(())
    }

    fn drop_lost(&mut self, flag: &[u8]) -> Result<()> {
        let mut contents = lock(&self.shared);
        if std::mem::take(&mut contents.has_lost_rows) {
            contents.rows.insert(flag.into(), Bytes::from_static(&[0]));
        }
        Ok(())
    }

    fn keys(&mut self) -> Result<Vec<KeyBytes>> {
        Ok(lock(&self.shared).rows.keys().cloned().collect())
    }

    fn room(&mut self) -> Result<u64> {
        let contents = lock(&self.shared);
        Ok(contents.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(contents.bytes()) / 2))
    }
}

fn lock(shared: &Mutex<Contents>) -> MutexGuard<'_, Contents> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
