//! A relay's folder tells it that an empty disk is not its first, and so may be a mount point.

use postern_store::MemoryDisk;
use postern_wire::pb::Reason;
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];

fn start_on_empty_disks(rig: &mut Rig, relays: &[usize]) {
    for relay in relays {
        rig.restart_with_folder(*relay, MemoryDisk::new(*relay as u64 + 100));
    }
    rig.run(400);
}

fn submit(rig: &mut Rig, relay: usize) -> Result<(), Reason> {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(1), b"order", NEXT_DAY)], b"order");
    rig.run(50);
    let answers = rig.told(sender).into_iter().find_map(|frame| match frame {
        ToDevice::Answers(answers) => Some(answers),
        _ => None,
    });
    answers.expect("an answer").refused.pop().map_or(Ok(()), |refusal| Err(refusal.reason()))
}

fn hears_caught_up(rig: &mut Rig) -> bool {
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(300);
    is_caught_up(&rig.told(phone), 1)
}

fn in_use() -> Rig {
    let mut rig = Rig::new();
    rig.run(400);
    rig
}

#[test]
fn three_empty_disks_neither_accept_nor_say_caught_up_until_an_operator_gives_the_old_ones_up() {
    let mut rig = in_use();
    start_on_empty_disks(&mut rig, &[0, 1, 2]);
    for _ in 0..2 {
        assert_eq!([0, 1, 2].map(|relay| submit(&mut rig, relay)), [Err(Reason::NotWhole); 3]);
        assert!(!hears_caught_up(&mut rig));
        assert_eq!(rig.report(0).partitions_blank, 1);
        // The disks are no longer empty.
        (0..3).for_each(|relay| rig.restart_with_folder(relay, rig.disk(relay)));
        rig.run(400);
    }
    (0..3).for_each(|relay| rig.restart(relay));
    rig.run(400);
    assert_eq!(submit(&mut rig, 0), Ok(()));
    assert!(hears_caught_up(&mut rig));
}

#[test]
fn two_empty_disks_accept_nothing_until_the_third_relay_has_refilled_them() {
    let mut rig = in_use();
    rig.apart = vec![(0, 2), (1, 2)];
    start_on_empty_disks(&mut rig, &[0, 1]);
    assert_eq!(submit(&mut rig, 0), Err(Reason::NotWhole));
    assert_eq!(rig.report(0).partitions_blank, 0);
    rig.apart.clear();
    rig.run(1_000);
    rig.apart = vec![(0, 2), (1, 2)];
    rig.run(400);
    assert_eq!(submit(&mut rig, 0), Ok(()));
}

#[test]
fn a_custodian_that_has_never_had_the_mail_does_not_vouch_for_two_empty_disks() {
    let mut rig = in_use();
    rig.apart = vec![(0, 1), (0, 2), (1, 2)];
    start_on_empty_disks(&mut rig, &[0, 1]);
    // Like a newcomer, it has no note that it was ever whole.
    rig.wipe(2);
    rig.apart.clear();
    rig.run(2_000);
    assert!(!hears_caught_up(&mut rig));
    assert_eq!(rig.report(0).partitions_blank, 1);
}

#[test]
fn one_empty_disk_accepts_beside_an_intact_one_before_it_is_whole() {
    let mut rig = in_use();
    rig.apart = vec![(0, 2), (1, 2)];
    start_on_empty_disks(&mut rig, &[0]);
    assert!(!rig.is_whole(0));
    assert_eq!(submit(&mut rig, 0), Ok(()));
}
