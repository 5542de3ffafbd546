//! Keeps a revocation or a suspension that the hearing or a restore holds up, and carries it out before the first lease.

use postern_admin::{Error, ErrorKind, Request};
use postern_wire::{Approach, Hash, LinkId, Network, PublicKey, RequestId, Service};

use super::call::Call;
use super::{Phase, Session, closed};
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Change, DeferredRequest, State};

const NO_LINK: LinkId = LinkId(u64::MAX);
/// Anyone can send such a request, and the leader must decode it.
const DOUBTED_BYTES_MAX: usize = 64 << 10;
const NOTHING_DONE: &str = "a request that was kept through a hearing was refused, or had nothing left to do";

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
pub(super) fn to_keep(state: &State, key: PublicKey, request: &Request) -> Option<DeferredRequest> {
    let id = request.id().filter(|_| request.is_kept_through_hearing())?;
    // It has no rows, so it is one frame.
    let frame = request.clone().into_frames().concat().into();
    Some(DeferredRequest { id, key, is_strangers: state.operators.by_key(key).is_none(), frame })
}

/// Logs the session's parked request, once, if it must outlast its link. It also stays parked.
pub(super) fn defer(session: &mut Session, turn: &mut Turn, reign: &mut Reign) {
    if let Phase::Parked(request) = &session.phase
        && closed::is_held_up(turn, reign)
        && session.deferred != request.id()
        && let Some(request) = to_keep(turn.state, session.key, request)
    {
        session.deferred = Some(request.id);
        if turn.state.deferred.would_take(&request) {
            reign.log.propose(turn.now, vec![Change::Defer(request)]);
        }
    }
}

/// Logs a request that a closed log has had to turn away, and says so.
pub(super) fn keep_refused(request: DeferredRequest, error: Error, turn: &Turn, reign: &mut Reign) -> Error {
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
pub(super) struct Doubted {
    /// One at a time, so that strangers can write no more to the log than it keeps.
    proposed: Ticket,
}

impl Doubted {
    /// Returns when the request is in the log, if it is kept.
    pub(super) fn offer(
        &mut self,
        turn: &Turn,
        reign: &mut Reign,
        key: PublicKey,
        frame: &[u8],
    ) -> Option<Ticket> {
        if frame.len() > DOUBTED_BYTES_MAX {
            return None;
        }
        let request = to_keep(turn.state, key, &Request::decode(frame).ok()?)?;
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
pub(super) struct Replay {
    session: Option<Session>,
    ended: Ticket,
}

impl Replay {
    /// Returns whether other requests must wait, since they came later.
    pub(super) fn poll(&mut self, turn: &mut Turn, reign: &mut Reign) -> bool {
        let is_due = reign.opening().is_open() || reign.lacks_only_time(turn);
        let Some(first) = turn.state.deferred.first().filter(|_| is_due) else { return false };
        if !reign.log.is_applied(self.ended) {
            return true;
        }
        let Some(operator) = turn.state.operators.by_key(first.key) else {
            return self.end(turn, reign, None);
        };
        let role = turn.state.operators.all[operator].role;
        let lacks_role = Request::decode(&first.frame).is_ok_and(|request| !role.covers(request.role()));
        if lacks_role || turn.state.revocations.number_of(trace_of(first)).is_some() {
            return self.end(turn, reign, None);
        }
        let session = self.session.get_or_insert_with(|| {
            let mut session = Session::of(turn.state, first.key);
            session.frames.push(first.frame.clone());
            session
        });
        if session.vet(turn, reign).is_some() {
            let mut unheard = Turn { net: &mut Nowhere, entropy: turn.entropy, ended: Vec::new(), ..*turn };
            session.work(&mut unheard, reign, NO_LINK, false);
            turn.due = unheard.due;
        }
        if session.so_far.is_proven || turn.state.revocations.number_of(first.id).is_some() {
            return self.end(turn, reign, None);
        }
        // Nothing commits until the last request has ended, so none may wait for a commit.
        if matches!(session.phase, Phase::Parked(_) | Phase::Working(..))
            && !session.so_far.has_nothing_to_log
        {
            return true;
        }
        tracing::warn!(request = %first.id, "{NOTHING_DONE}");
        let may_act_later = turn.state.operators.all[operator].revoked.is_none();
        let call = Call { turn, reign, link: NO_LINK, operator, so_far: &mut session.so_far };
        let trace = may_act_later.then(|| call.bare_order(trace_of(first), Vec::new(), NOTHING_DONE));
        self.end(turn, reign, trace.map(Change::Restrict))
    }

    fn end(&mut self, turn: &Turn, reign: &mut Reign, trace: Option<Change>) -> bool {
        let changes = trace.into_iter().chain([Change::EndDeferred]).collect();
        (self.session, self.ended) = (None, reign.log.propose(turn.now, changes));
        true
    }
}

/// The id of the empty revocation that stands for a request that did nothing. Relays give it back to a log that is
/// rolled back to before the request's end, which would otherwise try it on whoever has the names by then.
/// It is not the request's own id, since a repeat of that must not pass for done.
fn trace_of(request: &DeferredRequest) -> RequestId {
    RequestId(Hash::of(&[b"deferred", &request.id.0]).first_half())
}
