//! Reads that run in parallel and are used in order.

use std::collections::VecDeque;

use bytes::Bytes;
use postern_store::Location;
use postern_wire::{IdMap, LinkId};

use super::Custody;
use crate::fence::ServerLink;
use crate::route::Route;

/// Who waits for a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Session(LinkId),
    Merges(ServerLink),
    /// For the receipts that a sender is owed.
    Sender(Route),
    Expiry,
    Testimony,
}

/// Reads that the store has been asked for.
#[derive(Default)]
pub(crate) struct Reads {
    next_token: u64,
    waiting: IdMap<u64, (Reader, Location)>,
}

impl Reads {
    pub(crate) fn finish(&mut self, token: u64) -> Option<(Reader, Location)> {
        self.waiting.remove(&token)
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
}

struct Item<T> {
    tag: T,
    first: Part,
    second: Option<Part>,
    bytes: usize,
}

impl<T> Default for ReadAhead<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> ReadAhead<T> {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn push(
        &mut self,
        custody: &mut Custody,
        reader: Reader,
        tag: T,
        first: Location,
        second: Option<Location>,
    ) {
        let mut read = |at: Location| {
            let token = custody.reads.next_token;
            custody.reads.next_token += 1;
            custody.store.read(at, token).map(Part::Read).unwrap_or_else(|| {
                custody.reads.waiting.insert(token, (reader, at));
                Part::Waiting(token)
            })
        };
        let bytes = (first.bytes() + second.map_or(0, |at| at.bytes())) as usize;
        self.bytes += bytes;
        self.items.push_back(Item { tag, first: read(first), second: second.map(read), bytes });
    }

    /// For a record that is in memory.
    pub(super) fn push_read(&mut self, tag: T, record: Bytes) {
        self.bytes += record.len();
        self.items.push_back(Item { tag, bytes: record.len(), first: Part::Read(record), second: None });
    }

    /// Ignores a token that is not its own.
    pub(crate) fn arrived(&mut self, token: u64, record: &Option<Bytes>) {
        let mut parts =
            self.items.iter_mut().flat_map(|item| std::iter::once(&mut item.first).chain(&mut item.second));
        if let Some(part) = parts.find(|part| matches!(part, Part::Waiting(awaited) if *awaited == token)) {
            *part = record.clone().map_or(Part::Failed, Part::Read);
        }
    }

    /// The oldest item's tag.
    pub(crate) fn first(&self) -> Option<&T> {
        self.items.front().map(|item| &item.tag)
    }

    /// The oldest item, once its reads have ended.
    pub(crate) fn pop(&mut self) -> Option<(T, Records)> {
        let is_waiting = |part: &Part| matches!(part, Part::Waiting(_));
        let item = self
            .items
            .pop_front_if(|item| !is_waiting(&item.first) && !item.second.as_ref().is_some_and(is_waiting))?;
        self.bytes -= item.bytes;
        if self.items.is_empty() {
            self.items.shrink_to(2);
        }
        let records = match (item.first, item.second) {
            (Part::Read(first), None) => Some((first, None)),
            (Part::Read(first), Some(Part::Read(second))) => Some((first, Some(second))),
            _ => None,
        };
        Some((item.tag, records))
    }
}
