//! A full disk must not stop the authority, or nobody gets any mail. So the log holds blocks beyond its end, which
//! nothing else on the disk can take, and no snapshot is begun that may not fit.

use std::fs::File;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, statvfs};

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

/// Whether a snapshot and then a new log fit beside the old ones. A disk that does not say is taken to have room.
pub(crate) fn has_room(data: &Path, snapshot_bytes: u64) -> bool {
    let log_bytes = data.join(super::LOG).metadata().map_or(0, |metadata| metadata.len());
    let needed = snapshot_bytes + 2 * log_bytes + RESERVE_BYTES;
    !statvfs(data).is_ok_and(|disk| disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < needed)
}
