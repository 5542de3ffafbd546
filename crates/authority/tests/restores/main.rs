//! Explores every order of revocations, rotations, restores and hearings in a model of the rules in
//! `leader/opening/restore.rs` and `leader/rotation.rs`. No order may lose what an operator was told is done.

mod kept;
mod model;
mod ranks;

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use model::{Loss, Model, Reach, Safeguard, State};

const REVOCATIONS: Reach =
    Reach { restores: 2, revocations: 2, has_card: false, retires: false, forges: false };
const CARD: Reach = Reach { revocations: 0, has_card: true, ..REVOCATIONS };
const RETIREMENT: Reach = Reach { revocations: 1, retires: true, ..REVOCATIONS };
const THIEF: Reach = Reach { restores: 1, retires: true, forges: true, ..CARD };

/// The nearest state that is `sought`, if there is one. States are remembered by a hash of 64 bits.
fn search(model: &Model, sought: impl Fn(&State) -> bool) -> Option<State> {
    let (mut seen, hasher) = (HashSet::new(), BuildHasherDefault::<DefaultHasher>::default());
    let mut open = VecDeque::from([State::start()]);
    while let Some(state) = open.pop_front_if(|state| !sought(state)) {
        open.extend(model.steps(&state).into_iter().filter(|next| seen.insert(hasher.hash_one(next))));
    }
    println!("{:?}, without {:?}: {} states", model.reach, model.without, seen.len());
    open.pop_front()
}

fn assert_safe(reach: Reach) {
    let found = search(&Model { reach, without: None }, |state| state.loss().is_some());
    assert_eq!(found.map(|state| (state.loss(), state)), None, "{reach:?}");
}

#[test]
fn two_restores_lose_no_revocation_and_no_card() {
    [REVOCATIONS, CARD].into_iter().for_each(assert_safe);
}

#[test]
fn a_restore_around_a_retirement_loses_nothing_and_takes_no_forgery() {
    [Reach { restores: 1, ..RETIREMENT }, THIEF].into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes a minute"]
fn two_restores_around_a_retirement_lose_no_revocation() {
    assert_safe(RETIREMENT);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn two_restores_around_a_retirement_lose_no_card_and_take_no_forgery() {
    assert_safe(Reach { restores: 2, ..THIEF });
}

fn assert_needed(cases: &[(Safeguard, Reach, Loss)]) {
    for &(safeguard, reach, loss) in cases {
        let model = Model { reach, without: Some(safeguard) };
        assert!(search(&model, |state| state.loss() == Some(loss)).is_some(), "{safeguard:?} is not needed");
    }
}

#[test]
fn something_is_lost_without_any_one_safeguard_of_the_restore() {
    assert_needed(&[
        (Safeguard::CloseOnEvidence, REVOCATIONS, Loss::Revocation),
        (Safeguard::HearEveryRelay, CARD, Loss::Card),
        (Safeguard::MajoritySavesNumber, CARD, Loss::Card),
        (Safeguard::CountOnlyWithSavedCheckpoint, REVOCATIONS, Loss::NumberGivenTwice),
        (Safeguard::FollowNewestCheckpoint, REVOCATIONS, Loss::NumberGivenTwice),
        (Safeguard::DropOwnTail, REVOCATIONS, Loss::NumberGivenTwice),
    ]);
}

#[test]
fn something_is_lost_without_any_one_safeguard_of_the_keys() {
    assert_needed(&[
        (Safeguard::HaveNewestKey, THIEF, Loss::ServedUnderRetiredKey),
        (Safeguard::SignAgainBeforeRetiring, THIEF, Loss::Card),
        (Safeguard::DoubtKeyOnItsWayOut, THIEF, Loss::ForgeryBelieved),
        (Safeguard::HearEveryRelayOnRetirement, THIEF, Loss::ForgeryBelieved),
        (Safeguard::AnnounceKeyBeforeUse, RETIREMENT, Loss::Revocation),
        (Safeguard::SwitchKeyBeforeOpening, RETIREMENT, Loss::Revocation),
    ]);
}

#[test]
fn a_restore_with_every_relay_in_reach_needs_no_operator() {
    assert!(search(&Model { reach: REVOCATIONS, without: None }, State::has_healed_alone).is_some());
}
