//! A relay that the authority does not serve shows its peers its newest checkpoint, and they show the leader.
//!
//! So a leader whose log was rolled back finds that out even from a relay that cannot reach it.

use postern_wire::{Signable, pb};

use crate::view::View;

#[derive(Default)]
pub(crate) struct Hearsay {
    /// The latest that a peer has shown since this relay's last lease, if that is later than its own.
    checkpoint: Option<pb::Signed>,
}

impl Hearsay {
    pub(super) fn checkpoint(&self) -> Option<&pb::Signed> {
        self.checkpoint.as_ref()
    }

    /// Returns whether it is news.
    pub(super) fn take(&mut self, view: View, own: Option<&pb::Signed>, shown: pb::Signed) -> bool {
        let lateness = |signed: &pb::Signed| {
            (signed.signer, pb::Checkpoint::unverified(signed).map_or(0, |checkpoint| checkpoint.number))
        };
        let known = own.into_iter().chain(&self.checkpoint).filter(|it| !view.keys.is_retired(it.signer));
        let is_news = Some(lateness(&shown)) > known.map(lateness).max()
            && view.keys.open::<pb::Checkpoint>(&shown).is_ok();
        if is_news {
            self.checkpoint = Some(shown);
        }
        is_news
    }
}
