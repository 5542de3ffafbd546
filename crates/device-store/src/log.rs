//! SQLite's log, which holds a write only while that is being committed.
//!
//! SQLite takes a damaged frame for the log's end, and drops all later commits with their spares. So the log gets a
//! [twin](super::log_twin) before it is copied. A commit returns once it is in the store's file, or else in that twin,
//! and none begins before the log is erased.
//!
//! A full disk has no room for the twin. A file without blocks then notes, by its length, how many frames are being
//! copied. If the log has fewer at a later look, the store's file may have only a part of them, and is *torn*.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use postern_device_core::store::BUSY_TIME_MAX;
use rusqlite::Connection;

use super::disk::{folder, followed_by, is_lost_block, open_to_write, remove};
use super::log_format::{self, Sound};
use super::log_twin::{self, Twin};
use super::wipe::fill_with_zeros;
use crate::{Error, Result, failure};

const BUSY_PAUSE: Duration = Duration::from_millis(1);
/// For a reader that came during a commit, before the twin has to do.
const READER_WAIT: Duration = Duration::from_secs(1);
/// From this format on, nothing that is only in the log has been confirmed.
const FIRST_VERSION_TO_EMPTY: u32 = 5;
/// Of `user_version`, in the file's header.
const VERSION_OFFSET: u64 = 60;

/// In the header of the log's index: its count of frames, and the header's second copy.
/// See <https://sqlite.org/walformat.html#the_wal_index_header>.
const INDEXED_FRAMES_OFFSET: u64 = 16;
const SECOND_HEADER: std::ops::Range<usize> = 48..96;

pub(super) struct Log {
    path: PathBuf,
    store_path: PathBuf,
    /// These stay open, since closing a file ends the locks that another SQLite in this process has on it.
    store: OnceCell<File>,
    index: OnceCell<File>,
}

/// How far a log's commits have got.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Moved {
    Nowhere,
    Twinned,
    /// The store's file has all its frames.
    Copied,
    Erased,
}

impl Log {
    pub(super) fn beside(store: &Path) -> io::Result<Self> {
        let (store_path, (store, index)) = (store.canonicalize()?, Default::default());
        Ok(Self { path: followed_by(&store_path, "-wal"), store_path, store, index })
    }

    pub(super) fn exists(&self) -> bool {
        self.path.exists()
    }

    /// The index may have some that the log has lost.
    fn has_frames(&self) -> bool {
        self.path.metadata().is_ok_and(|log| log.len() > 0)
            || self.indexed_frames().is_ok_and(|count| count > 0)
    }

    /// Starts a transaction that writes. One that a kill has cut short is finished or dropped first.
    pub(super) fn begin(&self, connection: &mut Connection, patience: Duration) -> Result<()> {
        while_busy(connection, patience, |connection| {
            let run = |statement| connection.prepare_cached(statement)?.execute([]).map(drop);
            if log_twin::is_in_force(&self.path) {
                self.reach(Moved::Copied, connection)?;
            }
            // Frames that outlast this are in a file that has taken the log's name.
            let start = Instant::now();
            while start.elapsed() < BUSY_TIME_MAX {
                match (run("BEGIN IMMEDIATE").map_err(failure), self.has_frames()) {
                    (Ok(()), true) => run("ROLLBACK").map_err(failure)?,
                    // The first page may have been read from the log.
                    (Err(Error::Damaged(_) | Error::Io(_)), true) => {}
                    (begun, _) => return begun,
                }
                self.reach(Moved::Erased, connection)?;
            }
            Err(Error::Busy)
        })
    }

    /// For after a commit. A log that others keep from being erased has that one transaction alone, which damage can
    /// only drop whole, and the file has it too.
    pub(super) fn end(&self, connection: &mut Connection) -> Result<()> {
        let start = Instant::now();
        while_busy(connection, BUSY_TIME_MAX, |connection| {
            self.reach(if start.elapsed() < READER_WAIT { Moved::Copied } else { Moved::Twinned }, connection)
        })
    }

    /// Whoever begins to write next does the same, so a busy log may be empty already.
    pub(super) fn empty(&self, connection: &mut Connection, patience: Duration) -> Result<()> {
        while_busy(connection, patience, |connection| self.reach(Moved::Erased, connection))
    }

    /// For after [`Self::empty`]. The zeros of a void twin may not be on the disk yet.
    pub(super) fn erase_twin(&self) -> Result<()> {
        if log_twin::exists(&self.path)
            && let Some(twin) = self.twin()?
        {
            if log_twin::is_in_force(&self.path) {
                return Err(Error::Busy);
            }
            twin.erase()?;
        }
        Ok(())
    }

    fn reach(&self, goal: Moved, connection: &Connection) -> Result<()> {
        if self.move_into_file(goal, connection)? >= goal { Ok(()) } else { Err(Error::Busy) }
    }

    /// Goes as far as it can.
    fn move_into_file(&self, goal: Moved, connection: &Connection) -> Result<Moved> {
        if !self.has_frames() && !log_twin::is_in_force(&self.path) {
            return Ok(Moved::Erased);
        }
        let Some(twin) = self.twin()? else { return self.copy(connection, false) };
        let is_twinned = self.bring_up(&twin, connection)?;
        let moved = match self.copy(connection, is_twinned) {
            Err(Error::DiskFull) if is_twinned && twin.erase().is_ok() => self.copy(connection, false)?,
            Ok(Moved::Nowhere) if is_twinned && goal == Moved::Twinned => twin.pin().map(|()| goal)?,
            moved => moved?,
        };
        if moved >= Moved::Copied {
            // It does no harm to the next log, and the next transaction tries again.
            twin.make_void().ok();
        }
        Ok(moved)
    }

    fn copy(&self, connection: &Connection, is_twinned: bool) -> Result<Moved> {
        if !self.is_torn() && !is_twinned {
            // Writes that free room must go on without it.
            self.note_copying().ok();
        }
        if self.copying_frames() > 0 {
            if checkpoint(connection, "PASSIVE")? < Moved::Copied {
                return Ok(Moved::Nowhere);
            }
            self.forget(&self.copying_note())?;
        }
        checkpoint(connection, "TRUNCATE")
    }

    fn copying_note(&self) -> PathBuf {
        followed_by(&self.path, ".copying")
    }

    fn copying_frames(&self) -> u64 {
        self.copying_note().metadata().map_or(0, |note| note.len())
    }

    fn sound_frames(&self) -> u64 {
        Sound::of_file(&self.path).committed_pages.len() as u64
    }

    fn note_copying(&self) -> io::Result<()> {
        let frames = self.sound_frames();
        if frames > self.copying_frames() {
            let note = open_to_write(&self.store_path, &self.copying_note())?;
            note.set_len(frames)?;
            note.sync_all()?;
            File::open(folder(&self.path))?.sync_all()?;
        }
        Ok(())
    }

    fn forget(&self, note: &Path) -> io::Result<()> {
        remove(note).and_then(|()| File::open(folder(&self.path))?.sync_all())
    }

    fn tear_note(&self) -> PathBuf {
        followed_by(&self.path, ".torn")
    }

    /// Ask before the log gets new frames. The answer then stays, until it is [forgotten](Self::forget_tear).
    pub(super) fn is_torn(&self) -> bool {
        if self.lacks_noted_frames().unwrap_or(false) {
            std::fs::rename(self.copying_note(), self.tear_note()).ok();
            return true;
        }
        self.tear_note().exists()
    }

    /// It takes no lock. So another process may remove the note, erase the log, and make its next note meanwhile.
    fn lacks_noted_frames(&self) -> io::Result<bool> {
        let note = File::open(self.copying_note())?;
        let noted = note.metadata()?.len();
        let sound = match File::open(&self.path) {
            Ok(log) => Sound::of_open(log),
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_lost_block(&error) => {
                Sound::default()
            }
            // A process that has run out of descriptors has learnt nothing of the log.
            Err(error) => return Err(error),
        };
        Ok((sound.committed_pages.len() as u64) < noted && note.metadata()?.nlink() > 0)
    }

    pub(super) fn forget_tear(&self) -> io::Result<()> {
        self.forget(&self.tear_note())
    }

    /// Makes the log, its index and its twin agree. Returns whether the twin has every commit.
    fn bring_up(&self, twin: &Twin, connection: &Connection) -> Result<bool> {
        let twinned_bytes = twin.mend()?;
        // In this order, since a commit is in the log before it is in the index.
        let (indexed, sound) = (self.indexed_frames()?, Sound::of_file(&self.path));
        let Some(pages) = sound.committed_pages.get(..indexed) else {
            return self.drop_index(connection).and(Err(Error::Busy));
        };
        Ok(match twinned_bytes.cmp(&log_format::bytes_of(indexed)) {
            Ordering::Greater => return self.drop_index(connection).and(Err(Error::Busy)),
            Ordering::Equal => true,
            Ordering::Less if pages.is_empty() => false,
            // Writes that free room must go on without one.
            Ordering::Less => twin.make(pages).inspect_err(|_| _ = twin.erase()).is_ok(),
        })
    }

    fn twin(&self) -> Result<Option<Twin<'_>>> {
        Twin::take(&self.path, &self.store_path, kept_open(&self.store, || File::open(&self.store_path))?)
    }

    fn index(&self) -> io::Result<&File> {
        let path = followed_by(&self.store_path, "-shm");
        kept_open(&self.index, || OpenOptions::new().read(true).write(true).open(path))
    }

    fn indexed_frames(&self) -> io::Result<usize> {
        let mut count = [0; 4];
        self.index()?.read_exact_at(&mut count, INDEXED_FRAMES_OFFSET)?;
        Ok(u32::from_ne_bytes(count) as usize)
    }

    /// While any process has the store open, SQLite believes the index and checks no frame. It reads the log anew once
    /// the two copies of the index's header differ.
    fn drop_index(&self, connection: &Connection) -> Result<()> {
        let is_locked = match connection.execute_batch("BEGIN IMMEDIATE").map_err(failure) {
            // Nobody else can write either, with that first page.
            Err(Error::Damaged(_) | Error::Io(_)) => false,
            begun => begun.map(|()| true)?,
        };
        let zeros = vec![0; SECOND_HEADER.len()];
        let dropped = self.index().and_then(|index| index.write_all_at(&zeros, SECOND_HEADER.start as u64));
        if is_locked {
            connection.execute_batch("ROLLBACK").map_err(failure)?;
        }
        connection.execute_batch("PRAGMA user_version").map_err(failure)?;
        Ok(dropped?)
    }

    /// For before SQLite reads it at a start. If another process is at the same work, that does.
    pub(super) fn mend(&self) {
        if log_twin::is_in_force(&self.path)
            && let Ok(Some(twin)) = self.twin()
        {
            twin.mend().ok();
        }
    }

    /// Erases a log that the disk cannot read, unless an earlier release has left it. Returns whether it did.
    /// What its twin has is kept.
    pub(super) fn drop_if_unreadable(&self) -> Result<bool> {
        let twin = if log_twin::exists(&self.path) { self.twin()? } else { None };
        let mut version = [0; 4];
        File::open(&self.store_path)?.read_exact_at(&mut version, VERSION_OFFSET)?;
        let log = OpenOptions::new().read(true).write(true).open(&self.path)?;
        let mut pages = (0..log.metadata()?.len()).step_by(super::disk::PAGE_BYTES);
        let is_unreadable =
            pages.any(|at| log.read_at(&mut [0], at).is_err_and(|error| is_lost_block(&error)));
        if !is_unreadable || u32::from_be_bytes(version) < FIRST_VERSION_TO_EMPTY {
            return Ok(false);
        }
        twin.as_ref().map_or(Ok(()), Twin::replace_log)?;
        fill_with_zeros(&log).ok();
        Ok(log.set_len(0).map(|()| true)?)
    }
}

fn kept_open(file: &OnceCell<File>, open: impl FnOnce() -> io::Result<File>) -> io::Result<&File> {
    file.get().map_or_else(|| open().map(|opened| file.get_or_init(|| opened)), Ok)
}

/// For before a commit, which could not leave the log while another connection reads what it replaces.
pub(super) fn await_readers(connection: &mut Connection, patience: Duration) -> Result<()> {
    while_busy(connection, patience, |connection| {
        connection.execute_batch(postern_sys::REQUIRE_NO_READERS).map_err(failure)
    })
}

/// Only `TRUNCATE` erases the log.
fn checkpoint(connection: &Connection, mode: &str) -> Result<Moved> {
    let mut checkpoint =
        connection.prepare_cached(&format!("PRAGMA wal_checkpoint({mode})")).map_err(failure)?;
    // Both counts are -1 while another connection is at the same work.
    let (is_busy, frames, copied): (bool, i64, i64) =
        checkpoint.query_row([], |row| row.try_into()).map_err(failure)?;
    Ok(match is_busy {
        false if mode == "TRUNCATE" => Moved::Erased,
        _ if frames >= 0 && copied == frames => Moved::Copied,
        _ => Moved::Nowhere,
    })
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

        let frames = fs::read(&log.path).unwrap();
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
        assert!(!log_twin::is_in_force(&log.path));
        writer.execute_batch("INSERT INTO orders VALUES (randomblob(20000)); COMMIT").unwrap();
        // As a power cut may bring it back.
        fs::write(folder.path().join("db-wal.twin"), twin).unwrap();
        let later = fs::read(&log.path).unwrap();
        log.mend();
        assert!(fs::read(&log.path).unwrap() == later);
    }

    #[test]
    fn the_next_note_of_another_process_is_no_tear() {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().join("db");
        fs::write(&store, []).unwrap();
        let log = Log::beside(&store).unwrap();
        let (path, note) = (log.path.clone(), log.copying_note());
        fs::write(&note, [0; 3]).unwrap();
        // A pipe holds the look up in the middle, as a freeze of its process would.
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let look = std::thread::spawn(move || log.is_torn());
        let erased_log = OpenOptions::new().write(true).open(path).unwrap();
        fs::remove_file(&note).unwrap();
        fs::write(&note, [0; 2]).unwrap();
        drop(erased_log);
        assert!(!look.join().unwrap());
    }
}
