//! What urgency may gain an edge: a lead of so many bytes over its mailbox's other edges, and over the disk's line. Then
//! it takes turns like any other, until its mailbox has been sent whole. So marking everything gains no larger share.
//!
//! Leads outlast links, or one sender could have every byte of a phone whose links are short.

use std::time::Duration;

use postern_wire::{BootTime, DeviceId, GrantId, IdMap};

use crate::custody::Edge;

/// Some 500 short bundles.
const LEAD_BYTES: u32 = 256 << 10;
/// Going first can be all that a short link has to give.
const FIRST_TURN_BYTES: u32 = LEAD_BYTES / 16;
const MEMORY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Leads(IdMap<DeviceId, Taken>);

#[derive(Default)]
struct Taken {
    last_at: BootTime,
    bytes: IdMap<GrantId, u32>,
}

impl Leads {
    pub(super) fn has_some_left(&self, edge: &Edge) -> bool {
        let taken = self.0.get(&edge.terms.recipient).and_then(|it| it.bytes.get(&edge.terms.grant));
        taken.is_none_or(|bytes| *bytes < LEAD_BYTES)
    }

    pub(super) fn take(&mut self, now: BootTime, edge: &Edge, bytes: u32, is_first_on_link: bool) {
        let taken = self.0.entry(edge.terms.recipient).or_default();
        taken.last_at = now;
        *taken.bytes.entry(edge.terms.grant).or_default() +=
            if is_first_on_link { bytes.max(FIRST_TURN_BYTES) } else { bytes };
    }

    pub(super) fn renew(&mut self, device: DeviceId) {
        self.0.remove(&device);
    }

    pub(super) fn forget_old(&mut self, now: BootTime) {
        self.0.retain(|_, taken| now - taken.last_at < MEMORY);
    }
}
