//! A relay tells the leader that it has lost data if it may have lost a revocation, and only then.

use postern_store::MemoryDisk;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Message, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, envelope, place};

const ORDER: &[u8] = b"an order whose bytes are easy to find";
/// Steps in which a relay saves four checkpoints.
const LONG: u64 = 2_100;

fn store_order(rig: &mut Rig) {
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(RECIPIENTS[0], place(1), ORDER, NEXT_DAY)], ORDER);
    rig.run(200);
}

/// Returns the revocation's bytes.
fn revoke(rig: &mut Rig) -> Vec<u8> {
    rig.authority.revoke_edge(RECIPIENTS[1]);
    rig.run(200);
    rig.authority.last_revocation().encode_to_vec()
}

/// Calls `harm` with the log that holds these bytes, and their offset.
fn harm_at(disk: &MemoryDisk, bytes: &[u8], harm: impl Fn(&mut Vec<u8>, usize)) {
    let strike =
        |data: &mut Vec<u8>| data.windows(bytes.len()).position(|it| it == bytes).map(|at| harm(data, at));
    let logs = disk.files().into_iter().filter(|(name, _)| name.ends_with(".log"));
    assert_eq!(logs.filter_map(|(name, _)| disk.edit(&name, strike)?).count(), 1);
}

pub(crate) fn flip(disk: &MemoryDisk, bytes: &[u8]) {
    harm_at(disk, bytes, |data, at| data[at] ^= 1);
}

fn has_lost_data(rig: &mut Rig) -> bool {
    rig.members[0].is_cut_from_authority = true;
    rig.run(100);
    rig.members[0].hello.as_ref().unwrap().has_lost_data
}

fn reboots_on_damage_with_a_loss(rig: &mut Rig) -> bool {
    rig.restart(0);
    assert!(rig.report(0).damaged > 0);
    let is_lost = has_lost_data(rig);
    rig.restart(0);
    assert_eq!(has_lost_data(rig), is_lost);
    is_lost
}

#[test]
fn damage_is_no_loss_once_later_checkpoints_show_that_it_hides_no_revocation() {
    for (steps, is_lost) in [(0, true), (LONG, false)] {
        let mut rig = Rig::new();
        revoke(&mut rig);
        store_order(&mut rig);
        rig.run(steps);
        flip(&rig.disk(0), ORDER);
        assert_eq!(reboots_on_damage_with_a_loss(&mut rig), is_lost);
    }
}

#[test]
fn a_damaged_revocation_is_a_loss_however_old_it_is() {
    for steps in [0, LONG] {
        let mut rig = Rig::new();
        let revocation = revoke(&mut rig);
        rig.run(steps);
        flip(&rig.disk(0), &revocation);
        assert!(reboots_on_damage_with_a_loss(&mut rig));
    }
}

#[test]
fn a_cut_off_end_is_a_loss_also_behind_harmless_damage() {
    let mut rig = Rig::new();
    store_order(&mut rig);
    rig.run(LONG);
    let revocation = revoke(&mut rig);
    flip(&rig.disk(0), ORDER);
    harm_at(&rig.disk(0), &revocation, |data, at| data.truncate(at));
    assert!(reboots_on_damage_with_a_loss(&mut rig));
}

#[test]
fn an_old_disk_is_a_loss_at_each_start() {
    let mut rig = Rig::new();
    let old = rig.disk(0).snapshot();
    rig.restart_process(0);
    revoke(&mut rig);
    rig.run(400);
    rig.disk(0).roll_back(&old);
    for _ in 0..2 {
        rig.restart_process(0);
        assert!(has_lost_data(&mut rig));
    }
}

#[test]
fn a_disk_that_has_gone_on_at_another_host_is_no_loss() {
    let mut rig = Rig::new();
    rig.run(400);
    let first_host = rig.disk(0);
    let logs = Vec::from_iter(
        first_host.files().into_iter().filter(|(name, _)| name.ends_with(".index") || name.ends_with(".log")),
    );
    rig.members[0].disk = first_host.snapshot();
    rig.restart(0);
    rig.run(7_000);
    first_host.roll_back(&rig.disk(0));
    assert!(!first_host.files().contains(&logs[0]));
    rig.members[0].disk = first_host;
    rig.restart_process(0);
    assert!(!has_lost_data(&mut rig));
}

/// It has retired the segments whose numbers an empty disk begins with.
fn worn_disk(rig: &mut Rig) -> MemoryDisk {
    for _ in 0..8 {
        rig.restart_process(0);
        rig.run(1_000);
    }
    rig.disk(0).snapshot()
}

#[test]
fn a_former_disk_is_a_loss_once_the_relay_has_run_on_an_empty_one() {
    for has_rebooted in [false, true] {
        let mut rig = Rig::new();
        let former = worn_disk(&mut rig);
        rig.wipe(0);
        rig.run(400);
        revoke(&mut rig);
        let is_log = |name: &str| name.ends_with(".log");
        let last_used = rig.disk(0).files().into_iter().filter(|(name, _)| is_log(name)).max().unwrap();
        assert!(former.files().iter().all(|(name, _)| !is_log(name) || name[..10] > last_used.0[..10]));
        if has_rebooted {
            rig.restart_with_folder(0, former);
        } else {
            rig.disk(0).roll_back(&former);
            rig.restart_process(0);
        }
        assert!(has_lost_data(&mut rig));
    }
}

#[test]
fn after_a_reboot_a_disk_is_a_loss_only_if_it_is_from_before_the_last_start() {
    for is_old in [false, true] {
        let mut rig = Rig::new();
        rig.run(400);
        let old = rig.disk(0).snapshot();
        rig.restart(0);
        revoke(&mut rig);
        rig.run(7_000);
        rig.restart_with_folder(0, if is_old { old } else { rig.disk(0) });
        assert_eq!(has_lost_data(&mut rig), is_old);
    }
}

#[test]
fn a_relay_that_the_leader_has_told_of_an_old_disk_is_no_witness() {
    for is_told in [false, true] {
        let mut rig = Rig::new();
        store_order(&mut rig);
        rig.restart_process(0);
        assert!(!has_lost_data(&mut rig));
        if is_told {
            rig.tell_on_lease_link(0, postern_wire::pb::lease_reply::Kind::LostCheckpoint(u64::MAX));
        }
        rig.run(100);
        rig.restart_process(0);
        assert_eq!(has_lost_data(&mut rig), is_told);
    }
}

#[test]
fn a_relay_keeps_the_leaders_last_deposit_across_restarts_until_its_next_lease() {
    let after_restart = |rig: &mut Rig| {
        rig.run(100);
        rig.restart(0);
        rig.members[0].is_cut_from_authority = true;
        rig.run(100);
        rig.members[0].hello.clone().unwrap().deposit
    };
    let mut rig = Rig::new();
    after_restart(&mut rig);
    for deposit in [vec![2; postern_wire::limits::DEPOSIT_BYTES_MAX], vec![1]] {
        rig.tell_on_lease_link(0, postern_wire::pb::lease_reply::Kind::Deposit(deposit.clone().into()));
        assert!(after_restart(&mut rig) == deposit);
    }
    rig.members[0].is_cut_from_authority = false;
    assert!(after_restart(&mut rig).is_empty());
}

/// Whether the last relay's verdict of caught up says that an accepted bundle may be lost.
fn tells_of_damage(rig: &mut Rig, recipient: u8) -> bool {
    rig.run(1_000);
    let phone = rig.connect(2, recipient);
    rig.send(phone, FromDevice::Collect(pb::Collect::new(1)));
    rig.run(500);
    let last = rig.told(phone).into_iter().rfind(|it| matches!(it, ToDevice::Verdict(_)));
    let Some(ToDevice::Verdict(pb::Verdict { delayed: 0, damaged_by, .. })) = last else {
        panic!("{last:?}")
    };
    damaged_by > 0
}

fn lose_order_at(rig: &mut Rig, relays: std::ops::Range<usize>) {
    for relay in relays {
        flip(&rig.disk(relay), ORDER);
        rig.restart(relay);
    }
}

/// truth-562. The third custodian never had the bundle, and its own disk is sound.
#[test]
fn a_verdict_tells_of_damage_at_both_other_custodians() {
    for (damaged, is_told) in [(0..1, false), (0..2, true)] {
        let mut rig = Rig::new();
        rig.stop(2);
        store_order(&mut rig);
        lose_order_at(&mut rig, damaged);
        rig.restart(2);
        assert_eq!(tells_of_damage(&mut rig, RECIPIENTS[0]), is_told);
    }
}

/// truth-631. Each disk has had its bundles back before the next one fails, so none can be lost.
#[test]
fn damage_that_was_repaired_in_time_puts_no_gap_in_doubt() {
    let mut rig = Rig::new();
    store_order(&mut rig);
    for relay in 0..3 {
        lose_order_at(&mut rig, relay..relay + 1);
        assert!(!tells_of_damage(&mut rig, RECIPIENTS[1]), "relay {relay}");
    }
}

#[test]
#[should_panic(expected = "truth-563")]
fn damage_to_another_phones_bundle_puts_no_gap_in_doubt() {
    let mut rig = Rig::new();
    store_order(&mut rig);
    lose_order_at(&mut rig, 0..3);
    assert!(!tells_of_damage(&mut rig, RECIPIENTS[1]), "truth-563");
}
