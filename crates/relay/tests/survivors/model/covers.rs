//! A whole custodian covers a restarted peer's earlier boots.

use super::{Model, RELAYS, Relay, Safeguard, State};

/// Which boot of another custodian a relay covers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Cover {
    #[default]
    None,
    Present,
    Earlier,
}

/// An answer from the third custodian, which has yet to arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Answer {
    pub(super) asker: u8,
    zone: u8,
    cover: Cover,
    holds: bool,
}

impl Model {
    /// The asker has seen the present boot of that zone's custodian, and the third custodian plans its answer.
    pub(super) fn ask_to_cover(&self, state: &State, asker: usize, zone: usize) -> Option<State> {
        let (relay, placement) = (&state.relays[asker], self.placement(&state.relays[asker]));
        let own = placement.zone_of(asker).filter(|own| *own != zone && self.may_merge(state, asker))?;
        let is_in_effect = placement.version() <= state.effective || self.lacks(Safeguard::CoverOnceInEffect);
        let is_news = relay.covers[zone] != Cover::Present && !self.is_cover_moot(state, asker, zone);
        if state.answer.is_some() || !is_in_effect || !is_news {
            return None;
        }
        let third = placement.custodians[3 - own - zone];
        let (mut state, _) = self.ask(state, asker, 1 << third)?;
        let Relay { whole, holds, .. } = state.relays[third];
        state.answer = Some(Answer { asker: asker as u8, zone: zone as u8, cover: Cover::Present, holds });
        let may = whole || self.lacks(Safeguard::CoverFromWholePeer);
        // With changes of the placement there would be too many states, so the answer arrives at once.
        may.then_some(state)
            .and_then(|it| if self.placements.len() > 1 { self.take_answer(it) } else { Some(it) })
    }

    pub(super) fn take_answer(&self, mut state: State) -> Option<State> {
        let Answer { asker, zone, cover, holds } = state.answer.take()?;
        let relay = &mut state.relays[asker as usize];
        (relay.covers[zone as usize], relay.holds) = (cover, relay.holds || holds);
        Some(state)
    }

    /// A whole custodian needs no cover, and whatever ends its being whole ends the cover too.
    fn is_cover_moot(&self, state: &State, coverer: usize, zone: usize) -> bool {
        let placement = self.placement(&state.relays[coverer]);
        let covered = &state.relays[placement.custodians[zone]];
        let is_lasting =
            [Safeguard::CoverNamesTheBoot, Safeguard::BootBeforeTheMerge, Safeguard::CoveredIsUndamaged];
        covered.whole
            && self.placement(covered).version() == placement.version()
            && !is_lasting.into_iter().any(|it| self.lacks(it))
    }

    pub(super) fn forget_useless_covers(&self, state: &mut State) {
        for (coverer, zone) in (0..RELAYS).flat_map(|coverer| (0..3).map(move |zone| (coverer, zone))) {
            let is_useless = match state.relays[coverer].covers[zone] {
                Cover::None => false,
                Cover::Present => self.is_cover_moot(state, coverer, zone),
                Cover::Earlier => !self.lacks(Safeguard::CoverNamesTheBoot),
            };
            if is_useless {
                state.relays[coverer].covers[zone] = Cover::None;
            }
        }
    }

    /// The relay has begun a new boot.
    pub(super) fn outdate_covers_of(&self, state: &mut State, index: usize) {
        for other in 0..RELAYS {
            let Some(zone) = self.placement(&state.relays[other]).zone_of(index) else { continue };
            if state.relays[other].covers[zone] == Cover::Present {
                state.relays[other].covers[zone] = Cover::Earlier;
            }
            if let Some(answer) =
                state.answer.as_mut().filter(|it| (it.asker, it.zone) == (other as u8, zone as u8))
                && !self.lacks(Safeguard::BootBeforeTheMerge)
            {
                answer.cover = Cover::Earlier;
            }
        }
    }

    /// The relay loses the bundle, and notices that, within one boot.
    pub(super) fn damage(&self, state: State, index: usize) -> Option<State> {
        let mut state = self.forget(state, index, true)?;
        state.relays[index].is_damaged = true;
        Some(state)
    }

    /// Whether `coverer` has all that counted the zone before its custodian's present boot, and that one the rest.
    pub(super) fn has_earlier_boots(&self, coverer: &Relay, zone: usize, custodian: &Relay) -> bool {
        (coverer.covers[zone] == Cover::Present
            || coverer.covers[zone] == Cover::Earlier && self.lacks(Safeguard::CoverNamesTheBoot))
            && (coverer.whole || self.lacks(Safeguard::CovererIsWhole))
            && (!custodian.is_damaged || self.lacks(Safeguard::CoveredIsUndamaged))
    }
}
