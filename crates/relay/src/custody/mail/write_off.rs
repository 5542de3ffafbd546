//! Searches the index for records that cannot be read, a slice at a time, and forgets what they belong to.

use postern_store::Location;
use postern_wire::{GrantId, IdSet, Partition, Place};

use super::{MailWriter, RunKey, after};
use crate::work::{self, Slice};

const ENTRIES_AT_ONCE: usize = 4_096;

/// How far a search has come. What arrives behind it is written anew, and so is not lost.
pub(crate) struct Search {
    /// What is left: whole partitions, edges of the present one, and the last edge's places or receipts.
    partitions: Vec<Partition>,
    edges: Vec<GrantId>,
    from: Place,
    next_receipt: Option<RunKey>,
}

/// What one slice of a search has forgotten.
#[derive(Default)]
pub(crate) struct Losses {
    pub(crate) partitions: IdSet<Partition>,
    /// Bundles and receipts.
    pub(crate) count: u64,
}

impl Search {
    pub(crate) fn is_done(&self) -> bool {
        self.partitions.is_empty() && self.edges.is_empty()
    }
}

impl MailWriter<'_> {
    pub(in crate::custody) fn begin_search(&mut self, lost: &dyn Fn(Location) -> bool) -> Search {
        self.mail.bodies.discard_loose(self.store, |body, _| body.chunks.iter().any(|at| lost(*at)));
        let partitions = self.mail.directory.shelves().map(|(partition, _)| partition).collect();
        Search { partitions, edges: Vec::new(), from: Place::default(), next_receipt: None }
    }

    pub(crate) fn write_off(&mut self, search: &mut Search, lost: &dyn Fn(Location) -> bool) -> Losses {
        let (slice, mut losses) = (Slice::begin(), Losses::default());
        while !slice.is_over() {
            let Some(&grant) = search.edges.last() else {
                let Some(partition) = search.partitions.pop() else { break };
                search.edges = self.mail.directory.shelved(partition).to_vec();
                continue;
            };
            let (doomed, next) = match search.next_receipt {
                None => self.find_lost(grant, search.from, lost),
                Some(_) => (Vec::new(), None),
            };
            let mut count = self.unindex(grant, |queue, removed| {
                doomed.iter().filter_map(|place| queue.remove(place)).for_each(removed)
            });
            search.from = next.unwrap_or_default();
            if next.is_none() {
                let mut from = search.next_receipt.take();
                count += self.change_receipts(grant, |all| {
                    let records = all.remove_some(&mut from, |_, held| lost(held.at));
                    search.next_receipt = from;
                    records
                }) as u64;
                search.edges.pop_if(|_| search.next_receipt.is_none());
            }
            losses.count += count;
            losses.partitions.extend((count > 0).then(|| self.mail.directory[grant].partition));
        }
        losses
    }

    /// Some bundles that have lost a record, and where to go on unless the edge is done.
    fn find_lost(
        &self,
        grant: GrantId,
        from: Place,
        lost: &dyn Fn(Location) -> bool,
    ) -> (Vec<Place>, Option<Place>) {
        work::count(1);
        let entries = self.mail.directory.queue(grant).into_iter().flat_map(|queue| queue.iter_from(from));
        let (slice, mut doomed) = (Slice::begin(), Vec::new());
        for (seen, (place, entry)) in (1..).zip(entries) {
            doomed.extend(self.mail.records_of(&entry).any(lost).then_some(place));
            if seen == ENTRIES_AT_ONCE || slice.is_over() {
                return (doomed, Some(after(place)));
            }
        }
        (doomed, None)
    }
}
