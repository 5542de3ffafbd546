//! Keeps a revocation or a suspension that the hearing holds up, and carries it out before the first lease.

use postern_admin::{Action, Request};
use postern_wire::{Approach, LinkId, Network, PublicKey, Service};

use super::{Phase, Session, authorize, closed};
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Change, DeferredRequest};

const NO_LINK: LinkId = LinkId(u64::MAX);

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

/// Logs the session's parked request, once, if it must outlast its link. It also stays parked.
pub(super) fn defer(session: &mut Session, turn: &mut Turn, reign: &mut Reign) {
    let (Phase::Parked(request @ Request::Restrict(restrict)), Some(operator)) =
        (&session.phase, session.operator)
    else {
        return;
    };
    if restrict.preview
        || restrict.action == Action::Resume
        || !closed::is_held_up(turn, reign)
        || session.deferred.replace(restrict.request) == Some(restrict.request)
        || authorize(turn, reign, operator, request.role()).is_err()
    {
        return;
    }
    // It has no rows, so it is one frame.
    let frame = request.clone().into_frames().concat().into();
    let request = DeferredRequest { id: restrict.request, operator, frame };
    if turn.state.deferred.would_take(&request) {
        reign.log.propose(turn.now, vec![Change::Defer(request)]);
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
        let session = self.session.get_or_insert_with(|| {
            let mut session = Session::of(Some(first.operator));
            session.frames.push(first.frame.clone());
            session
        });
        if session.vet(turn, reign).is_some() {
            let mut unheard = Turn { net: &mut Nowhere, entropy: turn.entropy, ended: Vec::new(), ..*turn };
            session.work(&mut unheard, reign, NO_LINK);
            turn.due = unheard.due;
        }
        let is_logged = session.so_far.is_proven;
        if is_logged || !matches!(session.phase, Phase::Parked(_) | Phase::Working(..)) {
            if !is_logged {
                tracing::warn!(request = %first.id, "a deferred request was refused, or had nothing left to do");
            }
            (self.session, self.ended) = (None, reign.log.propose(turn.now, vec![Change::EndDeferred]));
        }
        true
    }
}
