//! Keeps the long values of a running device in files beside the store.
//!
//! In the table a byte is written six times: to the log and the file, as zeros to both, and as zeros again when each
//! is cut. Here it is written once, under a key of its own. Its row holds only that key and the place, so erasing the
//! row erases the value. A file is synced before the commit that names it, and removed once no row does.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::KeyBytes;
use super::disk::{OWNER_ONLY, folder, followed_by, is_lost_block, remove};
use crate::{Error, Result};

/// A file costs two syncs, which less than this does not repay.
const SERIES_BYTES_MIN: usize = 512 << 10;
/// A file takes no more values once it has this much, as its space comes back only with the last of them.
const FILE_BYTES_MAX: u64 = 16 << 20;
const INFIX: &str = ".side-";

/// Random, so that no two files of one store ever have the same.
pub(super) type FileNumber = i64;

#[derive(Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: usize,
    key: [u8; 32],
}

pub(super) struct SideFiles {
    store: PathBuf,
    /// What the keys of the open transaction's last values share, such as those of one body's chunks, and their size.
    series: (KeyBytes, usize),
    /// The file that the series goes to, and its length.
    open: Option<(FileNumber, File, u64)>,
    is_folder_unsynced: bool,
}

impl SideFiles {
    pub(super) fn beside(store: &Path) -> io::Result<Self> {
        let store = store.canonicalize()?;
        Ok(Self { store, series: Default::default(), open: None, is_folder_unsynced: false })
    }

    /// Returns whether the value belongs in a file.
    pub(super) fn wants(&mut self, key: &[u8], bytes: usize) -> Result<bool> {
        let stem = &key[..key.len().saturating_sub(size_of::<u64>())];
        if self.series.0[..] != *stem {
            self.series = (stem.into(), 0);
            self.close()?;
        }
        self.series.1 += bytes;
        Ok(self.series.1 >= SERIES_BYTES_MIN)
    }

    /// Returns what the value's row is to hold.
    pub(super) fn write(&mut self, mut value: Vec<u8>) -> Result<(FileNumber, Vec<u8>)> {
        if self.open.as_ref().is_some_and(|(_, _, length)| *length >= FILE_BYTES_MAX) {
            self.close()?;
        }
        let (number, file, length) = match &mut self.open {
            Some(open) => open,
            None => {
                let number = FileNumber::from_le_bytes(random()?);
                let mut options = OpenOptions::new();
                let file =
                    options.write(true).create_new(true).mode(OWNER_ONLY).open(path(&self.store, number));
                self.is_folder_unsynced = true;
                self.open.insert((number, file.map_err(failure)?, 0))
            }
        };
        let key = random()?;
        let sealed = cipher(&key).seal_in_place_append_tag(only_nonce(), Aad::empty(), &mut value);
        sealed.expect("a value is far below the cipher's limit");
        file.write_all(&value).map_err(failure)?;
        let place = Place { offset: *length, bytes: value.len(), key };
        *length += value.len() as u64;
        Ok((*number, postcard::to_stdvec(&place).expect("a place has a known length")))
    }

    pub(super) fn read(&self, number: FileNumber, place: &[u8]) -> Result<Bytes> {
        let Place { offset, bytes, key } = postcard::from_bytes(place).map_err(Error::damaged)?;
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
        self.close()?;
        if self.is_folder_unsynced {
            File::open(folder(&self.store)).and_then(|folder| folder.sync_all()).map_err(failure)?;
        }
        self.end_transaction();
        Ok(())
    }

    pub(super) fn end_transaction(&mut self) {
        (self.series, self.open, self.is_folder_unsynced) = Default::default();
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

    fn close(&mut self) -> Result<()> {
        let Some((number, file, _)) = self.open.take() else { return Ok(()) };
        file.sync_data().map_err(failure)?;
        if file.metadata()?.nlink() == 0 {
            return Err(Error::Io(format!(
                "{} was removed as it was written",
                path(&self.store, number).display()
            )));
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
