//! A disk that is old or damaged may lack a revocation that this relay helped to commit. If the relay knows that of its
//! disk, it tells the leader, which must then hear another witness. A lease ends that, since it comes with the whole list.

use postern_store::{Mark, Recovery, SyncPoint};
use postern_wire::{Signable, pb};

use super::{Applying, Ledger};
use crate::custody::{Custody, SignedKind, number_in};

/// So many checkpoints behind a gap show that the newest was signed after all that the gap held, so that it exposes any log
/// that lacks some of that. The first may be an old one that the cleaner has moved, and the second may have been on its way.
const CHECKPOINTS_TO_COVER_A_GAP: usize = 3;

/// What a relay's shell keeps apart from the disk, for the next boot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskNote {
    /// For [`postern_store::Disk::recall_opening`].
    pub mark: Mark,
    /// On this disk or an earlier one. An empty disk is then not a new relay's.
    pub was_whole: bool,
}

fn has_been_whole(custody: &Custody) -> bool {
    custody.signed_records().newest(SignedKind::Whole).is_some()
}

impl Ledger {
    pub(crate) fn recall_disk(&mut self, note: DiskNote, custody: &Custody) {
        self.was_whole_by = note.was_whole.then(SyncPoint::default);
        self.is_blank = note.was_whole && !has_been_whole(custody);
    }

    pub(crate) fn follow_disk(&mut self, custody: &Custody) {
        self.is_blank = self.is_blank && !has_been_whole(custody);
    }

    pub(crate) fn disk_note(&mut self, custody: &mut Custody) -> Option<DiskNote> {
        if self.was_whole_by.is_none() && has_been_whole(custody) {
            self.was_whole_by = Some(custody.sync_point());
        }
        let was_whole = self.was_whole_by.is_some_and(|point| point <= custody.store().durable());
        Some(DiskNote { mark: custody.store().opening_mark()?, was_whole })
    }

    fn has_all_that_its_checkpoint_names(&self) -> bool {
        let checkpoint = self.checkpoint().and_then(|signed| pb::Checkpoint::unverified(signed).ok());
        checkpoint.is_some_and(|it| it.revocation <= self.gate.revocations.number())
    }

    pub(crate) fn has_lost_data(&self) -> bool {
        self.has_booted_on_loss && self.booted_by.is_none()
    }
}

impl Applying<'_> {
    /// The store's witness ends with the host's boot, so the loss is noted on the disk too. The note names the saved
    /// checkpoint, and so lapses with the next.
    pub(crate) fn recall_loss(&mut self, found: Recovery, checkpoints_past_gap: usize) {
        let Some((number, _)) = self.ledger.checkpoint else { return };
        let note = self.custody.signed_records().newest(SignedKind::Loss);
        let is_noted = note.is_some_and(|note| number_in(&note) == number);
        let is_gap_covered = checkpoints_past_gap >= CHECKPOINTS_TO_COVER_A_GAP
            && self.ledger.has_all_that_its_checkpoint_names();
        self.ledger.has_booted_on_loss =
            is_noted || found.is_old || (found.last_gap.is_some() && !is_gap_covered);
        if self.ledger.has_booted_on_loss && !is_noted {
            tracing::warn!("the store has lost data, so this relay is no witness until it has had a lease");
            let note = pb::Signed { payload: number.to_be_bytes().to_vec().into(), ..Default::default() };
            self.custody.save_signed(SignedKind::Loss, 0, &note);
        }
    }
}
