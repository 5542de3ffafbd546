use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_device::{
    Bundle, Client, Delay, Delivery, Error, Event, FileDelivery, FileState, IncomingFile, Skipped, State,
    SyncLimits, Synced,
};
use postern_gateway::{Line, Numbered};
use postern_message::Message;
use postern_wire::BundleId;

use super::files::{FLOWING_BYTES, Transfer, path_in};
use super::reader::Reader;
use super::saver::Saver;
use crate::context::Context;
use crate::exit::unfinished;
use crate::human::{self, count};
use crate::output::Output;

/// Events that are printed before one confirmation covers them all.
const BATCH: usize = 256;
/// A file takes lines far faster than the disk takes the three syncs of a batch.
const BATCH_INTO_FILE: usize = 8_192;
const FOLLOW_WAIT: Duration = Duration::from_secs(3600);
/// Even with `--timeout 0`, a reader gets this long for a line.
const READER_TIME_MIN: Duration = Duration::from_secs(1);
const NOT_CONFIRMED: &str = "What goes into a pipe comes again until you run `postern confirm NUMBER`, with the \
    number of the last line that you have stored. Set POSTERN_CONFIRM=printed to erase each line as it is read.";
const FILES_TO_COME: &str =
    "some files have not come whole; `postern files` lists them, and the next recv --save goes on";
const FILES_UNSAVED: &str =
    "some files could not be saved; `postern files` lists them, and the next recv --save tries again";

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Stay connected after catching up, until stopped or --timeout
    #[arg(long)]
    follow: bool,
    /// Also save each payload in this folder, under its bundle's id, and fetch attached files into it
    #[arg(long, value_name = "DIR")]
    save: Option<PathBuf>,
    /// What erases the lines that go into a pipe. A terminal and a file need no confirmation
    #[arg(long, env = "POSTERN_CONFIRM", value_enum, default_value_t, ignore_case = true)]
    confirm: Confirmation,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
enum Confirmation {
    /// The reader runs `postern confirm NUMBER`
    #[default]
    Reader,
    /// Reading a line does, so a reader that dies loses what it had buffered
    Printed,
}

/// An event, and the number that confirms it.
type Item = (Option<u64>, Event);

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
    if !device.consumers()?.is_empty() {
        return Err(Error::NEEDS_CONSUMER.into());
    }
    let saver = options.save.as_ref().map(|folder| Saver::new(&device, folder, out)).transpose()?;
    device.put_files_off(options.save.is_none())?;
    device.follow()?;
    let endless = options.follow && context.chosen_timeout.is_none();
    let reader = Reader::of_stdout((!endless).then(|| context.timeout().max(READER_TIME_MIN)))?;
    let reader_confirms = reader.is_fleeting() && options.confirm == Confirmation::Reader;
    let teller = Teller {
        device: &device,
        saver,
        reader,
        reader_confirms,
        has_warned: Cell::new(false),
        options,
        out,
    };
    let mut deadline = Instant::now() + context.timeout();
    let (mut traffic, mut caught_up, mut has_told) = (0, false, false);
    loop {
        let wait = if endless { FOLLOW_WAIT } else { deadline.saturating_duration_since(Instant::now()) };
        let items = teller.next_items(wait)?;
        teller.tell_news(&items)?;
        has_told |= items.iter().any(|(number, _)| number.is_some());
        let events = Vec::from_iter(items.into_iter().map(|(_, event)| event));
        if !options.follow && events.contains(&Event::CaughtUp) {
            teller.await_files(deadline, context)?;
            finish_sending(&device, deadline, out)?;
            // Those of the bundles that have come meanwhile.
            teller.await_files(deadline, context)?;
            teller.tell_late_mail()?;
            teller.tell_outcomes()?;
            teller.check_files()?;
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
            teller.tell_late_mail()?;
            return teller.check_files();
        } else {
            let delay = status.delay.unwrap_or(Delay::Collecting);
            let why = device.with_link_failure("not caught up: there may be more");
            teller.tell_outcomes()?;
            let (line, text) = render_delay(delay);
            out.result(&line, text)?;
            return Err(unfinished(why));
        }
    }
}

/// What `send` left queued goes with this connection, and the receipts that relays have come with it.
fn finish_sending(device: &Client, deadline: Instant, out: Output) -> Result<()> {
    if device.status().queued
        || device.awaits_receipts()
        || !device.sent_files()?.is_empty()
        || device.seeks_lost_files()?
    {
        let timeout = deadline.saturating_duration_since(Instant::now());
        if device.sync(SyncLimits { timeout, bytes: None, collect: false })? != Synced::Done
            && device.status().queued
        {
            out.hint(super::STILL_QUEUED);
        }
    }
    Ok(())
}

/// Prints events, and confirms those that are safe with the reader. So a kill repeats some, and loses none.
struct Teller<'a> {
    device: &'a Client,
    saver: Option<Saver<'a>>,
    reader: Reader,
    /// Nothing tells what a pipe's reader has stored, and what is only in its buffer.
    reader_confirms: bool,
    has_warned: Cell<bool>,
    options: &'a Options,
    out: Output,
}

impl Teller<'_> {
    /// The device's events, and now and then the end of a file that could not be saved.
    fn next_items(&self, wait: Duration) -> Result<Vec<Item>> {
        let retry_in = self.saver.as_ref().and_then(Saver::time_to_retry);
        let count = if self.reader.is_file() && self.saver.is_none() { BATCH_INTO_FILE } else { BATCH };
        let mut items = self.device.next_numbered_events(count, wait.min(retry_in.unwrap_or(wait)))?;
        if let Some(saver) = &self.saver {
            items.extend(saver.next_to_retry()?.map(|file| (None, Event::File(file))));
        }
        Ok(items)
    }

    /// For the end of a run that has all bundles.
    fn check_files(&self) -> Result<()> {
        let why = match &self.saver {
            Some(saver) if !saver.has_saved_all()? => FILES_UNSAVED,
            _ if !self.has_all_files()? => FILES_TO_COME,
            _ => return Ok(()),
        };
        self.out
            .result(&Line::Delayed { reason: "files".into() }, "All bundles have come, but not all files.")?;
        Err(unfinished(why))
    }

    /// Of those that are wanted, and that relays do not hold.
    fn has_all_files(&self) -> Result<bool> {
        let is_missing = |file: &IncomingFile| matches!(file.state, FileState::Coming | FileState::NoRoom);
        Ok(self.saver.is_none() || !self.device.files()?.iter().any(is_missing))
    }

    /// For once the device is caught up.
    fn await_files(&self, deadline: Instant, context: &Context) -> Result<()> {
        let mut transfer = None;
        while self.saver.is_some() {
            let files = self.device.files()?;
            let coming = || files.iter().filter(|file| file.state == FileState::Coming);
            if coming().next().is_none() {
                break;
            }
            let transfer = transfer.get_or_insert_with(|| Transfer::begin("Fetching", self.device, deadline));
            transfer.show(coming().map(|file| (file.received_bytes, file.info.bytes)));
            let Some(left) = transfer.time_left(self.device, context) else { break };
            self.tell_news(&self.device.next_numbered_events(BATCH, left)?)?;
        }
        Ok(())
    }

    fn tell_news(&self, items: &[Item]) -> Result<()> {
        // These are told last. A receipt that is on its way may replace a hold.
        let is_for_the_end = |item: &&Item| match item {
            (None, Event::Delivery(delivery)) => delivery.state == State::Held,
            (_, event) => *event == Event::CaughtUp,
        };
        self.tell(items.iter().filter(|item| self.options.follow || !is_for_the_end(item)))?;
        if items.contains(&(None, Event::Revoked)) {
            self.tell_outcomes()?;
            bail!(Error::Revoked);
        }
        Ok(())
    }

    /// What has come since the verdict is signed for, so no relay would wake the phone for it.
    fn tell_late_mail(&self) -> Result<()> {
        self.device.go_offline();
        loop {
            match &self.device.next_numbered_events(BATCH, Duration::ZERO)?[..] {
                [] => return Ok(()),
                items => self.tell_news(items)?,
            }
        }
    }

    fn tell<'i>(&self, items: impl IntoIterator<Item = &'i Item>) -> Result<()> {
        if self.reader_confirms { self.tell_by_number(items) } else { self.tell_and_confirm(items) }
    }

    fn tell_and_confirm<'i>(&self, items: impl IntoIterator<Item = &'i Item>) -> Result<()> {
        let (mut through, mut outcomes) = (None, Vec::new());
        let printed = items.into_iter().try_for_each(|item @ (number, event)| {
            self.print(None, event)?;
            self.reader.await_taken()?;
            through = number.or(through);
            outcomes.extend(unnumbered_outcome(item));
            Ok(())
        });
        if through.is_some() || !outcomes.is_empty() {
            self.reader.save()?;
            through.map(|number| self.device.confirm(number)).transpose()?;
            self.device.confirm_outcomes(&outcomes)?;
        }
        printed
    }

    /// An outcome is printed once it has come round again, with a number.
    fn tell_by_number<'i>(&self, items: impl IntoIterator<Item = &'i Item>) -> Result<()> {
        let mut outcomes = Vec::new();
        for item @ (number, event) in items {
            if number.is_some() && !self.has_warned.replace(true) {
                self.out.note(NOT_CONFIRMED);
            }
            match unnumbered_outcome(item) {
                Some(outcome) => outcomes.push(outcome),
                None => self.print(*number, event)?,
            }
        }
        if outcomes.is_empty() {
            return Ok(());
        }
        match self.device.number_outcomes(&outcomes) {
            // They stay as they are, and must not keep back the items whose confirmation would make room.
            Err(Error::DiskFull) => Ok(()),
            numbered => Ok(numbered?),
        }
    }

    /// Those that have not come as events yet.
    fn tell_outcomes(&self) -> Result<()> {
        let outcomes = self.device.outcomes()?.into_iter();
        let items = Vec::from_iter(outcomes.map(|outcome| (None, Event::Delivery(outcome))));
        items.chunks(BATCH).try_for_each(|items| self.tell(items))?;
        if self.reader_confirms {
            self.device.go_offline();
            while let items @ [_, ..] = &self.device.next_numbered_events(BATCH, Duration::ZERO)?[..] {
                self.tell(items.iter().filter(|(number, _)| number.is_some()))?;
            }
        }
        Ok(())
    }

    fn print(&self, number: Option<u64>, event: &Event) -> Result<()> {
        match (event, &self.options.save) {
            (Event::Bundle(bundle), Some(dir)) => {
                postern_net::write_secret(&dir.join(bundle.id.to_string()), &bundle.payload)?;
                self.print_line(number, event)
            }
            (Event::File(file), _) if number.is_none() && self.device.file(file.number)?.is_none() => Ok(()),
            // Its line comes again until the reader has confirmed it, or has taken the file away.
            (Event::File(file), _)
                if file.state == FileState::Delivered && self.device.file(file.number)?.is_none() =>
            {
                let mut folders = self.options.save.iter().cloned().chain(self.device.folders()?);
                let Some(folder) = folders.find(|it| path_in(it, file).try_exists().unwrap_or(true)) else {
                    return Ok(());
                };
                self.print_line_for(Some(&folder), number, event)
            }
            (Event::File(file), _) if file.state == FileState::Delivered => {
                let Some(state) = self.saver.as_ref().map(|it| it.save(file)).transpose()?.flatten() else {
                    return Ok(());
                };
                self.tell_end_of_file(number, &Event::File(IncomingFile { state, ..file.clone() }))
            }
            (Event::File(file), _) if file.state.is_end() => self.tell_end_of_file(number, event),
            (Event::FileDelivery(file), _) if file.outcome.is_some() => self.tell_end_of_file(number, event),
            _ => self.print_line(number, event),
        }
    }

    /// For a reader who confirms, it is printed once it has come round again, with a number.
    fn tell_end_of_file(&self, number: Option<u64>, end: &Event) -> Result<()> {
        if self.reader_confirms && number.is_none() {
            let start = Instant::now();
            let folder = self
                .options
                .save
                .as_ref()
                .filter(|_| matches!(end, Event::File(it) if it.state == FileState::Delivered));
            let noted = folder.map_or(Ok(()), |it| self.device.note_folder(it));
            match (noted.and_then(|()| self.device.number_end_of_file(end)), end, &self.saver) {
                // To remove it would sign for it, though no reader has confirmed it.
                (Err(error @ Error::DiskFull), Event::File(file), Some(saver))
                    if file.state == FileState::Delivered =>
                {
                    saver.put_off(file, &error, start)
                }
                (Err(Error::DiskFull), ..) => {}
                (numbered, ..) => numbered?,
            }
            return Ok(());
        }
        self.print_line(number, end)?;
        if number.is_none() {
            self.reader.await_taken()?;
            self.reader.save()?;
        }
        match end {
            Event::File(file) => self.device.remove_file(file.number)?,
            Event::FileDelivery(file) => self.device.confirm_file_outcomes(file.outcome.as_slice())?,
            _ => {}
        }
        Ok(())
    }

    fn print_line(&self, number: Option<u64>, event: &Event) -> Result<()> {
        self.print_line_for(self.options.save.as_deref(), number, event)
    }

    /// With the folder that a whole file is in.
    fn print_line_for(&self, folder: Option<&Path>, number: Option<u64>, event: &Event) -> Result<()> {
        let Some((line, text)) = render(event, folder, self.options, self.out) else { return Ok(()) };
        let label = number.map(|number| format!("[{number}] ")).unwrap_or_default();
        self.reader.print(self.out.line(&Numbered { line, number }, label + &text)?)?;
        if *event == Event::Delayed(Delay::Unreachable) {
            self.device.link_failure().into_iter().for_each(|failure| self.out.hint(format!("({failure})")));
        }
        Ok(())
    }
}

fn unnumbered_outcome(item: &Item) -> Option<Delivery> {
    match item {
        (None, Event::Delivery(delivery)) if delivery.state != State::Accepted => Some(delivery.clone()),
        _ => None,
    }
}

/// The event's line for programs and for people, if it has one.
fn render<'e>(
    event: &'e Event,
    folder: Option<&Path>,
    options: &Options,
    out: Output,
) -> Option<(Line<'e>, String)> {
    let line = Line::of(event, |file| Some(path_in(folder?, file).display().to_string()))?;
    let text = match event {
        Event::Delayed(_) if !options.follow => return None,
        Event::Joined | Event::JoinRefused { .. } | Event::Revoked => return None,
        _ if out.json => String::new(),
        Event::Bundle(bundle) => describe(bundle, options.save.is_some()),
        Event::Skipped(Skipped { from, count: skipped, reason, at_least, .. }) => {
            let what = match (*skipped, at_least) {
                (0, false) => "notice".into(),
                (0, true) => "bundles may have been skipped".into(),
                (_, false) => format!("{} skipped", count(*skipped, "bundle")),
                (_, true) => format!("at least {} skipped", count(*skipped, "bundle")),
            };
            format!("({from}: {what}: {})", reason.code())
        }
        Event::Held { from, count: held, reason } => {
            format!("({from}: {} held: {reason})", count(*held, "bundle"))
        }
        Event::Delivery(Delivery { id, to, state }) => {
            let why = super::failure(*state).map(|why| format!(": {why}")).unwrap_or_default();
            format!("(to {to}: {id} {}{why})", state.code())
        }
        Event::File(IncomingFile { from, number, info, state, .. }) => match &line {
            Line::File(whole) => format!("({from}: file {number}, {}: saved as {})", info.name, whole.path),
            _ => format!("({from}: file {number}, {}: {state})", info.name),
        },
        Event::FileDelivery(FileDelivery { to, info, state, .. }) => {
            format!("(to {to}: the file {}: {state})", info.name)
        }
        Event::CaughtUp => "Caught up.".into(),
        Event::Delayed(delay) => render_delay(*delay).1,
    };
    Some((line, text))
}

fn render_delay(delay: Delay) -> (Line<'static>, String) {
    (Line::Delayed { reason: delay.code() }, format!("Delayed: {delay}."))
}

fn describe(
    Bundle { id, from, seq, payload, mission, sent_at, sent_after, late, maybe_late, files, urgent, .. }: &Bundle,
    saved: bool,
) -> String {
    let message = Message::read(payload);
    let body = match &message {
        // Indented, so that a payload cannot pose as a line from another sender.
        Some(message) => message.text.trim_end_matches('\n').replace('\n', "\n    "),
        None if saved => format!("({}, saved as {id})", count(payload.len(), "byte")),
        None => format!("(not text; in base64) {}", BASE64_STANDARD.encode(payload)),
    };
    let seq = match (late, maybe_late) {
        (true, _) => format!("{seq} (late: it may be older than what came before)"),
        (_, true) => {
            format!("{seq} (maybe late: its sender could not tell whether it is older than what came before)")
        }
        _ => seq.to_string(),
    };
    // Before the colon, where no text can pose as them.
    let mut marks = message.map(|message| describe_marks(&message, *id)).unwrap_or_default();
    if *urgent {
        marks.insert_str(0, ", URGENT");
    }
    if !files.is_empty() {
        let (bytes, hint) =
            (files.iter().map(|it| it.info.bytes).sum(), if saved { "" } else { " for --save to fetch" });
        marks += &format!(", with {} of {}{hint}", count(files.len(), "file"), human::bytes(bytes));
    }
    let when =
        sent_at.map(human::time).or(sent_after.map(|it| format!("some time after {}", human::time(it))));
    match mission.as_ref().zip(when) {
        Some((mission, when)) => format!("{from} #{seq} to {mission}, sent {when}{marks}: {body}"),
        None => format!("{from} #{seq}{marks}: {body}"),
    }
}

fn describe_marks(message: &Message, id: BundleId) -> String {
    let marks = [
        message.reply_to.map(|other| format!(", in reply to {other}")),
        message.ack.map(|other| format!(", acknowledges {other}")),
        message.ask_ack.then(|| format!(", asks for --ack {id}")),
    ];
    marks.into_iter().flatten().collect()
}
