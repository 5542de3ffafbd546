//! A revocation that is logged while the time is unknown bears the last known time, which is too early. A sender needs
//! a time that is surely later, or it would let what it had queued before the revocation go on the edge's next grant.
//!
//! So a reign notes such a time before it gives out any grant. That is a card, which relays give back after a restore.

use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, RequestId, Time};

use super::keyless_cards::commit_card_id;
use super::{Revocation, State};

fn card_id(request: RequestId) -> [u8; 16] {
    Hash::of(&[b"postern/1/logged-by-id", &request.0]).first_half()
}

impl State {
    /// The revocations that may have too early a date, and have no later time yet. No checkpoint and no commit has
    /// come without the time.
    pub(crate) fn blindly_dated(&self) -> impl Iterator<Item = RequestId> {
        let pending = (self.revocations.committed() + 1..).map_while(|number| self.revocations.get(number));
        let since_checkpoint = pending.filter(|it| it.issue.at >= self.lead.time.early);
        since_checkpoint.map(|it| it.request).filter(|request| {
            let cards = [card_id(*request), commit_card_id(*request)];
            cards.into_iter().all(|id| self.directory.keyless_card(id).is_none())
        })
    }

    pub(super) fn bound_blind_dates(&mut self, by: Time) {
        for request in Vec::from_iter(self.blindly_dated()) {
            self.witness(card_id(request), Kind::LoggedBy(by.0));
        }
    }

    /// A time by which the revocation was in the log.
    pub(crate) fn logged_by(&self, revocation: &Revocation) -> Time {
        let card = self.directory.keyless_card(card_id(revocation.request));
        match card.and_then(|card| card.dossier.0.kind.as_ref()) {
            Some(Kind::LoggedBy(time)) => revocation.issue.at.max(Time(*time)),
            _ => revocation.issue.at,
        }
    }
}
