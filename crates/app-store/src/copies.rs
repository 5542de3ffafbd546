//! Keeps the two files alike. At every moment one of them holds the whole log, and shows where that ends.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;

use postern_device_core::{Error, Result};

use crate::Files;
use crate::format::{HEADER_BYTES, Header};

const BOTH: [usize; 2] = [0, 1];
const HEADER: Range<u64> = 0..HEADER_BYTES;
const COPY_STEP_BYTES: u64 = 1 << 20;
/// What a disk loses at once.
const BLOCK_BYTES: u64 = 4 << 10;
/// A file starts with this from the first write of an erasing. Zeros there would pass for damage.
const BEING_ERASED: &[u8] = b"being erased";
/// It follows the log in the first file while both are longer than that. No frame has such a length.
const TRYING_ROOM: &[u8] = b"\xff\xff\xff\xfftrying for room";

pub(crate) struct Copies {
    files: Files,
    /// What each file has yet to get from the other.
    lacks: [Vec<Range<u64>>; 2],
    /// The numbers of those whose read has failed, until they are written anew.
    bad_blocks: [BTreeSet<u64>; 2],
}

impl Copies {
    pub(crate) fn new(files: Files) -> Self {
        Self { files, lacks: Default::default(), bad_blocks: Default::default() }
    }

    /// `None` if no store was ever finished here. It finishes an erasing that was cut short.
    pub(crate) fn newest_header(&mut self) -> Result<Option<Header>> {
        let (mut headers, mut is_empty) = (Vec::new(), true);
        for file in BOTH {
            is_empty &= self.files[file].size()? <= HEADER_BYTES;
            match self.read(file, HEADER)? {
                Some(bytes) if bytes.starts_with(BEING_ERASED) => return self.erase().map(|()| None),
                Some(bytes) => headers.extend(Header::decode(&bytes)?),
                None => {}
            }
        }
        match headers.into_iter().max_by_key(|header| header.generation) {
            None if !is_empty => Err(self.unsound("neither file has a header")),
            newest => Ok(newest),
        }
    }

    /// The error for what neither file has whole. A failed read may pass, so it proves no damage.
    pub(crate) fn unsound(&self, what: &str) -> Error {
        if self.has_bad_block() {
            Error::Io(format!("a read has failed: {what}"))
        } else {
            Error::damaged(what)
        }
    }

    /// Such a file must be written anew, since a disk refuses a write to a part of the block.
    pub(crate) fn has_bad_block(&self) -> bool {
        self.bad_blocks.iter().any(|blocks| !blocks.is_empty())
    }

    pub(crate) fn has_bad_block_in(&self, range: &Range<u64>) -> bool {
        self.bad_blocks.iter().any(|blocks| blocks.range(blocks_of(range)).next().is_some())
    }

    /// `None` if the file ends before the range does. A block that fails in this file alone reads as zeros, and so as damage.
    pub(crate) fn read(&mut self, file: usize, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        if let Ok(bytes) = self.read_exactly(file, range.clone()) {
            return Ok(bytes);
        }
        let mut bytes = Vec::new();
        for block in blocks_of(&range) {
            let part = part_in(block, &range);
            match self.read_exactly(file, part.clone()) {
                Ok(Some(read)) => bytes.extend(read),
                Ok(None) => return Ok(None),
                Err(_) => {
                    self.read_exactly(1 - file, part.clone())?;
                    self.bad_blocks[file].insert(block);
                    bytes.resize((part.end - range.start) as usize, 0);
                }
            }
        }
        Ok(Some(bytes))
    }

    fn read_exactly(&mut self, file: usize, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        // A damaged length must not decide how much memory is taken.
        if range.end - range.start > COPY_STEP_BYTES && range.end > self.files[file].size()? {
            return Ok(None);
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match self.files[file].read_at(range.start, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            read => Ok(read.map(|()| Some(bytes))?),
        }
    }

    /// What `open` makes of the bytes at `at`, from whichever file has them whole, and their count.
    /// If the other file has different ones, the next [`mend`](Self::mend) puts that right.
    pub(crate) fn choose<T>(
        &mut self,
        at: u64,
        candidates: [Option<&[u8]>; 2],
        open: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<(T, u64)> {
        let (file, bytes, opened) = BOTH
            .into_iter()
            .find_map(|file| candidates[file].and_then(|bytes| Some((file, bytes, open(bytes)?))))?;
        if candidates[0] != candidates[1] {
            self.note_lack(1 - file, at..at + bytes.len() as u64);
        }
        Some((opened, bytes.len() as u64))
    }

    pub(crate) fn read_sound<T>(
        &mut self,
        range: Range<u64>,
        open: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Option<T>> {
        let (first, second) = (self.read(0, range.clone())?, self.read(1, range.clone())?);
        let chosen = self.choose(range.start, [first.as_deref(), second.as_deref()], &open);
        Ok(chosen.map(|(opened, _)| opened).or_else(|| self.patch(range, [first?, second?], open)))
    }

    /// For what neither file has whole: one file's bytes, with the other's in place of its bad blocks.
    fn patch<T>(
        &mut self,
        range: Range<u64>,
        read: [Vec<u8>; 2],
        open: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let within = |block| {
            let part = part_in(block, &range);
            (part.start - range.start) as usize..(part.end - range.start) as usize
        };
        let (whole, opened) = BOTH.into_iter().find_map(|file| {
            let mut bytes = read[file].clone();
            for &block in self.bad_blocks[file].range(blocks_of(&range)) {
                bytes[within(block)].copy_from_slice(&read[1 - file][within(block)]);
            }
            open(&bytes).map(|opened| (bytes, opened))
        })?;
        for file in BOTH {
            for block in blocks_of(&range) {
                if self.bad_blocks[file].contains(&block) || read[file][within(block)] != whole[within(block)]
                {
                    self.note_lack(file, part_in(block, &range));
                }
            }
        }
        Some(opened)
    }

    fn note_lack(&mut self, file: usize, range: Range<u64>) {
        match self.lacks[file].last_mut() {
            Some(last) if *last == range => {}
            Some(last) if last.end == range.start && *last != HEADER => last.end = range.end,
            _ => self.lacks[file].push(range),
        }
    }

    pub(crate) fn sizes(&mut self) -> Result<[u64; 2]> {
        Ok([self.files[0].size()?, self.files[1].size()?])
    }

    /// Makes both files hold the log, which ends at `end`, and nothing else. A header must be noted last, since
    /// it says that its file is whole.
    pub(crate) fn mend(&mut self, end: u64) -> Result<()> {
        // The second first: of a write that failed there, only the first has all.
        for file in [1, 0] {
            if self.files[file].size()? > end {
                self.cut(file, end)?;
            }
        }
        for file in BOTH {
            while let Some(range) = self.lacks[file].first().cloned() {
                while let Some(&block) = self.bad_blocks[file].range(blocks_of(&range)).next() {
                    self.renew_block(file, block, end)?;
                }
                self.copy(range.clone(), file, range.start)?;
                self.sync(file)?;
                self.lacks[file].remove(0);
            }
        }
        Ok(())
    }

    /// In one write, since a disk refuses one to a part of a bad block.
    fn renew_block(&mut self, file: usize, block: u64, end: u64) -> Result<()> {
        let start = block * BLOCK_BYTES;
        let mut bytes = self.read_whole(1 - file, start..end.min(start + BLOCK_BYTES))?;
        bytes.resize(BLOCK_BYTES as usize, 0);
        self.write(file, start, &bytes)?;
        self.bad_blocks[file].remove(&block);
        if start + BLOCK_BYTES > end { self.cut(file, end) } else { Ok(()) }
    }

    fn read_whole(&mut self, file: usize, range: Range<u64>) -> Result<Vec<u8>> {
        self.read_exactly(file, range)?.ok_or_else(|| Error::damaged("a file has lost its end"))
    }

    /// If it fails, the caller must [`mend`](Self::mend).
    pub(crate) fn append(&mut self, at: u64, frame: &[u8], values: &[&[u8]]) -> Result<()> {
        for file in BOTH {
            let mut value_at = at + frame.len() as u64;
            for value in values {
                self.write(file, value_at, value)?;
                value_at += value.len() as u64;
            }
            // So a frame that opens vouches for the values behind it.
            if !values.is_empty() {
                self.sync(file)?;
            }
            self.write(file, at, frame)?;
            self.sync(file)?;
        }
        Ok(())
    }

    /// Empties a file that has nothing which the other lacks, for a new log.
    pub(crate) fn vacate(&mut self, end: u64) -> Result<usize> {
        let sizes = self.sizes()?;
        let whole = BOTH.into_iter().filter(|file| self.lacks[*file].is_empty() && sizes[*file] == end);
        let kept = whole.min_by_key(|file| self.bad_blocks[*file].len());
        let vacated = 1 - kept.map_or_else(|| self.mend(end).map(|()| 0), Ok)?;
        self.replace(vacated, end)?;
        Ok(vacated)
    }

    /// Empties the file, and has [`mend`](Self::mend) fill it from the other.
    pub(crate) fn replace(&mut self, file: usize, end: u64) -> Result<()> {
        self.lacks[file] = vec![HEADER_BYTES..end, HEADER];
        self.lacks[1 - file].clear();
        self.cut(file, 0).map(|()| self.bad_blocks[file].clear())
    }

    /// From the other file.
    pub(crate) fn copy(&mut self, range: Range<u64>, file: usize, to: u64) -> Result<()> {
        for start in range.clone().step_by(COPY_STEP_BYTES as usize) {
            let bytes = self.read_whole(1 - file, start..range.end.min(start + COPY_STEP_BYTES))?;
            self.write(file, to + start - range.start, &bytes)?;
        }
        Ok(())
    }

    /// By how much both files can grow, up to `most`. It has to be written: a browser does not tell its free space
    /// truly, and a file that is merely made longer takes no block of the disk.
    pub(crate) fn try_room(&mut self, end: u64, most: u64) -> u64 {
        let mut tried = 0;
        let mut fill = || -> Result<()> {
            self.mend(end)?;
            self.write(0, end, TRYING_ROOM)?;
            self.sync(0)?;
            let (start, zeros) =
                (end + TRYING_ROOM.len() as u64, vec![0; most.min(COPY_STEP_BYTES) as usize]);
            while tried < most {
                // Little at first, since a browser may keep for one file what that has once been granted.
                let step = (tried / 32).clamp(HEADER_BYTES, COPY_STEP_BYTES).min(most - tried);
                BOTH.into_iter()
                    .try_for_each(|file| self.write(file, start + tried, &zeros[..step as usize]))?;
                tried += step;
            }
            Ok(())
        };
        fill().ok();
        self.mend(end).map_or(0, |()| tried)
    }

    /// Whether a log whose last sound frame ends here is whole.
    pub(crate) fn ends_at(&mut self, end: u64) -> Result<bool> {
        Ok(self.sizes()?.contains(&end)
            || self.read(0, end..end + TRYING_ROOM.len() as u64)?.is_some_and(|it| it == TRYING_ROOM))
    }

    pub(crate) fn erase(&mut self) -> Result<()> {
        let mut mark = BEING_ERASED.to_vec();
        mark.resize(HEADER_BYTES as usize, 0);
        for file in BOTH {
            // It may fail on a full disk, which must not keep the files from being emptied.
            self.write(file, 0, &mark).and_then(|()| self.sync(file)).ok();
        }
        [1, 0].map(|file| self.cut(file, 0)).into_iter().collect()
    }

    pub(crate) fn write(&mut self, file: usize, at: u64, bytes: &[u8]) -> Result<()> {
        self.files[file].write_at(at, bytes).map_err(failure)
    }

    pub(crate) fn sync(&mut self, file: usize) -> Result<()> {
        self.files[file].sync().map_err(failure)
    }

    fn cut(&mut self, file: usize, size: u64) -> Result<()> {
        self.files[file].resize(size).map_err(failure)?;
        self.sync(file)
    }
}

/// Reads one file from its start to its end in few calls, since a browser makes each one slow.
#[derive(Default)]
pub(crate) struct ReadAhead {
    start: u64,
    bytes: Vec<u8>,
}

impl ReadAhead {
    const STEP_BYTES: u64 = 64 << 10;

    pub(crate) fn read(
        &mut self,
        copies: &mut Copies,
        (file, size): (usize, u64),
        range: Range<u64>,
    ) -> Result<Option<&[u8]>> {
        if range.end > size {
            return Ok(None);
        } else if range.end > self.start + self.bytes.len() as u64 {
            let end = size.min(range.end + Self::STEP_BYTES);
            (self.start, self.bytes) =
                (range.start, copies.read(file, range.start..end)?.unwrap_or_default());
        }
        Ok(self.bytes.get((range.start - self.start) as usize..(range.end - self.start) as usize))
    }
}

fn blocks_of(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

fn part_in(block: u64, range: &Range<u64>) -> Range<u64> {
    range.start.max(block * BLOCK_BYTES)..range.end.min((block + 1) * BLOCK_BYTES)
}

fn failure(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::DiskFull,
        _ => error.into(),
    }
}
