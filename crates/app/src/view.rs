//! What the page shows. Each code in it has a text in `app/texts`.

mod files;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use files::{Files, ShownFile};
use postern_device_core::{Cancelled, Delay, Device, Mode, Pending, Reason, Result, State, Wait};
use postern_names::name_key;
use postern_wire::{BundleId, Time};
use serde::Serialize;

use crate::history::{Chat, Conversation, Entry, History, Kind, clip};
use crate::protocol::{Focus, Refusal};
use crate::session::Session;

/// A search finds the rest.
const CHATS_MAX: usize = 200;
const EXCERPT_CHARS: usize = 120;
const MEMBERS_NAMED_MAX: usize = 50;
/// Of those that are older than the entries in view.
const OLD_ASKS_MAX: usize = 20;

#[derive(Clone, PartialEq, Serialize)]
#[serde(tag = "screen", rename_all = "snake_case")]
pub(crate) enum View {
    Welcome,
    Locked { passkey: Option<String> },
    Joining { link: Link, is_refused: bool },
    Home(Box<Home>),
    Revoked,
    Failed { why: Refusal },
}

#[derive(Clone, PartialEq, Serialize)]
pub(crate) struct Home {
    name: String,
    link: Link,
    /// Messages that are still only on this phone, for some recipient who could get them.
    unsent: usize,
    unread: u64,
    is_woken: bool,
    fetches_unasked: bool,
    chats: Vec<Row>,
    has_more_chats: bool,
    open: Option<Open>,
}

#[derive(Clone, PartialEq, Serialize)]
pub(crate) struct Link {
    state: &'static str,
    /// For whoever is asked for help.
    detail: Option<String>,
    last_up_to_date: Option<Time>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Row {
    chat: Chat,
    unread: u64,
    wants_ack: bool,
    is_held: bool,
    last: Option<Entry>,
    /// Of the last entry, if that is this device's.
    tone: Option<Tone>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Open {
    chat: Chat,
    /// How many a message would reach, and the first of them.
    reach: usize,
    members: Vec<String>,
    is_held: bool,
    count: u64,
    read: u64,
    entries: Vec<Shown>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Shown {
    number: u64,
    entry: Entry,
    /// What it answers or acknowledges, if that is here.
    quote: Option<Entry>,
    /// Of what this device has sent: the entry, or its acknowledgement of it.
    fates: Vec<Fate>,
    /// One for each of the entry's.
    files: Vec<ShownFile>,
    can_ack: bool,
}

/// The recipients that are in one state.
#[derive(Clone, PartialEq, Serialize)]
struct Fate {
    tone: Tone,
    state: String,
    names: Vec<String>,
}

/// The worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Tone {
    Failed,
    Unsure,
    Waiting,
    Sent,
    Delivered,
    Acknowledged,
}

struct Viewer<'a> {
    device: &'a mut Device,
    history: &'a mut History,
    files: Files<'a>,
    /// Whom each chat reaches.
    reach: BTreeMap<Chat, Vec<String>>,
    held: BTreeSet<Chat>,
    pending: BTreeMap<(BundleId, String), Pending>,
}

pub(crate) fn of(session: &mut Session, focus: &Focus) -> Result<View> {
    let link = link_of(session);
    let Session { device, history, arrived, .. } = session;
    let Some(name) = device.status().name else {
        return Ok(View::Joining { link, is_refused: device.mode() == Mode::Offline });
    };
    let missions = device.missions()?.into_iter().map(|(name, to)| (Chat { kind: Kind::Mission, name }, to));
    let contacts = device.contacts()?.into_iter().map(|it| (Chat::with(&it.name), vec![it.name]));
    let outbox = device.outbox()?;
    let is_unsent = |it: &&Pending| it.state == State::Queued && it.waits_for != Wait::RecipientToJoin;
    let mut unsent = BTreeSet::from_iter(outbox.iter().filter(is_unsent).map(|it| it.sent.id));
    let mut viewer = Viewer {
        files: Files::new(device, history, arrived)?,
        history,
        reach: missions.chain(contacts).collect(),
        held: device.held_senders().into_iter().map(Chat::with).collect(),
        pending: outbox.into_iter().map(|it| ((it.sent.id, it.to.clone()), it)).collect(),
        device,
    };
    let has_left = |copy: &&_| viewer.pending.get(*copy).is_none_or(|it| it.state != State::Queued);
    unsent.extend(viewer.files.queued().filter(has_left).map(|(id, _)| *id));
    let conversations = viewer.history.conversations()?;
    let (chats, has_more_chats) = viewer.rows(&conversations, &focus.search)?;
    Ok(View::Home(Box::new(Home {
        name,
        link,
        unsent: unsent.len(),
        unread: conversations.iter().map(|it| it.count - it.read).sum(),
        fetches_unasked: viewer.history.fetches_unasked()?,
        is_woken: viewer.device.settings().wake_token.as_ref().is_some_and(|token| !token.is_empty()),
        chats,
        has_more_chats,
        open: focus.chat.as_ref().map(|chat| viewer.open(chat, focus.entries)).transpose()?,
    })))
}

fn link_of(session: &mut Session) -> Link {
    let delay = session.delay();
    let state = match delay {
        None => "up_to_date",
        Some(Delay::Unreachable) if session.is_connecting() => "connecting",
        Some(Delay::Unreachable) => "offline",
        Some(Delay::Collecting) => "collecting",
        Some(Delay::DiskFull) => "storage_full",
        Some(Delay::Store) => "storage_failed",
        Some(Delay::Relay(Reason::Suspended)) => "suspended",
        Some(Delay::Relay(Reason::UpdateNeeded)) => "update_needed",
        Some(Delay::Relay(Reason::Superseded)) => "elsewhere",
        Some(Delay::Relay(_)) => "delayed",
    };
    Link {
        state,
        detail: delay.filter(|_| state == "delayed").map(Delay::code),
        last_up_to_date: delay.and(session.last_up_to_date),
    }
}

impl Viewer<'_> {
    /// What waits to be acknowledged, then the latest, then the missions and contacts with nothing said yet.
    fn rows(&mut self, conversations: &[Conversation], search: &str) -> Result<(Vec<Row>, bool)> {
        let mut chats =
            BTreeMap::from_iter(self.reach.keys().chain(&self.held).map(|chat| (chat.clone(), None)));
        chats.extend(conversations.iter().map(|it| (it.chat.clone(), Some(it))));
        let search = name_key(search.trim());
        let mut found = Vec::from_iter(
            chats
                .into_iter()
                .filter(|(chat, _)| search.is_empty() || name_key(&chat.name).contains(&*search)),
        );
        found.sort_by_cached_key(|(_, known)| Reverse(known.map(|it| (self.wants_ack(it), it.recency))));
        let has_more = found.len() > CHATS_MAX;
        let rows = found.into_iter().take(CHATS_MAX).map(|(chat, known)| self.row(chat, known));
        Ok((rows.collect::<Result<_>>()?, has_more))
    }

    fn row(&mut self, chat: Chat, known: Option<&Conversation>) -> Result<Row> {
        let is_held = self.held.contains(&chat);
        let Some(conversation) = known else {
            return Ok(Row { chat, unread: 0, wants_ack: false, is_held, last: None, tone: None });
        };
        let last = self.history.entry(conversation, conversation.count)?.map(excerpt);
        let own = last.as_ref().filter(|entry| entry.from.is_none()).and_then(|entry| entry.id);
        let tone = self
            .fates(conversation, own, last.as_ref().map_or(0, |entry| entry.files.len()))?
            .0
            .first()
            .map(|fate| fate.tone);
        let (unread, wants_ack) = (conversation.count - conversation.read, self.wants_ack(conversation));
        Ok(Row { chat, unread, wants_ack, is_held, last, tone })
    }

    /// What cannot be acknowledged stands out only until it is read.
    fn wants_ack(&self, conversation: &Conversation) -> bool {
        conversation.asks.iter().any(|(number, from)| *number > conversation.read || self.reaches(from))
    }

    fn reaches(&self, name: &str) -> bool {
        self.reach.contains_key(&Chat::with(name))
    }

    fn open(&mut self, chat: &Chat, latest: u64) -> Result<Open> {
        let (conversation, mut entries) = (self.history.conversation(chat)?, Vec::new());
        if let Some(conversation) = &conversation {
            let first = conversation.count.saturating_sub(latest) + 1;
            let old_asks = conversation.asks.range(..first).filter(|(_, from)| self.reaches(from));
            let old_asks = Vec::from_iter(old_asks.map(|(number, _)| *number).take(OLD_ASKS_MAX));
            for number in old_asks.into_iter().chain(first..=conversation.count) {
                entries.push(self.shown(conversation, number)?);
            }
        }
        let (count, read) = conversation.map_or((0, 0), |it| (it.count, it.read));
        let members = self.reach.get(chat).map_or(&[][..], Vec::as_slice);
        Ok(Open {
            chat: chat.clone(),
            reach: members.len(),
            members: members.iter().take(MEMBERS_NAMED_MAX).cloned().collect(),
            is_held: self.held.contains(chat),
            count,
            read,
            entries,
        })
    }

    fn shown(&mut self, conversation: &Conversation, number: u64) -> Result<Shown> {
        let entry = self.history.entry(conversation, number)?.unwrap_or_default();
        let quoted = entry.message.reply_to.or(entry.message.ack);
        let quote = quoted.map(|id| self.history.entry_of(id)).transpose()?.flatten().map(excerpt);
        let (sent, file_count) =
            if entry.from.is_none() { (entry.id, entry.files.len()) } else { (entry.own_ack, 0) };
        let (fates, mut files) = self.fates(conversation, sent, file_count)?;
        for number in entry.files.iter().filter_map(|file| file.number) {
            files.push(self.files.received(self.device, number)?);
        }
        let can_ack = entry.message.ask_ack
            && entry.from.as_ref().is_some_and(|from| self.reaches(from))
            && fates.iter().all(|fate| fate.tone <= Tone::Unsure);
        Ok(Shown { number, entry, quote, fates, files, can_ack })
    }

    /// Of a sent bundle, and of each of its files. It has got only as far as the last of them.
    fn fates(
        &mut self,
        conversation: &Conversation,
        sent: Option<BundleId>,
        file_count: usize,
    ) -> Result<(Vec<Fate>, Vec<ShownFile>)> {
        let Some(id) = sent else { return Ok(Default::default()) };
        let (mut fates, mut files) = (Vec::new(), vec![ShownFile::default(); file_count]);
        let stopping = if file_count > 0 { self.stopping(id) } else { Vec::new() };
        for copy in self.history.copies(conversation, id)? {
            // The outbox knows what a copy waits for, and of an acceptance whose event a kill has lost.
            let own = match self.pending.get(&(id, copy.to.clone())) {
                _ if copy.acknowledged => "acknowledged",
                Some(Pending { state: State::Queued, waits_for, .. }) => queued_as(*waits_for),
                Some(pending) => pending.state.code(),
                None => &copy.state,
            };
            let (mut state, has_left) = (own, tone_of(own) >= Tone::Sent);
            let is_stopping = stopping.contains(&copy.to);
            for (index, file) in files.iter_mut().enumerate().filter(|_| has_left && !is_stopping) {
                let with_file = match self.files.sent(id, &copy, index) {
                    ("delivered", _) => continue,
                    ("accepted", _) => "files_waiting",
                    ("queued", bytes) => {
                        file.done_bytes =
                            if file.state.is_empty() { bytes } else { bytes.min(file.done_bytes) };
                        file.state = "queued";
                        "files_going"
                    }
                    (end, _) => {
                        add(&mut file.fates, end, &copy.to);
                        if tone_of(end) == Tone::Unsure { "files_unknown" } else { "files_missing" }
                    }
                };
                state = std::cmp::min_by_key(state, with_file, |it| tone_of(it));
            }
            let state = if is_stopping { "checking" } else { state };
            add(&mut fates, state, &copy.to);
            if copy.acknowledged && state != own {
                add(&mut fates, own, &copy.to);
            }
        }
        Ok((fates, files))
    }

    /// The recipients from whom it is being taken back. None for a bundle that the device has forgotten.
    fn stopping(&mut self, id: BundleId) -> Vec<String> {
        let answers = self.device.cancellations(id, &[]).into_iter().flatten();
        answers.filter(|it| it.answer == Cancelled::Pending).map(|it| it.to).collect()
    }
}

/// Keeps the worst first.
fn add(fates: &mut Vec<Fate>, state: &str, name: &str) {
    let tone = tone_of(state);
    match fates.binary_search_by(|fate| (fate.tone, &fate.state[..]).cmp(&(tone, state))) {
        Ok(at) => fates[at].names.push(name.into()),
        Err(at) => fates.insert(at, Fate { tone, state: state.into(), names: vec![name.into()] }),
    }
}

fn queued_as(wait: Wait) -> &'static str {
    match wait {
        Wait::RecipientToJoin => "queued_unjoined",
        Wait::Grant | Wait::Held | Wait::Retry(Reason::Suspended | Reason::GrantLapsed) => "queued_barred",
        Wait::Custodians => "checking",
        _ => "queued",
    }
}

fn tone_of(state: &str) -> Tone {
    match state {
        "acknowledged" => Tone::Acknowledged,
        "delivered" => Tone::Delivered,
        "accepted" | "files_waiting" => Tone::Sent,
        "queued" | "queued_unjoined" | "queued_barred" | "checking" | "held" | "files_going" => Tone::Waiting,
        "unknown" | "in_doubt" | "files_unknown" => Tone::Unsure,
        _ => Tone::Failed,
    }
}

fn excerpt(mut entry: Entry) -> Entry {
    entry.message.text.truncate(clip(&entry.message.text, EXCERPT_CHARS).len());
    entry
}
