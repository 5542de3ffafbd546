//! The custodians to which a forwarder takes each long body.
//!
//! A custodian takes only the chunk that comes next, and a chunk has no answer. If one went another way, or none, the
//! sender would upload all the rest in vain. So the question about a body, its chunks and its envelopes keep to one
//! custodian, and the sender is asked to start over if they cannot.

use std::collections::BTreeMap;

use postern_wire::{BundleId, IdMap, LinkId, RelayId};
use smallvec::SmallVec;

use crate::route::Route;

/// For each session. Beyond it, the bodies that have gone longest without a frame are forgotten.
const BODIES_MAX: usize = 4_096;

/// In the order of their first use, so that a partition with two of them among its custodians keeps to the same.
#[derive(Default)]
pub(super) struct Ways {
    relays: SmallVec<[RelayId; 1]>,
    has_lost_one: bool,
}

impl Ways {
    /// The first custodian that is in use, and can still be.
    pub(super) fn pick(
        &mut self,
        is_custodian: impl Fn(RelayId) -> bool,
        is_open: impl Fn(RelayId) -> bool,
    ) -> Option<RelayId> {
        let before = self.relays.len();
        self.relays.retain(|relay| !is_custodian(*relay) || is_open(*relay));
        self.has_lost_one |= self.relays.len() < before;
        self.relays.iter().copied().find(|relay| is_custodian(*relay))
    }

    pub(super) fn note(&mut self, relay: RelayId) {
        if !self.relays.contains(&relay) {
            self.relays.push(relay);
        }
    }

    pub(super) fn has_lost_one(&self) -> bool {
        self.has_lost_one
    }
}

#[derive(Default)]
struct Session {
    /// Each with the number of its last frame.
    bodies: BTreeMap<BundleId, (Ways, usize)>,
    frames: usize,
    /// It has been asked to start over, and what it had sent before is still coming.
    is_starting_over: bool,
}

#[derive(Default)]
pub(super) struct Uploads(IdMap<LinkId, Session>);

impl Uploads {
    /// For one frame. [`Self::put_back`] follows.
    pub(super) fn take(&mut self, route: Route, body: BundleId) -> Ways {
        let own = self.0.get_mut(&route.session).filter(|_| route.via.is_none());
        own.and_then(|it| it.bodies.remove(&body)).unwrap_or_default().0
    }

    pub(super) fn put_back(&mut self, session: LinkId, body: BundleId, ways: Ways) {
        if ways.relays.is_empty() {
            return;
        }
        let Session { bodies, frames, .. } = self.0.entry(session).or_default();
        *frames += 1;
        bodies.insert(body, (Ways { has_lost_one: false, ..ways }, *frames));
        if bodies.len() > BODIES_MAX {
            bodies.retain(|_, (_, frame)| *frames - *frame < BODIES_MAX / 2);
        }
    }

    /// Returns whether the sender has yet to be asked.
    pub(super) fn start_over(&mut self, session: LinkId) -> bool {
        !std::mem::replace(&mut self.0.entry(session).or_default().is_starting_over, true)
    }

    pub(super) fn note_submission(&mut self, session: LinkId) {
        self.0.get_mut(&session).into_iter().for_each(|it| it.is_starting_over = false);
    }

    pub(super) fn uses(&self, session: LinkId, relay: RelayId) -> bool {
        let mut all = self.0.get(&session).into_iter().flat_map(|it| it.bodies.values());
        all.any(|(ways, _)| ways.relays.contains(&relay))
    }

    /// The sender is being asked to start over, for what has gone to that relay.
    pub(super) fn leave(&mut self, session: LinkId, relay: RelayId) {
        let all = self.0.get_mut(&session).into_iter().flat_map(|it| it.bodies.values_mut());
        all.for_each(|(ways, _)| ways.relays.retain(|other| *other != relay));
    }

    pub(super) fn forget(&mut self, session: LinkId) {
        self.0.remove(&session);
    }
}
