//! A sender that was restored goes on in a new run, and what it sent before may be at the other two custodians
//! only. So a run is not released until this relay knows that it has all that was accepted before the run came.
//!
//! Two whole custodians have every accepted bundle between them. Nearly always the other one says, along with a
//! copy or a signal, that it holds only the run's own line, which the recipient keeps in order by itself.
//! Otherwise it takes a comparison.

use std::collections::BTreeMap;

use postern_wire::{BootTime, DeviceId, GrantId};

use crate::custody::Directory;
use crate::work;

struct Doubt {
    since: BootTime,
    /// Until then a peer's word may be on its way.
    compare_at: BootTime,
}

/// The runs of one partition that may not be released yet.
#[derive(Default)]
pub(crate) struct Openings(BTreeMap<(GrantId, u64), Doubt>);

impl Openings {
    pub(super) fn doubt(&mut self, grant: GrantId, run: u64, since: BootTime, compare_at: BootTime) {
        self.0.entry((grant, run)).or_insert(Doubt { since, compare_at });
    }

    /// If the run is in doubt, from when only a comparison will help.
    pub(crate) fn compare_at(&self, grant: GrantId, run: u64) -> Option<BootTime> {
        self.0.get(&(grant, run)).map(|doubt| doubt.compare_at)
    }

    pub(crate) fn doubted_since(&self, grant: GrantId, run: u64) -> Option<BootTime> {
        self.0.get(&(grant, run)).map(|doubt| doubt.since)
    }

    /// Returns whether it was in doubt.
    pub(crate) fn vouch(&mut self, grant: GrantId, run: u64) -> bool {
        self.0.remove(&(grant, run)).is_some()
    }

    /// After a conclusive comparison. It goes through the doubts or the mailbox's edges, whichever are fewer.
    pub(crate) fn mailbox_compared(&mut self, directory: &Directory, device: DeviceId, began: BootTime) {
        if directory.count_incoming(device) <= self.0.len() {
            return directory.incoming(device).iter().for_each(|grant| self.edge_compared(*grant, began));
        }
        work::count(self.0.len());
        let is_own = |grant| directory.edge(grant).is_some_and(|edge| edge.terms.recipient == device);
        self.0.retain(|(grant, _), doubt| doubt.since > began || !is_own(*grant));
    }

    fn edge_compared(&mut self, grant: GrantId, began: BootTime) {
        self.0.extract_if((grant, 0)..=(grant, u64::MAX), |_, doubt| doubt.since <= began).for_each(drop);
    }

    pub(crate) fn all_compared(&mut self, began: BootTime) {
        self.0.retain(|_, doubt| doubt.since > began);
    }
}
