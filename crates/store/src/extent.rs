//! Stretches of a segment that one read brings.

use crate::format::record::HEADER_BYTES;
use crate::{Location, SegmentId};

/// Bounds the time that one call takes. What comes after so many scattered records is left out.
const PIECES_MAX: usize = 1 << 16;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Extent {
    pub segment: SegmentId,
    pub start: u64,
    pub end: u64,
    pub records: u64,
    /// The bytes that came before its first record, in the order in which they were given.
    pub rank: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub gap_bytes: u64,
    pub bytes: u64,
}

impl Extent {
    pub(crate) fn bytes(&self) -> u64 {
        self.end - self.start
    }

    /// As if it were one record.
    pub(crate) fn location(&self) -> Location {
        Location {
            segment: self.segment,
            offset: self.start as u32,
            bytes: self.bytes() as u32 - HEADER_BYTES as u32,
        }
    }

    pub(crate) fn place(&self) -> (SegmentId, u64) {
        (self.segment, self.start)
    }

    fn absorb(&mut self, next: &Self, reach: Reach) -> bool {
        let fits = next.segment == self.segment
            && (self.start..=self.end + reach.gap_bytes).contains(&next.start)
            && next.end <= self.start + reach.bytes;
        if fits {
            self.end = self.end.max(next.end);
            self.records += next.records;
            self.rank = self.rank.min(next.rank);
        }
        fits
    }
}

/// In the order of the log.
pub(crate) fn extents(records: impl Iterator<Item = Location>, reach: Reach) -> Vec<Extent> {
    let (mut pieces, mut rank) = (Vec::<Extent>::new(), 0);
    for at in records {
        let piece = Extent { segment: at.segment, start: at.offset.into(), end: at.end(), records: 1, rank };
        rank += at.framed_bytes();
        if !pieces.last_mut().is_some_and(|last| last.absorb(&piece, reach)) {
            if pieces.len() == PIECES_MAX {
                break;
            }
            pieces.push(piece);
        }
    }
    pieces.sort_unstable_by_key(Extent::place);
    pieces.dedup_by(|next, kept| kept.absorb(next, reach));
    pieces
}
