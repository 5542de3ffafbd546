//! Which entries a conversation has, and which of them she has yet to see or to acknowledge.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::history::{Chat, Entry};

/// Each new entry writes the list of them again. So older ones get rows of their own.
const ASKS_MAX: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) struct Conversation {
    pub chat: Chat,
    pub id: u64,
    /// Entries are numbered from 1 to this.
    pub count: u64,
    /// All up to this are read, and of the later ones those that are `seen`.
    read: u64,
    #[serde(default)]
    seen: RangeSet<u64>,
    #[serde(default)]
    deleted: RangeSet<u64>,
    /// Orders conversations by their latest entries, with no clock.
    pub recency: u64,
    /// The latest entries that wait to be acknowledged, with their senders.
    pub asks: BTreeMap<u64, String>,
}

impl Conversation {
    pub(crate) fn new(chat: Chat, id: u64) -> Self {
        let (seen, deleted, asks) = Default::default();
        Self { chat, id, count: 0, read: 0, seen, deleted, recency: id, asks }
    }

    /// Returns its number.
    pub(crate) fn add(&mut self, entry: &Entry, recency: u64) -> u64 {
        (self.count, self.recency) = (self.count + 1, recency);
        match &entry.from {
            None => self.mark_read(self.count),
            Some(from) if entry.message.ask_ack => self.asks.extend([(self.count, from.clone())]),
            _ => {}
        }
        self.count
    }

    pub(crate) fn take_excess_ask(&mut self) -> Option<(u64, String)> {
        if self.asks.len() > ASKS_MAX { self.asks.pop_first() } else { None }
    }

    pub(crate) fn remove(&mut self, number: u64) {
        self.mark_read(number);
        self.asks.remove(&number);
        self.deleted.insert(number..number + 1);
    }

    pub(crate) fn numbers(&self) -> impl DoubleEndedIterator<Item = u64> + use<> {
        Vec::from_iter(self.deleted.gaps(&(1..self.count + 1))).into_iter().flatten()
    }

    pub(crate) fn mark_read(&mut self, number: u64) {
        if self.is_unread(number) {
            self.seen.insert(number..number + 1);
        }
        if let Some(next) = self.seen.get(&(self.read + 1)).cloned() {
            self.read = next.end - 1;
            self.seen.remove(next);
        }
    }

    pub(crate) fn is_unread(&self, number: u64) -> bool {
        self.after_read().contains(&number) && !self.seen.contains(&number)
    }

    pub(crate) fn first_unread(&self) -> Option<u64> {
        self.after_read().next()
    }

    pub(crate) fn unread(&self) -> u64 {
        self.seen.gaps(&self.after_read()).map(|gap| gap.end - gap.start).sum()
    }

    fn after_read(&self) -> Range<u64> {
        self.read + 1..self.count + 1
    }
}
