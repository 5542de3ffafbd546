//! What custody does otherwise on a lane for files. A piece fills no place in an order, so none leaves a header behind.

use std::ops::Range;

use postern_wire::limits::{FILE_BYTES_MAX, PIECE_BYTES};
use postern_wire::{BundleId, GrantId, Place, Time};

use super::{Entry, MailWriter, Queue};
use crate::work::counted;

const PIECES_MAX: usize = FILE_BYTES_MAX.div_ceil(PIECE_BYTES as u64) as usize;

impl Queue {
    /// The first of each stretch of pieces that has no gap.
    pub(crate) fn stretches(&self) -> impl Iterator<Item = (Place, Entry)> {
        self.span_ends().filter_map(|(first, _)| Some((first, self.get(&first)?)))
    }

    /// How many pieces of a file are signed for, and how many are stored behind those before one is missing.
    pub(crate) fn pieces_before_hole(&self, run: u64) -> (u64, usize) {
        let signed = self.receipts.get((1, run)).map_or(0, |it| it.seq);
        let first = Place::of_piece(BundleId::default(), 1);
        let is_stored = |seq: &u64| self.get(&Place { run, seq: *seq, ..first }).is_some();
        let later = (signed..u64::MAX).map(|before| before + 1);
        (signed, counted(later.take(PIECES_MAX)).take_while(is_stored).count())
    }

    /// Of the file's pieces that are not signed for, unless one is missing. They can arrive in any order.
    pub(crate) fn last_arrival_through(&self, last: Place) -> Option<Time> {
        let signed = self.receipts.get((1, last.run)).map_or(0, |it| it.seq);
        let mut unsigned =
            counted((signed..last.seq).rev()).map(|before| self.get(&Place { seq: before + 1, ..last }));
        let first = unsigned.next()??.sent_at();
        unsigned.try_fold(first, |latest, piece| Some(latest.max(piece?.sent_at())))
    }

    /// The files whose pieces are all here and valid at `time`, and of which the last to come came within `arrival`.
    pub(crate) fn count_whole_files(&self, time: Time, arrival: Range<Time>) -> u64 {
        let is_whole = |last: &Place| {
            self.get(last).is_some_and(|entry| entry.may_end_its_file() && entry.is_valid_at(time))
                && self.last_arrival_through(*last).is_some_and(|at| arrival.contains(&at))
        };
        self.span_ends().map(|(_, last)| last).filter(is_whole).count() as u64
    }

    /// The files with a piece that is valid at `time`.
    pub(crate) fn count_files(&self, time: Time) -> u64 {
        let counts = |(_, entry): &(Place, Entry)| entry.is_valid_at(time);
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
