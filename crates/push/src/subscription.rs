//! Where a phone's messages go, and the keys that they are encrypted to.

use anyhow::Result;
use axum::http::Uri;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use p256::PublicKey;
use web_push_native::Auth;

use crate::Origin;

/// An uncompressed point of P-256.
const KEY_BYTES: usize = 65;
/// It follows the salt (RFC 8188, 2.1).
const RECORD_SIZE_FIELD: std::ops::Range<usize> = 16..20;
const RECORD_SIZE: u32 = 4_096;

pub struct Subscription {
    key: PublicKey,
    auth: Auth,
    pub endpoint: Uri,
    pub origin: Origin,
}

impl Subscription {
    /// A token is `p256dh ‖ auth ‖ endpoint`, in base64url without padding.
    pub fn from_token(token: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
        let (key, rest) = bytes.split_at_checked(KEY_BYTES)?;
        let (&auth, endpoint) = rest.split_first_chunk()?;
        let endpoint = Uri::try_from(endpoint).ok()?;
        Some(Self {
            key: PublicKey::from_sec1_bytes(key).ok()?,
            auth,
            origin: Origin::of(&endpoint)?,
            endpoint,
        })
    }

    pub fn encrypt(&self, message: &[u8]) -> Result<Vec<u8>> {
        let mut body = web_push_native::encrypt(message.into(), &self.key, &self.auth)?;
        // The library states the record's own size, and RFC 8291 wants a greater one. No tag covers that field.
        body[RECORD_SIZE_FIELD].copy_from_slice(&RECORD_SIZE.to_be_bytes());
        Ok(body)
    }
}
