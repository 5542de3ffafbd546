//! A position that two bundles claim, and the receipts that a sender asks for.

use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{GrantId, Header, Lineage, Receipt};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, envelope, place, receipt, signed, signed_receipt};

const EDGE: u8 = RECIPIENTS[0];
const TAKEN: Result<(), Reason> = Err(Reason::PositionTaken);

/// One run, with a body of one letter for each position.
fn line(letters: &str) -> Vec<(Header, u8)> {
    let mut follows = Lineage::default();
    let next = |(seq, letter): (u64, u8)| {
        let header = Header { follows, ..*envelope(EDGE, place(seq), &[letter], NEXT_DAY).header() };
        follows = header.lineage().unwrap();
        (header, letter)
    };
    (1..).zip(letters.bytes()).map(next).collect()
}

fn submit(rig: &mut Rig, relay: usize, (header, letter): (Header, u8)) -> Result<(), Reason> {
    let sender = rig.connect(relay, SENDER);
    let envelopes = vec![pb::Ticketed { ticket: 1, envelope: signed(header).bytes().clone() }];
    rig.send(
        sender,
        FromDevice::Submit(pb::Submit {
            envelopes,
            body: vec![letter].into(),
            repeat: true,
            ..Default::default()
        }),
    );
    rig.run(10);
    let answers = rig
        .told(sender)
        .into_iter()
        .find_map(|it| if let ToDevice::Answers(it) = it { Some(it) } else { None });
    answers.unwrap().refused.pop().map_or(Ok(()), |refusal| Err(refusal.reason()))
}

fn sign_for(rig: &mut Rig, relay: usize, header: Header) {
    let plain = Receipt::parse(&receipt(EDGE, header.place)).unwrap();
    let receipts = vec![signed_receipt(EDGE, &Receipt { lineage: header.lineage(), ..plain })];
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, FromDevice::Acknowledge(pb::Acknowledgement::untagged(receipts)));
}

#[test]
fn a_position_that_is_held_or_signed_for_takes_no_other_bundle() {
    let (mut rig, first, rival) = (Rig::new(), line("xa"), line("xb"));
    first.iter().for_each(|each| assert_eq!(submit(&mut rig, 0, *each), Ok(())));
    for stage in ["held", "recovered", "signed for", "recovered"] {
        match stage {
            "recovered" => (0..3).for_each(|relay| rig.restart(relay)),
            "signed for" => sign_for(&mut rig, 0, first[1].0),
            _ => {}
        }
        rig.run(200);
        let answers = [first[1], rival[1]].map(|each| submit(&mut rig, 1, each));
        assert_eq!(answers, [Ok(()), TAKEN], "{stage}");
    }
}

#[test]
fn a_receipt_that_is_past_a_position_reaches_its_sender_before_the_answer() {
    let (mut rig, first, (rival, letter)) = (Rig::new(), line("xaa"), line("xb")[1]);
    first.iter().for_each(|each| assert_eq!(submit(&mut rig, 0, *each), Ok(())));
    sign_for(&mut rig, 0, first[2].0);
    rig.run(200);
    for relay in [0, 1, 2, 0, 1, 2] {
        let sender = rig.connect(relay, SENDER);
        rig.submit(sender, &[signed(rival)], &[letter]);
        rig.run(7);
        let mut told = rig.told(sender);
        told.retain(|it| matches!(it, ToDevice::Receipts(_) | ToDevice::Answers(_)));
        assert!(matches!(told[..], [ToDevice::Receipts(_), ToDevice::Answers(_)]), "{told:?}");
    }
}

#[test]
fn every_custodian_that_is_asked_answers_after_its_receipts() {
    let (mut rig, first) = (Rig::new(), line("a")[0]);
    assert_eq!(submit(&mut rig, 0, first), Ok(()));
    sign_for(&mut rig, 0, first.0);
    rig.run(20);
    for (everywhere, expected) in [(false, "RW"), (true, "RWRWRW")] {
        let (sender, unknown) = (rig.connect(0, SENDER), GrantId([99; 16]).to_bytes());
        let grants = vec![GrantId([EDGE; 16]).to_bytes(), unknown];
        rig.send(
            sender,
            FromDevice::Watch(pb::Watch { grants, request: 5, everywhere, ..Default::default() }),
        );
        rig.run(20);
        let mut story = String::new();
        for frame in rig.told(sender) {
            match frame {
                ToDevice::Receipts(_) => story.push('R'),
                ToDevice::Watched(answer) => {
                    assert_eq!((answer.request, answer.answers as usize), (5, expected.len() / 2));
                    story.push('W');
                }
                _ => {}
            }
        }
        assert_eq!(story, expected);
    }
}
