//! A sender that is faster than the links between the zones.

use postern_wire::pb;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, envelope, place};

#[test]
fn it_is_slowed_before_anything_is_refused() {
    let (mut rig, body) = (Rig::cold(postern_store::MemoryDisk::new(0), Default::default()), [1; 15_000]);
    rig.run(400);
    let (sender, mut sent) = (rig.connect(0, SENDER), 0);
    while !rig.is_paused(sender) {
        sent += 1;
        assert!(sent < 3_000, "it is never slowed");
        rig.submit(sender, &[envelope(RECIPIENTS[0], place(sent), &body, NEXT_DAY)], &body);
        if sent % 25 == 0 {
            rig.apart = if sent % 250 == 0 { Vec::new() } else { vec![(0, 1), (0, 2)] };
            rig.run(1);
        }
    }
    assert_eq!(rig.report(0).bundles, sent);
    assert!(!rig.told(sender).iter().any(|it| matches!(it, ToDevice::Answers(it) if !it.refused.is_empty())));
    rig.apart.clear();
    rig.run(100);
    assert!(!rig.is_paused(sender));
}

#[test]
fn nor_is_anything_refused_that_another_relay_forwards() {
    let (mut rig, body) = (Rig::cold(postern_store::MemoryDisk::new(0), Default::default()), [1; 15_000]);
    rig.run(400);
    let sender = rig.connect(1, SENDER);
    for seq in 1..=5_000 {
        let envelope = envelope(RECIPIENTS[0], place(seq), &body, NEXT_DAY).bytes().clone();
        let (envelopes, body) = (vec![pb::Ticketed { ticket: seq, envelope }], body.to_vec().into());
        rig.forward(
            sender,
            SENDER,
            0,
            FromDevice::Submit(pb::Submit { envelopes, body, ..Default::default() }),
        );
        if seq % 25 == 0 {
            rig.apart = if seq % 250 == 0 { Vec::new() } else { vec![(0, 1), (0, 2)] };
            rig.run(1);
        }
        if rig.is_paused(sender) {
            rig.apart.clear();
            rig.run(100);
            return assert!(!rig.is_paused(sender));
        }
    }
    let refusals = rig.told(sender).into_iter().flat_map(|frame| match frame {
        ToDevice::Answers(answers) => answers.refused,
        _ => Vec::new(),
    });
    assert_eq!(refusals.map(|it| it.reason()).next(), None, "custody-582");
}
