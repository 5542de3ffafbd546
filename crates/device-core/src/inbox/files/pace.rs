//! Keeps the slips that are on their way on one link to what holds up no mail for long.
//!
//! They have a window of their own, since receipts wait for them, and an upload can keep the link's full for hours.

use std::time::Duration;

use postern_wire::BootTime;

use crate::uplink::Uplink;

const WINDOW_BYTES_MIN: u64 = 1 << 10;
/// Takes most bundles' slips at once.
const DOUBLINGS_AT_FIRST: u32 = 3;
const DOUBLINGS_MAX: u32 = 10;
/// What a full window may add to the round trip, and still be doubled.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Pace {
    doublings: u32,
    unarrived_bytes: u64,
    /// The count of the link's bytes with which they have all arrived, and when the last were sent.
    through: u64,
    sent_at: BootTime,
}

impl Pace {
    /// If an earlier link has left some behind, this one may be too slow or short for more than a few.
    pub(super) fn new(has_leftovers: bool) -> Self {
        Self { doublings: if has_leftovers { 0 } else { DOUBLINGS_AT_FIRST }, ..Self::default() }
    }

    pub(super) fn follow(&mut self, uplink: &Uplink) {
        if self.has_arrived() || uplink.arrived_bytes() < self.through {
            return;
        }
        let delay = (uplink.now - self.sent_at).saturating_sub(uplink.round_trip());
        if delay > 2 * QUEUE_DELAY_MAX {
            self.doublings = self.doublings.saturating_sub(1);
        } else if delay <= QUEUE_DELAY_MAX && self.is_full() {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
        }
        self.unarrived_bytes = 0;
    }

    pub(super) fn has_arrived(&self) -> bool {
        self.unarrived_bytes == 0
    }

    pub(super) fn is_full(&self) -> bool {
        self.unarrived_bytes >= WINDOW_BYTES_MIN << self.doublings
    }

    pub(super) fn charge(&mut self, bytes: u64) {
        self.unarrived_bytes += bytes;
    }

    /// For once what was charged has been sent.
    pub(super) fn note_sent(&mut self, uplink: &mut Uplink) {
        (self.through, self.sent_at) = (uplink.sent_bytes(), uplink.now);
        uplink.ping();
    }
}
