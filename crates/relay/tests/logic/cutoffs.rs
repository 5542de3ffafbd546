//! A backlog of short-lived bundles, on its way to a distant device.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use postern_gate::EXPIRY_MARGIN;
use postern_wire::pb::MeasureKind;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, GrantId};

use crate::authority::{RECIPIENTS, SENDER, grant};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, place};

const PHONE: u8 = RECIPIENTS[0];
const REPORTS: u8 = 40;
const URGENT: u8 = 41;
const BODY: &[u8] = b"text";

/// An order that lasts, and on another edge reports, of which one expires every 150 ms.
fn with_backlog() -> Rig {
    let mut rig = Rig::new();
    rig.directory.grants.push(grant(REPORTS, (SENDER, PHONE), 15, u64::MAX));
    rig.directory.grants.push(grant(URGENT, (SENDER, PHONE), 16, u64::MAX));
    rig.directory.through = 16;
    (0..3).for_each(|relay| rig.feed(relay));
    let (sender, now) = (rig.connect(0, SENDER), rig.start + rig.now().0);
    let report = |seq| envelope(REPORTS, place(seq), BODY, now + Duration::from_millis(2_000 + 150 * seq));
    rig.submit(sender, &Vec::from_iter((1..=180).map(report)), BODY);
    rig.submit(sender, &[envelope(PHONE, place(1), BODY, NEXT_DAY)], BODY);
    rig.run(100);
    rig
}

/// Its edge and number, if the frame carries one.
fn bundle(frame: ToDevice) -> Option<(GrantId, u64)> {
    let ToDevice::Parcel(parcel) = frame else { return None };
    let header = *Envelope::parse(parcel.envelope).unwrap().header();
    (!parcel.body.is_empty()).then_some((header.grant, header.place.seq))
}

/// The bundles that cross a link of that many steps before it ends, by edge and number, and whether it lasted.
fn collect_from_afar(rig: &mut Rig, distance: usize) -> (BTreeSet<(GrantId, u64)>, bool) {
    let phone = rig.connect(0, PHONE);
    rig.set_distance(phone, distance);
    rig.send(phone, collect(1));
    let (mut on_the_way, mut crossed) = (VecDeque::new(), BTreeSet::new());
    for _ in 0..3 * distance {
        rig.run(1);
        if !rig.is_connected(phone) {
            return (crossed, false);
        }
        on_the_way.push_back(rig.told(phone));
        crossed.extend(
            on_the_way.drain(..on_the_way.len().saturating_sub(distance)).flatten().filter_map(bundle),
        );
    }
    rig.hang_up(phone);
    (crossed, true)
}

#[test]
fn an_expiring_backlog_ends_one_link_and_crosses_the_next() {
    let mut rig = with_backlog();
    assert!(!collect_from_afar(&mut rig, 60).1, "the first report expires in the socket");
    let (crossed, has_lasted) = collect_from_afar(&mut rig, 60);
    assert!(has_lasted && crossed.contains(&(GrantId([PHONE; 16]), 1)));
    // All that had over 4 s left.
    assert!((24..=180).all(|seq| crossed.contains(&(GrantId([REPORTS; 16]), seq))));
}

#[test]
fn on_a_link_too_slow_for_short_lived_bundles_the_lasting_ones_still_cross() {
    let mut rig = with_backlog();
    let crossed = Vec::from_iter((0..3).flat_map(|_| collect_from_afar(&mut rig, 400).0));
    assert_eq!(crossed, [(GrantId([PHONE; 16]), 1)]);
}

#[test]
fn short_lived_bundles_follow_the_lasting_ones_once_the_link_is_good_again() {
    let mut rig = with_backlog();
    assert!((0..2).all(|_| !collect_from_afar(&mut rig, 400).1));
    let (crossed, has_lasted) = collect_from_afar(&mut rig, 60);
    assert!(has_lasted && crossed.contains(&(GrantId([REPORTS; 16]), 180)));
}

#[test]
fn after_two_dead_links_a_good_one_carries_a_short_lived_order_beside_a_long_backlog() {
    let mut rig = with_backlog();
    assert!((0..2).all(|_| !collect_from_afar(&mut rig, 400).1));
    let (sender, page) = (rig.connect(0, SENDER), [0; 4_000]);
    rig.submit(
        sender,
        &Vec::from_iter((2..=16).map(|seq| envelope(PHONE, place(seq), &page, NEXT_DAY))),
        &page,
    );
    rig.run(20);
    let phone = rig.connect(0, PHONE);
    rig.set_distance(phone, 10);
    rig.send(phone, FromDevice::Credit(30_000));
    rig.send(phone, collect(1));
    rig.run(60);
    let soon = rig.start + rig.now().0 + Duration::from_secs(30);
    rig.submit(sender, &[envelope(URGENT, place(1), BODY, soon)], BODY);
    rig.run(10);
    // Still not enough for the backlog.
    rig.send(phone, FromDevice::Credit(45_000));
    rig.run(60);
    let edges = Vec::from_iter(rig.told(phone).into_iter().filter_map(bundle).map(|(edge, _)| edge.0[0]));
    assert!(edges.contains(&URGENT) && edges.iter().filter(|edge| **edge == PHONE).count() < 16, "{edges:?}");
}

#[test]
fn a_grants_earlier_end_cuts_a_link_that_holds_its_bundle() {
    for phase in 0..5 {
        let mut rig = Rig::new();
        let (sender, phone) = (rig.connect(0, SENDER), rig.connect(0, PHONE));
        rig.submit(sender, &[envelope(PHONE, place(1), BODY, NEXT_DAY)], BODY);
        rig.set_distance(phone, 1_000);
        rig.send(phone, collect(1));
        rig.run(30 + 20 * phase);
        assert!(rig.told(phone).into_iter().any(|frame| bundle(frame).is_some()) && rig.is_connected(phone));
        let end = rig.start + rig.now().0 + EXPIRY_MARGIN + Duration::from_millis(500);
        rig.authority.order_before(MeasureKind::LimitGrant, PHONE, end.0);
        rig.run(46);
        assert!(!rig.is_connected(phone), "{phase}");
    }
}

/// The promises say 0.5 s, so this shows custody-1760, and keeps it from getting worse.
#[test]
fn a_relay_can_stall_for_four_tenths_of_a_second_whenever_a_bundle_expires_in_its_socket() {
    for phase_ms in (0..50).step_by(7) {
        let mut rig = Rig::new();
        let (sender, phone) = (rig.connect(0, SENDER), rig.connect(0, PHONE));
        let expires_at = rig.start + rig.now().0 + Duration::from_millis(3_000 + phase_ms);
        rig.submit(sender, &[envelope(PHONE, place(1), BODY, expires_at)], BODY);
        rig.set_distance(phone, 1_000);
        rig.send(phone, collect(1));
        let time_left = |_| {
            rig.run(1);
            rig.members[0].timer.0.get().unwrap() - rig.now()
        };
        let least = (0..300).map(time_left).min().unwrap();
        assert!(!rig.is_connected(phone));
        assert!((420..500).contains(&least.as_millis()), "{least:?}");
    }
}
