//! Looks over the table when it is opened, for what no guard of a single row can show.
//!
//! A key is in its row, in the index and among the spares. If one of the first two has changed, a record is not damaged
//! but missing, and so may be its neighbours.

use rusqlite::{Connection, Row};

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
