//! The bundles and receipts that a relay holds, indexed by the grants and cards that they belong to.

mod abridged;
mod acknowledge;
mod allowance;
mod bodies;
mod cancelled;
mod dates;
mod directory;
mod expiry;
mod files;
mod freeing;
mod hubs;
mod letting_go;
mod open_edge;
mod queue;
#[cfg(test)]
mod queue_tests;
mod read_ahead;
mod receipt_feed;
mod receipts;
mod recovery;
mod renewing;
mod rivals;
mod scope;
mod sorting;
mod sweep;
mod tables;
mod usage;
mod warming;
mod write_off;

use std::collections::BTreeSet;

use bytes::Bytes;
use postern_store::{Location, Store, Subject};
use postern_wire::{
    BootTime, BundleId, DeviceId, Envelope, GrantId, Lane, Partition, Place, Time, TimeBounds, WireError,
    chunk_count, pb,
};

use super::record::{self, BodyKey, Form};
use crate::work;
pub(super) use abridged::Abridging;
pub(crate) use acknowledge::Unkept;
pub(crate) use allowance::{Budget, Claim, Held, Objection};
use bodies::Bodies;
pub(crate) use dates::{Redating, TIMES_A_FRAME};
pub(crate) use directory::{Directory, Edge, Paper};
pub(crate) use expiry::Expiry;
use freeing::Freeing;
pub(crate) use hubs::MANY_EDGES;
pub(crate) use letting_go::LettingGo;
pub(crate) use queue::{Entry, Queue, ValidCount, after};
use read_ahead::Reads;
pub(crate) use read_ahead::{ReadAhead, Reader};
pub(crate) use receipt_feed::{ReceiptFeed, Wanted};
pub(crate) use receipts::{
    BRANCHED_KEPT_MAX, Comparison, RECENT_RUNS, RunKey, SIFTED_AT_ONCE, TheirEdge, run_key,
};
pub(super) use recovery::FoundMail;
pub(crate) use scope::Compared;
pub(crate) use sorting::{TURN_BYTES, TURN_RECORDS};
pub(crate) use usage::RECORD_OVERHEAD_BYTES;
use usage::Usage;
pub(crate) use warming::EdgeWalk;
pub(super) use write_off::{Losses, Search};

#[derive(Default)]
pub(crate) struct Mail {
    directory: Directory,
    bodies: Bodies,
    usage: Usage,
    reads: Reads,
    freeing: Freeing,
    cancelled: cancelled::Cancelled,
    walk: sorting::Walk,
    /// The bundles that wait for [`Redating`].
    dated_back: BTreeSet<(GrantId, Place)>,
}

/// The only way to change the mail, since its index and the store must change together.
pub(crate) struct MailWriter<'a> {
    mail: &'a mut Mail,
    store: &'a mut Store,
}

const PURGED_AT_ONCE: u64 = 2_048;
/// To free a record takes several times as long as to look at one.
const PURGE_STEPS: usize = 3;

/// [`Store::free`], [`Store::give_up`] or [`Store::purge`].
type Free = fn(&mut Store, Location);

/// An envelope may open its whole run, so an edge's records are erased together when it ends.
pub(super) fn subject(GrantId([a, b, c, d, ..]): GrantId) -> Subject {
    Subject(u32::from_le_bytes([a, b, c, d]))
}

/// How a bundle came here.
pub(crate) struct Arrival<'a> {
    /// A body of one chunk, or nothing.
    pub(crate) body: &'a Bytes,
    /// Other envelopes have the same body.
    pub(crate) shared: bool,
    pub(crate) received_at: TimeBounds,
    /// Some relay may have had it before.
    pub(crate) repeat: bool,
    pub(crate) ground: pb::Ground,
}

impl<'a> Arrival<'a> {
    pub(crate) fn of_copy(copy: &'a pb::Copy) -> Self {
        let received_at = TimeBounds { early: Time(copy.received_after), late: Time(copy.received_at) };
        Self {
            body: &copy.body,
            shared: copy.shared,
            received_at,
            repeat: copy.repeat,
            ground: if copy.from_member { pb::Ground::Member } else { copy.ground() },
        }
    }
}

pub(crate) fn body_key(chunk: &pb::ChunkCopy) -> Result<BodyKey, WireError> {
    Ok((DeviceId::parse(&chunk.sender)?, BundleId::parse(&chunk.bundle)?))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kept {
    New,
    /// New, and of another run than the edge's last arrival.
    Opening,
    /// Held already, or acknowledged.
    Known,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum NotKept {
    UnknownGrant,
    BodyMissing { next_chunk: u32 },
    WrongBodyLength,
}

impl Mail {
    pub(super) fn writer<'a>(&'a mut self, store: &'a mut Store) -> MailWriter<'a> {
        MailWriter { mail: self, store }
    }

    pub(super) fn directory(&self) -> &Directory {
        &self.directory
    }

    pub(crate) fn bodies(&self) -> &Bodies {
        &self.bodies
    }

    /// Narrows the bounds on the present, for a bundle that has just come. Branches are ordered by the early one,
    /// which a lease that was read late puts seconds behind. The sender's bound and what waits may know better.
    pub(crate) fn arrival_time(&self, time: TimeBounds, envelope: &Envelope) -> TimeBounds {
        let header = envelope.header();
        let waiting = self.directory.queue(header.grant).filter(|queue| queue.bundles > 0);
        let known = header.queued_after.max(waiting.map(Queue::sent_after_all).unwrap_or_default());
        TimeBounds { early: time.early.max(known.min(time.late)), ..time }
    }

    fn records_of(&self, entry: &Entry) -> impl Iterator<Item = Location> {
        let chunks = entry.body().into_iter().flat_map(|body| &self.bodies.get(body).chunks);
        work::counted(chunks.copied()).chain([entry.at])
    }

    /// The record that completes an entry's parcel: its body, if that is apart and has one chunk.
    pub(crate) fn small_body(&self, entry: &Entry) -> Option<Location> {
        match self.bodies.get(entry.body()?).chunks[..] {
            [only] => Some(only),
            _ => None,
        }
    }
}

impl MailWriter<'_> {
    /// Stores one envelope. It is durable at the store's present sync point.
    pub(crate) fn keep(
        &mut self,
        now: BootTime,
        envelope: &Envelope,
        arrival: &Arrival,
    ) -> Result<Kept, NotKept> {
        self.keep_with(now, envelope, arrival, chunk_count(envelope.header().body_bytes) == 1)
    }

    /// Unless the arrival `brings_body`, that must be here already.
    fn keep_with(
        &mut self,
        now: BootTime,
        envelope: &Envelope,
        arrival: &Arrival,
        brings_body: bool,
    ) -> Result<Kept, NotKept> {
        let header = envelope.header();
        let edge = self.mail.directory.edges.get(&header.grant).ok_or(NotKept::UnknownGrant)?;
        let is_known =
            |queue: &Queue| queue.is_acknowledged(&header.place) || queue.get(&header.place).is_some();
        let replaces_header = envelope.wrapped_key().is_some()
            && edge.queue.as_deref().is_some_and(|queue| queue.awaits_whole(header));
        let is_known = !replaces_header && edge.queue.as_deref().is_some_and(is_known);
        if (is_known || envelope.wrapped_key().is_none()) && chunk_count(header.body_bytes) > 1 {
            self.mail.bodies.note_unneeded(now, &(edge.terms.sender, header.bundle()));
        }
        if is_known {
            return Ok(Kept::Known);
        }
        let paper = Paper::Grant(edge.terms.grant);
        let changes_run =
            header.file.is_none() && edge.queue.as_ref().is_none_or(|queue| queue.changes_run(&header.place));

        let (form, body, inline) = if envelope.wrapped_key().is_none() {
            (Form::Shrunk, None, &[][..])
        } else if brings_body && arrival.body.len() != header.body_bytes as usize {
            return Err(NotKept::WrongBodyLength);
        } else if brings_body && !arrival.shared {
            (Form::Inline, None, &arrival.body[..])
        } else {
            let key = (edge.terms.sender, header.bundle());
            if brings_body {
                self.mail.bodies.write(self.store, now, key, 0, arrival.body);
            }
            match self.mail.bodies.find(&key) {
                Some((index, body)) if body.bytes == header.body_bytes => (Form::Apart, Some(index), &[][..]),
                Some((_, body)) if body.bytes < header.body_bytes && body.can_grow() => {
                    return Err(NotKept::BodyMissing { next_chunk: body.chunks.len() as u32 });
                }
                Some(_) => return Err(NotKept::WrongBodyLength),
                None => return Err(NotKept::BodyMissing { next_chunk: 0 }),
            }
        };
        // Recovery drops an envelope whose grant it does not find.
        self.mail.directory.save(self.store, paper);
        let at =
            record::append_envelope(self.store, form, arrival.received_at, arrival.ground, envelope, inline);
        let entry =
            Entry::new(at, header, arrival.received_at, body, form == Form::Shrunk).on(arrival.ground);
        if replaces_header {
            self.date_back(header.grant, header.place, entry.sent_at());
            self.replace(header.grant, header.place, entry);
        } else {
            self.index(header.grant, header.place, entry, arrival.repeat);
        }
        Ok(if changes_run { Kept::Opening } else { Kept::New })
    }

    /// Like [`Self::keep`], for what a peer holds. A sender can give two relays different bodies under one id.
    /// Then only the header is kept, or no merge of the whole partition would ever finish.
    pub(crate) fn keep_merged(
        &mut self,
        now: BootTime,
        envelope: &Envelope,
        arrival: &Arrival,
        body_was_sent: bool,
    ) -> Result<Kept, NotKept> {
        self.renew_bundle(envelope, arrival);
        let brings_body = !body_was_sent && chunk_count(envelope.header().body_bytes) == 1;
        match self.keep_with(now, envelope, arrival, brings_body) {
            Err(NotKept::WrongBodyLength) => self.keep(now, &envelope.shrunk(), arrival),
            outcome => outcome,
        }
    }

    pub(crate) fn keep_chunk(&mut self, now: BootTime, chunk: &pb::ChunkCopy) -> Result<(), WireError> {
        let key = body_key(chunk)?;
        self.renew_chunk(key, chunk.index, &chunk.data);
        self.mail.bodies.write(self.store, now, key, chunk.index, &chunk.data);
        Ok(())
    }

    /// See [`Bodies::make_way`].
    pub(crate) fn make_way(&mut self, now: BootTime, key: BodyKey, chunk: u32) {
        self.mail.bodies.make_way(self.store, now, key, chunk);
    }

    /// Takes only the chunk that comes next.
    pub(crate) fn write_chunk(&mut self, now: BootTime, key: BodyKey, chunk: u32, data: &[u8]) {
        self.mail.bodies.write(self.store, now, key, chunk, data);
    }

    /// Discards a body, unless an envelope names it.
    pub(crate) fn abandon_body(&mut self, key: &BodyKey) {
        self.mail.bodies.abandon(self.store, key);
    }

    /// Discards the bodies of these senders that no envelope names.
    pub(crate) fn abandon_uploads(&mut self, is_doomed: impl Fn(DeviceId) -> bool) {
        self.mail.bodies.discard_loose(self.store, |body, _| is_doomed(body.key.0));
    }

    /// See [`Directory::adopt`].
    pub(crate) fn adopt(
        &mut self,
        news: &pb::Directory,
    ) -> Result<Vec<(DeviceId, Option<GrantId>)>, WireError> {
        self.mail.directory.adopt(self.store, news)
    }

    /// See [`Directory::retire_before`].
    pub(crate) fn retire_before(&mut self, oldest_signer: u32) -> bool {
        self.mail.directory.retire_before(oldest_signer)
    }

    pub(crate) fn note_given_numbers(&mut self, given: pb::GivenNumbers) {
        self.mail.directory.given = given;
    }

    /// Has the purged records overwritten. Their revocation was issued this long `ago`.
    pub(crate) fn plan_erasure(&mut self, ago: std::time::Duration) {
        self.store.plan_erasure(ago);
    }

    /// The edge must be known, and the place free.
    fn index(&mut self, grant: GrantId, place: Place, entry: Entry, repeat: bool) {
        let edge = self.mail.directory.edges.get_mut(&grant).expect("the caller has looked the edge up");
        let queue = edge.queue.get_or_insert_default();
        self.mail.usage.envelopes.charge(edge.terms.sender, edge.lane, entry.at);
        queue.insert(place, entry);
        queue.bundles += 1;
        queue.shrunk += u64::from(entry.is_shrunk());
        queue.bytes += weight(&self.mail.bodies, &entry);
        self.mail.usage.queue_grew(grant, queue.bytes);
        let shelf = self.mail.directory.shelves.entry(edge.partition).or_default();
        shelf.bundles += 1;
        shelf.bytes += claim(&mut self.mail.bodies, &entry, edge.partition, edge.lane);
        shelf.taken += u64::from(!repeat);
        self.mail.directory.indexes.note_bundles(edge);
    }

    /// The place must be held.
    fn replace(&mut self, grant: GrantId, place: Place, entry: Entry) {
        let edge = self.mail.directory.edges.get_mut(&grant).expect("the caller has looked the edge up");
        let queue = edge.queue.get_or_insert_default();
        let held = queue.get_mut(&place).expect("the caller has found it");
        let old = std::mem::replace(held, entry.sent_by(held.sent_at()));
        queue.expiry_due = queue.expiry_due.min(entry.expires_by());
        queue.shrunk = queue.shrunk + u64::from(entry.is_shrunk()) - u64::from(old.is_shrunk());
        let shelf = self.mail.directory.shelves.entry(edge.partition).or_default();
        queue.bytes = queue.bytes + weight(&self.mail.bodies, &entry) - weight(&self.mail.bodies, &old);
        shelf.bytes += claim(&mut self.mail.bodies, &entry, edge.partition, edge.lane);
        self.mail.usage.envelopes.charge(edge.terms.sender, edge.lane, entry.at);
        self.mail.usage.envelopes.refund(edge.terms.sender, edge.lane, old.at);
        self.store.free_secret(old.at, subject(grant));
        shelf.bytes -= release(&mut self.mail.bodies, self.store, Store::free, &old, edge.partition);
    }

    /// Frees the entries that `remove` takes out of the edge's queue, and returns how many.
    fn unindex(&mut self, grant: GrantId, remove: impl FnOnce(&mut Queue, &mut dyn FnMut(Entry))) -> u64 {
        self.open_edge(grant).map_or(0, |mut edge| edge.unindex(Store::give_up, remove))
    }

    /// Frees some of an edge's bundles, and has them erased with all that it held before. Returns whether none is
    /// left. Its receipts stay, for the sender to read.
    pub(crate) fn purge_some(&mut self, grant: GrantId) -> bool {
        self.store.erase(subject(grant));
        let remove =
            |queue: &mut Queue, removed: &mut dyn FnMut(Entry)| queue.remove_first(PURGED_AT_ONCE, removed);
        let purged = self.open_edge(grant).map_or(0, |mut edge| edge.unindex(Store::purge, remove));
        work::count((1 + purged as usize) * PURGE_STEPS);
        purged < PURGED_AT_ONCE
    }

    pub(super) fn save_papers(&mut self) {
        self.mail.directory.save_some(self.store);
    }

    pub(super) fn review_usage(&mut self, now: Time) {
        self.mail.usage.step(self.store, &self.mail.directory, &mut self.mail.bodies, now);
    }
}

/// What an entry counts for on its edge, where it has its body to itself.
fn weight(bodies: &Bodies, entry: &Entry) -> u64 {
    u64::from(entry.at.bytes()) + entry.body().map_or(0, |body| u64::from(bodies.get(body).bytes))
}

/// Returns what the entry adds to its partition, which holds a body once however many envelopes name it.
fn claim(bodies: &mut Bodies, entry: &Entry, partition: Partition, lane: Lane) -> u64 {
    u64::from(entry.at.bytes()) + entry.body().map_or(0, |body| bodies.claim(body, partition, lane))
}

/// Undoes [`claim`], and returns what the partition loses.
fn release(bodies: &mut Bodies, store: &mut Store, free: Free, entry: &Entry, partition: Partition) -> u64 {
    u64::from(entry.at.bytes()) + entry.body().map_or(0, |body| bodies.release(store, free, body, partition))
}
