//! The records, packed by their keys into *blocks*, each of which is one row of the table.
//!
//! A row costs two statements and three B-trees, and a block has some fifty records. Each block says which range of keys
//! it is for, and the ranges leave no gap. So every read shows by itself whether the table has lost a row, and nobody has
//! to look over all of it first.
//!
//! Writes change the blocks in memory, until they are [saved](Blocks::save).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;

use super::KeyBytes;
use super::block::{Block, PACKED_VALUE_BYTES_MAX, Record, STORED_BYTES_MAX, pack};
use super::table::Table;
use crate::{Error, Result, is_payload};

/// A block's row is keyed by this and the end of its range. A value's own row has the record's key, which comes later.
pub(super) const BLOCKS: &[u8] = b"\x02";
pub(super) const BLOCKS_END: &[u8] = b"\x03";
/// Every record's key comes before it.
pub(super) const KEYS_END: &[u8] = b"\xff";
/// Of those that are only read.
const KEPT_MAX: usize = 2_048;
const GLANCES_KEPT: usize = 8;
/// A range with less takes in the next block, so that deleting leaves no empty ones.
const HELD_BYTES_MIN: usize = STORED_BYTES_MAX / 4;
/// The room that listing one of an earlier release's rows is given, and how many one transaction lists.
const LISTING_BYTES: u64 = 256;
const LISTED_AT_ONCE: std::ops::RangeInclusive<u64> = 256..=65_536;

#[derive(Default)]
pub(super) struct Blocks {
    all: Vec<Block>,
    by_end: BTreeMap<KeyBytes, usize>,
    /// By a key's first byte, the block in which the last such key was. Most are near the one before.
    hints: Vec<usize>,
    read_since_trim: usize,
    /// The last rows that were searched and not kept.
    glanced_at: VecDeque<KeyBytes>,
    /// The own rows of values that have been replaced or deleted.
    orphans: BTreeSet<KeyBytes>,
    changed: usize,
    /// Of the values that are to get rows of their own, at the most.
    long_values: usize,
}

impl Blocks {
    pub(super) fn get(&mut self, table: &Table, key: &[u8]) -> Result<Option<Bytes>> {
        let index = self.find(table, key)?;
        self.get_from(table, index, key)
    }

    fn get_from(&self, table: &Table, index: usize, key: &[u8]) -> Result<Option<Bytes>> {
        let record = self.all[index].records_from(key).next().filter(|(own, _)| *own == key);
        record.map(|record| value_of(table, record)).transpose()
    }

    /// For a key that is most likely new, among more blocks than can be kept. A block is kept only once it is asked for twice.
    pub(super) fn get_unlikely(&mut self, table: &Table, key: &[u8]) -> Result<Option<Bytes>> {
        if let Some(index) = self.find_kept(key) {
            return self.get_from(table, index, key);
        }
        let mut found = None;
        table.scan(&after(&row_key(key)), BLOCKS_END, |row_key, row| {
            found = Some((KeyBytes::from(row_key), Block::row_has(&row, key)));
            false
        })?;
        match found {
            Some((row_key, Ok(Some(false)))) if !self.glanced_at.contains(&row_key) => {
                self.glanced_at.truncate(GLANCES_KEPT - 1);
                self.glanced_at.push_front(row_key);
                Ok(None)
            }
            _ => self.get(table, key),
        }
    }

    /// Shows the values in `from..to`, in order, for as long as `take` returns true. Returns whether it always has.
    pub(super) fn scan(
        &mut self,
        table: &Table,
        from: &[u8],
        to: &[u8],
        mut take: impl FnMut(Bytes) -> bool,
    ) -> Result<bool> {
        let mut next = (from < to).then(|| self.find(table, from)).transpose()?;
        while let Some(index) = next {
            for record in self.all[index].records_from(from) {
                if record.0 >= to || !take(value_of(table, record)?) {
                    return Ok(record.0 >= to);
                }
            }
            next = self.find_next(table, index, to)?;
        }
        Ok(true)
    }

    /// The first `count` keys in `from..to`.
    pub(super) fn keys(
        &mut self,
        table: &Table,
        from: &[u8],
        to: &[u8],
        count: usize,
    ) -> Result<Vec<KeyBytes>> {
        let (mut next, mut keys) = (Some(self.find(table, from)?), Vec::new());
        while let Some(index) = next.filter(|_| keys.len() < count) {
            let found = self.all[index].records_from(from).map(|it| it.0).take_while(|key| *key < to);
            keys.extend(found.take(count - keys.len()).map(KeyBytes::from));
            next = self.find_next(table, index, to)?;
        }
        Ok(keys)
    }

    /// Shows the records in `from..to`. It gives up at one that the table may have as it is, and returns false.
    pub(super) fn show_changed(&self, from: &[u8], to: &[u8], mut show: impl FnMut(&[u8], &[u8])) -> bool {
        let mut next = from;
        while next < to {
            let Some(block) = self.find_kept(next).map(|index| &self.all[index]) else { return false };
            for record in block.records_from(next).take_while(|(key, _)| *key < to) {
                let (key, Some(value)) = record else { return false };
                if !block.is_changed {
                    return false;
                }
                show(key, value);
            }
            next = &block.keys.end;
        }
        true
    }

    /// Fails as damaged if any record is lost that is no payload.
    pub(super) fn check_all(&mut self, table: &Table) -> Result<()> {
        let mut next = Some(self.find(table, &[])?);
        while let Some(index) = next {
            let mut listed =
                self.all[index].records_from(&[]).filter(|(key, value)| value.is_none() && !is_payload(key));
            listed.try_for_each(|record| value_of(table, record).map(drop))?;
            drop(listed);
            next = self.find_next(table, index, KEYS_END)?;
        }
        Ok(())
    }

    pub(super) fn put(&mut self, table: &Table, record @ (key, value): Record) -> Result<()> {
        let index = self.find(table, key)?;
        let block = &mut self.all[index];
        self.changed += usize::from(!block.is_changed);
        self.long_values += usize::from(value.is_some_and(|it| it.len() > PACKED_VALUE_BYTES_MAX));
        if block.put(record) {
            self.orphans.insert(key.into());
        }
        if let Some(lower) = block.tidy() {
            self.changed += 1;
            self.keep(lower);
        }
        Ok(())
    }

    /// For before a value gets its own row at once. On a small disk it needs the pages of those that were deleted for it.
    pub(super) fn list_row(&mut self, table: &mut Table, key: &[u8]) -> Result<()> {
        self.put(table, (key, None))?;
        self.delete_orphans(table)?;
        table.check_listing(key, false)
    }

    fn delete_orphans(&mut self, table: &mut Table) -> Result<()> {
        std::mem::take(&mut self.orphans).into_iter().try_for_each(|key| {
            table.check_listing(&key, true)?;
            table.delete(&key, &after(&key))
        })
    }

    /// Returns whether there were any.
    pub(super) fn delete(&mut self, table: &Table, from: &[u8], to: &[u8]) -> Result<bool> {
        let (mut next, mut has_deleted) = (Some(self.find(table, from)?), false);
        while let Some(index) = next {
            let block = &mut self.all[index];
            let was_changed = block.is_changed;
            block.remove(from, to, |(key, value)| {
                has_deleted = true;
                self.orphans.extend(value.is_none().then(|| key.into()));
            });
            self.changed += usize::from(block.is_changed && !was_changed);
            let end = block.keys.end.clone();
            next = match self.find_next(table, index, to) {
                Err(error @ Error::Damaged(_)) => {
                    has_deleted = true;
                    Some(self.empty_lost(table, end, to)?.ok_or(error)?)
                }
                next => next?,
            };
        }
        Ok(has_deleted)
    }

    /// What is deleted is gone, whatever it was. So an empty block takes the place of a lost one that begins at `start`,
    /// as far as `to`. The rest stays lost. `None` if the next row is whole.
    fn empty_lost(&mut self, table: &Table, start: KeyBytes, to: &[u8]) -> Result<Option<usize>> {
        let lost = table.keys(&after(&row_key(&start)), BLOCKS_END, 1)?.pop();
        let Some(lost) = lost.filter(|row| matches!(table.get(row), Err(Error::Damaged(_)))) else {
            return Ok(None);
        };
        let lost_end = &lost[BLOCKS.len()..];
        let end = lost_end.min(to);
        self.orphans.extend(table.keys(&start, end, u32::MAX)?.iter().map(|key| key[..].into()));
        let mut block = Block::new(start..end.into(), 0);
        (block.is_changed, block.is_lower_half) = (true, end < lost_end);
        self.changed += 1;
        Ok(Some(self.keep(block)))
    }

    /// How many rows saving would write or delete, but for the blocks that new records add.
    pub(super) fn unsaved_rows(&self) -> usize {
        self.changed + self.long_values + self.orphans.len()
    }

    pub(super) fn changed_blocks(&self) -> usize {
        self.changed
    }

    /// Changed blocks that touch are cut anew together.
    pub(super) fn save(&mut self, table: &mut Table) -> Result<()> {
        if self.changed == 0 {
            return Ok(());
        }
        let runs = self.changed_runs(table)?;
        self.delete_orphans(table)?;
        let Self { all, .. } = std::mem::take(self);
        for run in runs {
            let last = &all[run[run.len() - 1]];
            let keys = &all[run[0]].keys.start[..]..&last.keys.end[..];
            // Just those that were read. A changed index may list another's row among them.
            for block in run[..run.len() - 1].iter().map(|index| &all[*index]).filter(|it| !it.is_lower_half)
            {
                table.delete(&row_key(&block.keys.end), &after(&row_key(&block.keys.end)))?;
            }
            let records = run.iter().flat_map(|index| all[*index].records_from(&[]));
            pack(keys.clone(), records.clone(), |end, row| {
                table.check_listing(&row_key(end), end == keys.end && !last.is_lower_half)?;
                table.put(&row_key(end), row)
            })?;
            for (key, value) in records {
                if let Some(long) = value.filter(|it| it.len() > PACKED_VALUE_BYTES_MAX) {
                    table.check_listing(key, false)?;
                    table.put(key, long)?;
                }
            }
        }
        Ok(())
    }

    fn changed_runs(&mut self, table: &Table) -> Result<Vec<Vec<usize>>> {
        let changed =
            Vec::from_iter(self.by_end.values().copied().filter(|index| self.all[*index].is_changed));
        let (mut changed, mut runs) = (changed.into_iter().peekable(), Vec::new());
        while let Some(mut last) = changed.next() {
            let (mut run, mut bytes) = (Vec::new(), 0);
            loop {
                run.push(last);
                bytes += self.all[last].held_bytes();
                let end = self.all[last].keys.end.clone();
                last = match changed.next_if(|next| self.all[*next].keys.start == end) {
                    Some(next) => next,
                    None if bytes < HELD_BYTES_MIN && end[..] < *KEYS_END => {
                        match self.find_or_read(table, &end) {
                            Err(Error::Damaged(_)) => break,
                            next => next?,
                        }
                    }
                    None => break,
                };
            }
            runs.push(run);
        }
        Ok(runs)
    }

    /// Earlier indexes are void afterwards.
    fn find(&mut self, table: &Table, key: &[u8]) -> Result<usize> {
        let letter = usize::from(key.first().copied().unwrap_or_default());
        let hint = self.hints.get(letter).copied();
        if let Some(index) = hint.filter(|index| self.all.get(*index).is_some_and(|it| it.covers(key))) {
            return Ok(index);
        } else if self.read_since_trim >= KEPT_MAX + self.changed {
            (self.by_end, self.read_since_trim) = Default::default();
            std::mem::take(&mut self.all)
                .into_iter()
                .filter(|it| it.is_changed)
                .for_each(|it| _ = self.keep(it));
        }
        let index = self.find_or_read(table, key)?;
        self.hints.resize(self.hints.len().max(letter + 1), 0);
        self.hints[letter] = index;
        Ok(index)
    }

    /// The one after this, if it has keys before `to`.
    fn find_next(&mut self, table: &Table, index: usize, to: &[u8]) -> Result<Option<usize>> {
        let end = &self.all[index].keys.end;
        (&end[..] < to.min(KEYS_END)).then(|| end.clone()).map(|end| self.find(table, &end)).transpose()
    }

    fn find_kept(&self, key: &[u8]) -> Option<usize> {
        let (_, index) = self.by_end.range::<[u8], _>((Excluded(key), Unbounded)).next()?;
        (self.all[*index].keys.start[..] <= *key).then_some(*index)
    }

    fn find_or_read(&mut self, table: &Table, key: &[u8]) -> Result<usize> {
        if let Some(index) = self.find_kept(key) {
            return Ok(index);
        }
        let mut block = None;
        table.scan(&after(&row_key(key)), BLOCKS_END, |row_key, row| {
            block = Some(Block::unpack(&row, &row_key[BLOCKS.len()..]));
            false
        })?;
        let block = block.transpose()?.filter(|it| it.covers(key)).ok_or_else(|| table.lacks_row())?;
        self.read_since_trim += 1;
        Ok(self.keep(block))
    }

    fn keep(&mut self, block: Block) -> usize {
        self.by_end.insert(block.keys.end.clone(), self.all.len());
        self.all.push(block);
        self.all.len() - 1
    }
}

/// Earlier releases gave every record a row. Those stay until they are replaced, and blocks only list them, which takes
/// little room. This lists the next ones, and returns whether they were the last.
pub(super) fn list_earlier_rows(table: &mut Table) -> Result<bool> {
    let start = table.last_key(BLOCKS, BLOCKS_END)?.map_or(Vec::new(), |key| key[BLOCKS.len()..].into());
    let count = (table.room()? / LISTING_BYTES).clamp(*LISTED_AT_ONCE.start(), *LISTED_AT_ONCE.end());
    let mut keys = table.keys(BLOCKS_END.max(&start), KEYS_END, count as u32 + 1)?;
    let end = (keys.len() as u64 > count).then(|| keys.pop()).flatten();
    if start != KEYS_END {
        let (range, records) = (&start[..]..end.as_deref().unwrap_or(KEYS_END), keys.iter());
        pack(range, records.map(|key| (&key[..], None)), |end, row| table.put(&row_key(end), row))?;
    }
    Ok(end.is_none())
}

fn value_of(table: &Table, (key, value): Record) -> Result<Bytes> {
    match value {
        Some(value) => Ok(Bytes::copy_from_slice(value)),
        None => table.get(key)?.ok_or_else(|| table.lacks_row()),
    }
}

pub(super) fn row_key(end: &[u8]) -> Vec<u8> {
    [BLOCKS, end].concat()
}

/// The next possible key.
pub(super) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
