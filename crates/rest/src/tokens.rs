use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode, header};
use postern_wire::Hash;

use crate::Problem;

/// A token may use up this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);

/// Bearer tokens, each with its holder. Clones share them.
///
/// Only their hashes are kept and compared, so the time that a look-up takes says nothing about them.
#[derive(Clone)]
pub struct Tokens<T>(Arc<Mutex<HashMap<Hash, Entry<T>>>>);

struct Entry<T> {
    holder: T,
    ends_at: Option<Instant>,
    /// When its rate will have paid for the requests so far.
    paid_at: Instant,
}

impl<T> Default for Tokens<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone> Tokens<T> {
    pub fn add(&self, token: &str, holder: T, ends_at: Option<Instant>) {
        self.lock().insert(hash(token), Entry { holder, ends_at, paid_at: Instant::now() });
    }

    pub fn remove(&self, token: &str) {
        self.lock().remove(&hash(token));
    }

    /// The token that a request bears.
    pub fn borne(headers: &HeaderMap) -> Option<&str> {
        let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| token.trim_start())
    }

    /// Counts a request against its token's rate.
    pub(crate) fn admit(&self, token: Option<&str>, per_second: u32, now: Instant) -> Result<T, Problem> {
        let (hash, mut entries) = (token.map(hash), self.lock());
        let entry = hash.and_then(|hash| entries.get_mut(&hash));
        let Some(entry) = entry.filter(|entry| entry.ends_at.is_none_or(|end| now < end)) else {
            let advice = "send `Authorization: Bearer TOKEN`, with a token that this server knows";
            return Err(Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", advice));
        };
        let paid_at = entry.paid_at.max(now) + Duration::from_secs(1) / per_second;
        if paid_at > now + BURST {
            let limit = format!("a token may make {per_second} requests a second");
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", limit));
        }
        entry.paid_at = paid_at;
        Ok(entry.holder.clone())
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Hash, Entry<T>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hash(token: &str) -> Hash {
    Hash::of(&[token.as_bytes()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_token_has_its_own_rate_and_end() {
        let tokens = Tokens::default();
        tokens.add("a", 1, None);
        tokens.add("b", 2, Some(Instant::now() + 60 * BURST));
        let now = Instant::now();
        let admit = |token, at| tokens.admit(Some(token), 4, at).map_err(|problem| problem.code);
        assert_eq!([(); 4].map(|()| admit("a", now)), [Ok(1), Ok(1), Ok(1), Ok(1)]);
        assert_eq!((admit("a", now), admit("b", now)), (Err("rate_limited".into()), Ok(2)));
        assert_eq!([(); 2].map(|()| admit("a", now + BURST / 4)), [Ok(1), Err("rate_limited".into())]);
        assert_eq!(admit("b", now + 60 * BURST), Err("unauthorized".into()));
        tokens.remove("a");
        assert_eq!(admit("a", now + 60 * BURST), Err("unauthorized".into()));
    }
}
