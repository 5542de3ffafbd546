//! Gets small budgets past gaps: a parcel that has to wait crosses once, however many links it takes.
//!
//! A Rewind names the parcels that would only be dropped again, and the relay leaves them out. They count as having
//! come again. The store keeps their gaps, and the next link on a budget begins with such a Rewind.

use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{GrantId, Place, pb};

use super::{Cause, Dropped, Gap, Gaps, lacks_predecessor, run_key};
use crate::Result;
use crate::directory::Directory;
use crate::inbox::Inbox;
use crate::records::{self, WaitingGap};
use crate::transaction::Transaction;

/// Any budget's greeting has room to name so many.
const RESUMED_MIN: u64 = 8;
/// It names one more for each such part of the budget.
const BUDGET_BYTES_EACH: u64 = 256;
const STORED_MAX: usize = 256;

impl Gaps {
    /// For the start of a link on a budget. What is lost is for each link to conclude.
    pub(crate) fn resume(&mut self, tx: &mut Transaction, budget_bytes: u64) -> Result<()> {
        let stored = self.stored.insert(tx.records.find(&records::waiting_gaps())?.unwrap_or_default());
        for (waiting, _) in stored.iter().zip(0..RESUMED_MIN + budget_bytes / BUDGET_BYTES_EACH) {
            let WaitingGap { place, turn, horizon, can_go_alone, last, confirmed, accepted_before, .. } =
                *waiting;
            let cause = if waiting.lacks_predecessor { Cause::Predecessor } else { Cause::OtherBranch };
            let first = Dropped { place, turn, horizon, cause, can_go_alone, is_true: true };
            let gap = Gap { last, confirmed, accepted_before, ..Gap::new(first) };
            self.open.insert((waiting.grant, run_key(place)), gap);
        }
        Ok(())
    }

    /// For each turn of a link that has resumed, since any may be its last.
    pub(crate) fn save(&mut self, tx: &mut Transaction, directory: &Directory, inbox: &Inbox) -> Result<()> {
        let Some(stored) = &self.stored else { return Ok(()) };
        let (mut waiting, mut whole_lines) = (Vec::new(), Vec::<(GrantId, Place)>::new());
        for (&(grant, _), gap @ &Gap { first, last, confirmed, accepted_before, .. }) in &self.open {
            let Dropped { place, turn, horizon, cause, can_go_alone, .. } = first;
            let through = self.unwanted_through(tx, directory, inbox, grant, gap)?;
            whole_lines.retain(|(edge, _)| *edge == grant);
            let descends = whole_lines.iter().any(|(_, it)| it.run == place.parent && it.seq < place.first);
            if descends || through == u64::MAX {
                whole_lines.push((grant, place));
            }
            if through > 0 && !descends && waiting.len() < STORED_MAX {
                let lacks_predecessor = cause == Cause::Predecessor;
                waiting.push(WaitingGap {
                    grant,
                    place,
                    turn,
                    horizon,
                    lacks_predecessor,
                    can_go_alone,
                    last,
                    confirmed,
                    accepted_before,
                });
            }
        }
        if waiting == *stored {
            Ok(())
        } else {
            tx.records.put(&records::waiting_gaps(), self.stored.insert(waiting))
        }
    }

    /// For a Rewind on a budget.
    pub(super) fn name(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        grant: GrantId,
    ) -> Result<Vec<pb::Gap>> {
        let mut named = Vec::new();
        for (key, gap) in self.open.range(super::runs_of(grant)) {
            let unwanted_through = self.unwanted_through(tx, directory, inbox, grant, gap)?;
            let Place { first, run, seq, parent } = gap.first.place;
            if unwanted_through > 0 {
                self.left_out.insert(*key, seq..=unwanted_through);
            }
            if unwanted_through > 0 || matches!(gap.first.cause, Cause::Predecessor | Cause::Time) {
                let awaits_other_branch = gap.first.cause == Cause::OtherBranch;
                named.push(pb::Gap { run, seq, first, parent, unwanted_through, awaits_other_branch });
            }
        }
        Ok(named)
    }

    /// Whether the relay has been told to leave out a parcel that may be of use by now. No verdict counts then.
    pub(crate) fn wants_left_out(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
    ) -> Result<bool> {
        for (key @ (grant, _), range) in &self.left_out {
            let Some(gap) = self.open.get(key) else { return Ok(true) };
            if *range.start() < gap.first.place.seq
                || *range.end() > self.unwanted_through(tx, directory, inbox, *grant, gap)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// See `Gap.unwanted_through` on the wire.
    fn unwanted_through(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        grant: GrantId,
        gap: &Gap,
    ) -> Result<u64> {
        let Dropped { place, horizon, cause, is_true, .. } = gap.first;
        let has_to_wait = match cause {
            // Or one seized relay could have all others keep mail back.
            _ if !is_true => false,
            Cause::Predecessor => {
                lacks_predecessor(tx, inbox, grant, place)?
                    && horizon > tx.clock.latest(tx.now) + CHECKPOINT_WIDTH_MAX
                    && !self.is_beyond_proof(inbox, grant, place)
                    && !self.follows_loss(grant, place)
            }
            Cause::OtherBranch => self.hold_back(tx, directory, inbox, grant, gap.first.rank())?,
            _ => false,
        };
        // A header that has yet to come may say that the predecessor was accepted.
        let may_learn_more = cause == Cause::Predecessor && !gap.lacks_accepted_bundle();
        Ok(match (has_to_wait, may_learn_more) {
            (false, _) => 0,
            (true, true) => gap.last,
            (true, false) => u64::MAX,
        })
    }
}
