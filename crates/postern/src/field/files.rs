//! Lists and declines files, and has what other commands need to show them.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::ProgressBar;
use postern_device::{Client, IncomingFile, SyncLimits};
pub(super) use postern_gateway::FileRow as Row;

use crate::context::Context;
use crate::exit::bad_input;
use crate::human;
use crate::output::progress;

/// More than pings and repeated requests account for in one timeout.
pub(super) const FLOWING_BYTES: u64 = 32 << 10;
const EXTENSION_BYTES_MAX: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Do without the incoming files with these numbers, and tell their senders
    #[arg(long, value_name = "NUMBER", num_args = 1..)]
    decline: Vec<u64>,
}

pub(crate) fn run(Options { decline }: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    if !decline.is_empty() {
        let known = device.files()?;
        if let Some(number) = decline.iter().find(|number| known.iter().all(|it| it.number != **number)) {
            return Err(bad_input(format!("no incoming file has the number {number}, so none is declined")));
        }
        decline.iter().try_for_each(|number| device.remove_file(*number))?;
        // If no relay answers, the next connection tells them.
        device.sync(SyncLimits { timeout: context.timeout(), bytes: None, collect: false })?;
    }
    let (incoming, sent) = (device.files()?, device.sent_files()?);
    let rows = Vec::from_iter(incoming.iter().map(Row::from).chain(sent.iter().map(Row::from)));
    context.out.list(
        &rows,
        ["number", "bundle", "device", "name", "size", "accepted", "received", "state"],
        |row| {
            [
                human::or_dash(row.file),
                row.id.to_string(),
                row.from.map_or_else(
                    || format!("to {}", row.to.unwrap_or_default()),
                    |name| format!("from {name}"),
                ),
                row.name.into(),
                human::bytes(row.bytes),
                human::or_dash(row.accepted_bytes.map(human::bytes)),
                human::bytes(row.received_bytes),
                row.state.into(),
            ]
        },
    )
}

/// Of its sender's name for it, only a plain extension is used. So no sender can choose what it replaces.
pub(super) fn path_in(folder: &Path, file: &IncomingFile) -> PathBuf {
    let is_plain = |it: &&str| {
        (1..=EXTENSION_BYTES_MAX).contains(&it.len()) && it.bytes().all(|c| c.is_ascii_alphanumeric())
    };
    let extension = file.info.name.rsplit_once('.').map(|(_, extension)| extension).filter(is_plain);
    folder.join(format!("{}-{}", file.bundle, file.index + 1)).with_extension(extension.unwrap_or_default())
}

/// A wait for files, with a bar on a terminal.
pub(super) struct Transfer {
    bar: ProgressBar,
    deadline: Instant,
    traffic_bytes: u64,
}

impl Transfer {
    pub(super) fn begin(verb: &str, device: &Client, deadline: Instant) -> Self {
        Self {
            bar: progress(format!("{verb} (kB)"), Some(0)),
            deadline,
            traffic_bytes: device.status().traffic_bytes,
        }
    }

    /// Takes each file's bytes so far, and its size.
    pub(super) fn show(&self, files: impl Iterator<Item = (u64, u64)>) {
        let (done, all) = files.fold((0, 0), |sum, file| (sum.0 + file.0, sum.1 + file.1));
        self.bar.set_length(all / 1_000);
        self.bar.set_position(done / 1_000);
    }

    /// The default timeout starts anew for as long as bytes flow.
    pub(super) fn time_left(&mut self, device: &Client, context: &Context) -> Option<Duration> {
        let traffic_bytes = device.status().traffic_bytes;
        if context.chosen_timeout.is_none() && traffic_bytes > self.traffic_bytes + FLOWING_BYTES {
            (self.deadline, self.traffic_bytes) = (Instant::now() + context.timeout(), traffic_bytes);
        }
        self.deadline.checked_duration_since(Instant::now())
    }
}
