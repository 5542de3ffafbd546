//! Reading a drain's extents, each with one read, before its records are asked for.

use std::cmp::Reverse;

use crate::Location;
use crate::extent::{Extent, Reach, extents};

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

    /// Offers `fetch` each extent that has come due. It says whether it reads it.
    pub(super) fn advance(&mut self, asked_for: Location, mut fetch: impl FnMut(&Extent) -> bool) {
        self.read_bytes += asked_for.framed_bytes();
        let horizon = self.read_bytes + AHEAD_BYTES;
        while let Some(extent) =
            self.extents.pop_if(|it| it.rank < self.read_bytes || it.rank.max(self.fetched_bytes) < horizon)
        {
            if fetch(&extent) {
                self.fetched_bytes += extent.bytes();
            }
        }
    }
}
