//! One partition, four relays and one bundle, in steps as small as the rules need. A clearance is copied and
//! counted like a bundle, so the bundle stands for it too.

mod covers;
mod words;

use covers::{Answer, Cover};
use words::Word;

pub(crate) const RELAYS: usize = 4;
/// Relay 3 is a spare in some zone, and the others start as the custodians of zones 0, 1 and 2.
pub(crate) const SPARE: usize = 3;

/// What the explorer can take out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Safeguard {
    RefuseVacantCopies,
    LeaveVacantSignalsUncounted,
    PairWithWholePeer,
    PairWithPeerThatKnows,
    PairOnceInEffect,
    ReturnOnceInEffect,
    UnbrokenSinceVacancy,
    CameBeforeVacancyEnded,
    MergeOnceInEffect,
    GiveOnceInEffect,
    VouchWithLease,
    TakeOnceInEffect,
    FormerWasWhole,
    FormerIsPredecessor,
    UnbrokenSinceItCame,
    ReplacedIsFenced,
    TwoHaveConfirmed,
    AloneOncePaired,
    AloneInOpenVacancy,
    AloneAfterNewLease,
    RecordOncePaired,
    BothUnbroken,
    WordOnceInEffect,
    WordIsHeeded,
    WordFromWholePeer,
    WordAtTheStart,
    NoWordForTheVacant,
    WordForWholeSurvivor,
    /// Without it, a relay says that it knows of a vacancy which it does not heed.
    KnowingIsHeeding,
    /// Without it, a newcomer hears from a peer that its seat is in effect, and so counts before it heeds the vacancy.
    EffectByLease,
    /// Without it no bundle is lost, but a relay that is cut off refuses copies for as long as that lasts.
    HeedByLease,
    CoverNamesTheBoot,
    BootBeforeTheMerge,
    CoverFromWholePeer,
    CoverOnceInEffect,
    CovererIsWhole,
    CoveredIsUndamaged,
    CoverEndsWithAMove,
    HeirWasUnbroken,
    HeirCameAsVacancyEnded,
    HeirBesidePairedSurvivor,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Change {
    Vacate(usize),
    /// Records that the survivors have paired.
    Record,
    Return,
    Move {
        zone: usize,
        relay: usize,
    },
}

/// How much may go wrong in one run.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    /// Any number of restarts, and of restores of the authority.
    Everything,
    OneRestart,
    TwoRestarts,
    RestartAndRestores,
}

/// The kinds of step that a run may have beside the basic ones. Each multiplies the states.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Steps {
    pub(crate) has_words: bool,
    pub(crate) has_covers: bool,
    /// The relay that runs release 0.6.0, and so neither gives nor takes a word. For covers, that is only fewer steps.
    pub(crate) outdated: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
struct Vacancy {
    zone: usize,
    from: u8,
    until: Option<u8>,
    paired: u8,
}

#[derive(Clone, Copy, Default)]
struct Placement {
    custodians: [usize; 3],
    since: [u8; 3],
    /// For each zone, who had it before, and since when.
    follows: [Option<(usize, u8)>; 3],
    former: [bool; RELAYS],
    vacancy: Option<Vacancy>,
}

impl Placement {
    fn zone_of(&self, relay: usize) -> Option<usize> {
        self.custodians.iter().position(|custodian| *custodian == relay)
    }

    fn version(&self) -> u8 {
        self.since.into_iter().fold(0, u8::max)
    }

    fn keeps(&self, relay: usize) -> bool {
        self.zone_of(relay).is_some() || self.former[relay]
    }
}

/// A set, as bits.
#[derive(Clone, Copy)]
struct Relays(u8);

impl Relays {
    fn contains(self, relay: usize) -> bool {
        self.0 & 1 << relay != 0
    }

    fn iter(self) -> impl Iterator<Item = usize> {
        (0..RELAYS).filter(move |relay| self.contains(*relay))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Relay {
    epoch: u8,
    has_lease: bool,
    /// The epoch that its first lease named.
    unbroken_from: u8,
    whole: bool,
    paired_in: Option<u8>,
    /// It was whole when it lost the partition, which it had had since then.
    left_whole: Option<u8>,
    /// The same, if it was not whole but had lost nothing since before then.
    left_unbroken: Option<u8>,
    holds: bool,
    /// By zone.
    covers: [Cover; 3],
    is_damaged: bool,
    /// The first epoch of the latest vacancy that its own lease has named.
    leased_vacancy: u8,
}

/// What the first custodian knows of its copy for one relay.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Copied {
    #[default]
    No,
    Sent,
    Signalled,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    relays: [Relay; RELAYS],
    logged: u8,
    /// Relays hear of it at once. One that heard later would only count fewer copies.
    effective: u8,
    first: Option<u8>,
    copies: [Copied; RELAYS],
    /// The relays whose copies the first custodian counts.
    counted: [bool; RELAYS],
    is_accepted: bool,
    /// Stays 0 if they have no limit.
    restarts: u8,
    /// The one relay that may lose its disk, again and again.
    loser: Option<u8>,
    word: Option<Word>,
    answer: Option<Answer>,
}

pub(crate) struct Model {
    placements: Vec<Placement>,
    without: Option<Safeguard>,
    reach: Reach,
    steps: Steps,
}

impl Model {
    pub(crate) fn new(changes: &[Change], reach: Reach, steps: Steps, without: Option<Safeguard>) -> Self {
        let mut placements = vec![Placement { custodians: [0, 1, 2], ..Placement::default() }];
        for (epoch, change) in (1..).zip(changes) {
            let mut next = placements[epoch as usize - 1];
            let mut end_vacancy = |zone: Option<usize>| {
                let ended = next.vacancy.iter_mut().filter(|it| zone.is_none_or(|zone| zone == it.zone));
                ended.for_each(|vacancy| _ = vacancy.until.get_or_insert(epoch));
            };
            match *change {
                Change::Vacate(zone) => {
                    next.vacancy = Some(Vacancy { zone, from: epoch, until: None, paired: 0 })
                }
                Change::Record => next.vacancy.iter_mut().for_each(|it| it.paired = epoch),
                Change::Return => end_vacancy(None),
                Change::Move { zone, relay } => {
                    end_vacancy(Some(zone));
                    next.follows[zone] = Some((next.custodians[zone], next.since[zone]));
                    (next.former[next.custodians[zone]], next.former[relay]) = (true, false);
                    (next.custodians[zone], next.since[zone]) = (relay, epoch);
                }
            }
            placements.push(next);
        }
        Self { placements, without, reach, steps }
    }

    pub(crate) fn start(&self) -> State {
        let relay = |index| Relay { has_lease: true, whole: index != SPARE, ..Relay::default() };
        State { relays: std::array::from_fn(relay), ..State::default() }
    }

    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn placement(&self, relay: &Relay) -> &Placement {
        &self.placements[relay.epoch as usize]
    }

    /// Every state that one step can lead to.
    pub(crate) fn steps(&self, state: &State) -> Vec<State> {
        let mut next = vec![self.log(*state), self.take_effect(*state), self.restore(*state)];
        for relay in (0..RELAYS).filter(|relay| self.placements.iter().any(|it| it.keeps(*relay))) {
            next.extend([self.renew(*state, relay), self.lapse(*state, relay)]);
            next.extend([false, true].map(|loses| self.restart(*state, relay, loses)));
            next.extend([self.submit(*state, relay), self.take_copy(*state, relay)]);
            if self.steps.has_words {
                next.extend((0..RELAYS).map(|peer| self.ask_for_word(state, relay, peer)));
                next.push(self.hear_placement_from_peer(*state, relay));
            }
            if self.steps.has_covers {
                next.extend((0..3).map(|zone| self.ask_to_cover(state, relay, zone)));
                next.push(self.damage(*state, relay));
            }
            let Relay { whole, paired_in, .. } = state.relays[relay];
            if !whole || paired_in != self.placement(&state.relays[relay]).vacancy.map(|it| it.from) {
                next.extend((0..1 << RELAYS).filter_map(|peers| self.merge(state, relay, peers)).map(Some));
            }
        }
        next.extend([self.accept(*state), self.take_word(*state), self.take_answer(*state)]);
        next.into_iter().flatten().map(|state| self.simplify(state)).filter(|next| next != state).collect()
    }

    /// Blanks what no rule will read again, so that like states are explored once.
    fn simplify(&self, mut state: State) -> State {
        for (index, relay) in state.relays.iter_mut().enumerate() {
            let is_custodian = self.placement(relay).zone_of(index).is_some();
            if relay.whole || !is_custodian {
                relay.unbroken_from = 0;
            }
        }
        if self.steps.has_covers {
            self.forget_useless_covers(&mut state);
        }
        state
    }

    /// Whether some relay with a lease could say "caught up", or release a new run, without the accepted bundle.
    pub(crate) fn loses_bundle(&self, state: &State) -> bool {
        let is_misled = |asker: usize, peers: u8| {
            !Relays(peers | 1 << asker).iter().any(|relay| state.relays[relay].holds)
                && self.ask(state, asker, peers).is_some_and(|(state, heard)| {
                    let covered = (0..3).filter(|zone| self.is_covered(&state, asker, heard, *zone)).count();
                    covered >= 2 || self.has_heard_all(&state, asker, heard)
                })
        };
        let mut askers = (0..RELAYS).filter(|asker| state.relays[*asker].has_lease);
        // A peer vouches for a new run with a signal, whatever placement it has itself.
        let vouches = |relay: &usize| {
            let Relay { whole, holds, has_lease, .. } = state.relays[*relay];
            whole && !holds && (has_lease || self.lacks(Safeguard::VouchWithLease))
        };
        let is_vouched_to = |asker: usize| {
            let custodians = self.placement(&state.relays[asker]).custodians;
            vouches(&asker) && custodians.into_iter().filter(vouches).count() >= 2
        };
        let is_misled_alone = |asker: usize| !state.relays[asker].holds && self.is_enough_alone(state, asker);
        state.is_accepted
            && askers.any(|asker| {
                is_vouched_to(asker)
                    || is_misled_alone(asker)
                    || (0..1 << RELAYS).any(|peers| is_misled(asker, peers))
            })
    }

    /// Whether a survivor that hears no peer would answer a request that comes now.
    pub(crate) fn is_enough_alone(&self, state: &State, asker: usize) -> bool {
        let renewed =
            if self.lacks(Safeguard::AloneAfterNewLease) { Some(*state) } else { self.renew(*state, asker) };
        renewed.is_some_and(|state| {
            let (relay, placement) = (&state.relays[asker], self.placement(&state.relays[asker]));
            placement.vacancy.is_some_and(|vacancy| {
                let is_survivor =
                    relay.whole && placement.zone_of(asker).is_some_and(|it| it != vacancy.zone);
                (relay.paired_in == Some(vacancy.from)
                    || is_survivor && self.lacks(Safeguard::AloneOncePaired))
                    && (vacancy.until.is_none() || self.lacks(Safeguard::AloneInOpenVacancy))
            })
        })
    }

    /// Whether the relay has restarted on an empty disk and is whole again, though `away` has heard of no change.
    pub(crate) fn has_healed_without(&self, state: &State, relay: usize, away: usize) -> bool {
        let healed = state.relays[relay];
        state.loser == Some(relay as u8) && healed.whole && healed.holds && state.relays[away].epoch == 0
    }

    /// Whether the asker and these peers are enough for "caught up", though `unfilled` is not whole and lacks the bundle.
    pub(crate) fn do_without_filling(
        &self,
        state: &State,
        asker: usize,
        peers: &[usize],
        unfilled: usize,
    ) -> bool {
        let Relay { whole, holds, .. } = state.relays[unfilled];
        let asked = self.ask(state, asker, peers.iter().map(|peer| 1 << peer).sum());
        state.is_accepted
            && !(whole || holds)
            && asked.is_some_and(|(state, heard)| {
                (0..3).filter(|zone| self.is_covered(&state, asker, heard, *zone)).count() >= 2
            })
    }

    pub(crate) fn has_lost_its_disk(&self, state: &State, relay: usize) -> bool {
        state.loser == Some(relay as u8)
    }

    pub(crate) fn knows_last_change(&self, state: &State, relay: usize) -> bool {
        state.relays[relay].epoch as usize + 1 == self.placements.len()
    }

    fn log(&self, mut state: State) -> Option<State> {
        let (present, next) =
            (&self.placements[state.logged as usize], self.placements.get(state.logged as usize + 1)?);
        let is_opening = next.vacancy.is_some_and(|vacancy| vacancy.from == state.logged + 1);
        let has_returned = present.vacancy.is_none_or(|it| it.until.is_some_and(|at| at <= state.effective));
        let may_move = next.version() == present.version() || present.version() <= state.effective;
        state.logged += 1;
        let has_paired = |it: Vacancy| {
            (0..3)
                .all(|zone| zone == it.zone || state.relays[next.custodians[zone]].paired_in == Some(it.from))
        };
        let may_record = next.vacancy.filter(|it| it.paired == state.logged).is_none_or(has_paired)
            || self.lacks(Safeguard::RecordOncePaired);
        (may_move && may_record && (!is_opening || has_returned)).then_some(state)
    }

    /// Only a change of custodians waits for any relay.
    fn take_effect(&self, mut state: State) -> Option<State> {
        let placement = &self.placements[state.logged as usize];
        let knows = |relay: usize| state.relays[relay].epoch >= placement.version();
        let is_fenced = |relay: usize| knows(relay) || !state.relays[relay].has_lease;
        let is_safe = |zone: usize| {
            let Some((replaced, _)) = placement.follows[zone] else { return true };
            let mut before = placement.custodians;
            before[zone] = replaced;
            let confirmed = before.into_iter().filter(|relay| knows(*relay)).count();
            (is_fenced(replaced) || self.lacks(Safeguard::ReplacedIsFenced))
                && (confirmed >= 2 || self.lacks(Safeguard::TwoHaveConfirmed))
        };
        let may = (0..RELAYS).all(is_fenced)
            || (0..3).filter(|zone| placement.since[*zone] > state.effective).all(is_safe);
        state.effective = state.logged;
        may.then_some(state)
    }

    /// The authority loses what is not in effect. It may hear of it again later.
    fn restore(&self, state: State) -> Option<State> {
        matches!(self.reach, Reach::Everything | Reach::RestartAndRestores)
            .then_some(State { logged: state.effective, ..state })
    }

    fn renew(&self, mut state: State, index: usize) -> Option<State> {
        if state.relays[index].epoch > state.logged {
            return None;
        }
        let logged = state.logged;
        self.adopt(&mut state, index, logged);
        state.relays[index].has_lease = true;
        state.relays[index].leased_vacancy = self.leased_vacancy(logged);
        Some(state)
    }

    /// A lease matters only while a change of custodians waits for it.
    fn lapse(&self, mut state: State, index: usize) -> Option<State> {
        state.relays[index].has_lease = false;
        let version = self.placements[state.logged as usize].version();
        (state.relays[index].epoch < version && state.effective < version).then_some(state)
    }

    fn adopt(&self, state: &mut State, index: usize, epoch: u8) {
        let relay = &mut state.relays[index];
        if self.placement(relay).version() != self.placements[epoch as usize].version()
            && !self.lacks(Safeguard::CoverEndsWithAMove)
        {
            relay.covers = Default::default();
        }
        let tenure = |placement: &Placement| placement.zone_of(index).map(|zone| placement.since[zone]);
        let (before, after) = (tenure(self.placement(relay)), tenure(&self.placements[epoch as usize]));
        if before != after {
            let was_whole = relay.whole || self.lacks(Safeguard::FormerWasWhole);
            relay.left_whole = before.filter(|_| was_whole && after.is_none());
            let was_unbroken =
                |since: &u8| relay.unbroken_from < *since || self.lacks(Safeguard::HeirWasUnbroken);
            relay.left_unbroken = before.filter(was_unbroken).filter(|_| !was_whole && after.is_none());
            (relay.whole, relay.paired_in, relay.unbroken_from) = (false, None, relay.epoch);
            relay.is_damaged = false;
        }
        relay.epoch = epoch;
    }

    /// A boot does nothing before its first lease.
    fn restart(&self, state: State, index: usize, loses: bool) -> Option<State> {
        let mut state = self.forget(state, index, loses)?;
        self.outdate_covers_of(&mut state, index);
        Some(state)
    }

    /// The relay forgets all that it could say for its copy, and takes a new lease.
    fn forget(&self, mut state: State, index: usize, loses: bool) -> Option<State> {
        let may_lose = state.relays[index].holds && state.loser.is_none_or(|loser| loser == index as u8);
        state.restarts += u8::from(self.reach != Reach::Everything);
        let restarts_max = if self.reach == Reach::TwoRestarts { 2 } else { 1 };
        // A bundle whose first custodian has gone is never answered.
        if state.first == Some(index as u8) || (loses && !may_lose) || state.restarts > restarts_max {
            return None;
        }
        state.loser = if loses { Some(index as u8) } else { state.loser };
        state.word.take_if(|it| it.asker as usize == index);
        state.answer.take_if(|it| it.asker as usize == index);
        state.relays[index] = Relay {
            epoch: state.logged,
            has_lease: true,
            unbroken_from: state.logged,
            leased_vacancy: self.leased_vacancy(state.logged),
            holds: state.relays[index].holds && !loses,
            ..Relay::default()
        };
        Some(state)
    }

    fn is_vacant(&self, state: &State, judge: usize, zone: usize) -> bool {
        let in_effect = if self.lacks(Safeguard::ReturnOnceInEffect) {
            state.relays[judge].epoch
        } else {
            state.effective
        };
        let vacancy = self.heeded(state, judge);
        vacancy.is_some_and(|it| it.zone == zone && it.until.is_none_or(|until| until > in_effect))
    }

    /// The first custodian holds the bundle before it copies it, and decides then whose copies count.
    fn submit(&self, mut state: State, first: usize) -> Option<State> {
        let judge = state.relays[first];
        let placement = self.placement(&judge);
        if state.is_accepted || state.first.is_some() || placement.zone_of(first).is_none() {
            return None;
        }
        for (zone, relay) in placement.custodians.into_iter().enumerate() {
            state.counted[relay] = self.knows_in_effect(&state, &judge, placement.since[zone])
                && (!self.is_vacant(&state, first, zone)
                    || self.lacks(Safeguard::LeaveVacantSignalsUncounted));
            state.copies[relay] = if relay == first { Copied::Signalled } else { Copied::Sent };
        }
        (state.first, state.relays[first].holds) = (Some(first as u8), true);
        (state.counted.into_iter().filter(|counts| *counts).count() >= 2).then_some(state)
    }

    fn take_copy(&self, mut state: State, index: usize) -> Option<State> {
        let judge = state.relays[index];
        let (own, from) =
            (self.placement(&judge).zone_of(index)?, self.placement(&judge).zone_of(state.first? as usize)?);
        let is_welcome = !self.is_vacant(&state, index, from) || self.lacks(Safeguard::RefuseVacantCopies);
        let is_in_effect = |zone: usize, safeguard| {
            self.knows_in_effect(&state, &judge, self.placement(&judge).since[zone]) || self.lacks(safeguard)
        };
        let are_in_effect =
            is_in_effect(own, Safeguard::TakeOnceInEffect) && is_in_effect(from, Safeguard::GiveOnceInEffect);
        let was_sent = std::mem::replace(&mut state.copies[index], Copied::Signalled) == Copied::Sent;
        state.relays[index].holds = true;
        (was_sent && is_welcome && are_in_effect).then_some(state)
    }

    fn accept(&self, state: State) -> Option<State> {
        let zones = (0..RELAYS).filter(|it| state.counted[*it] && state.copies[*it] == Copied::Signalled);
        let (first, copies, counted) = Default::default();
        (zones.count() >= 2).then_some(State { is_accepted: true, first, copies, counted, ..state })
    }

    /// The peers adopt the asker's custodians and answer. Returns them and the asker.
    fn ask(&self, state: &State, asker: usize, peers: u8) -> Option<(State, Relays)> {
        let epoch = state.relays[asker].epoch;
        let placement = &self.placements[epoch as usize];
        if peers == 0 || peers & 1 << asker != 0 || placement.zone_of(asker).is_none() {
            return None;
        }
        let mut state = *state;
        for index in Relays(peers).iter() {
            if state.relays[index].epoch < placement.version() {
                self.adopt(&mut state, index, epoch);
            }
            if !placement.keeps(index)
                || self.placement(&state.relays[index]).version() != placement.version()
            {
                return None;
            }
        }
        Some((state, Relays(peers | 1 << asker)))
    }

    fn has_heard_all(&self, state: &State, asker: usize, heard: Relays) -> bool {
        let placement = self.placement(&state.relays[asker]);
        (0..RELAYS).all(|relay| !placement.keeps(relay) || heard.contains(relay))
            || self.has_both_survivors(state, asker, heard)
    }

    fn has_both_survivors(&self, state: &State, asker: usize, heard: Relays) -> bool {
        let placement = self.placement(&state.relays[asker]);
        placement.vacancy.is_some_and(|vacancy| {
            let end = vacancy.until.unwrap_or(state.relays[asker].epoch + 1);
            let survivors = || (0..3).filter(|zone| *zone != vacancy.zone);
            let is_heard = |zone: usize| heard.contains(placement.custodians[zone]);
            let is_unbroken = |zone: usize| {
                let relay = &state.relays[placement.custodians[zone]];
                is_heard(zone)
                    && (relay.whole || relay.unbroken_from < end || self.lacks(Safeguard::BothUnbroken))
            };
            survivors().all(|zone| placement.since[zone] < vacancy.paired)
                && (survivors().all(is_unbroken)
                    || (0..3).all(|zone| is_heard(zone) && placement.since[zone] <= end))
        })
    }

    /// Whether those that were heard have between them every bundle that counted this zone's copy.
    fn is_covered(&self, state: &State, asker: usize, heard: Relays, zone: usize) -> bool {
        let judge = &state.relays[asker];
        let placement = self.placement(judge);
        let (custodian, since) = (&state.relays[placement.custodians[zone]], placement.since[zone]);
        let is_survivor = |relay: usize| {
            placement.vacancy.is_some_and(|vacancy| {
                let end = vacancy.until.unwrap_or(judge.epoch + 1);
                state.relays[relay].paired_in == Some(vacancy.from)
                    && (custodian.unbroken_from < end || self.lacks(Safeguard::UnbrokenSinceVacancy))
                    && (since <= end || self.lacks(Safeguard::CameBeforeVacancyEnded))
            })
        };
        let is_unfilled_heir = |came: &u8| {
            placement.vacancy.is_some_and(|vacancy| {
                (vacancy.until.is_some_and(|end| *came <= end)
                    || self.lacks(Safeguard::HeirCameAsVacancyEnded))
                    && (heard.iter().any(|it| state.relays[it].paired_in == Some(vacancy.from))
                        || self.lacks(Safeguard::HeirBesidePairedSurvivor))
            })
        };
        let is_predecessor = |relay: usize| {
            let Relay { left_whole, left_unbroken, .. } = state.relays[relay];
            let left = left_whole.or(left_unbroken.filter(is_unfilled_heir)).map(|since| (relay, since));
            left.is_some()
                && (left == placement.follows[zone] || self.lacks(Safeguard::FormerIsPredecessor))
                && (custodian.unbroken_from < since || self.lacks(Safeguard::UnbrokenSinceItCame))
        };
        let has_the_rest = |relay: usize| {
            is_survivor(relay)
                || is_predecessor(relay)
                || self.has_earlier_boots(&state.relays[relay], zone, custodian)
        };
        heard.contains(placement.custodians[zone]) && (custodian.whole || heard.iter().any(has_the_rest))
    }

    fn may_merge(&self, state: &State, asker: usize) -> bool {
        let placement = self.placement(&state.relays[asker]);
        let is_in_effect = |own: usize| placement.since[own] <= state.effective;
        placement.zone_of(asker).is_some_and(is_in_effect) || self.lacks(Safeguard::MergeOnceInEffect)
    }

    fn merge(&self, state: &State, asker: usize, peers: u8) -> Option<State> {
        let (mut state, heard) = self.ask(state, asker, peers)?;
        let mut merged = state.relays[asker];
        let placement = self.placement(&merged);
        let own = placement.zone_of(asker)?;
        let is_covered = |zone| self.is_covered(&state, asker, heard, zone);
        merged.holds = heard.iter().any(|relay| state.relays[relay].holds);
        merged.whole = is_covered(own)
            || (0..3).filter(|zone| *zone != own).all(is_covered)
            || self.has_heard_all(&state, asker, heard);
        if !self.may_merge(&state, asker) {
            return None;
        }
        if let Some(vacancy) = placement.vacancy.filter(|it| it.zone != own && merged.whole) {
            let other = placement.custodians[3 - own - vacancy.zone];
            let peer = &state.relays[other];
            let known = if self.lacks(Safeguard::KnowingIsHeeding) {
                self.placement(peer).vacancy
            } else {
                self.heeded(&state, other)
            };
            let knows = known.is_some_and(|it| it.from == vacancy.from);
            if heard.contains(other)
                && (peer.whole || self.lacks(Safeguard::PairWithWholePeer))
                && (knows || self.lacks(Safeguard::PairWithPeerThatKnows))
                && (vacancy.from <= state.effective || self.lacks(Safeguard::PairOnceInEffect))
            {
                merged.paired_in = Some(vacancy.from);
            }
        }
        // A merge that only spreads the bundle cannot help to lose it.
        let before = std::mem::replace(&mut state.relays[asker], merged);
        ((before.whole, before.paired_in) != (merged.whole, merged.paired_in)).then_some(state)
    }
}
