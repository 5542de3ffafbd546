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
