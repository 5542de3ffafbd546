use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use jiff::Timestamp;
use postern_device::{Client, Delivery, Outgoing, Pending, State, SyncLimits, Synced, Time, ToMission};
use postern_names::is_same_name;
use postern_operator::{authority_time, normal_name, parse_duration, parse_lone_date};
use postern_wire::limits::PAYLOAD_BYTES_MAX;
use serde_json::json;

use super::words::{Text, Words};
use super::{contacts, failure};
use crate::context::Context;
use crate::exit::{bad_input, unfinished};
use crate::files::read_some;

const GRANTS_TIME_MAX: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(
    override_usage = "postern send <--to <NAME>... | --mission <MISSION>> [OPTIONS] <TEXT | --file <FILE>>"
)]
pub(crate) struct Options {
    #[command(flatten)]
    words: Words,
    /// In place of --to: every member of this mission whom this device may reach
    #[arg(long, conflicts_with = "to")]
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
    /// Sending again with the same key queues nothing new, and waits for the first bundle. Other content is refused.
    /// With failover on, it needs --valid-until
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { words, mission, valid_for, valid_until, file, idempotency_key } = options;
    let (names, text) = words.read(file.is_some())?;
    let to: Vec<_> = names.iter().map(|name| normal_name(name)).collect();
    let payload = match &file {
        Some(file) => read_some(file, PAYLOAD_BYTES_MAX)?,
        None => text.iter().flat_map(|text| text.text.bytes()).collect(),
    };
    let device = super::open(context)?;
    if let Some(Text { text, may_be_name: true }) = &text
        && !to.iter().any(|name| is_same_name(name, text))
        && is_contact(&device, &normal_name(text), context.timeout())?
    {
        bail!(bad_input(format!(
            "{text:?} is a device's name: add the text, or put -- before it if it is the text"
        )));
    }
    // The library would refuse it too, but cannot name the option.
    if idempotency_key.is_some() && valid_until.is_none() && device.settings().failover {
        bail!(bad_input(
            "with failover on, --idempotency-key needs --valid-until, the same at each attempt: \
             a standby would count the validity anew, and deliver an order that has expired. Nothing is queued"
        ));
    }
    let (payload, idempotency_key, mut timeout) =
        (&payload[..], idempotency_key.as_deref(), context.timeout());
    let has_earlier = device.status().queued;
    if mission.is_some() {
        timeout = contacts::refresh(&device, context)?;
    }
    let deadline = valid_until.map(|it| check_deadline(&device, it, context.timeout())).transpose()?;
    let sent = match (&mission, deadline) {
        (Some(mission), Some(at)) => device.send_to_mission_until(mission, payload, at, idempotency_key),
        (Some(mission), None) => {
            device.send_to_mission(ToMission { mission, payload, valid_for, idempotency_key })
        }
        (None, Some(at)) => device.send_until(&to, payload, at, idempotency_key),
        (None, None) => device.send(Outgoing { to: &to, payload, valid_for, idempotency_key }),
    }?;
    let began = Instant::now();
    let deliveries = device.wait_accepted(sent.id, timeout)?;
    let sent = device.sent(sent.id)?.unwrap_or(sent);

    // Relays keep what is held, so it is no failure: sending it again would double it.
    let has_failed = |each: &&Delivery| failure(each.state).is_some() && each.state != State::Held;
    let failed: Vec<_> = deliveries.iter().filter(has_failed).cloned().collect();
    let waiting =
        [State::Queued, State::Held].map(|state| deliveries.iter().find(|each| each.state == state));
    let waiting = waiting[0].or(waiting[1]);
    let state = failed.first().or(waiting).map_or(State::Accepted, |delivery| delivery.state).code();
    let recipients: Vec<_> =
        deliveries.iter().map(|each| json!({"to": each.to, "state": each.state.code()})).collect();
    let outcome =
        json!({"id": sent.id, "state": state, "expires_at": sent.expires_at, "recipients": recipients});
    context.out.result(&outcome, format!("{} {state}", sent.id))?;
    // Its own end is told already, whatever becomes of these.
    if has_earlier
        && send_earlier(&device, sent.number, || timeout.saturating_sub(began.elapsed())) == Ok(false)
        && waiting.is_none()
    {
        context.out.hint(super::STILL_QUEUED);
    }
    if !failed.is_empty() {
        // The exit code tells these ends. If that cannot be noted, `recv` tells them again.
        device.confirm_outcomes(&failed).ok();
        let causes =
            failed.iter().filter_map(|each| Some(format!("\n  {}: {}", each.to, failure(each.state)?)));
        let is_sure = failed.iter().all(|each| each.state != State::Unknown);
        bail!(
            "it {} not reach {} of {} recipients:{}",
            if is_sure { "will" } else { "may" },
            failed.len(),
            deliveries.len(),
            causes.collect::<String>()
        );
    }
    match waiting {
        Some(Delivery { to, state: State::Held, .. }) => Err(unfinished(format!(
            "held for {to}, since nothing permits the edge at present; relays keep it, and deliver it if that \
             changes before it expires"
        ))),
        Some(delivery) => Err(unfinished(why_queued(&device, delivery))),
        None => Ok(()),
    }
}

/// Returns whether all that was queued before this number has gone, or cannot go at present.
fn send_earlier(
    device: &Client,
    number: u64,
    time_left: impl Fn() -> Duration,
) -> postern_device::Result<bool> {
    while !time_left().is_zero() {
        let limits = SyncLimits { timeout: time_left().min(LOOK_INTERVAL), bytes: None, collect: false };
        // Other processes may keep the outbox from ever being empty.
        let is_earlier = |pending: &Pending| pending.sent.number < number && pending.state == State::Queued;
        if device.sync(limits)? == Synced::Done || !device.outbox()?.iter().any(is_earlier) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// By authority time, since this machine's clock may be wrong.
fn check_deadline(device: &Client, deadline: Timestamp, timeout: Duration) -> Result<Time> {
    if device.time().is_none() {
        device.sync(SyncLimits { timeout, bytes: None, collect: false })?;
    }
    match device.time() {
        // Not *unfinished*, which would tell a script that the bundle is in the outbox.
        None => Err(postern_device::Error::TimeUnknown.into()),
        Some(now) if authority_time(deadline) <= now => {
            bail!("it expired at {deadline}, so nothing is queued")
        }
        Some(_) => Ok(authority_time(deadline)),
    }
}

/// The word may name a device that was granted since the last connection.
fn is_contact(device: &Client, word: &str, timeout: Duration) -> Result<bool> {
    if !device.can_reach(word) && !word.contains(char::is_whitespace) {
        device.sync(SyncLimits { timeout: timeout.min(GRANTS_TIME_MAX), bytes: None, collect: false })?;
    }
    Ok(device.can_reach(word))
}

fn why_queued(device: &Client, delivery: &Delivery) -> String {
    // It is queued, whether or not the store can say why just now.
    let mut outbox = device.outbox().unwrap_or_default().into_iter();
    let pending = outbox.find(|each| each.sent.id == delivery.id && each.to == delivery.to);
    let cause = pending.map(|pending| format!(" ({})", pending.waits_for)).unwrap_or_default();
    format!("still queued for {}{cause}; it goes with the next send or recv", delivery.to)
}
