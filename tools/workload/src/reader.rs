use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use foldhash::HashMap;

use crate::roster::read_rows;
use crate::{
    DEVICES_FILE, Device, EVENTS_FILE, Edge, Event, Fault, FaultAction, GRANTS_FILE, Grant, LAYOUT_FILE,
    Layout, Target, WorkloadError,
};

/// What a throttle may leave a node. The kernel can hold it to no less.
const CORES: RangeInclusive<f64> = 0.001..=1_000.0;

/// A workload's folder, with everything but its events in memory.
pub struct Workload {
    pub layout: Layout,
    pub devices: Vec<Device>,
    pub grants: Vec<Grant>,
    dir: PathBuf,
    indexes: HashMap<String, u32>,
}

/// Streams `events.jsonl`. Each event that it yields names only devices and nodes that exist.
pub struct Events<'w> {
    workload: &'w Workload,
    file: PathBuf,
    reader: BufReader<File>,
    text: Vec<u8>,
    line: u64,
    /// The latest `t` of the phase, if it is a timed one.
    clock: Option<u64>,
}

impl Workload {
    pub fn open(dir: &Path) -> Result<Self, WorkloadError> {
        let layout = Layout::read(&dir.join(LAYOUT_FILE))?;
        let mut workload =
            Self { layout, devices: vec![], grants: vec![], dir: dir.into(), indexes: HashMap::default() };
        workload.devices = read_rows(&dir.join(DEVICES_FILE), |device: &Device| {
            workload.check_zone(&device.zone)?;
            match workload.indexes.insert(device.name.clone(), workload.indexes.len() as u32) {
                Some(_) => Err(format!("device {:?} is listed twice", device.name)),
                None => Ok(()),
            }
        })?;
        workload.grants = read_rows(&dir.join(GRANTS_FILE), |grant: &Grant| {
            workload.check_names([&grant.from, &grant.to])
        })?;
        Ok(workload)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A device's place in `devices`.
    pub fn index_of(&self, name: &str) -> Option<u32> {
        self.indexes.get(name).copied()
    }

    pub fn events(&self) -> Result<Events<'_>, WorkloadError> {
        let file = self.dir.join(EVENTS_FILE);
        let opened = File::open(&file).map_err(|cause| WorkloadError::io(&file, cause))?;
        let reader = BufReader::with_capacity(1 << 20, opened);
        Ok(Events { workload: self, file, reader, text: vec![], line: 0, clock: Some(0) })
    }

    fn check(&self, event: &Event) -> Result<(), String> {
        match event {
            Event::Phase { .. } | Event::Settle { .. } | Event::AwaitRepair { .. } => Ok(()),
            Event::Link { kbit_s: Some(0), .. } => Err("kbit_s must be above 0".into()),
            Event::Online { devices, .. }
            | Event::Offline { devices, .. }
            | Event::Hostile { devices, .. }
            | Event::Link { devices, .. } => self.check_names(devices),
            Event::Send(send) if send.to.is_empty() => Err("a send needs a recipient".into()),
            Event::Send(send) => self.check_names(send.to.iter().chain([&send.from])),
            Event::Alert(alert) => {
                self.check_names([&alert.from]).and(match alert.audience.strip_prefix("zone:") {
                    Some(zone) => self.check_zone(&zone.into()),
                    None if alert.audience == "all" => Ok(()),
                    None => Err("an alert's audience is all or zone:NAME".into()),
                })
            }
            Event::Grant { edges, .. } => self.check_edges(edges),
            Event::Revoke { devices, edges, .. } if devices.is_empty() && edges.is_empty() => {
                Err("a revocation needs devices or edges".into())
            }
            Event::Revoke { devices, edges, .. } => self.check_names(devices).and(self.check_edges(edges)),
            Event::Fault(fault) => self.check_fault(fault),
        }
    }

    fn check_fault(&self, fault: &Fault) -> Result<(), String> {
        if fault.action == FaultAction::Skew && fault.ms.is_none() {
            return Err("skew needs ms".into());
        }
        if fault.action == FaultAction::Throttle && fault.cpu.is_none() {
            return Err("throttle needs cpu".into());
        }
        if [fault.cpu, fault.thread_cpu].iter().flatten().any(|cores| !CORES.contains(cores)) {
            return Err(format!("cpu and thread_cpu must be between {} and {}", CORES.start(), CORES.end()));
        }
        match &fault.target {
            Target::Authority(_) | Target::AuthorityLeader | Target::AuthorityAll
                if fault.action == FaultAction::CutDirect =>
            {
                Err("cut_direct applies only to relays".into())
            }
            Target::Relay { index, .. } if *index >= self.layout.relays_per_zone => Err(format!(
                "there is no {}: each zone has relays 0 to {}",
                fault.target,
                self.layout.relays_per_zone - 1
            )),
            Target::Relay { zone, .. } | Target::Zone(zone) | Target::Authority(zone) => {
                self.check_zone(zone)
            }
            Target::Device(name) if fault.action.applies_to_devices() => self.check_names([name]),
            Target::Device(_) => Err(format!("{} does not apply to a device", fault.action)),
            Target::AuthorityLeader | Target::AuthorityAll | Target::All => Ok(()),
        }
    }

    fn check_edges(&self, edges: &[Edge]) -> Result<(), String> {
        self.check_names(edges.iter().flat_map(|(from, to)| [from, to]))
    }

    fn check_names<'n>(&self, names: impl IntoIterator<Item = &'n String>) -> Result<(), String> {
        match names.into_iter().find(|name| !self.indexes.contains_key(*name)) {
            Some(name) => Err(format!("device {name:?} is not in {DEVICES_FILE}")),
            None => Ok(()),
        }
    }

    fn check_zone(&self, zone: &String) -> Result<(), String> {
        let known = self.layout.zones.contains(zone);
        if known { Ok(()) } else { Err(format!("zone {zone:?} is not in {LAYOUT_FILE}")) }
    }
}

impl Events<'_> {
    fn parse(&mut self) -> Result<Event, String> {
        let event: Event = serde_json::from_slice(&self.text).map_err(|error| {
            // The parser sees one line at a time, so its own line number would mislead.
            let text = error.to_string();
            text.rsplit_once(" at line ").map_or(&text[..], |(problem, _)| problem).to_string()
        })?;
        self.workload.check(&event)?;
        match (&event, event.t(), self.clock) {
            (Event::Phase { timed, .. }, ..) => self.clock = timed.then_some(0),
            (_, Some(t), Some(latest)) if t < latest => {
                return Err(format!("t goes back from {latest} to {t} within a phase"));
            }
            (_, Some(t), Some(_)) => self.clock = Some(t),
            _ => {}
        }
        Ok(event)
    }
}

impl Iterator for Events<'_> {
    type Item = Result<Event, WorkloadError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            self.text.clear();
            self.line += 1;
            return match self.reader.read_until(b'\n', &mut self.text) {
                Ok(0) => None,
                Ok(_) if self.text.trim_ascii().is_empty() => continue,
                Ok(_) => Some(
                    self.parse().map_err(|problem| WorkloadError::invalid(&self.file, self.line, problem)),
                ),
                Err(cause) => Some(Err(WorkloadError::io(&self.file, cause))),
            };
        }
    }
}
