//! The machine's monotonic clock runs on while the process is down, so a note of the time spans a restart.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use postern_authority::{Authority, KeptTime};
use postern_wire::BootTime;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::error::{Error, about};
use crate::folder::{read_toml, write_toml};
use crate::node::Node;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const FILE: &str = "time.toml";
/// An older note is as true, but its bounds have widened by the drift allowance.
const NOTE_INTERVAL: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Note {
    /// The kernel's, which is new each time that its monotonic clock starts again.
    boot: String,
    since_boot: Duration,
    time: KeptTime,
}

fn kernel_boot() -> io::Result<String> {
    Ok(std::fs::read_to_string(BOOT_ID).map_err(about(BOOT_ID))?.trim().to_owned())
}

/// A note that is missing, damaged or from another boot is no loss: the peers or relays tell the time.
pub(crate) fn recall(dir: &Path, logic: &mut Authority) {
    if let Some(note) = kernel_boot().ok().and_then(|boot| read_note(dir, &boot, BootTime::now())) {
        logic.keep_time(note.time, BootTime(note.since_boot), BootTime(note.since_boot));
    }
}

fn read_note(dir: &Path, boot: &str, now: BootTime) -> Option<Note> {
    read_toml::<Note>(&dir.join(FILE)).ok().filter(|note| note.boot == boot && note.since_boot <= now.0)
}

pub(crate) async fn take_notes(node: Arc<Node>) -> Result<(), Error> {
    let unreadable = |error: &io::Error| {
        tracing::error!(%error, "cannot tell one boot from the next, so the time will not span a restart; remove ProcSubset=pid from the unit");
    };
    let Ok(boot) = kernel_boot().inspect_err(unreadable) else { return std::future::pending().await };
    loop {
        let read = node.host.ask(|host| {
            let now = BootTime::now();
            Some((host.logic.kept_time(now)?, now.0))
        });
        let Some((time, since_boot)) = read.await? else {
            sleep(RETRY_AFTER).await;
            continue;
        };
        let (note, heading) = (Note { boot: boot.clone(), since_boot, time }, "Authority time. Do not edit.");
        if let Err(error) = block_in_place(|| write_toml(&node.dir.join(FILE), heading, &note)) {
            tracing::warn!(%error, "cannot note the time");
        }
        sleep(NOTE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_counts_only_in_the_boot_that_wrote_it() {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/samples/folder-v1");
        let (before, after) = (BootTime(Duration::from_secs(99)), BootTime(Duration::from_secs(101)));
        assert!(read_note(&dir, "this-boot", after).is_some());
        assert!(read_note(&dir, "next-boot", after).is_none());
        assert!(read_note(&dir, "this-boot", before).is_none());
    }
}
