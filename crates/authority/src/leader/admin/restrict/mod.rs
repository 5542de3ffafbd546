//! Revoking, suspending and resuming devices and edges.

pub(super) mod names;
pub(super) mod revocations;
pub(super) mod selection;

use bytes::Bytes;
use postern_admin::limits::LISTED_MAX;
use postern_admin::{Action, Response, Restrict, Restricted, Target, Waiting};
use postern_wire::pb::MeasureKind;
use postern_wire::{Hash, RequestId, pb};

use super::issued_by::releases::Releases;
use super::issued_by::resumptions::Resumptions;
use super::issued_by::reverts::Reverts;
use super::issued_by::undo::Undoing;
use super::missions::movers::Movers;
use super::missions::rearrange;
use super::missions::rules;
use super::roster::open_end;
use super::session::call::{Call, Outcome, done, when};
use super::session::check;
use super::session::custodians::count_waiting;
use crate::state::{Change, GrantIndex, State, measure};
use revocations::{describe, describe_request};
use selection::{
    Selected, Subject, cause_of_operator, check_as_shown, check_none_revoked, check_subject_count,
};

/// Counting more could hold the preview of a revocation up for over a second.
const COUNTED_EDGES_MAX: usize = 75_000;

/// For the audit trail.
pub(super) fn subject(summary: &Restricted) -> String {
    let hit = match (&summary.device_names[..], &summary.edge_names[..]) {
        ([device], []) => device.clone(),
        ([], [(from, to)]) => format!("{from} to {to}"),
        (_, []) => check::count(summary.devices, "device"),
        ([], _) => check::count(summary.edges, "edge"),
        _ => {
            format!("{} and {}", check::count(summary.devices, "device"), check::count(summary.edges, "edge"))
        }
    };
    let hit = match summary.suspended {
        0 => hit,
        edges => format!("{hit}, suspending {}", check::count(edges, "edge")),
    };
    match summary.undone {
        0 => hit,
        undone => format!("{hit}, and {} to missions", check::count(undone, "change")),
    }
}

pub(super) fn restrict(call: &mut Call, restrict: Restrict) -> Outcome {
    check::reason(&restrict.reason)?;
    open_end::check_whole(call.state(), &restrict)?;
    let selection = &restrict.selection;
    let by_mission = selection.targets.iter().any(|target| matches!(target, Target::Mission { .. }));
    if selection.since.is_some() && selection.issued_by.is_none() {
        Err(check::bad_input("--since narrows --issued-by, which is missing"))
    } else if selection.issued_by.is_some() || by_mission {
        // An import that is activated but not fully issued may add to what these select.
        let (_, last) = call.state().directory.imports.progress();
        // So may the key's grants that are under way. This holds a lane, so no later ones keep it waiting.
        let awaits_grants = selection.issued_by.is_some() && !restrict.preview;
        when(
            move |call| {
                call.state().directory.imports.progress().0 >= last
                    && (!awaits_grants || call.reign.lanes.are_grants_settled(&call.reign.log))
            },
            |call| select_and_log(call, restrict),
        )
    } else if selection.targets.is_empty() {
        Err(check::bad_input("nothing is selected"))
    } else {
        select_and_log(call, restrict)
    }
}

fn select_and_log(call: &mut Call, restrict: Restrict) -> Outcome {
    let Restrict { request, action, mut selection, reason, skip_unknown, preview, shown } = restrict;
    let state = call.state();
    let movers = Movers::take(call, &mut selection, action);
    let (mut selected, unknown) = Selected::by(state, &selection)?;
    if action != Action::Revoke {
        selected.include_shared();
    }
    selected.include_devices(movers.devices());
    let shared = selected.take_shared(state);
    let ([_, suspended], Restricted { edges: shared_count, edge_names: shared_names, .. }) =
        (shared.subjects(state), shared.summary(state));
    let revoked = if action == Action::Revoke { 0 } else { selected.leave_out_revoked(state) };
    let [devices, grants] = selected.subjects(state);
    let undoing = Undoing::of(state, &selection, action);
    let releases = Releases::of(state, &selection, action);
    let resumptions = Resumptions::of(state, &selection, action, [&devices, &grants]);
    let reverts = Reverts::of(state, &selection, action);
    let mut undone = [undoing.describe(state), reverts.describe(state)].concat();
    undone.extend(resumptions.describe(state).chain(releases.describe(state)));
    let misdated =
        Vec::from_iter(selected.misdated(state).into_iter().map(|it| &state.directory.devices()[it]));
    undone.extend(misdated.iter().map(|it| {
        format!(
            "{} (invited earlier if the clocks were right, so only suspended; revoke or resume it by name)",
            it.name
        )
    }));
    let (name, kinds) = match action {
        Action::Revoke => ("revoke", [MeasureKind::RevokeDevice, MeasureKind::RevokeGrant]),
        Action::Suspend => ("suspend", [MeasureKind::SuspendDevice, MeasureKind::SuspendGrant]),
        Action::Resume => ("resume", [MeasureKind::ResumeDevice, MeasureKind::ResumeGrant]),
    };
    let mut measures = match action {
        Action::Revoke => measures_for(kinds, Bytes::new(), [&devices, &grants]).into(),
        Action::Suspend | Action::Resume => Vec::from_iter(
            Selected::by_cause(state, &selection)?
                .into_iter()
                .flat_map(|(cause, [devices, grants])| measures_for(kinds, cause, [&devices, &grants])),
        ),
    };
    if let Some(name) = &selection.issued_by {
        let suspension = measure(MeasureKind::SuspendGrant, suspended.iter().map(|(id, _)| *id));
        measures.push(pb::Measure { cause: cause_of_operator(state, name), ..suspension });
        measures.push(measure(MeasureKind::SuspendDevice, misdated.iter().map(|it| it.id.0)));
        measures.extend(resumptions.suspensions(state).chain(releases.withdrawals()));
    }
    measures.extend(movers.resumptions(state));
    let mut still_closed =
        if action == Action::Resume { selected.still_suspended(state, &measures) } else { Vec::new() };
    still_closed.extend(movers.still_suspended(state));
    if action == Action::Resume && undoing.is_empty() {
        still_closed.extend(selected.on_suspended_footing(state));
    }
    let mut summary = Restricted {
        still_closed: still_closed.len(),
        still_closed_names: still_closed.into_iter().take(LISTED_MAX).collect(),
        undone: undone.len(),
        moved_back_ms: selection.since.map_or(0, |it| state.steps.doubt_ms(it, selection.clocks_were_right)),
        undone_names: undone.iter().take(LISTED_MAX).cloned().collect(),
        suspended: shared_count,
        suspended_names: shared_names,
        held: undoing.count_held(call, &reverts, &[&grants[..], &suspended].concat()),
        already: selected.count_as_wanted(state, action),
        ended: if action == Action::Resume && undoing.is_empty() { selected.count_ended(state) } else { 0 },
        revoked,
        fingerprint: fingerprint(action, devices.iter().chain(&grants), &undone),
        ..selected.summary(state)
    };
    // A mission that one of the devices joins after the preview must not be hit unseen.
    let others: Vec<_> = summary.other_missions.iter().map(ToString::to_string).collect();
    summary.fingerprint = Hash::of(&[
        &summary.fingerprint.0,
        &Vec::from_iter(suspended.iter().flat_map(|it| it.0)),
        others.join("\n").as_bytes(),
    ]);
    if skip_unknown {
        (summary.skipped, summary.skipped_count) = (unknown.listed, unknown.count);
    } else {
        unknown.into_result()?;
    }
    let request = if action == Action::Resume { effective_request(state, request) } else { request };
    if !preview && state.revocations.number_of(request).is_some() {
        return answer(call, request, summary);
    }

    let is_empty = devices.is_empty() && grants.is_empty() && suspended.is_empty() && undone.is_empty();
    // A suspension goes on without the revoked: they get nothing anyway, and the others must not wait.
    if action == Action::Resume || is_empty {
        check_none_revoked(state, &selection.targets)?;
    }
    if is_empty && revoked > 0 {
        return Err(check::refused("all that the selection matches is revoked for good"));
    }
    check_subject_count(devices.len() + grants.len() + suspended.len())?;
    if preview {
        return if action == Action::Revoke {
            with_count(call, selected.dropped_queues(state), summary)
        } else {
            done(Response::Restricted(summary))
        };
    }
    check_as_shown(shown, summary.fingerprint)?;
    let restrictions = || devices.iter().chain(&grants).map(|(_, restriction)| *restriction);
    if undoing.is_empty()
        && releases.is_empty()
        && resumptions.is_empty()
        && reverts.is_empty()
        && misdated.is_empty()
        && suspended.is_empty()
        && restrictions().all(|restriction| restriction.is_revoked())
    {
        // Commits go in order, so the last of them speaks for all.
        let last_revoked = restrictions().map(|restriction| restriction.revoked).max();
        let say_so = move |call: &mut Call| {
            let number =
                last_revoked.ok_or_else(|| check::refused("the selection matches no device and no edge"))?;
            done(Response::Restricted(Restricted { revocation: Some(describe(call, number)?), ..summary }))
        };
        // An earlier attempt may have undone what the key did to missions, which leaves no trace to select.
        let undoing = selection.issued_by.map(|_| state.revocations.latest());
        let Some(undoing) = undoing.filter(|number| Some(*number) > last_revoked) else {
            return say_so(call);
        };
        call.leave_lane();
        call.so_far.has_logged_all = true;
        return when(move |call| call.state().revocations.committed() >= undoing, say_so);
    }

    check::request_id(request)?;
    let mut partitions = undoing.partitions(state);
    partitions.extend(reverts.partitions(state));
    let mut regranted = Vec::new();
    if action == Action::Resume {
        partitions.extend(selected.held_partitions(state));
        regranted = selected.senders(state);
    }
    let (mut changes, now) = (Vec::new(), call.time().early);
    let cuts = shared.cuts(state, &selection, now);
    if !cuts.is_empty() {
        // It comes first, so that the undoing finds these terms gone, and its commit speaks for both.
        let (request, reason) = (RequestId(call.turn.entropy.bytes()), "granted by a key that is undone");
        let audit = call.audit_of_revocation(request, "shorten", check::count(cuts.len(), "edge"), reason);
        changes.extend([
            Change::SyncGrants { cuts, order: call.bare_order(request, Vec::new(), reason), now },
            audit,
        ]);
    }
    changes.extend(reverts.changes(call));
    let state = call.state();
    if !undoing.is_empty() {
        let change = undoing.rearrangement(state, &reverts, call.issue());
        regranted.extend(change.devices(&state.directory).into_iter().filter(|_| action == Action::Resume));
        // In the same revocation, so that one commit and one report cover all.
        changes.push(rearrange::with_order(call, change, request, std::mem::take(&mut measures), &reason));
    }
    // After an undoing, this only gives the request a number if relays had nothing to be told.
    changes.extend(call.order(request, measures, name, subject(&summary), reason));
    let (rows, changes_cards) =
        (summary.edges + summary.undone, !partitions.is_empty() || summary.undone > 0);
    let then = move |call: &mut Call| {
        rules::await_grants(call, regranted, move |call| answer(call, request, summary))
    };
    call.log(changes, move |call| {
        if changes_cards { call.spread(partitions, rows, |call| call.confirm(then)) } else { then(call) }
    })
}

/// A suspension or a resumption names all: one that is still on its way through the log may undo what holds now.
fn measures_for(kinds: [MeasureKind; 2], cause: Bytes, subjects: [&[Subject]; 2]) -> [pb::Measure; 2] {
    [0, 1].map(|at| {
        let unrevoked = subjects[at].iter().filter(|(_, restriction)| !restriction.is_revoked());
        pb::Measure { cause: cause.clone(), ..measure(kinds[at], unrevoked.map(|(id, _)| *id)) }
    })
}

fn with_count(call: &mut Call, dropped: Vec<GrantIndex>, summary: Restricted) -> Outcome {
    let respond = move |waiting| done(Response::Restricted(Restricted { waiting: Some(waiting), ..summary }));
    if dropped.len() > COUNTED_EDGES_MAX {
        return respond(Waiting { bundles: 0, uncounted_edges: dropped.len() });
    }
    count_waiting(call, dropped, |_, waiting| respond(waiting))
}

/// A suspension that is made after the preview must not be lifted unseen either.
fn fingerprint<'a>(action: Action, subjects: impl Iterator<Item = &'a Subject>, undone: &[String]) -> Hash {
    let mut bytes = Vec::new();
    for (id, restriction) in subjects {
        bytes.extend(id);
        bytes
            .extend((action == Action::Resume).then(|| restriction.suspended.to_be_bytes()).iter().flatten());
    }
    Hash::of(&[&bytes, undone.join("\n").as_bytes()])
}

/// A resumption that a restore has renumbered lifts nothing. Its repeat is therefore logged anew, under an
/// id that further repeats will find.
fn effective_request(state: &State, mut request: RequestId) -> RequestId {
    let logged = |request| state.revocations.get(state.revocations.number_of(request)?);
    while logged(request).is_some_and(|revocation| revocation.measures().is_empty()) {
        request = RequestId(Hash::of(&[&request.0]).first_half());
    }
    request
}

/// For a request that has been through the log.
pub(super) fn answer(call: &mut Call, request: RequestId, summary: Restricted) -> Outcome {
    done(Response::Restricted(Restricted { revocation: Some(describe_request(call, request)?), ..summary }))
}
