//! Accepts beside a relay whose disk is slow.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, acknowledge, envelope, place};

const BODY: &[u8] = b"orders";
/// Enough in one turn for the first custodian to count as busy.
const BURST: u64 = 24;
const QUIET_STEPS: u64 = 3;
const SLOW_STEPS: u64 = 30;

/// Sends a burst in each step to a recipient that collects at the first custodian. From step 40, `slow` gets to
/// its disk only now and then. Returns how many steps each burst from then on took to be stored.
fn steps_to_store(edge: u8, slow: usize) -> Vec<u64> {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    rig.run(100);
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, edge));
    let (mut stored, mut took) = (0, Vec::new());
    for step in 0..140 {
        rig.members[slow].disk.stall(step >= 40 && step % SLOW_STEPS != 9);
        for seq in step * BURST + 1..=(step + 1) * BURST {
            rig.submit(sender, &[envelope(edge, place(seq), BODY, NEXT_DAY)], BODY);
        }
        rig.run(1);
        for frame in rig.told(sender) {
            if let ToDevice::Answers(answers) = frame {
                stored += answers.stored.len() as u64;
            }
        }
        while (took.len() as u64) < stored / BURST {
            took.push(step - took.len() as u64);
        }
        if stored > 0 {
            rig.send(recipient, acknowledge(edge, place(stored)));
        }
    }
    took.split_off(40)
}

#[test]
fn no_accept_waits_for_one_slow_disk_and_only_the_first_few_wait_for_a_hedge() {
    for (edge, slow) in RECIPIENTS.into_iter().flat_map(|edge| (0..3).map(move |slow| (edge, slow))) {
        let took = steps_to_store(edge, slow);
        assert!(
            took.len() > 90 && took.iter().all(|steps| *steps <= 3 * QUIET_STEPS),
            "{edge} {slow}: {took:?}"
        );
        assert!(took.iter().filter(|steps| **steps > QUIET_STEPS).count() <= 15, "{edge} {slow}: {took:?}");
    }
}

#[test]
fn a_leader_is_not_left_while_a_long_frame_of_its_is_still_arriving() {
    let mut rig = Rig::new();
    for member in &mut rig.members {
        (member.is_cut_from_authority, member.hello) = (true, None);
    }
    for _ in 0..10 {
        rig.run(100);
        rig.trickle(0);
    }
    let has_dialled_again = |rig: &Rig, relay: usize| rig.members[relay].hello.is_some();
    assert!(!has_dialled_again(&rig, 0) && has_dialled_again(&rig, 1));
    rig.run(300);
    assert!(has_dialled_again(&rig, 0));
}
