//! Explores every order of copies, merges, restarts, lost disks and changes of placement in a model of the rules
//! in `coverage.rs`. No order may end in "caught up" without an accepted bundle.

mod model;
mod planner;

use model::Change::{Move, Record, Return, Vacate};
use model::{Change, Model, Reach, SPARE, Safeguard, State, Steps};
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
const DIES_AGAIN: &[Change] = &[Vacate(2), Return, Vacate(2)];
/// The record only adds a rule, and `IS_HANDED_BACK_AFTER_RECORD` has that too.
const IS_HANDED_BACK: &[Change] = &[Vacate(2), Move { zone: 2, relay: SPARE }, Move { zone: 2, relay: 2 }];
const IS_HANDED_BACK_AFTER_RECORD: &[Change] =
    &[Vacate(2), Record, Move { zone: 2, relay: SPARE }, Move { zone: 2, relay: 2 }];
const MOVES_BACK_AFTERWARDS: &[Change] =
    &[Vacate(2), Return, Move { zone: 2, relay: SPARE }, Move { zone: 2, relay: 2 }];
const TWO_CHANGES: [&[Change]; 4] = [IS_REPLACED, SURVIVOR_IS_REPLACED, DIES_DURING_A_MOVE, MOVES_BACK];

const BASIC: Steps = Steps { has_words: false, has_covers: false, outdated: None };
const WORDS: Steps = Steps { has_words: true, ..BASIC };
const COVERS: Steps = Steps { has_covers: true, ..BASIC };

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

fn find_loss(
    changes: &[Change],
    reach: Reach,
    steps: Steps,
    without: Option<Safeguard>,
) -> Option<Vec<State>> {
    let model = Model::new(changes, reach, steps, without);
    print!("{changes:?}, {reach:?}, {steps:?}, without {without:?}: ");
    search(&model, |state| model.loses_bundle(state))
}

fn assert_safe(changes: &[Change], reach: Reach) {
    assert_safe_with(BASIC, changes, reach);
}

fn assert_safe_with(steps: Steps, changes: &[Change], reach: Reach) {
    let way = find_loss(changes, reach, steps, None).into_iter().flatten().map(|state| format!("{state:?}"));
    let way: Vec<_> = way.collect();
    assert!(way.is_empty(), "{changes:?} loses a bundle:\n{}", way.join("\n"));
}

fn assert_needed(steps: Steps, cases: &[(Safeguard, &[Change], Reach)]) {
    for &(safeguard, changes, reach) in cases {
        assert!(find_loss(changes, reach, steps, Some(safeguard)).is_some(), "{safeguard:?} is not needed");
    }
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
    assert_needed(
        BASIC,
        &[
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
        ],
    );
}

#[test]
fn two_survivors_heal_without_the_third() {
    let model = Model::new(&[Vacate(2)], Reach::Everything, BASIC, None);
    assert!(search(&model, |state| model.has_healed_without(state, 0, 2)).is_some());
}

#[test]
fn one_survivor_comes_to_be_enough_alone() {
    let model = Model::new(&[Vacate(2)], Reach::Everything, BASIC, None);
    assert!(search(&model, |state| model.is_enough_alone(state, 0)).is_some());
}

#[test]
fn no_bundle_is_lost_on_a_peers_word() {
    assert_safe_with(WORDS, RETURNS, Reach::OneRestart);
    assert_safe_with(Steps { outdated: Some(0), ..WORDS }, RETURNS, Reach::OneRestart);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn no_order_of_faults_loses_a_bundle_on_a_peers_word() {
    for outdated in [None, Some(0), Some(2)] {
        assert_safe_with(Steps { outdated, ..WORDS }, RETURNS, Reach::Everything);
    }
    assert_safe_with(WORDS, RETURNS_AFTER_RECORD, Reach::Everything);
    for changes in [DIES_AGAIN, ANOTHER_DIES, IS_REPLACED, SURVIVOR_IS_REPLACED, DIES_DURING_A_MOVE] {
        assert_safe_with(WORDS, changes, Reach::OneRestart);
    }
}

#[test]
fn a_word_loses_a_bundle_without_any_one_safeguard() {
    assert_needed(
        WORDS,
        &[
            (Safeguard::WordOnceInEffect, RETURNS, Reach::RestartAndRestores),
            (Safeguard::WordIsHeeded, RETURNS, Reach::OneRestart),
            (Safeguard::WordFromWholePeer, RETURNS, Reach::OneRestart),
            (Safeguard::WordAtTheStart, RETURNS, Reach::OneRestart),
            (Safeguard::NoWordForTheVacant, RETURNS, Reach::OneRestart),
            (Safeguard::WordForWholeSurvivor, RETURNS, Reach::OneRestart),
            (Safeguard::KnowingIsHeeding, RETURNS, Reach::OneRestart),
        ],
    );
}

#[test]
fn a_survivor_without_a_lease_comes_to_be_enough_for_one_that_has_lost_its_disk() {
    let model = Model::new(&[Vacate(2)], Reach::OneRestart, WORDS, None);
    let is_enough =
        |state: &State| model.has_lost_its_disk(state, 1) && model.do_without_filling(state, 1, &[0], 1);
    assert!(search(&model, |state| model.is_cut_off(state, 0) && is_enough(state)).is_some());
}

#[test]
fn a_survivor_without_a_lease_never_waits_for_a_vacancy_to_end() {
    for without in [None, Some(Safeguard::HeedByLease)] {
        let model = Model::new(&[Vacate(2)], Reach::OneRestart, WORDS, without);
        assert_eq!(
            search(&model, |state| model.refuses_while_cut_off(state, 0, 2)).is_some(),
            without.is_some()
        );
    }
}

#[test]
fn no_bundle_is_lost_under_a_cover() {
    assert_safe_with(COVERS, &[], Reach::Everything);
    assert_safe_with(COVERS, RETURNS, Reach::OneRestart);
    assert_safe_with(COVERS, MOVES, Reach::RestartAndRestores);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn no_order_of_faults_loses_a_bundle_under_a_cover() {
    assert_safe_with(COVERS, RETURNS, Reach::Everything);
    assert_safe_with(COVERS, MOVES, Reach::TwoRestarts);
    assert_safe_with(Steps { has_words: true, ..COVERS }, RETURNS, Reach::TwoRestarts);
    TWO_CHANGES.into_iter().for_each(|changes| assert_safe_with(COVERS, changes, Reach::OneRestart));
}

#[test]
fn a_cover_loses_a_bundle_without_any_one_safeguard() {
    assert_needed(
        COVERS,
        &[
            (Safeguard::CoverNamesTheBoot, &[], Reach::Everything),
            (Safeguard::BootBeforeTheMerge, &[], Reach::Everything),
            (Safeguard::CoveredIsUndamaged, &[], Reach::Everything),
            (Safeguard::CoverFromWholePeer, MOVES, Reach::OneRestart),
            (Safeguard::CovererIsWhole, MOVES, Reach::OneRestart),
            (Safeguard::CoverEndsWithAMove, MOVES, Reach::OneRestart),
            (Safeguard::CoverOnceInEffect, MOVES, Reach::RestartAndRestores),
        ],
    );
}

#[test]
fn a_cover_makes_one_peer_enough_for_a_relay_that_has_lost_its_disk() {
    for steps in [BASIC, COVERS] {
        let model = Model::new(&[], Reach::OneRestart, steps, None);
        let is_enough =
            |state: &State| model.has_lost_its_disk(state, 0) && model.do_without_filling(state, 0, &[2], 0);
        assert_eq!(search(&model, is_enough).is_some(), steps.has_covers);
    }
}

#[test]
fn a_seat_that_is_handed_back_needs_only_one_survivor() {
    let model = Model::new(IS_HANDED_BACK, Reach::OneRestart, BASIC, None);
    let is_enough = |state: &State| {
        model.knows_last_change(state, 0)
            && [2, SPARE].iter().all(|it| model.do_without_filling(state, 0, &[2, SPARE], *it))
    };
    assert!(search(&model, is_enough).is_some());
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn nothing_is_lost_when_a_seat_is_handed_back() {
    assert_safe(IS_HANDED_BACK_AFTER_RECORD, Reach::OneRestart);
    assert_safe(IS_HANDED_BACK, Reach::OneRestart);
}

#[test]
#[ignore = "takes minutes and some gigabytes"]
fn an_heir_loses_a_bundle_without_any_one_safeguard() {
    assert_needed(
        BASIC,
        &[
            (Safeguard::HeirBesidePairedSurvivor, IS_HANDED_BACK, Reach::OneRestart),
            (Safeguard::HeirWasUnbroken, IS_HANDED_BACK, Reach::OneRestart),
            (Safeguard::HeirCameAsVacancyEnded, MOVES_BACK_AFTERWARDS, Reach::OneRestart),
        ],
    );
    assert_needed(WORDS, &[(Safeguard::EffectByLease, SURVIVOR_IS_REPLACED, Reach::OneRestart)]);
}
