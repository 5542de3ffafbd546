use bytes::{Buf, Bytes};
use prost::encoding::decode_varint;

use super::fields::{Coder, Fields};
use super::{Bit, Slots};
use crate::envelope::KEY_HASH_BYTES;
use crate::pb::to_device::Kind;
use crate::{Envelope, GrantId, Hash, TAG_BYTES, WRAPPED_KEY_BYTES, WireError, pb};

/// A device's end of one link. It must see every `packed` frame in order, and is of no use after an error.
#[derive(Default)]
pub struct Unpacker(Slots);

impl Unpacker {
    /// The parcels in a frame of any kind, as they were before packing.
    pub fn parcels(&mut self, frame: &Kind) -> Result<Vec<pb::Parcel>, WireError> {
        let mut rest = match frame {
            Kind::Parcel(parcel) => return Ok(vec![parcel.clone()]),
            Kind::Packed(packed) => packed.clone(),
            _ => Bytes::new(),
        };
        let mut parcels = Vec::new();
        while !rest.is_empty() {
            parcels.push(self.unpack(&mut rest).ok_or(WireError::Malformed("packed parcel"))?);
        }
        Ok(parcels)
    }

    fn unpack(&mut self, from: &mut Bytes) -> Option<pb::Parcel> {
        let mask = decode_varint(from).ok().filter(|mask| *mask <= Bit::ALL)?;
        let mut reader = Reader { mask, from };
        let slot = if reader.has(Bit::Edge) {
            usize::try_from(decode_varint(reader.from).ok()?).ok()?.checked_sub(1)
        } else {
            Some(self.0.current?)
        };
        let grant = match slot {
            Some(slot) => self.0.lasts.get(slot)?.grant,
            None => GrantId(reader.array()?),
        };
        let mut fields = Fields::ZERO;
        fields.grant = grant;
        fields.code(self.0.last(slot), &mut reader)?;
        let body_hash = if reader.has(Bit::BodyHash) { Some(Hash(reader.array()?)) } else { None };
        let tag_and_key = reader
            .take(TAG_BYTES + if reader.has(Bit::Shrunk) { KEY_HASH_BYTES } else { WRAPPED_KEY_BYTES })?;
        let body =
            reader.take(if reader.has(Bit::NoBody) { 0 } else { fields.body_bytes.try_into().ok()? })?;

        let header = fields.header(body_hash.or_else(|| (!body.is_empty()).then(|| Hash::of(&[&body])))?)?;
        let [fresh, key_id] = fields.opening();
        let envelope =
            Envelope::parse([&header.encode(), fresh, key_id, &tag_and_key].concat().into()).ok()?;
        let (turn, cancelled, not_member) =
            (fields.turn, reader.has(Bit::Cancelled), reader.has(Bit::NotMember));
        fields.lineage = header.lineage().unwrap_or_default();
        self.0.keep(slot, fields);
        Some(pb::Parcel {
            envelope: envelope.bytes().clone(),
            body,
            turn,
            cancelled,
            not_member,
            arrived_at: 0,
        })
    }
}

struct Reader<'a> {
    mask: u64,
    from: &'a mut Bytes,
}

impl Reader<'_> {
    fn has(&self, bit: Bit) -> bool {
        self.mask & bit.mask() != 0
    }

    fn take(&mut self, count: usize) -> Option<Bytes> {
        (count <= self.from.len()).then(|| self.from.split_to(count))
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let mut array = [0; N];
        self.from.try_copy_to_slice(&mut array).ok().map(|()| array)
    }
}

impl Coder for Reader<'_> {
    fn flag(&mut self, bit: Bit, _: bool) -> bool {
        self.has(bit)
    }

    fn bytes<const N: usize>(&mut self, bit: Bit, value: &mut [u8; N], expected: &[u8; N]) -> Option<()> {
        *value = if self.has(bit) { self.array()? } else { *expected };
        Some(())
    }

    fn number(&mut self, bit: Bit, value: &mut u64, expected: u64) -> Option<()> {
        let zigzag = if self.has(bit) { decode_varint(self.from).ok()? } else { 0 };
        *value = expected.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        Some(())
    }
}
