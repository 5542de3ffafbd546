//! Who holds how much of the disk. It follows the index, so recovery rebuilds it with that.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry as Slot;

use postern_store::{Location, Store};
use postern_wire::limits::EDGE_RECEIPTS_ASSURED;
use postern_wire::{DeviceId, GrantId, IdMap, Lane, Partition, Time, pb};

use super::{Bodies, Budget, Directory, Held, Mail};

/// A record's frame, and its line in the segment's index.
pub(crate) const RECORD_OVERHEAD_BYTES: u64 = 160;
/// A receipt with few skips.
const RECEIPT_BYTES: u64 = 128 + RECORD_OVERHEAD_BYTES;
/// How many senders and queues are named.
const LARGEST_MAX: usize = 8;
/// What grows is ranked at once. The search only finds what has become one of the largest by the shrinking of others.
const EDGES_PER_STEP: usize = 64;
/// On each edge, so that a step stays short.
const FILES_LOOKED_AT: usize = 16;

/// The keys with the most bytes, among those that it has been told of.
struct Largest<K>(Vec<(K, u64)>);

impl<K> Default for Largest<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Copy + Eq> Largest<K> {
    fn note(&mut self, key: K, bytes: u64) {
        if let Some(known) = self.0.iter_mut().find(|(known, _)| *known == key) {
            known.1 = bytes;
        } else if self.0.len() < LARGEST_MAX {
            self.0.push((key, bytes));
        } else if let Some(least) =
            self.0.iter_mut().min_by_key(|(_, held)| *held).filter(|least| least.1 < bytes)
        {
            *least = (key, bytes);
        }
    }

    fn keys(&self) -> impl Iterator<Item = K> {
        self.0.iter().map(|(key, _)| *key)
    }
}

/// The cost of one kind of record, by sender.
#[derive(Default)]
pub(super) struct Accounts {
    by_sender: IdMap<DeviceId, Held>,
    total: u64,
    largest: Largest<DeviceId>,
}

fn cost(at: Location) -> u64 {
    u64::from(at.bytes()) + RECORD_OVERHEAD_BYTES
}

impl Accounts {
    pub(super) fn charge(&mut self, sender: DeviceId, lane: Lane, at: Location) {
        self.add(sender, lane, cost(at));
    }

    pub(super) fn charge_all(&mut self, sender: DeviceId, lane: Lane, records: u64, bytes: u64) {
        self.add(sender, lane, bytes + records * RECORD_OVERHEAD_BYTES);
    }

    pub(super) fn refund_all(&mut self, sender: DeviceId, lane: Lane, records: u64, bytes: u64) {
        if records > 0 {
            self.subtract(sender, lane, bytes + records * RECORD_OVERHEAD_BYTES);
        }
    }

    pub(super) fn refund(&mut self, sender: DeviceId, lane: Lane, at: Location) {
        self.subtract(sender, lane, cost(at));
    }

    /// For a change in the number of one edge's receipts. It takes the sender's runs to go beyond those that
    /// are assured, and they stay for long after the bundles.
    pub(super) fn count_receipts(&mut self, sender: DeviceId, lane: Lane, before: usize, after: usize) {
        let cost = |count: usize| count.saturating_sub(EDGE_RECEIPTS_ASSURED) as u64 * RECEIPT_BYTES;
        if cost(after) > cost(before) {
            self.add(sender, lane, cost(after) - cost(before));
        } else if cost(after) < cost(before) {
            self.subtract(sender, lane, cost(before) - cost(after));
        }
    }

    fn add(&mut self, sender: DeviceId, lane: Lane, bytes: u64) {
        let held = self.by_sender.entry(sender).or_default();
        held.bytes += bytes;
        held.file_bytes += if lane == Lane::Files { bytes } else { 0 };
        self.total += bytes;
        self.largest.note(sender, held.bytes);
    }

    fn subtract(&mut self, sender: DeviceId, lane: Lane, bytes: u64) {
        let Slot::Occupied(mut held) = self.by_sender.entry(sender) else {
            panic!("a refund follows a charge")
        };
        held.get_mut().bytes -= bytes;
        held.get_mut().file_bytes -= if lane == Lane::Files { bytes } else { 0 };
        self.total -= bytes;
        self.largest.note(sender, held.get().bytes);
        if held.get().bytes == 0 {
            held.remove();
        }
    }

    fn of(&self, sender: DeviceId) -> Held {
        self.by_sender.get(&sender).copied().unwrap_or_default()
    }

    /// A sender can become one of the largest by another's refund.
    fn rank(&mut self, sender: DeviceId) {
        self.largest.note(sender, self.of(sender).bytes);
    }
}

/// The envelopes' accounts, and what the disk has room for. [`Bodies`] keeps the chunks' accounts.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) envelopes: Accounts,
    capacity: (u64, u64),
    /// The two largest, as of the last step.
    senders: Vec<(DeviceId, u64)>,
    queues: Largest<GrantId>,
    /// By [`urgency_of_renewal`].
    lapsing: Largest<GrantId>,
    /// What is left of the present round through all edges: partitions, and a position in the last of them.
    unseen: Vec<Partition>,
    seen: usize,
}

/// Higher the sooner the grant lapses. 0 if it has lapsed, or outlasts the last bundle and the files that wait under it.
fn urgency_of_renewal(directory: &Directory, grant: GrantId, now: Time) -> u64 {
    let last_bundle = directory.queue(grant).and_then(|queue| queue.get(&queue.last()?));
    let is_outlasted = |end: Time| {
        last_bundle.is_some_and(|last| last.is_valid_at(end))
            || directory.queue(grant.other_lane()).is_some_and(|lane| {
                lane.stretches().take(FILES_LOOKED_AT).any(|(_, first)| first.is_valid_at(end))
            })
    };
    let end = directory.edge(grant).map(|edge| edge.terms.not_after);
    end.filter(|end| now < *end && is_outlasted(*end)).map_or(0, |end| u64::MAX - end.0)
}

impl Usage {
    pub(super) fn queue_grew(&mut self, grant: GrantId, bytes: u64) {
        self.queues.note(grant, bytes);
    }

    /// Measures the disk, and looks at a few more edges in the endless search for the largest.
    pub(super) fn step(&mut self, store: &Store, directory: &Directory, bodies: &mut Bodies, now: Time) {
        self.capacity = store.capacity();
        let senders =
            BTreeSet::from_iter(self.envelopes.largest.keys().chain(bodies.accounts.largest.keys()));
        let holding = |sender| (sender, self.envelopes.of(sender).bytes + bodies.accounts.of(sender).bytes);
        self.senders = senders.into_iter().map(holding).collect();
        self.senders.sort_unstable_by_key(|(_, bytes)| Reverse(*bytes));
        self.senders.truncate(2);
        let bytes = |grant| directory.queue(grant).map_or(0, |queue| queue.bytes);
        self.queues.0.iter_mut().for_each(|(grant, held)| *held = bytes(*grant));
        self.lapsing.0.iter_mut().for_each(|(grant, it)| *it = urgency_of_renewal(directory, *grant, now));
        if self.unseen.is_empty() {
            let shelves = directory.shelves.iter().filter(|(_, shelf)| shelf.bundles > 0);
            self.unseen.extend(shelves.map(|(partition, _)| *partition));
        }
        for _ in 0..EDGES_PER_STEP {
            let Some(&partition) = self.unseen.last() else { break };
            let Some(edge) = directory.shelved(partition).get(self.seen).map(|grant| &directory.edges[grant])
            else {
                self.unseen.pop();
                self.seen = 0;
                continue;
            };
            self.seen += 1;
            if let Some(queue) = edge.queue.as_deref().filter(|queue| queue.bundles > 0) {
                self.queues.note(edge.id(), queue.bytes);
                self.lapsing.note(edge.terms.grant, urgency_of_renewal(directory, edge.terms.grant, now));
                self.envelopes.rank(edge.terms.sender);
                bodies.accounts.rank(edge.terms.sender);
            }
        }
    }
}

impl Mail {
    pub(crate) fn budget(&self) -> Budget {
        let (disk, room) = self.usage.capacity;
        Budget { disk, room, held: self.usage.envelopes.total + self.bodies.accounts.total, apart: 0 }
    }

    pub(crate) fn largest_holding_but(&self, sender: DeviceId) -> u64 {
        let others = self.usage.senders.iter().filter(|(other, _)| *other != sender);
        others.map(|(_, bytes)| *bytes).max().unwrap_or(0)
    }

    pub(crate) fn held_by(&self, sender: DeviceId) -> Held {
        let (envelopes, bodies) = (self.usage.envelopes.of(sender), self.bodies.accounts.of(sender));
        Held { bytes: envelopes.bytes + bodies.bytes, file_bytes: envelopes.file_bytes + bodies.file_bytes }
    }

    /// What peers are told.
    pub(crate) fn usage_by_sender(&self) -> pb::Usage {
        let mut senders: Vec<_> =
            self.usage.envelopes.largest.keys().chain(self.bodies.accounts.largest.keys()).collect();
        senders.sort_unstable();
        senders.dedup();
        let holding = |sender: DeviceId| pb::Holding {
            id: sender.to_bytes(),
            bytes: self.held_by(sender).bytes,
            file_bytes: self.held_by(sender).file_bytes,
            loose_bytes: self.bodies.charged_loose_bytes(sender),
            ..Default::default()
        };
        let (budget, has_files) = (self.budget(), senders.iter().any(|it| self.held_by(*it).file_bytes > 0));
        pb::Usage {
            disk_bytes: budget.disk,
            room_bytes: budget.room,
            held_bytes: budget.held,
            senders: ranked(senders.into_iter().map(holding)),
            queues: Vec::new(),
            lapsing: Vec::new(),
            crowded: budget.needs_attention() || has_files && budget.is_full_for_files(),
        }
    }

    /// What the authority is told.
    pub(crate) fn usage_report(&self) -> pb::Usage {
        let holding = |grant: GrantId| {
            let lanes @ [main, files] = [grant, grant.other_lane()].map(|lane| self.directory.queue(lane));
            pb::Holding {
                id: grant.to_bytes(),
                bytes: lanes.iter().flatten().map(|queue| queue.bytes).sum(),
                bundles: main.map_or(0, |queue| queue.bundles),
                files: files.map_or(0, |queue| queue.count_files(Time(0))),
                ..Default::default()
            }
        };
        let edges = self.usage.queues.keys().filter_map(|lane| self.directory.edge(lane));
        let grants = BTreeSet::from_iter(edges.map(|edge| edge.terms.grant));
        let lapsing = self.usage.lapsing.0.iter().filter(|(_, urgency)| *urgency > 0);
        pb::Usage {
            queues: ranked(grants.into_iter().map(holding)),
            lapsing: lapsing.map(|(grant, _)| grant.to_bytes()).collect(),
            ..self.usage_by_sender()
        }
    }
}

fn ranked(holdings: impl Iterator<Item = pb::Holding>) -> Vec<pb::Holding> {
    let mut holdings: Vec<_> = holdings.filter(|holding| holding.bytes > 0).collect();
    holdings.sort_by_key(|holding| Reverse(holding.bytes));
    holdings.truncate(LARGEST_MAX);
    holdings
}
