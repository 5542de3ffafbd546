//! Reads that run in parallel and are used in order. Dropping them cancels them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use postern_store::{Location, Urgency};
use postern_wire::{BootTime, IdMap, IdSet, LinkId, RelayId};

use super::{Mail, MailWriter};
use crate::route::{Route, ServerLink};

/// A drain's records keep their whole extents in memory, so those that wait for longer get copies of their own.
const SHARING_TIME_MAX: Duration = Duration::from_millis(200);

/// Who waits for a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Session(LinkId),
    /// A session, for its backlog.
    Drain(LinkId),
    Merges(ServerLink),
    /// For the chunks that a peer has yet to get.
    Copies(RelayId),
    /// For the receipts that a sender is owed.
    Sender(Route),
    Expiry,
    Redating,
    Testimony,
    /// For a bundle that its sender asks about by its id.
    Search,
}

impl Reader {
    fn urgency(self) -> Urgency {
        match self {
            Self::Session(_) | Self::Sender(_) | Self::Copies(_) | Self::Search => Urgency::Prompt,
            Self::Drain(_) => Urgency::Drain,
            Self::Merges(_) | Self::Expiry | Self::Redating | Self::Testimony => Urgency::Background,
        }
    }
}

/// Reads that the store has been asked for.
#[derive(Default)]
pub(super) struct Reads {
    next_token: u64,
    waiting: IdMap<u64, (Reader, Location, Weak<()>)>,
}

impl Mail {
    pub(crate) fn reader_of(&self, token: u64) -> Option<Reader> {
        self.reads.waiting.get(&token).map(|(reader, ..)| *reader)
    }
}

impl MailWriter<'_> {
    /// Who waits for the read with this token, and what was read.
    pub(crate) fn finish_read(&mut self, token: u64) -> Option<(Reader, Location)> {
        self.mail.reads.waiting.remove(&token).map(|(reader, at, _)| (reader, at))
    }

    pub(crate) fn cancel_reads(&mut self, tokens: &IdSet<u64>) {
        self.mail.reads.waiting.retain(|token, _| !tokens.contains(token));
        self.store.cancel_reads(|token| tokens.contains(&token));
    }

    pub(crate) fn cancel_abandoned_reads(&mut self) {
        let (before, waiting) = (self.mail.reads.waiting.len(), &mut self.mail.reads.waiting);
        waiting.retain(|_, (.., interest)| interest.strong_count() > 0);
        if waiting.len() < before {
            self.store.cancel_reads(|token| !waiting.contains_key(&token));
        }
    }
}

enum Part {
    Waiting(u64),
    Read(Bytes),
    Failed,
}

/// One or two records, or `None` if either could not be read.
pub(crate) type Records = Option<(Bytes, Option<Bytes>)>;

pub(crate) struct ReadAhead<T> {
    items: VecDeque<Item<T>>,
    bytes: usize,
    /// Its reads are wanted for as long as this lives.
    interest: Option<Arc<()>>,
    /// In place of the one that is usual for its reader.
    urgency: Option<Urgency>,
    /// Neighbours mostly arrive one after the other, so the next is looked for near this item.
    last_arrived: usize,
    /// Since when it has held records that may share their memory.
    shares_since: Option<BootTime>,
}

struct Item<T> {
    tag: T,
    /// Above its own tokens and all earlier ones.
    tokens_end: u64,
    first: Part,
    second: Option<Part>,
    bytes: usize,
}

impl<T> Item<T> {
    fn is_waiting(&self) -> bool {
        matches!(self.first, Part::Waiting(_)) || matches!(self.second, Some(Part::Waiting(_)))
    }
}

impl<T> Default for ReadAhead<T> {
    fn default() -> Self {
        Self {
            items: VecDeque::new(),
            bytes: 0,
            interest: None,
            urgency: None,
            last_arrived: 0,
            shares_since: None,
        }
    }
}

impl<T> ReadAhead<T> {
    pub(crate) fn with(urgency: Urgency) -> Self {
        Self { urgency: Some(urgency), ..Self::default() }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Whether the oldest item waits for the disk.
    pub(crate) fn is_waiting(&self) -> bool {
        self.items.front().is_some_and(Item::is_waiting)
    }

    /// Returns whether it has to come from the disk.
    pub(crate) fn push(
        &mut self,
        writer: &mut MailWriter,
        reader: Reader,
        tag: T,
        first: Location,
        second: Option<Location>,
    ) -> bool {
        let mut read = |at: Location| {
            let token = writer.mail.reads.next_token;
            writer.mail.reads.next_token += 1;
            writer
                .store
                .read(at, token, self.urgency.unwrap_or(reader.urgency()))
                .map(Part::Read)
                .unwrap_or_else(|| {
                    writer
                        .mail
                        .reads
                        .waiting
                        .insert(token, (reader, at, Arc::downgrade(self.interest.get_or_insert_default())));
                    Part::Waiting(token)
                })
        };
        let bytes = (first.bytes() + second.map_or(0, |at| at.bytes())) as usize;
        let (first, second) = (read(first), second.map(read));
        let item = Item { tag, tokens_end: writer.mail.reads.next_token, first, second, bytes };
        let is_waiting = item.is_waiting();
        self.bytes += bytes;
        self.items.push_back(item);
        is_waiting
    }

    /// For a record that is in memory.
    pub(super) fn push_read(&mut self, tag: T, record: Bytes) {
        self.bytes += record.len();
        let tokens_end = self.items.back().map_or(0, |item| item.tokens_end);
        self.items.push_back(Item {
            tag,
            tokens_end,
            bytes: record.len(),
            first: Part::Read(record),
            second: None,
        });
    }

    /// Ignores a token that is not its own.
    pub(crate) fn arrived(&mut self, token: u64, record: &Option<Bytes>) {
        let is_before = |item: &Item<T>| item.tokens_end <= token;
        let holds = |index: &usize| {
            self.items.get(*index).is_some_and(|item| !is_before(item))
                && index.checked_sub(1).is_none_or(|earlier| is_before(&self.items[earlier]))
        };
        let near = [self.last_arrived + 1, self.last_arrived].into_iter().find(holds);
        let index = near.unwrap_or_else(|| self.items.partition_point(is_before));
        self.last_arrived = index;
        let Some(item) = self.items.get_mut(index) else { return };
        let mut parts = std::iter::once(&mut item.first).chain(&mut item.second);
        if let Some(part) = parts.find(|part| matches!(part, Part::Waiting(awaited) if *awaited == token)) {
            *part = record.clone().map_or(Part::Failed, Part::Read);
        }
    }

    /// A drain calls this at every tick.
    pub(crate) fn unshare_old(&mut self, now: BootTime) {
        if self.items.is_empty() || now - *self.shares_since.get_or_insert(now) < SHARING_TIME_MAX {
            return;
        }
        self.shares_since = None;
        for part in
            self.items.iter_mut().flat_map(|item| std::iter::once(&mut item.first).chain(&mut item.second))
        {
            if let Part::Read(record) = part
                && !record.is_unique()
            {
                *record = Bytes::copy_from_slice(record);
            }
        }
    }

    /// The oldest item's tag.
    pub(crate) fn first(&self) -> Option<&T> {
        self.items.front().map(|item| &item.tag)
    }

    /// The oldest item, once its reads have ended.
    pub(crate) fn pop(&mut self) -> Option<(T, Records)> {
        let item = self.items.pop_front_if(|item| !item.is_waiting())?;
        self.bytes -= item.bytes;
        if self.items.is_empty() {
            self.items.shrink_to(2);
            self.shares_since = None;
        }
        let records = match (item.first, item.second) {
            (Part::Read(first), None) => Some((first, None)),
            (Part::Read(first), Some(Part::Read(second))) => Some((first, Some(second))),
            _ => None,
        };
        Some((item.tag, records))
    }
}
