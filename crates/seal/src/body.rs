use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use aws_lc_rs::{constant_time, hmac};
use bytes::Bytes;
use postern_wire::limits::{CHUNK_BYTES, CHUNK_PLAIN_BYTES, CHUNK_TAG_BYTES};
use postern_wire::{Entropy, Hash};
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

/// In deriving a key, these stand in the place of a [`Form`].
const FOR_A_MARKED_TEXT: u8 = 2;
const FOR_A_PIECE: u8 = 3;
const MARK_START: &str = "postern-files ";
pub const MARK_BYTES: usize = MARK_START.len() + 32;

/// Encrypts exactly one payload.
#[derive(Clone)]
pub struct PayloadKey(Zeroizing<[u8; 32]>);

impl PayloadKey {
    /// Draws a key and encrypts `payload` under it. An empty payload still has one chunk.
    pub fn seal(payload: &[u8], entropy: &mut Entropy) -> (Self, Bytes) {
        Self::seal_as(Form::Payload, payload, &Zeroizing::new(entropy.secret()))
    }

    /// The key comes from the `secret` and the plaintext, so the same three always give the same body.
    pub fn seal_with_id(id: RepeatId, payload: &[u8], secret: &[u8; 32]) -> (Self, Bytes) {
        Self::seal_as(Form::IdAndPayload, &Zeroizing::new([&id, payload].concat()), secret)
    }

    /// `file_so_far` is the hash of the file up to the piece's end, which spares a pass over the piece.
    pub fn seal_piece(piece: &[u8], file_so_far: Hash, secret: &[u8; 32]) -> (Self, Bytes) {
        Self::derive(secret, FOR_A_PIECE, &file_so_far.0).encrypt(Form::Payload, piece)
    }

    /// Seals `text` and a mark behind it, which no other bundle can have. So no payload can pass for a marked one.
    pub fn seal_marked(text: &[u8], entropy: &mut Entropy) -> (Self, Bytes) {
        let key = Self::derive(&Zeroizing::new(entropy.secret()), FOR_A_MARKED_TEXT, text);
        let marked = Zeroizing::new([text, key.mark().as_bytes()].concat());
        key.encrypt(Form::Payload, &marked)
    }

    /// The text, if this payload is from [`Self::seal_marked`].
    pub fn unmark<'a>(&self, payload: &'a [u8]) -> Option<&'a [u8]> {
        let (text, mark) = payload.split_last_chunk::<MARK_BYTES>()?;
        (mark.starts_with(MARK_START.as_bytes()) && mark == self.mark().as_bytes()).then_some(text)
    }

    fn mark(&self) -> String {
        format!("{MARK_START}{:.32}", Hash::of(&[b"postern/1/files\0", self.as_bytes()]))
    }

    fn seal_as(form: Form, payload: &[u8], secret: &[u8; 32]) -> (Self, Bytes) {
        Self::derive(secret, form as u8, payload).encrypt(form, payload)
    }

    /// Two copies of a machine may draw the same secret. They still share a key only if they encrypt the same.
    fn derive(secret: &[u8; 32], purpose: u8, content: &[u8]) -> Self {
        Self(mac(&hmac::Key::new(hmac::HMAC_SHA256, secret), &[&[purpose], content]))
    }

    fn encrypt(self, form: Form, payload: &[u8]) -> (Self, Bytes) {
        let cipher = aes_gcm(self.as_bytes());
        let count = payload.len().div_ceil(CHUNK_PLAIN_BYTES).max(1);
        let mut body = Vec::with_capacity(payload.len() + count * CHUNK_TAG_BYTES);
        for index in 0..count {
            let rest = &payload[index * CHUNK_PLAIN_BYTES..];
            let start = body.len();
            body.extend_from_slice(&rest[..rest.len().min(CHUNK_PLAIN_BYTES)]);
            let nonce = nonce(form, index, count);
            let tag = encrypt(&cipher, nonce, &mut body[start..]);
            body.extend_from_slice(&if index == 0 { self.commitment(nonce, tag) } else { tag });
        }
        (self, body.into())
    }

    /// Opens a body with an id or without, that came in an envelope of this version.
    pub fn open(&self, version: u8, body: &[u8]) -> Result<(Option<RepeatId>, Bytes), SealError> {
        let commits = version >= 3;
        if let Some(payload) = self.open_as(Form::Payload, commits, body) {
            return Ok((None, payload.into()));
        }
        let plain =
            Bytes::from(self.open_as(Form::IdAndPayload, commits, body).ok_or(SealError::Unopenable)?);
        let (id, payload) = plain.split_first_chunk().ok_or(SealError::Unopenable)?;
        Ok((Some(*id), plain.slice_ref(payload)))
    }

    fn open_as(&self, form: Form, commits: bool, body: &[u8]) -> Option<Vec<u8>> {
        let cipher = aes_gcm(self.as_bytes());
        let count = body.len().div_ceil(CHUNK_BYTES);
        let mut payload = Vec::with_capacity(body.len());
        for (index, chunk) in body.chunks(CHUNK_BYTES).enumerate() {
            let (start, nonce) = (payload.len(), nonce(form, index, count));
            payload.extend_from_slice(chunk);
            let text = &mut payload[start..];
            let length = if commits && index == 0 {
                self.open_committed(&cipher, nonce, text)?
            } else {
                cipher.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), text).ok()?.len()
            };
            payload.truncate(start + length);
        }
        (count > 0).then_some(payload)
    }

    /// Decrypts a first chunk in place, and returns the length of its plaintext.
    ///
    /// The library decrypts only with GCM's own tag, which the chunk does not carry. But GCM's keystream is the same
    /// both ways: encrypting the ciphertext gives the plaintext, and encrypting that gives the tag.
    fn open_committed(&self, cipher: &LessSafeKey, nonce: [u8; 12], chunk: &mut [u8]) -> Option<usize> {
        let (text, claimed) = chunk.split_last_chunk_mut::<CHUNK_TAG_BYTES>()?;
        encrypt(cipher, nonce, text);
        let tag = encrypt(cipher, nonce, &mut text.to_vec());
        constant_time::verify_slices_are_equal(&self.commitment(nonce, tag), claimed).ok()?;
        Some(text.len())
    }

    /// What a body's first chunk carries in place of GCM's tag: Chan and Rogaway's CTX.
    ///
    /// GCM's tag is linear, so a sender can solve for one body that opens under two keys, and give two recipients
    /// different orders under one bundle id. With the key hashed in, that takes a collision on 16 bytes of SHA-256,
    /// which is as hard as giving two bodies one id.
    fn commitment(&self, nonce: [u8; 12], tag: [u8; CHUNK_TAG_BYTES]) -> [u8; CHUNK_TAG_BYTES] {
        Hash::of(&[b"postern/1/commit\0", self.as_bytes(), &nonce, &tag]).first_half()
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
fn nonce(form: Form, index: usize, count: usize) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[0] = form as u8;
    bytes[3..11].copy_from_slice(&(index as u64).to_be_bytes());
    bytes[11] = u8::from(index + 1 == count);
    bytes
}

fn encrypt(cipher: &LessSafeKey, nonce: [u8; 12], text: &mut [u8]) -> [u8; CHUNK_TAG_BYTES] {
    let tag = cipher.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), text);
    tag.expect("a chunk is far below the cipher's limit").as_ref().try_into().expect("GCM's tag has 16 bytes")
}
