//! The grants and device cards of this relay's partitions, with each edge's queue.

use std::collections::BTreeSet;
use std::ops::Index;

use postern_gate::{Acquaintance, Missions, Terms};
use postern_store::Store;
use postern_wire::{
    DeviceId, GrantId, IdMap, IdSet, KeyRing, Lane, Partition, PublicKey, Signable, Time, WireError, pb,
};

use super::hubs::Indexes;
use super::queue::Queue;
use super::record::{SignedKind, SignedRecord};
use super::tables::{Table, push_sparingly};
use crate::work::Slice;
use crate::work::{self, counted};

/// A paper is decoded, and encoded again.
const PAPER_STEPS: usize = 16;
/// Only planted grants could name each other in a circle.
const EARLIER_PHONES_MAX: usize = 1_024;

/// Names a card or a grant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Paper {
    Card(DeviceId),
    Grant(GrantId),
}

/// One lane of a grant. That for files is made when it is first used, with the same terms, so the gate treats both alike.
/// It is on its partition's shelf, and in no device's lists: no verdict, comparison of a mailbox or wake waits for it.
pub(crate) struct Edge {
    pub(crate) lane: Lane,
    pub(crate) terms: Terms,
    pub(crate) missions: Missions,
    /// See [`pb::Grant::earlier_phones`]. Few edges have one.
    pub(crate) earlier_phones: Option<Box<GrantId>>,
    pub(crate) number: u64,
    pub(crate) sender_partition: Partition,
    /// The recipient's, where the queue belongs.
    pub(crate) partition: Partition,
    pub(crate) record: SignedRecord,
    pub(crate) queue: Option<Box<Queue>>,
}

/// The allocator's next size is a sixth larger.
const _: () = assert!(size_of::<Edge>() <= 192);

pub(crate) struct Card {
    pub(crate) number: u64,
    pub(crate) partition: Partition,
    /// `None` until the device has joined, and while the card is under a retired key.
    pub(crate) key: Option<PublicKey>,
    pub(crate) is_revoked: bool,
    /// The newest version of the formats that the device reads.
    pub(crate) reads: u32,
    pub(crate) record: SignedRecord,
}

#[derive(Default)]
pub(crate) struct Device {
    pub(crate) card: Option<Card>,
    pub(crate) incoming: Vec<GrantId>,
    pub(crate) outgoing: Vec<GrantId>,
    /// How many are kept on its incoming edges.
    pub(crate) receipts: usize,
}

/// One partition's edges and totals.
#[derive(Default)]
pub(crate) struct Shelf {
    pub(crate) edges: Vec<GrantId>,
    pub(crate) bundles: u64,
    /// What a relay needs in order to hold it.
    pub(crate) bytes: u64,
    pub(crate) taken: u64,
    pub(crate) receipts: usize,
    /// See [`Queue::leftovers`].
    pub(crate) leftovers: u64,
}

#[derive(Default)]
pub(crate) struct Directory {
    pub(super) edges: Table<GrantId, Box<Edge>>,
    pub(super) devices: Table<DeviceId, Device>,
    /// What [`Self::caller`] needs of the cards that were dropped since the start.
    departed: Table<DeviceId, (PublicKey, Partition)>,
    pub(super) shelves: IdMap<Partition, Shelf>,
    pub(super) indexes: Indexes,
    pub(crate) highest_number: u64,
    /// Of the cards that every relay keeps. They come in the order of their numbers.
    pub(crate) highest_common: u64,
    /// As the leader last told them. Nothing is known of those beyond its highest.
    pub(crate) given: pb::GivenNumbers,
    oldest_signer: u32,
    /// Papers that are in force, and wait in memory for room on the disk. The reserve is for what cannot wait.
    unsaved: BTreeSet<Paper>,
}

impl Directory {
    pub(crate) fn is_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub(super) fn save_some(&mut self, store: &mut Store) {
        let slice = Slice::begin();
        while store.is_reserve_whole()
            && !slice.is_over()
            && let Some(&paper) = self.unsaved.first()
        {
            self.save(store, paper);
        }
    }

    /// Does nothing for one that is saved.
    pub(super) fn save(&mut self, store: &mut Store, paper: Paper) -> Option<()> {
        self.unsaved.take(&paper)?;
        work::count(1);
        match paper {
            Paper::Card(device) => {
                self.devices.get_mut(&device)?.card.as_mut()?.record.rewrite(store, SignedKind::Card)
            }
            Paper::Grant(grant) => self.edges.get_mut(&grant)?.record.rewrite(store, SignedKind::Grant),
        }
        Some(())
    }

    fn save_if_there_is_room(&mut self, store: &mut Store, paper: Paper) {
        self.unsaved.insert(paper);
        if store.is_reserve_whole() {
            self.save(store, paper);
        }
    }

    /// A paper under a retired key may have been planted. Until the authority has signed it again, a grant
    /// counts as lapsed and a card names no key. Returns whether any waits for that.
    pub(super) fn retire_before(&mut self, oldest_signer: u32) -> bool {
        if oldest_signer > self.oldest_signer {
            (self.oldest_signer, self.departed) = (oldest_signer, Table::default());
        }
        let is_retired = |record: &SignedRecord| record.signer < oldest_signer;
        let (cards, mut any) = (self.devices.values_mut().filter_map(|device| device.card.as_mut()), false);
        for card in cards.filter(|card| is_retired(&card.record)) {
            (card.key, any) = (None, true);
        }
        for edge in self.edges.values_mut().filter(|edge| is_retired(&edge.record)) {
            (edge.terms.not_after, any) = (Time(0), true);
        }
        any
    }

    pub(crate) fn oldest_signer(&self) -> u32 {
        self.oldest_signer
    }

    pub(crate) fn is_in_force(&self, signed: &pb::Signed) -> bool {
        signed.signer >= self.oldest_signer
    }

    pub(crate) fn edge(&self, grant: GrantId) -> Option<&Edge> {
        self.edges.get(&grant).map(Box::as_ref)
    }

    pub(crate) fn edges(&self) -> impl Iterator<Item = &Edge> {
        counted(self.edges.iter()).map(|(_, edge)| &**edge)
    }

    pub(crate) fn count_edges(&self) -> usize {
        self.edges.len()
    }

    /// For a job that goes through them in several turns.
    pub(crate) fn list_devices(&self) -> Vec<DeviceId> {
        work::listed(self.devices.iter().map(|(id, _)| *id))
    }

    pub(crate) fn number(&self, paper: Paper) -> Option<u64> {
        work::count(1);
        match paper {
            Paper::Card(device) => self.card(device).map(|card| card.number),
            Paper::Grant(grant) => {
                self.edge(grant).filter(|it| it.lane == Lane::Main).map(|edge| edge.number)
            }
        }
    }

    pub(crate) fn signed(&self, paper: Paper) -> Option<pb::Signed> {
        work::count(PAPER_STEPS);
        Some(match paper {
            Paper::Card(device) => self.card(device)?.record.signed(),
            Paper::Grant(grant) => self.edge(grant)?.record.signed(),
        })
    }

    pub(crate) fn shelf(&self, partition: Partition) -> Option<&Shelf> {
        self.shelves.get(&partition)
    }

    pub(crate) fn shelves(&self) -> impl Iterator<Item = (Partition, &Shelf)> {
        self.shelves.iter().map(|(partition, shelf)| (*partition, shelf))
    }

    pub(crate) fn queue(&self, grant: GrantId) -> Option<&Queue> {
        self.edges.get(&grant)?.queue.as_deref()
    }

    pub(crate) fn card(&self, device: DeviceId) -> Option<&Card> {
        self.devices.get(&device)?.card.as_ref()
    }

    /// The key and the partition of a device that calls without its card.
    ///
    /// A device that was away while its mailbox moved calls its former custodians. If they refused it, it would have to
    /// ask the way as a stranger, behind every thief. A dropped card may be outdated, so it is good only for showing the
    /// way, and never for a partition that this relay `keeps`.
    pub(crate) fn caller(
        &self,
        device: DeviceId,
        keeps: impl Fn(Partition) -> bool,
    ) -> Option<(PublicKey, Partition)> {
        match self.card(device) {
            Some(card) => Some((card.key?, card.partition)),
            None => self.departed.get(&device).copied().filter(|(_, partition)| !keeps(*partition)),
        }
    }

    pub(crate) fn incoming(&self, device: DeviceId) -> &[GrantId] {
        let grants = self.devices.get(&device).map_or(&[][..], |device| &device.incoming);
        work::count(grants.len());
        grants
    }

    pub(crate) fn count_incoming(&self, device: DeviceId) -> usize {
        self.devices.get(&device).map_or(0, |device| device.incoming.len())
    }

    /// For a job that goes through the device's incoming edges in several turns. Any may be gone by then.
    pub(crate) fn list_incoming(&self, device: DeviceId) -> Vec<GrantId> {
        copy(self.devices.get(&device).map_or(&[], |device| &device.incoming))
    }

    /// Like [`Self::list_incoming`].
    pub(crate) fn list_outgoing(&self, device: DeviceId) -> Vec<GrantId> {
        copy(self.devices.get(&device).map_or(&[], |device| &device.outgoing))
    }

    pub(crate) fn edges_of(&self, device: DeviceId) -> impl Iterator<Item = &Edge> {
        let grants = self
            .devices
            .get(&device)
            .into_iter()
            .flat_map(|device| device.incoming.iter().chain(&device.outgoing));
        counted(grants).map(|grant| &self[*grant])
    }

    pub(crate) fn edges_from(&self, sender: DeviceId) -> impl Iterator<Item = GrantId> {
        counted(self.devices.get(&sender).into_iter().flat_map(|device| &device.outgoing)).copied()
    }

    /// The edges from the earlier phones of this one's sender, the latest first.
    pub(crate) fn earlier_edges<'a>(&'a self, edge: &'a Edge) -> impl Iterator<Item = &'a Edge> {
        let earlier = |edge: &&Edge| self.edge(**edge.earlier_phones.as_ref()?);
        counted(std::iter::successors(earlier(&edge), earlier).take(EARLIER_PHONES_MAX))
    }

    pub(crate) fn shelved(&self, partition: Partition) -> &[GrantId] {
        self.shelves.get(&partition).map_or(&[], |shelf| &shelf.edges)
    }

    /// Keeps the grant unless a newer one is here. Returns its terms if so.
    pub(super) fn add_grant(&mut self, store: &mut Store, mut new: Box<Edge>) -> Option<Terms> {
        if new.record.signer < self.oldest_signer {
            new.terms.not_after = Time(0);
        }
        let (terms, edition) = (new.terms, (new.number, new.record.signer));
        self.highest_number = self.highest_number.max(new.number);
        let Some(edge) = self.edges.get_mut(&terms.grant) else {
            push_sparingly(&mut self.devices.entry(terms.sender).or_default().outgoing, terms.grant);
            push_sparingly(&mut self.devices.entry(terms.recipient).or_default().incoming, terms.grant);
            push_sparingly(&mut self.shelves.entry(new.partition).or_default().edges, terms.grant);
            self.edges.insert(terms.grant, new);
            self.index_grant(terms.grant);
            return Some(terms);
        };
        let held = (edge.number, edge.record.signer);
        // The upgrade to release 0.4.0 added that to grants, and left their numbers.
        let says_more = edition == held && new.earlier_phones.is_some() && edge.earlier_phones.is_none();
        if !says_more && !supersedes(self.oldest_signer, edition, held) {
            new.record.free(store);
            return None;
        }
        (new.sender_partition, new.partition, new.queue) =
            (edge.sender_partition, edge.partition, edge.queue.take());
        let old = std::mem::replace(&mut **edge, *new);
        edge.record.succeed(store, old.record);
        if let Some(old) = self.edges.remove(&terms.grant.other_lane()) {
            let new = Edge { queue: old.queue, ..self.edges[&terms.grant].lane_for_files() };
            self.edges.insert(new.id(), new.into());
        }
        self.index_grant(terms.grant);
        Some(terms)
    }

    /// Does nothing unless this is the id of a known grant's lane for files, and new.
    pub(super) fn open_lane(&mut self, id: GrantId) {
        if !self.edges.contains_key(&id)
            && let Some(main) = self.edges.get(&id.other_lane()).filter(|it| it.lane == Lane::Main)
        {
            self.shelves.entry(main.partition).or_default().edges.push(id);
            self.edges.insert(id, main.lane_for_files().into());
        }
    }

    pub(crate) fn is_for_files(&self, id: GrantId) -> bool {
        self.edge(id).is_some_and(|edge| edge.lane == Lane::Files)
    }

    /// Keeps the card unless a newer one is here. `record` is asked for only then.
    pub(super) fn add_card(
        &mut self,
        store: &mut Store,
        signed: &pb::Signed,
        record: impl FnOnce(&mut Store) -> SignedRecord,
    ) -> Result<Option<DeviceId>, WireError> {
        let card = pb::DeviceCard::unverified(signed)?;
        let id = DeviceId::parse(&card.device)?;
        self.highest_number = self.highest_number.max(card.number);
        if card.partition == postern_wire::COMMON {
            self.highest_common = self.highest_common.max(card.number);
        }
        let slot = &mut self.devices.entry(id).or_default().card;
        if slot.as_ref().is_some_and(|known| {
            !supersedes(self.oldest_signer, (card.number, signed.signer), (known.number, known.record.signer))
        }) {
            return Ok(None);
        }
        let mut card = Card {
            number: card.number,
            partition: card.partition,
            key: PublicKey::parse(&card.signing_key).ok().filter(|_| signed.signer >= self.oldest_signer),
            is_revoked: card.standing() != pb::Standing::Good,
            reads: card.reads,
            record: record(store),
        };
        slot.take().into_iter().for_each(|old| card.record.succeed(store, old.record));
        let number = slot.insert(card).number;
        self.departed.remove(&id);
        self.index_card(id, number);
        Ok(Some(id))
    }

    /// Cuts a peer's signed records down to those that are news and bear the authority's signature. What a seized relay
    /// planted would outlast its revocation.
    pub(crate) fn sift(&self, signed_records: &mut pb::Directory, keys: &KeyRing) {
        let is_new_card = |card: pb::DeviceCard| {
            let known = DeviceId::parse(&card.device).ok().and_then(|device| self.card(device));
            known.is_none_or(|known| known.number < card.number)
        };
        let is_new_grant = |grant: pb::Grant| {
            let known = GrantId::parse(&grant.grant).ok().and_then(|grant| self.edges.get(&grant));
            known.is_none_or(|known| known.number < grant.number)
        };
        keep_signed(&mut signed_records.cards, keys, is_new_card);
        keep_signed(&mut signed_records.grants, keys, is_new_grant);
    }

    /// Takes cards and grants from the authority or a peer. Returns the devices that the news concerns, each with the
    /// edge by which it does, unless it is its own card.
    pub(super) fn adopt(
        &mut self,
        store: &mut Store,
        news: &pb::Directory,
    ) -> Result<Vec<(DeviceId, Option<GrantId>)>, WireError> {
        let mut concerned = Vec::new();
        for signed in &news.cards {
            if let Some(device) = self.add_card(store, signed, |_| SignedRecord::unsaved(signed))? {
                self.save_if_there_is_room(store, Paper::Card(device));
                concerned.push((device, None));
                concerned.extend(
                    self.edges_of(device).map(|edge| (edge.other_end(device), Some(edge.terms.grant))),
                );
            }
        }
        for signed in &news.grants {
            if let Some(terms) = self.add_grant(store, Edge::of(signed, SignedRecord::unsaved(signed))?) {
                self.save_if_there_is_room(store, Paper::Grant(terms.grant));
                concerned.extend([terms.sender, terms.recipient].map(|end| (end, Some(terms.grant))));
            }
        }
        Ok(concerned)
    }

    /// They have no queue.
    pub(super) fn forget_edges(&mut self, store: &mut Store, grants: &[GrantId]) {
        let (mut ends, mut partitions) = (IdSet::default(), IdSet::default());
        for edge in grants.iter().filter_map(|grant| self.edges.remove(grant)) {
            edge.record.free(store);
            ends.extend([edge.terms.sender, edge.terms.recipient]);
            partitions.insert(edge.partition);
        }
        let tidy = |list: &mut Vec<GrantId>| {
            work::count(list.len());
            list.retain(|grant| self.edges.contains_key(grant));
        };
        for device in ends {
            self.devices
                .entry(device)
                .and_modify(|it| [&mut it.incoming, &mut it.outgoing].into_iter().for_each(tidy));
        }
        for partition in partitions {
            self.shelves.entry(partition).and_modify(|shelf| tidy(&mut shelf.edges));
        }
        self.shelves.retain(|_, shelf| !shelf.edges.is_empty());
        self.tidy_indexes();
    }

    /// Forgets the devices that have no edge, and belong to no `kept` partition. Returns whether any had a card.
    pub(super) fn forget_devices(&mut self, store: &mut Store, kept: &dyn Fn(Partition) -> bool) -> bool {
        work::count(self.devices.len());
        let is_unneeded = |device: &Device| {
            device.incoming.is_empty()
                && device.outgoing.is_empty()
                && device.card.as_ref().is_none_or(|card| !kept(card.partition))
        };
        let mut any = false;
        for (id, device) in self.devices.extract_if(is_unneeded) {
            let Some(card) = device.card else { continue };
            if let Some(key) = card.key {
                self.departed.insert(id, (key, card.partition));
            }
            card.record.free(store);
            any = true;
        }
        self.tidy_indexes();
        any
    }
}

fn copy(grants: &[GrantId]) -> Vec<GrantId> {
    work::listed(grants.iter().copied())
}

/// For a grant that the directory itself has listed.
impl Index<GrantId> for Directory {
    type Output = Edge;

    fn index(&self, grant: GrantId) -> &Edge {
        &self.edges[&grant]
    }
}

/// A retired key's number may be forged. Under one number the later key's signature is kept, since the earlier
/// key may yet be retired.
fn supersedes(oldest_signer: u32, new: (u64, u32), held: (u64, u32)) -> bool {
    let rank = |(number, signer)| (signer >= oldest_signer, number, signer);
    rank(new) > rank(held)
}

/// `is_wanted` goes first, since a signature costs a hundred times as much.
fn keep_signed<T: Signable>(
    signed_records: &mut Vec<pb::Signed>,
    keys: &KeyRing,
    is_wanted: impl Fn(T) -> bool,
) {
    signed_records
        .retain(|signed| T::unverified(signed).is_ok_and(&is_wanted) && keys.open::<T>(signed).is_ok());
}

impl Edge {
    pub(super) fn of(signed: &pb::Signed, record: SignedRecord) -> Result<Box<Self>, WireError> {
        let grant = pb::Grant::unverified(signed)?;
        Ok(Box::new(Self {
            lane: Lane::Main,
            terms: Terms {
                grant: GrantId::parse(&grant.grant)?,
                sender: DeviceId::parse(&grant.sender)?,
                recipient: DeviceId::parse(&grant.recipient)?,
                acquaintance: Acquaintance::of(&grant)?,
                not_after: Time(grant.not_after),
                after_revocation: grant.after_revocation,
            },
            missions: Missions::of(&grant),
            earlier_phones: GrantId::parse(&grant.earlier_phones).ok().map(Box::new),
            number: grant.number,
            sender_partition: grant.sender_partition,
            partition: grant.recipient_partition,
            record,
            queue: None,
        }))
    }

    pub(crate) fn id(&self) -> GrantId {
        match self.lane {
            Lane::Main => self.terms.grant,
            Lane::Files => self.terms.grant.other_lane(),
        }
    }

    fn lane_for_files(&self) -> Self {
        let (missions, record) = (self.missions.clone(), SignedRecord::unsaved(&self.record.signed()));
        Self { lane: Lane::Files, missions, record, earlier_phones: None, queue: None, ..*self }
    }

    /// An edge that has `ended` says so even with no queue: a peer that is cut off from the authority would
    /// send its bundles again after every summary.
    pub(crate) fn summary(&self, ended: bool, listed: usize, is_whole: bool) -> Option<pb::EdgeSummary> {
        let nothing = Queue::default();
        let queue = self.queue.as_deref().or(ended.then_some(&nothing))?;
        Some(pb::EdgeSummary { ended, ..queue.summary(self.id(), listed, is_whole) })
    }

    pub(super) fn digest_of_receipts(&self) -> u128 {
        self.queue.as_ref().map_or(0, |queue| queue.receipts.digest())
    }

    pub(crate) fn other_end(&self, device: DeviceId) -> DeviceId {
        if self.terms.sender == device { self.terms.recipient } else { self.terms.sender }
    }
}
