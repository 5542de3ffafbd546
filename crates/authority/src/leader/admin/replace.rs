//! Giving names new phones.

use std::collections::BTreeSet;
use std::sync::Arc;

use postern_admin::{DeviceReplaced, DevicesAdded, Reply, Response};
use postern_wire::pb::MeasureKind;
use postern_wire::{DeviceId, Hash, RequestId};

use super::call::{Call, Outcome, done, when};
use super::check::{self, Faults};
use super::devices::{hand_out_invites, invite, invite_expiry};
use super::selection::check_as_shown;
use crate::state::{Change, DeviceIndex, measure};

/// Each takes its grants along, and one entry must not hold a checkpoint up.
const DEVICES_AN_ENTRY: usize = 100;
const ID_DOMAIN: &[u8] = b"postern/1/replacement";

pub(super) fn one(
    call: &mut Call,
    request: RequestId,
    name: String,
    reason: String,
    shown: Option<DeviceId>,
) -> Outcome {
    check::reason(&reason)?;
    check::request_id(request)?;
    let state = call.state();
    let old = check::device(state, &name)?;
    // Derived from the request, so that a repeat finds the phone that the first attempt made.
    let new = DeviceId(Hash::of(&[ID_DOMAIN, &request.0]).first_half());
    let mut changes = Vec::new();
    if state.revocations.number_of(request).is_none() {
        let present = state.directory.devices()[old].id;
        check_as_shown(shown, present)?;
        let subject = [present.0].into_iter();
        changes = call.order(
            request,
            vec![measure(MeasureKind::RevokeDevice, subject)],
            "device replace",
            name,
            reason,
        );
        changes.push(Change::Replace {
            old,
            new,
            issue: call.issue(),
            invite_expiry: invite_expiry(call, None)?,
        });
    }
    call.log(changes, move |call| {
        let state = call.state();
        let (Some(index), Some(revocation)) =
            (state.directory.device_by_id(new), state.revocations.number_of(request))
        else {
            return Err(check::refused("another request has just replaced this device"));
        };
        let invite = invite(state, &state.directory.devices()[index]);
        let grants = state.directory.grants_of(index).count();
        let suspended = state.directory.held_edges_of(index);
        // The old phone is being shut out already. A send that follows the answer must reach the new one.
        let open = call.turn.now + call.wait_for_senders(revocation);
        let answer = Response::DeviceReplaced(DeviceReplaced { invite, revocation, grants, suspended });
        call.spread([state.directory.devices()[index].partition], grants, move |_| {
            when(move |call| call.has_reached(open), |_| done(answer))
        })
    })
}

/// It revokes nothing, so a repeat leaves the new phones alone.
pub(super) fn revoked(call: &mut Call, request: RequestId, names: &[String], reason: &str) -> Outcome {
    check::reason(reason)?;
    check::request_id(request)?;
    let (state, mut listed, mut unknown) = (call.state(), BTreeSet::new(), Faults::default());
    for name in names {
        check::device(state, name)
            .map_or_else(|error| unknown.add(0, error), |index| _ = listed.insert(index));
    }
    unknown.into_result()?;
    let devices = state.directory.devices();
    let names = listed.iter().map(|index| devices[*index].name.clone()).collect();
    let left: Vec<_> =
        listed.iter().copied().filter(|index| devices[*index].restriction.is_revoked()).collect();
    let added =
        DevicesAdded { added: left.len(), unchanged: listed.len() - left.len(), ..Default::default() };
    let Some(last_revocation) = left.iter().map(|index| devices[*index].restriction.revoked).max() else {
        return hand_out_invites(call, names, added);
    };
    let audit = call.audit_with_reason("device replace", check::count(left.len(), "device"), reason);
    Batch { request, left, last_revocation, names, added }.go_on(call, vec![audit])
}

struct Batch {
    request: RequestId,
    left: Vec<DeviceIndex>,
    last_revocation: u64,
    names: Vec<Arc<str>>,
    added: DevicesAdded,
}

impl Batch {
    fn go_on(mut self, call: &mut Call, mut changes: Vec<Change>) -> Outcome {
        let total = self.added.added;
        if self.left.is_empty() {
            let open = call.turn.now + call.wait_for_senders(self.last_revocation);
            let hand_out = |call: &mut Call| hand_out_invites(call, self.names, self.added);
            return when(move |call| call.has_reached(open), hand_out);
        }
        call.send(&Reply::Progress { done: (total - self.left.len()) as u64, total: total as u64 });
        let (issue, invite_expiry) = (call.issue(), invite_expiry(call, None)?);
        for old in self.left.split_off(self.left.len().saturating_sub(DEVICES_AN_ENTRY)) {
            let old_id = call.state().directory.devices()[old].id;
            let new = DeviceId(Hash::of(&[ID_DOMAIN, &self.request.0, &old_id.0]).first_half());
            changes.push(Change::Replace { old, new, issue, invite_expiry });
        }
        call.log(changes, |call| self.go_on(call, Vec::new()))
    }
}
