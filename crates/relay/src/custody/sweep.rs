//! The index's part in emptying a segment, and in writing off records that cannot be read.

use bytes::Bytes;
use postern_store::Location;
use postern_wire::{DeviceId, GrantId, IdSet, Message, Partition, Receipt, Signable, pb};

use super::queue::{Entry, Queue};
use super::receipts::run_key;
use super::record::{self, Label, SignedKind};
use super::{Custody, subject};

/// Going through all edges pays once it saves reading this many records for each.
const RECORDS_PER_EDGE_MIN: u64 = 4;

impl Custody {
    /// Writes those records again that are still needed.
    pub(crate) fn sweep(&mut self, records: &[(Location, Bytes)]) {
        let mut loose_signed_records = Vec::new();
        for (at, bytes) in records {
            let pointer = match Label::parse(bytes) {
                Ok(Label::SignedRecord(kind, _)) if !matches!(kind, SignedKind::Grant | SignedKind::Card) => {
                    loose_signed_records.push(*at);
                    continue;
                }
                Ok(Label::Note(encoded)) => {
                    self.notes.sweep(&mut self.store, *at, encoded);
                    continue;
                }
                Ok(Label::Logbook(encoded)) => {
                    self.logbooks.sweep(&mut self.store, *at, encoded);
                    continue;
                }
                Ok(label) => self.pointer_to(&label).copied(),
                Err(_) => None,
            };
            if pointer == Some(*at) {
                let moved = record::append(&mut self.store, &[bytes]);
                let label = Label::parse(bytes).ok();
                match &label {
                    Some(Label::Envelope { header, .. }) => {
                        self.store.free_secret(*at, subject(header.grant))
                    }
                    _ => self.store.free(*at),
                }
                if let Some(pointer) = label.and_then(|label| self.pointer_to(&label)) {
                    *pointer = moved;
                }
            }
        }
        if !loose_signed_records.is_empty() {
            self.signed_records.rewrite_if(&mut self.store, &|at| loose_signed_records.contains(&at));
        }
    }

    /// Where the index keeps the location of the record with this label.
    fn pointer_to(&mut self, label: &Label) -> Option<&mut Location> {
        let edges = &mut self.directory.edges;
        match label {
            Label::Envelope { header, .. } => {
                Some(&mut edges.get_mut(&header.grant)?.queue.as_mut()?.get_mut(&header.place)?.at)
            }
            Label::Chunk(key, index) => self.bodies.chunk_mut(key, *index),
            Label::Receipt(bytes) => {
                let receipt = Receipt::parse(bytes).ok()?;
                edges.get_mut(&receipt.grant)?.queue.as_mut()?.receipts.location_mut(run_key(&receipt.place))
            }
            Label::SignedRecord(SignedKind::Grant, encoded) => {
                let grant = pb::Grant::unverified(&pb::Signed::decode(*encoded).ok()?).ok()?;
                Some(&mut edges.get_mut(&GrantId::parse(&grant.grant).ok()?)?.record.at)
            }
            Label::SignedRecord(SignedKind::Card, encoded) => {
                let card = pb::DeviceCard::unverified(&pb::Signed::decode(*encoded).ok()?).ok()?;
                let device = self.directory.devices.get_mut(&DeviceId::parse(&card.device).ok()?)?;
                Some(&mut device.card.as_mut()?.record.at)
            }
            Label::SignedRecord(..) | Label::Logbook(_) | Label::Note(_) => None,
        }
    }

    /// Spares the store its sweeps of segments in which only receipts and signed records live on.
    pub(crate) fn leave_thin_segments(&mut self) {
        let thin = self.store.take_thin_segments(RECORDS_PER_EDGE_MIN * self.directory.edges.len() as u64);
        if !thin.is_empty() {
            self.rewrite_from_memory(&|at| thin.binary_search(&at.segment()).is_ok());
        }
    }

    /// Moves the `picked` ones among signed records, logbooks, notes and each edge's highest receipt.
    fn rewrite_from_memory(&mut self, picked: &dyn Fn(Location) -> bool) {
        self.signed_records.rewrite_if(&mut self.store, picked);
        self.logbooks.rewrite_if(&mut self.store, picked);
        self.notes.rewrite_if(&mut self.store, picked);
        let cards = self.directory.devices.values_mut().filter_map(|device| device.card.as_mut());
        cards
            .filter(|card| picked(card.record.at))
            .for_each(|card| card.record.rewrite(&mut self.store, SignedKind::Card));
        for edge in self.directory.edges.values_mut() {
            if picked(edge.record.at) {
                edge.record.rewrite(&mut self.store, SignedKind::Grant);
            }
            if let Some(Queue { receipts, .. }) = edge.queue.as_deref_mut()
                && let Some((place, bytes)) = receipts.highest()
                && receipts.get(run_key(&place)).is_some_and(|held| picked(held.at))
            {
                let moved = record::append_receipt(&mut self.store, bytes);
                let old = receipts.location_mut(run_key(&place)).map(|at| std::mem::replace(at, moved));
                old.into_iter().for_each(|old| self.store.free(old));
            }
        }
    }

    /// Writes the `lost` records again from memory, or else forgets the bundles and receipts that they belong to.
    /// Returns the partitions that have lost any, and how many were lost.
    pub(crate) fn write_off(&mut self, lost: &dyn Fn(Location) -> bool) -> (IdSet<Partition>, u64) {
        self.rewrite_from_memory(lost);
        let is_broken = |chunks: &[Location]| chunks.iter().any(|at| lost(*at));
        self.bodies.discard_loose(&mut self.store, |body, _| is_broken(&body.chunks));
        let broken: IdSet<usize> =
            self.bodies.iter().filter(|(_, body)| is_broken(&body.chunks)).map(|(index, _)| index).collect();
        let doomed =
            |entry: &Entry| lost(entry.at) || entry.body().is_some_and(|body| broken.contains(&body));

        let mut hit = Vec::new();
        for (grant, edge) in &self.directory.edges {
            if let Some(queue) = &edge.queue
                && (queue.iter().any(|(_, entry)| doomed(&entry))
                    || queue.receipts.iter().any(|(_, held)| lost(held.at)))
            {
                hit.push((*grant, edge.partition));
            }
        }
        let mut count = 0;
        for (grant, _) in &hit {
            count += self.unindex(*grant, |queue, removed| queue.remove_if(&doomed, removed));
            count +=
                self.change_receipts(*grant, |receipts| receipts.remove_if(|_, held| lost(held.at))) as u64;
        }
        (hit.into_iter().map(|(_, partition)| partition).collect(), count)
    }
}
