use std::num::NonZeroU32;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use postern_faults::Freezer;
use postern_workload::{Device, Layout, Workload};

#[derive(Debug, Clone)]
pub struct Options {
    /// Gets `history/`, `report.json` and the cluster's folder.
    pub out: PathBuf,
    /// In place of `history/`.
    pub history: Option<PathBuf>,
    pub stage: Stage,
    /// In its own cluster, from each zone's nodes and phones to the nodes of the next, and from the last to the first.
    pub round_trips: Option<[Duration; 3]>,
    /// Each sender's application restarts after this many bundles.
    pub restart_after: Option<NonZeroU32>,
    /// Gives each device the SQLite store of a real phone, under `devices/`, in place of one in memory.
    pub sqlite: bool,
    /// Ends the run where this phase would start. It then has figures, but no finale and no check.
    pub stop_before: Option<String>,
    /// Phases that each begin only after a line of standard input.
    pub cued: Vec<String>,
    /// What a `pause` of a node uses in place of SIGSTOP.
    pub freezer: Option<Freezer>,
    /// Threads that play devices. By default it follows the machine's cores and the fleet's size.
    pub threads: Option<usize>,
    /// The `postern-fleet` program, to spread those threads over processes. Otherwise they run in this one.
    pub worker_program: Option<PathBuf>,
    /// For the repair, and again for the settling, that end the run.
    pub final_timeout: Duration,
    pub check: postern_history::Options,
    /// Keeps the nodes' data after a run that passed.
    pub keep_data: bool,
    /// Reports progress on stderr.
    pub verbose: bool,
}

/// The cluster that the workload is played on.
#[derive(Debug, Clone)]
pub enum Stage {
    /// A new one, made of this `postern` program's processes.
    Own { program: PathBuf },
    /// One that runs already. Faults that aim at its nodes are skipped.
    Running { admin: PathBuf, share: Share, meet: Option<String> },
}

/// One of several drivers. Share 0 is also the operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

impl Options {
    pub fn new(out: impl Into<PathBuf>, postern_program: impl Into<PathBuf>) -> Self {
        Self::on(out, Stage::Own { program: postern_program.into() })
    }

    pub fn on(out: impl Into<PathBuf>, stage: Stage) -> Self {
        Self {
            out: out.into(),
            history: None,
            stage,
            round_trips: None,
            restart_after: None,
            sqlite: false,
            stop_before: None,
            cued: Vec::new(),
            freezer: None,
            threads: None,
            worker_program: None,
            final_timeout: Duration::from_secs(180),
            check: postern_history::Options::default(),
            keep_data: false,
            verbose: false,
        }
    }

    pub(crate) fn share(&self) -> Share {
        match self.stage {
            Stage::Own { .. } => Share::WHOLE,
            Stage::Running { share, .. } => share,
        }
    }

    /// Each pair of zones once, with the round trip between them.
    pub(crate) fn zones_apart<'l>(
        &self,
        layout: &'l Layout,
    ) -> impl Iterator<Item = ([&'l str; 2], Duration)> {
        let pair = |zone: usize| [zone, (zone + 1) % 3].map(|zone| &layout.zones[zone][..]);
        (0..3).map(pair).zip(self.round_trips.into_iter().flatten())
    }

    pub(crate) fn homes_dir(&self) -> PathBuf {
        self.out.join("devices")
    }

    pub(crate) fn history_dir(&self) -> PathBuf {
        self.history.clone().unwrap_or_else(|| self.out.join("history"))
    }
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn leads(self) -> bool {
        self.index == 0
    }

    /// With as many shares for each zone, they take the zones in turn, so that each can run in its own region.
    pub(crate) fn zone(self, workload: &Workload) -> Option<&str> {
        let zones = &workload.layout.zones;
        self.count.is_multiple_of(zones.len()).then(|| &*zones[self.index % zones.len()])
    }

    /// The devices that it plays, in the workload's order.
    pub(crate) fn devices(self, workload: &Workload) -> impl Iterator<Item = &Device> {
        let zone = self.zone(workload);
        let groups = if zone.is_some() { workload.layout.zones.len() } else { 1 };
        let dealt = workload.devices.iter().filter(move |device| zone.is_none_or(|zone| device.zone == zone));
        dealt.skip(self.index / groups).step_by(self.count / groups)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = text.split_once('/').and_then(parse).filter(|share| share.index < share.count);
        share.ok_or("a share is I/N, with I from 0 to N-1")
    }
}
