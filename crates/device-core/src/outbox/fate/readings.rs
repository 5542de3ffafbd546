//! Which edges' receipts are to be read, and how far budgets have got with that.

use std::collections::{BTreeSet, VecDeque};

use postern_wire::GrantId;

use super::signatures::CheckedAhead;
use crate::Result;
use crate::outbox::Sender;
use crate::records::{self, Lap, LastReceipts, Sending};
use crate::timing::is_in_a_row;
use crate::transaction::Transaction;

#[derive(Default)]
pub(crate) struct Readings {
    /// Edges that have ended or are held, and whose last receipts are still to be asked for.
    endings: BTreeSet<GrantId>,
    /// How often the application has asked for all the outcomes that relays have, and the last of those that was met.
    fetches_wanted: u64,
    fetches_done: u64,
    pub(super) checked: CheckedAhead,
}

impl Readings {
    pub(crate) fn reload(&mut self, all: bool, endings: impl Iterator<Item = GrantId>) {
        self.endings.retain(|_| !all);
        self.endings.extend(endings);
    }

    pub(crate) fn begin_ending(&mut self, grant: GrantId) {
        self.endings.insert(grant);
    }

    pub(crate) fn end_ending(&mut self, grant: GrantId) {
        self.endings.remove(&grant);
    }

    pub(crate) fn endings(&self) -> &BTreeSet<GrantId> {
        &self.endings
    }

    pub(crate) fn fetch(&mut self) {
        self.fetches_wanted += 1;
    }

    pub(super) fn was_fetched(&self) -> bool {
        self.fetches_wanted > 0
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.fetches_done < self.fetches_wanted
    }

    /// The number of the request that is not met yet.
    pub(super) fn fetching(&self) -> Option<u64> {
        self.is_fetching().then_some(self.fetches_wanted)
    }

    pub(super) fn end_fetch(&mut self) {
        self.fetches_done = self.fetches_wanted;
    }
}

/// How far budgets have read an ending's receipts. Each start finds the same endings again, and budgets that read them
/// anew might never get to the last.
pub(super) fn last_receipts(s: &mut Sender, grant: GrantId) -> Result<LastReceipts> {
    let Sending { refused, accepted, .. } = *s.edges.get(grant);
    let occasion = (s.directory.has_ended(grant), refused, accepted);
    let stored = s.tx.records.find(&records::last_receipts().id(&grant.0))?;
    Ok(stored.filter(|read| read.occasion == occasion).unwrap_or(LastReceipts { occasion, after: Some(0) }))
}

/// One pass over the edges that are owed receipts. It can take several budgets, as none may pay for it all.
#[derive(Default)]
pub(super) struct Round {
    /// Each with the `seq` from which its receipts go on. What is settled would not do, since the receipts of another
    /// branch settle nothing.
    pub unread: VecDeque<(GrantId, u64)>,
    /// What earlier budgets have read, and the survey under which they did.
    passed: Vec<(GrantId, u64)>,
    earlier_survey: Option<u64>,
    /// Whether it is stored for the next budget, and whether an earlier one has stored it.
    pub is_budgeted: bool,
    pub is_resumed: bool,
}

impl Round {
    /// Under a budget it goes on where the last has ended. Otherwise it starts anywhere, so that many short connections
    /// cover all edges.
    pub(super) fn begin(s: &mut Sender, is_budgeted: bool) -> Result<Self> {
        let is_owed = |it: &Sending| s.tx.config.track_delivery && it.settled < it.submitted.min(it.tip.seq);
        let mut owed = Vec::from_iter(s.edges.those(is_owed).into_iter().map(|grant| (grant, 0)));
        let lap = if is_budgeted { s.tx.records.find(&records::lap())? } else { None };
        let Some(Lap { next: (next, after), last, survey, at }) = lap else {
            let start = s.tx.entropy.below(owed.len() as u64);
            owed.rotate_left(start as usize);
            return Ok(Self { unread: owed.into(), is_budgeted, ..Self::default() });
        };
        let distance =
            |grant: GrantId| u128::from_be_bytes(grant.0).wrapping_sub(u128::from_be_bytes(next.0));
        owed.sort_by_key(|(grant, _)| distance(*grant));
        let mut passed = owed
            .split_off(owed.partition_point(|it| last.is_none_or(|last| distance(it.0) <= distance(last))));
        if let Some(begun) = owed.first_mut().filter(|it| it.0 == next && after > 0) {
            // A new receipt may lie below those of another branch.
            begun.1 = after;
            if last.is_none() { owed.push((next, 0)) } else { passed.push((next, 0)) }
        }
        let earlier_survey = survey.filter(|_| is_in_a_row(s.tx, Some(at)));
        Ok(Self { unread: owed.into(), passed, earlier_survey, is_budgeted, is_resumed: true })
    }

    /// For when all that was asked is answered. While the survey stays the same, what earlier budgets have found holds.
    pub(super) fn save(&mut self, tx: &mut Transaction, survey: Option<u64>) -> Result<()> {
        let passed = std::mem::take(&mut self.passed);
        if survey.is_none() || survey != self.earlier_survey {
            self.unread.extend(passed);
        }
        let Some((&next, &(last, _))) = self.unread.front().zip(self.unread.back()) else {
            return if self.is_resumed { tx.records.delete(&records::lap()) } else { Ok(()) };
        };
        let (last, at) =
            ((last != next.0 || self.unread.len() == 1).then_some(last), tx.clock.counted(tx.now));
        self.is_resumed = true;
        tx.records.put(&records::lap(), &Lap { next, last, survey, at })
    }
}
