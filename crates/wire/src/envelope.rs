//! What a sender signs for each recipient: `header | signature | wrapped key`.
//!
//! The signature covers the wrapped key's hash, so an expired envelope shrinks to
//! `header | signature | hash` and can still be verified.
//!
//! Only this file knows that there are two versions. Version 1 is read, for what 0.1.0 sealed.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use crate::limits::CHUNK_BYTES;
use crate::place::{PLACE_BYTES, UINT48_BYTES, read_array};
use crate::signed::signing_input;
use crate::{BundleId, GrantId, Hash, NetworkId, Place, PublicKey, SigningKey, Time, WireError, pb};

/// Ed25519, SHA-256, AES-256-GCM, and HPKE with X25519, HKDF-SHA256 and AES-256-GCM.
pub const SUITE: u8 = 1;
pub const ENVELOPE_VERSION: u8 = 2;
const HEADER_BYTES_V1: usize = 4 + 16 + PLACE_BYTES + 2 * UINT48_BYTES + 4 + 32;
pub const HEADER_BYTES_MAX: usize = HEADER_BYTES_V1 + UINT48_BYTES;
pub const WRAPPED_KEY_BYTES: usize = 80;
const SIGNATURE_BYTES: usize = 64;
const KEY_HASH_BYTES: usize = 32;
/// A version 1 envelope may end in this unsigned byte, which makes its length odd.
const MARK_V1: u8 = 1;
/// A sender that can place the moment of queueing within this span knows it closely.
const CLOSE_SPAN: Duration = Duration::from_secs(2);

/// How many chunks a sealed body of this length has.
pub fn chunk_count(body_bytes: u32) -> u32 {
    body_bytes.div_ceil(CHUNK_BYTES as u32)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub suite: u8,
    /// The low bytes of the two devices' key epochs.
    pub sender_epoch: u8,
    pub recipient_epoch: u8,
    pub grant: GrantId,
    pub place: Place,
    pub expires_at: Time,
    /// The latest expiry among its ancestors. Once that has passed, this header stands for them all.
    pub horizon: Time,
    pub body_bytes: u32,
    pub body_hash: Hash,
    /// An authority time that had passed, by its sender's count, when it was queued. From [`Self::queued_between`].
    /// `None` in version 1.
    pub queued_after: Option<Time>,
}

impl Header {
    pub fn bundle(&self) -> BundleId {
        BundleId(self.body_hash.first_half())
    }

    /// The value of `queued_after` for a bundle that was queued between these times. It is odd if they are close.
    pub fn queued_between(earliest: Time, latest: Time) -> Time {
        let is_close = latest - earliest <= CLOSE_SPAN;
        Time(earliest.0.saturating_sub(u64::from((earliest.0 % 2 == 1) != is_close)))
    }

    /// When the bundle was queued, if its sender knew that closely.
    pub fn queued_at(&self) -> Option<Time> {
        self.queued_after.filter(|time| time.0 % 2 == 1)
    }

    pub fn version(&self) -> u8 {
        if self.queued_after.is_some() { ENVELOPE_VERSION } else { 1 }
    }

    fn encoded_bytes(&self) -> usize {
        if self.queued_after.is_some() { HEADER_BYTES_MAX } else { HEADER_BYTES_V1 }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut to = Vec::with_capacity(HEADER_BYTES_MAX);
        to.put_slice(&[self.version(), self.suite, self.sender_epoch, self.recipient_epoch]);
        to.put_slice(&self.grant.0);
        self.place.write(&mut to);
        to.put_uint(self.expires_at.0, UINT48_BYTES);
        to.put_uint(self.horizon.0, UINT48_BYTES);
        to.put_u32(self.body_bytes);
        to.put_slice(&self.body_hash.0);
        if let Some(queued_after) = self.queued_after {
            to.put_uint(queued_after.0, UINT48_BYTES);
        }
        to
    }

    /// Reads the header at the start of `from`.
    pub fn parse(mut from: &[u8]) -> Result<Self, WireError> {
        let length = match from.first() {
            None | Some(1) => HEADER_BYTES_V1,
            Some(&ENVELOPE_VERSION) => HEADER_BYTES_MAX,
            Some(&version) => return Err(WireError::UnknownVersion { what: "envelope", version }),
        };
        if from.len() < length {
            return Err(WireError::Malformed("envelope"));
        }
        let [version, suite, sender_epoch, recipient_epoch] = read_array(&mut from);
        let header = Self {
            suite,
            sender_epoch,
            recipient_epoch,
            grant: GrantId(read_array(&mut from)),
            place: Place::read(&mut from)?,
            expires_at: Time(from.get_uint(UINT48_BYTES)),
            horizon: Time(from.get_uint(UINT48_BYTES)),
            body_bytes: from.get_u32(),
            body_hash: Hash(read_array(&mut from)),
            queued_after: (version > 1).then(|| Time(from.get_uint(UINT48_BYTES))),
        };
        if header.body_bytes > 0 { Ok(header) } else { Err(WireError::Malformed("envelope")) }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Envelope {
    header: Header,
    bytes: Bytes,
}

impl Envelope {
    pub fn sign(
        header: Header,
        wrapped_key: &[u8; WRAPPED_KEY_BYTES],
        network: NetworkId,
        sender: &SigningKey,
    ) -> Self {
        let encoded = header.encode();
        let input = signing_input("envelope", network, &[&encoded, &Hash::of(&[wrapped_key]).0]);
        Self { header, bytes: [&encoded[..], &sender.sign(&input), wrapped_key].concat().into() }
    }

    /// Checks the form, not the signature.
    pub fn parse(bytes: Bytes) -> Result<Self, WireError> {
        let envelope = Self { header: Header::parse(&bytes)?, bytes };
        match (envelope.bytes.len() > envelope.tail_at()).then(|| (envelope.tail().len(), envelope.mark())) {
            Some((WRAPPED_KEY_BYTES | KEY_HASH_BYTES, [] | [MARK_V1])) => Ok(envelope),
            _ => Err(WireError::Malformed("envelope")),
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// `None` once shrunk.
    pub fn wrapped_key(&self) -> Option<&[u8; WRAPPED_KEY_BYTES]> {
        self.tail().try_into().ok()
    }

    /// The form without the key, which stands for an expired bundle.
    pub fn shrunk(&self) -> Self {
        Self {
            header: self.header,
            bytes: [&self.bytes[..self.tail_at()], &self.key_hash().0, self.mark()].concat().into(),
        }
    }

    /// Whether a sender of release 0.1.0 had seen the predecessor accepted when it submitted this.
    pub fn is_marked(&self) -> bool {
        !self.mark().is_empty()
    }

    pub fn is_signed_by(&self, network: NetworkId, sender: &PublicKey) -> bool {
        let (header, signature) = self.bytes[..self.tail_at()].split_at(self.header.encoded_bytes());
        sender.verifies(&signing_input("envelope", network, &[header, &self.key_hash().0]), signature)
    }

    fn tail_at(&self) -> usize {
        self.header.encoded_bytes() + SIGNATURE_BYTES
    }

    /// The wrapped key, or its hash.
    fn tail(&self) -> &[u8] {
        &self.bytes[self.tail_at()..self.bytes.len() - self.mark().len()]
    }

    fn mark(&self) -> &[u8] {
        let is_marked = self.header.version() == 1 && self.bytes.len() % 2 == 1;
        &self.bytes[self.bytes.len() - usize::from(is_marked)..]
    }

    fn key_hash(&self) -> Hash {
        let tail = self.tail();
        Hash::parse(tail).unwrap_or_else(|_| Hash::of(&[tail]))
    }
}

impl pb::Collect {
    /// From a device that reads every version, and has no part of any body.
    pub fn new(request: u64) -> Self {
        Self { request, partials: Vec::new(), envelope_version: ENVELOPE_VERSION.into() }
    }
}
