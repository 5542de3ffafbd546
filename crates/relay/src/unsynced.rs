//! What is to be done once the disk has caught up.

use std::collections::VecDeque;

use postern_store::SyncPoint;

/// Items that each wait for a sync point, the earliest first.
pub(crate) struct Unsynced<T>(VecDeque<(SyncPoint, T)>);

impl<T> Default for Unsynced<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Unsynced<T> {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn push(&mut self, sync_point: SyncPoint, item: T) {
        self.0.push_back((sync_point, item));
    }

    /// For an item that waits for nothing.
    pub(crate) fn push_durable(&mut self, item: T) {
        self.0.push_front((SyncPoint::default(), item));
    }

    /// For an item that says all that the earlier ones say, such as a count.
    pub(crate) fn supersede(&mut self, sync_point: SyncPoint, item: T) {
        self.0.pop_back_if(|(earlier, _)| *earlier == sync_point);
        self.push(sync_point, item);
    }

    /// The oldest item, if it is durable.
    pub(crate) fn pop(&mut self, durable: SyncPoint) -> Option<T> {
        self.0.pop_front_if(|(sync_point, _)| *sync_point <= durable).map(|(_, item)| item)
    }

    /// Takes out all items that are durable, and returns the newest.
    pub(crate) fn pop_newest(&mut self, durable: SyncPoint) -> Option<T> {
        std::iter::from_fn(|| self.pop(durable)).last()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().map(|(_, item)| item)
    }
}
