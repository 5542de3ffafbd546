//! Only a receipt that the recipient has signed frees a copy.

use postern_store::{Config, MemoryDisk, Store};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::{GrantId, Place, Receipt, pb};

use crate::authority::{POSER, RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place, signed_receipt};

const EDGE: u8 = RECIPIENTS[0];

fn forged(place: Place) -> bytes::Bytes {
    let (grant, expires_at) = (GrantId([EDGE; 16]), Some(NEXT_DAY));
    signed_receipt(POSER, &Receipt { grant, place, serial: place.seq, expires_at, ..Receipt::default() })
}

fn with_a_bundle() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(1), b"order", NEXT_DAY)], b"order");
    rig.run(50);
    rig
}

fn bundles(rig: &Rig) -> [u64; 3] {
    [0, 1, 2].map(|relay| rig.report(relay).bundles)
}

#[test]
fn a_peers_made_up_receipt_frees_nothing() {
    let mut rig = with_a_bundle();
    let copies = pb::ReceiptCopies { receipts: vec![forged(place(9))], pass_on: true };
    rig.ask_as_peer(2, 0, pb::peer_request::Kind::Receipts(copies));
    rig.run(50);
    assert_eq!(bundles(&rig), [1; 3]);
}

/// Its own relay would free a copy that the others keep.
#[test]
fn nor_does_one_that_the_phone_has_not_signed() {
    let mut rig = with_a_bundle();
    let phone = rig.connect(0, EDGE);
    rig.send(phone, FromDevice::Acknowledge(pb::Receipts { receipts: vec![forged(place(1))] }));
    rig.run(50);
    assert!(bundles(&rig) == [1; 3] && !rig.is_connected(phone));
}

#[test]
fn merges_pass_over_those_on_a_peers_disk_and_still_end() {
    /// More than one answer holds.
    const RUNS: u64 = 6_000;
    const RECEIPT_RECORD: u8 = 3;
    let mut rig = with_a_bundle();
    let disk = rig.members[2].disk.clone();
    disk.kill();
    let (mut store, _) = Store::open(Box::new(disk), Config::default(), |_, _| ()).unwrap();
    let later = (2..RUNS).map(|seq| Place { first: seq, run: 100 + seq, seq, parent: 99 + seq });
    for receipt in later.chain([place(1)]).map(forged) {
        store.append(1 + receipt.len(), &[&[RECEIPT_RECORD], &receipt]);
    }
    let written = store.sync_point();
    while store.durable() < written {
        store.commit();
        store.poll(rig.now());
    }
    rig.restart(2);
    rig.restart(1);
    rig.restart(0);
    rig.run(500);
    assert!(rig.is_whole(0) && bundles(&rig) == [1, 1, 0]);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(100);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.report(0).handed == 1);
}
