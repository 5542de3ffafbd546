//! What changes have set out to do, until their operators have heard that they are done.
//!
//! A command that is run again after *pending* finds nothing left to do. Its answer has the counts of its first run.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_admin::{Plan, Response};
use postern_wire::{BootTime, Hash};

use crate::state::OperatorIndex;

/// The next day's sync of the same file is no repeat.
const REPEATS_WITHIN: Duration = Duration::from_secs(3600);
const PLANS_MAX: usize = 256;

/// Who asks, and a hash of the request and its rows.
pub(crate) type Gist = (OperatorIndex, Hash);

#[derive(Default)]
pub(crate) struct Plans(BTreeMap<Gist, Unheard>);

#[derive(Default)]
struct Unheard {
    plan: Plan,
    asked_at: BootTime,
    /// Once it is answered, the revocation that its operator has yet to see committed.
    awaits: Option<u64>,
}

impl Plans {
    pub(crate) fn note(&mut self, gist: Gist, plan: Response, now: BootTime) {
        self.0.retain(|_, it| now - it.asked_at < REPEATS_WITHIN);
        if self.0.len() >= PLANS_MAX
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, it)| it.asked_at)
        {
            self.0.remove(&oldest);
        }
        let unheard = self.0.entry(gist).or_default();
        unheard.plan.hear(plan);
        unheard.asked_at = now;
    }

    /// Gives an answer the counts of all its runs.
    pub(crate) fn complete(&mut self, gist: Gist, answer: Response, committed: u64) -> Response {
        let Some(unheard) = self.0.remove(&gist) else { return answer };
        let awaits = match &answer {
            Response::MembersChanged(it) => it.revocation,
            Response::MissionsSet(it) => it.revocation,
            Response::GrantsAdded(it) => it.revocation,
            Response::DevicesAdded(it) => it.members.revocation,
            _ => None,
        };
        if awaits > Some(committed) {
            self.0.insert(gist, Unheard { plan: unheard.plan.clone(), awaits, ..unheard });
        }
        unheard.plan.complete(answer)
    }

    pub(crate) fn note_commit_heard(&mut self, operator: OperatorIndex, number: u64) {
        self.0.retain(|(owner, _), it| (*owner, it.awaits) != (operator, Some(number)));
    }

    pub(crate) fn forget(&mut self, gist: Gist) {
        self.0.remove(&gist);
    }
}
