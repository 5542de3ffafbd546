//! SQLite's log, which holds a write only while that is being committed.
//!
//! SQLite takes a damaged frame for the log's end, and drops all later commits with their spares. So a commit
//! returns once it is in the store's file, or else in a [twin](super::log_twin), and none
//! begins before the log is erased.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use postern_device_core::store::BUSY_TIME_MAX;
use rusqlite::Connection;

use super::disk::{followed_by, is_lost_block};
use super::log_twin;
use super::wipe::fill_with_zeros;
use crate::{Error, Result, failure};

const BUSY_PAUSE: Duration = Duration::from_millis(1);
/// For a reader that came during a commit, before the log gets a twin.
const READER_WAIT: Duration = Duration::from_secs(1);
/// From this format on, nothing that is only in the log has been confirmed.
const FIRST_VERSION_TO_EMPTY: u32 = 5;
/// Of `user_version`, in the file's header.
const VERSION_OFFSET: u64 = 60;

pub(super) struct Log(PathBuf);

#[derive(Clone, Copy, PartialEq)]
enum Moved {
    /// The store's file has all its frames.
    Copied,
    Erased,
}

impl Log {
    pub(super) fn beside(store: &Path) -> io::Result<Self> {
        Ok(Self(followed_by(&store.canonicalize()?, "-wal")))
    }

    pub(super) fn exists(&self) -> bool {
        self.0.exists()
    }

    fn has_frames(&self) -> bool {
        self.0.metadata().is_ok_and(|log| log.len() > 0)
    }

    /// Starts a transaction that writes. One that a kill has cut short is finished or dropped first.
    pub(super) fn begin(&self, connection: &mut Connection, patience: Duration) -> Result<()> {
        while_busy(connection, patience, |connection| {
            let run = |statement| connection.prepare_cached(statement)?.execute([]).map(drop);
            loop {
                run("BEGIN IMMEDIATE").map_err(failure)?;
                if !self.has_frames() {
                    // It does no harm to the next log, and the next transaction tries again.
                    log_twin::erase(&self.0).ok();
                    return Ok(());
                }
                run("ROLLBACK").map_err(failure)?;
                self.move_into_file(connection, Moved::Erased)?;
            }
        })
    }

    /// For after a commit. A log that others keep from being erased has that one transaction alone, which damage can
    /// only drop whole, and the file has it too.
    pub(super) fn end(&self, connection: &mut Connection) -> Result<()> {
        let start = Instant::now();
        while_busy(connection, BUSY_TIME_MAX, |connection| {
            match self.move_into_file(connection, Moved::Copied) {
                Err(Error::Busy) if start.elapsed() >= READER_WAIT => self.make_twin(connection),
                moved => moved,
            }
        })
    }

    fn make_twin(&self, connection: &Connection) -> Result<()> {
        connection.execute_batch("BEGIN IMMEDIATE").map_err(failure)?;
        let made = log_twin::make(&self.0);
        connection.execute_batch("ROLLBACK").map_err(failure)?;
        Ok(made?)
    }

    pub(super) fn empty(&self, connection: &mut Connection, patience: Duration) -> Result<()> {
        self.move_until(Moved::Erased, connection, patience)
    }

    /// Whoever begins to write next does the same, so a busy log may be empty already.
    fn move_until(&self, goal: Moved, connection: &mut Connection, patience: Duration) -> Result<()> {
        while_busy(connection, patience, |connection| self.move_into_file(connection, goal))
    }

    fn move_into_file(&self, connection: &Connection, goal: Moved) -> Result<()> {
        if self.has_frames() {
            log_twin::with_mended(&self.0, || checkpoint(connection, goal))
        } else {
            Ok(())
        }
    }

    /// For before SQLite reads it at a start. If another process is at the same work, that does.
    pub(super) fn mend(&self) {
        log_twin::with_mended(&self.0, || Ok(())).ok();
    }

    /// Erases a log that the disk cannot read, unless an earlier release has left it. Returns whether it did.
    /// What its twin has is kept.
    pub(super) fn drop_if_unreadable(&self, store: &Path) -> Result<bool> {
        log_twin::with_mended(&self.0, || Ok(self.drop_if_still_unreadable(store)?))
    }

    fn drop_if_still_unreadable(&self, store: &Path) -> io::Result<bool> {
        let mut version = [0; 4];
        File::open(store)?.read_exact_at(&mut version, VERSION_OFFSET)?;
        let log = OpenOptions::new().read(true).write(true).open(&self.0)?;
        let mut pages = (0..log.metadata()?.len()).step_by(super::disk::PAGE_BYTES);
        let is_unreadable =
            pages.any(|at| log.read_at(&mut [0], at).is_err_and(|error| is_lost_block(&error)));
        if !is_unreadable || u32::from_be_bytes(version) < FIRST_VERSION_TO_EMPTY {
            return Ok(false);
        }
        log_twin::replace(&self.0)?;
        fill_with_zeros(&log).ok();
        log.set_len(0).map(|()| true)
    }
}

/// For before a commit, which could not leave the log while another connection reads what it replaces.
pub(super) fn await_readers(connection: &mut Connection, patience: Duration) -> Result<()> {
    while_busy(connection, patience, |connection| {
        connection.execute_batch(postern_sys::REQUIRE_NO_READERS).map_err(failure)
    })
}

/// Goes as far as it can, and is busy if that is short of the goal.
fn checkpoint(connection: &Connection, goal: Moved) -> Result<()> {
    let mut checkpoint = connection.prepare_cached("PRAGMA wal_checkpoint(TRUNCATE)").map_err(failure)?;
    // Both counts are -1 while another connection is at the same work.
    let (is_busy, frames, copied): (bool, i64, i64) =
        checkpoint.query_row([], |row| row.try_into()).map_err(failure)?;
    if !is_busy || goal == Moved::Copied && frames >= 0 && copied == frames {
        Ok(())
    } else {
        Err(Error::Busy)
    }
}

/// SQLite's own handler sleeps for up to 100 ms, and so starves behind a process that writes often.
pub(super) fn wait_while_busy(tries: i32) -> bool {
    std::thread::sleep(BUSY_PAUSE);
    BUSY_PAUSE * tries.unsigned_abs() < BUSY_TIME_MAX
}

/// For a patience of its own, and for steps that get "busy" without the handler being asked.
pub(super) fn while_busy(
    connection: &mut Connection,
    patience: Duration,
    attempt: impl Fn(&Connection) -> Result<()>,
) -> Result<()> {
    connection.busy_timeout(Duration::ZERO).map_err(failure)?;
    let start = Instant::now();
    let result = loop {
        match attempt(connection) {
            Err(Error::Busy) if start.elapsed() < patience => std::thread::sleep(BUSY_PAUSE),
            result => break result,
        }
    };
    connection.busy_handler(Some(wait_while_busy)).map_err(failure)?;
    result
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_commit_behind_a_reader_returns_and_outlasts_the_loss_of_any_block_of_the_log() {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().join("db");
        let [mut writer, reader] = [(); 2].map(|()| Connection::open(&store).unwrap());
        writer.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE orders (body)").unwrap();
        let log = Log::beside(&store).unwrap();
        log.begin(&mut writer, BUSY_TIME_MAX).unwrap();
        reader.execute_batch("BEGIN; SELECT count(*) FROM orders").unwrap();
        writer.execute_batch("INSERT INTO orders VALUES (randomblob(20000)); COMMIT").unwrap();
        log.end(&mut writer).unwrap();

        let frames = fs::read(&log.0).unwrap();
        assert!(!frames.is_empty());
        for lost in 0..frames.len().div_ceil(4_096) {
            let (killed, mut damaged) = (tempfile::tempdir().unwrap(), frames.clone());
            for name in ["db", "db-wal.twin"] {
                fs::copy(folder.path().join(name), killed.path().join(name)).unwrap();
            }
            damaged.chunks_mut(4_096).nth(lost).unwrap().fill(0);
            fs::write(killed.path().join("db-wal"), damaged).unwrap();
            Log::beside(&killed.path().join("db")).unwrap().mend();
            let restarted = Connection::open(killed.path().join("db")).unwrap();
            assert!(restarted.prepare("SELECT 1 FROM orders").unwrap().exists([]).unwrap());
        }

        let twin = fs::read(folder.path().join("db-wal.twin")).unwrap();
        drop(reader);
        log.begin(&mut writer, BUSY_TIME_MAX).unwrap();
        assert!(!folder.path().join("db-wal.twin").exists());
        writer.execute_batch("INSERT INTO orders VALUES (randomblob(20000)); COMMIT").unwrap();
        // As a power cut may bring it back.
        fs::write(folder.path().join("db-wal.twin"), twin).unwrap();
        let later = fs::read(&log.0).unwrap();
        log.mend();
        assert!(fs::read(&log.0).unwrap() == later);
    }
}
