//! What cards say of the formats that devices read.

use postern_device::Mode;
use postern_wire::pb::from_device::Kind as Up;
use postern_wire::{DEVICE_VERSION, PublicKey, Signable, pb};

use crate::stage::*;

fn formats_told(phone: &mut Phone) -> Option<pb::Signed> {
    phone.set_mode(Mode::Offline);
    phone.set_mode(Mode::Collect);
    let Up::Hello(hello) = phone.wires.open[&phone.newest_link()][0].clone() else { panic!("no Hello") };
    hello.formats
}

#[test]
fn a_phone_signs_what_it_reads_until_its_card_says_so() {
    let (mut authority, mut alice, ..) = pair();
    assert_eq!(formats_told(&mut alice), None);
    for (reads, is_told) in [(0, true), (DEVICE_VERSION, false)] {
        let card = authority.change_card(alice.device.id(), |card| card.reads = reads);
        alice.set_mode(Mode::Offline);
        alice.connect(&authority, Mode::Collect);
        let own = PublicKey::parse(&pb::DeviceCard::unverified(&card).unwrap().signing_key).unwrap();
        let verified = |signed| pb::Formats::verify(&signed, key("root").public().network(), &own).unwrap();
        assert_eq!(
            formats_told(&mut alice).map(verified).map(|it| it.reads),
            is_told.then_some(DEVICE_VERSION)
        );
    }
}

#[test]
fn a_sender_knows_what_each_recipient_reads_also_offline() {
    let (mut authority, mut alice, bob, _) = pair();
    for (stated, reads) in [(0, 6), (5, 6), (9, 9)] {
        authority.change_card(bob.device.id(), |card| card.reads = stated);
        alice.connect(&authority, Mode::SendOnly);
        alice.restart();
        assert_eq!(alice.device.version_read_by("bob").unwrap(), Some(reads));
    }
    assert_eq!(alice.device.version_read_by("nobody").unwrap(), None);
}
