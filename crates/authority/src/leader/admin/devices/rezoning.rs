//! The new zones of an import. They change who is in a zone's mission, so they are logged as any move is.

use std::time::Duration;

use postern_admin::{Error, ErrorKind, Fill, MembersChanged, Role};

use crate::leader::admin::missions::members::{self, Regrouping};
use crate::leader::admin::missions::rearrange::Counting;
use crate::leader::admin::missions::rules;
use crate::leader::admin::session::call::{Call, Outcome};
use crate::leader::admin::session::check;
use crate::leader::lanes::Lane;
use crate::state::{DeviceIndex, Verb};

/// Enough to wait out a silent relay's lease.
const COMMIT_WAIT: Duration = Duration::from_secs(20);

/// Works out what they would do, and checks that the key may do that.
pub(super) fn plan(
    call: &mut Call,
    moved: Vec<Regrouping>,
    dry_run: bool,
    then: impl FnOnce(&mut Call, Vec<Regrouping>, MembersChanged) -> Outcome + Send + 'static,
) -> Outcome {
    if moved.is_empty() {
        return then(call, moved, MembersChanged::default());
    }
    let summarize = move |call: &mut Call| {
        members::summarize(call, moved, Counting::of_request(dry_run), |call, moved, summary, forecast| {
            if forecast.dropped > 0 && !call.state().operators.all[call.operator].role.covers(Role::Revoker) {
                let memberships = check::count(forecast.dropped, "membership");
                let message = format!(
                    "the new zones would end {memberships} of zones' missions, which takes an admin's key"
                );
                return Err(Error::new(ErrorKind::Forbidden, message));
            }
            then(call, moved, summary)
        })
    };
    if dry_run { summarize(call) } else { Call::enter_lane(Lane::Missions, summarize) }
}

pub(super) fn log(
    call: &mut Call,
    moved: Vec<Regrouping>,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    if moved.is_empty() {
        return then(call);
    }
    members::log(call, moved, (Verb::DeviceImport, ""), |call, _| {
        call.leave_lane();
        then(call)
    })
}

/// Goes on with `then` once the devices have their new edges, and the loss of their old ones is committed. No client
/// of an import waits for that by itself. A repeat finds the zones as it wants them, and must wait all the same.
pub(super) fn await_effect(
    call: &mut Call,
    moved: Vec<DeviceIndex>,
    states_known_zones: bool,
    then: impl FnOnce(&mut Call) -> Outcome + Send + 'static,
) -> Outcome {
    let missions = call.state().directory.missions();
    let matters =
        states_known_zones && missions.filled().any(|it| matches!(missions.fill(it), Fill::Zone(_)));
    let awaited = matters.then(|| call.state().revocations.pending_rearrangement()).flatten();
    rules::await_grants(call, moved, move |call| {
        let Some(number) = awaited else { return then(call) };
        let pending = "it is logged, but pending until those whose zones have changed are cut off from their old missions";
        call.await_relays(
            COMMIT_WAIT,
            pending,
            move |call| call.state().revocations.committed() >= number,
            then,
        )
    })
}
