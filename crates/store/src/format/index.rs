//! An index lists a sealed segment's records, so that opening need not read the segment. Each entry is three varints
//! (the gap since the last record, length, label length) and the label. Two little-endian `u64` follow the last: the
//! length of the segment's file with the flag below, and the CRC-64 of all before it, xor the salt.

use bytes::{Buf, BufMut, Bytes};
use prost::{decode_length_delimiter, encode_length_delimiter};

use super::name::Stem;
use crate::Location;

/// Format 1 lacks it, and has three little-endian `u32` for the varints, of which the first is the offset.
const HAS_VARINTS: u64 = 1 << 63;

/// Makes one file's index short. A [`crate::Digest`] is shown the file's abridged labels in order and without holes, or
/// else its whole ones.
pub trait Abridger: Default {
    /// Appends what the index has in place of the file's next label.
    fn abridge(&mut self, label: &[u8], out: &mut Vec<u8>);
}

/// Leaves labels whole.
impl Abridger for () {
    fn abridge(&mut self, label: &[u8], out: &mut Vec<u8>) {
        out.put_slice(label);
    }
}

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

/// [`abridge`] with the owner's abridger.
pub(crate) type Abridge = fn(&[u8], Stem) -> Bytes;

/// `whole` is from a [`Builder`].
pub(crate) fn abridge<A: Abridger>(whole: &[u8], stem: Stem) -> Bytes {
    let whole = Index::read(whole, stem).expect("it has never left memory");
    let (mut abridger, mut index, mut short) = (A::default(), Builder::default(), Vec::new());
    let file_bytes = whole.file_bytes;
    for (at, label) in whole {
        short.clear();
        abridger.abridge(label, &mut short);
        index.push(at, short.len(), &[&short]);
    }
    index.finish(stem, file_bytes)
}

/// Yields each record's location and label.
pub(crate) struct Index<'a> {
    pub file_bytes: u64,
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
            file_bytes: u32::try_from(flagged & !HAS_VARINTS).ok()?.into(),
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
