//! A long body of which most has yet to reach another custodian.

use postern_store::{Config, MemoryDisk};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, pb};

use crate::authority::{RECIPIENTS, SENDER, grant, reissued};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const BYTES: usize = 64 * CHUNK_BYTES;

fn upload(rig: &mut Rig, sender: Device, envelopes: &[Envelope], body: &[u8]) {
    let header = envelopes[0].header();
    for (index, data) in (0..).zip(body.chunks(CHUNK_BYTES)) {
        let (bundle, grants) = (header.bundle().to_bytes(), vec![header.grant.to_bytes()]);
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
    }
    rig.submit(sender, envelopes, &[]);
}

/// Relay 0 has just got all of it.
fn submitted() -> (Rig, Device) {
    let (mut rig, body) = (Rig::cold(MemoryDisk::new(0), Config::default()), vec![1; BYTES]);
    rig.run(100);
    let (sender, envelope) = (rig.connect(0, SENDER), envelope(EDGE, place(1), &body, NEXT_DAY));
    upload(&mut rig, sender, &[envelope], &body);
    (rig, sender)
}

/// Relay 0's way to relay 2 stalls after the first chunks. The recipient has asked relay 2, and waits.
fn stalled() -> (Rig, Device) {
    let (mut rig, sender) = submitted();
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

/// The tickets that are stored, and those that are refused.
fn answered(rig: &mut Rig, sender: Device) -> (Vec<u64>, Vec<u64>) {
    let (mut stored, mut refused) = (Vec::new(), Vec::new());
    for frame in rig.told(sender) {
        if let ToDevice::Answers(answers) = frame {
            stored.extend(answers.stored);
            refused.extend(answers.refused.iter().map(|it| it.ticket));
        }
    }
    (stored, refused)
}

#[test]
fn the_signal_for_a_small_bundle_that_passes_it_does_not_count_for_it() {
    let (mut rig, sender) = submitted();
    rig.submit(sender, &[envelope(EDGE, place(2), b"order", NEXT_DAY)], b"order");
    let mut all = Vec::new();
    for _ in 0..50 {
        rig.run(1);
        all.extend(answered(&mut rig, sender).0);
        assert!(all.len() as u64 <= rig.report(1).bundles.max(rig.report(2).bundles));
    }
    assert_eq!(all, [2, 1]);
}

#[test]
fn it_is_refused_if_both_links_end_before_its_turn() {
    let (mut rig, sender) = submitted();
    (1..3).for_each(|peer| rig.sever(0, peer));
    rig.run(5);
    assert_eq!(answered(&mut rig, sender), (vec![], vec![1]));
}

/// Refills a wiped relay with one body. Its edges lie in every so many partitions, and the frames between the relays take
/// up to `lag` steps.
fn refilled(edges: u8, spacing: u32, lag: u64) -> Rig {
    let (mut rig, body) = (Rig::cold(MemoryDisk::new(0), Config::default()), vec![1; BYTES]);
    rig.authority.further_partitions = usize::from(edges) * spacing as usize - 1;
    for (index, edge) in (0..).zip(60..60 + edges) {
        let grant = grant(edge, (SENDER, edge), edge.into(), u64::MAX);
        rig.directory.grants.push(reissued(&grant, |grant| grant.recipient_partition = index * spacing));
    }
    rig.run(400);
    let sender = rig.connect(0, SENDER);
    let envelopes = Vec::from_iter((60..60 + edges).map(|edge| envelope(edge, place(1), &body, NEXT_DAY)));
    upload(&mut rig, sender, &envelopes, &body);
    rig.run(100);
    rig.wipe(2);
    for step in 0..600 {
        rig.apart = if step % lag == 0 { Vec::new() } else { vec![(0, 2), (1, 2)] };
        rig.run(1);
    }
    assert_eq!(rig.report(2).bundles, envelopes.len() as u64);
    assert!(rig.report(2).partitions.iter().all(|partition| partition.whole));
    rig
}

#[test]
fn merges_that_run_at_once_bring_it_once_from_each_peer() {
    for (edges, spacing, lag) in [(12, 1, 1), (13, 1, 1), (192, 1, 1), (13, 3, 1), (13, 5, 3), (40, 3, 5)] {
        let bytes = refilled(edges, spacing, lag).merged_chunk_bytes;
        assert!(
            (BYTES..=2 * BYTES).contains(&bytes),
            "{bytes} bytes for {edges} edges, {spacing} partitions apart"
        );
    }
    let in_all = refilled(12, 1, 1).merge_bytes;
    assert!(in_all < BYTES * 22 / 10, "{in_all} bytes with the summaries and envelopes");
}
