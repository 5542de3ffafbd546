//! The thread that writes the log. It confirms a change only if the next start would find it: a sync says
//! nothing of a file that has been removed or replaced.

use std::fs::File;
use std::io::{self, Seek};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use postern_mounts::Mount;
use postern_net::create_folder;
use tokio::sync::watch;

use super::damage::Damage;
use super::files::{LOG, SNAPSHOT, Stamp, link_aside};
use super::log_file::{self, Change, Log, Position};
use super::room::reserve;
use super::snapshot_file::SnapshotFile;
use crate::error::about;

const MEDDLING: &str = "removed or replaced while the node was running";
/// Lets an `rm -r` or a `cp` finish before the files are written again.
const SETTLE_TIME: Duration = Duration::from_millis(200);
/// From here, a sync that nobody waits for would hold up one that somebody does.
pub(super) const SLOW_SYNC: Duration = Duration::from_millis(250);
const SNAPSHOT_TIME_MAX: Duration = Duration::from_secs(120);
const SNAPSHOT_POLL: Duration = Duration::from_millis(10);

pub(super) struct Job {
    pub changes: Vec<Change>,
    /// The whole log after these changes, if the file is to be written anew.
    pub whole: Option<Log>,
    /// Absent if there are no changes.
    pub position: Option<Position>,
    pub done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Saved {
    pub position: Position,
    /// What the last writes took.
    pub times: [Duration; 3],
    /// What is left of the reserve.
    pub spare_bytes: u64,
}

impl Saved {
    /// The quickest of the last few, so that one hiccup does not count.
    pub(super) fn sync_time(&self) -> Duration {
        self.times.into_iter().min().unwrap_or_default()
    }
}

pub(super) struct LogWriter {
    data: PathBuf,
    mount: Mount,
    file: File,
    /// Up to here the file has its blocks.
    reserved: u64,
    /// Of the file as this thread left it. Absent if it is not as this thread wrote it.
    stamp: Option<Stamp>,
    /// With every queued job applied.
    log: Arc<Mutex<Log>>,
    snapshots: SnapshotFile,
    damage: Damage,
}

impl LogWriter {
    pub(super) fn new(
        data: PathBuf,
        mount: Mount,
        log: Log,
        snapshots: SnapshotFile,
        damage: Damage,
    ) -> io::Result<Self> {
        mount.check(&data)?;
        let file = match log_file::replace(&data, &log) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                log_file::reopen(&data, &log).ok_or(error)?
            }
            replaced => replaced?,
        };
        let (reserved, log) = (reserve(&file, 0), Arc::new(Mutex::new(log)));
        Ok(Self { stamp: stamp(&file)?, data, mount, file, reserved, log, snapshots, damage })
    }

    pub(super) fn log(&self) -> Arc<Mutex<Log>> {
        self.log.clone()
    }

    pub(super) fn run(mut self, jobs: &mpsc::Receiver<Job>, durable: &watch::Sender<Saved>) {
        // After a failed sync the kernel may have dropped the pages, so no later success means anything.
        let mut failure = None;
        while let Ok(first) = jobs.recv() {
            let mut batch: Vec<_> = [first].into_iter().chain(jobs.try_iter()).collect();
            let sync_time = durable.borrow().sync_time();
            if sync_time >= SLOW_SYNC && is_worth_filling(&batch) {
                sleep(sync_time / 8);
                batch.extend(jobs.try_iter());
            }
            let (began, is_write) = (Instant::now(), batch.iter().any(|job| !job.changes.is_empty()));
            if failure.is_none() {
                failure = self.save(&mut batch, jobs).map_err(about(self.data.join(LOG).display())).err();
            }
            let spare_bytes = self.reserved.saturating_sub(self.file.stream_position().unwrap_or(0));
            durable.send_modify(|saved| saved.spare_bytes = spare_bytes);
            if is_write {
                durable.send_modify(|Saved { times, .. }| *times = [times[1], times[2], began.elapsed()]);
            }
            for job in batch {
                if let Some(failure) = &failure {
                    (job.done)(Err(io::Error::new(failure.kind(), failure.to_string())));
                } else {
                    durable.send_modify(|saved| saved.position = job.position.unwrap_or(saved.position));
                    (job.done)(Ok(()));
                }
            }
        }
    }

    fn save(&mut self, batch: &mut Vec<Job>, jobs: &mpsc::Receiver<Job>) -> io::Result<()> {
        let mut outcome = if self.is_log_in_place() { self.write(batch) } else { Ok(()) };
        while !(self.is_log_in_place() && self.snapshots.is_in_place()) {
            sleep(SETTLE_TIME);
            // Another disk's files are not this run's to mend.
            self.mount.check(&self.data)?;
            create_folder(&self.data)?;
            // The log may start where the snapshot ends, so the snapshot comes first.
            self.mend_snapshot()?;
            if !self.is_log_in_place() {
                self.mend_log(batch, jobs)?;
                outcome = Ok(());
            }
        }
        outcome
    }

    fn write(&mut self, batch: &mut [Job]) -> io::Result<()> {
        let mut changes = Vec::new();
        for job in batch {
            changes.append(&mut job.changes);
            match job.whole.take().map(|whole| self.replace(&whole)) {
                Some(Ok(())) => changes.clear(),
                // The disk has filled since the snapshot. The old file has its reserve, and can note the purge.
                Some(Err(error)) if error.kind() == io::ErrorKind::StorageFull && self.is_log_in_place() => {}
                Some(Err(error)) => return Err(error),
                None => {}
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        let outcome = log_file::append(&self.file, changes);
        self.reserved = reserve(&self.file, self.reserved);
        self.stamp = stamp(&self.file)?;
        outcome
    }

    fn replace(&mut self, whole: &Log) -> io::Result<()> {
        self.file = log_file::replace(&self.data, whole)?;
        self.reserved = reserve(&self.file, 0);
        self.stamp = stamp(&self.file)?;
        Ok(())
    }

    fn is_log_in_place(&self) -> bool {
        self.stamp.is_some() && self.stamp == Stamp::at(&self.data.join(LOG))
    }

    /// Memory has the later jobs too, so they join the batch.
    fn mend_log(&mut self, batch: &mut Vec<Job>, jobs: &mpsc::Receiver<Job>) -> io::Result<()> {
        tracing::error!(file = %self.data.join(LOG).display(), "{MEDDLING}; writing it again");
        self.damage.count_file();
        link_aside(&self.data, LOG)?;
        let log = self.log.lock().expect("nothing panics while it holds the log");
        batch.extend(jobs.try_iter());
        let whole = log.clone();
        drop(log);
        self.replace(&whole)
    }

    fn mend_snapshot(&self) -> io::Result<()> {
        if self.snapshots.is_in_place() {
            return Ok(());
        }
        link_aside(&self.data, SNAPSHOT)?;
        self.damage.report_snapshot(MEDDLING);
        let (deadline, saves) = (Instant::now() + SNAPSHOT_TIME_MAX, self.snapshots.saves());
        while self.snapshots.saves() == saves {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!("its snapshot was {MEDDLING}, and no new one came")));
            }
            sleep(SNAPSHOT_POLL);
        }
        Ok(())
    }
}

/// A leader that serves sends a stream of checkpoints. One that sends this little is opening, step by step, and its next
/// entry tends to follow within a round trip. That would have to wait for a second sync.
fn is_worth_filling(batch: &[Job]) -> bool {
    let appends = batch.iter().filter(|job| job.changes.iter().any(|it| matches!(it, Change::Append(_))));
    (1..=2).contains(&appends.count())
}

/// A file that does not end where the last write did has had another writer.
fn stamp(mut file: &File) -> io::Result<Option<Stamp>> {
    let metadata = file.metadata()?;
    Ok((metadata.len() == file.stream_position()?).then(|| Stamp::of(&metadata)))
}
