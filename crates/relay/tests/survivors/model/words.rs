//! A survivor without a lease pairs on the other's word.

use super::{Model, Relay, Safeguard, State, Vacancy};

/// An answer to such a survivor, which has yet to arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Word {
    pub(super) asker: u8,
    peer: u8,
    shuns_in: Option<u8>,
    holds: bool,
}

impl Model {
    /// The first epoch of the vacancy that a lease in this epoch names. Without words, no rule reads it.
    pub(super) fn leased_vacancy(&self, epoch: u8) -> u8 {
        self.placements[epoch as usize].vacancy.filter(|_| self.steps.has_words).map_or(0, |it| it.from)
    }

    /// The vacancy that the relay acts on. Release 0.6.0 also acts on one that only a peer has shown it.
    pub(super) fn heeded(&self, state: &State, index: usize) -> Option<Vacancy> {
        let relay = &state.relays[index];
        let heeds_all =
            !self.steps.has_words || self.steps.outdated == Some(index) || self.lacks(Safeguard::HeedByLease);
        self.placement(relay).vacancy.filter(|it| heeds_all || it.from <= relay.leased_vacancy)
    }

    /// Only its own lease tells a relay that an epoch is in effect, and that lease names the vacancy of that epoch.
    pub(super) fn knows_in_effect(&self, state: &State, judge: &Relay, epoch: u8) -> bool {
        epoch <= state.effective
            && (self.leased_vacancy(epoch) <= judge.leased_vacancy || self.lacks(Safeguard::EffectByLease))
    }

    /// A move of any other partition brings the whole placement, with no lease.
    pub(super) fn hear_placement_from_peer(&self, mut state: State, index: usize) -> Option<State> {
        let logged = state.logged;
        (state.relays[index].epoch < logged).then(|| self.adopt(&mut state, index, logged))?;
        Some(state)
    }

    /// The vacancy in which `peer` tells `asker` that it counts no copy with the third custodian.
    fn shuns_in(&self, state: &State, peer: usize, asker: usize) -> Option<u8> {
        let (relay, placement) = (&state.relays[peer], self.placement(&state.relays[peer]));
        let vacancy =
            if self.lacks(Safeguard::WordIsHeeded) { placement.vacancy } else { self.heeded(state, peer) }?;
        let may = placement.zone_of(peer)? != vacancy.zone
            && (placement.zone_of(asker)? != vacancy.zone || self.lacks(Safeguard::NoWordForTheVacant))
            && vacancy.until.is_none()
            && (vacancy.from <= state.effective || self.lacks(Safeguard::WordOnceInEffect))
            && (relay.whole || self.lacks(Safeguard::WordFromWholePeer));
        may.then_some(vacancy.from)
    }

    /// The asker needs no lease, and its placement may be of any age.
    pub(super) fn ask_for_word(&self, state: &State, asker: usize, peer: usize) -> Option<State> {
        let is_outdated = self.steps.outdated.is_some_and(|it| it == asker || it == peer);
        if state.word.is_some() || is_outdated || !self.may_merge(state, asker) {
            return None;
        }
        let (mut state, _) = self.ask(state, asker, 1 << peer)?;
        let (shuns_in, Relay { whole, holds, .. }) = (self.shuns_in(&state, peer, asker), state.relays[peer]);
        state.word = Some(Word { asker: asker as u8, peer: peer as u8, shuns_in, holds });
        let is_news =
            shuns_in > state.relays[asker].paired_in || whole && self.lacks(Safeguard::WordAtTheStart);
        // With moves there would be too many states, so the answer arrives at once.
        let has_moves = self.placements.iter().any(|it| it.version() > 0);
        is_news.then_some(state).and_then(|state| if has_moves { self.take_word(state) } else { Some(state) })
    }

    /// The peer may have restarted meanwhile, and the vacancy may have ended.
    pub(super) fn take_word(&self, mut state: State) -> Option<State> {
        let Word { asker, peer, mut shuns_in, holds } = state.word.take()?;
        if self.lacks(Safeguard::WordAtTheStart) {
            shuns_in = self.shuns_in(&state, peer.into(), asker.into());
        }
        let relay = &mut state.relays[asker as usize];
        relay.holds |= holds;
        if relay.whole || self.lacks(Safeguard::WordForWholeSurvivor) {
            relay.paired_in = relay.paired_in.max(shuns_in);
        }
        Some(state)
    }

    /// Whether the relay has had no lease since before the first vacancy.
    pub(crate) fn is_cut_off(&self, state: &State, relay: usize) -> bool {
        state.relays[relay].leased_vacancy == 0
    }

    /// Whether such a relay refuses that zone's copies, which it would go on doing until its next lease.
    pub(crate) fn refuses_while_cut_off(&self, state: &State, relay: usize, zone: usize) -> bool {
        self.is_cut_off(state, relay) && self.is_vacant(&State { effective: 0, ..*state }, relay, zone)
    }
}
