//! A device with very many contacts costs a relay what has changed, and not what it has.

use std::collections::BTreeSet;

use bytes::Bytes;
use postern_relay::steps_taken;
use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, GrantId, Header, Place, Receipt, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, card, reissued, sign};
use crate::large::{collector, drain, fill, hub_edge, order, with_edges, with_grants};
use crate::rig::{Device, NEXT_DAY, Rig, collect, is_caught_up, place, signed, signed_receipt};
use crate::witnesses::flip;

const HUB: u8 = RECIPIENTS[0];
const EDGES: u64 = 20_000;
/// The number of the directory that the hub has.
const KNOWN: u64 = 14;

fn in_run(run: u64, seq: u64) -> Place {
    Place { first: 1, run, seq, parent: 0 }
}

fn report(edge: u64, place: Place) -> Envelope {
    signed(Header { grant: hub_edge(edge), ..*order(HUB, place).header() })
}

fn receipt(edge: u64, seq: u64, serial: u64) -> Bytes {
    let (grant, place) = (hub_edge(edge), in_run(1, seq));
    signed_receipt(HUB, &Receipt { grant, place, serial, expires_at: Some(NEXT_DAY), ..Receipt::default() })
}

fn sign_at(rig: &mut Rig, relay: usize, receipts: &[Bytes]) {
    let hub = greet(rig, relay, u64::MAX);
    for part in receipts.chunks(256) {
        rig.send(hub, FromDevice::Acknowledge(pb::Acknowledgement::untagged(part.to_vec())));
        rig.run(1);
    }
    rig.run(50);
    rig.hang_up(hub);
}

fn submit_at(rig: &mut Rig, relay: usize, envelopes: &[Envelope]) {
    let sender = rig.connect_with_directory(relay, SENDER, KNOWN);
    rig.submit(sender, envelopes, b"order");
    rig.run(100);
    rig.hang_up(sender);
}

/// The hub has collected one report on each edge. The last receipt's serial is the number of edges.
fn after_a_report_from_each() -> Rig {
    let mut rig = with_edges(EDGES, 1);
    sign_at(&mut rig, 0, &Vec::from_iter((0..EDGES).map(|edge| receipt(edge, 1, edge + 1))));
    rig.run(200);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 0));
    rig
}

fn greet(rig: &mut Rig, relay: usize, receipt_serial: u64) -> Device {
    let hub = rig.open(relay, HUB);
    rig.send(
        hub,
        FromDevice::Hello(pb::Hello { directory: KNOWN, receipt_serial, ..pb::Hello::new(Some(card(HUB))) }),
    );
    hub
}

#[derive(Debug, Default, PartialEq)]
struct Told {
    grants: BTreeSet<GrantId>,
    reminders: BTreeSet<Bytes>,
    parcels: BTreeSet<(GrantId, u64)>,
}

/// What relay 0 tells the hub until it is caught up, and the steps that all relays take meanwhile.
fn reconnect(rig: &mut Rig, receipt_serial: u64) -> (Told, u64) {
    let before = steps_taken();
    let (hub, mut told) = (greet(rig, 0, receipt_serial), Told::default());
    rig.send(hub, collect(1));
    for _ in 0..500 {
        rig.run(1);
        let frames = rig.told(hub);
        for frame in &frames {
            match frame {
                ToDevice::Directory(part) => told.grants.extend(
                    part.grants
                        .iter()
                        .map(|it| GrantId::parse(&pb::Grant::unverified(it).unwrap().grant).unwrap()),
                ),
                ToDevice::Reminders(part) => told.reminders.extend(part.receipts.iter().cloned()),
                ToDevice::Parcel(parcel) => {
                    let header = Header::parse(&parcel.envelope).unwrap();
                    told.parcels.insert((header.grant, header.place.seq));
                }
                _ => {}
            }
        }
        if is_caught_up(&frames, 1) {
            rig.hang_up(hub);
            return (told, steps_taken() - before);
        }
    }
    panic!("not caught up");
}

/// Relay 0 misses what the others get meanwhile, and only the hub's comparison can bring it that.
fn behind_its_back(rig: &mut Rig, events: impl FnOnce(&mut Rig)) {
    rig.unreached = Some(0);
    events(rig);
    rig.lose_what_is_on_the_way();
    rig.unreached = None;
    // Its peers' answers to its pings went too.
    (1..3).for_each(|peer| rig.sever(0, peer));
    rig.unanswered = Some(0);
    rig.run(100);
    rig.unanswered = None;
}

#[test]
fn an_empty_reconnect_looks_at_no_edge() {
    let mut rig = after_a_report_from_each();
    let (told, steps) = reconnect(&mut rig, EDGES);
    assert!(told == Told::default() && steps < EDGES / 10, "{steps} steps for {told:?}");
}

#[test]
fn a_comparison_brings_the_few_bundles_and_receipts_that_a_custodian_has_missed() {
    let mut rig = after_a_report_from_each();
    let missed = [7, EDGES - 1].map(|edge| receipt(edge, 2, EDGES + edge));
    behind_its_back(&mut rig, |rig| {
        submit_at(rig, 1, &[0, 7, 9_999, EDGES - 1].map(|edge| report(edge, in_run(1, 2))));
        sign_at(rig, 1, &missed);
    });
    assert_eq!([0, 1].map(|relay| rig.report(relay).bundles), [0, 2]);
    let (told, steps) = reconnect(&mut rig, EDGES);
    let parcels = [0, 9_999].map(|edge| (hub_edge(edge), 2)).into();
    assert_eq!(told, Told { reminders: missed.into(), parcels, ..Told::default() });
    assert!(steps < EDGES / 2, "{steps}");
}

#[test]
fn a_restarted_custodian_merges_only_what_differs() {
    let mut rig = after_a_report_from_each();
    let old = rig.members[0].disk.snapshot();
    submit_at(&mut rig, 1, &[3, 4].map(|edge| report(edge, in_run(1, 2))));
    sign_at(&mut rig, 1, &[receipt(4, 2, EDGES + 1)]);
    rig.members[0].disk.roll_back(&old);
    rig.restart(0);
    rig.merge_bytes = 0;
    rig.run(300);
    assert!(rig.is_whole(0) && rig.report(0).bundles == 1);
    // One summary of all edges takes that much, and the three send each other several.
    assert!(rig.merge_bytes < 800_000, "{}", rig.merge_bytes);
    assert_eq!(reconnect(&mut rig, EDGES).0.reminders, [receipt(4, 2, EDGES + 1)].into());
}

#[test]
fn a_hello_finds_the_new_papers_and_the_forgotten_receipts_however_many_they_are() {
    let mut rig = after_a_report_from_each();
    let renew = |signed: &mut pb::Signed| *signed = reissued(signed, |it| it.number = KNOWN + 1);
    renew(&mut rig.directory.grants[2 + 5]);
    rig.directory.through = KNOWN + 1;
    rig.feed(0);
    let (told, steps) = reconnect(&mut rig, EDGES - 2);
    let reminders = [EDGES - 2, EDGES - 1].map(|edge| receipt(edge, 1, edge + 1)).into();
    assert_eq!(told, Told { grants: [hub_edge(5)].into(), reminders, ..Told::default() });
    assert!(steps < EDGES / 10, "{steps}");

    // More than are remembered, and the first is the only one on its edge.
    let later = (0..2 * EDGES - 1).map(|count| receipt(count.div_ceil(2), 3 - count % 2, EDGES + 1 + count));
    submit_later_reports(&mut rig);
    sign_at(&mut rig, 0, &Vec::from_iter(later));
    assert_eq!(reconnect(&mut rig, EDGES).0.reminders.len() as u64, EDGES);
}

fn submit_later_reports(rig: &mut Rig) {
    let reports = Vec::from_iter((0..EDGES).flat_map(|edge| [2, 3].map(|seq| report(edge, in_run(1, seq)))));
    reports.chunks(1_000).for_each(|part| submit_at(rig, 0, part));
}

#[test]
fn a_hello_finds_a_contacts_new_card() {
    let mut rig = with_edges(EDGES, 0);
    let newer =
        sign(pb::DeviceCard { number: KNOWN + 1, ..pb::DeviceCard::unverified(&card(SENDER)).unwrap() });
    (rig.directory.cards[0], rig.directory.through) = (newer.clone(), KNOWN + 1);
    rig.feed(0);
    let hub = greet(&mut rig, 0, 0);
    rig.run(50);
    let cards = rig
        .told(hub)
        .into_iter()
        .flat_map(|it| if let ToDevice::Directory(it) = it { it.cards } else { Vec::new() });
    assert_eq!(Vec::from_iter(cards), [newer]);
}

#[test]
fn a_lone_survivor_answers_unless_an_edge_has_branches() {
    for (run, verdict) in [(1, pb::Reason::Unspecified), (2, pb::Reason::NoSecondZone)] {
        let mut rig = with_edges(EDGES, 0);
        submit_at(&mut rig, 1, &[report(5, in_run(1, 1)), report(5, in_run(run, 2))]);
        rig.authority.vacancy = Some(pb::Vacancy { zone: 2, from: 2, until: None, paired: 0 });
        rig.run(100);
        assert!(rig.report(0).partitions[0].paired);
        (rig.unreached, rig.grants_clearances) = (Some(0), true);
        let hub = greet(&mut rig, 0, 0);
        rig.send(hub, collect(1));
        rig.run(300);
        let verdicts = rig
            .told(hub)
            .into_iter()
            .filter_map(|it| if let ToDevice::Verdict(it) = it { Some(it.delayed()) } else { None });
        assert_eq!(Vec::from_iter(verdicts), [verdict]);
    }
}

/// Relay 1 has lost its disk, and is made whole by relay 2 between its two answers to relay 0, which hears only relay 1.
#[test]
fn a_peer_that_becomes_whole_during_a_comparison_counts_as_it_was_before() {
    let mut rig = with_edges(EDGES, 0);
    behind_its_back(&mut rig, |rig| submit_at(rig, 1, &[report(5, in_run(1, 1))]));
    rig.grants_clearances = true;
    rig.apart = vec![(0, 2), (1, 2)];
    rig.wipe(1);
    rig.run(100);
    submit_at(&mut rig, 0, &[report(100, in_run(1, 1))]);
    rig.apart = vec![(0, 2)];
    let hub = greet(&mut rig, 0, 0);
    rig.send(hub, collect(1));
    rig.run(1);
    rig.apart = vec![(0, 1), (0, 2)];
    rig.run(100);
    rig.apart = vec![(0, 2)];
    rig.run(100);
    let told = rig.told(hub);
    let has_it = |it: &ToDevice| matches!(it, ToDevice::Parcel(it) if Header::parse(&it.envelope).unwrap().grant == hub_edge(5));
    let verdict = (0..told.len()).find(|at| is_caught_up(&told[..=*at], 1));
    assert!(verdict.is_none_or(|at| told[..at].iter().any(has_it)));
    assert!(rig.is_whole(1));
}

/// Relay 1 is whole when it names the edge, and has lost the bundle on it when relay 0 asks again.
#[test]
fn a_peer_that_loses_a_bundle_between_its_two_answers_proves_nothing() {
    let mut rig =
        Rig::cold(MemoryDisk::new(0), Config { recent_bytes: 0, sort_bytes: 0, ..Config::default() });
    rig.directory = with_grants(EDGES).directory;
    rig.run(200);
    behind_its_back(&mut rig, |rig| submit_at(rig, 1, &[report(5, in_run(1, 1))]));
    (rig.grants_clearances, rig.apart) = (true, vec![(0, 2), (1, 2)]);
    let hub = greet(&mut rig, 0, 0);
    rig.send(hub, collect(1));
    rig.run(1);

    rig.apart.push((0, 1));
    flip(&rig.disk(1), b"order");
    let reader = greet(&mut rig, 1, 0);
    rig.send(reader, collect(1));
    rig.run(100);
    rig.hang_up(reader);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [0, 0, 1]);
    rig.apart.pop();
    rig.run(100);
    assert!(!is_caught_up(&rig.told(hub), 1));

    rig.apart.clear();
    rig.run(300);
    assert_eq!(reconnect(&mut rig, 0).0.parcels, [(hub_edge(5), 1)].into());
}

/// A relay that has let go of a partition no longer has the edges that it has named.
#[test]
fn a_scope_may_name_edges_that_are_gone() {
    let mut rig = Rig::new();
    let summaries = (0..8).flat_map(|epoch| (0..8).map(move |generation| (epoch, Some(generation))));
    for (epoch, generation) in summaries {
        let grants = [1, 2].map(|edge| hub_edge(edge).to_bytes()).into();
        let scope = Some(Box::new(pb::Scope { grants, generation, ..Default::default() }));
        let summary = pb::Summary { merge: u64::MAX, epoch, scope, keeps_bodies: true, ..Default::default() };
        rig.ask_as_peer(1, 0, pb::peer_request::Kind::Summary(summary));
    }
    rig.run(10);
    assert!(rig.is_whole(0) && rig.link_from(1, 0).is_some());
}

#[test]
fn among_many_edges_each_gets_several_bundles_a_turn_but_not_all() {
    let bundles = (1..=100).flat_map(|seq| (0..100).map(move |edge| report(edge, place(seq))));
    let mut rig = fill(with_grants(100), bundles);
    let hub = collector(&mut rig);
    let headers = drain(&mut rig, hub, |_, _| ());
    let turns = Vec::from_iter(headers.chunk_by(|one, next| one.grant == next.grant).map(<[_]>::len));
    assert_eq!((headers.len(), &turns[..300]), (10_000, &[32; 300][..]));
}
