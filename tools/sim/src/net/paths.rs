//! Which host reaches which, and how soon.

use super::hosts::{HostId, ZONES};
use crate::clock::{MS, Micros, SECOND};
use crate::dice::Dice;

#[derive(Clone, Copy, Default)]
struct Path {
    /// Faults overlap, so each counts itself in and out.
    cuts: u32,
    extra_delay: Micros,
}

pub(crate) struct Paths {
    zone_delays: [[Micros; ZONES.len()]; ZONES.len()],
    jitter: Micros,
    /// Of each way between two zones. 0 is unlimited.
    bytes_a_second: u64,
    /// When each way's router will have passed on all that it has. It drops nothing.
    queued_until: [[Micros; ZONES.len()]; ZONES.len()],
    pub(crate) carried_between_zones: u64,
    zones: Vec<usize>,
    paths: Vec<Vec<Path>>,
    /// Relays whose detours get nowhere, once for each fault.
    without_detours: Vec<HostId>,
}

impl Paths {
    pub(crate) fn new(dice: &mut Dice) -> Self {
        let far = dice.spread(200..60 * MS);
        let zone_delays = std::array::from_fn(|from| {
            std::array::from_fn(
                |to| if from == to { dice.within(50..500) } else { dice.within(far / 3..far) },
            )
        });
        let (bytes_a_second, queued_until, zones, paths) = Default::default();
        Self {
            zone_delays,
            jitter: dice.spread(20..20 * MS),
            bytes_a_second,
            queued_until,
            carried_between_zones: 0,
            zones,
            paths,
            without_detours: Vec::new(),
        }
    }

    pub(crate) fn set_round_trips(&mut self, between_zones: [[Micros; ZONES.len()]; ZONES.len()]) {
        (self.zone_delays, self.jitter) = (between_zones.map(|row| row.map(|it| it / 2)), 200);
    }

    pub(super) fn add_host(&mut self, zone: usize) {
        self.zones.push(zone);
        self.paths.push(Vec::new());
        self.paths.iter_mut().for_each(|row| row.resize(self.zones.len(), Path::default()));
    }

    pub(crate) fn is_open(&self, from: HostId, to: HostId) -> bool {
        self.paths[from][to].cuts == 0
    }

    /// Neither cut nor slowed, in either direction.
    pub(crate) fn are_clear(&self, one: HostId, other: HostId) -> bool {
        [self.paths[one][other], self.paths[other][one]]
            .iter()
            .all(|path| path.cuts == 0 && path.extra_delay == 0)
    }

    pub(crate) fn delay(&self, from: HostId, to: HostId, dice: &mut Dice) -> Micros {
        let usual = self.zone_delays[self.zones[from]][self.zones[to]];
        usual + dice.within(0..self.jitter) + self.paths[from][to].extra_delay
    }

    pub(crate) fn limit_between_zones(&mut self, bytes_a_second: u64) {
        self.bytes_a_second = bytes_a_second;
    }

    /// Gives a node's frame to the router, and returns how long it stays there.
    pub(super) fn enqueue(&mut self, from: HostId, to: HostId, now: Micros, bytes: usize) -> Micros {
        let (from, to) = (self.zones[from], self.zones[to]);
        let sending = (bytes as u64 * SECOND).checked_div(self.bytes_a_second).filter(|_| from != to);
        self.carried_between_zones += if from == to { 0 } else { bytes as u64 };
        let until = &mut self.queued_until[from][to];
        *until = now.max(*until) + sending.unwrap_or(0);
        *until - now
    }

    pub(crate) fn cut(&mut self, from: HostId, to: HostId) {
        self.paths[from][to].cuts += 1;
    }

    pub(crate) fn mend(&mut self, from: HostId, to: HostId) {
        self.paths[from][to].cuts -= 1;
    }

    pub(super) fn has_detours(&self, host: HostId) -> bool {
        !self.without_detours.contains(&host)
    }

    pub(crate) fn cut_detours(&mut self, relay: HostId) {
        self.without_detours.push(relay);
    }

    pub(crate) fn mend_detours(&mut self, relay: HostId) {
        let index = self.without_detours.iter().position(|it| *it == relay);
        self.without_detours.remove(index.expect("they were cut"));
    }

    pub(crate) fn slow(&mut self, from: HostId, to: HostId, extra_delay: Micros) {
        self.paths[from][to].extra_delay = extra_delay;
    }
}
