use bytes::Bytes;
use prost::encoding::encode_varint;

use super::fields::{Coder, Fields};
use super::{Bit, Slots};
use crate::{Envelope, GrantId, Hash, IdMap, Proof, pb};

/// A body's hash is left out only once the relay has hashed the body. Past a payload of 1 KiB that saves
/// under 3% of the bytes, and takes longer than all the rest of packing.
const HASHED_BYTES_MAX: usize = (1 << 10) + 32;
/// Few frames outgrow it.
const FRAME_BYTES_FIRST: usize = 4 << 10;

/// A relay's end of one link.
#[derive(Default)]
pub struct Packer {
    slots: Slots,
    slot_of: IdMap<GrantId, usize>,
    frame: Vec<u8>,
}

impl Packer {
    /// Adds the parcel to the frame. If it cannot, send the frame so far, and then the parcel as it is.
    #[must_use]
    pub fn pack(&mut self, parcel: &pb::Parcel) -> bool {
        let Ok(envelope) = Envelope::parse(parcel.envelope.clone()) else { return false };
        let (header, body) = (envelope.header(), &parcel.body[..]);
        let Proof::Tag { opening, .. } = envelope.proof() else { return false };
        if header.file.is_some()
            || parcel.arrived_at > 0
            || ![0, header.body_bytes as usize].contains(&body.len())
        {
            return false;
        }
        let tag_and_key = &envelope.bytes()[header.encoded_len() + opening.len()..];
        let (slot, start) = (self.slot_of.get(&header.grant).copied(), self.frame.len());
        self.frame.reserve((parcel.envelope.len() + body.len()).max(FRAME_BYTES_FIRST.saturating_sub(start)));
        let mut writer = Writer { mask: 0, to: &mut self.frame };
        if writer.flag(Bit::Edge, slot.is_none() || slot != self.slots.current) {
            encode_varint(slot.map_or(0, |slot| slot as u64 + 1), writer.to);
            writer.to.extend(slot.is_none().then_some(header.grant.0).into_iter().flatten());
        }
        let last = self.slots.last(slot);
        let mut fields = Fields::of(header, opening, parcel.turn, last);
        fields.code(last, &mut writer).expect("writing cannot fail");
        // Nobody has checked the body yet. With a wrong one and no hash, a true envelope would look forged.
        let is_checked =
            (1..=HASHED_BYTES_MAX).contains(&body.len()) && Hash::of(&[body]) == header.body_hash;
        if writer.flag(Bit::BodyHash, !is_checked) {
            writer.to.extend_from_slice(&header.body_hash.0);
        }
        writer.flag(Bit::NoBody, body.is_empty());
        writer.flag(Bit::Shrunk, envelope.wrapped_key().is_none());
        writer.flag(Bit::Cancelled, parcel.cancelled);
        writer.flag(Bit::NotMember, parcel.not_member);
        writer.put_mask_at(start);
        self.frame.extend_from_slice(tag_and_key);
        self.frame.extend_from_slice(body);

        let (taken, before) = self.slots.keep(slot, fields);
        if slot.is_none() {
            before.inspect(|other| _ = self.slot_of.remove(&other.grant));
            self.slot_of.insert(header.grant, taken);
        }
        true
    }

    pub fn frame_bytes(&self) -> usize {
        self.frame.len()
    }

    /// The parcels that have been packed since the last call, if any. The device must get them all.
    pub fn take_frame(&mut self) -> Option<pb::to_device::Kind> {
        let frame = Some(std::mem::take(&mut self.frame)).filter(|frame| !frame.is_empty())?;
        Some(pb::to_device::Kind::Packed(Bytes::from(frame)))
    }
}

struct Writer<'a> {
    mask: u64,
    to: &'a mut Vec<u8>,
}

impl Writer<'_> {
    fn put_mask_at(self, start: usize) {
        let fields_end = self.to.len();
        encode_varint(self.mask, self.to);
        let mask_bytes = self.to.len() - fields_end;
        self.to[start..].rotate_right(mask_bytes);
    }
}

impl Coder for Writer<'_> {
    fn flag(&mut self, bit: Bit, value: bool) -> bool {
        self.mask |= if value { bit.mask() } else { 0 };
        value
    }

    fn bytes<const N: usize>(&mut self, bit: Bit, value: &mut [u8; N], expected: &[u8; N]) -> Option<()> {
        if self.flag(bit, value != expected) {
            self.to.extend_from_slice(value);
        }
        Some(())
    }

    fn number(&mut self, bit: Bit, value: &mut u64, expected: u64) -> Option<()> {
        if self.flag(bit, *value != expected) {
            let difference = value.wrapping_sub(expected).cast_signed();
            encode_varint((difference << 1 ^ difference >> 63).cast_unsigned(), self.to);
        }
        Some(())
    }
}
