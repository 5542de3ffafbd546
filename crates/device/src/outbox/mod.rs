//! Sending. A bundle is queued, gets a position on each edge, is submitted, accepted and at last settled.

mod bundles;
mod cancel;
mod contacts;
mod dating;
mod listing;
mod names;
mod outcomes;
mod outgoing;
mod placing;
mod queue;
mod receipts;
mod repeats;
mod settle;
mod submit;
mod unplaced;
mod version1;

use std::collections::{BTreeMap, BTreeSet};

use postern_names::NameIndex;
use postern_wire::{GrantId, Place, Time};

pub(crate) use bundles::{deliveries, sent};
pub(crate) use cancel::{Canceller, cancellations};
pub(crate) use outcomes::Outcomes;
pub(crate) use receipts::ReceiptWatcher;
pub(crate) use submit::Submitter;
use unplaced::Unplaced;
pub(crate) use unplaced::waiting_key;

use crate::per_edge::PerEdge;
use crate::records::{Sending, Waiting};

#[derive(Default)]
pub(crate) struct Outbox {
    sending: PerEdge<Sending>,
    /// Edges with positions that are not accepted yet.
    unaccepted: BTreeSet<GrantId>,
    /// This process's last write on each edge. Any other tip calls for a new run.
    own_tips: BTreeMap<GrantId, Place>,
    /// The latest grant to each name, whether or not it is in force.
    grant_to: NameIndex<GrantId>,
    unplaced: Unplaced,
    pub outcomes: Outcomes,
    /// Rises whenever there may be a new copy to cancel.
    cancel_requests: u64,
}

impl Outbox {
    pub(crate) fn reload(&mut self, sending: PerEdge<Sending>, waiting: Vec<Waiting>, outcomes: u64) {
        let unaccepted = sending.iter().filter(|(_, sending)| sending.accepted < sending.tip.seq);
        self.unaccepted = unaccepted.map(|(grant, _)| grant).collect();
        self.sending = sending;
        self.outcomes.reload(outcomes);
        self.cancel_requests += 1;
        self.unplaced.reload(waiting);
    }

    /// Its share of the edge's record.
    pub(crate) fn sending(&self, grant: GrantId) -> &Sending {
        self.sending.get(grant)
    }

    pub(crate) fn take_changed_edges(&mut self) -> BTreeSet<GrantId> {
        self.sending.take_changed()
    }

    /// The directory or the time has moved on, which may decide a copy that waits.
    pub(crate) fn look_again(&mut self) {
        self.unplaced.look_again();
    }

    pub(crate) fn needs_checkpoint(&self) -> bool {
        self.unplaced.needs_checkpoint
    }

    /// Of the copies that have no position.
    pub(crate) fn next_expiry(&self) -> Option<Time> {
        self.unplaced.next_expiry()
    }

    pub(crate) fn has_queued(&self) -> bool {
        !self.unaccepted.is_empty() || !self.unplaced.is_empty()
    }

    pub(crate) fn awaits_receipts(&self) -> bool {
        self.sending.iter().any(|(_, sending)| sending.settled < sending.accepted)
    }
}
