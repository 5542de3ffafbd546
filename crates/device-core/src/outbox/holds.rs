//! Tells the application when the relays hold what they have accepted, and when that is over.

use std::collections::BTreeSet;

use postern_wire::GrantId;

use super::Outbox;
use super::inquiries::forget_last_receipts;
use crate::directory::Directory;
use crate::records;
use crate::transaction::Transaction;
use crate::{Result, State};

impl Outbox {
    /// The directory has news of these edges. A recipient may have read a bundle before the hold, so receipts go first.
    pub(crate) fn follow_holds(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grants: &BTreeSet<GrantId>,
    ) -> Result<()> {
        for &grant in grants {
            let sending = self.sending.get(grant);
            if sending.settled == sending.accepted {
                continue;
            } else if !directory.is_held(grant) {
                self.restate_custody(tx, grant, State::Accepted)?;
                forget_last_receipts(tx, grant)?;
            } else if !directory.is_revoked() {
                self.endings.insert(grant);
                forget_last_receipts(tx, grant)?;
            }
        }
        Ok(())
    }

    /// Gives that state to each copy that relays keep on the edge.
    pub(super) fn restate_custody(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        state: State,
    ) -> Result<()> {
        for entry in tx.records.all(&records::entries().id(&grant.0))? {
            let before = tx.records.get(&entry.copy.key())?.state;
            if before.is_in_custody() && before != state {
                self.advance(tx, entry.copy, false, |_| state)?;
            }
        }
        Ok(())
    }
}
