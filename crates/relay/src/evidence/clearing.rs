//! One boot's memory cannot prove that a bundle was never handed over. So before a relay releases anything, two
//! zones have fsynced how far it may go.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_store::SyncPoint;
use postern_wire::limits::CLEARANCE_SPAN as SPAN;
use postern_wire::{BootTime, DeviceId, IdMap, RelayId, Time, pb};
use smallvec::SmallVec;

use crate::layout::ZONES_NEEDED;
use crate::route::ServerLink;
use crate::unsynced::Unsynced;

const RENEW_AFTER: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Who has fsynced a clearance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeper {
    Custodian(RelayId),
    Authority,
}

/// What a collecting device needs.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) tenure: u64,
    /// When it was last heard.
    pub(super) heard_at: Time,
    /// When the bundle was queued that waits for a clearance, if one does.
    pub(super) waiting: Option<Time>,
    /// It is at a lone survivor, where a clearance takes as long as the lease that it waits for first.
    pub(super) is_foreseen: bool,
}

pub(super) struct Ask {
    pub(super) clearance: pb::Clearance,
    /// The other custodians have had their chance, and a bundle waits or soon may.
    pub(super) is_overdue: bool,
}

/// How far one device's clearance has been asked for, and saved.
#[derive(Default)]
struct Cleared {
    tenure: u64,
    asked: Time,
    retry_at: BootTime,
    /// The furthest first.
    saved: SmallVec<[(Keeper, Time); 3]>,
}

impl Cleared {
    fn granted(&self) -> Time {
        self.saved.get(ZONES_NEEDED - 1).map_or(Time(0), |(_, until)| *until)
    }
}

#[derive(Default)]
pub(super) struct Clearing {
    devices: IdMap<DeviceId, Cleared>,
    /// Clearances on their way to this relay's disk, and the peer's link that waits for each.
    unsynced: Unsynced<(Option<ServerLink>, pb::Clear)>,
    /// Devices whose next bundle waits. A request can be lost, so each tick looks at them again.
    held_up: Vec<DeviceId>,
    review_at: BootTime,
    /// By device and tenure, how far the authority has stood in. A restore of it takes these back.
    logged: BTreeMap<(DeviceId, u64), u64>,
}

impl Clearing {
    /// Bundles that were queued before this may go.
    pub(super) fn granted(&self, device: DeviceId, tenure: u64) -> Time {
        self.devices.get(&device).filter(|cleared| cleared.tenure == tenure).map_or(Time(0), Cleared::granted)
    }

    /// What to ask for now, if anything.
    pub(super) fn next(&mut self, now: BootTime, device: DeviceId, need: Need) -> Option<Ask> {
        let cleared = self.devices.entry(device).or_default();
        if cleared.tenure != need.tenure {
            *cleared = Cleared { tenure: need.tenure, ..Cleared::default() };
        }
        let least = need.waiting.map_or(Time(0), |queued| queued + Duration::from_millis(1));
        if least > cleared.granted() {
            self.held_up.push(device);
        }
        let is_new = least > cleared.asked || need.heard_at + SPAN >= cleared.asked + RENEW_AFTER;
        let is_overdue = (least > cleared.granted() || need.is_foreseen)
            && cleared.asked > cleared.granted()
            && now >= cleared.retry_at;
        if !is_new && !is_overdue {
            return None;
        }
        if is_overdue || cleared.asked == cleared.granted() {
            cleared.retry_at = now + RETRY_DELAY;
        }
        cleared.asked = cleared.asked.max(least).max(need.heard_at + SPAN);
        Some(Ask { clearance: pb::Clearance { tenure: cleared.tenure, until: cleared.asked.0 }, is_overdue })
    }

    /// Returns whether more may go now.
    pub(super) fn note_saved(&mut self, device: DeviceId, keeper: Keeper, saved: pb::Clearance) -> bool {
        let Some(cleared) = self.devices.get_mut(&device).filter(|cleared| cleared.tenure == saved.tenure)
        else {
            return false;
        };
        let (before, until) = (cleared.granted(), Time(saved.until).min(cleared.asked));
        if keeper == Keeper::Authority {
            let logged = self.logged.entry((device, saved.tenure)).or_default();
            *logged = until.0.max(*logged);
        }
        match cleared.saved.iter_mut().find(|(other, _)| *other == keeper) {
            Some((_, known)) => *known = until.max(*known),
            None => cleared.saved.push((keeper, until)),
        }
        cleared.saved.sort_by_key(|(_, until)| std::cmp::Reverse(*until));
        cleared.granted() > before
    }

    pub(super) fn logged(&self) -> Vec<pb::Clear> {
        let clear = |(&(device, tenure), &until): (&(DeviceId, u64), &u64)| pb::Clear {
            device: device.to_bytes(),
            clearance: Some(pb::Clearance { tenure, until }),
            ..Default::default()
        };
        self.logged.iter().map(clear).collect()
    }

    pub(super) fn await_sync(&mut self, sync_point: SyncPoint, asker: Option<ServerLink>, clear: pb::Clear) {
        self.unsynced.push(sync_point, (asker, clear));
    }

    pub(super) fn pop_synced(&mut self, durable: SyncPoint) -> Option<(Option<ServerLink>, pb::Clear)> {
        self.unsynced.pop(durable)
    }

    /// The devices that wait, and now and then those whose clearances may need renewing.
    pub(super) fn review(&mut self, now: BootTime, time: Time) -> Vec<DeviceId> {
        let mut due = std::mem::take(&mut self.held_up);
        if now < self.review_at {
            return due;
        }
        self.review_at = now + RENEW_AFTER / 8;
        let ageing = self.devices.iter().filter(|(_, cleared)| time + SPAN >= cleared.asked + RENEW_AFTER);
        due.extend(ageing.map(|(device, _)| *device));
        self.devices.retain(|_, cleared| cleared.asked + SPAN > time);
        due
    }
}
