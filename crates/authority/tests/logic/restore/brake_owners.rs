//! When a mark is set, whose mark lasts, and who may lift it.

use std::time::Duration;

use postern_admin::*;
use postern_authority::Marks;
use postern_wire::{PublicKey, RequestId};

use super::brake::*;
use super::brake_model::{ask_briefly, restore_over_data};
use super::confirmed::silence;
use crate::operators::add_operator;
use crate::requests::{DAY_MS, device};
use crate::rig::{Rig, seconds};

fn blackout(rig: &mut Rig) {
    rig.run(seconds(1));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(rig, &[2]);
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(5));
}

fn replacement() -> Request {
    let (request, name, reason) = (RequestId([1; 16]), "ben".into(), String::new());
    Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false }
}

fn operator(name: &str, key: PublicKey, role: Role, missions: &[&str]) -> Request {
    let (name, missions) = (name.into(), missions.iter().map(|it| (*it).into()).collect());
    Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions })
}

fn give_up_all(rig: &mut Rig, key: PublicKey) -> Result<Response, Error> {
    let agreed = resume_deliveries(rig, &[]).iter().map(|it| it.id).collect();
    rig.ask_as(key, Request::ResumeDeliveries { agreed })
}

#[test]
fn an_election_leaves_a_mark_only_if_relays_stay_unheard() {
    for is_log_slow in [true, false] {
        let mut rig = network();
        let (request, key) = (revocation(&mut rig, &[device("ben")]), rig.operator);
        silence(&mut rig, if is_log_slow { &[] } else { &[1, 2] });
        rig.elect();
        rig.stuck = is_log_slow;
        assert_eq!(ask_briefly(&mut rig, key, &[request], seconds(4)).stays_closed, !is_log_slow);
        rig.stuck = false;
        silence(&mut rig, &[]);
        rig.run(seconds(5));
        assert_eq!(rig.status().ready, is_log_slow);
    }
}

#[test]
fn a_step_before_the_cut_keeps_deliveries_closed_until_the_cut_is_logged() {
    let mut rig = network();
    let (intent, key) = (Request::Intend(replacement().cutoff().unwrap()), rig.operator);
    let look = Request::preview_replacement("ben".into(), false);
    blackout(&mut rig);
    assert!(!ask_briefly(&mut rig, key, std::slice::from_ref(&look), seconds(1)).stays_closed);
    assert!(!rig.has_problem("restriction_held_up"));
    let steps = [intent, look];
    assert!(ask_briefly(&mut rig, key, &steps, seconds(1)).stays_closed);
    end_wait(&mut rig);
    assert!(ask_briefly(&mut rig, key, &steps, seconds(10)).outcome.unwrap().is_ok());
    assert_closed(&mut rig);
    rig.send(key, replacement());
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
}

#[test]
fn a_leaving_a_move_and_a_demotion_wait_for_their_repeats() {
    for (leave, join, leads) in
        [(Some("m"), None, None), (Some("m"), Some("n"), None), (None, Some("m"), Some(false))]
    {
        let mut rig = network();
        let (names, leave, join) = (vec!["ben".into()], leave.map(String::from), join.map(String::from));
        let request =
            Request::ChangeMembers(ChangeMembers { names, leave, join, leads, ..Default::default() });
        blackout(&mut rig);
        assert_eq!(rig.ask(request.clone()).unwrap_err().cause, Cause::HeldUp);
        end_wait(&mut rig);
        assert_closed(&mut rig);
        rig.ask(request).unwrap();
        rig.await_ready();
    }
}

#[test]
fn issued_by_suspends_what_the_key_has_spared_by_giving_up_a_request() {
    let mut rig = network();
    let (kim, admin) = (add_operator(&mut rig, "kim", Role::Admin, DAY_MS), rig.operator);
    blackout(&mut rig);
    hold_up(&mut rig, admin, &[device("ben")]);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    give_up_all(&mut rig, kim).unwrap();
    rig.await_ready();
    for due in [DeviceState::Suspended, rig.show("ben").device.state] {
        let mut undoing = rig.restriction(Action::Revoke, Vec::new());
        undoing.selection.issued_by = Some("kim".into());
        rig.ask(Request::Restrict(undoing)).unwrap();
        assert_eq!(rig.show("ben").device.state, due);
        let resumption = rig.restriction(Action::Resume, vec![device("ben")]);
        rig.ask(Request::Restrict(resumption)).unwrap();
    }
}

/// The lost key gives up the revocation of so many phones, and is undone.
fn undo_giving_up_of(count: usize) -> (Rig, Vec<String>) {
    let (mut rig, names) = (network(), Vec::from_iter((0..count).map(|at| format!("phone-{at}"))));
    rig.add_devices("m", &names);
    let (kim, admin) = (add_operator(&mut rig, "kim", Role::Admin, DAY_MS), rig.operator);
    blackout(&mut rig);
    hold_up(&mut rig, admin, &Vec::from_iter(names.iter().map(|it| device(it))));
    end_wait(&mut rig);
    assert_closed(&mut rig);
    give_up_all(&mut rig, kim).unwrap();
    rig.await_ready();
    let mut undoing = rig.restriction(Action::Revoke, Vec::new());
    undoing.selection.issued_by = Some("kim".into());
    let Ok(Response::Restricted(hit)) = rig.ask(Request::Restrict(undoing)) else { panic!() };
    rig.run(seconds(2));
    (rig, hit.not_undone)
}

#[test]
fn issued_by_suspends_hundreds_that_a_given_up_request_named_and_says_if_there_were_more() {
    for (count, last_closed) in [(500, "phone-499"), (1_000, "phone-500")] {
        let (mut rig, not_undone) = undo_giving_up_of(count);
        assert_eq!(rig.show(last_closed).device.state, DeviceState::Suspended, "permit-332");
        assert_eq!(not_undone.iter().any(|it| it.contains("NOT closed")), count > 500);
    }
}

#[test]
#[should_panic(expected = "permit-671")]
fn issued_by_suspends_all_of_a_thousand_that_a_given_up_request_named() {
    let (mut rig, _) = undo_giving_up_of(1_000);
    assert_eq!(rig.show("phone-999").device.state, DeviceState::Suspended, "permit-671");
}

#[test]
fn a_made_up_intent_lifts_no_other_keys_mark() {
    let mut rig = network();
    let (kim, admin) = (add_operator(&mut rig, "kim", Role::Revoker, DAY_MS), rig.operator);
    blackout(&mut rig);
    hold_up(&mut rig, admin, &[device("ben")]);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    let steps = [Request::Intend(replacement().cutoff().unwrap()), revocation(&mut rig, &[device("ana")])];
    assert!(ask_briefly(&mut rig, kim, &steps, seconds(5)).outcome.unwrap().is_ok());
    assert_closed(&mut rig);
}

#[test]
fn a_late_repeat_of_a_committed_revocation_lifts_no_mark_for_the_next_phone() {
    let mut rig = network();
    let (first, admin) = (revocation(&mut rig, &[device("ben")]), rig.operator);
    rig.ask(first.clone()).unwrap();
    rig.ask(replacement()).unwrap();
    blackout(&mut rig);
    hold_up(&mut rig, admin, &[device("ben")]);
    end_wait(&mut rig);
    rig.ask(first).unwrap();
    assert_closed(&mut rig);
}

#[test]
fn a_late_repeat_in_a_restore_lifts_its_mark_unless_another_request_shares_it() {
    for is_shared in [false, true] {
        let mut rig = network();
        let (first, admin, backup) = (revocation(&mut rig, &[device("ben")]), rig.operator, rig.backup());
        rig.ask(first.clone()).unwrap();
        rig.ask(replacement()).unwrap();
        rig.run(seconds(2));
        silence(&mut rig, &[0, 1, 2]);
        rig.take_over(Some(&backup));
        rig.run(seconds(5));
        assert_eq!(rig.ask(first.clone()).unwrap_err().cause, Cause::HeldUp);
        if is_shared {
            hold_up(&mut rig, admin, &[device("ben")]);
            rig.ask(first.clone()).unwrap_err();
        }
        end_wait(&mut rig);
        rig.ask(first).unwrap();
        rig.run(seconds(15));
        assert_eq!(rig.status().ready, !is_shared);
    }
}

#[test]
fn a_mark_outlasts_a_change_of_its_keys_role_or_missions() {
    for (role, missions) in [(Role::Issuer, ["m"]), (Role::Revoker, ["other"])] {
        let mut rig = network();
        let kim = rig.new_key();
        rig.ask(operator("kim", kim, Role::Revoker, &["m"])).unwrap();
        blackout(&mut rig);
        hold_up(&mut rig, kim, &[device("ben")]);
        end_wait(&mut rig);
        rig.send(rig.operator, operator("kim", kim, role, &missions));
        assert_closed(&mut rig);
        rig.elect();
        assert_closed(&mut rig);
    }
}

#[test]
fn a_key_for_one_mission_keeps_deliveries_closed_only_if_it_names_something_of_its_own() {
    for targets in [vec![device("ana")], vec![device("ana"), device("hal")]] {
        let mut rig = network();
        let rita = rig.new_key();
        rig.add_devices("other", &["hal"]);
        rig.ask(operator("rita", rita, Role::Revoker, &["other"])).unwrap();
        blackout(&mut rig);
        hold_up(&mut rig, rita, &targets);
        end_wait(&mut rig);
        if targets.len() == 2 {
            assert_closed(&mut rig);
            give_up_all(&mut rig, rita).unwrap();
        }
        assert_eq!(revocations_in_first_lease(&mut rig), 0);
    }
}

#[test]
fn an_admin_whose_revocation_is_held_up_opens_nothing_and_the_root_key_does() {
    let mut rig = network();
    let (thief, spare) = (add_operator(&mut rig, "kim", Role::Admin, DAY_MS), rig.new_key());
    blackout(&mut rig);
    for (key, name) in [(rig.operator, "Kim"), (thief, "first")] {
        rig.ask_as(key, Request::RevokeOperator { name: name.into(), reason: String::new() }).unwrap_err();
    }
    end_wait(&mut rig);
    assert_closed(&mut rig);
    assert_eq!(give_up_all(&mut rig, thief).unwrap_err().kind, ErrorKind::Forbidden);
    let helper = rig.ask_as(thief, operator("spare", spare, Role::Admin, &[]));
    assert_eq!(helper.unwrap_err().kind, ErrorKind::Forbidden);
    assert_closed(&mut rig);
    let root = rig.root.public();
    give_up_all(&mut rig, root).unwrap();
    rig.await_ready();
}

#[test]
fn a_revived_mark_that_is_asked_for_anew_is_to_be_repeated() {
    let mut rig = network();
    let admin = rig.operator;
    blackout(&mut rig);
    hold_up(&mut rig, admin, &[device("ben")]);
    end_wait(&mut rig);
    assert_closed(&mut rig);
    let marked = rig.backup();
    give_up_all(&mut rig, admin).unwrap();
    rig.await_ready();
    blackout(&mut rig);
    hold_up(&mut rig, admin, &[device("ben")]);
    restore_over_data(&mut rig, &marked);
    rig.run(Duration::from_millis(100));
    end_wait(&mut rig);
    assert_closed(&mut rig);
    assert!(rig.status().problems[0].message.contains("repeat that now"));
}

#[test]
fn a_restore_keeps_a_lifted_mark_until_relays_can_have_had_the_repeat() {
    for has_opened in [false, true] {
        let mut rig = network();
        let (backup, admin) = (old_backup(&mut rig), rig.operator);
        restore(&mut rig, &backup, &[1, 2]);
        hold_up(&mut rig, admin, &[device("ben")]);
        silence(&mut rig, if has_opened { &[] } else { &[2] });
        rig.run(seconds(5));
        revoke(&mut rig, &[device("ben")]);
        rig.run(seconds(15));
        let marks = Marks::of(None, &rig.applied);
        rig.relays.iter_mut().for_each(|relay| relay.deposit.clear());
        restore(&mut rig, &backup, &[0, 1, 2]);
        rig.authority.inherit(&marks);
        silence(&mut rig, &[]);
        if has_opened { assert_eq!(revocations_in_first_lease(&mut rig), 1) } else { assert_closed(&mut rig) }
    }
}

fn devices(names: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Target> {
    names.into_iter().map(|name| device(name.as_ref())).collect()
}

/// Whether deliveries wait, once the relays are back, for what a key has asked in a blackout.
fn closes(role: Role, missions: &[&str], request: impl FnOnce(&mut Rig) -> Request) -> bool {
    let mut rig = network();
    let crowd = Vec::from_iter((0..1_500).map(|number| format!("crowd-{number}")));
    rig.add_devices("m", &Vec::from_iter(crowd.iter().map(String::as_str)));
    rig.add_devices("harbour", &["Hal Jones"]);
    let key = rig.new_key();
    rig.ask(operator("rita", key, role, missions)).unwrap();
    blackout(&mut rig);
    let request = request(&mut rig);
    ask_briefly(&mut rig, key, &[request], seconds(1));
    end_wait(&mut rig);
    rig.run(seconds(15));
    !rig.status().ready
}

#[test]
fn a_missions_key_closes_deliveries_only_by_a_name_that_may_be_its_own() {
    let closes = |targets: Vec<Target>| closes(Role::Revoker, &["harbour"], |rig| revocation(rig, &targets));
    let crowd = |count| devices((0..count).map(|number| format!("crowd-{number}")));
    for name in ["Hal Jones", "Hal Jnoes", "- Hal Jones", "Hal J", "jones, hal", "hjones"] {
        assert!(closes(devices(["ben", name])), "{name}");
    }
    assert!(closes([crowd(500), devices(["Hal Jones"])].concat()));
    assert!(closes([devices(["Hal Jones"]), crowd(1_500)].concat()));
    assert!(!closes(devices(["nobody"])));
    assert!(!closes(crowd(65)));
    assert!(!closes(crowd(1_500)));
}

#[test]
fn a_sync_that_the_key_may_not_run_closes_nothing() {
    let sync = |mission: &str| {
        let list = ListSummary { digest: Default::default(), lines: 2, missions: Some(vec![mission.into()]) };
        Request::SyncRoster(SyncRoster { list: Some(list), ..Default::default() })
    };
    assert!(closes(Role::Admin, &["harbour"], |_| sync("harbour")));
    assert!(closes(Role::Admin, &["harbour"], |_| sync("Harbour; ridge")));
    assert!(!closes(Role::Admin, &["harbour"], |_| sync("m")));
    assert!(!closes(Role::Revoker, &[], |_| sync("m")));
    assert!(!closes(Role::Revoker, &[], |_| Request::RevokeRelay {
        name: "r0".into(),
        reason: String::new()
    }));
}

#[test]
fn a_key_is_judged_as_of_its_first_asking() {
    for is_in_time in [true, false] {
        let mut rig = network();
        let kim = add_operator(&mut rig, "kim", Role::Revoker, 20_000);
        blackout(&mut rig);
        let request = [revocation(&mut rig, &[device("ben")])];
        if is_in_time {
            ask_briefly(&mut rig, kim, &request, seconds(1));
        }
        rig.run(seconds(30));
        rig.elect();
        rig.run(seconds(5));
        let told = ask_briefly(&mut rig, kim, &request, seconds(1)).outcome.unwrap().unwrap_err().message;
        end_wait(&mut rig);
        rig.run(seconds(15));
        assert_eq!(rig.status().ready, !is_in_time);
        assert!(told.contains("this key has ended"), "{told}");
    }
}

/// Only one relay is up, and then all machines lose power, and the nodes their data.
fn hold_up_and_wipe(rig: &mut Rig, silent: &[usize], requests: &[(PublicKey, Request)]) {
    let backup = old_backup(rig);
    restore(rig, &backup, silent);
    for (key, request) in requests {
        let heard = ask_briefly(rig, *key, std::slice::from_ref(request), seconds(1));
        assert!(heard.stays_closed);
    }
    rig.run(seconds(1));
    restore(rig, &backup, &[0, 1, 2]);
    silence(rig, &[]);
    rig.run(seconds(15));
}

fn flood(rig: &mut Rig, key: PublicKey, count: usize, names: usize) -> Vec<(PublicKey, Request)> {
    let names = |number| devices((0..names).map(move |at| format!("{number}-{at}-{}", "ü".repeat(45))));
    (0..count).map(|number| (key, revocation(rig, &names(number)))).collect()
}

#[test]
fn a_wipe_forgets_nothing_though_more_is_held_up_than_relays_can_keep() {
    for (count, names, count_left) in [(60, 60, 60), (600, 4, 1)] {
        let mut rig = network();
        let (kim, admin) = (add_operator(&mut rig, "kim", Role::Revoker, DAY_MS), rig.operator);
        let mut requests = flood(&mut rig, kim, count, names);
        requests.extend(flood(&mut rig, admin, 1, names));
        hold_up_and_wipe(&mut rig, &[1, 2], &requests);
        let kept = resume_deliveries(&mut rig, &[]);
        assert_eq!(kept.iter().filter(|it| it.operator != "kim").count(), 1, "kim has crowded it out");
        assert_eq!(kept.len(), count_left + 1);
        assert_closed(&mut rig);
        let is_folded = rig.status().problems[0].message.contains("repeat every command");
        assert_eq!(is_folded, count_left < count);
        give_up_all(&mut rig, admin).unwrap();
        rig.await_ready();
    }
}

#[test]
fn a_short_copy_adds_nothing_to_a_log_that_has_it_all() {
    let mut rig = network();
    blackout(&mut rig);
    let admin = rig.operator;
    for (key, request) in flood(&mut rig, admin, 600, 4) {
        assert!(ask_briefly(&mut rig, key, &[request], seconds(1)).stays_closed);
    }
    rig.run(seconds(1));
    let deposit = rig.relays[0].deposit.clone();
    end_wait(&mut rig);
    assert_closed(&mut rig);
    assert_eq!(resume_deliveries(&mut rig, &[]).len(), 600);
    give_up_all(&mut rig, admin).unwrap();
    rig.await_ready();
    blackout(&mut rig);
    rig.relays[2].deposit = deposit;
    end_wait(&mut rig);
    rig.await_ready();
}

/// No disk has a trace of it, so the state is that of a wipe with no such request.
#[test]
#[should_panic(expected = "restore-540")]
fn a_wipe_before_any_relay_is_up_keeps_deliveries_closed() {
    let mut rig = network();
    let request = (rig.operator, revocation(&mut rig, &[device("ben")]));
    hold_up_and_wipe(&mut rig, &[0, 1, 2], &[request]);
    assert!(!rig.status().ready, "restore-540");
}
