//! What the outbox, the inbox and the directory all borrow.

use std::collections::VecDeque;

use postern_wire::{BootTime, Entropy, Time};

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
    /// The number of the last bundle that was in the store when this process opened it.
    pub sent_before_start: u64,
    pub events: Events,
    /// Plaintext or a payload key was deleted, and may linger in the store's log.
    pub needs_scrub: bool,
    /// Whatever the settings say.
    pub signs_once_confirmed: bool,
}

impl Transaction {
    /// Whether receipts wait for the application.
    pub(crate) fn signs_late(&self) -> bool {
        self.settings.failover || self.signs_once_confirmed
    }

    /// When the store was last found to be a copy. That is 0 if it never was.
    pub(crate) fn copied_at(&mut self) -> Result<Time> {
        let search = self.records.find(&records::orphan_search())?;
        Ok(search.map(|it| it.copied_at(self.records.0.identity())).unwrap_or_default())
    }

    /// The application sees it only if the transaction commits.
    pub(crate) fn emit(&mut self, event: Event) {
        self.emit_stored(event, None);
    }

    /// For an event that may also be the stored outcome with that number.
    pub(crate) fn emit_stored(&mut self, event: Event, outcome: Option<u64>) {
        self.events.0.push_back(Unread { follows: self.counters.inbox, event, outcome });
    }
}

/// Those that the application has not read.
#[derive(Default)]
pub(crate) struct Events(VecDeque<Unread>);

struct Unread {
    /// The number of an item of the inbox.
    follows: u64,
    event: Event,
    outcome: Option<u64>,
}

impl Events {
    pub(crate) fn next_follows(&self) -> Option<u64> {
        self.0.front().map(|it| it.follows)
    }

    pub(crate) fn pop(&mut self) -> Option<Event> {
        self.0.pop_front().map(|it| it.event)
    }

    pub(crate) fn withdraw(&mut self, event: &Event) {
        self.0.retain(|it| it.event != *event);
    }

    /// Those that the store has too.
    pub(crate) fn withdraw_outcomes(&mut self) {
        self.0.retain(|it| it.outcome.is_none());
    }

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn keep_earliest(&mut self, count: usize) {
        self.0.truncate(count);
    }

    /// Returns the numbers of the outcomes among the others. A revocation stays.
    pub(crate) fn keep_latest(&mut self, count: usize) -> Vec<u64> {
        let dropped = Vec::from_iter(self.0.drain(..self.0.len().saturating_sub(count)));
        let outcomes = dropped.iter().filter_map(|it| it.outcome).collect();
        if let Some(revoked) = dropped.into_iter().find(|it| it.event == Event::Revoked) {
            self.0.push_front(revoked);
        }
        outcomes
    }
}
