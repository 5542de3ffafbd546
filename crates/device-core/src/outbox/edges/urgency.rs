//! How far each edge is hurried: up to its last urgent position, since nothing passes on an edge.

use std::collections::BTreeMap;

use postern_wire::GrantId;

use crate::transaction::Transaction;
use crate::{Result, records};

#[derive(Default)]
pub(crate) struct Urgency(BTreeMap<GrantId, LastUrgent>);

#[derive(Default)]
struct LastUrgent {
    seq: u64,
    is_stored: bool,
}

impl Urgency {
    pub(crate) fn load(&mut self, stored: Vec<(GrantId, u64)>) {
        for (grant, seq) in stored {
            let last = self.0.entry(grant).or_default();
            (last.seq, last.is_stored) = (last.seq.max(seq), true);
        }
    }

    /// One that `is_first` in its outbox shows by its own header. So an order to a crowd costs no further records.
    pub(super) fn note(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        seq: u64,
        is_first: bool,
    ) -> Result<()> {
        let last = self.0.entry(grant).or_default();
        (last.seq, last.is_stored) = (seq, last.is_stored || !is_first);
        if is_first { Ok(()) } else { tx.records.put(&records::last_urgent().id(&grant.0), &(grant, seq)) }
    }

    pub(super) fn forget_through(&mut self, tx: &mut Transaction, grant: GrantId, seq: u64) -> Result<()> {
        let is_over = self.0.get(&grant).is_some_and(|last| last.seq <= seq);
        if is_over && self.0.remove(&grant).is_some_and(|last| last.is_stored) {
            tx.records.delete(&records::last_urgent().id(&grant.0))?;
        }
        Ok(())
    }

    pub(crate) fn hurries(&self, grant: GrantId, seq: u64) -> bool {
        self.0.get(&grant).is_some_and(|last| seq <= last.seq)
    }
}
