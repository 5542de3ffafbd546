//! What makes a revocation's report true: a clearance before each release, a log of handovers after it, and
//! testimony when a revocation ends an edge.

mod clearing;
mod edge;
mod handed;
mod links;
mod testimony;

pub(crate) use edge::count;
pub(crate) use handed::Handed;
pub(crate) use testimony::Watch;

use postern_wire::{BootId, Partition, RelayId};

use crate::layout::Layout;

pub(crate) const LOGBOOKS_A_FRAME: usize = 64;

#[derive(Default)]
pub(crate) struct Evidence {
    clearing: clearing::Clearing,
    pub(crate) handed: Handed,
    pub(crate) witness: testimony::Witness,
}

/// Names this boot's time in its present seat. All that it hands over meanwhile is in [`Handed`].
fn tenure(layout: &Layout, partition: Partition, own: RelayId, boot: BootId) -> Option<u64> {
    let random = u128::from_be_bytes(boot.0) as u64;
    layout.seat(partition, own).map(|seat| (random ^ seat.since).max(1))
}
