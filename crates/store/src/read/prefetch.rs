//! Reading a drain's extents into the kernel's cache, each with one read, before its records are asked for.

use std::cmp::Reverse;

use super::{Urgency, Wanted};
use crate::extent::{Extent, Reach, extents};
use crate::{Location, Store};

const REACH: Reach = Reach { gap_bytes: 4 << 10, bytes: 512 << 10 };
const AHEAD_BYTES: u64 = 2 << 20;

/// What a drain is going to read. It is only a hint: records may move or go meanwhile.
#[derive(Default)]
pub struct Prefetch {
    /// The one that is needed first comes last.
    extents: Vec<Extent>,
    read_bytes: u64,
    fetched_bytes: u64,
}

impl Prefetch {
    /// `records` come in about the order in which they will be read.
    pub fn of(records: impl Iterator<Item = Location>) -> Self {
        let mut extents = extents(records, REACH);
        extents.retain(|extent| extent.records > 1);
        extents.sort_unstable_by_key(|extent| Reverse(extent.rank));
        Self { extents, read_bytes: 0, fetched_bytes: 0 }
    }
}

impl Store {
    /// Call it whenever the drain asks for a record.
    pub fn prefetch(&mut self, plan: &mut Prefetch, asked_for: Location) {
        plan.read_bytes += asked_for.framed_bytes();
        let horizon = plan.read_bytes + AHEAD_BYTES;
        while let Some(extent) =
            plan.extents.pop_if(|it| it.rank < plan.read_bytes || it.rank.max(plan.fetched_bytes) < horizon)
        {
            let at = extent.location();
            if let Some(segment) = self.segments.get_mut(&at.segment).filter(|it| it.live_bytes > 0)
                && self.writer.tail.get(Location { bytes: 0, ..at }).is_none()
            {
                segment.pins += 1;
                plan.fetched_bytes += extent.bytes();
                self.reads.wanted[Urgency::Drain as usize].push(Wanted { at, token: None });
            }
        }
    }
}
