//! What relays have refused: edges, or copies of files. A budget or a timeout can end each link early, so those are
//! remembered from link to link, and take turns.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Result;
use crate::records::{Key, Turns};
use crate::timing::is_in_a_row;
use crate::transaction::Transaction;

#[derive(Default)]
pub(super) struct Rota<T> {
    is_loaded: bool,
    is_changed: bool,
    /// Each with a number that rises with every refusal.
    turned_away: BTreeMap<T, Refusal>,
    refusals: usize,
    /// A sync has been called done by the recent refusals, so the next needs new ones.
    has_ended_round: bool,
    /// The digest of a survey that had the recent refusals' edges closed, and whether it is this link's.
    survey: Option<u64>,
    is_surveyed: bool,
    /// Refusals up to this number were on earlier links.
    earlier_refusals: usize,
}

#[derive(Clone, Copy)]
struct Refusal {
    number: usize,
    /// It was for a closed edge, and came on this link or on those in a row before it that were not done.
    is_recent: bool,
}

impl<T: Copy + Ord + Default + Serialize + DeserializeOwned> Rota<T> {
    /// Forgets those that no longer wait to be accepted.
    pub(super) fn load(
        &mut self,
        tx: &mut Transaction,
        key: &Key<Turns<T>>,
        waits: impl Fn(&T) -> bool,
    ) -> Result<()> {
        if !std::mem::replace(&mut self.is_loaded, true) {
            let Turns { turned_away, at, survey } = tx.records.find(key)?.unwrap_or_default();
            let goes_on = is_in_a_row(tx, at);
            for (id, is_recent) in turned_away {
                self.turn_away(id, is_recent && goes_on);
            }
            (self.survey, self.earlier_refusals) = (survey, self.refusals);
            // The calls in a row go on, whether or not this one gets to a retry.
            self.is_changed = self.turned_away.values().any(|refusal| refusal.is_recent);
        }
        let count = self.turned_away.len();
        self.turned_away.retain(|id, _| waits(id));
        self.is_changed |= self.turned_away.len() < count;
        Ok(())
    }

    /// Once a sync `is_done`, the next needs new refusals.
    pub(super) fn end_turn(
        &mut self,
        tx: &mut Transaction,
        key: &Key<Turns<T>>,
        is_done: bool,
    ) -> Result<()> {
        if is_done && !self.turned_away.is_empty() {
            self.is_changed |= !std::mem::replace(&mut self.has_ended_round, true);
        }
        if !std::mem::take(&mut self.is_changed) {
            return Ok(());
        }
        let mut line = Vec::from_iter(&self.turned_away);
        line.sort_by_key(|(_, refusal)| refusal.number);
        let line = line.into_iter().map(|(id, it)| (*id, it.is_recent && !self.has_ended_round));
        let at = Some(tx.clock.counted(tx.now));
        tx.records.put(key, &Turns { turned_away: line.collect(), at, survey: self.survey })
    }

    /// 0 unless it is turned away. The longer ago that was, the lower.
    pub(super) fn rank(&self, id: T) -> usize {
        self.turned_away.get(&id).map_or(0, |refusal| refusal.number)
    }

    pub(super) fn is_turned_away(&self, id: T) -> bool {
        self.turned_away.contains_key(&id)
    }

    pub(super) fn was_closed_just_now(&self, id: T) -> bool {
        self.turned_away.get(&id).is_some_and(|refusal| refusal.is_recent)
    }

    pub(super) fn turn_away(&mut self, id: T, is_closed: bool) {
        (self.refusals, self.is_changed) = (self.refusals + 1, true);
        let refusal = Refusal { number: self.refusals, is_recent: is_closed };
        // An earlier link's survey may have had the edge open, as the next may again.
        if self.turned_away.insert(id, refusal).is_none() && !self.is_surveyed {
            self.survey = None;
        }
    }

    /// Any edge may have opened since earlier links tried it, unless the digest is theirs.
    pub(super) fn note_survey(&mut self, digest: u64) {
        self.is_surveyed = true;
        if self.survey.replace(digest) != Some(digest) {
            self.turned_away.values_mut().for_each(|it| it.is_recent &= it.number > self.earlier_refusals);
            self.is_changed |= !self.turned_away.is_empty();
        }
    }

    pub(super) fn let_in(&mut self, id: T) {
        self.is_changed |= self.turned_away.remove(&id).is_some();
    }
}
