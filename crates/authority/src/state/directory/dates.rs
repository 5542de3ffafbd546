//! The order of operators' acts across a time that release 0.4.0 has set back. No later release does that, so this is
//! empty in most networks, and never grows.
//!
//! Dates are signed, and stay as they are. So each step has noted the ones that it left in the future.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_wire::{Time, pb};
use serde::{Deserialize, Serialize};

use super::{Directory, GrantIndex};

const DATES_A_CARD: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Setback {
    /// The last one before the step. It orders the steps, which times cannot.
    pub checkpoint: u64,
    /// The latest that the time was thought to be.
    pub from: Time,
    /// The earliest that it was.
    pub to: Time,
}

/// Compares as the acts have followed each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// The act's date, or the time of the step that has left that in the future.
    pub at: Time,
    turn: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Dates {
    setbacks: Vec<Setback>,
    overtaken: Arc<BTreeMap<Time, Moment>>,
}

impl Dates {
    pub(crate) fn moment(&self, date: Time) -> Moment {
        self.overtaken.get(&date).copied().unwrap_or(Moment { at: date, turn: u32::MAX as usize })
    }

    /// The date for a new act, which must not be taken for one from before a step.
    pub(crate) fn fresh(&self, mut now: Time) -> Time {
        while self.overtaken.contains_key(&now) {
            now.0 += 1;
        }
        now
    }

    fn set_back(&mut self, step: Setback, dates: impl Iterator<Item = Time>) {
        let all = dates.chain(self.overtaken.keys().copied()).map(|date| (self.moment(date), date));
        let ahead = BTreeSet::from_iter(all.filter(|(moment, _)| moment.at >= step.to));
        let moments =
            ahead.into_iter().enumerate().map(|(turn, (_, date))| (date, Moment { at: step.to, turn }));
        Arc::make_mut(&mut self.overtaken).extend(moments);
        self.setbacks.push(step);
    }

    /// What the cards of the step that has just been made say.
    pub(in crate::state) fn dossiers(&self, step: Setback) -> Vec<pb::SetbackDossier> {
        let own = self.overtaken.iter().filter(|(_, moment)| moment.at == step.to);
        let by_turn = BTreeMap::from_iter(own.map(|(date, moment)| (moment.turn, date.0)));
        let dates = Vec::from_iter(by_turn.into_values());
        let dossier = |first: usize| pb::SetbackDossier {
            checkpoint: step.checkpoint,
            from: step.from.0,
            to: step.to.0,
            dates: dates[first..dates.len().min(first + DATES_A_CARD)].to_vec(),
            first_turn: first as u32,
        };
        (0..dates.len().max(1)).step_by(DATES_A_CARD).map(dossier).collect()
    }

    /// Cards come back in any order. A later step can only have moved an act further back.
    pub(in crate::state) fn adopt(&mut self, said: &pb::SetbackDossier) {
        let step = Setback { checkpoint: said.checkpoint, from: Time(said.from), to: Time(said.to) };
        if !self.setbacks.contains(&step) {
            self.setbacks.push(step);
            self.setbacks.sort_by_key(|it| it.checkpoint);
        }
        for (turn, date) in (said.first_turn as usize..).zip(&said.dates) {
            let moment = Moment { at: step.to, turn };
            let known = Arc::make_mut(&mut self.overtaken).entry(Time(*date)).or_insert(moment);
            *known = moment.min(*known);
        }
    }
}

impl Directory {
    pub(crate) fn dates(&self) -> &Dates {
        &self.dates
    }

    pub(in crate::state) fn set_back(&mut self, step: Setback, revocations: impl Iterator<Item = Time>) {
        let of_grants = (0..self.grants.len() as GrantIndex).flat_map(|grant| self.issues(grant));
        let of_devices = self.devices.indexed().flat_map(|(index, device)| {
            self.missions.memberships(index).iter().map(|it| it.issue).chain([device.issue])
        });
        let of_rules = self.missions.in_use().filter_map(|it| Some(self.missions[it].rule?.issue));
        let issues = of_grants.chain(of_devices).chain(of_rules);
        let mut dates = self.dates.clone();
        dates.set_back(step, issues.map(|it| it.at).chain(revocations));
        self.dates = dates;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acts_keep_their_order_across_two_steps() {
        let (mut dates, acts) = (Dates::default(), [10, 900, 950, 510, 520, 110].map(Time));
        dates.set_back(Setback { checkpoint: 1, from: Time(1000), to: Time(500) }, acts[..3].iter().copied());
        dates.set_back(Setback { checkpoint: 2, from: Time(600), to: Time(100) }, acts[..5].iter().copied());
        assert!(acts.is_sorted_by(|one, next| dates.moment(*one) < dates.moment(*next)));
    }

    #[test]
    fn cards_give_the_same_order_back_whichever_comes_first() {
        let (mut dates, mut cards) = (Dates::default(), Vec::new());
        let acts = Vec::from_iter((1_000..1_600).chain(700..710).map(Time));
        for (checkpoint, to, count) in [(1, 650, 600), (2, 100, 610)] {
            let step = Setback { checkpoint, from: Time(2_000 / checkpoint), to: Time(to) };
            dates.set_back(step, acts[..count].iter().copied());
            cards.extend(dates.dossiers(step));
        }
        for _ in 0..2 {
            let mut restored = Dates::default();
            cards.iter().for_each(|card| restored.adopt(card));
            assert_eq!((&restored.setbacks, &restored.overtaken), (&dates.setbacks, &dates.overtaken));
            cards.reverse();
        }
    }
}
