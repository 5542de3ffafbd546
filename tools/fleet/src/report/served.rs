//! What phones got from one relay in a phase, and when it had finished.

use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// A request counts for the relay that its phone heard last when it ended.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Served {
    /// By recipient, as are the bytes of payload.
    pub accepted: u64,
    pub accepted_bytes: u64,
    pub delivered: u64,
    pub delivered_bytes: u64,
    pub reconnects: u64,
    /// When the last accept, live delivery or reconnect that was due in the phase ended. 0 if there was none.
    pub finished_at: Micros,
}

impl Served {
    pub(crate) fn count_accept(&mut self, bytes: u32, at: Micros) {
        self.accepted += 1;
        self.accepted_bytes += u64::from(bytes);
        self.finish_no_sooner(at);
    }

    pub(crate) fn count_delivery(&mut self, bytes: usize) {
        self.delivered += 1;
        self.delivered_bytes += bytes as u64;
    }

    pub(crate) fn count_reconnect(&mut self, at: Micros) {
        self.reconnects += 1;
        self.finish_no_sooner(at);
    }

    pub(crate) fn finish_no_sooner(&mut self, at: Micros) {
        self.finished_at = self.finished_at.max(at);
    }

    pub(super) fn absorb(&mut self, other: &Self) {
        self.accepted += other.accepted;
        self.accepted_bytes += other.accepted_bytes;
        self.delivered += other.delivered;
        self.delivered_bytes += other.delivered_bytes;
        self.reconnects += other.reconnects;
        self.finish_no_sooner(other.finished_at);
    }
}
