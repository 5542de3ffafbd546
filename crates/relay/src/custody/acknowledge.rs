//! Taking receipts in, and letting them go.

use postern_store::{Location, Room, Store};
use postern_wire::limits::{
    EDGE_RECEIPTS_ASSURED, RECEIPT_VALIDITY_MAX, RECIPIENT_RECEIPTS_MAX, VALIDITY_CLOCK_SLACK,
};
use postern_wire::{GrantId, Receipt, Time};

use super::receipts::{Receipts, run_key};
use super::{Custody, Edge, record};

impl Custody {
    /// Whether to take a receipt from its device, which can make up any number. A peer's is always taken.
    /// One that frees nothing is no loss if it is turned down, and one that would leaves its bundles waiting.
    pub(crate) fn has_room_for(&self, receipt: &Receipt, now_at_latest: Time) -> bool {
        let Some(edge) = self.directory.edges.get(&receipt.grant) else { return false };
        let queue = edge.queue.as_deref();
        let frees = || queue.is_some_and(|queue| queue.holds_up_to(&receipt.place));
        let is_assured = queue.is_none_or(|queue| {
            queue.receipts.len() < EDGE_RECEIPTS_ASSURED
                || queue.receipts.get(run_key(&receipt.place)).is_some()
        });
        let is_in_quota = || self.directory.devices[&edge.terms.recipient].receipts < RECIPIENT_RECEIPTS_MAX;
        receipt.expires_at <= Some(now_at_latest + RECEIPT_VALIDITY_MAX + VALIDITY_CLOCK_SLACK)
            && (is_assured || frees() && is_in_quota())
            && (self.store.room() == Room::Plenty || frees())
    }

    /// Stores a receipt and frees what it names. Returns whether it was news.
    pub(crate) fn acknowledge(&mut self, receipt: &Receipt, bytes: &[u8]) -> bool {
        self.take_receipt(receipt, bytes, |store| record::append_receipt(store, bytes))
    }

    pub(super) fn take_receipt(
        &mut self,
        receipt: &Receipt,
        bytes: &[u8],
        write: impl FnOnce(&mut Store) -> Location,
    ) -> bool {
        let Receipt { grant, place, .. } = *receipt;
        let Some(edge) = self.directory.edges.get_mut(&grant) else { return false };
        if edge.queue.get_or_insert_default().is_acknowledged(&place) {
            return false;
        }
        // The store frees nothing until all that was written before is durable, so write first.
        let at = write(&mut self.store);
        self.change_receipts(grant, |receipts| receipts.insert(receipt, bytes, at));
        self.unindex(grant, |queue, removed| {
            if receipt.expires_at.is_some() {
                queue.remove_through(place, removed);
            } else {
                queue.remove_traced(place, removed);
            }
        });
        true
    }

    /// Keeps the counts, and frees the records that `change` gives up. Returns how many those are.
    pub(super) fn change_receipts<I: IntoIterator<Item = Location>>(
        &mut self,
        grant: GrantId,
        change: impl FnOnce(&mut Receipts) -> I,
    ) -> usize {
        let Some(Edge { queue: Some(queue), terms, partition, .. }) = self.directory.edges.get_mut(&grant)
        else {
            return 0;
        };
        let before = queue.receipts.len();
        let freed = change(&mut queue.receipts).into_iter().map(|at| self.store.free(at)).count();
        if queue.receipts.len() != before {
            self.usage.envelopes.count_receipts(terms.sender, before, queue.receipts.len());
            let recipient = self.directory.devices.entry(terms.recipient).or_default();
            let shelf = self.directory.shelves.entry(*partition).or_default();
            for count in [&mut recipient.receipts, &mut shelf.receipts] {
                *count = *count + queue.receipts.len() - before;
            }
        }
        freed
    }
}
