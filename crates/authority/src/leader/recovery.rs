//! The wait for custodians, once a hearing has shown that the log is old.
//!
//! A change to the directory is confirmed when two of its custodians have it, and a majority of the relays
//! its number. So every hearing learns *whether* the log lacks one, but only custodians can say which.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, Partition, RelayId};

use super::Turn;
use crate::state::{Roster, relay_id};

/// Operators wait this long. After that they are served what needs no unheard custodian.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Recovery {
    /// Absent until the wait begins.
    unheard: Option<Vec<Partition>>,
    began: Option<BootTime>,
    is_overdue: bool,
}

impl Recovery {
    /// `heard` says of each relay that has spoken whether it is a witness. Returns whether all are heard.
    pub(super) fn review(
        &mut self,
        turn: &Turn,
        heard: &BTreeMap<RelayId, bool>,
        is_recalling: bool,
    ) -> bool {
        let (roster, partitions) = (&turn.state.roster, turn.state.directory.partitions());
        self.is_overdue |= !is_recalling && turn.now >= *self.began.get_or_insert(turn.now) + PATIENCE;
        let unheard = self.unheard.get_or_insert_with(|| (0..partitions).collect());
        unheard.retain(|partition| !is_heard(roster, *partition, heard));
        unheard.is_empty()
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// In rising order.
    pub(super) fn unheard(&self) -> &[Partition] {
        self.unheard.as_deref().unwrap_or_default()
    }
}

/// Any two of its keepers may be the ones that have a change, so at most one may stay silent.
fn is_heard(roster: &Roster, partition: Partition, heard: &BTreeMap<RelayId, bool>) -> bool {
    let keepers = || roster.keepers(partition).map(relay_id);
    let silent = keepers().filter(|relay| !heard.contains_key(relay) && roster.refusal(*relay).is_none());
    let witnesses = keepers().filter(|relay| heard.get(relay) == Some(&true));
    match silent.count() {
        0 => true,
        1 => witnesses.count() >= 2,
        _ => false,
    }
}
