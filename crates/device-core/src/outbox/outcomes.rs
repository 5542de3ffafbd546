//! Keeps the end of each sent copy until the application has confirmed it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use postern_wire::BundleId;

use crate::records::{self, Key, Outcome};
use crate::transaction::Transaction;
use crate::{Delivery, Event, Result};

/// An application may never confirm. So an outcome goes once it is old and this many have followed it.
const OUTCOMES_KEPT: u64 = 100_000;
const SWEEP_STEP: usize = 1_024;

#[derive(Default)]
pub(crate) struct Outcomes {
    /// The number of the latest.
    count: u64,
    /// Those that this process has not shown: from earlier processes, and from others beside it.
    unshown: VecDeque<RangeInclusive<u64>>,
}

impl Outcomes {
    /// The store has `stored` outcomes.
    pub(super) fn reload(&mut self, stored: u64) {
        let known = std::mem::replace(&mut self.count, stored);
        match self.unshown.back_mut() {
            _ if stored <= known => {}
            Some(last) if *last.end() >= known => *last = *last.start()..=stored,
            _ => self.unshown.push_back(known + 1..=stored),
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// The outcomes after `count` were never stored.
    pub(crate) fn roll_back(&mut self, count: u64) {
        self.count = count;
    }

    /// Replaces the copy's earlier outcome, as when a late receipt settles `Unknown`.
    pub(crate) fn tell(&mut self, tx: &mut Transaction, delivery: Delivery) -> Result<()> {
        let number = (!tx.config.remember_sent.is_zero()).then(|| self.keep(tx, &delivery)).transpose()?;
        tx.emit_stored(Event::Delivery(delivery), number);
        Ok(())
    }

    fn keep(&mut self, tx: &mut Transaction, delivery: &Delivery) -> Result<u64> {
        let index = outcome_index(tx, delivery.id, &delivery.to);
        if let Some(earlier) = tx.records.find(&index)? {
            tx.records.delete(&records::outcomes().number(earlier))?;
        }
        self.count += 1;
        let (number, Delivery { id, to, state }) = (self.count, delivery.clone());
        let outcome = Outcome { number, at: tx.clock.counted(tx.now), id, to, state };
        tx.records.put(&records::outcomes().number(number), &outcome)?;
        tx.records.put(&records::outcome_count(), &number)?;
        tx.records.put(&index, &number).map(|()| number)
    }

    pub(crate) fn all(&self, tx: &mut Transaction) -> Result<Vec<Delivery>> {
        Ok(tx.records.all(&records::outcomes())?.into_iter().map(Outcome::delivery).collect())
    }

    pub(crate) fn take_oldest(&mut self, tx: &mut Transaction, count: usize) -> Result<Vec<Delivery>> {
        let oldest = tx.records.between(&records::outcomes(), &records::outcomes(), count)?;
        oldest.into_iter().map(|outcome| self.remove(tx, &outcome).map(|()| outcome.delivery())).collect()
    }

    pub(crate) fn has_unshown(&mut self, tx: &mut Transaction) -> Result<bool> {
        Ok(self.first_unshown(tx)?.is_some())
    }

    pub(crate) fn next_unshown(&mut self, tx: &mut Transaction) -> Result<Option<Delivery>> {
        Ok(self.first_unshown(tx)?.zip(self.unshown.front_mut()).map(|(outcome, numbers)| {
            *numbers = outcome.number + 1..=*numbers.end();
            outcome.delivery()
        }))
    }

    fn first_unshown(&mut self, tx: &mut Transaction) -> Result<Option<Outcome>> {
        while let Some(numbers) = self.unshown.front_mut() {
            let [first, last] =
                [numbers.start(), numbers.end()].map(|number| records::outcomes().number(*number));
            if !numbers.is_empty()
                && let Some(outcome) = tx.records.between(&first, &last, 1)?.pop()
            {
                return Ok(Some(outcome));
            }
            self.unshown.pop_front();
        }
        Ok(None)
    }

    pub(crate) fn rewind(&mut self) {
        self.unshown = std::iter::once(1..=self.count).collect();
    }

    /// For one whose event was dropped unread. If it still stands, it comes from the store instead.
    pub(crate) fn show_later(&mut self, number: u64) {
        match self.unshown.back_mut() {
            Some(last) if *last.end() + 1 == number => *last = *last.start()..=number,
            _ => self.unshown.push_back(number..=number),
        }
    }

    /// An outcome that has changed since the application saw it stays. Returns whether one has gone.
    pub(crate) fn confirm(&mut self, tx: &mut Transaction, seen: &Delivery) -> Result<bool> {
        let index = outcome_index(tx, seen.id, &seen.to);
        let Some(number) = tx.records.find(&index)? else { return Ok(false) };
        let outcome = tx.records.get(&records::outcomes().number(number))?;
        if outcome.state == seen.state { self.remove(tx, &outcome).map(|()| true) } else { Ok(false) }
    }

    pub(super) fn sweep(&mut self, tx: &mut Transaction) -> Result<()> {
        let last = records::outcomes().number(self.count.saturating_sub(OUTCOMES_KEPT));
        let (passed, kept_for) = (tx.clock.passed(tx.now), tx.config.remember_sent);
        loop {
            let mut oldest = tx.records.between(&records::outcomes(), &last, SWEEP_STEP)?;
            oldest.retain(|outcome| outcome.at + kept_for <= passed);
            if oldest.is_empty() {
                return Ok(());
            }
            oldest.iter().try_for_each(|outcome| self.remove(tx, outcome))?;
        }
    }

    fn remove(&mut self, tx: &mut Transaction, outcome: &Outcome) -> Result<()> {
        tx.needs_scrub = true;
        tx.records.delete(&outcome_index(tx, outcome.id, &outcome.to))?;
        tx.records.delete(&records::outcomes().number(outcome.number))
    }
}

impl Outcome {
    fn delivery(self) -> Delivery {
        Delivery { id: self.id, to: self.to, state: self.state }
    }
}

pub(super) fn is_unconfirmed(tx: &mut Transaction, bundle: BundleId, to: &str) -> Result<bool> {
    let index = outcome_index(tx, bundle, to);
    Ok(tx.records.find(&index)?.is_some())
}

fn outcome_index(tx: &Transaction, bundle: BundleId, to: &str) -> Key<u64> {
    records::outcome_numbers().id(&bundle.0).id(&tx.me.blind(to).first_half())
}
