//! Batches of devices and grants that wait to be issued.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::records::{Batch, NewDevice, Rows};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Imports {
    staged: BTreeMap<u64, Vec<Arc<Batch>>>,
    /// Whoever leads goes on issuing these.
    activated: VecDeque<Arc<Batch>>,
    issued: u64,
}

impl Imports {
    /// Batches of activated imports: those that have been issued, and all there have been.
    pub(crate) fn progress(&self) -> (u64, u64) {
        (self.issued, self.issued + self.activated.len() as u64)
    }

    /// The devices that have yet to be issued, whether or not their request is still there.
    pub(crate) fn coming_devices(&self) -> impl Iterator<Item = &NewDevice> {
        self.activated.iter().flat_map(|batch| match &batch.rows {
            Rows::Devices { rows, .. } => &rows[..],
            _ => &[],
        })
    }

    /// How many batches will have been issued once the last of those is that `matters`.
    pub(crate) fn through_last(&self, matters: impl Fn(&Batch) -> bool) -> u64 {
        self.issued + self.activated.iter().rposition(|it| matters(it)).map_or(0, |at| at as u64 + 1)
    }

    pub(in crate::state) fn stage(&mut self, import: u64, batch: Arc<Batch>) {
        self.staged.entry(import).or_default().push(batch);
    }

    pub(in crate::state) fn activate(&mut self, import: u64) {
        self.activated.extend(self.staged.remove(&import).into_iter().flatten());
    }

    pub(in crate::state) fn discard(&mut self, import: u64) {
        self.staged.remove(&import);
    }

    pub(in crate::state) fn discard_all_staged(&mut self) {
        self.staged.clear();
    }

    pub(super) fn waiting(&self) -> usize {
        self.activated.len()
    }

    /// It counts as issued from now on.
    pub(super) fn take_next(&mut self) -> Option<Arc<Batch>> {
        self.activated.pop_front().inspect(|_| self.issued += 1)
    }
}
