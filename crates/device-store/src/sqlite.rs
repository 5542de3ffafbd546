//! The store on a disk: a table, and the batches of writes that it does not have yet.
//!
//! Most of a bundle's records are keyed by its random id, and are rewritten or deleted within moments. Written one by
//! one, a thousand bundles would touch a thousand pages of the index in each commit. So a transaction with many writes
//! stores them all as one row, a *batch*, which is as durable as any other. Reads see the batches laid over the table,
//! in memory. At the next scrub, or once there are too many, they are *merged*: the table takes what is left of them,
//! in the order of its keys, and they are deleted. Say that a bundle comes, and is confirmed within the second. Its
//! inbox row then never reaches the table.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use postern_device_core::store::{NOT_PARKED_HERE, Parked};

use super::KeyBytes;
use super::recent::{Recent, Write};
use super::table::Table;
use crate::{Error, Result, Store};

/// Batches are keyed by this and their number. Every record's key comes after the end.
const BATCHES: &[u8] = b"\x01";
const BATCHES_END: &[u8] = b"\x02";
/// Fewer writes than this do not start a batch, and fewer rows do not repay asking the table for its spans.
const WRITES_MIN: usize = 128;
/// Bounds the memory that batches take, and the time to read or merge them.
const BATCHED_BYTES_MAX: usize = 32 << 20;
/// A longer value has pages of its own, and gains nothing by being written twice.
const BATCHED_VALUE_BYTES_MAX: usize = 4 << 10;

/// One SQLite file that only its owner can read.
pub struct SqliteStore {
    table: Table,
    /// The table's version at the last `begin`.
    begun_version: Option<u64>,
    /// The version at which `unmerged` was read, unless a failure has made it wrong.
    read_version: Option<u64>,
    unmerged: Unmerged,
    open: Option<OpenTransaction>,
}

#[derive(Default)]
struct Unmerged {
    /// The stored batches, and the open transaction's writes.
    recent: Recent,
    batches: u64,
    bytes: usize,
    /// How many of the table's rows the merge has to delete, at the most.
    hidden_rows: usize,
    /// Another process made some of the batches. Two that took turns to add one would each read them all every time.
    is_foreign: bool,
    /// By their first byte, the first and the last key in the table. Most look-ups that find nothing end here.
    spans: BTreeMap<u8, Option<(KeyBytes, KeyBytes)>>,
}

#[derive(Default)]
struct OpenTransaction {
    batch: Vec<u8>,
    writes: usize,
    /// It has merged, and writes straight to the table.
    is_direct: bool,
}

impl SqliteStore {
    /// Creates the file if need be. A `key` encrypts every value; row keys hold only opaque ids and counters.
    pub fn open(path: &Path, key: Option<&[u8; 32]>) -> Result<Self> {
        let table = Table::open(path, key)?;
        Ok(Self { table, begun_version: None, read_version: None, unmerged: Unmerged::default(), open: None })
    }

    /// Returns the table's version.
    fn read_batches(&mut self) -> Result<u64> {
        let version = self.table.version()?;
        if self.read_version != Some(version) {
            let (mut unmerged, mut replayed) = (Unmerged::default(), Ok(()));
            self.table.scan(BATCHES, BATCHES_END, |_, batch| {
                (unmerged.batches, unmerged.bytes) = (unmerged.batches + 1, unmerged.bytes + batch.len());
                unmerged.is_foreign = true;
                replayed = unmerged.recent.replay(&batch);
                replayed.is_ok()
            })?;
            replayed?;
            (self.unmerged, self.read_version) = (unmerged, Some(version));
        }
        Ok(version)
    }

    /// Outside a transaction, the batches and the table must still be those of one moment.
    fn read<T>(&mut self, read: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        if self.open.is_some() {
            return read(self);
        }
        self.read_alone(&read)
            .or_else(|error| if error == Error::mending() { self.read_alone(&read) } else { Err(error) })
    }

    fn read_alone<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let result = self.table.begin_reading().and_then(|()| self.read_batches()).and_then(|_| read(self));
        self.table.roll_back();
        // Afterwards, since the zeros of a wipe that is under way read as damage, and cached pages as records.
        if self.table.has_wipe_begun() { Err(Error::NotJoined) } else { result }
    }

    fn merge(&mut self) -> Result<()> {
        self.open.get_or_insert_default().is_direct = true;
        let Unmerged { recent, batches, .. } = std::mem::take(&mut self.unmerged);
        if batches > 0 {
            self.table.release_room();
            self.table.delete(BATCHES, BATCHES_END)?;
        }
        let (deleted, rows) = recent.into_writes();
        deleted.iter().try_for_each(|(from, to)| self.table.delete(from, to))?;
        rows.iter().try_for_each(|(key, value)| self.table.put(key, value))
    }

    /// Returns whether a write of this size is to go straight to the table, which then has all before it.
    ///
    /// On a disk that may fill, each one does, since the room that is left is judged by the table's pages.
    fn goes_direct(&mut self, bytes: usize) -> Result<bool> {
        let Some(open) = self.open.as_ref().filter(|open| !open.is_direct) else { return Ok(true) };
        let is_direct = !self.table.is_roomy()
            || self.unmerged.is_foreign
            || bytes > BATCHED_VALUE_BYTES_MAX
            || self.unmerged.bytes + open.batch.len() > BATCHED_BYTES_MAX;
        if is_direct {
            self.merge()?;
        }
        Ok(is_direct)
    }

    fn add_to_batch(&mut self, write: &Write) {
        let open = self.open.get_or_insert_default();
        open.writes += 1;
        postcard::to_io(write, &mut open.batch).expect("a vector takes any write");
    }

    /// False only if the table has no key from `first` through `last`.
    fn may_be_in_table(&mut self, first: &[u8], last: &[u8]) -> Result<bool> {
        let Unmerged { recent, spans, .. } = &mut self.unmerged;
        let letter = first.first().copied().unwrap_or(u8::MAX);
        if recent.row_count() < WRITES_MIN || letter == u8::MAX || last > &[letter + 1][..] {
            return Ok(true);
        }
        if let Entry::Vacant(unknown) = spans.entry(letter) {
            unknown.insert(self.table.span(&[letter], &[letter + 1])?);
        }
        Ok(spans[&letter].as_ref().is_some_and(|(least, most)| first <= &most[..] && &least[..] <= last))
    }

    fn select(&mut self, from: &[u8], to: &[u8], count_max: usize, bytes_max: usize) -> Result<Vec<Bytes>> {
        if from >= to || count_max == 0 {
            return Ok(Vec::new());
        }
        let mut unread = if self.may_be_in_table(from, to)? { from } else { to };
        let (recent, mut values, mut bytes) = (&self.unmerged.recent, Vec::new(), 0);
        let mut take = |value: Bytes| {
            bytes += value.len();
            values.push(value);
            values.len() < count_max && bytes < bytes_max
        };
        let (mut newer, mut wants_more) = (recent.rows(from, to).peekable(), true);
        while wants_more
            && let (start, end) = recent.first_unhidden(unread, to)
            && start < end
        {
            self.table.scan(start, end, |key, stored| {
                let mut is_replaced = false;
                while wants_more && let Some((own, value)) = newer.next_if(|(own, _)| &own[..] <= key) {
                    (is_replaced, wants_more) = (&own[..] == key, take(value.clone()));
                }
                wants_more = wants_more && (is_replaced || take(stored));
                wants_more
            })?;
            unread = end;
        }
        while wants_more && let Some((_, value)) = newer.next() {
            wants_more = take(value.clone());
        }
        Ok(values)
    }

    fn merge_stored_batches(&mut self) -> Result<()> {
        if self.read(|store| Ok(store.unmerged.batches))? == 0 {
            return Ok(());
        }
        // The device has yet to hear of what others have written.
        let begun_version = self.begun_version;
        let merged = self.begin().and_then(|_| self.merge()).and_then(|()| self.commit());
        self.begun_version = begun_version;
        merged.inspect_err(|_| self.roll_back())
    }
}

impl Store for SqliteStore {
    fn begin(&mut self) -> Result<bool> {
        self.table.begin()?;
        let version = self.read_batches()?;
        self.open = Some(OpenTransaction::default());
        Ok(self.begun_version.replace(version) != Some(version))
    }

    fn commit(&mut self) -> Result<()> {
        if let Some(open) = self.open.as_ref().filter(|open| !open.is_direct && open.writes > 0) {
            let Unmerged { batches, bytes, recent, hidden_rows, .. } = &mut self.unmerged;
            let is_small = *batches == 0 && open.writes < WRITES_MIN;
            // On a full disk every write waits for the merge, even one that would free space.
            if is_small
                || !self.table.hold_room(recent.write_count() + *hidden_rows, *bytes + open.batch.len())?
            {
                self.merge()?;
            } else {
                (*batches, *bytes) = (*batches + 1, *bytes + open.batch.len());
                self.table.put(&[BATCHES, &batches.to_be_bytes()].concat(), &open.batch)?;
            }
        }
        self.table.commit()?;
        self.open = None;
        Ok(())
    }

    fn roll_back(&mut self) {
        if self.open.take().is_some_and(|open| open.is_direct || open.writes > 0) {
            (self.unmerged, self.read_version) = Default::default();
        }
        self.table.roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|store| match store.unmerged.recent.get(key) {
            Some(value) => Ok(value),
            None if store.may_be_in_table(key, key)? => store.table.get(key),
            None => Ok(None),
        })
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        self.read(|store| store.select(from, to, limit, usize::MAX))
    }

    fn range_within(&mut self, from: &[u8], to: &[u8], bytes: usize) -> Result<Vec<Bytes>> {
        self.read(|store| store.select(from, to, usize::MAX, bytes))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        if self.goes_direct(value.len())? {
            let is_long = value.len() > BATCHED_VALUE_BYTES_MAX;
            return if is_long { self.table.put_long(key, value) } else { self.table.put(key, &value) };
        }
        self.add_to_batch(&Write::Put(key, &value));
        self.unmerged.recent.put(key, value.into());
        Ok(())
    }

    fn park(&mut self, value: Vec<u8>) -> Result<Parked> {
        self.table.park(value)
    }

    fn put_parked(&mut self, key: &[u8], value: &Parked) -> Result<()> {
        match value {
            Parked::InMemory(value) => self.put(key, value.clone()),
            Parked::OnDisk(value) => {
                self.goes_direct(usize::MAX)?;
                self.table.put_written(key, value.downcast_ref().ok_or(NOT_PARKED_HERE)?)
            }
        }
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        if from >= to {
            return Ok(());
        }
        // The device often deletes what it does not have, and such a transaction must cost no sync.
        let is_first = self.open.as_ref().is_none_or(|open| open.writes == 0 && !open.is_direct);
        if is_first && self.unmerged.batches > 0 && self.select(from, to, 1, usize::MAX)?.is_empty() {
            return Ok(());
        } else if self.goes_direct(0)? {
            return self.table.delete(from, to);
        }
        let is_in_table = self.may_be_in_table(from, to)?;
        if self.unmerged.recent.remove(from, to) || is_in_table {
            self.add_to_batch(&Write::Delete(from, to));
        }
        if is_in_table {
            let mut unread = from;
            while let (start, end) = self.unmerged.recent.first_unhidden(unread, to)
                && start < end
            {
                (self.unmerged.hidden_rows, unread) =
                    (self.unmerged.hidden_rows + self.table.count(start, end)?, end);
            }
            self.unmerged.recent.hide(from, to);
        }
        Ok(())
    }

    fn room(&mut self) -> Result<u64> {
        Ok(self.table.room()?.saturating_sub(2 * self.unmerged.bytes as u64))
    }

    fn raise_mark(&mut self, number: u64) -> Result<()> {
        self.table.raise_mark(number).inspect_err(|_| self.table.roll_back())
    }

    fn mark(&mut self) -> Result<u64> {
        self.table.mark()
    }

    fn set_patience(&mut self, patience: Duration) {
        self.table.set_patience(patience);
    }

    fn has_changed(&mut self) -> bool {
        self.is_wiped() || self.table.version().ok() != self.begun_version
    }

    fn is_wiped(&self) -> bool {
        self.table.is_wiped()
    }

    /// A batch keeps whatever was put in it, also once a later one has deleted that.
    fn scrub(&mut self) -> bool {
        self.is_wiped() || self.merge_stored_batches().is_ok() & self.table.scrub()
    }
}
