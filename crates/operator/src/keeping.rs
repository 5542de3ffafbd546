//! Leaves a restriction that no leader serves with every node and relay in reach, and says who has kept it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use postern_admin::{Cause, Error, ErrorKind, Request, SignedRequest};
use postern_wire::limits::{KEPT_BYTES_MAX, KEPT_SHORT_BYTES};
use postern_wire::{Message, PublicKey, RequestId, Service, SigningKey, pb};

use crate::{Profile, authority_time, new_request_id};

/// An ordinary election is over by then, and leaves no hold behind.
const KEEP_AFTER: Duration = Duration::from_secs(2);
/// A leader that is at work on a request says so at least every five seconds.
const KEEP_AFTER_LAST_WORD: Duration = Duration::from_secs(7);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// For one keeper to connect, to read the request and to save it.
const ATTEMPT_TIME_MAX: Duration = Duration::from_secs(20);
/// How much longer than its timeout a command waits for the first keeper's answer, and for all others'.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(3);
const LAST_ANSWER_WAIT: Duration = Duration::from_millis(300);
const NAMED_MAX: usize = 9;

const NOTHING_TO_KEEP: &str = "NOTHING is kept or held for this, so run `postern suspend --device NAME --yes` now for \
    any phone that must not collect";
const UNKEPT: &str =
    "NO node or relay has said that it keeps this, so take it that nothing is held, and repeat it now";
const NO_RELAYS: &str = " (this admin.toml knows no relay until a command has reached the authority with it)";

/// What a command's requests lead up to.
#[derive(Clone)]
pub(crate) enum Intent {
    /// Gives the request as far as it can be known without the authority. It is worked out only if it must be kept.
    CutsOff(Arc<dyn Fn() -> Option<Request> + Send + Sync>),
    /// It may take permission away, but is only a preview, or is not yet confirmed.
    KeepsNothing,
}

impl Intent {
    pub(crate) fn of(request: Arc<Request>) -> Option<Self> {
        match request.cuts_off() {
            true => Some(Self::CutsOff(Arc::new(move || Some(Request::clone(&request))))),
            false => request.may_take_away().then_some(Self::KeepsNothing),
        }
    }
}

enum Subject {
    /// The request in the call's own frames.
    Own,
    Intended(Intent),
}

/// For one request, across its attempts.
pub(crate) struct Keeping {
    subject: Option<Subject>,
    /// See [`crate::Client::do_once`].
    once: Option<RequestId>,
    due: Instant,
    /// Of the leader that has the request at present.
    last_word_at: Option<Instant>,
    round: Option<Round>,
}

struct Round {
    nonce: RequestId,
    is_over: Arc<AtomicBool>,
    /// Each keeper's name after each of its attempts, with what it has kept.
    answers: mpsc::Receiver<(String, Option<Extent>)>,
    keepers: usize,
    knows_relays: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Extent {
    Whole,
    Words,
}

/// A request's frames for one kind of keeper.
struct Parcels {
    id: RequestId,
    whole: Option<Vec<u8>>,
    words: Option<Vec<u8>>,
}

impl Keeping {
    pub(crate) fn of(
        request: &Request,
        intent: Option<Intent>,
        once: Option<RequestId>,
        time_left: Duration,
    ) -> Self {
        let intent = intent.or(request.may_take_away().then_some(Intent::KeepsNothing));
        let subject = if request.cuts_off() { Some(Subject::Own) } else { intent.map(Subject::Intended) };
        Self {
            subject,
            once,
            due: Instant::now() + KEEP_AFTER.min(time_left / 2),
            last_word_at: None,
            round: None,
        }
    }

    /// `None` if it has begun, or there is nothing to keep.
    pub(crate) fn due(&self) -> Option<Instant> {
        let has_subject = matches!(self.subject, Some(Subject::Own | Subject::Intended(Intent::CutsOff(_))));
        let due = self.last_word_at.map_or(self.due, |at| at + KEEP_AFTER_LAST_WORD);
        (has_subject && self.round.is_none()).then_some(due)
    }

    /// A kept request holds mail, so none is kept while its leader is merely slow.
    pub(crate) fn hear_leader(&mut self) {
        self.last_word_at = Some(Instant::now());
    }

    pub(crate) fn lose_leader(&mut self) {
        self.last_word_at = None;
    }

    /// Call it while no leader is at work on the request.
    pub(crate) fn begin_if_due(&mut self, profile: &Profile, frames: &[Vec<u8>]) {
        if self.due().is_some_and(|due| Instant::now() >= due) {
            self.begin(profile, frames);
        }
    }

    fn begin(&mut self, profile: &Profile, frames: &[Vec<u8>]) {
        let fits = frames.iter().map(Vec::len).sum::<usize>() <= KEPT_BYTES_MAX;
        let request = match self.subject.as_ref().filter(|_| self.round.is_none()) {
            Some(Subject::Own) => {
                Request::from_frames(if fits { frames } else { &frames[frames.len() - 1..] })
            }
            Some(Subject::Intended(Intent::CutsOff(request))) => {
                request().map(|it| (self.once.filter(|_| it.needs_note()), it)).map(|(once, it)| (it, once))
            }
            Some(Subject::Intended(Intent::KeepsNothing)) | None => return,
        };
        let Some((request, once)) = request else {
            return self.subject = Some(Subject::Intended(Intent::KeepsNothing));
        };
        let mut asked =
            SignedRequest::new(request, once, new_request_id(), authority_time(jiff::Timestamp::now()));
        asked.request.take_if(|_| !fits);
        self.round = Some(Round::begin(profile, asked));
    }

    /// For a request that has an answer. Returns the nonce under which it may have been kept.
    pub(crate) fn nonce(&self) -> Option<RequestId> {
        self.round.as_ref().map(|it| it.nonce)
    }

    /// Adds to a request's failure what has become of it.
    pub(crate) fn explain(mut self, error: Error, profile: &Profile, frames: &[Vec<u8>]) -> Error {
        let is_unserved = error.kind == ErrorKind::Unavailable;
        if is_unserved {
            self.begin(profile, frames);
        }
        let (fate, is_kept) = match (self.round, self.subject) {
            (Some(round), _) if is_unserved => round.fate(),
            (Some(_), _) => (
                "it may have been kept while no leader answered, so `postern status` may list it as held up"
                    .into(),
                false,
            ),
            (None, Some(_)) if is_unserved => (NOTHING_TO_KEEP.into(), false),
            (None, _) => return error,
        };
        let cause = if is_kept { Cause::HeldUp } else { error.cause };
        Error { message: format!("{}; {fate}", error.message), cause, ..error }
    }
}

impl Round {
    fn begin(profile: &Profile, asked: SignedRequest) -> Self {
        let (key, nonce) = (profile.key(), asked.nonce);
        let sign = |asked: &SignedRequest| asked.sign(&key, profile.root.network());
        let whole = Some(&asked)
            .filter(|it| it.request.is_some())
            .map(sign)
            .filter(|it| it.encoded_len() <= KEPT_BYTES_MAX);
        // Only the length of a request can be a reason to keep its words instead.
        let is_long = whole.as_ref().is_none_or(|it| it.encoded_len() > KEPT_SHORT_BYTES / 2);
        let words = is_long.then(|| sign(&SignedRequest { request: None, ..asked }));
        let parcels = |wrap: &dyn Fn(pb::KeptRequest) -> Option<pb::KeptRequest>| {
            let frame = |it: &Option<pb::KeptRequest>| {
                Some(pb::Keep { request: Some(wrap(it.clone()?)?) }.encode_to_vec())
            };
            Arc::new(Parcels {
                id: SignedRequest::id(key.public(), nonce),
                whole: frame(&whole),
                words: frame(&words),
            })
        };
        let for_nodes = parcels(&Some);
        let nodes = profile
            .authorities
            .iter()
            .map(|it| (format!("the node at {}", it.address), &it.address, it.key, for_nodes.clone()));
        let relays = profile.keepers.iter().flat_map(|keepers| {
            let sealed = parcels(&|mut paper| {
                paper.sealed = postern_seal::seal_request(&std::mem::take(&mut paper.signed), keepers.reader)
                    .ok()?
                    .into();
                Some(paper)
            });
            keepers
                .relays
                .iter()
                .map(move |it| (format!("relay {}", it.name), &it.address, it.key, sealed.clone()))
        });
        let ((answering, answers), is_over, mut keepers) = (mpsc::channel(), Arc::<AtomicBool>::default(), 0);
        for (name, address, keeper, parcels) in nodes.chain(relays) {
            let (address, key, answering, is_over) =
                (address.clone(), key.clone(), answering.clone(), is_over.clone());
            keepers += 1;
            // A keeper may come up while the command waits.
            std::thread::spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    let kept = parcels.leave_with(&address, keeper, &key);
                    if answering.send((name.clone(), kept)).is_err() || kept.is_some() {
                        return;
                    }
                    std::thread::sleep(RETRY_PAUSE);
                }
            });
        }
        Self { nonce, is_over, answers, keepers, knows_relays: profile.keepers.is_some() }
    }

    /// With whether anyone has kept it.
    fn fate(&self) -> (String, bool) {
        let (began, mut all) =
            (Instant::now(), std::collections::BTreeMap::from_iter(self.answers.try_iter()));
        while all.len() < self.keepers {
            let wait = if all.values().any(Option::is_some) { LAST_ANSWER_WAIT } else { FIRST_ANSWER_WAIT };
            let Ok(answer) = self.answers.recv_timeout(wait.saturating_sub(began.elapsed())) else { break };
            all.extend([answer]);
        }
        let who = |extent| {
            Vec::from_iter(all.iter().filter(|(_, it)| **it == Some(extent)).map(|(name, _)| name.as_str()))
        };
        let named = |names: &[&str]| match names.len().saturating_sub(NAMED_MAX) {
            0 => names.join(", "),
            more => format!("{} and {more} more", names[..NAMED_MAX].join(", ")),
        };
        let (kept, effect) = match (who(Extent::Whole), who(Extent::Words)) {
            (whole, _) if !whole.is_empty() => {
                (format!("it is kept by {}", named(&whole)), "holds the mail that this would stop")
            }
            (_, words) if !words.is_empty() => (
                format!("it is too long to keep whole, and is noted by {}", named(&words)),
                "stops all deliveries that this key could",
            ),
            _ => return (UNKEPT.to_owned() + if self.knows_relays { "" } else { NO_RELAYS }, false),
        };
        let fate = format!(
            "{kept}; once a leader hears any of those, it {effect}, if the key may ask for it, but does NOT carry this out, so repeat it until it is committed"
        );
        (fate, true)
    }
}

impl Drop for Round {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Relaxed);
    }
}

impl Parcels {
    fn leave_with(&self, address: &str, keeper: PublicKey, key: &SigningKey) -> Option<Extent> {
        let connect = || {
            postern_net::Client::connect(Service::Admin, address, key, Some(keeper), ATTEMPT_TIME_MAX).ok()
        };
        for (extent, frame) in [(Extent::Whole, &self.whole), (Extent::Words, &self.words)] {
            let Some(frame) = frame else { continue };
            let mut socket = connect()?;
            // A keeper ends the link of a stranger whose frame is too long.
            let answer = socket
                .send(frame)
                .and_then(|()| socket.receive())
                .ok()
                .and_then(|it| pb::Kept::decode(it).ok());
            if answer.is_some_and(|it| it.id == self.id.0[..]) {
                return Some(extent);
            }
        }
        None
    }
}
