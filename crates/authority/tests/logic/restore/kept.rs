//! Whatever `revoke --yes` a restored authority cannot carry out at once, it carries out before the first lease.

use postern_admin::*;
use postern_wire::PublicKey;

use super::confirmed::silence;
use crate::operators::add_operator;
use crate::requests::{DAY_MS, device, device_rows};
use crate::rig::{Rig, seconds};

fn network() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["ana", "ben"]);
    rig
}

fn restore(rig: &mut Rig, backup: &[u8], silent: &[usize]) {
    rig.run(seconds(1));
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    silence(rig, silent);
    rig.take_over(Some(backup));
    rig.run(seconds(5));
}

/// The caller then goes away. Returns whether it was told that the request is kept.
fn revoke_as(rig: &mut Rig, key: PublicKey, targets: Vec<Target>) -> bool {
    let restrict = rig.restriction(Action::Revoke, targets);
    let link = rig.send(key, Request::Restrict(restrict));
    let answer = rig.answer(link, seconds(1));
    matches!(answer, Some(Step::Finished(Err(error))) if error.message.contains("the request is kept"))
}

/// Another node leads, and every relay is back.
fn revocations_in_first_lease(rig: &mut Rig) -> u64 {
    rig.elect();
    silence(rig, &[]);
    let deadline = rig.now + seconds(30);
    while rig.relays[0].leased_at.is_none() {
        assert!(rig.now < deadline, "no lease came");
        rig.step();
    }
    rig.relays[0].checkpoint().revocation
}

#[test]
fn a_key_that_was_added_renewed_or_promoted_after_the_backup_revokes() {
    for earlier in [None, Some((Role::Admin, 2_000)), Some((Role::Viewer, DAY_MS))] {
        let mut rig = network();
        let key = match earlier {
            Some((role, valid_ms)) => add_operator(&mut rig, "kim", role, valid_ms),
            None => rig.new_key(),
        };
        rig.run(seconds(5));
        let backup = rig.backup();
        let (name, missions) = ("kim".into(), Vec::new());
        rig.ask(Request::AddOperator(AddOperator {
            name,
            key,
            role: Role::Admin,
            valid_ms: DAY_MS,
            missions,
        }))
        .unwrap();
        restore(&mut rig, &backup, &[0, 1, 2]);
        revoke_as(&mut rig, key, vec![device("ben")]);
        assert_eq!(revocations_in_first_lease(&mut rig), 1, "{earlier:?}");
        assert_eq!(rig.show("ben").device.state, DeviceState::Revoked);
    }
}

#[test]
fn strangers_and_viewers_achieve_nothing_and_crowd_no_known_key_out() {
    let mut rig = network();
    let viewer = add_operator(&mut rig, "vic", Role::Viewer, DAY_MS);
    let backup = rig.backup();
    restore(&mut rig, &backup, &[1, 2]);
    let kept = (0..1_030).filter(|_| {
        let stranger = rig.new_key();
        revoke_as(&mut rig, stranger, vec![device("ana")])
    });
    assert_eq!(kept.count(), 1_024);
    for (key, name) in [(viewer, "ana"), (rig.operator, "ben")] {
        revoke_as(&mut rig, key, vec![device(name)]);
    }
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
    assert_eq!(
        ["ana", "ben"].map(|name| rig.show(name).device.state),
        [DeviceState::Invited, DeviceState::Revoked]
    );
}

#[test]
fn what_a_closed_log_cannot_select_yet_is_kept() {
    let mission = Target::Mission { line: 0, name: "m".into() };
    for targets in [vec![device("ana"), device("ben")], vec![mission], vec![device("ana"), device("late")]] {
        let mut rig = network();
        let number = rig.revoke(device("ben"));
        rig.await_commit(number);
        let backup = rig.backup();
        rig.add_devices("other", &["cy"]);
        silence(&mut rig, &[0, 1]);
        rig.ask(Request::AddDevices(device_rows("m", &["late"]))).unwrap_err();
        restore(&mut rig, &backup, &[2]);
        let operator = rig.operator;
        assert!(revoke_as(&mut rig, operator, targets.clone()), "{targets:?}");
        assert_eq!(revocations_in_first_lease(&mut rig), 2);
        assert_eq!(rig.show("ana").device.state, DeviceState::Revoked);
    }
}

#[test]
fn a_revocation_is_kept_while_a_relay_is_amid_its_answer() {
    let mut rig = network();
    let (backup, operator) = (rig.backup(), rig.operator);
    rig.add_devices("m", &["late"]);
    restore(&mut rig, &backup, &[2]);
    (rig.relays[2].silent, rig.relays[2].dies_when_recalled) = (false, true);
    rig.run(seconds(1));
    revoke_as(&mut rig, operator, vec![device("ana")]);
    assert_eq!(rig.status().revocation, 0, "it was not held up");
    rig.relays[2].dies_when_recalled = false;
    assert_eq!(revocations_in_first_lease(&mut rig), 1);
}

#[test]
fn a_request_is_judged_once_whatever_its_key_becomes() {
    for earlier in [None, Some((Role::Admin, 2_000)), Some((Role::Issuer, DAY_MS))] {
        let mut rig = network();
        let key = match earlier {
            Some((role, valid_ms)) => add_operator(&mut rig, "kim", role, valid_ms),
            None => rig.new_key(),
        };
        rig.run(seconds(5));
        let backup = rig.backup();
        restore(&mut rig, &backup, &[1, 2]);
        revoke_as(&mut rig, key, vec![device("ben")]);
        let log = rig.backup();
        assert_eq!(revocations_in_first_lease(&mut rig), 0, "{earlier:?}");
        let (name, role, missions) = ("kim".into(), Role::Admin, Vec::new());
        rig.ask(Request::AddOperator(AddOperator { name, key, role, valid_ms: DAY_MS, missions })).unwrap();

        restore(&mut rig, &log, &[1, 2]);
        assert_eq!(revocations_in_first_lease(&mut rig), 0, "{earlier:?}");
    }
}

#[test]
fn the_audit_trail_says_why_a_kept_request_was_refused() {
    let mut rig = network();
    let (backup, operator) = (rig.backup(), rig.operator);
    restore(&mut rig, &backup, &[1, 2]);
    revoke_as(&mut rig, operator, vec![device("nobody")]);
    assert_eq!(revocations_in_first_lease(&mut rig), 0);
    let trail = format!("{:?}", rig.ask(Request::Audit(AuditQuery::default())).unwrap());
    assert!(trail.contains("refuse kept request") && trail.contains("nobody"), "{trail}");
}

#[test]
fn a_last_name_that_may_be_cut_short_is_only_suspended() {
    use DeviceState::{Invited, Revoked, Suspended};
    // With one relay silent, a closed log revokes plain names at once.
    for silent in [&[1, 2][..], &[2]] {
        for (newer, expected) in [("UNIT-12", [Revoked, Suspended]), ("unit-2", [Revoked, Revoked])] {
            let mut rig = network();
            rig.add_devices("m", &["unit-1"]);
            let backup = rig.backup();
            rig.add_devices("m", &[newer]);
            restore(&mut rig, &backup, silent);
            let mut restrict = rig.restriction(Action::Revoke, vec![device("ben"), device("unit-1")]);
            restrict.selection.open_end = Some("unit-1".into());
            rig.send(rig.operator, Request::Restrict(restrict.clone()));
            rig.run(seconds(1));
            assert_eq!(revocations_in_first_lease(&mut rig), if expected[1] == Revoked { 1 } else { 2 });
            assert_eq!(["ben", "unit-1"].map(|name| rig.show(name).device.state), expected);
            assert_eq!(rig.show(newer).device.state, Invited);
            match rig.ask(Request::Restrict(restrict)) {
                Ok(_) => assert_eq!(expected[1], Revoked),
                Err(error) => assert!(error.message.contains("has at most been suspended"), "{error}"),
            }
        }
    }
}

#[test]
fn nothing_that_a_key_asks_overtakes_its_kept_revocation() {
    for is_asked_once_informed in [false, true] {
        let mut rig = network();
        let kim = add_operator(&mut rig, "kim", Role::Admin, DAY_MS);
        let backup = rig.backup();
        rig.add_devices("m", &["late"]);
        restore(&mut rig, &backup, &[1, 2]);
        let revoke = |name: &str| Request::RevokeOperator { name: name.into(), reason: String::new() };
        rig.send(rig.operator, revoke("kim"));
        rig.run(seconds(1));
        // The caller's link ends.
        rig.elect();
        silence(&mut rig, if is_asked_once_informed { &[2] } else { &[1, 2] });
        rig.run(seconds(8));
        revoke_as(&mut rig, kim, vec![device("ben")]);
        rig.send(kim, revoke("first"));
        rig.run(seconds(1));
        assert_eq!(revocations_in_first_lease(&mut rig), 1);
        assert_eq!(rig.show("ben").device.state, DeviceState::Invited);
        let link = rig.send(kim, Request::WhoAmI);
        assert!(matches!(rig.answer(link, seconds(2)), Some(Step::Finished(Err(_)))));
    }
}
