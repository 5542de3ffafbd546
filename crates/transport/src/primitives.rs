//! Gives `snow` its X25519, AES-256-GCM and SHA-256 from `aws-lc-rs`, which TLS uses too. That library erases the
//! keys that it holds, and its X25519 is twice as fast as `snow`'s own.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::digest::{Context, SHA256};
use postern_wire::SigningKey;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error};

pub(super) const TAG_BYTES: usize = 16;

/// A node's static key for Noise. Cheap to clone.
#[derive(Clone)]
pub(crate) struct LinkKey(Arc<Pair>);

struct Pair {
    private: PrivateKey,
    public: [u8; 32],
}

impl LinkKey {
    pub(crate) fn of(key: &SigningKey) -> Self {
        Self::new(PrivateKey::from_private_key(&X25519, &key.link_secret()).expect("any 32 bytes are a key"))
    }

    fn new(private: PrivateKey) -> Self {
        let public = private.compute_public_key().expect("every X25519 key has a public half");
        Self(Arc::new(Pair { public: public.as_ref().try_into().expect("it has 32 bytes"), private }))
    }

    /// `snow` takes a static key as bytes, and would work out its public half for each handshake. So the key
    /// comes with the primitives, and the bytes only tell `snow` that there is one.
    pub(super) fn handshake(&self, protocol: &str) -> Result<Builder<'static>, Error> {
        Builder::with_resolver(protocol.parse()?, Box::new(self.clone())).local_private_key(&[0; 32])
    }
}

impl CryptoResolver for LinkKey {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    /// `snow` asks for one to hold the static key, and for one in which it generates the ephemeral key.
    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(Context::new(&SHA256))))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcm(None)))
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        aws_lc_rs::rand::fill(bytes).map_err(|_| Error::Rng)
    }
}

impl Dh for LinkKey {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, _: &[u8]) {}

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), Error> {
        *self = Self::new(PrivateKey::generate(&X25519).map_err(|_| Error::Rng)?);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.0.public
    }

    fn privkey(&self) -> &[u8] {
        unreachable!("only `Builder::generate_keypair` asks for it")
    }

    /// Fails for a key of small order.
    fn dh(&self, peer: &[u8], out: &mut [u8]) -> Result<(), Error> {
        agree(&self.0.private, UnparsedPublicKey::new(&X25519, &peer[..32]), Error::Dh, |secret| {
            out[..32].copy_from_slice(secret);
            Ok(())
        })
    }
}

struct Sha256(Context);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0 = Context::new(&SHA256);
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(std::mem::replace(&mut self.0, Context::new(&SHA256)).finish().as_ref());
    }
}

struct AesGcm(Option<LessSafeKey>);

impl AesGcm {
    fn key(&self) -> &LessSafeKey {
        self.0.as_ref().expect("`snow` sets a key before it uses one")
    }
}

fn nonce(count: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&count.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = Some(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes")));
    }

    fn encrypt(&self, count: u64, associated: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let (text, rest) = out.split_at_mut(plain.len());
        text.copy_from_slice(plain);
        let tag = self.key().seal_in_place_separate_tag(nonce(count), Aad::from(associated), text);
        rest[..TAG_BYTES].copy_from_slice(tag.expect("a record is short enough").as_ref());
        plain.len() + TAG_BYTES
    }

    fn decrypt(&self, count: u64, associated: &[u8], sealed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let (text, tag) = sealed.split_last_chunk::<TAG_BYTES>().ok_or(Error::Decrypt)?;
        let out = out.get_mut(..text.len()).ok_or(Error::Decrypt)?;
        let opened = self.key().open_separate_gather(nonce(count), Aad::from(associated), text, tag, out);
        opened.map(|()| text.len()).map_err(|_| Error::Decrypt)
    }
}
