//! A full disk is an ordinary fault.

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, grant, sign};
use crate::rig::{NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place};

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

#[test]
fn grants_leave_the_reserve_to_deliveries_and_count_as_saved_only_once_they_are() {
    let mut rig = Rig::new();
    store(&mut rig, EDGE);
    rig.members.iter().for_each(|member| member.disk.set_capacity(Some(0)));
    import(&mut rig);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(100);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.report(0).handed == 1);
    assert_eq!(rig.members[0].followed, 14);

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
