use std::collections::HashMap;
use std::time::{Duration, Instant};

use postern_wire::{Entropy, Hash};

const LINK_LIFE: Duration = Duration::from_secs(10 * 60);
const SESSION_LIFE: Duration = Duration::from_secs(12 * 3600);

/// Tokens are kept as hashes, so that the time a look-up takes says nothing about them.
#[derive(Default)]
pub(crate) struct Sessions {
    links: HashMap<Hash, Instant>,
    open: HashMap<Hash, Instant>,
}

impl Sessions {
    pub(crate) fn invite(&mut self, now: Instant) -> String {
        issue(&mut self.links, now + LINK_LIFE)
    }

    /// Uses a link's token up, and returns a session's. The browser then forgets its `earlier` one, and could never end it.
    pub(crate) fn log_in(&mut self, link: &str, earlier: &str, now: Instant) -> Option<String> {
        self.links.remove(&hash(link)).filter(|end| now < *end)?;
        self.log_out(earlier);
        Some(issue(&mut self.open, now + SESSION_LIFE))
    }

    pub(crate) fn is_open(&self, session: &str, now: Instant) -> bool {
        self.open.get(&hash(session)).is_some_and(|end| now < *end)
    }

    pub(crate) fn log_out(&mut self, session: &str) {
        self.open.remove(&hash(session));
    }
}

fn issue(tokens: &mut HashMap<Hash, Instant>, end: Instant) -> String {
    let token = Hash(Entropy::from_os().bytes()).to_string();
    tokens.insert(hash(&token), end);
    token
}

fn hash(token: &str) -> Hash {
    Hash::of(&[token.as_bytes()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_and_sessions_end() {
        let (mut sessions, now) = (Sessions::default(), Instant::now());
        let (used, late) = (sessions.invite(now), sessions.invite(now));
        assert!(!sessions.is_open(&used, now));
        let session = sessions.log_in(&used, "", now).unwrap();
        assert_eq!(sessions.log_in(&used, &session, now), None);
        assert_eq!(sessions.log_in(&late, &session, now + LINK_LIFE), None);
        assert!(sessions.is_open(&session, now + LINK_LIFE));
        assert!(!sessions.is_open(&session, now + SESSION_LIFE));
        let again = sessions.invite(now);
        assert!(sessions.log_in(&again, &session, now).is_some() && !sessions.is_open(&session, now));
    }
}
