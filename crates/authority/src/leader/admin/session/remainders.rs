//! A request that has changed a hub is not done until its edges are.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use postern_admin::{Error, ErrorKind};

use super::call::{Call, Outcome, Step, repeat};
use super::job::Progress;
use crate::leader::admin::pending::is_pending;
use crate::state::{DeviceIndex, Remainder, State};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough for a silent relay's lease to run out.
const COMMIT_WAIT: Duration = Duration::from_secs(20);
const PENDING: &str = "it is logged, but NOT committed yet for all of a hub's edges";

fn last_revocation(state: &State) -> Option<u64> {
    state.revocations.number_of(state.directory.remainders.last_request?)
}

/// Whose remainders a request waits for. A repeat cannot tell which of them an earlier attempt has left.
#[derive(Clone)]
pub(crate) enum Concern {
    Any,
    /// By their lines.
    Names(Arc<BTreeSet<DeviceIndex>>),
}

impl Concern {
    pub(crate) fn of(state: &State, devices: impl IntoIterator<Item = DeviceIndex>) -> Self {
        Self::Names(Arc::new(devices.into_iter().map(|it| state.directory.devices()[it].line).collect()))
    }

    fn remainders<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Remainder> {
        state.directory.remainders.iter().filter(move |remainder| match self {
            Self::Any => true,
            Self::Names(own) => remainder.hubs.iter().any(|it| own.contains(it)),
        })
    }

    /// How many edges are left.
    fn left(&self, state: &State) -> usize {
        self.remainders(state).map(Remainder::len).sum()
    }
}

/// Goes on with `then` once the remainders are worked off, and what they have ended is committed.
/// Restrictions pass meanwhile. `then` gets the last of their revocations.
pub(crate) fn await_remainders(
    call: &mut Call,
    action: &'static str,
    concern: Concern,
    then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
) -> Outcome {
    let (total, earlier) = (concern.left(call.state()), last_revocation(call.state()));
    let earlier = earlier.filter(|it| !is_pending(call.state(), *it));
    let has_no_hub =
        matches!(&concern, Concern::Names(own) if !own.iter().any(|it| call.state().directory.is_hub(*it)));
    if has_no_hub || (total == 0 && earlier == last_revocation(call.state())) {
        return then(call, None);
    }
    call.give_way();
    let in_hand = Arc::new(concern.remainders(call.state()).flat_map(|it| &it.hubs).copied().collect());
    call.reign.tending.pass_over(&in_hand);
    let then = move |call: &mut Call, own| {
        drop(in_hand);
        then(call, own)
    };
    let (progress, mut report_at) = (Progress::new(action, total), call.turn.now);
    let (mut then, mut commit) = (Some(then), None);
    repeat(move |call| {
        let state = call.state();
        if call.has_reached(report_at) {
            progress.report(call, concern.left(state));
            report_at = call.turn.now + PROGRESS_INTERVAL;
            call.turn.wake_at(report_at);
        }
        if commit.is_none() && concern.left(state) > 0 {
            return Ok(Step::Wait);
        }
        let (last, deadline) = *commit.get_or_insert((last_revocation(state), call.turn.now + COMMIT_WAIT));
        if last.is_some_and(|it| is_pending(state, it)) {
            return if call.has_reached(deadline) {
                Err(Error::new(ErrorKind::Unavailable, PENDING))
            } else {
                Ok(Step::Wait)
            };
        }
        let own = last.filter(|_| last != earlier);
        then.take_if(|_| call.try_to_go_on()).map_or(Ok(Step::Wait), |then| then(call, own))
    })
}
