//! Revocations and suspensions that were asked for before the leader had heard the relays.
//!
//! It cannot yet tell whether the operator's key is revoked, or whose the names are. But deliveries start by themselves
//! once it can, so the request must outlast its command and its leader.

use bytes::Bytes;
use postern_wire::RequestId;
use serde::{Deserialize, Serialize};

use super::operators::OperatorIndex;

/// For each operator, so that a stolen key crowds nobody out.
const BYTES_MAX: usize = 8 << 20;
const REQUESTS_MAX: usize = 1_024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeferredRequest {
    pub id: RequestId,
    pub operator: OperatorIndex,
    /// As the operator's API has it.
    pub frame: Bytes,
}

/// In the order in which they came.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Deferred(Vec<DeferredRequest>);

impl Deferred {
    pub(crate) fn first(&self) -> Option<&DeferredRequest> {
        self.0.first()
    }

    pub(crate) fn would_take(&self, new: &DeferredRequest) -> bool {
        let own = || self.0.iter().filter(|it| it.operator == new.operator);
        own().all(|it| it.id != new.id)
            && own().count() < REQUESTS_MAX
            && own().chain([new]).map(|it| it.frame.len()).sum::<usize>() <= BYTES_MAX
    }

    pub(super) fn add(&mut self, new: &DeferredRequest) {
        if self.would_take(new) {
            self.0.push(new.clone());
        }
    }

    pub(super) fn end_first(&mut self) {
        self.0.drain(..self.0.len().min(1));
    }
}
