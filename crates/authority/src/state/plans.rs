//! The plans of changes whose operators may repeat them. No card ever goes away, so they share 256 cards.

use postern_wire::pb::dossier::Kind;
use postern_wire::{Hash, pb};

use super::State;

fn card_id(slot: u8) -> [u8; 16] {
    Hash::of(&[b"postern/1/plan-id", &[slot]]).first_half()
}

impl State {
    pub(super) fn note_plan(&mut self, plan: &pb::PlanDossier) {
        let own = (0..=u8::MAX).find(|slot| self.plan_in(*slot).is_some_and(|it| it.gist == plan.gist));
        let asked_at = |slot: &u8| Some(self.plan_in(*slot)?.issue.as_ref()?.at);
        let free_or_oldest = || (0..=u8::MAX).min_by_key(asked_at).filter(|_| plan.issue.is_some());
        if let Some(slot) = own.or_else(free_or_oldest) {
            self.witness(card_id(slot), Kind::Plan(plan.clone()));
        }
    }

    pub(crate) fn noted_plans(&self) -> impl Iterator<Item = &pb::PlanDossier> {
        (0..=u8::MAX).filter_map(|slot| self.plan_in(slot))
    }

    fn plan_in(&self, slot: u8) -> Option<&pb::PlanDossier> {
        let card = self.directory.keyless_card(card_id(slot))?;
        if let Some(Kind::Plan(plan)) = &card.dossier.0.kind { Some(plan) } else { None }
    }
}
