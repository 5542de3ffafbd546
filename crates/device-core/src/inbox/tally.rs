//! Counts skipped bundles so that none is counted twice, or after it has come.
//!
//! A bundle that a backup held without a position takes one on each branch, and a header does not name the
//! ancestors that it stands for. Two facts tell what is new all the same: a line holds no bundle twice, and
//! it holds its bundles in the order in which they were queued. So a bundle whose id is new is new itself, if
//! all that notices have counted is on its own line, or was queued before it.

use std::time::Duration;

use postern_wire::{DeviceId, GrantId, Header, Place, Time};

use super::Inbox;
use super::seen::{Fate, has_seen};
use crate::Result;
use crate::records::{Receiving, Tally, Unnamed};
use crate::transaction::Transaction;

/// A sender that calls its time close is within 2 s, before rounding.
pub(super) const QUEUED_AT_ERROR: Duration = Duration::from_millis(2002);

/// How many bundles a notice stands for.
#[derive(Clone, Copy)]
pub(super) struct Count {
    pub least: u64,
    pub may_be_more: bool,
}

impl Count {
    pub(super) fn exactly(count: u64) -> Self {
        Self { least: count, may_be_more: false }
    }

    pub(super) fn is_none(self) -> bool {
        self.least == 0 && !self.may_be_more
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self { least: self.least + other.least, may_be_more: self.may_be_more || other.may_be_more }
    }
}

/// Each of these is called before the edge moves.
impl Inbox {
    pub(super) fn may_be_repeat(&self, header: &Header) -> bool {
        let receiving = self.receiving.get(header.grant);
        receiving.tally.doubt_until.is_some() || receiving.highest > 0 && leaves_line(receiving, header.place)
    }

    /// Counts the ancestors that are missing, which are `missing` at the most.
    pub(super) fn count_ancestors(&mut self, tx: &Transaction, header: &Header, missing: u64) -> Count {
        let receiving = self.receiving.get_mut(header.grant);
        note_unnamed(receiving, tx, header.place, header.place.predecessor().unwrap_or_default());
        approach(receiving, tx, header);
        count(receiving, header.place.seq - 1, missing)
    }

    /// Counts the bundle itself, and says whether it is surely on no other branch that the device has had.
    pub(super) fn count_skipped(
        &mut self,
        tx: &mut Transaction,
        sender: DeviceId,
        header: &Header,
    ) -> Result<(Count, bool)> {
        let (receiving, place) = (self.receiving.get_mut(header.grant), header.place);
        let is_uncounted = receiving
            .unnamed
            .is_some_and(|it| Some(it.line) == place.predecessor() && it.others_by < header.queued_after);
        note_unnamed(receiving, tx, place, (place.run, place.seq));
        reach(receiving, tx, header);
        let count = count(receiving, place.seq, 1);
        if count.least == 0 && is_uncounted && !has_seen(tx, sender, header, Fate::Delivered, true)? {
            receiving.tally.told += 1;
            return Ok((Count::exactly(1), true));
        }
        Ok((count, receiving.tally.doubt_until.is_none()))
    }

    /// Notes a bundle that is delivered now, or was dealt with on another branch.
    pub(super) fn count_delivered(&mut self, tx: &Transaction, header: &Header, is_new: bool) {
        let receiving = self.receiving.get_mut(header.grant);
        reach(receiving, tx, header);
        receiving.tally.told = told(receiving) + u64::from(is_new);
        if let Some(unnamed) = receiving.unnamed.as_mut().filter(|it| leads_to(it.line, header.place)) {
            unnamed.line = (header.place.run, header.place.seq);
        }
    }

    /// Counts a run's positions after `known`, up to that of a reminder.
    ///
    /// Reminders come in any order, and each names only its run and that run's parent. Say that the one for position 9
    /// came first, and was counted as nine. A run that ends at 3 may be among those nine, or be a sibling branch.
    pub(super) fn count_reminded(
        &mut self,
        tx: &Transaction,
        grant: GrantId,
        known: u64,
        place: Place,
    ) -> Count {
        let (receiving, seq) = (self.receiving.get(grant), place.seq);
        let counted_unnamed = receiving.forgotten.unwrap_or(0).max(receiving.expired_prefix.0);
        let least = seq.saturating_sub(known.max(counted_unnamed));
        self.count_forgotten(tx, grant, place, least);
        Count { least, may_be_more: least < seq - known }
    }

    /// Notes positions that the device had collected before it was restored. They end at `last`.
    pub(super) fn count_forgotten(&mut self, tx: &Transaction, grant: GrantId, last: Place, count: u64) {
        let receiving = self.receiving.get_mut(grant);
        note_unnamed(receiving, tx, last, (last.run, last.seq));
        let queued_by = receiving.tally.queued_by.max(Some(tx.clock.latest(tx.now)));
        receiving.tally = Tally { told: told(receiving) + count, queued_by, doubt_until: queued_by };
    }
}

/// Release 0.1.0 kept no tally.
fn told(receiving: &Receiving) -> u64 {
    receiving.tally.told.max(receiving.highest)
}

/// By when all were queued that have been delivered or counted. Release 0.1.0 did not note that.
fn told_by(receiving: &Receiving, tx: &Transaction) -> Option<Time> {
    receiving.tally.queued_by.or((receiving.highest > 0).then(|| tx.clock.latest(tx.now)))
}

/// A notice counts bundles on the line of `place`, which then ends at `line`.
fn note_unnamed(receiving: &mut Receiving, tx: &Transaction, place: Place, line: (u64, u64)) {
    let earlier = receiving.unnamed.filter(|it| leads_to(it.line, place));
    let others_by = earlier.map(|it| it.others_by).or(told_by(receiving, tx)).unwrap_or_default();
    receiving.unnamed = Some(Unnamed { line, others_by });
}

/// Whether that position is known to be an ancestor of `place`.
fn leads_to((run, seq): (u64, u64), place: Place) -> bool {
    run == place.run && seq < place.seq || run == place.parent && seq < place.first
}

/// Unless `header` goes on from the last position, its line may repeat anything that the device has had.
fn approach(receiving: &mut Receiving, tx: &Transaction, header: &Header) {
    let (now, before) = (tx.clock.latest(tx.now), told_by(receiving, tx));
    if leaves_line(receiving, header.place) {
        receiving.tally.doubt_until = before;
    }
    let queued_by = header.queued_at().map_or(now, |at| now.min(at + QUEUED_AT_ERROR));
    receiving.tally.queued_by = before.max(Some(queued_by));
}

pub(super) fn leaves_line(receiving: &Receiving, place: Place) -> bool {
    let tip = receiving.current.tip;
    place.run != tip.run && (place.parent != tip.run || place.first <= tip.seq)
}

fn reach(receiving: &mut Receiving, tx: &Transaction, header: &Header) {
    approach(receiving, tx, header);
    receiving.tally.doubt_until.take_if(|until| header.queued_after > *until);
}

/// Counts `passed` positions that end at `seq`. A line of that length has that many different bundles.
fn count(receiving: &mut Receiving, seq: u64, passed: u64) -> Count {
    let before = told(receiving);
    let least =
        if receiving.tally.doubt_until.is_some() { passed.min(seq.saturating_sub(before)) } else { passed };
    receiving.tally.told = before + least;
    Count { least, may_be_more: least < passed }
}
