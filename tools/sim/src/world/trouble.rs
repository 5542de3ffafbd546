//! What a fault is, and what the faults of a run have done so far.

use super::{Call, World};
use crate::clock::Micros;
use crate::net::{HostId, ZONES};

/// A fault's name, and a function that returns whether it could strike.
#[derive(Clone, Copy)]
pub(crate) struct Fault(pub(crate) &'static str, pub(crate) fn(&mut World) -> bool);

impl std::fmt::Debug for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

impl Fault {
    pub(crate) fn name(self) -> &'static str {
        self.0
    }
}

#[derive(Default)]
pub(crate) struct Trouble {
    pub(crate) has_restored_authority: bool,
    /// The operator is in the middle of `authority resume`.
    pub(crate) is_resuming: bool,
    pub(crate) over: bool,
    pub(crate) undos: Vec<Option<Call>>,
    /// The zone that last lost a copy, and when. The promises allow for one at a time.
    pub(crate) loss: Option<(usize, Micros)>,
    /// Nothing outside a relay shows when all damage has been found.
    pub(crate) loss_is_lasting: bool,
    /// When each zone last lost a copy.
    pub(crate) lost_at: [Option<Micros>; ZONES.len()],
    /// The one authority node whose wall clock may be behind, or only a little ahead.
    pub(crate) skewed_authority: Option<HostId>,
    pub(crate) relays_named: usize,
    pub(crate) grows_branches: bool,
}

impl Trouble {
    pub(crate) fn is_over(&self) -> bool {
        self.over
    }

    pub(crate) fn may_have_lost(&self, zone: usize, since: Micros) -> bool {
        self.lost_at[zone].is_some_and(|at| at >= since)
            || (self.loss_is_lasting && self.loss.is_some_and(|(lost, _)| lost == zone))
    }
}
