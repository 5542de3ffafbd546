//! Revokes the phones of those who have been off the roster for long enough, so that their apps erase themselves.
//!
//! Only a sync does that. So each revocation rests on a roster that has just passed every check and still lacks the person,
//! and nobody is revoked while the job is broken. Whoever is back later gets a new phone, likewise unasked.

use std::time::Duration;

use postern_wire::{DeviceId, RequestId, Time};

use super::refusal::named;
use crate::leader::admin::restrict;
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::state::{Change, DeviceIndex, State, Verb};

const REVOKING: &str = "they have been off the roster for as long as the sync allows";
const RETURNING: &str = "they are on the roster again";
/// Each takes its grants along, and one entry must not hold a checkpoint up.
const PHONES_AN_ENTRY: usize = 100;
const REVOKED_AN_ENTRY: usize = 4_096;

/// For a phone that the roster does not list. One that no roster has ever listed may be a server that lacks its mark.
pub(super) fn is_overdue(state: &State, device: DeviceIndex, after: Duration, now: Time) -> bool {
    let (directory, leavings) = (&state.directory, state.directory.leavings());
    let phone = &directory.devices()[device];
    let has_edges = || directory.edges().grants_of_name(device).any(|it| directory.edges().is_open(it));
    !phone.restriction.is_revoked()
        && leavings.is_in_no_mission(device)
        && leavings.last_leaving(device).max(phone.issue.at) + after <= now
        && (leavings.is_leaver(device) || !has_edges())
        && !state.is_server(device)
        && !state.is_never_listed(device)
}

#[derive(Default)]
pub(super) struct Phones {
    pub overdue: Vec<DeviceIndex>,
    /// Listed, and revoked by an earlier sync.
    pub to_replace: Vec<DeviceIndex>,
}

impl Phones {
    /// Call it once the memberships are done. `then` gets the revocation to wait for.
    pub(super) fn log(
        mut self,
        call: &mut Call,
        (invite_expiry, last): (Time, Option<u64>),
        then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
    ) -> Outcome {
        let (state, devices) = (call.state(), call.state().directory.devices());
        // A long sync gives way to other requests.
        let is_out = |it: DeviceIndex| state.directory.leavings().is_in_no_mission(it);
        self.overdue.retain(|it| is_out(*it) && !devices[*it].restriction.is_revoked());
        self.to_replace.retain(|it| !is_out(*it) && state.is_revoked_as_leaver(*it));
        let request = RequestId(call.turn.entropy.bytes());
        let changes = if !self.overdue.is_empty() {
            let batch = self.overdue.split_off(self.overdue.len().saturating_sub(REVOKED_AN_ENTRY));
            let (measures, subject) =
                (vec![state.revoking_leavers(&batch)], restrict::subject(&named(state, &batch)));
            call.order(request, measures, Verb::Revoke, subject, REVOKING.into())
        } else if !self.to_replace.is_empty() {
            let batch = self.to_replace.split_off(self.to_replace.len().saturating_sub(PHONES_AN_ENTRY));
            let line = call.line(Verb::DeviceReplace, check::count(batch.len(), "device")).because(RETURNING);
            let issue = call.issue();
            let replace =
                |old| Change::Replace { old, new: DeviceId(call.turn.entropy.bytes()), issue, invite_expiry };
            batch.into_iter().map(replace).chain([line.into()]).collect()
        } else {
            return then(call, last);
        };
        call.log(changes, move |call| {
            let last = last.max(call.state().revocations.number_of(request));
            self.log(call, (invite_expiry, last), then)
        })
    }
}

/// A repeat finds nobody left to revoke, and must still wait for the commit.
pub(super) fn pending(state: &State) -> Option<u64> {
    (state.revocations.committed() + 1..=state.revocations.latest()).rfind(|it| state.revokes_leavers(*it))
}
