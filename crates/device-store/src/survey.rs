//! Looks over the table, for what no guard of a single row can show.
//!
//! A key is in its row, in the index and among the spares. If one of the first two has changed, a record is not damaged
//! but missing, and so may be its neighbours. A [read](super::blocks) notices that, but not a lost spare.

use rusqlite::{Connection, OptionalExtension, Row};

use crate::{Error, Result, failure};

pub(super) const INDEXED_KEYS: &str =
    "SELECT key, rowid FROM records INDEXED BY sqlite_autoindex_records_1 ORDER BY key";

pub(super) struct Survey {
    pub(super) do_keys_agree: bool,
    /// An earlier release wrote them.
    pub(super) has_unguarded_rows: bool,
}

/// For within a transaction.
pub(super) fn survey(connection: &Connection) -> Result<Survey> {
    let (mut all, mut guarded, mut has_unguarded_rows) = (0u64, 0u64, false);
    let mut select =
        connection.prepare("SELECT key, rowid, guard IS NULL FROM records NOT INDEXED").map_err(failure)?;
    let mut rows = select.query([]).map_err(failure)?;
    while let Some(row) = rows.next().map_err(failure)? {
        let (digest, is_unguarded) = (digest(row)?, row.get::<_, bool>(2).map_err(failure)?);
        all = all.wrapping_add(digest);
        guarded = guarded.wrapping_add(if is_unguarded { 0 } else { digest });
        has_unguarded_rows |= is_unguarded;
    }
    let do_keys_agree =
        sum(connection, INDEXED_KEYS)? == all && sum(connection, "SELECT key, id FROM spares")? == guarded;
    Ok(Survey { do_keys_agree, has_unguarded_rows })
}

/// Unless it is, a search can miss a row that another has found, and a write would then leave two with one key.
/// The index is about a hundredth of the file.
pub(super) fn is_index_in_order(connection: &Connection) -> Result<bool> {
    let (mut select, mut last) = (connection.prepare(INDEXED_KEYS).map_err(failure)?, Vec::new());
    let mut rows = select.query([]).map_err(failure)?;
    while let Some(row) = rows.next().map_err(failure)? {
        match bytes(row, 0)? {
            key if *key > *last => key.clone_into(&mut last),
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// Whether the keys agree for a stretch of rows, which is another at each start, and for the last row, which is the last to get a guard.
pub(super) fn is_sample_whole(connection: &Connection) -> Result<bool> {
    let select = "WITH last(id) AS (SELECT max(rowid) FROM records),
        stretch AS (SELECT rowid AS id, key FROM records NOT INDEXED
            WHERE rowid > (SELECT abs(random() % id) FROM last) ORDER BY rowid LIMIT 128)
        SELECT min(EXISTS (SELECT 1 FROM spares WHERE spares.id = it.id AND spares.key = it.key)
            AND it.id IS (SELECT rowid FROM records INDEXED BY sqlite_autoindex_records_1 WHERE key = it.key))
        FROM (SELECT * FROM stretch UNION ALL SELECT id, key FROM records, last WHERE records.rowid = id) AS it";
    connection.query_row(select, [], |row| row.get(0)).map_err(failure)
}

/// `None` if the index lacks the key. Otherwise whether it leads to that key's row.
pub(super) fn is_listed(connection: &Connection, key: &[u8]) -> Result<Option<bool>> {
    let select = "SELECT ?1 IS (SELECT key FROM records NOT INDEXED WHERE rowid = listed.rowid)
        FROM records AS listed WHERE key = ?1";
    let mut select = connection.prepare_cached(select).map_err(failure)?;
    select.query_row([key], |row| row.get(0)).optional().map_err(failure)
}

fn sum(connection: &Connection, keys_and_ids: &str) -> Result<u64> {
    let (mut select, mut sum) = (connection.prepare(keys_and_ids).map_err(failure)?, 0u64);
    let mut rows = select.query([]).map_err(failure)?;
    while let Some(row) = rows.next().map_err(failure)? {
        sum = sum.wrapping_add(digest(row)?);
    }
    Ok(sum)
}

fn digest(row: &Row) -> Result<u64> {
    let (key, id) = (
        row.get_ref(0).map_err(failure)?.as_blob().map_err(Error::damaged)?,
        row.get_ref(1).map_err(failure)?.as_i64(),
    );
    Ok(crc_fast::crc64_nvme(key).wrapping_mul((id.unwrap_or_default() as u64) << 1 | 1))
}

/// One bit tells a blob from a text.
pub(super) fn bytes<'a>(row: &'a Row, column: usize) -> Result<&'a [u8]> {
    row.get_ref(column).map_err(failure)?.as_bytes().map_err(Error::damaged)
}
