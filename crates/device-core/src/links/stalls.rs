//! Gets a small budget past a gap.
//!
//! To conclude that no relay has a missing bundle, one link must carry the parcels behind it several times, and the
//! edge's reminders. A budget that ends sooner achieves nothing, and nor does the next. So after many such links, the
//! chunk by which any budget may be passed goes on that work.

use postern_wire::limits::CHUNK_BYTES;

use crate::inbox::Collector;
use crate::transaction::Transaction;
use crate::{Result, records};

/// Any credit can bring a chunk, which would come on top of the loan. So gaps get every chance to close by themselves.
const STALLS_BEFORE_LOAN: u8 = 20;

#[derive(Default)]
pub(super) struct Stalls {
    /// How many links in a row had stalled before this one, and what the store says now.
    counts: Option<(u8, u8)>,
    /// Any of the link's frames may come once more after the loan has ended.
    longest_frame_bytes: usize,
}

impl Stalls {
    pub(super) fn note_frame(&mut self, bytes: usize) {
        self.longest_frame_bytes = self.longest_frame_bytes.max(bytes);
    }

    /// For each turn on a budget, since any may be the last.
    pub(super) fn follow(&mut self, tx: &mut Transaction, collector: &Collector) -> Result<()> {
        let (before, stored) = match self.counts {
            Some(counts) => counts,
            None => tx.records.find(&records::stalls())?.map_or((0, 0), |count| (count, count)),
        };
        let count = match (collector.has_gaps(), collector.has_taken_any()) {
            (true, false) => STALLS_BEFORE_LOAN.min(before.saturating_add(1)),
            (false, has_taken) if has_taken || collector.has_verdict() => 0,
            _ => before,
        };
        self.counts = Some((before, count));
        if count == stored { Ok(()) } else { tx.records.put(&records::stalls(), &count) }
    }

    pub(super) fn loan_bytes(&self, collector: &Collector) -> u64 {
        let is_due = self.counts.is_some_and(|(before, _)| before >= STALLS_BEFORE_LOAN);
        let is_stalled = is_due && collector.has_gaps() && !collector.has_taken_any();
        if is_stalled { CHUNK_BYTES.saturating_sub(self.longest_frame_bytes) as u64 } else { 0 }
    }
}
