//! What the outbox, the inbox and the directory all borrow.

use std::collections::VecDeque;

use postern_wire::{BootTime, Entropy};

use crate::clock::Clock;
use crate::identity::Me;
use crate::records::{self, Counters, Records};
use crate::{Config, Event, Result, Settings};

/// The store, the time and the events of the present transaction. Between two, it serves for reading.
pub(crate) struct Transaction {
    pub records: Records,
    pub me: Me,
    pub config: Config,
    pub settings: Settings,
    pub entropy: Entropy,
    pub clock: Clock,
    /// When it began.
    pub now: BootTime,
    pub counters: Counters,
    pub events: Events,
    /// Plaintext or a payload key was deleted, and may linger in the store's log.
    pub needs_scrub: bool,
    /// This process has found that another copy of the device has collected.
    pub was_overtaken: bool,
}

impl Transaction {
    /// The application sees it only if the transaction commits.
    pub(crate) fn emit(&mut self, event: Event) {
        self.events.0.push_back((self.counters.inbox, event));
    }

    /// For when another copy has collected. A standby finds that once, as it starts. Returns that takeover's number, or 0.
    pub(crate) fn count_takeover(&mut self) -> Result<u32> {
        if std::mem::replace(&mut self.was_overtaken, true) || !self.settings.failover {
            return Ok(0);
        }
        let count = self.records.find(&records::takeovers())?.unwrap_or(0).saturating_add(1);
        self.records.put(&records::takeovers(), &count).map(|()| count)
    }
}

/// Those that the application has not read, each with the number of the inbox item that it follows.
#[derive(Default)]
pub(crate) struct Events(VecDeque<(u64, Event)>);

impl Events {
    pub(crate) fn next_follows(&self) -> Option<u64> {
        self.0.front().map(|(item, _)| *item)
    }

    pub(crate) fn pop(&mut self) -> Option<Event> {
        self.0.pop_front().map(|(_, event)| event)
    }

    pub(crate) fn withdraw(&mut self, event: &Event) {
        self.0.retain(|(_, other)| other != event);
    }

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn keep_earliest(&mut self, count: usize) {
        self.0.truncate(count);
    }

    /// Returns the others, but for a revocation, which stays.
    pub(crate) fn keep_latest(&mut self, count: usize) -> Vec<Event> {
        let dropped = Vec::from_iter(self.0.drain(..self.0.len().saturating_sub(count)));
        if let Some(revoked) = dropped.iter().find(|(_, event)| *event == Event::Revoked) {
            self.0.push_front(revoked.clone());
        }
        dropped.into_iter().map(|(_, event)| event).collect()
    }
}
