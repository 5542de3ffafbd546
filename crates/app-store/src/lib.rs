//! A device's store for browsers, which offer files but no SQLite: an ordered map in memory, and an encrypted log
//! of its transactions.
//!
//! The log is kept twice, in two files of the same bytes. That one choice does three jobs. What is damaged in one
//! file is mended from the other. A torn end is told from damage, since only one file is written at a time. And
//! compacting needs no free space, since it replaces one file while the other stands.

mod copies;
mod format;
mod log;
mod medium;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use postern_device_core::{Result, Store};

use crate::copies::Copies;
use crate::log::Log;
pub use crate::medium::Medium;

pub type Files = [Box<dyn Medium>; 2];

/// An open store. It must be the only one on its files.
pub struct Vault(Arc<Mutex<Log>>);

impl Vault {
    /// What the store was made with, which takes no key to read. `None` if the files hold no store.
    pub fn label(files: Files) -> Result<Option<Vec<u8>>> {
        Ok(Copies::new(files).newest_header()?.map(|header| header.label))
    }

    /// Refuses files that hold a store. The label stays readable, and is for whatever leads to the key.
    pub fn create(files: Files, key: &[u8; 32], label: &[u8]) -> Result<Self> {
        Log::create(Copies::new(files), key, label).map(|log| Self(Arc::new(log.into())))
    }

    /// A store that is refused is left as it is.
    pub fn open(files: Files, key: &[u8; 32]) -> Result<Self> {
        Log::open(Copies::new(files), key).map(|log| Self(Arc::new(log.into())))
    }

    /// Overwrites the label, and empties the files. It needs no key.
    pub fn erase(files: Files) -> Result<()> {
        Copies::new(files).erase()
    }

    pub fn opens_with(&self, key: &[u8; 32]) -> bool {
        lock(&self.0).opens_with(key)
    }

    /// Shelves with different numbers share no key. Only one at a time may be in a transaction.
    pub fn shelf(&self, number: u8) -> Shelf {
        Shelf { log: self.0.clone(), number, commits_seen: None, has_written: false }
    }

    /// Makes one write of all the transactions in `work`. If this fails they are all undone, though each has
    /// seemed to commit, so whoever made them must read its state again.
    pub fn at_once<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        lock(&self.0).begin_group();
        let result = work();
        let mut log = lock(&self.0);
        log.end_group();
        result.and_then(|value| log.commit().map(|()| value)).inspect_err(|_| log.roll_back())
    }

    /// Has the disk's room tried for again when it next matters. Nothing tells when other programs have changed it.
    pub fn forget_room(&self) {
        lock(&self.0).forget_room();
    }

    /// Writes both files anew, so that nothing deleted is left in them.
    pub fn compact(&self) -> Result<()> {
        lock(&self.0).compact()
    }
}

pub struct Shelf {
    log: Arc<Mutex<Log>>,
    number: u8,
    commits_seen: Option<u64>,
    has_written: bool,
}

impl Shelf {
    fn key(&self, key: &[u8]) -> Bytes {
        [&[self.number], key].concat().into()
    }
}

impl Store for Shelf {
    fn begin(&mut self) -> Result<bool> {
        let mut log = lock(&self.log);
        log.begin();
        let commits = *log.commits_on(self.number);
        Ok(self.commits_seen.replace(commits) != Some(commits))
    }

    fn commit(&mut self) -> Result<()> {
        let mut log = lock(&self.log);
        log.commit()?;
        if std::mem::take(&mut self.has_written) {
            let commits = log.commits_on(self.number);
            *commits += 1;
            self.commits_seen = Some(*commits);
        }
        Ok(())
    }

    fn roll_back(&mut self) {
        self.has_written = false;
        lock(&self.log).roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        lock(&self.log).get(&self.key(key))
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        lock(&self.log).range(self.key(from)..self.key(to), limit)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        self.has_written = true;
        lock(&self.log).put(self.key(key), value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.has_written = true;
        lock(&self.log).delete(self.key(from)..self.key(to));
        Ok(())
    }

    fn room(&mut self) -> Result<u64> {
        Ok(lock(&self.log).room())
    }

    fn has_room_for(&mut self, bytes: u64) -> Result<bool> {
        Ok(lock(&self.log).has_room_for(bytes))
    }

    /// Deleted values stay, encrypted, until they are half of the log.
    fn scrub(&mut self) -> bool {
        let mut log = lock(&self.log);
        log.tend_reserve().is_ok() && (!log.is_worth_compacting() || log.compact().is_ok())
    }
}

fn lock(log: &Mutex<Log>) -> MutexGuard<'_, Log> {
    log.lock().unwrap_or_else(PoisonError::into_inner)
}
