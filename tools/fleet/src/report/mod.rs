//! What a run found: `report.json`. This crate's README explains each figure.

mod delays;
mod figures;
mod nodes;
mod phases;
mod served;
mod summary;
mod tail;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use postern_history::Event;
use serde::{Deserialize, Serialize};

pub(crate) use self::delays::Delay;
pub(crate) use self::figures::{Figures, PhaseFigures, Reconnect, SECOND, Waits};
pub(crate) use self::nodes::Outage;
pub use self::nodes::{NodeUse, Sample};
pub(crate) use self::phases::{Phase, phase_reports};
pub use self::served::Served;
pub use self::tail::{Step, Tail};
use crate::clock::Micros;

pub struct Outcome {
    pub report: Report,
    pub(crate) history: PathBuf,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub workload: String,
    pub seed: u64,
    pub devices: usize,
    pub grants: usize,
    /// With several shares, only that the run settled: the histories have yet to be checked together.
    pub passed: bool,
    pub setup: Setup,
    pub phases: Vec<PhaseReport>,
    pub revocations: Vec<RevocationTime>,
    pub fault_lag_ms_max: f64,
    pub warnings: Vec<String>,
    pub check: Option<postern_history::Report>,
    pub check_s: f64,
    pub nodes: BTreeMap<String, NodeUse>,
    pub usage: Vec<Sample>,
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Setup {
    pub cluster_s: f64,
    pub import_devices_s: f64,
    pub join_s: f64,
    pub import_grants_s: f64,
    pub learn_grants_s: f64,
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub timed: bool,
    pub started_at: Micros,
    pub seconds: f64,
    pub sent: u64,
    pub accepted: u64,
    pub restarts: u64,
    pub handshakes: u64,
    pub refused: BTreeMap<String, u64>,
    /// What relays said that made the library try again, by kind.
    pub setbacks: BTreeMap<String, u64>,
    pub unanswered: u64,
    pub delivered: u64,
    pub accept: Latency,
    /// Sends that took over a second, by the second of the phase in which they were due.
    pub slow_accepts: BTreeMap<u64, u64>,
    pub slow_accepts_by_sender: BTreeMap<String, u64>,
    /// By the relay that the sender had in the end.
    pub slow_accepts_by_relay: BTreeMap<String, u64>,
    pub accept_by_zone: BTreeMap<String, Latency>,
    pub live_delivery: Latency,
    /// Unfinished ones count with the time that they had waited.
    pub reconnect: Latency,
    pub reconnects_unfinished: usize,
    pub reconnect_with_two_custodians_out: Latency,
    pub reconnect_otherwise: Latency,
    /// The slowest 1%, and at least ten.
    pub slowest_reconnects: Vec<SlowReconnect>,
    pub tail: Tail,
    /// From when a phone was told so, or came online in vain, until it was caught up or left.
    pub delayed: Latency,
    pub delayed_with_two_custodians_up: Latency,
    pub driver_lag: Latency,
    pub by_relay: BTreeMap<String, Served>,
    /// When its last event was due. An untimed phase has no such time.
    pub scheduled_s: f64,
    pub waits: Vec<Wait>,
    pub relay_rss_bytes_max: u64,
    pub relay_disk_bytes_at_end: u64,
    pub relay_cpu: f64,
    pub driver_cpu: f64,
}

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Latency {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct SlowReconnect {
    pub device: String,
    pub shard: String,
    pub due_ms: u64,
    pub took_ms: f64,
    pub bundles: u64,
    pub custodians: Vec<String>,
    pub steps: Vec<Step>,
}

/// A `settle` or an `await_repair`.
#[derive(Debug, Clone, Serialize)]
pub struct Wait {
    pub op: &'static str,
    pub seconds: f64,
    pub timed_out: bool,
}

#[derive(Debug, Clone, Serialize)]
pub struct RevocationTime {
    pub phase: String,
    pub number: u64,
    pub devices: usize,
    pub edges: usize,
    /// From when it was due.
    pub commit_ms: f64,
}

impl Outcome {
    /// For tests: every promise held, and nothing timed out or died on the way.
    #[track_caller]
    pub fn assert_passed(&self) {
        assert!(self.report.passed && self.report.warnings.is_empty(), "{}", self.report);
    }

    /// In order of time. For small runs.
    pub fn history(&self) -> Result<Vec<Event>> {
        read_history(&self.history)
    }
}

impl Report {
    pub fn phase(&self, name: &str) -> Option<&PhaseReport> {
        self.phases.iter().find(|phase| phase.name == name)
    }
}

pub(crate) fn read_history(dir: &Path) -> Result<Vec<Event>> {
    #[derive(Deserialize)]
    struct Dated {
        at: Micros,
    }
    let mut events = Vec::new();
    for file in postern_cluster::files_under(dir)? {
        // A shard may be in the middle of a line.
        for line in std::fs::read_to_string(file)?.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            events.push((serde_json::from_str::<Dated>(line)?.at, serde_json::from_str(line)?));
        }
    }
    events.sort_by_key(|(at, _)| *at);
    Ok(events.into_iter().map(|(_, event)| event).collect())
}
