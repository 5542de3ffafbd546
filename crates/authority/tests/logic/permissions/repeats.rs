//! No command says done while a restriction that it asks for is pending, and no repeat does a second harm.

use super::*;
use crate::requests::device;

#[track_caller]
fn assert_pending(rig: &mut Rig, number: Option<u64>) {
    assert_eq!(rig.revocation(number.expect("it says done"), seconds(0)).state, CommitState::Pending);
}

#[test]
fn a_repeated_sync_waits_for_its_first_attempt() {
    let mut rig = ridge();
    rig.grant(&[("hq", "ana"), ("hq", "ben")]);
    rig.relays[0].silent = true;
    for _ in 0..2 {
        let sync = rig.sync_of(grant_rows(&[("hq", "ben")]));
        let number = ask!(rig, sync => GrantsAdded).revocation;
        assert_pending(&mut rig, number);
    }
}

#[test]
fn a_repeated_undoing_waits_for_its_first_attempt() {
    let mut rig = ridge();
    let kim = rig.operator_named("kim");
    rig.ask_as(kim, Request::AddDevices(device_rows("ridge", &["cem"]))).unwrap();
    rig.ask_as(kim, regroup("ana", None, Some(("harbour", false)))).unwrap();
    let first = rig.revoke(device("cem"));
    rig.await_commit(first);
    rig.relays[0].silent = true;
    let [first, repeat] = [(); 2].map(|()| rig.restriction_of_key(Action::Revoke, "kim"));
    let number = ask!(rig, first => Restricted).revocation.unwrap().number;
    assert_pending(&mut rig, Some(number));
    rig.ask(repeat).unwrap();
    assert_eq!(rig.revocation(number, seconds(0)).state, CommitState::Committed);
}

#[test]
fn a_repeated_leaving_still_tells_of_the_edges_that_stay_open() {
    let mut rig = ridge();
    rig.grant(&[("hq", "ana")]);
    for _ in 0..2 {
        assert_eq!(ask!(rig, regroup("ana", Some("ridge"), None) => MembersChanged).edges.kept, 1);
    }
}

#[test]
fn new_phones_for_a_list_wait_for_the_old_ones_revocation() {
    let mut rig = ridge();
    rig.relays[0].silent = true;
    rig.revoke(device("ana"));
    for _ in 0..2 {
        let request = RequestId(rig.entropy.bytes());
        let replace = Request::ReplaceRevoked { request, names: vec!["ana".into()], reason: String::new() };
        let number = ask!(rig, replace => DevicesAdded).members.revocation;
        assert_pending(&mut rig, number);
    }
}

#[test]
fn a_preview_tells_of_a_replacement_that_may_be_repeated() {
    let mut rig = ridge();
    let is_unfinished = |rig: &mut Rig| {
        let preview = ask!(rig, Request::preview_replacement("ana".into(), false) => Device);
        preview.slow_replacement.map(|it| it.is_unfinished)
    };
    let quick = rig.replacement("ana", false);
    let Response::DeviceReplaced(quick) = rig.obey(quick) else { panic!("another answer") };
    assert_eq!(is_unfinished(&mut rig), Some(false));
    rig.await_commit(quick.revocation);
    assert_eq!(is_unfinished(&mut rig), None);

    rig.relays[0].silent = true;
    let slow = rig.replacement("ana", false);
    let number = ask!(rig, slow => DeviceReplaced).revocation;
    assert_eq!(is_unfinished(&mut rig), Some(true));
    rig.run(seconds(12));
    assert_eq!(is_unfinished(&mut rig), Some(true));
    rig.await_commit(number);
    assert_eq!(is_unfinished(&mut rig), Some(false));
}

#[test]
fn a_replacement_that_names_the_phone_by_its_id_can_be_repeated() {
    let mut rig = Rig::new(1);
    let name = rig.add_devices("ridge", &["ana"])[0].id.to_string();
    let (request, reason) = (postern_wire::RequestId([1; 16]), String::new());
    let replace = Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false };
    assert_eq!(rig.ask(replace.clone()).unwrap(), rig.ask(replace).unwrap());
}

fn with_plan(mut request: Request) -> Request {
    request.ask_for_plan();
    request
}

#[test]
fn a_pending_addition_keeps_its_counts_under_a_new_leader_until_they_are_heard() {
    let mut rig = ridge();
    let requests = [
        Request::AddDevices(device_rows("ridge", &["cy", "dee"])),
        Request::AddGrants(grant_rows(&[("hq", "ana"), ("hq", "ben")])),
        regroup("ana", None, Some(("dam", false))),
    ];
    let count = |answer| match answer {
        Response::DevicesAdded(it) => it.added,
        Response::GrantsAdded(it) => it.granted,
        Response::MembersChanged(it) => it.joined,
        other => panic!("{other:?}"),
    };
    for (request, due) in requests.map(with_plan).into_iter().zip([2, 2, 1]) {
        rig.relays.iter_mut().for_each(|it| it.silent = true);
        assert_eq!(rig.ask(request.clone()).unwrap_err().kind, ErrorKind::Unavailable);
        rig.relays.iter_mut().for_each(|it| it.silent = false);
        for due in [due, 0] {
            rig.elect();
            rig.await_ready();
            assert_eq!(count(rig.obey(request.clone())), due, "permit-212");
        }
    }
}

/// More commands come between than there are cards for plans.
#[test]
fn a_pending_leaving_keeps_its_counts_for_a_repeat_that_comes_hours_later() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let leaving = with_plan(regroup("ana", Some("ridge"), None));
    rig.relays[0].silent = true;
    let number = ask!(rig, leaving.clone() => MembersChanged).revocation;
    assert_pending(&mut rig, number);
    rig.relays[0].silent = false;
    rig.run(seconds(15));
    for at in 0..600 {
        rig.ask(with_plan(Request::AddDevices(device_rows("dam", &[format!("d{at}")])))).unwrap();
    }
    rig.now = rig.now + seconds(3 * 3_600);
    rig.run(seconds(30));
    rig.elect();
    rig.await_ready();
    for due in [(1, 4), (0, 0)] {
        let done = ask!(rig, leaving.clone() => MembersChanged);
        assert_eq!((done.left, done.edges.ended), due, "permit-212");
    }
}

/// The answers to a roster with one leaver, which is sent twice more, hours after a commit that nobody has heard of.
fn late_roster(ask: fn(&mut Rig, &Request) -> Result<Response, Error>) -> [DevicesAdded; 2] {
    let mut rig = ridge();
    let sync = with_plan(roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
    rig.relays.iter_mut().for_each(|it| it.silent = true);
    assert_eq!(ask(&mut rig, &sync).unwrap_err().kind, ErrorKind::Unavailable);
    rig.relays.iter_mut().for_each(|it| it.silent = false);
    rig.run(seconds(15));
    rig.now = rig.now + seconds(3 * 3_600);
    rig.run(seconds(30));
    [(); 2].map(|()| DevicesAdded::from_response(ask(&mut rig, &sync).unwrap()).unwrap())
}

#[test]
fn the_next_sync_of_the_same_file_reports_no_leaver_again() {
    assert_eq!(late_roster(|rig, it| rig.ask(it.clone())).map(|it| it.members.leavers), [0, 0]);
}

#[test]
fn a_roster_that_comes_again_hours_later_tells_once_what_its_unanswered_run_did() {
    let answers = late_roster(|rig, it| rig.ask(it.clone()));
    assert_eq!(answers.map(|it| it.earlier_run.map(|it| it.leavers)), [Some(1), None], "permit-751");
}

#[test]
fn a_pending_roster_keeps_its_counts_for_a_repeat_under_its_key_that_comes_hours_later() {
    let answers = late_roster(|rig, it| super::unanswered::ask_once(rig, 1, it));
    assert_eq!(answers.map(|it| (it.members.leavers, it.earlier_run)), [(1, None), (0, None)], "permit-751");
}

#[test]
fn a_change_that_a_full_disk_refuses_spends_none_of_its_reserve() {
    let mut rig = ridge();
    let names = Vec::from_iter((0..2_000).map(|at| format!("phone-{at}")));
    rig.add_devices("dam", &names);
    rig.authority.hear_disk(rig.nodes[1].key, Some(2 << 20));
    let leaving = ChangeMembers { names, leave: Some("dam".into()), ..Default::default() };
    let before = rig.applied.len();
    assert!(rig.ask(with_plan(Request::ChangeMembers(leaving))).unwrap_err().message.contains("too full"));
    rig.run(seconds(1));
    let has_plan = |it: &postern_authority::Command| it.0.windows(8).any(|it| it == b"kept_out");
    assert!(!rig.applied[before..].iter().any(has_plan), "permit-533");
}

#[test]
fn a_preview_counts_the_kept_edges_of_those_who_have_left_already() {
    for names in [&["ana"][..], &["ana", "ben"]] {
        let mut rig = ridge();
        rig.set(rule("ridge", Talk::All));
        rig.grant(&[("hq", "ana")]);
        rig.obey(regroup("ana", Some("ridge"), None));
        let [shown, done] = [true, false].map(|dry_run| {
            let names = names.iter().map(|it| it.to_string()).collect();
            let leave = ChangeMembers { names, leave: Some("ridge".into()), dry_run, ..Default::default() };
            let edges = ask!(rig, Request::ChangeMembers(leave) => MembersChanged).edges;
            (edges.kept, edges.ended)
        });
        assert_eq!([shown, done], [(1, 2 * (names.len() - 1)); 2]);
    }
}
