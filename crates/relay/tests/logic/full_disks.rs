//! A full disk is an ordinary fault.

use std::time::Duration;

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Header, Place, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, grant, sign};
use crate::rig::{NEXT_DAY, Rig, START, acknowledge, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const NEW_EDGES: u64 = 3_000;

fn store(rig: &mut Rig, edge: u8) {
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(edge, place(1), b"order", NEXT_DAY)], b"order");
    rig.run(50);
    rig.hang_up(sender);
}

/// Many times the reserve.
fn import(rig: &mut Rig) {
    let terms = pb::Grant::unverified(&grant(0, (30, 31), 15, u64::MAX)).unwrap();
    let numbered = |number: u64| {
        sign(pb::Grant { grant: GrantId(u128::from(number).to_be_bytes()).to_bytes(), ..terms.clone() })
    };
    rig.directory.grants.extend((0..NEW_EDGES).map(numbered));
    rig.directory.grants.push(grant(99, (SENDER, EDGE), 15, u64::MAX));
    rig.directory.through = 15;
    (0..3).for_each(|relay| rig.feed(relay));
    rig.run(100);
}

pub(crate) fn fill_with_grants(rig: &mut Rig) {
    rig.members.iter().for_each(|member| member.disk.set_capacity(Some(0)));
    import(rig);
}

#[test]
fn grants_leave_the_reserve_to_deliveries_and_count_as_saved_only_once_they_are() {
    let mut rig = Rig::new();
    store(&mut rig, EDGE);
    fill_with_grants(&mut rig);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(100);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.report(0).handed == 1);
    assert_eq!((rig.members[0].followed, rig.members[0].followed_unsaved), (14, 15));

    rig.members.iter().for_each(|member| member.disk.set_capacity(None));
    rig.run(1_000);
    assert_eq!(rig.members[0].followed, 15);
    rig.members[0].disk.lose_power();
    rig.directory = pb::Directory::default();
    rig.restart(0);
    rig.run(100);
    rig.recall(0);
    rig.run(20);
    let recalled = rig.members[0].recalled.iter().flat_map(|it| &it.directory).map(|it| it.grants.len());
    assert_eq!(recalled.sum::<usize>() as u64, NEW_EDGES + 3);
}

#[test]
fn a_relay_that_restarts_full_and_lacks_nothing_is_whole() {
    let mut rig = Rig::new();
    store(&mut rig, EDGE);
    rig.fill_disk_and_restart(2);
    rig.run(100);
    assert!(rig.is_whole(2));
}

#[test]
fn a_caught_up_phone_gets_or_hears_of_the_mail_that_its_relay_has_turned_down() {
    for is_full in [true, false] {
        let mut rig = Rig::new();
        if is_full {
            rig.fill_disk_and_restart(2);
        }
        let (phone, sender) = (rig.connect(2, EDGE), rig.connect(0, SENDER));
        rig.send(phone, collect(1));
        rig.run(100);
        assert!(is_caught_up(&rig.told(phone), 1));
        rig.members[2].disk.stall(!is_full);
        for seq in 1..=20 {
            rig.submit(sender, &[envelope(RECIPIENTS[1], place(seq), &[1; 16_000], NEXT_DAY)], &[1; 16_000]);
            rig.run(3);
        }
        store(&mut rig, EDGE);
        rig.run(400);
        let is_news = |told: &ToDevice| {
            matches!(told, ToDevice::Parcel(_) | ToDevice::Verdict(pb::Verdict { delayed: 1.., .. }))
        };
        assert!(rig.told(phone).iter().any(is_news), "full: {is_full}");
    }
}

/// The planner looks for a disk with this much room.
#[test]
fn a_partition_counts_a_body_once_for_all_its_recipients() {
    let (mut rig, body) = (Rig::new(), [7; 3_000]);
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &RECIPIENTS.map(|edge| envelope(edge, place(1), &body, NEXT_DAY)), &body);
    let bodies_counted = |rig: &mut Rig| {
        rig.run(100);
        let report = rig.report(0);
        assert_eq!(report.bundle_bytes, report.partitions[0].bundle_bytes);
        report.bundle_bytes / body.len() as u64
    };
    for edge in RECIPIENTS {
        assert_eq!(bodies_counted(&mut rig), 1);
        let phone = rig.connect(0, edge);
        rig.send(phone, acknowledge(edge, place(1)));
    }
    rig.run(100);
    assert_eq!(rig.report(0).bundle_bytes, 0);
}

fn send(rig: &mut Rig, relay: usize, place: Place) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place, b"order", NEXT_DAY)], b"order");
    rig.run(20);
    rig.hang_up(sender);
}

/// The others' disks go back to before its copies.
fn send_to_only(rig: &mut Rig, holders: &[usize], place: Place) {
    let others = (0..3).filter(|relay| !holders.contains(relay));
    let before = Vec::from_iter(others.map(|relay| (relay, rig.disk(relay).snapshot())));
    send(rig, holders[0], place);
    for (relay, disk) in before {
        rig.members[relay].disk = disk;
        rig.fill_disk_and_restart(relay);
    }
    holders.iter().for_each(|relay| rig.fill_disk_and_restart(*relay));
}

/// What comes before the relay sends the phone on, and whether it is caught up instead.
fn handed(rig: &mut Rig, relay: usize) -> (Vec<Place>, bool) {
    let phone = rig.connect(relay, EDGE);
    rig.send(phone, collect(1));
    rig.run(200);
    rig.hang_up(phone);
    let told = rig.told(phone);
    let places = told.iter().take_while(|it| !matches!(it, ToDevice::Verdict(_))).filter_map(|it| match it {
        ToDevice::Parcel(parcel) => Some(Header::parse(&parcel.envelope).unwrap().place),
        _ => None,
    });
    (places.collect(), is_caught_up(&told, 1))
}

#[test]
fn relays_that_restart_full_hand_over_what_they_have_but_call_nobody_caught_up_who_lacks_more() {
    for last in [place(3), Place { first: 3, run: 8, seq: 3, parent: place(1).run }] {
        let rig = &mut Rig::new();
        (1..=2).for_each(|seq| send(rig, 0, place(seq)));
        send_to_only(rig, &[0], last);
        assert_eq!(handed(rig, 1), (vec![place(1), place(2)], false));
        assert_eq!(handed(rig, 0), (vec![place(1), place(2), last], true));
    }
}

#[test]
fn a_full_relay_hands_over_no_branch_ahead_of_an_earlier_one_that_it_lacks() {
    let (rig, branch) = (&mut Rig::new(), Place { first: 2, run: 3, seq: 2, parent: place(1).run });
    send(rig, 0, place(1));
    rig.unanswered = Some(2);
    let before = rig.disk(2).snapshot();
    send(rig, 0, place(2));
    rig.members[2].disk = before;
    rig.restart(2);
    rig.run(500);
    send(rig, 0, branch);
    rig.run(100);
    (0..3).for_each(|relay| rig.fill_disk_and_restart(relay));
    rig.unanswered = None;
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [3, 3, 2]);
    assert_eq!(handed(rig, 2), (vec![place(1)], false));
    assert_eq!(rig.report(2).handed, 1);
}

#[test]
fn mail_that_expires_behind_lasting_mail_leaves_the_reserve_to_deliveries() {
    let (rig, mut seqs) = (&mut Rig::new(), 1..);
    let (sender, expiry) = (rig.connect(0, SENDER), START + Duration::from_secs(120));
    for _ in 0..700 {
        for (body, until) in [(&[1; 10_000][..], NEXT_DAY), (b"order", expiry)] {
            rig.submit(sender, &[envelope(RECIPIENTS[1], place(seqs.next().unwrap()), body, until)], body);
            rig.run(3);
        }
    }
    store(rig, EDGE);
    rig.run(6_000);
    assert_eq!(rig.report(0).bundles, 1_401);
    (0..3).for_each(|relay| rig.disk(relay).set_capacity(Some(0)));
    rig.run(3_000);
    (0..3).for_each(|relay| rig.restart_process(relay));
    rig.run(300);
    assert_eq!(handed(rig, 0), (vec![place(1)], true));
}

#[test]
fn a_disk_that_is_full_of_large_bundles_has_room_once_they_expire() {
    let rig = &mut Rig::new();
    store(rig, EDGE);
    let (sender, body, expiry) = (rig.connect(0, SENDER), [1; 6_000], START + Duration::from_secs(30));
    for seq in 2..200 {
        (0..3).filter(|_| seq == 100).for_each(|relay| rig.disk(relay).set_capacity(Some(0)));
        rig.submit(sender, &[envelope(EDGE, place(seq), &body, expiry)], &body);
        rig.run(5);
    }
    assert!(rig.report(0).disk_full);
    rig.run(3_000);
    assert!((0..3).all(|relay| !rig.report(relay).disk_full));
}
