//! Who would lose permission if a kept request were served now. The request's own handler says so, in a dry run.

use postern_admin::{Action, ChangeMembers, Error, ErrorKind, Request, Response, Restrict, Selection, Talk};
use postern_wire::pb;
use postern_wire::pb::MeasureKind;

use crate::leader::admin::issued_by::Touched;
use crate::leader::admin::issued_by::edges::{TouchedEdges, by_key, withdrawal};
use crate::leader::admin::missions::rearrange::{self, Counting, EDGES_A_STEP};
use crate::leader::admin::restrict::selection::Selected;
use crate::leader::admin::session::call::{Call, Outcome, Step, done, repeat};
use crate::leader::admin::session::dispatch::{RowsAhead, dispatch};
use crate::leader::admin::session::losses::Losses;
use crate::leader::admin::session::{check, scope};
use crate::state::{Difference, GrantIndex, Rearrangement, measure};

fn losses<'a>(call: &'a mut Call) -> &'a mut Losses {
    call.so_far.losses.get_or_insert_default()
}

/// Leaves its findings in `call.so_far.losses`. An error means that the request would be refused.
///
/// `is_first` is false for a look at what is left. Later changes to the key then do not matter.
pub(super) fn preview(call: &mut Call, mut request: Request, is_first: bool) -> Outcome {
    let state = call.state();
    losses(call);
    if is_first {
        leave_out_foreign_names(call, &mut request);
        scope::check_request(call, &request)?;
    }
    match &mut request {
        Request::Restrict(restrict) => return of_restriction(call, std::mem::take(restrict), is_first),
        Request::ReplaceDevice { name, shown, .. } => {
            let phone = &state.directory.devices()[check::device(state, name)?];
            let is_meant = shown.is_none_or(|it| it == phone.id) && !phone.restriction.is_revoked();
            losses(call).devices.extend(is_meant.then_some(phone.id.0));
            return done(Response::Done);
        }
        Request::RevokeOperator { name, .. } => {
            let named =
                Vec::from_iter(state.operators.named(name).into_iter().map(|it| &state.operators.all[it]));
            losses(call).has_unknown_names = named.is_empty();
            losses(call).keys.extend(named.iter().filter(|it| it.revoked.is_none()).map(|it| it.key));
            return done(Response::Done);
        }
        Request::RevokeRelay { name, .. } => {
            losses(call).has_more =
                state.roster.relays[&crate::leader::admin::relays::find(state, name)?].revoked.is_none();
            return done(Response::Done);
        }
        Request::ChangeMembers(change) => {
            let count = change.names.len();
            change.names.retain(|name| check::device(state, name).is_ok());
            losses(call).has_unknown_names = change.names.len() < count;
            if change.names.is_empty() {
                return done(Response::Done);
            }
            change.dry_run = true;
        }
        Request::SetMissions(set) => {
            if set.until.take_if(|end| *end <= call.time().early).is_some() {
                set.talk = Some(Talk::None);
            }
            set.dry_run = true;
        }
        Request::SyncRoster(sync) => sync.dry_run = true,
        Request::AddGrants(add) => add.dry_run = true,
        Request::HoldLeavers(_) => {}
        _ => return Err(Error::new(ErrorKind::Forbidden, "it takes nothing away")),
    }
    dispatch(call, request, &mut RowsAhead::default())
}

/// Whether an earlier try of the request can have left a hub's edges to later entries.
pub(super) fn may_have_left_remainder(request: &Request) -> bool {
    match request {
        Request::ChangeMembers(_) | Request::SetMissions(_) | Request::SyncRoster(_) => true,
        Request::Restrict(restrict) => restrict.selection.issued_by.is_some(),
        _ => false,
    }
}

/// Counts the edges that hubs' remainders have yet to close, which no dry run finds once the first entry is logged.
/// It does not matter whose they are, since nothing permits them.
pub(super) fn add_remainders(
    call: &mut Call,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let directory = &call.state().directory;
    if directory.remainders.is_empty() {
        return then(call);
    }
    let reviewed = directory.remainders.iter().flat_map(|it| &it.hubs).copied().collect();
    let change = Rearrangement { reviewed, ..Default::default() };
    let mut work = Some((Difference::begin(directory, &change, call.time().early), then));
    repeat(move |call| {
        let directory = &call.state().directory;
        call.go_on();
        let Some((difference, then)) = work.take_if(|(it, _)| it.advance(directory, &change, EDGES_A_STEP))
        else {
            return Ok(Step::Wait);
        };
        if !difference.held.is_empty() {
            losses(call).add_rearrangement(directory, &change, difference.held.into_iter());
        }
        then(call)
    })
}

/// One name from another mission refuses a limited key's whole request, but must not let its own phone collect.
fn leave_out_foreign_names(call: &Call, request: &mut Request) {
    let is_allowed = |part| scope::check_request(call, &part).is_ok();
    match request {
        Request::Restrict(Restrict { action, selection, .. }) => {
            let alone = |targets| Restrict {
                action: *action,
                selection: Selection { targets, ..Default::default() },
                ..Default::default()
            };
            selection.targets.retain(|it| is_allowed(Request::Restrict(alone(vec![it.clone()]))));
        }
        Request::ChangeMembers(change) => {
            let mut names = std::mem::take(&mut change.names);
            names.retain(|it| {
                is_allowed(Request::ChangeMembers(ChangeMembers {
                    names: vec![it.clone()],
                    ..change.clone()
                }))
            });
            change.names = names;
        }
        _ => {}
    }
}

fn of_restriction(
    call: &mut Call,
    Restrict { action, selection, skip_unknown, .. }: Restrict,
    is_first: bool,
) -> Outcome {
    let state = call.state();
    let (_, unknown) = Selected::by(state, &selection)?;
    losses(call).has_unknown_names = unknown.count > 0 && !skip_unknown;
    for (cause, subjects) in Selected::by_cause(state, &selection)? {
        for (kind, subjects) in
            [MeasureKind::SuspendDevice, MeasureKind::SuspendGrant].into_iter().zip(subjects)
        {
            let unrevoked = subjects.into_iter().filter(|(_, it)| !it.is_revoked()).map(|(id, _)| id);
            losses(call).add_suspension(
                state,
                &pb::Measure { cause: cause.clone(), ..measure(kind, unrevoked) },
                action,
            );
        }
    }
    if selection.issued_by.is_none() {
        return done(Response::Done);
    }
    TouchedEdges::find(call, (selection.clone(), action), move |call, edges| {
        let (state, now) = (call.state(), call.time().early);
        let is_open = |it: &GrantIndex| {
            action != Action::Revoke || state.directory.loss(withdrawal(*it), now).is_some()
        };
        let open = Selected::of_grants(edges.all.iter().copied().filter(is_open).collect());
        losses(call).add_suspension(state, &by_key(state, &selection, action, &open), action);
        // A suspended membership moves nobody, so only its revocation shows which edges carry its orders.
        let touched =
            Touched::of(call, &selection, if is_first { Action::Revoke } else { action }, edges, [&[], &[]]);
        touched.suspensions(state).for_each(|it| losses(call).add_suspension(state, &it, Action::Suspend));
        losses(call).has_more = touched.has_releases(state);
        losses(call).is_unfinished = !touched.missions_are_as_wanted(state);
        let change = touched.rearrangement(call);
        rearrange::forecast(call, change, Counting::Meanwhile, |_, _| done(Response::Done))
    })
}
