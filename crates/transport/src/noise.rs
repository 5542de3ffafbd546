//! Noise IKpsk2, from a device to a relay. `docs/protocol.md` has the format.
//!
//! The device's *call* is encrypted to the relay's key, and says who it is and which pass it has. The relay's *answer*
//! mixes that pass in, and records follow. The device's first record *confirms* that it made the call just now.

use std::io::{self, ErrorKind};
use std::mem;

use bytes::{Buf, BufMut, BytesMut};
use postern_wire::{
    Admission, CALL_PAYLOAD_BYTES, Call, CallTime, DeviceId, EARLY_BYTES_MAX, Pass, PublicKey, Service,
};
use snow::{HandshakeState, TransportState};

use super::primitives::{LinkKey, TAG_BYTES};
use super::{Identity, RECORD_BYTES_MAX, Transport};

const PROTOCOL: &str = "Noise_IKpsk2_25519_AESGCM_SHA256";
const PSK_PLACE: u8 = 2;
/// A call's first byte, with which no TLS record begins.
pub const CALL_MARK: u8 = 1;
const KEY_BYTES: usize = 32;
pub const CALL_BYTES: usize = 1 + 2 * (KEY_BYTES + TAG_BYTES) + CALL_PAYLOAD_BYTES;
const ANSWER_BYTES: usize = KEY_BYTES + TAG_BYTES;
const LENGTH_BYTES: usize = 2;

pub struct Noise {
    stage: Stage,
    device: DeviceId,
    peer: PublicKey,
    /// The frames in the call, until they are written or handed up.
    early: Vec<u8>,
    /// Both are freed when they run empty, since most links are idle.
    unread: Vec<u8>,
    unwritten: BytesMut,
}

enum Stage {
    /// A call is made only when it can be written, so that it takes the frames that were queued until then.
    Uncalled {
        handshake: Box<HandshakeState>,
        call: Call,
    },
    Called(Box<HandshakeState>),
    /// The call has been opened, but is still in the socket.
    Admitted {
        handshake: Box<HandshakeState>,
        is_served_at_once: bool,
    },
    Unconfirmed(TransportState),
    /// The device has yet to seal a record, or to get one.
    Confirming(TransportState),
    Open(TransportState),
    Failed,
}

/// A call that waits for the node's verdict.
pub struct OpenedCall {
    pub call: Call,
    handshake: Box<HandshakeState>,
    early: Vec<u8>,
}

fn begin(key: &LinkKey) -> Result<snow::Builder<'static>, snow::Error> {
    key.handshake(PROTOCOL)?.prologue(Service::Device.alpn())
}

fn garbled(error: snow::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("Noise failed: {error}"))
}

impl OpenedCall {
    /// Takes two key agreements, or one for a caller that knows no key of this node.
    pub fn open(identity: &Identity, message: &[u8; CALL_BYTES]) -> Option<Self> {
        let mut handshake = Box::new(begin(&identity.link_key).ok()?.build_responder().ok()?);
        let (message, mut payload) = (&message[1..], [0; CALL_PAYLOAD_BYTES]);
        handshake.read_message(message, &mut payload).ok()?;
        let (call, early) =
            Call::parse(&payload, *handshake.get_remote_static()?.first_chunk()?, *message.first_chunk()?)?;
        Some(Self { call, handshake, early: early.to_vec() })
    }

    pub fn admit(mut self, Admission { pass, is_served_at_once, .. }: Admission) -> Noise {
        self.handshake.set_psk(PSK_PLACE.into(), pass.secret()).expect("the place and the length are right");
        let stage = Stage::Admitted { handshake: self.handshake, is_served_at_once };
        Noise { early: self.early, ..Noise::new(stage, self.call.device, self.call.key) }
    }
}

impl Noise {
    pub fn calling(
        identity: &Identity,
        relay: Option<PublicKey>,
        device: DeviceId,
        pass: Pass,
        time: CallTime,
    ) -> io::Result<Self> {
        let unusable = || io::Error::new(ErrorKind::InvalidInput, "Noise needs the relay's key");
        let (relay, link_key) = relay.and_then(|key| Some((key, key.link_key()?))).ok_or_else(unusable)?;
        let build = || {
            let builder = begin(&identity.link_key)?.remote_public_key(&link_key)?;
            builder.psk(PSK_PLACE, pass.secret())?.build_initiator()
        };
        let call =
            Call { key: identity.public, device, check: pass.check(), time, nonce: Default::default() };
        Ok(Self::new(Stage::Uncalled { handshake: Box::new(build().map_err(garbled)?), call }, device, relay))
    }

    /// Stands in for a caller's transport until that is known.
    pub fn unsorted() -> Self {
        Self::new(Stage::Failed, DeviceId::default(), PublicKey::default())
    }

    fn new(stage: Stage, device: DeviceId, peer: PublicKey) -> Self {
        Self { stage, device, peer, early: Vec::new(), unread: Vec::new(), unwritten: BytesMut::new() }
    }

    fn write_handshake(&mut self, handshake: &mut HandshakeState, payload: &[u8]) -> Result<(), snow::Error> {
        let mut message = [0; CALL_BYTES];
        let count = handshake.write_message(payload, &mut message)?;
        self.unwritten.extend_from_slice(&message[..count]);
        Ok(())
    }

    /// The length of the message that begins so, or else of as much as it takes to tell.
    fn message_bytes(&self, start: &[u8]) -> usize {
        match self.stage {
            Stage::Called(_) => ANSWER_BYTES,
            Stage::Admitted { .. } => CALL_BYTES,
            _ => LENGTH_BYTES + start.first_chunk().map_or(0, |length| u16::from_be_bytes(*length).into()),
        }
    }

    /// After an error the stage stays `Failed`, so nothing more is opened or sealed.
    fn take_message(&mut self, message: &[u8], plain: &mut BytesMut) -> Result<(), snow::Error> {
        let open = |keys: &mut TransportState, plain: &mut BytesMut| {
            let (start, sealed) = (plain.len(), &message[LENGTH_BYTES..]);
            plain.resize(start + sealed.len(), 0);
            let opened = keys.read_message(sealed, &mut plain[start..]);
            plain.truncate(start + opened.as_ref().unwrap_or(&0));
            opened
        };
        self.stage = match mem::replace(&mut self.stage, Stage::Failed) {
            Stage::Called(mut handshake) => {
                handshake.read_message(message, &mut [])?;
                Stage::Confirming(handshake.into_transport_mode()?)
            }
            Stage::Admitted { mut handshake, is_served_at_once } => {
                self.write_handshake(&mut handshake, &[])?;
                let keys = handshake.into_transport_mode()?;
                if is_served_at_once {
                    plain.extend_from_slice(&mem::take(&mut self.early));
                    Stage::Open(keys)
                } else {
                    Stage::Unconfirmed(keys)
                }
            }
            Stage::Unconfirmed(mut keys) => {
                let mut first = BytesMut::from(&mem::take(&mut self.early)[..]);
                open(&mut keys, &mut first)?;
                plain.unsplit(first);
                Stage::Open(keys)
            }
            // A relay that sends a record waits for no confirmation.
            Stage::Confirming(mut keys) | Stage::Open(mut keys) => {
                open(&mut keys, plain).map(|_| Stage::Open(keys))?
            }
            Stage::Uncalled { .. } | Stage::Failed => return Err(snow::Error::Input),
        };
        Ok(())
    }

    fn seal_record(&mut self, plain: &[u8]) -> Result<(), snow::Error> {
        let (Stage::Confirming(mut keys) | Stage::Open(mut keys)) =
            mem::replace(&mut self.stage, Stage::Failed)
        else {
            return Err(snow::Error::Input);
        };
        self.unwritten.put_u16((plain.len() + TAG_BYTES) as u16);
        let start = self.unwritten.len();
        self.unwritten.resize(start + plain.len() + TAG_BYTES, 0);
        keys.write_message(plain, &mut self.unwritten[start..])?;
        self.stage = Stage::Open(keys);
        Ok(())
    }

    /// Makes the call, or a record that only confirms, if either is due.
    fn speak(&mut self) -> Result<(), snow::Error> {
        if let Stage::Confirming(_) = self.stage {
            return self.seal_record(&[]);
        }
        self.stage = match mem::replace(&mut self.stage, Stage::Failed) {
            Stage::Uncalled { mut handshake, call } => {
                let payload = call.payload(&mem::take(&mut self.early));
                self.unwritten.put_u8(CALL_MARK);
                self.write_handshake(&mut handshake, &payload)?;
                Stage::Called(handshake)
            }
            other => other,
        };
        Ok(())
    }
}

impl Transport for Noise {
    fn receive(&mut self, sealed: &mut &[u8], plain: &mut BytesMut) -> io::Result<()> {
        if self.unread.is_empty()
            && let Some((message, rest)) = sealed.split_at_checked(self.message_bytes(sealed))
        {
            plain.reserve(sealed.len());
            *sealed = rest;
            return self.take_message(message, plain).map_err(garbled);
        }
        let (more, rest) =
            sealed.split_at(sealed.len().min(self.message_bytes(&self.unread) - self.unread.len()));
        self.unread.extend_from_slice(more);
        *sealed = rest;
        let wanted = self.message_bytes(&self.unread);
        if wanted > LENGTH_BYTES + RECORD_BYTES_MAX + TAG_BYTES {
            return Err(garbled(snow::Error::Input));
        } else if self.unread.len() < wanted {
            return Ok(());
        }
        let message = mem::take(&mut self.unread);
        self.take_message(&message, plain).map_err(garbled)
    }

    fn outcome(&self) -> Option<io::Result<(Service, PublicKey)>> {
        matches!(self.stage, Stage::Confirming(_) | Stage::Open(_))
            .then_some(Ok((Service::Device, self.peer)))
    }

    fn caller(&self) -> Option<DeviceId> {
        Some(self.device)
    }

    fn take_early(&mut self, plain: &[u8]) -> bool {
        let fits =
            matches!(self.stage, Stage::Uncalled { .. }) && self.early.len() + plain.len() <= EARLY_BYTES_MAX;
        if fits {
            self.early.extend_from_slice(plain);
        }
        fits
    }

    fn seal(&mut self, plain: &[u8]) -> io::Result<()> {
        let records = plain.chunks(RECORD_BYTES_MAX);
        self.unwritten.reserve(plain.len() + records.len() * (LENGTH_BYTES + TAG_BYTES));
        records.into_iter().try_for_each(|record| self.seal_record(record)).map_err(garbled)
    }

    fn wants_write(&self) -> bool {
        !self.unwritten.is_empty() || matches!(self.stage, Stage::Uncalled { .. } | Stage::Confirming(_))
    }

    fn write_to(&mut self, socket: &mut dyn io::Write) -> io::Result<usize> {
        self.speak().map_err(garbled)?;
        let count = socket.write(&self.unwritten)?;
        self.unwritten.advance(count);
        if self.unwritten.is_empty() {
            self.unwritten = BytesMut::new();
        }
        Ok(count)
    }

    fn unwritten_bytes(&mut self) -> io::Result<usize> {
        Ok(self.unwritten.len())
    }
}

#[cfg(test)]
mod tests {
    use postern_wire::{Entropy, PassKey, Precedence, SigningKey};

    use super::*;

    fn written(noise: &mut Noise) -> Vec<u8> {
        let mut bytes = Vec::new();
        while noise.wants_write() {
            noise.write_to(&mut bytes).unwrap();
        }
        bytes
    }

    /// In pieces of any size, until the first error.
    fn receive(noise: &mut Noise, mut stream: &[u8], dice: &mut Entropy) -> (BytesMut, bool) {
        let mut plain = BytesMut::new();
        while !stream.is_empty() {
            let bound = 1 << dice.below(16);
            let mut piece = stream.split_off(..stream.len().min(1 + dice.below(bound) as usize)).unwrap();
            while !piece.is_empty() {
                if noise.receive(&mut piece, &mut plain).is_err() {
                    return (plain, false);
                }
            }
        }
        (plain, true)
    }

    #[test]
    fn a_stream_opens_however_it_is_cut_and_after_any_damage_only_as_far_as_it_was_whole() {
        let [phone, relay] = [1, 2].map(|seed| Identity::new(&SigningKey::from_seed([seed; 32])));
        let pass = PassKey::derive(&[3; 32], 0).pass(DeviceId::default());
        for seed in 0..2_000 {
            let dice = &mut Entropy::from_seed(seed);
            let mut caller =
                Noise::calling(&phone, Some(relay.public), DeviceId::default(), pass, CallTime::default())
                    .unwrap();
            let call = written(&mut caller);
            let admission = Admission { pass, precedence: Precedence::Known, is_served_at_once: false };
            let mut callee = OpenedCall::open(&relay, call[..].try_into().unwrap()).unwrap().admit(admission);
            receive(&mut callee, &call, dice);
            receive(&mut caller, &written(&mut callee), dice);

            let (mut sent, mut stream, mut ends) = (Vec::new(), Vec::new(), vec![(0, 0)]);
            for record in 0..4 {
                let bound = 1 << dice.below(15);
                let plain = vec![record; 1 + dice.below(bound) as usize];
                caller.seal(&plain).unwrap();
                sent.extend(plain);
                stream.extend(written(&mut caller));
                ends.push((stream.len(), sent.len()));
            }
            let whole = stream.clone();
            let at = dice.below(stream.len() as u64) as usize;
            match seed % 5 {
                0 => {}
                1 => stream[at] ^= 1 << dice.below(8),
                2 => _ = stream.remove(at),
                3 => _ = stream.drain(ends[1].0..ends[2].0),
                _ => _ = stream.splice(ends[1].0..ends[1].0, whole[..ends[1].0].to_vec()),
            }
            let intact = whole.iter().zip(&stream).take_while(|(one, other)| one == other).count();
            let (plain, is_sound) = receive(&mut callee, &stream, dice);
            assert_eq!(plain, sent[..ends.iter().rfind(|(end, _)| *end <= intact).unwrap().1], "seed {seed}");
            assert!(is_sound || stream != whole);
        }
    }
}
