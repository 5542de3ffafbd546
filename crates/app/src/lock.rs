//! From a passphrase or a passkey to the store's key.

use argon2::{Algorithm, Argon2, Params, Version};
use postern_device_core::{Error, Result};
use postern_wire::Entropy;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

pub(crate) const PASSPHRASE_CHARS_MIN: usize = 10;

/// It is the store's label, so anyone with the files can read it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lock {
    salt: [u8; 32],
    memory_kib: u32,
    passes: u32,
    /// Its id.
    pub passkey: Option<String>,
}

impl Lock {
    /// The cost is what a cheap phone can pay at each start.
    pub(crate) fn new(passkey: Option<String>) -> Self {
        Self { salt: Entropy::from_os().secret(), memory_kib: 32 << 10, passes: 3, passkey }
    }

    pub(crate) fn from_label(label: &[u8]) -> Result<Self> {
        serde_json::from_slice(label).map_err(Error::damaged)
    }

    pub(crate) fn to_label(&self) -> Result<Vec<u8>> {
        serde_json::to_vec(self).map_err(Error::damaged)
    }

    /// Keyboards differ in how they compose a letter, and add a space after a word that they have suggested.
    pub(crate) fn key(&self, secret: &str) -> Result<[u8; 32]> {
        let (secret, mut key) = (String::from_iter(secret.trim().nfkc()), [0; 32]);
        let cost = Params::new(self.memory_kib, self.passes, 1, None).map_err(Error::damaged)?;
        Argon2::new(Algorithm::Argon2id, Version::V0x13, cost)
            .hash_password_into(secret.as_bytes(), &self.salt, &mut key)
            .map_err(Error::damaged)?;
        Ok(key)
    }
}
