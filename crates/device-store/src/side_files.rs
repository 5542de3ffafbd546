//! Keeps the long values of a running device in files beside the store.
//!
//! In the table a byte is written six times: to the log and the file, as zeros to both, and as zeros again when each
//! is cut. Here it is written once, under a key of its own. Its row holds only that key and the place, so erasing the
//! row erases the value. A file is synced before the commit that names it, and removed once no row does.
//!
//! A long [batch](super::sqlite) goes there too. It may be the only copy of records, so it is written twice.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use postern_sys::open_beside;
use rustix::fs::{FlockOperation, flock};
use serde::{Deserialize, Serialize};

use super::KeyBytes;
use super::disk::{PAGE_BYTES, folder, followed_by, is_lost_block, remove};
use crate::{Error, Result};

/// A file costs two syncs, which less than this does not repay.
const SERIES_BYTES_MIN: usize = 512 << 10;
/// A file takes no more values once it has this much, as its space comes back only with the last of them.
const FILE_BYTES_MAX: u64 = 16 << 20;
const BATCH_COPIES: u64 = 2;
const INFIX: &str = ".side-";

/// Random, so that no two files of one store ever have the same.
pub(super) type FileNumber = i64;

#[derive(Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: usize,
    key: [u8; 32],
}

impl Place {
    /// No block of the disk has a part of two copies.
    fn offset_of(&self, copy: u64) -> u64 {
        self.offset.saturating_add(copy * self.bytes.saturating_add(PAGE_BYTES) as u64)
    }
}

/// It is locked for as long as this lasts.
struct SideFile {
    number: FileNumber,
    handle: File,
    failed_sync: OnceLock<Error>,
}

impl SideFile {
    /// The system reports lost writes once, though they may be those of several transactions. So a failure is for good.
    fn sync(&self) -> Result<()> {
        if let Err(error) = self.handle.sync_data() {
            self.failed_sync.get_or_init(|| failure(error));
        }
        self.failed_sync.get().cloned().map_or(Ok(()), Err)
    }
}

pub(super) struct Written {
    file: Arc<SideFile>,
    place: Vec<u8>,
}

#[derive(Default)]
pub(super) struct SideFiles {
    store: PathBuf,
    /// What the keys of the open transaction's last values share, such as those of one body's chunks, and their size.
    series: (KeyBytes, usize),
    /// The file that the series goes to.
    open: Option<Arc<SideFile>>,
    parking: Weak<SideFile>,
    /// The file that batches go to, until they are merged.
    batching: Option<Arc<SideFile>>,
    unsynced: BTreeMap<FileNumber, Arc<SideFile>>,
    is_folder_unsynced: bool,
}

impl SideFiles {
    pub(super) fn beside(store: &Path) -> io::Result<Self> {
        Ok(Self { store: store.canonicalize()?, ..Self::default() })
    }

    /// Returns whether the value belongs in a file.
    pub(super) fn wants(&mut self, key: &[u8], bytes: usize) -> Result<bool> {
        let stem = &key[..key.len().saturating_sub(size_of::<u64>())];
        if self.series.0[..] != *stem {
            (self.series, self.open) = ((stem.into(), 0), None);
            self.sync_files()?;
        }
        self.series.1 += bytes;
        Ok(self.series.1 >= SERIES_BYTES_MIN)
    }

    /// Returns what the value's row is to hold.
    pub(super) fn write(&mut self, value: Vec<u8>) -> Result<(FileNumber, Vec<u8>)> {
        let open = self.open.take();
        let written = self.append(open, value, 1)?;
        self.open = Some(written.file.clone());
        Ok(self.adopt(&written))
    }

    /// For a value whose row comes in a later transaction.
    pub(super) fn park(&mut self, value: Vec<u8>) -> Result<Written> {
        let written = self.append(self.parking.upgrade(), value, 1)?;
        postern_sys::start_writeback(&written.file.handle);
        self.parking = Arc::downgrade(&written.file);
        Ok(written)
    }

    /// Returns what the batch's row is to hold.
    pub(super) fn write_batch(&mut self, batch: Vec<u8>) -> Result<(FileNumber, Vec<u8>)> {
        let open = self.batching.take();
        let written = self.append(open, batch, BATCH_COPIES)?;
        self.batching = Some(written.file.clone());
        Ok(self.adopt(&written))
    }

    pub(super) fn has_batches(&self) -> bool {
        self.batching.is_some()
    }

    /// Later batches go to another file, so that this one can be removed with the earlier ones.
    pub(super) fn end_batches(&mut self) {
        self.batching = None;
    }

    /// Makes it a part of the open transaction, and returns what its row is to hold.
    pub(super) fn adopt(&mut self, Written { file, place }: &Written) -> (FileNumber, Vec<u8>) {
        self.unsynced.insert(file.number, file.clone());
        (file.number, place.clone())
    }

    fn append(&self, file: Option<Arc<SideFile>>, mut value: Vec<u8>, copies: u64) -> Result<Written> {
        let file = file.filter(|it| it.failed_sync.get().is_none());
        let (offset, file) = match file.map(|it| (it.handle.metadata().map(|file| file.len()), it)) {
            Some((Ok(length @ ..FILE_BYTES_MAX), file)) => (length, file),
            _ => (0, self.create()?),
        };
        let key = random()?;
        let tag = cipher(&key).seal_in_place_separate_tag(only_nonce(), Aad::empty(), &mut value);
        let tag = tag.expect("a value is far below the cipher's limit");
        let place = Place { offset, bytes: value.len() + tag.as_ref().len(), key };
        for offset in (0..copies).map(|copy| place.offset_of(copy)) {
            file.handle.write_all_at(&value, offset).map_err(failure)?;
            file.handle.write_all_at(tag.as_ref(), offset + value.len() as u64).map_err(failure)?;
        }
        Ok(Written { file, place: postcard::to_stdvec(&place).expect("a place has a known length") })
    }

    fn create(&self) -> Result<Arc<SideFile>> {
        let (number, mut options) = (FileNumber::from_le_bytes(random()?), OpenOptions::new());
        let handle =
            open_beside(&self.store, &path(&self.store, number), options.write(true).create_new(true));
        let handle = handle.map_err(failure)?;
        // `File`'s own locks always fail on Android.
        flock(&handle, FlockOperation::LockExclusive).map_err(io::Error::from)?;
        Ok(Arc::new(SideFile { number, handle, failed_sync: OnceLock::new() }))
    }

    /// Whether rows may yet come for it. Only while writers are kept out, since a new one is not locked at once.
    pub(super) fn is_in_use(&self, number: FileNumber) -> bool {
        File::open(path(&self.store, number))
            .map_or(true, |file| flock(file, FlockOperation::NonBlockingLockShared).is_err())
    }

    pub(super) fn read(&self, number: FileNumber, place: &[u8]) -> Result<Bytes> {
        self.read_copy(number, place, 0)
    }

    pub(super) fn read_batch(&self, number: FileNumber, place: &[u8]) -> Result<Bytes> {
        match self.read_copy(number, place, 0) {
            Err(Error::Damaged(_)) => self.read_copy(number, place, BATCH_COPIES - 1),
            batch => batch,
        }
    }

    fn read_copy(&self, number: FileNumber, place: &[u8], copy: u64) -> Result<Bytes> {
        let place @ Place { bytes, key, .. } = postcard::from_bytes(place).map_err(Error::damaged)?;
        let offset = place.offset_of(copy);
        let path = path(&self.store, number);
        let damaged = || Error::Damaged(format!("{} is missing or has changed", path.display()));
        let read = File::open(&path).and_then(|file| {
            if offset.saturating_add(bytes as u64) > file.metadata()?.len() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let mut value = vec![0; bytes];
            file.read_exact_at(&mut value, offset).map(|()| value)
        });
        let mut value = read.map_err(|error| {
            let is_lost = matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
            if is_lost || is_lost_block(&error) { damaged() } else { error.into() }
        })?;
        let length =
            cipher(&key).open_in_place(only_nonce(), Aad::empty(), &mut value).map_err(|_| damaged())?.len();
        value.truncate(length);
        Ok(value.into())
    }

    /// Returns once all that was written would survive a power cut.
    pub(super) fn sync(&mut self) -> Result<()> {
        self.sync_files()?;
        if self.is_folder_unsynced {
            File::open(folder(&self.store)).and_then(|folder| folder.sync_all()).map_err(failure)?;
        }
        self.end_transaction();
        Ok(())
    }

    pub(super) fn end_transaction(&mut self) {
        (self.series, self.open, self.unsynced, self.is_folder_unsynced) = Default::default();
    }

    /// A name that is cleared away like an unused side file's.
    pub(super) fn scratch_path(&self) -> Result<PathBuf> {
        Ok(path(&self.store, FileNumber::from_le_bytes(random()?)))
    }

    pub(super) fn all(&self) -> io::Result<Vec<FileNumber>> {
        numbers(&self.store)
    }

    pub(super) fn remove(&self, number: FileNumber) -> io::Result<()> {
        remove(&path(&self.store, number))
    }

    fn sync_files(&mut self) -> Result<()> {
        for (number, file) in std::mem::take(&mut self.unsynced) {
            self.is_folder_unsynced = true;
            file.sync()?;
            if file.handle.metadata()?.nlink() == 0 {
                let path = path(&self.store, number);
                return Err(Error::Io(format!("{} was removed as it was written", path.display())));
            }
        }
        Ok(())
    }
}

pub(super) fn paths(store: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(numbers(store)?.into_iter().map(|number| path(store, number)).collect())
}

fn numbers(store: &Path) -> io::Result<Vec<FileNumber>> {
    let prefix = format!("{}{INFIX}", store.file_name().unwrap_or_default().display());
    let number = |name: &str| u64::from_str_radix(name.strip_prefix(&prefix)?, 16).ok().map(u64::cast_signed);
    let names = fs::read_dir(folder(store))?.map(|entry| Ok(number(&entry?.file_name().to_string_lossy())));
    names.filter_map(io::Result::transpose).collect()
}

fn path(store: &Path, number: FileNumber) -> PathBuf {
    followed_by(store, &format!("{INFIX}{number:016x}"))
}

fn random<const N: usize>() -> Result<[u8; N]> {
    let random = aws_lc_rs::rand::generate(&aws_lc_rs::rand::SystemRandom::new());
    Ok(random.map_err(|_| Error::Io("no random key was to be had".into()))?.expose())
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}

/// Each key encrypts one value.
fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; _])
}

fn failure(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::DiskFull,
        _ => error.into(),
    }
}
