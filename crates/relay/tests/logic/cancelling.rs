//! What it takes for a sender to hear that a bundle was never handed over.

use postern_wire::limits::{EDGE_CANCELLED_MAX, REPORT_BUNDLES_A_DEVICE_MAX};
use postern_wire::pb::MeasureKind;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Hash, Header, Place, Receipt, Skip, SkipReason, Time, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::downloads::half_downloaded;
use crate::rig::{
    NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, signed, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
const BRANCH: u64 = REPORT_BUNDLES_A_DEVICE_MAX as u64 + 200;

fn new_order(rig: &Rig) -> Header {
    let queued_after = rig.start + rig.now().0;
    Header { queued_after, ..*envelope(EDGE, place(1), b"orders", NEXT_DAY).header() }
}

fn submit(rig: &mut Rig, order: Header) {
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[signed(order)], b"orders");
    rig.run(100);
}

fn with_order() -> (Rig, Header) {
    let mut rig = Rig::new();
    let order = new_order(&rig);
    submit(&mut rig, order);
    (rig, order)
}

/// Whether it was never handed over, if there is an answer.
fn cancel(rig: &mut Rig, device: u8, header: &Header) -> Option<bool> {
    ask(rig, device, header, None)
}

fn question(header: &Header, expired_and_queued_after: Option<u64>) -> pb::Cancel {
    let (grant, bundle) = (header.grant.to_bytes(), header.bundle().to_bytes());
    let (run, seq, expires_at) = (header.place.run, header.place.seq, header.expires_at.0);
    pb::Cancel { grant, run, seq, bundle, expires_at, expired_and_queued_after, ..Default::default() }
}

/// As a sender takes a bundle back that no backup of it has held without a position.
fn request(header: &Header) -> pb::Cancel {
    pb::Cancel { take_back: true, has_one_number: true, ..question(header, Some(header.queued_after.0)) }
}

fn ask(rig: &mut Rig, device: u8, header: &Header, expired_and_queued_after: Option<u64>) -> Option<bool> {
    answer_to(rig, device, question(header, expired_and_queued_after))
}

fn answer_to(rig: &mut Rig, device: u8, cancel: pb::Cancel) -> Option<bool> {
    whole_answer_to(rig, device, cancel).map(|answer| answer.never_handed)
}

fn whole_answer_to(rig: &mut Rig, device: u8, cancel: pb::Cancel) -> Option<pb::CancelAnswer> {
    let sender = rig.connect(0, device);
    rig.send(sender, FromDevice::Cancel(cancel));
    rig.run(100);
    rig.told(sender).into_iter().find_map(|frame| match frame {
        ToDevice::CancelAnswer(answer) => (!answer.is_pending).then_some(answer),
        _ => None,
    })
}

/// For each parcel, whether it is a notice of a cancellation.
fn fetch(rig: &mut Rig, relay: usize) -> Vec<bool> {
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, collect(1));
    rig.run(200);
    let told = rig.told(recipient);
    assert!(is_caught_up(&told, 1));
    let is_notice = |frame| match frame {
        ToDevice::Parcel(parcel) => Some(parcel.cancelled && parcel.body.is_empty()),
        _ => None,
    };
    told.into_iter().filter_map(is_notice).collect()
}

/// Another restore of the sender sends `order` at the head of a run of its own, and then more than a log holds.
/// The recipient collects all that, in one sitting or in many, and leaves.
fn collect_branch(rig: &mut Rig, order: Header, sitting: u64) {
    let sender = rig.connect(0, SENDER);
    for seq in 1..=BRANCH {
        let body = if seq == 1 { b"orders".into() } else { seq.to_be_bytes().to_vec() };
        let header = *envelope(EDGE, Place { run: 8, ..place(seq) }, &body, NEXT_DAY).header();
        rig.submit(sender, &[signed(Header { queued_after: order.queued_after, ..header })], &body);
        if seq % 100 == 0 {
            rig.run(20);
        }
        if seq % sitting == 0 {
            let recipient = rig.connect(2, EDGE);
            rig.send(recipient, collect(1));
            rig.run(200);
            assert!(is_caught_up(&rig.told(recipient), 1));
            rig.send(recipient, acknowledge(EDGE, Place { run: 8, ..place(seq) }));
            rig.hang_up(recipient);
        }
    }
    rig.run(600);
}

fn restart(rig: &mut Rig, relay: usize) {
    rig.restart(relay);
    rig.run(200);
    assert!(rig.is_whole(relay));
}

#[test]
fn a_bundle_for_an_absent_phone_is_cancelled_whatever_restarts_and_the_fence_outlasts_a_disk() {
    let (mut rig, order) = with_order();
    (0..3).for_each(|relay| restart(&mut rig, relay));
    assert_eq!(cancel(&mut rig, SENDER, &order), Some(true));
    rig.members[2].disk.wipe();
    restart(&mut rig, 2);
    assert_eq!(fetch(&mut rig, 2), [true]);
}

#[test]
fn a_handover_is_not_denied_by_the_relay_that_made_it_or_by_its_next_boot() {
    for restarts in [false, true] {
        let (mut rig, order) = with_order();
        assert_eq!(fetch(&mut rig, 2), [false]);
        if restarts {
            restart(&mut rig, 2);
        }
        assert_eq!(cancel(&mut rig, SENDER, &order), Some(false));
        assert_eq!(fetch(&mut rig, 1), [true]);
    }
}

#[test]
fn a_clearance_that_only_the_authority_has_counts_if_it_covers_the_bundle() {
    let (mut rig, order) = with_order();
    let Time(queued) = order.queued_after;
    for (until, never_handed) in [(queued - 1_000, true), (queued + 1, false)] {
        rig.logged_clearances = vec![pb::Clearance { tenure: 7, until }];
        assert_eq!(cancel(&mut rig, SENDER, &order), Some(never_handed));
    }
}

#[test]
fn there_is_no_answer_without_every_custodian_and_no_fence_for_anyone_but_the_sender() {
    let (mut rig, order) = with_order();
    assert_eq!(cancel(&mut rig, RECIPIENTS[1], &order), None);
    assert_eq!(fetch(&mut rig, 0), [false]);

    let (mut rig, order) = with_order();
    rig.unreached = Some(2);
    assert_eq!(cancel(&mut rig, SENDER, &order), None);
}

#[test]
fn whoever_has_a_suspended_phone_cannot_take_back_what_it_sent() {
    let (mut rig, order) = with_order();
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.run(100);
    assert_eq!(cancel(&mut rig, SENDER, &order), None);
    assert_eq!(whole_answer_to(&mut rig, SENDER, request(&order)).unwrap().refusal(), pb::Reason::Suspended);
    rig.authority.order(pb::MeasureKind::ResumeDevice, SENDER);
    rig.run(100);
    assert_eq!(fetch(&mut rig, 0), [false]);
}

#[test]
fn a_handover_at_another_position_is_not_denied_once_the_log_has_dropped_it() {
    for sitting in [BRANCH, 100] {
        let mut rig = Rig::new();
        let order = new_order(&rig);
        collect_branch(&mut rig, order, sitting);
        submit(&mut rig, order);
        assert_eq!(cancel(&mut rig, SENDER, &order), Some(false), "{sitting}");
    }
}

#[test]
fn what_the_log_dropped_before_a_bundle_was_queued_casts_no_doubt_on_it() {
    let mut rig = Rig::new();
    let earlier = new_order(&rig);
    collect_branch(&mut rig, earlier, BRANCH);
    let order = Header { body_hash: Hash::of(&[b"ORDERS"]), ..new_order(&rig) };
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[signed(order)], b"ORDERS");
    rig.run(100);
    assert_eq!(cancel(&mut rig, SENDER, &order), Some(true));
}

#[test]
fn a_download_stops_when_its_bundle_is_cancelled_and_the_next_bundle_follows() {
    let (mut rig, first, recipient) = half_downloaded();
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(2), b"orders", NEXT_DAY)], b"orders");
    rig.run(100);

    assert_eq!(cancel(&mut rig, SENDER, first.header()), Some(false));
    rig.send(recipient, FromDevice::Credit(u64::MAX));
    rig.run(100);
    let told = rig.told(recipient);
    let [ToDevice::Parcel(notice), ToDevice::Parcel(next), _] = &told[..] else {
        panic!("{} frames", told.len())
    };
    assert!(notice.cancelled && next.body == b"orders"[..] && is_caught_up(&told, 1));
}

#[test]
fn custodians_tell_a_sender_whether_an_expired_bundle_was_ever_handed_over() {
    for (is_fetched, hours_later) in [(false, 0), (true, 0), (false, 5), (true, 5)] {
        let mut rig = Rig::new();
        let order = Header { expires_at: Time(rig.start.0 + 12_000), ..new_order(&rig) };
        submit(&mut rig, order);
        let ask = |rig: &mut Rig| ask(rig, SENDER, &order, Some(order.queued_after.0));
        assert_eq!(ask(&mut rig), None, "it has not expired yet");
        if is_fetched {
            assert_eq!(fetch(&mut rig, 2), [false]);
        }
        rig.start.0 += hours_later * 3_600_000;
        rig.run(1_000);
        assert_eq!(ask(&mut rig), Some(!is_fetched));
        assert_eq!(fetch(&mut rig, 1), [false], "the notice does not say cancelled");
    }
}

#[test]
fn a_header_that_its_sender_called_expired_a_moment_early_is_no_cancellation() {
    for (left_ms, is_cancellation) in [(1_200, false), (10_000, true)] {
        let mut rig = Rig::new();
        let order = new_order(&rig);
        let order = Header { expires_at: Time(order.queued_after.0 + left_ms), ..order };
        let sender = rig.connect(0, SENDER);
        rig.submit(sender, &[signed(order).shrunk()], &[]);
        rig.run(20);
        assert_eq!(fetch(&mut rig, 0), [is_cancellation]);
    }
}

#[test]
fn two_custodians_vouch_for_an_ended_edge_once_that_is_committed_unless_the_third_was_cleared() {
    for (fetched_at, is_away, expected) in [
        (None, false, Some(true)),
        (None, true, Some(true)),
        (Some(2), false, Some(false)),
        (Some(2), true, None),
    ] {
        let (mut rig, order) = with_order();
        let asked_from = Some(order.queued_after.0);
        fetched_at.into_iter().for_each(|relay| _ = fetch(&mut rig, relay));
        rig.committed = 1;
        assert_eq!(ask(&mut rig, SENDER, &order, asked_from), None, "the edge lasts");
        rig.authority.order(MeasureKind::RevokeGrant, EDGE);
        rig.run(100);
        (rig.committed, rig.unreached) = (0, is_away.then_some(2));
        assert_eq!(ask(&mut rig, SENDER, &order, asked_from), None, "its end is pending");
        rig.committed = 1;
        assert_eq!(ask(&mut rig, SENDER, &order, asked_from), expected);
    }
}

#[test]
fn a_bundle_that_is_asked_about_by_its_id_alone_is_taken_back_if_the_sender_says_so() {
    for was_fetched in [false, true] {
        let (mut rig, order) = with_order();
        if was_fetched {
            fetch(&mut rig, 2);
        }
        let asked = pb::Cancel { is_cancellation: true, ..for_leaving(&order) };
        assert_eq!(answer_to(&mut rig, SENDER, asked), Some(!was_fetched));
        assert_eq!(fetch(&mut rig, 1), [true]);
    }
}

/// As a sender takes back an order that its edge no longer takes, and that it has not sent itself.
fn for_leaving(header: &Header) -> pb::Cancel {
    let nowhere = Header { place: Place::default(), ..*header };
    pb::Cancel { take_back: true, ..question(&nowhere, Some(header.queued_after.0)) }
}

#[test]
fn a_leaving_takes_back_no_bundle_that_another_copy_has_had_accepted() {
    for is_read_from_disk in [false, true] {
        let (mut rig, order) = with_order();
        if is_read_from_disk {
            (0..3).for_each(|relay| restart(&mut rig, relay));
        }
        assert_eq!(answer_to(&mut rig, SENDER, for_leaving(&order)), Some(false));
        assert_eq!(fetch(&mut rig, 1), [false]);
    }
}

#[test]
fn nor_if_the_custodian_that_is_asked_has_missed_it() {
    let mut rig = Rig::new();
    let order = new_order(&rig);
    rig.unreached = Some(0);
    let sender = rig.connect(1, SENDER);
    rig.submit(sender, &[signed(order)], b"orders");
    rig.run(100);
    assert_eq!((rig.report(0).bundles, rig.report(1).bundles), (0, 1));
    assert_eq!(answer_to(&mut rig, SENDER, for_leaving(&order)), None);
    rig.unreached = None;
    rig.run(600);
    assert_eq!(fetch(&mut rig, 1), [false]);
}

#[test]
fn a_leaving_takes_back_a_bundle_that_only_has_the_times_of_an_accepted_one() {
    let (mut rig, accepted) = with_order();
    let other = *envelope(EDGE, place(2), b"other orders", NEXT_DAY).header();
    let other = Header { queued_after: accepted.queued_after, ..other };
    assert_eq!(answer_to(&mut rig, SENDER, for_leaving(&other)), Some(true));
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[signed(other)], b"other orders");
    rig.run(100);
    assert_eq!(fetch(&mut rig, 1), [false, true]);
}

/// The sender has heard of the edge's end from another relay.
#[test]
fn a_question_by_id_cancels_nothing_at_a_relay_that_has_yet_to_hear_of_the_end() {
    let (mut rig, order) = with_order();
    let nowhere = Header { place: Place::default(), ..order };
    assert_eq!(ask(&mut rig, SENDER, &nowhere, Some(order.queued_after.0)), None);
    assert_eq!(fetch(&mut rig, 1), [false]);
}

/// As from a copy of the sender that still has it queued, while another copy has sent it.
#[test]
fn an_expired_bundle_with_no_position_is_vouched_for_only_if_it_never_left() {
    for hours_later in [0, 5, 72] {
        for (is_fetched, is_signed_for) in [(false, false), (true, false), (true, true)] {
            let mut rig = Rig::new();
            let order = Header { expires_at: Time(rig.start.0 + 12_000), ..new_order(&rig) };
            submit(&mut rig, order);
            if is_fetched {
                assert_eq!(fetch(&mut rig, 2), [false]);
            }
            if is_signed_for {
                let recipient = rig.connect(2, EDGE);
                rig.send(recipient, acknowledge(EDGE, order.place));
            }
            rig.run(4_000);
            rig.start.0 += hours_later * 3_600_000;
            rig.run(1_000);
            let nowhere = Header { place: Place::default(), ..order };
            let answer = ask(&mut rig, SENDER, &nowhere, Some(order.queued_after.0));
            assert_eq!(answer, Some(!is_fetched), "{hours_later} h, signed for: {is_signed_for}");
            assert!(!fetch(&mut rig, 1).contains(&true), "the notice does not say cancelled");
        }
    }
}

/// The recipient collects more than a log holds, and signs that the first bundle had expired, and the last.
/// It has read the first, and the last was only a header.
#[test]
fn a_receipt_that_skips_a_bundle_is_checked_against_all_handovers_however_late_the_sender_asks() {
    let mut rig = Rig::new();
    let (sender, expires_at) = (rig.connect(0, SENDER), Time(rig.start.0 + 60_000));
    let headers = Vec::from_iter((1..=BRANCH).map(|seq| {
        let body = seq.to_be_bytes();
        let header =
            Header { queued_after: rig.start, ..*envelope(EDGE, place(seq), &body, expires_at).header() };
        match seq {
            BRANCH => rig.submit(sender, &[signed(header).shrunk()], &[]),
            _ => rig.submit(sender, &[signed(header)], &body),
        };
        rig.run(u64::from(seq % 100 == 0) * 20);
        header
    }));
    assert_eq!(fetch(&mut rig, 2).len(), headers.len());
    let skips = [1, BRANCH].map(|seq| Skip { from: seq, to: seq, reason: SkipReason::Expired }).into();
    let receipt = Receipt { grant: GrantId([EDGE; 16]), place: place(BRANCH), skips, ..Receipt::default() };
    let recipient = rig.connect(2, EDGE);
    rig.send(
        recipient,
        FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![signed_receipt(EDGE, &receipt)])),
    );
    rig.run(600);
    rig.start.0 += 5 * 3_600_000;
    rig.run(1_000);
    let answers = [1, 2, BRANCH].map(|seq| answer_to(&mut rig, SENDER, request(&headers[seq as usize - 1])));
    assert_eq!(answers, [Some(false), None, Some(true)]);
    let in_backup = pb::Cancel { has_one_number: false, ..request(headers.last().unwrap()) };
    assert_eq!(answer_to(&mut rig, SENDER, in_backup), Some(false));
}

#[test]
fn two_custodians_vouch_for_an_expired_bundle_unless_the_third_was_cleared() {
    for is_fetched in [false, true] {
        let mut rig = Rig::new();
        let order = Header { expires_at: Time(rig.start.0 + 12_000), ..new_order(&rig) };
        submit(&mut rig, order);
        if is_fetched {
            fetch(&mut rig, 2);
        }
        rig.run(1_500);
        rig.unreached = Some(2);
        assert_eq!(answer_to(&mut rig, SENDER, request(&order)) == Some(true), !is_fetched);
    }
}

#[test]
fn at_the_edges_limit_no_answer_passes_for_a_fence() {
    let (mut rig, order) = with_order();
    let sender = rig.connect(0, SENDER);
    for id in 0..=u128::from(EDGE_CANCELLED_MAX) {
        let other = pb::Cancel { bundle: id.to_be_bytes().to_vec().into(), seq: 0, ..request(&order) };
        rig.send(sender, FromDevice::Cancel(other));
    }
    rig.run(300);
    assert_eq!(
        whole_answer_to(&mut rig, SENDER, request(&order)).unwrap().refusal(),
        pb::Reason::QuotaExceeded
    );
    assert_eq!(cancel(&mut rig, SENDER, &order), None);
    assert_eq!(fetch(&mut rig, 0), [false]);
}

#[test]
fn a_position_whose_notice_was_taken_leaves_room_for_its_fence() {
    let (mut rig, order) = with_order();
    let sender = rig.connect(0, SENDER);
    for id in 0..u128::from(EDGE_CANCELLED_MAX) {
        let other = pb::Cancel { bundle: id.to_be_bytes().to_vec().into(), seq: 0, ..request(&order) };
        rig.send(sender, FromDevice::Cancel(other));
    }
    rig.run(300);
    let skips = vec![Skip { from: 1, to: 1, reason: SkipReason::NotMember }];
    let receipt = Receipt { grant: GrantId([EDGE; 16]), place: place(1), skips, ..Receipt::default() };
    let recipient = rig.connect(0, EDGE);
    rig.send(
        recipient,
        FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![signed_receipt(EDGE, &receipt)])),
    );
    rig.run(600);
    assert_eq!(answer_to(&mut rig, SENDER, request(&order)), Some(true));
    let other = pb::Cancel { bundle: vec![0xee; 16].into(), seq: 0, ..request(&order) };
    assert_eq!(whole_answer_to(&mut rig, SENDER, other).unwrap().refusal(), pb::Reason::QuotaExceeded);
}

#[test]
fn two_custodians_answer_for_one_that_is_written_off_once_it_has_no_lease() {
    for (until, never_handed) in [(0, true), (u64::MAX, false)] {
        let (mut rig, order) = with_order();
        (rig.apart, rig.authority.written_off) = (vec![(0, 2), (1, 2)], vec![2]);
        rig.logged_clearances = vec![pb::Clearance { tenure: 7, until }];
        rig.run(200);
        assert_eq!(answer_to(&mut rig, SENDER, request(&order)), None);
        rig.leaseless = vec![vec![2; 16].into()];
        assert_eq!(answer_to(&mut rig, SENDER, request(&order)), Some(never_handed));
    }
}

/// Whether each is kept, if there is an answer. `until` 0 only asks.
fn give_up(rig: &mut Rig, relay: usize, marks: std::ops::Range<u128>, until: u64) -> Option<Vec<bool>> {
    leave_marks(rig, relay, marks, pb::GiveUp { until, ..Default::default() })
}

fn leave_marks(
    rig: &mut Rig,
    relay: usize,
    marks: std::ops::Range<u128>,
    terms: pb::GiveUp,
) -> Option<Vec<bool>> {
    let sender = rig.connect(relay, SENDER);
    let give_up = |mark: u128| pb::GiveUp { mark: mark.to_be_bytes().to_vec().into(), ..terms };
    rig.send(
        sender,
        FromDevice::GiveUps(pb::GiveUps { give_ups: marks.map(give_up).collect(), slips: None }),
    );
    rig.run(600);
    rig.told(sender).iter().find_map(|frame| match frame {
        ToDevice::GiveUps(answer) => Some(answer.give_ups.iter().map(|it| it.is_kept).collect()),
        _ => None,
    })
}

#[test]
fn every_custodian_tells_a_device_what_it_has_given_up() {
    let mut rig = Rig::new();
    let until = rig.start.0 + 3_600_000;
    assert_eq!(give_up(&mut rig, 0, 1..2, until), Some(vec![true]));
    for relay in 0..3 {
        restart(&mut rig, relay);
        assert_eq!(give_up(&mut rig, relay, 1..3, 0), Some(vec![true, false]));
    }
}

#[test]
fn a_custodian_that_is_alone_answers_nothing_about_what_was_given_up() {
    let mut rig = Rig::new();
    let until = rig.start.0 + 3_600_000;
    rig.apart = vec![(0, 1), (0, 2)];
    assert_eq!([give_up(&mut rig, 0, 1..2, until), give_up(&mut rig, 0, 2..3, 0)], [None, None]);
}

#[test]
fn a_device_can_give_up_only_so_much() {
    let mut rig = Rig::new();
    let (until, limit) = (rig.start.0 + 3_600_000, postern_wire::limits::GIVE_UPS_MAX as u128);
    for first in (0..limit).step_by(50) {
        assert_eq!(give_up(&mut rig, 0, first..first + 50, until), Some(vec![true; 50]));
    }
    assert_eq!(give_up(&mut rig, 0, limit - 1..limit + 1, until), Some(vec![true, false]));
}

#[test]
fn replaced_values_leave_the_room_for_cancellations() {
    let mut rig = Rig::new();
    let (until, limit) = (rig.start.0 + 3_600_000, postern_wire::limits::GIVE_UPS_MAX as u128);
    let value = || pb::GiveUp { until, is_for_value: true, ..Default::default() };
    for first in (0..limit).step_by(50) {
        assert_eq!(leave_marks(&mut rig, 0, first..first + 50, value()), Some(vec![true; 50]));
    }
    (0..3).for_each(|relay| restart(&mut rig, relay));
    assert_eq!(leave_marks(&mut rig, 0, limit..limit + 1, value()), Some(vec![false]));
    assert_eq!(give_up(&mut rig, 0, limit..limit + 1, until), Some(vec![true]));
}

#[test]
fn a_suspended_sender_is_not_refused_what_is_blocked_already() {
    let (mut rig, order) = with_order();
    answer_to(&mut rig, SENDER, request(&order));
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.run(100);
    assert_eq!(answer_to(&mut rig, SENDER, request(&order)), Some(true));
}

#[test]
fn a_cancelled_bundle_is_taken_back_from_a_socket_that_still_holds_it() {
    for (relay, steps_on_the_way) in [(0, 1_000), (2, 1_000), (0, 1)] {
        let (mut rig, order) = with_order();
        let recipient = rig.connect(relay, EDGE);
        rig.set_distance(recipient, steps_on_the_way);
        rig.send(recipient, collect(1));
        rig.run(100);
        assert!(rig.report(relay).handed == 1 && rig.is_connected(recipient));
        assert_eq!(cancel(&mut rig, SENDER, &order), Some(false));
        assert_eq!(rig.is_connected(recipient), steps_on_the_way == 1);
    }
}

#[test]
fn a_socket_that_holds_other_mail_too_may_drain_for_a_while_and_the_answer_waits() {
    for (steps_on_the_way, drains) in [(250, true), (5_000, false)] {
        let (mut rig, order) = with_order();
        let sender = rig.connect(0, SENDER);
        rig.submit(sender, &[envelope(EDGE, place(2), b"others", NEXT_DAY)], b"others");
        rig.run(100);
        let recipient = rig.connect(2, EDGE);
        rig.set_distance(recipient, steps_on_the_way);
        rig.send(recipient, collect(1));
        rig.run(100);
        assert_eq!(rig.report(2).handed, 2);
        assert_eq!(cancel(&mut rig, SENDER, &order), None);
        assert!(rig.is_connected(recipient));
        assert_eq!((0..8).find_map(|_| cancel(&mut rig, SENDER, &order)), Some(false));
        assert_eq!(rig.is_connected(recipient), drains);
    }
}

#[test]
fn a_false_receipt_at_any_custodian_holds_up_the_answer_only_for_some_seconds() {
    for relay in [0, 1] {
        let (mut rig, order) = with_order();
        let Header { grant, place, expires_at, .. } = order;
        let receipt = Receipt { grant, place, serial: 1, expires_at: Some(expires_at), ..Receipt::default() };
        let (liar, lie) = (rig.connect(relay, EDGE), signed_receipt(SENDER, &receipt));
        rig.send(liar, FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![lie])));
        let answers = [(); 6].map(|()| answer_to(&mut rig, SENDER, request(&order)));
        assert_eq!(answers, [None, None, None, None, None, Some(false)]);
    }
}

#[test]
fn a_sender_past_its_pace_is_still_answered_about_an_edge_of_which_it_has_not_asked() {
    let (mut rig, order) = with_order();
    let other = *envelope(RECIPIENTS[1], place(1), b"orders", NEXT_DAY).header();
    submit(&mut rig, other);
    let sender = rig.connect(0, SENDER);
    for header in [&order; 3_000].into_iter().chain([&other]) {
        rig.send(sender, FromDevice::Cancel(request(header)));
    }
    rig.run(100);
    let answered = Vec::from_iter(rig.told(sender).into_iter().filter_map(|frame| match frame {
        ToDevice::CancelAnswer(answer) => answer.cancel,
        _ => None,
    }));
    assert!(answered.len() < 2_100 && answered.contains(&request(&other)), "{} answers", answered.len());
}

/// A sender submits an order's header alone and is gone. Returns whether its standby, which repeats the order
/// elsewhere, is told of a cancellation, and what each relay then hands over.
fn repeat_behind_a_header(is_cancellation: bool) -> (bool, [Vec<bool>; 3]) {
    let mut rig = Rig::new();
    let (order, primary) = (new_order(&rig), rig.connect(0, SENDER));
    let envelopes = vec![pb::Ticketed { ticket: 1, envelope: signed(order).shrunk().bytes().clone() }];
    rig.send(primary, FromDevice::Submit(pb::Submit { envelopes, is_cancellation, ..Default::default() }));
    rig.run(100);
    rig.hang_up(primary);
    let standby = rig.connect(1, SENDER);
    rig.submit(standby, &[signed(Header { place: Place { run: 8, ..order.place }, ..order })], b"orders");
    rig.run(100);
    let is_told =
        rig.told(standby).iter().any(|it| matches!(it, ToDevice::Answers(it) if it.cancelled == [1]));
    (is_told, [0, 1, 2].map(|relay| fetch(&mut rig, relay)))
}

#[test]
fn a_cancelled_bundles_header_fences_it_though_the_request_never_comes() {
    assert_eq!(repeat_behind_a_header(true), (true, [(); 3].map(|()| vec![true, true])));
}

/// Its sender may only have lost the body.
#[test]
fn any_other_header_stops_no_copy_of_its_bundle() {
    let (is_told, fetched) = repeat_behind_a_header(false);
    assert!(!is_told && fetched.iter().all(|notices| notices.contains(&false)), "{fetched:?}");
}

fn submit_in_chunks(rig: &mut Rig, sender: crate::rig::Device, header: Header, body: &[u8]) {
    let is_inline = body.len() <= postern_wire::limits::CHUNK_BYTES;
    if !is_inline {
        crate::admission::upload(rig, sender, &header, body);
    }
    rig.submit(sender, &[signed(header)], if is_inline { body } else { &[] });
    rig.run(200);
}

fn held_bytes(rig: &Rig) -> [u64; 3] {
    [0, 1, 2].map(|relay| rig.report(relay).usage.unwrap().held_bytes)
}

#[test]
fn a_cancelled_payload_leaves_its_senders_share_for_good_and_its_neighbours_stay() {
    for bytes in [10_000, 300_000] {
        let mut rig = Rig::new();
        let sender = rig.connect(0, SENDER);
        let orders = [1, 2, 3].map(|seq| {
            let body = vec![seq as u8; if seq == 2 { bytes } else { 1 }];
            let header = *envelope(EDGE, place(seq), &body, NEXT_DAY).header();
            let header = Header { queued_after: new_order(&rig).queued_after, ..header };
            submit_in_chunks(&mut rig, sender, header, &body);
            header
        });
        assert!(held_bytes(&rig).iter().all(|held| *held > bytes as u64));
        // A position alone frees nothing.
        let stray = pb::Cancel { bundle: vec![7; 16].into(), ..request(&orders[0]) };
        answer_to(&mut rig, SENDER, stray);
        assert_eq!(answer_to(&mut rig, SENDER, request(&orders[1])), Some(true));
        for _ in 0..2 {
            rig.run(5_000);
            assert!(held_bytes(&rig).iter().all(|held| *held < 5_000), "{:?}", held_bytes(&rig));
            (0..3).for_each(|relay| restart(&mut rig, relay));
        }
        assert_eq!(answer_to(&mut rig, SENDER, request(&orders[1])), Some(true));
        assert_eq!(fetch(&mut rig, 2), [false, true, false]);
    }
}

#[test]
fn a_restart_charges_nobody_for_chunks_that_were_freed() {
    // A shared body is a chunk, and so small a one lies in a segment that stays.
    let (mut rig, body) = (Rig::new(), vec![1; 2_000]);
    let (sender, expires_at) =
        (rig.connect(0, SENDER), rig.start + rig.now().0 + std::time::Duration::from_secs(3));
    rig.submit(sender, &[0, 1].map(|it| envelope(RECIPIENTS[it], place(1), &body, expires_at)), &body);
    rig.run(200);
    let whole = held_bytes(&rig)[1];
    rig.run(8_000);
    let shrunk = held_bytes(&rig)[1];
    assert!(shrunk + 2_000 < whole);
    restart(&mut rig, 1);
    assert_eq!(held_bytes(&rig)[1], shrunk);
}

fn with_large_order() -> (Rig, Header) {
    let (mut rig, body) = (Rig::new(), vec![1; 10_000]);
    let header = *envelope(EDGE, place(1), &body, NEXT_DAY).header();
    let (sender, header) =
        (rig.connect(0, SENDER), Header { queued_after: new_order(&rig).queued_after, ..header });
    submit_in_chunks(&mut rig, sender, header, &body);
    (rig, header)
}

#[test]
fn a_cancellation_that_is_barred_frees_no_payload() {
    let (mut rig, order) = with_large_order();
    assert_eq!(answer_to(&mut rig, EDGE, request(&order)), None);
    rig.authority.order(MeasureKind::SuspendDevice, SENDER);
    rig.run(100);
    assert_ne!(answer_to(&mut rig, SENDER, request(&order)), Some(true));
    rig.run(5_000);
    assert!(held_bytes(&rig).iter().all(|held| *held > 10_000));
}

#[test]
fn a_custodian_that_has_missed_a_cancellation_frees_the_payload_too() {
    let (mut rig, order) = with_large_order();
    rig.stop(2);
    assert_eq!(answer_to(&mut rig, SENDER, request(&order)), None);
    rig.run(5_000);
    restart(&mut rig, 2);
    assert_eq!(answer_to(&mut rig, SENDER, request(&order)), Some(true));
    rig.run(5_000);
    assert!(held_bytes(&rig).iter().all(|held| *held < 5_000));
    assert_eq!(fetch(&mut rig, 2), [true]);
}

#[test]
fn a_cancellation_without_a_position_frees_the_payload() {
    let (mut rig, order) = with_large_order();
    let by_id =
        pb::Cancel { run: 0, seq: 0, has_one_number: false, is_cancellation: true, ..request(&order) };
    assert_eq!(answer_to(&mut rig, SENDER, by_id), Some(true));
    rig.run(5_000);
    assert!(held_bytes(&rig).iter().all(|held| *held < 5_000));
}

#[test]
fn a_repeats_cancellation_frees_the_payload_at_its_originals_position() {
    let (mut rig, order) = with_large_order();
    let repeat = Header { place: Place { run: order.place.run + 1, ..order.place }, ..order };
    let sender = rig.connect(0, SENDER);
    submit_in_chunks(&mut rig, sender, repeat, &[1; 10_000]);
    assert!(answer_to(&mut rig, SENDER, pb::Cancel { is_cancellation: true, ..request(&repeat) }).is_some());
    rig.run(5_000);
    assert!(held_bytes(&rig).iter().all(|held| *held < 5_000));
}
