use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use postern_wire::{Entropy, Header, NetworkId, WRAPPED_KEY_BYTES};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use zeroize::Zeroizing;

use crate::{PayloadKey, SealError};

/// A device's X25519 private key.
#[derive(Clone)]
pub struct SealingKey(Zeroizing<[u8; 32]>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SealingPublicKey(pub [u8; 32]);

impl SealingKey {
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self::from_bytes(entropy.bytes())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn public(&self) -> SealingPublicKey {
        let key = PrivateKey::from_private_key(&X25519, self.as_bytes()).expect("any 32 bytes are a key");
        let public = key.compute_public_key().expect("every X25519 key has a public half");
        SealingPublicKey::parse(public.as_ref()).expect("an X25519 key has 32 bytes")
    }

    /// Fails unless the key was wrapped for this device, network and header.
    pub fn unwrap_key(
        &self,
        wrapped: &[u8; WRAPPED_KEY_BYTES],
        network: NetworkId,
        header: &Header,
    ) -> Result<PayloadKey, SealError> {
        let (encapsulated, ciphertext) = wrapped.split_at(32);
        let encapsulated = EncapsulatedSecret(encapsulated.to_vec());
        let key = HPKE
            .open(&encapsulated, &info(network, header), &[], ciphertext, &self.0.to_vec().into())
            .map(Zeroizing::new)
            .map_err(|_| SealError::Unopenable)?;
        key[..].try_into().map(PayloadKey::from_bytes).map_err(|_| SealError::Unopenable)
    }
}

impl SealingPublicKey {
    pub fn parse(bytes: &[u8]) -> Result<Self, SealError> {
        bytes.try_into().map(Self).map_err(|_| SealError::BadKey)
    }

    /// A key of small order gives every sender the same secret, so nothing can be sealed to it.
    pub fn is_strong(&self) -> bool {
        let probe = PrivateKey::from_private_key(&X25519, &[1; 32]).expect("any 32 bytes are a key");
        agree(&probe, UnparsedPublicKey::new(&X25519, &self.0), (), |_| Ok(())).is_ok()
    }

    /// HPKE draws its ephemeral key from the operating system, so these bytes differ between two runs
    /// of one simulation. Nothing decides by them.
    pub fn wrap_key(
        &self,
        key: &PayloadKey,
        network: NetworkId,
        header: &Header,
    ) -> Result<[u8; WRAPPED_KEY_BYTES], SealError> {
        let (encapsulated, ciphertext) = HPKE
            .seal(&info(network, header), &[], key.as_bytes(), &HpkePublicKey(self.0.to_vec()))
            .map_err(|_| SealError::BadKey)?;
        [encapsulated.0, ciphertext].concat().try_into().map_err(|_| SealError::BadKey)
    }
}

/// The header goes in `info` rather than the associated data, since every HPKE library's one-shot call takes it.
fn info(network: NetworkId, header: &Header) -> Vec<u8> {
    [&b"postern/1/key\0"[..], &network.0, &header.encode()].concat()
}
