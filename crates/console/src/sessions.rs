use std::collections::HashMap;
use std::time::{Duration, Instant};

use postern_admin_api::Operator;
use postern_rest::Tokens;
use postern_wire::{Entropy, Hash};

const LINK_LIFE: Duration = Duration::from_secs(10 * 60);
const SESSION_LIFE: Duration = Duration::from_secs(12 * 3600);

pub(crate) struct Sessions {
    operator: Operator,
    /// By their tokens' hashes, so that the time a look-up takes says nothing about those.
    links: HashMap<Hash, Instant>,
    pub open: Tokens<Operator>,
}

impl Sessions {
    pub(crate) fn of(operator: Operator) -> Self {
        Self { operator, links: HashMap::new(), open: Tokens::default() }
    }

    pub(crate) fn invite(&mut self, now: Instant) -> String {
        let token = new_token();
        self.links.insert(Hash::of(&[token.as_bytes()]), now + LINK_LIFE);
        token
    }

    /// Uses a link's token up, and returns a session's. The browser then forgets its `earlier` one, and could never end it.
    pub(crate) fn log_in(&mut self, link: &str, earlier: &str, now: Instant) -> Option<String> {
        self.links.remove(&Hash::of(&[link.as_bytes()])).filter(|end| now < *end)?;
        let token = new_token();
        self.open.remove(earlier);
        self.open.add(&token, self.operator.clone(), Some(now + SESSION_LIFE));
        Some(token)
    }
}

fn new_token() -> String {
    Hash(Entropy::from_os().bytes()).to_string()
}

#[cfg(test)]
mod tests {
    use postern_operator::Profile;
    use postern_wire::SigningKey;

    use super::*;

    #[test]
    fn a_link_works_once_and_not_late() {
        let (key, now) = (SigningKey::from_seed([1; 32]), Instant::now());
        let mut sessions =
            Sessions::of(Operator::new(Profile::new(key.public(), &key, Vec::new()), Duration::ZERO));
        let (used, late) = (sessions.invite(now), sessions.invite(now));
        let session = sessions.log_in(&used, "", now).unwrap();
        assert_eq!(sessions.log_in(&used, &session, now), None);
        assert_eq!(sessions.log_in(&late, &session, now + LINK_LIFE), None);
    }
}
