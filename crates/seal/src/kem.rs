//! HPKE's DHKEM(X25519, HKDF-SHA256) in base mode, with the curve from `aws-lc-rs`, which is twice as fast.
//! The types and the key derivation remain the `hpke` crate's.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Plain};
use hpke::rand_core::CryptoRng;
use hpke::{Deserializable, HpkeError, Serializable};
use zeroize::Zeroizing;

/// `"KEM"` and its id.
const SUITE_ID: &[u8] = b"KEM\x00\x20";

pub(crate) struct Kem;

impl hpke::Kem for Kem {
    type PublicKey = <Plain as hpke::Kem>::PublicKey;
    type PrivateKey = <Plain as hpke::Kem>::PrivateKey;
    type EncappedKey = <Plain as hpke::Kem>::EncappedKey;
    type NSecret = <Plain as hpke::Kem>::NSecret;
    const KEM_ID: u16 = Plain::KEM_ID;

    fn sk_to_pk(key: &Self::PrivateKey) -> Self::PublicKey {
        Plain::sk_to_pk(key)
    }

    fn derive_keypair(seed: &[u8]) -> (Self::PrivateKey, Self::PublicKey) {
        Plain::derive_keypair(seed)
    }

    fn encap_with_rng(
        recipient: &Self::PublicKey,
        sender: Option<(&Self::PrivateKey, &Self::PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        assert!(sender.is_none(), "only base mode is used");
        let (mut ephemeral, recipient) = (Zeroizing::new([0; 32]), recipient.to_bytes());
        rng.fill_bytes(&mut *ephemeral);
        let (key, enc) = pair(&*ephemeral);
        let secret = shared_secret(&key, &recipient, [&enc, &recipient]).ok_or(HpkeError::EncapError)?;
        Ok((secret, Deserializable::from_bytes(&enc)?))
    }

    fn decap(
        recipient: &Self::PrivateKey,
        sender: Option<&Self::PublicKey>,
        enc: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        assert!(sender.is_none(), "only base mode is used");
        let ((key, public), enc) = (pair(&recipient.to_bytes()), enc.to_bytes());
        shared_secret(&key, &enc, [&enc, &public]).ok_or(HpkeError::DecapError)
    }
}

pub(crate) fn pair(bytes: &[u8]) -> (PrivateKey, [u8; 32]) {
    let key = PrivateKey::from_private_key(&X25519, bytes).expect("any 32 bytes are a key");
    let public = key.compute_public_key().expect("every X25519 key has a public half");
    (key, public.as_ref().try_into().expect("an X25519 key has 32 bytes"))
}

/// `None` for a peer's key of small order.
fn shared_secret(key: &PrivateKey, peer: &[u8], context: [&[u8]; 2]) -> Option<SharedSecret<Kem>> {
    let mut secret = SharedSecret::<Kem>::default();
    let derive = |agreed: &[u8]| {
        HkdfSha256::extract_and_expand(agreed, SUITE_ID, &context.concat(), &mut secret.0).map_err(drop)
    };
    agree(key, UnparsedPublicKey::new(&X25519, peer), (), derive).ok()?;
    Some(secret)
}
