//! Looks over the table when it is opened, for what no guard of a single row can show.
//!
//! A key is in its row and in the index. If one of the two has changed, a record is not damaged but missing, and so may
//! be its neighbours.

use rusqlite::{Connection, Row};

use super::guard::checked;
use crate::{Error, Result};

const INDEXED_KEYS: &str =
    "SELECT key, rowid FROM records INDEXED BY sqlite_autoindex_records_1 ORDER BY key";

pub(super) struct Survey {
    pub(super) is_index_true: bool,
    /// An earlier release wrote them.
    pub(super) has_unguarded_rows: bool,
}

/// For within a transaction.
pub(super) fn survey(connection: &Connection) -> Result<Survey> {
    let (mut difference, mut has_unguarded_rows) = (0u64, false);
    let digest = |row: &Row| -> Result<u64> {
        let rowid = row.get_ref(1)?.as_i64().unwrap_or_default();
        Ok(crc_fast::crc64_nvme(bytes(row, 0)?).wrapping_mul((rowid as u64) << 1 | 1))
    };
    let mut select = connection.prepare("SELECT key, rowid, guard IS NULL FROM records NOT INDEXED")?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        difference = difference.wrapping_add(digest(row)?);
        has_unguarded_rows |= row.get::<_, bool>(2)?;
    }
    let (mut select, mut are_blobs) = (connection.prepare(INDEXED_KEYS)?, true);
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        difference = difference.wrapping_sub(digest(row)?);
        are_blobs &= row.get_ref(0)?.as_blob().is_ok();
    }
    Ok(Survey { is_index_true: difference == 0 && are_blobs, has_unguarded_rows })
}

/// Copies every row into the table `mended`, under whichever of its two keys its guard bears out.
pub(super) fn copy_under_true_keys(connection: &Connection) -> Result<()> {
    let mut select =
        connection.prepare("SELECT key, value, side_file, guard, rowid FROM records NOT INDEXED")?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        let (key, value, guard) = (bytes(row, 0)?, bytes(row, 1)?, row.get_ref(3)?.as_bytes().ok());
        let is_true = |key: &[u8]| guard.is_none_or(|guard| checked(key, value.to_vec(), guard).is_some());
        let other = if is_true(key) { None } else { indexed_key(connection, row.get(4)?)? };
        let key = other.as_deref().filter(|other| is_true(other)).unwrap_or(key);
        let side_file = row.get_ref(2)?.as_i64().ok();
        connection
            .prepare_cached("INSERT INTO mended VALUES (?, ?, ?, ?)")?
            .execute((key, value, side_file, guard))?;
    }
    Ok(())
}

fn indexed_key(connection: &Connection, rowid: i64) -> Result<Option<Vec<u8>>> {
    let mut select = connection.prepare(INDEXED_KEYS)?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        if row.get_ref(1)?.as_i64().ok() == Some(rowid) {
            return Ok(Some(bytes(row, 0)?.to_vec()));
        }
    }
    Ok(None)
}

/// One bit tells a blob from a text.
pub(super) fn bytes<'a>(row: &'a Row, column: usize) -> Result<&'a [u8]> {
    row.get_ref(column)?.as_bytes().map_err(Error::damaged)
}
