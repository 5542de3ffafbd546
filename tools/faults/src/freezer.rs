//! Freezes a process group by cgroup, as `docker pause` does. It needs root.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cgroup::{self, Hierarchy};

/// A thread that a dead disk holds never freezes.
const FREEZE_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Freezer {
    /// Holds back even SIGKILL.
    CgroupV1,
    CgroupV2,
}

/// Thaws the processes when it is dropped.
pub struct Frozen {
    freezer: Freezer,
    cgroup: PathBuf,
}

impl Freezer {
    /// Whether this host has mounted it.
    pub fn is_mounted(self) -> bool {
        self.hierarchy().mount_point().is_ok()
    }

    /// Returns once no process of the group runs a further instruction.
    pub fn freeze(self, group: u32) -> Result<Frozen> {
        let frozen = Frozen { freezer: self, cgroup: self.hierarchy().make_for(group)? };
        cgroup::adopt(&frozen.cgroup, group)?;
        frozen.set(true)?;
        let deadline = Instant::now() + FREEZE_TIME_MAX;
        while !frozen.has_settled()? && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(frozen)
    }

    fn hierarchy(self) -> Hierarchy {
        match self {
            Self::CgroupV1 => Hierarchy::V1("freezer"),
            Self::CgroupV2 => Hierarchy::V2,
        }
    }
}

impl Frozen {
    fn set(&self, is_frozen: bool) -> std::io::Result<()> {
        let (file, value) = match self.freezer {
            Freezer::CgroupV1 => ("freezer.state", if is_frozen { "FROZEN" } else { "THAWED" }),
            Freezer::CgroupV2 => ("cgroup.freeze", if is_frozen { "1" } else { "0" }),
        };
        fs::write(self.cgroup.join(file), value)
    }

    fn has_settled(&self) -> Result<bool> {
        let (file, sign) = match self.freezer {
            Freezer::CgroupV1 => ("freezer.state", "FROZEN"),
            Freezer::CgroupV2 => ("cgroup.events", "frozen 1"),
        };
        Ok(fs::read_to_string(self.cgroup.join(file))?.contains(sign))
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = self.set(false);
        cgroup::dissolve(&self.cgroup);
    }
}
