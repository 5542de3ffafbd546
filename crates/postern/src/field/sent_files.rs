//! What `send` does for a bundle's files, once the bundle is queued.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use postern_device::{BundleId, Client, Delivery, FileDelivery, FileState, State};

use super::files::Transfer;
use crate::context::Context;
use crate::exit::unfinished;
use crate::human;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// The default timeout does not cut off an upload that is moving. Where the wait for the bundle has left it queued,
/// its files are not awaited either.
pub(super) fn await_accepted(
    device: &Client,
    id: BundleId,
    deliveries: &[Delivery],
    timeout: Duration,
    context: &Context,
) -> Result<Vec<FileDelivery>> {
    let left_out =
        BTreeSet::from_iter(deliveries.iter().filter(|it| it.state == State::Queued).map(|it| &it.to));
    let is_awaited = |file: &&FileDelivery| !left_out.contains(&file.to);
    let (mut files, mut transfer) = (device.file_deliveries(id)?, None);
    while files.iter().filter(is_awaited).any(|file| file.state == FileState::Queued) {
        let transfer =
            transfer.get_or_insert_with(|| Transfer::begin("Sending", device, Instant::now() + timeout));
        transfer.show(files.iter().filter(is_awaited).map(|file| (file.accepted_bytes, file.info.bytes)));
        let Some(left) = transfer.time_left(device, context) else { break };
        files = device.wait_files_accepted(id, left.min(LOOK_INTERVAL))?;
    }
    Ok(files)
}

/// Fails unless relays or recipients have them all.
pub(super) fn check(device: &Client, files: &[FileDelivery]) -> Result<()> {
    let failed =
        Vec::from_iter(files.iter().filter(|it| it.state.is_end() && it.state != FileState::Delivered));
    if !failed.is_empty() {
        // The exit code tells these ends. If that cannot be noted, `recv` tells them again.
        device.confirm_file_outcomes(&Vec::from_iter(failed.iter().filter_map(|it| it.outcome))).ok();
        let causes = failed.iter().map(|it| format!("\n  {} to {}: {}", it.info.name, it.to, it.state));
        bail!("the bundle is sent, but not all its files:{}", String::from_iter(causes));
    }
    let Some(file) = files.iter().find(|it| it.state == FileState::Queued) else { return Ok(()) };
    let [accepted, all] = [file.accepted_bytes, file.info.bytes].map(human::bytes);
    Err(unfinished(device.with_link_failure(format!(
        "relays have {accepted} of {}'s {all} for {}; the rest goes with the next send, recv or `outbox --sync`",
        file.info.name, file.to
    ))))
}
