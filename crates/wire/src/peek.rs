use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// The first bytes or message in an encoded message's field of this number. Nothing is decoded or checked.
pub fn first_field(mut message: &[u8], number: u32) -> Option<&[u8]> {
    while !message.is_empty() {
        let (found, kind) = decode_key(&mut message).ok()?;
        if (found, kind) == (number, WireType::LengthDelimited) {
            let length = decode_varint(&mut message).ok()?;
            return message.get(..length.try_into().ok()?);
        }
        skip_field(kind, found, &mut message, DecodeContext::default()).ok()?;
    }
    None
}
