//! A relay takes nothing under a retired key, whoever tells it of the retirement.

use postern_wire::pb;
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{Authority, RECIPIENTS, SENDER, signed_again};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, place};

const EDGE: u8 = RECIPIENTS[0];

fn with_a_bundle() -> Rig {
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(1), b"orders", NEXT_DAY)], b"orders");
    rig.run(100);
    rig
}

fn retire(rig: &mut Rig) {
    rig.authority.has_retired = true;
    rig.directory.cards = rig.directory.cards.iter().map(signed_again::<pb::DeviceCard>).collect();
    rig.directory.grants = rig.directory.grants.iter().map(signed_again::<pb::Grant>).collect();
    rig.run(300);
}

fn collected(rig: &mut Rig, relay: usize) -> Vec<ToDevice> {
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, collect(1));
    rig.run(50);
    rig.told(recipient)
}

fn has_parcel(told: &[ToDevice]) -> bool {
    told.iter().any(|frame| matches!(frame, ToDevice::Parcel(_)))
}

#[test]
fn a_lease_under_a_retired_key_opens_nothing_even_after_a_restart() {
    let mut rig = with_a_bundle();
    retire(&mut rig);
    rig.restart(0);
    rig.members[0].impostor = Some(Authority::default());
    rig.run(100);
    assert!(!has_parcel(&collected(&mut rig, 0)));
}

#[test]
fn a_relay_that_only_an_impostor_answers_learns_of_the_retirement_from_its_peers() {
    let mut rig = with_a_bundle();
    let mut impostor = Authority::default();
    impostor.revoke_edge(99);
    rig.members[0].impostor = Some(impostor);
    retire(&mut rig);
    assert!(!has_parcel(&collected(&mut rig, 0)));

    // What the impostor has added to its list does not keep the authority out.
    rig.members[0].impostor = None;
    rig.run(300);
    assert!(has_parcel(&collected(&mut rig, 0)));
}

#[test]
fn a_phone_with_an_old_card_gets_its_bundle_and_papers_under_the_new_key() {
    let mut rig = with_a_bundle();
    retire(&mut rig);
    assert_eq!((rig.report(0).signer_saved, rig.report(0).oldest_signer_saved), (2, 2));
    rig.directory = pb::Directory { through: rig.directory.through, ..Default::default() };
    rig.restart(0);
    rig.run(100);
    let told = collected(&mut rig, 0);
    let papers = told.iter().flat_map(|frame| match frame {
        ToDevice::Directory(directory) => [&directory.cards[..], &directory.grants].concat(),
        _ => Vec::new(),
    });
    assert_eq!(papers.map(|signed| signed.signer).collect::<Vec<_>>(), [2; 3]);
    assert!(has_parcel(&told));
}
