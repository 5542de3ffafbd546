//! Keeps the end of each sent copy until the application has confirmed it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use postern_wire::BundleId;

use crate::book::Book;
use crate::records::{self, Key, Outcome};
use crate::{Delivery, Result};

/// An application may never confirm. So an outcome goes once it is old and this many have followed it.
const OUTCOMES_KEPT: u64 = 100_000;
const SWEEP_STEP: usize = 1_024;

/// The stored outcomes that this process has not shown: those of earlier processes, and of others beside it.
#[derive(Default)]
pub(crate) struct Untold(VecDeque<RangeInclusive<u64>>);

impl Untold {
    /// The store has `stored` outcomes, of which this process knew `known`.
    pub(crate) fn catch_up(&mut self, known: u64, stored: u64) {
        match self.0.back_mut() {
            _ if stored <= known => {}
            Some(last) if *last.end() >= known => *last = *last.start()..=stored,
            _ => self.0.push_back(known + 1..=stored),
        }
    }
}

impl Book {
    /// Replaces the copy's earlier outcome, as when a late receipt settles `Unknown`.
    pub(crate) fn keep_outcome(&mut self, delivery: &Delivery) -> Result<()> {
        if self.config.remember_sent.is_zero() {
            return Ok(());
        }
        let index = self.outcome_index(delivery.id, &delivery.to);
        if let Some(earlier) = self.records.find(&index)? {
            self.records.delete(&records::outcomes().number(earlier))?;
        }
        self.cache.outcomes += 1;
        let (number, Delivery { id, to, state }) = (self.cache.outcomes, delivery.clone());
        let outcome = Outcome { number, at: self.clock.estimate(self.now), id, to, state };
        self.records.put(&records::outcomes().number(number), &outcome)?;
        self.records.put(&records::outcome_count(), &number)?;
        self.records.put(&index, &number)
    }

    pub(crate) fn outcomes(&mut self) -> Result<Vec<Delivery>> {
        Ok(self.records.all(&records::outcomes())?.into_iter().map(Outcome::delivery).collect())
    }

    pub(crate) fn next_untold(&mut self) -> Result<Option<Delivery>> {
        while let Some(numbers) = self.untold.0.front_mut() {
            let [first, last] =
                [numbers.start(), numbers.end()].map(|number| records::outcomes().number(*number));
            if !numbers.is_empty()
                && let Some(outcome) = self.records.between(&first, &last, 1)?.pop()
            {
                *numbers = outcome.number + 1..=*numbers.end();
                return Ok(Some(outcome.delivery()));
            }
            self.untold.0.pop_front();
        }
        Ok(None)
    }

    /// An outcome that has changed since the application saw it stays.
    pub(crate) fn confirm_outcome(&mut self, seen: &Delivery) -> Result<()> {
        let index = self.outcome_index(seen.id, &seen.to);
        let Some(number) = self.records.find(&index)? else { return Ok(()) };
        let outcome = self.records.get(&records::outcomes().number(number))?;
        if outcome.state == seen.state { self.drop_outcome(&outcome) } else { Ok(()) }
    }

    pub(super) fn sweep_outcomes(&mut self) -> Result<()> {
        let last = records::outcomes().number(self.cache.outcomes.saturating_sub(OUTCOMES_KEPT));
        let (passed, kept_for) = (self.clock.passed(self.now), self.config.remember_sent);
        loop {
            let mut oldest = self.records.between(&records::outcomes(), &last, SWEEP_STEP)?;
            oldest.retain(|outcome| outcome.at + kept_for <= passed);
            if oldest.is_empty() {
                return Ok(());
            }
            oldest.iter().try_for_each(|outcome| self.drop_outcome(outcome))?;
        }
    }

    fn drop_outcome(&mut self, outcome: &Outcome) -> Result<()> {
        self.needs_scrub = true;
        self.records.delete(&self.outcome_index(outcome.id, &outcome.to))?;
        self.records.delete(&records::outcomes().number(outcome.number))
    }

    fn outcome_index(&self, bundle: BundleId, to: &str) -> Key<u64> {
        records::outcome_numbers().id(&bundle.0).id(&self.blind(to).first_half())
    }
}

impl Outcome {
    fn delivery(self) -> Delivery {
        Delivery { id: self.id, to: self.to, state: self.state }
    }
}
