//! What custody does otherwise on a lane for files. A piece fills no place in an order, so none leaves a header behind.

use postern_wire::{BundleId, GrantId, Place, Time};

use super::MailWriter;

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
    pub(super) fn drop_expired_pieces(
        &mut self,
        lane: GrantId,
        pieces: &[(Place, super::Entry)],
        early: Time,
    ) {
        let expired = pieces.iter().rev().filter(|(_, entry)| entry.expires_by() <= early);
        self.unindex(lane, |queue, removed| {
            expired.for_each(|(place, _)| queue.remove_through(*place, u64::MAX, removed))
        });
    }
}
