//! Raft's state machine. The state itself is the logic's, on the host thread.

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use postern_wire::BootTime;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::damage::Damage;
use super::snapshot_file::SnapshotFile;
use crate::handle::Handle;
use crate::host::Host;
use crate::types::{LogId, Membership, Proposal, Snapshot, SnapshotMeta, Types, entry_bytes};

/// The host applies about this much between two looks at its sockets.
const STEP_BYTES: usize = 128 << 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Machine {
    host: Handle<Host>,
    snapshots: SnapshotFile,
    applied: Applied,
    /// What it has taken to apply the entries since the last snapshot, in microseconds.
    replay_us: Arc<AtomicU64>,
    /// Whether a snapshot has been saved since Raft last asked for one.
    has_fresh_snapshot: Arc<AtomicBool>,
}

/// How far the logic's state has come. It changes on the host thread, together with that state.
#[derive(Clone)]
struct Applied(Arc<Mutex<SnapshotMeta>>);

impl Applied {
    fn lock(&self) -> MutexGuard<'_, SnapshotMeta> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}

impl Machine {
    /// The host's logic has been restored from the current snapshot.
    pub(crate) fn new(host: Handle<Host>, snapshots: SnapshotFile) -> Self {
        let applied = Applied(Arc::new(Mutex::new(snapshots.meta().unwrap_or_default())));
        Self { applied, host, snapshots, replay_us: Arc::default(), has_fresh_snapshot: Arc::default() }
    }

    /// What the log would add to a start. Its length says little of that, since a few bytes can issue thousands of grants.
    pub(crate) fn replay_time(&self) -> Duration {
        Duration::from_micros(self.replay_us.load(Ordering::Relaxed))
    }

    /// Writes a snapshot whenever one is damaged. It does not go through Raft, which may be waiting for the
    /// log, and the log for this.
    pub(crate) async fn mend_snapshots(self, damage: Damage) {
        loop {
            damage.until_snapshot_is_wanted().await;
            if let Err(error) = self.save_snapshot().await {
                tracing::error!(%error, "cannot write a new snapshot");
                sleep(RETRY_AFTER).await;
                damage.want_snapshot();
            }
        }
    }

    /// Makes all that is applied the current snapshot.
    pub(crate) async fn save_snapshot(&self) -> io::Result<()> {
        let (applied, snapshots) = (self.applied.clone(), self.snapshots.clone());
        let (state, meta) =
            self.host.ask(move |host| (host.logic.snapshot(), applied.lock().clone())).await?;
        let replay_us = self.replay_us.swap(0, Ordering::Relaxed);
        let save = move || {
            let saved = snapshots.save(&meta, |to| state.write(to));
            saved.inspect_err(|_| snapshots.note_unsaved(state.size().unwrap_or(0)))
        };
        spawn_blocking(save)
            .await?
            .inspect_err(|_| _ = self.replay_us.fetch_add(replay_us, Ordering::Relaxed))?;
        self.has_fresh_snapshot.store(true, Ordering::Relaxed);
        Ok(())
    }

    async fn apply_step(&mut self, step: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let (mut commands, mut responders) = (Vec::new(), Vec::new());
        let (applied, mut meta) = (self.applied.clone(), self.applied.lock().clone());
        for (entry, responder) in step {
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Proposal(command)) => commands.push(command),
                EntryPayload::Membership(members) => {
                    meta.last_membership = Membership::new(Some(entry.log_id), members);
                }
            }
            meta.last_log_id = Some(entry.log_id);
            responders.extend(responder);
        }
        let replay_us = self.replay_us.clone();
        let applied = self.host.ask(move |host| {
            let began = BootTime::now();
            let outcome = commands.iter().try_for_each(|command| host.logic.apply(BootTime::now(), command));
            replay_us.fetch_add((BootTime::now() - began).as_micros() as u64, Ordering::Relaxed);
            outcome.map(|()| *applied.lock() = meta)
        });
        applied.await?.map_err(|error| io::Error::other(format!("in a log entry: {error}")))?;
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = File;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let applied = self.applied.lock();
        Ok((applied.last_log_id, applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut step, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = entries.try_next().await? {
            if bytes >= STEP_BYTES {
                self.apply_step(std::mem::take(&mut step)).await?;
                bytes = 0;
            }
            bytes += entry_bytes(&entry.0);
            step.push(entry);
        }
        self.apply_step(step).await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, file: File) -> io::Result<()> {
        let (applied, installed) = (self.applied.clone(), meta.clone());
        let (snapshots, meta) = (self.snapshots.clone(), meta.clone());
        let restored = spawn_blocking(move || {
            let restored = snapshots.load(&file)?;
            snapshots.copy_in(&meta, &file).map(|()| restored)
        });
        let restored = restored.await??;
        let installing = self.host.ask(move |host| {
            host.logic.restore(restored);
            *applied.lock() = installed;
        });
        installing.await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.snapshots.open()
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = File;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        if !self.has_fresh_snapshot.swap(false, Ordering::Relaxed) {
            match self.save_snapshot().await {
                // Raft stops for good at an error, and can do with the last one.
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                saved => saved?,
            }
            self.has_fresh_snapshot.store(false, Ordering::Relaxed);
        }
        self.snapshots.open()?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}
