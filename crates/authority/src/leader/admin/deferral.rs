//! Keeps a revocation or a suspension that the hearing holds up, and carries it out before the first lease.

use postern_admin::{Action, Request};
use postern_wire::LinkId;

use super::{Phase, Session, authorize, closed};
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::Turn;
use crate::state::{Change, DeferredRequest};

/// No link has this id, so answers to it go nowhere.
const NO_LINK: LinkId = LinkId(u64::MAX);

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
            session.work(turn, reign, NO_LINK);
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
