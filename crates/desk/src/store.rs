//! The history on disk: numbered records in SQLite, each sealed by itself. Only their times and sizes show.

use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use postern_wire::{Hash, Time};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Row, params};

use crate::Key;
use crate::fact::{Erasure, Fact, Number};

const FILE: &str = "history.db";
const FORMAT: u32 = 1;
const BUSY_TIME_MAX: Duration = Duration::from_secs(10);
/// A transaction needs as much room as it erases, and keeps reports waiting.
const ERASED_BYTES_A_STEP: i64 = 8 << 20;
const ERASED_RECORDS_A_STEP: usize = 5_000;

const TABLES: &str = "
    CREATE TABLE records (number INTEGER PRIMARY KEY, at INTEGER NOT NULL, is_piece INTEGER NOT NULL, sealed BLOB NOT NULL);
    CREATE TABLE key (fingerprint BLOB NOT NULL);";
const SELECT: &str = "SELECT number, at, is_piece, sealed FROM records";

/// A fact, or a piece of a file.
pub(crate) struct Record {
    pub number: Number,
    pub at: Time,
    pub is_piece: bool,
    pub sealed: Vec<u8>,
}

pub(crate) struct Store {
    db: Connection,
    dir: PathBuf,
    /// The last record's number. That record is never erased, so no number is used twice.
    head: Number,
    _lock: File,
}

impl Record {
    pub(crate) fn seal(key: &Key, number: Number, at: Time, is_piece: bool, plain: Vec<u8>) -> Result<Self> {
        let record = Self { number, at, is_piece, sealed: Vec::new() };
        Ok(Self { sealed: key.seal(&record.context(), plain)?, ..record })
    }

    pub(crate) fn open(&self, key: &Key) -> Option<Vec<u8>> {
        key.open(&self.context(), &self.sealed)
    }

    pub(crate) fn fact(&self, key: &Key) -> Option<Fact> {
        serde_json::from_slice(&self.open(key)?).ok()
    }

    /// Differs between two histories' records of the same number, since nonces are random.
    pub(crate) fn mark(&self) -> Hash {
        Hash::of(&[&self.sealed])
    }

    fn context(&self) -> Vec<u8> {
        [self.number, self.at.0, self.is_piece.into()].map(u64::to_be_bytes).concat()
    }

    fn from_row(row: &Row) -> rusqlite::Result<Self> {
        let (number, at) = (row.get::<_, i64>(0)? as u64, Time(row.get::<_, i64>(1)? as u64));
        Ok(Self { number, at, is_piece: row.get(2)?, sealed: row.get(3)? })
    }
}

impl Store {
    pub(crate) fn open(dir: &Path, key: &Key) -> Result<Self> {
        postern_net::create_folder(dir)?;
        let lock = create_private(&dir.join("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another desk or standby has {} open", dir.display()),
            locked => locked?,
        }
        let path = dir.join(FILE);
        create_private(&path)?;
        let db = connect(&path, key).with_context(|| path.display().to_string())?;
        File::open(dir)?.sync_all()?;
        let head: i64 = db.query_row("SELECT coalesce(max(number), 0) FROM records", [], |row| row.get(0))?;
        Ok(Self { db, dir: dir.into(), head: head as u64, _lock: lock })
    }

    pub(crate) fn head(&self) -> Number {
        self.head
    }

    /// All of them are on the disk when this returns.
    pub(crate) fn append(&mut self, records: &[Record]) -> Result<()> {
        let Some(last) = records.last() else { return Ok(()) };
        let transaction = self.db.transaction()?;
        // A commit that has failed may have lasted all the same.
        transaction.prepare_cached("DELETE FROM records WHERE number > ?")?.execute([self.head as i64])?;
        let mut insert = transaction.prepare_cached("INSERT INTO records VALUES (?, ?, ?, ?)")?;
        for Record { number, at, is_piece, sealed } in records {
            insert.execute(params![*number as i64, at.0 as i64, is_piece, sealed])?;
        }
        drop(insert);
        transaction.commit()?;
        self.head = last.number;
        Ok(())
    }

    pub(crate) fn record(&self, number: Number) -> Result<Option<Record>> {
        let mut select = self.db.prepare_cached(&format!("{SELECT} WHERE number = ?"))?;
        Ok(select.query_row([number as i64], Record::from_row).optional()?)
    }

    /// In order, for as long as `take` returns true.
    pub(crate) fn scan(
        &self,
        after: Number,
        with_pieces: bool,
        mut take: impl FnMut(Record) -> bool,
    ) -> Result<()> {
        let query = format!("{SELECT} WHERE number > ? AND number <= ? AND is_piece <= ? ORDER BY number");
        let mut select = self.db.prepare_cached(&query)?;
        for record in
            select.query_map(params![after as i64, self.head as i64, with_pieces], Record::from_row)?
        {
            if !take(record?) {
                break;
            }
        }
        Ok(())
    }

    /// The last record of the first run, behind `after`, that is wholly from before `time`.
    pub(crate) fn last_before(&self, after: Number, time: Time, now: Time) -> Result<Option<Number>> {
        // A record that a wrong clock has dated ahead must not keep all later ones for good.
        let query = "SELECT max(number) FROM records WHERE number > ?1 AND at < ?2 AND number < coalesce(
            (SELECT number FROM records WHERE number > ?1 AND at BETWEEN ?2 AND ?3 ORDER BY number LIMIT 1), ?4)";
        let bounds = [after, time.0, now.0, self.head + 1].map(|it| it as i64);
        Ok(self.db.query_row(query, bounds, |row| row.get::<_, Option<i64>>(0))?.map(|it| it as u64))
    }

    /// Overwrites some of the records. Returns whether any are left to erase.
    pub(crate) fn erase_some(&mut self, Erasure { through, spared }: &Erasure) -> Result<bool> {
        let transaction = self.db.transaction()?;
        let (mut due, mut bytes) = (Vec::new(), 0);
        let mut select =
            transaction.prepare("SELECT number, length(sealed) FROM records WHERE number <= ?")?;
        let mut rows = select.query([*through as i64])?;
        while bytes < ERASED_BYTES_A_STEP
            && due.len() < ERASED_RECORDS_A_STEP
            && let Some(row) = rows.next()?
        {
            let number: i64 = row.get(0)?;
            if !spared.contains(&(number as u64)) {
                bytes += row.get::<_, i64>(1)?;
                due.push(number);
            }
        }
        drop(rows);
        drop(select);
        for number in &due {
            transaction.prepare_cached("DELETE FROM records WHERE number = ?")?.execute([number])?;
        }
        transaction.commit()?;
        if due.is_empty() {
            // Until then the write-ahead log has copies. A backup that is being taken must not make reports wait.
            self.db.busy_timeout(Duration::ZERO)?;
            let emptied = self.db.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()));
            self.db.busy_timeout(BUSY_TIME_MAX)?;
            emptied?;
        }
        Ok(!due.is_empty())
    }

    /// The disk's free bytes, and those that erasing has freed within the file.
    pub(crate) fn room(&self) -> Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let query = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size";
        Ok(disk.f_bavail * disk.f_frsize + self.db.query_row(query, [], |row| row.get::<_, i64>(0))? as u64)
    }
}

fn create_private(path: &Path) -> Result<File> {
    File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)
        .with_context(|| path.display().to_string())
}

fn connect(path: &Path, key: &Key) -> Result<Connection> {
    let mut db = Connection::open(path)?;
    db.busy_timeout(BUSY_TIME_MAX)?;
    db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON")?;
    match db.query_row("PRAGMA user_version", [], |row| row.get(0))? {
        0 => {
            let transaction = db.transaction()?;
            transaction.execute_batch(&format!("{TABLES} PRAGMA user_version = {FORMAT}"))?;
            transaction.execute("INSERT INTO key VALUES (?)", [key.fingerprint().0])?;
            transaction.commit()?;
        }
        FORMAT => {}
        other => bail!("a later release has written it, in format {other}"),
    }
    let fingerprint: [u8; 32] = db.query_row("SELECT fingerprint FROM key", [], |row| row.get(0))?;
    ensure!(fingerprint == key.fingerprint().0, "it is sealed with another key");
    Ok(db)
}

/// Copies the history as it is at one moment, still sealed, also while a desk has it open.
pub fn back_up(dir: &Path, to: &Path) -> Result<()> {
    ensure!(!to.exists(), "{} exists already", to.display());
    let path = dir.join(FILE);
    let db = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_WRITE);
    let db = db.with_context(|| path.display().to_string())?;
    db.busy_timeout(BUSY_TIME_MAX)?;
    let folder = to.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let copy = tempfile::NamedTempFile::new_in(folder.canonicalize()?)?;
    db.execute("VACUUM INTO ?", [copy.path().to_str().context("the backup's folder has no name in UTF-8")?])?;
    copy.as_file().sync_all()?;
    copy.persist_noclobber(to)?;
    Ok(File::open(folder)?.sync_all()?)
}
