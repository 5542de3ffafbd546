//! A full disk must not stop the authority, or nobody gets any mail. So the log holds blocks beyond its end, which
//! nothing else on the disk can take, and no snapshot is begun that may not fit.

use std::fs::File;
use std::path::PathBuf;

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tokio::sync::watch;

const RESERVE_BYTES: u64 = 8 << 20;
const STEP_BYTES: u64 = 1 << 20;

/// Tops the reserve up as far as the disk lets it. `until` is where it ended, and the new end is returned.
///
/// It goes in steps from there, since tmpfs gives back every unwritten page in the range of a call that fails.
pub(super) fn reserve(file: &File, until: u64) -> u64 {
    let length = file.metadata().map_or(0, |metadata| metadata.len());
    let mut until = until.max(length);
    while until < length + RESERVE_BYTES
        && fallocate(file, FallocateFlags::KEEP_SIZE, until, STEP_BYTES).is_ok()
    {
        until += STEP_BYTES;
    }
    until
}

/// What is known of the room in a node's `data`.
pub(crate) struct Room {
    data: PathBuf,
    /// The free bytes at the last look, if they were too few.
    scarce: watch::Sender<Option<u64>>,
}

impl Room {
    pub(crate) fn new(data: PathBuf) -> Self {
        Self { data, scarce: watch::Sender::default() }
    }

    fn free_bytes(&self) -> Option<u64> {
        let disk = statvfs(&self.data).ok().filter(|disk| disk.f_blocks > 0)?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Whether a snapshot and then a new log fit beside the old ones. A disk that does not say is taken to have room.
    pub(crate) fn fits(&self, snapshot_bytes: u64) -> bool {
        let log_bytes = self.data.join(super::LOG).metadata().map_or(0, |metadata| metadata.len());
        let needed = snapshot_bytes + 2 * log_bytes + RESERVE_BYTES;
        let scarce = self.free_bytes().filter(|free| *free < needed);
        self.scarce.send_replace(scarce);
        scarce.is_none()
    }

    /// For the leader's snapshot. The node cannot follow without it, so it is taken even if the disk then counts as full.
    pub(crate) fn fits_copy(&self, snapshot_bytes: u64) -> bool {
        self.free_bytes().is_none_or(|free| free >= snapshot_bytes + STEP_BYTES)
    }

    /// This does not wait for the disk.
    pub(crate) fn scarce_bytes(&self) -> Option<u64> {
        *self.scarce.borrow()
    }
}
