//! Keeps a large change that only gives permission from spending the reserve of a node whose disk is full.

use postern_admin::Error;

use super::call::Call;
use super::check;

/// Half of a node's reserve, which is for checkpoints and revocations.
const KEPT_BYTES: u64 = 4 << 20;
/// About a minute of checkpoints.
const SLIGHT_BYTES: u64 = 16 << 10;

/// `bytes` is what the change would add to the log.
pub(crate) fn check_room(call: &Call, bytes: impl FnOnce() -> usize) -> Result<(), Error> {
    match call.view().full_nodes().min_by_key(|(_, left)| *left) {
        Some((node, left)) if bytes() as u64 > left.saturating_sub(KEPT_BYTES).max(SLIGHT_BYTES) => {
            Err(check::refused(format!(
                "the disk of the authority node in {:?} is too full for so many rows; free some room there first",
                node.zone
            )))
        }
        _ => Ok(()),
    }
}
