//! The life of a link between relays that share no partition.

use postern_store::{Config, MemoryDisk};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, pb};

use crate::authority::{RECIPIENTS, SENDER, reissued};
use crate::rig::{Device, NEXT_DAY, Rig, envelope, place};

const STEPS_A_MINUTE: u64 = 6_000;

fn split() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.is_split = true;
    rig.directory.grants[0] = reissued(&rig.directory.grants[0], |it| it.recipient_partition = 1);
    rig.run(100);
    rig
}

#[test]
fn it_lasts_while_a_sender_may_await_receipts_and_is_dialled_again_for_the_next() {
    let mut rig = split();
    for _ in 0..2 {
        assert_eq!((rig.peer_links(0), rig.peer_links(1)), (0, 2));
        let (sender, grants) = (rig.connect(0, SENDER), vec![GrantId([RECIPIENTS[0]; 16]).to_bytes()]);
        rig.send(sender, FromDevice::Watch(pb::Watch { grants, request: 1, ..Default::default() }));
        rig.run(STEPS_A_MINUTE);
        let told = rig.told(sender);
        assert_eq!(told.iter().filter(|it| matches!(it, ToDevice::Watched(_))).count(), 2);
        assert!(!told.iter().any(|it| matches!(it, ToDevice::Resubmit(_))));
        assert_eq!(rig.peer_links(0), 1);
        rig.hang_up(sender);
        rig.run(STEPS_A_MINUTE / 4);
    }
}

/// Each frame to the `distant` relay takes up to that many steps.
fn upload(rig: &mut Rig, sender: Device, chunks: std::ops::Range<u32>, (distant, steps): (u8, u64)) {
    let header = *envelope(RECIPIENTS[0], place(1), &[1; 100 * CHUNK_BYTES], NEXT_DAY).header();
    for index in chunks {
        let (bundle, grants, data) =
            (header.bundle().to_bytes(), vec![header.grant.to_bytes()], vec![1; CHUNK_BYTES].into());
        rig.unreached = Some(distant);
        rig.send(sender, FromDevice::Upload(pb::Upload { bundle, index, data, grants, is_hurried: false }));
        rig.run(steps);
        rig.unreached = None;
        rig.run(1);
    }
}

fn resubmits(rig: &mut Rig, sender: Device) -> usize {
    rig.told(sender).iter().filter(|it| matches!(it, ToDevice::Resubmit(_))).count()
}

#[test]
fn an_upload_stays_with_its_custodian_when_another_becomes_nearer() {
    let rig = &mut split();
    let sender = rig.connect(0, SENDER);
    upload(rig, sender, 0..5, (1, 0));
    upload(rig, sender, 5..60, (1, 28));
    assert_eq!((rig.forwarded, resubmits(rig, sender)), ([0, 60, 0], 0));
}

#[test]
fn a_sender_hears_at_once_and_only_once_that_its_upload_has_lost_its_way() {
    let rig = &mut split();
    let sender = rig.connect(0, SENDER);
    upload(rig, sender, 0..5, (1, 0));
    assert_eq!(rig.forwarded, [0, 5, 0]);
    rig.disk(1).set_capacity(Some(0));
    upload(rig, sender, 5..25, (0, 10));
    assert_eq!(resubmits(rig, sender), 1);
}
