//! Revocations and suspensions that were asked for before the leader had heard the relays.
//!
//! It cannot yet tell whether the caller's key is valid, or whose the names are. But deliveries start by themselves
//! once it can, so the request must outlast its command and its leader.

use bytes::Bytes;
use postern_wire::{PublicKey, RequestId};
use serde::{Deserialize, Serialize};

/// For each operator, so that a stolen key crowds nobody out. All strangers together get as much.
const BYTES_MAX: usize = 8 << 20;
const REQUESTS_MAX: usize = 1_024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeferredRequest {
    pub id: RequestId,
    pub key: PublicKey,
    /// The log did not know the key, though it may only have lost it.
    pub is_strangers: bool,
    /// The name of the operator whose key it revokes, if that is what it does.
    pub revoked_operator: Option<String>,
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

    pub(crate) fn iter(&self) -> impl Iterator<Item = &DeferredRequest> {
        self.0.iter()
    }

    pub(crate) fn has(&self, request: &DeferredRequest) -> bool {
        self.0.iter().any(|it| (it.id, it.key) == (request.id, request.key))
    }

    pub(crate) fn would_take(&self, new: &DeferredRequest) -> bool {
        let own = || self.0.iter().filter(|it| it.key == new.key || (it.is_strangers && new.is_strangers));
        !self.has(new)
            && own().count() < REQUESTS_MAX
            && own().chain([new]).map(|it| it.frame.len()).sum::<usize>() <= BYTES_MAX
    }

    pub(super) fn add(&mut self, new: &DeferredRequest) {
        if self.would_take(new) {
            self.0.push(new.clone());
        }
    }

    pub(super) fn take_first(&mut self) -> Option<DeferredRequest> {
        (!self.0.is_empty()).then(|| self.0.remove(0))
    }
}
