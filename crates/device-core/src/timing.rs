use std::time::Duration;

use postern_wire::{BootTime, Entropy};

/// Doubles with each strike, and is cut by up to half at random, so that a fleet does not move in step.
pub(crate) fn backoff(entropy: &mut Entropy, min: Duration, max: Duration, strikes: u32) -> Duration {
    let full = (min * (1 << strikes.min(16))).min(max);
    full - Duration::from_micros(entropy.below(full.as_micros() as u64 / 2))
}

pub(crate) fn earliest(a: Option<BootTime>, b: Option<BootTime>) -> Option<BootTime> {
    a.into_iter().chain(b).min()
}
