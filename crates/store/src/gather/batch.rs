//! Records on their way through memory: read in the order of the log, and given out group by group.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::Location;
use crate::extent::{Extent, Reach, extents};
use crate::format::record;

const REACH: Reach = Reach { gap_bytes: 32 << 10, bytes: 512 << 10 };
/// One search for extents takes no more.
const RECORDS_AT_ONCE: usize = 1 << 16;

pub(super) struct Batch {
    groups: VecDeque<VecDeque<Location>>,
    /// In the order of the log. One that could not be read stays where it is.
    records: Vec<(Location, Option<Bytes>)>,
    unread: VecDeque<Extent>,
}

impl Batch {
    /// What is `in_memory` may not be on the disk yet.
    pub(super) fn new(groups: Vec<Vec<Location>>, in_memory: impl Fn(Location) -> Option<Bytes>) -> Self {
        let mut records: Vec<_> = groups.iter().flatten().map(|at| (*at, in_memory(*at))).collect();
        records.sort_unstable_by_key(|(at, _)| *at);
        let spans = |some: &[(Location, Option<Bytes>)]| {
            extents(some.iter().filter(|(_, record)| record.is_none()).map(|(at, _)| *at), REACH)
        };
        let unread = records.chunks(RECORDS_AT_ONCE).flat_map(spans).collect();
        Self { groups: groups.into_iter().map(VecDeque::from).collect(), records, unread }
    }

    pub(super) fn next_read(&mut self) -> Option<Extent> {
        self.unread.pop_front()
    }

    /// Returns whether all were intact.
    pub(super) fn take_in(&mut self, span: Extent, salt: u64, data: &[u8]) -> bool {
        let first = self.records.partition_point(|(at, _)| at.place() < span.place());
        let inside =
            self.records[first..].iter_mut().take_while(|(at, _)| at.place() < (span.segment, span.end));
        let mut all_intact = true;
        for (at, slot) in inside.filter(|(_, slot)| slot.is_none()) {
            let frame = data.get((u64::from(at.offset) - span.start) as usize..).unwrap_or_default();
            *slot = record::read(frame, salt, at.offset).map(Bytes::copy_from_slice);
            all_intact &= slot.is_some();
        }
        all_intact
    }

    /// Whole groups of at least `bytes` in all, or a part of a large one. `None` once all are out.
    pub(super) fn next_records(&mut self, bytes: u64) -> Option<Vec<(Location, Bytes)>> {
        self.groups.front()?;
        let (mut out, mut total) = (Vec::new(), 0);
        while total < bytes
            && let Some(group) = self.groups.front_mut()
        {
            let limit = total + 2 * bytes;
            while total < limit
                && let Some(at) = group.pop_front()
            {
                let index = self.records.partition_point(|(other, _)| *other < at);
                out.extend(self.records[index].1.take().map(|record| (at, record)));
                total += at.framed_bytes();
            }
            self.groups.pop_front_if(|group| group.is_empty());
        }
        Some(out)
    }
}
