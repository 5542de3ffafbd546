//! The store on a disk: [blocks](super::blocks) of records, and the batches of writes that those do not have yet.
//!
//! Many records are keyed by a random id, and are rewritten or deleted within moments. A thousand bundles would change a
//! thousand blocks in each commit. So a transaction with many writes stores them all as one row, a *batch*, which is as
//! durable as any other, and changes the blocks only in memory. At the next scrub, or once there are too many, the batches
//! are *merged*: the blocks are saved, and the batches deleted. Say that a bundle comes, and is confirmed within the
//! second. No stored block then ever has it. If many have come and are not confirmed yet, a scrub puts them in a new batch
//! instead, once. The writes to [scattered](super::scattered) records outlast many merges.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use postern_device_core::store::{FLEETING_TABLES, NOT_PARKED_HERE, Parked};
use serde::{Deserialize, Serialize};

use super::block::{STORED_BYTES_MAX, Whole, append};
use super::blocks::{BLOCKS_END, Blocks, KEYS_END, after, list_earlier_rows};
use super::scattered::{Scattered, is_scattered};
use super::side_files::FileNumber;
use super::table::{FILED_BATCH_BYTES_MIN, Table};
use crate::{Error, KeyBytes, Result, Store, is_payload};

/// So that a lost one is missed. Only a store that has all its blocks has this row.
pub(super) const BATCH_COUNT: &[u8] = b"\0batches";
/// Batches are keyed by this and their number.
pub(super) const BATCHES: &[u8] = b"\x01";
pub(super) const BATCHES_END: &[u8] = b"\x02";
/// Fewer writes than this do not start a batch.
const WRITES_MIN: usize = 128;
/// These bound the memory that batches take, and the time to read or merge them.
const BATCHED_BYTES_MAX: usize = 32 << 20;
const CHANGED_BLOCKS_MAX: usize = BATCHED_BYTES_MAX / STORED_BYTES_MAX;
/// A longer payload has pages of its own, and gains nothing by being written twice.
const BATCHED_PAYLOAD_BYTES_MAX: usize = 4 << 10;
/// Other long values come with transactions of very many writes.
const BATCHED_VALUE_BYTES_MAX: usize = 256 << 10;

/// One SQLite file that only its owner can read.
pub struct SqliteStore {
    table: Table,
    /// The table's version at the last `begin`.
    begun_version: Option<u64>,
    /// The version that `blocks`, `scattered` and `batches` are of, unless a failure has made them wrong.
    read_version: Option<u64>,
    blocks: Blocks,
    scattered: Scattered,
    batches: Batches,
    open: Option<OpenTransaction>,
}

#[derive(Default)]
struct Batches {
    /// These two are without the carried ones, which have the earlier numbers.
    count: u64,
    bytes: usize,
    last_number: u64,
    /// For each fleeting table, the first key that they have put.
    first_young: BTreeMap<u8, KeyBytes>,
    /// Another process made some. Two that took turns to add one would each read them all every time.
    are_foreign: bool,
}

/// One step of a batch.
#[derive(Serialize, Deserialize)]
pub(super) enum Write<'a> {
    Put(#[serde(borrow)] Whole<'a>, Whole<'a>),
    Delete(Whole<'a>, Whole<'a>),
    /// The only one in its row. The batch is at this place of that side file.
    Filed(FileNumber, Whole<'a>),
}

#[derive(Default)]
struct OpenTransaction {
    /// Its writes since its last merge.
    batch: Vec<u8>,
    writes: usize,
    /// It has written to the table, and so ends with a merge.
    is_direct: bool,
}

impl SqliteStore {
    /// Creates the file if need be. A `key` encrypts every value; row keys hold only opaque ids and counters.
    pub fn open(path: &Path, key: Option<&[u8; 32]>) -> Result<Self> {
        let mut table = Table::open(path, key)?;
        if !matches!(table.get(BATCH_COUNT), Ok(Some(_))) {
            table.look_over()?;
            // If that row cannot be read, the calls that need it say so.
            while table.get(BATCH_COUNT) == Ok(None) && table.check_whole(table.version()?).is_ok() {
                make_blocks(&mut table)?;
            }
        }
        let (blocks, scattered, batches) = Default::default();
        Ok(Self { table, begun_version: None, read_version: None, blocks, scattered, batches, open: None })
    }

    /// Returns the table's version.
    fn read_batches(&mut self) -> Result<u64> {
        let Self { table, blocks, scattered, batches, read_version, .. } = self;
        let version = table.version()?;
        table.check_whole(version)?;
        if *read_version != Some(version) {
            (*read_version, *blocks, *scattered) = Default::default();
            let (count, mut stored) = (table.get(BATCH_COUNT)?, Vec::new());
            table.scan(BATCHES, BATCHES_END, |_, batch| {
                stored.push(batch);
                true
            })?;
            *batches =
                Batches { count: stored.len() as u64, are_foreign: !stored.is_empty(), ..Batches::default() };
            count
                .filter(|count| count[..] == batches.count.to_be_bytes())
                .ok_or_else(|| table.lacks_row())?;
            for row in stored {
                let batch = table.batch_of(row)?;
                batches.bytes += batch.len();
                replay(&batch, blocks, scattered, table)?;
            }
            *read_version = Some(version);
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

    /// Unless it is `whole`, it may carry the scattered records' writes.
    fn merge(&mut self, whole: bool) -> Result<()> {
        self.open = Some(OpenTransaction { is_direct: true, ..Default::default() });
        let Self { table, blocks, scattered, batches, .. } = self;
        let Batches { count, last_number, are_foreign, .. } = std::mem::take(batches);
        let (stored, number) = (count + scattered.carried_count(), last_number + 1);
        let (swept, carried) = scattered.carry(number, whole || are_foreign || !table.is_roomy());
        if stored > 0 && scattered.carried_count() == 0 {
            table.release_room();
        }
        if count > 0 {
            let first = if are_foreign { 0 } else { number - count };
            table.delete(&batch_key(first), BATCHES_END)?;
        }
        table.end_batches();
        carried.map_or(Ok(()), |writes| table.put_batch(&batch_key(number), writes, true))?;
        table.end_batches();
        for _ in 0..swept {
            let (key, value) = scattered.sweep().expect("it has counted them");
            blocks.put(table, (&key, Some(&value)))?;
            if blocks.changed_blocks() > CHANGED_BLOCKS_MAX {
                blocks.save(table)?;
            }
        }
        if stored > 0 || scattered.carried_count() > 0 {
            table.delete(BATCHES, &batch_key(scattered.first_carried().unwrap_or(u64::MAX)))?;
            table.put(BATCH_COUNT, &scattered.carried_count().to_be_bytes())?;
        }
        batches.last_number = scattered.first_carried().map_or(0, |_| number);
        blocks.save(table)
    }

    /// A byte is written to a side file twice. In a block it is written ten times, and as often again when it is deleted.
    fn merge_but_young(&mut self) -> Result<()> {
        if !self.scattered.are_many() || !self.table.is_roomy() {
            return self.merge(false);
        }
        let (mut young, mut ranges) = (Vec::new(), Vec::new());
        for (letter, first) in std::mem::take(&mut self.batches.first_young) {
            let (before, end) = (young.len(), [letter + 1]);
            let put = |key: &[u8], value: &[u8]| append(&mut young, &Write::Put(Whole(key), Whole(value)));
            if self.blocks.show_changed(&first, &end, put) {
                ranges.push((first, end))
            } else {
                young.truncate(before)
            }
        }
        if !(FILED_BATCH_BYTES_MIN..BATCHED_BYTES_MAX * 3 / 4).contains(&young.len()) {
            return self.merge(false);
        }
        ranges.iter().try_for_each(|(from, to)| self.blocks.delete(&self.table, from, to).map(drop))?;
        self.merge(false)?;
        replay(&young, &mut self.blocks, &mut self.scattered, &self.table)?;
        if self.add_batch(young)? { Ok(()) } else { self.merge(false) }
    }

    /// For before a write.
    ///
    /// On a disk that may fill there are no batches, since the room that is left is judged by the table's pages.
    fn merge_if_due(&mut self, is_too_long: bool) -> Result<()> {
        let open = self.open.get_or_insert_default();
        let is_due = !open.is_direct && (is_too_long || !self.table.is_roomy() || self.batches.are_foreign)
            || self.batches.bytes + open.batch.len() > BATCHED_BYTES_MAX
            || self.blocks.changed_blocks() > CHANGED_BLOCKS_MAX;
        if is_due { self.merge(false) } else { Ok(()) }
    }

    fn add_to_batch(&mut self, write: &Write) {
        let open = self.open.get_or_insert_default();
        open.writes += 1;
        append(&mut open.batch, write);
    }

    /// Returns false if the transaction is to merge instead.
    fn store_batch(&mut self) -> Result<bool> {
        let Self { blocks, scattered, batches, open: Some(open), .. } = self else { return Ok(false) };
        // A batch is written and later erased, which gains nothing where its records lie side by side.
        let is_needless = scattered.carried_count() == 0
            && (batches.count == 0 && open.writes < WRITES_MIN
                || (blocks.unsaved_rows() + scattered.count()) * STORED_BYTES_MAX <= 2 * open.batch.len());
        let batch = std::mem::take(&mut open.batch);
        Ok(!open.is_direct && !is_needless && self.add_batch(batch)?)
    }

    /// Returns false if the room for its merge cannot be held.
    fn add_batch(&mut self, batch: Vec<u8>) -> Result<bool> {
        let Self { table, blocks, scattered, batches, .. } = self;
        let bytes = batches.bytes + batch.len();
        // On a full disk every write waits for the merge, even one that would free space.
        if !table.hold_room(blocks.unsaved_rows(), scattered.count(), bytes + scattered.bytes())? {
            return Ok(false);
        }
        (batches.count, batches.last_number, batches.bytes) =
            (batches.count + 1, batches.last_number + 1, bytes);
        table.put_batch(&batch_key(batches.last_number), batch, scattered.are_many())?;
        table.put(BATCH_COUNT, &(batches.count + scattered.carried_count()).to_be_bytes()).map(|()| true)
    }

    fn select(&mut self, from: &[u8], to: &[u8], count_max: usize, bytes_max: usize) -> Result<Vec<Bytes>> {
        let (mut values, mut bytes, mut next) = (Vec::new(), 0, Cow::from(from));
        let mut take = |value: Bytes| {
            bytes += value.len();
            values.push(value);
            values.len() < count_max && bytes < bytes_max
        };
        let mut wants_more = count_max > 0;
        let mut scattered = self.scattered.range(from, to);
        while wants_more && let Some((key, value)) = scattered.next() {
            wants_more =
                self.blocks.scan(&self.table, &next, key, &mut take)? && take(Bytes::copy_from_slice(value));
            next = after(key).into();
        }
        if wants_more {
            self.blocks.scan(&self.table, &next, to, take)?;
        }
        Ok(values)
    }

    fn first_keys(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<KeyBytes>> {
        let mut keys = self.blocks.keys(&self.table, from, to, count)?;
        keys.extend(self.scattered.range(from, to).take(count).map(|(key, _)| key.clone()));
        keys.sort();
        keys.dedup();
        keys.truncate(count);
        Ok(keys)
    }

    /// For before a value gets its own row at once.
    fn list_row(&mut self, key: &[u8]) -> Result<()> {
        // A carried write would replace it.
        if is_scattered(key) { self.merge(true) } else { self.merge_if_due(true) }?;
        self.blocks.list_row(&mut self.table, key)
    }

    fn merge_stored_batches(&mut self, whole: bool) -> Result<()> {
        if self
            .read(|store| Ok(store.batches.count == 0 && !(whole && store.scattered.carried_count() > 0)))?
        {
            return Ok(());
        }
        // The device has yet to hear of what others have written.
        let begun_version = self.begun_version;
        let merge = |store: &mut Self| if whole { store.merge(true) } else { store.merge_but_young() };
        let merged = self.begin().and_then(|_| merge(self)).and_then(|()| self.table.commit());
        self.begun_version = begun_version;
        merged.inspect_err(|_| self.roll_back())?;
        self.open = None;
        Ok(())
    }
}

/// A store that nobody has open is one file again, and its next start has nothing to replay.
impl Drop for SqliteStore {
    fn drop(&mut self) {
        self.roll_back();
        let has_many = self.scattered.carried_count() > 0 || self.table.has_filed_batches();
        if has_many && !self.table.has_wipe_begun() && self.merge_stored_batches(true).is_ok() {
            self.table.scrub();
        }
    }
}

fn batch_key(number: u64) -> Vec<u8> {
    [BATCHES, &number.to_be_bytes()].concat()
}

/// The side file and the place, if the row has only those.
pub(super) fn filed_batch(row: &[u8]) -> Option<(FileNumber, &[u8])> {
    let Ok(Write::Filed(number, Whole(place))) = writes_of(row).next()? else { return None };
    Some((number, place))
}

/// One step, in a transaction of its own, for a store that is new or an earlier release's.
fn make_blocks(table: &mut Table) -> Result<()> {
    table.make_room_to_convert(BLOCKS_END);
    table.begin()?;
    // Another process may have finished meanwhile.
    if table.get(BATCH_COUNT)?.is_none() && list_earlier_rows(table)? {
        let count = table.keys(BATCHES, BATCHES_END, u32::MAX)?.len() as u64;
        table.put(BATCH_COUNT, &count.to_be_bytes())?;
    }
    table.commit()
}

pub(super) fn writes_of(mut batch: &[u8]) -> impl Iterator<Item = Result<Write<'_>>> {
    std::iter::from_fn(move || {
        let taken = (!batch.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut batch)))?;
        Some(taken.map_err(Error::damaged).map(|(write, rest)| {
            batch = rest;
            write
        }))
    })
}

fn replay(batch: &[u8], blocks: &mut Blocks, scattered: &mut Scattered, table: &Table) -> Result<()> {
    writes_of(batch).try_for_each(|write| match write? {
        Write::Put(Whole(key), Whole(value)) if is_scattered(key) => {
            scattered.replay(key, value);
            Ok(())
        }
        Write::Put(Whole(key), Whole(value)) => blocks.put(table, (key, Some(value))),
        Write::Delete(Whole(from), Whole(to)) => {
            scattered.remove(from, to);
            blocks.delete(table, from, to).map(drop)
        }
        Write::Filed(..) => Err(Error::damaged("a batch names another")),
    })
}

impl Store for SqliteStore {
    fn begin(&mut self) -> Result<bool> {
        self.table.begin()?;
        let version = self.read_batches()?;
        self.open = Some(OpenTransaction::default());
        Ok(self.begun_version.replace(version) != Some(version))
    }

    fn commit(&mut self) -> Result<()> {
        if self.open.as_ref().is_some_and(|open| open.is_direct || open.writes > 0) && !self.store_batch()? {
            self.merge(false)?;
            // On a full disk the next write has to sweep all that is carried, even one that would free space.
            let Self { table, scattered, .. } = self;
            if scattered.carried_count() > 0 && !table.hold_room(0, scattered.count(), scattered.bytes())? {
                self.merge(true)?;
            }
        }
        self.table.commit()?;
        self.open = None;
        Ok(())
    }

    fn roll_back(&mut self) {
        if self.open.take().is_some_and(|open| open.is_direct || open.writes > 0) {
            self.read_version = None;
        }
        self.table.roll_back();
    }

    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        self.read(|Self { table, blocks, scattered, .. }| {
            match is_scattered(key).then(|| scattered.get(key)) {
                Some(Some(value)) => Ok(Some(Bytes::copy_from_slice(value))),
                Some(None) => blocks.get_unlikely(table, key),
                None => blocks.get(table, key),
            }
        })
    }

    fn range(&mut self, from: &[u8], to: &[u8], limit: usize) -> Result<Vec<Bytes>> {
        self.read(|store| store.select(from, to, limit, usize::MAX))
    }

    fn range_within(&mut self, from: &[u8], to: &[u8], bytes: usize) -> Result<Vec<Bytes>> {
        self.read(|store| store.select(from, to, usize::MAX, bytes))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        let is_too_long = value.len() > BATCHED_VALUE_BYTES_MAX
            || value.len() > BATCHED_PAYLOAD_BYTES_MAX && is_payload(key);
        if is_too_long {
            self.list_row(key)?;
            return self.table.put_long(key, value);
        }
        self.merge_if_due(false)?;
        self.add_to_batch(&Write::Put(Whole(key), Whole(&value)));
        if is_scattered(key) {
            self.scattered.put(key, &value);
            return Ok(());
        } else if let Some(letter) = key.first().filter(|letter| FLEETING_TABLES.contains(letter)) {
            self.batches.first_young.entry(*letter).or_insert_with(|| key.into());
        }
        self.blocks.put(&self.table, (key, Some(&value)))
    }

    fn park(&mut self, value: Vec<u8>) -> Result<Parked> {
        self.table.park(value)
    }

    fn put_parked(&mut self, key: &[u8], value: &Parked) -> Result<()> {
        match value {
            Parked::InMemory(value) => self.put(key, value.clone()),
            Parked::OnDisk(value) => {
                self.list_row(key)?;
                self.table.put_written(key, value.downcast_ref().ok_or(NOT_PARKED_HERE)?)
            }
        }
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        if from >= to {
            return Ok(());
        }
        let had_scattered = self.scattered.remove(from, to);
        match self.blocks.delete(&self.table, from, to) {
            // The device often deletes what it does not have, and such a transaction must cost no sync.
            Ok(false) if !had_scattered => Ok(()),
            // One that fails may have deleted a part, which is rolled back like any write.
            deleted => {
                self.add_to_batch(&Write::Delete(Whole(from), Whole(to)));
                self.scattered.note_deletion(from, to);
                deleted.and_then(|_| self.merge_if_due(false))
            }
        }
    }

    fn delete_first(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<usize> {
        let keys = self.first_keys(from, to, count)?;
        keys.last().map_or(Ok(()), |last| self.delete(from, &after(last)))?;
        Ok(count - keys.len())
    }

    fn make_room_to_convert(&mut self) {
        self.table.make_room_to_convert(BLOCKS_END);
    }

    fn identity(&self) -> u64 {
        self.table.identity()
    }

    fn renew_identity(&mut self) {
        self.table.renew_identity();
    }

    fn spare_keys(&mut self) -> Result<Option<Vec<u8>>> {
        self.table.spare_keys()
    }

    fn keep_spare_keys(&mut self, keys: Option<&[u8]>) -> Result<()> {
        self.table.keep_spare_keys(keys)
    }

    fn drop_lost(&mut self, flag: &[u8]) -> Result<()> {
        // Other processes meet the same damage, and only the first must act on it.
        let _turn = self.table.take_turn()?;
        self.read_version = None;
        match self.read(|store| store.blocks.check_all(&store.table)) {
            Err(Error::Damaged(_)) => {
                (self.read_version, self.begun_version) = (None, None);
                self.table.keep_only_remains(flag)
            }
            checked => checked,
        }
    }

    fn keys(&mut self) -> Result<Vec<KeyBytes>> {
        self.read(|store| store.first_keys(&[], KEYS_END, usize::MAX))
    }

    fn room(&mut self) -> Result<u64> {
        let unsaved_bytes = self.open.as_ref().map_or(0, |open| open.batch.len());
        if unsaved_bytes > 0 && !self.table.is_roomy() {
            self.merge(true)?;
        }
        Ok(self.table.room()?.saturating_sub(2 * (self.batches.bytes + self.scattered.bytes()) as u64))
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
        self.is_wiped() || self.merge_stored_batches(false).is_ok() & self.table.scrub()
    }
}
