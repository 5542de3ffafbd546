use aws_lc_rs::aead::{Aad, Nonce};
use aws_lc_rs::hmac;
use bytes::Bytes;
use postern_wire::Entropy;
use postern_wire::limits::{CHUNK_BYTES, CHUNK_PLAIN_BYTES, CHUNK_TAG_BYTES};
use zeroize::Zeroizing;

use crate::{SealError, aes_gcm, mac};

/// The same in every bundle that carries one order, so that a recipient can drop the later ones. No key comes from it.
pub type RepeatId = [u8; 16];

/// What a plaintext holds. Each chunk's nonce says so.
#[derive(Clone, Copy)]
enum Form {
    Payload = 0,
    IdAndPayload = 1,
}

/// Encrypts exactly one payload.
#[derive(Clone)]
pub struct PayloadKey(Zeroizing<[u8; 32]>);

impl PayloadKey {
    /// Draws a key and encrypts `payload` under it. An empty payload still has one chunk.
    pub fn seal(payload: &[u8], entropy: &mut Entropy) -> (Self, Bytes) {
        Self::seal_as(Form::Payload, payload, entropy)
    }

    pub fn seal_with_id(id: RepeatId, payload: &[u8], entropy: &mut Entropy) -> (Self, Bytes) {
        Self::seal_as(Form::IdAndPayload, &Zeroizing::new([&id, payload].concat()), entropy)
    }

    fn seal_as(form: Form, payload: &[u8], entropy: &mut Entropy) -> (Self, Bytes) {
        // Two copies of a machine may draw the same. They still share a key only if they encrypt the same.
        let drawn = hmac::Key::new(hmac::HMAC_SHA256, &*Zeroizing::new(entropy.secret()));
        let key = Self(mac(&drawn, &[&[form as u8], payload]));
        let cipher = aes_gcm(key.as_bytes());
        let count = payload.len().div_ceil(CHUNK_PLAIN_BYTES).max(1);
        let mut body = Vec::with_capacity(payload.len() + count * CHUNK_TAG_BYTES);
        for index in 0..count {
            let rest = &payload[index * CHUNK_PLAIN_BYTES..];
            let start = body.len();
            body.extend_from_slice(&rest[..rest.len().min(CHUNK_PLAIN_BYTES)]);
            let tag = cipher
                .seal_in_place_separate_tag(nonce(form, index, count), Aad::empty(), &mut body[start..])
                .expect("a chunk is far below the cipher's limit");
            body.extend_from_slice(tag.as_ref());
        }
        (key, body.into())
    }

    /// For a body without an id.
    pub fn open(&self, body: &[u8]) -> Result<Vec<u8>, SealError> {
        self.open_as(Form::Payload, body)
    }

    /// For a body with an id or without.
    pub fn open_any(&self, body: &[u8]) -> Result<(Option<RepeatId>, Bytes), SealError> {
        if let Ok(payload) = self.open(body) {
            return Ok((None, payload.into()));
        }
        let plain = Bytes::from(self.open_as(Form::IdAndPayload, body)?);
        let (id, payload) = plain.split_first_chunk().ok_or(SealError::Unopenable)?;
        Ok((Some(*id), plain.slice_ref(payload)))
    }

    fn open_as(&self, form: Form, body: &[u8]) -> Result<Vec<u8>, SealError> {
        if body.is_empty() {
            return Err(SealError::Unopenable);
        }
        let cipher = aes_gcm(self.as_bytes());
        let count = body.len().div_ceil(CHUNK_BYTES);
        let mut payload = Vec::with_capacity(body.len());
        for (index, chunk) in body.chunks(CHUNK_BYTES).enumerate() {
            let start = payload.len();
            payload.extend_from_slice(chunk);
            let opened = cipher.open_in_place(nonce(form, index, count), Aad::empty(), &mut payload[start..]);
            let length = opened.map_err(|_| SealError::Unopenable)?.len();
            payload.truncate(start + length);
        }
        Ok(payload)
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// For an outbox whose recipient has not joined yet.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

/// Counting the chunks and marking the last one exposes a body that was reordered or cut short.
fn nonce(form: Form, index: usize, count: usize) -> Nonce {
    let mut bytes = [0; 12];
    bytes[0] = form as u8;
    bytes[3..11].copy_from_slice(&(index as u64).to_be_bytes());
    bytes[11] = u8::from(index + 1 == count);
    Nonce::assume_unique_for_key(bytes)
}
