//! A download that ends before its last chunk holds up no verdict.

use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{Device, NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];

/// The recipient's credit has run out in the middle of a video.
pub(crate) fn half_downloaded() -> (Rig, Envelope, Device) {
    let (mut rig, video) = (Rig::new(), vec![1; 100 * CHUNK_BYTES]);
    let (sender, first) = (rig.connect(0, SENDER), envelope(EDGE, place(1), &video, NEXT_DAY));
    for (index, data) in (0..).zip(video.chunks(CHUNK_BYTES)) {
        let (bundle, grants) = (first.header().bundle().to_bytes(), vec![first.header().grant.to_bytes()]);
        rig.send(
            sender,
            FromDevice::Upload(pb::Upload {
                bundle,
                index,
                data: data.to_vec().into(),
                grants,
                is_hurried: false,
            }),
        );
        rig.run(5);
    }
    rig.submit(sender, std::slice::from_ref(&first), &[]);
    let recipient = rig.connect(1, EDGE);
    rig.send(recipient, FromDevice::Credit(10 * CHUNK_BYTES as u64));
    rig.send(recipient, collect(1));
    rig.run(100);
    assert!(matches!(rig.told(recipient).last(), Some(ToDevice::Download(chunk)) if chunk.index < 20));
    (rig, first, recipient)
}

#[test]
fn a_device_that_got_the_rest_of_a_download_elsewhere_is_caught_up() {
    let (mut rig, _, recipient) = half_downloaded();
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.send(recipient, FromDevice::Credit(u64::MAX));
    rig.run(100);
    assert!(is_caught_up(&rig.told(recipient), 1));
}

#[test]
fn a_download_whose_edge_is_suspended_is_reported_as_held() {
    let (mut rig, _, recipient) = half_downloaded();
    // The chunks that have left by then are no reason to end the link.
    rig.run(2_000);
    rig.authority.order(pb::MeasureKind::SuspendGrant, EDGE);
    rig.run(2_000);
    rig.send(recipient, FromDevice::Credit(u64::MAX));
    rig.run(100);
    let told = rig.told(recipient);
    let Some(ToDevice::Verdict(verdict)) = told.last() else { panic!("{told:?}") };
    assert_eq!((verdict.delayed, verdict.held.len()), (0, 1));
}

#[test]
fn a_download_goes_on_where_it_was_when_a_branch_makes_its_edge_start_again() {
    let (mut rig, _, recipient) = half_downloaded();
    let sender = rig.connect(1, SENDER);
    let branch = |seq| envelope(EDGE, postern_wire::Place { run: 8, ..place(seq) }, b"news", NEXT_DAY);
    rig.submit(sender, &[branch(1), branch(2)], b"news");
    rig.run(50);
    rig.send(recipient, FromDevice::Credit(u64::MAX));
    rig.run(100);
    let chunks = rig.told(recipient).into_iter().filter_map(|told| match told {
        ToDevice::Download(chunk) => Some(chunk.index),
        _ => None,
    });
    let chunks = Vec::from_iter(chunks);
    assert!(chunks[0] >= 9 && chunks == Vec::from_iter(chunks[0]..100), "{chunks:?}");
}
