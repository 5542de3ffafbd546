//! Indexes for a device or a partition with many edges, so that a job on it looks only at those that matter.
//!
//! They follow from what the relay holds, and nothing of them is saved. Those with few edges have none, and are walked.

use std::collections::BTreeSet;

use postern_wire::{DeviceId, GrantId, IdMap, Lane, Partition};

use super::scope::Heaps;
use super::{Directory, Edge, MailWriter};
use crate::work;

/// A walk of fewer takes a slice or two.
pub(crate) const MANY_EDGES: usize = 8_192;
/// How many times that many of a hub's latest changes are remembered. A device that has missed more costs a walk.
const CHANGES_KEPT: usize = 4;

#[derive(Default)]
pub(super) struct Indexes {
    /// How many edges call for an index. `None` until the store has been read.
    many: Option<usize>,
    hubs: IdMap<DeviceId, Hub>,
    shelves: IdMap<Partition, LargeShelf>,
}

struct Hub {
    /// The incoming edges that hold bundles, and those of them that may have branches.
    waiting: BTreeSet<GrantId>,
    forked: BTreeSet<GrantId>,
    /// By the numbers of grants, and of the cards at their other ends.
    papers: Latest,
    /// By serial.
    receipts: Latest,
}

pub(super) struct LargeShelf {
    /// Of both lanes.
    pub(super) waiting: BTreeSet<GrantId>,
    pub(super) receipts: Heaps,
}

/// The edges that have had the highest numbers. One that has had several is here for each.
struct Latest {
    all_above: u64,
    numbers: BTreeSet<(u64, GrantId)>,
    room: usize,
}

impl Latest {
    fn with_room(room: usize) -> Self {
        Self { all_above: 0, numbers: BTreeSet::new(), room }
    }

    fn note(&mut self, number: u64, grant: GrantId) {
        if number > self.all_above
            && self.numbers.insert((number, grant))
            && self.numbers.len() > self.room
            && let Some((lowest, _)) = self.numbers.pop_first()
        {
            self.all_above = lowest;
        }
    }

    fn above(&self, number: u64) -> Option<impl Iterator<Item = GrantId>> {
        let later = self.numbers.iter().rev().take_while(move |(other, _)| *other > number);
        (number >= self.all_above).then(|| later.map(|(_, grant)| *grant))
    }
}

fn set_member(set: &mut BTreeSet<GrantId>, grant: GrantId, is_member: bool) {
    _ = if is_member { set.insert(grant) } else { set.remove(&grant) };
}

fn is_waiting(edge: &Edge) -> bool {
    edge.queue.as_ref().is_some_and(|queue| queue.bundles > 0)
}

impl Hub {
    fn note_bundles(&mut self, edge: &Edge) {
        set_member(&mut self.waiting, edge.id(), is_waiting(edge));
        set_member(&mut self.forked, edge.id(), edge.queue.as_ref().is_some_and(|it| it.may_be_forked()));
    }

    fn note_receipts(&mut self, edge: &Edge) {
        self.receipts.note(edge.queue.as_ref().map_or(0, |it| it.receipts.serial_max()), edge.id());
    }
}

impl Indexes {
    fn recipient_of(&mut self, edge: &Edge) -> Option<&mut Hub> {
        self.hubs.get_mut(&edge.terms.recipient).filter(|_| edge.lane == Lane::Main)
    }

    /// Call it when bundles have come to the edge or left it.
    pub(super) fn note_bundles(&mut self, edge: &Edge) {
        if let Some(hub) = self.recipient_of(edge) {
            hub.note_bundles(edge);
        }
        if let Some(shelf) = self.shelves.get_mut(&edge.partition) {
            set_member(&mut shelf.waiting, edge.id(), is_waiting(edge));
        }
    }

    /// Call it when the edge's receipts have changed, whose digest was `before`.
    pub(super) fn note_receipts(&mut self, edge: &Edge, before: u128) {
        if let Some(hub) = self.recipient_of(edge) {
            hub.note_receipts(edge);
        }
        if let Some(shelf) = self.shelves.get_mut(&edge.partition) {
            shelf.receipts.replace(edge.id(), before, edge.digest_of_receipts());
        }
    }

    pub(super) fn is_hub(&self, device: DeviceId) -> bool {
        self.hubs.contains_key(&device)
    }

    pub(super) fn shelf(&self, partition: Partition) -> Option<&LargeShelf> {
        self.shelves.get(&partition)
    }
}

impl Directory {
    /// The device's incoming edges that hold bundles, perhaps with a few others. For a job that goes through them in
    /// several turns, so any may be empty or gone by then.
    pub(crate) fn list_waiting(&self, device: DeviceId) -> Vec<GrantId> {
        match self.indexes.hubs.get(&device) {
            Some(hub) => work::listed(hub.waiting.iter().copied()),
            None => self.list_incoming(device),
        }
    }

    /// Like [`Self::list_waiting`], for both lanes of a partition's edges.
    pub(crate) fn list_waiting_on(&self, partition: Partition) -> Vec<GrantId> {
        match self.indexes.shelf(partition) {
            Some(shelf) => work::listed(shelf.waiting.iter().copied()),
            None => self.shelved(partition).to_vec(),
        }
    }

    /// Whether any of the device's incoming edges may have branches.
    pub(crate) fn may_have_branches(&self, device: DeviceId) -> bool {
        let has_branches = |grant: &GrantId| self.queue(*grant).is_some_and(|it| it.may_have_branches());
        match self.indexes.hubs.get(&device) {
            Some(hub) => work::counted(hub.forked.iter()).any(has_branches),
            None => self.incoming(device).iter().any(has_branches),
        }
    }

    /// The device's edges that have a paper above `number`, or a receipt of its own above `serial`. Perhaps others too.
    pub(crate) fn list_changed(&self, device: DeviceId, number: u64, serial: Option<u64>) -> Vec<GrantId> {
        let latest = self.indexes.hubs.get(&device).and_then(|hub| {
            let changed = hub.papers.above(number)?.chain(hub.receipts.above(serial.unwrap_or(u64::MAX))?);
            let mut grants = Vec::from_iter(work::counted(changed));
            grants.sort_unstable();
            grants.dedup();
            Some(grants)
        });
        latest.unwrap_or_else(|| [self.list_incoming(device), self.list_outgoing(device)].concat())
    }

    /// Call it for a new or renewed grant.
    pub(super) fn index_grant(&mut self, grant: GrantId) {
        let Edge { terms, partition, .. } = self[grant];
        for end in [terms.sender, terms.recipient] {
            if self.indexes.hubs.contains_key(&end) {
                let number = self.number_for(end, &self[grant]);
                self.indexes.hubs.entry(end).and_modify(|hub| hub.papers.note(number, grant));
            } else {
                self.index_device(end);
            }
        }
        self.index_shelf(partition);
    }

    /// Call it for a new card.
    pub(super) fn index_card(&mut self, device: DeviceId, number: u64) {
        let mut hubs = std::mem::take(&mut self.indexes.hubs);
        // Only an edge to itself would give a hub its own card that way, and it is sent that card in any case.
        if hubs.keys().any(|hub| *hub != device) {
            for edge in self.edges_of(device) {
                hubs.entry(edge.other_end(device)).and_modify(|hub| hub.papers.note(number, edge.id()));
            }
        }
        self.indexes.hubs = hubs;
    }

    /// Drops the indexes of devices and shelves that are gone.
    pub(super) fn tidy_indexes(&mut self) {
        self.indexes.hubs.retain(|device, _| self.devices.contains_key(device));
        self.indexes.shelves.retain(|partition, _| self.shelves.contains_key(partition));
    }

    /// The highest among the papers that the edge brings the device at this `end`.
    fn number_for(&self, end: DeviceId, edge: &Edge) -> u64 {
        edge.number.max(self.card(edge.other_end(end)).map_or(0, |card| card.number))
    }

    fn index_device(&mut self, device: DeviceId) -> Option<()> {
        let ends = self.devices.get(&device)?;
        let room = self.indexes.many.filter(|many| ends.incoming.len() + ends.outgoing.len() >= *many)?;
        let [papers, receipts] = [(); 2].map(|()| Latest::with_room(CHANGES_KEPT * room));
        let mut hub = Hub { waiting: BTreeSet::new(), forked: BTreeSet::new(), papers, receipts };
        for edge in self.edges_of(device) {
            hub.papers.note(self.number_for(device, edge), edge.id());
            if edge.terms.recipient == device {
                hub.note_bundles(edge);
                hub.note_receipts(edge);
            }
        }
        self.indexes.hubs.insert(device, hub);
        Some(())
    }

    fn index_shelf(&mut self, partition: Partition) -> Option<()> {
        let grants = self.shelved(partition);
        let many = self.indexes.many.filter(|many| grants.len() >= *many)?;
        self.indexes.shelf(partition).is_none().then_some(())?;
        let mut shelf = LargeShelf { waiting: BTreeSet::new(), receipts: Heaps::for_edges(many) };
        for edge in work::counted(grants.iter()).map(|grant| &self[*grant]) {
            shelf.waiting.extend(is_waiting(edge).then(|| edge.id()));
            shelf.receipts.replace(edge.id(), 0, edge.digest_of_receipts());
        }
        self.indexes.shelves.insert(partition, shelf);
        Some(())
    }
}

impl MailWriter<'_> {
    /// Builds the indexes anew, and from now on keeps one for each device and partition with so `many` edges.
    pub(crate) fn index_from(&mut self, many: usize) {
        let directory = &mut self.mail.directory;
        directory.indexes = Indexes { many: Some(many), ..Indexes::default() };
        for device in directory.list_devices() {
            directory.index_device(device);
        }
        for partition in Vec::from_iter(directory.shelves.keys().copied()) {
            directory.index_shelf(partition);
        }
    }
}
