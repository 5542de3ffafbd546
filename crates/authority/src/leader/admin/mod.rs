//! Operators' links. Each has at most one request under way, which is worked on in bounded steps.

mod audit;
mod devices;
mod grants;
mod held_up;
mod inspect;
mod issued_by;
mod mailbox;
mod missions;
mod operators;
pub(super) mod pending;
mod quarantine;
mod relays;
mod report;
mod restrict;
mod roster;
mod session;
mod status;
mod upkeep;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_admin::{Error, ErrorKind, NodeRequest, Reply, Request, Response, Role};
use postern_wire::{Hash, LinkId, PublicKey, RequestId, Service};

use super::lanes::{Lane, Place};
use super::proposer::Ticket;
use super::reign::Reign;
use super::turn::Turn;
use crate::guide;
use crate::state::{Change, OperatorIndex, State};
use audit::refusals::{Refusal, Refusals};
use held_up::Weighing;
use session::attempt::Attempt;
use session::call::{BACKLOG_MAX, Call, Outcome, Reassurance, SoFar, Step, Task, authorize};
use session::dispatch::{RowsAhead, dispatch};
use session::queue::Queue;

#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<LinkId, Session>,
    /// Imports that were being staged when their links ended.
    abandoned: Vec<u64>,
    node_requests: Vec<(LinkId, NodeRequest)>,
    refusals: Refusals,
    weighing: Weighing,
}

struct Session {
    key: PublicKey,
    operator: Option<OperatorIndex>,
    frames: Queue,
    phase: Phase,
    so_far: SoFar,
    for_node: Option<NodeRequest>,
    /// An error if some were refused: the rest must not pass for the whole.
    rows: Result<RowsAhead, Error>,
    rows_hash: Hash,
    /// See [`Request::into_frames_once`].
    once: Option<RequestId>,
    /// The request under way in the audit trail's words, unless it only looks.
    deed: Option<String>,
    refusal: Option<Refusal>,
    /// For as long as it is read or planned step after step.
    busy: Reassurance,
}

enum Phase {
    Idle,
    /// Until the hearing is over, and its lane is free.
    Parked(Request),
    Working(OperatorIndex, Task),
    /// An answer from local state waits for proof that this node still led when it looked.
    Proving(Ticket, Vec<u8>),
    /// The key is no valid operator's. Its frames are dropped, and the link ends with this error after the next
    /// checkpoint, so that it costs no memory and no log entry.
    Refusing(Ticket, Error),
}

impl Sessions {
    /// From here on the link ends when its key stops being valid.
    pub(super) fn open(&mut self, state: &State, link: LinkId, key: PublicKey) {
        self.sessions.entry(link).or_insert_with(|| Session::of(state, key));
    }

    pub(super) fn frame(
        &mut self,
        turn: &mut Turn,
        reign: &mut Reign,
        link: LinkId,
        key: PublicKey,
        frame: Bytes,
    ) {
        self.open(turn.state, link, key);
        let Some(session) = self.sessions.get_mut(&link) else { return };
        let Some(operator) = session.vet(turn, reign) else {
            if let Phase::Refusing(_, error) = &session.phase {
                session.refusal = Some(Refusal::of_key(error));
            }
            return;
        };
        turn.net.trust(link);
        match session::queue::role_for_rows(&frame).map(|role| authorize(turn, reign, operator, role)) {
            Some(Err(error)) => session.rows = Err(error),
            _ => session.frames.push(frame),
        }
        let own = self.sessions.values().filter(|session| session.operator == Some(operator));
        if let Err(error) = session::queue::check_share(own.map(|session| &session.frames)) {
            fail(turn, link, error);
        }
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.abandoned.extend(self.sessions.remove(&link).and_then(|session| session.so_far.staging));
    }

    pub(super) fn take_node_requests(&mut self) -> Vec<(LinkId, NodeRequest)> {
        std::mem::take(&mut self.node_requests)
    }

    pub(super) fn poll(&mut self, turn: &mut Turn, reign: &mut Reign) {
        self.weighing.poll(turn, reign);
        for import in self.abandoned.drain(..) {
            reign.log.propose(turn.now, vec![Change::Discard { import }]);
        }
        let (mut wanted_proof, mut refusals) = (None, Vec::new());
        for (&link, session) in &mut self.sessions {
            if reign.log.is_stalled(turn.now) {
                guide::point_to_leader(turn.net, link, Service::Admin, None);
                turn.ended.push(link);
                continue;
            }
            session.vet(turn, reign);
            session.work_and_reassure(turn, reign, link);
            if !matches!(session.phase, Phase::Working(..)) && session.so_far.lane.take().is_some() {
                turn.wake_at(turn.now);
            }
            self.node_requests.extend(session.for_node.take().map(|request| (link, request)));
            refusals.extend(session.operator.zip(session.refusal.take()));
            match session.phase {
                Phase::Idle if session.can_start(turn, link) => turn.wake_at(turn.now),
                Phase::Proving(ticket, _) => wanted_proof = wanted_proof.max(Some(ticket)),
                _ => {}
            }
        }
        self.refusals.record(turn, reign, refusals);
        if wanted_proof == Some(reign.log.next_ticket()) {
            reign.log.propose(turn.now, Vec::new());
        }
    }
}

impl Session {
    fn of(state: &State, key: PublicKey) -> Self {
        Self {
            key,
            operator: state.operators.by_key(key),
            frames: Queue::default(),
            phase: Phase::Idle,
            so_far: SoFar::nothing(Role::Admin),
            for_node: None,
            rows: Ok(RowsAhead::default()),
            rows_hash: Hash::default(),
            once: None,
            deed: None,
            refusal: None,
            busy: Reassurance::default(),
        }
    }

    /// The one check of who is calling. Returns the operator for as long as the key is valid.
    fn vet(&mut self, turn: &Turn, reign: &Reign) -> Option<OperatorIndex> {
        if let Phase::Refusing(..) = self.phase {
            return None;
        }
        // The hearing may have brought the key back since the link was opened.
        self.operator = self.operator.or_else(|| turn.state.operators.by_key(self.key));
        let known = self.operator.ok_or_else(unknown_key);
        let Err(error) = known.and_then(|operator| authorize(turn, reign, operator, Role::Viewer)) else {
            return self.operator;
        };
        (self.frames, self.rows) = (Queue::default(), Ok(RowsAhead::default()));
        // A change that was logged while the key was valid is still answered.
        if !(matches!(self.phase, Phase::Working(..)) && self.so_far.is_proven) {
            let ticket = reign.log.next_ticket();
            self.phase = match session::closed::may_have_forgotten(turn.state, reign, self.operator) {
                true => Phase::Refusing(ticket, session::closed::qualify_refusal(&error)),
                false => Phase::Refusing(ticket, error),
            };
        }
        None
    }

    /// A caller that reads no answers gets no more.
    fn can_start(&self, turn: &Turn, link: LinkId) -> bool {
        !self.frames.is_empty() && turn.net.backlog(link) <= BACKLOG_MAX
    }

    /// An operator who hears nothing for two seconds takes the leader for lost, and has a restriction kept. That holds
    /// mail, and all mail if the request is a long one. So a leader that is only busy with it says so.
    fn work_and_reassure(&mut self, turn: &mut Turn, reign: &mut Reign, link: LinkId) {
        let due_for_others = std::mem::replace(&mut turn.due, turn.now + Duration::from_secs(3600));
        self.work(turn, reign, link);
        let is_busy = match self.phase {
            Phase::Idle => self.can_start(turn, link),
            Phase::Working(..) => turn.due <= turn.now && !self.so_far.is_proven,
            _ => false,
        };
        turn.wake_at(due_for_others);
        if is_busy { self.busy.give(turn, link) } else { self.busy = Reassurance::default() }
    }

    /// Takes one step.
    fn work(&mut self, turn: &mut Turn, reign: &mut Reign, link: LinkId) {
        let mut request = match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Idle if !self.can_start(turn, link) => return,
            Phase::Idle => {
                let Some(frame) = self.frames.pop() else { return };
                let (request, once) = match Request::decode_once(&frame) {
                    Ok(decoded) => decoded,
                    // It may have held rows, so nothing that follows it can be trusted to be whole.
                    Err(error) => return fail(turn, link, error),
                };
                if session::queue::role_for_rows(&frame).is_some() {
                    self.rows_hash = Hash::of(&[&self.rows_hash.0, &frame]);
                }
                self.once = once;
                request
            }
            Phase::Parked(request) => request,
            Phase::Working(operator, mut task) => {
                let outcome = task(&mut Call { turn, reign, link, operator, so_far: &mut self.so_far });
                self.phase = Phase::Working(operator, task);
                return self.go_on(turn, reign, link, operator, outcome);
            }
            Phase::Proving(ticket, answer) if reign.log.is_applied(ticket) => {
                return turn.net.send(link, &answer);
            }
            Phase::Refusing(ticket, error) if !reign.opening().is_open() || reign.log.is_applied(ticket) => {
                return fail(turn, link, error);
            }
            waiting @ (Phase::Proving(..) | Phase::Refusing(..)) => {
                return self.phase = waiting;
            }
        };
        // It would else be told again what its last run has heard.
        let follows_answer =
            request.wants_plan().is_some_and(|it| *it) && !reign.log.is_applied(reign.closing);
        if follows_answer || session::closed::must_wait(&request, self.operator, turn, reign) {
            return self.phase = Phase::Parked(request);
        }
        match Lane::of(&request).map(|lane| reign.lanes.admit(lane, turn.state, &reign.log)) {
            Some(None) => {
                self.so_far.reassurance.give(turn, link);
                self.phase = Phase::Parked(request);
            }
            lane => self.start(turn, reign, link, request, lane.flatten()),
        }
    }

    fn start(
        &mut self,
        turn: &mut Turn,
        reign: &mut Reign,
        link: LinkId,
        request: Request,
        lane: Option<Place>,
    ) {
        self.deed = request.deed();
        let mut request = turn.state.steps.in_network_time(request);
        // A status says whose view it is, and must be there to look at while the log is stuck.
        let is_proven = !reign.opening().is_informed()
            || matches!(request, Request::Status | Request::ListRelays | Request::ListKeepers);
        let is_rows = request.is_rows();
        let attempt = match is_rows {
            true => Attempt::default(),
            false => Attempt::of(
                turn.state,
                self.key,
                &mut request,
                self.once,
                std::mem::take(&mut self.rows_hash),
            ),
        };
        let list = request.list().filter(|_| request.cuts_off()).map(|it| it.digest);
        self.so_far = SoFar { is_proven, lane, attempt, list, ..SoFar::nothing(request.role()) };
        let operator = self.operator.ok_or_else(unknown_key);
        let allowed = operator
            .and_then(|operator| authorize(turn, reign, operator, self.so_far.role).map(|()| operator));
        let rows = std::mem::replace(&mut self.rows, Ok(RowsAhead::default()));
        let admitted = allowed.and_then(|operator| {
            let call = &Call { turn, reign, link, operator, so_far: &mut self.so_far };
            session::closed::check_request(call, &request)?;
            held_up::check_not_accused(call, &request)?;
            session::check::repeat(call.state(), operator, &request)?;
            session::scope::check_request(call, &request)?;
            Ok(operator)
        });
        match rows.and_then(|rows| Ok((admitted?, rows))) {
            Ok((operator, mut rows)) => {
                let is_dated =
                    self.so_far.role != Role::Viewer && !matches!(request, Request::ConfirmClocks { .. });
                if is_dated && reign.lacks_time() {
                    reign.note_backdating(turn);
                }
                let call = &mut Call { turn, reign, link, operator, so_far: &mut self.so_far };
                let outcome = dispatch(call, request, &mut rows);
                if is_rows {
                    self.rows = Ok(rows);
                }
                self.go_on(turn, reign, link, operator, outcome);
            }
            Err(error) if is_rows => self.rows = Err(error),
            Err(error) => self.turn_away(turn, reign, link, error),
        }
    }

    fn go_on(
        &mut self,
        turn: &mut Turn,
        reign: &mut Reign,
        link: LinkId,
        operator: OperatorIndex,
        outcome: Outcome,
    ) {
        match outcome {
            Ok(Step::Wait) => {}
            Ok(Step::Then(task)) => {
                turn.wake_at(turn.now);
                self.phase = Phase::Working(operator, task);
            }
            Ok(Step::ToNode(request)) => (self.phase, self.for_node) = (Phase::Idle, Some(request)),
            // A revocation is answered at once, and is done when it is committed.
            Ok(Step::Done(response))
                if self.so_far.is_unconfirmed
                    && !matches!(*response, Response::Restricted(_) | Response::Revocation(_)) =>
            {
                let call = &mut Call { turn, reign, link, operator, so_far: &mut self.so_far };
                let outcome = call.confirm(|_| Ok(Step::Done(response)));
                self.go_on(turn, reign, link, operator, outcome);
            }
            Ok(Step::Done(response)) => {
                let whole =
                    Call { turn, reign, link, operator, so_far: &mut self.so_far }.complete(*response);
                self.answer(turn, reign, link, turn.state.steps.encode(&Reply::Done(whole)))
            }
            Ok(Step::Encoded(reply)) => self.answer(turn, reign, link, reply),
            Err(error) => {
                let call = &mut Call { turn, reign, link, operator, so_far: &mut self.so_far };
                let error = session::closed::qualify(call, error);
                if error.kind != ErrorKind::Unavailable {
                    call.note_heard();
                }
                self.turn_away(turn, reign, link, error);
            }
        }
    }

    fn turn_away(&mut self, turn: &mut Turn, reign: &mut Reign, link: LinkId, error: Error) {
        if let Some(deed) =
            self.deed.take_if(|_| matches!(error.kind, ErrorKind::Forbidden | ErrorKind::Refused))
        {
            (self.refusal, self.so_far.is_proven) = (Some(Refusal::of_request(deed, &error)), false);
        }
        self.answer(turn, reign, link, Reply::Failed(error).encode());
    }

    fn answer(&mut self, turn: &mut Turn, reign: &mut Reign, link: LinkId, reply: Vec<u8>) {
        if let Some(import) = self.so_far.staging.take() {
            reign.log.propose(turn.now, vec![Change::Discard { import }]);
        }
        if self.so_far.is_proven {
            turn.net.send(link, &reply);
            self.phase = Phase::Idle;
        } else {
            self.phase = Phase::Proving(reign.log.next_ticket(), reply);
        }
    }
}

fn fail(turn: &mut Turn, link: LinkId, error: Error) {
    turn.net.send(link, &Reply::Failed(error).encode());
    turn.end(link);
}

fn unknown_key() -> Error {
    Error::new(ErrorKind::Forbidden, "this key belongs to no operator of this network")
}
