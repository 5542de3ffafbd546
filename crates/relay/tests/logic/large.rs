//! Mailboxes and devices so large that no job on them fits into one step of a relay.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_relay::steps_taken;
use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{DeviceId, Envelope, GrantId, Header, Message, Place, Receipt, Time, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{
    Device, NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, receipt, signed,
};

const EDGE: u8 = RECIPIENTS[0];
const BUNDLES: u64 = 150_000;
const HUB_EDGES: u64 = 40_000;
/// One look at each is more than a step may take.
const MANY_EDGES: u64 = 110_000;
/// Three slices. Each job here takes more than that in all.
pub(crate) const STEPS_AT_ONCE_MAX: u64 = 100_000;

/// Sorting has a bound of its own, and would blur the counts.
pub(crate) fn without_sorting() -> Rig {
    Rig::cold(MemoryDisk::new(0), Config { youth: Duration::from_secs(3_600), ..Config::default() })
}

pub(crate) fn order(edge: u8, place: Place) -> Envelope {
    envelope(edge, place, b"order", NEXT_DAY)
}

pub(crate) fn fill(mut rig: Rig, envelopes: impl Iterator<Item = Envelope>) -> Rig {
    rig.run(200);
    let (sender, envelopes) = (rig.connect(0, SENDER), Vec::from_iter(envelopes));
    for part in envelopes.chunks(1_000) {
        while rig.is_paused(sender) {
            rig.run(1);
        }
        rig.submit(sender, part, b"order");
        rig.run(3);
    }
    rig.hang_up(sender);
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == envelopes.len() as u64));
    rig.steps_at_once = 0;
    rig
}

fn with_long_run() -> Rig {
    fill(without_sorting(), (1..=BUNDLES).map(|seq| order(EDGE, place(seq))))
}

pub(crate) fn hub_edge(number: u64) -> GrantId {
    GrantId(u128::from(number).to_be_bytes())
}

/// The sender has that many edges to one recipient, each with a bundle of each run.
fn with_hub(runs: u64) -> Rig {
    with_edges(HUB_EDGES, runs)
}

pub(crate) fn with_grants(edges: u64) -> Rig {
    let mut rig = without_sorting();
    let grant = |number| {
        let [sender, recipient] = [SENDER, EDGE].map(|end| DeviceId([end; 16]).to_bytes());
        let grant = hub_edge(number).to_bytes();
        let terms =
            pb::Grant { number: 1, grant, sender, recipient, not_after: u64::MAX, ..Default::default() };
        pb::Signed { payload: terms.encode_to_vec().into(), signer: 1, signature: vec![0; 64].into() }
    };
    rig.directory.grants.extend((0..edges).map(grant));
    rig
}

pub(crate) fn with_edges(edges: u64, runs: u64) -> Rig {
    let bundle = |run, number| {
        let place = Place { first: run, run, seq: run, parent: run - 1 };
        signed(Header { grant: hub_edge(number), ..*order(EDGE, place).header() })
    };
    fill(with_grants(edges), (1..=runs).flat_map(|run| (0..edges).map(move |number| bundle(run, number))))
}

/// The headers of all that the phone gets until it is caught up. The phone's link must never be paused.
pub(crate) fn drain(
    rig: &mut Rig,
    phone: Device,
    mut answer: impl FnMut(&mut Rig, &[Header]),
) -> Vec<Header> {
    let mut headers = Vec::new();
    for _ in 0..5_000 {
        rig.run(1);
        assert!(!rig.is_paused(phone));
        let (told, had) = (rig.told(phone), headers.len());
        headers.extend(told.iter().filter_map(|frame| match frame {
            ToDevice::Parcel(parcel) => Some(*Envelope::parse(parcel.envelope.clone()).unwrap().header()),
            _ => None,
        }));
        answer(rig, &headers[had..]);
        if is_caught_up(&told, 1) {
            return headers;
        }
    }
    panic!("not caught up after {} bundles", headers.len());
}

pub(crate) fn collector(rig: &mut Rig) -> Device {
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    phone
}

fn is_whole_run(headers: &[Header], count: u64) -> bool {
    headers.iter().map(|header| header.place.seq).eq(1..=count)
}

#[test]
fn one_receipt_frees_a_long_run_in_many_steps_and_none_of_it_is_streamed_meanwhile() {
    let mut rig = with_long_run();
    let phone = rig.connect(0, EDGE);
    rig.send(phone, acknowledge(EDGE, place(BUNDLES - 1)));
    rig.send(phone, collect(1));
    let places = Vec::from_iter(drain(&mut rig, phone, |_, _| ()).iter().map(|header| header.place));
    rig.run(100);
    assert_eq!(places, [place(BUNDLES)]);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 1));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn one_frame_of_many_receipts_frees_no_more_at_once_and_a_restart_forgets_none() {
    let mut rig = with_long_run();
    let phone = rig.connect(0, EDGE);
    let receipts = (1..=1_000).map(|part| receipt(EDGE, place(part * BUNDLES / 1_000))).collect();
    rig.send(phone, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
    rig.run(8);
    rig.restart(0);
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 0));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn a_run_of_many_gaps_between_other_runs_is_freed_without_moving_those_for_each() {
    let spans = |run| (1..=5_000).map(move |half| order(EDGE, Place { run, ..place(2 * half) }));
    let mut rig = fill(without_sorting(), (6..=8).flat_map(spans));
    let phone = rig.connect(0, EDGE);
    rig.send(phone, acknowledge(EDGE, place(10_000)));
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 10_000));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn one_expired_header_takes_the_place_of_a_long_run_in_many_steps() {
    // Only the last says that nothing before it expires later.
    let bundle = |seq| {
        let expires_at = Time(NEXT_DAY.0 - u64::from(seq < BUNDLES));
        envelope(EDGE, place(seq), b"order", expires_at)
    };
    let mut rig = fill(without_sorting(), (1..=BUNDLES).map(bundle));
    rig.start = NEXT_DAY;
    for _ in 0..1_000 {
        rig.run(if (0..3).all(|relay| rig.report(relay).bundles == 1) { 0 } else { 10 });
    }
    assert!((0..3).all(|relay| rig.report(relay).bundles == 1));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn testimony_takes_many_steps_and_counts_each_bundle_once_while_receipts_come() {
    let mut rig = with_long_run();
    let phone = rig.connect(0, EDGE);
    // Her whole mailbox is reported, and yet this edge goes on.
    rig.authority.order(pb::MeasureKind::LeaveMission, EDGE);
    for step in 1..=100 {
        rig.send(phone, acknowledge(EDGE, place(step * step * 10)));
        rig.run(1);
    }
    for member in &rig.members {
        let edge = &member.testimony.as_ref().unwrap().evidence.as_ref().unwrap().mailboxes[0].edges[0];
        let early: u64 = edge.early.iter().map(|stretch| stretch.to + 1 - stretch.from).sum();
        assert_eq!(edge.settled.unwrap().collected + early + edge.later + edge.unlisted, BUNDLES);
        assert_eq!(edge.early[0].from, edge.highest + 1);
    }
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == BUNDLES - 100_000));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn testimony_reads_the_receipts_of_many_runs_in_many_steps_while_more_come() {
    const RUNS: u64 = 120_000;
    let of_run =
        |run: u64, later: u64| Place { first: 2 * run - 1, run, seq: 2 * run - 1 + later, parent: run - 1 };
    let mut rig = without_sorting();
    rig.run(200);
    let (sender, phone) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
    // Every 1,000th run keeps its second bundle waiting.
    for part in Vec::from_iter(1..=RUNS).chunks(500) {
        while rig.is_paused(sender) || rig.is_paused(phone) {
            rig.run(1);
        }
        let places = part.iter().flat_map(|run| [0, 1].map(|later| of_run(*run, later)));
        rig.submit(sender, &Vec::from_iter(places.map(|place| order(EDGE, place))), b"order");
        rig.run(3);
        let receipts = part.iter().map(|run| receipt(EDGE, of_run(*run, u64::from(run % 1_000 != 1))));
        rig.send(phone, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts.collect())));
        rig.run(2);
    }
    rig.hang_up(sender);
    rig.run(100);
    assert!((0..3).all(|relay| rig.report(relay).bundles == RUNS / 1_000));
    rig.steps_at_once = 0;
    rig.authority.order(pb::MeasureKind::LeaveMission, EDGE);
    // In two places, so that some come before their run is read and some after.
    for step in 1..=50 {
        for run in [step * 1_000 + 1, RUNS - (51 - step) * 1_000 + 1] {
            rig.send(phone, acknowledge(EDGE, of_run(run, 1)));
        }
        rig.run(1);
    }
    rig.run(100);
    for member in &rig.members {
        let edge = &member.testimony.as_ref().unwrap().evidence.as_ref().unwrap().mailboxes[0].edges[0];
        let early: u64 = edge.early.iter().map(|stretch| stretch.to + 1 - stretch.from).sum();
        // A number that lies below a later run's receipt counts as collected.
        assert_eq!(edge.settled.unwrap().collected, 2 * RUNS);
        assert!((20..=RUNS / 1_000).contains(&(early + edge.later + edge.unlisted)));
        let is_acknowledged = |run| edge.acknowledged.iter().any(|it| (it.run, it.to) == (run, 2 * run));
        assert!(!edge.early.iter().any(|waiting| is_acknowledged(waiting.run)));
    }
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn damage_is_written_off_in_many_steps_and_a_phone_misses_nothing() {
    let mut rig = with_long_run();
    (0..10).for_each(|_| assert!(rig.members[0].disk.flip_bit()));
    let phone = collector(&mut rig);
    let mut headers = drain(&mut rig, phone, |_, _| ());
    headers.sort_by_key(|header| header.place);
    headers.dedup_by_key(|header| header.place);
    assert!(is_whole_run(&headers, BUNDLES));
    assert!(rig.report(0).damaged > 0 && rig.report(0).bundles == BUNDLES);
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn many_spans_are_summed_up_and_compared_in_many_steps() {
    let mut rig = with_hub(4);
    let (sender, missed) = (rig.connect(1, SENDER), order(EDGE, place(1)));
    rig.unreached = Some(0);
    rig.submit(sender, &[missed], b"order");
    rig.run(20);
    rig.restart(0);
    rig.unreached = None;
    rig.run(300);
    assert!(rig.is_whole(0) && rig.report(0).bundles == 4 * HUB_EDGES + 1);
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn a_hello_looks_at_many_edges_in_many_steps_and_misses_no_grant_or_receipt() {
    let mut rig = with_hub(1);
    let (phone, place) = (rig.connect(0, EDGE), Place { first: 1, run: 1, seq: 1, parent: 0 });
    let receipts = [0, HUB_EDGES - 1].map(|number| hub_receipt(hub_edge(number), place)).to_vec();
    rig.send(phone, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts.clone())));
    rig.hang_up(phone);
    rig.run(10);
    rig.steps_at_once = 0;
    let phone = rig.connect(0, EDGE);
    assert!(rig.steps_at_once < HUB_EDGES, "{}", rig.steps_at_once);
    rig.run(100);
    let (mut grants, mut reminders) = (0, Vec::new());
    for frame in rig.told(phone) {
        match frame {
            ToDevice::Directory(part) => grants += part.grants.len() as u64,
            ToDevice::Reminders(part) => reminders.extend(part.receipts),
            _ => {}
        }
    }
    assert_eq!((grants, reminders), (HUB_EDGES + 1, receipts));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

pub(crate) fn hub_receipt(grant: GrantId, place: Place) -> Bytes {
    let unsigned = Receipt { grant, place, serial: 1, expires_at: Some(NEXT_DAY), ..Receipt::default() };
    crate::rig::signed_receipt(EDGE, &unsigned)
}

#[test]
fn pacing_never_holds_back_a_phone_that_drains_a_large_mailbox() {
    let mut rig = with_long_run();
    let phone = collector(&mut rig);
    let sign = |rig: &mut Rig, news: &[Header]| {
        news.last().into_iter().for_each(|last| rig.send(phone, acknowledge(EDGE, last.place)))
    };
    assert!(is_whole_run(&drain(&mut rig, phone, sign), BUNDLES));
}

#[test]
fn nor_a_dispatch_server_that_collects_on_every_edge_and_then_syncs_each_second() {
    let mut rig = with_hub(1);
    let server = collector(&mut rig);
    let sign = |rig: &mut Rig, news: &[Header]| {
        for part in news.chunks(256) {
            let receipts = part.iter().map(|header| hub_receipt(header.grant, header.place)).collect();
            rig.send(server, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
        }
    };
    assert_eq!(drain(&mut rig, server, sign).len() as u64, HUB_EDGES);
    rig.hang_up(server);
    for _ in 0..8 {
        let hello = pb::Hello { directory: 14, receipt_serial: 1, ..pb::Hello::new(None) };
        let server = rig.open(0, EDGE);
        rig.send(server, FromDevice::Hello(pb::Hello { card: Some(crate::authority::card(EDGE)), ..hello }));
        rig.send(server, collect(1));
        assert!(drain(&mut rig, server, |_, _| ()).is_empty());
        rig.hang_up(server);
        rig.run(100);
    }
    assert!((0..3).all(|relay| rig.report(relay).bundles == 0));
}

#[test]
fn nor_one_that_sends_on_every_edge_and_watches_them_all() {
    let mut rig = with_hub(0);
    let server = rig.connect(0, SENDER);
    let mut stored = 0;
    for first in (0..3 * HUB_EDGES).step_by(1_000) {
        let bundle = |count| {
            let header = *order(EDGE, place(1 + count / HUB_EDGES)).header();
            signed(Header { grant: hub_edge(count % HUB_EDGES), ..header })
        };
        let envelopes = Vec::from_iter((first..first + 1_000).map(bundle));
        let grants = envelopes.iter().map(|envelope| envelope.header().grant.to_bytes()).collect();
        rig.submit(server, &envelopes, b"order");
        rig.send(server, FromDevice::Watch(pb::Watch { grants, ..Default::default() }));
        rig.run(3);
        assert!(!rig.is_paused(server));
    }
    rig.run(100);
    for frame in rig.told(server) {
        let ToDevice::Answers(answers) = frame else { continue };
        stored += answers.stored.len() as u64;
    }
    assert_eq!(stored, 3 * HUB_EDGES);
}

#[test]
fn sorting_only_the_start_of_a_mailbox_loses_none_of_it() {
    const BUNDLES: u64 = 80_000;
    // Another mailbox's bundles cut it into small extents.
    let others = |seq: u64| (seq.is_multiple_of(100)).then(|| seq / 10 - 9..=seq / 10).into_iter().flatten();
    let both = |seq| others(seq).map(|seq| order(RECIPIENTS[1], place(seq))).chain([order(EDGE, place(seq))]);
    let mut rig = fill(Rig::cold(MemoryDisk::new(0), Config::default()), (1..=BUNDLES).flat_map(both));
    let before = rig.members[0].disk.files();
    rig.run(3_000);
    assert!(rig.members[0].disk.files() != before, "nothing was moved");
    rig.restart(0);
    assert_eq!((rig.report(0).bundles, rig.report(0).damaged), (BUNDLES + BUNDLES / 10, 0));
    rig.run(200);
    let phone = collector(&mut rig);
    assert!(is_whole_run(&drain(&mut rig, phone, |_, _| ()), BUNDLES));
}

/// Runs until the phone is caught up, and returns how many bundles the verdict calls held.
fn held(rig: &mut Rig, phone: Device) -> u64 {
    let (mut count, sum) = (0, |held: Vec<pb::Held>| held.iter().map(|it| it.count).sum::<u64>());
    for _ in 0..5_000 {
        rig.run(1);
        for frame in rig.told(phone) {
            match frame {
                ToDevice::MoreHeld(more) => count += sum(more.held),
                ToDevice::Verdict(pb::Verdict { delayed: 0, held, .. }) => return count + sum(held),
                _ => {}
            }
        }
    }
    panic!("no verdict");
}

#[test]
fn a_collect_looks_at_many_edges_in_many_steps_and_sends_each_bundle_once() {
    let mut rig = with_edges(MANY_EDGES, 1);
    let (phone, sender) = (collector(&mut rig), rig.connect(0, SENDER));
    // This edge is among the last to be looked at.
    let second = Place { first: 1, run: 1, seq: 2, parent: 0 };
    rig.submit(sender, &[signed(Header { grant: hub_edge(0), ..*order(EDGE, second).header() })], b"order");
    let mut got = Vec::from_iter(drain(&mut rig, phone, |_, _| ()).iter().map(|it| (it.grant, it.place.seq)));
    got.sort_unstable();
    assert!(got.len() as u64 == MANY_EDGES + 1 && got.windows(2).all(|pair| pair[0] != pair[1]));
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn many_held_edges_are_named_in_the_verdict_in_many_steps() {
    let mut rig = with_edges(MANY_EDGES, 1);
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.run(200);
    let phone = collector(&mut rig);
    assert_eq!(held(&mut rig, phone), MANY_EDGES);
    rig.run(100);
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn a_held_edge_is_counted_in_many_steps_while_some_of_it_has_expired() {
    let expiry = |seq: u64| Time(NEXT_DAY.0 + if seq <= BUNDLES { 3_600_000 } else { 0 });
    // The last one's horizon is the others' expiry, so it stands for none of them.
    let bundle = |seq| {
        let header = *envelope(EDGE, place(seq), b"order", expiry(seq)).header();
        signed(Header { horizon: expiry(1), ..header })
    };
    let mut rig = fill(without_sorting(), (1..=BUNDLES + 1).map(bundle));
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.start = NEXT_DAY;
    rig.run(60);
    let phone = collector(&mut rig);
    assert_eq!(held(&mut rig, phone), BUNDLES);
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn a_wake_call_finds_the_one_edge_among_many_in_many_steps() {
    let mut rig = with_edges(MANY_EDGES, 0);
    let (phone, sender) = (rig.connect(0, EDGE), rig.connect(0, SENDER));
    rig.send(phone, FromDevice::WakeToken("token".into()));
    rig.run(10);
    rig.hang_up(phone);
    rig.submit(sender, &[order(EDGE, place(1))], b"order");
    let is_called = (0..300).any(|_| {
        rig.run(1);
        let (now, before) = (rig.now(), steps_taken());
        let call = rig.members[0].relay.next_wake_call(now);
        assert!(steps_taken() - before < STEPS_AT_ONCE_MAX, "{}", steps_taken() - before);
        call.is_some()
    });
    assert!(is_called);
}

#[test]
fn a_recall_looks_at_many_grants_in_many_steps() {
    let mut rig = with_edges(MANY_EDGES, 0);
    let before = steps_taken();
    rig.recall(0);
    assert!(steps_taken() - before < STEPS_AT_ONCE_MAX, "{}", steps_taken() - before);
    rig.run(200);
    let parts = rig.members[0].recalled.iter().flat_map(|frame| &frame.directory);
    assert_eq!(parts.map(|part| part.grants.len()).sum::<usize>(), rig.directory.grants.len());
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn damage_among_many_grants_is_mended_in_many_steps() {
    let mut rig = with_edges(MANY_EDGES, 1);
    (0..10).for_each(|_| assert!(rig.members[0].disk.flip_bit()));
    let phone = collector(&mut rig);
    let grants = BTreeSet::from_iter(drain(&mut rig, phone, |_, _| ()).iter().map(|header| header.grant));
    assert!(grants.len() as u64 == MANY_EDGES && rig.report(0).damaged > 0);
    assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
}

#[test]
fn a_survey_that_is_cut_short_agrees_with_no_earlier_one() {
    for (edges, is_cut) in [(19_000, false), (20_001, true)] {
        let mut rig = with_edges(edges, 0);
        let [first, second] = [(); 2].map(|()| {
            let sender = rig.connect(0, SENDER);
            rig.send(
                sender,
                FromDevice::Watch(pb::Watch { request: 1, is_survey: true, ..Default::default() }),
            );
            rig.run(200);
            let digest = |frame| if let ToDevice::Watched(it) = frame { Some(it.digest) } else { None };
            rig.told(sender).into_iter().find_map(digest).unwrap()
        });
        assert_eq!(first != second, is_cut);
    }
}
