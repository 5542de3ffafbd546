//! The workloads that come with Postern. The same recipe, size and seed give the same files.

mod backlog;
mod chaos;
mod cold;
mod harrowgate;
mod national;
mod population;
mod smoke;
mod steady;
mod traffic;

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use crate::{Workload, WorkloadError};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recipe {
    /// The full incident: a mass revocation, a reconnect storm and relay failures at once.
    Harrowgate,
    /// The incident at ten times the fleet, with hubs. Then a zone fails, and every phone redials.
    National,
    /// A backlog that arrived a bundle at a time is collected beside live traffic.
    Cold,
    /// Live traffic alone, with a small revocation now and then.
    Steady,
    /// Every operation, and every fault that needs no root, on a handful of devices. It has one size.
    Smoke,
    /// Random faults under load, within the fault model.
    Chaos,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Size {
    /// Multiplies the fleet and its traffic, and the length of `chaos`.
    pub scale: f64,
    /// Bundles a second, in place of the scaled rate.
    pub rate: Option<f64>,
    /// The length of `chaos`, `steady` or the reconnects of `cold`, in place of their own.
    pub length: Option<Duration>,
    /// For all but `smoke` and `chaos`, in place of the scaled number.
    pub relays_per_zone: Option<usize>,
    /// The bundles that wait in `harrowgate` and `national`, in place of the scaled number.
    pub backlog: Option<usize>,
}

/// Bundles a second at scale 1.
const PEAK_RATE: f64 = 5_000.0;

pub fn generate(recipe: Recipe, dir: &Path, size: Size, seed: u64) -> Result<Workload, WorkloadError> {
    if !(0.001..=100.0).contains(&size.scale) {
        return Err(WorkloadError::Size("the scale must be between 0.001 and 100"));
    }
    if !(0.0..=1e7).contains(&size.rate()) {
        return Err(WorkloadError::Size("the rate must be between 0 and 10,000,000 bundles a second"));
    }
    match (recipe, size.relays_per_zone) {
        (Recipe::Smoke | Recipe::Chaos, Some(_)) => {
            return Err(WorkloadError::Size("smoke and chaos have a fixed number of relays"));
        }
        (Recipe::Harrowgate | Recipe::National, Some(..2)) => {
            return Err(WorkloadError::Size("the faults of the incident need at least 2 relays a zone"));
        }
        (_, Some(0 | 1_001..)) => return Err(WorkloadError::Size("a zone must have 1 to 1,000 relays")),
        _ => {}
    }
    match recipe {
        Recipe::Harrowgate => harrowgate::write(dir, size, seed),
        Recipe::National => national::write(dir, size, seed),
        Recipe::Cold => cold::write(dir, size, seed),
        Recipe::Steady => steady::write(dir, size, seed),
        Recipe::Smoke => smoke::write(dir, seed),
        Recipe::Chaos => chaos::write(dir, size, seed),
    }
}

impl Size {
    pub fn scaled(scale: f64) -> Self {
        Self { scale, rate: None, length: None, relays_per_zone: None, backlog: None }
    }

    fn of(&self, count: usize) -> usize {
        (count as f64 * self.scale).round().max(1.0) as usize
    }

    fn rate(&self) -> f64 {
        self.rate.unwrap_or(PEAK_RATE * self.scale)
    }
}

impl FromStr for Recipe {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "harrowgate" => Ok(Self::Harrowgate),
            "national" => Ok(Self::National),
            "cold" => Ok(Self::Cold),
            "steady" => Ok(Self::Steady),
            "smoke" => Ok(Self::Smoke),
            "chaos" => Ok(Self::Chaos),
            _ => Err("the workloads are harrowgate, national, cold, steady, smoke and chaos"),
        }
    }
}
