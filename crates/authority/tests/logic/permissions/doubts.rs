//! Doubt holds mail.

use super::*;
use crate::requests::{device, device_rows, edge, enrolment, grant_rows};

/// `name/id/mission`, where a leaver has no mission.
fn rows(rows: &[&str]) -> Vec<RosterRow> {
    let row = |row: &&str| {
        let [name, person, mission] = Vec::from_iter(row.split('/').map(String::from)).try_into().unwrap();
        let (has_left, may_be_namesake) = (mission.is_empty(), person.is_empty());
        RosterRow {
            device: DeviceRow { name, person, mission, has_left, may_be_namesake, ..Default::default() },
            leads: None,
        }
    };
    rows.iter().map(row).collect()
}

fn sync_of(listed: &[&str]) -> SyncRoster {
    let (meant_missions, ended_max) = (Some(Vec::new()), Some(usize::MAX));
    SyncRoster { rows: rows(listed), meant_missions, ended_max, ..Default::default() }
}

fn sync(rig: &mut Rig, sync: SyncRoster) -> DevicesAdded {
    let Response::DevicesAdded(synced) = rig.obey(Request::SyncRoster(sync)) else { panic!() };
    synced
}

fn refuse_rows(rig: &mut Rig, rows: Vec<RosterRow>) -> Restricted {
    let refused = RefusedRoster { refusal: "a bad cell".into(), rows, ..Default::default() };
    let Response::Restricted(held) = rig.obey(Request::HoldLeavers(refused)) else { panic!() };
    held
}

fn refuse(rig: &mut Rig, leavers: &[&str]) -> Restricted {
    refuse_rows(rig, rows(leavers))
}

const STAFF: [&str; 5] = ["hq/E1/ridge", "ana/E2/ridge", "ben/E3/ridge", "cy/E4/ridge", "dee/E5/ridge"];

/// They all talk. Also returns their invites, in the order of the names.
fn staffed(staff: &[&str]) -> (Rig, Vec<DeviceInvite>) {
    let mut rig = Rig::new(1);
    let invites = sync(&mut rig, sync_of(staff)).invites;
    rig.set(rule("ridge", Talk::All));
    (rig, invites)
}

fn joins(rig: &mut Rig, invite: &DeviceInvite) -> bool {
    let key = rig.new_key();
    rig.join(enrolment(&invite.invite, key)).is_ok()
}

#[test]
fn a_refused_roster_holds_its_leavers_mail_until_a_sync_settles_it_either_way() {
    let (mut rig, _) = staffed(&STAFF);
    let mail = ["ana", "ben", "cy"].map(|it| rig.mail("hq", it));
    assert_eq!(refuse(&mut rig, &["ana/E2/", "ben/E3/", "gone/E9/"]).device_names, ["ana", "ben"]);
    rig.take_over(None);
    rig.run(seconds(15));
    rig.await_ready();
    assert_eq!(mail.map(|it| rig.hands_over(it)), [false, false, true], "permit-950");
    assert!(rig.problem("roster_refused").unwrap().contains("a bad cell"));
    assert!(rig.problem("mail_held").unwrap().contains("ana, ben"));

    let mut mended = STAFF;
    mended[2] = "ben/E3/";
    assert_eq!(sync(&mut rig, sync_of(&mended)).people.resumed, ["ana"]);
    assert_eq!(mail.map(|it| rig.hands_over(it)), [true, false, true]);
    assert_eq!([rig.problem("roster_refused"), rig.problem("mail_held")], [None, None]);
    sync(&mut rig, sync_of(&STAFF));
    assert!(rig.hands_over(mail[1]), "his return must not find him suspended");
}

#[test]
fn a_damaged_file_suspends_nobody() {
    let (mut rig, _) = staffed(&STAFF);
    let slipped_ids = ["ana/E3/", "ben/E4/"];
    for leavers in [&["ana/E2/", "ben/E3/", "cy/E4/"][..], &slipped_ids, &["ana/E77/"]] {
        assert_eq!(refuse(&mut rig, leavers).devices, 0);
        assert_eq!(rig.problem("mail_held"), None);
        assert!(rig.problem("roster_refused").is_some());
    }
    let (mut rig, _) = staffed(&STAFF[..2]);
    assert_eq!(refuse(&mut rig, &["hq/E1/", "ana/E2/"]).devices, 0);
}

#[test]
fn a_sync_lifts_no_suspension_by_name_and_no_hold_on_a_guess() {
    let (mut rig, _) = staffed(&STAFF);
    let mail = ["ana", "ben"].map(|it| rig.mail("hq", it));
    let mut leavers = rows(&["ana/E2/", "ben/E3/"]);
    leavers[1].device.columns = vec![7];
    refuse_rows(&mut rig, leavers);
    let by_name = rig.restriction(Action::Suspend, vec![device("ana")]);
    rig.obey(Request::Restrict(by_name));
    // This file has lost the column that said that ben has left.
    assert_eq!(sync(&mut rig, sync_of(&STAFF)).people.kept_out.len(), 1);
    assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 2]);
    assert!(rig.problem("roster_rows_kept_out").unwrap().contains("ben"));
}

#[test]
fn a_row_without_an_id_gives_a_joined_phone_no_mission() {
    let (mut rig, invites) = staffed(&["hq//ridge", "hq//harbour", "ana//ridge", "ben//ridge"]);
    rig.set(rule("harbour", Talk::All));
    assert!(joins(&mut rig, &invites[0]));
    let (mail, moved) = (rig.mail("hq", "ana"), ["hq//ridge", "hq//harbour", "ana//harbour", "ben//harbour"]);
    let slip = rig.ask(Request::SyncRoster(sync_of(&["hq//ridge", "hq//harbour", "ana//#NV", "ben//ridge"])));
    assert!(slip.unwrap_err().message.contains("--new-mission") && rig.hands_over(mail));
    assert_eq!(sync(&mut rig, sync_of(&moved)).people.kept_out.len(), 1, "permit-951");
    assert_eq!(["ana", "ben"].map(|it| rig.show(it).device.mission), ["", "harbour"]);
    assert!(!rig.hands_over(mail) && rig.problem("roster_rows_kept_out").is_some());

    let mut vouched = sync_of(&moved);
    vouched.rows.iter_mut().for_each(|it| it.device.is_vouched_for = true);
    sync(&mut rig, vouched);
    assert!(rig.hands_over(mail) && rig.problem("roster_rows_kept_out").is_none());
}

#[test]
fn a_sync_makes_a_mission_that_may_be_a_slip_only_if_it_is_told_to() {
    let (mut rig, _) = staffed(&STAFF);
    let with = |row| sync_of(&[&STAFF[..4], &[row]].concat());
    for row in ["dee/E5/#NV", "dee/E5/Onbekend", "eli/E6/Err:502", "eli/E6/undefined", "eli/E6/{{team}}"] {
        let refusal = rig.ask(Request::SyncRoster(with(row))).unwrap_err();
        assert!(refusal.message.contains("--new-mission"), "permit-952: {refusal}");
    }
    sync(&mut rig, SyncRoster { meant_missions: Some(vec!["#ops".into()]), ..with("dee/E5/#OPS") });
    sync(&mut rig, with("dee/E5/#OPS"));
    assert_eq!(sync(&mut rig, with("eli/E6/Research & Development (Köln)")).added, 1);
}

#[test]
fn those_who_only_drop_a_mission_are_no_leavers() {
    let trainees = STAFF.map(|it| it.replace("ridge", "training"));
    let (mut rig, _) = staffed(&Vec::from_iter(trainees.iter().map(|it| &**it).chain(STAFF)));
    let synced = sync(&mut rig, SyncRoster { ended_max: None, ..sync_of(&STAFF) });
    assert_eq!((synced.members.left, synced.members.leavers), (5, 0), "permit-953");
}

#[test]
fn a_leavers_unused_invite_joins_only_once_she_is_back() {
    let (mut rig, invites) = staffed(&STAFF);
    sync(&mut rig, sync_of(&STAFF[..4]));
    refuse(&mut rig, &["cy/E4/"]);
    assert_eq!([2, 3].map(|at| joins(&mut rig, &invites[at])), [false; 2], "permit-954");
    sync(&mut rig, sync_of(&STAFF));
    assert_eq!([2, 3].map(|at| joins(&mut rig, &invites[at])), [true; 2]);
}

#[test]
fn a_revocation_that_may_be_a_late_repeat_destroys_nothing_of_the_next_phones() {
    let (mut rig, _) = staffed(&STAFF);
    let replacement = rig.replacement("ana", false);
    rig.obey(replacement);
    let mail = rig.mail("hq", "ana");
    let mut late = rig.restriction(Action::Revoke, vec![device("ana"), device("ben")]);
    late.selection.may_be_late = true;
    let Response::Restricted(hit) = rig.obey(Request::Restrict(late)) else { panic!() };
    assert_eq!(hit.only_suspended, ["ana"], "permit-955");
    assert_eq!(
        ["ana", "ben"].map(|it| rig.show(it).device.state),
        [DeviceState::Suspended, DeviceState::Revoked]
    );
    assert!(!rig.hands_over(mail) && rig.problem("mail_held").is_some());

    let resumption = rig.restriction(Action::Resume, vec![device("ana")]);
    rig.obey(Request::Restrict(resumption));
    assert!(rig.hands_over(mail) && rig.problem("mail_held").is_none());
}

#[test]
fn a_rule_ends_no_more_edges_than_were_agreed_to() {
    let (mut rig, _) = staffed(&STAFF);
    let narrowing =
        |most| Request::SetMissions(SetMissions { ended_max: Some(most), ..rule("ridge", Talk::None) });
    assert!(rig.ask(narrowing(19)).is_err() && rig.is_open("hq", "ana"));
    rig.obey(narrowing(20));
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_revocation_that_may_be_a_late_repeat_destroys_nothing_on_an_edge_that_was_granted_again() {
    let (mut rig, _) = staffed(&STAFF);
    rig.revoke(edge("hq", "ana"));
    rig.obey(Request::AddGrants(AddGrants { regrant: true, ..grant_rows(&[("hq", "ana")]) }));
    let mail = ["ana", "ben"].map(|it| rig.mail("hq", it));
    let mut late = rig.restriction(Action::Revoke, vec![edge("hq", "ana"), edge("hq", "ben")]);
    late.selection.may_be_late = true;
    let Response::Restricted(hit) = rig.obey(Request::Restrict(late)) else { panic!() };
    assert_eq!(hit.only_suspended, ["hq:ana"], "permit-957");
    assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 2]);
    assert!(rig.problem("mail_held").unwrap().contains("hq:ana"));

    let resumption = rig.restriction(Action::Resume, vec![edge("hq", "ana")]);
    rig.obey(Request::Restrict(resumption));
    assert_eq!(mail.map(|it| rig.hands_over(it)), [true, false]);
    assert_eq!(rig.problem("mail_held"), None);
}

#[test]
fn a_refusal_names_whom_the_file_lacks_only_if_nothing_suggests_damage() {
    let (mut rig, _) = staffed(&STAFF);
    let mut leavers = |staying: usize| {
        let sync = sync_of(&[&STAFF[..staying], &["dee/E5/harbour"]].concat());
        rig.ask(Request::SyncRoster(sync)).unwrap_err().leavers
    };
    let (of_whole_file, of_cut_file) = (leavers(3), leavers(1));
    let lacked_and_parked = ["cy", "dee"].map(|it| rig.show(it).device.id).into();
    assert_eq!((of_whole_file, of_cut_file), (lacked_and_parked, vec![]), "permit-958");
}

#[test]
fn an_import_makes_a_mission_that_may_be_a_slip_only_if_it_is_told_to() {
    let mut rig = Rig::new(1);
    let import = |name, meant: &[&str]| {
        let meant_missions = Some(meant.iter().map(|it| it.to_string()).collect());
        Request::AddDevices(AddDevices { meant_missions, ..device_rows("#NV", &[name]) })
    };
    assert!(rig.ask(import("ana", &[])).unwrap_err().message.contains("--new-mission"), "permit-990");
    rig.obey(import("ana", &["#NV"]));
    rig.obey(import("ben", &[]));
}

#[test]
fn to_dismiss_a_refused_roster_frees_nobody() {
    let (mut rig, _) = staffed(&STAFF);
    let mail = rig.mail("hq", "ana");
    refuse(&mut rig, &["ana/E2/"]);
    for _ in 0..2 {
        rig.ask(Request::DismissRoster).unwrap();
        assert_eq!(rig.problem("roster_refused"), None, "permit-991");
    }
    assert!(!rig.hands_over(mail) && rig.problem("mail_held").is_some());
}
