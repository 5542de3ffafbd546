//! A broker's three nodes, seen from outside: each is some process groups on two cores.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process_group};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub(crate) const NODES: usize = 3;
const CORES_PER_NODE: usize = 2;

#[derive(Clone, Default)]
pub(crate) struct Nodes(pub(crate) [Vec<u32>; NODES]);

#[derive(Default)]
pub(crate) struct Usage {
    pub(crate) cpu: Duration,
    pub(crate) bytes_written: u64,
}

/// Counted among those that the process was started with.
fn cores(range: std::ops::Range<usize>) -> CpuSet {
    static ALLOWED: LazyLock<CpuSet> =
        LazyLock::new(|| sched_getaffinity(None).expect("a thread can ask for its own cores"));
    let (mut set, allowed) = (CpuSet::new(), (0..CpuSet::MAX_CPU).filter(|core| ALLOWED.is_set(*core)));
    allowed.skip(range.start).take(range.len()).for_each(|core| set.set(core));
    set
}

/// Keeps this thread, and those that it starts, off the nodes' cores.
pub(crate) fn pin_driver() -> Result<()> {
    let all = std::thread::available_parallelism()?.get();
    anyhow::ensure!(all >= 2 * NODES * CORES_PER_NODE, "this benchmark needs 12 cores or more");
    Ok(sched_setaffinity(None, &cores(NODES * CORES_PER_NODE..all))?)
}

fn numbered_entries(dir: &str) -> impl Iterator<Item = i32> + use<> {
    fs::read_dir(dir).into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

/// The numeric fields of `/proc/PID/stat`, numbered as in proc(5).
fn stat(pid: i32) -> Option<Vec<u64>> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = text.rsplit_once(") ")?.1.split(' ').map(|field| field.parse().unwrap_or(0));
    Some([0; 3].into_iter().chain(fields).collect())
}

impl Nodes {
    fn processes(&self, node: usize) -> impl Iterator<Item = (i32, Vec<u64>)> {
        let all = numbered_entries("/proc").filter_map(|pid| Some((pid, stat(pid)?)));
        all.filter(move |(_, stat)| self.0[node].contains(&(stat[5] as u32)))
    }

    pub(crate) fn pin(&self) -> Result<()> {
        for node in 0..NODES {
            let own = cores(node * CORES_PER_NODE..(node + 1) * CORES_PER_NODE);
            for thread in
                self.processes(node).flat_map(|(pid, _)| numbered_entries(&format!("/proc/{pid}/task")))
            {
                match sched_setaffinity(Pid::from_raw(thread), &own) {
                    Err(rustix::io::Errno::SRCH) | Ok(()) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(())
    }

    /// Includes children that have ended, such as Valkey's rewrites.
    pub(crate) fn usage(&self) -> Usage {
        let mut usage = Usage::default();
        for (pid, stat) in (0..NODES).flat_map(|node| self.processes(node)) {
            usage.cpu += Duration::from_secs_f64(
                stat[14..=17].iter().sum::<u64>() as f64 / rustix::param::clock_ticks_per_second() as f64,
            );
            let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
            usage.bytes_written +=
                io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or(0);
        }
        usage
    }

    pub(crate) fn signal(&self, node: usize, signal: Signal) {
        for group in self.0[node].iter().filter_map(|group| Pid::from_raw(*group as i32)) {
            // A group that is gone needs no signal.
            let _ = kill_process_group(group, signal);
        }
    }
}
