//! A fleet under steady load, shared with the transfer benchmark.
//!
//! In each mission `a` and `b` are online and talk, and `a` also writes to `c`, who is offline until
//! the run ends. So every mission has a queue in which a lost bundle would show.

use std::thread;

use postern_admin::Status;
use postern_cluster::Cluster;
use postern_fleet::{Options, Run};
use postern_workload::{Builder, Event, Layout, Send, Workload};
use tempfile::TempDir;

use crate::PATIENCE;

pub(crate) const POSTERN: &str = env!("CARGO_BIN_EXE_postern");

pub(crate) struct Scene {
    dir: TempDir,
    workload: Workload,
    missions: u64,
}

pub(crate) fn device(mission: u64, member: char) -> String {
    format!("m{mission}{member}")
}

pub(crate) fn send(t: u64, mission: u64, from: char, to: &str, count: u32) -> Event {
    let (from, to) = (device(mission, from), to.chars().map(|member| device(mission, member)).collect());
    Event::Send(Send { t, from, to, bytes: 1_024, valid_s: 86_400, count, lane: Default::default() })
}

pub(crate) fn phase(name: &str) -> Event {
    Event::Phase { name: name.into(), timed: true }
}

impl Scene {
    pub(crate) fn new(relays_per_zone: usize, missions: u64) -> Self {
        let dir = TempDir::new().unwrap();
        let mut work =
            Builder::create(&dir.path().join("work"), Layout::new("changes", 1, relays_per_zone)).unwrap();
        for mission in 0..missions {
            let members = ['a', 'b', 'c'].map(|member| device(mission, member));
            work.mission(&format!("m{mission}"), &members.each_ref().map(String::as_str));
        }
        Self { workload: work.finish().unwrap(), dir, missions }
    }

    pub(crate) fn start(&self) -> Run<'_> {
        let mut run = Run::start(&self.workload, Options::new(self.dir.path().join("out"), POSTERN)).unwrap();
        let devices =
            (0..self.missions).flat_map(|mission| ['a', 'b'].map(|member| device(mission, member))).collect();
        let queues = (0..self.missions).map(|mission| send(0, mission, 'a', "c", 20));
        let start = [phase("start"), Event::Online { t: 0, devices }].into_iter().chain(queues);
        run.play_events(start.chain([Event::Settle { timeout_s: PATIENCE.as_secs() }])).unwrap();
        run
    }

    /// Plays `rate` bundles a second, as a phase of that name, for as long as `work` takes.
    pub(crate) fn under_load<T: std::marker::Send>(
        &self,
        run: &mut Run,
        name: &str,
        rate: u64,
        work: impl FnOnce(&Cluster) -> T + std::marker::Send,
    ) -> T {
        let cluster = run.cluster();
        thread::scope(|scope| {
            let worker = scope.spawn(|| work(&cluster));
            let load = (0..).map(|n: u64| {
                let (from, to) = if (n / self.missions).is_multiple_of(2) { ('a', "bc") } else { ('b', "a") };
                send(n * 1_000 / rate, n % self.missions, from, to, 1)
            });
            run.play_events([phase(name)].into_iter().chain(load.take_while(|_| !worker.is_finished())))
                .unwrap();
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

#[track_caller]
pub(crate) fn await_status(cluster: &Cluster, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
    let mut admin = cluster.admin();
    admin.set_timeout(PATIENCE);
    let status = admin.await_status(PATIENCE, &wanted).unwrap();
    assert!(wanted(&status), "{what} never happened: {status:#?}");
    status
}

/// Every partition has three whole copies, and none is on its way anywhere.
pub(crate) fn is_at_rest(status: &Status) -> bool {
    status.ready && status.copies.moving == 0
}
