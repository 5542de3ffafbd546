//! A relay that starts from the abridged indexes of runs holds just what it held before.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, Place};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope};

const BUNDLES: u64 = 60;

fn body(seq: u64) -> Vec<u8> {
    format!("order {seq}").into_bytes()
}

/// A sender's run has seven bundles. Every third bundle has a second recipient, and so a body that is apart.
fn envelopes(seq: u64) -> Vec<Envelope> {
    let run = (seq - 1) / 7;
    let place = Place { first: run * 7 + 1, run: run + 1, seq, parent: run };
    let mut all = vec![envelope(RECIPIENTS[0], place, &body(seq), NEXT_DAY)];
    let second = || envelope(RECIPIENTS[1], crate::rig::place(seq / 3), &body(seq), NEXT_DAY);
    all.extend(seq.is_multiple_of(3).then(second));
    all
}

#[test]
fn mail_is_the_same_after_a_restart_at_any_stage_of_sorting() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config { segment_bytes: 4 << 10, ..Config::tiny() });
    for round in 0..BUNDLES / 5 {
        rig.run(200);
        let sender = rig.connect(0, SENDER);
        (round * 5 + 1..=round * 5 + 5).for_each(|seq| rig.submit(sender, &envelopes(seq), &body(seq)));
        rig.run(200 + 150 * round);
        let held = |rig: &Rig| {
            let report = rig.report(0);
            (report.bundles, report.bundle_bytes, report.usage.unwrap().held_bytes, report.damaged)
        };
        let before = held(&rig);
        rig.restart(0);
        assert_eq!(held(&rig), before);
    }
    assert!(rig.disk(0).files().iter().any(|(name, _)| name.starts_with("30") && name.ends_with(".index")));
    rig.run(200);
    let phone = rig.connect(0, RECIPIENTS[0]);
    rig.send(phone, collect(1));
    rig.run(300);
    let parcels = rig.told(phone).into_iter().filter_map(|told| match told {
        ToDevice::Parcel(parcel) => Some((parcel.envelope, parcel.body.to_vec())),
        _ => None,
    });
    assert!(parcels.eq((1..=BUNDLES).map(|seq| (envelopes(seq)[0].bytes().clone(), body(seq)))));
    assert_eq!(rig.report(0).repaired, 0);
}
