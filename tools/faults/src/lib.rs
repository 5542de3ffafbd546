//! What can befall a node, done from outside it.

mod cgroup;
mod freezer;
mod threads;
mod throttle;
mod tree;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use postern_cluster::{Cluster, Node, files_under};
use postern_wire::Entropy;
use rustix::process::Signal;

pub use crate::freezer::{Freezer, Frozen};
use crate::threads::{AWAKE, AWAKE_OR_WRITING, STOPPED};
pub use crate::throttle::{Throttle, Throttled};
use crate::tree::{copy, remove};

const FLIPPED_BITS: usize = 4;
const PAGE: u64 = 4096;

/// Where an older copy of the node's data is kept.
pub fn snapshot_dir(node: &Node) -> PathBuf {
    node.data.with_extension("snapshot")
}

pub trait Faults {
    /// SIGSTOP. Returns once the node runs no further instruction of its own.
    fn pause(&self, name: &str) -> Result<()>;

    /// SIGCONT.
    fn resume(&self, name: &str) -> Result<()>;

    /// Kills the node and deletes its data. Its key and configuration stay.
    fn wipe(&self, name: &str) -> Result<()>;

    /// Copies the data aside as a crash would leave it. The node stands still meanwhile.
    fn snapshot(&self, name: &str) -> Result<()>;

    /// Kills the node and puts its latest snapshot back.
    fn rollback(&self, name: &str) -> Result<()>;

    /// Kills the node and flips a few bits in its data. Returns each file and offset that it hit.
    fn corrupt(&self, name: &str, seed: u64) -> Result<Vec<(PathBuf, u64)>>;
}

impl Faults for Cluster {
    fn pause(&self, name: &str) -> Result<()> {
        if self.signal(name, Signal::STOP)? {
            threads::await_none(self.node(name)?.pid, AWAKE);
        }
        Ok(())
    }

    fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::CONT).map(drop)
    }

    fn wipe(&self, name: &str) -> Result<()> {
        self.kill(name)?;
        Ok(remove(&self.node(name)?.data)?)
    }

    fn snapshot(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        remove(&snapshot_dir(&node))?;
        let was_paused = threads::any(node.pid, STOPPED);
        if self.signal(name, Signal::STOP)? {
            threads::await_none(node.pid, AWAKE_OR_WRITING);
        }
        let copied = copy(&node.data, &snapshot_dir(&node));
        if !was_paused {
            self.resume(name)?;
        }
        Ok(copied?)
    }

    fn rollback(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        ensure!(snapshot_dir(&node).exists(), "{name} has no snapshot");
        self.wipe(name)?;
        Ok(copy(&snapshot_dir(&node), &node.data)?)
    }

    fn corrupt(&self, name: &str, seed: u64) -> Result<Vec<(PathBuf, u64)>> {
        self.kill(name)?;
        let mut written = Vec::new();
        for path in files_under(&self.node(name)?.data)? {
            let length = written_length(&File::open(&path)?)?;
            written.extend((length > 0).then_some((path, length)));
        }
        let (mut entropy, mut hits) = (Entropy::from_seed(seed), Vec::new());
        for _ in 0..FLIPPED_BITS {
            let Some((path, length)) = written.get(entropy.below(written.len() as u64) as usize) else {
                break;
            };
            let file = File::options().read(true).write(true).open(path)?;
            let (offset, mut byte) = (entropy.below(*length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << entropy.below(8))], offset)?;
            hits.push((path.clone(), offset));
        }
        Ok(hits)
    }
}

/// Leaves out the zeros at the end of a file that was laid out ahead, where a flip would test nothing.
fn written_length(file: &File) -> io::Result<u64> {
    let (mut end, mut page) = (file.metadata()?.len(), [0; PAGE as usize]);
    while end > 0 {
        let start = end.saturating_sub(PAGE);
        let page = &mut page[..(end - start) as usize];
        file.read_exact_at(page, start)?;
        if let Some(last) = page.iter().rposition(|byte| *byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
