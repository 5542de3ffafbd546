//! One boot's memory cannot prove that a bundle was never handed over. So before a relay releases anything, two
//! zones have fsynced how far it may go.

use std::collections::VecDeque;
use std::time::Duration;

use postern_store::SyncPoint;
use postern_wire::limits::CLEARANCE_SPAN as SPAN;
use postern_wire::{BootTime, DeviceId, IdMap, RelayId, Time, pb};
use smallvec::SmallVec;

use crate::fence::ServerLink;

const RENEW_AFTER: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const ZONES_NEEDED: usize = 2;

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
}

pub(super) struct Ask {
    pub(super) clearance: pb::Clearance,
    /// The other custodians have had their chance, and a bundle waits.
    pub(super) is_overdue: bool,
}

#[derive(Default)]
struct Pass {
    tenure: u64,
    asked: Time,
    retry_at: BootTime,
    /// The furthest first.
    saved: SmallVec<[(Keeper, Time); 3]>,
}

impl Pass {
    fn granted(&self) -> Time {
        self.saved.get(ZONES_NEEDED - 1).map_or(Time(0), |(_, until)| *until)
    }
}

#[derive(Default)]
pub(super) struct Clearing {
    passes: IdMap<DeviceId, Pass>,
    /// Clearances on their way to this relay's disk, and the peer's link that waits for each.
    unsynced: VecDeque<(SyncPoint, Option<ServerLink>, pb::Clear)>,
    /// Devices whose next bundle waits. A request can be lost, so each tick looks at them again.
    held_up: Vec<DeviceId>,
    review_at: BootTime,
}

impl Clearing {
    /// Bundles that were queued before this may go.
    pub(super) fn granted(&self, device: DeviceId, tenure: u64) -> Time {
        self.passes.get(&device).filter(|pass| pass.tenure == tenure).map_or(Time(0), Pass::granted)
    }

    /// What to ask for now, if anything.
    pub(super) fn next(&mut self, now: BootTime, device: DeviceId, need: Need) -> Option<Ask> {
        let pass = self.passes.entry(device).or_default();
        if pass.tenure != need.tenure {
            *pass = Pass { tenure: need.tenure, ..Pass::default() };
        }
        let least = need.waiting.map_or(Time(0), |queued| queued + Duration::from_millis(1));
        if least > pass.granted() {
            self.held_up.push(device);
        }
        let is_new = least > pass.asked || need.heard_at + SPAN >= pass.asked + RENEW_AFTER;
        let is_overdue = least > pass.granted() && pass.asked > pass.granted() && now >= pass.retry_at;
        if !is_new && !is_overdue {
            return None;
        }
        if is_overdue || pass.asked == pass.granted() {
            pass.retry_at = now + RETRY_DELAY;
        }
        pass.asked = pass.asked.max(least).max(need.heard_at + SPAN);
        Some(Ask { clearance: pb::Clearance { tenure: pass.tenure, until: pass.asked.0 }, is_overdue })
    }

    /// Returns whether more may go now.
    pub(super) fn note_saved(&mut self, device: DeviceId, keeper: Keeper, saved: pb::Clearance) -> bool {
        let Some(pass) = self.passes.get_mut(&device).filter(|pass| pass.tenure == saved.tenure) else {
            return false;
        };
        let (before, until) = (pass.granted(), Time(saved.until).min(pass.asked));
        match pass.saved.iter_mut().find(|(other, _)| *other == keeper) {
            Some((_, known)) => *known = until.max(*known),
            None => pass.saved.push((keeper, until)),
        }
        pass.saved.sort_by_key(|(_, until)| std::cmp::Reverse(*until));
        pass.granted() > before
    }

    pub(super) fn await_sync(&mut self, sync_point: SyncPoint, asker: Option<ServerLink>, clear: pb::Clear) {
        self.unsynced.push_back((sync_point, asker, clear));
    }

    pub(super) fn pop_synced(&mut self, durable: SyncPoint) -> Option<(Option<ServerLink>, pb::Clear)> {
        self.unsynced
            .pop_front_if(|(sync_point, ..)| *sync_point <= durable)
            .map(|(_, asker, clear)| (asker, clear))
    }

    /// The devices that wait, and now and then those whose clearances may need renewing.
    pub(super) fn review(&mut self, now: BootTime, time: Time) -> Vec<DeviceId> {
        let mut due = std::mem::take(&mut self.held_up);
        if now < self.review_at {
            return due;
        }
        self.review_at = now + RENEW_AFTER / 8;
        let ageing = self.passes.iter().filter(|(_, pass)| time + SPAN >= pass.asked + RENEW_AFTER);
        due.extend(ageing.map(|(device, _)| *device));
        self.passes.retain(|_, pass| pass.asked + SPAN > time);
        due
    }
}
