//! Brings edges into the processor's cache. Each step is taken for all of them before the next, so that misses overlap.

use postern_sys::prefetch;
use postern_wire::GrantId;
use smallvec::SmallVec;

use super::{Directory, Edge, Queue};

const WARMED_AT_ONCE: usize = 32;

/// Edges that a job goes through, perhaps in several turns. Any may be gone by then.
pub(crate) struct EdgeWalk {
    left: std::vec::IntoIter<GrantId>,
    warmed: usize,
}

impl EdgeWalk {
    pub(crate) fn through(grants: Vec<GrantId>) -> Self {
        Self { left: grants.into_iter(), warmed: 0 }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.left.len() == 0
    }

    pub(crate) fn next(&mut self, directory: &Directory) -> Option<GrantId> {
        if self.warmed == 0 {
            directory.warm(self.left.as_slice().iter().copied().take(WARMED_AT_ONCE));
            self.warmed = WARMED_AT_ONCE;
        }
        self.warmed -= 1;
        self.left.next()
    }
}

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
