//! A snapshot: its format, a heading, the logic's bytes in blocks, and an
//! empty record that marks the end.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Cursor, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use postern_authority::Restored;
use postern_wire::PublicKey;
use tempfile::NamedTempFile;

use super::files::{SNAPSHOT, Stamp, draft, publish};
use super::record::{damaged, read_format, read_record, read_value, write_format, write_record, write_value};
use crate::error::about;
use crate::types::{LogId, Membership, Snapshot, SnapshotMeta};

const FORMAT: &str = "Postern authority snapshot";
const VERSION: u32 = 1;
const BLOCK_BYTES: usize = 256 << 10;
/// Syncing as it goes keeps the log's own syncs from queueing behind one huge one.
const UNSYNCED_BYTES_MAX: usize = 4 << 20;

#[derive(Clone)]
pub(crate) struct SnapshotFile {
    data: PathBuf,
    pub(super) root: PublicKey,
    current: Arc<Mutex<Current>>,
}

struct Current {
    meta: Option<SnapshotMeta>,
    /// Of the file as this node wrote or found it.
    stamp: Option<Stamp>,
    saves: u64,
    /// The size of a later state for which there was no room.
    unsaved_bytes: u64,
    /// The leader's, while Raft decides on it.
    arrived: Option<(SnapshotMeta, NamedTempFile)>,
}

impl SnapshotFile {
    pub(super) fn new(data: &Path, root: PublicKey, meta: Option<SnapshotMeta>) -> Self {
        let current = Current {
            meta,
            stamp: Stamp::at(&data.join(SNAPSHOT)),
            saves: 0,
            unsaved_bytes: 0,
            arrived: None,
        };
        Self { data: data.to_owned(), root, current: Arc::new(Mutex::new(current)) }
    }

    pub(super) fn meta(&self) -> Option<SnapshotMeta> {
        self.lock().meta.clone()
    }

    pub(crate) fn last_id(&self) -> Option<LogId> {
        self.meta()?.last_log_id
    }

    pub(crate) fn membership(&self) -> Option<Membership> {
        Some(self.meta()?.last_membership)
    }

    /// False if something else has removed, replaced or brought in the file.
    pub(super) fn is_in_place(&self) -> bool {
        let current = self.lock();
        current.stamp == Stamp::at(&self.data.join(SNAPSHOT))
    }

    /// Rises each time that the node has written the file.
    pub(super) fn saves(&self) -> u64 {
        self.lock().saves
    }

    pub(crate) fn open(&self) -> io::Result<Option<Snapshot>> {
        let current = self.lock();
        let open = |meta| Ok(Snapshot { meta, snapshot: File::open(self.data.join(SNAPSHOT))? });
        current.meta.clone().map(open).transpose().map_err(about(self.data.join(SNAPSHOT).display()))
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.data.join(SNAPSHOT).metadata().map_or(0, |metadata| metadata.len())
    }

    /// What the next one is known to need. A short log can make it far larger than the last.
    pub(crate) fn next_bytes(&self) -> u64 {
        self.bytes().max(self.lock().unsaved_bytes)
    }

    pub(super) fn note_unsaved(&self, bytes: u64) {
        self.lock().unsaved_bytes = bytes;
    }

    /// A file with no name, for a snapshot that is arriving.
    pub(crate) fn scratch(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.data)
    }

    pub(super) fn load(&self, file: &File) -> io::Result<Restored> {
        load(file, self.root).map(|(_, restored)| restored)
    }

    /// Raft stops for good if an installation fails, so all that needs room is done before it is told.
    pub(crate) fn prepare_copy(&self, meta: &SnapshotMeta, from: &File) -> io::Result<()> {
        let draft = self.draft_copy(meta, from)?;
        self.lock().arrived = Some((meta.clone(), draft));
        Ok(())
    }

    pub(crate) fn drop_unused_copy(&self, meta: &SnapshotMeta) {
        self.take_copy(meta);
    }

    fn take_copy(&self, meta: &SnapshotMeta) -> Option<NamedTempFile> {
        self.lock().arrived.take_if(|(arrived, _)| arrived == meta).map(|(_, draft)| draft)
    }

    fn draft_copy(&self, meta: &SnapshotMeta, from: &File) -> io::Result<NamedTempFile> {
        let (_, mut blocks) = read_heading(from, self.root)?;
        write(&self.data, self.root, meta, |to| io::copy(&mut blocks, to).map(drop))
    }

    pub(super) fn copy_in(&self, meta: &SnapshotMeta, from: &File) -> io::Result<()> {
        self.make_current(meta, self.take_copy(meta).map_or_else(|| self.draft_copy(meta, from), Ok)?)
    }

    pub(super) fn save(
        &self,
        meta: &SnapshotMeta,
        body: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        self.make_current(meta, write(&self.data, self.root, meta, body)?)
    }

    /// Unless a newer one has come meanwhile.
    fn make_current(&self, meta: &SnapshotMeta, draft: NamedTempFile) -> io::Result<()> {
        let mut current = self.lock();
        if current.meta.as_ref().is_none_or(|current| current.last_log_id <= meta.last_log_id) {
            let stamp = Some(Stamp::of(&draft.as_file().metadata()?));
            publish(draft, &self.data, SNAPSHOT)?;
            (current.meta, current.stamp, current.unsaved_bytes) = (Some(meta.clone()), stamp, 0);
            current.saves += 1;
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Current> {
        self.current.lock().expect("nothing panics while it holds the snapshot")
    }
}

/// Returns a draft that is on the disk.
pub(super) fn write(
    data: &Path,
    root: PublicKey,
    meta: &SnapshotMeta,
    body: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<NamedTempFile> {
    let draft = draft(data)?;
    let mut file = draft.as_file();
    write_format(&mut file, FORMAT, VERSION)?;
    write_value(&mut file, &(root, meta))?;
    let mut blocks = BufWriter::with_capacity(BLOCK_BYTES, BlockWriter { file, unsynced: 0 });
    body(&mut blocks)?;
    blocks.into_inner()?;
    write_record(&mut file, &[])?;
    file.sync_data()?;
    Ok(draft)
}

pub(super) fn load(file: impl Read + Seek, root: PublicKey) -> io::Result<(SnapshotMeta, Restored)> {
    let (meta, mut blocks) = read_heading(file, root)?;
    let restored = postern_authority::Snapshot::read(&mut blocks);
    // Only what passes every checksum can be blamed on its format.
    io::copy(&mut blocks, &mut io::sink())?;
    Ok((meta, restored.map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error.to_string()))?))
}

fn read_heading<F: Read + Seek>(
    mut file: F,
    root: PublicKey,
) -> io::Result<(SnapshotMeta, BlockReader<BufReader<F>>)> {
    file.rewind()?;
    let mut file = BufReader::new(file);
    read_format(&mut file, FORMAT, VERSION)?;
    let (its_root, meta): (PublicKey, _) = read_value(&mut file)?.ok_or_else(|| damaged("cut short"))?;
    check_network(its_root, root)?;
    Ok((meta, BlockReader { file, block: Cursor::default(), end: None }))
}

pub(super) fn check_network(found: PublicKey, root: PublicKey) -> io::Result<()> {
    if found != root {
        return Err(io::Error::new(io::ErrorKind::Unsupported, "belongs to another network"));
    }
    Ok(())
}

struct BlockWriter<'a> {
    file: &'a File,
    unsynced: usize,
}

impl Write for BlockWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let block = &bytes[..bytes.len().min(BLOCK_BYTES)];
        if !block.is_empty() {
            write_record(&mut self.file, block)?;
        }
        self.unsynced += block.len();
        if self.unsynced >= UNSYNCED_BYTES_MAX {
            self.file.sync_data()?;
            self.unsynced = 0;
        }
        Ok(block.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct BlockReader<R> {
    file: R,
    block: Cursor<Vec<u8>>,
    /// Once there is no next block: why not.
    end: Option<io::Result<()>>,
}

impl<R: BufRead> Read for BlockReader<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.block.fill_buf()?.is_empty() {
            if let Some(end) = &self.end {
                let again = |error: &io::Error| {
                    error.raw_os_error().map_or_else(|| damaged(error), io::Error::from_raw_os_error)
                };
                return end.as_ref().map(|()| 0).map_err(again);
            }
            match read_record(&mut self.file) {
                Ok(Some(block)) if block.is_empty() => self.end = Some(Ok(())),
                Ok(Some(block)) => self.block = Cursor::new(block),
                Ok(None) => self.end = Some(Err(damaged("cut short"))),
                Err(error) => self.end = Some(Err(error)),
            }
        }
        self.block.read(into)
    }
}
