//! What custody does otherwise on a lane for files. A piece fills no place in an order, so none leaves a header behind.

use postern_wire::{BundleId, GrantId, Place, Time};

use super::{Entry, MailWriter, Queue};

impl Queue {
    /// The first of each stretch of pieces that has no gap.
    pub(super) fn stretches(&self) -> impl Iterator<Item = (Place, Entry)> {
        self.span_ends().filter_map(|(first, _)| Some((first, self.get(&first)?)))
    }

    /// The files with a piece that is valid at `time`, and was sent before the other time.
    pub(crate) fn count_files(&self, time: Time, sent_before: Time) -> u64 {
        let counts = |(place, entry): &(Place, Entry)| {
            entry.is_valid_at(time) && self.earliest_from(place) < sent_before
        };
        let (runs, mut last) = (self.stretches().filter(counts).map(|(place, _)| place.run), None);
        runs.filter(|run| last.replace(*run) != Some(*run)).count() as u64
    }
}

impl MailWriter<'_> {
    /// For before anything that names an edge is looked up. See [`Directory::open_lane`](super::Directory::open_lane).
    pub(crate) fn open_lane(&mut self, id: GrantId) {
        self.mail.directory.open_lane(id);
    }

    /// Its recipient may never hear of it, and so never sign for it.
    pub(crate) fn drop_cancelled_file(&mut self, lane: GrantId, file: BundleId) {
        if self.mail.directory.is_for_files(lane) {
            self.free_through(lane, Place::of_piece(file, u32::MAX));
        }
    }

    /// Each takes the earlier ones of its file along.
    pub(super) fn drop_expired_pieces(&mut self, lane: GrantId, pieces: &[(Place, Entry)], early: Time) {
        let expired = pieces.iter().rev().filter(|(_, entry)| entry.expires_by() <= early);
        self.unindex(lane, |queue, removed| {
            expired.for_each(|(place, _)| queue.remove_through(*place, u64::MAX, removed))
        });
    }
}
