//! Operators' and relays' cards that the log lacks. They say who may do what, so they are adopted like
//! revocations: before anyone is served, and ahead of the rest of the directory.

use std::collections::BTreeMap;

use postern_wire::pb::dossier::Kind;
use postern_wire::{COMMON, DeviceId, OperatorId, RelayId, Signable, WireError, pb};

use crate::proto::Proto;
use crate::state::{Change, State};

/// The latest revision of each.
#[derive(Default)]
pub(super) struct LackedStaff(BTreeMap<[u8; 16], (pb::DeviceCard, Kind)>);

impl LackedStaff {
    pub(super) fn take(&mut self, state: &State, cards: &[pb::Signed]) {
        for signed in cards {
            let Some((id, card, kind)) = self.news_in(state, signed) else { continue };
            match state.keys.ring().open::<pb::DeviceCard>(signed) {
                Ok(_) => _ = self.0.insert(id.0, (card, kind)),
                Err(WireError::RetiredSigner(_)) => {}
                // This bounds the signature checks that a seized relay can cause.
                Err(_) => return,
            }
        }
    }

    fn news_in(&self, state: &State, signed: &pb::Signed) -> Option<(DeviceId, pb::DeviceCard, Kind)> {
        let card = pb::DeviceCard::unverified(signed).ok().filter(|card| card.partition == COMMON)?;
        let id = DeviceId::parse(&card.device).ok()?;
        let is_later = self.0.get(&id.0).is_none_or(|(known, _)| known.revision < card.revision);
        (is_later && state.directory.lacks_card(&card)).then_some(())?;
        let kind = state.keys.dossiers.open_dossier(id, &card.sealed_dossier).ok()?.kind?;
        matches!(kind, Kind::Operator(_) | Kind::Relay(_)).then_some((id, card, kind))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_operator(&self, id: OperatorId) -> bool {
        self.0.contains_key(&id.0)
    }

    /// The log's witnesses that the root key has written off. The hearing must not wait for them.
    pub(super) fn dropped_witnesses(&self, state: &State) -> Vec<RelayId> {
        let dropped =
            self.0.iter().filter(|(_, (_, kind))| matches!(kind, Kind::Relay(it) if it.is_no_witness));
        dropped.map(|(id, _)| RelayId(*id)).filter(|id| state.roster.is_witness(*id)).collect()
    }

    pub(super) fn drain(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.0).into_values().map(|(card, _)| Change::AdoptCard(Proto(card))).collect()
    }
}
