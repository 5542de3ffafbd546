//! Only its recipient's link, tag or signature frees a copy.

use postern_store::{Config, MemoryDisk, Store};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::{GrantId, Place, Receipt, TagKey, pb};

use crate::authority::{POSER, RECIPIENTS, SENDER, key, root};
use crate::rig::{
    NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, receipt, signed_receipt,
};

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

fn tagged(device: u8, relays: &[u8], receipts: Vec<bytes::Bytes>) -> pb::Acknowledgement {
    let with = |relay: &u8| TagKey::at_device(root().public().network(), &key(device), key(*relay).public());
    pb::Acknowledgement::tagged(receipts, relays.iter().filter_map(with))
}

fn public_key_operations(rig: &Rig) -> [u64; 3] {
    [0, 1, 2].map(|relay| rig.members[relay].checks.state.borrow().public_key_operations)
}

/// The last relay is seized, and gives the batch to the first.
fn plant(rig: &mut Rig, pb::Acknowledgement { receipts, tags }: pb::Acknowledgement, tagged_count: u32) {
    let spans = vec![pb::TaggedSpan { receipts: tagged_count, tags }];
    let copies = pb::ReceiptCopies { receipts, pass_on: true, spans };
    rig.ask_as_peer(2, 0, pb::peer_request::Kind::Receipts(copies));
    rig.run(50);
}

#[test]
fn a_peers_made_up_receipt_frees_nothing_under_any_tag_that_it_can_get() {
    let (mut rig, accomplice, lie) = (with_a_bundle(), RECIPIENTS[1], forged(place(9)));
    let overheard = tagged(EDGE, &[0, 1], vec![receipt(EDGE, Place { run: 77, ..place(1) })]);
    let accomplices = receipt(accomplice, place(1));
    // The second time, the relay has the keys already.
    for _ in 0..2 {
        plant(&mut rig, pb::Acknowledgement::untagged(vec![lie.clone()]), 0);
        plant(&mut rig, tagged(EDGE, &[2], vec![lie.clone()]), 1);
        plant(&mut rig, tagged(accomplice, &[0, 1], vec![lie.clone()]), 1);
        for tagged_count in [1, 2, u32::MAX] {
            plant(
                &mut rig,
                tagged(accomplice, &[0, 1], vec![accomplices.clone(), lie.clone()]),
                tagged_count,
            );
            let receipts = vec![overheard.receipts[0].clone(), lie.clone()];
            plant(&mut rig, pb::Acknowledgement { receipts, ..overheard.clone() }, tagged_count);
        }
    }
    assert_eq!(bundles(&rig), [1; 3]);
}

#[test]
fn tagged_receipts_take_one_key_agreement_and_others_a_check_each_but_not_at_the_phones_relay() {
    for (tagged_for, operations) in [(&[1, 2][..], [0, 1, 1]), (&[1], [0, 1, 20]), (&[], [0, 10, 10])] {
        let mut rig = with_a_bundle();
        let (sender, phone) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
        for seq in 1..=10 {
            rig.submit(sender, &[envelope(EDGE, place(seq), b"order", NEXT_DAY)], b"order");
            rig.run(10);
            rig.send(
                phone,
                FromDevice::Acknowledge(tagged(EDGE, tagged_for, vec![receipt(EDGE, place(seq))])),
            );
            rig.run(10);
        }
        assert_eq!((bundles(&rig), public_key_operations(&rig)), ([0; 3], operations));
    }
}

#[test]
fn a_phones_false_signature_frees_its_mail_only_where_its_link_or_a_tag_vouches() {
    let mut rig = with_a_bundle();
    let [phone, other] = RECIPIENTS.map(|device| rig.connect(0, device));
    rig.send(other, FromDevice::Acknowledge(tagged(RECIPIENTS[1], &[1, 2], vec![forged(place(1))])));
    rig.run(50);
    assert_eq!(bundles(&rig), [1; 3]);
    rig.send(phone, FromDevice::Acknowledge(tagged(EDGE, &[1], vec![forged(place(1))])));
    rig.run(50);
    rig.restart(2);
    rig.run(200);
    assert!(rig.is_whole(2) && bundles(&rig) == [0, 0, 1]);
}

#[test]
fn a_report_says_at_least_once_a_phones_false_receipt_has_gone_with_the_last_disk_that_had_it() {
    for (signed, collected, is_in_doubt) in [(receipt(EDGE, place(1)), 1, false), (forged(place(1)), 0, true)]
    {
        let mut rig = with_a_bundle();
        let phone = rig.connect(0, EDGE);
        rig.send(phone, FromDevice::Acknowledge(tagged(EDGE, &[1, 2], vec![signed])));
        rig.run(50);
        for relay in 0..3 {
            rig.wipe(relay);
            rig.run(300);
            assert!(rig.is_whole(relay));
        }
        rig.authority.revoke_edge(EDGE);
        rig.run(50);
        for member in &rig.members {
            let edge = &member.testimony.clone().unwrap().evidence.unwrap().mailboxes[0].edges[0];
            assert_eq!((edge.settled.unwrap().collected, edge.may_lack_branches), (collected, is_in_doubt));
        }
    }
}

#[test]
fn a_merge_ends_only_once_its_receipts_are_checked() {
    let mut rig = with_a_bundle();
    let phone = rig.connect(0, EDGE);
    rig.send(phone, acknowledge(EDGE, place(1)));
    rig.run(50);
    rig.wipe(2);
    for is_stalled in [true, false] {
        rig.members[2].checks.state.borrow_mut().is_stalled = is_stalled;
        rig.run(300);
        assert_eq!(rig.is_whole(2), !is_stalled);
    }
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
