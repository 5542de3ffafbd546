//! Merges must end, also where the asker turns down what the peer sends.

use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Header, Place, Receipt, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, key, root};
use crate::rig::{
    NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, receipt, signed, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
/// More than one answer of a merge holds.
const BUNDLES: u64 = 64;

fn filled() -> Rig {
    let (mut rig, body) = (Rig::new(), [1; CHUNK_BYTES]);
    let sender = rig.connect(0, SENDER);
    for seq in 1..=BUNDLES {
        rig.submit(sender, &[envelope(EDGE, place(seq), &body, NEXT_DAY)], &body);
        rig.run(5);
    }
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [BUNDLES; 3]);
    rig
}

fn assert_becomes_whole_after_a_restart(rig: &mut Rig) {
    rig.restart(0);
    rig.run(300);
    assert!(rig.is_whole(0));
}

#[test]
fn with_a_peer_that_has_not_heard_of_a_revocation() {
    let mut rig = filled();
    rig.members[2].is_cut_from_authority = true;
    rig.authority.revoke_edge(EDGE);
    rig.run(50);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 0, BUNDLES]);
    assert_becomes_whole_after_a_restart(&mut rig);
}

#[test]
fn a_verdict_says_that_peers_may_have_purged_what_this_relay_lacks() {
    let mut rig = filled();
    rig.members[2].is_cut_from_authority = true;
    rig.authority.revoke_edge(EDGE);
    rig.run(50);
    for (relay, may_be_purged) in [(0, false), (2, true)] {
        let recipient = rig.connect(relay, RECIPIENTS[1]);
        rig.send(recipient, collect(1));
        rig.run(50);
        let expected = pb::Verdict { request: 1, may_be_purged, ..Default::default() };
        assert_eq!(rig.told(recipient).last(), Some(&ToDevice::Verdict(expected)));
    }
}

#[test]
fn with_a_peer_that_lacks_the_receipts_of_many_runs() {
    let mut rig = filled();
    let before_the_receipt = rig.members[2].disk.snapshot();
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, acknowledge(EDGE, place(BUNDLES)));
    // So many that a first summary does not list the one that matters.
    for seq in BUNDLES + 1..BUNDLES + 20 {
        rig.send(recipient, acknowledge(EDGE, Place { first: seq, run: seq, seq, parent: seq - 1 }));
    }
    rig.run(50);
    // Like a replaced custodian, it merges from nobody.
    rig.members[2].disk.roll_back(&before_the_receipt);
    rig.restart(2);
    rig.unanswered = Some(2);
    assert_becomes_whole_after_a_restart(&mut rig);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 0, BUNDLES]);
}

#[test]
fn with_peers_that_were_given_different_bodies_under_one_id() {
    let mut rig = Rig::new();
    for relay in 0..3 {
        let (sender, body) = (rig.connect(relay, SENDER), vec![1; 10 + relay]);
        let under_one_id = |edge| {
            let honest = envelope(edge, place(1 + relay as u64), &body, NEXT_DAY);
            signed(Header { body_hash: Default::default(), ..*honest.header() })
        };
        rig.submit(sender, &RECIPIENTS.map(under_one_id), &body);
    }
    rig.run(50);
    let recipient = rig.connect(1, EDGE);
    rig.send(recipient, collect(1));
    rig.run(50);
    assert!(is_caught_up(&rig.told(recipient), 1));
    assert_becomes_whole_after_a_restart(&mut rig);
}

/// A relay that has lost its disk, beside two that hold orders to both recipients.
fn wiped_beside_orders() -> Rig {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    for seq in 1..=BUNDLES {
        let body = [seq as u8; CHUNK_BYTES];
        rig.submit(sender, &RECIPIENTS.map(|edge| envelope(edge, place(seq), &body, NEXT_DAY)), &body);
        rig.run(5);
    }
    rig.wipe(2);
    rig.merge_bytes = 0;
    rig
}

fn assert_refilled_with_orders(rig: &mut Rig) {
    rig.run(500);
    assert!(rig.is_whole(2));
    let (repaired, phone) = (rig.report(2).repaired, rig.connect(2, RECIPIENTS[1]));
    rig.send(phone, collect(1));
    rig.run(100);
    let bodies = rig.told(phone).into_iter().filter_map(|told| match told {
        ToDevice::Parcel(parcel) => Some(parcel.body),
        _ => None,
    });
    assert!(bodies.eq((1..=BUNDLES).map(|seq| vec![seq as u8; CHUNK_BYTES])));
    assert_eq!(rig.report(2).repaired, repaired, "it was whole without some");
}

#[test]
fn and_bring_an_orders_body_once() {
    let mut rig = wiped_beside_orders();
    assert_refilled_with_orders(&mut rig);
    assert!(rig.merge_bytes < BUNDLES as usize * CHUNK_BYTES * 11 / 10, "{}", rig.merge_bytes);
}

#[test]
fn and_bring_it_again_if_its_first_recipient_has_freed_it() {
    let mut rig = wiped_beside_orders();
    while rig.report(2).bundles == 0 {
        rig.run(1);
    }
    let phone = rig.connect(2, EDGE);
    rig.send(phone, acknowledge(EDGE, place(BUNDLES)));
    assert_refilled_with_orders(&mut rig);
}

#[test]
fn without_taking_a_grant_that_a_peer_has_made_up() {
    let mut rig = Rig::new();
    let honest = rig.directory.clone();
    let made_up =
        pb::Grant { grant: vec![99; 16].into(), ..pb::Grant::unverified(&honest.grants[0]).unwrap() };
    rig.directory.grants.push(made_up.sign(root().public().network(), 1, &key(2)));
    rig.restart(2);
    rig.run(300);
    let sender = rig.connect(2, SENDER);
    rig.submit(sender, &[envelope(99, place(1), b"planted", NEXT_DAY)], b"planted");
    rig.run(1_000);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 0, 1]);
}

#[test]
fn and_bring_a_receipt_that_came_before_its_grant() {
    let mut rig = Rig::new();
    // Signed with a key that relay 2 has not heard of, so that it takes the grant from no peer.
    let grant =
        pb::Grant { grant: vec![99; 16].into(), ..pb::Grant::unverified(&rig.directory.grants[0]).unwrap() };
    rig.directory.grants.push(grant.sign(root().public().network(), 2, &key(22)));
    (0..2).for_each(|relay| rig.feed(relay));
    let recipient = rig.connect(0, EDGE);
    let receipt = Receipt {
        grant: GrantId([99; 16]),
        place: place(1),
        serial: 1,
        expires_at: Some(NEXT_DAY),
        ..Receipt::default()
    };
    let receipts = pb::Receipts { receipts: vec![signed_receipt(EDGE, &receipt)] };
    rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts.receipts.clone())));
    rig.run(300);

    rig.feed(2);
    let sender = rig.connect(2, SENDER);
    rig.send(
        sender,
        FromDevice::Watch(pb::Watch {
            grants: vec![receipt.grant.to_bytes()],
            after: vec![0],
            ..Default::default()
        }),
    );
    rig.run(200);
    assert!(rig.told(sender).contains(&ToDevice::Receipts(receipts)));
}

#[test]
fn for_a_full_relay_that_has_missed_a_receipt() {
    let mut rig = filled();
    let before_the_receipt = rig.members[2].disk.snapshot();
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, acknowledge(EDGE, place(BUNDLES)));
    rig.run(50);
    // It lacks this one too, and has no room for it.
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(RECIPIENTS[1], place(1), b"more", NEXT_DAY)], b"more");
    rig.run(50);
    rig.members[2].disk.roll_back(&before_the_receipt);
    rig.unanswered = Some(2);
    rig.fill_disk_and_restart(2);
    assert_eq!(rig.report(2).bundles, BUNDLES);
    rig.unanswered = None;
    rig.run(2_500);
    assert_eq!(rig.report(2).bundles, 0);
    assert!(!rig.is_whole(2));
}

#[test]
fn a_relay_whose_disk_is_behind_stops_fetching_a_mailbox_and_tells_its_device_so() {
    let mut rig = filled();
    rig.members[0].disk.wipe();
    rig.restart(0);
    rig.members[0].disk.stall(true);
    // Enough for the first segment to get its file, so that a commit is the job that is late.
    rig.run(1);
    rig.members[0].disk.finish();
    rig.run(30);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    let is_busy = |told: &ToDevice| matches!(told, ToDevice::Verdict(it) if it.delayed() == pb::Reason::Busy);
    assert!((0..10).any(|_| {
        rig.run(1);
        rig.told(recipient).iter().any(is_busy)
    }));

    rig.members[0].disk.stall(false);
    rig.run(300);
    assert!(is_caught_up(&rig.told(recipient), 1) && rig.is_whole(0));
}

#[test]
fn no_merge_waits_for_ever_for_a_peer_that_answers_only_pings() {
    let mut rig = filled();
    rig.wipe(2);
    rig.unanswered = Some(2);
    rig.run(200);
    rig.unanswered = None;
    rig.run(2_000);
    assert!(!rig.is_whole(2));
    rig.run(1_500);
    assert!(rig.is_whole(2));
}

#[test]
fn a_relay_whose_disk_hangs_in_a_read_turns_phones_and_peers_away_until_it_reads_again() {
    let mut rig = filled();
    rig.restart(0);
    rig.run(200);
    rig.members[0].disk.stall(true);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(900);
    assert!(rig.is_connected(phone) && rig.report(1).in_touch.len() == 2);
    rig.run(200);
    let next = rig.open(0, EDGE);
    rig.run(1);
    assert!(!rig.is_connected(phone) && !rig.is_connected(next));
    assert!(rig.report(1).in_touch.len() == 1 && rig.report(0).sync_wait_ms >= 10_000);
    assert!(rig.report(0).withdrawn);

    rig.members[0].disk.stall(false);
    rig.run(300);
    let phone = rig.connect(0, EDGE);
    rig.run(100);
    assert!(rig.is_connected(phone) && rig.report(1).in_touch.len() == 2);
}

#[test]
fn and_bring_an_old_receipt_from_among_more_than_one_frame_lists() {
    const RUNS: u64 = 17_000;
    // More than one part away from either end.
    const MISSED: u64 = 8_500;
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), postern_store::Config::default());
    rig.run(100);
    let run = |seq| Place { first: seq, run: seq, seq, parent: seq - 1 };
    // A phone may sign for so many only with their bundles, so a peer passes them on.
    let sign_for = |rig: &mut Rig, seqs: &[u64]| {
        let receipts = seqs.iter().map(|seq| receipt(EDGE, run(*seq))).collect();
        let copies = pb::peer_request::Kind::Receipts(pb::ReceiptCopies { receipts, ..Default::default() });
        (0..3).for_each(|relay| rig.ask_as_peer((relay + 1) % 3, relay, copies.clone()));
        rig.run(20);
    };
    Vec::from_iter((1..MISSED).chain(MISSED + 2..RUNS)).chunks(500).for_each(|seqs| sign_for(&mut rig, seqs));
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, run(MISSED), b"order", NEXT_DAY)], b"order");
    rig.run(50);
    assert_eq!(rig.report(2).bundles, 1);
    let before_the_receipt = rig.members[2].disk.snapshot();
    sign_for(&mut rig, &[MISSED]);
    rig.members[2].disk.roll_back(&before_the_receipt);
    rig.restart(2);
    (rig.merge_bytes, rig.steps_at_once) = (0, 0);
    rig.run(300);
    let list_bytes = 16 * RUNS as usize;
    assert!(rig.is_whole(2) && (list_bytes..2 * list_bytes).contains(&rig.merge_bytes));
    assert!(rig.longest_frame() < list_bytes);
    assert_eq!(rig.report(2).bundles, 0);
}

#[test]
fn and_the_end_of_one_costs_no_look_at_every_partition() {
    const PARTITIONS: usize = 2_048;
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    rig.authority.further_partitions = PARTITIONS - 1;
    let before = postern_relay::steps_taken();
    rig.run(1_000);
    let each = (postern_relay::steps_taken() - before) / (3 * PARTITIONS as u64);
    assert_eq!(rig.report(0).partitions.iter().filter(|partition| partition.whole).count(), PARTITIONS);
    assert!(each < 250, "{each} steps for each replica in 200 ticks");
}

#[test]
fn and_make_a_restarted_relay_whole_in_few_round_trips_however_busy_it_is() {
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    rig.authority.further_partitions = 255;
    rig.run(1_000);
    rig.restart(0);
    rig.set_delay(0, std::time::Duration::from_millis(20));
    let whole = |rig: &Rig| rig.report(0).partitions.iter().filter(|partition| partition.whole).count();
    while whole(&rig) == 0 {
        rig.run(1);
    }
    rig.run(50);
    assert_eq!(whole(&rig), 256);
}

fn fence(bundle: u128) -> pb::Note {
    pb::Note {
        device: vec![EDGE; 16].into(),
        grant: GrantId([EDGE; 16]).to_bytes(),
        bundle: bundle.to_be_bytes().to_vec().into(),
        until: NEXT_DAY.0,
        ..Default::default()
    }
}

#[test]
fn and_bring_few_of_the_notes_that_the_asker_has() {
    const NOTES: u128 = 2_000;
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    rig.run(100);
    let order = envelope(EDGE, place(1), b"order", NEXT_DAY);
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, std::slice::from_ref(&order), b"order");
    let tell = |rig: &mut Rig, relay: usize, notes: Vec<pb::Note>| {
        rig.ask_as_peer((relay + 1) % 3, relay, pb::peer_request::Kind::Notes(pb::Notes { notes }));
        rig.run(50);
    };
    (0..3).for_each(|relay| tell(&mut rig, relay, (1..=NOTES).map(fence).collect()));
    let cancellation = pb::Note { bundle: order.header().bundle().to_bytes(), ..fence(0) };
    (1..3).for_each(|relay| tell(&mut rig, relay, vec![cancellation.clone()]));
    rig.merge_bytes = 0;
    rig.restart(0);
    rig.run(300);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(200);
    let told = rig.told(phone);
    assert!(is_caught_up(&told, 1));
    assert!(told.iter().any(|it| matches!(it, ToDevice::Parcel(parcel) if parcel.cancelled)));
    assert!(rig.merge_bytes < 10 * NOTES as usize, "{} bytes", rig.merge_bytes);
}
