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
    /// The latest first.
    standbys: Vec<Standby>,
}

struct Standby {
    told: pb::Forgot,
    first_at: BootTime,
    last_at: BootTime,
}

impl Lapses {
    fn is_kept(&self, now: BootTime) -> bool {
        let last_at = self.standbys.iter().fold(self.last_at, |at, it| at.max(it.first_at));
        now - last_at < KEPT_FOR
    }

    fn note_standby(&mut self, told: pb::Forgot, now: BootTime) {
        match self.standbys.iter_mut().find(|it| it.told.copy == told.copy) {
            Some(known) => known.last_at = now,
            None => self.standbys.insert(0, Standby { told, first_at: now, last_at: now }),
        }
        self.standbys.truncate(TAKEOVERS_MAX);
    }
}

impl Forgetful {
    /// A connection counts once, since one restore can draw many frames of reminders.
    pub(super) fn note(&mut self, device: DeviceId, link: LinkId, forgot: pb::Forgot, now: BootTime) {
        let lapses = self.open(device, now);
        lapses.last_at = now;
        match forgot.takeover {
            _ if lapses.last_link.replace(link) == Some(link) => {}
            0 => lapses.times = lapses.times.saturating_add(1),
            number => {
                lapses.takeovers.insert(0, number);
                lapses.note_standby(forgot, now);
            }
        }
        lapses.takeovers.truncate(TAKEOVERS_MAX);
    }

    /// A standby that has taken over asks for mail.
    pub(super) fn note_collect(&mut self, device: DeviceId, copy: u64, now: BootTime) {
        self.open(device, now).note_standby(pb::Forgot { copy, ..Default::default() }, now);
    }

    fn open(&mut self, device: DeviceId, now: BootTime) -> &mut Lapses {
        self.0.retain(|_, lapses| lapses.is_kept(now));
        if self.0.len() >= DEVICES_MAX
            && !self.0.contains_key(&device)
            && let Some((&least, _)) =
                self.0.iter().min_by_key(|(_, it)| (it.times as usize + it.takeovers.len(), it.last_at))
        {
            self.0.remove(&least);
        }
        self.0.entry(device).or_default()
    }

    pub(super) fn report(&self, now: BootTime) -> Vec<pb::Forgetful> {
        let ago_ms = |at: BootTime| (now - at).as_millis() as u64;
        let standby = |&Standby { told, first_at, last_at }: &Standby| pb::Standby {
            copy: told.copy,
            takeover: told.takeover,
            serial_before: told.serial_before,
            serial_after: told.serial_after,
            first_ago_ms: ago_ms(first_at),
            last_ago_ms: ago_ms(last_at),
        };
        let describe = |(device, lapses): (&DeviceId, &Lapses)| pb::Forgetful {
            device: device.to_bytes(),
            times: lapses.times,
            takeovers: lapses.takeovers.clone(),
            last_ago_ms: ago_ms(lapses.last_at),
            standbys: lapses.standbys.iter().map(standby).collect(),
        };
        self.0.iter().filter(|(_, lapses)| lapses.is_kept(now)).map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_counts_once_and_many_restores_do_not_hide_a_copy() {
        let (mut forgetful, copied, now) = (Forgetful::default(), DeviceId([0; 16]), BootTime::default());
        [1, 1, 2].into_iter().for_each(|link| forgetful.note(copied, LinkId(link), Default::default(), now));
        (1..=200).for_each(|restored| {
            forgetful.note(DeviceId([restored; 16]), LinkId(3), Default::default(), now)
        });
        let report = forgetful.report(now);
        assert_eq!((report.len(), &report[0].device, report[0].times), (DEVICES_MAX, &copied.to_bytes(), 2));
        assert!(forgetful.report(now + KEPT_FOR).is_empty());
    }
}
