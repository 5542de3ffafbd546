//! Finds a process's cgroup, beneath which a fault makes one of its own, and clears that away again.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::threads;

/// A thread that a dead disk holds cannot leave.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Hierarchy {
    /// That of this controller.
    V1(&'static str),
    V2,
}

impl Hierarchy {
    pub(crate) fn mount_point(self) -> Result<PathBuf> {
        let point = |line: &str| match (self, &line.split(' ').collect::<Vec<_>>()[..]) {
            (Self::V1(name), [_, point, "cgroup", options, ..]) if lists(options, name) => Some(point.into()),
            (Self::V2, [_, point, "cgroup2", ..]) => Some(point.into()),
            _ => None,
        };
        let mounts = fs::read_to_string("/proc/self/mounts")?;
        mounts.lines().find_map(point).with_context(|| match self {
            Self::V1(name) => format!("this host has not mounted the {name} controller of cgroup v1"),
            Self::V2 => "this host has not mounted cgroup v2".into(),
        })
    }

    /// Makes a cgroup beneath that of the process group's leader.
    pub(crate) fn make_for(self, group: u32) -> Result<PathBuf> {
        let path = |line: &str| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            let is_mine = match self {
                Self::V1(name) => lists(controllers, name),
                Self::V2 => controllers.is_empty(),
            };
            is_mine.then(|| PathBuf::from(path))
        };
        let mount_point = self.mount_point()?;
        let home = fs::read_to_string(format!("/proc/{group}/cgroup"))?.lines().find_map(path);
        let cgroup = mount_point.join(home.context("no cgroup")?).join(format!("postern-{group}"));
        fs::create_dir_all(&cgroup).with_context(|| format!("making {}", cgroup.display()))?;
        Ok(cgroup)
    }
}

/// Moves every process of the group in.
pub(crate) fn adopt(cgroup: &Path, group: u32) -> Result<()> {
    for member in threads::members(group) {
        let pid = member.file_name().context("a process has a number")?;
        match fs::write(cgroup.join("cgroup.procs"), pid.as_encoded_bytes()) {
            Err(error) if member.exists() => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}

/// Moves the processes of the cgroup, and of those beneath it, back to its parent, and removes them all.
pub(crate) fn dissolve(cgroup: &Path) {
    children(cgroup).iter().for_each(|child| dissolve(child));
    // Processes that are exiting cannot be moved, and a supervisor may start another meanwhile.
    let deadline = Instant::now() + LEAVING_TIME_MAX;
    while fs::remove_dir(cgroup).is_err() && Instant::now() < deadline {
        for pid in fs::read_to_string(cgroup.join("cgroup.procs")).unwrap_or_default().lines() {
            let _ = fs::write(cgroup.with_file_name("cgroup.procs"), pid);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub(crate) fn children(cgroup: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(cgroup).into_iter().flatten().flatten();
    entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.path()).collect()
}

fn lists(list: &str, name: &str) -> bool {
    list.split(',').any(|item| item == name)
}
