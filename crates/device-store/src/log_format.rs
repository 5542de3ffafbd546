//! Reads SQLite's log as its recovery would. See <https://sqlite.org/fileformat2.html#wal_file_format>.

use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::Range;
use std::path::Path;

use super::disk::PAGE_BYTES;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;
/// The last bit says whether checksums take words as big-endian.
const MAGIC: u32 = 0x377f_0682;
const SALT_IN_HEADER: Range<usize> = 16..24;
const SALT_IN_FRAME: Range<usize> = 8..16;
const READ_BYTES: usize = 64 << 10;

/// The beginning of a log, up to its end or its first damage.
#[derive(Default)]
pub(super) struct Sound {
    pub(super) bytes: usize,
    /// The page that each frame has, through the last commit.
    pub(super) committed_pages: Vec<u32>,
    /// It covers all those bytes.
    checksum: [u32; 2],
}

impl Sound {
    pub(super) fn of_file(log: &Path) -> Self {
        File::open(log).map_or_else(|_| Self::default(), Self::of_open)
    }

    pub(super) fn of_open(log: File) -> Self {
        Self::of(BufReader::with_capacity(READ_BYTES, log))
    }

    fn of(mut log: impl Read) -> Self {
        let (mut header, mut frame, mut pages) = ([0; HEADER_BYTES], [0; FRAME_BYTES], Vec::new());
        let mut sound = Self::default();
        if log.read_exact(&mut header).is_err() || number(&header, 0) & !1 != MAGIC {
            return sound;
        }
        let word = if number(&header, 0) == MAGIC { u32::from_le_bytes } else { u32::from_be_bytes };
        let extended = |sum, bytes: &[u8]| {
            bytes.as_chunks().0.as_chunks().0.iter().fold(sum, |[a, b]: [u32; 2], [first, second]| {
                let a = a.wrapping_add(word(*first)).wrapping_add(b);
                [a, b.wrapping_add(word(*second)).wrapping_add(a)]
            })
        };
        let checksum = extended([0; 2], &header[..SALT_IN_HEADER.end]);
        if checksum != checksum_ending_at(&header, HEADER_BYTES) {
            return sound;
        }
        (sound.bytes, sound.checksum) = (HEADER_BYTES, checksum);
        while log.read_exact(&mut frame).is_ok() && frame[SALT_IN_FRAME] == header[SALT_IN_HEADER] {
            let checksum = extended(
                extended(sound.checksum, &frame[..SALT_IN_FRAME.start]),
                &frame[FRAME_HEADER_BYTES..],
            );
            if checksum != checksum_ending_at(&frame, FRAME_HEADER_BYTES) {
                break;
            }
            (sound.bytes, sound.checksum) = (sound.bytes + FRAME_BYTES, checksum);
            pages.push(number(&frame, 0));
            if page_count(&frame) > 0 {
                sound.committed_pages.append(&mut pages);
            }
        }
        sound
    }

    /// Whether an undamaged log starts with these bytes.
    pub(super) fn begins(&self, log: &[u8]) -> bool {
        log.get(..self.bytes).is_some_and(|start| Self::of(start).checksum == self.checksum)
    }
}

pub(super) fn bytes_of(frames: usize) -> usize {
    HEADER_BYTES + frames * FRAME_BYTES
}

/// Each frame's page with its number, but for those that the last commit cuts off the file.
pub(super) fn pages(log: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    let frames = log[HEADER_BYTES..].chunks(FRAME_BYTES);
    let last_page = frames.clone().next_back().map_or(0, page_count);
    frames.map(|it| (number(it, 0), &it[FRAME_HEADER_BYTES..])).filter(move |(page, _)| *page <= last_page)
}

/// Where a log of that length has its salt, which a later log does not share.
pub(super) fn salts(bytes: usize) -> impl Iterator<Item = Range<usize>> {
    let frames = (HEADER_BYTES..bytes).step_by(FRAME_BYTES);
    frames.map(|at| at + SALT_IN_FRAME.start..at + SALT_IN_FRAME.end).chain([SALT_IN_HEADER])
}

/// Of the store's file, if the frame ends a commit. Otherwise 0.
fn page_count(frame: &[u8]) -> u32 {
    number(frame, 4)
}

fn checksum_ending_at(bytes: &[u8], end: usize) -> [u32; 2] {
    [number(bytes, end - 8), number(bytes, end - 4)]
}

fn number(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(*bytes[at..].first_chunk().expect("it is within a header"))
}
