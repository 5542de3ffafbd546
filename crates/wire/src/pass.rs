//! A pass names a caller before any public-key work. It only orders a relay's queue of handshakes, and
//! authorizes nothing. `docs/protocol.md` has the format.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use bytes::Bytes;

use crate::PublicKey;

/// A device's or a relay's id.
type Holder = [u8; 16];
type KnockNonce = [u8; 12];

/// What all relays have from the authority. It makes passes, and checks knocks.
#[derive(Clone, PartialEq, Eq)]
pub struct PassKey([u8; 32]);

/// One holder's. It is never shown itself: each dial shows a new [`Knock`].
pub struct Pass {
    /// The same for all holders. It hides from outsiders who knocks.
    cloak: [u8; 32],
    secret: [u8; 32],
}

/// Good for one handshake with one relay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Knock(pub [u8; 60]);

fn mac(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 32] {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    context.sign().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"))
}

impl PassKey {
    pub fn derive(secret: &[u8; 32], generation: u64) -> Self {
        Self(mac(secret, &[b"postern/1/pass-key", &generation.to_be_bytes()]))
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }

    pub fn to_bytes(&self) -> Bytes {
        self.0.to_vec().into()
    }

    pub fn pass(&self, holder: Holder) -> Pass {
        Pass { cloak: self.cloak(), secret: self.secret(holder) }
    }

    /// Whose pass made the knock, if it was made for this relay.
    pub fn holder(&self, knock: &Knock, relay: PublicKey) -> Option<Holder> {
        let (nonce, mut sealed) = (knock.nonce(), knock.0);
        let (cipher, sealed) = (cipher(&self.cloak()), &mut sealed[nonce.len()..]);
        let opened = cipher.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), sealed).ok()?;
        let (holder, proof) = opened.split_first_chunk()?;
        verify_slices_are_equal(proof, &prove(&self.secret(*holder), nonce, relay)).ok().map(|()| *holder)
    }

    fn cloak(&self) -> [u8; 32] {
        mac(&self.0, &[b"postern/1/pass-cloak"])
    }

    fn secret(&self, holder: Holder) -> [u8; 32] {
        mac(&self.0, &[b"postern/1/pass-secret", &holder])
    }
}

fn prove(secret: &[u8; 32], nonce: KnockNonce, relay: PublicKey) -> [u8; 16] {
    *mac(secret, &[&nonce, &relay.0]).first_chunk().expect("it is half of the tag")
}

impl Pass {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (cloak, secret) = bytes.split_first_chunk()?;
        Some(Self { cloak: *cloak, secret: secret.try_into().ok()? })
    }

    pub fn to_bytes(&self) -> Bytes {
        [self.cloak, self.secret].concat().into()
    }

    /// The nonce must be new, and look random.
    pub fn knock(&self, holder: Holder, relay: PublicKey, nonce: KnockNonce) -> Knock {
        let mut sealed = [holder, prove(&self.secret, nonce, relay)].concat();
        cipher(&self.cloak)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed)
            .expect("32 bytes can be sealed");
        Knock([&nonce[..], &sealed].concat().try_into().expect("12, 32 and 16 bytes make a knock"))
    }
}

impl Knock {
    const ALPN_PREFIX: &[u8] = b"postern-knock/1:";

    /// It travels as a protocol name that no server picks.
    pub fn to_alpn(&self) -> Vec<u8> {
        [Self::ALPN_PREFIX, &self.0].concat()
    }

    pub fn from_alpn(name: &[u8]) -> Option<Self> {
        name.strip_prefix(Self::ALPN_PREFIX)?.try_into().ok().map(Self)
    }

    pub fn nonce(&self) -> KnockNonce {
        *self.0.first_chunk().expect("a knock begins with its nonce")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_knock_names_its_holder_to_one_relay_and_no_holder_can_name_another() {
        let (key, relay) = (PassKey::derive(&[1; 32], 0), PublicKey([2; 32]));
        let pass = Pass::parse(&key.pass([3; 16]).to_bytes()).unwrap();
        let knock = Knock::from_alpn(&pass.knock([3; 16], relay, [4; 12]).to_alpn()).unwrap();
        assert_eq!(key.holder(&knock, relay), Some([3; 16]));
        assert_eq!(key.holder(&knock, PublicKey([5; 32])), None);
        assert_eq!(PassKey::derive(&[1; 32], 1).holder(&knock, relay), None);
        assert_eq!(key.holder(&pass.knock([6; 16], relay, [4; 12]), relay), None);
        for index in 0..knock.0.len() {
            let mut changed = knock;
            changed.0[index] ^= 1;
            assert_eq!(key.holder(&changed, relay), None);
        }
        let next = pass.knock([3; 16], relay, [7; 12]);
        assert!(knock.0.windows(4).zip(next.0.windows(4)).all(|(first, second)| first != second));
    }
}
