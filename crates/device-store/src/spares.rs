//! A second copy of each record, in a table of its own, so that no page holds the only one.
//!
//! A device cannot go on without its records, but can tell of a payload that is lost, or fetch it again. So a long payload
//! has only its key here, and a parity in its [guard](super::guard).

use rusqlite::{Connection, OptionalExtension, Params};

use super::guard::{checked, has_parity};
use super::survey::bytes;
use crate::is_payload;
use crate::{Result, failure};

/// A spare's id is its row's.
pub(super) const CREATE: &str = "CREATE TABLE spares (id INTEGER PRIMARY KEY, key, value, guard)";
const SPARED_PAYLOAD_BYTES_MAX: usize = 512;

pub(super) fn is_spared(key: &[u8], value_bytes: usize) -> bool {
    value_bytes <= SPARED_PAYLOAD_BYTES_MAX || !is_payload(key)
}

/// Whether a whole value is a place in a side file. Only its guard is to say so, as none covers the file's number.
pub(super) fn is_place(key: &[u8], value: &[u8], guard: &[u8]) -> bool {
    has_parity(guard) && is_spared(key, value.len())
}

/// For after its row is written.
pub(super) fn put(connection: &Connection, key: &[u8], value: &[u8], guard: &[u8]) -> Result<()> {
    let (value, guard) = (!has_parity(guard)).then_some((value, guard)).unzip();
    connection
        .prepare_cached("INSERT OR REPLACE INTO spares SELECT rowid, ?1, ?2, ?3 FROM records WHERE key = ?1")
        .map_err(failure)?
        .execute((key, value, guard))
        .map_err(failure)?;
    Ok(())
}

/// For before their rows are deleted.
pub(super) fn delete(connection: &Connection, from: &[u8], to: &[u8]) -> Result<()> {
    connection
        .prepare_cached(
            "DELETE FROM spares WHERE id IN (SELECT rowid FROM records WHERE key >= ? AND key < ?)",
        )
        .map_err(failure)?
        .execute([from, to])
        .map_err(failure)?;
    Ok(())
}

/// The ids and keys of the first spares after `id` that have a short value, and whose keys are not below `least_key`.
pub(super) fn short_ones(
    connection: &Connection,
    id: i64,
    least_key: &[u8],
    count: u32,
) -> Result<Vec<(i64, Vec<u8>)>> {
    let select =
        "SELECT id, key FROM spares WHERE id > ? AND key >= ? AND length(value) <= ? ORDER BY id LIMIT ?";
    let mut select = connection.prepare_cached(select).map_err(failure)?;
    let values = (id, least_key, SPARED_PAYLOAD_BYTES_MAX as u32, count);
    select.query_map(values, |row| row.try_into()).and_then(Iterator::collect).map_err(failure)
}

pub(super) fn get(connection: &Connection, key: &[u8]) -> Result<Option<Vec<u8>>> {
    whole(connection, key, "WHERE id = (SELECT rowid FROM records WHERE key = ?)", [key])
}

/// For the first record, whatever has become of the other table.
pub(super) fn first(connection: &Connection, key: &[u8]) -> Result<Option<Vec<u8>>> {
    whole(connection, key, "ORDER BY id LIMIT 1", [])
}

fn whole(connection: &Connection, key: &[u8], clause: &str, values: impl Params) -> Result<Option<Vec<u8>>> {
    let mut select =
        connection.prepare(&format!("SELECT value, guard FROM spares {clause}")).map_err(failure)?;
    let value = select.query_row(values, |row| {
        let stored = bytes(row, 0).ok().zip(bytes(row, 1).ok());
        Ok(stored.and_then(|(value, guard)| checked(key, value.to_vec(), guard)))
    });
    Ok(value.optional().map_err(failure)?.flatten())
}
