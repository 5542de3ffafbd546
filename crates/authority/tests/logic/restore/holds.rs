//! Restores that bring back a committed hold, and not the cards that say why it was made.

use postern_admin::*;
use postern_wire::{RequestId, Signable, pb};

use super::confirmed::silence;
use super::dossiers::add_operator;
use crate::requests::{DAY_MS, ask, device, grant_rows};
use crate::rig::{Rig, seconds};

fn rule(mission: &str, talk: Talk) -> SetMissions {
    SetMissions { missions: vec![mission.into()], talk: Some(talk), ..Default::default() }
}

fn set(rig: &mut Rig, rule: SetMissions) {
    ask!(rig, Request::SetMissions(rule) => MissionsSet);
}

fn join(rig: &mut Rig, mission: &str, name: &str, leads: bool) {
    let (names, join, leads) = (vec![name.into()], Some(mission.into()), Some(leads));
    ask!(rig, Request::ChangeMembers(ChangeMembers { names, join, leads, ..Default::default() }) => MembersChanged);
}

fn leave(rig: &mut Rig, mission: &str, name: &str) {
    let (names, leave) = (vec![name.into()], Some(mission.into()));
    ask!(rig, Request::ChangeMembers(ChangeMembers { names, leave, ..Default::default() }) => MembersChanged);
}

/// `a` leads `b` in `red`.
fn pair() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("red", &["a", "b"]);
    join(&mut rig, "red", "a", true);
    set(&mut rig, rule("red", Talk::Leads));
    rig
}

/// No feed has carried anything of `change` when the authority loses it. Only the revocations are left.
fn lose_cards_of(rig: &mut Rig, change: impl FnOnce(&mut Rig)) {
    rig.run(seconds(1));
    let (backup, before) = (rig.backup(), rig.relays.clone());
    change(rig);
    let hold = rig.status().revocation;
    rig.await_commit(hold);
    assert!(is_closed(rig));
    for (relay, old) in rig.relays.iter_mut().zip(before) {
        (relay.cards, relay.grants, relay.cursors) = (old.cards, old.grants, old.cursors);
    }
    rig.take_over(Some(&backup));
    rig.await_ready();
}

/// The edge from `a` to `b`, once the leader has had time to tend it.
fn is_closed(rig: &mut Rig) -> bool {
    rig.run(seconds(2));
    let why = ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
    let state = why.grant.unwrap().state;
    assert_ne!(state, GrantState::Lapsed);
    state != GrantState::Active
}

fn silenced_pair() -> Rig {
    let mut rig = pair();
    lose_cards_of(&mut rig, |rig| set(rig, rule("red", Talk::None)));
    rig
}

#[test]
fn a_hold_outlasts_the_loss_of_its_rule_and_later_leaders() {
    let mut rig = silenced_pair();
    assert!(is_closed(&mut rig));
    rig.take_over(Some(&rig.backup()));
    assert!(is_closed(&mut rig));
    assert_eq!(rig.status().revocation, 1);
    let why = ask!(rig, Request::Why { from: "a".into(), to: "b".into() } => Explanation);
    assert!(why.obstacles.iter().any(|it| it.message.contains("a restore")), "{:?}", why.obstacles);
}

#[test]
fn a_hold_outlasts_the_loss_of_a_missions_end() {
    let mut rig = pair();
    lose_cards_of(&mut rig, |rig| {
        let until = Some(rig.true_time() + seconds(3));
        set(rig, SetMissions { until, ..rule("red", Talk::Leads) });
        rig.run(seconds(5));
    });
    assert!(is_closed(&mut rig));
}

#[test]
fn a_term_or_an_end_alone_confirms_no_lost_rule() {
    let mut rig = silenced_pair();
    let untold = SetMissions { talk: None, ..rule("red", Talk::None) };
    set(&mut rig, SetMissions { term_ms: Some(20 * DAY_MS), ..untold.clone() });
    set(&mut rig, SetMissions { open_ended: true, ..untold });
    assert!(is_closed(&mut rig));
}

#[test]
fn a_hold_outlasts_the_loss_of_a_leads_stepping_down() {
    let mut rig = pair();
    lose_cards_of(&mut rig, |rig| join(rig, "red", "a", false));
    assert!(is_closed(&mut rig));
    join(&mut rig, "red", "a", false);
    assert!(is_closed(&mut rig));
    join(&mut rig, "red", "a", true);
    assert!(!is_closed(&mut rig));
}

#[test]
fn a_hold_outlasts_the_loss_of_an_earlier_change_that_held_nothing() {
    let mut rig = pair();
    set(&mut rig, rule("blue", Talk::All));
    ["a", "b"].into_iter().for_each(|name| join(&mut rig, "blue", name, false));
    lose_cards_of(&mut rig, |rig| {
        set(rig, rule("red", Talk::None));
        leave(rig, "blue", "b");
    });
    assert!(is_closed(&mut rig));
}

#[test]
fn a_withdrawal_outlasts_the_loss_of_the_narrowing_before_it() {
    let mut rig = pair();
    rig.grant(&[("a", "b")]);
    lose_cards_of(&mut rig, |rig| {
        set(rig, rule("red", Talk::None));
        ask!(rig, Request::AddGrants(AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("b", "a")]) }) => GrantsAdded);
    });
    assert!(is_closed(&mut rig));
}

#[test]
fn a_relays_old_copy_of_a_withdrawn_grant_lifts_no_hold() {
    let mut rig = pair();
    set(&mut rig, rule("red", Talk::None));
    let mut rows = grant_rows(&[("a", "b")]);
    rows.rows[0].validity = Validity::ForMs(60 * DAY_MS);
    ask!(rig, Request::AddGrants(rows) => GrantsAdded);
    lose_cards_of(&mut rig, |rig| {
        let sync = AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("b", "a")]) };
        ask!(rig, Request::AddGrants(sync) => GrantsAdded);
        set(rig, rule("red", Talk::All));
        set(rig, rule("red", Talk::None));
    });
    assert!(is_closed(&mut rig));
}

#[test]
fn a_hold_outlasts_the_loss_of_what_was_done_about_a_stolen_key() {
    for action in [Action::Suspend, Action::Revoke] {
        let mut rig = Rig::new(1);
        rig.add_devices("red", &["a", "b"]);
        let key = rig.new_key();
        add_operator(&mut rig, key, Role::Admin).unwrap();
        rig.ask_as(key, Request::SetMissions(rule("red", Talk::All))).unwrap();
        let mut restrict = rig.restriction(action, Vec::new());
        restrict.selection.issued_by = Some("olga".into());
        lose_cards_of(&mut rig, |rig| _ = rig.ask(Request::Restrict(restrict)).unwrap());
        assert!(is_closed(&mut rig));
        assert_eq!(rig.status().revocation, 1);
    }
}

#[test]
fn a_change_that_gives_the_edge_no_new_permit_leaves_it_held() {
    let mut rig = silenced_pair();
    set(&mut rig, rule("blue", Talk::All));
    join(&mut rig, "blue", "a", false);
    join(&mut rig, "red", "b", true);
    join(&mut rig, "red", "a", false);
    assert!(is_closed(&mut rig));
}

#[test]
fn an_operator_who_permits_the_edge_anew_reopens_it() {
    let acts: [fn(&mut Rig); 3] = [
        |rig| set(rig, rule("red", Talk::Leads)),
        |rig| _ = ask!(rig, Request::AddGrants(grant_rows(&[("a", "b")])) => GrantsAdded),
        |rig| {
            set(rig, rule("blue", Talk::All));
            ["a", "b"].into_iter().for_each(|name| join(rig, "blue", name, false));
        },
    ];
    for act in acts {
        let mut rig = silenced_pair();
        assert!(is_closed(&mut rig));
        act(&mut rig);
        assert!(!is_closed(&mut rig));
    }
}

/// The edge from `a` to `c` is granted for 60 days, withdrawn, and reopened by a rule. Then comes `later`, and a
/// restore from before or after the grant. Relays that `lag` still have the grant as it was first made.
fn restore_reopened_edge(is_in_backup: bool, lag: &[usize], later: fn(&mut Rig)) -> Rig {
    let mut rig = pair();
    set(&mut rig, rule("red", Talk::None));
    rig.add_devices("red", &["c"]);
    let early = rig.backup();
    let mut rows = grant_rows(&[("a", "c")]);
    rows.rows[0].validity = Validity::ForMs(60 * DAY_MS);
    ask!(rig, Request::AddGrants(rows) => GrantsAdded);
    rig.run(seconds(1));
    let (backup, before) = (if is_in_backup { rig.backup() } else { early }, rig.relays.clone());
    let sync = AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("b", "a")]) };
    ask!(rig, Request::AddGrants(sync) => GrantsAdded);
    set(&mut rig, rule("red", Talk::All));
    later(&mut rig);
    rig.run(seconds(1));
    lag.iter().for_each(|&at| rig.relays[at].grants = before[at].grants.clone());
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig
}

fn state_after_leaving(mut rig: Rig) -> GrantState {
    leave(&mut rig, "red", "c");
    rig.run(seconds(2));
    match ask!(rig, Request::Why { from: "a".into(), to: "c".into() } => Explanation).grant.unwrap().state {
        GrantState::EndPending => GrantState::Ended,
        state => state,
    }
}

#[test]
fn a_relays_old_copy_revives_no_withdrawn_grant_on_an_edge_that_a_rule_has_reopened() {
    for is_in_backup in [false, true] {
        for lag in [&[][..], &[0], &[2], &[0, 1, 2]] {
            let rig = restore_reopened_edge(is_in_backup, lag, |_| {});
            assert_eq!(state_after_leaving(rig), GrantState::Ended, "{is_in_backup} {lag:?}");
        }
    }
}

#[test]
fn a_grant_from_after_a_rule_reopened_its_edge_outlasts_a_restore() {
    for is_in_backup in [false, true] {
        for lag in [&[][..], &[0], &[2]] {
            let rig = restore_reopened_edge(is_in_backup, lag, |rig| {
                ask!(rig, Request::AddGrants(grant_rows(&[("a", "c")])) => GrantsAdded);
            });
            assert_eq!(state_after_leaving(rig), GrantState::Active, "{is_in_backup} {lag:?}");
        }
    }
}

/// The backup ends in a suspension of the edge that no relay had, and whose number has gone to another revocation.
#[test]
fn a_reopening_that_is_applied_anew_leaves_a_later_grant_its_term() {
    let mut rig = restore_reopened_edge(true, &[], |rig| {
        ask!(rig, Request::AddGrants(grant_rows(&[("a", "c")])) => GrantsAdded);
    });
    let restrict = |rig: &mut Rig, action| {
        let edge = Target::Edge { line: 0, from: "a".into(), to: "c".into() };
        let restrict = rig.restriction(action, vec![edge]);
        ask!(rig, Request::Restrict(restrict) => Restricted);
    };
    rig.add_devices("blue", &["d"]);
    rig.run(seconds(12));
    let first = rig.backup();
    silence(&mut rig, &[0, 1, 2]);
    restrict(&mut rig, Action::Suspend);
    let second = rig.backup();
    rig.take_over(Some(&first));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[]);
    let number = rig.revoke(device("d"));
    rig.await_commit(number);
    // As if they had yet to fetch it, so that no copy mends the term.
    rig.relays.iter_mut().for_each(|relay| relay.grants.clear());
    rig.take_over(Some(&second));
    rig.await_commit(number + 1);
    restrict(&mut rig, Action::Resume);
    assert_eq!(state_after_leaving(rig), GrantState::Active);
}

/// The last relay alone has `b`'s pending leaving and the card that goes with it. It answers only once the closed log
/// has taken a key that retires theirs.
#[test]
fn a_leaving_comes_back_with_its_card_under_an_outgoing_key() {
    let mut rig = pair();
    rig.run(seconds(1));
    let backup = rig.backup();
    rig.add_devices("blue", &["late"]);
    rig.run(seconds(1));
    silence(&mut rig, &[0, 1]);
    let leaving = ChangeMembers { names: vec!["b".into()], leave: Some("red".into()), ..Default::default() };
    rig.send(rig.operator, Request::ChangeMembers(leaving));
    rig.run(seconds(1));
    assert_eq!(rig.relays[2].revocations.len(), 1);
    rig.take_over(Some(&backup));
    rig.wires.frames.clear();
    silence(&mut rig, &[2]);
    rig.run(seconds(12));
    assert!(rig.has_problem("restoring") && rig.status().revocation == 0);
    let rotation = rig.rotation(true);
    rig.send(rig.operator, rotation);
    rig.run(seconds(3));
    silence(&mut rig, &[]);
    rig.await_ready();

    leave(&mut rig, "red", "b");
    rig.run(seconds(12));
    for relay in &rig.relays {
        let measures =
            relay.revocations.iter().flat_map(|it| pb::Revocation::unverified(it).unwrap().measures);
        assert_eq!(measures.filter(|it| it.kind() == pb::MeasureKind::LeaveMission).count(), 1);
    }
    assert!(is_closed(&mut rig));
}

/// Under an outgoing key a leaving is believed, and the return after it is not.
#[test]
fn a_return_outlasts_a_restore_and_a_retirement_if_it_was_done_or_is_repeated() {
    for is_done in [true, false] {
        let mut rig = pair();
        rig.run(seconds(1));
        let backup = rig.backup();
        rig.add_devices("blue", &["late"]);
        rig.run(seconds(1));
        silence(&mut rig, if is_done { &[0] } else { &[0, 1] });
        let b = ChangeMembers { names: vec!["b".into()], ..Default::default() };
        let leaving = ChangeMembers { leave: Some("red".into()), ..b.clone() };
        for change in [leaving, ChangeMembers { join: Some("red".into()), ..b }] {
            rig.send(rig.operator, Request::ChangeMembers(change));
            rig.run(seconds(if is_done { 15 } else { 2 }));
        }
        assert_eq!(rig.relays[2].revocations.len(), 2);
        rig.take_over(Some(&backup));
        rig.wires.frames.clear();
        silence(&mut rig, &[2]);
        rig.run(seconds(12));
        let rotation = rig.rotation(true);
        rig.send(rig.operator, rotation);
        rig.run(seconds(3));
        silence(&mut rig, &[]);
        rig.await_ready();

        if !is_done {
            join(&mut rig, "red", "b", false);
        }
        assert!(!is_closed(&mut rig), "is_done: {is_done}");
        let measures =
            rig.relays[0].revocations.iter().flat_map(|it| pb::Revocation::unverified(it).unwrap().measures);
        let kinds = [pb::MeasureKind::LeaveMission, pb::MeasureKind::ReturnToMission];
        assert_eq!(
            measures.map(|it| it.kind()).rfind(|kind| kinds.contains(kind)),
            Some(kinds[1]),
            "is_done: {is_done}"
        );
    }
}
