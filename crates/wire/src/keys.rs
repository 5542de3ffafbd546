use std::sync::Arc;

use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::MontgomeryPoint;

use crate::ids::byte_string;
use crate::signed::signing_input;
use crate::{Entropy, Hash, NetworkId, Partition};

byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);

impl PublicKey {
    pub fn verifies(&self, message: &[u8], signature: &[u8]) -> bool {
        #[cfg(debug_assertions)]
        if crate::OwnSignatures::include(*self, message, signature) {
            return true;
        }
        crate::verify::verify(&self.0, message, signature)
    }

    pub fn verifies_as(&self, kind: &str, network: NetworkId, content: &[&[u8]], signature: &[u8]) -> bool {
        self.verifies(&signing_input(kind, network, content), signature)
    }

    /// Anyone can sign for a key of small order, so none may be enrolled.
    pub fn is_strong(&self) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }

    /// The same point as an X25519 key (RFC 7748, section 4.1), which is its holder's static key in Noise. So whatever
    /// vouches for this key vouches for that one. `None` unless it [is strong](Self::is_strong).
    pub fn link_key(&self) -> Option<[u8; 32]> {
        let key = ed25519_dalek::VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())?;
        Some(key.to_montgomery().0)
    }

    /// What [`Self::link_key`] leaves out.
    pub fn sign_bit(&self) -> u8 {
        self.0[31] >> 7
    }

    pub fn from_link_key(link_key: [u8; 32], sign_bit: u8) -> Option<Self> {
        let point = (sign_bit <= 1).then(|| MontgomeryPoint(link_key).to_edwards(sign_bit))??;
        Some(Self(point.compress().0))
    }

    /// Spreads the callers that do not say which they belong to.
    pub fn any_partition(&self, count: Partition) -> Partition {
        let [a, b, c, d, ..] = self.0;
        u32::from_le_bytes([a, b, c, d]) % count.max(1)
    }

    /// The id of the network whose root key this is.
    pub fn network(&self) -> NetworkId {
        NetworkId(Hash::of(&[&self.0]).first_half())
    }
}

/// An Ed25519 private key. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub struct SigningKey {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl SigningKey {
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self::from_seed(entropy.bytes())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self { seed, pair: Arc::new(pair) }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey::parse(self.pair.public_key().as_ref()).expect("an Ed25519 key has 32 bytes")
    }

    /// The private half of [`PublicKey::link_key`]: the scalar of RFC 8032, which X25519 clamps in the same way.
    pub fn link_secret(&self) -> [u8; 32] {
        *digest(&SHA512, &self.seed).as_ref().first_chunk().expect("it is half of the hash")
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        let signature =
            self.pair.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        #[cfg(debug_assertions)]
        crate::OwnSignatures::note(self.public(), message, signature);
        signature
    }

    /// No signature of one kind or network passes for another's.
    pub fn sign_as(&self, kind: &str, network: NetworkId, content: &[&[u8]]) -> [u8; 64] {
        self.sign(&signing_input(kind, network, content))
    }
}
