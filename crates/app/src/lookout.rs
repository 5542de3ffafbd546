//! Keeps listening for the revocation while the store fails, and so the device holds no link.

use std::time::Duration;

use postern_device_core::{Clocks, Device};
use postern_wire::{BootTime, Entropy};

/// A store that has only just run full gives its reserve up, and works again sooner.
const PATIENCE: Duration = Duration::from_secs(3);
/// Then the device tries its store again.
const WATCH: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Lookout {
    failing_since: Option<BootTime>,
    /// It has the links in the device's place.
    pub stand_in: Option<Device>,
    until: BootTime,
}

impl Lookout {
    /// For after each poll of the device. Returns whether the stand-in has taken over.
    pub(crate) fn follow(&mut self, device: &mut Device, clocks: Clocks) -> bool {
        if device.store_failure().is_none() {
            self.failing_since.take_if(|_| device.status().synced);
        } else if clocks.now - *self.failing_since.get_or_insert(clocks.now) >= PATIENCE {
            (self.stand_in, self.until) =
                (device.lookout(Entropy::from_os(), clocks).ok(), clocks.now + WATCH);
        }
        self.stand_in.is_some()
    }

    pub(crate) fn is_over(&self, now: BootTime) -> bool {
        self.stand_in.is_some() && self.until <= now
    }

    pub(crate) fn cut_short(&mut self) {
        self.until = BootTime::default();
    }
}
