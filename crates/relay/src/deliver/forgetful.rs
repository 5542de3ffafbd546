//! Devices that say they have missed what their own key collected. Two copies of one phone do so at every turn.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, LinkId, pb};

const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
const DEVICES_MAX: usize = 64;
const TAKEOVERS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Forgetful(BTreeMap<DeviceId, Lapses>);

#[derive(Default)]
struct Lapses {
    times: u32,
    takeovers: Vec<u32>,
    last_at: BootTime,
    last_link: Option<LinkId>,
}

impl Forgetful {
    /// A connection counts once, since one restore can draw many frames of reminders.
    pub(super) fn note(&mut self, device: DeviceId, link: LinkId, takeover: u32, now: BootTime) {
        self.0.retain(|_, lapses| now - lapses.last_at < KEPT_FOR);
        let mut lapses = self.0.remove(&device).unwrap_or_default();
        match takeover {
            _ if lapses.last_link.replace(link) == Some(link) => {}
            0 => lapses.times = lapses.times.saturating_add(1),
            _ => lapses.takeovers.insert(0, takeover),
        }
        lapses.takeovers.truncate(TAKEOVERS_MAX);
        if self.0.len() >= DEVICES_MAX
            && let Some((&least, _)) =
                self.0.iter().min_by_key(|(_, it)| (it.times as usize + it.takeovers.len(), it.last_at))
        {
            self.0.remove(&least);
        }
        self.0.insert(device, Lapses { last_at: now, ..lapses });
    }

    pub(super) fn report(&self, now: BootTime) -> Vec<pb::Forgetful> {
        let describe = |(device, lapses): (&DeviceId, &Lapses)| pb::Forgetful {
            device: device.to_bytes(),
            times: lapses.times,
            takeovers: lapses.takeovers.clone(),
            last_ago_ms: (now - lapses.last_at).as_millis() as u64,
        };
        self.0.iter().filter(|(_, lapses)| now - lapses.last_at < KEPT_FOR).map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_counts_once_and_many_restores_do_not_hide_a_copy() {
        let (mut forgetful, copied, now) = (Forgetful::default(), DeviceId([0; 16]), BootTime::default());
        [1, 1, 2].into_iter().for_each(|link| forgetful.note(copied, LinkId(link), 0, now));
        (1..=200).for_each(|restored| forgetful.note(DeviceId([restored; 16]), LinkId(3), 0, now));
        let report = forgetful.report(now);
        assert_eq!((report.len(), &report[0].device, report[0].times), (DEVICES_MAX, &copied.to_bytes(), 2));
        assert!(forgetful.report(now + KEPT_FOR).is_empty());
    }
}
