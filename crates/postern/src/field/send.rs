use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use postern_device::{
    Client, Delivery, Expiry, Pending, Recipients, Sent, State, SyncLimits, Synced, Ticket,
};
use postern_wire::limits::PAYLOAD_BYTES_MAX;
use serde_json::json;

use super::draft::{Draft, Ready, check_files, learn_time, refusal};
use super::{contacts, failure, sent_files};
use crate::context::Context;
use crate::exit::unfinished;
use crate::files::read_some;
use crate::output::progress;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const CAUSES_SHOWN_MAX: usize = 1_000;

#[derive(clap::Args)]
#[command(
    override_usage = "postern send <--to <NAME>... | --mission <MISSION> | --ticket <TICKET>> [OPTIONS] <TEXT | --file <FILE>>"
)]
pub(crate) struct Options {
    #[command(flatten)]
    draft: Draft,
    /// Sending again with the same key queues nothing new, and waits for the first bundle. Other content is refused.
    /// With failover on, a ticket takes its place
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Replaces each earlier bundle with this key and the same recipient that has not left this device, as for a position
    #[arg(long, value_name = "KEY")]
    latest: Option<String>,
    /// In place of --to: what `prepare` has printed for this text, or @FILE for a file that holds it
    #[arg(long, group = "recipients", conflicts_with_all = ["valid_for", "valid_until", "idempotency_key", "attach", "urgent", "latest"])]
    ticket: Option<String>,
}

fn read_ticket(text: String) -> Result<Ticket> {
    let text = match text.strip_prefix('@') {
        Some(file) => String::from_utf8_lossy(&read_some(file.as_ref(), PAYLOAD_BYTES_MAX)?).into_owned(),
        None => text,
    };
    Ok(text.parse()?)
}

pub(crate) fn run(
    Options { draft, idempotency_key, latest, ticket }: Options,
    context: &Context,
) -> Result<()> {
    let ticket = ticket.map(read_ticket).transpose()?;
    let Ready { device, to, mission, payload, paths, valid_for, deadline, urgent, has_earlier } =
        draft.open(context, idempotency_key.is_some())?;
    // Not by a sync, which would first fetch the last order's receipt from every member.
    // A rebooted device that has queued first could not prove that its bundle is newer than a replacement.
    let timeout = if mission.is_some() || ticket.is_none() && device.time().is_none() {
        contacts::refresh_by(&device, context, |it| device.wait_for_contacts(it))?
    } else {
        context.timeout()
    };
    let (payload, idempotency_key) = (&payload[..], idempotency_key.as_deref());
    let sent = if let Some(ticket) = &ticket {
        learn_time(&device, timeout)?;
        device.send_prepared(ticket, payload).map_err(|error| refusal(error, Some(ticket.expires_at())))?
    } else {
        let to = mission.as_deref().map_or(Recipients::Names(&to), Recipients::Mission);
        let plain =
            postern_device::Draft::new(to, payload, deadline.map_or(Expiry::After(valid_for), Expiry::At));
        let _sealing = (!paths.is_empty()).then(|| progress("Sealing", None));
        let draft = postern_device::Draft { idempotency_key, urgent, latest: latest.as_deref(), ..plain };
        let sent = device.send_with_files(draft, &paths);
        if matches!(sent, Err(postern_device::Error::Io(_))) {
            check_files(&paths)?;
        }
        sent.map_err(|error| refusal(error, deadline))?
    };
    see_off(&device, sent, has_earlier, timeout, context)
}

/// Waits for a new bundle's acceptance, and tells what became of it. `has_earlier` if others were queued before it.
pub(super) fn see_off(
    device: &Client,
    sent: Sent,
    has_earlier: bool,
    timeout: Duration,
    context: &Context,
) -> Result<()> {
    let began = Instant::now();
    let deliveries = device.wait_accepted(sent.id, timeout)?;
    let time_left = || timeout.saturating_sub(began.elapsed());
    let files = sent_files::await_accepted(device, sent.id, &deliveries, time_left(), context)?;
    let sent = device.sent(sent.id)?.unwrap_or(sent);

    // Relays keep what is held, so it is no failure: sending it again would double it.
    let has_failed = |each: &&Delivery| failure(each.state).is_some() && each.state != State::Held;
    let failed: Vec<_> = deliveries.iter().filter(has_failed).cloned().collect();
    let waiting =
        [State::Queued, State::Held].map(|state| deliveries.iter().find(|each| each.state == state));
    let waiting = waiting[0].or(waiting[1]);
    // This command waits for no receipt, so its word does not depend on whether one has come.
    let state = match State::of_bundle(deliveries.iter().map(|each| each.state)) {
        State::Delivered => State::Accepted.code(),
        state => state.code(),
    };
    let recipients: Vec<_> =
        deliveries.iter().map(|each| json!({"to": each.to, "state": each.state.code()})).collect();
    let mut outcome =
        json!({"id": sent.id, "state": state, "expires_at": sent.expires_at, "recipients": recipients});
    if !files.is_empty() {
        outcome["files"] = json!(Vec::from_iter(files.iter().map(super::files::Row::from)));
    }
    context.out.result(&outcome, format!("{} {state}", sent.id))?;
    // Its own end is told already, whatever becomes of these.
    if has_earlier && send_earlier(device, sent.number, time_left) == Ok(false) && waiting.is_none() {
        context.out.hint(super::STILL_QUEUED);
    }
    if !failed.is_empty() {
        // The exit code tells these ends. If that cannot be noted, `recv` tells them again.
        device.confirm_outcomes(&failed).ok();
        let causes =
            failed.iter().filter_map(|each| Some(format!("\n  {}: {}", each.to, failure(each.state)?)));
        let is_sure = failed.iter().all(|each| each.state != State::Unknown);
        bail!(
            "it {} not reach {} of {} recipients:{}{}",
            if is_sure { "will" } else { "may" },
            failed.len(),
            deliveries.len(),
            causes.take(CAUSES_SHOWN_MAX).collect::<String>(),
            match deliveries.iter().filter(|each| matches!(each.state, State::Queued | State::Held)).count() {
                0 => String::new(),
                count =>
                    format!("\nfor {count} more it is still queued or held, so do not send it to them again"),
            }
        );
    }
    match waiting {
        Some(Delivery { to, state: State::Held, .. }) => Err(unfinished(format!(
            "held for {to}, since nothing permits the edge at present; relays keep it, and deliver it if that \
             changes before it expires"
        ))),
        Some(delivery) => Err(unfinished(why_queued(device, delivery))),
        None => sent_files::check(device, &files),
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

fn why_queued(device: &Client, delivery: &Delivery) -> String {
    // It is queued, whether or not the store can say why just now.
    let mut outbox = device.outbox().unwrap_or_default().into_iter();
    let pending = outbox.find(|each| each.sent.id == delivery.id && each.to == delivery.to);
    let cause = pending.map(|pending| format!(" ({})", pending.waits_for)).unwrap_or_default();
    device.with_link_failure(format!(
        "still queued for {}{cause}; it goes with the next send or recv",
        delivery.to
    ))
}
