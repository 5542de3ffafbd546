//! Lets a caller wait for all of a bundle's copies, without reading each of them after every poll.

use postern_wire::BundleId;

use crate::Result;
use crate::records::{self, CopyId, SentBundle, SentCopy, Stage, Waiting};
use crate::transaction::Transaction;
use crate::types::State;

const READ_AT_ONCE: usize = 64;

/// How far a wait has got through a bundle's copies. See [`Device::is_over`](crate::Device::is_over).
pub struct Awaiting {
    next: CopyId,
    is_awaited: fn(&SentBundle, &SentCopy) -> bool,
}

impl Awaiting {
    /// Until no copy is queued, but for an order's copies for members who have not joined.
    pub fn acceptance(bundle: BundleId) -> Self {
        let is_awaited = |sent: &SentBundle, copy: &SentCopy| {
            let is_parked = matches!(copy.stage, Stage::Waiting(Waiting { parked_until: Some(_), .. }));
            copy.shown() == State::Queued && !(is_parked && sent.mission.is_some())
        };
        Self { next: CopyId { bundle, index: 0 }, is_awaited }
    }

    /// Until custodians have answered for each copy that is still on its way.
    pub fn cancellation(bundle: BundleId) -> Self {
        Self {
            next: CopyId { bundle, index: 0 },
            is_awaited: |_, copy| copy.is_open() && copy.take_back.is_pending(),
        }
    }

    pub(crate) fn bundle(&self) -> BundleId {
        self.next.bundle
    }

    pub(crate) fn is_over(&mut self, tx: &mut Transaction) -> Result<bool> {
        let Some(sent) = tx.records.find(&records::sent_bundles().id(&self.next.bundle.0))? else {
            return Ok(true);
        };
        let last = CopyId { index: u32::MAX, ..self.next }.key();
        loop {
            let copies = tx.records.between(&self.next.key(), &last, READ_AT_ONCE)?;
            let done = copies.iter().take_while(|copy| !(self.is_awaited)(&sent, copy)).count();
            self.next.index += done as u32;
            if done < READ_AT_ONCE {
                return Ok(done == copies.len());
            }
        }
    }
}
