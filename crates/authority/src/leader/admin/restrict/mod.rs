//! Revoking, suspending and resuming devices and edges.

pub(super) mod names;
pub(super) mod revocations;
pub(super) mod selection;

use bytes::Bytes;
use postern_admin::limits::LISTED_MAX;
use postern_admin::{Action, Response, Restrict, Restricted, Target, Waiting};
use postern_wire::pb::MeasureKind;
use postern_wire::{Hash, RequestId, pb};

use super::issued_by::edges::TouchedEdges;
use super::issued_by::{Restricting, Touched, earlier_parts, verb};
use super::missions::movers::Movers;
use super::missions::rules;
use super::roster::open_end;
use super::session::call::{Call, Outcome, done, when};
use super::session::check;
use super::session::custodians::count_waiting;
use super::session::job::Job;
use super::session::remainders::{Concern, await_remainders};
use crate::state::{Batch, Doubt, GrantIndex, Rows, State, Suspects, closes, measure};
use revocations::{describe, describe_request};
use selection::{Selected, Subject, check_as_shown, check_none_revoked, check_subject_count};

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
        let (state, suspects) = (call.state(), Suspects::of(call.state(), selection));
        let matters = |it: &Batch| {
            suspects.include(&it.issue) || (by_mission && matches!(it.rows, Rows::Devices { .. }))
        };
        let last = state.directory.imports.through_last(matters);
        // So may grants that are under way, unless the key is revoked. This holds a lane, so no later ones keep it waiting.
        let keys = suspects.keys;
        let awaits_grants =
            !restrict.preview && keys.iter().any(|it| state.operators.all[*it].revoked.is_none());
        let cut_off = keys.first().copied().filter(|_| restrict.action != Action::Resume);
        let is_settled = move |call: &mut Call| {
            let own = call.so_far.lane.as_mut().zip(cut_off);
            let is_settled = own.is_none_or(|(place, key)| call.reign.lanes.take_key(place, key))
                && call.state().directory.imports.progress().0 >= last
                && (!awaits_grants || call.reign.lanes.are_grants_settled(&call.reign.log));
            if !is_settled {
                call.wait_aside();
            }
            is_settled && call.try_to_go_on()
        };
        when(is_settled, |call| match restrict.selection.issued_by {
            Some(_) => {
                TouchedEdges::find(call, (restrict.selection.clone(), restrict.action), |call, edges| {
                    select_and_log(call, restrict, edges)
                })
            }
            None => select_and_log(call, restrict, TouchedEdges::default()),
        })
    } else if selection.targets.is_empty() {
        Err(check::bad_input("nothing is selected"))
    } else {
        select_and_log(call, restrict, TouchedEdges::default())
    }
}

fn select_and_log(call: &mut Call, mut restrict: Restrict, mut edges: TouchedEdges) -> Outcome {
    let Restrict { action, skip_unknown, preview, shown, .. } = restrict;
    let state = call.state();
    for target in restrict.selection.targets.iter().filter(|_| action != Action::Resume) {
        if let Target::Mission { name, .. } = target {
            let advice = "name the devices or their own missions, or end its edges with `postern mission set --talk none`";
            check::not_filled(state, name, advice)?;
        }
    }
    let movers = Movers::take(call, &mut restrict.selection, action);
    let selection = &restrict.selection;
    let (mut selected, unknown) = Selected::by(state, selection)?;
    if action != Action::Revoke {
        selected.include_misdated();
    }
    selected.include_devices(movers.devices());
    let may_be_late = selection.may_be_late && action == Action::Revoke;
    let spared = if may_be_late { selected.take_successors(state, selection) } else { Selected::default() };
    let pending = selected.last_pending(state);
    let revoked = if action == Action::Revoke { 0 } else { selected.leave_out_revoked(state) };
    let [devices, grants] = selected.subjects_for(state, action);
    let of_key = std::mem::take(&mut edges.summary);
    let touched = Touched::of(call, selection, action, edges, [&devices, &grants]);
    let mut undone = touched.describe(call);
    let misdated =
        Vec::from_iter(selected.misdated(state).into_iter().map(|it| &state.directory.devices()[it]));
    undone.extend(misdated.iter().map(|it| {
        format!(
            "{} (invited earlier if the clocks were right, so only suspended; revoke or resume it by name)",
            it.name
        )
    }));
    let kinds = match action {
        Action::Revoke => [MeasureKind::RevokeDevice, MeasureKind::RevokeGrant],
        Action::Suspend => [MeasureKind::SuspendDevice, MeasureKind::SuspendGrant],
        Action::Resume => [MeasureKind::ResumeDevice, MeasureKind::ResumeGrant],
    };
    let mut measures = match action {
        Action::Revoke => measures_for(kinds, Bytes::new(), [&devices, &grants]).into(),
        Action::Suspend | Action::Resume => Vec::from_iter(
            Selected::by_cause(state, selection)?
                .into_iter()
                .flat_map(|(cause, [devices, grants])| measures_for(kinds, cause, [&devices, &grants])),
        ),
    };
    measures.push(measure(MeasureKind::SuspendDevice, misdated.iter().map(|it| it.id.0)));
    measures.extend(measures_for(
        [MeasureKind::SuspendDevice, MeasureKind::SuspendGrant],
        state.cause_of(Doubt::LateRepeat),
        spared.subjects(state).each_ref().map(Vec::as_slice),
    ));
    measures.extend(movers.resumptions(state));
    let mut still_closed =
        if action == Action::Resume { selected.still_suspended(state, &measures) } else { Vec::new() };
    still_closed.extend(movers.still_suspended(state));
    let only_resumes = action == Action::Resume && !touched.changes_missions();
    if only_resumes {
        still_closed.extend(selected.on_suspended_footing(state));
    }
    let named = selected.summary(state);
    let mut summary = Restricted {
        edges: named.edges + of_key.edges,
        edge_names: named.edge_names.iter().cloned().chain(of_key.edge_names).take(LISTED_MAX).collect(),
        still_closed: still_closed.len() + of_key.still_closed,
        still_closed_names: still_closed
            .into_iter()
            .chain(of_key.still_closed_names)
            .take(LISTED_MAX)
            .collect(),
        undone: undone.len(),
        moved_back_ms: Suspects::of(state, selection).given.map_or(0, |it| state.steps.doubt_ms(it)),
        undone_names: undone.iter().take(LISTED_MAX).cloned().collect(),
        not_undone: touched.doubts.iter().take(LISTED_MAX).cloned().collect(),
        only_suspended: spared.names(state),
        withdrawn: of_key.withdrawn,
        held: of_key.held,
        already: selected.count_as_wanted(state, action) + of_key.already,
        ended: if only_resumes { selected.count_ended(state) + of_key.ended } else { 0 },
        revoked,
        pending: pending.filter(|_| preview),
        fingerprint: fingerprint(action, devices.iter().chain(&grants), &undone),
        ..named
    };
    // A mission that one of the devices joins after the preview must not be hit unseen.
    let others: Vec<_> = summary.other_missions.iter().map(ToString::to_string).collect();
    summary.fingerprint =
        Hash::of(&[&summary.fingerprint.0, &touched.edges.fingerprint.0, others.join("\n").as_bytes()]);
    if skip_unknown {
        (summary.skipped, summary.skipped_count) = (unknown.listed, unknown.count);
    } else {
        unknown.into_result()?;
    }
    let request =
        if action == Action::Resume { effective_request(state, restrict.request) } else { restrict.request };
    let restrictions = || devices.iter().chain(&grants).map(|(_, restriction)| *restriction);
    if let Some(number) = state.revocations.number_of(request).filter(|_| !preview) {
        // The caller waits for this number's commit, and for no later one's.
        let counts = |it| (1..=number.max(state.revocations.committed())).contains(&it);
        let holds = restrictions().all(|it| match action {
            Action::Revoke => counts(it.revoked),
            Action::Suspend => counts(it.revoked) || counts(it.suspended),
            Action::Resume => it.suspended <= number,
        });
        summary.is_outdated = !holds
            || !touched.missions_are_as_wanted(state)
            || of_key.already + of_key.still_closed < of_key.edges;
        return match restrict.selection.issued_by {
            Some(_) => await_remainders(call, verb(action).words(), Concern::Any, move |call, _| {
                answer(call, request, summary)
            }),
            None => answer(call, request, summary),
        };
    }

    let has_acts = !(undone.is_empty() && touched.doubts.is_empty() && summary.only_suspended.is_empty());
    let is_empty = devices.is_empty() && grants.is_empty() && of_key.edges == 0 && !has_acts;
    // A suspension goes on without the revoked: they get nothing anyway, and the others must not wait.
    if action == Action::Resume || is_empty {
        check_none_revoked(state, &selection.targets)?;
    }
    if is_empty && revoked > 0 {
        let but = pending
            .map_or_else(String::new, |it| format!(", once number {it} is committed, which it is NOT yet"));
        return Err(check::refused(format!("all that the selection matches is revoked for good{but}")));
    }
    check_subject_count(devices.len() + grants.len())?;
    if preview {
        return if action == Action::Revoke {
            with_count(call, selected.dropped_queues(state), summary)
        } else {
            done(Response::Restricted(summary))
        };
    }
    // Its own first parts have changed what is left to hit. A resumption's could hide a later suspension.
    let is_begun = !earlier_parts(state, request).is_empty();
    check_as_shown(shown.filter(|_| !is_begun || action == Action::Resume), summary.fingerprint)?;
    let has_edges = if action == Action::Revoke { of_key.withdrawn } else { of_key.edges } > 0;
    if !is_begun
        && !has_acts
        && !has_edges
        && touched.edges.unfinished.is_empty()
        && restrictions().all(|restriction| restriction.is_revoked())
    {
        // Commits go in order, so the last of them speaks for all.
        let last_revoked = restrictions().map(|restriction| restriction.revoked).max();
        let last_revoked = last_revoked.or(touched.edges.last_withdrawal);
        let say_so = move |call: &mut Call| {
            let number =
                last_revoked.ok_or_else(|| check::refused("the selection matches no device and no edge"))?;
            done(Response::Restricted(Restricted { revocation: Some(describe(call, number)?), ..summary }))
        };
        // An earlier attempt may have undone what the key did to missions, which leaves no trace to select.
        let undoing = selection.issued_by.as_ref().map(|_| state.revocations.latest());
        let Some(undoing) = undoing.filter(|number| Some(*number) > last_revoked) else {
            return say_so(call);
        };
        call.leave_lane();
        return when(move |call| call.state().revocations.committed() >= undoing, say_so);
    }

    check::request_id(request)?;
    let is_resumption = action == Action::Resume;
    let (mut partitions, mut regranted) = (Vec::new(), Vec::new());
    if is_resumption {
        (partitions, regranted) = (selected.held_partitions(state), selected.senders(state));
    }
    if summary.undone > 0 || (is_resumption && has_edges) {
        partitions = (0..state.directory.partitions()).collect();
    }
    let mut subject = subject(&summary);
    if is_resumption && summary.already > 0 && summary.devices + summary.edges > 1 {
        subject += &format!(" ({} not suspended)", summary.already);
    }
    if !summary.only_suspended.is_empty() {
        subject += &format!(", and only suspends {}", summary.only_suspended.join(", "));
    }
    let job = Restricting::new(call, Restrict { request, ..restrict }, subject, measures, touched);
    job.log(call, move |call, job, _| {
        regranted.extend(job.regranted);
        let rows = summary.edges + summary.held + summary.undone;
        let then = move |call: &mut Call| {
            rules::await_grants(call, regranted, move |call| answer(call, request, summary))
        };
        if partitions.is_empty() {
            then(call)
        } else {
            call.spread(partitions, rows, |call| call.confirm(then))
        }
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
        return respond(Waiting { uncounted_edges: dropped.len(), ..Default::default() });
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

/// A restore keeps only what closes of a resumption or a release that was never committed. Its repeat is therefore
/// logged anew, under an id that further repeats will find.
pub(super) fn effective_request(state: &State, mut request: RequestId) -> RequestId {
    let opens_nothing = |number| {
        let measures = state.revocations.get(number).map(|it| it.measures()).unwrap_or_default();
        measures.is_empty() || (state.revocations.is_recovered(number) && measures.iter().all(closes))
    };
    while state.revocations.number_of(request).is_some_and(opens_nothing) {
        request = RequestId(Hash::of(&[&request.0]).first_half());
    }
    request
}

/// For a request that has been through the log.
pub(super) fn answer(call: &mut Call, request: RequestId, summary: Restricted) -> Outcome {
    let (revocation, earlier_parts) =
        (Some(describe_request(call, request)?), earlier_parts(call.state(), request));
    done(Response::Restricted(Restricted { revocation, earlier_parts, ..summary }))
}
