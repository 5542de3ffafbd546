//! How a dial begins, and what the node that is dialled makes of it before it answers.

use bytes::{Buf, BufMut};

use crate::{DeviceId, DialNonce, Hash, Knock, Message, Pass, PassCheck, PublicKey, Time, pb};

/// The frames that a call has room for, with their lengths. Every call is padded to it.
pub const EARLY_BYTES_MAX: usize = 78;
pub const CALL_PAYLOAD_BYTES: usize = 1 + 16 + 4 + 2 * TIME_BYTES + 1 + EARLY_BYTES_MAX;
const TIME_BYTES: usize = 6;

#[derive(Clone, Copy)]
pub enum Approach {
    /// TLS, under the dialler's own key.
    Plain,
    /// The same, from one relay to another.
    Knocking(Knock),
    /// TLS with an authority node, inside a [`crate::Service::Detour`] to the relay at the dialled address.
    /// The detour's first frame is the node's key, and the later ones are the bytes of the link inside.
    Through { carrier: PublicKey, knock: Option<Knock> },
    /// TLS, under the key with this seed. For a server that must not learn who dials.
    Throwaway([u8; 32]),
    /// Noise, from a device to a relay whose key it knows.
    Calling { device: DeviceId, pass: Pass, time: CallTime },
}

/// When a call was made, in authority time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CallTime {
    pub likely: Time,
    /// It had certainly passed.
    pub passed: Time,
}

/// The first message of a Noise handshake, opened. The holder of `key` made it, but anyone may have sent it.
#[derive(Clone, Copy)]
pub struct Call {
    pub key: PublicKey,
    pub device: DeviceId,
    pub check: PassCheck,
    pub time: CallTime,
    pub nonce: DialNonce,
}

impl Call {
    /// With the `early` frames, which must fit.
    pub fn payload(&self, early: &[u8]) -> Vec<u8> {
        assert!(early.len() <= EARLY_BYTES_MAX);
        let mut payload = [&[self.key.sign_bit()], &self.device.0[..], &self.check].concat();
        [self.time.likely, self.time.passed]
            .into_iter()
            .for_each(|time| payload.put_uint(time.0, TIME_BYTES));
        payload.put_u8(early.len() as u8);
        payload.extend_from_slice(early);
        payload.resize(CALL_PAYLOAD_BYTES, 0);
        payload
    }

    /// `link_key` is the static key that Noise has proved. Also returns the early frames.
    pub fn parse(
        payload: &[u8; CALL_PAYLOAD_BYTES],
        link_key: [u8; 32],
        nonce: DialNonce,
    ) -> Option<(Self, &[u8])> {
        let mut rest = &payload[..];
        let key = PublicKey::from_link_key(link_key, rest.get_u8())?;
        let (device, check) = (DeviceId(rest.get_u128().to_be_bytes()), rest.get_u32().to_be_bytes());
        let [likely, passed] = [(); 2].map(|()| Time(rest.get_uint(TIME_BYTES)));
        let early_bytes = usize::from(rest.get_u8());
        Some((
            Self { key, device, check, time: CallTime { likely, passed }, nonce },
            rest.get(..early_bytes)?,
        ))
    }
}

impl pb::Hello {
    /// Never 0, which stands for none.
    pub fn digest_of(custodians: &[pb::Contact]) -> u32 {
        let all = Vec::from_iter(custodians.iter().flat_map(pb::Contact::encode_length_delimited_to_vec));
        Hash::of(&[&all]).0.as_slice().get_u32() | 1
    }
}

/// A node's consent to answer a call.
#[derive(Clone, Copy)]
pub struct Admission {
    pub pass: Pass,
    pub precedence: Precedence,
    /// The link opens with the answer, and the call's frames are handed up. Otherwise both wait until the caller
    /// has shown that it could read the answer, which no replay can.
    pub is_served_at_once: bool,
}

/// When a caller gets its handshake.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    Known,
    Stranger,
    Last,
}
