//! Copies that only a relay without a fresh lease has called stored.
//!
//! Relays go on accepting while the authority is out, and the application hears *accepted* as ever. But a revoked
//! relay looks the same, and may have stored nothing. So such a copy stays queued in every other respect: it keeps its
//! body, and is submitted on each new link, until a relay with a fresh lease says so too.

use postern_wire::GrantId;

use super::Outbox;
use super::bundles::entry_key;
use crate::directory::Directory;
use crate::records::{self, CopyId, Key};
use crate::transaction::Transaction;
use crate::{Delivery, Event, Result, State};

impl CopyId {
    pub(super) fn unconfirmed_key(self) -> Key<()> {
        records::unconfirmed().id(&self.bundle.0).number(self.index)
    }
}

/// The state that the application has been told.
pub(super) fn shown_state(tx: &mut Transaction, copy: CopyId, state: State) -> Result<State> {
    if state.is_in_custody() && tx.records.find(&copy.lapsed_key())?.is_some() {
        return Ok(State::Queued);
    }
    let is_unconfirmed = state == State::Queued && tx.records.find(&copy.unconfirmed_key())?.is_some();
    Ok(if is_unconfirmed { State::Accepted } else { state })
}

impl Outbox {
    pub(super) fn accept_unconfirmed(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        seq: u64,
    ) -> Result<()> {
        let copy = tx.records.get(&entry_key(grant, seq))?.copy;
        let addressee = tx.records.get(&copy.key())?;
        if shown_state(tx, copy, addressee.state)? == State::Queued
            && tx.records.find(&copy.lapsed_key())?.is_none()
        {
            tx.records.put(&copy.unconfirmed_key(), &())?;
            tx.emit(Event::Delivery(Delivery {
                id: copy.bundle,
                to: addressee.name,
                state: State::Accepted,
            }));
            tracing::debug!("stored by a relay without a fresh lease");
            self.has_unconfirmed = Some(true);
        }
        Ok(())
    }

    /// It is remembered, so that the usual accept costs no look-up.
    pub(crate) fn has_unconfirmed(&mut self, tx: &mut Transaction) -> Result<bool> {
        if self.has_unconfirmed.is_none() {
            let all = records::unconfirmed();
            self.has_unconfirmed = Some(!tx.records.between(&all, &all, 1)?.is_empty());
        }
        Ok(self.has_unconfirmed == Some(true))
    }

    /// For a copy that leaves the queue. Returns whether the application has heard *accepted* already.
    pub(super) fn take_unconfirmed(&mut self, tx: &mut Transaction, copy: CopyId) -> Result<bool> {
        if !self.has_unconfirmed(tx)? || tx.records.find(&copy.unconfirmed_key())?.is_none() {
            return Ok(false);
        }
        self.has_unconfirmed = None;
        tx.records.delete(&copy.unconfirmed_key()).map(|()| true)
    }

    /// For an edge that has ended. What was called accepted ends with it, and must not go under a newer grant.
    pub(super) fn accept_all_unconfirmed(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
    ) -> Result<()> {
        if !self.has_unconfirmed(tx)? {
            return Ok(());
        }
        let (next, all) =
            (entry_key(grant, self.sending.get(grant).accepted + 1), records::entries().id(&grant.0));
        let mut through = 0;
        for entry in tx.records.between(&next, &all, usize::MAX)? {
            if tx.records.find(&entry.copy.unconfirmed_key())?.is_some() {
                through = entry.seq;
            }
        }
        while self.sending.get(grant).accepted < through {
            self.accept_next(tx, directory, grant)?;
        }
        Ok(())
    }
}
