//! Keeps about one chunk on its way over a slow link, where a window would keep two.
//!
//! Nothing can pass what is already in a buffer, and at 50 kbit/s a chunk takes 2.6 s. A window starts the third chunk when
//! the first has arrived. The link is just as full if it starts a round trip before the second ends.

use std::time::Duration;

use postern_wire::BootTime;

/// Shorter frames pass a window by too little to matter.
const CHUNK_BYTES_MIN: u64 = 10 << 10;
/// Chunks take uneven times.
const MARGIN: Duration = Duration::from_millis(300);
/// A chunk that took longer may have been held up.
const CHUNK_TIME_MAX: Duration = Duration::from_secs(10);
/// A pause leaves this much of the window, so that it never stops a link.
const PAUSED_WINDOW_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(crate) struct Spacing {
    arrived_at: BootTime,
    pause_until: BootTime,
    /// Since the last chunk.
    bytes: u64,
}

impl Spacing {
    /// For bytes that cannot have begun to arrive before `earliest`. Returns how long they took.
    pub(crate) fn note_arrival(
        &mut self,
        now: BootTime,
        bytes: u64,
        earliest: BootTime,
        round_trip: Duration,
    ) -> Duration {
        let took = now - std::mem::replace(&mut self.arrived_at, now).max(earliest);
        self.bytes += bytes;
        if bytes >= CHUNK_BYTES_MIN {
            let pause = took.min(CHUNK_TIME_MAX).saturating_sub(round_trip + MARGIN);
            (self.pause_until, self.bytes) = (now + pause, 0);
        }
        took
    }

    pub(crate) fn pause_end(&self, now: BootTime) -> Option<BootTime> {
        Some(self.pause_until).filter(|end| *end > now && self.bytes < PAUSED_WINDOW_BYTES)
    }

    pub(crate) fn narrow(&self, now: BootTime, window: u64) -> u64 {
        self.pause_end(now).map_or(window, |_| window.min(PAUSED_WINDOW_BYTES))
    }
}
