//! The SQLite file: one table of keys and values, which it encrypts, erases and keeps within the disk.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{File, OpenOptions, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_256_GCM, Aad, Nonce, RandomizedNonceKey};
use bytes::Bytes;
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Row};
use rustix::fs::{FlockOperation, flock};

use super::block::{Whole, append};
use super::disk::{Disk, MARGIN_BYTES, OWNER_ONLY, folder};
use super::guard::{checked, guard_of, guard_without_parity};
use super::log::{self, Log, wait_while_busy, while_busy};
use super::remains::Remains;
use super::salvage::{copy_rows, rewrite};
use super::side_files::{FileNumber, SideFiles, Written};
use super::sqlite::{BATCHES, BATCHES_END, Write, filed_batch};
use super::survey::{bytes, is_index_in_order, is_listed, is_sample_whole, survey};
use super::{first_page, key_files, spares, wipe};
use crate::{Error, Result};
use postern_device_core::store::{BUSY_TIME_MAX, Parked, is_piece_of_file};

/// Keeps earlier releases out. The records are brought up to date when a device opens them.
pub(super) const VERSION: i64 = 7;
const PAGE_BYTES: u64 = 4_096;
/// A row's key in the index, and in both it and its spare the nonce, tag, checksums and SQLite's headers.
const ROW_OVERHEAD_BYTES: u64 = 250;
/// How many pages one step of shrinking moves.
const SHRINK_PAGES: std::ops::RangeInclusive<u64> = 8..=4_096;
/// Making a file able to shrink copies it through memory.
const REWRITE_BYTES_MAX: u64 = 64 << 20;
/// Less does not repay the syncs of a side file.
const PARKED_BYTES_MIN: usize = 64 << 10;
/// A shorter batch costs less in the table than the syncs of a side file do.
pub(super) const FILED_BATCH_BYTES_MIN: usize = 64 << 10;
/// With this much room, no estimate is close enough to matter.
const AMPLE_BYTES: u64 = 1 << 30;
/// The reserve has room for the file to grow by this much, and for the writes that empty it.
const UNHELD_GROWTH_BYTES_MAX: u64 = MARGIN_BYTES / 4;
/// A store that has taken this much since the last scrub is about to use its free pages again.
const INFLOW_BYTES: u64 = 1 << 20;
/// A scrub that meets another process is tried again later.
const SCRUB_WAIT_MAX: Duration = Duration::from_millis(250);
/// Work that is done is not given up for a short read. It is less than a wipe waits for a writer.
const READER_WAIT_MIN: Duration = Duration::from_secs(3);
/// The first format whose rows have guards and spares.
pub(super) const GUARDED_VERSION: i64 = 4;
/// An empty value under this key shows whether the store is encrypted, and with which key.
pub(super) const KEY_CHECK: &[u8] = b"\0";
/// A row that names a side file holds its value's place there. Earlier releases wrote no [guard](super::guard).
const COLUMNS: &str = "(key BLOB NOT NULL UNIQUE, value BLOB NOT NULL, side_file INTEGER, guard BLOB) STRICT";
const INDEX_SIDE_FILES: &str = "CREATE INDEX by_side_file ON records (side_file) WHERE side_file IS NOT NULL";
const SIDE_FILES_INDEXED: &str = "SELECT 1 FROM sqlite_schema WHERE name = 'by_side_file'";
const ADD_SIDE_FILES: &str = "ALTER TABLE records ADD COLUMN side_file INTEGER";
const ADD_GUARDS: &str = "ALTER TABLE records ADD COLUMN guard BLOB";
pub(super) const MARK: &str = "application_id";
const IN_USE: &str = "a process of an earlier release has the device's folder open; end that one first";
const MALFORMED: &str = "a page of it is malformed";
/// How much of an earlier release's rows one transaction gives their guards.
const GUARDING_BYTES: u64 = 4 << 20;
/// The first format whose records need no conversion.
const CONVERTED_VERSION: i64 = 5;
/// What a step of the conversion is to find free, so that it need not be tiny.
const CONVERTING_BYTES: u64 = 2 * MARGIN_BYTES;
/// The most that the conversion adds for a row which has no spare to give up.
const CONVERTED_ROW_BYTES: u64 = 200;
/// How many rows give up their spares in one transaction, whose log then fits the margin.
const UNGUARDED_AT_ONCE: u32 = 128;
/// A start looks over only a part of a larger file.
const SURVEYED_BYTES_MAX: u64 = 2 << 20;

/// Whether the rows, their index and the spares list the same keys.
#[derive(Clone, Copy, PartialEq)]
enum Health {
    Unknown,
    Whole,
    Broken,
}

pub(super) struct Table {
    connection: Connection,
    cipher: Option<RandomizedNonceKey>,
    disk: Disk,
    log: Log,
    side_files: SideFiles,
    /// How long a write waits for another process's.
    patience: Duration,
    /// It has this release's format.
    is_prepared: bool,
    /// Zeroing a page takes a page of log, which the disk may not have. Then shrinking erases it instead.
    is_tight: bool,
    is_roomy: bool,
    has_deleted: bool,
    /// SQLite's count of changed rows. `None` if the transaction changes something that it does not count.
    changes_at_begin: Option<u64>,
    /// What was last measured in this transaction, less a generous allowance for each value since.
    room_left: u64,
    bytes_since_scrub: u64,
    owes_shrinking: bool,
    /// Not before it has this release's format, nor once too much has proved to be lost.
    may_mend: bool,
    has_met_bad_page: Cell<bool>,
    health: Health,
    /// The [version](Self::version) at which too much has proved to be lost, if the device has spare keys.
    ruined_version: Option<u64>,
    /// A row is missing or wrong, and the index may be to blame.
    is_suspect: Cell<bool>,
    /// The last row that was asked for its spare.
    unguarded_through: i64,
}

impl Table {
    pub(super) fn open(path: &Path, key: Option<&[u8; 32]>) -> Result<Self> {
        let start = Instant::now();
        loop {
            match Self::try_open(path, key) {
                // The other may be of this release too, and wait for this one to close.
                Err(Error::Io(cause)) if cause == IN_USE && start.elapsed() < BUSY_TIME_MAX => {
                    let mut millis = [0];
                    aws_lc_rs::rand::fill(&mut millis).map_err(|_| Error::Io(cause))?;
                    std::thread::sleep(Duration::from_millis(millis[0].into()));
                }
                opened => return opened,
            }
        }
    }

    /// Nothing is written to a store before it has proved to be of a known format, and the key to be its own.
    fn try_open(path: &Path, key: Option<&[u8; 32]>) -> Result<Self> {
        create_owner_only(path)?;
        let mut disk = Disk::under(path)?;
        // Even opening writes, so a full disk needs the reserve now.
        disk.free_bytes()?;
        let cipher = key.map(|key| RandomizedNonceKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"));
        let log = Log::beside(path)?;
        log.mend();
        let mut connection = match connect(path, &disk) {
            Err(Error::Io(_)) if log.drop_if_unreadable().unwrap_or(false) => connect(path, &disk),
            Err(Error::Damaged(_)) if replace_first_page(path, &disk, cipher.as_ref())? => {
                connect(path, &disk)
            }
            connection => connection,
        }?;
        let checked =
            checked_version(&*connection.unchecked_transaction().map_err(failure)?, cipher.as_ref());
        let version = match checked {
            // The key files then show that the store is a device's, and that the key is its own.
            Err(Error::Damaged(_))
                if connection.pragma_query_value(None, "user_version", |row| row.get(0)) == Ok(VERSION)
                    && key_files::read(path, cipher.as_ref())?.is_some() =>
            {
                VERSION
            }
            version => version?,
        };
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false).map_err(failure)?;
        std::fs::set_permissions(path, Permissions::from_mode(OWNER_ONLY))?;

        // Two processes that switch a new file at once get "busy" without the handler being asked.
        while_busy(&mut connection, BUSY_TIME_MAX, |connection| {
            connection.execute_batch("PRAGMA journal_mode = WAL").map_err(failure)
        })?;
        connection
            .execute_batch(
                "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;
             PRAGMA temp_store = MEMORY; PRAGMA cache_size = -32768",
            )
            .map_err(failure)?;
        // A process that died before its sync leaves a commit that SQLite recovers but does not sync. A receipt
        // must not rest on it, and a checkpoint syncs the log first.
        match log.empty(&mut connection, Duration::ZERO) {
            Ok(()) | Err(Error::DiskFull | Error::Busy) => {}
            Err(error) => return Err(error),
        }
        connection.query_row("PRAGMA user_version", [], |_| Ok(())).map_err(failure)?;
        disk.note_log()?;
        let mut store = Self {
            connection,
            cipher,
            disk,
            log,
            side_files: SideFiles::beside(path)?,
            patience: BUSY_TIME_MAX,
            is_prepared: version == VERSION,
            is_tight: false,
            is_roomy: false,
            has_deleted: false,
            changes_at_begin: None,
            room_left: 0,
            bytes_since_scrub: 0,
            owes_shrinking: false,
            may_mend: false,
            has_met_bad_page: Cell::new(false),
            health: Health::Unknown,
            ruined_version: None,
            is_suspect: Cell::new(false),
            unguarded_through: i64::MIN,
        };
        match version {
            0 => store.prepare()?,
            VERSION => {}
            _ => store.check_room_to_convert(version).and_then(|()| store.prepare_alone())?,
        }
        store.may_mend = store.total_bytes()? > SURVEYED_BYTES_MAX
            && !store.has_new_first_page()?
            && is_index_in_order(&store.connection) == Ok(true)
            && is_sample_whole(&store.connection) == Ok(true);
        if !store.may_mend {
            store.look_over()?;
        }
        Ok(store)
    }

    fn has_new_first_page(&self) -> Result<bool> {
        Ok(!self.connection.prepare(SIDE_FILES_INDEXED).map_err(failure)?.exists([]).map_err(failure)?)
    }

    /// Reads all keys, once, and mends what that shows.
    pub(super) fn look_over(&mut self) -> Result<()> {
        self.is_suspect.set(false);
        if self.health != Health::Unknown {
            return Ok(());
        }
        let has_new_first_page = self.has_new_first_page()?;
        self.has_met_bad_page.set(false);
        let surveyed = self.begin_reading().and_then(|()| survey(&self.connection));
        self.roll_back();
        self.may_mend = true;
        let is_page_lost = surveyed.as_ref().is_err_and(is_malformed);
        let (is_whole, may_lack_guards) = match surveyed {
            Err(Error::Damaged(_)) => (false, true),
            survey => survey.map(|it| (it.do_keys_agree, it.has_unguarded_rows))?,
        };
        self.health = if is_whole { Health::Whole } else { Health::Broken };
        match if is_whole && !has_new_first_page { Ok(()) } else { self.mend() } {
            // All its records can be read as they are.
            Err(_) if is_whole => {}
            Err(Error::Damaged(_)) if self.spare_keys()?.is_some() => {
                self.ruined_version = Some(self.version()?);
                return Ok(());
            }
            // The calls that need a lost page will say so, and the others can go on. A changed key would hide a record.
            Err(_) if is_page_lost => return Ok(()),
            mended => mended?,
        }
        if may_lack_guards {
            // They can be read as they are, and the next start goes on with them.
            let patience = std::mem::take(&mut self.patience);
            self.guard_earlier_rows().ok();
            self.roll_back();
            self.patience = patience;
        }
        Ok(())
    }

    fn mend(&mut self) -> Result<()> {
        self.disk.check_files()?;
        let mended = self.rewrite(|_, from, to| copy_rows(from, to));
        tracing::warn!(failure = ?mended.as_ref().err(), "the device's store is damaged, and is written anew");
        self.may_mend = !matches!(mended, Err(Error::Damaged(_)));
        mended?;
        self.health = Health::Whole;
        self.empty_log().ok();
        Ok(())
    }

    fn rewrite(
        &mut self,
        copy: impl FnOnce(Option<&RandomizedNonceKey>, &Connection, &Connection) -> Result<()>,
    ) -> Result<()> {
        self.check_room_to_mend()?;
        // The write would hide that the log has lost frames.
        self.log.is_torn();
        let (flags, vfs) = (OpenFlags::SQLITE_OPEN_READ_WRITE, postern_sys::erasing_vfs());
        let reader = Connection::open_with_flags_and_vfs(self.disk.store(), flags, vfs).map_err(failure)?;
        let (scratch, cipher) = (self.side_files.scratch_path()?, self.cipher.as_ref());
        rewrite(&mut self.connection, &reader, &scratch, &schema(), |from, to| copy(cipher, from, to))
    }

    /// Fails as damaged where rows that look whole may be missing, or of different moments.
    pub(super) fn check_whole(&self, version: u64) -> Result<()> {
        if self.ruined_version == Some(version) {
            Err(Error::damaged("too much of it is lost"))
        } else if self.log.is_torn() {
            Err(Error::damaged("a part of a write is lost"))
        } else {
            Ok(())
        }
    }

    /// See [`Store::drop_lost`](super::Store::drop_lost).
    pub(super) fn keep_only_remains(&mut self, flag: &[u8]) -> Result<()> {
        self.disk.check_files()?;
        let is_torn = self.log.is_torn();
        let side_files = &SideFiles::beside(self.disk.store())?;
        self.rewrite(|cipher, from, to| Remains { cipher, side_files, flag, is_torn }.copy(from, to))?;
        (self.health, self.may_mend, self.ruined_version) = (Health::Whole, true, None);
        self.log.forget_tear()?;
        self.empty_log().ok();
        Ok(())
    }

    /// Keeps other processes from mending the store, for as long as the file lasts.
    pub(super) fn take_turn(&self) -> Result<File> {
        take_turn(self.disk.store())
    }

    pub(super) fn spare_keys(&self) -> Result<Option<Vec<u8>>> {
        if self.has_wipe_begun() {
            Ok(None)
        } else {
            key_files::read(self.disk.store(), self.cipher.as_ref())
        }
    }

    pub(super) fn keep_spare_keys(&self, keys: Option<&[u8]>) -> Result<()> {
        // The folder may belong to another device by now.
        self.disk.check_files()?;
        let store = self.disk.store();
        let written = keys.map_or(Ok(()), |keys| key_files::write(store, self.cipher.as_ref(), keys));
        // A wipe that began meanwhile may have missed the files.
        if keys.is_none() || self.has_wipe_begun() {
            key_files::erase(store)?;
        }
        written
    }

    /// For the copy, and for the same again in the log.
    fn check_room_to_mend(&self) -> Result<()> {
        let is_enough = self.disk.free_bytes()? >= 2 * self.total_bytes()? + MARGIN_BYTES;
        if is_enough { Ok(()) } else { Err(Error::DiskFull) }
    }

    /// Nobody is to take a record for lost, while a `roll_back` may bring it back, now or once there is room.
    fn watching<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        work().map_err(|error| self.judge(error))
    }

    fn judge(&self, error: Error) -> Error {
        let remedy = match self.health {
            _ if !self.may_mend || !matches!(error, Error::Damaged(_)) => return error,
            Health::Whole if !is_malformed(&error) => return error,
            Health::Unknown if !is_malformed(&error) => &self.is_suspect,
            _ if let Err(lack) = self.check_room_to_mend() => return lack,
            _ => &self.has_met_bad_page,
        };
        remedy.set(true);
        Error::mending()
    }

    /// For a row that another one says is there.
    pub(super) fn lacks_row(&self) -> Error {
        self.judge(Error::damaged("a row is missing"))
    }

    /// For before a row is written or deleted unread. A changed index would lead that to another row.
    pub(super) fn check_listing(&self, key: &[u8], is_there: bool) -> Result<()> {
        let is_right = self.health == Health::Whole
            || !self.may_mend
            || self.watching(|| is_listed(&self.connection, key))? == is_there.then_some(true);
        if is_right { Ok(()) } else { Err(self.lacks_row()) }
    }

    fn guard_earlier_rows(&mut self) -> Result<()> {
        let mut after = i64::MIN;
        loop {
            self.begin()?;
            let mut written = 0;
            while written < GUARDING_BYTES {
                let next = "SELECT rowid, key, value, side_file IS NOT NULL FROM records
                     WHERE rowid > ? AND guard IS NULL ORDER BY rowid";
                let row: Option<(i64, Vec<u8>, Vec<u8>, bool)> = self
                    .connection
                    .prepare_cached(next)
                    .map_err(failure)?
                    .query_row([after], |row| row.try_into())
                    .optional()
                    .map_err(failure)?;
                let Some((rowid, key, value, is_place)) = row else { return self.commit() };
                let bytes = 4 * value.len() as u64 + 2 * PAGE_BYTES;
                if self.room()? < GUARDING_BYTES + bytes {
                    return self.commit();
                }
                let guard = guard_for(&key, &value, is_place);
                self.run("UPDATE records SET guard = ? WHERE rowid = ?", (&guard, rowid))?;
                spares::put(&self.connection, &key, &value, &guard)?;
                self.room_left -= bytes;
                (after, written) = (rowid, written + value.len() as u64 + ROW_OVERHEAD_BYTES);
            }
            self.commit()?;
        }
    }

    /// For while the earlier release can still open the store. Without that room neither would.
    fn check_room_to_convert(&self, version: i64) -> Result<()> {
        let unguarded_rows = match version {
            CONVERTED_VERSION.. => return Ok(()),
            GUARDED_VERSION => self.number("SELECT count(*) FROM records WHERE guard IS NULL")?,
            _ => self.number("SELECT count(*) FROM records")?,
        };
        let room = self.disk.free_bytes()? + self.disk.reserved_bytes();
        let growth = (unguarded_rows * CONVERTED_ROW_BYTES).saturating_sub(self.unused_bytes()?);
        if room >= MARGIN_BYTES + growth { Ok(()) } else { Err(Error::DiskFull) }
    }

    /// The converted records take less room than the rows, but both are there for a while. So a full disk gives up the
    /// reserve, and then as many of those rows' spares as it must. A row that stays gets its own again once there is room.
    pub(super) fn make_room_to_convert(&mut self, least_key: &[u8]) {
        while self.disk.free_bytes().is_ok_and(|bytes| bytes < CONVERTING_BYTES) {
            if !self.disk.give_up_reserve() && self.unguard_rows(least_key) != Ok(true) {
                // The step that lacks the room says so.
                return self.roll_back();
            }
        }
    }

    /// Returns whether there were any.
    fn unguard_rows(&mut self, least_key: &[u8]) -> Result<bool> {
        self.begin()?;
        let rows =
            spares::short_ones(&self.connection, self.unguarded_through, least_key, UNGUARDED_AT_ONCE)?;
        for (id, key) in &rows {
            let select = "SELECT value, guard FROM records WHERE rowid = ? AND side_file IS NULL";
            let mut select = self.connection.prepare_cached(select).map_err(failure)?;
            // A damaged row needs both its guard and its spare.
            if select.query_row([id], |row| Ok(guarded_value(key, row))).is_ok_and(|it| it.is_ok()) {
                self.run("UPDATE records SET guard = NULL WHERE rowid = ?", [id])?;
                self.run("DELETE FROM spares WHERE id = ?", [id])?;
            }
            (self.unguarded_through, self.has_deleted) = (*id, true);
        }
        self.commit().map(|()| !rows.is_empty())
    }

    /// An earlier release reads the format only as it opens. It would misread the new records, and add old ones.
    fn prepare_alone(&mut self) -> Result<()> {
        self.connection.pragma_update(None, "locking_mode", "EXCLUSIVE").map_err(failure)?;
        self.patience = Duration::ZERO;
        self.prepare()
            .map_err(|error| if error == Error::Busy { Error::Io(IN_USE.into()) } else { error })?;
        self.patience = BUSY_TIME_MAX;
        // The lock goes with the next read.
        self.connection.pragma_update(None, "locking_mode", "NORMAL").map_err(failure)
    }

    fn prepare(&mut self) -> Result<()> {
        self.begin()?;
        self.changes_at_begin = None;
        let leave_format_3 = format!("{ADD_GUARDS}; {}; PRAGMA user_version = {VERSION}", spares::CREATE);
        // Another process may have come first.
        match checked_version(&self.connection, self.cipher.as_ref())? {
            0 => {
                self.connection.execute_batch(&schema()).map_err(failure)?;
                self.put(KEY_CHECK, &[])?;
            }
            1 | 2 => self
                .connection
                .execute_batch(&format!("{ADD_SIDE_FILES}; {INDEX_SIDE_FILES}; {leave_format_3}"))
                .map_err(failure)?,
            3 => self.connection.execute_batch(&leave_format_3).map_err(failure)?,
            _ => self.connection.pragma_update(None, "user_version", VERSION).map_err(failure)?,
        }
        self.commit()?;
        self.is_prepared = true;
        Ok(())
    }

    fn run(&self, statement: &str, values: impl rusqlite::Params) -> Result<()> {
        self.watching(|| {
            self.connection
                .prepare_cached(statement)
                .map_err(failure)?
                .execute(values)
                .map(drop)
                .map_err(failure)
        })
    }

    fn number(&self, pragma: &str) -> Result<u64> {
        Ok(self
            .connection
            .prepare_cached(pragma)
            .map_err(failure)?
            .query_row([], |row| row.get::<_, i64>(0))
            .map_err(failure)? as u64)
    }

    fn total_bytes(&self) -> Result<u64> {
        Ok(self.number("PRAGMA page_count")? * PAGE_BYTES)
    }

    /// What the file has yet to take from the disk, before the log can be emptied.
    fn growth_bytes(&self) -> Result<u64> {
        Ok(self.total_bytes()?.saturating_sub(self.disk.store_bytes()?))
    }

    /// Another program could take that room, or the log as it is written. Then nothing could be deleted any more.
    fn hold_room_to_grow(&self) -> Result<()> {
        let growth = self.growth_bytes()?;
        let is_much = growth > UNHELD_GROWTH_BYTES_MAX;
        // An attempt that fails may keep all that it got.
        if is_much && self.disk.free_bytes()? < growth + MARGIN_BYTES {
            return Err(Error::DiskFull);
        } else if !(is_much || self.is_tight && growth > 0) {
            return Ok(());
        }
        match self.disk.hold_room_to_grow(self.total_bytes()?) {
            Err(error) if error.kind() == ErrorKind::StorageFull => Err(Error::DiskFull),
            // Where room cannot be held, the file takes it in a moment.
            _ => Ok(()),
        }
    }

    fn unused_bytes(&self) -> Result<u64> {
        Ok(self.number("PRAGMA freelist_count")? * PAGE_BYTES)
    }

    /// For work that moves the log into the file. Other programs may have taken the room for that.
    fn with_reserve(&mut self, work: impl Fn(&Log, &mut Connection) -> Result<()>) -> Result<()> {
        match work(&self.log, &mut self.connection) {
            Err(Error::DiskFull) if self.disk.free_bytes().is_ok() => work(&self.log, &mut self.connection),
            result => result,
        }
    }

    fn empty_log(&mut self) -> Result<()> {
        self.log.empty(&mut self.connection, SCRUB_WAIT_MAX)
    }

    /// Cuts the unused pages off the file, in steps that the disk has room for.
    fn shrink(&mut self) -> Result<()> {
        if self.number("PRAGMA auto_vacuum")? == 0 {
            let used = self.total_bytes()? - self.unused_bytes()?;
            if used <= REWRITE_BYTES_MAX && 2 * used < self.disk.free_bytes()? {
                self.connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM").map_err(failure)?;
            }
            return Ok(());
        }
        while self.unused_bytes()? > 0 {
            let pages = self.disk.free_bytes()? / PAGE_BYTES / 4;
            let pages = pages.clamp(*SHRINK_PAGES.start(), *SHRINK_PAGES.end());
            self.watching(|| {
                self.connection.pragma(None, "incremental_vacuum", pages as i64, |_| Ok(())).map_err(failure)
            })?;
            // If the file still has to grow for this, a later step will have made that unnecessary.
            self.empty_log().ok();
        }
        Ok(())
    }

    /// Removes the side files that no row names. It keeps writers out, whose files have no row yet.
    fn remove_unused_side_files(&mut self) -> Result<()> {
        let numbers = self.side_files.all()?;
        if numbers.is_empty() {
            return Ok(());
        }
        let unused = self.begin().and_then(|()| {
            let mut of_batches = BTreeSet::new();
            self.scan(BATCHES, BATCHES_END, |_, row| {
                of_batches.extend(filed_batch(&row).map(|(number, _)| number));
                true
            })?;
            let mut select = self
                .connection
                .prepare_cached("SELECT 1 FROM records WHERE side_file = ?")
                .map_err(failure)?;
            let is_unused = |number| Ok((!select.exists([number]).map_err(failure)?).then_some(number));
            self.watching(|| {
                numbers
                    .into_iter()
                    .filter(|it| !of_batches.contains(it) && !self.side_files.is_in_use(*it))
                    .map(is_unused)
                    .collect::<Result<Vec<_>>>()
            })
        });
        self.roll_back();
        Ok(unused?.into_iter().flatten().try_for_each(|number| self.side_files.remove(number))?)
    }

    /// Moves a side file's values into their rows.
    fn take_in(&mut self, number: FileNumber) -> Result<()> {
        self.begin()?;
        let keys: Vec<Vec<u8>> = self
            .connection
            .prepare_cached("SELECT key FROM records WHERE side_file = ?")
            .map_err(failure)?
            .query_map([number], |row| row.get(0))
            .map_err(failure)?
            .collect::<rusqlite::Result<_>>()
            .map_err(failure)?;
        for key in keys.into_iter().filter(|key| !is_piece_of_file(key)) {
            let value = self.get(&key)?.unwrap_or_default();
            if self.room()? < value.len() as u64 {
                return Err(Error::DiskFull);
            }
            self.put(&key, &value)?;
        }
        self.commit()
    }

    /// For a row that starts with its value, its guard and its side file.
    fn value(&self, key: &[u8], row: &Row) -> Result<Bytes> {
        let value = match guarded_value(key, row) {
            Ok(value) => value,
            Err(error) => {
                return decrypt(self.cipher.as_ref(), key, spares::get(&self.connection, key)?.ok_or(error)?);
            }
        };
        let side_file = row.get_ref(2).map_err(failure)?;
        let is_place =
            bytes(row, 1).map_or(side_file != ValueRef::Null, |guard| spares::is_place(key, &value, guard));
        let value = decrypt(self.cipher.as_ref(), key, value)?;
        if is_place {
            self.side_files.read(side_file.as_i64().map_err(Error::damaged)?, &value)
        } else {
            Ok(value)
        }
    }
}

/// Fails as damaged if SQLite cannot read the first page.
fn connect(path: &Path, disk: &Disk) -> Result<Connection> {
    // The log may have a first page without the mark.
    if disk.has_wipe_begun() {
        return Err(wipe::cut_short());
    }
    let connection =
        Connection::open_with_flags_and_vfs(path, OpenFlags::default(), postern_sys::erasing_vfs());
    let mut connection = match connection {
        Err(error) if first_page::is_unreadable(path) => return Err(Error::damaged(error)),
        connection => connection.map_err(failure)?,
    };
    connection.busy_handler(Some(wait_while_busy)).map_err(failure)?;
    // Closing would move a killed process's log into the file. It only removes a log that it has made itself.
    connection
        .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, Log::beside(path)?.exists())
        .map_err(failure)?;
    connection.prepare(SIDE_FILES_INDEXED).map_err(failure)?.exists([]).map_err(failure)?;
    Ok(connection)
}

/// Returns whether it is worth connecting again.
fn replace_first_page(path: &Path, disk: &Disk, cipher: Option<&RandomizedNonceKey>) -> Result<bool> {
    // Another process may be at the same work, and its salvage moves the roots.
    let _turn = take_turn(path)?;
    if !matches!(connect(path, disk), Err(Error::Damaged(_))) {
        return Ok(true);
    }
    let tables =
        format!("CREATE TABLE records {COLUMNS}; {}; PRAGMA user_version = {VERSION}", spares::CREATE);
    let prove = |copy: &Connection| {
        checked_version(copy, cipher)?;
        if survey(copy)?.do_keys_agree { Ok(()) } else { Err(Error::damaged(MALFORMED)) }
    };
    // The key files are proof enough that it is a device's store, of which more is lost than that page.
    Ok(first_page::replace(disk, &tables, Some(&prove))?
        || key_files::read(path, cipher)?.is_some() && first_page::replace(disk, &tables, None)?)
}

fn take_turn(store: &Path) -> Result<File> {
    let turn = File::open(folder(&store.canonicalize()?))?;
    // `File`'s own locks always fail on Android.
    flock(&turn, FlockOperation::LockExclusive).map_err(std::io::Error::from)?;
    Ok(turn)
}

fn schema() -> String {
    let spares = spares::CREATE;
    format!("CREATE TABLE records {COLUMNS}; {INDEX_SIDE_FILES}; {spares}; PRAGMA user_version = {VERSION}")
}

/// A place in a side file has no spare, as its value has none.
pub(super) fn guard_for(key: &[u8], value: &[u8], is_place: bool) -> Vec<u8> {
    if !is_place && spares::is_spared(key, value.len()) {
        guard_without_parity(key, value)
    } else {
        guard_of(key, value)
    }
}

fn is_malformed(error: &Error) -> bool {
    matches!(error, Error::Damaged(cause) if cause == MALFORMED)
}

/// 0 for a file that has nothing yet.
fn checked_version(connection: &Connection, cipher: Option<&RandomizedNonceKey>) -> Result<i64> {
    let number = |query| connection.query_row(query, [], |row| row.get::<_, i64>(0));
    match number("PRAGMA user_version").map_err(failure)? {
        0 if number("SELECT count(*) FROM sqlite_schema").map_err(failure)? == 0 => Ok(0),
        0 => Err(Error::Damaged("it is another program's database".into())),
        version @ 1..=VERSION => {
            let guard = if version >= GUARDED_VERSION { "guard" } else { "NULL" };
            // It is the first row, whatever has become of the index.
            let select = format!("SELECT value, {guard} FROM records NOT INDEXED ORDER BY rowid LIMIT 1");
            let check = connection.query_row(&select, [], |row| Ok(guarded_value(KEY_CHECK, row))).optional();
            let missing = || Error::damaged("its first record is missing");
            let check = match check.map_err(failure).and_then(|check| check.ok_or_else(missing)?) {
                Err(error @ Error::Damaged(_)) if version >= GUARDED_VERSION => {
                    spares::first(connection, KEY_CHECK)?.ok_or(error)?
                }
                check => check?,
            };
            let is_right = decrypt(cipher, KEY_CHECK, check).is_ok_and(|value| value.is_empty());
            if is_right { Ok(version) } else { Err(Error::WrongKey) }
        }
        other => Err(Error::Damaged(format!("its format is {other}, not {VERSION}"))),
    }
}

/// For a row that starts with its value and its guard.
fn guarded_value(key: &[u8], row: &Row) -> Result<Vec<u8>> {
    let value = bytes(row, 0)?.to_vec();
    match row.get_ref(1).map_err(failure)?.as_bytes_or_null().map_err(Error::damaged)? {
        Some(guard) => {
            checked(key, value, guard).ok_or_else(|| Error::Damaged("a record has changed".into()))
        }
        None => Ok(value),
    }
}

pub(super) fn encrypt(cipher: Option<&RandomizedNonceKey>, key: &[u8], value: &mut Vec<u8>) -> Result<()> {
    let Some(cipher) = cipher else { return Ok(()) };
    let nonce = cipher.seal_in_place_append_tag(Aad::from(key), value);
    value.extend_from_slice(nonce.map_err(|_| Error::Io("no random nonce was to be had".into()))?.as_ref());
    Ok(())
}

pub(super) fn decrypt(cipher: Option<&RandomizedNonceKey>, key: &[u8], mut value: Vec<u8>) -> Result<Bytes> {
    let Some(cipher) = cipher else { return Ok(value.into()) };
    let damaged = || Error::Damaged("a record does not decrypt".into());
    let (text, nonce) = value.split_last_chunk_mut().ok_or_else(damaged)?;
    let opened = cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(key), text);
    let length = opened.map_err(|_| damaged())?.len();
    value.truncate(length);
    Ok(value.into())
}

/// Where a name is that of a [`Store`](super::Store)'s method, so is the meaning.
impl Table {
    pub(super) fn begin(&mut self) -> Result<()> {
        // A twin would give the log's name to a new file, which this connection could never empty.
        self.disk.check_files()?;
        let patience = self.patience;
        let begun = self.with_reserve(|log, connection| log.begin(connection, patience));
        // A wipe holds the same lock, so none can come between this look and the commit.
        self.disk.check_files()?;
        begun?;
        // Whoever had filled the disk may have made room since the last scrub. Writes do not depend on it.
        self.disk.renew_reserve().ok();
        let free_bytes = self.disk.free_bytes()?;
        let is_tight = free_bytes < self.total_bytes()? + 2 * MARGIN_BYTES;
        if is_tight != self.is_tight {
            self.connection
                .pragma_update(None, "secure_delete", if is_tight { "FAST" } else { "ON" })
                .map_err(failure)?;
        }
        (self.is_tight, self.has_deleted, self.room_left) = (is_tight, false, 0);
        self.changes_at_begin = Some(self.connection.total_changes());
        self.is_roomy = !is_tight && free_bytes >= AMPLE_BYTES;
        Ok(())
    }

    /// It is in the file's header, which has 31 bits for it.
    pub(super) fn raise_mark(&mut self, number: u64) -> Result<()> {
        self.begin()?;
        self.changes_at_begin = None;
        let mark = i32::try_from(number.max(self.mark()?)).map_err(|_| Error::DiskFull)?;
        self.connection.pragma_update(None, MARK, mark).map_err(failure)?;
        self.commit()
    }

    pub(super) fn mark(&self) -> Result<u64> {
        let mark: i32 = self.connection.pragma_query_value(None, MARK, |row| row.get(0)).map_err(failure)?;
        Ok(mark.try_into().unwrap_or(0))
    }

    pub(super) fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// Starts a transaction that only reads. It waits for no writer.
    pub(super) fn begin_reading(&mut self) -> Result<()> {
        self.run("BEGIN", [])
    }

    /// Whether the disk had far more room, when the last transaction began, than any one needs.
    pub(super) fn is_roomy(&self) -> bool {
        self.is_roomy
    }

    /// Holds the room that storing `rows` rows and `scattered` records, of `bytes` in all, can take, and returns whether that worked.
    ///
    /// Each value may have a spare. The new pages may be half empty, and are in both the log and the file. Each row may also put three of the
    /// table's present pages in the log.
    pub(super) fn hold_room(&self, rows: usize, scattered: usize, bytes: usize) -> Result<bool> {
        let new = 4 * (2 * bytes as u64 + rows as u64 * ROW_OVERHEAD_BYTES);
        let changed = self.total_bytes()?.min(3 * (rows + scattered) as u64 * PAGE_BYTES);
        Ok(self.disk.extend_reserve(new + changed).is_ok())
    }

    pub(super) fn release_room(&self) {
        // Writes that then lack the room say so themselves.
        self.disk.trim_reserve().ok();
    }

    /// Changes whenever another connection has committed.
    pub(super) fn version(&self) -> Result<u64> {
        self.number("PRAGMA data_version")
    }

    pub(super) fn commit(&mut self) -> Result<()> {
        self.side_files.sync()?;
        let has_written = self.changes_at_begin != Some(self.connection.total_changes());
        if has_written {
            self.disk.check_files()?;
            self.hold_room_to_grow()?;
            log::await_readers(&mut self.connection, self.patience.max(READER_WAIT_MIN))
                .map_err(|_| Error::being_read())?;
        }
        self.run("COMMIT", [])?;
        // Nothing but a wipe takes the lock before it removes files.
        self.disk.check_files()?;
        if has_written {
            self.with_reserve(Log::end).map_err(|cause| {
                Error::Io(format!(
                    "the write may or may not last, as it has not reached the store's file: {cause}"
                ))
            })?;
        }
        // Before a new value takes over a page that was not zeroed.
        if self.is_tight && self.has_deleted && self.unused_bytes().is_ok_and(|bytes| bytes > 0) {
            self.scrub();
        }
        Ok(())
    }

    pub(super) fn roll_back(&mut self) {
        self.side_files.end_transaction();
        // This fails only where SQLite has rolled back by itself.
        self.run("ROLLBACK", []).ok();
        if self.has_met_bad_page.take() {
            // If it fails, the next attempt at that page says so.
            self.mend().ok();
        } else if self.is_suspect.get() {
            self.look_over().ok();
        }
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let mut select = self
            .connection
            .prepare_cached("SELECT value, guard, side_file FROM records WHERE key = ?")
            .map_err(failure)?;
        self.watching(|| {
            select
                .query([key])
                .map_err(failure)?
                .next()
                .map_err(failure)?
                .map(|row| self.value(key, row))
                .transpose()
        })
    }

    /// Shows the rows in `from..to`, in order, for as long as `take` returns true.
    pub(super) fn scan(
        &self,
        from: &[u8],
        to: &[u8],
        mut take: impl FnMut(&[u8], Bytes) -> bool,
    ) -> Result<()> {
        let mut select = self
            .connection
            .prepare_cached(
                "SELECT value, guard, side_file, key FROM records WHERE key >= ? AND key < ? ORDER BY key",
            )
            .map_err(failure)?;
        let mut rows = select.query([from, to]).map_err(failure)?;
        self.watching(|| {
            while let Some(row) = rows.next().map_err(failure)? {
                let key = bytes(row, 3)?;
                if !take(key, self.value(key, row)?) {
                    break;
                }
            }
            Ok(())
        })
    }

    /// The first ones in `from..to`.
    pub(super) fn keys(&self, from: &[u8], to: &[u8], count: u32) -> Result<Vec<Vec<u8>>> {
        let select = "SELECT key FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?";
        let mut select = self.connection.prepare(select).map_err(failure)?;
        select.query_map((from, to, count), |row| row.get(0)).and_then(Iterator::collect).map_err(failure)
    }

    pub(super) fn last_key(&self, from: &[u8], to: &[u8]) -> Result<Option<Vec<u8>>> {
        let select = "SELECT max(key) FROM records WHERE key >= ? AND key < ?";
        self.connection.query_row(select, [from, to], |row| row.get(0)).map_err(failure)
    }

    pub(super) fn put(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.put_row(key, value.into(), None)
    }

    /// For a value that has pages of its own.
    pub(super) fn put_long(&mut self, key: &[u8], value: Vec<u8>) -> Result<()> {
        if !self.is_roomy || !self.side_files.wants(key, value.len())? {
            return self.put_row(key, value.into(), None);
        }
        self.room_left = self.room_left.saturating_sub(value.len() as u64);
        let (number, place) = self.side_files.write(value)?;
        self.put_row(key, place.into(), Some(number))
    }

    /// Its row has a spare like any other, and so names the side file in its value.
    pub(super) fn put_batch(&mut self, key: &[u8], mut batch: Vec<u8>, may_file: bool) -> Result<()> {
        if may_file && self.is_roomy && batch.len() >= FILED_BATCH_BYTES_MIN {
            self.room_left = self.room_left.saturating_sub(2 * batch.len() as u64);
            self.bytes_since_scrub += batch.len() as u64;
            let (number, place) = self.side_files.write_batch(std::mem::take(&mut batch))?;
            append(&mut batch, &Write::Filed(number, Whole(&place)));
        }
        self.put_row(key, batch.into(), None)
    }

    /// The writes that a batch's row stands for.
    pub(super) fn batch_of(&self, row: Bytes) -> Result<Bytes> {
        filed_batch(&row).map_or(Ok(row.clone()), |(number, place)| self.side_files.read_batch(number, place))
    }

    pub(super) fn has_filed_batches(&self) -> bool {
        self.side_files.has_batches()
    }

    pub(super) fn end_batches(&mut self) {
        self.side_files.end_batches();
    }

    pub(super) fn park(&mut self, value: Vec<u8>) -> Result<Parked> {
        if self.is_tight || value.len() < PARKED_BYTES_MIN {
            return Ok(Parked::InMemory(value));
        }
        self.room_left = self.room_left.saturating_sub(value.len() as u64);
        Ok(Parked::OnDisk(Box::new(self.side_files.park(value)?)))
    }

    pub(super) fn identity(&self) -> u64 {
        self.disk.identity()
    }

    pub(super) fn renew_identity(&self) {
        // A restore then goes unseen until the next daily search, which is no reason to refuse a send.
        self.disk.renew_identity().ok();
    }

    pub(super) fn put_written(&mut self, key: &[u8], value: &Written) -> Result<()> {
        let (number, place) = self.side_files.adopt(value);
        self.put_row(key, place.into(), Some(number))
    }

    fn put_row(&mut self, key: &[u8], mut value: Cow<[u8]>, side_file: Option<FileNumber>) -> Result<()> {
        if self.cipher.is_some() {
            encrypt(self.cipher.as_ref(), key, value.to_mut())?;
        }
        let guard = guard_for(key, &value, side_file.is_some());
        self.room_left = self.room_left.saturating_sub(4 * (value.len() as u64 + PAGE_BYTES));
        self.bytes_since_scrub += value.len() as u64;
        self.run(
            "INSERT INTO records VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT DO UPDATE SET value = ?2, side_file = ?3, guard = ?4",
            (key, &value[..], side_file, &guard),
        )?;
        self.watching(|| spares::put(&self.connection, key, &value, &guard))
    }

    pub(super) fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        self.has_deleted = true;
        self.watching(|| spares::delete(&self.connection, from, to))?;
        self.run("DELETE FROM records WHERE key >= ? AND key < ?", [from, to])
    }

    /// A value is in the log and in the file for a while. So is all that the file has yet to grow by.
    pub(super) fn room(&mut self) -> Result<u64> {
        if self.room_left >= AMPLE_BYTES {
            return Ok(self.room_left);
        }
        let free = self.disk.free_bytes()?.saturating_sub(MARGIN_BYTES + 2 * self.growth_bytes()?);
        let pages = free.min(free.midpoint(self.unused_bytes()?));
        self.room_left = pages - pages / 8;
        Ok(self.room_left)
    }

    pub(super) fn is_wiped(&self) -> bool {
        self.disk.is_wiped()
    }

    pub(super) fn has_wipe_begun(&self) -> bool {
        self.disk.has_wipe_begun()
    }

    /// `secure_delete` has zeroed the pages, unless the disk is tight.
    pub(super) fn scrub(&mut self) -> bool {
        // Shrinking would write cached pages over the zeros.
        if self.disk.check_files().is_err() {
            return true;
        }
        // Each of the steps below would wait for a writer that is frozen.
        if self.log.begin(&mut self.connection, self.patience) == Err(Error::Busy) {
            return false;
        }
        self.roll_back();
        // Free pages are zeros already, unless the disk is tight, and shrinking would move what has just come.
        self.owes_shrinking = std::mem::take(&mut self.bytes_since_scrub) >= INFLOW_BYTES
            && !self.is_tight
            && self.disk.free_bytes().is_ok_and(|bytes| bytes >= AMPLE_BYTES);
        let is_clean = (!self.owes_shrinking && self.shrink().is_ok())
            & (self.empty_log().is_ok() && self.remove_unused_side_files().is_ok());
        is_clean & self.log.erase_twin().is_ok() && self.disk.renew_reserve().is_ok()
    }
}

/// A store that nobody has open is one file again, so that a copy of that file is a whole backup.
/// Only attached files stay beside it, since a gigabyte would slow down this and every start.
impl Drop for Table {
    fn drop(&mut self) {
        self.roll_back();
        if self.has_wipe_begun() && !self.is_wiped() {
            // Closing would put the log's first page over the mark.
            self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).ok();
            return;
        }
        if self.is_prepared {
            self.take_in_side_files();
        }
        // Closing would copy the log unchecked, and with no twin.
        if self.disk.check_files().is_ok() && self.log.empty(&mut self.connection, Duration::ZERO).is_err() {
            self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).ok();
        }
        self.log.erase_twin().ok();
    }
}

impl Table {
    fn take_in_side_files(&mut self) {
        // Those of other processes too, as one that was killed cannot take in its own.
        let numbers = self.side_files.all().unwrap_or_default();
        for number in &numbers {
            let taken = self.take_in(*number);
            self.roll_back();
            if taken.is_err_and(|error| !matches!(error, Error::Damaged(_))) {
                break;
            }
        }
        if self.owes_shrinking || !numbers.is_empty() {
            self.bytes_since_scrub = 0;
            self.scrub();
        }
    }
}

/// SQLite gives its log the same mode.
fn create_owner_only(path: &Path) -> Result<()> {
    // Whoever has removed the store has not meant its device to come back.
    if !path.try_exists()? {
        key_files::erase(path)?;
    }
    match OpenOptions::new().write(true).create_new(true).mode(OWNER_ONLY).open(path) {
        Ok(_) => Ok(File::open(folder(path))?.sync_all()?),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        Err(error) => Err(Error::Io(format!("cannot create {}: {error}", path.display()))),
    }
}

pub(crate) fn failure(error: rusqlite::Error) -> Error {
    match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseCorrupt) => Error::damaged(MALFORMED),
        Some(ErrorCode::NotADatabase) => Error::damaged(error),
        Some(ErrorCode::DiskFull) => Error::DiskFull,
        Some(ErrorCode::DatabaseBusy) => Error::Busy,
        Some(ErrorCode::ReadOnly | ErrorCode::CannotOpen) => Error::Io(format!(
            "the device's store failed: {error}; this user must be able to write it and its folder"
        )),
        _ => Error::Io(format!("the device's store failed: {error}")),
    }
}
