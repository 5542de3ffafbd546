//! The authority sends each card once on a feed link, and may send it long before the grant that needs it.

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{GrantId, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, card, directory, sign};
use crate::rig::Rig;

const EDGE: u8 = RECIPIENTS[0];

fn card_elsewhere(device: u8) -> pb::Signed {
    sign(pb::DeviceCard { partition: 1, ..pb::DeviceCard::unverified(&card(device)).unwrap() })
}

#[test]
fn a_new_placement_takes_no_card_from_a_feed_that_is_half_way_through() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.elsewhere = Some(0);
    rig.directory = pb::Directory { cards: vec![card_elsewhere(SENDER)], ..Default::default() };
    rig.run(100);
    rig.directory = pb::Directory { cards: RECIPIENTS.map(card).into(), ..directory() };
    (0..3).for_each(|relay| rig.feed(relay));

    let phone = rig.connect(0, EDGE);
    rig.run(10);
    let has_card = |told: &ToDevice| matches!(told, ToDevice::Directory(it) if it.cards.contains(&card_elsewhere(SENDER)));
    assert!(rig.told(phone).iter().any(has_card));
}

#[test]
fn a_relay_that_has_forgotten_a_card_asks_on_a_new_link() {
    let mut rig = Rig::new();
    let news = pb::Directory { cards: vec![card_elsewhere(30)], ..Default::default() };
    rig.tell_feed(
        0,
        pb::feed_reply::Kind::Feed(pb::Feed {
            directory: Some(news),
            names_earlier_phones: true,
            ..Default::default()
        }),
    );
    rig.authority.elsewhere = Some(1);
    rig.run(100);
    assert_eq!([0, 1].map(|relay| rig.members[relay].feeds), [2, 1]);
}

#[test]
fn a_phone_that_was_never_sent_a_card_gets_it_when_it_rewinds() {
    let mut rig = Rig::new();
    let phone = rig.connect_with_directory(0, EDGE, directory().through);
    rig.send(
        phone,
        FromDevice::Rewind(pb::Rewind { grant: GrantId([EDGE; 16]).to_bytes(), ..Default::default() }),
    );
    rig.run(10);
    let has_card = |told: &ToDevice| matches!(told, ToDevice::Directory(it) if it.cards == [card(SENDER)]);
    assert!(rig.told(phone).iter().any(has_card));
}

/// A phone believes no relay's bare word. The feed brings its card only after the revocation.
#[test]
fn a_stolen_phone_gets_signed_word_though_the_authority_fails_just_after_the_commit() {
    let mut rig = Rig::new();
    let good = pb::DeviceCard::unverified(&card(RECIPIENTS[0])).unwrap();
    let revoked = sign(pb::DeviceCard { standing: pb::Standing::Revoked.into(), ..good });
    rig.tell_on_lease_link(0, pb::lease_reply::Kind::RevokedCard(revoked.clone()));
    rig.authority.order(pb::MeasureKind::RevokeDevice, RECIPIENTS[0]);
    rig.run(600);
    rig.members.iter_mut().for_each(|it| it.is_cut_from_authority = true);
    let phone = rig.connect(0, RECIPIENTS[0]);
    rig.run(100);
    let told = rig.told(phone);
    let Some(ToDevice::Dismissal(dismissal)) = told.last() else { panic!("{told:?}") };
    assert_eq!(dismissal.reason(), pb::Reason::SenderRevoked);
    assert_eq!(dismissal.card, Some(revoked));
}
