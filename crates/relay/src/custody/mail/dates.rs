//! Custodians agree on when the bundles of an edge with branches were sent, since that orders the branches.
//!
//! A custodian counts most bundles from their arrival, and cannot see that one has arrived before. Say that two
//! custodians accepted A at 10:00, a restored sender sent B at 10:10, and another backup of it submits A again at 10:30,
//! now to the third custodian. That one would put B first. But it releases neither branch before it has compared with
//! one of the other two. So a summary asks for the peer's times, and the earlier time counts.
//!
//! A bundle is asked about until a whole peer has answered a whole asker. An earlier time is written to the disk, since
//! the disks that had it may be replaced before the next restart.
//!
//! One whole peer is enough only if being whole includes the times. Say that one of A's first two custodians loses its
//! disk, and gets the repeat before its repair, while B still waits offline. So a custodian that is not whole asks even on
//! an edge without branches, about the bundles that it does not count from their queueing.

use bytes::Bytes;
use postern_store::Room;
use postern_wire::{Envelope, GrantId, Place, Time, TimeBounds, pb};

use super::record::{self, Form, StoredBundle};
use super::{Entry, Mail, MailWriter, ReadAhead, Reader};
use crate::work::counted;

pub(crate) const TIMES_A_FRAME: u64 = 512;
const READ_BYTES_MAX: usize = 256 << 10;
const LOOKED_AT_ONCE: usize = 1_024;

impl Mail {
    /// For those of the `count` places from `start` on that are still held. Bundles leave from the front.
    pub(crate) fn sending_times(&self, grant: GrantId, start: Place, count: u64) -> Option<pb::SendingTimes> {
        let queue = self.directory.queue(grant)?;
        let (Place { first, run, seq, .. }, _) = queue.first_from(&start)?;
        let wanted = (seq..start.seq + count).map(|seq| (start.run, seq));
        let held = wanted.zip(queue.iter_from(start)).take_while(|(it, (at, _))| *it == (at.run, at.seq));
        let times = held.map(|(_, (_, entry))| entry.sent_at().0).collect();
        Some(pb::SendingTimes { grant: grant.to_bytes(), first, run, seq, times, whole: false })
    }
}

/// Each returns whether the edge's order may have changed.
impl MailWriter<'_> {
    pub(crate) fn take_sending_times(
        &mut self,
        grant: GrantId,
        told: &pb::SendingTimes,
        is_whole: bool,
    ) -> bool {
        let edge = self.mail.directory.edges.get_mut(&grant);
        let Some(queue) = edge.and_then(|edge| edge.queue.as_deref_mut()) else { return false };
        let mut has_changed = false;
        for (seq, time) in (told.seq..u64::MAX).zip(counted(told.times.iter())) {
            let place = Place { first: told.first, run: told.run, seq, parent: 0 };
            if queue.date_back(&place, Time(*time)) {
                self.mail.dated_back.insert((grant, place));
                has_changed = true;
            }
            if is_whole && told.whole {
                queue.note_checked_through(&place);
            }
        }
        has_changed
    }

    /// For a peer's copy of a bundle that has also come from its sender since the summary.
    pub(crate) fn take_earlier_arrival(&mut self, envelope: &Envelope, received_at: TimeBounds) -> bool {
        let header = envelope.header();
        self.date_back(header.grant, header.place, Entry::sending_time(header, received_at))
    }

    /// Counts a bundle as sent no later than `time`.
    pub(crate) fn date_back(&mut self, grant: GrantId, place: Place, time: Time) -> bool {
        let edge = self.mail.directory.edges.get_mut(&grant);
        let has_changed = edge
            .and_then(|edge| edge.queue.as_deref_mut())
            .is_some_and(|queue| queue.date_back(&place, time));
        self.mail.dated_back.extend(has_changed.then_some((grant, place)));
        has_changed
    }
}

/// Writes the envelopes again whose records have a later time than the index.
#[derive(Default)]
pub(crate) struct Redating {
    reading: ReadAhead<(GrantId, Place)>,
}

impl Redating {
    pub(crate) fn step(&mut self, writer: &mut MailWriter) {
        for _ in 0..LOOKED_AT_ONCE {
            if self.reading.bytes() >= READ_BYTES_MAX || writer.store.room() == Room::Full {
                break;
            }
            let Some((grant, place)) = writer.mail.dated_back.pop_first() else { break };
            if let Some(entry) = writer.unexpired(grant, &place) {
                self.reading.push(writer, Reader::Redating, (grant, place), entry.at, None);
            }
        }
        self.write_what_is_read(writer);
    }

    pub(crate) fn arrived(&mut self, writer: &mut MailWriter, token: u64, record: &Option<Bytes>) {
        self.reading.arrived(token, record);
        self.write_what_is_read(writer);
    }

    fn write_what_is_read(&mut self, writer: &mut MailWriter) {
        while let Some(((grant, place), records)) = self.reading.pop() {
            if let Some((record, _)) = records
                && let Some(entry) = writer.unexpired(grant, &place)
            {
                writer.write_date(&entry, &StoredBundle::parse(record, None));
            }
        }
    }
}

impl MailWriter<'_> {
    fn unexpired(&self, grant: GrantId, place: &Place) -> Option<Entry> {
        self.mail.directory.queue(grant)?.get(place).filter(|entry| !entry.is_shrunk())
    }

    /// The late bound stays, since quarantines go by it.
    fn write_date(&mut self, entry: &Entry, bundle: &StoredBundle) {
        let StoredBundle { envelope, received_at, received_after, ground, body } = bundle;
        let arrival = TimeBounds { early: entry.sent_at().min(*received_after), late: *received_at };
        let form = if entry.body().is_some() { Form::Apart } else { Form::Inline };
        let at = record::append_envelope(self.store, form, arrival, *ground, envelope, body);
        let header = envelope.header();
        self.replace(header.grant, header.place, Entry::new(at, header, arrival, entry.body(), false));
    }
}
