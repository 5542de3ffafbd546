//! Raft's state machine. The state itself is the logic's, on the host thread.

use std::fs::File;
use std::io;

use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use postern_wire::BootTime;
use tokio::task::spawn_blocking;

use super::snapshot_file::SnapshotFile;
use crate::host::Handle;
use crate::types::{LogId, Membership, Proposal, Snapshot, SnapshotMeta, Types, entry_bytes};

/// The host applies about this much between two looks at its sockets.
const STEP_BYTES: usize = 128 << 10;

pub(crate) struct Machine {
    host: Handle,
    snapshots: SnapshotFile,
    applied: SnapshotMeta,
}

impl Machine {
    /// The host's logic has been restored from the current snapshot.
    pub(crate) fn new(host: Handle, snapshots: SnapshotFile) -> Self {
        Self { applied: snapshots.meta().unwrap_or_default(), host, snapshots }
    }

    async fn apply_step(&mut self, step: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let (mut commands, mut responders) = (Vec::new(), Vec::new());
        for (entry, responder) in step {
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Proposal(command)) => commands.push(command),
                EntryPayload::Membership(members) => {
                    self.applied.last_membership = Membership::new(Some(entry.log_id), members);
                }
            }
            self.applied.last_log_id = Some(entry.log_id);
            responders.extend(responder);
        }
        let applied = self.host.ask(move |host| {
            commands.iter().try_for_each(|command| host.logic.apply(BootTime::now(), command))
        });
        applied.await?.map_err(|error| io::Error::other(format!("in a log entry: {error}")))?;
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = File;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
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

    async fn get_snapshot_builder(&mut self) -> Builder {
        let state = self.host.ask(|host| host.logic.snapshot()).await.ok();
        Builder { state, meta: self.applied.clone(), snapshots: self.snapshots.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, file: File) -> io::Result<()> {
        self.applied = meta.clone();
        let (snapshots, meta) = (self.snapshots.clone(), meta.clone());
        let restored = spawn_blocking(move || {
            let restored = snapshots.load(&file)?;
            snapshots.copy_in(&meta, &file).map(|()| restored)
        });
        let restored = restored.await??;
        self.host.ask(|host| host.logic.restore(restored)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.snapshots.open()
    }
}

pub(crate) struct Builder {
    state: Option<postern_authority::Snapshot>,
    meta: SnapshotMeta,
    snapshots: SnapshotFile,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = File;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = self.state.take().ok_or_else(|| io::Error::other("the logic gave no snapshot"))?;
        let (snapshots, meta) = (self.snapshots.clone(), self.meta.clone());
        spawn_blocking(move || snapshots.save(&meta, |to| state.write(to))).await??;
        self.snapshots.open()?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}
