//! Shrinks expired and cancelled bundles to their headers, and an expired prefix to its last header, a little at a time.
//! Drops the receipts that nothing needs any more.

use std::time::Duration;

use bytes::Bytes;
use postern_store::{Reserve, Room};
use postern_wire::{BootTime, GrantId, Partition, Place, Time, TimeBounds};

use super::cancelled::Ids;
use super::queue::{Entry, Queue, after};
use super::receipts::BRANCHED_KEPT_MAX;
use super::receipts::drop_period;
use super::record::{self, Form, StoredBundle};
use super::{MailWriter, ReadAhead, Reader, weight};
use crate::work::Slice;

const PASS_INTERVAL: Duration = Duration::from_secs(2);
const EDGES_PER_STEP: usize = 256;
const ENTRIES_AT_ONCE: usize = 8_192;
const ANCESTORS_AT_ONCE: u64 = 16_384;
const READ_BYTES_MAX: usize = 256 << 10;
/// To shrink a bundle of this size frees many times what its header takes.
const LARGE_BYTES: u64 = 2 << 10;

#[derive(Default)]
pub(crate) struct Expiry {
    next_pass: BootTime,
    /// The period in which a pass last went through the shelves that hold only receipts.
    drop_period: u32,
    /// The present pass is that one.
    is_new_period: bool,
    partitions: Vec<Partition>,
    edges: Vec<GrantId>,
    /// The edge that is being gone through.
    scan: Option<Scan>,
    /// With the ids that are cancelled, unless it has expired.
    shrinking: ReadAhead<(GrantId, Place, Option<Ids>)>,
}

struct Scan {
    grant: GrantId,
    from: Place,
    /// See [`Queue::leftovers`].
    leftovers: u64,
}

impl Expiry {
    /// `early` is a time that has surely come.
    pub(crate) fn step(&mut self, writer: &mut MailWriter, now: BootTime, early: Time) {
        if self.partitions.is_empty() && self.edges.is_empty() && self.scan.is_none() && now >= self.next_pass
        {
            self.next_pass = now + PASS_INTERVAL;
            writer.mail.cancelled.begin_pass();
            self.is_new_period =
                std::mem::replace(&mut self.drop_period, drop_period(early)) != self.drop_period;
            self.partitions = writer
                .mail
                .directory
                .shelves
                .iter()
                .filter(|(_, shelf)| shelf.bundles > 0 || self.is_new_period)
                .map(|(partition, _)| *partition)
                .collect();
            let is_short = writer.store.room() == Room::Full || writer.mail.budget().needs_attention();
            writer
                .mail
                .bodies
                .discard_loose(writer.store, |_, wait| wait.ends_at <= now || is_short && wait.is_spare(now));
        }
        let slice = Slice::begin();
        let mut edges_left = EDGES_PER_STEP;
        while edges_left > 0 {
            if slice.is_over() || self.shrinking.bytes() >= READ_BYTES_MAX {
                break;
            }
            if let Some(scan) = self.scan.take() {
                self.scan = self.expire_some(writer, scan, early);
                continue;
            }
            edges_left -= 1;
            if writer.mail.cancelled.is_in_pass() {
                if let Some((grant, place, entry, ids)) = writer.seek_cancelled() {
                    self.shrinking.push(writer, Reader::Expiry, (grant, place, Some(ids)), entry.at, None);
                }
                continue;
            }
            let Some(grant) = self.edges.pop() else {
                let Some(partition) = self.partitions.pop() else { break };
                let directory = &writer.mail.directory;
                self.edges = match self.is_new_period {
                    true => directory.shelved(partition).to_vec(),
                    false => directory.list_waiting_on(partition),
                };
                continue;
            };
            let Some(queue) = writer.queue_mut(grant) else { continue };
            if queue.expiry_due <= early {
                queue.next_expiry_due = Time(u64::MAX);
                self.scan = Some(Scan { grant, from: Place::default(), leftovers: 0 });
            }
            if queue.receipts.may_have_spare(self.drop_period) {
                let highest = queue.receipts.highest_seq();
                let places =
                    queue.iter_from(Place::default()).map(|(place, _)| place).take(BRANCHED_KEPT_MAX);
                let waiting =
                    places.take_while(|place| place.first <= highest).map(|place| place.seq).collect();
                writer.change_receipts(grant, |receipts| receipts.remove_spare(self.drop_period, &waiting));
                let has_more = |queue: &mut Queue| queue.receipts.may_have_spare(self.drop_period);
                self.edges.extend(writer.queue_mut(grant).is_some_and(has_more).then_some(grant));
            }
        }
        self.shrink_what_is_read(writer);
    }

    pub(crate) fn arrived(&mut self, writer: &mut MailWriter, token: u64, record: &Option<Bytes>) {
        self.shrinking.arrived(token, record);
        self.shrink_what_is_read(writer);
    }

    /// Returns where to go on, unless the edge is done.
    fn expire_some(&mut self, writer: &mut MailWriter, mut scan: Scan, early: Time) -> Option<Scan> {
        let (grant, is_expired) = (scan.grant, |entry: &Entry| entry.expires_by() <= early);
        let seen: Vec<_> = writer.queue_mut(grant)?.iter_from(scan.from).take(ENTRIES_AT_ONCE).collect();
        if writer.mail.directory.is_for_files(grant) {
            writer.drop_expired_pieces(grant, &seen, early);
        }
        let stand_ins = seen.iter().filter(|(_, entry)| entry.stands_in_at(early));
        let removed = writer.unindex(grant, |queue, removed| {
            queue.remove_ancestors(stand_ins.map(|(place, _)| *place), ANCESTORS_AT_ONCE, removed)
        });
        if removed == ANCESTORS_AT_ONCE {
            return Some(scan);
        }
        for (place, entry) in &seen {
            if self.shrinking.bytes() >= READ_BYTES_MAX {
                return Some(scan);
            }
            scan.from = after(*place);
            let queue = writer.queue_mut(grant)?;
            if queue.get(place).is_none() {
                continue;
            }
            scan.leftovers += u64::from(entry.is_shrunk() && place.seq <= queue.receipts.highest_seq());
            if !is_expired(entry) || !entry.is_shrunk() {
                queue.next_expiry_due = queue.next_expiry_due.min(entry.expires_by());
            }
            if is_expired(entry) && writer.may_shrink(entry) {
                self.shrinking.push(writer, Reader::Expiry, (grant, *place, None), entry.at, None);
            }
        }
        if seen.len() == ENTRIES_AT_ONCE {
            return Some(scan);
        }
        writer.end_scan(&scan);
        None
    }

    fn shrink_what_is_read(&mut self, writer: &mut MailWriter) {
        while let Some(((grant, place, cancelled), records)) = self.shrinking.pop() {
            let bundle = records.map(|(record, _)| StoredBundle::parse(record, None));
            if let Some(bundle) =
                bundle.filter(|it| cancelled.is_none_or(|ids| ids.contains(&it.envelope.header().bundle())))
            {
                writer.shrink(grant, place, &bundle);
            }
        }
    }
}

impl MailWriter<'_> {
    fn queue_mut(&mut self, grant: GrantId) -> Option<&mut Queue> {
        self.mail.directory.edges.get_mut(&grant)?.queue.as_deref_mut()
    }

    fn end_scan(&mut self, scan: &Scan) -> Option<()> {
        let edge = self.mail.directory.edges.get_mut(&scan.grant)?;
        let (queue, shelf) = (edge.queue.as_mut()?, self.mail.directory.shelves.get_mut(&edge.partition)?);
        queue.expiry_due = queue.next_expiry_due;
        // A receipt may have freed some since they were counted.
        let count = scan.leftovers.min(queue.shrunk);
        shelf.leftovers = shelf.leftovers + count - std::mem::replace(&mut queue.leftovers, count);
        Some(())
    }

    /// The header is written anew, and the space comes back only with a sweep. Meanwhile the gate keeps the body in.
    pub(super) fn may_shrink(&self, entry: &Entry) -> bool {
        let is_large = weight(&self.mail.bodies, entry) >= LARGE_BYTES;
        !entry.is_shrunk() && self.store.reserve() >= if is_large { Reserve::Touched } else { Reserve::Whole }
    }

    fn shrink(&mut self, grant: GrantId, place: Place, bundle: &StoredBundle) -> Option<()> {
        self.mail.directory.queue(grant)?.get(&place).filter(|entry| self.may_shrink(entry))?;
        let envelope = bundle.envelope.shrunk();
        let arrival = TimeBounds { early: bundle.received_after, late: bundle.received_at };
        let at = record::append_envelope(self.store, Form::Shrunk, arrival, bundle.ground, &envelope, &[]);
        self.replace(grant, place, Entry::new(at, envelope.header(), arrival, None, true));
        Some(())
    }
}
