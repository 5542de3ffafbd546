//! Which calls a relay answers, and which it serves before they are confirmed.

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Call, CallTime, DeviceId, Node, PassKey, Precedence, pb};

use crate::authority::{RECIPIENTS, key};
use crate::rig::Rig;

const PHONE: u8 = RECIPIENTS[0];

/// Makes a call, and lets a second pass.
fn call(rig: &mut Rig, pass_key: &PassKey, nonce: u8) -> Call {
    rig.run(100);
    let (device, now) = (DeviceId([PHONE; 16]), rig.start + rig.now().0);
    rig.run(100);
    let (check, time) = (pass_key.pass(device).check(), CallTime { likely: now, passed: now });
    Call { key: key(PHONE).public(), device, check, time, nonce: [nonce; _] }
}

fn is_served_at_once(rig: &mut Rig, call: &Call) -> bool {
    let now = rig.now();
    rig.members[0].relay.called(now, call).unwrap().is_served_at_once
}

#[test]
fn a_call_that_the_phone_gave_up_for_tls_takes_nothing_from_that_link() {
    let (mut rig, pass_key) = (Rig::new(), PassKey::derive(&[3; 32], 0));
    rig.tell_on_lease_link(0, pb::lease_reply::Kind::PassKey(pass_key.to_bytes()));
    let prompt = call(&mut rig, &pass_key, 1);
    assert!(is_served_at_once(&mut rig, &prompt));

    let held_back = call(&mut rig, &pass_key, 2);
    let detour = rig.connect(0, PHONE);
    rig.run(100);
    assert!(!is_served_at_once(&mut rig, &held_back));

    let later = call(&mut rig, &pass_key, 3);
    assert!(rig.is_connected(detour) && is_served_at_once(&mut rig, &later), "that link may be dead by now");
}

#[test]
fn a_former_custodian_shows_a_caller_the_way_ahead_of_strangers() {
    let (mut rig, pass_key) = (Rig::new(), PassKey::derive(&[3; 32], 0));
    rig.tell_on_lease_link(0, pb::lease_reply::Kind::PassKey(pass_key.to_bytes()));
    (rig.authority.has_dropped_first, rig.directory) = (true, pb::Directory::default());
    rig.run(1_000);
    let (genuine, now) = (call(&mut rig, &pass_key, 1), rig.now());
    let relay = &mut rig.members[0].relay;
    assert!(relay.called(now, &Call { key: key(RECIPIENTS[1]).public(), ..genuine }).is_none());
    assert!(relay.called(now, &genuine).is_some_and(|it| it.precedence == Precedence::Known));

    let phone = rig.connect_by_call(0, PHONE);
    rig.run(2);
    let [ToDevice::Welcome(welcome)] = &rig.told(phone)[..] else { panic!("more or less than a Welcome") };
    assert!(!welcome.serving && welcome.pass.is_empty());
    assert_eq!(welcome.custodians.len(), 2);
}
