//! A second copy of SQLite's log, from before its first page is copied to the store's file until after its last.
//!
//! Only the log can finish that copying, and a commit cannot be taken back. With a twin it outlasts the loss of the log.
//! A twin also says what those pages held before, and so is applied to no other file, such as a restored backup.
//! A backup may differ only in other pages. So a log of which nothing is left or copied stays lost, and its commit never
//! happened. One that has returned is [pinned](Twin::pin) to the whole file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use rustix::fs::{FlockOperation, flock};

use super::disk::{PAGE_BYTES, folder, followed_by, open_to_write, remove};
use super::log_format::{self, Sound};
use super::wipe::{fill_with_zeros, fill_with_zeros_unsynced};
use crate::{Error, Result};

/// The checksum of the rest, the length of the log, that of the [`Before`] behind it, and the [pin](Twin::pin) or 0.
/// Zeros in a twin that is void.
type Head = [[u8; 8]; 4];
const PIN_OFFSET: u64 = 24;
const HEAD_BYTES: usize = size_of::<Head>();
/// A power cut can tear a page between two of these.
const SECTOR_BYTES: usize = 512;
/// A void twin up to this size stays until the next scrub, which spares each commit two syncs.
const REUSED_BYTES_MAX: u64 = 128 << 10;
const COPIED_BYTES: usize = 256 << 10;

type SectorSums = [u32; PAGE_BYTES / SECTOR_BYTES];
/// What the store's file had in its first page and in the log's, by their numbers.
type Before = BTreeMap<u32, SectorSums>;

/// Whoever has this is the only one to mend, copy or erase the log.
pub(super) struct Twin<'a> {
    file: File,
    log: &'a Path,
    store_path: &'a Path,
    store: &'a File,
}

/// What a twin has that is whole, and is of the store's file.
struct Kept {
    log: Vec<u8>,
    /// The file has all of it.
    is_copied: bool,
    /// The file may have some of it.
    has_begun: bool,
    pin: u64,
}

fn path_of(log: &Path) -> PathBuf {
    followed_by(log, ".twin")
}

pub(super) fn exists(log: &Path) -> bool {
    path_of(log).exists()
}

/// Whether there is one that is not void.
pub(super) fn is_in_force(log: &Path) -> bool {
    File::open(path_of(log)).is_ok_and(|twin| head(&twin).is_some())
}

fn head(twin: &File) -> Option<[u64; 4]> {
    let mut head = Head::default();
    twin.read_exact_at(head.as_flattened_mut(), 0).ok()?;
    (head != Head::default()).then(|| head.map(u64::from_le_bytes))
}

impl<'a> Twin<'a> {
    /// `None` if there can be none, as on a full disk.
    pub(super) fn take(log: &'a Path, store_path: &'a Path, store: &'a File) -> Result<Option<Self>> {
        let Ok(file) = open_to_write(store_path, &path_of(log)) else { return Ok(None) };
        flock(&file, FlockOperation::NonBlockingLockExclusive).map_err(|_| Error::Busy)?;
        let twin = Self { file, log, store_path, store };
        // Its last holder may have removed it.
        if twin.file.metadata()?.nlink() == 0 { Err(Error::Busy) } else { Ok(Some(twin)) }
    }

    /// Puts back what the log has lost. Returns how many bytes of the log the twin has.
    pub(super) fn mend(&self) -> io::Result<usize> {
        let Some(frames) = self.of_this_log() else { return Ok(0) };
        let log = open_to_write(self.store_path, self.log)?;
        for (at, block) in (0..).step_by(PAGE_BYTES).zip(frames.chunks(PAGE_BYTES)) {
            if !has(&log, at, block) {
                log.write_all_at(block, at as u64)?;
            }
        }
        Ok(frames.len())
    }

    /// For a log with a block that no write mends. A new file takes its name.
    pub(super) fn replace_log(&self) -> io::Result<()> {
        let Some(frames) = self.of_this_log() else { return Ok(()) };
        let draft = followed_by(self.log, ".draft");
        let mut file = open_to_write(self.store_path, &draft)?;
        file.set_len(0)?;
        file.write_all(&frames)?;
        file.sync_all()?;
        fs::rename(draft, self.log)?;
        File::open(folder(self.log))?.sync_all()
    }

    /// Copies the log's first frames, which have these pages.
    pub(super) fn make(&self, pages: &[u32]) -> io::Result<()> {
        let (is_new, log_bytes) = (self.file.metadata()?.len() == 0, log_format::bytes_of(pages.len()));
        // Some of the log may have been copied, or confirmed.
        let is_renewed = head(&self.file).is_some();
        let numbers = BTreeSet::from_iter(pages.iter().copied().chain([1])).into_iter();
        let before =
            Before::from_iter(numbers.map(|page| (page, self.sums_in_store(page).unwrap_or_default())));
        let before = postcard::to_stdvec(&before).expect("a map has a known length");
        let mut body = File::open(self.log)?.take(log_bytes as u64).chain(&before[..]);
        let (mut digest, mut at) = (Digest::new(CrcAlgorithm::Crc64Nvme), HEAD_BYTES as u64);
        let mut part = vec![0; COPIED_BYTES.min(log_bytes)];
        while let bytes @ 1.. = body.read(&mut part)? {
            digest.update(&part[..bytes]);
            self.file.write_all_at(&part[..bytes], at)?;
            at += bytes as u64;
        }
        let pin = if is_renewed { self.sum_of_store()? } else { 0 };
        let head: Head =
            [digest.finalize(), log_bytes as u64, before.len() as u64, pin].map(u64::to_le_bytes);
        self.file.write_all_at(head.as_flattened(), 0)?;
        self.file.sync_data()?;
        if is_new { File::open(folder(self.log))?.sync_all() } else { Ok(()) }
    }

    /// Notes a checksum of the whole file, for a commit that returns before it is copied.
    pub(super) fn pin(&self) -> io::Result<()> {
        self.file.write_all_at(&self.sum_of_store()?.to_le_bytes(), PIN_OFFSET)?;
        self.file.sync_data()
    }

    /// For once the store's file has all of the log. If a power cut brings the twin back, that does no harm.
    pub(super) fn make_void(self) -> io::Result<()> {
        let is_reused = (1..=REUSED_BYTES_MAX).contains(&self.file.metadata()?.len());
        if is_reused && fill_with_zeros_unsynced(&self.file).is_ok() { Ok(()) } else { self.erase() }
    }

    pub(super) fn erase(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        if metadata.len() > 0 {
            fill_with_zeros(&self.file).ok();
            // Its room comes back though it stays open.
            self.file.set_len(0).ok();
        }
        if metadata.nlink() > 0 { remove(&path_of(self.log)) } else { Ok(()) }
    }

    /// Unless another log has taken that one's place, or it was erased since its work is done.
    fn of_this_log(&self) -> Option<Vec<u8>> {
        let Kept { log: frames, is_copied, has_begun, pin } = self.read()?;
        let has_its_salt = File::open(self.log)
            .is_ok_and(|log| log_format::salts(frames.len()).any(|at| has(&log, at.start, &frames[at])));
        let is_pinned = || pin != 0 && self.sum_of_store().is_ok_and(|sum| sum == pin);
        let is_wanted = has_its_salt || !is_copied && (has_begun || is_pinned());
        (is_wanted && Sound::of_file(self.log).begins(&frames)).then_some(frames)
    }

    fn read(&self) -> Option<Kept> {
        let [checksum, log_bytes, before_bytes, pin] = head(&self.file)?;
        let length = self.file.metadata().ok()?.len();
        let mut log = vec![0; log_bytes.checked_add(before_bytes).filter(|bytes| *bytes < length)? as usize];
        self.file.read_exact_at(&mut log, HEAD_BYTES as u64).ok()?;
        if crc_fast::crc64_nvme(&log) != checksum || log_bytes < log_format::bytes_of(1) as u64 {
            return None;
        }
        let before: Before = postcard::from_bytes(&log.split_off(log_bytes as usize)).ok()?;
        let mut versions = BTreeMap::from([(1, Vec::new())]);
        for (number, page) in log_format::pages(&log) {
            // Another program's SQLite would copy it as it is.
            let cleaned = postern_sys::without_leftovers(page);
            versions.entry(number).or_default().extend([page, cleaned.as_deref().unwrap_or(page)].map(sums));
        }
        let (mut is_copied, mut has_begun) = (true, false);
        for (number, versions) in versions {
            let (before, now) = (before.get(&number)?, self.sums_in_store(number));
            let is_known =
                |(at, sum): (usize, &u32)| versions.iter().chain([before]).any(|it| it[at] == *sum);
            if now.is_some_and(|now| !now.iter().enumerate().all(is_known)) {
                return None;
            }
            has_begun |= now != Some(*before);
            is_copied &=
                versions.last_chunk::<2>().is_none_or(|last| now.is_some_and(|it| last.contains(&it)));
        }
        Some(Kept { log, is_copied, has_begun, pin })
    }

    fn sum_of_store(&self) -> io::Result<u64> {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        for number in 1..=self.store.metadata()?.len().div_ceil(PAGE_BYTES as u64) as u32 {
            digest
                .update(self.sums_in_store(number).unwrap_or_default().map(u32::to_le_bytes).as_flattened());
        }
        Ok(digest.finalize())
    }

    /// What is beyond the file's end counts as zeros. `None` if the disk cannot read it.
    fn sums_in_store(&self, number: u32) -> Option<SectorSums> {
        let mut page = [0; PAGE_BYTES];
        self.store.read_at(&mut page, u64::from(number.checked_sub(1)?) * PAGE_BYTES as u64).ok()?;
        Some(sums(&page))
    }
}

/// A child that was forked meanwhile would otherwise keep the lock.
impl Drop for Twin<'_> {
    fn drop(&mut self) {
        flock(&self.file, FlockOperation::Unlock).ok();
    }
}

fn sums(page: &[u8]) -> SectorSums {
    std::array::from_fn(|sector| crc32_iscsi(&page[sector * SECTOR_BYTES..][..SECTOR_BYTES]))
}

fn has(log: &File, at: usize, expected: &[u8]) -> bool {
    let mut found = vec![0; expected.len()];
    log.read_exact_at(&mut found, at as u64).is_ok() && found == expected
}
