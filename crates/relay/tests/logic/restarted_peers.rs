//! One custodian has lost its disk and another is away, so the third must have proved beforehand that it has all.

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Place, pb};

use crate::authority::{RECIPIENTS, SENDER, key};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const OPEN: pb::Vacancy = pb::Vacancy { zone: 2, from: 2, until: None, paired: 0 };
const STEPS_TO_STALE: u64 = 800;

fn store(rig: &mut Rig, relay: usize, place: Place) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place, b"order", NEXT_DAY)], b"order");
    rig.run(30);
}

/// How many parcels come, and whether the phone is caught up.
fn ask(rig: &mut Rig, relay: usize) -> (usize, bool) {
    let phone = rig.connect(relay, EDGE);
    rig.send(phone, collect(1));
    rig.run(300);
    let told = rig.told(phone);
    (told.iter().filter(|it| matches!(it, ToDevice::Parcel(_))).count(), is_caught_up(&told, 1))
}

/// Relay 0 has no lease, and relay 2 is away.
fn stale_and_absent() -> Rig {
    let mut rig = Rig::new();
    (rig.members[0].is_cut_from_authority, rig.apart) = (true, vec![(0, 2), (1, 2)]);
    store(&mut rig, 1, place(1));
    rig.run(STEPS_TO_STALE);
    rig
}

#[test]
fn a_survivor_without_a_lease_is_enough_for_the_other_only_in_a_vacancy() {
    for vacancy in [Some(OPEN), None] {
        let mut rig = stale_and_absent();
        rig.authority.vacancy = vacancy;
        rig.run(100);
        rig.wipe(1);
        rig.run(100);
        assert_eq!(ask(&mut rig, 1).1, vacancy.is_some());
    }
}

#[test]
fn the_other_survivor_rests_until_that_one_has_a_lease_and_then_pairs() {
    let mut rig = stale_and_absent();
    rig.authority.vacancy = Some(OPEN);
    rig.run(100);
    let summaries = rig.summaries;
    rig.run(1_000);
    assert_eq!((rig.summaries, rig.report(1).partitions[0].paired), (summaries, false));
    rig.members[0].is_cut_from_authority = false;
    rig.run(400);
    assert_eq!([0, 1].map(|relay| rig.report(relay).partitions[0].paired), [true; 2]);
}

#[test]
fn a_delayed_phone_hears_once_of_each_custodian_that_comes_back() {
    let mut rig = stale_and_absent();
    rig.run(STEPS_TO_STALE);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    let recovered = |rig: &mut Rig| {
        rig.run(300);
        let key_of = |told| if let ToDevice::Recovered(it) = told { Some(it.key) } else { None };
        Vec::from_iter(rig.told(phone).into_iter().filter_map(key_of))
    };
    assert!(recovered(&mut rig).is_empty());
    rig.restart(1);
    assert_eq!(recovered(&mut rig), [key(1).public().to_bytes()]);
}

#[test]
fn a_whole_custodian_covers_only_the_boot_that_it_has_seen() {
    let mut rig = Rig::new();
    store(&mut rig, 0, place(1));
    rig.unanswered = Some(0);
    rig.wipe(0);
    rig.run(100);
    rig.apart = vec![(0, 1), (1, 2)];
    assert!(!rig.is_whole(0));
    assert_eq!(ask(&mut rig, 2), (1, true));
    rig.restart(0);
    rig.run(100);
    assert!(!ask(&mut rig, 2).1);
}
