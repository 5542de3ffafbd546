//! Well-formed frames of one enrolled sender that must cost nobody else anything.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Place, pb};

use crate::authority::{RECIPIENTS, SENDER, reissued};
use crate::large::{STEPS_AT_ONCE_MAX, fill, order, without_sorting};
use crate::rig::{Rig, place, receipt};

const EDGE: u8 = RECIPIENTS[0];
const RUNS: u64 = 5_000;

fn first_of(run: u64) -> Place {
    Place { run, ..place(1) }
}

#[test]
fn a_frame_that_names_an_edge_again_and_again_is_no_more_work_than_a_turn_may_take() {
    let mut rig = fill(without_sorting(), (1..=RUNS).map(|run| order(EDGE, first_of(run))));
    let phone = rig.connect(0, EDGE);
    for runs in Vec::from_iter(1..=RUNS).chunks(500) {
        let receipts = runs.iter().map(|run| receipt(EDGE, first_of(*run))).collect();
        rig.send(phone, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
        rig.run(50);
    }
    assert_eq!(rig.report(0).bundles, 0);
    let grants = vec![GrantId([EDGE; 16]).to_bytes(); 1_000];
    let repeat = |ticket| pb::Ticketed { ticket, envelope: order(EDGE, first_of(ticket)).bytes().clone() };
    let (envelopes, body) = ((1..=1_000).map(repeat).collect(), b"order"[..].into());
    for frame in [
        FromDevice::Watch(pb::Watch { grants, receipts_max: 1, ..Default::default() }),
        FromDevice::Submit(pb::Submit {
            envelopes,
            body,
            repeat: true,
            is_budgeted: true,
            ..Default::default()
        }),
    ] {
        let sender = rig.connect(0, SENDER);
        rig.steps_at_once = 0;
        rig.send(sender, frame);
        rig.run(300);
        assert!(rig.steps_at_once < STEPS_AT_ONCE_MAX, "{}", rig.steps_at_once);
        let count = |frame| if let ToDevice::Receipts(it) = frame { it.receipts.len() as u64 } else { 0 };
        assert!(rig.told(sender).into_iter().map(count).sum::<u64>() >= RUNS);
        rig.hang_up(sender);
    }
}

#[test]
fn a_malformed_upload_ends_no_link_between_relays() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.is_split = true;
    rig.directory.grants[0] = reissued(&rig.directory.grants[0], |it| it.recipient_partition = 1);
    rig.run(100);
    let (sender, grants) = (rig.connect(0, SENDER), vec![GrantId([EDGE; 16]).to_bytes()]);
    rig.send(sender, FromDevice::Watch(pb::Watch { grants: grants.clone(), ..Default::default() }));
    rig.run(10);
    let (bundle, data) = (vec![0; 15].into(), vec![0].into());
    let upload = FromDevice::Upload(pb::Upload { bundle, data, grants, ..Default::default() });
    // A forwarder of release 0.5.0 does not read the id.
    let custodian = (1..3).find(|relay| rig.link_from(0, *relay).is_some()).unwrap();
    rig.forward(sender, SENDER, custodian, upload.clone());
    rig.send(sender, upload);
    for _ in 0..10 {
        rig.run(1);
        assert_eq!(rig.peer_links(0), 1);
    }
}
