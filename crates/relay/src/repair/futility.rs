//! An answer that says that there is more is asked for again at once. If this relay has kept nothing of it, the next is
//! the same, and so on at the link's full rate. So a merge whose answers repeat themselves slows down, and is reported.

use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// The pauses until then add up to about 13 s.
const STUCK_FROM_REPEATS: u32 = 8;

/// A digest of one answer's envelopes and receipts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Gist(u64);

impl Gist {
    pub(super) fn add(&mut self, records: &[Bytes]) {
        self.0 = records.iter().map(|it| FixedState::default().hash_one(it)).fold(self.0, u64::wrapping_add);
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Futility {
    last: Gist,
    repeats: u32,
}

impl Futility {
    /// An empty answer comes from a peer that cannot read.
    pub(super) fn note(&mut self, answer: Gist) {
        let is_repeat = answer == self.last || answer == Gist::default();
        *self = if is_repeat {
            Self { repeats: self.repeats + 1, ..*self }
        } else {
            Self { last: answer, repeats: 0 }
        };
    }

    pub(super) fn pause(self) -> Duration {
        let doubled = |times| PAUSE_MIN.saturating_mul(2_u32.saturating_pow(times)).min(PAUSE_MAX);
        self.repeats.checked_sub(1).map_or(Duration::ZERO, doubled)
    }

    /// A first repeat may only be for a body that the answer before had left out.
    pub(super) fn is_evident(self) -> bool {
        self.repeats > 1
    }

    pub(super) fn is_stuck(self) -> bool {
        self.repeats >= STUCK_FROM_REPEATS
    }
}
