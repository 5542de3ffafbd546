use bytes::{Buf, BufMut};

use crate::WireError;

pub(crate) const PLACE_BYTES: usize = 28;
/// Sequence numbers and times take six bytes on the wire.
pub(crate) const UINT48_BYTES: usize = 6;

/// A position on an edge, `(run, seq)`, with the point where its run joins the edge's history.
///
/// The derived order, by `first`, `run` and `seq`, puts every position after its ancestors.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    /// The run's first sequence number. An edge starts at 1.
    pub first: u64,
    /// Random, and never 0.
    pub run: u64,
    pub seq: u64,
    /// The run of position `first - 1`, or 0 at the start of the edge.
    pub parent: u64,
}

impl Place {
    /// The `(run, seq)` that this one follows.
    pub fn predecessor(&self) -> Option<(u64, u64)> {
        let run = if self.seq > self.first { self.run } else { self.parent };
        (self.seq > 1).then(|| (run, self.seq - 1))
    }

    pub(crate) fn write(&self, to: &mut impl BufMut) {
        to.put_u64(self.run);
        to.put_uint(self.seq, UINT48_BYTES);
        to.put_uint(self.first, UINT48_BYTES);
        to.put_u64(self.parent);
    }

    /// The caller has checked the length.
    pub(crate) fn read(from: &mut &[u8]) -> Result<Self, WireError> {
        let place = Self {
            run: from.get_u64(),
            seq: read_uint48(from),
            first: read_uint48(from),
            parent: from.get_u64(),
        };
        let joins = (place.first == 1) == (place.parent == 0) && place.parent != place.run;
        let valid = place.run != 0 && (1..=place.seq).contains(&place.first) && joins;
        if valid { Ok(place) } else { Err(WireError::Malformed("position")) }
    }
}

/// The caller has checked the length.
pub(crate) fn read_array<const N: usize>(from: &mut &[u8]) -> [u8; N] {
    let (array, rest) = from.split_first_chunk().expect("the caller has checked the length");
    *from = rest;
    *array
}

/// The same for a sequence number or a time. `Buf::get_uint` would call `memcpy` for it.
pub(crate) fn read_uint48(from: &mut &[u8]) -> u64 {
    let [a, b, c, d, e, f] = read_array(from);
    u64::from_be_bytes([0, 0, a, b, c, d, e, f])
}
