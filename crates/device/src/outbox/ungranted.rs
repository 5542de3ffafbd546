//! Keeps a backup from sending what its original has given up for want of a grant.
//!
//! Such a copy has no edge on which custodians could block it. So the device tells its own custodians when it last gave
//! one up, and each Welcome repeats that. A time that the store does not know is another copy's. That copy had by then
//! decided whatever they had both queued: it had sent it, or given it up.

use postern_wire::Time;

use super::Outbox;
use super::orders::mission_of;
use crate::directory::Directory;
use crate::records::{self, SentBundle, Waiting};
use crate::transaction::Transaction;
use crate::{Result, State};

impl Outbox {
    pub(crate) fn gave_up_at(&mut self, tx: &mut Transaction) -> Result<Time> {
        if self.gave_up_at.is_none() {
            self.gave_up_at = Some(tx.records.find(&records::gave_up_at())?.unwrap_or_default());
        }
        Ok(self.gave_up_at.unwrap_or_default())
    }

    pub(super) fn note_give_up(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<()> {
        let at = self.gave_up_at(tx)?.max(directory.checkpoint_time());
        self.gave_up_at = Some(at);
        tx.records.put(&records::gave_up_at(), &at)
    }

    /// For each Welcome's time, before the directory that follows it.
    pub(crate) fn note_rivals_give_up(&mut self, tx: &mut Transaction, at: Time) -> Result<()> {
        let has_come = at <= tx.clock.latest(tx.now);
        if has_come && at > self.gave_up_at(tx)? && Some(at) > tx.records.find(&records::rival_gave_up_at())?
        {
            tx.records.put(&records::rival_gave_up_at(), &at)?;
        }
        Ok(())
    }
}

/// What ends a copy whose first grant has come since it was queued, if another copy of the device may have given it up.
pub(super) fn rivals_word(
    tx: &mut Transaction,
    directory: &Directory,
    sent: &SentBundle,
    waiting: &Waiting,
) -> Result<Option<State>> {
    if waiting.meant_for.is_some() || waiting.known_dead.is_some() {
        return Ok(None);
    }
    let granted_at = directory.grants_to(&waiting.name).iter().map(|it| directory.edge(*it).not_before).min();
    let Some((at, granted_at)) = tx.records.find(&records::rival_gave_up_at())?.zip(granted_at) else {
        return Ok(None);
    };
    // An order's recipients all have a grant.
    if sent.queued_after >= at.min(granted_at) || mission_of(tx, waiting.copy.bundle)?.is_some() {
        return Ok(None);
    }
    Ok(Some(if sent.queued_by < at && at < granted_at { State::NoGrant } else { State::InDoubt }))
}
