//! One timeout for all the requests of a command.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

/// How long a command may still wait for the authority. Its clones share that. Time at a prompt does not count.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<Duration>>);

impl Budget {
    pub fn new(timeout: Duration) -> Self {
        Self(Arc::new(Mutex::new(timeout)))
    }

    pub fn left(&self) -> Duration {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn set(&self, left: Duration) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = left;
    }
}
