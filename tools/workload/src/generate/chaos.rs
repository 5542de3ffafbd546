//! Random faults on 12 relays under load.
//!
//! Each round may lose disks in one zone only, undoes its faults, and awaits repair. That keeps it
//! within the fault model. Faults that lose nothing hit any node, and overlap freely.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::Size;
use super::population::Population;
use super::traffic::{Script, Traffic};
use crate::FaultAction::{
    self, Corrupt, Cut, CutAuthority, Heal, Kill, Pause, Resume, Rollback, Snapshot, Start, Wipe,
};
use crate::{Builder, HostileMode, Layout, Workload, WorkloadError};

const RELAYS_PER_ZONE: usize = 4;
const DESK: &str = "desk";
/// How long before a revocation each is sent, and its size.
const ALERTS: [(u64, u32); 3] = [(0, 300), (100, 1_000), (400, 40_000)];
const ROUND_MS: u64 = 60_000;
const ROUND_MS_MIN: u64 = 10_000;
const URGENT_BYTES: [u32; 5] = [200, 1_000, 300, 9_000, 60_000];
const URGENT_RECIPIENTS_MAX: usize = 8;
const FILE_INTERVAL_MS: u64 = 500;
/// From none to several pieces. The last still passes a slow link within a round.
const FILE_BYTES: [u32; 6] = [0, 900, 40_000, 300_000, 1 << 20, 2_500_000];
const RACING_FILE_BYTES: u32 = 6_000_000;
/// Before a revocation is asked for.
const RACING_LEADS_MS: [u64; 4] = [2_000, 300, 100, 0];

/// Draws one round's script.
struct Round<'a, 'r> {
    population: &'a Population,
    zones: &'a [String],
    length_ms: u64,
    rng: &'r mut StdRng,
    /// Of its own, so that files change no seed's faults.
    files_rng: &'r mut StdRng,
    script: Script<'a>,
}

pub(super) fn write(dir: &Path, size: Size, seed: u64) -> Result<Workload, WorkloadError> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let files_rng = &mut StdRng::seed_from_u64(!seed);
    let layout = Layout::new("chaos", seed, RELAYS_PER_ZONE);
    let zones = layout.zones.clone();
    let mut work = Builder::create(dir, layout)?;
    let devices = size.of(4_000).max(120);
    let population = Population::enrol(&mut work, devices, devices / 20, devices * 8, rng);
    let length = size.length.unwrap_or(Duration::from_secs(30 * 60).mul_f64(size.scale));
    let length_ms = (length.as_millis() as u64).max(ROUND_MS_MIN);
    let rounds = length_ms.div_ceil(ROUND_MS);

    let everyone: Vec<_> = (0..devices).collect();
    let mut traffic = Traffic::new(&population, &everyone, &[], size.rate(), rng);
    traffic.short_lived_share = 0.01;
    let mut spared = population.shuffled_members(rng);
    work.device(DESK, "staff", &zones[0]);
    work.phase("connect").online(&[DESK]).online(&population.names(&everyone)).settle(60);
    for number in 1..=rounds {
        let victims =
            if spared.len() > devices * 3 / 4 { spared.split_off(spared.len() - 3) } else { vec![] };
        let length_ms = length_ms / rounds;
        let mut round = Round {
            population: &population,
            zones: &zones,
            length_ms,
            rng,
            files_rng,
            script: Script::default(),
        };
        round.draw_node_faults();
        round.draw_device_faults(&spared);
        round.draw_revocations(victims, &spared);
        round.plan_urgent_orders(&spared);
        round.draw_files(&spared);
        let script = round.script;
        traffic.write_phase(&mut work, &format!("round-{number}"), length_ms, rng.random(), script);
        work.await_repair(300);
    }
    work.finish()
}

impl<'a> Round<'a, '_> {
    /// A stretch of up to `most_ms` within the round.
    fn stretch(&mut self, most_ms: u64) -> Range<u64> {
        let length = self.rng.random_range(100..most_ms.min(self.length_ms / 3));
        let start = self.rng.random_range(0..self.length_ms - length);
        start..start + length
    }

    fn fault(&mut self, t: u64, action: FaultAction, target: &str) {
        let target = target.to_string();
        self.script.at(t, move |work| work.fault(action, &target));
    }

    fn skew(&mut self, target: String) {
        let (stretch, again) = (self.stretch(20_000), target.clone());
        let ms = self.rng.random_range(-86_400_000..86_400_000);
        self.script.at(stretch.start, move |work| work.skew(&target, ms));
        self.script.at(stretch.end, move |work| work.skew(&again, 0));
    }

    fn any_zone(&mut self) -> &'a str {
        &self.zones[self.rng.random_range(0..self.zones.len())]
    }

    fn any_node_of(&mut self, zone: &str) -> String {
        match self.rng.random_range(0..=RELAYS_PER_ZONE) {
            RELAYS_PER_ZONE => format!("authority:{zone}"),
            index => format!("relay:{zone}:{index}"),
        }
    }

    fn draw_node_faults(&mut self) {
        let lossy_zone = self.any_zone();
        let mut leader_hit = false;
        for _ in 0..self.length_ms.div_ceil(30_000) {
            let whole_zone = self.rng.random_bool(0.15);
            let target = if whole_zone { format!("zone:{lossy_zone}") } else { self.any_node_of(lossy_zone) };
            let stretch = self.stretch(8_000);
            let action = *[Wipe, Rollback, Corrupt].choose(self.rng).expect("it is not empty");
            if action == Rollback {
                let earlier = self.rng.random_range(0..=stretch.start);
                self.fault(earlier, Snapshot, &target);
            }
            self.fault(stretch.start, action, &target);
            self.fault(stretch.end, Start, &target);
        }
        for _ in 0..self.length_ms.div_ceil(10_000) {
            let zone = self.any_zone();
            let target = match self.rng.random_range(0..40) {
                0 => "all".to_string(),
                1 => "authority:all".to_string(),
                2..6 => format!("zone:{zone}"),
                // An undo goes to the leader that was hit last, so a second hit would leave the first.
                6..12 if !std::mem::replace(&mut leader_hit, true) => "authority:leader".to_string(),
                _ => self.any_node_of(zone),
            };
            let pairs = [(Kill, Start), (Pause, Resume), (Cut, Heal), (CutAuthority, Heal)];
            let (action, undo) = *pairs.choose(self.rng).expect("it is not empty");
            let stretch = self.stretch(16_000);
            self.fault(stretch.start, action, &target);
            self.fault(stretch.end, undo, &target);
        }
        let zone = self.any_zone();
        let target = self.any_node_of(zone);
        self.skew(target);
    }

    fn draw_device_faults(&mut self, spared: &[usize]) {
        let chosen: Vec<_> = spared.sample(self.rng, spared.len() / 5).copied().collect();
        for device in chosen {
            let name = [self.population.name(device)];
            let target = format!("device:{}", name[0]);
            let stretch = self.stretch(20_000);
            match self.rng.random_range(0..20) {
                0 => self.skew(target),
                1 => {
                    self.script.at(stretch.start, move |work| work.slow_link(&name, 512, 200));
                    self.script.at(stretch.end, move |work| work.fast_link(&name));
                }
                kind => {
                    match kind {
                        2 => {
                            self.fault(stretch.start / 2, Snapshot, &target);
                            self.fault(stretch.start, Rollback, &target);
                            self.fault(stretch.end, Start, &target);
                        }
                        3..6 => {
                            self.fault(stretch.start, Kill, &target);
                            self.fault(stretch.end, Start, &target);
                        }
                        6..12 => self.script.at(stretch.start, move |work| work.offline_abruptly(&name)),
                        _ => self.script.at(stretch.start, move |work| work.offline(&name)),
                    }
                    self.script.at(stretch.end, move |work| work.online(&name));
                }
            }
        }
    }

    fn send_file(&mut self, t: u64, from: usize, to: &[usize], bytes: u32) {
        let (from, to) = (self.population.name(from), self.population.names(to));
        self.script.at(t, move |work| work.send_file(from, &to, bytes));
    }

    fn draw_files(&mut self, spared: &[usize]) {
        for t in (0..self.length_ms).step_by(FILE_INTERVAL_MS as usize) {
            let from = *spared.choose(self.files_rng).expect("most devices are spared");
            let count = self.files_rng.random_range(1..=3);
            let to = Vec::from_iter(self.population.recipients[from].sample(self.files_rng, count).copied());
            let bytes = *FILE_BYTES.choose(self.files_rng).expect("it is not empty");
            self.send_file(t, from, &to, bytes);
        }
    }

    /// So that some are stored, some on their way and some still queued at `revoked_at`.
    fn race_with_files(&mut self, revoked_at: u64, from: usize, to: usize) {
        for lead in RACING_LEADS_MS {
            self.send_file(revoked_at.saturating_sub(lead), from, &[to], RACING_FILE_BYTES);
        }
    }

    /// Four a second, from the leaders in turn.
    fn plan_urgent_orders(&mut self, spared: &[usize]) {
        let (population, times) = (self.population, (0..self.length_ms).step_by(250));
        let orders = population.leaders().into_iter().cycle().zip(URGENT_BYTES.into_iter().cycle());
        for (t, (leader, bytes)) in times.zip(orders) {
            let members = population.recipients[leader].iter().filter(|device| spared.contains(device));
            let to =
                Vec::from_iter(members.take(URGENT_RECIPIENTS_MAX).map(|device| population.name(*device)));
            if !to.is_empty() {
                self.script.at(t, move |work| work.send_urgent(population.name(leader), &to, bytes));
            }
        }
    }

    fn race_revocation(&mut self, revoked_at: u64, from: &'a str, to: &'a str) {
        for (before_ms, bytes) in [0, 3, 10, 30, 300].into_iter().zip(URGENT_BYTES) {
            self.script
                .at(revoked_at.saturating_sub(before_ms), move |work| work.send_urgent(from, &[to], bytes));
        }
    }

    /// The victims are an honest device and one of each hostile kind. An order to the whole fleet races each revocation.
    fn draw_revocations(&mut self, victims: Vec<usize>, spared: &[usize]) {
        let modes = [None, Some(HostileMode::Greedy), Some(HostileMode::Stall)];
        for ((device, mode), (before_ms, bytes)) in victims.into_iter().zip(modes).zip(ALERTS) {
            let name = [self.population.name(device)];
            let stretch = self.stretch(10_000);
            if let Some(mode) = mode {
                self.script.at(stretch.start, move |work| work.hostile(&name, mode));
            }
            let reaches = |leader: &usize| self.population.recipients[*leader].contains(&device);
            if let Some(leader) = self.population.leaders().into_iter().find(reaches) {
                self.race_revocation(stretch.end, self.population.name(leader), name[0]);
            }
            let recipients = &self.population.recipients;
            if let Some(sender) = recipients.iter().position(|it| it.contains(&device)) {
                self.race_with_files(stretch.end, sender, device);
            }
            self.race_with_files(stretch.end, device, recipients[device][0]);
            self.script.at(stretch.end.saturating_sub(before_ms), move |work| work.alert(DESK, "all", bytes));
            self.script.at(stretch.end, move |work| work.revoke_devices(&name));
            self.script.at(self.length_ms, move |work| work.offline(&name));
        }
        // Leaders are never revoked, so this edge can be granted again.
        let from = *spared.choose(self.rng).expect("most devices are spared");
        let edge = [(self.population.name(from), self.population.name(self.population.recipients[from][0]))];
        let stretch = self.stretch(20_000);
        self.race_revocation(stretch.start, edge[0].0, edge[0].1);
        self.race_with_files(stretch.start, from, self.population.recipients[from][0]);
        self.script.at(stretch.start, move |work| work.revoke_edges(&edge));
        self.script.at(stretch.end, move |work| work.grant(&edge, 30 * 86_400));
    }
}
