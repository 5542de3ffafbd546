use std::time::Duration;

use postern_wire::{BootTime, Entropy, Time};

use crate::transaction::Transaction;

/// Budgets that are further apart do not speak for each other.
const ROW_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Whether a budget that ended then speaks for this one.
pub(crate) fn is_in_a_row(tx: &Transaction, at: Option<Time>) -> bool {
    let now = tx.clock.counted(tx.now);
    at.is_some_and(|at| (now - at).max(at - now) <= ROW_PAUSE_MAX)
}

/// Doubles with each strike, and is cut by up to half at random, so that a fleet does not move in step.
pub(crate) fn backoff(entropy: &mut Entropy, min: Duration, max: Duration, strikes: u32) -> Duration {
    let full = (min * (1 << strikes.min(16))).min(max);
    full - Duration::from_micros(entropy.below(full.as_micros() as u64 / 2))
}

pub(crate) fn earliest(a: Option<BootTime>, b: Option<BootTime>) -> Option<BootTime> {
    a.into_iter().chain(b).min()
}
