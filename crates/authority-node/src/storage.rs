//! A node's `data/` folder: one log and one snapshot, both made of checksummed records.

mod backup;
mod damage;
mod files;
mod legacy;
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
use postern_wire::PublicKey;

pub(crate) use self::backup::{
    BackupSummary, begin_history, drop_backup, keep_as_backup, read_backup, restore,
};
pub(crate) use self::damage::Damage;
use self::files::{BACKUP, DRAFT_PREFIX, LEGACY, LOG, SNAPSHOT, set_aside};
pub(crate) use self::legacy::write as write_legacy;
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
    pub legacy: Marks,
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
        // Another release or another network wrote it, and repair would destroy it.
        if matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::PermissionDenied) {
            return Err(about(data.join(name).display())(error));
        }
        damage.count_file();
        tracing::error!(file = %data.join(name).display(), %error, "damaged or missing; repairing from the other nodes");
        Ok(())
    };

    let legacy = match legacy::read(data) {
        Ok(marks) => marks,
        Err(error) => report(LEGACY, error).and_then(|()| set_aside(data, &[LEGACY])).map(|()| Marks::default())?,
    };
    let backup = match backup::summary(data, root) {
        Ok(backup) => backup,
        Err(error) => report(BACKUP, error).and_then(|()| drop_backup(data)).map(|()| None)?,
    };
    // A crash has cut the making or the use of the backup short.
    if backup.is_some() && data.join(SNAPSHOT).exists() {
        set_aside(data, &[SNAPSHOT])?;
    }
    let mut log = Log::default();
    if backup.is_some() {
        log.rejoining = true;
    } else if let Err(error) = log_file::read(data, &mut log) {
        // A crash leaves half a record too, so that alone need not wait for both other nodes.
        log.rejoining |= error.kind() != io::ErrorKind::UnexpectedEof;
        report(LOG, error)?;
    }
    let (meta, restored) =
        match File::open(data.join(SNAPSHOT)).and_then(|file| snapshot_file::load(&file, root)) {
            Ok((meta, restored)) => (Some(meta), Some(restored)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (None, None),
            Err(error) => {
                report(SNAPSHOT, error)?;
                log.rejoining = true;
                set_aside(data, &[SNAPSHOT])?;
                (None, None)
            }
        };
    let covered = meta.as_ref().and_then(|meta| meta.last_log_id);
    if log.purged > covered {
        report(LOG, io::Error::other("no snapshot holds the entries before it"))?;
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
        legacy,
    })
}

/// After this the node starts as if wiped.
pub(crate) fn abandon(data: &Path, root: PublicKey) -> io::Result<()> {
    legacy::rescue(data, root)?;
    set_aside(data, &[LOG, SNAPSHOT, BACKUP])
}
