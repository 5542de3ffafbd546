//! The end of the log, in memory: all that is not durable yet, and a little that is.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use crate::format::record::{self, HEADER_BYTES};
use crate::{Location, SegmentId, SyncPoint};

/// Batches are cut from blocks of this size, so that small ones cost no allocation.
const BLOCK_BYTES: usize = 256 << 10;

/// Frames that one commit writes.
pub(crate) struct Batch {
    pub segment: SegmentId,
    pub offset: u32,
    pub data: Bytes,
    /// What is durable once this batch is.
    pub sync_point: SyncPoint,
    /// Whether it is its segment's last.
    pub seals: bool,
}

pub(crate) struct Tail {
    /// Oldest first. The first `durable` of them are on disk.
    batches: VecDeque<Batch>,
    durable: usize,
    durable_bytes: usize,
    waiting_bytes: usize,
    /// The batch that is still growing, and where it starts.
    open: BytesMut,
    segment: SegmentId,
    offset: u32,
}

impl Tail {
    pub(crate) fn new(segment: SegmentId, offset: u32) -> Self {
        let (batches, open) = Default::default();
        Self { batches, durable: 0, durable_bytes: 0, waiting_bytes: 0, open, segment, offset }
    }

    /// The segment that takes the next record.
    pub(crate) fn segment(&self) -> SegmentId {
        self.segment
    }

    pub(crate) fn unsynced_bytes(&self) -> usize {
        self.waiting_bytes + self.open.len()
    }

    pub(crate) fn push(&mut self, salt: u64, label_bytes: u32, bytes: u32, parts: &[&[u8]]) -> Location {
        let at = Location { segment: self.segment, offset: self.offset + self.open.len() as u32, bytes };
        let needed = at.framed_bytes() as usize;
        if self.open.capacity() - self.open.len() < needed {
            let mut larger = BytesMut::with_capacity(BLOCK_BYTES.max(2 * self.open.len() + needed));
            larger.extend_from_slice(&self.open);
            self.open = larger;
        }
        record::write(&mut self.open, salt, at.offset, self.offset, label_bytes, parts);
        at
    }

    /// Ends the growing batch. Later frames go to `next`.
    pub(crate) fn close(&mut self, sync_point: SyncPoint, next: SegmentId) {
        let data = self.open.split().freeze();
        let (segment, offset, seals) = (self.segment, self.offset, next != self.segment);
        self.offset = if seals { 0 } else { offset + data.len() as u32 };
        self.segment = next;
        self.waiting_bytes += data.len();
        self.batches.push_back(Batch { segment, offset, data, sync_point, seals });
    }

    /// The oldest closed batch that is not durable.
    pub(crate) fn waiting(&self) -> Option<&Batch> {
        self.batches.get(self.durable)
    }

    /// Notes that the waiting batch is durable, and forgets all but `recent_bytes` of such batches.
    pub(crate) fn settle(&mut self, recent_bytes: usize) {
        let bytes = self.batches[self.durable].data.len();
        self.durable += 1;
        self.waiting_bytes -= bytes;
        self.durable_bytes += bytes;
        while self.durable_bytes > recent_bytes
            && let Some(oldest) = self.batches.pop_front()
        {
            self.durable -= 1;
            self.durable_bytes -= oldest.data.len();
        }
    }

    pub(crate) fn get(&self, at: Location) -> Option<&[u8]> {
        let start = Some((at.segment, at.offset)).filter(|_| !at.segment.is_of_run())?;
        let (offset, data) = if start >= (self.segment, self.offset) {
            (self.offset, &self.open[..])
        } else {
            // Most of what is asked for is older than all of this.
            self.batches.front().filter(|oldest| (oldest.segment, oldest.offset) <= start)?;
            let after = self.batches.partition_point(|batch| (batch.segment, batch.offset) <= start);
            let batch = &self.batches[after.checked_sub(1)?];
            (batch.offset, &batch.data[..])
        };
        data.get((at.offset - offset) as usize + HEADER_BYTES..)?.get(..at.bytes as usize)
    }
}

impl Batch {
    pub(crate) fn end(&self) -> u64 {
        u64::from(self.offset) + self.data.len() as u64
    }
}
