//! A relay that cannot read keeps its mail, says so, and sends phones elsewhere.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Place, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place, receipt};

const EDGE: u8 = RECIPIENTS[0];
const BUNDLES: u64 = 20;
const EIO: i32 = 5;
const EACCES: i32 = 13;
const EMFILE: i32 = 24;

/// `None` if the phone is sent away.
fn collected(rig: &mut Rig, relay: usize) -> Option<u64> {
    let phone = rig.connect(relay, EDGE);
    rig.send(phone, collect(1));
    rig.run(150);
    let told = rig.told(phone);
    assert_eq!(rig.is_connected(phone), is_caught_up(&told, 1));
    is_caught_up(&told, 1).then(|| told.iter().filter(|it| matches!(it, ToDevice::Parcel(_))).count() as u64)
}

#[test]
fn errors_on_one_relay_or_on_all_cost_only_time() {
    for (error, failing, steps) in [(EACCES, 3, 0), (EMFILE, 3, 3_000), (EIO, 3, 3_000), (EACCES, 1, 3_000)] {
        let (rig, body) = (&mut Rig::new(), [1; 2_000]);
        let sender = rig.connect(0, SENDER);
        for seq in 1..=BUNDLES {
            rig.submit(sender, &[envelope(EDGE, place(seq), &body, NEXT_DAY)], &body);
            rig.run(5);
        }
        rig.run(100);
        (0..failing).for_each(|relay| rig.disk(relay).fail_reads(Some(error)));
        for relay in 0..3 {
            assert_eq!(collected(rig, relay), (relay >= failing).then_some(BUNDLES));
            assert_eq!(rig.report(relay).read_fault.is_some(), relay < failing);
        }
        rig.run(steps);
        (0..failing).for_each(|relay| rig.disk(relay).fail_reads(None));
        for relay in 0..3 {
            assert_eq!((collected(rig, relay), rig.report(relay).read_fault), (Some(BUNDLES), None));
        }
    }
}

#[test]
fn a_restarted_relay_tells_of_a_file_that_it_cannot_read_before_anyone_asks_for_its_mail() {
    let store = Config { scrub_bytes_per_second: 1, ..Config::tiny() };
    let (rig, body) = (&mut Rig::cold(MemoryDisk::new(0), store), [1; 2_000]);
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    for seq in 1..=5 * BUNDLES {
        rig.submit(sender, &[envelope(EDGE, place(seq), &body, NEXT_DAY)], &body);
        rig.run(5);
    }
    rig.run(1_000);
    rig.restart(0);
    let disk = rig.disk(0);
    let mut logs = Vec::from_iter(disk.files().into_iter().map(|it| it.0).filter(|it| it.ends_with(".log")));
    disk.spare_files_but(logs.swap_remove(logs.len() / 2));
    disk.fail_reads(Some(EACCES));
    rig.run(300);
    assert!(rig.report(0).read_fault.is_some());
}

#[test]
fn receipts_that_stay_unreadable_are_fetched_from_a_peer() {
    let rig = &mut Rig::new();
    let run = |seq| Place { first: seq, run: seq, seq, parent: seq - 1 };
    let receipts = Vec::from_iter((1..=BUNDLES).map(|seq| receipt(EDGE, run(seq))));
    let copies = pb::ReceiptCopies { receipts: receipts.clone(), ..Default::default() };
    for relay in 0..3 {
        rig.ask_as_peer((relay + 1) % 3, relay, pb::peer_request::Kind::Receipts(copies.clone()));
    }
    rig.run(100);
    rig.restart(0);
    rig.run(300);
    rig.disk(0).fail_reads(Some(EACCES));
    rig.disk(0).spare_later_files();
    let watched = |rig: &mut Rig| {
        let (sender, grants) = (rig.connect(0, SENDER), vec![GrantId([EDGE; 16]).to_bytes()]);
        rig.send(sender, FromDevice::Watch(pb::Watch { grants, after: vec![0], ..Default::default() }));
        rig.run(150);
        let lists = rig.told(sender).into_iter().filter_map(|frame| match frame {
            ToDevice::Receipts(list) => Some(list.receipts),
            _ => None,
        });
        Vec::from_iter(lists.flatten())
    };
    assert_ne!(watched(rig), receipts);
    let before = rig.merge_bytes;
    rig.run(5_000);
    let bytes: usize = receipts.iter().map(|it| it.len()).sum();
    assert!(rig.merge_bytes - before > bytes, "{} of {bytes} bytes", rig.merge_bytes - before);
    assert_eq!(watched(rig), receipts);
}

#[test]
fn mail_that_stays_unreadable_is_fetched_from_the_one_peer_that_can_read_it() {
    let (rig, body) = (&mut Rig::new(), [1; 2_000]);
    let sender = rig.connect(0, SENDER);
    for seq in 1..=BUNDLES {
        let edges = &RECIPIENTS[..1 + seq as usize % 2];
        let envelopes = edges.iter().map(|edge| envelope(*edge, place(seq), &body, NEXT_DAY));
        rig.submit(sender, &Vec::from_iter(envelopes), &body);
        rig.run(5);
    }
    rig.run(100);
    for relay in 0..2 {
        rig.disk(relay).fail_reads(Some(EACCES));
        assert_eq!(collected(rig, relay), None);
    }
    let before = rig.merge_bytes;
    rig.run(5_000);
    assert!(rig.merge_bytes - before > BUNDLES as usize / 2 * body.len(), "{}", rig.merge_bytes - before);
    // Both copies of a record are found then.
    (0..2).for_each(|relay| rig.disk(relay).fail_reads(None));
    rig.restart(1);
    rig.run(400);
    assert_eq!([0, 1].map(|relay| collected(rig, relay)), [Some(BUNDLES); 2]);
}
