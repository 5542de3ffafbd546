//! Spares a simulated network the arithmetic of checking signatures that it has just made itself, which is a fifth of its
//! time. No verdict changes: any other key, message or signature is checked in full. Released builds lack this module.

use std::cell::RefCell;

use crate::{IdMap, PublicKey};

type Made = IdMap<[u8; 64], (PublicKey, Box<[u8]>)>;

thread_local!(static MADE: RefCell<Option<Made>> = const { RefCell::new(None) });

/// While it lives, this thread keeps every signature that it makes, with its message.
pub struct OwnSignatures(());

impl OwnSignatures {
    pub fn remember() -> Self {
        MADE.set(Some(Made::default()));
        Self(())
    }

    pub(crate) fn note(key: PublicKey, message: &[u8], signature: [u8; 64]) {
        MADE.with_borrow_mut(|made| made.as_mut()?.insert(signature, (key, message.into())));
    }

    pub(crate) fn include(key: PublicKey, message: &[u8], signature: &[u8]) -> bool {
        MADE.with_borrow(|made| {
            let signed = made.as_ref().and_then(|made| made.get(signature));
            signed.is_some_and(|(signer, text)| *signer == key && **text == *message)
        })
    }
}

impl Drop for OwnSignatures {
    fn drop(&mut self) {
        MADE.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SigningKey;

    #[test]
    fn a_remembered_signature_passes_with_no_bit_changed() {
        let (signer, memory) = (SigningKey::from_seed([1; 32]), OwnSignatures::remember());
        let (key, signature) = (signer.public(), signer.sign(b"order"));
        assert!(OwnSignatures::include(key, b"order", &signature));
        let whole = [&key.0[..], &signature, b"order"].concat();
        for bit in 0..8 * whole.len() {
            let mut changed = whole.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!PublicKey::parse(&changed[..32]).unwrap().verifies(&changed[96..], &changed[32..96]));
        }
        drop(memory);
        assert!(!OwnSignatures::include(key, b"order", &signer.sign(b"order")));
    }
}
