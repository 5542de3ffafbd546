//! Has the gateway stop the orders that officers have taken back.

use std::collections::BTreeMap;

use anyhow::Result;
use postern_wire::BundleId;
use serde::Deserialize;
use serde_json::json;

use super::{IDLE_TIME, sending};
use crate::Desk;
use crate::fact::{CopyState, Fact, PartId};
use crate::peer::Refusal;

/// Each call asks the relays anew about a copy whose fate is unknown, so only one that waits can hear their answer.
const WAIT_SECONDS: u64 = 5;

#[derive(Deserialize)]
struct Cancellation {
    answers: BTreeMap<String, u64>,
}

pub(super) fn step(desk: &Desk) -> Result<()> {
    let seen = desk.gateway.ordered.count();
    // The gateway hears of every stop before the desk waits for any.
    unstopped(desk).into_iter().try_for_each(|(part, bundle)| stop(desk, part, bundle, 0))?;
    for (part, bundle) in unstopped(desk).into_iter().take_while(|_| desk.gateway.ordered.count() == seen) {
        stop(desk, part, bundle, WAIT_SECONDS)?;
    }
    desk.gateway.ordered.wait(seen, IDLE_TIME);
    Ok(())
}

fn unstopped(desk: &Desk) -> Vec<(PartId, BundleId)> {
    let mut all = Vec::new();
    for (number, sent) in desk.history.book().orders().iter().filter(|(_, sent)| sent.taken_back.is_some()) {
        let parts = sent.parts.iter().filter(|part| part.cancellation.is_none());
        all.extend(parts.filter_map(|part| Some((PartId(*number, part.key), part.bundle()?))));
    }
    all
}

fn stop(desk: &Desk, part: PartId, bundle: BundleId, wait: u64) -> Result<()> {
    let path = format!("/v1/bundles/{bundle}/cancel?wait={wait}");
    let answers = match desk.gateway.peer.post::<Cancellation>(&path, &json!({})) {
        Ok(Cancellation { answers }) => answers,
        Err(error) if Refusal::with(&error, &[404]).is_none() => return Err(error),
        Err(_) if may_wait_at_relays(desk, part, bundle) => return sending::submit(desk, &[part]).map(drop),
        Err(_) => [("unknown".into(), 1)].into(),
    };
    if !answers.contains_key("pending") {
        desk.history.writer().add(desk.clock.now(), vec![Fact::Cancelled(part, answers)])?;
    }
    Ok(())
}

/// A standby can cancel only what it has sent itself, so it repeats the bundle if that may still wait at the relays.
fn may_wait_at_relays(desk: &Desk, part: PartId, bundle: BundleId) -> bool {
    let book = desk.history.book();
    let is_held = |state| matches!(state, CopyState::Accepted | CopyState::Held | CopyState::Unknown);
    book.part(part).is_some_and(|(_, part)| part.ticket.is_some())
        && !book.copies_in(bundle, is_held).is_empty()
}
