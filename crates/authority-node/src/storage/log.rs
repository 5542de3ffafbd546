//! Raft's log: read from memory, and written in order by a thread that syncs many changes at once.

use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use openraft::EntryPayload;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use postern_authority::Command;
use tokio::sync::{oneshot, watch};

use super::log_file::{Change, Log, Position};
use super::log_writer::{Job, LogWriter, SLOW_SYNC, Saved};
use crate::types::{Entry, LogId, Membership, Types, Vote, entry_bytes};

/// One replication request carries this much, unless a single entry is larger.
const REQUEST_BYTES_MAX: usize = 1 << 20;
/// For a candidate to hear of a vote, and to be heard as the leader.
const VOTE_TIME: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct LogStore {
    log: Arc<Mutex<Log>>,
    writer: mpsc::Sender<Job>,
    durable: watch::Receiver<Saved>,
    /// Changes that are in memory, and go to the disk with the next one. Locked after `log`.
    passengers: Arc<Mutex<Vec<Change>>>,
    /// When the last vote was saved.
    voted_at: watch::Sender<Option<Instant>>,
}

impl LogStore {
    pub(super) fn start(file: LogWriter) -> io::Result<Self> {
        let (log, (writer, jobs)) = (file.log(), mpsc::channel());
        let (publisher, durable) = watch::channel(Saved::default());
        let store =
            Self { log, writer, durable, passengers: Arc::default(), voted_at: watch::Sender::default() };
        publisher.send_modify(|saved| saved.position = store.position());
        thread::Builder::new().name("raft-log".into()).spawn(move || file.run(&jobs, &publisher))?;
        Ok(store)
    }

    /// Returns once the files are known to be in place, as after any write.
    pub(crate) async fn check_files(&self) -> io::Result<()> {
        self.save_all(Vec::new()).await
    }

    pub(crate) fn position(&self) -> Position {
        self.lock().position()
    }

    pub(crate) fn durable_position(&self) -> Position {
        self.durable.borrow().position
    }

    pub(crate) fn sync_time(&self) -> Duration {
        self.durable.borrow().sync_time()
    }

    /// Raft counts its election timeout from before a vote is saved, so a slow sync would end each election with the next.
    pub(crate) fn check_vote_has_had_its_time(&self) -> io::Result<()> {
        match *self.voted_at.borrow() {
            Some(at) if at.elapsed() < VOTE_TIME => Err(io::Error::other("the node has only just voted")),
            _ => Ok(()),
        }
    }

    pub(crate) fn spare_bytes(&self) -> u64 {
        self.durable.borrow().spare_bytes
    }

    pub(crate) fn id_at(&self, index: u64) -> Option<LogId> {
        self.lock().id_at(index)
    }

    pub(crate) fn bytes_after(&self, id: Option<LogId>) -> u64 {
        let log = self.lock();
        let start = id.map_or(0, |id| log.offset(id.index + 1));
        log.entries.range(start..).map(|entry| entry_bytes(entry) as u64).sum()
    }

    pub(crate) fn commands_after(&self, id: Option<LogId>) -> Vec<Command> {
        self.lock().commands_after(id)
    }

    pub(crate) fn last_membership(&self) -> Option<Membership> {
        self.lock().entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(Membership::new(Some(entry.log_id), members.clone())),
            _ => None,
        })
    }

    pub(crate) fn is_rejoining(&self) -> bool {
        self.lock().rejoining
    }

    pub(crate) async fn set_rejoining(&self, rejoining: bool) -> io::Result<()> {
        self.save(Change::Rejoining(rejoining)).await
    }

    pub(crate) fn remembered(&self, node: u64) -> Position {
        self.lock().remembered.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn remember(&self, node: u64, position: Position) -> io::Result<()> {
        let change = Change::Remember { node, position };
        // A failed write also fails the next one, which Raft waits for.
        if self.sync_time() < SLOW_SYNC { self.submit(vec![change], drop) } else { self.send_along(change) }
    }

    fn send_along(&self, change: Change) -> io::Result<()> {
        let mut log = self.lock();
        log.apply(change.clone())?;
        self.lock_passengers().push(change);
        Ok(())
    }

    fn lock_passengers(&self) -> MutexGuard<'_, Vec<Change>> {
        self.passengers.lock().expect("nothing panics while it holds them")
    }

    fn lock(&self) -> MutexGuard<'_, Log> {
        self.log.lock().expect("nothing panics while it holds the log")
    }

    fn submit(
        &self,
        mut changes: Vec<Change>,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        // The lock is held until the job is queued, so that the file's order is memory's.
        let mut log = self.lock();
        changes.iter().try_for_each(|change| log.apply(change.clone()))?;
        let whole = matches!(changes[..], [Change::Purge(_)]).then(|| log.clone());
        let position = (!changes.is_empty()).then(|| log.position());
        if position.is_some() {
            changes.splice(..0, self.lock_passengers().drain(..));
        }
        let job = Job { changes, whole, position, done: Box::new(done) };
        self.writer.send(job).map_err(|_| writer_ended())
    }

    async fn save(&self, change: Change) -> io::Result<()> {
        self.save_all(vec![change]).await
    }

    async fn save_all(&self, changes: Vec<Change>) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.submit(changes, |result| drop(done.send(result)))?;
        outcome.await.map_err(|_| writer_ended())?
    }
}

fn writer_ended() -> io::Error {
    io::Error::other("the log's writer has ended")
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let log = self.lock();
        let start = match range.start_bound() {
            Bound::Included(index) => log.offset(*index),
            Bound::Excluded(index) => log.offset(index.saturating_add(1)),
            Bound::Unbounded => 0,
        };
        Ok(log
            .entries
            .range(start..)
            .take_while(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            bytes += entry_bytes(entry);
            bytes <= REQUEST_BYTES_MAX
        });
        entries.truncate(fitting.count().max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.lock();
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: log.position().last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // That a saved vote has won is no promise: it rules out no other vote, and no node leads again by it after a start.
        if self.durable_position().vote.is_some_and(|saved| saved.leader_id == vote.leader_id) {
            return self.send_along(Change::Vote(*vote));
        }
        self.save(Change::Vote(*vote)).await?;
        self.voted_at.send_replace(Some(Instant::now()));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.submit(entries.into_iter().map(Change::Append).collect(), |result| callback.io_completed(result))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.save(Change::Truncate(last)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        // Raft's core waits for this call, and a purge that a crash undoes is harmless.
        self.submit(vec![Change::Purge(last)], drop)
    }
}
