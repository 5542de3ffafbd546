//! Keeps bundles that are about to expire from ending every link of their device.
//!
//! The fence resets a link whose socket still holds a bundle at its expiry, and all other edges' bytes go with it. A
//! backlog of short-lived bundles always begins with one that has next to no time left, so over any real distance
//! each new link would end the same way. So a device that has lost a link like that is served with more care.

use std::collections::hash_map::Entry;
use std::time::Duration;

use postern_gate::{EARLY_END_MAX, EXPIRY_MARGIN};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{BootTime, DeviceId, IdMap, Time, TimeBounds};

/// A device is served as any other again once it has lost no link for this long.
const MEMORY: Duration = Duration::from_secs(300);
/// What lives longer cannot end links so often that nothing else gets through.
const SHORT_LIFE: Duration = Duration::from_secs(60);
/// A link's first few frames say nothing of how long a full window takes.
const TELLING_BYTES: u64 = CHUNK_BYTES as u64;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Care {
    #[default]
    None,
    /// Bundles end as early as the promise allows, which leaves the others over two seconds to cross the link.
    EndEarly,
    /// The link may need more. A bundle that has less time left than it needs waits until the lasting ones have crossed.
    LastingFirst(Crossing),
}

/// How the present link does. The earlier ones may have been dead, and not slow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Crossing {
    /// The count of the link's bytes at which the lasting backlog ends, once that is written.
    lasting_end: Option<u64>,
    /// What had been written at some moment, until it has left this host.
    timed: Option<(u64, BootTime)>,
    /// How long the last such bytes took.
    lag: Option<Duration>,
}

impl Care {
    /// Whether the device is to get the bundle's notice, though the gate might still release the bundle.
    pub(super) fn ends(self, expires_at: Time, time: TimeBounds) -> bool {
        self != Self::None && expires_at <= time.early + EARLY_END_MAX
    }

    pub(super) fn puts_lasting_first(self) -> bool {
        matches!(self, Self::LastingFirst(_))
    }

    pub(super) fn holds_back(self, expires_at: Time, time: TimeBounds) -> bool {
        let Self::LastingFirst(crossing) = self else { return false };
        let needed = crossing.lag.map_or(SHORT_LIFE, |lag| SHORT_LIFE.min(2 * lag + EXPIRY_MARGIN));
        expires_at <= time.late + needed && !self.ends(expires_at, time)
    }

    /// Takes the bytes that have been written to the link and have left it, and whether only held-back bundles remain.
    pub(super) fn note_progress(
        &mut self,
        now: BootTime,
        (written, left): (u64, u64),
        is_rest_written: bool,
    ) {
        let Self::LastingFirst(crossing) = self else { return };
        if let Some((end, at)) = crossing.timed.take_if(|(end, _)| *end <= left)
            && end >= TELLING_BYTES
        {
            crossing.lag = Some(now - at);
        }
        crossing.timed.get_or_insert((written, now));
        crossing.lasting_end = crossing.lasting_end.or(is_rest_written.then_some(written));
        if crossing.lasting_end.is_some_and(|end| end <= left) {
            *self = Self::EndEarly;
        }
    }
}

/// The devices whose links an expiry has ended lately.
#[derive(Default)]
pub(super) struct Cutoffs(IdMap<DeviceId, (BootTime, Care)>);

impl Cutoffs {
    pub(super) fn note(&mut self, device: DeviceId, now: BootTime) {
        match self.0.entry(device) {
            Entry::Vacant(first) => _ = first.insert((now, Care::EndEarly)),
            Entry::Occupied(mut again) => _ = again.insert((now, Care::LastingFirst(Crossing::default()))),
        }
    }

    pub(super) fn care_for(&self, device: DeviceId) -> Care {
        self.0.get(&device).map_or(Care::None, |(_, care)| *care)
    }

    pub(super) fn forget_old(&mut self, now: BootTime) {
        self.0.retain(|_, (at, _)| now - *at < MEMORY);
    }
}
