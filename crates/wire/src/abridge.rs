//! On a link to a device, an envelope leaves out what it shares with its edge's last one.

use std::ops::Range;

use bytes::Bytes;

use crate::limits::ABRIDGED_EDGES_MAX;
use crate::{ENVELOPE_VERSION, Envelope, GrantId, HEADER_BYTES_MAX, IdMap, OPENING_BYTES, WireError};

/// In place of the version.
const ABRIDGED: u8 = 0x80 | ENVELOPE_VERSION;
const OPENING: Range<usize> = HEADER_BYTES_MAX..HEADER_BYTES_MAX + OPENING_BYTES;
/// The version, suite and epochs; `run`; `first` and `parent`; and the opening.
const SHARED: [Range<usize>; 4] = [0..4, 20..28, 34..48, OPENING];
const SHARED_BYTES: usize = 4 + 8 + 14 + OPENING_BYTES;

/// What one end of one link remembers. Both ends must show it every parcel's envelope, in order.
#[derive(Default)]
pub struct Abridger(IdMap<GrantId, [u8; SHARED_BYTES]>);

impl Abridger {
    /// Takes a sound envelope.
    pub fn abridge(&mut self, envelope: Bytes) -> Bytes {
        if !self.remember(&envelope) {
            return envelope;
        }
        let (mut short, mut at) = (Vec::with_capacity(envelope.len()), 0);
        short.push(ABRIDGED);
        for shared in SHARED {
            short.extend_from_slice(&envelope[at..shared.start]);
            at = shared.end;
        }
        short.extend_from_slice(&envelope[at..]);
        short.into()
    }

    /// Takes either form.
    pub fn restore(&mut self, bytes: Bytes) -> Result<Envelope, WireError> {
        let Some(mut own) = bytes.strip_prefix(&[ABRIDGED]) else {
            return Envelope::parse(bytes).inspect(|envelope| _ = self.remember(envelope.bytes()));
        };
        let malformed = || WireError::Malformed("abridged envelope");
        let known = own.first_chunk().and_then(|grant| self.0.get(&GrantId(*grant)));
        let mut known = &known.ok_or_else(malformed)?[..];
        let mut whole = Vec::with_capacity(own.len() + SHARED_BYTES);
        for shared in SHARED {
            whole.extend_from_slice(own.split_off(..shared.start - whole.len()).ok_or_else(malformed)?);
            whole.extend_from_slice(known.split_off(..shared.len()).expect("it has every shared part"));
        }
        whole.extend_from_slice(own);
        Envelope::parse(whole.into())
    }

    /// Returns whether the edge's last envelope had the same shared parts.
    fn remember(&mut self, envelope: &[u8]) -> bool {
        let grant = GrantId::parse(&envelope[4..20]).expect("a grant id has 16 bytes");
        if envelope[0] != ENVELOPE_VERSION
            || self.0.len() == ABRIDGED_EDGES_MAX && !self.0.contains_key(&grant)
        {
            return false;
        }
        let shared = SHARED.map(|range| &envelope[range]).concat().try_into().expect("that is their sum");
        self.0.insert(grant, shared) == Some(shared)
    }
}
