//! Records on their way through memory. All that takes time here is an [`Op`], for a disk thread.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};

use super::{Copied, STEP_BYTES};
use crate::disk::{Op, Work};
use crate::extent::{Extent, Reach, extents};
use crate::format::index;
use crate::format::name::Stem;
use crate::format::record::{self, HEADER_BYTES};
use crate::{Location, SegmentId};

const REACH: Reach = Reach { gap_bytes: 32 << 10, bytes: 2 * STEP_BYTES as u64 };
/// Each job waits for a turn of the owner, which takes a busy one longer than a cached read.
const READS_A_JOB: usize = 5;
/// One search for extents takes no more.
const RECORDS_AT_ONCE: usize = 1 << 16;
/// Zeros follow the last record of a file for at most one of its bytes in this many.
const PADDING_ONE_IN: usize = 32;

pub(super) struct RunFile {
    pub stem: Stem,
    pub data: Bytes,
    pub index: Bytes,
    pub copies: Vec<Copied>,
}

/// The store looks at it only between jobs, so nobody waits for the lock.
#[derive(Default)]
pub(super) struct Batch(Arc<Mutex<State>>);

struct Slot {
    from: Location,
    /// In the batch's data.
    start: usize,
    /// `None` unless it has been read and is intact. Any other record stays where it is.
    label_bytes: Option<u32>,
}

#[derive(Default)]
struct State {
    /// In the order of the run, and their indexes in the order of the disk.
    slots: Vec<Slot>,
    on_disk: Vec<(Location, u32)>,
    data: Vec<u8>,
    unread: VecDeque<Extent>,
    laid_out: usize,
    damaged: BTreeSet<SegmentId>,
    file: Option<RunFile>,
}

impl Batch {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn op(&self, work: impl FnOnce(&mut State, &[u8]) + Send + 'static) -> Op {
        let batch = Self(self.0.clone());
        Work::op(move |read| work(&mut batch.state(), read))
    }

    /// Plans the reads of these records, into the last batch's memory.
    pub(super) fn begin(&self, records: Vec<Location>) -> Op {
        self.op(move |state, _| {
            *state = State { data: std::mem::take(&mut state.data), ..State::default() };
            state.plan(&records);
        })
    }

    pub(super) fn free(&self) -> Op {
        self.op(|state, _| *state = State::default())
    }

    /// For one job, and in one segment.
    pub(super) fn next_reads(&self) -> Option<(SegmentId, Vec<Extent>)> {
        let unread = &mut self.state().unread;
        let segment = unread.front()?.segment;
        let spans = std::iter::from_fn(|| unread.pop_front_if(|span| span.segment == segment));
        Some((segment, spans.take(READS_A_JOB).collect()))
    }

    /// It must follow the span's read.
    pub(super) fn take_in(&self, span: Extent, salt: u64) -> Op {
        self.op(move |state, read| state.take_in(span, salt, read))
    }

    pub(super) fn lay_out(&self, id: SegmentId, salt: u64, capacity: u32) -> Op {
        self.op(move |state, _| state.file = state.lay_out(Stem { id, salt, capacity }))
    }

    /// The segments that were found damaged, and the next file unless all are out.
    pub(super) fn take_results(&self) -> (BTreeSet<SegmentId>, Option<RunFile>) {
        let mut state = self.state();
        (std::mem::take(&mut state.damaged), state.file.take())
    }
}

impl State {
    fn plan(&mut self, records: &[Location]) {
        let mut end = 0;
        self.slots.extend(records.iter().map(|&from| {
            end += from.bytes as usize;
            Slot { from, start: end - from.bytes as usize, label_bytes: None }
        }));
        if self.data.len() < end {
            // Batches differ by up to a file, and what is never touched takes no memory.
            self.data = vec![0; end + end / 4];
        }
        self.on_disk = records.iter().copied().zip(0..).collect();
        self.on_disk.sort_unstable_by_key(|(at, _)| at.place());
        let spans = |some: &[(Location, u32)]| extents(some.iter().map(|(at, _)| *at), REACH);
        self.unread = self.on_disk.chunks(RECORDS_AT_ONCE).flat_map(spans).collect();
    }

    fn take_in(&mut self, span: Extent, salt: u64, data: &[u8]) {
        let first = self.on_disk.partition_point(|(at, _)| at.place() < span.place());
        let inside = self.on_disk[first..].iter().take_while(|(at, _)| at.place() < (span.segment, span.end));
        for &(at, index) in inside {
            let slot = &mut self.slots[index as usize];
            let frame = data.get((u64::from(at.offset) - span.start) as usize..).unwrap_or_default();
            match record::read_labelled(frame, salt, at.offset) {
                Some((label_bytes, record)) if record.len() == at.bytes as usize => {
                    self.data[slot.start..][..record.len()].copy_from_slice(record);
                    slot.label_bytes = Some(label_bytes);
                }
                _ => _ = self.damaged.insert(at.segment),
            }
        }
    }

    /// A file that is nearly full is padded to the size of a spare. Any other is as long as its records.
    fn lay_out(&mut self, mut stem: Stem) -> Option<RunFile> {
        let capacity = stem.capacity as usize;
        let (mut data, mut index) = (BytesMut::with_capacity(capacity), index::Builder::default());
        let mut placed = Vec::new();
        while let Some(&Slot { from, start, label_bytes }) = self.slots.get(self.laid_out)
            && (data.is_empty() || data.len() + from.framed_bytes() as usize <= capacity)
        {
            self.laid_out += 1;
            let Some(label_bytes) = label_bytes else { continue };
            let record = &self.data[start..][..from.bytes as usize];
            let to = Location { segment: stem.id, offset: data.len() as u32, ..from };
            record::write(&mut data, stem.salt, to.offset, to.offset, label_bytes, &[record]);
            index.push(to, label_bytes as usize, &[record]);
            placed.push((from, to, label_bytes as usize));
        }
        placed.first()?;
        stem.capacity = data.len() as u32;
        if data.len() >= capacity - capacity / PADDING_ONE_IN {
            data.resize(data.len().max(capacity), 0);
        }
        let data = data.freeze();
        let copied = |(from, to, label_bytes): (Location, Location, usize)| {
            let start = to.offset as usize + HEADER_BYTES;
            Copied { from, to, label: data.slice(start..start + label_bytes) }
        };
        let copies = placed.into_iter().map(copied).collect();
        Some(RunFile { stem, index: index.finish(stem, data.len() as u64), copies, data })
    }
}
