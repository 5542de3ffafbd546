//! Revoking, suspending and resuming devices and edges, and releasing quarantines.

use std::collections::BTreeSet;

use postern_admin::limits::SUBJECTS_MAX;
use postern_admin::{Action, Error, ReleaseQuarantine, Response, Restrict, Restricted, Selection, Target};
use postern_wire::pb::MeasureKind;
use postern_wire::{RequestId, pb};

use super::check::{self, Faults};
use super::desk::{Desk, Outcome, done, when};
use super::lost;
use super::revocations::{describe, describe_request};
use crate::state::{Change, Device, DeviceIndex, GrantIndex, Issue, Restriction, State, measure};

pub(super) fn check_subject_count(subjects: usize) -> Result<(), Error> {
    if subjects > SUBJECTS_MAX {
        return Err(check::bad_input(format!(
            "one revocation is limited to {SUBJECTS_MAX} devices and edges"
        )));
    }
    Ok(())
}

#[derive(Default)]
struct Selected {
    devices: BTreeSet<DeviceIndex>,
    grants: BTreeSet<GrantIndex>,
}

impl Selected {
    fn add(&mut self, state: &State, target: &Target) -> Result<(), Error> {
        let directory = &state.directory;
        match target {
            Target::Device { name, .. } => _ = self.devices.insert(check::device(state, name)?),
            Target::Mission { name, .. } => {
                let members = check::mission(state, name)?;
                self.devices.extend(members.iter().filter(|member| directory.devices()[**member].holds_name));
            }
            Target::Edge { from, to, .. } => {
                let all: Vec<_> = directory
                    .grants_between(check::device(state, from)?, check::device(state, to)?)
                    .collect();
                let last = *all.last().ok_or_else(|| check::not_found("edge", &format!("{from}:{to}")))?;
                // A restore can leave an edge with two grants.
                self.grants.extend(
                    all.into_iter()
                        .filter(|grant| *grant == last || !directory.is_dead(&directory.grants()[*grant])),
                );
            }
        }
        Ok(())
    }

    fn add_issued(&mut self, state: &State, name: &str, selection: &Selection) -> Result<(), Error> {
        let keys = state.operators.named(name);
        if keys.is_empty() {
            return Err(check::not_found("operator", name));
        }
        let is_hit =
            |issue: &Issue| keys.contains(&issue.by) && selection.since.is_none_or(|since| issue.at >= since);
        let had_open_invite = |device: &Device| {
            let was_open =
                |since| device.invite_expiry > since && device.joined_at.is_none_or(|at| at >= since);
            selection.open_invites && keys.contains(&device.issue.by) && selection.since.is_some_and(was_open)
        };
        let (devices, grants) = (state.directory.devices().indexed(), state.directory.grants().indexed());
        let devices = devices.filter(|(_, device)| is_hit(&device.issue) || had_open_invite(device));
        // Building a set from sorted rows is many times faster than inserting each.
        self.devices.append(&mut devices.map(|(index, _)| index).collect());
        self.grants
            .append(&mut grants.filter(|(_, grant)| is_hit(&grant.issue)).map(|(index, _)| index).collect());
        Ok(())
    }

    fn summary(&self, state: &State) -> Restricted {
        let mut summary =
            Restricted { devices: self.devices.len(), edges: self.grants.len(), ..Default::default() };
        let name = |device| state.directory.devices()[device].name.to_string();
        self.devices
            .iter()
            .for_each(|device| check::push_listed(&mut summary.device_names, || name(*device)));
        for grant in self.grants.iter().map(|grant| &state.directory.grants()[*grant]) {
            check::push_listed(&mut summary.edge_names, || (name(grant.sender), name(grant.recipient)));
        }
        summary
    }
}

/// For the audit trail.
fn subject(summary: &Restricted) -> String {
    match (&summary.device_names[..], &summary.edge_names[..]) {
        ([device], []) => device.clone(),
        ([], [(from, to)]) => format!("{from} to {to}"),
        (_, []) => check::count(summary.devices, "device"),
        ([], _) => check::count(summary.edges, "edge"),
        _ => {
            format!("{} and {}", check::count(summary.devices, "device"), check::count(summary.edges, "edge"))
        }
    }
}

pub(super) fn restrict(desk: &mut Desk, restrict: Restrict) -> Outcome {
    check::reason(&restrict.reason)?;
    let selection = &restrict.selection;
    if selection.issued_by.is_some() {
        // An import that is activated but not fully issued may be that operator's.
        let (_, last) = desk.state().directory.import_progress();
        when(
            move |desk| desk.state().directory.import_progress().0 >= last,
            |desk| select_and_log(desk, restrict),
        )
    } else if selection.since.is_some() {
        Err(check::bad_input("--since narrows --issued-by, which is missing"))
    } else if selection.targets.is_empty() {
        Err(check::bad_input("nothing is selected"))
    } else {
        select_and_log(desk, restrict)
    }
}

fn select_and_log(desk: &mut Desk, restrict: Restrict) -> Outcome {
    let Restrict { request, action, selection, reason, skip_unknown, preview } = restrict;
    let state = desk.state();
    let (mut selected, mut unknown) = (Selected::default(), Faults::default());
    for target in &selection.targets {
        let (Target::Device { line, .. } | Target::Edge { line, .. } | Target::Mission { line, .. }) = target;
        selected.add(state, target).unwrap_or_else(|error| unknown.add(*line, error));
    }
    if let Some(name) = &selection.issued_by {
        selected.add_issued(state, name, &selection)?;
    }
    lost::name_the_doubtful(state, &selection, &selected.devices, &mut unknown);
    let mut summary = selected.summary(state);
    if skip_unknown {
        (summary.skipped, summary.skipped_count) = (unknown.listed, unknown.count);
    } else {
        unknown.into_result()?;
    }
    check_subject_count(summary.devices + summary.edges)?;

    let (name, kinds) = match action {
        Action::Revoke => ("revoke", [MeasureKind::RevokeDevice, MeasureKind::RevokeGrant]),
        Action::Suspend => ("suspend", [MeasureKind::SuspendDevice, MeasureKind::SuspendGrant]),
        Action::Resume => ("resume", [MeasureKind::ResumeDevice, MeasureKind::ResumeGrant]),
    };
    let devices = selected.devices.iter().map(|index| &state.directory.devices()[*index]);
    let grants = selected.grants.iter().map(|index| &state.directory.grants()[*index]);
    let devices: Vec<_> = devices.map(|device| (device.id.0, device.restriction)).collect();
    let grants: Vec<_> = grants.map(|grant| (grant.id.0, grant.restriction)).collect();
    let restrictions = || devices.iter().chain(&grants).map(|(_, restriction)| *restriction);
    summary.already = restrictions().filter(|restriction| is_as_wanted(action, *restriction)).count();
    if preview {
        return done(Response::Restricted(summary));
    }
    let Some(last_revoked) = restrictions().map(|restriction| restriction.revoked).max() else {
        return Err(check::refused("the selection matches no device and no edge"));
    };
    if action == Action::Revoke && restrictions().all(Restriction::is_revoked) {
        // Commits go in order, so the last of them speaks for all.
        summary.revocation =
            Some(describe(desk, state.revocations.number_of(request).unwrap_or(last_revoked))?);
        return done(Response::Restricted(summary));
    }
    // A suspension or a resumption names all: one that is still on its way through the log may undo what holds now.
    let measures = [(kinds[0], &devices), (kinds[1], &grants)].map(|(kind, subjects)| {
        let needed =
            subjects.iter().filter(|(_, restriction)| action != Action::Revoke || !restriction.is_revoked());
        measure(kind, needed.map(|(id, _)| *id))
    });
    let changes = desk.order(request, measures.into(), name, subject(&summary), reason);
    log_once(desk, request, changes, summary)
}

fn is_as_wanted(action: Action, restriction: Restriction) -> bool {
    match action {
        Action::Revoke => restriction.is_revoked(),
        Action::Suspend => restriction.is_revoked() || restriction.is_suspended(),
        Action::Resume => !restriction.is_suspended(),
    }
}

fn log_once(desk: &mut Desk, request: RequestId, changes: Vec<Change>, mut summary: Restricted) -> Outcome {
    let mut answer = move |desk: &mut Desk| {
        summary.revocation = Some(describe_request(desk, request)?);
        done(Response::Restricted(std::mem::take(&mut summary)))
    };
    check::request_id(request)?;
    if desk.state().revocations.number_of(request).is_some() {
        answer(desk)
    } else {
        desk.log(changes, answer)
    }
}

/// The edges on which a revoked sender's bundles may wait for a recipient that could have them.
pub(super) fn is_quarantined(state: &State, grant: GrantIndex) -> bool {
    let [edge, sender, recipient] = state.directory.restrictions(&state.directory.grants()[grant]);
    let is_discarded = state.revocations.is_discarded(state.directory.grants()[grant].id);
    sender.is_revoked() && !edge.is_revoked() && !recipient.is_revoked() && !is_discarded
}

pub(super) fn release_quarantine(desk: &mut Desk, release: ReleaseQuarantine) -> Outcome {
    let ReleaseQuarantine { request, devices, before, reason, preview } = release;
    check::reason(&reason)?;
    if before > desk.time().late {
        return Err(check::bad_input("a release cannot reach into the future"));
    }
    let (state, mut selected) = (desk.state(), Selected::default());
    for name in &devices {
        let sent = state.directory.grants_from_name(check::device(state, name)?);
        selected.grants.extend(sent.filter(|grant| is_quarantined(state, *grant)));
    }
    if selected.grants.is_empty() {
        return Err(check::refused("no device that is named has a quarantined edge"));
    }
    check_subject_count(selected.grants.len())?;
    let mut summary = selected.summary(state);
    let ids = || selected.grants.iter().map(|grant| state.directory.grants()[*grant].id);
    summary.already = ids().filter(|id| state.directory.released_before(*id) >= Some(before)).count();
    if preview {
        return done(Response::Restricted(summary));
    }
    let release =
        pb::Measure { before: before.0, ..measure(MeasureKind::ReleaseQuarantine, ids().map(|id| id.0)) };
    let changes = desk.order(request, vec![release], "quarantine release", subject(&summary), reason);
    log_once(desk, request, changes, summary)
}
