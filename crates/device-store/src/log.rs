//! SQLite's log, which holds a write only while that is being committed.
//!
//! SQLite takes a damaged frame for the log's end, and drops all later commits with their spares. So a commit
//! returns once it is in the store's file, and none begins before the log is erased.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use postern_device_core::store::BUSY_TIME_MAX;
use rusqlite::Connection;

use super::disk::{followed_by, is_lost_block};
use super::wipe::fill_with_zeros;
use crate::{Error, Result, failure};

const BUSY_PAUSE: Duration = Duration::from_millis(1);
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
                    return Ok(());
                }
                run("ROLLBACK").map_err(failure)?;
                move_into_file(connection, Moved::Erased)?;
            }
        })
    }

    /// For after a commit. A log that others keep from being erased has that one transaction alone, which damage can
    /// only drop whole, and the file has it too.
    ///
    /// It outwaits any other process. The write cannot be taken back and is not safe yet, so neither answer would be true.
    pub(super) fn end(&self, connection: &mut Connection) -> Result<()> {
        self.move_until(Moved::Copied, connection, Duration::MAX)
    }

    pub(super) fn empty(&self, connection: &mut Connection, patience: Duration) -> Result<()> {
        self.move_until(Moved::Erased, connection, patience)
    }

    /// Whoever begins to write next does the same, so a busy log may be empty already.
    fn move_until(&self, goal: Moved, connection: &mut Connection, patience: Duration) -> Result<()> {
        while_busy(connection, patience, |connection| {
            if self.has_frames() { move_into_file(connection, goal) } else { Ok(()) }
        })
    }

    /// Erases a log that the disk cannot read, unless an earlier release has left it. Returns whether it did.
    pub(super) fn drop_if_unreadable(&self, store: &Path) -> io::Result<bool> {
        let mut version = [0; 4];
        File::open(store)?.read_exact_at(&mut version, VERSION_OFFSET)?;
        let log = OpenOptions::new().read(true).write(true).open(&self.0)?;
        let mut pages = (0..log.metadata()?.len()).step_by(super::disk::PAGE_BYTES);
        let is_unreadable =
            pages.any(|at| log.read_at(&mut [0], at).is_err_and(|error| is_lost_block(&error)));
        if !is_unreadable || u32::from_be_bytes(version) < FIRST_VERSION_TO_EMPTY {
            return Ok(false);
        }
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
fn move_into_file(connection: &Connection, goal: Moved) -> Result<()> {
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
