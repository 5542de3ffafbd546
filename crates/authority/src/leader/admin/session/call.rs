//! What a request's handler works with, and how it waits.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use postern_admin::{Error, ErrorKind, NodeRequest, Reply, Response, Role};
use postern_wire::{
    BootTime, COMMON, Hash, LinkId, MissionTag, Partition, PublicKey, RequestId, Time, TimeBounds, pb,
};

use super::attempt::Attempt;
use super::losses::Losses;
use crate::leader::admin::restrict::names::note_missions;
use crate::leader::diagnosis::View;
use crate::leader::feeds::FOLLOW_WAIT;
use crate::leader::lanes::{Lane, Place};
use crate::leader::reign::Reign;
use crate::leader::signatures::REOPENING_GAP;
use crate::leader::turn::Turn;
use crate::proto::Proto;
use crate::state::{Change, DeviceIndex, Issue, Line, OperatorIndex, Order, State, Verb};

/// Tells the operator that the wait goes on.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const REASSURANCE_INTERVAL: Duration = Duration::from_millis(500);
/// What each row of an import adds to the wait for custodians to have it.
const FOLLOW_WAIT_A_ROW: Duration = Duration::from_micros(40);
/// After this much more, too few custodians are in reach, and the change is called pending.
const SAVE_WAIT: Duration = Duration::from_secs(2);
/// While the time is in doubt, the bounds do not show that the gap has passed.
const REOPENING_WAIT_MAX: Duration = Duration::from_millis(1_500);
const AWAITS_TIME: &str = "it is logged, and takes effect before the first delivery, but is pending while the time is \
    unknown; repeat it after `postern authority confirm-time`";
const AWAITS_BRAKE: &str = "it is logged, and takes effect before the first delivery, but is pending while deliveries \
    are closed; `postern status` says why";
const WORKER_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A long answer pauses while its link has this many bytes unsent.
pub(crate) const BACKLOG_MAX: usize = 4 << 20;

pub(crate) type Outcome = Result<Step, Error>;
/// Called at every poll until it returns something other than [`Step::Wait`].
pub(crate) type Task = Box<dyn FnMut(&mut Call) -> Outcome + Send>;

pub(crate) enum Step {
    Done(Box<Response>),
    /// Nothing to say yet. A task that waits for a time, or has more to do, calls `wake_at` first.
    Wait,
    Then(Task),
    /// As `Done`, with a reply that is encoded already.
    Encoded(Vec<u8>),
    /// The node's process answers.
    ToNode(NodeRequest),
}

pub(crate) fn done(response: Response) -> Outcome {
    Ok(Step::Done(Box::new(response)))
}

pub(crate) fn repeat(task: impl FnMut(&mut Call) -> Outcome + Send + 'static) -> Outcome {
    Ok(Step::Then(Box::new(task)))
}

/// Goes on with `then` as soon as `is_ready`.
pub(crate) fn when(
    mut is_ready: impl FnMut(&mut Call) -> bool + Send + 'static,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let mut then = Some(then);
    repeat(move |call| then.take_if(|_| is_ready(call)).map_or(Ok(Step::Wait), |then| then(call)))
}

/// Gives `step` the items, so many a turn, and then goes on with them and with what `step` has gathered.
pub(crate) fn in_steps<T: Send + 'static, G: Send + 'static>(
    call: &mut Call,
    (items, items_a_step): (Vec<T>, usize),
    gathered: G,
    step: impl Fn(&State, &mut G, &[T]) + Send + 'static,
    then: impl FnOnce(&mut Call, Vec<T>, G) -> Outcome + Send + 'static,
) -> Outcome {
    let (mut work, mut next) = (Some((items, gathered, then)), 0);
    let mut task = move |call: &mut Call| {
        let is_done = |(items, gathered, _): &mut (Vec<T>, G, _)| {
            let end = items.len().min(next + items_a_step);
            step(call.state(), gathered, &items[std::mem::replace(&mut next, end)..end]);
            end == items.len()
        };
        let Some((items, gathered, then)) = work.take_if(is_done) else {
            call.go_on();
            return Ok(Step::Wait);
        };
        then(call, items, gathered)
    };
    match task(call)? {
        Step::Wait => repeat(task),
        next => Ok(next),
    }
}

fn common_cards_saved() -> impl FnMut(&mut Call) -> bool + Send + 'static {
    let mut number = None;
    // Cards get no numbers during the hearing.
    move |call| {
        let last = || call.state().directory.history().last_number_in(COMMON);
        call.reign.opening().is_open()
            && call.reign.relays().feeds.has_common_cards(call.state(), *number.get_or_insert_with(last))
    }
}

/// Tells an operator whose request waits for its turn that the leader is at work.
#[derive(Default)]
pub(crate) struct Reassurance(Option<BootTime>);

impl Reassurance {
    pub(crate) fn give(&mut self, turn: &mut Turn, link: LinkId) {
        if self.0.take_if(|due| *due <= turn.now).is_some() {
            turn.net.send(link, &Reply::Progress { done: 0, total: 1 }.encode());
        }
        turn.wake_at(*self.0.get_or_insert(turn.now + REASSURANCE_INTERVAL));
    }
}

/// What one request has done so far.
pub(crate) struct SoFar {
    /// The role that it needs.
    pub role: Role,
    /// An import to discard if the request fails or the link ends.
    pub staging: Option<u64>,
    /// Whether its answer holds even if this node has been deposed without knowing it.
    pub is_proven: bool,
    /// Whether it has made or repeated a change, whose answer must wait for [`Call::confirm`].
    pub is_unconfirmed: bool,
    /// What it has logged while a node's disk was full.
    pub scarce_bytes: u64,
    pub attempt: Attempt,
    /// The digest of a sync's file, until it is known whether that was held up.
    pub list: Option<Hash>,
    /// Present in the preview of a kept request, whose handler adds what it would take away.
    pub losses: Option<Losses>,
    pub is_resumption: bool,
    pub lane: Option<Place>,
    pub reassurance: Reassurance,
}

impl SoFar {
    pub(crate) fn nothing(role: Role) -> Self {
        Self {
            role,
            staging: None,
            is_proven: false,
            is_unconfirmed: false,
            scarce_bytes: 0,
            attempt: Attempt::default(),
            list: None,
            losses: None,
            is_resumption: false,
            lane: None,
            reassurance: Reassurance::default(),
        }
    }
}

pub(crate) struct Call<'a, 't> {
    pub turn: &'a mut Turn<'t>,
    pub reign: &'a mut Reign,
    pub link: LinkId,
    pub operator: OperatorIndex,
    pub so_far: &'a mut SoFar,
}

impl<'t> Call<'_, 't> {
    pub(crate) fn state(&self) -> &'t State {
        self.turn.state
    }

    pub(crate) fn key(&self) -> PublicKey {
        self.state().operators.all[self.operator].key
    }

    pub(crate) fn view(&self) -> View<'_> {
        let Turn { state, nodes, members, own_key, past, now, .. } = *self.turn;
        View { state, reign: self.reign, shelf: self.turn.shelf, nodes, members, own_key, past, now }
    }

    /// Where a duration that is granted now counts from. The late bound may be far ahead of the truth.
    pub(crate) fn validity_start(&self) -> Time {
        self.time().early
    }

    pub(crate) fn time(&self) -> TimeBounds {
        self.reign.timekeeping().time(self.turn)
    }

    pub(crate) fn issue(&self) -> Issue {
        Issue { by: self.operator, at: self.state().directory.dates().fresh(self.time().late) }
    }

    /// How long until senders can tell that what they queue comes after this revocation.
    pub(crate) fn wait_for_senders(&self, revocation: u64) -> Duration {
        self.state().revocations.get(revocation).map_or(Duration::ZERO, |revocation| {
            (self.state().logged_by(revocation) + REOPENING_GAP - self.time().early).min(REOPENING_WAIT_MAX)
        })
    }

    pub(crate) fn send(&mut self, reply: &Reply) {
        self.turn.net.send(self.link, &self.state().steps.encode(reply));
    }

    /// Has the task called again at once.
    pub(crate) fn go_on(&mut self) {
        self.turn.wake_at(self.turn.now);
    }

    /// Has the worker make and encode a response that takes too long for a turn.
    pub(crate) fn respond_aside(&mut self, respond: impl FnOnce() -> Response + Send + 'static) -> Outcome {
        let ((sender, encoded), steps) = (mpsc::channel(), self.state().steps.clone());
        (self.turn.worker)(Box::new(move || drop(sender.send(steps.encode(&Reply::Done(respond()))))));
        repeat(move |call| match encoded.try_recv() {
            Ok(reply) => Ok(Step::Encoded(reply)),
            Err(TryRecvError::Empty) => {
                call.turn.wake_at(call.turn.now + WORKER_CHECK_INTERVAL);
                Ok(Step::Wait)
            }
            Err(TryRecvError::Disconnected) => {
                Err(Error::new(ErrorKind::Unavailable, "the leader could not start a thread for the answer"))
            }
        })
    }

    /// Whether the time has come. If not, the task is called again then at the latest.
    pub(crate) fn has_reached(&mut self, deadline: BootTime) -> bool {
        if self.turn.now < deadline {
            self.turn.wake_at(deadline);
        }
        self.turn.now >= deadline
    }

    /// A record of what the operator does now.
    pub(crate) fn line(&self, verb: Verb, subject: String) -> Line {
        Line::new(&self.state().operators, self.issue(), verb, subject)
    }

    pub(crate) fn audit(&self, verb: Verb, subject: String) -> Change {
        self.line(verb, subject).into()
    }

    /// A revocation, and its line in the audit trail.
    pub(crate) fn order(
        &self,
        request: RequestId,
        measures: Vec<pb::Measure>,
        action: Verb,
        subject: String,
        reason: String,
    ) -> Vec<Change> {
        let audit = self.audit_of_revocation(request, action, subject, &reason);
        vec![Change::Restrict(self.bare_order(request, measures, &reason)), audit]
    }

    pub(crate) fn bare_order(&self, request: RequestId, measures: Vec<pb::Measure>, reason: &str) -> Order {
        let measures =
            measures.into_iter().filter(|measure| !measure.subjects.is_empty()).map(Proto).collect();
        Order { request, issue: self.issue(), reason: reason.to_owned(), measures }
    }

    pub(crate) fn audit_of_revocation(
        &self,
        request: RequestId,
        action: Verb,
        subject: String,
        reason: &str,
    ) -> Change {
        self.line(action, subject).because(reason).of_revocation(request).into()
    }

    /// Goes on with `then` once the changes are applied. A long request's operator may have been
    /// revoked since it began, so this checks again.
    pub(crate) fn log(
        &mut self,
        mut changes: Vec<Change>,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        authorize(self.turn, self.reign, self.operator, self.so_far.role)?;
        self.check_unspent(&mut changes)?;
        super::room::take_room(self, &changes)?;
        self.so_far.is_proven = true;
        self.so_far.is_unconfirmed = self.so_far.role != Role::Viewer;
        note_missions(self.state(), &mut changes);
        self.note_progress(&mut changes);
        let ticket = self.reign.log.propose(self.turn.now, changes);
        self.so_far.lane.iter().for_each(|place| self.reign.lanes.note_proposal(place, ticket));
        when(move |call| call.reign.log.is_applied(ticket), then)
    }

    /// For a request that has more to plan after it has waited.
    pub(crate) fn enter_lane(
        lane: Lane,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        when(move |call| call.try_lane(lane), then)
    }

    /// Returns whether it is in a lane.
    pub(crate) fn try_lane(&mut self, lane: Lane) -> bool {
        self.try_place(|reign, state| reign.lanes.enter(lane, state, &reign.log))
    }

    /// The same, where [`Lane::Ahead`] will do.
    pub(crate) fn try_lane_or_ahead(&mut self, lane: Lane) -> bool {
        self.try_place(|reign, state| reign.lanes.admit(lane, state, &reign.log))
    }

    fn try_place(&mut self, enter: impl FnOnce(&mut Reign, &State) -> Option<Place>) -> bool {
        let state = self.state();
        self.so_far.lane = self.so_far.lane.take().or_else(|| enter(self.reign, state));
        if self.so_far.lane.is_none() {
            self.so_far.reassurance.give(self.turn, self.link);
        }
        self.so_far.lane.is_some()
    }

    /// Lets restrictions pass until [`Self::try_to_go_on`] succeeds, and nothing else.
    pub(crate) fn give_way(&mut self) {
        self.so_far.lane.iter_mut().for_each(|place| self.reign.lanes.give_way(place));
        self.go_on();
    }

    /// The same, for as long as another request's work takes. It must have planned nothing yet.
    pub(crate) fn wait_aside(&mut self) {
        self.so_far.lane.iter_mut().for_each(|place| self.reign.lanes.wait_aside(place));
        self.so_far.reassurance.give(self.turn, self.link);
    }

    /// See [`Lane::Ahead`].
    pub(crate) fn is_ahead(&self) -> bool {
        self.so_far.lane.as_ref().is_some_and(Place::is_ahead)
    }

    /// Of its place in the lanes. Nothing overtakes a request that has none.
    pub(crate) fn serial(&self) -> u64 {
        self.so_far.lane.as_ref().map_or(u64::MAX, |place| place.serial)
    }

    /// Keeps the requests that this one has overtaken from putting these devices into these missions.
    pub(crate) fn keep_out(&mut self, memberships: impl IntoIterator<Item = (DeviceIndex, MissionTag)>) {
        let (devices, serial) = (self.state().directory.devices(), self.serial());
        let lines =
            memberships.into_iter().map(|(device, mission)| ((devices[device].line, mission), serial));
        self.reign.lanes.leavings.extend(lines);
    }

    pub(crate) fn try_to_go_on(&mut self) -> bool {
        self.so_far.lane.as_mut().is_none_or(|place| self.reign.lanes.go_on(place, &self.reign.log))
    }

    /// For a request whose plan is carried out. No other should wait while it waits for relays.
    pub(crate) fn leave_lane(&mut self) {
        if self.so_far.lane.take().is_some() {
            self.go_on();
        }
    }

    /// Goes on with `then` once relays have saved what `is_saved` asks for. After `patience` it is `pending`, unless
    /// they are still getting on with the cards and grants so far: an operator who hears *pending* has her request kept.
    pub(crate) fn await_relays(
        &mut self,
        patience: Duration,
        pending: &'static str,
        mut is_saved: impl FnMut(&mut Call) -> bool + Send + 'static,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        self.leave_lane();
        let (mut deadline, mut report_at) = (self.turn.now + patience, self.turn.now + PROGRESS_INTERVAL);
        let (mut then, number) = (Some(then), self.state().directory.number());
        let mut sent = self.reign.relays().feeds.sum_sent(number);
        let mut is_late = move |call: &mut Call| {
            let (sum, soon) =
                (call.reign.relays().feeds.sum_sent(number), call.turn.now + FOLLOW_WAIT + SAVE_WAIT);
            if sum > sent {
                (sent, deadline) = (sum, deadline.max(soon));
            }
            call.has_reached(deadline)
        };
        repeat(move |call| match then.take_if(|_| is_saved(call)) {
            Some(then) => then(call),
            None if is_late(call) => {
                let is_braked = call.reign.is_braked(call.state());
                Err(Error::new(ErrorKind::Unavailable, if is_braked { AWAITS_BRAKE } else { pending }))
            }
            None => {
                if call.has_reached(report_at) {
                    call.send(&Reply::Progress { done: 1, total: 1 });
                    report_at = call.turn.now + PROGRESS_INTERVAL;
                }
                Ok(Step::Wait)
            }
        })
    }

    /// Goes on with `then` once most relays have saved the common cards as they are now: the operators, the
    /// relays, and the request's entry in the audit trail. Any hearing then brings those back.
    pub(crate) fn confirm(&mut self, then: impl FnOnce(&mut Call) -> Outcome + Send + 'static) -> Outcome {
        self.so_far.is_unconfirmed = false;
        let pending = "it is logged, but pending until most relays have saved it";
        self.await_feeds(FOLLOW_WAIT + SAVE_WAIT, pending, common_cards_saved(), then)
    }

    /// As [`Self::confirm`], but never *pending*: for a change that is in force already, and that no relay keeps.
    pub(crate) fn confirm_if_possible(
        &mut self,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        self.so_far.is_unconfirmed = false;
        let (deadline, mut is_saved) = (self.turn.now + FOLLOW_WAIT + SAVE_WAIT, common_cards_saved());
        when(move |call| is_saved(call) || call.has_reached(deadline), then)
    }

    /// Goes on with `then` once custodians have saved these partitions' cards and grants as they are now, so
    /// that no restore can lose them, and a send that follows the answer works. Two of each are enough.
    pub(crate) fn spread(
        &mut self,
        partitions: impl IntoIterator<Item = Partition>,
        rows: usize,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        self.so_far.is_unconfirmed = true;
        let directory = &self.state().directory;
        let partitions: BTreeSet<_> = partitions.into_iter().collect();
        let mut unsaved: Vec<_> = partitions
            .into_iter()
            .map(|partition| (partition, directory.history().last_number_in(partition)))
            .collect();
        let (number, slowest_wait) = (directory.number(), FOLLOW_WAIT + FOLLOW_WAIT_A_ROW * rows as u32);
        let slowest_due = self.turn.now + slowest_wait;
        let is_saved = move |call: &mut Call| {
            if call.reign.relays().feeds.followed_by_all(call.turn.now) < number
                && !call.has_reached(slowest_due)
            {
                return false;
            }
            let is_saved = call.reign.relays().feeds.confirmations(call.state());
            unsaved.retain(|(partition, number)| !is_saved(*partition, *number));
            unsaved.is_empty()
        };
        let pending = "it is logged, but pending until two of its custodians and most relays have saved it";
        self.await_feeds(slowest_wait + SAVE_WAIT, pending, is_saved, then)
    }

    /// As [`Self::await_relays`], for cards and grants. No relay is fed those while the time is unknown.
    fn await_feeds(
        &mut self,
        patience: Duration,
        pending: &'static str,
        is_saved: impl FnMut(&mut Call) -> bool + Send + 'static,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let pending = if self.reign.lacks_time() { AWAITS_TIME } else { pending };
        self.await_relays(patience, pending, is_saved, then)
    }

    /// Like [`Self::spread`], for a change that a restore gets back from its revocation alone. Full disks keep room for
    /// revocations and not for cards, so where two are full, the commit has to be enough.
    pub(crate) fn spread_if_there_is_room(
        &mut self,
        partitions: impl IntoIterator<Item = Partition>,
        rows: usize,
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let (tracker, now) = (&self.reign.relays().tracker, self.turn.now);
        let reports =
            self.state().roster.relays.keys().filter_map(|relay| tracker.recent_report(*relay, now));
        if reports.filter(|report| report.disk_full).count() < 2 {
            return self.spread(partitions, rows, then);
        }
        self.so_far.is_unconfirmed = false;
        then(self)
    }
}

pub(crate) fn authorize(turn: &Turn, reign: &Reign, index: OperatorIndex, needed: Role) -> Result<(), Error> {
    let operator = &turn.state.operators.all[index];
    // By the early bound, so that a wrong wall clock cannot lock out those who could confirm the time.
    let problem = if operator.revoked.is_some() {
        "is revoked".to_owned()
    } else if !operator.is_valid(reign.timekeeping().time(turn).early) {
        "has expired".to_owned()
    } else if !operator.role.covers(needed) {
        format!("has the role {:?}, and this needs {needed:?}", operator.role).to_lowercase()
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::Forbidden, format!("operator {:?} {problem}", operator.name)))
}
