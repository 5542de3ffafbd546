//! Keeps bundles that are about to expire from ending every link of their device.
//!
//! The fence resets a link whose socket still holds a bundle at its expiry, and all other edges' bytes go with it. A
//! backlog of short-lived bundles always begins with one that has next to no time left, so over any real distance
//! each new link would end the same way. So a device that has lost a link like that is served with more care.

use std::collections::hash_map::Entry;
use std::time::Duration;

use postern_gate::EARLY_END_MAX;
use postern_wire::{BootTime, DeviceId, IdMap, Time, TimeBounds};

/// A device is served as any other again once it has lost no link for this long.
const MEMORY: Duration = Duration::from_secs(300);
/// What lives longer cannot end links so often that nothing else gets through.
const SHORT_LIFE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Care {
    #[default]
    None,
    /// Bundles end as early as the promise allows, which leaves the others over two seconds to cross the link.
    EndEarly,
    /// The link needs more than that, so short-lived bundles also wait until the rest of the backlog has crossed it.
    LastingFirst,
    /// That rest is written, and ends at this count of the link's bytes.
    LastingWritten(u64),
}

impl Care {
    /// Whether the device is to get the bundle's notice, though the gate might still release the bundle.
    pub(super) fn ends(self, expires_at: Time, time: TimeBounds) -> bool {
        self != Self::None && expires_at <= time.early + EARLY_END_MAX
    }

    pub(super) fn puts_lasting_first(self) -> bool {
        matches!(self, Self::LastingFirst | Self::LastingWritten(_))
    }

    pub(super) fn holds_back(self, expires_at: Time, time: TimeBounds) -> bool {
        self.puts_lasting_first() && expires_at <= time.late + SHORT_LIFE
    }
}

/// The devices whose links an expiry has ended lately.
#[derive(Default)]
pub(super) struct Cutoffs(IdMap<DeviceId, (BootTime, Care)>);

impl Cutoffs {
    pub(super) fn note(&mut self, device: DeviceId, now: BootTime) {
        match self.0.entry(device) {
            Entry::Vacant(first) => _ = first.insert((now, Care::EndEarly)),
            Entry::Occupied(mut again) => _ = again.insert((now, Care::LastingFirst)),
        }
    }

    pub(super) fn care_for(&self, device: DeviceId) -> Care {
        self.0.get(&device).map_or(Care::None, |(_, care)| *care)
    }

    pub(super) fn forget_old(&mut self, now: BootTime) {
        self.0.retain(|_, (at, _)| now - *at < MEMORY);
    }
}
