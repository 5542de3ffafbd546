//! The Harrowgate incident. `tools/fleet/README.md` has its timetable.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::Size;
use super::backlog::{self, Arrival, Group};
use super::population::Population;
use super::traffic::{Script, Traffic, payload_bytes};
use crate::FaultAction::{CutAuthority, Heal, Kill, Rollback, Snapshot, Start};
use crate::{Builder, HostileMode, Layout, Workload, WorkloadError};

pub(super) const MINUTE_MS: u64 = 60_000;
/// The authority replaces a relay a minute after its death, so the incident starts just after that.
const LEAD_IN_MS: u64 = 66_000;
/// A fifth of the reconnects come this soon.
const RUSH_MS: u64 = 6_000;
const REVOCATION_AT: u64 = 10_000;
const DEATH_AT: u64 = REVOCATION_AT - 1_000;
/// The first placement gives the first relays of all zones some partitions in common.
const DYING: &str = "relay:south:0";
const ROLLED_BACK: &str = "relay:north:0";

/// What each device does in the story.
pub(super) struct Cast {
    /// Online throughout. They make the live traffic.
    pub active: Vec<usize>,
    /// Revoked in the incident.
    stolen: Vec<usize>,
    /// Revoked afterwards, with all relays healthy and nothing else going on.
    pub retired: Vec<usize>,
    /// Offline, like the two groups before. The first of them reconnect in the incident.
    pub away: Vec<usize>,
}

pub(super) fn write(dir: &Path, size: Size, seed: u64) -> Result<Workload, WorkloadError> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let relays_per_zone = size.relays_per_zone.unwrap_or(size.of(20).clamp(4, 20));
    let mut work = Builder::create(dir, Layout::new("harrowgate", seed, relays_per_zone))?;
    let population = Population::enrol(&mut work, size.of(40_000), size.of(1_200), size.of(500_000), rng);
    let cast = Cast::draw(&population, size, rng);
    let traffic = Traffic::new(&population, &cast.active, &cast.doomed(), size.rate(), rng);
    let like_load =
        write_through_recovery(&mut work, (&population, &cast), &traffic, size, Script::default(), rng);

    // "steady" and "purge" have the very same sends, so that they differ by the revocation alone.
    let mut purge = Script::default();
    purge.at(0, |work| work.revoke_devices(&population.names(&cast.retired)));
    traffic.write_phase(&mut work, "purge", MINUTE_MS, like_load, purge);
    work.settle(60);
    work.finish()
}

/// `faults` come on top of the incident's own. Returns the seed of the phase "steady".
pub(super) fn write_through_recovery<'a>(
    work: &mut Builder,
    (population, cast): (&'a Population, &'a Cast),
    traffic: &Traffic<'_>,
    size: Size,
    faults: Script<'a>,
    rng: &mut StdRng,
) -> u64 {
    let (returning, relays_per_zone) = (&cast.away[..size.of(10_000)], work.layout().relays_per_zone);
    let queued = size.backlog.unwrap_or(size.of(20_000_000));
    let purged = queued / 10;
    let groups = [
        Group { devices: &cast.stolen, queued: purged },
        Group { devices: &cast.retired, queued: purged },
        Group { devices: &cast.away, queued: queued - 2 * purged },
    ];
    let arrival =
        Arrival { rounds: 4, batch_max: 16, order_share: 0.55, senders: None, bytes: payload_bytes };
    backlog::write(work.untimed_phase("fill"), population, &groups, &arrival, rng);
    work.await_repair(600);

    work.phase("connect");
    for (index, device) in cast.active.iter().enumerate() {
        work.at(10_000 * index as u64 / cast.active.len() as u64).online(&[population.name(*device)]);
    }
    work.settle(120);

    let like_load = rng.random();
    traffic.write_phase(work, "steady", MINUTE_MS, like_load, Script::default());
    work.settle(60);

    let replaced = format!("relay:west:{}", relays_per_zone - 1);
    let mut lead_in = Script::default();
    lead_in.at(0, |work| work.fault(Kill, &replaced));
    lead_in.at(5_000, |work| work.fault(Snapshot, ROLLED_BACK));
    traffic.write_phase(work, "lead-in", LEAD_IN_MS, rng.random(), lead_in);
    let script = incident(faults, population, &cast.stolen, returning, relays_per_zone, rng);
    traffic.write_phase(work, "incident", MINUTE_MS + 15_000, rng.random(), script);
    work.settle(300);

    work.phase("recovery").offline(&population.names(returning)).offline(&population.names(&cast.stolen));
    work.fault(Start, &replaced).await_repair(600).settle(120);
    like_load
}

fn incident<'a>(
    mut script: Script<'a>,
    population: &'a Population,
    stolen: &'a [usize],
    returning: &[usize],
    relays_per_zone: usize,
    rng: &mut StdRng,
) -> Script<'a> {
    // The last relay of the zone is dead, and its partitions have just gone to these.
    for index in 1..=(relays_per_zone / 2).min(3) {
        let relay = format!("relay:west:{}", index % (relays_per_zone - 1));
        let again = relay.clone();
        script.at(REVOCATION_AT - 2_000, move |work| work.fault(CutAuthority, &relay));
        script.at(50_000, move |work| work.fault(Heal, &again));
    }
    script.at(DEATH_AT, |work| work.fault(Kill, DYING));
    script.at(DEATH_AT + 12_000, |work| work.fault(Rollback, ROLLED_BACK).fault(Start, ROLLED_BACK));
    script.at(DEATH_AT + 45_000, |work| work.fault(Start, DYING));

    // Thieves: some are at work before the revocation, and the rest try once it is surely committed.
    let hostile = (stolen.len() / 20).max(1);
    let (greedy, rest) = stolen.split_at(hostile);
    let (stalling, rest) = rest.split_at(hostile);
    script.at(REVOCATION_AT - 3_000, move |work| {
        work.hostile(&population.names(stalling), HostileMode::Stall).online(&population.names(stalling))
    });
    for (turn, device) in greedy.iter().enumerate() {
        let name = [population.name(*device)];
        let t = if turn % 2 == 0 { REVOCATION_AT } else { REVOCATION_AT + 12_000 };
        script.at(t, move |work| work.hostile(&name, HostileMode::Greedy).online(&name));
    }
    script.at(REVOCATION_AT, |work| work.revoke_devices(&population.names(stolen)));
    for device in &rest[..rest.len() / 10] {
        let name = [population.name(*device)];
        script.at(rng.random_range(REVOCATION_AT + 12_000..MINUTE_MS), move |work| work.online(&name));
    }

    for (turn, device) in returning.iter().enumerate() {
        let name = [population.name(*device)];
        let within = if turn % 5 == 0 { 0..RUSH_MS } else { RUSH_MS..MINUTE_MS };
        script.at(5_000 + rng.random_range(within), move |work| work.online(&name));
    }
    script
}

impl Cast {
    pub(super) fn draw(population: &Population, size: Size, rng: &mut StdRng) -> Self {
        let mut away = population.shuffled_members(rng);
        let mut active = population.leaders();
        active.extend(away.drain(..size.of(8_000) - active.len()));
        let stolen = away.drain(..size.of(3_000)).collect();
        let retired = away.drain(..size.of(3_000)).collect();
        Self { active, stolen, retired, away }
    }

    pub(super) fn doomed(&self) -> Vec<usize> {
        [&self.stolen[..], &self.retired].concat()
    }
}
