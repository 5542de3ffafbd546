//! Parcels whose turn had come, but that nothing shows to be their sender's.
//!
//! Alone, such a parcel is no bundle, and is dropped: a relay could make up any number. But a faulty sender makes
//! them too, such as by sealing an envelope of version 2 to the wrong key, and its next good order then waits
//! behind that position. So they are kept in mind, and an authentic parcel that follows them turns them into
//! notices. A seized relay gains little by that, since it can already shrink any envelope that it has.

use std::collections::BTreeMap;

use postern_wire::{GrantId, Header};

const HEADERS_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct Unproven {
    /// Consecutive positions, by the edge, run and sequence number of their last.
    lines: BTreeMap<(GrantId, u64, u64), Vec<Header>>,
    headers: usize,
    has_overflowed: bool,
}

impl Unproven {
    /// Whether some were not kept, so that an edge may be stuck behind them.
    pub(super) fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Takes out the line that ends in the header's predecessor, if there is one.
    pub(super) fn take_before(&mut self, header: &Header) -> Option<Vec<Header>> {
        let (run, seq) = header.place.predecessor()?;
        self.lines.remove(&(header.grant, run, seq)).inspect(|line| self.headers -= line.len())
    }

    pub(super) fn keep(&mut self, mut line: Vec<Header>, header: Header) {
        line.push(header);
        if self.headers + line.len() > HEADERS_MAX {
            self.has_overflowed = true;
            return;
        }
        self.headers += line.len();
        let replaced = self.lines.insert((header.grant, header.place.run, header.place.seq), line);
        self.headers -= replaced.map_or(0, |line| line.len());
    }
}
