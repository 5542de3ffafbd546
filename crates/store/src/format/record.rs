//! A record is a header and then its bytes. The header is four little-endian `u32` (length, label
//! length, settled offset, CRC-32C of the bytes) and a CRC-64 of the segment's salt, the record's
//! offset and those four.

use std::ops::Range;

use bytes::{Buf, BufMut, BytesMut};

const FIELDS_BYTES: usize = 16;
pub(crate) const HEADER_BYTES: usize = FIELDS_BYTES + 8;
/// In place of a label length: the frame is no record, and only vouches for what precedes it.
pub(crate) const STAMP: u32 = u32::MAX;

pub(crate) struct Header {
    pub bytes: u32,
    pub label_bytes: u32,
    /// The segment was durable up to here before this record was written. That tells damage from a
    /// write that a power loss tore.
    pub settled: u32,
    checksum: u32,
}

fn tag(salt: u64, offset: u32, fields: &[u8]) -> u64 {
    let mut input = [0; 16 + FIELDS_BYTES];
    let mut rest = &mut input[..];
    rest.put_u64_le(salt);
    rest.put_u64_le(offset.into());
    rest.put_slice(fields);
    crc_fast::crc64_nvme(&input)
}

pub(crate) fn write(out: &mut BytesMut, salt: u64, offset: u32, settled: u32, label: u32, parts: &[&[u8]]) {
    let start = out.len();
    out.put_bytes(0, HEADER_BYTES);
    for part in parts {
        out.put_slice(part);
    }
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    let (fields, mut tag_bytes) = header.split_at_mut(FIELDS_BYTES);
    let mut rest = &mut *fields;
    for field in [body.len() as u32, label, settled, crc_fast::crc32_iscsi(body)] {
        rest.put_u32_le(field);
    }
    tag_bytes.put_u64_le(tag(salt, offset, fields));
}

impl Header {
    /// The header at the start of `data`, which was read from `offset`.
    fn read(data: &[u8], salt: u64, offset: u32) -> Option<Self> {
        let mut rest = data.get(..HEADER_BYTES)?;
        let header = Self {
            bytes: rest.get_u32_le(),
            label_bytes: rest.get_u32_le(),
            settled: rest.get_u32_le(),
            checksum: rest.get_u32_le(),
        };
        let stored = rest.get_u64_le();
        // A search tries every offset, so zeros and noise must fail before the costlier CRC.
        let plausible = stored != 0
            && header.settled <= offset
            && (header.label_bytes <= header.bytes || header.label_bytes == STAMP);
        (plausible && stored == tag(salt, offset, &data[..FIELDS_BYTES])).then_some(header)
    }

    fn body<'a>(&self, data: &'a [u8]) -> Option<&'a [u8]> {
        let body = data[HEADER_BYTES..].get(..self.bytes as usize)?;
        (crc_fast::crc32_iscsi(body) == self.checksum).then_some(body)
    }
}

/// The record at the start of `data`, if it is intact.
pub(crate) fn read(data: &[u8], salt: u64, offset: u32) -> Option<&[u8]> {
    read_labelled(data, salt, offset).map(|(_, record)| record)
}

/// Like [`read`], with the length of its label.
pub(crate) fn read_labelled(data: &[u8], salt: u64, offset: u32) -> Option<(u32, &[u8])> {
    let header = Header::read(data, salt, offset)?;
    Some((header.label_bytes, header.body(data)?))
}

/// How much of `data` is one unbroken line of intact frames.
pub(crate) fn sound_bytes(data: &[u8], salt: u64, offset: u32) -> usize {
    let mut end = 0;
    while let Some(record) = read(&data[end..], salt, offset + end as u32) {
        end += HEADER_BYTES + record.len();
    }
    end
}

pub(crate) struct Frame {
    pub offset: u32,
    pub header: Header,
    pub intact: bool,
}

impl Frame {
    pub(crate) fn is_record(&self) -> bool {
        self.intact && self.header.label_bytes != STAMP
    }

    pub(crate) fn body(&self) -> Range<usize> {
        let start = self.offset as usize + HEADER_BYTES;
        start..start + self.header.bytes as usize
    }
}

/// The first frame with a sound header at or after `from` in a segment's `data`.
pub(crate) fn find(data: &[u8], salt: u64, from: usize) -> Option<Frame> {
    let mut start = from;
    loop {
        let offset = u32::try_from(start).ok()?;
        let rest = data.get(start..)?;
        if let Some(header) = Header::read(rest, salt, offset) {
            return Some(Frame { offset, intact: header.body(rest).is_some(), header });
        }
        // A segment ends in zeros, and no header has only those.
        start += first_nonzero(rest)?.saturating_sub(HEADER_BYTES - 1).max(1);
    }
}

fn first_nonzero(data: &[u8]) -> Option<usize> {
    const BLANK: [u8; 64] = [0; _];
    let passed = data.as_chunks::<{ BLANK.len() }>().0.iter().take_while(|chunk| **chunk == BLANK).count()
        * BLANK.len();
    Some(passed + data[passed..].iter().position(|byte| *byte != 0)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_found_behind_any_number_of_zeros() {
        for (zeros, body) in (0..300).flat_map(|zeros| [(zeros, &b""[..]), (zeros, b"order")]) {
            let mut data = BytesMut::zeroed(zeros);
            write(&mut data, 7, zeros as u32, 0, 0, &[body]);
            data.put_bytes(0, zeros);
            let frame = find(&data, 7, 0).unwrap();
            assert_eq!((frame.offset as usize, &data[frame.body()]), (zeros, body));
            assert!(find(&data, 7, zeros + 1).is_none());
        }
    }
}
