//! A long body that is accepted while most of it has yet to reach the third custodian.

use postern_store::{Config, MemoryDisk};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const BYTES: usize = 64 * CHUNK_BYTES;

/// Relay 0's way to relay 2 stalls after the first chunks. The recipient has asked relay 2, and waits.
fn stalled() -> (Rig, Device) {
    let (mut rig, body) = (Rig::cold(MemoryDisk::new(0), Config::default()), vec![1; BYTES]);
    rig.run(100);
    let (sender, envelope) = (rig.connect(0, SENDER), envelope(EDGE, place(1), &body, NEXT_DAY));
    for (index, data) in (0..).zip(body.chunks(CHUNK_BYTES)) {
        let (bundle, grants) =
            (envelope.header().bundle().to_bytes(), vec![envelope.header().grant.to_bytes()]);
        rig.send(
            sender,
            FromDevice::Upload(pb::Upload { bundle, index, data: data.to_vec().into(), grants }),
        );
    }
    rig.submit(sender, &[envelope], &[]);
    rig.run(1);
    rig.apart = vec![(0, 2)];
    rig.run(25);
    assert!(rig.told(sender).iter().any(|it| matches!(it, ToDevice::Answers(it) if it.stored == [1])));
    let phone = rig.connect(2, EDGE);
    rig.send(phone, collect(1));
    rig.run(50);
    assert!(!is_caught_up(&rig.told(phone), 1) && rig.report(2).bundles == 0);
    (rig, phone)
}

#[test]
fn a_comparison_waits_for_it_and_does_not_fetch_it_again() {
    let (mut rig, phone) = stalled();
    rig.apart.clear();
    rig.run(100);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.report(2).bundles == 1);
    assert!(rig.merge_bytes < CHUNK_BYTES);
}

#[test]
fn unless_it_has_stopped_coming() {
    let (mut rig, phone) = stalled();
    rig.run(300);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.report(2).bundles == 1);
    assert!(rig.merge_bytes > BYTES / 2);
}
