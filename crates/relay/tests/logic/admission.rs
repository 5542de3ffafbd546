//! What a relay stores for whom: only under a live grant, and only within a share of its disk.

use std::time::Duration;

use bytes::Bytes;
use postern_store::{Config, MemoryDisk, Volume};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{MeasureKind, Reason};
use postern_wire::{Envelope, Header, Place, Time, pb};

use crate::authority::{RECIPIENTS, SENDER, grant};
use crate::rig::{Device, NEXT_DAY, Rig, START, acknowledge, collect, envelope, place, receipt, signed};

const EDGE: u8 = RECIPIENTS[0];
const OTHER_EDGE: u8 = RECIPIENTS[1];
/// An edge from the second recipient to the first.
const REPLY_EDGE: u8 = 13;
const DISK_BYTES: u64 = 4 << 20;
const VIDEO_BYTES: usize = 6 * CHUNK_BYTES;
const ORDER_BYTES: usize = 8_000;

fn rig_with_disks(bytes: u64) -> Rig {
    // A tiny segment would hold one chunk, and be half empty.
    let store = Config { disk_bytes_max: bytes, segment_bytes: 100_000, ..Config::tiny() };
    let mut rig = Rig::cold(MemoryDisk::new(0), store);
    rig.directory.grants.push(grant(REPLY_EDGE, (OTHER_EDGE, EDGE), 14, u64::MAX));
    rig.run(100);
    rig
}

fn set_expiry(rig: &mut Rig, number: u64, not_after: u64) {
    rig.directory.grants[0] = grant(EDGE, (SENDER, EDGE), number, not_after);
    (0..3).for_each(|relay| rig.feed(relay));
}

fn body(edge: u8, seq: u64, bytes: usize) -> Vec<u8> {
    seq.to_be_bytes().into_iter().chain(std::iter::repeat(edge)).take(bytes).collect()
}

pub(crate) fn upload(rig: &mut Rig, device: Device, header: &Header, body: &[u8]) {
    for (index, data) in (0..).zip(body.chunks(CHUNK_BYTES)) {
        let (bundle, grants) = (header.bundle().to_bytes(), vec![header.grant.to_bytes()]);
        let data = Bytes::copy_from_slice(data);
        rig.send(device, FromDevice::Upload(pb::Upload { bundle, index, data, grants, is_hurried: false }));
        rig.run(4);
    }
}

fn answer(rig: &mut Rig, device: Device, envelope: Envelope, body: &[u8]) -> Result<(), pb::Refusal> {
    rig.submit(device, &[envelope], body);
    rig.run(10);
    let answers = rig.told(device).into_iter().find_map(|frame| match frame {
        ToDevice::Answers(answers) => Some(answers),
        _ => None,
    });
    answers.expect("an answer").refused.pop().map_or(Ok(()), Err)
}

fn send(rig: &mut Rig, device: Device, edge: u8, seq: u64, bytes: usize) -> Result<(), Reason> {
    let body = body(edge, seq, bytes);
    let envelope = envelope(edge, place(seq), &body, NEXT_DAY);
    let inline = if bytes > CHUNK_BYTES { &[] } else { &body[..] };
    if inline.is_empty() {
        upload(rig, device, envelope.header(), &body);
    }
    answer(rig, device, envelope, inline).map_err(|refusal| refusal.reason())
}

/// Returns the position that was refused, and why.
fn flood(rig: &mut Rig, device: Device, edge: u8, first: u64, bytes: usize) -> (u64, Reason) {
    (first..1_000).find_map(|seq| Some((seq, send(rig, device, edge, seq, bytes).err()?))).expect("a refusal")
}

fn parcels(rig: &mut Rig, device: Device) -> Vec<u64> {
    rig.run(40);
    let seq = |frame| match frame {
        ToDevice::Parcel(parcel) => Some(Envelope::parse(parcel.envelope).unwrap().header().place.seq),
        _ => None,
    };
    rig.told(device).into_iter().filter_map(seq).collect()
}

/// Nothing of any form is kept while the edge is shut, and it goes on from there once it is open.
fn stores_nothing_while_shut(reason: Reason, shut: impl Fn(&mut Rig), open: impl Fn(&mut Rig)) {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    let expired = |seq| envelope(EDGE, place(seq), b"late", Time(1)).shrunk();
    assert_eq!(answer(&mut rig, sender, expired(1), &[]), Ok(()));
    shut(&mut rig);
    rig.run(40);

    let video = body(EDGE, 3, VIDEO_BYTES);
    let long = envelope(EDGE, place(3), &video, NEXT_DAY);
    for envelope in [expired(2), long.shrunk()] {
        assert_eq!(answer(&mut rig, sender, envelope, &[]).unwrap_err().reason(), reason);
    }
    assert_eq!(send(&mut rig, sender, EDGE, 3, VIDEO_BYTES), Err(reason));
    assert!((0..3).all(|relay| rig.report(relay).bundles == 1));
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    assert_eq!(parcels(&mut rig, recipient), [0; 0]);

    open(&mut rig);
    rig.run(40);
    let missing = answer(&mut rig, sender, long, &[]).unwrap_err();
    assert_eq!((missing.reason(), missing.next_chunk), (Reason::BodyMissing, 0));
    assert_eq!(answer(&mut rig, sender, expired(2), &[]), Ok(()));
    assert_eq!(send(&mut rig, sender, EDGE, 3, VIDEO_BYTES), Ok(()));
    assert_eq!(parcels(&mut rig, recipient), [1, 2, 3]);
}

#[test]
fn a_lapsed_grant_stores_nothing_and_goes_on_after_a_renewal() {
    let (lapse, renew) =
        (|rig: &mut _| set_expiry(rig, 20, START.0), |rig: &mut _| set_expiry(rig, 21, u64::MAX));
    stores_nothing_while_shut(Reason::GrantLapsed, lapse, renew);
}

#[test]
fn a_suspended_edge_or_sender_stores_nothing_and_goes_on_when_resumed() {
    use MeasureKind::*;
    for (suspend, resume, id) in [(SuspendGrant, ResumeGrant, EDGE), (SuspendDevice, ResumeDevice, SENDER)] {
        let order = |kind| move |rig: &mut Rig| rig.authority.order(kind, id);
        stores_nothing_while_shut(Reason::Suspended, order(suspend), order(resume));
    }
}

#[test]
fn no_header_outlives_the_validity_limit() {
    let mut rig = Rig::new();
    let (sender, far) = (rig.connect(0, SENDER), Time(START.0 + 100 * 365 * 86_400_000));
    let header = *envelope(EDGE, place(2), b"orders", NEXT_DAY).header();
    for header in [Header { expires_at: far, ..header }, Header { horizon: far, ..header }] {
        for envelope in [signed(header), signed(header).shrunk()] {
            let refusal = answer(&mut rig, sender, envelope, b"orders").unwrap_err();
            assert_eq!(refusal.reason(), Reason::ValidityTooLong);
        }
    }
}

#[test]
fn a_flood_on_one_edge_stops_neither_another_sender_nor_another_edge() {
    for bytes in [VIDEO_BYTES, ORDER_BYTES] {
        let mut rig = rig_with_disks(DISK_BYTES);
        let sender = rig.connect(0, SENDER);
        let (next, reason) = flood(&mut rig, sender, EDGE, 1, bytes);
        assert_eq!(reason, Reason::QuotaExceeded);
        assert!((DISK_BYTES / 6..DISK_BYTES / 3).contains(&rig.report(0).bundle_bytes));

        // Nor does another custodian give it more, nor one that has had to count afresh.
        (0..3).for_each(|relay| rig.restart(relay));
        rig.run(100);
        let (sender, other) = (rig.connect(1, SENDER), rig.connect(1, OTHER_EDGE));
        assert_eq!(send(&mut rig, sender, EDGE, next, bytes), Err(Reason::QuotaExceeded));
        for (seq, bytes) in [(1, ORDER_BYTES), (2, VIDEO_BYTES)] {
            assert_eq!(send(&mut rig, sender, OTHER_EDGE, seq, bytes), Ok(()));
            assert_eq!(send(&mut rig, other, REPLY_EDGE, seq, bytes), Ok(()));
        }

        let recipient = rig.connect(1, EDGE);
        rig.send(recipient, acknowledge(EDGE, place(next - 1)));
        rig.run(120);
        assert_eq!(send(&mut rig, sender, EDGE, next, bytes), Ok(()));
    }
}

#[test]
fn partial_uploads_count_towards_the_share() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let (sender, other) = (rig.connect(0, SENDER), rig.connect(0, OTHER_EDGE));
    for seq in 1..100 {
        let video = body(EDGE, seq, VIDEO_BYTES);
        upload(&mut rig, sender, envelope(EDGE, place(seq), &video, NEXT_DAY).header(), &video);
        rig.run(10);
    }
    assert!((0..3).all(|relay| rig.report(relay).disk_bytes < DISK_BYTES / 2));
    assert_eq!(send(&mut rig, other, REPLY_EDGE, 1, VIDEO_BYTES), Ok(()));
}

#[test]
fn large_bundles_of_many_senders_leave_a_reserve_for_small_ones() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let senders = 30..50;
    rig.directory.grants.extend(senders.clone().map(|id| grant(id, (id, EDGE), 14, u64::MAX)));
    rig.directory.cards.extend(senders.clone().map(crate::authority::card));
    (0..3).for_each(|relay| rig.feed(relay));
    let mut flood_as = |id| {
        let device = rig.connect(0, id);
        flood(&mut rig, device, id, 1, VIDEO_BYTES)
    };
    assert_eq!(senders.map(&mut flood_as).collect::<Vec<_>>().pop(), Some((1, Reason::DiskFull)));
    let sender = rig.connect(0, SENDER);
    assert!(flood(&mut rig, sender, EDGE, 1, ORDER_BYTES).0 > 25);
    assert_eq!(send(&mut rig, sender, OTHER_EDGE, 1, ORDER_BYTES), Ok(()));
}

#[test]
fn a_sender_keeps_to_its_share_of_the_smallest_custodian() {
    let mut rig = rig_with_disks(10 * DISK_BYTES);
    rig.restart_with_disk(2, DISK_BYTES);
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    assert_eq!(flood(&mut rig, sender, EDGE, 1, ORDER_BYTES).1, Reason::QuotaExceeded);
    assert!(rig.report(2).bundle_bytes < DISK_BYTES / 2);
}

#[test]
fn one_custodian_that_is_full_or_nearly_so_stops_no_sender() {
    for is_full in [true, false] {
        let mut rig = rig_with_disks(10 * DISK_BYTES);
        let sender = rig.connect(0, SENDER);
        (1..=26).for_each(|seq| assert_eq!(send(&mut rig, sender, EDGE, seq, VIDEO_BYTES), Ok(())));
        if is_full {
            rig.fill_disk_and_restart(2)
        } else {
            rig.restart_with_disk(2, DISK_BYTES * 3 / 4)
        }
        rig.run(200);
        assert_eq!(send(&mut rig, sender, EDGE, 27, ORDER_BYTES), Ok(()));
        assert_eq!(send(&mut rig, sender, OTHER_EDGE, 1, VIDEO_BYTES), Ok(()));
    }
}

#[test]
fn nor_does_one_that_other_files_are_filling() {
    for squeezed in [2, 0] {
        let mut rig = rig_with_disks(10 * DISK_BYTES);
        let sender = rig.connect(0, SENDER);
        (1..=26).for_each(|seq| assert_eq!(send(&mut rig, sender, EDGE, seq, VIDEO_BYTES), Ok(())));
        rig.members[squeezed].disk.set_volume(Volume { bytes: 10 * DISK_BYTES, free_bytes: DISK_BYTES });
        rig.run(200);
        let expected = if squeezed == 0 { Err(Reason::DiskFull) } else { Ok(()) };
        assert_eq!(send(&mut rig, sender, EDGE, 27, ORDER_BYTES), expected);
        let sender = rig.connect(1, SENDER);
        assert_eq!(send(&mut rig, sender, EDGE, 27, ORDER_BYTES), Ok(()));
        assert_eq!(send(&mut rig, sender, EDGE, 28, VIDEO_BYTES), Ok(()));
    }
}

#[test]
fn copies_of_one_senders_bundles_do_not_fill_crowded_custodians() {
    for bytes in [VIDEO_BYTES, ORDER_BYTES] {
        let mut rig = rig_with_disks(10 * DISK_BYTES);
        let sender = rig.connect(0, SENDER);
        (1..=26).for_each(|seq| assert_eq!(send(&mut rig, sender, OTHER_EDGE, seq, VIDEO_BYTES), Ok(())));
        (1..3).for_each(|relay| rig.restart_with_disk(relay, DISK_BYTES));
        rig.directory.grants.push(grant(30, (30, EDGE), 14, u64::MAX));
        rig.directory.cards.push(crate::authority::card(30));
        rig.feed(0);
        rig.run(100);

        let (flooder, other) = (rig.connect(0, 30), rig.connect(0, OTHER_EDGE));
        let refused = (1..1_000).find_map(|seq| {
            rig.run(if bytes == VIDEO_BYTES { 100 } else { 0 });
            send(&mut rig, flooder, 30, seq, bytes).err().filter(|reason| *reason != Reason::NoSecondZone)
        });
        assert_eq!(send(&mut rig, other, REPLY_EDGE, 1, ORDER_BYTES), Ok(()));
        assert_eq!(refused, Some(Reason::QuotaExceeded));
    }
}

/// The recipient does nothing wrong: it signs one receipt for each run.
#[test]
fn receipts_for_one_senders_endless_runs_do_not_fill_the_disk() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
    let is_refusal = |frame: &ToDevice| match frame {
        ToDevice::Answers(answers) => answers.refused.iter().any(|it| it.reason() == Reason::QuotaExceeded),
        _ => false,
    };
    for first in (1..20_000).step_by(50) {
        let runs = (first..first + 50).map(|seq| Place { first: seq, run: seq, seq, parent: seq - 1 });
        runs.clone().for_each(|run| rig.submit(sender, &[envelope(EDGE, run, b"a", NEXT_DAY)], b"a"));
        rig.run(10);
        let receipts = runs.map(|run| receipt(EDGE, run)).collect();
        rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
        rig.run(10);
        if rig.told(sender).iter().any(is_refusal) {
            break;
        }
    }
    for _ in ["at once", "after a restart"] {
        let (sender, other) = (rig.connect(0, SENDER), rig.connect(0, OTHER_EDGE));
        (1..5).for_each(|seq| assert_eq!(send(&mut rig, other, REPLY_EDGE, seq, ORDER_BYTES), Ok(())));
        let (refused, reason) = flood(&mut rig, sender, OTHER_EDGE, 1, ORDER_BYTES);
        assert!(refused < 10 && reason == Reason::QuotaExceeded, "{reason:?} at {refused}");
        (0..3).for_each(|relay| rig.restart(relay));
        rig.run(200);
    }
}

/// phone-208. A budgeted `sync` believes a refusal for as long as the survey stays the same.
#[test]
fn a_survey_changes_when_an_expiry_frees_a_full_share() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let sender = rig.connect(0, SENDER);
    let survey = |rig: &mut Rig| {
        rig.send(sender, FromDevice::Watch(pb::Watch { request: 1, is_survey: true, ..Default::default() }));
        rig.run(10);
        let digest = |frame| if let ToDevice::Watched(it) = frame { Some(it.digest) } else { None };
        rig.told(sender).into_iter().find_map(digest).unwrap()
    };
    let brief = body(EDGE, 1, ORDER_BYTES);
    answer(&mut rig, sender, envelope(EDGE, place(1), &brief, START + Duration::from_secs(60)), &brief)
        .unwrap();
    let (refused, reason) = flood(&mut rig, sender, EDGE, 2, ORDER_BYTES);
    let full = survey(&mut rig);
    assert_eq!((reason, survey(&mut rig)), (Reason::QuotaExceeded, full));
    rig.run(7_000);
    assert_ne!(survey(&mut rig), full, "position {refused} is not tried again");
}

#[test]
fn a_gap_before_a_full_share_can_be_filled() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let sender = rig.connect(0, SENDER);
    assert_eq!(flood(&mut rig, sender, EDGE, 2, VIDEO_BYTES).1, Reason::QuotaExceeded);
    assert_eq!(send(&mut rig, sender, EDGE, 1, VIDEO_BYTES), Ok(()));
}

#[test]
fn a_merge_brings_what_was_accepted_whatever_the_share_or_the_grant() {
    let mut rig = rig_with_disks(2 * DISK_BYTES);
    let sender = rig.connect(0, SENDER);
    let (next, _) = flood(&mut rig, sender, EDGE, 1, VIDEO_BYTES);
    set_expiry(&mut rig, 20, START.0);
    rig.members[2].disk = MemoryDisk::new(9);
    rig.restart_with_disk(2, DISK_BYTES);
    rig.run(500);
    assert!(rig.is_whole(2));
    assert_eq!(rig.report(2).bundles, next - 1);
}

#[test]
fn a_discard_frees_a_quarantine_for_good() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let sender = rig.connect(0, SENDER);
    flood(&mut rig, sender, EDGE, 1, VIDEO_BYTES);
    rig.authority.order(MeasureKind::RevokeDevice, SENDER);
    rig.run(40);
    let before = rig.report(0);
    assert!(before.bundles > 0);

    // The third relay keeps its copies for now, and no merge brings them back.
    rig.members[2].is_cut_from_authority = true;
    rig.authority.order(MeasureKind::DiscardQuarantine, EDGE);
    rig.run(40);
    rig.restart(0);
    rig.run(3_000);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 0, before.bundles]);
    assert!((0..2).all(|relay| rig.report(relay).disk_bytes < before.disk_bytes / 2));
}

#[test]
fn a_grant_that_has_lapsed_stays_so_when_a_lease_narrows_the_time() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.doubt = 1_500;
    rig.run(100);
    let (sender, not_after) = (rig.connect(0, SENDER), rig.start + rig.now().0 + Duration::from_secs(3));
    set_expiry(&mut rig, 15, not_after.0);
    assert_eq!(send(&mut rig, sender, EDGE, 1, 10), Err(Reason::GrantLapsed));
    rig.authority.doubt = 0;
    for _ in 0..30 {
        assert_eq!(send(&mut rig, sender, EDGE, 1, 10), Err(Reason::GrantLapsed));
    }
}

#[test]
fn a_body_waits_for_its_envelope_for_longer_than_a_link_lasts_and_through_a_restart() {
    for restarts in [false, true] {
        let mut rig = rig_with_disks(10 * DISK_BYTES);
        let (sender, body) = (rig.connect(0, SENDER), body(EDGE, 1, VIDEO_BYTES + 1));
        let envelope = envelope(EDGE, place(1), &body, NEXT_DAY);
        upload(&mut rig, sender, envelope.header(), &body);
        rig.run(50);
        if restarts {
            rig.restart(0);
        }
        rig.run(6_000);
        let sender = rig.connect(0, SENDER);
        assert_eq!(answer(&mut rig, sender, envelope, &[]), Ok(()));
    }
}

#[test]
fn a_relay_that_is_stopped_first_saves_the_chunks_that_have_just_come() {
    let mut rig = rig_with_disks(10 * DISK_BYTES);
    let (sender, body) = (rig.connect(0, SENDER), body(EDGE, 1, CHUNK_BYTES + 1));
    let envelope = envelope(EDGE, place(1), &body, NEXT_DAY);
    rig.run(500);
    upload(&mut rig, sender, envelope.header(), &body);
    rig.restart_cleanly(0);
    rig.run(500);
    let sender = rig.connect(0, SENDER);
    assert_eq!(answer(&mut rig, sender, envelope, &[]), Ok(()));
}

#[test]
fn a_body_that_comes_after_its_receipt_does_not_stay_as_an_upload() {
    let mut rig = rig_with_disks(10 * DISK_BYTES);
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
    rig.send(
        recipient,
        FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![receipt(EDGE, place(1))])),
    );
    rig.run(50);
    assert_eq!(send(&mut rig, sender, EDGE, 1, VIDEO_BYTES), Ok(()));
    rig.run(4_000);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).usage.unwrap().held_bytes), [0; 3]);
}

#[test]
fn a_bundle_that_is_dated_in_the_future_waits_for_its_time() {
    let mut rig = rig_with_disks(DISK_BYTES);
    let header = Header {
        queued_after: postern_wire::Time(START.0 + 3_600_000),
        ..*envelope(EDGE, place(1), b"a", NEXT_DAY).header()
    };
    let submit = |rig: &mut Rig| {
        let sender = rig.connect(0, SENDER);
        answer(rig, sender, crate::rig::signed(header), b"a").map_err(|refusal| refusal.reason())
    };
    assert_eq!(submit(&mut rig), Err(Reason::TimeUncertain));
    rig.start = header.queued_after;
    rig.run(50);
    assert_eq!(submit(&mut rig), Ok(()));
}

/// A relay that has just lost the authority still has a lease, and would not hear of a renewal.
#[test]
fn mail_under_a_lapsed_grant_counts_as_held_only_by_a_checkpoint_from_after_the_request() {
    for is_cut in [false, true] {
        let mut rig = Rig::new();
        let sender = rig.connect(0, SENDER);
        assert_eq!(send(&mut rig, sender, EDGE, 1, 10), Ok(()));
        set_expiry(&mut rig, 20, START.0);
        rig.members[0].is_cut_from_authority = is_cut;
        let recipient = rig.connect(0, EDGE);
        rig.send(recipient, collect(1));
        rig.run(200);
        assert_eq!(crate::rig::is_caught_up(&rig.told(recipient), 1), !is_cut);
    }
}

#[test]
fn a_device_is_told_to_stay_while_that_checkpoint_is_slow_to_come() {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    assert_eq!(send(&mut rig, sender, EDGE, 1, 10), Ok(()));
    set_expiry(&mut rig, 20, START.0);
    rig.members[0].is_cut_from_authority = true;
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    // Each step is half a second. A device leaves a relay that says nothing for 0.9 s.
    for _ in 0..8 {
        rig.run(50);
        let told = rig.told(recipient);
        assert!(told.contains(&ToDevice::Answers(pb::Answers::default())), "{told:?}");
        assert!(!told.iter().any(|frame| matches!(frame, ToDevice::Verdict(_))), "{told:?}");
    }
    rig.members[0].is_cut_from_authority = false;
    rig.run(200);
    assert!(crate::rig::is_caught_up(&rig.told(recipient), 1));
}
