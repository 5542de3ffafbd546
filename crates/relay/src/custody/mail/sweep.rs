//! The index's part in emptying a segment.

use postern_store::{Location, Store};
use postern_wire::{DeviceId, GrantId, Message, Receipt, Signable, pb};

use super::queue::Queue;
use super::receipts::run_key;
use super::record::{self, Label, SignedKind};
use super::{Edge, Mail, MailWriter, subject};

impl MailWriter<'_> {
    /// Writes the record again if it is still needed.
    pub(in crate::custody) fn sweep(&mut self, at: Location, label: &Label, record: &[u8]) {
        let Some(pointer) = self.mail.pointer_to(label).filter(|pointer| **pointer == at) else { return };
        *pointer = record::append_again(self.store, label, record);
        match label {
            Label::Envelope { header, .. } => self.store.free_secret(at, subject(header.grant)),
            _ => self.store.free(at),
        }
    }

    pub(in crate::custody) fn rewrite_card_if(
        &mut self,
        device: DeviceId,
        picked: &dyn Fn(Location) -> bool,
    ) {
        let card = self.mail.directory.devices.get_mut(&device).and_then(|device| device.card.as_mut());
        if let Some(card) = card.filter(|card| card.record.is_at(picked)) {
            card.record.rewrite(self.store, SignedKind::Card);
        }
    }

    /// Its grant, and its highest receipt.
    pub(in crate::custody) fn rewrite_edge_if(&mut self, grant: GrantId, picked: &dyn Fn(Location) -> bool) {
        if let Some(edge) = self.mail.directory.edges.get_mut(&grant) {
            rewrite_edge(self.store, edge, picked);
        }
    }
}

impl Mail {
    /// Where the index keeps the location of the record with this label.
    pub(super) fn pointer_to(&mut self, label: &Label) -> Option<&mut Location> {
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
                edges.get_mut(&GrantId::parse(&grant.grant).ok()?)?.record.location_mut()
            }
            Label::SignedRecord(SignedKind::Card, encoded) => {
                let card = pb::DeviceCard::unverified(&pb::Signed::decode(*encoded).ok()?).ok()?;
                let device = self.directory.devices.get_mut(&DeviceId::parse(&card.device).ok()?)?;
                device.card.as_mut()?.record.location_mut()
            }
            Label::SignedRecord(..) | Label::Logbook(_) | Label::Note(_) => None,
        }
    }
}

fn rewrite_edge(store: &mut Store, edge: &mut Edge, picked: &dyn Fn(Location) -> bool) {
    if edge.record.is_at(picked) {
        edge.record.rewrite(store, SignedKind::Grant);
    }
    if let Some(Queue { receipts, .. }) = edge.queue.as_deref_mut()
        && let Some((place, bytes)) = receipts.highest()
        && receipts.get(run_key(&place)).is_some_and(|held| picked(held.at))
    {
        let moved = record::append_receipt(store, bytes);
        let old = receipts.location_mut(run_key(&place)).map(|at| std::mem::replace(at, moved));
        old.into_iter().for_each(|old| store.free(old));
    }
}
