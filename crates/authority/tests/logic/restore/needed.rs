//! A restored log does not go on without `r2` while that may be the last relay to have something confirmed.

use postern_admin::{DeviceState, ErrorKind, Request, WriteOff};

use super::confirmed::silence;
use super::network;
use crate::requests::device;
use crate::rig::{Rig, seconds};

fn marked_backup(rig: &mut Rig) -> Vec<u8> {
    let mut marked = Vec::new();
    postern_authority::Snapshot::read(&rig.backup()[..]).unwrap().into_backup().write(&mut marked).unwrap();
    marked
}

/// `r0` has missed the revocation of `b`, `r1` is back on a disk from before it, and `r2` is silent.
fn restored_behind_a_revocation() -> Rig {
    let mut rig = network();
    silence(&mut rig, &[0]);
    let (backup, old_relay) = (marked_backup(&mut rig), rig.relays[1].clone());
    let number = rig.revoke(device("b"));
    rig.await_commit(number);
    rig.relays[1] = old_relay;
    rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    rig.run(seconds(12));
    assert_eq!(rig.status().revocation, 0);
    rig
}

#[track_caller]
fn assert_waits_for_the_last_relay(rig: &mut Rig) {
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    rig.run(seconds(12));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()), "it went on without r2");
    assert_eq!(rig.advice().unwrap(), "postern relay write-off r2 --root-key FILE");
}

fn hear_all(rig: &mut Rig) {
    silence(rig, &[]);
    rig.run(seconds(5));
    rig.follow_advice();
    rig.await_ready();
}

#[test]
fn a_relay_that_has_restarted_does_not_show_that_every_revocation_is_known() {
    let mut rig = restored_behind_a_revocation();
    let refusal = rig.ask_as(rig.root.public(), Request::ResumeAuthority { agreed: None }).unwrap_err();
    assert!(refusal.kind == ErrorKind::Refused && refusal.message.contains("start r2"), "{refusal:?}");
    assert_waits_for_the_last_relay(&mut rig);
    hear_all(&mut rig);
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
}

#[test]
fn a_lease_without_a_feed_does_not_show_that_every_device_is_known() {
    let mut rig = network();
    let backup = marked_backup(&mut rig);
    rig.relays[1].is_unfed = true;
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    assert_waits_for_the_last_relay(&mut rig);
}

#[test]
fn no_retirement_voids_what_only_it_has() {
    let mut rig = restored_behind_a_revocation();
    let retirement = rig.rotation(true);
    assert_eq!(rig.ask(retirement).unwrap_err().kind, ErrorKind::Unavailable);
    hear_all(&mut rig);
    assert_eq!(rig.show("b").device.state, DeviceState::Revoked);
}

#[test]
fn only_the_root_key_writes_it_off() {
    let mut rig = restored_behind_a_revocation();
    let write_off = WriteOff { relays: vec!["r2".into()], ..Default::default() };
    assert_eq!(rig.ask(Request::WriteOff(write_off)).unwrap_err().kind, ErrorKind::Refused);
    rig.write_off_as_root("r2").unwrap();
    rig.run(seconds(2));
    assert!(rig.relays[1].leased_at.is_some());
}

/// Most of the witnesses are sure here, so only a partition needs the relay.
#[test]
fn revoking_it_gives_up_nothing_that_only_it_has() {
    let mut rig = Rig::new(3);
    rig.run(seconds(2));
    let backup = marked_backup(&mut rig);
    let own = Vec::from_iter((0..9).filter(|relay| rig.relays[*relay].partitions().contains(&0)));
    rig.relays[own[0]].restart();
    silence(&mut rig, &own[1..2]);
    rig.take_over(Some(&backup));
    rig.run(seconds(12));
    let name = format!("r{}", own[1]);
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    rig.ask(Request::RevokeRelay { name: name.clone(), reason: String::new() }).unwrap();
    rig.run(seconds(12));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()), "it went on without {name}");
    assert_eq!(rig.advice().unwrap(), format!("postern relay write-off {name} --root-key FILE"));
    rig.write_off_as_root(&name).unwrap();
    rig.run(seconds(5));
    assert!(rig.relays[own[0]].leased_at.is_some());
}

/// While a retirement is open, relays only introduce themselves until the root key says to go on.
#[test]
fn an_order_to_go_on_does_not_cover_a_relay_that_then_falls_silent() {
    let mut rig = network();
    rig.relays.iter_mut().for_each(|relay| relay.ignores_rotation = true);
    let retirement = rig.rotation(true);
    assert_eq!(rig.ask(retirement).unwrap_err().kind, ErrorKind::Unavailable);
    let (backup, old_relay) = (marked_backup(&mut rig), rig.relays[0].clone());
    silence(&mut rig, &[1]);
    rig.add_devices("m", &["late"]);
    rig.take_over(Some(&backup));
    rig.run(seconds(12));

    rig.relays[0] = old_relay;
    rig.relays[0].restart();
    rig.relays.iter_mut().for_each(|relay| relay.ignores_rotation = false);
    silence(&mut rig, &[0, 1, 2]);
    assert_eq!(rig.resume(false).unheard, ["r1"]);
    silence(&mut rig, &[2]);
    rig.run(seconds(5));
    for retire_older in [false, true] {
        let rotation = rig.rotation(retire_older);
        _ = rig.ask(rotation);
    }
    assert_waits_for_the_last_relay(&mut rig);
    hear_all(&mut rig);
    rig.show("late");
}

#[test]
fn no_power_cut_waits_for_a_relay_that_was_given_up_before_it() {
    for (is_revoked, is_restored) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut rig = network();
        silence(&mut rig, &[2]);
        rig.run(seconds(12));
        rig.ask(match is_revoked {
            true => Request::RevokeRelay { name: "r2".into(), reason: String::new() },
            false => Request::WriteOff(WriteOff { relays: vec!["r2".into()], ..Default::default() }),
        })
        .unwrap();
        rig.run(seconds(12));
        let log = if is_restored { marked_backup(&mut rig) } else { rig.backup() };
        rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
        rig.take_over(Some(&log));
        rig.run(seconds(12));
        if is_revoked && is_restored {
            let advice = rig.status().problems.remove(0).message;
            assert!(!advice.contains("start"), "{advice}");
            rig.write_off_as_root("r2").unwrap();
            rig.run(seconds(2));
        }
        assert!(rig.relays[0].leased_at.is_some(), "{is_revoked} {is_restored}: {:?}", rig.status().problems);
    }
}
