//! Devices whose mail waits for a grant or a card that this relay lacks. That should take a moment, and nothing else that
//! a relay reports would show it if it lasted.

use std::time::Duration;

use postern_wire::pb::Reason;
use postern_wire::{BootTime, DeviceId, IdMap};

const TOO_LONG: Duration = Duration::from_secs(10);
/// A device that hears of a delay tries other custodians, and may be served there.
const KEPT_FOR: Duration = Duration::from_secs(60);
const DEVICES_MAX: usize = 1_024;

/// When each was first delayed for that reason, and when last.
#[derive(Default)]
pub(super) struct Stranded(IdMap<DeviceId, (BootTime, BootTime)>);

impl Stranded {
    /// `progress` is `Some` once the device is caught up.
    pub(super) fn note<T>(&mut self, device: DeviceId, progress: &Result<Option<T>, Reason>, now: BootTime) {
        match progress {
            Ok(Some(_)) => _ = self.0.remove(&device),
            Err(Reason::DirectoryBehind) => match self.0.get_mut(&device) {
                Some((_, last)) if now - *last < KEPT_FOR => *last = now,
                _ => {
                    self.0.retain(|_, (_, last)| now - *last < KEPT_FOR);
                    self.0.extend((self.0.len() < DEVICES_MAX).then_some((device, (now, now))));
                }
            },
            _ => {}
        }
    }

    pub(super) fn count(&self, now: BootTime) -> usize {
        self.0.values().filter(|(first, last)| *last - *first >= TOO_LONG && now - *last < KEPT_FOR).count()
    }
}

impl super::Sessions {
    pub(crate) fn devices_stranded(&self, now: BootTime) -> usize {
        self.stranded.count(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_counts_once_it_has_waited_long_and_until_it_is_caught_up_or_gone() {
        let (mut stranded, device) = (Stranded::default(), DeviceId([1; 16]));
        let (at, behind) = (|seconds| BootTime(Duration::from_secs(seconds)), Err(Reason::DirectoryBehind));
        let steps = [(0, behind), (9, behind), (12, behind), (13, Ok(Some(()))), (14, behind), (30, behind)];
        let counts = steps.map(|(seconds, progress)| {
            stranded.note(device, &progress, at(seconds));
            stranded.count(at(seconds))
        });
        assert_eq!((counts, stranded.count(at(90))), ([0, 0, 1, 0, 0, 1], 0));
    }
}
