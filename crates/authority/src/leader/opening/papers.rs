//! Takes back cards, grants and clearances, in steps between which operators get their turn.
//!
//! The order does not matter: a card with a later revision replaces an earlier one, and a grant only grows.
//! Where a revocation has ended a grant's explicit term, each copy says whether it was signed after that.

use std::collections::VecDeque;

use postern_wire::{COMMON, Signable, pb};

use super::evidence::{audit_directory, believe};
use crate::leader::proposer::{Proposer, Ticket};
use crate::leader::turn::{Turn, adoption, rough_time};
use crate::proto::Proto;
use crate::state::{Change, Clearance, State};

/// Each takes a signature check of about 30 µs.
const ITEMS_A_POLL: usize = 128;

#[derive(Default)]
pub(super) struct Papers {
    /// Operators' and relays' cards are among these. They say who may do what, so they go first.
    common: VecDeque<pb::Signed>,
    cards: VecDeque<pb::Signed>,
    grants: VecDeque<pb::Signed>,
    bulletin: pb::Bulletin,
    clearances: Vec<Clearance>,
    /// The highest directory number that a relay has proven.
    highest: u64,
    /// How many common cards of the first answers are left, and the proposal that has the last of them.
    first: Option<(usize, Ticket)>,
    adopted: Ticket,
}

impl Papers {
    pub(super) fn take(
        &mut self,
        state: &State,
        highest: u64,
        bulletin: Option<pb::Signed>,
        directory: pb::Directory,
        clearances: &[pb::Clear],
    ) {
        self.highest = self.highest.max(highest);
        if let Some(Ok(bulletin)) = bulletin.map(|signed| state.keys.ring().open::<pb::Bulletin>(&signed))
            && bulletin.oldest_signer <= state.roster.oldest_signer
            && bulletin.number > self.bulletin.number
        {
            self.bulletin = bulletin;
        }
        for signed in directory.cards {
            let is_common = pb::DeviceCard::unverified(&signed).is_ok_and(|card| card.partition == COMMON);
            if is_common { &mut self.common } else { &mut self.cards }.push_back(signed);
        }
        self.grants.extend(directory.grants);
        self.clearances.extend(clearances.iter().filter_map(Clearance::asked_in));
    }

    pub(super) fn has_first_common_cards(&self, log: &Proposer) -> bool {
        self.first.is_some_and(|(left, ticket)| left == 0 && log.is_applied(ticket))
    }

    pub(super) fn is_idle(&self, log: &Proposer) -> bool {
        let is_drained = self.common.is_empty() && self.cards.is_empty() && self.grants.is_empty();
        is_drained && self.clearances.is_empty() && self.highest == 0 && log.is_applied(self.adopted)
    }

    /// Devices' cards and grants get new numbers at once, so they wait until the reign `has_numbers`.
    pub(super) fn adopt(&mut self, turn: &mut Turn, log: &mut Proposer, has_numbers: bool) {
        let (state, mut changes) = (turn.state, Vec::new());
        let (directory, ring) = (&state.directory, state.keys.ring());
        if has_numbers && self.highest > 0 {
            changes.push(Change::SkipNumbers { checkpoint: 0, directory: std::mem::take(&mut self.highest) });
        }
        if self.bulletin.number > state.roster.bulletin_number {
            changes.push(
                adoption(turn, "relays", "bulletin", format!("number {}", self.bulletin.number)).into(),
            );
            changes.push(Change::AdoptBulletin(Proto(std::mem::take(&mut self.bulletin))));
        }
        changes.extend(
            (!self.clearances.is_empty()).then(|| Change::Clear(std::mem::take(&mut self.clearances))),
        );

        let (first_left, _) = *self.first.get_or_insert((self.common.len(), Ticket::default()));
        let mut room = ITEMS_A_POLL;
        let mut next = |queue: &mut VecDeque<pb::Signed>, is_due: bool| {
            let count = if is_due { queue.len().min(room) } else { 0 };
            room -= count;
            queue.drain(..count).collect::<Vec<_>>()
        };
        let common = next(&mut self.common, true);
        let (cards, grants) = (next(&mut self.cards, has_numbers), next(&mut self.grants, has_numbers));
        let (mut lacked, mut outnumbered) = (Vec::new(), Vec::new());
        // A signature check is spent only on what is wanted.
        for signed in common.iter().chain(&cards) {
            let Ok(card) = pb::DeviceCard::unverified(signed) else { continue };
            if directory.lacks_card(&card) {
                lacked.extend(ring.open(signed).map(|card| (signed.signer, Change::AdoptCard(Proto(card)))));
            } else if state.is_later_at_same_revision(&card) {
                let later = |card: pb::DeviceCard| pb::DeviceCard { revision: card.revision + 1, ..card };
                lacked.extend(
                    ring.open(signed).map(|card| (signed.signer, Change::AdoptCard(Proto(later(card))))),
                );
            } else {
                outnumbered.extend(directory.outnumbered(&card.device, card.number));
            }
        }
        for signed in &grants {
            let Ok(grant) = pb::Grant::unverified(signed) else { continue };
            if directory.lacks_grant(&grant, &state.operators) {
                lacked.extend(
                    ring.open(signed)
                        .map(|it| (signed.signer, Change::AdoptGrant(Box::new(Proto(dated(turn, it)))))),
                );
            } else {
                outnumbered.extend(directory.outnumbered(&grant.grant, grant.number));
            }
        }
        let (keys, mut lacked): (Vec<_>, Vec<_>) = lacked.into_iter().unzip();
        if let Some(key) = keys.into_iter().min() {
            changes.extend([believe(turn, key), audit_directory(turn, &lacked)]);
        }
        changes.append(&mut lacked);
        changes.extend((!outnumbered.is_empty()).then_some(Change::Republish(outnumbered)));
        if !changes.is_empty() {
            self.adopted = log.propose(turn.now, changes);
        }
        if first_left > 0 {
            self.first = Some((first_left.saturating_sub(common.len()), self.adopted));
        }
        if room < ITEMS_A_POLL {
            turn.wake_at(turn.now);
        }
    }
}

/// Release 0.1.0 gave grants no date. One may have been renewed at any time until now, and `--since` must not miss it.
fn dated(turn: &Turn, grant: pb::Grant) -> pb::Grant {
    if grant.issued_at == 0 { pb::Grant { issued_at: rough_time(turn).0, ..grant } } else { grant }
}
