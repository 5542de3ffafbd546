//! The order in which one edge's bundles are streamed: ancestors first, and the branches of a restored
//! sender by the time at which each bundle was sent.

use std::collections::{BTreeMap, BTreeSet};

use postern_wire::{Place, Time};

use crate::custody::{Entry, Queue, after};

/// A bundle's rank in the stream. The default comes before all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    /// 0 on an edge without branches.
    pub(super) time: Time,
    pub(super) place: Place,
}

impl Turn {
    pub(super) fn next(self) -> Self {
        Self { place: after(self.place), ..self }
    }
}

/// Empty while the edge has no branches: the queue's own order then serves.
#[derive(Default)]
pub(super) struct Turns {
    sorted: BTreeSet<Turn>,
    /// By run and sequence number.
    times: BTreeMap<(u64, u64), Time>,
}

impl Turns {
    pub(super) fn of(queue: &Queue) -> Self {
        let mut turns = Self::default();
        if queue.may_have_branches() {
            queue.iter().for_each(|(place, entry)| _ = turns.insert(place, &entry));
        }
        turns
    }

    /// Takes in a bundle that has just been queued, and returns its turn. `None` if all must be sorted anew.
    pub(super) fn add(&mut self, queue: &Queue, place: Place) -> Option<Turn> {
        let had_branches = !self.sorted.is_empty();
        while let Some(gone) = self.sorted.first().copied().filter(|turn| queue.get(&turn.place).is_none()) {
            self.sorted.remove(&gone);
            self.times.remove(&(gone.place.run, gone.place.seq));
        }
        // What follows it has been given a turn without regard to it.
        let next = queue.first_from(&after(place));
        let fills_gap = next.is_some_and(|(next, _)| next.predecessor() == Some((place.run, place.seq)));
        match queue.get(&place) {
            Some(entry) if !self.sorted.is_empty() && !fills_gap => Some(self.insert(place, &entry)),
            _ if had_branches || queue.breaks_line_at(&place) => None,
            _ => Some(Turn { time: Time(0), place }),
        }
    }

    /// However its sender's clock was set, it does not go before its predecessor.
    fn insert(&mut self, place: Place, entry: &Entry) -> Turn {
        let before = place.predecessor().and_then(|predecessor| self.times.get(&predecessor));
        let earliest = entry.sent_at().max(before.copied().unwrap_or_default());
        let turn = Turn { time: *self.times.entry((place.run, place.seq)).or_insert(earliest), place };
        self.sorted.insert(turn);
        turn
    }

    pub(super) fn first_from(&self, queue: &Queue, from: Turn) -> Option<(Turn, Entry)> {
        if self.sorted.is_empty() {
            return queue
                .first_from(&from.place)
                .map(|(place, entry)| (Turn { time: Time(0), place }, entry));
        }
        self.sorted.range(from..).find_map(|turn| Some((*turn, queue.get(&turn.place)?)))
    }

    pub(super) fn last(&self, queue: &Queue) -> Option<Turn> {
        self.sorted.last().copied().or_else(|| Some(Turn { time: Time(0), place: queue.last()? }))
    }
}
