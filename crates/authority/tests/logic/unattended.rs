//! A sync that nobody watches: the servers that it spares, the missions that it makes, and what `status` then says.

use postern_admin::*;

use crate::permissions::rows_for;
use crate::requests::{DAY_MS, ask, device, device_rows};
use crate::rig::{Rig, seconds};

/// Rows are `name/mission`, and a leaver's has no mission.
fn roster(rows: &[&str]) -> SyncRoster {
    let row = |row: &&str| {
        let (name, mission) = row.split_once('/').unwrap();
        let (name, mission, has_left) = (name.into(), mission.into(), mission.is_empty());
        RosterRow { device: DeviceRow { name, mission, has_left, ..Default::default() }, leads: None }
    };
    SyncRoster { rows: rows.iter().map(row).collect(), ended_max: Some(usize::MAX), ..Default::default() }
}

fn revoking(rows: &[&str]) -> SyncRoster {
    SyncRoster { policy: SyncPolicy { revoke_after_ms: Some(5_000), ..Default::default() }, ..roster(rows) }
}

fn led_by(lead: &str, rows: &[&str]) -> SyncRoster {
    let policy = SyncPolicy { default_leads: vec![lead.into()], ..Default::default() };
    SyncRoster { policy, meant_missions: Some(Vec::new()), ..roster(rows) }
}

fn mark(name: &str, are_servers: bool) -> Request {
    Request::MarkServers(MarkServers { names: vec![name.into()], are_servers, ..Default::default() })
}

fn sync(rig: &mut Rig, sync: SyncRoster) -> DevicesAdded {
    ask!(rig, Request::SyncRoster(sync) => DevicesAdded)
}

fn add_by_name(rig: &mut Rig, name: &str) {
    rig.ask(Request::AddDevices(AddDevices { corrects_nothing: true, ..device_rows("red", &[name]) }))
        .unwrap();
}

fn places(rig: &mut Rig, name: &str) -> Vec<String> {
    let missions = rig.show(name).device.missions.into_iter();
    missions.map(|it| it.mission + if it.leads { "!" } else { "" }).collect()
}

fn problem(rig: &mut Rig, code: &str) -> Option<Problem> {
    rig.run(seconds(2));
    rig.status().problems.into_iter().find(|it| it.code == code)
}

fn note(rig: &mut Rig, code: &str) -> Option<Problem> {
    rig.run(seconds(2));
    rig.status().notes.into_iter().find(|it| it.code == code)
}

/// The `desk` was added by name, and leads `ana` and `ben` in `red`.
fn red() -> Rig {
    let mut rig = Rig::new(1);
    sync(&mut rig, roster(&["ana/red", "ben/red"]));
    add_by_name(&mut rig, "desk");
    let (names, join, missions) = (vec!["desk".into()], Some("red".into()), vec!["red".into()]);
    rig.ask(Request::ChangeMembers(ChangeMembers { names, join, leads: Some(true), ..Default::default() }))
        .unwrap();
    rig.ask(Request::SetMissions(SetMissions { missions, talk: Some(Talk::Leads), ..Default::default() }))
        .unwrap();
    rig
}

#[test]
fn a_server_without_its_mark_is_named_never_revoked_and_back_once_it_is_marked() {
    let mut rig = red();
    let backup = rig.backup();
    assert_eq!(sync(&mut rig, revoking(&["ana/red", "ben/red"])).housekeeping.never_listed, ["desk"]);
    assert_eq!(problem(&mut rig, "never_listed").unwrap().mend.unwrap(), "postern device mark-server desk");
    assert!(
        note(&mut rig, "members_isolated")
            .unwrap()
            .message
            .starts_with("2 members can write to nobody: ana, ben.")
    );
    rig.run(seconds(10));
    assert_eq!(sync(&mut rig, revoking(&["ana/red", "ben/red"])).members.revoked, 0);

    assert_eq!(ask!(rig, mark("desk", true) => MembersChanged).edges.reopened, 4);
    rig.run(seconds(2));
    assert_eq!(rig.status().problems, []);
    rig.take_over(Some(&backup));
    rig.await_ready();
    assert_eq!(sync(&mut rig, roster(&["ana/red", "ben/red"])).housekeeping.spared, ["desk"]);
    assert_eq!(places(&mut rig, "desk"), ["red!"]);

    rig.ask(mark("desk", false)).unwrap();
    assert_eq!(sync(&mut rig, roster(&["ana/red", "ben/red"])).members.leavers, 1);
}

#[test]
fn one_who_was_added_by_name_and_then_listed_leaves_like_anyone() {
    let mut rig = red();
    add_by_name(&mut rig, "cem");
    sync(&mut rig, roster(&["ana/red", "ben/red", "desk/red", "cem/red"]));
    let left = sync(&mut rig, roster(&["ana/red", "desk/red"]));
    assert_eq!((left.members.leavers, left.housekeeping.never_listed), (2, vec![]));
    assert_eq!(problem(&mut rig, "never_listed"), None);
    assert_eq!(ask!(rig, mark("cem", true) => MembersChanged).joined, 0, "a mark brings no person back");
}

#[test]
fn only_a_status_takes_a_server_out() {
    let mut rig = red();
    rig.ask(mark("desk", true)).unwrap();
    sync(&mut rig, roster(&["ana/red", "ben/red", "desk/blue"]));
    let mut unassigned = roster(&["ana/red", "ben/red", "desk/"]);
    sync(&mut rig, unassigned.clone());
    assert_eq!(places(&mut rig, "desk"), ["red!", "blue"]);
    unassigned.rows[2].device.columns = vec![7];
    sync(&mut rig, unassigned);
    assert_eq!(places(&mut rig, "desk"), [""; 0]);
}

#[test]
fn only_an_admin_of_the_whole_network_marks_a_server() {
    let mut rig = red();
    for (name, role, missions) in [("ivy", Role::Issuer, vec![]), ("lim", Role::Admin, vec!["red".into()])] {
        let (name, key) = (name.into(), rig.new_key());
        rig.ask(Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions })).unwrap();
        assert_eq!(rig.ask_as(key, mark("ana", true)).unwrap_err().kind, ErrorKind::Forbidden);
    }
}

#[test]
fn only_a_new_mission_gets_the_defaults_and_no_slip_makes_one() {
    let mut rig = red();
    let refusal = |rig: &mut Rig, sync| rig.ask(Request::SyncRoster(sync)).unwrap_err();
    for lead in ["desk", "nobody"] {
        assert_eq!(refusal(&mut rig, led_by(lead, &["ana/red", "ben/blue"])).kind, ErrorKind::Refused);
    }
    rig.ask(mark("desk", true)).unwrap();
    sync(&mut rig, roster(&["ana/red", "ben/red", "cem/quiet"]));
    assert!(
        refusal(&mut rig, led_by("desk", &["ana/red", "ben/#NV", "cem/quiet"]))
            .message
            .contains("--new-mission")
    );

    let moving = led_by("desk", &["ana/red", "ben/blue", "cem/quiet"]);
    let moved = sync(&mut rig, SyncRoster { meant_missions: Some(vec!["blue".into()]), ..moving });
    assert_eq!((moved.housekeeping.founded, moved.members.edges.ended), (vec!["blue".to_owned()], 0));
    assert_eq!(places(&mut rig, "desk"), ["red!", "blue!"]);
    assert!(
        note(&mut rig, "members_isolated").unwrap().message.starts_with("1 member can write to nobody: cem.")
    );
}

#[test]
fn after_a_jobs_sync_members_who_reach_nobody_are_a_problem_unless_a_rule_means_it() {
    let mut rig = red();
    rig.ask(mark("desk", true)).unwrap();
    let policy = SyncPolicy { next_within_ms: Some(DAY_MS), ..Default::default() };
    sync(&mut rig, SyncRoster { policy, ..roster(&["ana/red", "ben/red", "cem/new"]) });
    let names_cem = |it: Option<Problem>| it.is_some_and(|it| it.message.contains("nobody: cem."));
    assert!(names_cem(problem(&mut rig, "members_isolated")));
    for (talk, is_meant) in [(Talk::None, true), (Talk::Leads, false), (Talk::All, true)] {
        let set = SetMissions { missions: vec!["new".into()], talk: Some(talk), ..Default::default() };
        rig.ask(Request::SetMissions(set)).unwrap();
        let told = [problem, note].map(|find| names_cem(find(&mut rig, "members_isolated")));
        assert_eq!(told, [!is_meant, is_meant], "{talk:?}");
    }
}

#[test]
fn a_return_brings_a_new_phone_only_after_a_syncs_own_revocation_and_to_the_same_person() {
    let mut rig = red();
    rig.ask(mark("desk", true)).unwrap();
    sync(&mut rig, roster(&["ana/red", "ben/red", "cem/red"]));
    assert_eq!(sync(&mut rig, revoking(&["cem/red"])).members.revoked, 0);
    rig.revoke(device("ben"));
    rig.run(seconds(10));
    assert_eq!(sync(&mut rig, revoking(&["cem/red"])).housekeeping.revoked, ["ana"]);

    let mut back = revoking(&["ana/red", "ben/red", "cem/red"]);
    assert!(sync(&mut rig, back.clone()).people.kept_out[0].message.contains("\"ana\" has left"));
    back.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
    let returned = sync(&mut rig, back);
    assert_eq!(returned.housekeeping.new_phones, ["ana"]);
    assert_eq!(Vec::from_iter(returned.invites.iter().map(|it| &it.name)), ["ana", "cem"]);
    assert_eq!(rig.show("ben").device.state, DeviceState::Revoked);
}

#[test]
fn a_return_brings_no_new_phone_for_one_that_an_operator_has_suspended() {
    let mut rig = red();
    rig.ask(mark("desk", true)).unwrap();
    sync(&mut rig, roster(&["ana/red", "ben/red", "cem/red"]));
    let suspension = rig.restriction(Action::Suspend, vec![device("ana")]);
    rig.ask(Request::Restrict(suspension)).unwrap();
    sync(&mut rig, revoking(&["cem/red"]));
    rig.run(seconds(10));
    assert_eq!(sync(&mut rig, revoking(&["cem/red"])).housekeeping.revoked, ["ana", "ben"]);

    let mut back = revoking(&["ana/red", "ben/red", "cem/red"]);
    back.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
    assert_eq!(sync(&mut rig, back).housekeeping.new_phones, ["ben"]);
    assert_eq!(rig.show("ana").device.state, DeviceState::Revoked);
}

#[test]
fn one_who_is_listed_with_no_mission_is_not_revoked() {
    let mut rig = red();
    rig.ask(mark("desk", true)).unwrap();
    sync(&mut rig, roster(&["ana/red", "ben/red", "cem/red"]));
    let mut nightly = revoking(&["ana/", "ben/", "cem/red"]);
    nightly.rows[0].device.is_unassigned = true;
    assert_eq!(sync(&mut rig, nightly.clone()).members.leavers, 2);
    rig.run(seconds(10));
    assert_eq!(sync(&mut rig, nightly).housekeeping.revoked, ["ben"]);
}

#[test]
fn a_sync_that_does_not_come_when_it_has_said_is_overdue_until_one_comes_or_none_is_to() {
    let mut rig = Rig::new(1);
    let policy = SyncPolicy { next_within_ms: Some(10_000), ..Default::default() };
    let job = SyncRoster { policy, ..roster(&["ana/red"]) };
    for end in [Request::SyncRoster(job.clone()), Request::DismissRoster] {
        sync(&mut rig, job.clone());
        assert_eq!(problem(&mut rig, "roster_overdue"), None);
        rig.run(seconds(10));
        assert!(problem(&mut rig, "roster_overdue").is_some());
        rig.ask(end).unwrap();
        assert_eq!(problem(&mut rig, "roster_overdue"), None);
    }
}

#[test]
fn a_renamed_person_keeps_her_phone_and_takes_nobody_elses_name() {
    let mut rig = red();
    let rename = |to: &str| Request::RenamePerson { name: "ana".into(), new_name: to.into() };
    assert!(rig.ask(rename("Eva Berg")).unwrap_err().message.contains("device identify"));
    rig.ask(Request::IdentifyDevice { name: "ana".into(), id: "E1".into() }).unwrap();
    assert_eq!(rig.ask(rename("BEN")).unwrap_err().kind, ErrorKind::Refused);
    rig.ask(rename("Eva Berg")).unwrap();
    let mut renamed = roster(&["Eva Berg/red", "ben/red", "desk/red"]);
    renamed.rows[0].device.person = "E1".into();
    assert_eq!(sync(&mut rig, renamed).unchanged, 3);
    assert_eq!(rig.show("eva berg").device.name, "ana");
}

#[test]
fn a_return_brings_no_new_phone_for_one_that_an_operator_has_revoked_after_the_sync() {
    for is_restored in [false, true] {
        let mut rig = red();
        rig.ask(mark("desk", true)).unwrap();
        sync(&mut rig, roster(&["ana/red", "ben/red", "cem/red"]));
        sync(&mut rig, revoking(&["cem/red"]));
        rig.run(seconds(10));
        assert_eq!(sync(&mut rig, revoking(&["cem/red"])).housekeeping.revoked, ["ana", "ben"]);
        let backup = rig.backup();
        let [first, second] = [(); 2].map(|()| {
            let revocation = rig.restriction(Action::Revoke, vec![device("ana")]);
            ask!(rig, Request::Restrict(revocation) => Restricted)
        });
        let number = first.revocation.unwrap().number;
        rig.await_commit(number);
        if is_restored {
            rig.take_over(Some(&backup));
            rig.await_ready();
        }
        rig.take_over(Some(&rig.backup()));
        rig.await_ready();

        let mut back = revoking(&["ana/red", "ben/red", "cem/red"]);
        back.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
        assert_eq!(sync(&mut rig, back).housekeeping.new_phones, ["ben"]);
        assert_eq!(rig.show("ana").device.state, DeviceState::Revoked);
        assert_eq!([first.already, second.already], [0, 1]);
    }
}

#[test]
fn a_default_lead_that_cannot_send_waives_no_guard_and_is_named() {
    for action in [Some(Action::Revoke), Some(Action::Suspend), None] {
        let mut rig = red();
        rig.ask(mark("desk", true)).unwrap();
        let mut moving = led_by("desk", &["ana/red", "ben/blue", "desk/"]);
        if let Some(action) = action {
            let restriction = rig.restriction(action, vec![device("desk")]);
            rig.ask(Request::Restrict(restriction)).unwrap();
        } else {
            moving.rows[2].device.columns = vec![7];
        }
        let refusal = rig.ask(Request::SyncRoster(moving.clone())).unwrap_err();
        assert!(refusal.message.contains("--new-mission blue"), "{action:?}: {}", refusal.message);
        let meant = SyncRoster { meant_missions: Some(vec!["blue".into()]), ..moving };
        assert_eq!(sync(&mut rig, meant).housekeeping.leads_out_of_use, ["desk"]);
    }
}

/// roster-1500.
#[test]
fn a_new_unit_of_any_name_gets_no_default_lead_unasked_and_its_movers_are_held() {
    for unit in ["Pool 9", "Export", "Offboarding", "Staff/Ex-Employees"] {
        let mut rig = red();
        rig.ask(mark("desk", true)).unwrap();
        // Once a joiner had made the mission, nothing would guard it.
        let joining = led_by("desk", &["ana/red", "ben/red", &format!("cem/{unit}")]);
        assert_eq!(rig.ask(Request::SyncRoster(joining)).unwrap_err().leavers, []);

        let mut parking = led_by("desk", &["ana/red", &format!("ben/{unit}")]);
        let refusal = rig.ask(Request::SyncRoster(parking.clone())).unwrap_err();
        assert!(refusal.message.contains("for leavers"), "{unit}");
        let refused = RefusedRoster { leavers: refusal.leavers, ..Default::default() };
        assert_eq!(ask!(rig, Request::HoldLeavers(refused) => Restricted).device_names, ["ben"]);
        assert_eq!(rig.show("ben").device.state, DeviceState::Suspended);

        parking.meant_missions = Some(vec![unit.into()]);
        parking.rows[1].device.is_vouched_for = true;
        assert_eq!(sync(&mut rig, parking).people.resumed, ["ben"]);
        assert_eq!(places(&mut rig, "ben"), [unit]);
    }
}

#[test]
fn a_new_team_keeps_no_leaver_from_being_held_and_only_the_first_roster_founds_unasked() {
    let mut rig = Rig::new(1);
    add_by_name(&mut rig, "desk");
    rig.ask(mark("desk", true)).unwrap();
    let first = sync(&mut rig, led_by("desk", &["ana/blue", "ben/blue", "cem/blue", "dee/blue"]));
    assert_eq!(first.housekeeping.founded, ["blue"]);
    let next = led_by("desk", &["ana/blue", "ben/green", "cem/green"]);
    assert_eq!(rig.ask(Request::SyncRoster(next)).unwrap_err().leavers, [rig.show("dee").device.id]);
}

/// roster-1762. A sync counts a listed phone that is revoked, and a hold does not.
#[test]
fn a_new_team_keeps_no_leaver_from_being_held_where_the_two_limits_differ() {
    let mut rig = Rig::new(1);
    add_by_name(&mut rig, "desk");
    rig.ask(mark("desk", true)).unwrap();
    let rows = Vec::from_iter((0..150).map(|at| format!("p{at}/blue")));
    let mut rows = Vec::from_iter(rows.iter().map(String::as_str));
    sync(&mut rig, led_by("desk", &rows));
    rig.revoke(device("p9"));
    rows.splice(..3, ["p1/green", "p2/green"]);
    let leavers = rig.ask(Request::SyncRoster(led_by("desk", &rows))).unwrap_err().leavers;
    rig.ask(Request::HoldLeavers(RefusedRoster { leavers, ..Default::default() })).unwrap();
    assert_eq!(rig.show("p0").device.state, DeviceState::Suspended);
}

/// roster-1621.
#[test]
fn two_who_leave_a_team_where_all_talk_are_an_ordinary_day_but_four_or_a_server_are_not() {
    let mut rig = Rig::new(1);
    let team = (0..10).map(|at| format!("p{at}/team"));
    let rows = Vec::from_iter(team.chain((10..60).map(|at| format!("p{at}/field"))));
    let rows = Vec::from_iter(["hq/field"].into_iter().chain(rows.iter().map(String::as_str)));
    sync(&mut rig, roster(&rows));
    let (names, join) = (vec!["hq".into()], Some("field".into()));
    rig.ask(Request::ChangeMembers(ChangeMembers { names, join, leads: Some(true), ..Default::default() }))
        .unwrap();
    for (mission, talk) in [("team", Talk::All), ("field", Talk::Leads)] {
        let set = SetMissions { missions: vec![mission.into()], talk: Some(talk), ..Default::default() };
        rig.ask(Request::SetMissions(set)).unwrap();
    }
    let mut objection = |rows: &[&str]| {
        sync(&mut rig, SyncRoster { ended_max: None, dry_run: true, ..roster(rows) }).members.objection
    };
    assert_eq!(objection(&[&rows[..1], &rows[3..]].concat()), None);
    let four_move = [&["hq/field", "p0/field", "p1/field", "p2/field", "p3/field"], &rows[5..]].concat();
    for damaged in [&four_move, &rows[1..], &rows[2..]] {
        assert!(objection(damaged).unwrap().contains("open edges would end"));
    }
}

/// roster-1630
#[test]
fn a_leavers_return_reopens_no_edge_to_someone_whom_the_roster_lacks() {
    let mut rig = Rig::new(1);
    sync(&mut rig, roster(&["ana/red", "ben/red", "cem/red"]));
    rig.ask(Request::AddGrants(rows_for(&[("ana", "ben"), ("ana", "cem")], DAY_MS))).unwrap();
    sync(&mut rig, roster(&["ben/red", "cem/red"]));
    let (names, leave) = (vec!["ben".into()], Some("red".into()));
    rig.ask(Request::ChangeMembers(ChangeMembers { names, leave, ..Default::default() })).unwrap();

    let mut back = roster(&["ana/red", "cem/red"]);
    back.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
    let [first, repeat] = [(); 2].map(|()| sync(&mut rig, back.clone()).members);
    assert_eq!((first.leavers, first.edges.reopened), (1, 1));
    assert_eq!((repeat.leavers, repeat.edges.ended), (0, 0));
    assert_eq!([rig.is_open("ana", "ben"), rig.is_open("ana", "cem")], [false, true]);
}

/// restore-1631
#[test]
fn a_limited_key_still_decides_about_one_whose_return_a_restore_has_left_without_its_card() {
    for is_listed in [true, false] {
        let mut rig = Rig::new(1);
        let [own, other] = ["red", "blue"].map(|mission| {
            let (name, key, missions) = (mission.into(), rig.new_key(), vec![mission.into()]);
            let operator = AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions };
            rig.ask(Request::AddOperator(operator)).unwrap();
            key
        });
        let vouched = |rows: &[&str]| {
            let mut sync = roster(rows);
            sync.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
            Request::SyncRoster(sync)
        };
        rig.ask(vouched(&["ana/red", "ben/red"])).unwrap();
        rig.ask(Request::AddGrants(rows_for(&[("ana", "ben")], DAY_MS))).unwrap();
        let leaving = ask!(rig, vouched(&["ana/red"]) => DevicesAdded);
        rig.await_commit(leaving.members.revocation.unwrap());
        rig.run(seconds(1));
        let backup = rig.backup();
        rig.relays.iter_mut().for_each(|it| it.is_feed_slow = true);
        rig.send(own, vouched(&["ana/red", "ben/red"]));
        rig.run(seconds(1));
        rig.take_over(Some(&backup));
        rig.relays.iter_mut().for_each(|it| (it.is_feed_slow, it.feed_link) = (false, None));
        rig.await_ready();
        rig.run(seconds(1));
        assert_eq!((places(&mut rig, "ben"), rig.is_open("ana", "ben")), (Vec::new(), true));

        assert_eq!(rig.ask_as(other, vouched(&["ben/blue"])).unwrap_err().kind, ErrorKind::Forbidden);
        rig.ask_as(own, vouched(if is_listed { &["ana/red", "ben/red"] } else { &["ana/red"] })).unwrap();
        assert_eq!(rig.is_open("ana", "ben"), is_listed);
        assert_eq!(places(&mut rig, "ben"), Vec::from_iter(is_listed.then_some("red")));
    }
}

/// roster-1632
#[test]
fn a_repeat_of_an_operators_revocation_after_the_syncs_waits_for_the_operators() {
    let mut rig = Rig::new(1);
    sync(&mut rig, roster(&["ana/red", "ben/red"]));
    sync(&mut rig, revoking(&["ben/red"]));
    rig.run(seconds(10));
    let by_sync = sync(&mut rig, revoking(&["ben/red"])).members.revocation.unwrap();
    rig.await_commit(by_sync);
    rig.relays.iter_mut().for_each(|it| it.silent = true);
    let awaited = [(); 2].map(|()| {
        let revocation = rig.restriction(Action::Revoke, vec![device("ana")]);
        ask!(rig, Request::Restrict(revocation) => Restricted).revocation.unwrap().number
    });
    assert_eq!(awaited, [by_sync + 1; 2]);
}
