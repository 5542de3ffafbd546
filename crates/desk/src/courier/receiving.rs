//! Turns the gateway's events into facts.

use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use postern_message::Message;
use postern_wire::{BundleId, Hash, Time};
use serde::Deserialize;

use super::files::{self, Download};
use super::{Reading, directory};
use crate::fact::{Content, CopyState, Fact, File, Notice, Report, Source, TEXT_CHARS_MAX};
use crate::health::Trouble;
use crate::{Desk, lock};

/// A gateway that hangs shows as a trouble after this long.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Receiver {
    /// The last step has succeeded, so this one may wait for an event.
    may_wait: bool,
    /// While the disk fails: how far the events have been searched for calls for help.
    searched: u64,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Numbered>,
    delayed: Option<String>,
    #[serde(default)]
    held: Vec<String>,
}

#[derive(Deserialize)]
struct Numbered {
    number: u64,
    event_id: Hash,
    #[serde(flatten)]
    event: Event,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Bundle(Bundle),
    File {
        id: BundleId,
        from: String,
        path: String,
        #[serde(flatten)]
        file: Listed,
    },
    FileSkipped {
        id: BundleId,
        from: String,
        #[serde(flatten)]
        file: Listed,
    },
    Skipped {
        from: String,
        count: u64,
        reason: String,
        #[serde(default)]
        at_least: bool,
    },
    Outcome {
        id: BundleId,
        to: String,
        state: CopyState,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Bundle {
    id: BundleId,
    from: String,
    payload_base64: String,
    mission: Option<String>,
    sent_at: Option<Time>,
    sent_after: Option<Time>,
    #[serde(default)]
    urgent: bool,
    #[serde(default)]
    files: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    bytes: u64,
    sha256: Hash,
    state: String,
}

pub(super) fn step(desk: &Desk, receiver: &mut Receiver) -> Result<()> {
    let (gateway, may_wait) = (&desk.gateway, std::mem::take(&mut receiver.may_wait));
    let after = lock(&gateway.reading).through;
    let page = read(desk, after, may_wait).inspect_err(|_| {
        let mut reading = lock(&gateway.reading);
        (*reading, receiver.searched) = (Reading { round: reading.round + 1, ..Reading::default() }, 0);
    })?;
    // Collecting is no delay: it is mail on its way.
    desk.health.note(Trouble::Delayed, page.delayed.filter(|reason| reason != "collecting"));
    if desk.history.book().held != page.held {
        desk.history.annotate(|book| book.held = page.held);
    }

    if let Some(last) = page.events.last().map(|event| event.number) {
        let downloads =
            store(desk, after, page.events).inspect_err(|_| _ = find_unstored_sos(desk, after, receiver))?;
        let mut reading = lock(&gateway.reading);
        reading.through = last;
        reading.downloads.extend(downloads);
        gateway.read.raise();
    }
    receiver.may_wait = true;
    Ok(())
}

fn read(desk: &Desk, after: u64, may_wait: bool) -> Result<Page> {
    let (after, wait) = (after.to_string(), if may_wait { "2" } else { "0" });
    let query = [("consumer", &*desk.gateway.consumer), ("after", &after), ("wait", wait)];
    let page: Page = desk.gateway.peer.get_within("/v1/events", &query, ANSWER_TIME_MAX)?;
    directory::learn_of(desk, page.events.iter().filter_map(|it| it.event.sender()))?;
    Ok(page)
}

/// Files are left to another thread, so that a large one holds up no report.
fn store(desk: &Desk, mut last: u64, events: Vec<Numbered>) -> Result<Vec<Download>> {
    let (mut facts, mut downloads) = (Vec::new(), Vec::new());
    for Numbered { number, event_id, event } in events {
        let before = std::mem::replace(&mut last, number);
        if desk.history.book().has_seen(event_id) {
            continue;
        }
        let source = |from| source_of(desk, event_id, from);
        match event {
            Event::Bundle(bundle) => {
                let (source, mut report, whole) = open(desk, event_id, bundle)?;
                if let Some((name, bytes)) = whole {
                    let content = files::store_pieces(desk, &bytes[..])?.0;
                    let (bytes, sha256) = (bytes.len() as u64, Hash::of(&[&bytes]));
                    report.files.push(File { name: name.into(), bytes, sha256, content });
                }
                facts.push(Fact::Report(source, report));
            }
            Event::File { id, from, path, file } => {
                downloads.push(Download { before, path, source: source(from), id, file: file.coming() });
            }
            Event::FileSkipped { id, from, file } => {
                let content = Content::Missing(file.state.clone());
                facts.push(Fact::File(source(from), id, File { content, ..file.coming() }));
            }
            // The sender was restored from a backup, and nothing is lost.
            Event::Skipped { reason, .. } if reason == "branched" => {}
            Event::Skipped { from, count, reason, at_least } => {
                facts.push(Fact::Notice(source(from), Notice { count, at_least, reason }));
            }
            Event::Outcome { id, to, state } => match facts.last_mut() {
                Some(Fact::States(last, states)) if *last == id && states.contains_key(&state) => {
                    states.entry(state).or_default().push(to);
                }
                _ => facts.push(Fact::States(id, [(state, vec![to])].into())),
            },
            Event::Other => {}
        }
    }
    desk.history.writer().add(desk.clock.now(), facts)?;
    Ok(downloads)
}

/// A full disk must not silence a call for help. It stays with the gateway, and shows from memory meanwhile.
fn find_unstored_sos(desk: &Desk, stored: u64, receiver: &mut Receiver) -> Result<()> {
    loop {
        let events = read(desk, stored.max(receiver.searched), false)?.events;
        let Some(last) = events.last().map(|event| event.number) else { return Ok(()) };
        for Numbered { event_id, event, .. } in events {
            if let Event::Bundle(bundle) = event
                && let (source, report, _) = open(desk, event_id, bundle)?
                && report.message.sos
            {
                desk.history.annotate(|book| book.note_unstored_sos(source, report));
            }
        }
        receiver.searched = last;
    }
}

/// A name, and a payload that is not text or is too long to show.
type Whole = (&'static str, Vec<u8>);

fn open(desk: &Desk, event: Hash, bundle: Bundle) -> Result<(Source, Report, Option<Whole>)> {
    let Bundle { id, from, payload_base64, mission, sent_at, sent_after, urgent, files } = bundle;
    let payload = BASE64_STANDARD.decode(payload_base64).context("the gateway has garbled a payload")?;
    let (mut message, whole) = match Message::read(&payload) {
        None => (Message::default(), Some(("message.bin", payload))),
        Some(mut message) => {
            let end = message.text.char_indices().nth(TEXT_CHARS_MAX).map(|(end, _)| end);
            let whole = end.map(|end| {
                let start = message.text[..end].into();
                ("message.txt", std::mem::replace(&mut message.text, start).into_bytes())
            });
            (message, whole)
        }
    };
    // Only the sender's name is proved, so only that is shown.
    (message.by, message.taken_up) = (None, false);
    let mut source = source_of(desk, event, from);
    match mission {
        Some(mission) if !message.sos => source.missions = vec![mission],
        mission => source.missions.extend(mission.filter(|it| !source.missions.contains(it))),
    }
    let (is_sent_after, files) = (sent_after.is_some(), files.into_iter().map(Listed::coming).collect());
    Ok((source, Report { id, message, urgent, sent_at: sent_at.or(sent_after), is_sent_after, files }, whole))
}

fn source_of(desk: &Desk, event: Hash, from: String) -> Source {
    let book = desk.history.book();
    let missions = book.contact(&from, &book.scope(None)).map(|(_, missions)| missions).unwrap_or_default();
    Source { event, from, missions }
}

impl Event {
    fn sender(&self) -> Option<&str> {
        match self {
            Self::Bundle(Bundle { from, .. }) | Self::Skipped { from, .. } => Some(from),
            _ => None,
        }
    }
}

impl Listed {
    fn coming(self) -> File {
        File { name: self.name, bytes: self.bytes, sha256: self.sha256, content: Content::Coming }
    }
}
