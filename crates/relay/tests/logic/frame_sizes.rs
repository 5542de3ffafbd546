//! Lists that grow with the data go on in further frames, and nothing of them is lost.

use std::collections::BTreeSet;

use postern_wire::limits::{DEVICE_FRAME_BYTES_MAX, RECEIPT_SKIPS_MAX};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Place, Receipt, Signable, Skip, SkipReason, pb};

use crate::authority::{RECIPIENTS, SENDER, grant, sign};
use crate::large::with_edges;
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place, signed_receipt};

const EDGE: u8 = RECIPIENTS[0];
const MANY_EDGES: usize = 25_000;

#[test]
fn a_device_hears_of_every_held_edge_however_many_there_are() {
    let mut rig = with_edges(MANY_EDGES as u64, 1);
    rig.authority.order(pb::MeasureKind::SuspendDevice, SENDER);
    rig.run(50);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(500);
    let told = rig.told(phone);
    assert!(is_caught_up(&told, 1));
    let held = told.iter().flat_map(|frame| match frame {
        ToDevice::MoreHeld(pb::MoreHeld { held }) | ToDevice::Verdict(pb::Verdict { held, .. }) => &held[..],
        _ => &[],
    });
    assert_eq!(BTreeSet::from_iter(held.map(|held| &held.grant)).len(), MANY_EDGES);
    assert!(rig.longest_frame() <= DEVICE_FRAME_BYTES_MAX);
}

#[test]
fn a_long_testimony_comes_in_parts_and_again_on_a_new_link() {
    let mut rig = with_edges(MANY_EDGES as u64, 1);
    rig.authority.order(pb::MeasureKind::RevokeDevice, EDGE);
    for _ in 0..2 {
        rig.run(300);
        let evidence = rig.members[0].testimony.take().unwrap().evidence.unwrap();
        let edges = Vec::from_iter(evidence.mailboxes.iter().flat_map(|it| &it.edges).map(|it| &it.grant));
        assert_eq!((edges.len(), BTreeSet::from_iter(&edges).len()), (MANY_EDGES, MANY_EDGES));
        assert_eq!(evidence.seats.len(), 1);
        rig.tell_feed(0, pb::feed_reply::Kind::Elsewhere(Default::default()));
    }
    assert!(rig.longest_frame() <= DEVICE_FRAME_BYTES_MAX);
}

#[test]
fn a_phone_cannot_swell_a_testimony_with_skips() {
    const RUNS: u64 = 1_000;
    let length = 2 * RECEIPT_SKIPS_MAX as u64;
    let receipt = |run: u64| {
        let first = run * length + 1;
        let skip = |at| Skip { from: at, to: at, reason: SkipReason::Expired };
        let receipt = Receipt {
            grant: GrantId([EDGE; 16]),
            place: Place { first, run: run + 1, seq: first + length - 1, parent: run },
            serial: run + 1,
            expires_at: Some(NEXT_DAY),
            skips: (first..first + length).step_by(2).map(skip).collect(),
            ..Receipt::default()
        };
        signed_receipt(EDGE, &receipt)
    };
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    rig.run(100);
    let phone = rig.connect(0, EDGE);
    for runs in Vec::from_iter(0..RUNS).chunks(100) {
        let receipts = runs.iter().map(|run| receipt(*run)).collect();
        rig.send(phone, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
        rig.run(10);
    }
    rig.authority.revoke_edge(EDGE);
    rig.run(100);
    let evidence = rig.members[0].testimony.take().unwrap().evidence.unwrap();
    let edge = &evidence.mailboxes[0].edges[0];
    assert_eq!(edge.settled.unwrap().expired, RUNS * length / 2);
    assert!(edge.expired.len() < 2_000, "{}", edge.expired.len());
}

#[test]
fn grants_that_name_many_missions_reach_a_device_a_peer_and_a_restored_authority() {
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    let long = |edge: u8| {
        let short = pb::Grant::unverified(&grant(edge, (SENDER, EDGE), 1, u64::MAX)).unwrap();
        sign(pb::Grant { sealed_missions: vec![0; 40_000].into(), ..short })
    };
    let edges = 100..200;
    rig.directory.grants.extend(edges.clone().map(long));
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    edges
        .clone()
        .for_each(|edge| rig.submit(sender, &[envelope(edge, place(1), b"order", NEXT_DAY)], b"order"));
    rig.run(50);
    let grants = rig.told(sender).into_iter().map(|frame| match frame {
        ToDevice::Directory(directory) => directory.grants.len(),
        _ => 0,
    });
    assert_eq!(grants.sum::<usize>(), rig.directory.grants.len());

    rig.wipe(1);
    rig.run(200);
    assert_eq!(rig.report(1).bundles, edges.len() as u64);

    rig.recall(0);
    rig.run(20);
    let recalled = rig.members[0].recalled.iter().flat_map(|it| &it.directory).map(|it| it.grants.len());
    assert_eq!(recalled.sum::<usize>(), rig.directory.grants.len());
    assert!(rig.longest_frame() <= DEVICE_FRAME_BYTES_MAX);
}

#[test]
fn a_relay_with_many_partitions_opens_its_feed_with_a_frame_that_a_stranger_may_send() {
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), Default::default());
    rig.apart = vec![(0, 1), (0, 2), (1, 2)];
    rig.members[1..].iter_mut().for_each(|member| member.is_cut_from_authority = true);
    (rig.authority.further_partitions, rig.directory.through) = ((1 << 16) - 1, 1 << 50);
    rig.run(40);
    rig.tell_feed(0, pb::feed_reply::Kind::Elsewhere(Default::default()));
    rig.run(40);
    assert!(rig.longest_frame() > DEVICE_FRAME_BYTES_MAX);
    assert!(rig.members[0].first_feed_frames.values().all(|bytes| *bytes <= DEVICE_FRAME_BYTES_MAX));
}
