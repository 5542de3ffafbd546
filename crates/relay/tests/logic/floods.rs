//! What an enrolled device can send cheaply must not be dear for the relay.

use bytes::Bytes;
use postern_store::{Config, MemoryDisk};
use postern_wire::limits::{CHUNK_BYTES, LOOSE_UPLOAD_BYTES_MAX};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Place, Receipt, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{
    NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, receipt, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];

#[test]
fn hellos_are_answered_once_a_turn() {
    let mut rig = Rig::new();
    let device = rig.connect(0, SENDER);
    (0..1_000).for_each(|_| rig.send(device, FromDevice::Hello(pb::Hello::default())));
    rig.run(1);
    let told = rig.told(device);
    assert_eq!(told.iter().filter(|frame| matches!(frame, ToDevice::Directory(_))).count(), 2);
}

#[test]
fn a_request_waits_for_the_comparison_before_it_and_gets_its_own() {
    let (mut rig, body) = (Rig::new(), b"orders");
    let (sender, recipient) = (rig.connect(1, SENDER), rig.connect(0, EDGE));
    rig.run(300);
    rig.summaries = 0;
    for request in 1..=100 {
        rig.send(recipient, collect(request));
        rig.turn_alone(0);
    }
    rig.submit(sender, &[envelope(EDGE, place(1), body, NEXT_DAY)], body);
    rig.run(20);
    let told = rig.told(recipient);
    assert!(is_caught_up(&told, 100) && matches!(told[told.len() - 2], ToDevice::Parcel(_)));
    assert_eq!(rig.summaries, 2 * 2);
}

#[test]
fn tiny_uploads_count_as_whole_chunks() {
    let mut rig = Rig::new();
    let (sender, body) = (rig.connect(0, SENDER), [1; CHUNK_BYTES + 1]);
    let upload = |bundle: Bytes, data: &[u8]| {
        let grants = vec![vec![EDGE; 16].into()];
        FromDevice::Upload(pb::Upload {
            bundle,
            index: 0,
            data: Bytes::copy_from_slice(data),
            grants,
            is_hurried: false,
        })
    };
    let next_chunk_after_one = |rig: &mut Rig, body: &[u8]| {
        let envelope = envelope(EDGE, place(1), body, NEXT_DAY);
        rig.send(sender, upload(envelope.header().bundle().to_bytes(), &body[..CHUNK_BYTES]));
        rig.submit(sender, &[envelope], &[]);
        rig.run(5);
        let Some(ToDevice::Answers(answers)) = rig.told(sender).pop() else { panic!("no answer") };
        assert_eq!(answers.refused[0].reason(), pb::Reason::BodyMissing);
        answers.refused[0].next_chunk
    };
    assert_eq!(next_chunk_after_one(&mut rig, &body), 1);
    for number in 0..u128::from(LOOSE_UPLOAD_BYTES_MAX) / CHUNK_BYTES as u128 {
        rig.send(sender, upload(number.to_be_bytes().to_vec().into(), b"x"));
        rig.run(if number % 100 == 0 { 5 } else { 0 });
    }
    rig.run(5);
    assert_eq!(next_chunk_after_one(&mut rig, &[2; CHUNK_BYTES + 1]), 0);
}

#[test]
fn uploads_that_take_turns_past_the_limit_all_finish() {
    const CHUNKS: usize = 512;
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    let count = LOOSE_UPLOAD_BYTES_MAX / (CHUNKS * CHUNK_BYTES) as u64 + 2;
    let video = |seq| envelope(EDGE, place(seq), &vec![seq as u8; CHUNKS * CHUNK_BYTES], NEXT_DAY);
    let mut left: Vec<_> = (1..=count).map(video).collect();
    for _ in ["first attempt", "second attempt"] {
        for index in 0..CHUNKS as u32 {
            for header in left.iter().map(|envelope| envelope.header()) {
                let (data, grants) = (vec![header.place.seq as u8; CHUNK_BYTES], vec![vec![EDGE; 16].into()]);
                let upload = pb::Upload {
                    bundle: header.bundle().to_bytes(),
                    index,
                    data: data.into(),
                    grants,
                    is_hurried: false,
                };
                rig.send(sender, FromDevice::Upload(upload));
            }
            rig.run(2);
        }
        left.iter().for_each(|envelope| rig.submit(sender, std::slice::from_ref(envelope), &[]));
        rig.run(100);
        for frame in rig.told(sender) {
            if let ToDevice::Answers(answers) = frame {
                left.retain(|envelope| !answers.stored.contains(&envelope.header().place.seq));
            }
        }
    }
    assert_eq!(left.len(), 0);
}

#[test]
fn a_full_disk_takes_only_the_receipts_that_free_something() {
    let (mut rig, body) = (Rig::new(), b"orders");
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(1), body, NEXT_DAY)], body);
    rig.run(10);
    rig.fill_disk_and_restart(0);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, acknowledge(EDGE, Place { run: 99, ..place(5) }));
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.send(
        recipient,
        FromDevice::Rewind(pb::Rewind { grant: vec![EDGE; 16].into(), ..Default::default() }),
    );
    rig.run(1);
    let kept = pb::Receipts { receipts: vec![receipt(EDGE, place(1))] };
    assert_eq!(rig.told(recipient).pop(), Some(ToDevice::Reminders(kept)));
    assert_eq!(rig.report(0).bundles, 0);
}

#[test]
fn an_edge_keeps_the_receipt_of_every_run() {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, Place { run: 8, ..place(3) }, b"orders", NEXT_DAY)], b"orders");
    rig.run(10);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, acknowledge(EDGE, Place { run: 8, ..place(2) }));
    for run in 10..30 {
        rig.send(recipient, acknowledge(EDGE, Place { run, ..place(run) }));
    }
    // A restored sender's branch is shorter than the one that it has forgotten.
    let newest = Receipt { serial: 30, ..Receipt::parse(&receipt(EDGE, place(1))).unwrap() };
    rig.send(
        recipient,
        FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![signed_receipt(EDGE, &newest)])),
    );
    rig.send(
        recipient,
        FromDevice::Rewind(pb::Rewind { grant: vec![EDGE; 16].into(), ..Default::default() }),
    );
    rig.run(1);
    let Some(ToDevice::Reminders(kept)) = rig.told(recipient).pop() else { panic!("no reminders") };
    let kept: Vec<_> = kept.receipts.iter().map(|signed| Receipt::parse(signed).unwrap().place.seq).collect();
    assert_eq!(kept, [1, 2].into_iter().chain(10..30).collect::<Vec<_>>());
}

/// The other recipient's bundles push them out of memory.
fn with_backlog(bundles: u64) -> Rig {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    for seq in 1..=bundles {
        for (edge, body) in RECIPIENTS.into_iter().zip([&[1; 10][..], &[2; 9_000]]) {
            rig.submit(sender, &[envelope(edge, place(seq), body, NEXT_DAY)], body);
        }
        rig.run(4);
    }
    rig.run(100);
    assert_eq!(rig.report(0).bundles, 2 * bundles);
    rig
}

fn is_busy(frame: &ToDevice) -> bool {
    *frame == ToDevice::Answers(pb::Answers::default())
}

#[test]
fn a_phone_that_keeps_starting_again_adds_no_reads() {
    for bundles in [20, 200] {
        let mut rig = with_backlog(bundles);
        rig.members[0].disk.stall(true);
        let mut phone = rig.connect(0, EDGE);
        for _ in 0..100 {
            phone = rig.connect(0, EDGE);
            rig.send(phone, collect(1));
            rig.run(6);
        }
        let load = rig.members[0].relay.read_load();
        assert!(load.cancelled > 0 && load.unfinished as u64 <= 16 + bundles, "{load:?}");
        assert!(rig.report(0).saturated && rig.members[0].relay.releasing(rig.now()).is_ok());

        rig.members[0].disk.stall(false);
        rig.run(100);
        let told = rig.told(phone);
        assert_eq!(told.iter().filter(|frame| matches!(frame, ToDevice::Parcel(_))).count() as u64, bundles);
        assert!(is_caught_up(&told, 1) && !rig.report(0).saturated);
    }
}

#[test]
fn a_relay_whose_disk_is_stuck_asks_no_phone_to_stay() {
    let mut rig = with_backlog(200);
    rig.members[0].disk.stall(true);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(300);
    assert!(rig.report(0).saturated && !rig.told(phone).iter().any(is_busy));
}

#[test]
fn a_phone_that_keeps_starting_again_adds_no_comparisons() {
    let mut rig = with_backlog(1);
    let mut phone = rig.connect(0, EDGE);
    rig.summaries = 0;
    for _ in 0..100 {
        phone = rig.connect(0, EDGE);
        rig.send(phone, collect(1));
        rig.turn_alone(0);
    }
    rig.run(20);
    assert!(is_caught_up(&rig.told(phone), 1));
    assert_eq!(rig.summaries, 2 * 2);
}
