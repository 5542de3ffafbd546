//! The sender's word on a bundle that no custodian has.

use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Envelope, GrantId, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{Device, NEXT_DAY, Rig, acknowledge, collect, envelope, place};

const EDGE: u8 = RECIPIENTS[0];
const GRANT: GrantId = GrantId([EDGE; 16]);

/// What the second relay asks in return for a Watch.
fn questions(rig: &mut Rig, sender: Device) -> Vec<pb::Acceptance> {
    let watch = pb::Watch { grants: vec![GRANT.to_bytes()], ..Default::default() };
    rig.forward(sender, SENDER, 1, FromDevice::Watch(watch));
    rig.run(5);
    let question = |frame| if let ToDevice::AcceptanceWanted(it) = frame { Some(it) } else { None };
    rig.told(sender).into_iter().filter_map(question).collect()
}

fn submit(rig: &mut Rig, sender: Device, seq: u64) {
    rig.submit(sender, &[envelope(EDGE, place(seq), b"order", NEXT_DAY)], b"order");
    rig.run(20);
}

#[test]
fn only_a_gap_brings_a_question_and_its_answer_outlasts_a_restart_at_every_custodian() {
    let mut rig = Rig::new();
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, EDGE));
    submit(&mut rig, sender, 1);
    assert_eq!(questions(&mut rig, sender), []);
    submit(&mut rig, sender, 2);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    submit(&mut rig, sender, 4);
    assert_eq!(questions(&mut rig, sender), []);
    rig.send(recipient, acknowledge(EDGE, place(2)));
    rig.run(20);
    let asked = pb::Acceptance { grant: GRANT.to_bytes(), run: place(4).run, seq: 4, ..Default::default() };
    let word = pb::Acceptance { signature: vec![1; 64].into(), ..asked.clone() };
    rig.send(recipient, FromDevice::Acceptance(word.clone()));
    rig.send(sender, FromDevice::Acceptance(pb::Acceptance { seq: 5, ..word.clone() }));
    rig.run(20);
    assert_eq!(questions(&mut rig, sender), [asked]);

    rig.forward(sender, SENDER, 1, FromDevice::Acceptance(word.clone()));
    rig.run(300);
    assert_eq!(questions(&mut rig, sender), []);
    (0..3).for_each(|relay| rig.restart(relay));
    rig.run(300);
    for relay in 0..3 {
        let recipient = rig.connect(relay, EDGE);
        rig.send(recipient, FromDevice::Rewind(pb::Rewind { grant: GRANT.to_bytes(), ..Default::default() }));
        rig.run(5);
        assert!(rig.told(recipient).contains(&ToDevice::Acceptance(word.clone())));
    }
}

/// Two custodians had the first bundle, and one of those has lost its disk. The other is away when the phone first asks.
#[test]
fn a_senders_word_does_not_cost_a_bundle_whose_last_copy_is_away() {
    for asked_relay in [0, 1] {
        let mut rig = Rig::new();
        let sender = rig.connect(2, SENDER);
        submit(&mut rig, sender, 2);
        let word = questions(&mut rig, sender).remove(0);
        let word = pb::Acceptance { signature: vec![1; 64].into(), ..word };
        rig.send(sender, FromDevice::Acceptance(word));
        rig.run(300);
        rig.stop(0);
        submit(&mut rig, sender, 1);
        rig.stop(2);
        rig.wipe(1);
        rig.restart(0);
        rig.run(500);
        let recipient = rig.connect(asked_relay, EDGE);
        rig.send(recipient, collect(1));
        rig.run(3_000);
        rig.restart(2);
        rig.run(3_000);
        let firsts = rig.told(recipient).into_iter().filter_map(|frame| match frame {
            ToDevice::Parcel(it) => Envelope::parse(it.envelope).ok().filter(|it| it.header().place.seq == 1),
            _ => None,
        });
        assert_eq!(Vec::from_iter(firsts.map(|it| it.wrapped_key().is_some())), [true]);
    }
}
