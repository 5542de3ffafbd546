//! End-to-end encryption. A relay never links this crate.
//!
//! A payload is encrypted once under a [`PayloadKey`], and that key is wrapped for each recipient by a
//! [`Sealer`], which does public-key work once for a stretch of a run, as the recipient's [`Opener`] does.
//! No type that holds a key has `Debug`.

mod backup;
mod body;
mod kem;
mod kept;
mod keys;
mod names;
mod opener;
mod ratchet;
mod sealer;
mod stretch;
pub mod threads;
mod version1;

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey, UnboundKey};
use aws_lc_rs::hmac;
use zeroize::Zeroizing;

pub use body::{MARK_BYTES, PayloadKey, RepeatId};
pub use kept::{open_request, seal_request};
pub use keys::{SealingKey, SealingPublicKey};
pub use names::NamesKey;
pub use opener::{Opener, Rejected, Verified};
pub use sealer::Sealer;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the key is malformed or weak")]
    BadKey,
    /// Says no more, so that it tells a forger nothing.
    #[error("the ciphertext does not open with this key")]
    Unopenable,
}

fn aes_gcm(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("callers pass 32 bytes"))
}

fn mac(key: &hmac::Key, parts: &[&[u8]]) -> Zeroizing<[u8; 32]> {
    let mut context = hmac::Context::with_key(key);
    parts.iter().for_each(|part| context.update(part));
    Zeroizing::new(context.sign().as_ref().try_into().expect("callers use SHA-256"))
}
