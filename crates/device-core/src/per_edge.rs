use std::collections::BTreeSet;

use postern_wire::{GrantId, IdMap};

/// One part's share of each edge's record, which knows what is to be saved.
#[derive(Default)]
pub(crate) struct PerEdge<T> {
    /// Boxed, as a map may have room for twice as many.
    rows: IdMap<GrantId, Box<T>>,
    changed: BTreeSet<GrantId>,
    /// Stands for every edge on which the part has done nothing.
    blank: T,
}

impl<T: Default + PartialEq> PerEdge<T> {
    /// Takes a share as it is in the store.
    pub(crate) fn load(&mut self, grant: GrantId, row: T) {
        if row == self.blank {
            self.rows.remove(&grant);
        } else {
            self.rows.insert(grant, Box::new(row));
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.rows.len()
    }

    /// The row is saved with the transaction.
    pub(crate) fn mark_changed(&mut self, grant: GrantId) {
        self.changed.insert(grant);
    }

    pub(crate) fn find(&self, grant: GrantId) -> Option<&T> {
        self.rows.get(&grant).map(Box::as_ref)
    }

    pub(crate) fn get(&self, grant: GrantId) -> &T {
        self.find(grant).unwrap_or(&self.blank)
    }

    /// The change is saved with the transaction.
    pub(crate) fn get_mut(&mut self, grant: GrantId) -> &mut T {
        self.changed.insert(grant);
        self.rows.entry(grant).or_default()
    }

    /// In no order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (GrantId, &T)> {
        self.rows.iter().map(|(grant, row)| (*grant, &**row))
    }

    pub(crate) fn take_changed(&mut self) -> BTreeSet<GrantId> {
        std::mem::take(&mut self.changed)
    }
}
