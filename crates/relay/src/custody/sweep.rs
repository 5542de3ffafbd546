//! Has the parts leave a segment that the store empties.

use bytes::Bytes;
use postern_store::{Location, Room, SegmentId};

use super::Custody;
use super::record::Label;
use super::rewriting::Rewriting;

/// Going through all edges pays once it saves reading this many records for each.
const RECORDS_PER_EDGE_MIN: u64 = 4;

impl Custody {
    /// Writes those records again that are still needed.
    pub(crate) fn sweep(&mut self, records: &[(Location, Bytes)]) {
        let mut signed_records = Vec::new();
        for (at, bytes) in records {
            match Label::parse(bytes) {
                Ok(Label::SignedRecord(kind, _)) if !kind.is_of_directory() => signed_records.push(*at),
                Ok(Label::Note(encoded)) => _ = self.notes.sweep(&mut self.store, *at, encoded),
                Ok(Label::Logbook(encoded)) => _ = self.logbooks.sweep(&mut self.store, *at, encoded),
                Ok(label) => self.mail_mut().sweep(*at, &label, bytes),
                Err(_) => {}
            }
        }
        if !signed_records.is_empty() {
            self.signed_records.rewrite_if(&mut self.store, &|at| signed_records.contains(&at));
        }
    }

    /// Spares the store its sweeps of segments in which only receipts and signed records live on.
    pub(super) fn leave_thin_segments(&mut self) {
        let Some((thin, mut left)) = self.leaving.take().or_else(|| self.begin_leaving()) else { return };
        // On a full disk the store's own sweeps take over.
        if self.store.room() != Room::Full && !self.rewrite_some(&mut left, &lies_in(&thin), false) {
            self.leaving = Some((thin, left));
        }
    }

    fn begin_leaving(&mut self) -> Option<(Vec<SegmentId>, Rewriting)> {
        let edges = self.directory().count_edges() as u64;
        let thin = self.store.take_thin_segments(RECORDS_PER_EDGE_MIN * edges);
        let left = (!thin.is_empty()).then(|| self.begin_rewriting(&lies_in(&thin)))?;
        Some((thin, left))
    }
}

fn lies_in(rising: &[SegmentId]) -> impl Fn(Location) -> bool {
    |at| rising.binary_search(&at.segment()).is_ok()
}
