//! Relay 2 is away, and the other two restart together.

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Place, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const OPEN: pb::Vacancy = pb::Vacancy { zone: 2, from: 2, until: None, paired: 0 };

fn run_of(seq: u64) -> Place {
    Place { first: seq, run: 6 + seq, seq, parent: if seq > 1 { 5 + seq } else { 0 } }
}

fn store(rig: &mut Rig, place: Place) {
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place, b"order", NEXT_DAY)], b"order");
    rig.run(30);
}

fn without_the_third() -> Rig {
    let mut rig = Rig::new();
    rig.apart = vec![(0, 2), (1, 2)];
    store(&mut rig, run_of(1));
    rig.run(400);
    rig
}

fn restart_both(rig: &mut Rig) {
    (0..2).for_each(|relay| rig.restart(relay));
    rig.run(200);
}

/// How many parcels come, and whether the phone is caught up.
fn ask(rig: &mut Rig, relay: usize) -> (usize, bool) {
    let phone = rig.connect(relay, EDGE);
    rig.send(phone, collect(1));
    rig.run(300);
    let told = rig.told(phone);
    (told.iter().filter(|it| matches!(it, ToDevice::Parcel(_))).count(), is_caught_up(&told, 1))
}

#[test]
fn they_are_enough_once_their_merge_is_on_record_even_if_one_has_lost_its_disk() {
    let mut rig = without_the_third();
    rig.authority.vacancy = Some(pb::Vacancy { paired: 3, ..OPEN });
    rig.run(100);
    rig.wipe(1);
    restart_both(&mut rig);
    store(&mut rig, run_of(2));
    assert!(rig.is_whole(0) && rig.is_whole(1));
    assert_eq!(ask(&mut rig, 1), (2, true));
}

#[test]
fn but_not_if_the_third_may_have_counted_again_before_they_restarted() {
    let mut rig = without_the_third();
    rig.authority.vacancy = Some(pb::Vacancy { paired: 3, until: Some(4), ..OPEN });
    rig.run(100);
    restart_both(&mut rig);
    assert!(!rig.is_whole(0) && !ask(&mut rig, 0).1);
}

#[test]
fn otherwise_they_give_what_is_surely_in_order_and_the_rest_after_a_write_off() {
    let mut rig = without_the_third();
    restart_both(&mut rig);
    store(&mut rig, run_of(2));
    assert_eq!(ask(&mut rig, 0), (1, false));
    rig.authority.written_off = vec![2];
    rig.run(100);
    assert_eq!(ask(&mut rig, 0), (2, true));
}

#[test]
fn once_the_third_has_been_silent_for_long_they_give_new_runs_but_neither_is_whole() {
    let mut rig = without_the_third();
    restart_both(&mut rig);
    store(&mut rig, run_of(2));
    rig.run(1_000);
    assert_eq!([0, 1].map(|relay| ask(&mut rig, relay)), [(2, false); 2]);
    assert!(!rig.is_whole(0) && !rig.is_whole(1));
}

#[test]
fn but_not_beside_a_disk_that_has_been_seen_to_be_old_even_after_a_reboot() {
    let mut rig = without_the_third();
    let old = rig.disk(1).snapshot();
    store(&mut rig, Place { seq: 2, ..run_of(1) });
    rig.disk(1).roll_back(&old);
    restart_both_processes(&mut rig);
    store(&mut rig, run_of(2));
    for _ in 0..2 {
        rig.run(1_500);
        assert_eq!([0, 1].map(|relay| ask(&mut rig, relay)), [(1, false); 2]);
        restart_both(&mut rig);
    }
}

#[test]
fn nor_beside_a_disk_that_was_left_behind_at_another_host_before_or_after_the_leader_says_so() {
    let mut rig = without_the_third();
    let first_host = rig.disk(1);
    rig.members[1].disk = first_host.snapshot();
    rig.restart(1);
    rig.run(200);
    store(&mut rig, Place { seq: 2, ..run_of(1) });
    rig.members[1].disk = first_host;
    rig.restart(0);
    rig.restart_process(1);
    rig.members[1].is_cut_from_authority = true;
    rig.run(1_500);
    assert_eq!(ask(&mut rig, 0), (0, false));

    rig.restart_process(1);
    rig.members[1].is_cut_from_authority = true;
    rig.run(5);
    rig.tell_on_lease_link(1, pb::lease_reply::Kind::LostCheckpoint(u64::MAX));
    rig.members[1].is_cut_from_authority = false;
    rig.run(200);
    store(&mut rig, run_of(2));
    for _ in 0..2 {
        rig.run(1_500);
        assert_eq!([0, 1].map(|relay| ask(&mut rig, relay)), [(1, false); 2]);
        restart_both_processes(&mut rig);
    }
}

/// The phone has begun a run, more of it has come since the restart, and relay 0 has rebooted once more.
fn go_on_with_a_run(rig: &mut Rig) {
    let phone = rig.connect(0, EDGE);
    rig.send(phone, acknowledge(EDGE, place(1)));
    store(rig, place(2));
    rig.restart(0);
    rig.run(200);
}

#[test]
fn a_run_that_the_phone_has_begun_is_in_order() {
    let mut rig = without_the_third();
    restart_both(&mut rig);
    go_on_with_a_run(&mut rig);
    assert_eq!(ask(&mut rig, 0), (1, false));
}

#[test]
fn an_empty_disk_shows_neither_that_mail_is_in_order_nor_that_the_other_has_every_cancellation() {
    let mut rig = without_the_third();
    rig.wipe(1);
    restart_both(&mut rig);
    assert_eq!(ask(&mut rig, 0), (0, false));
    go_on_with_a_run(&mut rig);
    assert_eq!(ask(&mut rig, 0), (0, false));
    rig.authority.written_off = vec![2];
    rig.run(100);
    assert_eq!(ask(&mut rig, 0), (1, true));
}

#[test]
fn beside_an_empty_disk_a_begun_run_is_given_by_a_whole_relay_but_not_on_a_witnesss_word() {
    for has_restarted in [false, true] {
        let mut rig = without_the_third();
        let phone = rig.connect(0, EDGE);
        rig.send(phone, acknowledge(EDGE, place(1)));
        store(&mut rig, place(2));
        rig.wipe(1);
        if has_restarted {
            rig.restart_process(0);
        }
        rig.run(1_500);
        assert_eq!(ask(&mut rig, 0), (usize::from(!has_restarted), false));
    }
}

#[test]
fn beside_an_empty_disk_a_run_not_yet_begun_waits_even_at_a_whole_relay_and_however_long_the_third_is_silent()
{
    for has_restarted in [false, true] {
        let mut rig = without_the_third();
        rig.wipe(1);
        if has_restarted {
            rig.restart_process(0);
        }
        rig.run(200);
        store(&mut rig, run_of(2));
        for steps in [400, 1_500] {
            rig.run(steps);
            assert_eq!(rig.is_whole(0), !has_restarted);
            // The other had vouched for the first run before it lost its disk, which a restart forgets.
            assert_eq!(ask(&mut rig, 0), (usize::from(!has_restarted), false));
        }
    }
}

#[test]
fn the_last_custodian_says_caught_up_once_when_both_others_are_written_off() {
    let mut rig = without_the_third();
    rig.apart.push((0, 1));
    (rig.authority.written_off, rig.grants_clearances) = (vec![1, 2], true);
    rig.run(400);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(600);
    let told = rig.told(phone);
    assert!(is_caught_up(&told, 1));
    assert_eq!(told.iter().filter(|it| matches!(it, ToDevice::Verdict(_))).count(), 1);
}

fn restart_both_processes(rig: &mut Rig) {
    (0..2).for_each(|relay| rig.restart_process(relay));
    rig.run(200);
}

#[test]
fn if_only_their_processes_restart_they_give_new_runs_too_but_neither_is_whole() {
    let mut rig = without_the_third();
    for seq in 2..4 {
        restart_both_processes(&mut rig);
        store(&mut rig, run_of(seq));
        rig.run(400);
        assert_eq!(ask(&mut rig, 0), (seq as usize, false));
        assert!(!rig.is_whole(0) && !rig.is_whole(1));
    }
}

#[test]
fn an_old_disk_that_is_put_back_with_no_reboot_is_noticed_at_every_later_start() {
    let mut rig = without_the_third();
    let old = rig.disk(1).snapshot();
    store(&mut rig, Place { seq: 2, ..run_of(1) });
    rig.disk(1).roll_back(&old);
    for _ in 0..2 {
        restart_both_processes(&mut rig);
        store(&mut rig, run_of(2));
        rig.run(400);
        let phone = rig.connect(0, EDGE);
        rig.send(phone, collect(1));
        rig.run(300);
        assert_eq!(rig.told(phone).iter().filter(|it| matches!(it, ToDevice::Parcel(_))).count(), 1);
    }
}
