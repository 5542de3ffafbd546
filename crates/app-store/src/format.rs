//! The bytes of a file: a header, and then frames. A frame is its length, a nonce and its sealed changes, and is
//! followed by the long values that it names. Those are sealed apart, so that a start need not read them.
//!
//! The cipher's tag is the checksum. It is ChaCha20-Poly1305, since WebAssembly has no instructions for AES.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use postern_device_core::{Error, Result};
use postern_wire::Hash;
use serde::{Deserialize, Serialize};

pub(crate) const HEADER_BYTES: u64 = 4_096;
pub(crate) const LENGTH_BYTES: u64 = 4;
/// Every later format must keep the header's size and hash, and change only this.
const MARK: &[u8] = b"postern app store 1\n";
const HASHED_BYTES: usize = HEADER_BYTES as usize - size_of::<Hash>();

pub(crate) type NonceBytes = [u8; NONCE_LEN];

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    /// Rises with each compaction.
    pub generation: u64,
    pub label: Vec<u8>,
    /// Also binds the frames to this header.
    nonce: NonceBytes,
    key_check: Vec<u8>,
}

impl Header {
    pub(crate) fn new(cipher: &Cipher, generation: u64, label: &[u8]) -> Result<Self> {
        let (nonce, key_check) = cipher.seal(MARK, Vec::new())?;
        Ok(Self { generation, label: label.into(), nonce, key_check })
    }

    pub(crate) fn takes(&self, cipher: &Cipher) -> bool {
        cipher.open(self.nonce, MARK, &self.key_check).is_some()
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(self, MARK.to_vec()).map_err(Error::damaged)?;
        if bytes.len() > HASHED_BYTES {
            return Err(Error::BadInput("the store's label is too long"));
        }
        bytes.resize(HASHED_BYTES, 0);
        bytes.extend(Hash::of(&[&bytes]).0);
        Ok(bytes)
    }

    /// `None` if it is torn or damaged.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Option<Self>> {
        let (hashed, hash) = bytes.split_at(HASHED_BYTES);
        if Hash::of(&[hashed]).0 != hash {
            return Ok(None);
        }
        let fields = hashed.strip_prefix(MARK).ok_or_else(|| Error::damaged("it has a later format"))?;
        postcard::from_bytes(fields).map(Some).map_err(Error::damaged)
    }

    fn place(&self, at: u64) -> Vec<u8> {
        [&self.nonce[..], &at.to_be_bytes()].concat()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Deleted,
    Short(Bytes),
    Long(Sealed),
}

/// Names a long value. Only that one opens with its nonce, wherever a compaction has moved it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sealed {
    nonce: NonceBytes,
    pub length: u64,
}

pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("its keys have 32 bytes")))
    }

    pub(crate) fn seal_frame(
        &self,
        header: &Header,
        at: u64,
        changes: &[(Bytes, Change)],
    ) -> Result<Vec<u8>> {
        let plain = postcard::to_stdvec(changes).map_err(Error::damaged)?;
        let (nonce, sealed) = self.seal(&header.place(at), plain)?;
        let length = u32::try_from(NONCE_LEN + sealed.len()).map_err(|_| Error::DiskFull)?;
        Ok([&length.to_be_bytes()[..], &nonce, &sealed].concat())
    }

    pub(crate) fn open_frame(&self, header: &Header, at: u64, frame: &[u8]) -> Option<Vec<(Bytes, Change)>> {
        let (nonce, sealed) = frame[LENGTH_BYTES as usize..].split_first_chunk()?;
        postcard::from_bytes(&self.open(*nonce, &header.place(at), sealed)?).ok()
    }

    pub(crate) fn seal_value(&self, value: Vec<u8>) -> Result<(Sealed, Bytes)> {
        let (nonce, bytes) = self.seal(&[], value)?;
        Ok((Sealed { nonce, length: bytes.len() as u64 }, bytes.into()))
    }

    pub(crate) fn open_value(&self, sealed: Sealed, bytes: &[u8]) -> Option<Bytes> {
        self.open(sealed.nonce, &[], bytes).map(Bytes::from)
    }

    /// Nonces are random, since a write that fails or is torn leaves its place to another.
    fn seal(&self, bound_to: &[u8], mut bytes: Vec<u8>) -> Result<(NonceBytes, Vec<u8>)> {
        let mut nonce = NonceBytes::default();
        aws_lc_rs::rand::fill(&mut nonce)
            .and_then(|()| {
                let nonce = Nonce::assume_unique_for_key(nonce);
                self.0.seal_in_place_append_tag(nonce, Aad::from(bound_to), &mut bytes)
            })
            .map_err(|_| Error::Io("the store could not encrypt".into()))?;
        Ok((nonce, bytes))
    }

    fn open(&self, nonce: NonceBytes, bound_to: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (mut bytes, nonce) = (sealed.to_vec(), Nonce::assume_unique_for_key(nonce));
        let length = self.0.open_in_place(nonce, Aad::from(bound_to), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }
}
