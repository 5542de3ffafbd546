//! The logins that are open, and what ends them.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use postern_rest::Tokens;

use crate::register::Identity;
use crate::{Person, Provider, Register};

/// An open page asks all the time, so a laptop that is shut or carried off loses its login after this long.
pub const SILENCE_MAX: Duration = Duration::from_secs(120);
/// A further one ends the oldest.
const SESSIONS_A_PERSON_MAX: usize = 8;

/// Logins are in memory alone, so a restart ends them all.
pub struct Logins {
    register_file: PathBuf,
    life: Duration,
    pub(crate) provider: Option<Provider>,
    pub(crate) tokens: Tokens<Session>,
    state: Mutex<State>,
}

/// A guarded handler finds it in `Extension<Session>`.
#[derive(Clone)]
pub struct Session {
    pub id: u64,
    pub person: Arc<Person>,
    pub ends_at: Instant,
}

struct State {
    register: Register,
    stamp: Option<Stamp>,
    open: Vec<Open>,
    next_id: u64,
}

struct Open {
    session: Session,
    token: String,
    identity: Identity,
    logouts: u64,
    heard_at: Instant,
}

/// Differs once the file has been replaced or written to.
type Stamp = (u64, i64, i64, u64);

impl Logins {
    pub fn new(register_file: PathBuf, life: Duration, provider: Option<Provider>) -> Result<Self> {
        let state =
            State { register: Register::read(&register_file)?, stamp: None, open: Vec::new(), next_id: 1 };
        Ok(Self { register_file, life, provider, tokens: Tokens::default(), state: state.into() })
    }

    pub fn sessions(&self) -> Vec<Session> {
        self.current(Instant::now()).open.iter().map(|open| open.session.clone()).collect()
    }

    /// A handler that waits asks this before it answers.
    pub fn is_open(&self, session: &Session) -> bool {
        self.current(Instant::now()).open.iter().any(|open| open.session.id == session.id)
    }

    pub fn end(&self, id: u64) {
        self.end_where(&mut self.current(Instant::now()).open, |open| open.session.id == id);
    }

    /// Returns the login's token.
    pub(crate) fn begin(&self, identity: Identity, now: Instant) -> Option<(String, Session)> {
        let mut state = self.current(now);
        let (person, logouts) = state.register.admit(&identity)?;
        let own = state.open.iter().map(|open| &open.session).filter(|it| it.person.name == person.name);
        let surplus = own.rev().nth(SESSIONS_A_PERSON_MAX - 1).map(|session| session.id);
        self.end_where(&mut state.open, |open| Some(open.session.id) == surplus);

        tracing::info!(name = ?person.name, "logged in");
        let session = Session { id: state.next_id, person: person.into(), ends_at: now + self.life };
        let token = crate::new_secret();
        self.tokens.add(&token, session.clone(), Some(session.ends_at));
        state.next_id += 1;
        state.open.push(Open {
            session: session.clone(),
            token: token.clone(),
            identity,
            logouts,
            heard_at: now,
        });
        Some((token, session))
    }

    /// Notes that its page is still there, unless the login has ended.
    pub(crate) fn hear(&self, session: &Session, now: Instant) -> bool {
        let mut state = self.current(now);
        let open = state.open.iter_mut().find(|open| open.session.id == session.id);
        open.map(|open| open.heard_at = now).is_some()
    }

    /// With the register as it is in its file now, and without the logins that have ended.
    fn current(&self, now: Instant) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let State { register, stamp, open, .. } = &mut *state;
        let file = std::fs::metadata(&self.register_file).ok();
        let found =
            Some(file.map_or_else(Stamp::default, |it| (it.ino(), it.ctime(), it.ctime_nsec(), it.len())));
        if found != *stamp {
            // A file that cannot be read may have been meant to shut someone out.
            *register = Register::read(&self.register_file).unwrap_or_else(|error| {
                tracing::error!("nobody can log in: {error:#}");
                Register::default()
            });
            *stamp = found;
            self.end_where(open, |it| {
                register.admit(&it.identity) != Some(((*it.session.person).clone(), it.logouts))
            });
        }
        self.end_where(open, |it| it.session.ends_at.min(it.heard_at + SILENCE_MAX) <= now);
        state
    }

    fn end_where(&self, open: &mut Vec<Open>, has_ended: impl Fn(&Open) -> bool) {
        for ended in open.extract_if(.., |it| has_ended(it)) {
            self.tokens.remove(&ended.token);
            tracing::info!(name = ?ended.session.person.name, "a login has ended");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::register::hash_of;
    use crate::{Entry, Proof};

    #[test]
    fn a_login_ends_by_age_by_silence_and_by_the_register() {
        let dir = tempfile::tempdir().unwrap();
        let (path, (token, proof)) = (dir.path().join("people.toml"), Proof::new_token());
        let logins = Logins::new(path.clone(), 3 * SILENCE_MAX / 2, None).unwrap();
        let now = Instant::now();
        let begin = |name: &str, token: &str| {
            logins.begin(Identity::Token { name: name.into(), hash: hash_of(token) }, now).map(|it| it.1)
        };
        Register::edit(&path, |it| it.add(Entry { name: "Dana".into(), missions: None, proof })).unwrap();
        assert!(begin("Dana", "guess").is_none() && begin("Eve", &token).is_none());

        let (heard, silent) = (begin("dana", &token).unwrap(), begin("Dana", &token).unwrap());
        assert!(logins.hear(&heard, now + SILENCE_MAX * 3 / 4));
        assert!(!logins.hear(&silent, now + SILENCE_MAX) && logins.hear(&heard, now + SILENCE_MAX));
        assert!(!logins.hear(&heard, now + 3 * SILENCE_MAX / 2));

        let lost = begin("Dana", &token).unwrap();
        Register::edit(&path, |it| it.log_out("DANA")).unwrap();
        let next = begin("Dana", &token).unwrap();
        assert!(!logins.hear(&lost, now) && logins.hear(&next, now));
        Register::edit(&path, |it| it.remove("Dana")).unwrap();
        assert!(!logins.hear(&next, now) && begin("Dana", &token).is_none());
    }
}
