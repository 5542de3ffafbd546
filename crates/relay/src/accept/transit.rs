//! Chunks on their way to a peer. On a slow link a long body takes seconds, with its envelope and any ping behind it.
//! So the peer answers each chunk, and the sender is told that its upload advances. Otherwise this relay would give
//! the peer up, and the sender would upload the body again to another custodian.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, RelayId};

use super::Accepting;
use crate::route::Route;

/// Well within a sender's patience.
const NEWS_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that has stalled answers no chunk.
const UPLOADS_MAX: usize = 1_024;

/// Of the present link to one peer.
#[derive(Default)]
pub(super) struct Transit {
    sent: u64,
    arrived: u64,
    uploads: BTreeMap<Route, Upload>,
}

struct Upload {
    /// As counted by `sent`.
    last_chunk: u64,
    tell_at: BootTime,
}

impl Transit {
    pub(super) fn note_sent(&mut self, route: Route, now: BootTime) {
        self.sent += 1;
        let upload =
            self.uploads.entry(route).or_insert(Upload { last_chunk: 0, tell_at: now + NEWS_INTERVAL });
        upload.last_chunk = self.sent;
        if self.uploads.len() > UPLOADS_MAX {
            self.uploads.pop_first();
        }
    }
}

impl Accepting<'_> {
    pub(crate) fn chunk_arrived_at(&mut self, peer: RelayId) {
        let Some(Transit { arrived, uploads, .. }) = self.accepts.transits.get_mut(&peer) else { return };
        *arrived += 1;
        uploads.retain(|_, upload| upload.last_chunk > *arrived);
        for (route, upload) in uploads.iter_mut().filter(|(_, upload)| upload.tell_at <= self.view.now) {
            upload.tell_at = self.view.now + NEWS_INTERVAL;
            self.accepts.senders.reassure(*route);
        }
    }
}
