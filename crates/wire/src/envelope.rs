//! What a sender seals for each recipient: `header | opening | tag | wrapped key`.
//!
//! The tag covers the wrapped key's hash, so an expired envelope shrinks to
//! `header | opening | tag | hash` and can still be verified.
//!
//! Version 2 has a shorter header and opening. Version 1 has a signature in place of the opening and the tag.

use bytes::Bytes;

use crate::{ENVELOPE_VERSION, Hash, Header, NetworkId, SigningKey, WireError, pb};

const SIGNATURE_BYTES: usize = 64;
/// HPKE's `enc`, and the sender's signature.
const OPENING_BYTES_V2: usize = 32 + SIGNATURE_BYTES;
/// Those, and an id of the key that it is sealed to.
pub const OPENING_BYTES: usize = OPENING_BYTES_V2 + 4;
pub const TAG_BYTES: usize = 16;
pub const WRAPPED_KEY_BYTES: usize = 32;
/// What stands for the wrapped key once an envelope is shrunk.
pub(crate) const KEY_HASH_BYTES: usize = 16;
/// A version 1 envelope may end in this unsigned byte, which makes its length odd.
const MARK_V1: u8 = 1;

/// Where an envelope's last part starts, and how long that is when whole and when shrunk.
struct Layout {
    tail_at: usize,
    key_bytes: usize,
    hash_bytes: usize,
}

impl Layout {
    fn of(header: &Header) -> Self {
        let (proof_bytes, key_bytes, hash_bytes) = match header.version {
            1 => (SIGNATURE_BYTES, 80, 32),
            2 => (OPENING_BYTES_V2 + TAG_BYTES, WRAPPED_KEY_BYTES, KEY_HASH_BYTES),
            _ => (OPENING_BYTES + TAG_BYTES, WRAPPED_KEY_BYTES, KEY_HASH_BYTES),
        };
        Self { tail_at: header.encoded_len() + proof_bytes, key_bytes, hash_bytes }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Envelope {
    header: Header,
    bytes: Bytes,
}

impl Envelope {
    /// `tag` is given what it must cover: the header, and the wrapped key's hash. Version 2 drops the opening's key id.
    pub fn new(
        header: Header,
        opening: &[u8; OPENING_BYTES],
        wrapped_key: &[u8; WRAPPED_KEY_BYTES],
        tag: impl FnOnce(&[u8]) -> [u8; TAG_BYTES],
    ) -> Self {
        assert!(header.version >= 2);
        let (encoded, layout) = (header.encode(), Layout::of(&header));
        let opening = &opening[..layout.tail_at - encoded.len() - TAG_BYTES];
        let tag = tag(&[&encoded, &Hash::of(&[wrapped_key]).0[..layout.hash_bytes]].concat());
        Self { header, bytes: [&encoded[..], opening, &tag, wrapped_key].concat().into() }
    }

    /// As 0.1.0 made it, for tests of what is still read.
    pub fn version_1(
        header: Header,
        wrapped_key: &[u8; 80],
        network: NetworkId,
        sender: &SigningKey,
    ) -> Self {
        let encoded = Header { version: 1, ..header }.encode();
        let header = Header::parse(&encoded).expect("tests give a sound header");
        let signature = sender.sign_as("envelope", network, &[&encoded, &Hash::of(&[wrapped_key]).0]);
        Self { header, bytes: [&encoded[..], &signature, wrapped_key].concat().into() }
    }

    /// Checks the form, not who made it.
    pub fn parse(bytes: Bytes) -> Result<Self, WireError> {
        let envelope = Self { header: Header::parse(&bytes)?, bytes };
        let Layout { tail_at, key_bytes, hash_bytes } = Layout::of(&envelope.header);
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

    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    /// `None` once shrunk.
    pub fn wrapped_key(&self) -> Option<&[u8]> {
        Some(self.tail()).filter(|tail| tail.len() == Layout::of(&self.header).key_bytes)
    }

    /// The form without the key, which stands for an expired bundle.
    pub fn shrunk(&self) -> Self {
        let start = &self.bytes[..Layout::of(&self.header).tail_at];
        Self { header: self.header, bytes: [start, &self.key_hash(), self.mark()].concat().into() }
    }

    /// Whether a sender of release 0.1.0 had seen the predecessor accepted when it submitted this.
    pub fn is_marked(&self) -> bool {
        !self.mark().is_empty()
    }

    pub fn proof(&self) -> Proof<'_> {
        let proof = &self.bytes[self.header.encoded_len()..Layout::of(&self.header).tail_at];
        if self.header.version == 1 {
            return Proof::Signature(proof);
        }
        let (opening, tag) = proof.split_at(proof.len() - TAG_BYTES);
        Proof::Tag { opening, tag }
    }

    /// What the proof covers.
    pub fn covered(&self) -> Vec<u8> {
        [self.header.encode(), self.key_hash()].concat()
    }

    /// The wrapped key, or its hash.
    fn tail(&self) -> &[u8] {
        &self.bytes[Layout::of(&self.header).tail_at..self.bytes.len() - self.mark().len()]
    }

    fn mark(&self) -> &[u8] {
        let is_marked = self.header.version == 1 && self.bytes.len() % 2 == 1;
        &self.bytes[self.bytes.len() - usize::from(is_marked)..]
    }

    fn key_hash(&self) -> Vec<u8> {
        let hash = |key| Hash::of(&[key]).0[..Layout::of(&self.header).hash_bytes].to_vec();
        self.wrapped_key().map_or_else(|| self.tail().to_vec(), hash)
    }
}

/// What shows a recipient who made an envelope.
pub enum Proof<'a> {
    Tag {
        opening: &'a [u8],
        tag: &'a [u8],
    },
    /// Version 1.
    Signature(&'a [u8]),
}

impl pb::Collect {
    /// From a device that reads every version, and has no part of any body.
    pub fn new(request: u64) -> Self {
        Self { request, envelope_version: ENVELOPE_VERSION.into(), ..Self::default() }
    }

    /// For `kept_runs`. A sender chooses its runs' ids, and must not be able to choose another edge's name.
    pub fn run_name(grant: crate::GrantId, run: u64) -> u64 {
        let hash = Hash::of(&[&grant.0, &run.to_be_bytes()]);
        u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }
}
