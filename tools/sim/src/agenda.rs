use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::clock::Micros;

/// What is to happen, in order of time and then of scheduling.
pub(crate) struct Agenda<T> {
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub(crate) fn add(&mut self, at: Micros, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[slot] = Some(item);
        self.added += 1;
        self.order.push(Reverse((at, self.added, slot)));
    }

    pub(crate) fn next_at(&self) -> Option<Micros> {
        self.order.peek().map(|Reverse((at, ..))| *at)
    }

    pub(crate) fn take(&mut self) -> Option<T> {
        let Reverse((.., slot)) = self.order.pop()?;
        self.free.push(slot);
        self.items[slot].take()
    }
}
