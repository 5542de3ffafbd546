//! What one read has brought. For a drain, the disk's thread checks the records while they are in its cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;

use crate::Location;
use crate::disk::{Op, Work};
use crate::format::record::{self, HEADER_BYTES};

/// A record's start, which its reader is about to look at.
const WARMED_BYTES: usize = 192;

/// Where the disk's thread leaves its finding.
#[derive(Debug, Clone, Default)]
pub(crate) struct Soundness(Arc<AtomicUsize>);

impl Soundness {
    /// To follow a read from `offset`.
    pub(super) fn check(&self, salt: u64, offset: u32) -> Op {
        let finding = self.0.clone();
        Work::yielding(move |data| {
            finding.store(record::sound_bytes(data, salt, offset), Ordering::Release);
            data.clone()
        })
    }
}

pub(super) struct Stretch {
    data: Bytes,
    /// In its segment.
    offset: u32,
    salt: u64,
    /// So much of the data is known to be intact.
    sound_bytes: usize,
}

impl Stretch {
    pub(super) fn new(data: Bytes, offset: u32, salt: u64, soundness: Option<Soundness>) -> Self {
        Self { data, offset, salt, sound_bytes: soundness.map_or(0, |it| it.0.load(Ordering::Acquire)) }
    }

    pub(super) fn bytes(&self) -> usize {
        self.data.len()
    }

    /// `None` if the read has ended before it.
    pub(super) fn part(&self, at: Location) -> Option<Self> {
        let start = (at.offset - self.offset) as usize;
        let data = self.data.slice_ref(self.data.get(start..start + at.framed_bytes() as usize)?);
        Some(Self { data, offset: at.offset, sound_bytes: self.sound_bytes.saturating_sub(start), ..*self })
    }

    /// `None` if it is damaged. One that `may_share` keeps all of the read in memory.
    pub(super) fn record(&self, at: Location, may_share: bool) -> Option<Bytes> {
        let start = (at.offset - self.offset) as usize;
        let end = start + at.framed_bytes() as usize;
        let record = match self.data.get(start..)? {
            _ if end <= self.sound_bytes.min(self.data.len()) => &self.data[start + HEADER_BYTES..end],
            rest => record::read(rest, self.salt, at.offset)?,
        };
        self.data.get(end..end + WARMED_BYTES).into_iter().for_each(postern_sys::prefetch);
        let is_alone = end - start == self.data.len();
        Some(if may_share || is_alone { self.data.slice_ref(record) } else { Bytes::copy_from_slice(record) })
    }
}
