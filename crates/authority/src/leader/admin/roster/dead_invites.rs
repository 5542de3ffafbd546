//! A roster that lists a device again renews its invite, if that has run out unused.

use std::collections::BTreeSet;

use postern_admin::Reply;
use postern_wire::Time;

use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::leader::admin::session::scope::Scope;
use crate::state::{Change, Device, DeviceIndex, Verb};

/// Each card goes to the far ends of its grants again, and one entry must not hold a checkpoint up.
const RENEWALS_AN_ENTRY: usize = 512;

#[derive(Default)]
pub(crate) struct DeadInvites {
    dead: BTreeSet<DeviceIndex>,
    /// Devices that have not joined, and for which this operator gets no invite.
    others: BTreeSet<DeviceIndex>,
}

fn is_awaited(device: &Device) -> bool {
    device.keys.is_none() && !device.restriction.is_revoked()
}

/// By the early bound, so that a wrong clock voids no invite that was handed out.
fn is_dead(call: &Call, device: &Device) -> bool {
    is_awaited(device) && device.invite_expiry <= call.time().early
}

impl DeadInvites {
    pub(crate) fn note(&mut self, call: &Call, scope: &Scope, listed: DeviceIndex) {
        let device = &call.state().directory.devices()[listed];
        if is_dead(call, device) && scope.may_invite(listed) {
            self.dead.insert(listed);
        } else if is_awaited(device) && device.issue.by != call.operator {
            self.others.insert(listed);
        }
    }

    /// How many it renews, and how many devices wait for another operator's invite.
    pub(crate) fn counts(&self) -> (usize, usize) {
        (self.dead.len(), self.others.len())
    }

    pub(crate) fn renew(
        self,
        call: &mut Call,
        (action, expires_at): (Verb, Time),
        then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
    ) -> Outcome {
        let audit = call.audit(action, format!("{} renewed", check::count(self.dead.len(), "invite")));
        go_on(call, Vec::from_iter(self.dead), vec![audit], expires_at, then)
    }
}

fn go_on(
    call: &mut Call,
    mut left: Vec<DeviceIndex>,
    mut changes: Vec<Change>,
    expires_at: Time,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    if left.is_empty() {
        return then(call);
    }
    call.send(&Reply::Progress { done: 0, total: left.len() as u64 });
    let batch = left.split_off(left.len().saturating_sub(RENEWALS_AN_ENTRY)).into_iter();
    let still_dead = batch.filter(|it| is_dead(call, &call.state().directory.devices()[*it]));
    changes.extend(still_dead.map(|device| Change::Reinvite { device, issue: call.issue(), expires_at }));
    call.log(changes, move |call| go_on(call, left, Vec::new(), expires_at, then))
}
