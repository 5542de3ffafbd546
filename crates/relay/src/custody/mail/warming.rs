//! Brings edges into the processor's cache. Each step is taken for all of them before the next, so that misses overlap.

use postern_sys::prefetch;
use postern_wire::GrantId;
use smallvec::SmallVec;

use super::{Directory, Edge, Queue};

impl Directory {
    /// Returns those that have a queue here.
    pub(crate) fn warm(&self, grants: impl Iterator<Item = GrantId>) -> SmallVec<[&Edge; 128]> {
        let mut edges: SmallVec<[&Edge; 128]> = grants.filter_map(|grant| self.edge(grant)).collect();
        edges.iter().for_each(|edge| prefetch(*edge));
        edges.retain(|edge| edge.queue.as_deref().map(prefetch).is_some());
        let queues = || edges.iter().filter_map(|edge| edge.queue.as_deref());
        queues().for_each(Queue::warm_parts);
        queues().for_each(Queue::warm_ends);
        edges
    }
}
