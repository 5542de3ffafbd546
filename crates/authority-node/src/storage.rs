//! A node's `data/` folder: one log and one snapshot, both made of checksummed records.

mod backup;
mod damage;
mod files;
mod kept;
mod log;
mod log_file;
mod log_writer;
mod machine;
mod record;
mod room;
mod sealed_backup;
mod snapshot_file;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::path::Path;

use postern_authority::{Marks, Restored};
use postern_mounts::Mount;
use postern_net::create_folder;
use postern_wire::{PublicKey, pb};

pub(crate) use self::backup::{
    BackupSummary, begin_history, drop_backup, keep_as_backup, read_backup, restore,
};
pub(crate) use self::damage::Damage;
use self::damage::read_or_damaged;
use self::files::{BACKUP, DRAFT_PREFIX, KEPT, LOG, MARKS, SNAPSHOT, link_aside, set_aside};
pub(crate) use self::kept::write as write_kept;
pub(crate) use self::log::LogStore;
pub(crate) use self::log_file::Position;
use self::log_file::{Change, Log};
use self::log_writer::LogWriter;
pub(crate) use self::machine::Machine;
pub(crate) use self::record::{read_record, write_record};
pub(crate) use self::room::Room;
pub(crate) use self::snapshot_file::SnapshotFile;
use crate::error::about;

pub(crate) struct Opened {
    pub log: LogStore,
    pub snapshots: SnapshotFile,
    pub restored: Option<Restored>,
    pub damage: Damage,
    pub backup: Option<BackupSummary>,
    pub kept: Vec<pb::KeptRequest>,
    pub marks: Marks,
}

/// The data of a node that has never run, which unlike a wiped one can have forgotten nothing.
pub(crate) fn create(data: &Path) -> io::Result<()> {
    create_folder(data)?;
    log_file::replace(data, &Log::default()).map(drop)
}

/// Keeps whatever is sound. If anything is not, the log comes back marked as rejoining.
pub(crate) fn open(data: &Path, mount: Mount, root: PublicKey) -> io::Result<Opened> {
    create_folder(data)?;
    for entry in fs::read_dir(data)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    let damage = Damage::default();
    let report = |name: &str, error: io::Error| {
        damage.count_file();
        tracing::error!(file = %data.join(name).display(), %error, "damaged or missing; repairing from the other nodes");
    };

    let kept = read_or_set_aside(data, KEPT, report, || kept::read(data))?.unwrap_or_default();
    let marks = read_or_set_aside(data, MARKS, report, || kept::read_marks(data))?.unwrap_or_default();
    let backup = read_or_set_aside(data, BACKUP, report, || backup::summary(data, root))?;
    // A crash has cut the making or the use of the backup short.
    if backup.is_some() && data.join(SNAPSHOT).try_exists()? {
        set_aside(data, &[SNAPSHOT])?;
    }
    let mut log = Log::default();
    if backup.is_some() {
        log.rejoining = true;
    } else if let Err(error) =
        read_or_damaged(|| log_file::read(data, &mut log)).map_err(about(data.join(LOG).display()))?
    {
        // A crash leaves half a record too, so that alone need not wait for both other nodes.
        log.rejoining |= error.kind() != io::ErrorKind::UnexpectedEof;
        if error.raw_os_error().is_some() {
            link_aside(data, LOG)?;
        }
        report(LOG, error);
    }
    let rejoin = |name: &str, error| {
        log.rejoining = true;
        report(name, error)
    };
    let load = || snapshot_file::load(File::open(data.join(SNAPSHOT))?, root);
    let (meta, restored) = read_or_set_aside(data, SNAPSHOT, rejoin, load)?.unzip();
    let covered = meta.as_ref().and_then(|meta| meta.last_log_id);
    if log.purged > covered {
        report(LOG, io::Error::other("no snapshot holds the entries before it"));
        log = Log { vote: log.vote, rejoining: true, ..Log::default() };
    }
    if let Some(covered) = covered.filter(|covered| log.id_at(covered.index) != Some(*covered)) {
        log.apply(Change::Truncate(None))?;
        log.apply(Change::Purge(covered))?;
    }
    let snapshots = SnapshotFile::new(data, root, meta);
    let writer = LogWriter::new(data.to_owned(), mount, log, snapshots.clone(), damage.clone());
    Ok(Opened {
        log: LogStore::start(writer.map_err(about(data.display()))?)?,
        snapshots,
        restored,
        damage,
        backup,
        kept,
        marks,
    })
}

/// For a file that need not be there.
fn read_or_set_aside<T>(
    data: &Path,
    name: &str,
    report: impl FnOnce(&str, io::Error),
    read: impl FnMut() -> io::Result<T>,
) -> io::Result<Option<T>> {
    match read_or_damaged(read).map_err(about(data.join(name).display()))? {
        Ok(read) => Ok(Some(read)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => {
            report(name, error);
            set_aside(data, &[name]).map(|()| None)
        }
    }
}

/// After this the node starts as if wiped.
pub(crate) fn abandon(data: &Path) -> io::Result<()> {
    set_aside(data, &[LOG, SNAPSHOT, BACKUP])
}
