//! Holds a process group to a share of the cores, as a slow or crowded machine would.
//! It needs root, and the `cpu` controller of cgroup v1.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};

use crate::cgroup::{self, Hierarchy};

const CPU: Hierarchy = Hierarchy::V1("cpu");
/// Short, so that a throttled process is slow all the time, and not stopped now and then.
const PERIOD_US: f64 = 20_000.0;
/// The kernel takes no smaller quota.
const QUOTA_US_MIN: f64 = 1_000.0;
/// A new thread shares the quota of the one that started it for so long at most.
const SORTING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Throttle {
    /// For all threads together.
    pub cores: f64,
    pub cores_a_thread: Option<f64>,
}

/// Lets the processes go when it is dropped.
pub struct Throttled {
    cgroup: PathBuf,
    sorter: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Throttle {
    /// Says why this host cannot throttle, if so.
    pub fn check_host() -> Result<()> {
        Ok(fs::remove_dir(CPU.make_for(std::process::id())?)?)
    }

    /// Also holds the processes and threads that the group starts later.
    pub fn hold(self, group: u32) -> Result<Throttled> {
        let mut held = Throttled { cgroup: CPU.make_for(group)?, sorter: None };
        limit(&held.cgroup, self.cores).with_context(|| format!("limiting {}", held.cgroup.display()))?;
        cgroup::adopt(&held.cgroup, group)?;
        if let Some(cores) = self.cores_a_thread.filter(|cores| *cores < self.cores) {
            sort_threads(&held.cgroup, cores).context("limiting each thread")?;
            let (cgroup, (stop, stopped)) = (held.cgroup.clone(), mpsc::channel());
            let thread = std::thread::spawn(move || {
                while stopped.recv_timeout(SORTING_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    // The same steps have worked once, and the next round tries again.
                    let _ = sort_threads(&cgroup, cores);
                }
            });
            held.sorter = Some((stop, thread));
        }
        Ok(held)
    }
}

impl Drop for Throttled {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.sorter.take() {
            drop(stop);
            let _ = thread.join();
        }
        cgroup::dissolve(&self.cgroup);
    }
}

fn limit(cgroup: &Path, cores: f64) -> io::Result<()> {
    let period_us = PERIOD_US.max(QUOTA_US_MIN / cores).ceil();
    fs::write(cgroup.join("cpu.cfs_period_us"), period_us.to_string())?;
    fs::write(cgroup.join("cpu.cfs_quota_us"), (cores * period_us).round().to_string())
}

/// Gives each thread a cgroup that is named after it, and removes those of threads that have ended.
fn sort_threads(whole: &Path, cores: f64) -> io::Result<()> {
    for cgroup in cgroup::children(whole).into_iter().chain([whole.into()]) {
        let threads = fs::read_to_string(cgroup.join("tasks"))?;
        for thread in threads.lines().filter(|thread| !cgroup.ends_with(thread)) {
            let own = whole.join(thread);
            fs::create_dir_all(&own)?;
            limit(&own, cores)?;
            // The thread may have ended.
            let _ = fs::write(own.join("tasks"), thread);
        }
        if threads.is_empty() && cgroup != whole {
            let _ = fs::remove_dir(cgroup);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};
    use std::time::Instant;

    use super::*;
    use crate::threads;

    /// The cores that each busy process gets, of three that start after the throttle.
    fn shares(throttle: Throttle) -> Vec<f64> {
        let mut shell = Command::new("sh");
        shell.args(["-c", "read cue; for n in 1 2 3; do while :; do :; done & done; wait"]);
        let mut shell = shell.stdin(Stdio::piped()).process_group(0).spawn().unwrap();
        let (held, began) = (throttle.hold(shell.id()).unwrap(), Instant::now());
        writeln!(shell.stdin.take().unwrap()).unwrap();
        std::thread::sleep(Duration::from_secs(3));
        let share = |process: PathBuf| {
            let times = fs::read_to_string(process.join("schedstat")).unwrap();
            times.split(' ').next().unwrap().parse::<f64>().unwrap() / began.elapsed().as_nanos() as f64
        };
        let children =
            threads::members(shell.id()).into_iter().filter(|it| !it.ends_with(shell.id().to_string()));
        let shares = children.map(share).collect();
        let cgroup = held.cgroup.clone();
        drop(held);
        let home = fs::read_to_string(format!("/proc/{}/cgroup", shell.id())).unwrap();
        let group = rustix::process::Pid::from_child(&shell);
        rustix::process::kill_process_group(group, rustix::process::Signal::KILL).unwrap();
        shell.wait().unwrap();
        assert!(!cgroup.exists());
        assert_eq!(home, fs::read_to_string("/proc/self/cgroup").unwrap());
        shares
    }

    #[test]
    #[ignore = "needs root, and the cpu controller of cgroup v1"]
    fn later_threads_are_held_together_and_each_alone_and_are_let_go() {
        let together = shares(Throttle { cores: 0.1, cores_a_thread: None });
        assert!(together.len() == 3 && together.iter().sum::<f64>() < 0.12, "{together:?}");
        let alone = shares(Throttle { cores: 2.0, cores_a_thread: Some(0.04) });
        assert!(alone.iter().all(|share| *share < 0.06) && alone.iter().sum::<f64>() > 0.06, "{alone:?}");
    }
}
