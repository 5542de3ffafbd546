//! How long receipts stay, what they cost, and what is streamed beside them.

use std::ops::Range;
use std::time::Duration;

use postern_wire::limits::{EDGE_RECEIPTS_ASSURED, VALIDITY_MAX};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{Envelope, GrantId, Header, Place, Receipt, Time};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, START, collect, envelope, is_caught_up, receipt, signed, signed_receipt};

const EDGE: u8 = RECIPIENTS[0];
const BODY: &[u8] = b"orders";
const HOUR: Duration = Duration::from_secs(3600);

/// On an edge whose sender starts a run for each bundle.
fn alone(seq: u64) -> Place {
    Place { first: seq, run: seq, seq, parent: seq - 1 }
}

fn header(place: Place, expires_at: Time) -> Header {
    Header { horizon: expires_at, ..*envelope(EDGE, place, BODY, expires_at).header() }
}

fn submit(rig: &mut Rig, headers: impl IntoIterator<Item = Header>) {
    let sender = rig.connect(0, SENDER);
    headers.into_iter().for_each(|header| rig.submit(sender, &[signed(header)], BODY));
    rig.run(20);
}

fn sign_for(rig: &mut Rig, relay: usize, seqs: Range<u64>, expires_at: Time) {
    let sign = |seq| {
        let plain = Receipt::parse(&receipt(EDGE, alone(seq))).unwrap();
        signed_receipt(EDGE, &Receipt { expires_at: Some(expires_at), ..plain })
    };
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(seqs.map(sign).collect())));
    rig.run(20);
}

fn exchange(rig: &mut Rig, seqs: Range<u64>, expires_at: Time) {
    for start in seqs.clone().step_by(20) {
        let part = start..seqs.end.min(start + 20);
        submit(rig, part.clone().map(|seq| header(alone(seq), expires_at)));
        sign_for(rig, 0, part, expires_at);
    }
}

fn reminded(told: &[ToDevice]) -> Vec<u64> {
    let lists =
        told.iter().filter_map(|it| if let ToDevice::Reminders(list) = it { Some(list) } else { None });
    lists.flat_map(|list| &list.receipts).map(|bytes| Receipt::parse(bytes).unwrap().place.seq).collect()
}

fn kept(rig: &mut Rig, relay: usize) -> Vec<u64> {
    let recipient = rig.connect(relay, EDGE);
    rig.run(50);
    reminded(&rig.told(recipient))
}

fn streamed(told: &[ToDevice]) -> Vec<Place> {
    let parcels = told.iter().filter_map(|it| if let ToDevice::Parcel(it) = it { Some(it) } else { None });
    parcels.map(|parcel| Envelope::parse(parcel.envelope.clone()).unwrap().header().place).collect()
}

fn collected(rig: &mut Rig, request: FromDevice) -> Vec<ToDevice> {
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, request);
    rig.run(30);
    rig.told(recipient)
}

fn queued(rig: &Rig) -> [u64; 3] {
    [0, 1, 2].map(|relay| rig.report(relay).bundles)
}

fn brought(told: &[ToDevice]) -> Vec<u64> {
    let lists =
        told.iter().filter_map(|it| if let ToDevice::Receipts(list) = it { Some(list) } else { None });
    lists.flat_map(|list| &list.receipts).map(|bytes| Receipt::parse(bytes).unwrap().place.seq).collect()
}

/// A question about that position, and its repeat.
fn on_a_budget(seq: u64) -> [FromDevice; 2] {
    let header = header(alone(seq), NEXT_DAY);
    let envelopes = vec![pb::Ticketed { ticket: seq, envelope: signed(header).bytes().clone() }];
    let question = pb::Cancel {
        grant: header.grant.to_bytes(),
        run: seq,
        seq,
        bundle: header.bundle().to_bytes(),
        expires_at: NEXT_DAY.0,
        expired_and_queued_after: Some(0),
        needs_no_later_receipts: true,
        is_budgeted: true,
        ..Default::default()
    };
    let repeat =
        pb::Submit { envelopes, body: BODY.into(), repeat: true, is_budgeted: true, ..Default::default() };
    [FromDevice::Cancel(question), FromDevice::Submit(repeat)]
}

#[test]
fn a_sender_on_a_budget_gets_only_the_receipts_that_it_has_allowed_for_however_late_they_come() {
    let grants = vec![header(alone(1), NEXT_DAY).grant.to_bytes()];
    let watch = FromDevice::Watch(pb::Watch { grants, receipts_max: 2, ..Default::default() });
    let [question, repeat] = on_a_budget(3);
    for (frame, wanted) in [(question, &[3][..]), (repeat, &[3]), (watch, &[])] {
        for pause in [0, 50] {
            let mut rig = Rig::new();
            submit(&mut rig, (1..21).map(|seq| header(alone(seq), NEXT_DAY)));
            let sender = rig.connect(0, SENDER);
            rig.send(sender, frame.clone());
            rig.run(pause);
            sign_for(&mut rig, 1, 1..21, NEXT_DAY);
            rig.run(100);
            assert_eq!(brought(&rig.told(sender)), wanted);
            assert_eq!(kept(&mut rig, 0).len(), 20);
        }
    }
}

#[test]
fn two_positions_on_a_budget_do_not_bring_the_receipts_between_them() {
    let mut rig = Rig::new();
    exchange(&mut rig, 1..21, NEXT_DAY);
    for (first, second) in on_a_budget(2).into_iter().zip(on_a_budget(19)) {
        let sender = rig.connect(0, SENDER);
        rig.send(sender, first);
        rig.send(sender, second);
        rig.run(100);
        assert_eq!(brought(&rig.told(sender)), [2, 19]);
    }
}

#[test]
fn a_receipt_goes_only_after_all_that_it_covers_has_expired() {
    let mut rig = Rig::new();
    exchange(&mut rig, 1..21, START + HOUR);
    exchange(&mut rig, 21..41, NEXT_DAY);
    rig.start = START + HOUR;
    rig.run(300);
    assert_eq!(kept(&mut rig, 1), Vec::from_iter(1..41));
    rig.start = START + 3 * HOUR;
    rig.run(300);
    assert_eq!(kept(&mut rig, 1), Vec::from_iter(21..41));
    rig.start = NEXT_DAY + 2 * HOUR;
    rig.run(300);
    assert_eq!(kept(&mut rig, 1), Vec::from_iter(33..41));
}

#[test]
fn receipts_stay_for_the_report_where_a_restored_sender_has_used_a_number_twice() {
    let mut rig = Rig::new();
    exchange(&mut rig, 1..21, START + HOUR);
    let [signed_for, waiting] = [3, 6].map(|seq| Place { run: 100 + seq, ..alone(seq) });
    submit(&mut rig, [signed_for, waiting].map(|place| header(place, START + HOUR)));
    let plain = Receipt::parse(&receipt(EDGE, signed_for)).unwrap();
    let receipts = vec![signed_receipt(EDGE, &Receipt { expires_at: Some(START + HOUR), ..plain })];
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
    rig.run(20);
    rig.start = START + 4 * HOUR;
    rig.run(300);
    assert_eq!(kept(&mut rig, 1), Vec::from_iter([3, 3, 6].into_iter().chain(13..21)));
}

#[test]
fn a_report_counts_every_branch_or_says_that_it_may_lack_some() {
    for (runs, is_whole) in [(500, true), (1_500, false)] {
        let mut rig = Rig::new();
        exchange(&mut rig, 1..runs + 1, START + HOUR);
        let rival =
            |seq| Place { run: runs + seq, parent: if seq > 1 { runs + seq - 1 } else { 0 }, ..alone(seq) };
        for part in Vec::from_iter((1..=runs).map(rival)).chunks(20) {
            submit(&mut rig, part.iter().map(|place| header(*place, START + HOUR)));
            let sign = |place: &Place| {
                let plain = Receipt::parse(&receipt(EDGE, *place)).unwrap();
                signed_receipt(EDGE, &Receipt { expires_at: Some(START + HOUR), ..plain })
            };
            let recipient = rig.connect(0, EDGE);
            rig.send(
                recipient,
                FromDevice::Acknowledge(pb::Acknowledgement::untagged(part.iter().map(sign).collect())),
            );
            rig.run(20);
        }
        for hours in [4, 6] {
            rig.start = START + hours * HOUR;
            rig.run(300);
        }
        rig.restart(2);
        rig.run(300);
        rig.authority.revoke_edge(EDGE);
        rig.run(50);
        for member in &rig.members {
            let evidence = member.testimony.clone().unwrap().evidence.unwrap();
            let pb::EdgeEvidence { settled, may_lack_branches, .. } = evidence.mailboxes[0].edges[0];
            assert_eq!((settled.unwrap().collected == 2 * runs, may_lack_branches), (is_whole, !is_whole));
        }
    }
}

#[test]
fn a_relay_names_the_position_that_valid_bundles_wait_behind() {
    let mut rig = Rig::new();
    let missing = |rig: &mut Rig| {
        let inspect = pb::Inspect { grants: vec![GrantId([EDGE; 16]).to_bytes()], ..Default::default() };
        rig.tell_feed(1, pb::feed_reply::Kind::Inspect(inspect));
        rig.run(5);
        rig.members[1].inspection.take().unwrap().edges[0].missing
    };
    exchange(&mut rig, 1..2, NEXT_DAY);
    for (seq, expected) in [(3, 2), (5, 2), (2, 4), (4, 0)] {
        submit(&mut rig, [header(alone(seq), NEXT_DAY)]);
        assert_eq!(missing(&mut rig), expected);
    }
    sign_for(&mut rig, 1, 2..6, NEXT_DAY);
    submit(&mut rig, [header(alone(9), START), header(alone(10), NEXT_DAY)]);
    assert_eq!(missing(&mut rig), 0, "an expired header stands for its ancestors");
}

#[test]
fn a_report_counts_numbers_that_were_used_again_after_their_receipts_had_gone() {
    // The new branch stays below the old one's last receipts, reaches them, or passes them.
    for length in [3, 15, 40] {
        let mut rig = Rig::new();
        exchange(&mut rig, 1..21, START + HOUR);
        rig.start = START + 4 * HOUR;
        rig.run(300);
        assert_eq!(kept(&mut rig, 1), Vec::from_iter(13..21));

        let (recipient, expires_at) = (rig.connect(0, EDGE), START + 5 * HOUR);
        for seq in 1..=length {
            let place = Place { run: 100 + seq, parent: if seq > 1 { 99 + seq } else { 0 }, ..alone(seq) };
            submit(&mut rig, [header(place, expires_at)]);
            let plain = Receipt::parse(&receipt(EDGE, place)).unwrap();
            let receipt = Receipt { serial: 20 + seq, expires_at: Some(expires_at), ..plain };
            let receipts = vec![signed_receipt(EDGE, &receipt)];
            rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
        }
        rig.run(20);
        // The new branch's receipts expire too.
        rig.start = START + 9 * HOUR;
        rig.run(300);
        rig.wipe(2);
        rig.run(300);

        rig.authority.revoke_edge(EDGE);
        rig.run(50);
        for member in &rig.members {
            let evidence = member.testimony.clone().unwrap().evidence.unwrap();
            let settled = evidence.mailboxes[0].edges[0].settled.unwrap();
            assert_eq!(
                (settled.collected + settled.forgotten, settled.forgotten),
                (20 + length, length.min(12))
            );
        }
    }
}

#[test]
fn a_reconnect_costs_the_custodians_no_more_for_old_receipts() {
    let [few, many] = [20, 1_000].map(|runs| {
        let mut rig = Rig::new();
        exchange(&mut rig, 1..runs + 1, NEXT_DAY);
        let before = rig.merge_bytes;
        assert!(is_caught_up(&collected(&mut rig, collect(1)), 1));
        rig.merge_bytes - before
    });
    assert!(0 < few && many < few + 16, "{few} bytes with few, and {many} with many");
}

#[test]
fn an_emptied_or_old_disk_gets_every_receipt_back() {
    let mut rig = Rig::new();
    let empty = rig.members[2].disk.snapshot();
    exchange(&mut rig, 1..101, NEXT_DAY);
    let old = rig.members[2].disk.snapshot();
    // More than one answer holds, and more than any edge is assured of.
    exchange(&mut rig, 101..4_500, NEXT_DAY);
    for disk in [old, empty] {
        rig.members[2].disk.roll_back(&disk);
        rig.restart(2);
        rig.run(300);
        assert!(rig.is_whole(2));
        assert_eq!(kept(&mut rig, 2), Vec::from_iter(1..4_500));
    }
}

#[test]
fn a_receipt_that_only_a_peer_has_is_shown_before_the_verdict() {
    let mut rig = Rig::new();
    exchange(&mut rig, 2..40, NEXT_DAY);
    let recipient = rig.connect(0, EDGE);
    rig.run(10);
    rig.told(recipient);
    // Its copy leaves with the next tick, and so after the comparison has begun.
    let elsewhere = rig.connect(1, EDGE);
    rig.send(elsewhere, crate::rig::acknowledge(EDGE, alone(1)));
    rig.send(recipient, collect(1));
    rig.run(30);
    let told = rig.told(recipient);
    assert_eq!(reminded(&told), [1]);
    assert!(is_caught_up(&told, 1));
}

#[test]
fn receipts_that_a_device_makes_up_are_few_and_do_not_stay_for_ever() {
    let mut rig = Rig::new();
    sign_for(&mut rig, 0, 1..2, START + 2 * VALIDITY_MAX);
    assert_eq!(kept(&mut rig, 0), [0; 0]);
    let last = 2 * EDGE_RECEIPTS_ASSURED as u64;
    (1..last - 100).step_by(100).for_each(|seq| sign_for(&mut rig, 0, seq..seq + 100, NEXT_DAY));
    assert_eq!(kept(&mut rig, 0).len(), EDGE_RECEIPTS_ASSURED);
    exchange(&mut rig, last..last + 1, NEXT_DAY);
    assert_eq!(queued(&rig), [0; 3]);
}

#[test]
fn collected_copies_from_an_old_disk_do_not_count_even_once_their_receipts_have_gone() {
    let mut rig = Rig::new();
    submit(&mut rig, (1..11).map(|seq| header(alone(seq), START + HOUR)));
    let old = rig.members[2].disk.snapshot();
    sign_for(&mut rig, 0, 1..11, START + HOUR);
    exchange(&mut rig, 11..31, START + HOUR);
    for start in [START, START + 4 * HOUR] {
        rig.start = start;
        rig.run(300);
        rig.members[2].disk.roll_back(&old);
        rig.restart(2);
        rig.run(300);
        rig.restart(0);
        rig.run(600);
        assert_eq!(queued(&rig), [0; 3]);
    }
}

/// Bundles 5 and 6 are a branch of their own. The last one says that it was queued along with bundle `last_queued_with`.
fn streams_branches(last_queued_with: usize, expected: [usize; 7]) {
    let mut rig = Rig::new();
    let at = |run, first, seq| Place { first, run, seq, parent: if first == 1 { 0 } else { 9 } };
    let sent = [at(9, 1, 1), at(9, 1, 2), at(3, 2, 2), at(9, 1, 3), at(3, 2, 3), at(5, 1, 1), at(5, 1, 2)];
    let timed = |index: usize| {
        let time = Time(START.0 + 10 * index as u64);
        Header { queued_after: time, is_closely_timed: true, ..header(sent[index], NEXT_DAY) }
    };
    // They wait in their outboxes, and leave in another order.
    rig.run(200);
    submit(&mut rig, [2, 4, 0, 1, 3].map(timed));
    // A new phone that was restored without a connection does not know the time at first.
    submit(
        &mut rig,
        [
            header(sent[5], NEXT_DAY),
            Header { queued_after: timed(last_queued_with).queued_after, ..timed(6) },
        ],
    );
    rig.restart(0);
    rig.run(100);
    let told = collected(&mut rig, collect(1));
    assert_eq!(streamed(&told), expected.map(|index| sent[index]));
    assert!(is_caught_up(&told, 1));
}

#[test]
fn branches_are_streamed_by_the_time_of_sending() {
    streams_branches(6, [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_bundle_whose_time_is_unknown_was_sent_no_later_than_its_descendants() {
    streams_branches(0, [5, 6, 0, 1, 2, 3, 4]);
    streams_branches(3, [0, 1, 2, 5, 6, 3, 4]);
}

#[test]
fn branches_keep_their_order_on_the_disk_however_wide_the_bounds_on_the_time_were() {
    let mut rig = Rig::new();
    let sent = [9, 3].map(|run| Place { first: 1, run, seq: 1, parent: 0 });
    for (place, doubt) in sent.into_iter().zip([HOUR, Duration::ZERO]) {
        rig.authority.doubt = doubt.as_millis() as u64;
        rig.run(300);
        submit(&mut rig, [header(place, NEXT_DAY)]);
    }
    rig.restart(0);
    rig.run(100);
    assert_eq!(streamed(&collected(&mut rig, collect(1))), sent);
}

#[test]
fn a_first_lease_that_is_read_late_does_not_set_the_time_that_orders_branches() {
    let mut rig = Rig::new();
    rig.restart(0);
    rig.members[0].is_cut_from_authority = true;
    rig.run(119);
    rig.members[0].is_cut_from_authority = false;
    rig.members[0].impostor.insert(Default::default()).delay = 1_100;
    rig.run(1);
    rig.members[0].impostor = None;
    let early_bound = |rig: &mut Rig| {
        let sender = rig.connect(0, SENDER);
        rig.run(1);
        let early =
            |frame| if let ToDevice::Welcome(welcome) = frame { Some(welcome.time_early) } else { None };
        rig.told(sender).into_iter().find_map(early).filter(|early| *early > 0)
    };
    let first = (0..100).find_map(|_| early_bound(&mut rig)).unwrap();
    assert!((START + rig.now().0) - Time(first) < Duration::from_millis(100));
}

#[test]
fn a_new_run_waits_for_a_branch_that_only_the_other_custodians_have() {
    let mut rig = Rig::new();
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(30);
    rig.unreached = Some(0);
    let [advance, retreat] = [9, 3].map(|run| Place { first: 1, run, seq: 1, parent: 0 });
    let lost_phone = rig.connect(1, SENDER);
    rig.submit(lost_phone, &[signed(header(advance, NEXT_DAY))], BODY);
    rig.run(5);
    submit(&mut rig, [header(retreat, NEXT_DAY)]);
    assert_eq!((queued(&rig), streamed(&rig.told(recipient))), ([1, 2, 2], vec![]));
    rig.unreached = None;
    rig.run(50);
    assert_eq!(streamed(&rig.told(recipient)), [advance, retreat]);
}

#[test]
fn a_sender_that_only_restarts_costs_no_comparison() {
    for collector in 0..3 {
        let mut rig = Rig::new();
        submit(&mut rig, (1..20).map(|seq| header(alone(seq), NEXT_DAY)));
        let (before, recipient) = (rig.summaries, rig.connect(collector, EDGE));
        rig.send(recipient, collect(1));
        rig.run(30);
        assert!(is_caught_up(&rig.told(recipient), 1));
        for seq in 20..25 {
            submit(&mut rig, [header(alone(seq), NEXT_DAY)]);
            assert_eq!(streamed(&rig.told(recipient)), [alone(seq)]);
        }
        assert_eq!(rig.summaries - before, 2, "one to each peer, for the verdict");
    }
}

#[test]
fn a_phone_that_reads_only_version_1_gets_that_and_the_rest_waits_for_its_update() {
    let mut rig = Rig::new();
    submit(&mut rig, [Header { version: 1, ..header(alone(1), NEXT_DAY) }, header(alone(2), NEXT_DAY)]);
    let told = collected(&mut rig, FromDevice::Collect(pb::Collect { request: 1, ..Default::default() }));
    assert_eq!(streamed(&told), [alone(1)]);
    assert!(matches!(told.last(), Some(ToDevice::Verdict(it)) if it.delayed() == Reason::UpdateNeeded));
    let told = collected(&mut rig, collect(1));
    assert_eq!(streamed(&told), [alone(1), alone(2)]);
    assert!(is_caught_up(&told, 1));
}

#[test]
fn a_sender_reads_receipts_that_are_only_on_disk() {
    let mut rig = Rig::new();
    exchange(&mut rig, 1..600, NEXT_DAY);
    rig.restart(0);
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    rig.send(
        sender,
        FromDevice::Watch(pb::Watch {
            grants: vec![GrantId([EDGE; 16]).to_bytes()],
            after: vec![50],
            ..Default::default()
        }),
    );
    rig.run(50);
    let lists = rig
        .told(sender)
        .into_iter()
        .filter_map(|it| if let ToDevice::Receipts(it) = it { Some(it) } else { None });
    assert_eq!(reminded(&lists.map(ToDevice::Reminders).collect::<Vec<_>>()), Vec::from_iter(51..600));
}
