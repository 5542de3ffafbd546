//! This relay's copy of each of its partitions: whether it is whole, and whom it must merge from.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{BootTime, Header, IdSet, Partition, RelayId};

use super::Repairing;
use super::hand_off::HandOff;
use super::openings::Openings;
use crate::custody::{Directory, Kept};
use crate::effect::Effect;
use crate::view::View;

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
pub(crate) struct Replica {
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
    /// How far the authority has sent its grants and cards.
    directory_through: u64,
    /// Peers had applied the revocations up to this one, and so may have purged their edges, before this copy was
    /// first whole.
    purged_through: u64,
    was_whole: bool,
    pub(super) openings: Openings,
}

impl Replica {
    pub(crate) fn is_whole(&self) -> bool {
        self.whole
    }

    pub(crate) fn merged(&self) -> &[(RelayId, bool)] {
        &self.merged
    }

    pub(crate) fn is_behind(&self, peer: RelayId) -> bool {
        self.due.iter().chain(&self.running).any(|due| due.peer == peer && due.is_needed)
    }

    pub(crate) fn directory_through(&self) -> u64 {
        self.directory_through
    }

    pub(crate) fn openings(&self) -> &Openings {
        &self.openings
    }

    pub(crate) fn purged_through(&self) -> u64 {
        self.purged_through
    }

    pub(super) fn note_peers_revocation(&mut self, number: u64) {
        if !self.was_whole {
            self.purged_through = self.purged_through.max(number);
        }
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
pub(crate) struct Replicas {
    own: BTreeMap<Partition, Replica>,

    generations: u64,
    /// When each peer last made this relay fall behind in all that they share.
    behind_since: BTreeMap<RelayId, BootTime>,
}

impl Replicas {
    pub(crate) fn get(&self, partition: Partition) -> Option<&Replica> {
        self.own.get(&partition)
    }

    /// Whether the partition's grants have reached the number that the checkpoint names.
    pub(crate) fn has_current_directory(&self, view: View, partition: Partition) -> bool {
        let named = view.gate.lease().map_or(u64::MAX, |lease| lease.checkpoint().directory);
        self.get(partition).is_some_and(|replica| replica.directory_through >= named)
    }

    pub(crate) fn openings_mut(&mut self, partition: Partition) -> Option<&mut Openings> {
        self.get_mut(partition).map(|replica| &mut replica.openings)
    }

    /// Returns the news for its recipient, if any. A new run may wait for `patience` for a peer to vouch for it.
    pub(crate) fn note_kept(
        &mut self,
        directory: &Directory,
        now: BootTime,
        header: &Header,
        kept: Kept,
        patience: Duration,
    ) -> Option<Effect> {
        if kept == Kept::Opening
            && let Some(edge) = directory.edges.get(&header.grant)
            && let Some(openings) = self.openings_mut(edge.partition)
        {
            openings.doubt(header.grant, header.place.run, now, now + patience);
        }
        (kept != Kept::Known).then_some(Effect::BundleKept(header.grant, header.place))
    }

    pub(crate) fn note_directory(&mut self, partition: Partition, through: u64) {
        if let Some(replica) = self.get_mut(partition) {
            replica.directory_through = replica.directory_through.max(through);
        }
    }

    pub(crate) fn doubt_directory(&mut self) {
        self.own.values_mut().for_each(|replica| replica.directory_through = 0);
    }

    pub(super) fn get_mut(&mut self, partition: Partition) -> Option<&mut Replica> {
        self.own.get_mut(&partition)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Partition, &Replica)> {
        self.own.iter().map(|(partition, replica)| (*partition, replica))
    }
}

impl Repairing<'_> {
    /// Brings the replicas into line with the placement.
    pub(crate) fn take_up_replicas(&mut self) {
        let (own, mut co_custodians) = (self.view.own, IdSet::default());
        self.replicas.own.retain(|partition, replica| {
            self.view
                .layout
                .custodian(*partition, own)
                .is_some_and(|custodian| custodian.since == replica.since)
        });
        for partition in self.view.layout.partitions() {
            let Some(custodian) = self.view.layout.custodian(partition, own) else { continue };
            co_custodians.extend(self.view.sources(partition));
            let replica = self
                .replicas
                .own
                .entry(partition)
                .or_insert_with(|| Replica { since: custodian.since, ..Replica::default() });
            replica.due.retain(|due| {
                due.is_offered || self.view.sources(partition).any(|source| source == due.peer)
            });
            let version = self.view.layout.version(partition);
            if std::mem::replace(&mut replica.version, version) != version {
                self.start_merges_afresh(partition);
            } else {
                self.become_whole_if_merged(partition);
            }
        }
        self.peers.set_co_custodians(&co_custodians);
        self.merges.hand_off = HandOff::default();
    }

    fn start_merges_afresh(&mut self, partition: Partition) {
        let Some(replica) = self.replicas.own.get_mut(&partition) else { return };
        self.replicas.generations += 1;
        replica.generation = self.replicas.generations;
        replica.merged.clear();
        self.view.sources(partition).for_each(|source| replica.need(source, self.view.now));
        self.merges.wake();
    }

    /// After damage: the copy may lack what it once signalled.
    pub(crate) fn distrust_copy(&mut self, partition: Partition) {
        if let Some(replica) = self.replicas.get_mut(partition) {
            replica.whole = false;
        }
        self.start_merges_afresh(partition);
    }

    /// Notes a finished merge whose records are durable.
    pub(super) fn note_merged(&mut self, partition: Partition, peer: RelayId, peer_is_whole: bool) {
        if let Some(replica) = self.replicas.get_mut(partition).filter(|replica| !replica.whole) {
            replica.merged.retain(|(relay, _)| *relay != peer);
            replica.merged.push((peer, peer_is_whole));
            self.become_whole_if_merged(partition);
        }
    }

    fn become_whole_if_merged(&mut self, partition: Partition) {
        if let Some(replica) = self.replicas.get_mut(partition).filter(|replica| !replica.whole) {
            replica.whole =
                self.view.layout.still_to_merge(partition, self.view.own, &replica.merged).is_empty();
            if replica.whole {
                replica.was_whole = true;
            }
        }
    }

    /// `peer` has something that this relay lacks, in one partition or in any.
    pub(crate) fn fall_behind(&mut self, peer: RelayId, partition: Option<Partition>) {
        let at = self.view.now + MERGE_DELAY;
        let range = match partition {
            Some(partition) => partition..=partition,
            // Nothing that the last call scheduled can have started yet.
            None if self
                .replicas
                .behind_since
                .get(&peer)
                .is_some_and(|since| self.view.now < *since + MERGE_DELAY) =>
            {
                return;
            }
            None => {
                self.replicas.behind_since.insert(peer, self.view.now);
                0..=Partition::MAX
            }
        };
        for (partition, replica) in self.replicas.own.range_mut(range) {
            if self.view.layout.custodian(*partition, peer).is_some() {
                replica.need(peer, at);
            }
        }
    }

    /// A lost peer may have copied its last bundles to the third custodian only.
    pub(super) fn make_up_for(&mut self, lost: RelayId) {
        for (partition, replica) in self
            .replicas
            .own
            .iter_mut()
            .filter(|(partition, _)| self.view.layout.custodian(**partition, lost).is_some())
        {
            self.view
                .co_custodians(*partition)
                .for_each(|co_custodian| replica.need(co_custodian, self.view.now + LOST_PEER_MERGE_DELAY));
        }
    }
}
