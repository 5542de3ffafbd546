//! Keeps a backup from sending what its original has given up, where no custodian could block that.
//!
//! A copy that is given up for want of a live grant has no edge to be blocked on. Nor has a cancelled order's copy for
//! someone who joins later. So the device tells its own custodians by when all such bundles were queued, and each Welcome
//! repeats that. A time that the store does not know is another copy's, which has decided whatever both had queued by then.

use std::time::Duration;

use postern_wire::Time;
use postern_wire::limits::CHECKPOINT_WIDTH_MAX;

use super::Outbox;
use super::orders::mission_of;
use crate::Result;
use crate::records::{self, Edge, SentBundle, Waiting};
use crate::transaction::Transaction;

impl Outbox {
    pub(crate) fn gave_up_at(&mut self, tx: &mut Transaction) -> Result<Time> {
        if self.gave_up_at.is_none() {
            self.gave_up_at = Some(tx.records.find(&records::gave_up_at())?.unwrap_or_default());
        }
        Ok(self.gave_up_at.unwrap_or_default())
    }

    pub(super) fn note_give_up(&mut self, tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
        if self.gave_up_at(tx)? > sent.queued_by || !tx.clock.is_anchored() {
            return Ok(());
        }
        let at = sent.queued_by + Duration::from_millis(1);
        self.gave_up_at = Some(at);
        tx.records.put(&records::gave_up_at(), &at)
    }

    /// For each Welcome's time, before the directory that follows it.
    pub(crate) fn note_rivals_give_up(&mut self, tx: &mut Transaction, at: Time) -> Result<()> {
        let has_come = at <= tx.clock.latest(tx.now) + CHECKPOINT_WIDTH_MAX;
        if has_come && at > self.gave_up_at(tx)? && Some(at) > tx.records.find(&records::rival_gave_up_at())?
        {
            tx.records.put(&records::rival_gave_up_at(), &at)?;
        }
        Ok(())
    }
}

/// Whether another copy of the device may have given this one up, before the `live` edge could take it.
pub(super) fn may_be_given_up(
    tx: &mut Transaction,
    sent: &SentBundle,
    waiting: &Waiting,
    live: &Edge,
) -> Result<bool> {
    if waiting.meant_for == Some(live.grant)
        || tx.records.find(&records::rival_gave_up_at())? <= Some(sent.queued_after)
    {
        return Ok(false);
    }
    // A grant does not say when its recipient joined the mission.
    Ok(sent.queued_after < live.not_before || mission_of(tx, waiting.copy.bundle)?.is_some())
}
