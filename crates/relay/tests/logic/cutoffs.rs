//! A backlog of short-lived bundles, on its way to a distant device.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, GrantId};

use crate::authority::{RECIPIENTS, SENDER, grant};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, place};

const PHONE: u8 = RECIPIENTS[0];
const REPORTS: u8 = 40;
const BODY: &[u8] = b"text";

/// An order that lasts, and on another edge reports, of which one expires every 150 ms.
fn with_backlog() -> Rig {
    let mut rig = Rig::new();
    rig.directory.grants.push(grant(REPORTS, (SENDER, PHONE), 15, u64::MAX));
    rig.directory.through = 15;
    (0..3).for_each(|relay| rig.feed(relay));
    let (sender, now) = (rig.connect(0, SENDER), rig.start + rig.now().0);
    let report = |seq| envelope(REPORTS, place(seq), BODY, now + Duration::from_millis(2_000 + 150 * seq));
    rig.submit(sender, &Vec::from_iter((1..=180).map(report)), BODY);
    rig.submit(sender, &[envelope(PHONE, place(1), BODY, NEXT_DAY)], BODY);
    rig.run(100);
    rig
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
        for frame in on_the_way.drain(..on_the_way.len().saturating_sub(distance)).flatten() {
            if let ToDevice::Parcel(parcel) = frame
                && !parcel.body.is_empty()
            {
                let header = *Envelope::parse(parcel.envelope).unwrap().header();
                crossed.insert((header.grant, header.place.seq));
            }
        }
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
