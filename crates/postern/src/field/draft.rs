//! The options that describe a bundle, which `send` and `prepare` share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use jiff::Timestamp;
use postern_device::{Client, Error, SyncLimits, Time};
use postern_message::{Message, Position};
use postern_names::is_same_name;
use postern_operator::{authority_time, normal_name, parse_duration, parse_lone_date};
use postern_wire::BundleId;
use postern_wire::limits::PAYLOAD_BYTES_MAX;

use super::words::{Text, Words};
use crate::context::Context;
use crate::exit::bad_input;
use crate::files::read_some;

const GRANTS_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("recipients").required(true))]
pub(super) struct Draft {
    #[command(flatten)]
    words: Words,
    /// In place of --to: every member of this mission whom this device may reach
    #[arg(long, group = "recipients")]
    mission: Option<String>,
    /// How long the bundle may wait for its recipients
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = parse_duration)]
    valid_for: Duration,
    /// In place of --valid-for: when it expires, such as 2027-03-01T18:00Z. Sending it again then gains no time
    #[arg(long, value_name = "TIME", conflicts_with = "valid_for", value_parser = parse_lone_date)]
    valid_until: Option<Timestamp>,
    /// Send this file's bytes, or standard input's for -
    #[arg(long)]
    file: Option<PathBuf>,
    /// Go ahead of other senders' mail and of all files, and wake the phone at once. Your earlier bundles to the same
    /// recipient still come first
    #[arg(long)]
    urgent: bool,
    #[command(flatten)]
    marks: Marks,
}

/// What makes a message more than its text.
#[derive(clap::Args, Default, PartialEq)]
struct Marks {
    /// Answer the bundle with this id, as `recv` prints it
    #[arg(long, value_name = "ID")]
    reply_to: Option<BundleId>,
    /// Ask each recipient to acknowledge it
    #[arg(long)]
    ask_ack: bool,
    /// Acknowledge the bundle with this id. It needs no text
    #[arg(long, value_name = "ID")]
    ack: Option<BundleId>,
    /// Call for help. It is urgent, and needs no text
    #[arg(long)]
    sos: bool,
    /// Say where you are, such as 12.5,-3.25. It needs no text
    #[arg(long, value_name = "LAT,LON", allow_hyphen_values = true)]
    position: Option<Position>,
}

impl Marks {
    fn needs_text(&self) -> bool {
        self.ack.is_none() && !self.sos && self.position.is_none()
    }

    /// Only a file's bytes go as they are, so that no text can pass for a message with marks.
    fn add_to(self, payload: Vec<u8>, is_file: bool) -> Result<Vec<u8>> {
        if is_file && self == Self::default() {
            return Ok(payload);
        }
        let Self { reply_to, ask_ack, ack, sos, position } = self;
        let text = String::from_utf8(payload).map_err(|_| {
            bad_input("--reply-to, --ask-ack, --ack, --sos and --position need a file of text, in UTF-8")
        })?;
        Ok(Message { text, reply_to, ack, ask_ack, sos, position, ..Message::default() }.to_payload())
    }
}

pub(super) struct Ready {
    pub(super) device: Client,
    pub(super) to: Vec<String>,
    pub(super) mission: Option<String>,
    pub(super) payload: Vec<u8>,
    pub(super) paths: Vec<String>,
    pub(super) valid_for: Duration,
    pub(super) deadline: Option<Time>,
    pub(super) urgent: bool,
    /// Whether the outbox had anything queued.
    pub(super) has_earlier: bool,
}

impl Draft {
    /// A repeat's files may be gone.
    pub(super) fn open(self, context: &Context, may_be_repeat: bool) -> Result<Ready> {
        let Self { mut words, mission, valid_for, valid_until, file, urgent, marks } = self;
        let paths = words.take_paths(file.is_some())?;
        if !may_be_repeat {
            check_files(&paths)?;
        }
        let (names, text) = words.read(file.is_some(), marks.needs_text() && paths.is_empty())?;
        let to: Vec<_> = names.iter().map(|name| normal_name(name)).collect();
        let payload = match &file {
            Some(file) => read_some(file, PAYLOAD_BYTES_MAX)?,
            None => text.iter().flat_map(|text| text.text.bytes()).collect(),
        };
        let urgent = urgent || marks.sos;
        let payload = marks.add_to(payload, file.is_some())?;
        let device = super::open(context)?;
        if let Some(Text { text, may_be_name: true }) = &text
            && !to.iter().any(|name| is_same_name(name, text))
            && is_contact(&device, &normal_name(text), context.timeout())?
        {
            bail!(bad_input(format!(
                "{text:?} is a device's name: add the text, or put -- before it if it is the text"
            )));
        }
        let has_earlier = device.status().queued;
        let deadline = valid_until.map(authority_time);
        deadline.map(|_| learn_time(&device, context.timeout())).transpose()?;
        Ok(Ready { device, to, mission, payload, paths, valid_for, deadline, urgent, has_earlier })
    }
}

pub(super) fn check_files(paths: &[String]) -> Result<()> {
    let missing = paths.iter().find(|path| !Path::new(path).is_file());
    missing.map_or(Ok(()), |path| Err(bad_input(format!("{path:?} is no file"))))
}

/// A deadline goes by authority time, since this machine's clock may be wrong.
pub(super) fn learn_time(device: &Client, timeout: Duration) -> Result<()> {
    if device.time().is_none() {
        device.sync(SyncLimits { timeout, bytes: None, collect: false })?;
    }
    Ok(())
}

/// A deadline that has passed is no wrong usage.
pub(super) fn refusal(error: Error, deadline: Option<Time>) -> anyhow::Error {
    match deadline.and_then(|at| Timestamp::from_millisecond(at.0 as i64).ok()) {
        Some(at) if error == Error::PAST_DEADLINE => anyhow!("it expired at {at}, so nothing is queued"),
        _ => error.into(),
    }
}

/// The word may name a device that was granted since the last connection.
fn is_contact(device: &Client, word: &str, timeout: Duration) -> Result<bool> {
    if !device.can_reach(word) && !word.contains(char::is_whitespace) {
        device.sync(SyncLimits { timeout: timeout.min(GRANTS_TIME_MAX), bytes: None, collect: false })?;
    }
    Ok(device.can_reach(word))
}
