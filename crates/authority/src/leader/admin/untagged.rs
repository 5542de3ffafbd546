//! Releasing what a phone on release 0.2.0 had sent when either end left a mission.
//!
//! Such a phone names no mission, so relays cannot tell its orders from its other mail, and hold both.

use std::collections::BTreeSet;

use postern_admin::{ReleaseQuarantine, Restricted};
use postern_wire::pb::MeasureKind;
use postern_wire::{Hash, pb};

use super::call::{Call, Outcome};
use super::quarantine::QuarantineOrder;
use super::restrict::answer;
use super::selection::{Selected, check_subject_count};
use super::{check, lookup};
use crate::state::{GrantIndex, State, measure};

/// Whether a leaving may hold such bundles on the edge.
pub(super) fn may_be_held(state: &State, index: GrantIndex) -> bool {
    let (directory, grant) = (&state.directory, &state.directory.grants()[index]);
    let has_left = |end| directory.leavings().former_missions(end).next().is_some();
    (has_left(grant.sender) || has_left(grant.recipient))
        && !directory.edges().is_closed(grant)
        && !directory.devices()[grant.recipient].restriction.is_revoked()
}

pub(super) fn release(call: &mut Call, release: ReleaseQuarantine) -> Outcome {
    let ReleaseQuarantine { request, devices, untagged_to, before, reason, preview, shown, .. } = release;
    let (state, mut grants) = (call.state(), BTreeSet::new());
    let recipients =
        untagged_to.iter().map(|name| check::device(state, name)).collect::<Result<Vec<_>, _>>()?;
    for name in &devices {
        let sender = lookup::sender(state, name, None)?;
        let edges = recipients.iter().flat_map(|to| state.directory.edges().grants_between(sender, *to));
        grants.extend(edges.filter(|grant| may_be_held(state, *grant)));
    }
    check_subject_count(grants.len())?;
    let ids = grants.iter().map(|grant| state.directory.grants()[*grant].id.0);
    let release = pb::Measure { before: before.0, ..measure(MeasureKind::ReleaseUntagged, ids) };
    let fingerprint = Hash::of(&[&release.subjects]);
    let summary = Restricted { fingerprint, ..Selected::of_grants(grants.clone()).summary(state) };
    if !preview && state.revocations.number_of(request).is_some() {
        return answer(call, request, summary);
    } else if grants.is_empty() {
        return Err(check::refused("these devices have no edge whose end has left a mission"));
    }
    let (measures, action) = (vec![release], "quarantine release");
    QuarantineOrder { request, measures, action, reason, preview, shown }.count_and_log(call, grants, summary)
}
