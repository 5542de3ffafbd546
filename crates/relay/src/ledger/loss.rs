//! A disk that is old or damaged may lack a revocation that this relay helped to commit. If the relay knows that of its
//! disk, it tells the leader, which must then hear another witness. A lease ends that, since it comes with the whole list.

use postern_store::Recovery;
use postern_wire::pb;

use super::{Applying, Ledger};
use crate::custody::{SignedKind, number_in};

impl Ledger {
    pub(crate) fn has_lost_data(&self) -> bool {
        self.has_booted_on_loss && self.booted_by.is_none()
    }
}

impl Applying<'_> {
    /// The store's witness ends with the host's boot, so the loss is noted on the disk too. The note names the saved
    /// checkpoint, and so lapses with the next.
    pub(crate) fn recall_loss(&mut self, found: Recovery) {
        let Some((number, _)) = self.ledger.checkpoint else { return };
        let note = self.custody.signed_records().newest(SignedKind::Loss);
        let is_noted = note.is_some_and(|note| number_in(&note) == number);
        self.ledger.has_booted_on_loss = is_noted || found.is_old || found.damaged > 0;
        if self.ledger.has_booted_on_loss && !is_noted {
            tracing::warn!("the store has lost data, so this relay is no witness until it has had a lease");
            let note = pb::Signed { payload: number.to_be_bytes().to_vec().into(), ..Default::default() };
            self.custody.save_signed(SignedKind::Loss, 0, &note);
        }
    }
}
