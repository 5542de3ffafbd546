//! Finds out whether a queue has a bundle that another copy of its sender has sent. Only a record has its bundle's id.

use std::collections::VecDeque;

use bytes::Bytes;
use postern_wire::{BundleId, GrantId, Time, pb};

use crate::custody::{Custody, Entry, Queue, ReadAhead, Reader, StoredBundle};
use crate::route::ServerLink;

/// Beyond these, the queue counts as having it. Its sender then hears *unknown*, and nothing is destroyed.
const ENTRIES_MAX: usize = 16_384;
const READS_MAX: usize = 256;
/// Further searches are dropped, and their senders ask again.
const READING_BYTES_MAX: usize = 8 << 20;

/// The link of the peer that asks, and its inquiry.
pub(super) type Asker = (Option<ServerLink>, u64);

#[derive(Default)]
pub(super) struct Searches {
    /// A search's last read has its asker.
    reading: ReadAhead<(BundleId, Option<Asker>)>,
    /// For the oldest search.
    has_found: bool,
    ended: VecDeque<(Asker, bool)>,
}

/// Those whose times fit, or `None` if they are too many. The position in the question is the asker's own.
fn candidates(queue: &Queue, cancel: &pb::Cancel) -> Option<Vec<Entry>> {
    let expires_by = Time(cancel.expires_at.div_ceil(1000).saturating_mul(1000));
    let may_differ = cancel.expired_and_queued_after.is_none_or(|earliest| earliest == 0);
    let mut entries = queue.iter();
    let fitting = entries.by_ref().take(ENTRIES_MAX).filter(|(place, entry)| {
        (place.run, place.seq) != (cancel.run, cancel.seq)
            && !entry.is_shrunk()
            && (may_differ || entry.expires_by() == expires_by)
    });
    let fitting = Vec::from_iter(fitting.take(READS_MAX + 1).map(|(_, entry)| entry));
    (fitting.len() <= READS_MAX && entries.next().is_none()).then_some(fitting)
}

impl Searches {
    pub(super) fn begin(&mut self, custody: &mut Custody, asker: Asker, cancel: &pb::Cancel) -> Option<()> {
        let (grant, bundle) = (GrantId::parse(&cancel.grant).ok()?, BundleId::parse(&cancel.bundle).ok()?);
        match custody.directory().queue(grant).map_or(Some(Vec::new()), |queue| candidates(queue, cancel)) {
            None => self.ended.push_back((asker, true)),
            Some(entries) if entries.is_empty() => self.ended.push_back((asker, false)),
            Some(_) if self.reading.bytes() > READING_BYTES_MAX => return None,
            Some(entries) => {
                for (index, entry) in entries.iter().enumerate() {
                    let tag = (bundle, (index + 1 == entries.len()).then_some(asker));
                    self.reading.push(&mut custody.mail_mut(), Reader::Search, tag, entry.at, None);
                }
            }
        }
        Some(())
    }

    pub(super) fn record_arrived(&mut self, token: u64, record: &Option<Bytes>) {
        self.reading.arrived(token, record);
    }

    /// With whether the queue may have the bundle, as it does if a record cannot be read.
    pub(super) fn pop_ended(&mut self) -> Option<(Asker, bool)> {
        while let Some(((bundle, asker), records)) = self.reading.pop() {
            self.has_found |= records.is_none_or(|(record, _)| {
                StoredBundle::parse(record, None).envelope.header().bundle() == bundle
            });
            if let Some(asker) = asker {
                return Some((asker, std::mem::take(&mut self.has_found)));
            }
        }
        self.ended.pop_front()
    }
}
