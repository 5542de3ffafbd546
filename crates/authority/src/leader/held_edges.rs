//! Keeps a new edge from relays until it is held, if a leaving that is held up would end it.
//!
//! Only a look at the held-up request can tell, and a suspension cannot come before its grant is in the log. So while a
//! request about missions is held up, the feeds wait for that look after each new edge or member.

use std::collections::BTreeMap;

use postern_wire::RequestId;

use super::lanes::Lanes;
use super::proposer::{Proposer, Ticket};
use crate::state::State;

/// Changes whenever an edge can have come to carry a mission's orders.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Edges {
    grants: usize,
    /// The last change to missions, once that is applied.
    regrouping: Option<Ticket>,
}

impl Edges {
    pub(super) fn of(state: &State, lanes: &Lanes, log: &Proposer) -> Self {
        let regrouping = Some(lanes.last_regrouping()).filter(|it| log.is_applied(*it));
        Self { grants: state.directory.grants().len(), regrouping }
    }
}

/// What the last look at each held-up operation began with. `None` if no new edge can concern it.
#[derive(Default)]
pub(super) struct HeldEdges(BTreeMap<RequestId, Option<Edges>>);

impl HeldEdges {
    pub(super) fn note_look(&mut self, state: &State, id: RequestId, edges: Option<Edges>) {
        self.0.retain(|id, _| state.operations.get(*id).is_some());
        self.0.insert(id, edges);
    }

    /// The revocation that a relay must have saved before it is fed. `is_logged` if no hold is on its way through the log.
    pub(super) fn revocation_awaited(&self, state: &State, present: Edges, is_logged: bool) -> u64 {
        let awaited = |id| match self.0.get(&id) {
            Some(None) => 0,
            Some(Some(seen)) if *seen == present && seen.regrouping.is_some() && is_logged => {
                state.revocations.latest()
            }
            _ => u64::MAX,
        };
        state.operations.held_up().map(|it| awaited(it.id)).max().unwrap_or(0)
    }
}
