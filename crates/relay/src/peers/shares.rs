//! This relay's standing in each of its partitions: whether its copy is whole, and whom it must merge from.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, IdSet, Partition, RelayId};

use super::Openings;
use super::hand_off::HandOff;
use crate::Relay;
use crate::evidence::Watch;

/// Lets a burst of refusals, or copies that are still in flight, pass first.
const MERGE_DELAY: Duration = Duration::from_millis(100);
const LOST_PEER_MERGE_DELAY: Duration = Duration::from_secs(1);

/// A merge that is to be made.
#[derive(Debug, Clone, Copy)]
pub(super) struct Due {
    pub(super) peer: RelayId,
    pub(super) at: BootTime,
    /// Something is known or likely to be missing. Otherwise it is routine.
    pub(super) is_needed: bool,
    /// The peer has offered its copies, and waits to hear that they are taken.
    pub(super) is_offered: bool,
}

#[derive(Default)]
pub(crate) struct Share {
    /// The epoch that gave this relay the partition.
    since: u64,
    /// The newest epoch that changed any of its custodians.
    version: u64,
    /// Rises whenever unfinished merges stop counting.
    pub(super) generation: u64,
    /// Every boot starts as not whole, since an old disk looks like any other.
    whole: bool,
    /// Until whole: whom it has merged from, and whether each was whole.
    merged: Vec<(RelayId, bool)>,
    pub(super) due: Vec<Due>,
    pub(super) running: Option<Due>,
    pub(crate) directory_through: u64,
    pub(crate) watch: Watch,
    pub(crate) openings: Openings,
}

impl Share {
    pub(crate) fn is_whole(&self) -> bool {
        self.whole
    }

    pub(crate) fn merged(&self) -> &[(RelayId, bool)] {
        &self.merged
    }

    pub(crate) fn is_behind(&self, peer: RelayId) -> bool {
        self.due.iter().chain(&self.running).any(|due| due.peer == peer && due.is_needed)
    }

    pub(super) fn schedule(&mut self, new: Due) {
        match self.due.iter_mut().find(|due| due.peer == new.peer) {
            Some(due) => {
                due.at = due.at.min(new.at);
                due.is_needed |= new.is_needed;
                due.is_offered |= new.is_offered;
            }
            None => self.due.push(new),
        }
    }

    fn need(&mut self, peer: RelayId, at: BootTime) {
        self.schedule(Due { peer, at, is_needed: true, is_offered: false });
    }
}

#[derive(Default)]
pub(crate) struct Shares {
    own: BTreeMap<Partition, Share>,
    pub(super) hand_off: HandOff,
    generations: u64,
    /// When each peer last made this relay fall behind in all that they share.
    behind_since: BTreeMap<RelayId, BootTime>,
}

impl Shares {
    pub(crate) fn get(&self, partition: Partition) -> Option<&Share> {
        self.own.get(&partition)
    }

    pub(crate) fn get_mut(&mut self, partition: Partition) -> Option<&mut Share> {
        self.own.get_mut(&partition)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Partition, &Share)> {
        self.own.iter().map(|(partition, share)| (*partition, share))
    }
}

impl Relay {
    /// Brings the shares into line with the placement.
    pub(crate) fn take_up_shares(&mut self) {
        let (own, mut fellows) = (self.identity.id, IdSet::default());
        self.shares.own.retain(|partition, share| {
            self.layout.seat(*partition, own).is_some_and(|seat| seat.since == share.since)
        });
        for partition in self.layout.partitions() {
            let Some(seat) = self.layout.seat(partition, own) else { continue };
            fellows.extend(self.layout.sources(partition, own));
            let share = self
                .shares
                .own
                .entry(partition)
                .or_insert_with(|| Share { since: seat.since, ..Share::default() });
            share.due.retain(|due| {
                due.is_offered || self.layout.sources(partition, own).any(|source| source == due.peer)
            });
            let version = self.layout.version(partition);
            if std::mem::replace(&mut share.version, version) != version {
                self.start_merges_afresh(partition);
            } else {
                self.become_whole_if_merged(partition);
            }
        }
        self.peers.set_fellows(&fellows);
        self.shares.hand_off = HandOff::default();
    }

    fn start_merges_afresh(&mut self, partition: Partition) {
        let Some(share) = self.shares.own.get_mut(&partition) else { return };
        self.shares.generations += 1;
        share.generation = self.shares.generations;
        share.merged.clear();
        self.layout.sources(partition, self.identity.id).for_each(|source| share.need(source, self.now));
        self.merges.wake();
    }

    /// After damage: the copy may lack what it once signalled.
    pub(crate) fn distrust_copy(&mut self, partition: Partition) {
        if let Some(share) = self.shares.get_mut(partition) {
            share.whole = false;
        }
        self.start_merges_afresh(partition);
        self.compare_again(partition);
    }

    /// Notes a finished merge whose records are durable.
    pub(super) fn note_merged(&mut self, partition: Partition, peer: RelayId, peer_is_whole: bool) {
        if let Some(share) = self.shares.get_mut(partition).filter(|share| !share.whole) {
            share.merged.retain(|(relay, _)| *relay != peer);
            share.merged.push((peer, peer_is_whole));
            self.become_whole_if_merged(partition);
        }
    }

    fn become_whole_if_merged(&mut self, partition: Partition) {
        if let Some(share) = self.shares.get_mut(partition).filter(|share| !share.whole) {
            share.whole = self.layout.still_to_merge(partition, self.identity.id, &share.merged).is_empty();
            if share.whole {
                share.watch.note_whole();
            }
        }
    }

    /// `peer` has something that this relay lacks, in one partition or in any.
    pub(super) fn fall_behind(&mut self, peer: RelayId, partition: Option<Partition>) {
        let at = self.now + MERGE_DELAY;
        let range = match partition {
            Some(partition) => partition..=partition,
            // Nothing that the last call scheduled can have started yet.
            None if self
                .shares
                .behind_since
                .get(&peer)
                .is_some_and(|since| self.now < *since + MERGE_DELAY) =>
            {
                return;
            }
            None => {
                self.shares.behind_since.insert(peer, self.now);
                0..=Partition::MAX
            }
        };
        for (partition, share) in self.shares.own.range_mut(range) {
            if self.layout.seat(*partition, peer).is_some() {
                share.need(peer, at);
            }
        }
    }

    /// A lost peer may have copied its last bundles to the third custodian only.
    pub(super) fn make_up_for(&mut self, lost: RelayId) {
        for (partition, share) in
            self.shares.own.iter_mut().filter(|(partition, _)| self.layout.seat(**partition, lost).is_some())
        {
            self.layout
                .fellows(*partition, self.identity.id)
                .for_each(|fellow| share.need(fellow, self.now + LOST_PEER_MERGE_DELAY));
        }
    }
}
