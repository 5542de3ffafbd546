//! The extents that drains have asked for. They stay in memory for a moment, so that their records need no further read.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use postern_wire::BootTime;
use slab::Slab;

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
    extent: Location,
    content: Content,
    /// Those that have yet to be asked for.
    records: u64,
}

#[derive(Default)]
pub(super) struct Fetched {
    kept: Slab<Kept>,
    extents: BTreeMap<Location, usize>,
    /// What was last found in `kept`. A drain takes envelopes from one extent, and their bodies from another.
    recent: [usize; 2],
    arrivals: VecDeque<(BootTime, Location)>,
    bytes: usize,
}

impl Fetched {
    /// Returns whether the extent has to be read.
    pub(super) fn expect(&mut self, extent: Location, records: u64) -> bool {
        if let Some(index) = self.around(extent) {
            self.kept[index].records += records;
            return false;
        }
        self.extents.insert(
            extent,
            self.kept.insert(Kept { extent, content: Content::Awaited(Vec::new()), records }),
        );
        true
    }

    fn remove(&mut self, extent: Location) {
        self.extents.remove(&extent).into_iter().for_each(|index| _ = self.kept.remove(index));
    }

    fn around(&mut self, at: Location) -> Option<usize> {
        let holds = |extent: &Location| {
            extent.segment == at.segment && extent.offset <= at.offset && at.end() <= extent.end()
        };
        let is_around = |index: &usize| self.kept.get(*index).is_some_and(|kept| holds(&kept.extent));
        let index = self.recent.into_iter().find(is_around).or_else(|| {
            let earlier = self.extents.range(..=Location { bytes: u32::MAX, ..at }).rev();
            earlier.take(OVERLAPS_MAX).find(|(extent, _)| holds(extent)).map(|(_, index)| *index)
        })?;
        if index != self.recent[0] {
            self.recent = [index, self.recent[0]];
        }
        Some(index)
    }

    /// Shows `take` the extent that holds the record, if any.
    pub(super) fn take<T>(&mut self, at: Location, take: impl FnOnce(&mut Content) -> T) -> Option<T> {
        let kept = self.around(at).map(|index| &mut self.kept[index])?;
        let (extent, taken) = (kept.extent, take(&mut kept.content));
        kept.records = kept.records.saturating_sub(1);
        if kept.records == 0 {
            self.forget(extent);
        }
        Some(taken)
    }

    /// Returns the records that have waited for it. Without `data` the read has failed.
    pub(super) fn arrive(&mut self, now: BootTime, extent: Location, data: Option<Stretch>) -> Waiting {
        let kept = &mut self.kept[self.extents[&extent]];
        let Content::Awaited(waiting) = &mut kept.content else {
            unreachable!("an extent is read once for each time that it is expected")
        };
        let waiting = std::mem::take(waiting);
        if let Some(data) = data.filter(|_| kept.records > 0) {
            self.bytes += data.bytes();
            kept.content = Content::Read(data);
            self.arrivals.push_back((now, extent));
            self.forget_old(now);
        } else {
            self.remove(extent);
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
        if let Some(Kept { content: Content::Read(data), .. }) =
            self.extents.get(&extent).map(|index| &self.kept[*index])
        {
            self.bytes -= data.bytes();
            self.remove(extent);
        }
    }
}
