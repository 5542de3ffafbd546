//! What a full custodian may hand over, once it knows its [`Lacks`]. No verdict rests on this.

use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{BootTime, Place, Time};

use crate::custody::{Directory, Edge};
use crate::lacks::Lacks;
use crate::replicas::Openings;

/// Apart from its `lacks`, this relay holds all that was accepted before both moments.
pub(super) struct Shortfall {
    pub(super) lacks: Lacks,
    pub(super) compared_at: BootTime,
    pub(super) complete_before: Time,
}

impl Shortfall {
    /// The place must be held.
    pub(super) fn lets_go(
        &self,
        directory: &Directory,
        openings: &Openings,
        edge: &Edge,
        place: Place,
    ) -> bool {
        let Some(sent_at) = edge.queue.as_ref().map(|queue| queue.earliest_from(&place)) else {
            return false;
        };
        sent_at + CHECKPOINT_WIDTH_MAX < self.complete_before
            && openings.doubted_since(edge.id(), place.run).is_none_or(|since| since <= self.compared_at)
            && !self.lacks.has_any_before(edge.id(), sent_at, place)
            && !directory.earlier_edges(edge).any(|earlier| self.lacks.has_any_on(earlier.id()))
    }
}
