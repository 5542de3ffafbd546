//! What the rest of the state says of the brake's marks.

use postern_wire::Hash;
use postern_wire::pb::dossier::Kind;

use super::{Mark, Stamp, State};

fn card_id(stamp: Stamp) -> [u8; 16] {
    Hash::of(&[b"postern/1/stamp-id", &stamp]).first_half()
}

impl State {
    pub(super) fn settle(&mut self, stamp: Stamp) {
        self.witness(card_id(stamp), Kind::RequestIsJudged(true));
    }

    fn is_settled(&self, stamp: Stamp) -> bool {
        self.directory.keyless_card(card_id(stamp)).is_some()
    }

    /// Whether all that the mark stands for has been repeated or given up, in this log or a lost one.
    pub(crate) fn has_settled(&self, mark: &Mark) -> bool {
        mark.stamps().into_iter().all(|stamp| self.is_settled(stamp))
    }

    /// Whether a mark from elsewhere stands for something that is neither held up here nor settled.
    pub(crate) fn lacks(&self, mark: &Mark) -> bool {
        let known = self.brake.stamps_for(mark.name());
        mark.stamps().into_iter().any(|stamp| !self.is_settled(stamp) && !known.contains(&stamp))
    }

    /// Whether the mark stands only for the repeat of a request that is logged.
    pub(crate) fn has_answered(&self, mark: &Mark) -> bool {
        mark.request().is_some_and(|request| {
            self.number_answered(mark.key, request).is_some()
                || self.noted_answer(mark.key, request).is_some_and(|it| it.is_finished)
        })
    }

    /// What revokers have asked for, and has kept deliveries closed since.
    pub(crate) fn held_up(&self) -> impl Iterator<Item = &Mark> {
        self.brake.marks().filter(|mark| mark.is_revokers(&self.operators) && !self.has_settled(mark))
    }
}
