//! What is answered as done outlasts a restore, whichever relays are heard first.

use postern_admin::*;
use postern_wire::*;

use super::network;
use crate::requests::{DAY_MS, ask, device, device_rows, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

fn custodians(rig: &Rig, device: DeviceId) -> Vec<usize> {
    (0..rig.relays.len()).filter(|at| rig.relays[*at].cards.contains_key(&device)).collect()
}

pub(super) fn silence(rig: &mut Rig, relays: &[usize]) {
    rig.relays.iter_mut().enumerate().for_each(|(at, relay)| relay.silent = relays.contains(&at));
}

#[test]
fn a_change_is_pending_until_two_custodians_have_it() {
    let mut rig = network();
    let (invite, key) = (rig.add_devices("m", &["a"]).remove(0).invite, rig.new_key());
    let requests = [
        Request::AddGrants(grant_rows(&[("b", "c")])),
        Request::AddDevices(device_rows("m", &["d"])),
        Request::Reinvite { name: "b".into(), invite_valid_ms: None },
        Request::ReplaceDevice {
            request: RequestId([1; 16]),
            name: "d".into(),
            reason: String::new(),
            shown: None,
            is_broken: false,
        },
        Request::AddOperator(AddOperator {
            name: "olga".into(),
            key,
            role: Role::Viewer,
            valid_ms: DAY_MS,
            missions: Vec::new(),
        }),
    ];
    silence(&mut rig, &[1, 2]);
    // A repeat has nothing to log, and is no less pending.
    for request in requests.iter().chain(&requests) {
        assert_eq!(rig.ask(request.clone()).unwrap_err().kind, ErrorKind::Unavailable, "{request:?}");
    }
    assert_eq!(rig.join(enrolment(&invite, key)), Err(pb::Reason::Busy));
    silence(&mut rig, &[2]);
    requests.into_iter().for_each(|request| _ = rig.ask(request).unwrap());
    rig.join(enrolment(&invite, key)).unwrap();
}

#[test]
fn a_custodian_that_missed_a_change_does_not_speak_for_its_partition() {
    let mut rig = Rig::new(4);
    let id = rig.add_devices("m", &["a"])[0].id;
    let (backup, own) = (rig.backup(), custodians(&rig, id));
    silence(&mut rig, &own[..1]);
    let late = rig.add_devices("m", &["late"]).remove(0);
    let reached = rig.relays[own[0]].cursors.clone();
    rig.take_over(Some(&backup));
    rig.relays[own[0]].restart();
    silence(&mut rig, &own[1..]);
    rig.run(seconds(6));
    // Nor does a later leader, to whom the other relays show only new numbers.
    rig.take_over(Some(&rig.backup()));

    let by_mission = rig.restriction(Action::Revoke, vec![Target::Mission { line: 0, name: "m".into() }]);
    let by_name = rig.restriction(Action::Revoke, vec![device("late")]);
    // Only previews, since the requests themselves would be kept.
    for restrict in [by_mission.clone(), by_name] {
        let request = Request::Restrict(Restrict { preview: true, ..restrict });
        assert_eq!(rig.ask(request).unwrap_err().kind, ErrorKind::Unavailable);
    }
    assert!(rig.has_problem("restoring"));
    // A sender would take a directory that is called complete for proof that it has no grant.
    assert_eq!(rig.relays[own[0]].cursors, reached);
    let number = rig.revoke(device("a"));

    silence(&mut rig, &[]);
    rig.await_commit(number);
    let key = rig.new_key();
    rig.join(enrolment(&late.invite, key)).unwrap();
    rig.run(seconds(1));
    assert!(
        matches!(rig.ask(Request::Restrict(by_mission)), Ok(Response::Restricted(it)) if it.devices == 2)
    );
    assert!(!rig.has_problem("restoring"));
    assert!(rig.relays[own[0]].cursors > reached);
}

#[test]
fn a_leader_that_lost_nothing_waits_for_no_custodian() {
    let mut rig = Rig::new(4);
    let id = rig.add_devices("m", &["a"])[0].id;
    let own = custodians(&rig, id);
    silence(&mut rig, &own);
    rig.take_over(Some(&rig.backup()));
    let by_mission = rig.restriction(Action::Revoke, vec![Target::Mission { line: 0, name: "m".into() }]);
    let link = rig.send(rig.operator, Request::Restrict(by_mission));
    assert!(matches!(rig.answer(link, seconds(3)), Some(Step::Finished(Ok(_)))));
}

/// The backup is from a branch that was given up, so its own last revocation needs a new number.
#[test]
fn a_backup_from_a_branch_that_was_given_up_takes_no_committed_number() {
    let order = |rig: &mut Rig, action, name| {
        let restrict = rig.restriction(action, vec![device(name)]);
        ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap().number
    };
    let mut rig = network();
    order(&mut rig, Action::Suspend, "a");
    let number = order(&mut rig, Action::Suspend, "b");
    rig.await_commit(number);
    let common = rig.backup();
    silence(&mut rig, &[0, 1, 2]);
    order(&mut rig, Action::Suspend, "b");
    let branch = rig.backup();

    rig.take_over(Some(&common));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[]);
    order(&mut rig, Action::Resume, "a");
    let number = order(&mut rig, Action::Resume, "b");
    rig.await_commit(number);
    rig.take_over(Some(&branch));
    assert_ne!(rig.show("a").device.state, DeviceState::Suspended);
    assert_eq!(rig.show("b").device.state, DeviceState::Suspended);
    let summaries = [3, 4, 5].map(|number| rig.revocation(number, seconds(30)).summary);
    assert_eq!(summaries, ["resume 1 device", "resume 1 device", "suspend 1 device"]);
    let audit = ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items;
    let suspensions =
        audit.iter().filter(|entry| entry.action == "suspend").filter_map(|entry| entry.revocation);
    assert_eq!(suspensions.collect::<Vec<_>>(), [5, 2, 1]);
}

#[test]
fn a_wiped_relay_is_no_witness_until_its_cards_have_come() {
    let mut rig = network();
    let backup = rig.backup();
    silence(&mut rig, &[0]);
    rig.add_devices("m", &["late"]);
    rig.run(seconds(1));
    // It has had a checkpoint on its new disk, and nothing from its feed.
    let wiped = &mut rig.relays[1];
    (wiped.cards, wiped.grants, wiped.cursors) = Default::default();
    rig.take_over(Some(&backup));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[2]);
    rig.run(seconds(8));
    assert!(rig.relays.iter().all(|relay| relay.cursors.is_empty() || relay.leased_at.is_none()));

    silence(&mut rig, &[]);
    rig.await_ready();
    rig.show("late");
}

#[test]
fn no_number_is_given_twice_once_wall_clocks_have_been_ahead() {
    let mut rig = network();
    let highest = |rig: &Rig, at: usize| *rig.relays[at].cursors.values().max().unwrap();
    // After a long gap the wall clocks number the directory. Then they are mended.
    rig.wall_skew_ms = DAY_MS as i64;
    for relay in &mut rig.relays {
        relay.restart();
        relay.wall_skew_ms = DAY_MS as i64;
    }
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(3));
    rig.ask(Request::ConfirmClocks { now: rig.true_time() + seconds(86_400) }).unwrap();
    rig.run(seconds(2));
    rig.wall_skew_ms = 0;
    rig.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = 0);
    rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap();
    rig.run(seconds(2));
    assert!(highest(&rig, 0) > (rig.true_time().0 + DAY_MS / 2) * 1024);

    let backup = rig.backup();
    silence(&mut rig, &[0, 1]);
    rig.ask(Request::AddDevices(device_rows("m", &["d", "e", "f", "g", "h", "i"]))).unwrap_err();
    let lost = highest(&rig, 2);
    rig.roll_back_unawares(&backup);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[2]);
    rig.run(seconds(6));
    assert!(highest(&rig, 0) > lost, "a phone that has had {lost} would pass over the next changes");
}
