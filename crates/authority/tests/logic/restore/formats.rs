//! What cards say of the formats that devices read.

use postern_wire::*;

use super::dossiers::with_each_loss;
use super::network;
use crate::requests::{device, enrolment};
use crate::rig::{Rig, seconds};

/// Joins with that word.
fn phone(rig: &mut Rig, name: &str, reads: u32) -> (DeviceId, SigningKey) {
    let (invited, key) = (rig.add_devices("m", &[name]).remove(0), SigningKey::generate(&mut rig.entropy));
    let claim = pb::Enrolment::unverified(&enrolment(&invited.invite, key.public())).unwrap();
    let invite_key = pb::Invite::from_text(&invited.invite).unwrap().key().unwrap();
    let signed = pb::Enrolment { reads, ..claim }.sign(rig.root.public().network(), 0, &invite_key);
    assert_eq!(rig.join(signed).unwrap().reads, reads);
    (invited.id, key)
}

fn raise(rig: &mut Rig, device: DeviceId, key: &SigningKey, reads: u32) {
    let formats = Some(pb::Formats { reads }.sign(rig.root.public().network(), 0, key));
    rig.relays[0].ask_feed(pb::feed_request::Kind::Raise(pb::Raise { device: device.to_bytes(), formats }));
    rig.run(seconds(1));
}

/// The authority's own, as it answers a repeated joining. Anyone can sign that, so what it says of formats is void.
fn card(rig: &mut Rig, device: DeviceId, key: PublicKey) -> pb::DeviceCard {
    let (subject, signing_key, sealing_key) = (device.to_bytes(), key.to_bytes(), key.to_bytes());
    let repeat = pb::Enrolment { subject, signing_key, sealing_key, suite: SUITE.into(), reads: 5 };
    let stranger = SigningKey::generate(&mut rig.entropy);
    rig.join(repeat.sign(rig.root.public().network(), 0, &stranger)).unwrap()
}

#[test]
fn only_a_phones_own_word_raises_its_card_and_only_once() {
    let mut rig = network();
    let [(ana, own), (ben, other)] = ["ana", "ben"].map(|name| phone(&mut rig, name, 0));
    raise(&mut rig, ana, &other, 5);
    assert_eq!(card(&mut rig, ana, own.public()).reads, 0);

    raise(&mut rig, ana, &own, u32::MAX);
    let raised = card(&mut rig, ana, own.public());
    assert_eq!((raised.reads, &rig.relays[0].cards[&ana].1), (DEVICE_VERSION, &raised));
    [4, DEVICE_VERSION, u32::MAX].into_iter().for_each(|reads| raise(&mut rig, ana, &own, reads));
    assert_eq!(card(&mut rig, ana, own.public()), raised);

    rig.revoke(device("ben"));
    raise(&mut rig, ben, &other, 5);
    assert_eq!(rig.relays[0].cards[&ben].1.reads, 0);
}

#[test]
fn what_a_phone_reads_outlasts_a_snapshot_a_restore_and_a_wipe() {
    with_each_loss(|rig, lose| {
        let phones = [("ana", 0), ("ben", 5)].map(|(name, reads)| phone(rig, name, reads));
        let reads = |rig: &mut Rig| phones.each_ref().map(|(id, key)| card(rig, *id, key.public()).reads);
        let before_the_raise = rig.backup();
        raise(rig, phones[0].0, &phones[0].1, 5);
        rig.take_over(Some(&before_the_raise));
        rig.await_ready();
        assert_eq!(reads(rig), [5, 5]);
        lose(rig);
        assert_eq!(reads(rig), [5, 5]);
        rig.relays.iter_mut().for_each(|relay| relay.cards.clear());
        rig.take_over(Some(&rig.backup()));
        rig.await_ready();
        assert_eq!(reads(rig), [5, 5]);
    });
}

#[test]
fn no_raise_revives_a_card_whose_revocation_a_restore_has_lost() {
    for is_raised_first in [true, false] {
        let mut rig = network();
        let (ana, key) = phone(&mut rig, "ana", 0);
        let backup = rig.backup();
        if is_raised_first {
            raise(&mut rig, ana, &key, 5);
        }
        rig.revoke(device("ana"));
        rig.run(seconds(1));
        let assert_revoked = |rig: &Rig| {
            let card = &rig.relays[0].cards[&ana].1;
            assert_eq!((card.standing(), card.reads == 5), (pb::Standing::Revoked, is_raised_first));
        };
        rig.take_over(Some(&backup));
        // The restored log has the card in good standing, until it has heard from the relays.
        for _ in 0..30 {
            raise(&mut rig, ana, &key, 5);
            assert_revoked(&rig);
        }
        rig.await_ready();
        raise(&mut rig, ana, &key, 5);
        assert_revoked(&rig);
    }
}
