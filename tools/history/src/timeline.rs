//! What operators ordered and what befell each device, in order of time.

use std::ops::Range;

use foldhash::HashMap;

use crate::Micros;
use crate::names::{Id, Name};
use crate::records::{Ends, Fact, Grant, Order, Reported, Subject};

/// The time of what did not happen. Far enough from the type's end for sums.
pub(crate) const NEVER: Micros = Micros::MAX / 4;

/// An order takes hold somewhere between these two.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(crate) asked: Micros,
    pub(crate) committed: Micros,
}

impl Default for Change {
    fn default() -> Self {
        Self { asked: NEVER, committed: NEVER }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Suspension {
    pub(crate) start: Change,
    pub(crate) end: Change,
}

/// The orders that hit one device or one edge.
#[derive(Default)]
pub(crate) struct Orders {
    pub(crate) revocations: Vec<Change>,
    pub(crate) suspensions: Vec<Suspension>,
    /// From when a restriction is kept until it is committed.
    pub(crate) holds: Vec<Range<Micros>>,
}

impl Orders {
    /// A device's revocation is final, so only the first counts.
    pub(crate) fn revoked(&self) -> Change {
        let earliest = |time: fn(&Change) -> Micros| self.revocations.iter().map(time).min().unwrap_or(NEVER);
        Change { asked: earliest(|change| change.asked), committed: earliest(|change| change.committed) }
    }

    fn add(&mut self, at: Micros, order: Order) {
        if matches!(order, Order::RevokeCommitted | Order::SuspendCommitted) {
            self.holds.iter_mut().for_each(|it| it.end = it.end.min(at));
        }
        let suspensions = self.suspensions.iter_mut();
        match order {
            Order::Kept => self.holds.push(at..NEVER),
            Order::RevokeAsked => self.revocations.push(Change { asked: at, committed: NEVER }),
            Order::RevokeCommitted => {
                match self.revocations.iter_mut().find(|open| open.committed == NEVER) {
                    Some(open) => open.committed = at,
                    None => self.revocations.push(Change { asked: at, committed: at }),
                }
            }
            Order::SuspendAsked => {
                let start = Change { asked: at, committed: NEVER };
                self.suspensions.push(Suspension { start, end: Change::default() });
            }
            Order::SuspendCommitted => {
                suspensions.for_each(|it| it.start.committed = it.start.committed.min(at))
            }
            Order::ResumeAsked => suspensions.for_each(|it| it.end.asked = it.end.asked.min(at)),
            Order::ResumeCommitted => suspensions
                .filter(|it| it.end.asked != NEVER)
                .for_each(|it| it.end.committed = it.end.committed.min(at)),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CaughtUp {
    pub(crate) asked_at: Micros,
    pub(crate) at: Micros,
}

/// At `at` the device forgot all that it had done since `snapshot`.
#[derive(Clone, Copy)]
pub(crate) struct Restore {
    pub(crate) snapshot: Micros,
    pub(crate) at: Micros,
}

#[derive(Default)]
pub(crate) struct Device {
    pub(crate) orders: Orders,
    pub(crate) hostile_since: Option<Micros>,
    pub(crate) last_online: Option<Micros>,
    /// When it came or went, and whether it came.
    presence: Vec<(Micros, bool)>,
    /// A sender may connect with no `online` line.
    pub(crate) last_sent: Micros,
    pub(crate) reports: Vec<Reported>,
    pub(crate) caught_up: Vec<CaughtUp>,
    pub(crate) restores: Vec<Restore>,
    pub(crate) was_skewed: bool,
    /// When each release from quarantine was asked for, and the time that it names.
    pub(crate) releases: Vec<(Micros, Micros)>,
    /// When its link's speed changed, and how long bytes could then be on their way.
    links: Vec<(Micros, Micros)>,
    last_snapshot: Micros,
}

impl Device {
    /// Whether a restore between the two times made it forget what it did at the first.
    pub(crate) fn forgot(&self, did_at: Micros, by: Micros) -> bool {
        self.restores
            .iter()
            .any(|restore| restore.snapshot < did_at && did_at <= restore.at && restore.at <= by)
    }

    /// Whether it had by then been restored to a backup that held what it did at the earlier time.
    pub(crate) fn restored_with(&self, did_at: Micros, by: Micros) -> bool {
        self.restores.iter().any(|restore| did_at <= restore.snapshot && restore.at <= by)
    }

    /// Whether its store at `at` had what it did at the earlier time. A later backup can bring back what it had forgotten.
    pub(crate) fn remembers(&self, did_at: Micros, mut at: Micros) -> bool {
        for restore in self.restores.iter().rev() {
            if (did_at..=at).contains(&restore.at) {
                at = restore.snapshot;
            }
        }
        did_at <= at
    }

    /// Whether one copy of it did what it did at both times.
    pub(crate) fn has_done_both(&self, one: Micros, other: Micros) -> bool {
        self.remembers(one.min(other), one.max(other))
    }

    /// Since when it had surely not been connected by that time. `None` if it may have been just then.
    pub(crate) fn left_before(&self, by: Micros) -> Option<Micros> {
        let (at, is_online) = self.presence.iter().rfind(|(at, _)| *at <= by).copied().unwrap_or_default();
        (!is_online && self.hostile_since.is_none()).then(|| at.max(self.last_sent))
    }

    /// How long a slowed link may have held bytes that arrived at that time.
    pub(crate) fn transit(&self, arrival: Micros) -> Micros {
        let ends = self.links.iter().skip(1).map(|(at, _)| *at).chain([NEVER]);
        let held = self
            .links
            .iter()
            .zip(ends)
            .filter(|&(&(at, transit), end)| (at..=end + transit).contains(&arrival));
        held.map(|((_, transit), _)| *transit).max().unwrap_or(0)
    }

    /// Whether the promises of delivery and progress still hold for it at that time.
    pub(crate) fn is_served(&self, at: Micros) -> bool {
        self.orders.revoked().asked > at && self.hostile_since.is_none_or(|since| since > at)
    }
}

#[derive(Default)]
pub(crate) struct Permission {
    pub(crate) grants: Vec<Grant>,
    pub(crate) orders: Orders,
}

pub(crate) struct NodeFault {
    pub(crate) at: Micros,
    pub(crate) action: String,
    pub(crate) target: String,
}

#[derive(Default)]
pub(crate) struct Timeline {
    pub(crate) devices: Vec<Device>,
    pub(crate) permissions: HashMap<Ends, Permission>,
    /// By device and mission.
    pub(crate) memberships: HashMap<(Name, Name), Orders>,
    /// Of the bundles that are for one.
    pub(crate) missions: HashMap<Id, Name>,
    /// Since when each bundle's sender could not tell its age.
    pub(crate) undatable: HashMap<Id, Micros>,
    pub(crate) numbered: Vec<(u64, Vec<Subject>)>,
    pub(crate) faults: Vec<NodeFault>,
    /// When a recorder's dates of handovers may be late.
    pub(crate) unwatched: Vec<Range<Micros>>,
    pub(crate) searches: Vec<(u64, Vec<String>)>,
    /// Whether senders followed receipts, if the recorder has said.
    pub(crate) follows_receipts: Option<bool>,
    /// The last `settled`, and whether it timed out.
    pub(crate) settled: Option<(Micros, bool)>,
    pub(crate) start: Micros,
    pub(crate) end: Micros,
}

impl Timeline {
    pub(crate) fn new(mut facts: Vec<(Micros, Fact)>, names: usize) -> Self {
        facts.sort_by_key(|(at, _)| *at);
        let mut timeline = Self { start: facts.first().map_or(0, |(at, _)| *at), ..Self::default() };
        timeline.devices.resize_with(names, Device::default);
        facts.into_iter().for_each(|(at, fact)| timeline.add(at, fact));
        timeline
    }

    fn device(&mut self, name: Name) -> &mut Device {
        &mut self.devices[name as usize]
    }

    fn add(&mut self, at: Micros, fact: Fact) {
        if !matches!(fact, Fact::Unwatched { .. }) {
            self.end = at;
        }
        match fact {
            Fact::Online(name) => {
                self.device(name).last_online = Some(at);
                self.device(name).presence.push((at, true));
            }
            Fact::Offline(name) => self.device(name).presence.push((at, false)),
            Fact::Reported(name, report) => self.device(name).reports.push(*report),
            Fact::CaughtUp { device, asked_at } => {
                let device = self.device(device);
                let asked_at = asked_at.or(device.last_online).unwrap_or(0);
                // A later verdict speaks for all that an earlier one did.
                let asked_at = device.caught_up.last().map_or(asked_at, |last| last.asked_at.max(asked_at));
                device.caught_up.push(CaughtUp { asked_at, at });
            }
            Fact::Undatable(bundle) => _ = self.undatable.entry(bundle).or_insert(at),
            Fact::Hostile(name) => _ = self.device(name).hostile_since.get_or_insert(at),
            Fact::Link { device, transit } => self.device(device).links.push((at, transit.min(NEVER))),
            Fact::Skew(name) => self.device(name).was_skewed = true,
            Fact::Snapshot(name) => self.device(name).last_snapshot = at,
            Fact::Rollback(name, to) => {
                let device = self.device(name);
                device.restores.push(Restore { snapshot: to.unwrap_or(device.last_snapshot), at });
            }
            Fact::Granted(ends, grant) => self.permissions.entry(ends).or_default().grants.push(grant),
            Fact::Ordered(Subject::Device(name), order) => self.device(name).orders.add(at, order),
            Fact::Ordered(Subject::Edge(ends), order) => {
                self.permissions.entry(ends).or_default().orders.add(at, order);
            }
            Fact::ForMission { bundle, mission } => _ = self.missions.insert(bundle, mission),
            Fact::Moved { device, mission, order } => {
                self.memberships.entry((device, mission)).or_default().add(at, order);
            }
            Fact::Numbered { number, subjects } => self.numbered.push((number, subjects)),
            Fact::Release { device, before } => self.device(device).releases.push((at, before)),
            Fact::NodeFault { action, target } => self.faults.push(NodeFault { at, action, target }),
            Fact::Unwatched { since } => self.unwatched.push(since..at),
            Fact::Searched { bytes, found } => self.searches.push((bytes, found)),
            Fact::Outcomes { receipts } => self.follows_receipts = Some(receipts),
            Fact::Settled { timed_out } => self.settled = Some((at, timed_out)),
        }
    }
}
