//! Releasing what a phone on release 0.2.0 has sent on an edge whose end has left a mission.
//!
//! Such a phone names no mission, so relays cannot tell its orders from its other mail, and hold both.

use std::collections::BTreeSet;

use postern_admin::{ReleaseQuarantine, Restricted};
use postern_wire::limits::HEARING_TIME;
use postern_wire::pb::MeasureKind;
use postern_wire::{Hash, Time, pb};

use crate::leader::admin::devices::lookup;
use crate::leader::admin::quarantine::{Earlier, QuarantineOrder};
use crate::leader::admin::restrict::answer;
use crate::leader::admin::restrict::selection::{Selected, check_subject_count};
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::leader::admin::session::custodians::{Question, await_answers, most_on};
use crate::state::{GivenTime, GrantIndex, State, Verb, measure};

/// Whether a leaving may hold such bundles on the edge.
pub(crate) fn may_be_held(state: &State, index: GrantIndex) -> bool {
    let (directory, grant) = (&state.directory, &state.directory.grants()[index]);
    let has_left = |end| directory.leavings().former_missions(end).next().is_some();
    (has_left(grant.sender) || has_left(grant.recipient))
        && !directory.edges().is_closed(grant)
        && !directory.devices()[grant.recipient].restriction.is_revoked()
}

pub(crate) fn release(call: &mut Call, release: ReleaseQuarantine) -> Outcome {
    let ReleaseQuarantine { request, devices, untagged_to, before, reason, preview, shown, .. } = release;
    let (state, mut grants) = (call.state(), BTreeSet::new());
    let given = GivenTime { at: before, clocks_were_right: release.clocks_were_right, cut_off_at: None };
    let (moved_back_ms, before) = (state.steps.doubt_ms(given), state.steps.earliest_stamp(given));
    let recipients =
        untagged_to.iter().map(|name| check::device(state, name)).collect::<Result<Vec<_>, _>>()?;
    for name in &devices {
        let sender = lookup::sender(state, name, None)?;
        let edges = recipients.iter().flat_map(|to| state.directory.edges().grants_between(sender, *to));
        grants.extend(edges.filter(|grant| may_be_held(state, *grant)));
    }
    check_subject_count(grants.len())?;
    let ids = Vec::from_iter(grants.iter().flat_map(|grant| state.directory.grants()[*grant].id.0));
    let summary = Restricted {
        moved_back_ms,
        fingerprint: Hash::of(&[&ids]),
        ..Selected::of_grants(grants.clone()).summary(state)
    };
    if !preview && state.revocations.number_of(request).is_some() {
        return answer(call, request, summary);
    } else if grants.is_empty() {
        return Err(check::refused("these devices have no edge whose end has left a mission"));
    }
    let asked = Vec::from_iter(grants.iter().copied());
    await_answers(Question::put(call, &asked, true), move |call, answers| {
        let state = call.state();
        let last_queued = most_on(state, &asked, answers, |edge| edge.untagged_queued_after);
        let release = |has_heard| {
            let edges = asked.iter().zip(&last_queued);
            let edges =
                edges.filter(|(grant, queued)| has_sender_heard(state, **grant, **queued) == has_heard);
            let ids = edges.map(|(grant, _)| state.directory.grants()[*grant].id.0);
            pb::Measure { before: before.0, has_heard, ..measure(MeasureKind::ReleaseUntagged, ids) }
        };
        let (measures, action) = (vec![release(false), release(true)], Verb::QuarantineRelease);
        QuarantineOrder { request, measures, action, reason, preview, shown }.count_and_log(
            call,
            grants,
            summary,
            Earlier::DoNotMatter,
        )
    })
}

/// Whether the sender has been online since the recipient's last leaving, as a bundle shows that was queued after it.
fn has_sender_heard(state: &State, grant: GrantIndex, last_queued: Option<u64>) -> bool {
    let left_at = state.directory.leavings().last_leaving(state.directory.grants()[grant].recipient);
    last_queued.is_some_and(|queued| Time(queued) >= left_at + HEARING_TIME)
}
