//! What the page shows. Each code in it has a text in `app/texts`.

mod expiries;
mod files;
mod finding;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use expiries::Expiries;
use expiries::{Lapse, Now};
use files::{Files, ShownFile};
pub(crate) use finding::Finder;
use finding::{Found, folded};
use postern_device_core::{Cancelled, Delay, Device, Mode, Pending, Reason, Result, State, Wait};
use postern_wire::{BundleId, Time};
use serde::Serialize;

use crate::conversation::Conversation;
use crate::history::{Chat, Entry, History, Kind, LateStop, Mark, Place, Recipient, Written, clip};
use crate::missions::reach_of;
use crate::preferences::Preferences;
use crate::protocol::{Focus, Refusal};
use crate::sending::set_aside_places;
use crate::session::Session;
use crate::sos::OpenCall;

/// A search finds the rest.
const CHATS_MAX: usize = 200;
/// A call that names more would crowd a small screen.
const CHATS_NAMED_MAX: usize = 3;
const EXCERPT_CHARS: usize = 120;
const MEMBERS_NAMED_MAX: usize = 50;
/// They show wherever in the conversation she is.
const LATEST_ENTRIES: usize = 50;

#[derive(Clone, PartialEq, Serialize)]
#[serde(tag = "screen", rename_all = "snake_case")]
pub(crate) enum View {
    Welcome,
    Locked { passkey: Option<String>, sends_sos: bool, has_sos_failed: bool },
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
    preferences: Preferences,
    /// Whom an SOS would call.
    sos_reach: Names,
    open_sos: Option<OpenSos>,
    has_unsent_sos: bool,
    chats: Vec<Row>,
    has_more_chats: bool,
    found: Vec<Found>,
    has_found_more: bool,
    /// One for each kind of call in the conversations besides the open one. No search hides them.
    elsewhere: Vec<Elsewhere>,
    /// The conversations whose stored drafts she has tried to send.
    refused: Vec<Chat>,
    open: Option<Open>,
}

/// The first few, and how many more there are.
#[derive(Clone, PartialEq, Serialize)]
struct Names {
    names: Vec<String>,
    more: usize,
}

#[derive(Clone, PartialEq, Serialize)]
struct OpenSos {
    /// Of the copy that has got furthest.
    tone: Tone,
    /// Each device that has taken it up, with the person that it has named.
    takers: Vec<(String, Option<String>)>,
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
    /// The number of its latest entry.
    count: u64,
    unread: u64,
    call: Option<Call>,
    is_held: bool,
    last: Option<Entry>,
    /// Of the last entry, if that is this device's.
    tone: Option<Tone>,
    givers: Names,
}

#[derive(Clone, PartialEq, Serialize)]
struct Elsewhere {
    /// Where the call leads to.
    first: Row,
    /// Of the first few conversations that have it, and how many more do.
    names: Vec<String>,
    more: usize,
    /// In all of them.
    unread: u64,
}

/// Why an entry wants her attention, the most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    /// Another's, until she has taken it up or left it to others. If she cannot answer, until she has read it.
    Sos,
    /// What cannot be acknowledged stands out only until it is read.
    Urgent,
    Acknowledge,
    Unstopped,
    StoppedLate,
    Unsent,
    Undelivered,
    Unsure,
    Unread,
}

#[derive(Clone, PartialEq, Serialize)]
struct Open {
    chat: Chat,
    /// How many a message would reach, and the first of them.
    reach: usize,
    members: Vec<String>,
    /// Who can give her orders in a mission.
    givers: Names,
    is_held: bool,
    awaits_sender: bool,
    count: u64,
    unread: u64,
    /// With their entries' numbers.
    calls: Vec<(Call, u64)>,
    entries: Vec<Shown>,
    written: Written,
    /// What that answers, if it is here.
    written_quote: Option<Entry>,
}

#[derive(Clone, PartialEq, Serialize)]
struct Shown {
    number: u64,
    entry: Entry,
    is_unread: bool,
    /// Entries just before it are not shown.
    follows_gap: bool,
    /// What it answers or acknowledges, if that is here.
    quote: Option<Entry>,
    /// Of what this device has sent: the entry, or its acknowledgement of it.
    fates: Vec<Fate>,
    /// One for each of the entry's.
    files: Vec<ShownFile>,
    lapse: Option<Lapse>,
    /// To its sender alone.
    can_reply: bool,
    can_ack: bool,
    /// It is another's SOS, and calls her.
    can_leave: bool,
    /// It has failed, and calls her until she sends it again or leaves it.
    can_dismiss: bool,
    /// The device still has its files, to send them again.
    is_kept: bool,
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
    Replaced,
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
    /// Who can give her orders in each mission.
    givers: BTreeMap<Chat, Vec<String>>,
    finder: &'a mut Finder,
    held: BTreeSet<Chat>,
    /// Those that only their senders hold up.
    awaited: BTreeSet<Chat>,
    pending: BTreeMap<(BundleId, String), Pending>,
    set_aside: BTreeSet<Place>,
    older_asks: BTreeMap<Place, String>,
    now: Now,
    /// The open orders that are out of date, and so call her no more than other messages.
    lapsed: BTreeSet<Place>,
    /// The open ones that are calls for help.
    others_sos: BTreeSet<Place>,
    /// Of what she has sent.
    own_calls: Vec<(Place, Call)>,
}

pub(crate) fn of(session: &mut Session, focus: &Focus) -> Result<View> {
    let link = link_of(session);
    let Some(name) = session.device.status().name else {
        return Ok(View::Joining { link, is_refused: session.device.mode() == Mode::Offline });
    };
    let conversations = session.history.conversations()?;
    let has_unsent_sos = session.has_unsent_sos()?;
    let mut viewer = Viewer::new(session, &conversations)?;
    let is_unsent = |it: &&Pending| it.state == State::Queued && it.waits_for != Wait::RecipientToJoin;
    let mut unsent = BTreeSet::from_iter(viewer.pending.values().filter(is_unsent).map(|it| it.sent.id));
    let has_left = |copy: &&_| viewer.pending.get(*copy).is_none_or(|it| it.state != State::Queued);
    unsent.extend(viewer.files.queued().filter(has_left).map(|(id, _)| *id));
    let (chats, has_more_chats) = viewer.rows(&conversations, &focus.search)?;
    let (found, has_found_more) = viewer.found(&conversations, focus)?;
    Ok(View::Home(Box::new(Home {
        name,
        link,
        unsent: unsent.len(),
        unread: conversations.iter().map(Conversation::unread).sum(),
        fetches_unasked: viewer.history.fetches_unasked()?,
        is_woken: viewer.device.settings().wake_token.as_ref().is_some_and(|token| !token.is_empty()),
        preferences: viewer.history.preferences()?,
        sos_reach: Names::of(viewer.reach.get(&Chat::sos()), CHATS_NAMED_MAX),
        open_sos: viewer.open_sos()?,
        has_unsent_sos,
        chats,
        has_more_chats,
        found,
        has_found_more,
        elsewhere: viewer.elsewhere(&conversations, focus.chat.as_ref())?,
        refused: viewer.history.refused_chats()?,
        open: focus.chat.as_ref().map(|chat| viewer.open(chat, focus)).transpose()?,
    })))
}

/// The numbers of the entries that want more of her than to be read, and those of her open SOS.
pub(crate) fn calling(session: &mut Session, conversation: &Conversation) -> Result<BTreeSet<u64>> {
    let calls = Viewer::new(session, std::slice::from_ref(conversation))?.calls(conversation).into_iter();
    let sos = OpenCall::find(&mut session.history)?.filter(|it| it.conversation == conversation.id);
    let sos = sos.into_iter().flat_map(|it| it.bundles).map(|(number, _)| number);
    Ok(calls.filter(|(call, _)| *call < Call::Unread).map(|(_, number)| number).chain(sos).collect())
}

impl Names {
    fn of(all: Option<&Vec<String>>, most: usize) -> Self {
        let all = all.map_or(&[][..], Vec::as_slice);
        Self { names: all.iter().take(most).cloned().collect(), more: all.len().saturating_sub(most) }
    }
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

impl<'s> Viewer<'s> {
    fn new(session: &'s mut Session, conversations: &[Conversation]) -> Result<Self> {
        let now = Now { time: session.time(), is_authoritys: session.device.knows_time() };
        let Session { device, history, arrived, expiries, finder, .. } = session;
        let (older_asks, mut lapsed, mut others_sos) =
            (history.older_asks()?, BTreeSet::new(), BTreeSet::new());
        let asks = conversations.iter().flat_map(|it| it.asks.keys().map(|number| (it.id, *number)));
        for place in asks.chain(older_asks.keys().copied()) {
            let ask = expiries.ask_at(history, place)?;
            lapsed.extend(ask.has_lapsed(now).then_some(place));
            others_sos.extend(ask.is_sos.then_some(place));
        }
        let givers = device.order_givers()?.into_iter().map(|(name, from)| (Chat::mission(name), from));
        let set_aside = set_aside_places(device, history)?;
        let [held, awaited] = [device.held_senders(), device.awaited_senders()]
            .map(|names| BTreeSet::from_iter(names.into_iter().map(Chat::with)));
        let mut viewer = Self {
            files: Files::new(device, history, arrived)?,
            own_calls: set_aside.iter().map(|place| (*place, Call::Unsent)).collect(),
            set_aside,
            older_asks,
            now,
            lapsed,
            others_sos,
            reach: reach_of(device, history)?,
            givers: givers.collect(),
            finder,
            history,
            awaited: &awaited - &held,
            held: &held | &awaited,
            pending: device.outbox()?.into_iter().map(|it| ((it.sent.id, it.to.clone()), it)).collect(),
            device,
        };
        for (place, mark) in viewer.history.marks()? {
            let call = match mark {
                Mark::Unsent => Call::Unsent,
                Mark::Undelivered => Call::Undelivered,
                Mark::Unsure => Call::Unsure,
                Mark::Stopped => {
                    let Some(call) = viewer.call_of_stop(place)? else { continue };
                    call
                }
            };
            viewer.own_calls.push((place, call));
        }
        Ok(viewer)
    }

    fn call_of_stop(&mut self, place @ (conversation, _): Place) -> Result<Option<Call>> {
        let entry = self.history.entry_at(place)?.unwrap_or_default();
        if entry.late_stop == Some(LateStop::Calling) {
            return Ok(Some(Call::StoppedLate));
        }
        let (fates, _) = self.fates(conversation, entry.id, entry.files.len())?;
        Ok(fates
            .iter()
            .any(|fate| matches!(&fate.state[..], "stopping" | "unstopped"))
            .then_some(Call::Unstopped))
    }

    fn open_sos(&mut self) -> Result<Option<OpenSos>> {
        let Some(call) = OpenCall::find(self.history)? else { return Ok(None) };
        let mut tone = Tone::Failed;
        for (_, id) in call.bundles {
            tone =
                self.fates(call.conversation, Some(id), 0)?.0.iter().map(|it| it.tone).fold(tone, Tone::max);
        }
        let takers = call.copies.into_iter().filter(|it| it.acknowledged);
        Ok(Some(OpenSos { tone, takers: takers.take(CHATS_NAMED_MAX).map(|it| (it.to, it.by)).collect() }))
    }

    /// What is urgent or unsent, then the latest, then the missions and contacts with nothing said yet.
    fn rows(&mut self, conversations: &[Conversation], search: &str) -> Result<(Vec<Row>, bool)> {
        let silent = self.reach.keys().chain(self.givers.keys()).chain(&self.held);
        let mut chats =
            BTreeMap::from_iter(silent.filter(|it| it.kind != Kind::Sos).map(|it| (it.clone(), None)));
        chats.extend(conversations.iter().map(|it| (it.chat.clone(), Some(it))));
        let search = folded(search.trim());
        let mut found = Vec::from_iter(
            chats.into_iter().filter(|(chat, _)| search.is_empty() || folded(&chat.name).contains(&search)),
        );
        found.sort_by_cached_key(|(_, known)| {
            Reverse(known.map(|it| (self.call(it).is_some_and(|call| call < Call::Unread), it.recency)))
        });
        let has_more = found.len() > CHATS_MAX;
        let rows = found.into_iter().take(CHATS_MAX).map(|(chat, known)| self.row(chat, known));
        Ok((rows.collect::<Result<_>>()?, has_more))
    }

    fn elsewhere(&mut self, conversations: &[Conversation], open: Option<&Chat>) -> Result<Vec<Elsewhere>> {
        let mut others = Vec::from_iter(conversations.iter().filter(|it| Some(&it.chat) != open));
        others.sort_by_cached_key(|it| (self.asks(it).any(|(number, _)| it.is_unread(*number)), it.recency));
        let mut by_call = BTreeMap::<Call, Vec<&Conversation>>::new();
        for conversation in others.into_iter().rev() {
            // An order may stay open for long, and must not hide a failure behind it.
            let failures = self.own_calls.iter().filter(|((id, _), _)| *id == conversation.id);
            let calls = failures.map(|(_, call)| *call).chain(self.call(conversation));
            for call in BTreeSet::from_iter(calls) {
                by_call.entry(call).or_default().push(conversation);
            }
        }
        let describe = |(call, all): (Call, Vec<&Conversation>)| {
            Ok(Elsewhere {
                first: Row { call: Some(call), ..self.row(all[0].chat.clone(), Some(all[0]))? },
                names: all.iter().take(CHATS_NAMED_MAX).map(|it| it.chat.name.clone()).collect(),
                more: all.len().saturating_sub(CHATS_NAMED_MAX),
                unread: all.iter().map(|it| it.unread()).sum(),
            })
        };
        by_call.into_iter().map(describe).collect()
    }

    fn row(&mut self, chat: Chat, known: Option<&Conversation>) -> Result<Row> {
        let (is_held, givers) =
            (self.held.contains(&chat), Names::of(self.givers.get(&chat), CHATS_NAMED_MAX));
        let Some(conversation) = known else {
            return Ok(Row {
                chat,
                count: 0,
                unread: 0,
                call: None,
                is_held,
                last: None,
                tone: None,
                givers,
            });
        };
        let last =
            self.history.entry(conversation, conversation.numbers().next_back().unwrap_or(0))?.map(excerpt);
        let own = last.as_ref().filter(|entry| entry.from.is_none()).and_then(|entry| entry.id);
        let tone = self
            .fates(conversation.id, own, last.as_ref().map_or(0, |entry| entry.files.len()))?
            .0
            .first()
            .map(|fate| fate.tone);
        let (count, unread, call) = (conversation.count, conversation.unread(), self.call(conversation));
        Ok(Row { chat, count, unread, call, is_held, last, tone, givers })
    }

    fn call(&self, conversation: &Conversation) -> Option<Call> {
        self.calls(conversation).first().map(|(call, _)| *call)
    }

    /// The most pressing first, and of those the unread. Of plain unread entries it has only the first.
    fn calls(&self, conversation: &Conversation) -> Vec<(Call, u64)> {
        let asks = self.asks(conversation).filter_map(|(&number, from)| {
            let call = match self.reaches(from) {
                true => Call::Acknowledge,
                false => conversation.is_unread(number).then_some(Call::Urgent)?,
            };
            Some((
                if self.others_sos.contains(&(conversation.id, number)) { Call::Sos } else { call },
                number,
            ))
        });
        let own = self.own_calls.iter().filter(|((id, _), _)| *id == conversation.id);
        let mut calls = Vec::from_iter(asks.chain(own.map(|((_, number), call)| (*call, *number))));
        calls.extend(conversation.first_unread().map(|number| (Call::Unread, number)));
        calls.sort_by_key(|(call, number)| (*call, !conversation.is_unread(*number)));
        calls
    }

    fn asks<'a>(&'a self, conversation: &'a Conversation) -> impl Iterator<Item = (&'a u64, &'a String)> {
        let older = self.older_asks.range((conversation.id, 0)..=(conversation.id, u64::MAX));
        let all = older.map(|((_, number), from)| (number, from)).chain(&conversation.asks);
        all.filter(|(number, _)| !self.lapsed.contains(&(conversation.id, **number)))
    }

    fn reaches(&self, name: &str) -> bool {
        self.reach.contains_key(&Chat::with(name))
    }

    fn open(&mut self, chat: &Chat, focus: &Focus) -> Result<Open> {
        let conversation =
            self.history.conversation(chat)?.unwrap_or_else(|| Conversation::new(chat.clone(), 0));
        let (entries, written) = (self.entries(&conversation, focus)?, self.history.written(chat)?);
        let written_quote = self.quote(written.message.reply_to)?;
        let members = self.reach.get(chat).map_or(&[][..], Vec::as_slice);
        Ok(Open {
            chat: chat.clone(),
            reach: members.len(),
            members: members.iter().take(MEMBERS_NAMED_MAX).cloned().collect(),
            givers: Names::of(self.givers.get(chat), MEMBERS_NAMED_MAX),
            is_held: self.held.contains(chat),
            awaits_sender: self.awaited.contains(chat),
            count: conversation.count,
            unread: conversation.unread(),
            calls: self.calls(&conversation),
            entries,
            written,
            written_quote,
        })
    }

    fn entries(&mut self, conversation: &Conversation, focus: &Focus) -> Result<Vec<Shown>> {
        let numbers = Vec::from_iter(conversation.numbers());
        let middle = numbers.partition_point(|number| *number <= focus.anchor);
        let window = middle.saturating_sub(focus.before)..middle + focus.after;
        let shows = |index: &usize| window.contains(index) || index + LATEST_ENTRIES >= numbers.len();
        let shown = (0..numbers.len()).filter(shows);
        shown
            .map(|index| self.shown(conversation, numbers[index], index > 0 && !shows(&(index - 1))))
            .collect()
    }

    fn quote(&mut self, id: Option<BundleId>) -> Result<Option<Entry>> {
        Ok(id.map(|id| self.history.entry_of(id)).transpose()?.flatten().map(excerpt))
    }

    fn shown(&mut self, conversation: &Conversation, number: u64, follows_gap: bool) -> Result<Shown> {
        let entry = self.history.entry(conversation, number)?.unwrap_or_default();
        let quote = self.quote(entry.message.reply_to.or(entry.message.ack))?;
        let file_count = if entry.from.is_none() { entry.files.len() } else { 0 };
        let (fates, mut files) = self.fates(conversation.id, entry.sent(), file_count)?;
        for number in entry.files.iter().filter_map(|file| file.number) {
            files.push(self.files.received(self.device, number)?);
        }
        let can_reply = entry.from.as_ref().is_some_and(|from| self.reaches(from));
        let can_ack =
            entry.message.ask_ack && can_reply && fates.iter().all(|fate| fate.tone <= Tone::Unsure);
        let is_unread = conversation.is_unread(number);
        let can_dismiss = self.history.mark((conversation.id, number))?.is_some_and(|it| it != Mark::Stopped);
        let is_kept = match entry.id.filter(|_| can_dismiss) {
            Some(id) => !self.device.unsent_of(id)?.is_empty(),
            None => false,
        };
        Ok(Shown {
            number,
            lapse: self.now.lapse_of(&entry),
            can_reply,
            entry,
            is_unread,
            follows_gap,
            quote,
            fates,
            files,
            can_ack,
            can_leave: can_ack && self.others_sos.contains(&(conversation.id, number)),
            can_dismiss,
            is_kept,
        })
    }

    /// Of a sent bundle, and of each of its files. It has got only as far as the last of them.
    fn fates(
        &mut self,
        conversation: u64,
        sent: Option<BundleId>,
        file_count: usize,
    ) -> Result<(Vec<Fate>, Vec<ShownFile>)> {
        let Some(id) = sent else { return Ok(Default::default()) };
        let (mut fates, mut files) = (Vec::new(), vec![ShownFile::default(); file_count]);
        let place = self.history.place_of(id)?.unwrap_or_default();
        let is_set_aside = self.set_aside.contains(&place);
        let was_stopped = self.history.mark(place)? == Some(Mark::Stopped);
        // None for a bundle that the device has forgotten.
        let stops = if was_stopped || file_count > 0 {
            self.device.cancellations(id, &[]).unwrap_or_default()
        } else {
            Vec::new()
        };
        for copy in self.history.copies(conversation, id)? {
            // The outbox knows what a copy waits for, and of an acceptance whose event a kill has lost.
            let own = match self.pending.get(&(id, copy.to.clone())) {
                _ if copy.acknowledged => "acknowledged",
                _ if is_set_aside => "set_aside",
                _ if copy.is_on_old_phone && copy.is_sent_again => "old_phone_sent_again",
                _ if copy.is_on_old_phone => "old_phone",
                Some(Pending { state: State::Queued, waits_for, .. }) => queued_as(*waits_for),
                Some(pending) => pending.state.code(),
                None => &copy.state,
            };
            let (mut state, has_left) = (own, tone_of(own) >= Tone::Sent);
            let stop = stops.iter().find(|it| it.to == copy.to).map(|it| it.answer);
            let is_stopping = stop == Some(Cancelled::Pending);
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
            let state = match stop {
                _ if is_stopping => "stopping",
                _ if !was_stopped || !matches!(tone_of(state), Tone::Waiting | Tone::Sent) => state,
                Some(Cancelled::Yes | Cancelled::Maybe) => "checking",
                _ => "unstopped",
            };
            add(&mut fates, state, &copy.to);
            if copy.acknowledged && state != own {
                add(&mut fates, own, &copy.to);
            }
        }
        Ok((fates, files))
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

pub(crate) fn queued_as(wait: Wait) -> &'static str {
    match wait {
        Wait::RecipientToJoin => "queued_unjoined",
        Wait::Grant | Wait::Held | Wait::Retry(Reason::Suspended | Reason::GrantLapsed) => "queued_barred",
        Wait::Custodians => "checking",
        _ => "queued",
    }
}

pub(crate) fn is_missed(copy: &Recipient) -> bool {
    !copy.acknowledged && (copy.is_on_old_phone || tone_of(&copy.state) <= Tone::Unsure)
}

fn tone_of(state: &str) -> Tone {
    match state {
        "acknowledged" => Tone::Acknowledged,
        "delivered" => Tone::Delivered,
        "accepted" | "files_waiting" => Tone::Sent,
        "queued" | "queued_unjoined" | "queued_barred" | "checking" | "held" | "files_going" => Tone::Waiting,
        "stopping" | "unstopped" => Tone::Waiting,
        "superseded" => Tone::Replaced,
        "unknown" | "files_unknown" | "old_phone" | "old_phone_sent_again" => Tone::Unsure,
        _ => Tone::Failed,
    }
}

fn excerpt(mut entry: Entry) -> Entry {
    entry.message.text.truncate(clip(&entry.message.text, EXCERPT_CHARS).len());
    entry
}
