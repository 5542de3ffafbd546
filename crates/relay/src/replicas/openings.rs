//! A sender that was restored goes on in a new run, and what it sent before may be at the other two custodians
//! only. So a run is not released until this relay knows that it has all that was accepted before the run came.
//!
//! Two whole custodians have every accepted bundle between them. Nearly always the other one says, along with a
//! copy or a signal, that it holds only the run's own line, which the recipient keeps in order by itself.
//! Otherwise it takes a comparison.
//!
//! A bundle that came from its sender also waits, until a peer has saved it. Otherwise it could be read and then be lost
//! with this disk, and no report would count it. If no signal comes, it takes a comparison too.

use std::collections::BTreeMap;

use postern_wire::{BootTime, DeviceId, GrantId, Place};

use crate::custody::Directory;
use crate::work;

struct Doubt {
    since: BootTime,
    /// Until then a peer's word may be on its way.
    compare_at: BootTime,
}

/// The runs and bundles of one partition that may not be released yet.
#[derive(Default)]
pub(crate) struct Openings {
    runs: BTreeMap<(GrantId, u64), Doubt>,
    lone: BTreeMap<(GrantId, Place), Lone>,
}

/// A bundle that no peer is known to have.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lone {
    AwaitsSignal,
    HasNoSignalSince(BootTime),
}

impl Lone {
    fn outlasts_comparison(&self, began: BootTime) -> bool {
        !matches!(self, Self::HasNoSignalSince(since) if *since <= began)
    }
}

impl Openings {
    pub(super) fn doubt(&mut self, grant: GrantId, run: u64, since: BootTime, compare_at: BootTime) {
        self.runs.entry((grant, run)).or_insert(Doubt { since, compare_at });
    }

    /// If the run is in doubt, from when only a comparison will help.
    pub(crate) fn compare_at(&self, grant: GrantId, run: u64) -> Option<BootTime> {
        self.runs.get(&(grant, run)).map(|doubt| doubt.compare_at)
    }

    pub(crate) fn doubted_since(&self, grant: GrantId, run: u64) -> Option<BootTime> {
        self.runs.get(&(grant, run)).map(|doubt| doubt.since)
    }

    /// Returns whether it was in doubt.
    pub(crate) fn vouch(&mut self, grant: GrantId, run: u64) -> bool {
        self.runs.remove(&(grant, run)).is_some()
    }

    pub(crate) fn await_signal(&mut self, grant: GrantId, place: Place) {
        self.lone.insert((grant, place), Lone::AwaitsSignal);
    }

    pub(crate) fn lone(&self, grant: GrantId, place: Place) -> Option<Lone> {
        self.lone.get(&(grant, place)).copied()
    }

    /// A peer has the bundle. Returns whether it was waiting for that.
    pub(crate) fn second(&mut self, grant: GrantId, place: Place) -> bool {
        self.lone.remove(&(grant, place)).is_some()
    }

    /// Returns whether the bundle was waiting for one.
    pub(crate) fn give_up_on_signal(&mut self, grant: GrantId, place: Place, now: BootTime) -> bool {
        let waiting = self.lone.get_mut(&(grant, place)).filter(|it| **it == Lone::AwaitsSignal);
        waiting.map(|it| *it = Lone::HasNoSignalSince(now)).is_some()
    }

    /// After a conclusive comparison. It goes through the doubts or the mailbox's edges, whichever are fewer.
    pub(crate) fn mailbox_compared(&mut self, directory: &Directory, device: DeviceId, began: BootTime) {
        if directory.count_incoming(device) <= self.runs.len() + self.lone.len() {
            return directory.incoming(device).iter().for_each(|grant| self.edge_compared(*grant, began));
        }
        work::count(self.runs.len() + self.lone.len());
        let is_own = |grant| directory.edge(grant).is_some_and(|edge| edge.terms.recipient == device);
        self.runs.retain(|(grant, _), doubt| doubt.since > began || !is_own(*grant));
        self.lone.retain(|(grant, _), lone| lone.outlasts_comparison(began) || !is_own(*grant));
    }

    fn edge_compared(&mut self, grant: GrantId, began: BootTime) {
        self.runs.extract_if((grant, 0)..=(grant, u64::MAX), |_, doubt| doubt.since <= began).for_each(drop);
        let of_edge =
            self.lone.range((grant, Place::default())..).take_while(|((other, _), _)| *other == grant);
        let over =
            Vec::from_iter(of_edge.filter(|(_, it)| !it.outlasts_comparison(began)).map(|(key, _)| *key));
        over.iter().for_each(|key| _ = self.lone.remove(key));
    }

    pub(crate) fn all_compared(&mut self, began: BootTime) {
        self.runs.retain(|_, doubt| doubt.since > began);
        self.lone.retain(|_, lone| lone.outlasts_comparison(began));
    }
}
