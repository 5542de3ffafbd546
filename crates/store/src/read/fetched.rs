//! The extents that drains have asked for. They stay in memory for a moment, so that their records need no further read.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use postern_wire::BootTime;

use super::stretch::Stretch;
use crate::Location;

/// Beyond either of these, a slow reader finds its records in the kernel's cache instead.
const BYTES_MAX: usize = 32 << 20;
const KEPT_FOR: Duration = Duration::from_secs(1);
/// The extents of a mission's shared bodies overlap.
const OVERLAPS_MAX: usize = 4;

/// Records with their tokens, and whether each may share its memory.
pub(super) type Waiting = Vec<(Location, u64, bool)>;

pub(super) enum Content {
    Awaited(Waiting),
    Read(Stretch),
}

struct Kept {
    content: Content,
    /// Those that have yet to be asked for.
    records: u64,
}

#[derive(Default)]
pub(super) struct Fetched {
    extents: BTreeMap<Location, Kept>,
    arrivals: VecDeque<(BootTime, Location)>,
    bytes: usize,
}

impl Fetched {
    /// Returns whether the extent has to be read.
    pub(super) fn expect(&mut self, extent: Location, records: u64) -> bool {
        if let Some((_, kept)) = self.around(extent) {
            kept.records += records;
            return false;
        }
        self.extents.insert(extent, Kept { content: Content::Awaited(Vec::new()), records });
        true
    }

    fn around(&mut self, at: Location) -> Option<(Location, &mut Kept)> {
        let earlier = self.extents.range_mut(..=Location { bytes: u32::MAX, ..at }).rev();
        let mut near = earlier.take(OVERLAPS_MAX).map(|(extent, kept)| (*extent, kept));
        near.find(|(extent, _)| extent.segment == at.segment && at.end() <= extent.end())
    }

    /// Shows `take` the extent that holds the record, if any.
    pub(super) fn take<T>(&mut self, at: Location, take: impl FnOnce(&mut Content) -> T) -> Option<T> {
        let (extent, kept) = self.around(at)?;
        let taken = take(&mut kept.content);
        kept.records = kept.records.saturating_sub(1);
        if kept.records == 0 {
            self.forget(extent);
        }
        Some(taken)
    }

    /// Returns the records that have waited for it. Without `data` the read has failed.
    pub(super) fn arrive(&mut self, now: BootTime, extent: Location, data: Option<Stretch>) -> Waiting {
        let Some(Kept { content: Content::Awaited(waiting), records }) = self.extents.remove(&extent) else {
            unreachable!("an extent is read once for each time that it is expected")
        };
        if let Some(data) = data.filter(|_| records > 0) {
            self.bytes += data.bytes();
            self.extents.insert(extent, Kept { content: Content::Read(data), records });
            self.arrivals.push_back((now, extent));
            self.forget_old(now);
        }
        waiting
    }

    pub(super) fn forget_old(&mut self, now: BootTime) {
        while let Some((_, extent)) =
            self.arrivals.pop_front_if(|(at, _)| self.bytes > BYTES_MAX || now - *at >= KEPT_FOR)
        {
            self.forget(extent);
        }
    }

    fn forget(&mut self, extent: Location) {
        if let Some(Kept { content: Content::Read(data), .. }) = self.extents.get(&extent) {
            self.bytes -= data.bytes();
            self.extents.remove(&extent);
        }
    }
}
