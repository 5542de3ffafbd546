//! Keeps a revocation or a suspension that the hearing or a restore holds up, and carries it out before the first lease.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use postern_admin::{Error, ErrorKind, Exchange, Request, Role, Step};
use postern_wire::{Approach, Hash, LinkId, Network, PublicKey, RequestId, Service};

use super::closed;
use crate::leader::admin::Phase;
use crate::leader::admin::Session;
use crate::leader::admin::authorize;
use crate::leader::admin::operators::has_other_admin;
use crate::leader::admin::roster::open_end;
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::{Turn, audit};
use crate::state::{Change, DeferredRequest, OperatorIndex, ROOT_OPERATOR, State};

const NO_LINK: LinkId = LinkId(u64::MAX);
/// Anyone can send such a request, and the leader must decode it.
const DOUBTED_BYTES_MAX: usize = 64 << 10;

/// Takes the answers to a request whose caller is gone.
struct Nowhere;

impl Network for Nowhere {
    fn dial_by(&mut self, _: Approach, _: Service, _: &str, _: Option<PublicKey>) -> LinkId {
        NO_LINK
    }

    fn send(&mut self, _: LinkId, _: &[u8]) {}

    fn backlog(&self, _: LinkId) -> usize {
        0
    }

    fn unconfirmed(&self, _: LinkId) -> usize {
        0
    }

    fn trust(&mut self, _: LinkId) {}

    fn close(&mut self, _: LinkId) {}

    fn reset(&mut self, _: LinkId) {}
}

/// The key's role and validity are checked at the replay, since the log may have lost a change to them.
pub(crate) fn to_keep(
    state: &State,
    reign: &Reign,
    key: PublicKey,
    request: &Request,
) -> Option<DeferredRequest> {
    let frame = request.is_kept_through_hearing().then(|| frame_of(request.clone()))?;
    // The revocation of a key has no id. The same words under a later leader may mean the name's next key.
    let id = request
        .id()
        .unwrap_or_else(|| RequestId(Hash::of(&[&reign.term().to_be_bytes(), &frame]).first_half()));
    let revoked_operator =
        if let Request::RevokeOperator { name, .. } = request { Some(name.clone()) } else { None };
    Some(DeferredRequest {
        id,
        key,
        is_strangers: state.operators.by_key(key).is_none(),
        revoked_operator,
        frame,
    })
}

/// Logs the session's parked request, once, if it must outlast its link. It also stays parked.
pub(crate) fn defer(session: &mut Session, turn: &mut Turn, reign: &mut Reign) {
    let Phase::Parked(request) = &session.phase else { return session.has_offered = false };
    if closed::is_held_up(turn, reign)
        && !std::mem::replace(&mut session.has_offered, true)
        && let Some(request) = to_keep(turn.state, reign, session.key, request)
        && turn.state.deferred.would_take(&request)
    {
        reign.log.propose(turn.now, vec![Change::Defer(request)]);
    }
}

/// The keys that kept requests are going to revoke. A closed log serves some requests at once, and theirs must not
/// overtake that. Until the log is informed, it cannot tell whose word counts, and serves next to nothing.
pub(crate) fn keys_to_be_revoked(turn: &Turn, reign: &Reign) -> BTreeSet<OperatorIndex> {
    let (operators, mut revoked) = (&turn.state.operators, BTreeSet::new());
    for kept in turn.state.deferred.iter().filter(|_| reign.opening().is_informed()) {
        if let Some(name) = &kept.revoked_operator
            && let Some(asker) = operators.by_key(kept.key)
            && !revoked.contains(&asker)
            && operators.missions(asker).is_empty()
            && authorize(turn, reign, asker, Role::Admin).is_ok()
            && !turn.state.has_judged(kept)
        {
            let time = reign.timekeeping().time(turn).late;
            let may_go = |it: &OperatorIndex| *it != ROOT_OPERATOR && has_other_admin(turn.state, *it, time);
            revoked.extend(operators.named(name).into_iter().filter(may_go));
        }
    }
    revoked
}

/// Logs a request that a closed log has had to turn away, and says so.
pub(crate) fn keep_refused(request: DeferredRequest, error: Error, turn: &Turn, reign: &mut Reign) -> Error {
    let deferred = &turn.state.deferred;
    if error.kind != ErrorKind::Unavailable || turn.state.revocations.number_of(request.id).is_some() {
        return error;
    } else if deferred.would_take(&request) {
        reign.log.propose(turn.now, vec![Change::Defer(request)]);
    } else if !deferred.has(&request) {
        return error;
    }
    Error { message: format!("{}; {}", error.message, closed::KEPT), ..error }
}

/// Keeps the requests of keys that the log does not accept, and that the relays may yet vouch for.
#[derive(Default)]
pub(crate) struct Doubted {
    /// One at a time, so that strangers can write no more to the log than it keeps.
    proposed: Ticket,
}

impl Doubted {
    /// Returns when the request is in the log, if it is kept.
    pub(crate) fn offer(
        &mut self,
        turn: &Turn,
        reign: &mut Reign,
        key: PublicKey,
        frame: &[u8],
    ) -> Option<Ticket> {
        if frame.len() > DOUBTED_BYTES_MAX {
            return None;
        }
        let request = to_keep(turn.state, reign, key, &Request::decode(frame).ok()?)?;
        if turn.state.deferred.has(&request) {
            return Some(Ticket::default());
        }
        let has_room = reign.log.is_applied(self.proposed) && turn.state.deferred.would_take(&request);
        (has_room && closed::is_held_up(turn, reign)).then(|| {
            self.proposed = reign.log.propose(turn.now, vec![Change::Defer(request)]);
            self.proposed
        })
    }
}

/// Takes the deferred requests one by one through a session of their own, with all of a session's checks.
#[derive(Default)]
pub(crate) struct Replay {
    /// For what is left to do of the first request.
    steps: VecDeque<Session>,
    ended: Ticket,
}

impl Replay {
    /// Returns whether other requests must wait, since they came later.
    pub(crate) fn poll(&mut self, turn: &mut Turn, reign: &mut Reign) -> bool {
        let is_due = reign.opening().is_open() || reign.lacks_only_time(turn);
        let Some(first) = turn.state.deferred.first().filter(|_| is_due) else { return false };
        if !reign.log.is_applied(self.ended) {
            return true;
        }
        if self.steps.is_empty() {
            if turn.state.has_judged(first) || turn.state.revocations.number_of(first.id).is_some() {
                return self.end(turn, reign);
            }
            self.steps = steps_of(turn.state, first);
        }
        // A key that is not valid writes nothing into the audit trail.
        if let Some(session) = self.steps.front_mut()
            && let Some(operator) = session.vet(turn, reign)
        {
            let mut unheard = Turn { net: &mut Nowhere, entropy: turn.entropy, ended: Vec::new(), ..*turn };
            session.work(&mut unheard, reign, NO_LINK, false);
            turn.due = unheard.due;
            // Nothing commits until the last request has ended, so none may wait for a commit.
            let may_yet_log = !session.so_far.is_proven && !session.so_far.has_nothing_to_log;
            if may_yet_log && matches!(session.phase, Phase::Parked(_) | Phase::Working(..)) {
                return true;
            }
            if let Some(error) = refusal_in(session) {
                tracing::warn!(request = %first.id, %error, "a request that was kept through a hearing is refused");
                let subject = format!("of {}: {error}", turn.state.operators.name(operator));
                reign
                    .log
                    .propose(turn.now, vec![audit(turn, "authority", "refuse kept request", subject, None)]);
            }
            self.steps.pop_front();
            if !self.steps.is_empty() {
                // The next step must see what this one has logged.
                self.ended = reign.log.propose(turn.now, Vec::new());
                return true;
            }
        }
        self.end(turn, reign)
    }

    fn end(&mut self, turn: &Turn, reign: &mut Reign) -> bool {
        self.steps.clear();
        self.ended = reign.log.propose(turn.now, vec![Change::EndDeferred]);
        true
    }
}

/// The request itself always has its turn, so that the audit trail says why it was not done as asked.
fn steps_of(state: &State, kept: &DeferredRequest) -> VecDeque<Session> {
    let substitutes = match Request::decode(&kept.frame) {
        Ok(Request::Restrict(restrict)) => open_end::substitutes(state, &restrict),
        _ => Vec::new(),
    };
    let frames = substitutes.into_iter().map(|it| frame_of(Request::Restrict(it)));
    let session = |frame| {
        let mut session = Session::of(state, kept.key);
        session.frames.push(frame);
        session
    };
    frames.chain([kept.frame.clone()]).map(session).collect()
}

/// A request that can be kept has no rows, so it is one frame.
fn frame_of(request: Request) -> Bytes {
    request.into_frames().concat().into()
}

fn refusal_in(session: &Session) -> Option<Error> {
    let Phase::Proving(_, answer) = &session.phase else { return None };
    let Ok(Step::Finished(outcome)) = Exchange::default().take(answer) else { return None };
    outcome.err()
}
