use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_device::{Bundle, Client, Delay, Delivery, Error, Event, Skipped, State, SyncLimits, Synced};
use postern_wire::{BundleId, Time};
use serde::Serialize;

use super::reader::Reader;
use crate::context::Context;
use crate::exit::unfinished;
use crate::human::{self, count};
use crate::output::Output;

/// Events that are printed before one confirmation covers them all.
const BATCH: usize = 256;
/// More than pings and repeated requests account for in one timeout.
const FLOWING_BYTES: u64 = 32 << 10;
const FOLLOW_WAIT: Duration = Duration::from_secs(3600);
/// Even with `--timeout 0`, a reader gets this long for a line.
const READER_TIME_MIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Stay connected after catching up, until stopped or --timeout
    #[arg(long)]
    follow: bool,
    /// Also save each payload in this folder, under its bundle's id
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Line<'a> {
    Bundle {
        id: BundleId,
        from: &'a str,
        seq: u64,
        payload_base64: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        mission: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        sent_at: Option<Time>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        late: bool,
    },
    Skipped {
        from: &'a str,
        count: u64,
        reason: &'static str,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        at_least: bool,
    },
    Held {
        from: &'a str,
        count: u64,
        reason: String,
    },
    Outcome {
        id: BundleId,
        to: &'a str,
        state: &'static str,
    },
    CaughtUp,
    Delayed {
        reason: String,
    },
    Revoked,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let outcome = collect(&options, context);
    if outcome.as_ref().is_err_and(|error| error.downcast_ref() == Some(&Error::Revoked)) && context.out.json
    {
        context.out.result(&Line::Revoked, "")?;
    }
    outcome
}

fn collect(options: &Options, context: &Context) -> Result<()> {
    let (device, out) = (super::open(context)?, context.out);
    options.save.iter().try_for_each(|dir| postern_net::create_folder(dir))?;
    device.follow()?;
    let endless = options.follow && context.chosen_timeout.is_none();
    let reader = Reader::of_stdout((!endless).then(|| context.timeout().max(READER_TIME_MIN)))?;
    let teller = Teller { device: &device, reader, options, out };
    let mut deadline = Instant::now() + context.timeout();
    let (mut traffic, mut caught_up, mut has_told) = (0, false, false);
    loop {
        let wait = if endless { FOLLOW_WAIT } else { deadline.saturating_duration_since(Instant::now()) };
        let events = device.next_events(BATCH, wait)?;
        teller.tell_news(&events)?;
        has_told |= events.iter().any(|event| matches!(event, Event::Bundle(_) | Event::Skipped(_)));
        if !options.follow && events.contains(&Event::CaughtUp) {
            finish_sending(&device, deadline, out)?;
            teller.tell_late_mail()?;
            teller.tell_outcomes()?;
            return out.result(&Line::CaughtUp, "Caught up.");
        }
        caught_up = events.iter().fold(caught_up, |caught_up, event| match event {
            Event::CaughtUp => true,
            Event::Delayed(_) => false,
            _ => caught_up,
        });
        if endless || Instant::now() < deadline {
            continue;
        }
        // The default timeout does not cut off a long backlog that is still coming in, or still being read.
        let status = device.status();
        let is_coming = matches!(status.delay, None | Some(Delay::Collecting | Delay::DiskFull))
            && status.traffic_bytes > traffic + FLOWING_BYTES;
        let is_being_read =
            std::mem::take(&mut has_told) && (status.delay.is_none() || device.unconfirmed()? > 0);
        if (is_coming || is_being_read) && !caught_up && context.chosen_timeout.is_none() {
            (deadline, traffic) = (Instant::now() + context.timeout(), status.traffic_bytes);
        } else if caught_up {
            return teller.tell_late_mail();
        } else {
            let delay = status.delay.unwrap_or(Delay::Collecting);
            teller.tell_outcomes()?;
            print_delay(delay, out)?;
            return Err(unfinished("not caught up: there may be more"));
        }
    }
}

/// What `send` left queued goes with this connection, and the receipts that relays have come with it.
fn finish_sending(device: &Client, deadline: Instant, out: Output) -> Result<()> {
    if device.status().queued || device.awaits_receipts() {
        let timeout = deadline.saturating_duration_since(Instant::now());
        if device.sync(SyncLimits { timeout, bytes: None, collect: false })? != Synced::Done
            && device.status().queued
        {
            out.hint(super::STILL_QUEUED);
        }
    }
    Ok(())
}

/// Prints events, and confirms those that the reader has taken. So a kill repeats some, and loses none.
struct Teller<'a> {
    device: &'a Client,
    reader: Reader,
    options: &'a Options,
    out: Output,
}

impl Teller<'_> {
    fn tell_news(&self, events: &[Event]) -> Result<()> {
        // These are told last. A receipt that is on its way may replace a hold.
        let is_for_the_end = |event: &&Event| match event {
            Event::Delivery(delivery) => delivery.state == State::Held,
            event => **event == Event::CaughtUp,
        };
        self.tell(events.iter().filter(|event| self.options.follow || !is_for_the_end(event)))?;
        if events.contains(&Event::Revoked) {
            self.tell_outcomes()?;
            bail!(Error::Revoked);
        }
        Ok(())
    }

    /// What has come since the verdict is signed for, so no relay would wake the phone for it.
    fn tell_late_mail(&self) -> Result<()> {
        self.device.go_offline();
        loop {
            match &self.device.next_events(BATCH, Duration::ZERO)?[..] {
                [] => return Ok(()),
                events => self.tell_news(events)?,
            }
        }
    }

    fn tell<'e>(&self, events: impl IntoIterator<Item = &'e Event>) -> Result<()> {
        let (mut number, mut outcomes) = (None, Vec::new());
        let printed = events.into_iter().try_for_each(|event| {
            let printed = print(event, self.options, self.out, &self.reader)?;
            self.reader.await_taken()?;
            number = printed.or(number);
            if let Event::Delivery(delivery) = event
                && delivery.state != State::Accepted
            {
                outcomes.push(delivery.clone());
            }
            Ok(())
        });
        if number.is_some() || !outcomes.is_empty() {
            self.reader.save()?;
            number.map(|number| self.device.confirm(number)).transpose()?;
            self.device.confirm_outcomes(&outcomes)?;
        }
        printed
    }

    /// Those that have not come as events yet.
    fn tell_outcomes(&self) -> Result<()> {
        let events = Vec::from_iter(self.device.outcomes()?.into_iter().map(Event::Delivery));
        events.chunks(BATCH).try_for_each(|events| self.tell(events))
    }
}

/// Returns the number to confirm the event by, if it has one.
fn print(event: &Event, options: &Options, out: Output, reader: &Reader) -> Result<Option<u64>> {
    match event {
        Event::Bundle(bundle) => {
            if let Some(dir) = &options.save {
                postern_net::write_secret(&dir.join(bundle.id.to_string()), &bundle.payload)?;
            }
            let Bundle { id, from, seq, payload, mission, sent_at, .. } = bundle;
            let line = Line::Bundle {
                id: *id,
                from,
                seq: *seq,
                payload_base64: BASE64_STANDARD.encode(payload),
                mission: mission.as_deref(),
                sent_at: sent_at.filter(|_| mission.is_some()),
                late: bundle.late,
            };
            let text = if out.json { String::new() } else { describe(bundle, options.save.is_some()) };
            reader.print(out.line(&line, text)?)?;
            return Ok(Some(bundle.number));
        }
        Event::Skipped(Skipped { number, from, count: skipped, reason, at_least, .. }) => {
            let what = match (*skipped, at_least) {
                (0, false) => "notice".into(),
                (0, true) => "bundles may have been skipped".into(),
                (_, false) => format!("{} skipped", count(*skipped, "bundle")),
                (_, true) => format!("at least {} skipped", count(*skipped, "bundle")),
            };
            let line = Line::Skipped { from, count: *skipped, reason: reason.code(), at_least: *at_least };
            out.result(&line, format!("({from}: {what}: {})", reason.code()))?;
            return Ok(Some(*number));
        }
        Event::Held { from, count: held, reason } => {
            let line = Line::Held { from, count: *held, reason: reason.code() };
            out.result(&line, format!("({from}: {} held: {reason})", count(*held, "bundle")))?;
        }
        Event::Delivery(Delivery { id, to, state }) if *state != State::Accepted => {
            let why = super::failure(*state).map(|why| format!(": {why}")).unwrap_or_default();
            let line = Line::Outcome { id: *id, to, state: state.code() };
            out.result(&line, format!("(to {to}: {id} {}{why})", state.code()))?;
        }
        Event::CaughtUp => out.result(&Line::CaughtUp, "Caught up.")?,
        Event::Delayed(delay) if options.follow => print_delay(*delay, out)?,
        Event::Delayed(_)
        | Event::Delivery(_)
        | Event::Joined
        | Event::JoinRefused { .. }
        | Event::Revoked => {}
    }
    Ok(None)
}

fn print_delay(delay: Delay, out: Output) -> Result<()> {
    out.result(&Line::Delayed { reason: delay.code() }, format!("Delayed: {delay}."))
}

fn describe(Bundle { id, from, seq, payload, mission, sent_at, late, .. }: &Bundle, saved: bool) -> String {
    let body = match str::from_utf8(payload) {
        // Indented, so that a payload cannot pose as a line from another sender.
        Ok(text) => text.trim_end_matches('\n').replace('\n', "\n    "),
        Err(_) if saved => format!("({}, saved as {id})", count(payload.len(), "byte")),
        Err(_) => format!("(not text; in base64) {}", BASE64_STANDARD.encode(payload)),
    };
    let seq =
        if *late { format!("{seq} (late: it may be older than what came before)") } else { seq.to_string() };
    match mission.as_ref().zip(*sent_at) {
        Some((mission, sent_at)) => {
            format!("{from} #{seq} to {mission}, sent {}: {body}", human::time(sent_at))
        }
        None => format!("{from} #{seq}: {body}"),
    }
}
