//! Keeps listening for the revocation while the store fails, and so the device holds no link.

use std::time::Duration;

use postern_device_core::{Clocks, Delay, Device};
use postern_wire::{BootTime, Entropy};

/// A store that has only just run full gives its reserve up, and works again sooner.
const PATIENCE: Duration = Duration::from_secs(3);
/// Then the device tries its store again.
const WATCH: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Lookout {
    failing_since: Option<BootTime>,
    /// What the store's failure was last called, and when.
    last_failure: Option<(Delay, BootTime)>,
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

    /// A device hangs up when its store fails, and calls relays unreachable until it has tried that again.
    pub(crate) fn explain(&mut self, delay: Option<Delay>, now: BootTime) -> Option<Delay> {
        self.last_failure.take_if(|(_, at)| delay.is_none() || now - *at > WATCH);
        match delay? {
            failure @ (Delay::DiskFull | Delay::Store) => Some(self.last_failure.insert((failure, now)).0),
            Delay::Unreachable => self.last_failure.map(|(failure, _)| failure).or(delay),
            _ => delay,
        }
    }

    pub(crate) fn is_over(&self, now: BootTime) -> bool {
        self.stand_in.is_some() && self.until <= now
    }

    pub(crate) fn cut_short(&mut self) {
        self.until = BootTime::default();
    }
}
