//! Proves the present nodes to relays that know earlier ones. Each placement carries the whole chain.

use std::time::Duration;

use postern_wire::{BootTime, KnownNodes, Signable, Statement, digest_of_nodes, pb};

use super::countersignatures::Countersignatures;
use super::proposer::Proposer;
use super::turn::Turn;
use crate::state::State;

/// The nodes learn of a replacement within moments of each other.
const SIGNING_EXPECTED: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Succession {
    /// The step that the nodes are asked for, and since when.
    asked: Option<(Countersignatures, BootTime)>,
}

impl Succession {
    pub(super) fn hear(&mut self, state: &State, statement: Statement, by: &pb::Countersignature) {
        self.asked.iter_mut().for_each(|(asked, _)| asked.hear(state, statement, by));
    }

    /// Whether too few of the earlier nodes are left to sign, as far as this leader can tell.
    pub(super) fn is_overdue(&self, now: BootTime) -> bool {
        self.asked.as_ref().is_some_and(|(_, since)| now - *since >= SIGNING_EXPECTED)
    }

    /// Gives the placement its chain. If that lacks the last step, it asks the nodes for that and returns false.
    pub(super) fn prove(&mut self, turn: &Turn, log: &mut Proposer, next: &mut pb::Placement) -> bool {
        let (state, ring) = (turn.state, turn.state.keys.ring());
        // After a restore with no relay to tell of it, the folder may know more than the log.
        let noted = pb::Placement::unverified(&turn.noted_placement.1).unwrap_or_default();
        let placed = state.roster.placement();
        next.is_countersigned = true;
        next.successions.clear();
        // What a restore took from a relay may be forged.
        for step in placed.into_iter().chain([&noted]).flat_map(|it| &it.successions) {
            if !next.successions.contains(step) && step.is_signed(ring.network()) {
                next.successions.push(step.clone());
            }
        }
        // For a relay that holds the log's placement, and for one that knows only the root key's cards.
        let signer = state.roster.placed.as_ref().map_or(0, |placed| placed.signed.0.signer);
        let knowers = [signer, 0].map(|signer| placed.and_then(|placed| KnownNodes::of(signer, placed)));
        let is_proven = |next: &pb::Placement| {
            knowers
                .iter()
                .all(|known| KnownNodes::after(known.as_ref(), ring, state.keys.epoch(), next).is_ok())
        };
        if !is_proven(next) {
            let from = match placed {
                Some(placed) => placed.authorities.clone(),
                None => turn.first_nodes.iter().map(Into::into).collect(),
            };
            let to = digest_of_nodes(&next.authorities);
            let statement = Statement::Succession { from: digest_of_nodes(&from), to };
            self.asked.take_if(|(asked, _)| asked.statement() != statement);
            let (asked, _) = self.asked.get_or_insert((Countersignatures::new(statement), turn.now));
            if let Some(signatures) = asked.of_most(&from) {
                next.successions.push(pb::Succession { from, to: to.to_bytes(), signatures });
            }
            if !is_proven(next) {
                log.ask_nodes(statement);
                return false;
            }
        }
        self.forget();
        true
    }

    pub(super) fn forget(&mut self) {
        self.asked = None;
    }
}
