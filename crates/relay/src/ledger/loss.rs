//! A disk that is old or damaged may lack a revocation that this relay helped to commit. If the relay knows that of its
//! disk, it tells the leader, which must then hear another witness. A lease ends that, since it comes with the whole list.

use postern_store::Recovery;
use postern_wire::{Signable, pb};

use super::{Applying, Ledger};
use crate::custody::{SignedKind, number_in};

/// So many checkpoints behind a gap show that the newest was signed after all that the gap held, so that it exposes any log
/// that lacks some of that. The first may be an old one that the cleaner has moved, and the second may have been on its way.
const CHECKPOINTS_TO_COVER_A_GAP: usize = 3;

impl Ledger {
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
