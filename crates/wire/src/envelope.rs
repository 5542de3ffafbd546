//! What a sender seals for each recipient: `header | opening | tag | wrapped key`.
//!
//! The tag covers the wrapped key's hash, so an expired envelope shrinks to
//! `header | opening | tag | hash` and can still be verified.
//!
//! Version 1 is read, for what 0.1.0 sealed. It has a signature in place of the opening and the tag.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use crate::limits::CHUNK_BYTES;
use crate::place::{PLACE_BYTES, UINT48_BYTES, read_array};
use crate::{BundleId, GrantId, Hash, NetworkId, Place, SigningKey, Time, WireError, pb};

/// Ed25519, SHA-256, HMAC, AES-256-GCM, and HPKE with X25519 and HKDF-SHA256.
pub const SUITE: u8 = 1;
pub const ENVELOPE_VERSION: u8 = 2;
const HEADER_BYTES_V1: usize = 4 + 16 + PLACE_BYTES + 2 * UINT48_BYTES + 4 + 32;
pub const HEADER_BYTES_MAX: usize = HEADER_BYTES_V1 + UINT48_BYTES;
/// The header up to the end of its place.
const SCOPE_BYTES: usize = 4 + 16 + PLACE_BYTES;
const SIGNATURE_BYTES: usize = 64;
/// HPKE's `enc`, and the sender's signature.
pub const OPENING_BYTES: usize = 32 + SIGNATURE_BYTES;
pub const TAG_BYTES: usize = 16;
pub const WRAPPED_KEY_BYTES: usize = 32;
/// The most positions of a run that share one opening.
pub const STRETCH_BUNDLES: u64 = 256;
/// A version 1 envelope may end in this unsigned byte, which makes its length odd.
const MARK_V1: u8 = 1;
/// A sender that can place the moment of queueing within this span knows it closely.
const CLOSE_SPAN: Duration = Duration::from_secs(2);

/// How many chunks a sealed body of this length has.
pub fn chunk_count(body_bytes: u32) -> u32 {
    body_bytes.div_ceil(CHUNK_BYTES as u32)
}

/// Where an envelope's last part starts, and how long that is when whole and when shrunk.
struct Layout {
    tail_at: usize,
    key_bytes: usize,
    hash_bytes: usize,
}

const LAYOUT: Layout = Layout {
    tail_at: HEADER_BYTES_MAX + OPENING_BYTES + TAG_BYTES,
    key_bytes: WRAPPED_KEY_BYTES,
    hash_bytes: 16,
};
const LAYOUT_V1: Layout =
    Layout { tail_at: HEADER_BYTES_V1 + SIGNATURE_BYTES, key_bytes: 80, hash_bytes: 32 };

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

    /// How far it is into its stretch: the positions that share an opening.
    pub fn step(&self) -> u64 {
        (self.place.seq - self.place.first) % STRETCH_BUNDLES
    }

    /// What all headers of its stretch have in common: the start of the first one.
    pub fn scope(&self) -> [u8; SCOPE_BYTES] {
        let place = Place { seq: self.place.seq - self.step(), ..self.place };
        read_array(&mut &Self { place, ..*self }.encode()[..])
    }

    fn layout(&self) -> Layout {
        if self.queued_after.is_some() { LAYOUT } else { LAYOUT_V1 }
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
    /// `tag` is given what it must cover: the header, and the wrapped key's hash.
    pub fn new(
        header: Header,
        opening: &[u8; OPENING_BYTES],
        wrapped_key: &[u8; WRAPPED_KEY_BYTES],
        tag: impl FnOnce(&[u8]) -> [u8; TAG_BYTES],
    ) -> Self {
        assert_eq!(header.version(), ENVELOPE_VERSION);
        let encoded = header.encode();
        let tag = tag(&[&encoded, &Hash::of(&[wrapped_key]).0[..LAYOUT.hash_bytes]].concat());
        Self { header, bytes: [&encoded[..], opening, &tag, wrapped_key].concat().into() }
    }

    /// As 0.1.0 made it, for tests of what is still read.
    pub fn version_1(
        header: Header,
        wrapped_key: &[u8; 80],
        network: NetworkId,
        sender: &SigningKey,
    ) -> Self {
        let header = Header { queued_after: None, ..header };
        let encoded = header.encode();
        let signature = sender.sign_as("envelope", network, &[&encoded, &Hash::of(&[wrapped_key]).0]);
        Self { header, bytes: [&encoded[..], &signature, wrapped_key].concat().into() }
    }

    /// Checks the form, not who made it.
    pub fn parse(bytes: Bytes) -> Result<Self, WireError> {
        let envelope = Self { header: Header::parse(&bytes)?, bytes };
        let Layout { tail_at, key_bytes, hash_bytes } = envelope.header.layout();
        let is_sound = envelope.bytes.len() > tail_at
            && [key_bytes, hash_bytes].contains(&envelope.tail().len())
            && matches!(envelope.mark(), [] | [MARK_V1]);
        if is_sound { Ok(envelope) } else { Err(WireError::Malformed("envelope")) }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// `None` once shrunk.
    pub fn wrapped_key(&self) -> Option<&[u8]> {
        Some(self.tail()).filter(|tail| tail.len() == self.header.layout().key_bytes)
    }

    /// The form without the key, which stands for an expired bundle.
    pub fn shrunk(&self) -> Self {
        let start = &self.bytes[..self.header.layout().tail_at];
        Self { header: self.header, bytes: [start, &self.key_hash(), self.mark()].concat().into() }
    }

    /// Whether a sender of release 0.1.0 had seen the predecessor accepted when it submitted this.
    pub fn is_marked(&self) -> bool {
        !self.mark().is_empty()
    }

    pub fn proof(&self) -> Proof<'_> {
        let start = &self.bytes[..self.header.layout().tail_at];
        if self.header.version() == 1 {
            return Proof::Signature(&start[HEADER_BYTES_V1..]);
        }
        let (opening, tag) = start[HEADER_BYTES_MAX..].split_first_chunk().expect("it has been parsed");
        Proof::Tag { opening, tag }
    }

    /// What the proof covers.
    pub fn covered(&self) -> Vec<u8> {
        [self.header.encode(), self.key_hash()].concat()
    }

    /// The wrapped key, or its hash.
    fn tail(&self) -> &[u8] {
        &self.bytes[self.header.layout().tail_at..self.bytes.len() - self.mark().len()]
    }

    fn mark(&self) -> &[u8] {
        let is_marked = self.header.version() == 1 && self.bytes.len() % 2 == 1;
        &self.bytes[self.bytes.len() - usize::from(is_marked)..]
    }

    fn key_hash(&self) -> Vec<u8> {
        let hash = |key| Hash::of(&[key]).0[..self.header.layout().hash_bytes].to_vec();
        self.wrapped_key().map_or_else(|| self.tail().to_vec(), hash)
    }
}

/// What shows a recipient who made an envelope.
pub enum Proof<'a> {
    Tag {
        opening: &'a [u8; OPENING_BYTES],
        tag: &'a [u8],
    },
    /// Version 1.
    Signature(&'a [u8]),
}

impl pb::Collect {
    /// From a device that reads every version, and has no part of any body.
    pub fn new(request: u64) -> Self {
        Self { request, partials: Vec::new(), envelope_version: ENVELOPE_VERSION.into(), abridge: false }
    }
}
