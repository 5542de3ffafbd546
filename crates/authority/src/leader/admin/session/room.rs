//! Keeps a large change from spending the reserve of a node whose disk is full.

use postern_admin::Error;

use super::call::Call;
use super::check;
use crate::state::Change;

/// Half of a node's reserve, which is for checkpoints and revocations.
const KEPT_BYTES: u64 = 4 << 20;
/// What even a large restriction leaves, for checkpoints and for single phones.
const LAST_BYTES: u64 = 2 << 20;
/// About a minute of checkpoints.
const SLIGHT_BYTES: u64 = 16 << 10;

/// For a change that only gives permission. `bytes` is what it would add to the log.
pub(crate) fn check_room(call: &Call, bytes: impl FnOnce() -> usize) -> Result<(), Error> {
    match call.view().full_nodes().min_by_key(|(_, left)| *left) {
        Some((node, left)) if bytes() as u64 > left.saturating_sub(KEPT_BYTES).max(SLIGHT_BYTES) => {
            Err(too_full(&node.zone, "so many rows; free some room there first"))
        }
        _ => Ok(()),
    }
}

/// For each entry of any request.
pub(super) fn take_room(call: &mut Call, changes: &[Change]) -> Result<(), Error> {
    let fullest = call.view().full_nodes().min_by_key(|(_, left)| *left);
    let Some((zone, left)) = fullest.map(|(node, left)| (node.zone.clone(), left)) else { return Ok(()) };
    let bytes = postcard::experimental::serialized_size(changes).expect("an entry has known lengths") as u64;
    let (before, kept) =
        (call.so_far.scarce_bytes, if call.so_far.is_resumption { KEPT_BYTES } else { LAST_BYTES });
    if before + bytes > SLIGHT_BYTES && bytes > left.saturating_sub(kept) {
        let fate =
            if before > 0 { "the rest of this, which may be done IN PART" } else { "so large a change" };
        return Err(too_full(
            &zone,
            &format!("{fate}; free some room there and run it again, or name only a few devices"),
        ));
    }
    call.so_far.scarce_bytes += bytes;
    Ok(())
}

fn too_full(zone: &str, what: &str) -> Error {
    check::refused(format!("the disk of the authority node in {zone:?} is too full for {what}"))
}
