//! Counts skipped bundles so that none is counted twice, or after it has come.
//!
//! A bundle that a backup held without a position takes one on each branch, and a header does not name the
//! ancestors that it stands for. Two facts tell what is new all the same: a line holds no bundle twice, and
//! it holds its bundles in the order in which they were queued.

use std::time::Duration;

use postern_wire::{GrantId, Header, Place};

use super::Inbox;
use crate::records::{Receiving, Tally};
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
        approach(receiving, tx, header);
        count(receiving, header.place.seq - 1, missing)
    }

    /// Counts the bundle itself, and says whether it is surely on no other branch that the device has had.
    pub(super) fn count_skipped(&mut self, tx: &Transaction, header: &Header) -> (Count, bool) {
        let receiving = self.receiving.get_mut(header.grant);
        reach(receiving, tx, header);
        (count(receiving, header.place.seq, 1), receiving.tally.doubt_until.is_none())
    }

    /// Notes a bundle that is delivered now, or was dealt with on another branch.
    pub(super) fn count_delivered(&mut self, tx: &Transaction, header: &Header, is_new: bool) {
        let receiving = self.receiving.get_mut(header.grant);
        reach(receiving, tx, header);
        receiving.tally.told = told(receiving) + u64::from(is_new);
    }

    /// Counts a run's positions after `known`, up to that of a reminder.
    ///
    /// Reminders come in any order, and each names only its run and that run's parent. Say that the one for position 9
    /// came first, and was counted as nine. A run that ends at 3 may be among those nine, or be a sibling branch.
    pub(super) fn count_reminded(&mut self, tx: &Transaction, grant: GrantId, known: u64, seq: u64) -> Count {
        let receiving = self.receiving.get(grant);
        let counted_unnamed = receiving.forgotten.unwrap_or(0).max(receiving.expired_prefix.0);
        let least = seq.saturating_sub(known.max(counted_unnamed));
        self.count_forgotten(tx, grant, least);
        Count { least, may_be_more: least < seq - known }
    }

    /// Notes positions that the device had collected before it was restored. Nothing else is known of them.
    pub(super) fn count_forgotten(&mut self, tx: &Transaction, grant: GrantId, count: u64) {
        let receiving = self.receiving.get_mut(grant);
        let queued_by = receiving.tally.queued_by.max(Some(tx.clock.latest(tx.now)));
        receiving.tally = Tally { told: told(receiving) + count, queued_by, doubt_until: queued_by };
    }
}

/// Release 0.1.0 kept no tally.
fn told(receiving: &Receiving) -> u64 {
    receiving.tally.told.max(receiving.highest)
}

/// Unless `header` goes on from the last position, its line may repeat anything that the device has had.
fn approach(receiving: &mut Receiving, tx: &Transaction, header: &Header) {
    let now = tx.clock.latest(tx.now);
    let before = receiving.tally.queued_by.or((receiving.highest > 0).then_some(now));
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
