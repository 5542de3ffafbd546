//! End-to-end encryption. A relay never links this crate.
//!
//! A payload is encrypted once under a [`PayloadKey`], and that key is wrapped for each recipient's
//! [`SealingKey`]. No type that holds a key has `Debug`.

mod body;
mod names;
mod wrap;

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey, UnboundKey};

pub use body::{PayloadKey, RepeatId};
pub use names::NamesKey;
pub use wrap::{SealingKey, SealingPublicKey};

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
