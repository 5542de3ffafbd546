//! Lets a caller wait for all of a bundle's copies, without reading each of them after every poll.

use postern_wire::BundleId;

use super::files;
use crate::Result;
use crate::records::{self, CopyId, SentBundle, SentCopy, Stage, Waiting};
use crate::transaction::Transaction;
use crate::types::State;

const READ_AT_ONCE: usize = 64;

/// How far a wait has got through a bundle's copies. See [`Device::is_over`](crate::Device::is_over).
pub struct Awaiting {
    next: CopyId,
    goal: Goal,
}

enum Goal {
    Acceptance,
    AcceptanceOfFiles,
    Cancellation,
}

impl Awaiting {
    /// Until no copy is queued, but for an order's copies for members who have not joined.
    pub fn acceptance(bundle: BundleId) -> Self {
        Self { next: CopyId { bundle, index: 0 }, goal: Goal::Acceptance }
    }

    /// The same for the copies of its files.
    pub fn acceptance_of_files(bundle: BundleId) -> Self {
        Self { next: CopyId { bundle, index: 0 }, goal: Goal::AcceptanceOfFiles }
    }

    /// Until custodians have answered for each copy that is still on its way.
    pub fn cancellation(bundle: BundleId) -> Self {
        Self { next: CopyId { bundle, index: 0 }, goal: Goal::Cancellation }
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
            for copy in &copies {
                if self.awaits_next(tx, &sent, copy)? {
                    return Ok(false);
                }
                self.next.index += 1;
            }
            if copies.len() < READ_AT_ONCE {
                return Ok(true);
            }
        }
    }

    fn awaits_next(&self, tx: &mut Transaction, sent: &SentBundle, copy: &SentCopy) -> Result<bool> {
        let is_parked = matches!(copy.stage, Stage::Waiting(Waiting { parked_until: Some(_), .. }));
        match self.goal {
            Goal::Cancellation => Ok(copy.is_open() && copy.take_back.is_pending()),
            _ if is_parked && sent.mission.is_some() => Ok(false),
            Goal::Acceptance => Ok(copy.shown() == State::Queued),
            Goal::AcceptanceOfFiles => files::is_any_queued(tx, sent, self.next),
        }
    }
}
