//! One secret for each position of a stretch. A later secret gives no way back to an earlier one.

use aws_lc_rs::{constant_time, hmac};
use postern_wire::{Header, TAG_BYTES};
use zeroize::Zeroizing;

use crate::mac;

const NEXT: &[u8] = &[1];
const PAD: &[u8] = &[2];
const TAG: &[u8] = &[3];

#[derive(Clone)]
pub(crate) struct Ratchet {
    /// The step whose secret this is.
    step: u64,
    secret: Zeroizing<[u8; 32]>,
}

/// The secret of one position.
pub(crate) struct Secret(hmac::Key);

impl Ratchet {
    pub(crate) fn new(secret: Zeroizing<[u8; 32]>) -> Self {
        Self { step: 0, secret }
    }

    pub(crate) fn has_passed(&self, step: u64) -> bool {
        self.step > step
    }

    /// Gives a step's secret, and forgets it and all before it. The caller has checked that it has not passed.
    pub(crate) fn take(&mut self, step: u64) -> Secret {
        loop {
            let key = hmac::Key::new(hmac::HMAC_SHA256, &*self.secret);
            (self.step, self.secret) = (self.step + 1, mac(&key, &[NEXT]));
            if self.has_passed(step) {
                return Secret(key);
            }
        }
    }
}

impl Secret {
    /// Wraps a key, or unwraps it. A copied machine repeats this secret, but the header names the body,
    /// and so no pad covers two keys.
    pub(crate) fn mask(&self, header: &Header, key: &[u8]) -> [u8; 32] {
        let pad = mac(&self.0, &[PAD, &header.encode()]);
        std::array::from_fn(|index| key[index] ^ pad[index])
    }

    pub(crate) fn tag(&self, covered: &[u8]) -> [u8; TAG_BYTES] {
        *mac(&self.0, &[TAG, covered]).first_chunk().expect("a tag is shorter than a hash")
    }

    pub(crate) fn verifies(&self, covered: &[u8], tag: &[u8]) -> bool {
        constant_time::verify_slices_are_equal(&self.tag(covered), tag).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_used_secret_is_not_kept() {
        let mut ratchet = Ratchet::new([1; 32].into());
        let used = ratchet.take(0).tag(b"");
        assert!(ratchet.has_passed(0));
        assert_ne!(Ratchet::new(ratchet.secret).take(0).tag(b""), used);
    }
}
