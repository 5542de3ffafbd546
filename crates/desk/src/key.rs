//! The history's key, and what derives from it.

use anyhow::{Result, anyhow};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use postern_wire::Hash;

pub struct Key {
    root: Prk,
    /// GCM-SIV, since nonces are random, and a desk, its standby and its backups share the key for years.
    records: LessSafeKey,
}

impl Key {
    pub fn new(secret: &[u8; 32]) -> Self {
        let root = Salt::new(HKDF_SHA256, b"postern desk").extract(secret);
        let records =
            UnboundKey::new(&AES_256_GCM_SIV, &derive(&root, "records").0).expect("it has 32 bytes");
        Self { root, records: LessSafeKey::new(records) }
    }

    /// Stored in the clear, to tell a wrong key from damage.
    pub(crate) fn fingerprint(&self) -> Hash {
        derive(&self.root, "fingerprint")
    }

    /// So a standby takes records only from a desk whose history it can read.
    pub(crate) fn standby_token(&self) -> String {
        derive(&self.root, "standby").to_string()
    }

    /// It opens only with the same `context`.
    pub(crate) fn seal(&self, context: &[u8], mut plain: Vec<u8>) -> Result<Vec<u8>> {
        let mut nonce = [0; NONCE_LEN];
        aws_lc_rs::rand::fill(&mut nonce).map_err(|_| anyhow!("the system gives no random bytes"))?;
        self.records
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut plain)
            .map_err(|_| anyhow!("a record is too long"))?;
        plain.extend(nonce);
        Ok(plain)
    }

    pub(crate) fn open(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (text, nonce) = sealed.split_last_chunk()?;
        let (mut text, nonce) = (text.to_vec(), Nonce::assume_unique_for_key(*nonce));
        let length = self.records.open_in_place(nonce, Aad::from(context), &mut text).ok()?.len();
        text.truncate(length);
        Some(text)
    }
}

fn derive(root: &Prk, purpose: &str) -> Hash {
    let (mut bytes, info) = ([0; 32], [purpose.as_bytes()]);
    root.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut bytes)).expect("it is one block long");
    Hash(bytes)
}
