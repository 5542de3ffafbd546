use crate::format::record::HEADER_BYTES;

/// The journal's segments are numbered in the order of writing, and so are the files of runs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub(crate) u32);

impl SegmentId {
    pub(crate) const FIRST_OF_RUNS: Self = Self(3_000_000_000);

    /// Either kind must have numbers left for the files to come.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        text.parse().ok().filter(|it| matches!(it, ..2_500_000_000 | 3_000_000_000..3_800_000_000)).map(Self)
    }

    pub fn is_of_run(self) -> bool {
        self >= Self::FIRST_OF_RUNS
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Where a record lies. In the journal, later records compare greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    pub(crate) segment: SegmentId,
    pub(crate) offset: u32,
    pub(crate) bytes: u32,
}

impl Location {
    pub fn bytes(self) -> u32 {
        self.bytes
    }

    pub fn segment(self) -> SegmentId {
        self.segment
    }

    pub(crate) fn place(self) -> (SegmentId, u64) {
        (self.segment, self.offset.into())
    }

    pub(crate) fn framed_bytes(self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.bytes)
    }

    pub(crate) fn end(self) -> u64 {
        u64::from(self.offset) + self.framed_bytes()
    }
}

/// A point in the sequence of appends since the store was opened.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncPoint(pub(crate) u64);
