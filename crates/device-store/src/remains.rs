//! Copies the records that can still be read, of a store that has [lost some](crate::Store::drop_lost).
//!
//! Unlike a [salvage](super::salvage), this leaves no trace of a lost record: the new blocks have no gap. So the copy gets
//! a flag, and the device believes none of it before it has started over.

use std::collections::BTreeMap;
use std::ops::Range;

use aws_lc_rs::aead::RandomizedNonceKey;
use bytes::Bytes;
use rusqlite::Connection;

use super::block::{Block, PACKED_VALUE_BYTES_MAX, Whole, pack};
use super::blocks::{BLOCKS, BLOCKS_END, KEYS_END, row_key};
use super::salvage::{Stored, insert, next_id, read};
use super::side_files::SideFiles;
use super::sqlite::{BATCH_COUNT, BATCHES, BATCHES_END, Write, filed_batch, writes_of};
use super::table::{KEY_CHECK, decrypt, encrypt, guard_for};
use crate::{Error, Result};

/// How many ids are tried behind a lost page, before the rest of its table is given up.
const MISSES_MAX: u32 = 200_000;
/// Each table, and how a row of it is read.
const TABLES: [(&str, &str); 2] = [
    ("records", "SELECT key, value, guard, side_file FROM records WHERE rowid = ?"),
    ("spares", "SELECT key, value, guard, NULL FROM spares WHERE id = ? AND guard IS NOT NULL"),
];

/// By key, how to read each whole row again.
type Rows = BTreeMap<Vec<u8>, (&'static str, i64)>;
/// By key. `None` for a value that stays in its own row.
type Records = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub(super) struct Remains<'a> {
    pub(super) cipher: Option<&'a RandomizedNonceKey>,
    pub(super) side_files: &'a SideFiles,
    pub(super) flag: &'a [u8],
    pub(super) is_torn: bool,
}

impl Remains<'_> {
    pub(super) fn copy(&self, from: &Connection, to: &Connection) -> Result<()> {
        let rows = whole_rows(from)?;
        let mut records =
            Records::from_iter(rows.range(BLOCKS_END.to_vec()..).map(|(key, _)| (key.clone(), None)));
        for (key, value) in self.values(from, &rows, BLOCKS..BLOCKS_END)? {
            let Ok(block) = Block::unpack(&value, &key[BLOCKS.len()..]) else { continue };
            let packed =
                block.records_from(&[]).filter_map(|(key, value)| Some((key.into(), Some(value?.into()))));
            records.extend(packed);
        }
        let mut batches = Vec::new();
        for (_, row) in self.values(from, &rows, BATCHES..BATCHES_END)? {
            match filed_batch(&row).map(|(number, place)| self.side_files.read_batch(number, place)) {
                Some(Err(Error::Damaged(_))) => {}
                filed => batches.push(filed.transpose()?.unwrap_or(row)),
            }
        }
        for write in batches.iter().flat_map(|batch| writes_of(batch).map_while(Result::ok)) {
            match write {
                Write::Put(Whole(key), Whole(value)) => _ = records.insert(key.into(), Some(value.into())),
                Write::Delete(Whole(from), Whole(to)) => {
                    records.extract_if(from.to_vec()..to.to_vec(), |_, _| true).for_each(drop)
                }
                Write::Filed(..) => {}
            }
        }
        let count = self.values(from, &rows, BATCH_COUNT..BATCHES)?.pop();
        let has_all_batches =
            count.is_some_and(|(_, count)| count[..] == (batches.len() as u64).to_be_bytes());
        records.insert(self.flag.into(), Some(vec![u8::from(self.is_torn || !has_all_batches)]));
        self.write(from, to, &rows, &records)
    }

    fn values(&self, from: &Connection, rows: &Rows, keys: Range<&[u8]>) -> Result<Vec<(Vec<u8>, Bytes)>> {
        let mut values = Vec::new();
        for (key, (select, id)) in rows.range(keys.start.to_vec()..keys.end.to_vec()) {
            let value =
                whole_row(from, select, *id)?.and_then(|row| decrypt(self.cipher, key, row.value).ok());
            values.extend(value.map(|value| (key.clone(), value)));
        }
        Ok(values)
    }

    fn write(&self, from: &Connection, to: &Connection, rows: &Rows, records: &Records) -> Result<()> {
        let put = |key: &[u8], value: &[u8]| {
            let mut value = value.to_vec();
            encrypt(self.cipher, key, &mut value)?;
            let guard = Some(guard_for(key, &value, false));
            insert(to, &Stored { key: key.into(), value, guard, side_file: None })
        };
        put(KEY_CHECK, &[])?;
        put(BATCH_COUNT, &0u64.to_be_bytes())?;
        let listed = records.iter().map(|(key, value)| (&key[..], value.as_deref()));
        pack(&[]..KEYS_END, listed, |end, row| put(&row_key(end), row))?;
        for (key, value) in records {
            match value {
                Some(long) if long.len() > PACKED_VALUE_BYTES_MAX => put(key, long)?,
                Some(_) => {}
                // If the disk fails now, the record stays listed, and reads as damaged.
                None => whole_row(from, rows[key].0, rows[key].1)?.map_or(Ok(()), |row| insert(to, &row))?,
            }
        }
        Ok(())
    }
}

fn whole_rows(from: &Connection) -> Result<Rows> {
    let mut rows = Rows::new();
    for (table, select) in TABLES {
        let (mut id, mut misses) = (0, 0);
        while misses < MISSES_MAX {
            (id, misses) = match next_id(from, table, id)? {
                Some(Some(next)) => (next, 0),
                Some(None) => break,
                None => (id + 1, misses + 1),
            };
            if let Some(row) = whole_row(from, select, id)?.filter(|it| it.key[..] < *KEYS_END) {
                rows.entry(row.key).or_insert((select, id));
            }
        }
    }
    Ok(rows)
}

/// An earlier release's rows have no guard to tell.
fn whole_row(from: &Connection, select: &str, id: i64) -> Result<Option<Stored>> {
    Ok(read(from, select, id)?
        .and_then(|row| if row.guard.is_some() { row.whole_under(&row.key) } else { Some(row) }))
}
