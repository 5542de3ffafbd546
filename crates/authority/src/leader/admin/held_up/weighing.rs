//! Takes kept requests into the log, one at a time, and looks again at those that hold something.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_admin::{Error, ErrorKind, RefusedRoster, Request, Response, SyncRoster};
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, DeviceId, GrantId, Hash, LinkId, RequestId, Time};

use super::ending::{end, turn_hold};
use super::preview::{add_remainders, may_have_left_remainder, preview};
use crate::leader::admin::session::attempt::Attempt;
use crate::leader::admin::session::call::{Call, Outcome, SoFar, Step, Task, done};
use crate::leader::admin::session::losses::Losses;
use crate::leader::admin::session::scope::Scope;
use crate::leader::held_edges::Edges;
use crate::leader::reign::Reign;
use crate::leader::turn::{Turn, audit};
use crate::shelf::Shelved;
use crate::state::{
    self, Change, DeviceIndex, Hold, Operation, OperatorIndex, Progress, ROOT_OPERATOR, State, What,
};

/// A preview's handler may report progress, which goes nowhere.
const NO_LINK: LinkId = LinkId(u64::MAX);
/// Between two looks at one operation. A roster's takes a while.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Weighing {
    under_way: Option<Preview>,
    /// For each operation: what its last look saw, and when that look ended.
    looked_at: BTreeMap<RequestId, (Seen, BootTime)>,
    has_lifted_marks: bool,
}

/// Only a revocation or a hub's last part can end a hold, and only a new grant or member can get past it.
#[derive(Clone, Copy, PartialEq)]
struct Seen {
    revocation: u64,
    has_remainders: bool,
    edges: Edges,
}

impl Seen {
    fn of(state: &State, reign: &Reign) -> Self {
        let has_remainders = !state.directory.remainders.is_empty();
        Self { revocation: state.revocations.latest(), has_remainders, edges: reign.edges(state) }
    }
}

struct Preview {
    operation: Operation,
    operator: OperatorIndex,
    seen: Seen,
    so_far: SoFar,
    task: Task,
    /// Hubs' remainders are yet to be counted after the dry run. Tending can make one while that is under way.
    recounts_remainders: bool,
}

impl Preview {
    fn of(state: &State, reign: &Reign, operation: Operation) -> Self {
        // A mark may be nobody's.
        let operator = state.operators.by_key(operation.asker).unwrap_or(ROOT_OPERATOR);
        let (mut request, is_first) = (operation.request(), operation.progress == Progress::Kept);
        let attempt = request
            .as_mut()
            .map(|(it, once)| Attempt::of(state, operation.asker, it, *once, Hash::default()));
        let so_far = SoFar { attempt: attempt.unwrap_or_default(), ..SoFar::nothing(operation.what.role) };
        let recounts_remainders =
            is_first && request.as_ref().is_some_and(|(it, _)| may_have_left_remainder(it));
        let task = Box::new(move |call: &mut Call| match request.take() {
            Some((request, _)) if recounts_remainders => {
                add_remainders(call, move |call| look_at(call, request, is_first))
            }
            Some((request, _)) => look_at(call, request, is_first),
            None => unreadable(call),
        });
        Self { operation, operator, seen: Seen::of(state, reign), so_far, task, recounts_remainders }
    }
}

impl Weighing {
    pub(crate) fn poll(&mut self, turn: &mut Turn, reign: &mut Reign) {
        if !reign.takes_changes(turn) || !reign.log.is_applied(reign.operating) {
            return;
        }
        let Some(mut preview) = self.under_way.take().or_else(|| self.next(turn, reign)) else { return };
        let call =
            &mut Call { turn, reign, link: NO_LINK, operator: preview.operator, so_far: &mut preview.so_far };
        let refusal = match (preview.task)(call) {
            Ok(Step::Wait) => return self.under_way = Some(preview),
            Ok(Step::Then(task)) => {
                call.go_on();
                return self.under_way = Some(Preview { task, ..preview });
            }
            Ok(Step::Done(response)) => objection_in(*response).map(|it| Error::new(ErrorKind::Refused, it)),
            Ok(Step::Encoded(_) | Step::ToNode(_)) => None,
            Err(error) => Some(error),
        };
        if preview.recounts_remainders && refusal.is_none() && !call.state().directory.remainders.is_empty() {
            call.go_on();
            let task = Box::new(|call: &mut Call| add_remainders(call, |_| done(Response::Done)));
            return self.under_way = Some(Preview { task, recounts_remainders: false, ..preview });
        }
        let (operation, losses) = (&preview.operation, call.so_far.losses.take().unwrap_or_default());
        self.looked_at.insert(operation.id, (preview.seen, call.turn.now));
        let edges = losses.movers.as_ref().map(|_| preview.seen.edges);
        call.reign.held_edges.note_look(call.turn.state, operation.id, edges);
        call.go_on();
        if let Some(rest) = refusal.as_ref().and_then(|it| what_survives(operation, it)) {
            return self.under_way = Some(Preview::of(call.state(), call.reign, rest));
        }
        let changes = match call.state().operations.get(operation.id) {
            _ if call.state().end_of(operation.id).is_some() => Vec::new(),
            _ if operation.progress == Progress::Kept => hold(call, operation.clone(), losses, refusal),
            Some(present) if refusal.is_none() && is_done(call.state(), present, &losses) => {
                end(call, present, state::Outcome::Done, None)
            }
            Some(present) if refusal.is_none() => hold_new_edges(call, present, losses),
            _ => Vec::new(),
        };
        reign.confirmed_holds.retain(|id| turn.state.operations.get(*id).is_some());
        if !changes.iter().any(|it| matches!(it, Change::SetOperation(it) if it.hold().is_none())) {
            reign.confirmed_holds.insert(operation.id);
        }
        if !changes.is_empty() {
            let closes = |it: &Change| matches!(it, Change::SetOperation(it) if it.hold().is_some_and(|hold| hold.closes_everything));
            let is_enough = operation.progress == Progress::Kept
                && operation.what.request.is_some()
                && !changes.iter().any(closes);
            reign.operating = reign.log.propose(turn.now, changes);
            if is_enough && !reign.opening().is_open() {
                reign.note_hold(operation.id);
            }
        }
    }

    fn next(&mut self, turn: &mut Turn, reign: &mut Reign) -> Option<Preview> {
        let state = turn.state;
        let unweighed = turn.shelf.all().filter(|it| it.is_unweighed(state));
        let (lawful, void): (Vec<_>, Vec<_>) = unweighed.partition(|it| had_right(turn, reign, it));
        let first = lawful.into_iter().map(|it| &it.operation).min_by_key(|it| it.asked_at).cloned();
        for id in Vec::from_iter(void.into_iter().map(|it| it.operation.id)) {
            turn.shelf.spend(id);
            turn.wake_at(turn.now);
        }
        if first.is_none()
            && !state.marks.0.is_empty()
            && !std::mem::replace(&mut self.has_lifted_marks, true)
        {
            reign.log.send_along(Change::LiftBrake(state.marks.0.iter().map(|it| (it.id, it.key)).collect()));
        }
        Some(Preview::of(state, reign, first.or_else(|| self.next_to_look_at(turn, reign).cloned())?))
    }

    fn next_to_look_at<'a>(&mut self, turn: &mut Turn<'a>, reign: &Reign) -> Option<&'a Operation> {
        let (state, now) = (turn.state, turn.now);
        self.looked_at.retain(|id, _| state.operations.get(*id).is_some());
        let due = state.operations.held_up().filter_map(|it| match self.looked_at.get(&it.id) {
            Some((seen, _)) if *seen == Seen::of(state, reign) => None,
            last => Some((last.map_or(now, |(_, at)| *at + LOOK_INTERVAL), it)),
        });
        let (at, operation) = due.min_by_key(|(at, _)| *at)?;
        turn.wake_at(at.max(now));
        (at <= now).then_some(operation)
    }
}

fn look_at(call: &mut Call, request: Request, is_first: bool) -> Outcome {
    if is_late_repeat(call, &request, is_first) {
        return done(Response::Done);
    }
    preview(call, call.state().steps.in_network_time(request), is_first)
}

fn unreadable(call: &mut Call) -> Outcome {
    call.so_far.losses = Some(Losses { has_more: true, ..Losses::default() });
    done(Response::Done)
}

/// A roster that is refused still suspends those who have surely left, so a kept one goes on as that request.
fn what_survives(operation: &Operation, refusal: &Error) -> Option<Operation> {
    let is_first = operation.progress == Progress::Kept;
    let Some((Request::SyncRoster(SyncRoster { mut rows, leavers_max, .. }), _)) =
        is_first.then(|| operation.request()).flatten()
    else {
        return None;
    };
    rows.retain(|it| it.device.has_left);
    let Error { message: refusal, leavers, .. } = refusal.clone();
    let rest = Request::HoldLeavers(RefusedRoster { refusal, rows, leavers, leavers_max });
    let request = rest.cuts_off().then(|| rest.into_frame(None).into())?;
    let what = What { request: Some(request), ..operation.what.clone() };
    Some(Operation { what, progress: Progress::Kept, ..*operation })
}

fn objection_in(response: Response) -> Option<String> {
    match response {
        Response::GrantsAdded(added) => added.objection,
        _ => None,
    }
}

/// Goes by what the key was when deliveries last ran. A revocation that no relay has had may have come after the request.
fn had_right(turn: &Turn, reign: &Reign, Shelved { operation, is_upheld, .. }: &Shelved) -> bool {
    let (state, opening) = (turn.state, reign.opening());
    // The request's own date may be by a clock that is ahead.
    let asked_at =
        Some(operation.asked_at).filter(|it| *it <= reign.timekeeping().time(turn).late).unwrap_or_default();
    *is_upheld
        || state.operators.by_key(operation.asker).map(|it| &state.operators.all[it]).is_some_and(
            |operator| {
                operator.role.covers(operation.what.role)
                    && operator
                        .revoked
                        .is_none_or(|number| !opening.is_open() && number > opening.last_published(state))
                    && operator.expires_at.is_none_or(|end| end > opening.last_open(state).max(asked_at))
            },
        )
}

/// Its first try has had an answer, so it would change nothing, whatever its names mean by now. Once a request holds
/// something, only its own revocation says that.
fn is_late_repeat(call: &Call, request: &Request, is_first: bool) -> bool {
    let (state, key) = (call.state(), call.key());
    let is_logged = |id| {
        state.number_answered(key, id).is_some()
            || state.outcome(key, id).is_some_and(|it| is_first && !matches!(it, state::Outcome::DoneBy(_)))
    };
    request.id().is_some_and(|id| id != RequestId::default() && is_logged(id))
        || (is_first && call.is_answered())
}

fn is_done(state: &State, operation: &Operation, losses: &Losses) -> bool {
    let [devices, grants] = state.held_by(operation);
    let is_unresolved =
        operation.hold().is_some_and(|it| it.is_unresolved) && (losses.has_more || losses.has_unknown_names);
    let holds_a_loser = devices.iter().any(|it| losses.devices.contains(it))
        || grants.iter().any(|it| losses.grants.contains(it));
    let holds_any = !(devices.is_empty() && grants.is_empty());
    // A dry run finds a hub out of its mission from the first entry on, while most of its edges are still open.
    let is_unfinished = losses.is_unfinished || !state.directory.remainders.is_empty();
    !(is_unresolved || holds_a_loser || (is_unfinished && holds_any) || !losses.keys.is_empty())
}

/// The changes that take a kept request into the log.
fn hold(
    call: &mut Call,
    mut operation: Operation,
    mut losses: Losses,
    refusal: Option<Error>,
) -> Vec<Change> {
    let (state, request) = (call.state(), operation.request().map(|it| it.0));
    let is_sync =
        matches!(request, Some(Request::SyncRoster(_) | Request::HoldLeavers(_) | Request::AddGrants(_)));
    let mut changes = Vec::new();
    // A file that would be refused may be damaged, and must not suspend the fleet.
    if let Some(refusal) = refusal.as_ref().filter(|it| is_sync || it.kind == ErrorKind::Forbidden) {
        let subject = format!("{}: {}", operation.describe(state), refusal.message);
        changes.push(audit(call.turn, "authority", "hold nothing", subject, None));
        changes.extend(end(call, &operation, state::Outcome::Refused(String::new()), None));
        return changes;
    }
    if let Some(list) = request
        .as_ref()
        .and_then(Request::list)
        .filter(|it| state.list_held_up_at(operation.asker, it.digest).is_none())
    {
        changes.push(Change::NoteHeldUpList(
            operation.asker,
            list.digest,
            operation.asked_at.min(call.time().early),
        ));
    }
    // While deliveries run, the phone that a slip was meant for has had its chance, and its operator is at hand.
    let opening = call.reign.opening();
    let minds_slips = match opening.is_open() {
        true => call.reign.relays().leases.have_all_lapsed(call.turn.now),
        false => {
            opening.follows_outage(call.turn)
                || opening.follows_standstill(call.turn, call.reign.timekeeping())
        }
    };
    let is_unresolved = losses.has_more || (minds_slips && (losses.has_unknown_names || refusal.is_some()));
    let scope = Scope::of(call);
    if is_unresolved && scope.is_limited() {
        losses.devices.extend(scope.own_devices().map(|it| state.directory.devices()[it].id.0));
    }
    // The whole request may follow its words alone. What those hold stays held, under the same cause.
    let holds_already = state.operations.get(operation.id).is_some_and(|it| state.holds_mail(it));
    let suspects_theft = holds_already
        || matches!(
            request,
            None | Some(Request::Restrict(_) | Request::ReplaceDevice { is_broken: false, .. })
        );
    let (keys, closes_everything) = (std::mem::take(&mut losses.keys), is_unresolved && !scope.is_limited());
    let held = losers(state, &operation, losses);
    if held.iter().all(Vec::is_empty) && !closes_everything && keys.is_empty() {
        changes.extend(end(call, &operation, state::Outcome::Done, None));
        return changes;
    }
    operation.progress = Progress::HeldUp(Hold { is_unresolved, closes_everything, suspects_theft, keys });
    // A restore brings this revocation back, perhaps after an operator has resumed what it held.
    let request = RequestId(
        Hash::of(&[b"postern/1/hold", &operation.id.0, &[u8::from(request.is_some())]]).first_half(),
    );
    match turn_hold(call, &operation, (request, None), (true, held)) {
        none if none.is_empty() => {
            changes.push(audit(call.turn, "authority", "hold", operation.describe(state), None))
        }
        holding => changes.extend(holding),
    }
    changes.push(Change::SetOperation(operation));
    changes
}

/// As when someone joins the mission whose leaving is held up. Any other edge that is open was resumed by an operator.
fn hold_new_edges(call: &mut Call, operation: &Operation, mut losses: Losses) -> Vec<Change> {
    let (state, edges) = (call.state(), call.state().directory.grants());
    let [_, held] = state.held_by(operation).map(BTreeSet::from_iter);
    let is_since = |at: Time| at + CHECKPOINT_WIDTH_MAX > operation.asked_at;
    let has_joined = |device| state.directory.memberships(device).any(|it| is_since(it.issue.at));
    let is_new = |it| {
        is_since(edges[it].not_before) || has_joined(edges[it].sender) || has_joined(edges[it].recipient)
    };
    let by_rule = losses.movers.is_some();
    losses.grants.retain(|id| by_rule && !held.contains(id) && edges.by_id(GrantId(*id)).is_some_and(is_new));
    let ([_, grants], request) = (losers(state, operation, losses), RequestId(call.turn.entropy.bytes()));
    turn_hold(call, operation, (request, None), (true, [Vec::new(), grants]))
}

/// The ids of the devices and grants to hold: only phones that are older than the request, and only edges that no
/// device's suspension covers.
fn losers(
    state: &State,
    operation: &Operation,
    Losses { mut devices, mut grants, movers, .. }: Losses,
) -> [Vec<[u8; 16]>; 2] {
    let (all, edges) = (state.directory.devices(), state.directory.grants());
    // A phone is dated by the late bound on the time. A mark of release 0.5.0 has no date.
    let is_older = |it: DeviceIndex| {
        let first_seen = all[it].joined_at.unwrap_or(all[it].issue.at).min(all[it].issue.at);
        operation.asked_at.0 == 0 || first_seen <= operation.asked_at + CHECKPOINT_WIDTH_MAX
    };
    devices.retain(|id| all.by_id(DeviceId(*id)).is_some_and(is_older));
    let held = BTreeSet::from_iter(devices.iter().filter_map(|id| all.by_id(DeviceId(*id))));
    let is_meant = |it| is_older(it) || movers.as_ref().is_some_and(|all| !all.contains(&it));
    grants.retain(|id| {
        let ends = edges.by_id(GrantId(*id)).map(|it| [edges[it].sender, edges[it].recipient]);
        ends.is_some_and(|ends| ends.into_iter().all(|it| is_meant(it) && !held.contains(&it)))
    });
    [devices, grants].map(Vec::from_iter)
}
