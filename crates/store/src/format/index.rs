//! An index lists a sealed segment's records, so that opening need not read the segment. Each entry is three varints
//! (the gap since the last record, length, label length) and the label. Two little-endian `u64` follow the last: the
//! length of the segment's file with the flags below, and the CRC-64 of all before it, xor the salt.

use bytes::{Buf, BufMut, Bytes};
use prost::{decode_length_delimiter, encode_length_delimiter};

use super::name::Stem;
use super::record;
use crate::Location;

/// Format 1 lacks it, and has three little-endian `u32` for the varints, of which the first is the offset.
const HAS_VARINTS: u64 = 1 << 63;
/// It has only the last record's entry, with no label. That exposes a segment that is missing or has lost its end.
const IS_STUB: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct Builder {
    data: Vec<u8>,
    end: u64,
}

impl Builder {
    /// The label is the first `label_bytes` of `parts`.
    pub(crate) fn push(&mut self, at: Location, mut label_bytes: usize, parts: &[&[u8]]) {
        let gap = u64::from(at.offset) - std::mem::replace(&mut self.end, at.end());
        for field in [gap as usize, at.bytes as usize, label_bytes] {
            encode_length_delimiter(field, &mut self.data).expect("a vector grows");
        }
        for part in parts {
            let part = &part[..part.len().min(label_bytes)];
            self.data.put_slice(part);
            label_bytes -= part.len();
        }
    }

    pub(crate) fn finish(mut self, stem: Stem, file_bytes: u64) -> Bytes {
        self.data.put_u64_le(file_bytes | HAS_VARINTS);
        self.data.put_u64_le(crc_fast::crc64_nvme(&self.data) ^ stem.salt);
        self.data.into()
    }
}

pub(crate) fn stub(stem: Stem, file_bytes: u64, last: Option<Location>) -> Bytes {
    let mut index = Builder::default();
    last.into_iter().for_each(|at| index.push(at, 0, &[]));
    index.finish(stem, file_bytes | IS_STUB)
}

/// From a segment's `data`. `None` unless that has so many intact `records`.
pub(crate) fn rebuild(data: &[u8], stem: Stem, file_bytes: u64, records: u64) -> Option<Bytes> {
    let (mut index, mut intact) = (Builder::default(), 0);
    let next = |from| record::find(data, stem.salt, from);
    for frame in std::iter::successors(next(0), |last| next(last.body().end)).filter(|it| it.is_record()) {
        let at = Location { segment: stem.id, offset: frame.offset, bytes: frame.header.bytes };
        index.push(at, frame.header.label_bytes as usize, &[&data[frame.body()]]);
        intact += 1;
    }
    (intact == records).then(|| index.finish(stem, file_bytes))
}

/// Yields each record's location and label.
pub(crate) struct Index<'a> {
    pub file_bytes: u64,
    pub is_stub: bool,
    has_varints: bool,
    stem: Stem,
    entries: &'a [u8],
    end: u64,
}

impl<'a> Index<'a> {
    pub(crate) fn read(data: &'a [u8], stem: Stem) -> Option<Self> {
        let (checked, checksum) = data.split_last_chunk()?;
        let (entries, flagged) = checked.split_last_chunk()?;
        let flagged = u64::from_le_bytes(*flagged);
        (crc_fast::crc64_nvme(checked) ^ stem.salt == u64::from_le_bytes(*checksum)).then_some(Self {
            file_bytes: flagged & !(HAS_VARINTS | IS_STUB),
            is_stub: flagged & IS_STUB != 0,
            has_varints: flagged & HAS_VARINTS != 0,
            stem,
            entries,
            end: 0,
        })
    }

    fn field(&mut self) -> Option<u32> {
        match self.has_varints {
            true => decode_length_delimiter(&mut self.entries).ok()?.try_into().ok(),
            false => self.entries.try_get_u32_le().ok(),
        }
    }
}

impl<'a> Iterator for Index<'a> {
    type Item = (Location, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let offset = u64::from(self.field()?) + if self.has_varints { self.end } else { 0 };
        let at = Location { segment: self.stem.id, offset: offset.try_into().ok()?, bytes: self.field()? };
        let label_bytes = self.field()? as usize;
        self.end = at.end();
        Some((at, self.entries.split_off(..label_bytes)?))
    }
}
