//! Explores every order of copies, merges, restarts, lost disks and changes of placement in a model of the rules
//! in `coverage.rs`. No order may end in "caught up" without an accepted bundle.

mod model;

use model::Change::{Move, Record, Return, Vacate};
use model::{Change, Model, Reach, SPARE, Safeguard, State};
use postern_wire::IdSet;

const RETURNS: &[Change] = &[Vacate(2), Return];
const IS_REPLACED: &[Change] = &[Vacate(2), Move { zone: 2, relay: SPARE }];
const SURVIVOR_IS_REPLACED: &[Change] = &[Vacate(2), Move { zone: 0, relay: SPARE }];
const RETURNS_AFTER_RECORD: &[Change] = &[Vacate(2), Record, Return];
const IS_REPLACED_AFTER_RECORD: &[Change] = &[Vacate(2), Record, Move { zone: 2, relay: SPARE }];
const MOVES: &[Change] = &[Move { zone: 0, relay: SPARE }];
const DIES_DURING_A_MOVE: &[Change] = &[Move { zone: 0, relay: SPARE }, Vacate(2)];
const MOVES_AFTERWARDS: &[Change] = &[Vacate(2), Return, Move { zone: 0, relay: SPARE }];
const ANOTHER_DIES: &[Change] = &[Vacate(2), Return, Vacate(1)];
const MOVES_BACK: &[Change] = &[Move { zone: 0, relay: SPARE }, Move { zone: 0, relay: 0 }];
const MOVES_ON: &[Change] =
    &[Move { zone: 0, relay: SPARE }, Move { zone: 0, relay: 0 }, Move { zone: 0, relay: SPARE }];
const TWO_CHANGES: [&[Change]; 4] = [IS_REPLACED, SURVIVOR_IS_REPLACED, DIES_DURING_A_MOVE, MOVES_BACK];

/// The shortest way to a state that is `sought`, if there is one.
fn search(model: &Model, sought: impl Fn(&State) -> bool) -> Option<Vec<State>> {
    let (mut seen, mut found) = (IdSet::from_iter([model.start()]), vec![(model.start(), None)]);
    let mut at = 0;
    while found.get(at).is_some_and(|(state, _)| !sought(state)) {
        let steps = model.steps(&found[at].0).into_iter();
        found.extend(steps.filter(|next| seen.insert(*next)).map(|next| (next, Some(at))));
        at += 1;
    }
    println!("{at} states");
    found.get(at)?;
    let back: Vec<_> = std::iter::successors(Some(at), |at| found[*at].1).collect();
    Some(back.into_iter().rev().map(|at| found[at].0).collect())
}

fn find_loss(changes: &[Change], reach: Reach, without: Option<Safeguard>) -> Option<Vec<State>> {
    let model = Model::new(changes, reach, without);
    print!("{changes:?}, without {without:?}: ");
    search(&model, |state| model.loses_bundle(state))
}

fn assert_safe(changes: &[Change], reach: Reach) {
    let steps = find_loss(changes, reach, None).into_iter().flatten().map(|state| format!("{state:?}"));
    let steps: Vec<_> = steps.collect();
    assert!(steps.is_empty(), "{changes:?} loses a bundle:\n{}", steps.join("\n"));
}

#[test]
fn no_order_of_faults_loses_a_bundle_in_a_vacancy_or_a_move() {
    [RETURNS, RETURNS_AFTER_RECORD, MOVES]
        .into_iter()
        .for_each(|changes| assert_safe(changes, Reach::Everything));
}

#[test]
fn no_restart_loses_a_bundle_among_several_changes() {
    TWO_CHANGES
        .into_iter()
        .chain([ANOTHER_DIES, IS_REPLACED_AFTER_RECORD])
        .for_each(|changes| assert_safe(changes, Reach::OneRestart));
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_after_a_return_and_a_move() {
    assert_safe(MOVES_AFTERWARDS, Reach::OneRestart);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_in_three_moves() {
    assert_safe(MOVES_ON, Reach::OneRestart);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_when_the_absent_relay_is_replaced() {
    assert_safe(IS_REPLACED, Reach::Everything);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_when_a_survivor_is_replaced() {
    assert_safe(SURVIVOR_IS_REPLACED, Reach::Everything);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_by_a_death_during_a_move() {
    assert_safe(DIES_DURING_A_MOVE, Reach::Everything);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_in_a_move_and_back() {
    assert_safe(MOVES_BACK, Reach::Everything);
}

#[test]
fn a_bundle_is_lost_without_any_one_safeguard() {
    for (safeguard, changes, reach) in [
        (Safeguard::RefuseVacantCopies, RETURNS, Reach::Everything),
        (Safeguard::LeaveVacantSignalsUncounted, RETURNS, Reach::Everything),
        (Safeguard::PairWithWholePeer, RETURNS, Reach::Everything),
        (Safeguard::PairWithPeerThatKnows, RETURNS, Reach::Everything),
        (Safeguard::PairOnceInEffect, RETURNS, Reach::Everything),
        (Safeguard::ReturnOnceInEffect, RETURNS, Reach::Everything),
        (Safeguard::UnbrokenSinceVacancy, RETURNS, Reach::Everything),
        (Safeguard::CameBeforeVacancyEnded, MOVES_AFTERWARDS, Reach::OneRestart),
        (Safeguard::MergeOnceInEffect, MOVES, Reach::Everything),
        (Safeguard::GiveOnceInEffect, MOVES, Reach::Everything),
        (Safeguard::TakeOnceInEffect, MOVES_BACK, Reach::OneRestart),
        (Safeguard::VouchWithLease, MOVES_BACK, Reach::OneRestart),
        (Safeguard::FormerWasWhole, MOVES, Reach::Everything),
        (Safeguard::FormerIsPredecessor, MOVES_ON, Reach::OneRestart),
        (Safeguard::UnbrokenSinceItCame, MOVES, Reach::Everything),
        (Safeguard::ReplacedIsFenced, MOVES, Reach::Everything),
        (Safeguard::TwoHaveConfirmed, MOVES, Reach::Everything),
        (Safeguard::AloneOncePaired, RETURNS, Reach::Everything),
        (Safeguard::RecordOncePaired, RETURNS_AFTER_RECORD, Reach::Everything),
        (Safeguard::BothUnbroken, RETURNS_AFTER_RECORD, Reach::Everything),
        (Safeguard::AloneInOpenVacancy, RETURNS, Reach::Everything),
        (Safeguard::AloneAfterNewLease, RETURNS, Reach::Everything),
    ] {
        assert!(find_loss(changes, reach, Some(safeguard)).is_some(), "{safeguard:?} is not needed");
    }
}

#[test]
fn two_survivors_heal_without_the_third() {
    let model = Model::new(&[Vacate(2)], Reach::Everything, None);
    assert!(search(&model, |state| model.has_healed_without(state, 0, 2)).is_some());
}

#[test]
fn one_survivor_comes_to_be_enough_alone() {
    let model = Model::new(&[Vacate(2)], Reach::Everything, None);
    assert!(search(&model, |state| model.is_enough_alone(state, 0)).is_some());
}
