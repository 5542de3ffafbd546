//! One edge, looked up once, with all that must change when its queue does.

use postern_store::{Location, Store};
use postern_wire::{DeviceId, GrantId, IdMap, Lane, Partition, Place, Receipt, Time};
use smallvec::SmallVec;

use super::directory::{Device, Directory, Shelf};
use super::hubs::Indexes;
use super::receipts::Receipts;
use super::tables::Table;
use super::{Bodies, Edge, Entry, Free, Mail, MailWriter, Queue, Usage, release, subject, weight};

pub(super) struct OpenEdge<'a> {
    pub(super) edge: &'a mut Edge,
    devices: &'a mut Table<DeviceId, Device>,
    shelves: &'a mut IdMap<Partition, Shelf>,
    indexes: &'a mut Indexes,
    store: &'a mut Store,
    bodies: &'a mut Bodies,
    usage: &'a mut Usage,
}

impl MailWriter<'_> {
    pub(super) fn open_edge(&mut self, grant: GrantId) -> Option<OpenEdge<'_>> {
        self.open_lane(grant);
        let Mail { directory: Directory { edges, devices, shelves, indexes, .. }, bodies, usage, .. } =
            self.mail;
        Some(OpenEdge {
            edge: edges.get_mut(&grant)?,
            devices,
            shelves,
            indexes,
            store: self.store,
            bodies,
            usage,
        })
    }
}

impl OpenEdge<'_> {
    /// If it is news, returns the places through which runs are to be freed.
    pub(super) fn take_receipt(
        &mut self,
        receipt: &Receipt,
        bytes: &[u8],
        write: impl FnOnce(&mut Store) -> Location,
    ) -> Option<SmallVec<[Place; 1]>> {
        let queue = self.edge.queue.get_or_insert_default();
        if !queue.wants_receipt(self.store, &receipt.place) {
            return None;
        }
        queue.receipts.are_for_files = self.edge.lane == Lane::Files;
        let freed = queue.freed_by(receipt.place, receipt.expires_at.is_none());
        // The store frees nothing until all that was written before is durable, so write first.
        let at = write(self.store);
        self.change_receipts(|receipts| receipts.insert(receipt, bytes, at));
        Some(freed)
    }

    /// Keeps the counts, and frees the records that `change` gives up. Returns how many those are.
    pub(super) fn change_receipts<I: IntoIterator<Item = Location>>(
        &mut self,
        change: impl FnOnce(&mut Receipts) -> I,
    ) -> usize {
        let Edge { queue: Some(queue), terms, partition, lane, .. } = self.edge else {
            return 0;
        };
        let (before, digest) = (queue.receipts.len(), queue.receipts.digest());
        let freed = change(&mut queue.receipts).into_iter().map(|at| self.store.free(at)).count();
        if queue.receipts.len() != before {
            self.usage.envelopes.count_receipts(terms.sender, *lane, before, queue.receipts.len());
            let recipient = self.devices.entry(terms.recipient).or_default();
            let shelf = self.shelves.entry(*partition).or_default();
            for count in [&mut recipient.receipts, &mut shelf.receipts] {
                *count = *count + queue.receipts.len() - before;
            }
        }
        self.indexes.note_receipts(self.edge, digest);
        freed
    }

    /// Frees the entries that `remove` takes out of the queue, and returns how many. `free` is for bodies.
    pub(super) fn unindex(
        &mut self,
        free: Free,
        remove: impl FnOnce(&mut Queue, &mut dyn FnMut(Entry)),
    ) -> u64 {
        let Edge { queue: Some(queue), partition, terms, lane, .. } = self.edge else {
            return 0;
        };
        let mut entries = SmallVec::<[Entry; 32]>::new();
        remove(queue, &mut |entry| entries.push(entry));
        self.bodies.warm(&entries);
        self.store.give_up_secrets(entries.iter().map(|entry| entry.at), subject(terms.grant));
        let (bundles, mut shrunk, mut bytes, mut shelf_bytes, mut own_bytes) =
            (entries.len() as u64, 0, 0, 0, 0);
        for entry in &entries {
            shrunk += u64::from(entry.is_shrunk());
            bytes += weight(self.bodies, entry);
            own_bytes += u64::from(entry.at.bytes());
            shelf_bytes += release(self.bodies, self.store, free, entry, *partition);
        }
        self.usage.envelopes.refund_all(terms.sender, *lane, bundles, own_bytes);
        queue.bundles -= bundles;
        queue.shrunk -= shrunk;
        queue.bytes -= bytes;
        let shelf = self.shelves.entry(*partition).or_default();
        shelf.bundles -= bundles;
        shelf.bytes -= shelf_bytes;
        if queue.leftovers > 0 {
            // The expiry pass counts them again.
            shelf.leftovers -= std::mem::take(&mut queue.leftovers);
            queue.expiry_due = Time(0);
        }
        self.indexes.note_bundles(self.edge);
        bundles
    }
}
