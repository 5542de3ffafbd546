//! A backup in `data/`. While it is there the node has no log, whatever other files a crash has left.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek};
use std::path::Path;

use postern_authority::{Contact, Restored, Snapshot};
use postern_wire::{PublicKey, SigningKey};

use super::files::{BACKUP, LOG, SNAPSHOT, publish, set_aside};
use super::log_file::{self, Log};
use super::sealed_backup::{self, OnlyFor};
use super::snapshot_file;
use crate::roster::Roster;
use crate::types::{LogId, Membership, SnapshotMeta, Vote};

pub(crate) struct Backup {
    state: Restored,
    root: PublicKey,
    meta: SnapshotMeta,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct BackupSummary {
    pub checkpoint: u64,
    pub last: Option<LogId>,
}

impl Backup {
    /// `None` if it was taken in the midst of a replacement.
    pub(crate) fn roster(&self) -> Option<Roster> {
        let roster = Roster::of(&self.meta.last_membership, self.state.list_number())?;
        Contact::are_settled(&roster.voters).then(|| Roster { learners: Vec::new(), ..roster })
    }
}

/// An operator's file.
pub(crate) fn read_backup(
    file: &Path,
    root: PublicKey,
    key: &SigningKey,
) -> io::Result<Result<Backup, OnlyFor>> {
    match sealed_backup::open(std::fs::read(file)?, root, key)? {
        Ok(snapshot) => check_backup(Cursor::new(snapshot), root).map(Ok),
        Err(readers) => Ok(Err(readers)),
    }
}

fn check_backup(file: impl Read + Seek, root: PublicKey) -> io::Result<Backup> {
    let (meta, state) = snapshot_file::load(file, root)?;
    Ok(Backup { state, root, meta })
}

pub(crate) fn restore(data: &Path, Backup { state, root, meta }: Backup) -> io::Result<()> {
    keep_as_backup(data, root, &meta, &state.awaiting_resumption().into_backup())
}

/// Sets the node's other data aside.
pub(crate) fn keep_as_backup(
    data: &Path,
    root: PublicKey,
    meta: &SnapshotMeta,
    state: &Snapshot,
) -> io::Result<()> {
    publish(snapshot_file::write(data, root, meta, |to| state.write(to))?, data, BACKUP)?;
    set_aside(data, &[LOG, SNAPSHOT])
}

pub(super) fn summary(data: &Path, root: PublicKey) -> io::Result<BackupSummary> {
    let Backup { state, meta, .. } = check_backup(File::open(data.join(BACKUP))?, root)?;
    Ok(BackupSummary { checkpoint: state.reach().checkpoint, last: meta.last_log_id })
}

pub(crate) fn drop_backup(data: &Path) -> io::Result<()> {
    set_aside(data, &[BACKUP])
}

/// Makes the backup the log's snapshot, under that id and with the roster's nodes.
pub(crate) fn begin_history(data: &Path, root: PublicKey, first: LogId, roster: &Roster) -> io::Result<()> {
    let state = check_backup(File::open(data.join(BACKUP))?, root)?.state.into_backup();
    let last_membership = Membership::new(Some(first), roster.voters_by_id().into());
    let meta = SnapshotMeta { last_log_id: Some(first), last_membership };
    publish(snapshot_file::write(data, root, &meta, |to| state.write(to))?, data, SNAPSHOT)?;
    let vote = Some(Vote::new(first.leader_id.term, first.leader_id.node_id));
    log_file::replace(data, &Log { vote, purged: Some(first), rejoining: true, ..Log::default() })?;
    drop_backup(data)
}
