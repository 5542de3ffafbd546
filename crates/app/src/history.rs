//! The conversations, on a shelf of their own beside the device's. Rows are JSON, so a later release can add fields.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use postern_app_store::Shelf;
use postern_device_core::{
    Bundle, Delivery, Error, FileDelivery, FileInfo, IncomingFile, Result, Skip, Skipped, Store,
};
use postern_message::Message;
use postern_wire::{BundleId, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::conversation::Conversation;
use crate::preferences::Preferences;

/// Of a longer text, the rest is only in its attachment.
pub(crate) const TEXT_CHARS_MAX: usize = 10_000;
/// Of the name that a sender gives for whoever has written at its device.
const WRITER_CHARS_MAX: usize = 64;
/// Of one message's files. The others wait until she asks, since data costs money.
const UNASKED_BYTES_MAX: u64 = 10_000_000;
/// So far back in each conversation, and in its open orders, a removed phone's messages get a warning.
const WARNED_ENTRIES: usize = 200;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Chat {
    pub kind: Kind,
    pub name: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Mission = 0,
    Contact = 1,
    /// Her own calls for help.
    Sos = 2,
}

/// What she has written and not sent.
#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Written {
    pub message: Message,
    /// A page cannot open her files again by itself, so she is asked for them.
    pub file_names: Vec<String>,
    /// Why it is still here, though she has tapped Send.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
}

#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Entry {
    pub at: Time,
    /// If its sender could not tell the time. `at` is then that of its arrival.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sent_after: Option<Time>,
    /// For what has come, unless an earlier release has stored it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Time>,
    /// Absent for a notice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<BundleId>,
    /// Absent for what this device has sent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    pub message: Message,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachment: Option<Attachment>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<File>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notice: Option<Notice>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub maybe_late: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    /// The bundle with which this device has acknowledged it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub own_ack: Option<BundleId>,
    /// To all its recipients.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_sent_again: bool,
    /// It repeats a mission's message for the members who had missed that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_for_some: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_from_removed_phone: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub late_stop: Option<LateStop>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_taken_back: bool,
}

/// Her message, or a file of it, has arrived though she had asked to stop it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LateStop {
    Calling,
    Dismissed,
}

/// What has befallen one of her own messages. A failure stays until she has sent it again or left it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Mark {
    Unsent,
    Undelivered,
    Unsure,
    /// She has asked for that.
    Stopped,
}

impl Entry {
    /// The bundle that this device has sent for it: the entry itself, or its acknowledgement.
    pub(crate) fn sent(&self) -> Option<BundleId> {
        if self.from.is_none() { self.id } else { self.own_ack }
    }

    /// For sending it again. Its position must not pass for a new one.
    pub(crate) fn repeated(&self) -> Message {
        let mut message = self.message.clone();
        if let Some(position) = &mut message.position {
            position.at.get_or_insert(self.at);
        }
        message
    }
}

/// A payload that is kept whole, since no text shows all of it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attachment {
    bytes: usize,
    extension: String,
}

#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct File {
    pub name: String,
    pub media_type: String,
    pub bytes: u64,
    /// The device's, for one that it receives.
    pub number: Option<u64>,
    pub has_thumbnail: bool,
}

impl From<IncomingFile> for File {
    fn from(
        IncomingFile { number, info: FileInfo { name, media_type, bytes, .. }, .. }: IncomingFile,
    ) -> Self {
        Self { name, media_type, bytes, number: Some(number), has_thumbnail: false }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notice {
    reason: String,
    count: u64,
    at_least: bool,
    /// It stands in a mission that those bundles may not have been for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    may_be_elsewhere: bool,
}

impl Notice {
    fn new(reason: &str, count: u64, at_least: bool) -> Self {
        Self { reason: reason.into(), count, at_least, may_be_elsewhere: false }
    }
}

/// What became of a sent bundle for one recipient.
#[derive(Clone, PartialEq, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Recipient {
    pub to: String,
    pub state: String,
    pub acknowledged: bool,
    /// Who has done that, by the word of a device that several people share.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_sent_again: bool,
    /// The phone that has signed for it has been replaced.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_on_old_phone: bool,
    /// How each of its files has ended, where that is known.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub file_ends: Vec<Option<String>>,
}

/// The tables of one conversation.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Table {
    Entries = b'e',
    Payloads = b'p',
    Copies = b'c',
    Thumbnails = b't',
}

const OLDER_ASKS: &[u8] = b"a";
const CONVERSATIONS: &[u8] = b"c";
const WRITTEN: &[u8] = b"d";
const CONTENTS: &[u8] = b"e";
const MARKS: &[u8] = b"f";
const REGRANTS: &[u8] = b"g";
const HIDDEN: &[u8] = b"h";
const PLACES: &[u8] = b"i";
const MISSIONS: &[u8] = b"j";
/// Release 0.6.0 had it under `m`, and did not keep who can give her orders.
const KNOWS_OWN_MISSIONS: &[u8] = b"k";
const LAST_CHECK_IN: &[u8] = b"l";
const RECENCY: &[u8] = b"n";
const REVOKED_EDGES: &[u8] = b"o";
const PREFERENCES: &[u8] = b"p";
const REFUSED: &[u8] = b"r";
const OPEN_SOS: &[u8] = b"s";
const FETCHES_UNASKED: &[u8] = b"u";
const WANTED_FILES: &[u8] = b"w";

/// A conversation's id, and an entry's number.
pub(crate) type Place = (u64, u64);

pub(crate) struct History(pub Shelf);

impl History {
    /// Whatever writes must be called in this.
    pub(crate) fn transact<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.0.begin()?;
        work(self).and_then(|value| self.0.commit().map(|()| value)).inspect_err(|_| self.0.roll_back())
    }

    pub(crate) fn conversations(&mut self) -> Result<Vec<Conversation>> {
        self.all(CONVERSATIONS)
    }

    pub(crate) fn conversation(&mut self, chat: &Chat) -> Result<Option<Conversation>> {
        self.find(&chat.key())
    }

    /// The entries that wait to be acknowledged and that their conversations no longer list, with their senders.
    pub(crate) fn older_asks(&mut self) -> Result<BTreeMap<Place, String>> {
        self.all(OLDER_ASKS).map(BTreeMap::from_iter)
    }

    /// With no sender, the entry waits no more.
    pub(crate) fn set_older_ask(&mut self, place: Place, from: Option<String>) -> Result<()> {
        self.set(&at_place(OLDER_ASKS, place), from.map(|from| (place, from)))
    }

    pub(crate) fn marks(&mut self) -> Result<Vec<(Place, Mark)>> {
        self.all(MARKS)
    }

    pub(crate) fn mark(&mut self, place: Place) -> Result<Option<Mark>> {
        Ok(self.find::<(Place, Mark)>(&at_place(MARKS, place))?.map(|(_, mark)| mark))
    }

    pub(crate) fn set_mark(&mut self, place: Place, mark: Option<Mark>) -> Result<()> {
        self.set(&at_place(MARKS, place), mark.map(|mark| (place, mark)))
    }

    pub(crate) fn entry(&mut self, conversation: &Conversation, number: u64) -> Result<Option<Entry>> {
        self.entry_at((conversation.id, number))
    }

    pub(crate) fn entry_of(&mut self, id: BundleId) -> Result<Option<Entry>> {
        self.place_of(id)?.map_or(Ok(None), |place| self.entry_at(place))
    }

    /// One that cannot be read comes as a notice, so that it hides no others.
    pub(crate) fn entry_at(&mut self, place: Place) -> Result<Option<Entry>> {
        match self.find(&numbered(Table::Entries, place)) {
            Err(Error::Damaged(_)) => {
                let notice = Notice::new(Skip::Damaged.code(), 1, false);
                Ok(Some(Entry { from: Some(String::new()), notice: Some(notice), ..Entry::default() }))
            }
            entry => entry,
        }
    }

    pub(crate) fn payload(&mut self, conversation: &Conversation, number: u64) -> Result<Option<Bytes>> {
        self.0.get(&numbered(Table::Payloads, (conversation.id, number)))
    }

    pub(crate) fn thumbnail(
        &mut self,
        conversation: &Conversation,
        number: u64,
        index: u16,
    ) -> Result<Option<Bytes>> {
        self.0.get(&thumbnail_key((conversation.id, number), index))
    }

    pub(crate) fn wanted_files(&mut self) -> Result<BTreeSet<u64>> {
        self.all(WANTED_FILES).map(BTreeSet::from_iter)
    }

    pub(crate) fn want_file(&mut self, number: u64, is_wanted: bool) -> Result<()> {
        let key = [WANTED_FILES, &number.to_be_bytes()].concat();
        if is_wanted { self.put(&key, &number) } else { self.delete(&key) }
    }

    pub(crate) fn fetches_unasked(&mut self) -> Result<bool> {
        Ok(self.find(FETCHES_UNASKED)? != Some(0u64))
    }

    pub(crate) fn set_fetches_unasked(&mut self, is_on: bool) -> Result<()> {
        self.put(FETCHES_UNASKED, &u64::from(is_on))
    }

    /// Returns their numbers.
    pub(crate) fn want_small_files(&mut self, files: &[IncomingFile]) -> Result<Vec<u64>> {
        let (mut bytes, mut wanted) = (0, Vec::new());
        for file in files {
            if bytes + file.info.bytes <= UNASKED_BYTES_MAX && self.fetches_unasked()? {
                self.want_file(file.number, true)?;
                bytes += file.info.bytes;
                wanted.push(file.number);
            }
        }
        Ok(wanted)
    }

    pub(crate) fn copies(&mut self, conversation: u64, id: BundleId) -> Result<Vec<Recipient>> {
        self.all(&copy_key(conversation, id, ""))
    }

    pub(crate) fn add_sent(&mut self, chat: &Chat, entry: Entry, files: Vec<(File, Vec<u8>)>) -> Result<()> {
        let (files, thumbnails): (_, Vec<_>) = files.into_iter().unzip();
        if entry.message.sos {
            // A repeat for those who have missed it belongs to the open one.
            let open = self.open_sos()?.filter(|_| entry.is_for_some);
            self.set_open_sos(open.or(entry.id))?;
        } else if is_check_in(&entry.message) {
            self.set(LAST_CHECK_IN, entry.id)?;
        }
        let place = self.add(chat, &Entry { files, ..entry })?;
        (0..).zip(thumbnails).try_for_each(|(index, bytes)| self.0.put(&thumbnail_key(place, index), bytes))
    }

    pub(crate) fn add_received(&mut self, bundle: Bundle, message: Option<Message>, now: Time) -> Result<()> {
        let expires_at = Some(bundle.expires_at);
        let Bundle {
            id, from, payload, mission, sent_at, sent_after, late, maybe_late, urgent, files, ..
        } = bundle;
        let files = Vec::from_iter(files.into_iter().map(File::from));
        let extension = match &message {
            None => Some(extension_of(&payload)),
            Some(message) => (clip(&message.text, TEXT_CHARS_MAX) != message.text).then_some("txt"),
        };
        let mut message = message.unwrap_or_default();
        message.text.truncate(clip(&message.text, TEXT_CHARS_MAX).len());
        let words = message.words().to_owned();
        message.by = message.by.map(|name| clip(&name, WRITER_CHARS_MAX).into());
        let acknowledged = message.ack.map(|id| self.note_ack(id, &from, &message.by)).transpose()?.flatten();
        let is_bare = files.is_empty() && message == (Message { ack: message.ack, ..Message::default() });
        // Only one whom her SOS has called can take it up, and any acknowledgement does.
        message.taken_up = acknowledged.as_ref().is_some_and(|it| it.from.is_none() && it.message.sos);
        if acknowledged.is_some() && is_bare && !message.taken_up {
            return Ok(());
        } else if message.sos || message.taken_up || message.position.is_some() {
            // The page says in her language what the caption does.
            message.text = words;
        }
        let urgent = urgent && !message.taken_up;
        message.ask_ack |= urgent || message.sos;
        let chat = if message.taken_up { Chat::sos() } else { Chat::of(mission, &from) };
        let attachment = extension.map(|it| Attachment { bytes: payload.len(), extension: it.into() });
        let (at, id, from) = (sent_at.unwrap_or(now), Some(id), Some(from));
        let place = self.add(
            &chat,
            &Entry {
                at,
                sent_after,
                expires_at,
                id,
                from,
                message,
                attachment,
                files,
                late,
                maybe_late,
                urgent,
                ..Entry::default()
            },
        )?;
        extension.map_or(Ok(()), |_| self.0.put(&numbered(Table::Payloads, place), payload.into()))
    }

    /// One edge carries a sender's messages and its orders for all `missions`, and only a bundle's header says which it
    /// was. So the notice of any without one stands in each conversation that they may have been for.
    pub(crate) fn add_notice(&mut self, skipped: Skipped, missions: Vec<String>, at: Time) -> Result<()> {
        let Skipped { from, count, reason, ids, at_least, mission, spot, .. } = skipped;
        match (reason, spot) {
            (Skip::Quarantined, _) => self.warn_of_entries_from(&from)?,
            (Skip::Revoked, Some(spot)) => self.put(&revoked_edge_key(spot), &(&from, spot))?,
            _ => {}
        }
        // Damage leaves at most an id.
        let placed = if reason == Skip::Damaged { 0 } else { ids.len() as u64 };
        let mut notice = Notice::new(reason.code(), count, at_least);
        // Only an expired header stands for others too.
        if placed == 0 && (count > 0 || at_least) || reason == Skip::Expired && (count > placed || at_least) {
            let others = Notice { count: count.saturating_sub(placed), ..notice.clone() };
            for name in missions {
                let notice = Notice { may_be_elsewhere: true, ..others.clone() };
                self.add_notice_to(&Chat::mission(name), &from, notice, at)?;
            }
            if mission.is_some() {
                self.add_notice_to(&Chat::with(&from), &from, others, at)?;
                notice = Notice::new(reason.code(), count.min(placed), false);
            }
        }
        self.add_notice_to(&Chat::of(mission, &from), &from, notice, at)
    }

    /// Those whose senders' phones are not known to be removed, each as its notice's sender and spot.
    pub(crate) fn revoked_edges(&mut self) -> Result<Vec<(String, [u8; 16])>> {
        self.all(REVOKED_EDGES)
    }

    pub(crate) fn note_removal_after_edge(&mut self, from: &str, spot: [u8; 16]) -> Result<()> {
        self.warn_of_entries_from(from)?;
        self.delete(&revoked_edge_key(spot))
    }

    /// The notice stands in its sender's own conversation, and she may act on a mission's order without seeing it.
    fn warn_of_entries_from(&mut self, name: &str) -> Result<()> {
        let mut places = Vec::from_iter(self.older_asks()?.into_keys());
        for it in
            self.conversations()?.iter().filter(|it| it.chat.kind != Kind::Contact || it.chat.name == name)
        {
            let numbers = it.numbers().rev().take(WARNED_ENTRIES).chain(it.asks.keys().copied());
            places.extend(numbers.map(|number| (it.id, number)));
        }
        for place in places {
            if let Some(entry) = self.entry_at(place)?.filter(|it| it.from.as_deref() == Some(name)) {
                self.put(&numbered(Table::Entries, place), &Entry { is_from_removed_phone: true, ..entry })?;
            }
        }
        Ok(())
    }

    /// For a message that she deletes before it has left. The device may yet give it up, and keeps no text then.
    pub(crate) fn keep_hidden(&mut self, id: BundleId, chat: &Chat, mut entry: Entry) -> Result<()> {
        entry.files.iter_mut().for_each(|file| file.has_thumbnail = false);
        self.put(&hidden_key(id), &(chat, entry))
    }

    pub(crate) fn is_hidden(&mut self, id: BundleId) -> Result<bool> {
        Ok(self.0.get(&hidden_key(id))?.is_some())
    }

    /// Puts it back into its conversation.
    pub(crate) fn show_hidden(&mut self, id: BundleId) -> Result<()> {
        let Some((chat, entry)) = self.find(&hidden_key(id))? else { return Ok(()) };
        self.add(&chat, &entry).and_then(|_| self.drop_hidden(id))
    }

    pub(crate) fn drop_hidden(&mut self, id: BundleId) -> Result<()> {
        self.delete(&hidden_key(id))
    }

    /// For what is set aside and has no entry to come back as, such as the acknowledgement of a deleted order.
    pub(crate) fn add_notice_of_unsent(&mut self, to: &str, at: Time) -> Result<()> {
        self.add_notice_to(&Chat::with(to), to, Notice::new("unsent", 0, false), at)
    }

    pub(crate) fn add_notice_of_move(&mut self, mission: &str, is_in: bool, at: Time) -> Result<()> {
        let notice = Notice::new(if is_in { "joined" } else { "left" }, 0, false);
        self.add_notice_to(&Chat::mission(mission.into()), "", notice, at)
    }

    fn add_notice_to(&mut self, chat: &Chat, from: &str, notice: Notice, at: Time) -> Result<()> {
        let entry = Entry { at, from: Some(from.into()), notice: Some(notice), ..Entry::default() };
        self.add(chat, &entry).map(drop)
    }

    fn add(&mut self, chat: &Chat, entry: &Entry) -> Result<Place> {
        let recency = self.find(RECENCY)?.unwrap_or(0u64) + 1;
        self.put(RECENCY, &recency)?;
        let mut conversation =
            self.conversation(chat)?.unwrap_or_else(|| Conversation::new(chat.clone(), recency));
        let place = (conversation.id, conversation.add(entry, recency));
        if let Some((number, from)) = conversation.take_excess_ask() {
            self.set_older_ask((conversation.id, number), Some(from))?;
        }
        self.put(&chat.key(), &conversation)?;
        self.put(&numbered(Table::Entries, place), entry)?;
        entry.id.map(|id| self.file_under(id, place)).transpose()?;
        Ok(place)
    }

    /// The first stays, since whoever has had a bundle can send another with its id.
    fn file_under(&mut self, id: BundleId, place: Place) -> Result<()> {
        if self.place_of(id)?.is_none() { self.put(&place_key(id), &place) } else { Ok(()) }
    }

    pub(crate) fn place_of(&mut self, id: BundleId) -> Result<Option<Place>> {
        self.find(&place_key(id))
    }

    pub(crate) fn note_delivery(&mut self, Delivery { id, to, state }: &Delivery) -> Result<()> {
        self.change_copy(*id, to, &|copy| copy.state = state.code().into())
    }

    pub(crate) fn note_file_end(&mut self, end: &FileDelivery) -> Result<()> {
        let index = usize::from(end.index);
        self.change_copy(end.bundle, &end.to, &|Recipient { file_ends, .. }| {
            file_ends.resize(file_ends.len().max(index + 1), None);
            file_ends[index] = Some(end.state.code().into());
        })
    }

    pub(crate) fn note_on_old_phone(&mut self, id: BundleId, to: &str) -> Result<()> {
        self.change_copy(id, to, &|copy| copy.is_on_old_phone = true)
    }

    /// How many of the device's regrants have been followed.
    pub(crate) fn regrants(&mut self) -> Result<usize> {
        Ok(self.find::<u64>(REGRANTS)?.unwrap_or(0) as usize)
    }

    pub(crate) fn set_regrants(&mut self, count: usize) -> Result<()> {
        self.put(REGRANTS, &(count as u64))
    }

    pub(crate) fn set_late_stop(&mut self, place: Place, late_stop: LateStop) -> Result<()> {
        let Some(entry) = self.entry_at(place)? else { return Ok(()) };
        self.put(&numbered(Table::Entries, place), &Entry { late_stop: Some(late_stop), ..entry })
    }

    pub(crate) fn note_taken_back(&mut self, place: Place) -> Result<()> {
        let Some(entry) = self.entry_at(place)? else { return Ok(()) };
        self.put(&numbered(Table::Entries, place), &Entry { is_taken_back: true, ..entry })
    }

    fn change_copy(&mut self, id: BundleId, to: &str, edit: &dyn Fn(&mut Recipient)) -> Result<()> {
        let Some((conversation, _)) = self.place_of(id)? else { return Ok(()) };
        let key = copy_key(conversation, id, to);
        let known: Option<Recipient> = self.find(&key)?;
        let mut copy = Recipient { to: to.into(), ..known.clone().unwrap_or_default() };
        edit(&mut copy);
        if known.as_ref() == Some(&copy) { Ok(()) } else { self.put(&key, &copy) }
    }

    pub(crate) fn copy(&mut self, id: BundleId, to: &str) -> Result<Option<Recipient>> {
        self.place_of(id)?.map_or(Ok(None), |(conversation, _)| self.find(&copy_key(conversation, id, to)))
    }

    /// Returns the bundle's entry, if that was sent to this name.
    fn note_ack(&mut self, id: BundleId, from: &str, by: &Option<String>) -> Result<Option<Entry>> {
        if self.copy(id, from)?.is_none() {
            return Ok(None);
        }
        self.change_copy(id, from, &|copy| (copy.acknowledged, copy.by) = (true, by.clone()))?;
        self.entry_of(id)
    }

    /// The entry waits no more to be acknowledged.
    pub(crate) fn close_ask(&mut self, mut conversation: Conversation, number: u64) -> Result<()> {
        conversation.asks.remove(&number);
        self.set_older_ask((conversation.id, number), None)?;
        self.put(&conversation.chat.key(), &conversation)
    }

    pub(crate) fn note_own_ack(
        &mut self,
        conversation: Conversation,
        (number, entry): (u64, Entry),
        id: BundleId,
    ) -> Result<()> {
        let place = (conversation.id, number);
        self.close_ask(conversation, number)?;
        entry.own_ack.map(|earlier| self.delete(&place_key(earlier))).transpose()?;
        self.put(&numbered(Table::Entries, place), &Entry { own_ack: Some(id), ..entry })?;
        self.file_under(id, place)
    }

    pub(crate) fn note_sent_again(&mut self, place: Place, entry: &Entry, names: &[String]) -> Result<()> {
        if let Some(id) = entry.id {
            names.iter().try_for_each(|to| self.change_copy(id, to, &|copy| copy.is_sent_again = true))?;
        }
        self.set_mark(place, None)?;
        self.put(&numbered(Table::Entries, place), entry)
    }

    pub(crate) fn mark_read(&mut self, mut conversation: Conversation, numbers: &[u64]) -> Result<()> {
        numbers.iter().for_each(|number| conversation.mark_read(*number));
        self.put(&conversation.chat.key(), &conversation)
    }

    /// The conversation goes with its last entry.
    pub(crate) fn remove(&mut self, mut conversation: Conversation, numbers: &[u64]) -> Result<()> {
        for &number in numbers {
            let place = (conversation.id, number);
            let Entry { id, own_ack, files, .. } = self.entry_at(place)?.unwrap_or_default();
            files.iter().filter_map(|file| file.number).try_for_each(|file| self.want_file(file, false))?;
            for id in id.into_iter().chain(own_ack) {
                if self.place_of(id)? == Some(place) {
                    self.delete(&place_key(id))?;
                    self.delete_all(&copy_key(conversation.id, id, ""))?;
                }
            }
            for table in [Table::Entries, Table::Payloads, Table::Thumbnails] {
                self.delete_all(&numbered(table, place))?;
            }
            conversation.remove(number);
            self.set_older_ask(place, None)?;
            self.set_mark(place, None)?;
        }
        match conversation.numbers().next() {
            Some(_) => self.put(&conversation.chat.key(), &conversation),
            None => {
                self.delete_all(&contents(conversation.id))?;
                self.delete(&conversation.chat.key())
            }
        }
    }

    pub(crate) fn written(&mut self, chat: &Chat) -> Result<Written> {
        Ok(self.find(&written_key(chat))?.unwrap_or_default())
    }

    pub(crate) fn keep_written(&mut self, chat: &Chat, written: &Written) -> Result<()> {
        self.set(&[REFUSED, &chat.key()].concat(), written.refusal.as_ref().map(|_| chat))?;
        self.set(&written_key(chat), Some(written).filter(|it| **it != Written::default()))
    }

    /// Those whose drafts have a refusal.
    pub(crate) fn refused_chats(&mut self) -> Result<Vec<Chat>> {
        self.all(REFUSED)
    }

    /// Whether the device has its grants from a release that tells her own missions from others.
    pub(crate) fn knows_own_missions(&mut self) -> Result<bool> {
        Ok(self.find(KNOWS_OWN_MISSIONS)?.unwrap_or(false))
    }

    pub(crate) fn note_own_missions(&mut self) -> Result<()> {
        self.put(KNOWS_OWN_MISSIONS, &true)
    }

    pub(crate) fn preferences(&mut self) -> Result<Preferences> {
        Ok(self.find(PREFERENCES)?.unwrap_or_default())
    }

    pub(crate) fn set_preferences(&mut self, preferences: &Preferences) -> Result<()> {
        self.put(PREFERENCES, preferences)
    }

    /// Those that were hers when she was last told. `None` until the device has first been up to date.
    pub(crate) fn missions(&mut self) -> Result<Option<Vec<String>>> {
        self.find(MISSIONS)
    }

    pub(crate) fn set_missions(&mut self, names: Vec<String>) -> Result<()> {
        self.put(MISSIONS, &names)
    }

    pub(crate) fn open_sos(&mut self) -> Result<Option<BundleId>> {
        self.find(OPEN_SOS)
    }

    pub(crate) fn set_open_sos(&mut self, id: Option<BundleId>) -> Result<()> {
        self.set(OPEN_SOS, id)
    }

    /// Whether it is a check-in of hers, and she has made a later one.
    pub(crate) fn is_outdated_check_in(&mut self, id: BundleId) -> Result<bool> {
        let is_own = self.entry_of(id)?.is_some_and(|it| it.from.is_none() && is_check_in(&it.message));
        Ok(is_own && self.find(LAST_CHECK_IN)? != Some(id))
    }

    fn find<T: DeserializeOwned>(&mut self, key: &[u8]) -> Result<Option<T>> {
        self.0.get(key)?.map(|row| serde_json::from_slice(&row).map_err(Error::damaged)).transpose()
    }

    /// What follows the prefix in their keys must not begin with 0xff, as no name does.
    fn all<T: DeserializeOwned>(&mut self, prefix: &[u8]) -> Result<Vec<T>> {
        let rows = self.0.range(prefix, &[prefix, &[0xff]].concat(), usize::MAX)?;
        rows.iter().map(|row| serde_json::from_slice(row).map_err(Error::damaged)).collect()
    }

    fn put(&mut self, key: &[u8], row: &impl Serialize) -> Result<()> {
        self.0.put(key, serde_json::to_vec(row).map_err(Error::damaged)?)
    }

    fn set(&mut self, key: &[u8], row: Option<impl Serialize>) -> Result<()> {
        match row {
            Some(row) => self.put(key, &row),
            None => self.delete(key),
        }
    }

    fn delete(&mut self, key: &[u8]) -> Result<()> {
        self.0.delete(key, &[key, &[0]].concat())
    }

    /// Those that [`all`](Self::all) would find.
    fn delete_all(&mut self, prefix: &[u8]) -> Result<()> {
        self.0.delete(prefix, &[prefix, &[0xff]].concat())
    }
}

impl Chat {
    pub(crate) fn with(name: &str) -> Self {
        Self { kind: Kind::Contact, name: name.into() }
    }

    pub(crate) fn mission(name: String) -> Self {
        Self { kind: Kind::Mission, name }
    }

    /// Its name is the same in every language.
    pub(crate) fn sos() -> Self {
        Self { kind: Kind::Sos, name: "SOS".into() }
    }

    fn of(mission: Option<String>, sender: &str) -> Self {
        mission.map_or_else(|| Self::with(sender), Self::mission)
    }

    fn key(&self) -> Vec<u8> {
        [CONVERSATIONS, &[self.kind as u8], self.name.as_bytes()].concat()
    }
}

fn contents(conversation: u64) -> Vec<u8> {
    [CONTENTS, &conversation.to_be_bytes()].concat()
}

fn numbered(table: Table, (conversation, number): Place) -> Vec<u8> {
    [&contents(conversation)[..], &[table as u8], &number.to_be_bytes()].concat()
}

fn thumbnail_key(place: Place, index: u16) -> Vec<u8> {
    [&numbered(Table::Thumbnails, place)[..], &index.to_be_bytes()].concat()
}

fn copy_key(conversation: u64, id: BundleId, to: &str) -> Vec<u8> {
    [&contents(conversation)[..], &[Table::Copies as u8], &id.0, to.as_bytes()].concat()
}

fn written_key(chat: &Chat) -> Vec<u8> {
    [WRITTEN, &chat.key()].concat()
}

fn at_place(prefix: &[u8], (conversation, number): Place) -> Vec<u8> {
    [prefix, &conversation.to_be_bytes(), &number.to_be_bytes()].concat()
}

fn hidden_key(id: BundleId) -> Vec<u8> {
    [HIDDEN, &id.0].concat()
}

fn revoked_edge_key(spot: [u8; 16]) -> Vec<u8> {
    [REVOKED_EDGES, &[0], &spot].concat()
}

fn place_key(id: BundleId) -> Vec<u8> {
    [PLACES, &id.0].concat()
}

pub(crate) fn is_check_in(message: &Message) -> bool {
    message.position.is_some() && !message.sos
}

pub(crate) fn clip(text: &str, chars: usize) -> &str {
    text.char_indices().nth(chars).map_or(text, |(end, _)| &text[..end])
}

/// It knows only kinds that cannot hold a script.
fn extension_of(payload: &[u8]) -> &'static str {
    match payload {
        [0xff, 0xd8, 0xff, ..] => "jpg",
        [0x89, b'P', b'N', b'G', ..] => "png",
        [b'R', b'I', b'F', b'F', _, _, _, _, b'W', b'E', b'B', b'P', ..] => "webp",
        _ => "bin",
    }
}
