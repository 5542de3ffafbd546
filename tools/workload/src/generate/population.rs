//! Missions, their devices, and who may send to whom.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::Builder;
use crate::builder::MONTH;

/// The share of devices that are nearest to another zone than their mission's.
const ABROAD_SHARE: f64 = 0.1;
const CROSS_MISSION_SHARE: f64 = 0.05;
const MISSION_SIZE_MAX: usize = 400;

/// Devices are numbers. Each mission is a range of them, led by its first.
pub(super) struct Population {
    names: Vec<String>,
    pub missions: Vec<Range<usize>>,
    /// For each device, those that it may send to.
    pub recipients: Vec<Vec<usize>>,
}

impl Population {
    /// Also writes the roster. A leader and each member may send to each other; other grants are random.
    pub(super) fn enrol(
        work: &mut Builder,
        devices: usize,
        missions: usize,
        grants: usize,
        rng: &mut StdRng,
    ) -> Self {
        let mut population = Self {
            names: (0..devices).map(|device| format!("d{device:05}")).collect(),
            missions: mission_ranges(devices, missions, rng),
            recipients: vec![vec![]; devices],
        };
        population.draw_grants(grants, rng);
        let zones = work.layout().zones.clone();
        for (mission, members) in population.missions.iter().enumerate() {
            for device in members.clone() {
                let zone = mission + if rng.random_bool(ABROAD_SHARE) { rng.random_range(1..3) } else { 0 };
                work.device(population.name(device), &format!("m{mission:04}"), &zones[zone % 3]);
                for to in &population.recipients[device] {
                    work.initial_grant(population.name(device), population.name(*to), MONTH);
                }
            }
        }
        population
    }

    /// Lets each device write to one of the hubs.
    pub(super) fn add_hubs(&mut self, work: &mut Builder, hubs: &[usize]) {
        for (device, hub) in (0..self.len()).zip(hubs.iter().copied().cycle()) {
            if device != hub && !self.recipients[device].contains(&hub) {
                work.initial_grant(self.name(device), self.name(hub), MONTH);
                self.recipients[device].push(hub);
            }
        }
    }

    pub(super) fn len(&self) -> usize {
        self.names.len()
    }

    pub(super) fn name(&self, device: usize) -> &str {
        &self.names[device]
    }

    pub(super) fn names(&self, devices: &[usize]) -> Vec<&str> {
        devices.iter().map(|device| self.name(*device)).collect()
    }

    pub(super) fn leaders(&self) -> Vec<usize> {
        self.missions.iter().map(|members| members.start).collect()
    }

    /// Every device but the leaders, in random order.
    pub(super) fn shuffled_members(&self, rng: &mut StdRng) -> Vec<usize> {
        let mut members: Vec<_> = self.missions.iter().flat_map(|members| members.clone().skip(1)).collect();
        members.shuffle(rng);
        members
    }

    fn draw_grants(&mut self, grants: usize, rng: &mut StdRng) {
        for members in &self.missions {
            for member in members.clone().skip(1) {
                self.recipients[members.start].push(member);
                self.recipients[member].push(members.start);
            }
        }
        let mut count: usize = self.recipients.iter().map(Vec::len).sum();
        while count < grants.min(self.len() * (self.len() - 1) / 2) {
            let from = rng.random_range(0..self.len());
            let mission = &self.missions[self.missions.partition_point(|members| members.end <= from)];
            let among = if rng.random_bool(CROSS_MISSION_SHARE) { 0..self.len() } else { mission.clone() };
            let to = rng.random_range(among);
            if to != from && !self.recipients[from].contains(&to) {
                self.recipients[from].push(to);
                count += 1;
            }
        }
    }
}

/// Each mission has half the mean size at least, and a few are ten times the mean.
fn mission_ranges(devices: usize, missions: usize, rng: &mut StdRng) -> Vec<Range<usize>> {
    let least = devices / missions / 2;
    let mut weights = zipf_weights(missions, 0.5, rng);
    let cap = MISSION_SIZE_MAX as f64 / least as f64 * weights.iter().sum::<f64>() / missions as f64;
    weights.iter_mut().for_each(|weight| *weight = weight.min(cap));
    let mut start = 0;
    let next = |extra: usize| {
        start += least + extra;
        start - least - extra..start
    };
    apportion(devices - least * missions, &weights).into_iter().map(next).collect()
}

/// The weights of Zipf's law, in random order.
pub(super) fn zipf_weights(count: usize, exponent: f64, rng: &mut StdRng) -> Vec<f64> {
    let mut weights: Vec<_> = (1..=count).map(|rank| (rank as f64).powf(-exponent)).collect();
    weights.shuffle(rng);
    weights
}

/// Splits `total` by weight, into parts that add up to it exactly.
pub(super) fn apportion(total: usize, weights: &[f64]) -> Vec<usize> {
    let sum: f64 = weights.iter().sum();
    let (mut weight_so_far, mut given) = (0.0, 0);
    let part = |weight: &f64| {
        weight_so_far += weight;
        let part = (weight_so_far / sum * total as f64).round() as usize - given;
        given += part;
        part
    };
    weights.iter().map(part).collect()
}
