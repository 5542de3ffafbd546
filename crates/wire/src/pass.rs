//! Secrets that all relays can derive, and that tell their own callers from strangers. A device has a *pass*,
//! and a relay shows a *knock*. Neither authorizes anything. `docs/protocol.md` has the pass's format.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use bytes::Bytes;

use crate::{DeviceId, PublicKey, RelayId};

/// Differs from dial to dial, so that a replay can be told.
pub type DialNonce = [u8; 12];
/// Says which pass a device has.
pub type PassCheck = [u8; 4];

/// What all relays have from the authority. It makes passes and knocks.
#[derive(Clone, PartialEq, Eq)]
pub struct PassKey([u8; 32]);

/// One device's pre-shared key for Noise. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pass([u8; 32]);

/// Good for one TLS handshake from one relay to another. It hides nothing: a relay's id is no secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Knock {
    pub nonce: DialNonce,
    pub caller: RelayId,
    proof: [u8; 16],
}

pub(crate) fn mac(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 32] {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    parts.iter().for_each(|part| context.update(part));
    context.sign().as_ref().try_into().expect("SHA-256 gives 32 bytes")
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

    pub fn pass(&self, device: DeviceId) -> Pass {
        Pass(mac(&self.0, &[b"postern/1/pass", &device.0]))
    }

    /// The nonce must be new.
    pub fn knock(&self, caller: RelayId, callee: PublicKey, nonce: DialNonce) -> Knock {
        let proof = mac(&self.0, &[b"postern/1/knock", &caller.0, &callee.0, &nonce]);
        Knock { nonce, caller, proof: *proof.first_chunk().expect("it is half of the tag") }
    }

    pub fn has_made(&self, knock: &Knock, callee: PublicKey) -> bool {
        verify_slices_are_equal(&knock.proof, &self.knock(knock.caller, callee, knock.nonce).proof).is_ok()
    }
}

impl Pass {
    /// Refuses the pass of a relay that does not speak Noise, whose first half is another.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (mark, secret) = bytes.split_first_chunk()?;
        let pass = Self(secret.try_into().ok()?);
        (pass.mark() == *mark).then_some(pass)
    }

    /// The first half tells a pass from what relays of release 0.2.0 gave, which a phone may still have stored.
    pub fn to_bytes(self) -> Bytes {
        [self.mark(), self.0].concat().into()
    }

    pub fn secret(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn check(&self) -> PassCheck {
        *self.mark().first_chunk().expect("the mark is longer")
    }

    fn mark(&self) -> [u8; 32] {
        mac(&self.0, &[b"postern/1/pass-mark"])
    }
}

impl Knock {
    const ALPN_PREFIX: &[u8] = b"postern-knock/2:";

    /// It travels as a protocol name that no server picks.
    pub fn to_alpn(&self) -> Vec<u8> {
        [Self::ALPN_PREFIX, &self.nonce, &self.caller.0, &self.proof].concat()
    }

    pub fn from_alpn(name: &[u8]) -> Option<Self> {
        let (nonce, rest) = name.strip_prefix(Self::ALPN_PREFIX)?.split_first_chunk()?;
        let (caller, proof) = rest.split_first_chunk()?;
        Some(Self { nonce: *nonce, caller: RelayId(*caller), proof: proof.try_into().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_knock_is_good_at_one_relay_under_one_key_and_only_as_it_was_made() {
        let (key, relay) = (PassKey::derive(&[1; 32], 0), PublicKey([2; 32]));
        let name = key.knock(RelayId([3; 16]), relay, [4; 12]).to_alpn();
        let knock = Knock::from_alpn(&name).unwrap();
        assert!(key.has_made(&knock, relay));
        assert!(!key.has_made(&knock, PublicKey([5; 32])));
        assert!(!PassKey::derive(&[1; 32], 1).has_made(&knock, relay));
        for index in 0..name.len() {
            let mut changed = name.clone();
            changed[index] ^= 1;
            assert!(Knock::from_alpn(&changed).is_none_or(|knock| !key.has_made(&knock, relay)));
        }
    }

    #[test]
    fn two_passes_have_nothing_in_common_and_one_without_its_mark_is_refused() {
        let key = PassKey::derive(&[1; 32], 0);
        let [one, other] = [3, 4].map(|id| key.pass(DeviceId([id; 16])).to_bytes());
        assert!(one.windows(4).all(|part| other.windows(4).all(|others| others != part)));
        assert!(Pass::parse(&one) == Some(key.pass(DeviceId([3; 16]))));
        assert!(Pass::parse(&[&other[..32], &one[32..]].concat()).is_none());
    }
}
