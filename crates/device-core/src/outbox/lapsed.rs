//! Copies that have expired before a relay accepted them.
//!
//! No process can call such a copy *expired* by itself. Say that its machine was snapshotted with the copy queued, went
//! on to deliver it, and is rolled back tomorrow. So the copy ends like an accepted one that has
//! [expired](super::overdue). Until then it is shown as queued even if its header is accepted, since no relay has its body.

use super::unconfirmed::shown_state;
use crate::records::{self, CopyId, Key, SentBundle};
use crate::transaction::Transaction;
use crate::{Result, State};

impl CopyId {
    pub(super) fn lapsed_key(self) -> Key<()> {
        records::lapsed().id(&self.bundle.0).number(self.index)
    }
}

/// A copy that a stale relay has called stored stays *accepted*.
pub(super) fn note_lapse(tx: &mut Transaction, copy: CopyId) -> Result<()> {
    let state = tx.records.get(&copy.key())?.state;
    if shown_state(tx, copy, state)? == State::Queued {
        tx.records.put(&copy.lapsed_key(), &())
    } else {
        Ok(())
    }
}

/// The usual accept costs no look-up.
pub(super) fn has_lapsed(tx: &mut Transaction, copy: CopyId, sent: &SentBundle) -> Result<bool> {
    Ok(sent.expires_at <= tx.clock.latest(tx.now) && tx.records.find(&copy.lapsed_key())?.is_some())
}
