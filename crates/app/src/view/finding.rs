//! Finds messages by their words, and lists orders.

use std::cmp::Reverse;

use postern_device_core::Result;
use postern_names::name_key;
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::expiries::Lapse;
use super::{Call, Viewer, excerpt};
use crate::conversation::Conversation;
use crate::history::{Chat, Entry, History, Place};
use crate::protocol::Focus;

/// More words find the rest.
const FOUND_MAX: usize = 100;

#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Found {
    chat: Chat,
    number: u64,
    entry: Entry,
    call: Option<Call>,
    lapse: Option<Lapse>,
    /// For an order of her own: how many have acknowledged it, and of how many.
    answers: Option<(usize, usize)>,
}

/// The last search, so that no view reads every entry again.
#[derive(Default)]
pub(crate) struct Finder {
    /// With the history's recency, which rises with each new entry.
    asked: (String, bool, u64),
    /// The latest first.
    places: Vec<Place>,
}

impl Finder {
    fn places(&mut self, history: &mut History, all: &[Conversation], focus: &Focus) -> Result<&[Place]> {
        let recency = all.iter().map(|it| it.recency).max().unwrap_or(0);
        let asked = (folded(focus.search.trim()), focus.lists_orders, recency);
        if asked != self.asked {
            let mut found = Vec::new();
            for conversation in all.iter().filter(|_| focus.lists_orders || !asked.0.is_empty()) {
                for number in conversation.numbers() {
                    let entry = history.entry(conversation, number)?.unwrap_or_default();
                    if (is_order(&entry) || !focus.lists_orders) && has_words(&entry, &asked.0) {
                        found.push(Reverse((entry.at, (conversation.id, number))));
                    }
                }
            }
            found.sort_unstable();
            *self = Self { asked, places: found.into_iter().map(|Reverse((_, place))| place).collect() };
        }
        Ok(&self.places)
    }
}

impl Viewer<'_> {
    /// Returns too whether there are more.
    pub(super) fn found(&mut self, all: &[Conversation], focus: &Focus) -> Result<(Vec<Found>, bool)> {
        let mut found = Vec::new();
        for place @ (id, number) in self.finder.places(self.history, all, focus)?.to_vec() {
            // It may have been deleted since.
            let known = all.iter().find(|it| it.id == id).zip(self.history.entry_at(place)?);
            let Some((conversation, entry)) = known else { continue };
            if found.len() == FOUND_MAX {
                return Ok((found, true));
            }
            let own_order = entry.id.filter(|_| entry.from.is_none() && is_order(&entry));
            let copies = own_order.map(|bundle| self.history.copies(id, bundle)).transpose()?;
            let call = self.calls(conversation).into_iter().find(|it| it.1 == number && it.0 < Call::Unread);
            found.push(Found {
                chat: conversation.chat.clone(),
                number,
                call: call.map(|(call, _)| call),
                lapse: self.now.lapse_of(&entry),
                answers: copies.map(|all| (all.iter().filter(|it| it.acknowledged).count(), all.len())),
                entry: excerpt(entry),
            });
        }
        Ok((found, false))
    }
}

/// No phone can tell a lead's message from another, so an order is whatever is urgent or asks to be acknowledged.
fn is_order(entry: &Entry) -> bool {
    entry.message.ask_ack && !entry.message.sos
}

/// Each in its text, its sender's name or a file's.
fn has_words(entry: &Entry, words: &str) -> bool {
    let names = entry.from.iter().chain(entry.files.iter().map(|file| &file.name));
    let texts = Vec::from_iter(names.chain([&entry.message.text]).map(|text| folded(text)));
    entry.notice.is_none()
        && words.split_whitespace().all(|word| texts.iter().any(|text| text.contains(word)))
}

/// Without case, accents and Arabic vowel marks, as at the desk.
pub(super) fn folded(text: &str) -> String {
    let key = name_key(text);
    if key.is_ascii() { key.into() } else { key.nfd().filter(|letter| !is_combining_mark(*letter)).collect() }
}
