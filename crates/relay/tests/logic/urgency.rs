//! What an urgent bundle passes, what it does not, and what a sender gains by marking everything.

use postern_relay::WAKE_LIFE;
use postern_store::{Config, MemoryDisk};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, pb};

use crate::authority::{RECIPIENTS, SENDER, grant};
use crate::rig::{Device, NEXT_DAY, Rig, acknowledge, collect, envelope, place, signed};

const PHONE: u8 = RECIPIENTS[0];
const SCOUT: u8 = RECIPIENTS[1];
/// Edges to the phone. The last is the scout's.
const ORDERS: u8 = PHONE;
const PHOTOS: u8 = 40;
const REPORTS: u8 = 41;
const KIB: &[u8] = &[1; 1_024];

fn rig() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    let more = [grant(PHOTOS, (SENDER, PHONE), 15, u64::MAX), grant(REPORTS, (SCOUT, PHONE), 16, u64::MAX)];
    rig.directory.grants.extend(more);
    rig.directory.through = 16;
    rig.run(100);
    rig
}

fn marked(edge: u8, seq: u64, body: &[u8], is_urgent: bool) -> Envelope {
    signed(envelope(edge, place(seq), body, NEXT_DAY).header().with_urgency(is_urgent))
}

fn send(rig: &mut Rig, edge: u8, seqs: impl IntoIterator<Item = u64>, is_urgent: bool) {
    let sender = rig.connect(0, if edge == REPORTS { SCOUT } else { SENDER });
    seqs.into_iter().for_each(|seq| rig.submit(sender, &[marked(edge, seq, KIB, is_urgent)], KIB));
    rig.run(20);
    rig.hang_up(sender);
}

fn collect_up_to(rig: &mut Rig, credit: u64) -> Device {
    let phone = rig.connect(0, PHONE);
    rig.send(phone, FromDevice::Credit(credit));
    rig.send(phone, collect(1));
    phone
}

/// The edges and numbers of what has come.
fn parcels(rig: &mut Rig, phone: Device) -> Vec<(u8, u64)> {
    rig.run(100);
    let of_frame = |frame| {
        let ToDevice::Parcel(parcel) = frame else { return None };
        let header = *Envelope::parse(parcel.envelope).unwrap().header();
        Some((header.grant.0[0], header.place.seq))
    };
    rig.told(phone).into_iter().filter_map(of_frame).collect()
}

#[test]
fn it_takes_its_edge_past_a_backlog_in_order_also_after_a_restart() {
    let rig = &mut rig();
    send(rig, REPORTS, 1..=100, false);
    send(rig, ORDERS, 1..=9, false);
    send(rig, ORDERS, [10], true);
    send(rig, ORDERS, 11..=50, false);
    rig.restart_process(0);
    rig.run(200);
    let phone = collect_up_to(rig, u64::MAX);
    let came = parcels(rig, phone);
    assert_eq!(came[..10], Vec::from_iter((1..=10).map(|seq| (ORDERS, seq))));
    assert_eq!(came[10..30].iter().filter(|(edge, _)| *edge == ORDERS).count(), 10, "later ones take turns");
}

#[test]
fn it_goes_next_on_a_link_that_is_busy_unless_its_edge_is_revoked() {
    for is_revoked in [false, true] {
        let rig = &mut rig();
        [REPORTS, PHOTOS].into_iter().for_each(|edge| send(rig, edge, 1..=100, false));
        send(rig, ORDERS, 1..=20, false);
        let phone = collect_up_to(rig, 20_000);
        let had = parcels(rig, phone).iter().filter(|(edge, _)| *edge == ORDERS).count();
        send(rig, ORDERS, [21], true);
        rig.run(300);
        if is_revoked {
            rig.authority.revoke_edge(ORDERS);
            rig.run(100);
        }
        rig.send(phone, FromDevice::Credit(u64::MAX));
        let came = parcels(rig, phone);
        assert!(came.contains(&(REPORTS, 100)));
        assert_eq!(came.iter().rposition(|(edge, _)| *edge == ORDERS), (!is_revoked).then_some(20 - had));
    }
}

#[test]
fn it_alone_comes_while_the_device_takes_no_ordinary_mail() {
    let rig = &mut rig();
    send(rig, REPORTS, 1..=100, false);
    send(rig, ORDERS, 1..=2, false);
    let phone = rig.connect(0, PHONE);
    rig.send(phone, FromDevice::OrdinaryCredit(0));
    rig.send(phone, collect(1));
    assert_eq!(parcels(rig, phone), []);
    send(rig, ORDERS, [3], true);
    send(rig, ORDERS, [4], false);
    rig.run(300);
    assert_eq!(parcels(rig, phone), [(ORDERS, 1), (ORDERS, 2), (ORDERS, 3)]);
    rig.send(phone, FromDevice::OrdinaryCredit(30_000));
    let some = parcels(rig, phone).len();
    assert!((10..30).contains(&some), "{some}");
    rig.send(phone, FromDevice::OrdinaryCredit(u64::MAX));
    assert_eq!(parcels(rig, phone).len(), 101 - some);
}

#[test]
fn marking_everything_gains_a_lead_and_then_equal_turns() {
    let rig = &mut rig();
    send(rig, ORDERS, 1..=600, true);
    send(rig, REPORTS, 1..=600, false);
    let phone = collect_up_to(rig, u64::MAX);
    let came = parcels(rig, phone);
    let reports = |some: &[(u8, u64)]| some.iter().filter(|(edge, _)| *edge == REPORTS).count();
    assert_eq!([reports(&came[..40]), reports(&came[..70]), reports(&came[220..820])], [0, 1, 300]);
}

#[test]
fn nor_does_it_gain_every_short_link() {
    let rig = &mut rig();
    send(rig, ORDERS, 1..=600, true);
    send(rig, REPORTS, [1], false);
    let links = (0..20).position(|_| {
        let phone = collect_up_to(rig, 6_000);
        let came = parcels(rig, phone);
        let (_, last) = came.iter().rfind(|(edge, _)| *edge == ORDERS).unwrap();
        rig.send(phone, acknowledge(ORDERS, place(*last)));
        rig.hang_up(phone);
        came.contains(&(REPORTS, 1))
    });
    assert!(links > Some(5), "{links:?}");
}

/// Each load is a sender's connection, an edge, a body's chunks, and whether it is urgent. They all wait for the way to
/// the other zones. Returns the step at which each is accepted.
fn race<const N: usize>(loads: [(u8, u8, usize, bool); N]) -> [usize; N] {
    let rig = &mut rig();
    let mut last_seq = [0; 256];
    let senders = loads.map(|(sender, edge, chunks, is_hurried)| {
        last_seq[usize::from(edge)] += 1;
        let (sender, body) = (rig.connect(0, sender), vec![edge; (chunks * CHUNK_BYTES).max(100)]);
        let envelope = marked(edge, last_seq[usize::from(edge)], &body, is_hurried);
        let (bundle, grant) = (envelope.header().bundle(), envelope.header().grant);
        for (index, data) in (0..).zip(body.chunks(CHUNK_BYTES).take(chunks)) {
            let (bundle, data, grants) = (bundle.to_bytes(), data.to_vec().into(), vec![grant.to_bytes()]);
            rig.send(sender, FromDevice::Upload(pb::Upload { bundle, index, data, grants, is_hurried }));
        }
        rig.submit(sender, &[envelope], if chunks == 0 { &body } else { &[] });
        sender
    });
    let mut accepted = [None; N];
    for step in 0..500 {
        rig.run(1);
        for (sender, at) in senders.iter().zip(&mut accepted) {
            if rig.told(*sender).iter().any(|it| matches!(it, ToDevice::Answers(it) if !it.stored.is_empty()))
            {
                *at = Some(step);
            }
        }
    }
    accepted.map(Option::unwrap)
}

#[test]
fn between_zones_it_passes_its_senders_other_edges_and_hurries_its_own() {
    let [photo, order] = race([(SENDER, PHOTOS, 200, false), (SENDER, ORDERS, 8, true)]);
    assert!(order < photo, "{order} {photo}");
    let [photo, map, _] =
        race([(SENDER, PHOTOS, 200, false), (SENDER, ORDERS, 8, false), (SENDER, ORDERS, 0, true)]);
    assert!(map < photo, "{map} {photo}");
}

#[test]
fn between_zones_a_sender_has_one_share_however_it_marks_its_bundles() {
    let [order, _, report] =
        race([(SENDER, ORDERS, 400, true), (SENDER, PHOTOS, 400, false), (SCOUT, REPORTS, 150, false)]);
    let [_, beside_one] = race([(SENDER, ORDERS, 400, false), (SCOUT, REPORTS, 150, false)]);
    assert!(report < order && report <= beside_one + 1, "{order} {report} {beside_one}");
}

fn asleep() -> Rig {
    let mut rig = rig();
    let phone = rig.connect(1, PHONE);
    rig.send(phone, FromDevice::WakeToken("token".into()));
    rig.run(10);
    rig
}

/// Whether each call in that time is urgent.
fn calls(rig: &mut Rig, seconds: u64) -> Vec<bool> {
    let mut calls = Vec::new();
    for _ in 0..seconds * 10 {
        rig.run(10);
        let now = rig.now();
        for member in &mut rig.members {
            let Some(call) = member.relay.next_wake_call(now) else { continue };
            member.relay.wake_call_went_through(now, &call, WAKE_LIFE);
            calls.push(call.is_urgent);
        }
    }
    calls
}

#[test]
fn it_ends_the_quiet_after_a_wake_once_in_six_seconds() {
    let rig = &mut asleep();
    send(rig, REPORTS, [1], false);
    assert_eq!(calls(rig, 2), [false]);
    send(rig, ORDERS, [1], true);
    assert_eq!(calls(rig, 2), [true]);
    let mut later = Vec::new();
    for seq in 2..42 {
        send(rig, ORDERS, [seq], true);
        later.extend(calls(rig, 1));
    }
    // With the time that sending takes, those are 48 s.
    assert_eq!(later, [true; 8]);
}

#[test]
fn a_call_that_was_under_way_has_not_told_of_it() {
    let rig = &mut asleep();
    send(rig, REPORTS, [1], false);
    rig.run(150);
    let now = rig.now();
    let call = rig.members[0].relay.next_wake_call(now).unwrap();
    send(rig, ORDERS, [1], true);
    let now = rig.now();
    rig.members[0].relay.wake_call_went_through(now, &call, WAKE_LIFE);
    assert_eq!((call.is_urgent, calls(rig, 3)), (false, vec![true]));
}

#[test]
fn urgent_mail_that_the_gate_holds_makes_no_wake_urgent() {
    let rig = &mut asleep();
    send(rig, ORDERS, [1], true);
    rig.authority.order(pb::MeasureKind::SuspendGrant, ORDERS);
    rig.run(100);
    send(rig, REPORTS, [1], false);
    assert_eq!(calls(rig, 20), [false]);
    rig.authority.order(pb::MeasureKind::ResumeGrant, ORDERS);
    assert_eq!(calls(rig, 20), [true]);
}
