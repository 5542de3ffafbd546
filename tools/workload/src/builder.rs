use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;

use crate::{
    Alert, DEVICES_FILE, Device, EVENTS_FILE, Edge, Event, Fault, FaultAction, GRANTS_FILE, Grant,
    HostileMode, LAYOUT_FILE, Lane, Layout, Send, Target, Workload, WorkloadError,
};

pub(crate) const MONTH: Duration = Duration::from_secs(30 * 86_400);

/// Writes a workload's folder. Events go straight to disk, and any error waits for [`Self::finish`].
///
/// ```
/// # use postern_workload::{Builder, FaultAction, Layout};
/// # let dir = tempfile::tempdir().unwrap();
/// let mut work = Builder::create(dir.path(), Layout::new("example", 1, 1)).unwrap();
/// work.mission("ops", &["a", "b"]).phase("main").online(&["a"]).send("a", &["b"], 100, 5);
/// work.at(500).fault(FaultAction::Kill, "relay:north:0").online(&["b"]).settle(30);
/// assert_eq!(work.finish().unwrap().events().unwrap().count(), 6);
/// ```
pub struct Builder {
    dir: PathBuf,
    layout: Layout,
    devices: Vec<Device>,
    grants: Vec<Grant>,
    events: BufWriter<File>,
    t: u64,
    failure: Option<io::Error>,
}

impl Builder {
    pub fn create(dir: &Path, layout: Layout) -> Result<Self, WorkloadError> {
        let file = std::fs::create_dir_all(dir)
            .and_then(|()| File::create(dir.join(EVENTS_FILE)))
            .map_err(|cause| WorkloadError::io(dir, cause))?;
        let events = BufWriter::with_capacity(1 << 20, file);
        Ok(Self { dir: dir.into(), layout, devices: vec![], grants: vec![], events, t: 0, failure: None })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn device(&mut self, name: &str, mission: &str, zone: &str) -> &mut Self {
        self.devices.push(Device { name: name.into(), mission: mission.into(), zone: zone.into() });
        self
    }

    /// A row of `grants.csv`.
    pub fn initial_grant(&mut self, from: &str, to: &str, valid_for: Duration) -> &mut Self {
        self.grants.push(Grant { from: from.into(), to: to.into(), valid_for });
        self
    }

    /// Adds devices that take the zones in turn and may all send to each other for 30 days.
    pub fn mission(&mut self, mission: &str, members: &[&str]) -> &mut Self {
        for (from, zone) in members.iter().zip(self.layout.zones.clone().iter().cycle()) {
            self.device(from, mission, zone);
            for to in members.iter().filter(|to| *to != from) {
                self.initial_grant(from, to, MONTH);
            }
        }
        self
    }

    pub fn event(&mut self, event: &Event) -> &mut Self {
        let written = serde_json::to_writer(&mut self.events, event).map_err(io::Error::from);
        if let Err(error) = written.and_then(|()| self.events.write_all(b"\n")) {
            self.failure.get_or_insert(error);
        }
        self
    }

    pub fn phase(&mut self, name: &str) -> &mut Self {
        self.at(0).event(&Event::Phase { name: name.into(), timed: true })
    }

    pub fn untimed_phase(&mut self, name: &str) -> &mut Self {
        self.at(0).event(&Event::Phase { name: name.into(), timed: false })
    }

    /// Sets `t`, in milliseconds, for the events that follow.
    pub fn at(&mut self, t: u64) -> &mut Self {
        self.t = t;
        self
    }

    pub fn online(&mut self, devices: &[&str]) -> &mut Self {
        self.event(&Event::Online { t: self.t, devices: owned(devices) })
    }

    pub fn offline(&mut self, devices: &[&str]) -> &mut Self {
        self.event(&Event::Offline { t: self.t, devices: owned(devices), abrupt: false })
    }

    pub fn offline_abruptly(&mut self, devices: &[&str]) -> &mut Self {
        self.event(&Event::Offline { t: self.t, devices: owned(devices), abrupt: true })
    }

    /// The bundles are valid for a day.
    pub fn send(&mut self, from: &str, to: &[&str], bytes: u32, count: u32) -> &mut Self {
        self.send_valid_for(from, to, bytes, count, 86_400)
    }

    pub fn send_valid_for(
        &mut self,
        from: &str,
        to: &[&str],
        bytes: u32,
        count: u32,
        valid_s: u64,
    ) -> &mut Self {
        let (t, from, to) = (self.t, from.into(), owned(to));
        self.event(&Event::Send(Send { t, from, to, bytes, valid_s, count, lane: Lane::Normal }))
    }

    pub fn send_urgent(&mut self, from: &str, to: &[&str], bytes: u32) -> &mut Self {
        let (t, from, to) = (self.t, from.into(), owned(to));
        self.event(&Event::Send(Send { t, from, to, bytes, valid_s: 86_400, count: 1, lane: Lane::Urgent }))
    }

    pub fn send_file(&mut self, from: &str, to: &[&str], bytes: u32) -> &mut Self {
        let (t, from, to) = (self.t, from.into(), owned(to));
        self.event(&Event::Send(Send { t, from, to, bytes, valid_s: 86_400, count: 1, lane: Lane::Bulk }))
    }

    /// It is valid for a day.
    pub fn alert(&mut self, from: &str, audience: &str, bytes: u32) -> &mut Self {
        let (t, from, audience) = (self.t, from.into(), audience.into());
        self.event(&Event::Alert(Alert { t, from, audience, bytes, valid_s: 86_400 }))
    }

    pub fn grant(&mut self, edges: &[(&str, &str)], valid_s: u64) -> &mut Self {
        self.event(&Event::Grant { t: self.t, edges: owned_edges(edges), valid_s })
    }

    pub fn revoke_devices(&mut self, devices: &[&str]) -> &mut Self {
        self.event(&Event::Revoke { t: self.t, devices: owned(devices), edges: vec![] })
    }

    pub fn revoke_edges(&mut self, edges: &[(&str, &str)]) -> &mut Self {
        self.event(&Event::Revoke { t: self.t, devices: vec![], edges: owned_edges(edges) })
    }

    pub fn hostile(&mut self, devices: &[&str], mode: HostileMode) -> &mut Self {
        self.event(&Event::Hostile { t: self.t, devices: owned(devices), mode })
    }

    pub fn slow_link(&mut self, devices: &[&str], kbit_s: u64, rtt_ms: u64) -> &mut Self {
        let (kbit_s, rtt_ms) = (Some(kbit_s), Some(rtt_ms));
        self.event(&Event::Link { t: self.t, devices: owned(devices), kbit_s, rtt_ms })
    }

    pub fn fast_link(&mut self, devices: &[&str]) -> &mut Self {
        self.event(&Event::Link { t: self.t, devices: owned(devices), kbit_s: None, rtt_ms: None })
    }

    /// `target` is as in the file, such as `relay:north:0`.
    pub fn fault(&mut self, action: FaultAction, target: &str) -> &mut Self {
        self.any_fault(action, target, |_| {})
    }

    pub fn skew(&mut self, target: &str, ms: i64) -> &mut Self {
        self.any_fault(FaultAction::Skew, target, |fault| fault.ms = Some(ms))
    }

    pub fn throttle(&mut self, target: &str, cpu: f64, thread_cpu: Option<f64>) -> &mut Self {
        self.any_fault(FaultAction::Throttle, target, |it| (it.cpu, it.thread_cpu) = (Some(cpu), thread_cpu))
    }

    pub fn settle(&mut self, timeout_s: u64) -> &mut Self {
        self.event(&Event::Settle { timeout_s })
    }

    pub fn await_repair(&mut self, timeout_s: u64) -> &mut Self {
        self.event(&Event::AwaitRepair { timeout_s })
    }

    pub fn finish(mut self) -> Result<Workload, WorkloadError> {
        self.write_rest().map_err(|cause| WorkloadError::io(&self.dir, cause))?;
        Workload::open(&self.dir)
    }

    fn any_fault(
        &mut self,
        action: FaultAction,
        target: &str,
        fill_in: impl FnOnce(&mut Fault),
    ) -> &mut Self {
        match target.parse::<Target>() {
            Ok(target) => {
                let mut fault = Fault::new(self.t, action, target);
                fill_in(&mut fault);
                self.event(&Event::Fault(fault))
            }
            Err(problem) => {
                self.failure.get_or_insert(io::Error::new(io::ErrorKind::InvalidInput, problem));
                self
            }
        }
    }

    fn write_rest(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.events.flush()?;
        std::fs::write(self.dir.join(LAYOUT_FILE), serde_json::to_string(&self.layout)? + "\n")?;
        write_rows(&self.dir.join(DEVICES_FILE), ["device", "mission", "zone"], &self.devices)?;
        write_rows(&self.dir.join(GRANTS_FILE), ["from", "to", "valid_for"], &self.grants)
    }
}

/// The header is given apart, so that a file with no rows has one too.
fn write_rows(file: &Path, header: [&str; 3], rows: &[impl Serialize]) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(file)?;
    writer.write_record(header)?;
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    writer.flush()
}

fn owned(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| name.to_string()).collect()
}

fn owned_edges(edges: &[(&str, &str)]) -> Vec<Edge> {
    edges.iter().map(|(from, to)| (from.to_string(), to.to_string())).collect()
}
