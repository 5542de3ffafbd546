use std::ops::Range;

use bytes::Bytes;
use postern_wire::BootTime;

use crate::disk::{JobError, Op};
use crate::format::name::{FileName, Name, Stem};
use crate::format::record::HEADER_BYTES;
use crate::{Config, Location, SyncPoint};

/// Names the records that are erased together. Two that share one by chance are only erased sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject(pub u32);

/// What earlier use has left in a spare, or behind a segment's end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Residue {
    None,
    Harmless,
    Dangerous,
}

impl Residue {
    /// An erasure does not ask whose the residue was.
    pub(crate) fn presume_dangerous(&mut self) {
        if *self == Self::Harmless {
            *self = Self::Dangerous;
        }
    }
}

/// A file that is ready to become a segment.
#[derive(Clone, Copy)]
pub(crate) struct Spare {
    pub number: u64,
    pub residue: Residue,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It can take records, but has no file yet.
    Unbound,
    Binding,
    Open,
    /// It takes no more records, and all that it has are durable.
    Sealed,
    /// It has no live record, and goes once the sync point is durable.
    Dead(SyncPoint),
    Leaving,
}

#[derive(Clone)]
pub(crate) struct UnwrittenIndex {
    pub data: Bytes,
    pub is_abridged: bool,
}

impl UnwrittenIndex {
    pub(crate) fn whole(data: Bytes) -> Option<Self> {
        Some(Self { data, is_abridged: false })
    }

    pub(crate) fn abridged(data: Bytes) -> Option<Self> {
        Some(Self { data, is_abridged: true })
    }
}

/// A read that has failed, and has yet to succeed or to prove damage.
pub(crate) struct Unreadable {
    pub range: Range<u64>,
    pub error: JobError,
    /// `None` while it is being tried.
    pub retry_at: Option<BootTime>,
    /// Since when it has failed as damage would make it.
    pub suspect_since: Option<BootTime>,
    /// A second try has failed too.
    pub has_lasted: bool,
}

pub(crate) struct Segment {
    pub stem: Stem,
    pub file: FileName,
    pub phase: Phase,
    /// Where the last frame ends.
    pub end: u64,
    pub file_bytes: u64,
    pub index_bytes: u64,
    /// The finished index, from the last append until it is on disk.
    pub unwritten_index: Option<UnwrittenIndex>,
    pub index_at: BootTime,
    pub records: u64,
    pub live_bytes: u64,
    pub dead_bytes: u64,
    /// Whose secrets are among the dead.
    pub buried: Vec<Subject>,
    /// In the journal: the offsets of the dead, which a sweep need not show.
    pub freed: Vec<u32>,
    pub holds_purged: bool,
    /// What has taken the place of any of its records is durable at this point.
    pub superseded_at: SyncPoint,
    /// It is to be swept and wiped.
    pub is_condemned: bool,
    pub residue: Residue,
    /// While it is dangerous: when it must have ceased to be.
    pub erase_by: Option<BootTime>,
    /// Jobs under way that need its files.
    pub pins: u32,
    pub damaged: bool,
    pub unreadable: Option<Unreadable>,
    /// Some of its blocks, or its file, have proved to be gone for good.
    pub has_lost_blocks: bool,
    /// It is known to have ended because the next record did not fit.
    pub is_filled: bool,
    pub was_thin: bool,
    pub first_append: BootTime,
    /// When the cleaner first found it worth a patient sweep.
    pub worthwhile_since: Option<BootTime>,
    /// The cleaner leaves it alone until then.
    pub rests_until: BootTime,
    /// Until then more of it is likely to die, so only a full disk has it swept.
    pub young_until: BootTime,
    /// Until then sorting is likely to empty it, which would waste a sweep or an index.
    pub sorting_until: BootTime,
    /// The present pass has read from it.
    pub is_being_sorted: bool,
}

impl Segment {
    pub(crate) fn new(stem: Stem, phase: Phase, file_bytes: u64) -> Self {
        Self {
            stem,
            file: Name::Log(stem).file(),
            phase,
            end: 0,
            file_bytes,
            index_bytes: 0,
            unwritten_index: None,
            index_at: BootTime::default(),
            records: 0,
            live_bytes: 0,
            dead_bytes: 0,
            buried: Vec::new(),
            freed: Vec::new(),
            holds_purged: false,
            superseded_at: SyncPoint::default(),
            is_condemned: false,
            residue: Residue::None,
            erase_by: None,
            pins: 0,
            damaged: false,
            unreadable: None,
            has_lost_blocks: false,
            is_filled: false,
            was_thin: false,
            first_append: BootTime::default(),
            worthwhile_since: None,
            rests_until: BootTime::default(),
            young_until: BootTime::default(),
            sorting_until: BootTime::default(),
            is_being_sorted: false,
        }
    }

    pub(crate) fn add(&mut self, at: Location) {
        // A gap that is more than a stamp was a record, and nobody can tell whose.
        self.is_condemned |= u64::from(at.offset) > self.end + HEADER_BYTES as u64;
        self.records += 1;
        self.live_bytes += at.framed_bytes();
        self.end = self.end.max(at.end());
    }

    pub(crate) fn is_dangerous(&self) -> bool {
        self.is_condemned || self.residue == Residue::Dangerous
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.file_bytes
            + self.unwritten_index.as_ref().map_or(self.index_bytes, |index| index.data.len() as u64)
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        u64::from(self.stem.capacity).saturating_sub(self.end)
    }

    /// Whether its file can become a spare. Any other is removed, and on a full disk others take its space.
    pub(crate) fn is_reusable(&self, config: &Config) -> bool {
        !self.damaged && self.unreadable.is_none() && self.file_bytes == u64::from(config.segment_bytes)
    }

    /// What a sweep would gain. An end that the next record did not fit would only come about again.
    pub(crate) fn wasted_bytes(&self) -> u64 {
        self.dead_bytes + if self.is_filled { 0 } else { self.free_bytes() }
    }

    pub(crate) fn index_file(&self) -> FileName {
        Name::Index(self.stem).file()
    }

    pub(crate) fn read(&self, offset: u64, bytes: u64) -> Op {
        if self.has_lost_blocks {
            return self.salvage(offset, bytes);
        }
        Op::Read { file: self.file.clone(), offset, bytes }
    }

    pub(crate) fn salvage(&self, offset: u64, bytes: u64) -> Op {
        Op::Salvage { file: self.file.clone(), offset, bytes }
    }

    pub(crate) fn read_index(&self) -> Op {
        Op::Read { file: self.index_file(), offset: 0, bytes: self.index_bytes }
    }
}
