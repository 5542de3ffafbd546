//! Sets the brake for a request that cuts something off and cannot be served yet, and lifts it once that is logged.

use postern_admin::limits::DOUBTED_BYTES_MAX;
use postern_admin::{
    Cause, Cutoff, Error, ErrorKind, NOTHING_IS_CLOSED, Reply, Request, Response, Role, UNLESS_WIPED,
    utc_date,
};
use postern_wire::{LinkId, PublicKey, RequestId, Time};

use super::closed;
use crate::leader::admin::held_up::{is_accused, may_give_up};
use crate::leader::proposer::Ticket;
use crate::leader::reign::Reign;
use crate::leader::turn::{Turn, rough_time};
use crate::state::{Mark, State};

const SET: &str =
    "NOTHING of this is done, so repeat it until it is committed; deliveries stay closed until you do";
const HAS_ENDED: &str = "by the nodes' clocks this key has ended, so ask with another at once";
const NOT_SET: &str =
    "NOTHING of this is done, and too many requests are held up for it to keep deliveries closed";
const STILL_ON: &str = "deliveries stay closed for this request, so cut off what must not collect, and then run \
    `postern authority resume-deliveries`";
const NOT_LAST: &str = "this is logged, but deliveries stay closed for it, since a list that was held up \
    before it can undo it; repeat what `postern status` lists, in that order, or run `postern authority \
    resume-deliveries` to go on with what is logged";
const OVERTAKEN: &str = "this list is logged, and takes effect before the first delivery; do NOT repeat it, since it \
    could undo another request that is held up, which `postern status` names";
const MAY_BE_UNDONE: &str = "this list was logged before, but deliveries stay closed for it, since a later change \
    may have undone it; repeat it as a new request";
const WAITS: &str = "the authority still waits for relays, which `postern status` names";

/// What one request has to do with the brake. That is nothing once leases are given.
#[derive(Default)]
pub(crate) struct Hold {
    key: PublicKey,
    own: Option<Cutoff>,
    /// Of the command that it is a step of.
    intent: Option<Cutoff>,
    /// That command has nothing more to log after this step.
    is_last_step: bool,
    may_take_away: bool,
    /// Of a request that is logged whole or not at all.
    id: Option<RequestId>,
    /// What the caller knew that request by, before it could work out its id.
    alias: Option<RequestId>,
    is_sync: bool,
    /// It was logged before, and is only answered again.
    is_replay: bool,
    /// Rows get no answer.
    is_rows: bool,
    is_told: bool,
}

/// Of a sync or a leaving. If a held-up list can bring back what it takes away, it is held up behind that.
pub(crate) struct Precedence {
    key: PublicKey,
    own: Cutoff,
    intent: Option<RequestId>,
}

impl Precedence {
    /// Call it before the change is proposed. After a change of leader, a repeat would find nothing left to take away.
    pub(crate) fn claim(self, turn: &Turn, reign: &mut Reign) {
        let (Self { key, own, intent }, brake) = (self, reign.brake(turn.state));
        let has_mark = brake.marks().any(|it| it.key == key && (it.id == own.id || Some(it.id) == intent));
        if !has_mark && brake.marks().any(|it| it.cutoff().can_undo(&own)) {
            let mark = new_mark(turn, reign, own, key);
            if !turn.state.has_answered(&mark) {
                reign.set_brake(turn, &mark);
            }
        }
    }
}

/// Of a restriction whose list the authority has helped to read.
pub(crate) fn alias(request: &Request, intent: Option<&Cutoff>) -> Option<RequestId> {
    intent?.request.filter(|alias| {
        matches!(request, Request::Restrict(it) if it.request != *alias) && request.cuts_off()
    })
}

impl Hold {
    pub(crate) fn of(
        state: &State,
        reign: &Reign,
        key: PublicKey,
        request: &Request,
        intent: Option<Cutoff>,
    ) -> Self {
        if reign.opening().is_open() {
            return Self::default();
        }
        let alias = alias(request, intent.as_ref());
        Self {
            key,
            alias,
            is_sync: request.is_sync(),
            is_replay: request.id().is_some_and(|id| state.number_answered(key, id).is_some()),
            is_rows: request.is_rows(),
            own: request.cutoff().map(|own| Cutoff { request: alias.or(own.request), ..own }),
            intent: intent.map(Cutoff::within_limits),
            is_last_step: request.ends_intent(),
            may_take_away: request.may_take_away(),
            id: request.id().filter(|_| !request.may_go_in_parts()),
            is_told: false,
        }
    }

    /// A late repeat under that id then closes nothing. A request with an id of its own stays known by that.
    pub(crate) fn once(mut self, id: Option<RequestId>) -> Self {
        self.own.iter_mut().for_each(|own| own.request = own.request.or(id));
        self
    }

    fn number(&self, state: &State) -> Option<u64> {
        state.number_answered(self.key, self.id?)
    }

    fn mark(&self, turn: &Turn, reign: &Reign) -> Option<Mark> {
        let cutoff = self.own.as_ref().or(self.intent.as_ref())?;
        (self.number(turn.state).is_none() && closed::is_recovering(turn, reign))
            .then(|| new_mark(turn, reign, cutoff.clone(), self.key))
            .filter(|mark| !turn.state.has_answered(mark))
    }

    /// For a request that must wait for relays. Returns the refusal and when it may be sent, if it is to wait no longer.
    pub(crate) fn wait(
        &mut self,
        turn: &mut Turn,
        reign: &mut Reign,
        link: LinkId,
    ) -> Option<(Ticket, Error)> {
        let mark = self.mark(turn, reign)?;
        let ticket = reign.set_brake(turn, &mark);
        if !self.is_rows && closed::has_waited_in_vain(turn, reign) {
            let error = Error::new(ErrorKind::Unavailable, WAITS);
            return Some((ticket.unwrap_or_default(), with_fate(error, turn.state, &mark, ticket)));
        }
        // The caller may hang up before there is an answer.
        if ticket.is_some_and(|it| reign.log.is_applied(it)) && !std::mem::replace(&mut self.is_told, true) {
            let held_up = Response::HeldUp(vec![mark.describe(&turn.state.operators)]);
            turn.net.send(link, &Reply::Part(held_up).encode());
        }
        None
    }

    /// For a request that was begun, and has failed. Also returns whether the answer must wait for the log.
    pub(crate) fn fail(self, turn: &Turn, reign: &mut Reign, error: Error) -> (Error, bool) {
        // A late repeat has nothing left to cut off, though its mark was set before the relays brought its note back.
        let is_spent = |mark: &Mark| {
            mark.key == self.key
                && self.own.as_ref().is_some_and(|own| own.request == mark.request())
                && mark
                    .request()
                    .and_then(|it| turn.state.noted_answer(self.key, it))
                    .is_some_and(|it| it.is_finished)
        };
        if error.kind == ErrorKind::Refused && reign.brake(turn.state).marks().any(is_spent) {
            reign.lift_brake(turn, is_spent);
            return (error, true);
        }
        let is_put_off = error.kind == ErrorKind::Unavailable && closed::is_recovering(turn, reign);
        let is_repeated =
            |mark: &Mark| self.own.iter().chain(&self.intent).any(|it| it.repeats(&mark.cutoff()));
        if let Some(mark) = self.mark(turn, reign).filter(|_| is_put_off) {
            let ticket = reign.set_brake(turn, &mark);
            (with_fate(error, turn.state, &mark, ticket), true)
        } else if reign.brake(turn.state).marks().any(is_repeated) {
            (adding(error, STILL_ON), true)
        } else if is_put_off && self.may_take_away && self.number(turn.state).is_none() {
            (adding(error, NOTHING_IS_CLOSED), false)
        } else {
            (error, false)
        }
    }

    fn asks_same(&self, mark: &Mark) -> bool {
        self.own.iter().chain(&self.intent).any(|it| it.id == mark.id)
    }

    pub(crate) fn precedence(&self) -> Option<Precedence> {
        let own = self.own.clone().filter(Cutoff::has_a_turn)?;
        Some(Precedence { key: self.key, own, intent: self.intent.as_ref().map(|it| it.id) })
    }

    /// Whether its caller will be told to repeat it after a list that is held up.
    pub(crate) fn is_behind_a_list(&self, state: &State, reign: &Reign) -> bool {
        let Some(own) = self.own.as_ref().filter(|own| own.has_a_turn()) else { return false };
        let brake = reign.brake(state);
        match brake.marks().find(|mark| mark.key == self.key && self.asks_same(mark)) {
            Some(own) => brake.marks().any(|other| other.is_rival_before(own)),
            None => brake.marks().any(|other| other.cutoff().can_undo(own)),
        }
    }

    /// For a request that is logged. A list can undo even a leaving that has found its devices out already.
    pub(crate) fn take_turn(&self, turn: &Turn, reign: &mut Reign) {
        if let Some(precedence) = self.precedence().filter(|_| !self.is_sync) {
            precedence.claim(turn, reign);
        }
    }

    /// For a sync that is logged, and has had its turn. It cannot commit while a later request is held up, and a caller
    /// that heard *pending* would repeat it after that one.
    pub(crate) fn overtaken(&self, state: &State, reign: &Reign) -> Option<Error> {
        let own = self.own.as_ref().filter(|_| self.is_sync && self.unsettled(state, reign).is_none())?;
        let is_overtaken =
            reign.brake(state).marks().any(|mark| !self.asks_same(mark) && own.can_undo(&mark.cutoff()));
        is_overtaken.then(|| Error::new(ErrorKind::Refused, OVERTAKEN))
    }

    /// For a sync or a leaving that is logged. These take effect in the order in which they were first asked, as they
    /// would have without the outage. So its mark stays, and its caller must come again, unless it has the last word.
    pub(crate) fn unsettled(&self, state: &State, reign: &Reign) -> Option<Error> {
        let brake = self.own.as_ref().filter(|own| own.has_a_turn()).map(|_| reign.brake(state))?;
        let (own, others): (Vec<_>, Vec<_>) = brake.marks().partition(|mark| self.asks_same(mark));
        let own = own.into_iter().find(|mark| mark.key == self.key)?;
        let is_followed = |number| number > last_committed(state) && number < state.revocations.latest();
        let message = if others.iter().any(|other| other.is_rival_before(own)) {
            NOT_LAST
        } else {
            (self.is_replay && self.number(state).is_some_and(is_followed)).then_some(MAY_BE_UNDONE)?
        };
        Some(Error::new(ErrorKind::Unavailable, message).because(Cause::HeldUp))
    }

    /// For a request that has nothing more to log. Returns whether its marks are yet to leave the log.
    pub(crate) fn finish(
        self,
        turn: &mut Turn,
        reign: &mut Reign,
        link: LinkId,
        awaits_relays: bool,
    ) -> bool {
        let state = turn.state;
        if !self.is_last_step {
            return false;
        } else if awaits_relays && (self.own.is_some() || self.intent.is_some()) {
            // Another mark may outlast the caller's patience. It must know that no delivery comes before this request.
            turn.net.send(link, &Reply::Part(Response::HeldUp(Vec::new())).encode());
        }
        if self.unsettled(state, reign).is_some() {
            return false;
        }
        // Nothing commits under the brake. So that is a late repeat, and other requests' marks are for the name's next phone.
        if self.number(state).is_some_and(|it| it <= last_committed(state)) {
            reign.lift_brake(turn, |mark| {
                mark.key == self.key && [self.id, self.alias.or(self.id)].contains(&mark.request())
            });
            return !reign.is_brake_settled();
        }
        // A thief could undo the repeat at once.
        let is_accused = state.operators.by_key(self.key).is_some_and(|it| is_accused(state, it));
        let repeats =
            |cutoff: &Option<Cutoff>, mark: &Mark| cutoff.iter().any(|it| it.repeats(&mark.cutoff()));
        // Only the caller's word ties an intent to what was logged.
        let is_believed =
            |mark: &Mark| state.operators.by_key(self.key).is_some_and(|it| may_give_up(state, it)(mark));
        reign.lift_brake(turn, |mark| {
            // The same list does less under a key for fewer missions.
            repeats(&self.own, mark) && (mark.key == self.key || !is_accused && !self.is_sync)
                || repeats(&self.intent, mark) && mark.key == self.key && is_believed(mark)
        });
        !reign.is_brake_settled()
    }
}

/// For the one frame of a key that the log does not accept, and that the relays may yet vouch for. Also returns
/// what to tell its caller.
pub(crate) fn hold_up_in_doubt(
    turn: &Turn,
    reign: &mut Reign,
    key: PublicKey,
    frame: &[u8],
) -> Option<(Ticket, String)> {
    (frame.len() <= DOUBTED_BYTES_MAX && closed::is_recovering(turn, reign)).then_some(())?;
    let cutoff = match Request::decode(frame).ok()? {
        Request::Intend(intent) => intent.within_limits(),
        request => request.cutoff()?,
    };
    let mark = new_mark(turn, reign, cutoff, key);
    Some((reign.set_brake_in_doubt(turn, &mark)?, promise(turn.state, &mark)))
}

fn last_committed(state: &State) -> u64 {
    state.revocations.committed().max(state.last_commit().unwrap_or_default().0)
}

/// It is dated after every list that can undo it, though an earlier leader's clock may have been ahead.
fn new_mark(turn: &Turn, reign: &Reign, cutoff: Cutoff, key: PublicKey) -> Mark {
    let brake = reign.brake(turn.state);
    let rivals = brake.marks().filter(|mark| cutoff.has_a_turn() && mark.cutoff().can_undo(&cutoff));
    let asked_at = rivals.map(|mark| Time(mark.first_asked_at().0 + 1)).fold(rough_time(turn), Time::max);
    Mark::new(cutoff, key, asked_at, &turn.state.operators)
}

fn with_fate(error: Error, state: &State, mark: &Mark, ticket: Option<Ticket>) -> Error {
    match ticket {
        Some(_) => adding(error, &promise(state, mark)).because(Cause::HeldUp),
        None => adding(error, NOT_SET),
    }
}

/// With every ground on which the mark can be lost, or be found void.
fn promise(state: &State, mark: &Mark) -> String {
    let (operators, cutoff, asked_at) = (&state.operators, mark.cutoff(), mark.first_asked_at());
    let known = operators.by_key(mark.key);
    let has_ended = known.and_then(|it| operators.all[it].expires_at).is_some_and(|end| end <= asked_at);
    let mut words = if has_ended { format!("{HAS_ENDED}; ") } else { String::new() };
    words +=
        &format!("{SET}, {UNLESS_WIPED}, or the key had ended by {}", utc_date(state.steps.utc(asked_at)));
    if let Some(concerns) =
        cutoff.concerns.as_ref().filter(|_| known.is_none_or(|it| !operators.missions(it).is_empty()))
    {
        let count = concerns.devices.len() + concerns.missions.len();
        let names = if concerns.is_cut_short { format!("first {count} names") } else { "names".into() };
        words +=
            &format!(", or it is a key for some missions, and none of the {names} here is like one in those");
    }
    if !mark.is_revokers(operators) {
        let role = if cutoff.role() == Role::Admin { "an admin" } else { "a revoker" };
        words += &format!(", or the relays do not know the key as {role}'s");
    }
    words
}

fn adding(error: Error, fate: &str) -> Error {
    Error { message: format!("{}; {fate}", error.message), ..error }
}
