//! The header by which a repeat is known.

use std::sync::{Arc, OnceLock};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use postern_wire::Hash;
use utoipa::IntoParams;

use crate::Problem;

const KEY_BYTES_MAX: usize = 255;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Repeat {
    /// The same request with the same key is done once. Take a new key for each new request.
    #[param(rename = "Idempotency-Key", nullable = false, pattern = "^[!-~]([ -~]{0,253}[!-~])?$")]
    pub key: Option<String>,
}

/// Among a request's extensions, it gets the hash of the body that [`Json`](crate::Json) reads.
#[derive(Clone, Default)]
pub struct BodyHash(pub Arc<OnceLock<Hash>>);

impl Repeat {
    /// A caller whose variable is unset sends an empty key, under which each request would be the repeat of an earlier one.
    pub fn with_key(key: &[u8]) -> Result<Self, Problem> {
        let key = key.trim_ascii();
        if (1..=KEY_BYTES_MAX).contains(&key.len()) && key.iter().all(|byte| (b' '..=b'~').contains(byte)) {
            return Ok(Self { key: Some(String::from_utf8_lossy(key).into()) });
        }
        Err(Problem::bad_input(format!(
            "`Idempotency-Key` has 1 to {KEY_BYTES_MAX} printable ASCII characters"
        )))
    }
}

impl<S: Sync> FromRequestParts<S> for Repeat {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Problem> {
        let mut keys = head.headers.get_all("idempotency-key").iter();
        let Some(key) = keys.next() else { return Ok(Self { key: None }) };
        if keys.any(|other| other != key) {
            return Err(Problem::bad_input("send one `Idempotency-Key`"));
        }
        Self::with_key(key.as_bytes())
    }
}
