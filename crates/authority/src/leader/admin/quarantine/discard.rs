//! Giving up what revoked devices had sent, so that its space comes back.

use std::collections::BTreeSet;

use postern_admin::{DiscardQuarantine, Error, Response, Restricted};
use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, Hash, RequestId};

use crate::leader::admin::quarantine::{
    Earlier, QuarantineOrder, is_quarantined, stopped_by_number, vouched_before,
};
use crate::leader::admin::restrict::answer;
use crate::leader::admin::restrict::selection::{Selected, check_subject_count};
use crate::leader::admin::session::call::{Call, Outcome, done};
use crate::leader::admin::session::check::{self, Faults};
use crate::state::{GrantIndex, State, Verb, measure};

pub(crate) fn discard(call: &mut Call, discard: DiscardQuarantine) -> Outcome {
    let DiscardQuarantine { request, devices, grant, revocation, released_too, reason, preview, shown } =
        discard;
    check::reason(&reason)?;
    let (state, mut grants, mut idle) = (call.state(), BTreeSet::new(), Faults::default());
    let phones = revocation.map(|number| stopped_by_number(state, number)).transpose()?;
    let is_meant = |index: &GrantIndex| {
        let edge = &state.directory.grants()[*index];
        grant.is_none_or(|id| id == edge.id) && phones.as_ref().is_none_or(|it| it.contains(&edge.sender))
    };
    for name in &devices {
        let sent = state
            .directory
            .edges()
            .grants_from_name(crate::leader::admin::devices::lookup::sender(state, name, grant)?);
        let edges: Vec<_> = sent.filter(is_meant).filter(|grant| is_quarantined(state, *grant)).collect();
        if edges.is_empty() {
            idle.add(0, check::refused(format!("device {name:?} has no quarantined edge")));
        }
        grants.extend(edges);
    }
    check_subject_count(grants.len())?;
    let ids = grants.iter().map(|grant| state.directory.grants()[*grant].id.0);
    let discard = measure(MeasureKind::DiscardQuarantine, ids);
    let summary = Restricted {
        skipped: idle.listed.clone(),
        skipped_count: idle.count,
        fingerprint: Hash::of(&[&discard.subjects]),
        ..Selected::of_grants(grants.clone()).summary(state)
    };
    if !preview && state.revocations.number_of(request).is_some() {
        return answer(call, request, Restricted { is_outdated: summary.edges > 0, ..Default::default() });
    } else if let Some(earlier) = pending_discard(state, &devices, grant)?.filter(|_| summary.edges == 0) {
        return if preview { done(Response::Restricted(summary)) } else { answer(call, earlier, summary) };
    } else if summary.edges == 0 {
        return Err(idle.into_result().err().unwrap_or_else(|| check::bad_input("no device is named")));
    }
    let order = QuarantineOrder {
        request,
        measures: vec![discard],
        action: Verb::QuarantineDiscard,
        reason,
        preview,
        shown,
    };
    let released = grants.iter().filter_map(|grant| vouched_before(state, *grant)).max().unwrap_or_default();
    let earlier = if released_too { Earlier::DoNotMatter } else { Earlier::AreReleased(released) };
    order.count_and_log(call, grants, summary, earlier)
}

/// The request by which an earlier attempt has discarded mail of these devices, if that is not committed yet.
fn pending_discard(
    state: &State,
    devices: &[String],
    grant: Option<GrantId>,
) -> Result<Option<RequestId>, Error> {
    let (directory, revocations) = (&state.directory, &state.revocations);
    let senders: Vec<_> = devices
        .iter()
        .map(|it| crate::leader::admin::devices::lookup::sender(state, it, grant))
        .collect::<Result<_, _>>()?;
    let mut sent = senders.into_iter().flat_map(|it| directory.edges().grants_from_name(it));
    let pending = revocations.last_pending(&[MeasureKind::DiscardQuarantine]);
    let pending = pending.filter(|_| sent.any(|it| revocations.is_discarded(directory.grants()[it].id)));
    Ok(pending.and_then(|it| revocations.get(it)).map(|it| it.request))
}
