//! Bounds the calls to one push service. A relay has only so many calls under way, so one that waited here for a
//! service that hangs would hold up the wakes through every other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const CALLS_MAX: usize = 64;
const WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Turns {
    room: Arc<Semaphore>,
    /// Since a call has waited in vain, and until half of the room is free again.
    is_clogged: AtomicBool,
}

impl Turns {
    pub(crate) fn new() -> Self {
        Self { room: Semaphore::new(CALLS_MAX).into(), is_clogged: false.into() }
    }

    pub(crate) async fn take(&self) -> Option<OwnedSemaphorePermit> {
        let is_crowded = self.room.available_permits() < CALLS_MAX / 2;
        if self.is_clogged.fetch_and(is_crowded, Ordering::Relaxed) {
            return self.room.clone().try_acquire_owned().ok();
        }
        let turn = timeout(WAIT_MAX, self.room.clone().acquire_owned()).await;
        self.is_clogged.fetch_or(turn.is_err(), Ordering::Relaxed);
        turn.ok()?.ok()
    }
}
