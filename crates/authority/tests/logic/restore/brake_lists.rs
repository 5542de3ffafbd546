//! Syncs, rules and lists that are held up.

use postern_admin::*;
use postern_wire::{RequestId, Time};

use super::brake::{assert_closed, end_wait, network, old_backup, restore, revocations_in_first_lease};
use super::brake_model::ask_briefly;
use crate::permissions::unanswered::ask_once;
use crate::requests::{DAY_MS, device, grant_rows};
use crate::rig::{Rig, seconds};

fn roster(names: impl Iterator<Item = String>, mission: &str) -> Request {
    let row = |name| RosterRow {
        device: DeviceRow { name, mission: mission.into(), ..Default::default() },
        leads: None,
    };
    let (leavers_max, ended_max) = (Some(usize::MAX), Some(usize::MAX));
    Request::SyncRoster(SyncRoster {
        rows: names.map(row).collect(),
        leavers_max,
        ended_max,
        ..Default::default()
    })
}

fn crowd(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|number| format!("phone-{number}"))
}

fn rule(talk: Talk) -> Request {
    Request::SetMissions(SetMissions { missions: vec!["m".into()], talk: Some(talk), ..Default::default() })
}

fn hold_up(rig: &mut Rig, request: &Request) -> [Request; 2] {
    let (backup, admin) = (old_backup(rig), rig.operator);
    restore(rig, &backup, &[1, 2]);
    let steps = [Request::Intend(request.cutoff().unwrap()), request.clone()];
    assert!(ask_briefly(rig, admin, &steps, seconds(1)).stays_closed);
    end_wait(rig);
    assert_closed(rig);
    steps
}

#[test]
fn a_sync_a_rule_and_a_relays_revocation_keep_deliveries_closed_until_they_are_repeated() {
    let size = 3 * limits::FRAME_ROWS_MAX;
    let grants =
        |edge, sync| Request::AddGrants(AddGrants { sync, ended_max: Some(9), ..grant_rows(&[edge]) });
    for (before, request) in [
        (roster(crowd(3), "crowd"), roster(crowd(2), "crowd")),
        (roster(crowd(size), "crowd"), roster(crowd(size / 2), "crowd")),
        (grants(("ana", "ben"), None), grants(("ben", "ana"), Some(RequestId([1; 16])))),
        (rule(Talk::All), rule(Talk::None)),
        (Request::WhoAmI, Request::RevokeRelay { name: "r2".into(), reason: String::new() }),
    ] {
        let mut rig = network();
        rig.ask(before).unwrap();
        rig.run(seconds(1));
        let (earlier, admin) = (rig.relays[0].checkpoint().revocation, rig.operator);
        let steps = hold_up(&mut rig, &request);
        let outcome = ask_briefly(&mut rig, admin, &steps, seconds(30)).outcome;
        assert!(matches!(outcome, Some(Ok(_))), "{:?}: {outcome:?}", request.deed());
        assert!(revocations_in_first_lease(&mut rig) > earlier, "{:?}", request.deed());
    }
}

#[test]
fn a_sync_for_another_mission_is_no_repeat() {
    let mut rig = network();
    let (key, name, missions) = (rig.new_key(), "rita".into(), vec!["crowd".into()]);
    rig.add_devices("crowd", &["phone-0"]);
    rig.ask(Request::AddOperator(AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions }))
        .unwrap();
    hold_up(&mut rig, &roster(["ana".into()].into_iter(), "m"));
    ask_briefly(&mut rig, key, &[roster(crowd(2), "crowd")], seconds(1));
    rig.show("phone-1");
    assert_closed(&mut rig);
}

#[test]
fn a_late_list_is_known_by_its_alias_and_lifts_its_own_mark() {
    let mut rig = network();
    let (backup, admin) = (old_backup(&mut rig), rig.operator);
    let [rough, read] =
        ["- ben", "ben"].map(|name| Request::Restrict(rig.restriction(Action::Revoke, vec![device(name)])));
    let intent = Request::Intend(rough.cutoff().unwrap());
    let last_step = [intent.clone(), read];
    ask_briefly(&mut rig, admin, &last_step, seconds(1));
    rig.await_commit(1);
    restore(&mut rig, &backup, &[0, 1, 2]);
    assert!(ask_briefly(&mut rig, admin, &[intent, Request::WhoAmI], seconds(1)).stays_closed);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    assert!(!rig.status().problems[0].message.contains("repeat that now"));
    ask_briefly(&mut rig, admin, &last_step, seconds(1));
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
}

#[test]
fn another_admins_sync_is_no_repeat() {
    let mut rig = network();
    let (key, name, missions) = (rig.new_key(), "job".into(), Vec::new());
    rig.ask(Request::AddOperator(AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions }))
        .unwrap();
    rig.ask(roster(crowd(2), "crowd")).unwrap();
    hold_up(&mut rig, &roster(crowd(1), "crowd"));
    ask_briefly(&mut rig, key, &[roster(crowd(3), "crowd")], seconds(1));
    rig.show("phone-2");
    assert_closed(&mut rig);
}

#[test]
fn a_later_end_of_a_mission_is_no_repeat() {
    let mut rig = network();
    let (admin, now) = (rig.operator, rig.relays[0].checkpoint().time_late);
    let ending = |days| {
        let until = Some(Time(now + days * DAY_MS));
        Request::SetMissions(SetMissions { missions: vec!["m".into()], until, ..Default::default() })
    };
    hold_up(&mut rig, &ending(2));
    assert!(ask_briefly(&mut rig, admin, &[ending(3)], seconds(1)).outcome.is_none_or(|it| it.is_ok()));
    assert_closed(&mut rig);
    ask_briefly(&mut rig, admin, &[ending(1)], seconds(1));
    rig.await_ready();
}

#[test]
fn a_key_for_one_mission_closes_nothing_by_a_sync_of_all_grants() {
    let mut rig = network();
    let (key, name, missions) = (rig.new_key(), "rita".into(), vec!["m".into()]);
    rig.ask(Request::AddOperator(AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions }))
        .unwrap();
    let backup = old_backup(&mut rig);
    restore(&mut rig, &backup, &[1, 2]);
    let sync = AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("ana", "ben")]) };
    let intent = Request::Intend(Request::AddGrants(sync.clone()).cutoff().unwrap());
    ask_briefly(&mut rig, key, &[intent, Request::AddGrants(sync)], seconds(1));
    assert!(rig.has_problem("restriction_held_up"));
    end_wait(&mut rig);
    rig.await_ready();
}

/// Both are held up under one key, in this order. The newer has a leaver.
fn older_and_newer(size: usize) -> (Rig, [[Request; 2]; 2]) {
    let mut rig = network();
    let lists = [roster(crowd(size), "crowd"), roster(crowd(size).skip(1), "crowd")];
    rig.ask(lists[0].clone()).unwrap();
    let (backup, admin) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, &[1, 2]);
    let steps = lists.map(|list| [Request::Intend(list.cutoff().unwrap()), list]);
    for list in [0, 1, 0] {
        assert!(ask_briefly(&mut rig, admin, &steps[list], seconds(1)).stays_closed);
        rig.elect();
        rig.run(seconds(5));
    }
    end_wait(&mut rig);
    assert_closed(&mut rig);
    (rig, steps)
}

#[test]
fn another_list_under_the_same_key_is_no_repeat() {
    for size in [3, 2 * limits::FRAME_ROWS_MAX] {
        let (mut rig, [older, newer]) = older_and_newer(size);
        let admin = rig.operator;
        ask_briefly(&mut rig, admin, &older, seconds(5));
        assert_closed(&mut rig);
        ask_briefly(&mut rig, admin, &newer, seconds(5));
        rig.await_ready();
    }
}

#[test]
fn an_older_list_does_not_get_the_last_word_by_being_repeated_last() {
    let (mut rig, [older, newer]) = older_and_newer(3);
    let admin = rig.operator;
    for list in [&newer, &newer, &older] {
        let outcome = ask_briefly(&mut rig, admin, list, seconds(1)).outcome;
        assert!(list == &older || outcome.is_none_or(|it| it.unwrap_err().exit_code() == 3));
        assert_closed(&mut rig);
    }
    ask_briefly(&mut rig, admin, &newer, seconds(1));
    rig.await_ready();
}

#[test]
fn a_sync_that_is_only_answered_again_does_not_get_the_last_word() {
    let mut rig = network();
    let (admin, edges) = (rig.operator, [("ana", "ben"), ("ben", "ana")]);
    let sync = |id, count| {
        let sync = Some(RequestId([id; 16]));
        [Request::AddGrants(AddGrants {
            sync,
            ended_max: Some(9),
            regrant: true,
            ..grant_rows(&edges[..count])
        })]
    };
    rig.ask(Request::AddGrants(grant_rows(&edges))).unwrap();
    let backup = old_backup(&mut rig);
    restore(&mut rig, &backup, &[1, 2]);
    let (older, newer) = (sync(1, 2), sync(2, 1));
    for list in [&older, &newer] {
        assert!(ask_briefly(&mut rig, admin, list, seconds(1)).stays_closed);
        rig.run(seconds(1));
    }
    end_wait(&mut rig);
    assert_closed(&mut rig);
    for list in [&newer, &older, &newer] {
        ask_briefly(&mut rig, admin, list, seconds(1));
        assert_closed(&mut rig);
    }
    ask_briefly(&mut rig, admin, &sync(3, 1), seconds(1));
    rig.await_ready();
}

/// Either takes `phone-0` out of its mission.
fn leavings() -> [Request; 2] {
    let (names, leave) = (crowd(1).collect(), Some("crowd".into()));
    let by_name = Request::ChangeMembers(ChangeMembers { names, leave, ..Default::default() });
    [roster(crowd(3).skip(1), "crowd"), by_name]
}

#[test]
fn a_held_up_list_opens_nothing_by_undoing_a_later_leaving() {
    for (leaving, is_held_up) in leavings().into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (mut rig, older, leaving) = (network(), [roster(crowd(3), "crowd")], [leaving]);
        rig.ask(older[0].clone()).unwrap();
        let (backup, admin) = (old_backup(&mut rig), rig.operator);
        restore(&mut rig, &backup, &[1, 2]);
        for request in [&older].into_iter().chain(is_held_up.then_some(&leaving)) {
            assert!(ask_briefly(&mut rig, admin, request, seconds(1)).stays_closed);
        }
        end_wait(&mut rig);
        for request in [&leaving, &older, &older] {
            assert_closed(&mut rig);
            ask_briefly(&mut rig, admin, request, seconds(1));
            rig.elect();
        }
        assert_closed(&mut rig);
        ask_briefly(&mut rig, admin, &leaving, seconds(5));
        rig.await_ready();
    }
}

/// The roster of all three is held up, and the relays are heard.
fn with_held_up_roster(before: Option<Request>) -> (Rig, [Request; 1]) {
    let (mut rig, older) = (network(), [roster(crowd(3), "crowd")]);
    for request in older.iter().cloned().chain(before) {
        rig.ask(request).unwrap();
    }
    let (backup, admin) = (old_backup(&mut rig), rig.operator);
    restore(&mut rig, &backup, &[1, 2]);
    assert!(ask_briefly(&mut rig, admin, &older, seconds(1)).stays_closed);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    (rig, older)
}

/// Repeats the older list, and then the leaving, which must have the last word.
#[track_caller]
fn assert_has_last_word(rig: &mut Rig, older: &[Request], leaving: Request) {
    let admin = rig.operator;
    ask_briefly(rig, admin, older, seconds(1));
    rig.run(seconds(30));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()), "restore-750");
    ask_briefly(rig, admin, &[leaving], seconds(5));
    rig.await_ready();
    assert_eq!(rig.show("phone-0").device.missions, []);
}

#[test]
fn a_leaving_keeps_its_turn_if_its_leader_fails_just_after_logging_it() {
    for leaving in leavings() {
        let (mut rig, older) = with_held_up_roster(None);
        let (admin, before) = (rig.operator, rig.authority.metrics(rig.now).revocation);
        rig.send(admin, leaving.clone());
        while rig.authority.metrics(rig.now).revocation == before {
            rig.step();
        }
        rig.elect();
        assert_closed(&mut rig);
        ask_briefly(&mut rig, admin, std::slice::from_ref(&leaving), seconds(1));
        assert_has_last_word(&mut rig, &older, leaving);
    }
}

#[test]
fn so_does_a_leaving_of_one_who_is_out_until_the_held_up_list_is_repeated() {
    let [_, leaving] = leavings();
    let (mut rig, older) = with_held_up_roster(Some(leaving.clone()));
    let admin = rig.operator;
    ask_briefly(&mut rig, admin, std::slice::from_ref(&leaving), seconds(1));
    assert_has_last_word(&mut rig, &older, leaving);
}

#[test]
fn a_keyed_leaving_is_done_again_after_the_list_that_it_was_told_to_follow() {
    // A move, since a roster without ids brings nobody back who is in no mission.
    let [_, Request::ChangeMembers(out)] = leavings() else { unreachable!() };
    let leaving = Request::ChangeMembers(ChangeMembers { join: Some("m".into()), ..out });
    let (mut rig, older) = with_held_up_roster(None);
    let admin = rig.operator;
    assert_eq!(ask_once(&mut rig, 1, &leaving).unwrap_err().kind, ErrorKind::Unavailable);
    ask_briefly(&mut rig, admin, &older, seconds(1));
    assert_closed(&mut rig);
    ask_once(&mut rig, 1, &leaving).expect("restore-840");
    rig.await_ready();
    assert!(rig.show("phone-0").device.missions.iter().all(|it| it.mission == "m"));
    rig.ask(older[0].clone()).unwrap();
    assert_eq!(ask_once(&mut rig, 1, &leaving).unwrap_err().kind, ErrorKind::Refused, "http-694");
}

#[test]
#[should_panic(expected = "restore-752")]
fn a_held_up_sync_that_changes_nothing_stops_no_mail() {
    let mut rig = network();
    let list = roster(["ana", "ben"].map(Into::into).into_iter(), "m");
    rig.ask(list.clone()).unwrap();
    let (backup, admin) = (rig.backup(), rig.operator);
    restore(&mut rig, &backup, &[1, 2]);
    assert!(ask_briefly(&mut rig, admin, &[list], seconds(1)).stays_closed);
    end_wait(&mut rig);
    rig.run(seconds(30));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_some()), "restore-752");
}

#[test]
fn an_overtaken_list_is_not_to_be_repeated_and_earns_no_last_word() {
    let (mut rig, [older, newer]) = older_and_newer(3);
    let admin = rig.operator;
    for _ in 0..2 {
        let outcome = ask_briefly(&mut rig, admin, &older, seconds(1)).outcome;
        assert_ne!(outcome.expect("a job repeats what is pending").unwrap_err().exit_code(), 3);
        assert_closed(&mut rig);
    }
    ask_briefly(&mut rig, admin, &newer, seconds(1));
    rig.await_ready();
}

#[test]
fn status_names_lists_in_their_order_and_calls_none_done() {
    let mut rig = network();
    let (admin, edges) = (rig.operator, [("ana", "ben"), ("ben", "ana")]);
    rig.ask(Request::AddGrants(grant_rows(&edges))).unwrap();
    let lists = [(1, &edges[..]), (2, &edges[..1]), (3, &edges[1..])].map(|(id, edges)| {
        let sync = Some(RequestId([id; 16]));
        [Request::AddGrants(AddGrants { sync, ended_max: Some(9), regrant: true, ..grant_rows(edges) })]
    });
    let backup = old_backup(&mut rig);
    restore(&mut rig, &backup, &[1, 2]);
    for list in [0, 1, 2, 1, 0] {
        assert!(ask_briefly(&mut rig, admin, &lists[list], seconds(1)).stays_closed);
        rig.elect();
        rig.run(seconds(5));
    }
    end_wait(&mut rig);
    assert_closed(&mut rig);
    ask_briefly(&mut rig, admin, &lists[1], seconds(1));
    let advice = rig.status().problems.remove(0).message;
    assert!(!advice.contains("done before"), "{advice}");
    let places = lists.map(|[list]| advice.find(&list.cutoff().unwrap().words).unwrap());
    assert!(places.is_sorted(), "{advice}");
}
