use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use postern_wire::Entropy;
use zeroize::Zeroizing;

use crate::SealError;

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
        SealingPublicKey(crate::kem::pair(self.as_bytes()).1)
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
}
