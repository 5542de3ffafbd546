//! When a node makes a snapshot. It writes the file before it tells Raft, which would stop for good at a failure.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::error::Error;
use crate::node::{Node, Raft, read_metrics};
use crate::storage::Machine;

/// A snapshot is due when the log has grown by this much, and by half the last snapshot's size.
const AFTER_BYTES: u64 = 2 << 20;
/// It is also due once a start would replay the log for this long, and the log has become calm.
const AFTER_REPLAY: Duration = Duration::from_secs(1);
const BUSY_AFTER_REPLAY: Duration = Duration::from_secs(10);
/// What a calm log adds to that between two looks.
const CALM_REPLAY: Duration = Duration::from_millis(100);
/// The log is then written anew, which takes one more sync. On so slow a disk that could cost the relays their leases.
const SLOW_SYNC: Duration = Duration::from_secs(1);
const SLOW_AFTER_BYTES: u64 = 64 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn make_when_due(node: Arc<Node>, raft: Raft, machine: Machine) -> Result<(), Error> {
    let mut replay = Duration::ZERO;
    loop {
        let (applied, covered) = read_metrics(&raft, |metrics| (metrics.last_applied, metrics.snapshot));
        let is_slow = node.log.sync_time() >= SLOW_SYNC;
        let bytes = if is_slow { SLOW_AFTER_BYTES } else { AFTER_BYTES };
        let is_calm = std::mem::replace(&mut replay, machine.replay_time()) + CALM_REPLAY > replay;
        let replay_max = if is_calm { AFTER_REPLAY } else { BUSY_AFTER_REPLAY };
        let is_due = node.log.bytes_after(covered) > bytes.max(node.snapshots.bytes() / 2)
            || (replay > replay_max && !is_slow);
        if applied > covered && is_due {
            make(&node, &raft, &machine).await?;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Of all that is applied. Returns false if the disk has no room for it.
pub(crate) async fn make(node: &Node, raft: &Raft, machine: &Machine) -> io::Result<bool> {
    if !node.has_room() {
        return Ok(false);
    }
    match machine.save_snapshot().await {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
        Err(error) => Err(error),
        Ok(()) => raft.trigger().snapshot().await.map(|()| true).map_err(io::Error::other),
    }
}
