//! Writes the store anew from all that can be read of it, once SQLite's own structure is damaged.
//!
//! The rows, their index and the [spares](super::spares) each list the records, in pages of their own. A record that is
//! listed and has no whole value stays, and reads as damaged. None may vanish, since a missing one says something too.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Row, ToSql};

use super::disk::{OWNER_ONLY, remove};
use super::guard::checked;
use super::survey::{INDEXED_KEYS, bytes};
use super::table::MARK;
use super::{spares, wipe};
use crate::{Error, Result, failure};

/// As the table has it. A guard that is empty fits no value.
#[derive(Default)]
pub(super) struct Stored {
    pub(super) key: Vec<u8>,
    pub(super) value: Vec<u8>,
    pub(super) guard: Option<Vec<u8>>,
    pub(super) side_file: Option<i64>,
}

impl Stored {
    pub(super) fn whole_under(&self, key: &[u8]) -> Option<Self> {
        let guard = self.guard.as_ref()?;
        let value = checked(key, self.value.clone(), guard)?;
        let side_file = self.side_file.filter(|_| spares::is_place(key, &value, guard));
        Some(Self { key: key.to_vec(), value, guard: Some(guard.clone()), side_file })
    }
}

/// Replaces every page of `store` in one transaction, so other processes can keep it open, and a crash changes nothing.
/// `reader` is a second connection to it. The copy is made at `scratch`, which has a name only for a moment.
pub(super) fn rewrite(
    store: &mut Connection,
    reader: &Connection,
    scratch: &Path,
    schema: &str,
    copy_rows: impl FnOnce(&Connection, &Connection) -> Result<()>,
) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(scratch)?;
    let copy = Connection::open_with_flags(scratch, OpenFlags::SQLITE_OPEN_READ_WRITE);
    remove(scratch)?;
    let attempt = || {
        let copy = copy.map_err(failure)?;
        copy.execute_batch(&format!(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON;
             PRAGMA temp_store = MEMORY; PRAGMA auto_vacuum = INCREMENTAL; {schema}"
        ))
        .map_err(failure)?;
        let backup = Backup::new(&copy, store).map_err(failure)?;
        // The first step takes the store's write lock, and keeps it to the last.
        if backup.step(0).map_err(failure)? != StepResult::More {
            return Err(Error::Busy);
        }
        copy.execute_batch("BEGIN").map_err(failure)?;
        copy.pragma_update(
            None,
            MARK,
            reader.pragma_query_value(None, MARK, |row| row.get::<_, i32>(0)).map_err(failure)?,
        )
        .map_err(failure)?;
        copy_rows(&*reader.unchecked_transaction().map_err(failure)?, &copy)?;
        copy.execute_batch("COMMIT").map_err(failure)?;
        // SQLite reads each page before it overwrites it.
        let step = postern_sys::with_unreadable_pages_as_zeros(|| backup.step(-1)).map_err(failure)?;
        if step == StepResult::Done { Ok(()) } else { Err(Error::Busy) }
    };
    let salvaged = attempt();
    salvaged.and(wipe::fill_with_zeros(&file).map_err(Error::from))
}

pub(super) fn copy_rows(from: &Connection, to: &Connection) -> Result<()> {
    let mut index = BTreeMap::new();
    let is_index_whole = unless_damaged(read_index(from, &mut index))?.is_some();
    let (mut last, mut rests_on_spares, mut has_unguarded_rows) = (0, false, false);
    loop {
        let in_index = is_index_whole.then(|| index.range(last + 1..).next().map(|(id, _)| *id));
        let lists = [next_id(from, "records", last)?, in_index, next_id(from, "spares", last)?];
        rests_on_spares |= lists[..2] == [None, None];
        // The rows of an earlier release have no spares.
        if lists == [None; 3] || rests_on_spares && has_unguarded_rows {
            return Err(Error::damaged("too much of it is lost to tell which records it had"));
        }
        let Some(id) = lists.into_iter().flatten().flatten().min() else { return Ok(()) };
        last = id;
        if lists.into_iter().flatten().filter(|next| *next != Some(id)).count() < 2 {
            for row in best_rows(from, id, index.get(&id))? {
                has_unguarded_rows |= row.guard.is_none();
                insert(to, &row)?;
            }
        }
    }
}

fn read_index(from: &Connection, index: &mut BTreeMap<i64, Vec<u8>>) -> Result<()> {
    let mut select = from.prepare(INDEXED_KEYS).map_err(failure)?;
    let mut rows = select.query([]).map_err(failure)?;
    while let Some(row) = rows.next().map_err(failure)? {
        index.insert(
            row.get_ref(1).map_err(failure)?.as_i64().map_err(Error::damaged)?,
            bytes(row, 0)?.to_vec(),
        );
    }
    Ok(())
}

/// `None` if that page is lost.
pub(super) fn next_id(from: &Connection, table: &str, last: i64) -> Result<Option<Option<i64>>> {
    let select = format!("SELECT rowid FROM {table} NOT INDEXED WHERE rowid > ? ORDER BY rowid LIMIT 1");
    let next = from.prepare_cached(&select).map_err(failure)?.query_row([last], |row| row.get(0)).optional();
    Ok(unless_damaged(next.map_err(failure))?.filter(|next| next.is_none_or(|id| last < id && id < i64::MAX)))
}

/// Each value that its guard bears out, under whichever key does. A damaged id leads to another record's, which then
/// comes after this id's own.
fn best_rows(from: &Connection, id: i64, indexed_key: Option<&Vec<u8>>) -> Result<Vec<Stored>> {
    let row = read(from, "SELECT key, value, guard, side_file FROM records WHERE rowid = ?", id)?;
    let spare = read(from, "SELECT key, value, guard, NULL FROM spares WHERE id = ?", id)?;
    let bare = read(from, "SELECT key, NULL, NULL, NULL FROM records WHERE rowid = ?", id)?;
    let bare_spare = read(from, "SELECT key, NULL, NULL, NULL FROM spares WHERE id = ?", id)?;
    let [own_key, spare_key] = [&bare, &bare_spare].map(|it| Some(&it.as_ref()?.key));
    let keys = Vec::from_iter([indexed_key, own_key, spare_key].into_iter().flatten());
    let mut rows = Vec::from_iter(
        row.iter().chain(&spare).filter_map(|copy| keys.iter().find_map(|key| copy.whole_under(key))),
    );
    // An earlier release's rows have no guard, and no spare.
    if spare_key.is_none() || ![indexed_key, own_key].contains(&spare_key) {
        rows.extend(row.filter(|it| it.guard.is_none()));
    }
    let agreed_key = keys.iter().find(|key| keys.iter().filter(|other| other == key).count() > 1);
    let key = agreed_key.copied().or(rows.first().map(|it| &it.key)).or(keys.first().copied());
    let key = key.ok_or_else(|| Error::damaged("a record has lost its key"))?.clone();
    rows.sort_by_key(|it| it.key != key);
    if rows.first().is_none_or(|it| it.key != key) {
        let by_key = "SELECT key, value, guard, side_file FROM records NOT INDEXED WHERE key = ?";
        // A search ends at a row whose header is damaged, which may be on either side.
        let strayed =
            read(from, by_key, &key)?.or(read(from, &format!("{by_key} ORDER BY rowid DESC"), &key)?);
        let strayed = strayed.and_then(|it| it.whole_under(&key));
        rows.insert(0, strayed.unwrap_or(Stored { key, guard: Some(Vec::new()), ..Stored::default() }));
    }
    Ok(rows)
}

pub(super) fn read(from: &Connection, select: &str, wanted: impl ToSql) -> Result<Option<Stored>> {
    let stored = |row: &Row| -> rusqlite::Result<Stored> {
        let column = |index| row.get_ref(index).map(|it| it.as_bytes().ok().map(<[u8]>::to_vec));
        let (key, value) = (column(0)?.unwrap_or_default(), column(1)?.unwrap_or_default());
        Ok(Stored { key, value, guard: column(2)?, side_file: row.get_ref(3)?.as_i64().ok() })
    };
    let row = from.prepare_cached(select).map_err(failure)?.query_row([wanted], stored).optional();
    Ok(unless_damaged(row.map_err(failure))?.flatten())
}

/// A damaged id can list a record twice. The whole one counts.
pub(super) fn insert(to: &Connection, Stored { key, value, guard, side_file }: &Stored) -> Result<()> {
    let written = to
        .prepare_cached(
            "INSERT INTO records VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET value = ?2, side_file = ?3, guard = ?4 WHERE guard = x''",
        )
        .map_err(failure)?
        .execute((key, value, side_file, guard))
        .map_err(failure)?;
    guard.as_ref().filter(|_| written > 0).map_or(Ok(()), |guard| spares::put(to, key, value, guard))
}

fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
