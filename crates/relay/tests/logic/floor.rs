//! Programs from before release 0.4.0 are refused, and updated phones say what they read.

use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};

use crate::authority::{RECIPIENTS, SENDER, card};
use crate::rig::{Rig, collect, envelope, place};

const PHONE: u8 = RECIPIENTS[0];

/// What a phone with one waiting bundle is told, if it greets like this and collects at once.
fn told_after(rig: &mut Rig, hello: pb::Hello) -> Vec<ToDevice> {
    let phone = rig.open(0, PHONE);
    rig.send(phone, FromDevice::Hello(pb::Hello { card: Some(card(PHONE)), ..hello }));
    rig.send(phone, collect(1));
    rig.run(100);
    rig.told(phone)
}

fn with_mail() -> Rig {
    let mut rig = Rig::new();
    let (sender, expiry) = (rig.connect(0, SENDER), rig.start + std::time::Duration::from_secs(3_600));
    rig.submit(sender, &[envelope(PHONE, place(1), b"orders", expiry)], b"orders");
    rig.run(100);
    rig
}

#[test]
fn an_old_library_is_told_only_to_update_and_its_mail_waits() {
    for version in [0, 5] {
        let mut rig = with_mail();
        let told = told_after(&mut rig, pb::Hello { wants_ends: true, version, ..Default::default() });
        let updated = pb::Hello { version: 6, ..Default::default() };
        assert!(
            matches!(&told[..], [ToDevice::Dismissal(it)] if it.reason() == Reason::UpdateNeeded),
            "{told:?}"
        );
        assert!(told_after(&mut rig, updated).iter().any(|frame| matches!(frame, ToDevice::Parcel(_))));
    }
}

#[test]
fn an_old_library_is_told_first_that_it_is_revoked() {
    let mut rig = with_mail();
    rig.authority.order(pb::MeasureKind::RevokeDevice, PHONE);
    rig.run(600);
    let told = told_after(&mut rig, pb::Hello::default());
    let is_revoked = |it: &pb::Dismissal| it.reason() == Reason::SenderRevoked;
    assert!(
        matches!(&told[..], [ToDevice::Welcome(_), ToDevice::Dismissal(it)] if is_revoked(it)),
        "{told:?}"
    );
}

#[test]
fn an_old_authoritys_directory_is_not_taken() {
    for is_current in [true, false] {
        let mut rig = Rig::new();
        let newer = crate::authority::grant(99, (SENDER, PHONE), 1_000, u64::MAX);
        let directory = Some(pb::Directory { grants: vec![newer.clone()], ..Default::default() });
        let feed = pb::Feed { directory, names_earlier_phones: is_current, ..Default::default() };
        rig.tell_feed(0, pb::feed_reply::Kind::Feed(feed));
        let told = told_after(&mut rig, pb::Hello::new(None));
        let has_it =
            told.iter().any(|frame| matches!(frame, ToDevice::Directory(it) if it.grants.contains(&newer)));
        assert_eq!(has_it, is_current);
    }
}

#[test]
fn a_phones_word_on_formats_goes_to_the_authority_under_its_own_id_and_seldom() {
    let (mut rig, formats) = (Rig::new(), Some(crate::authority::sign(pb::Formats { reads: 5 })));
    for _ in 0..3 {
        told_after(&mut rig, pb::Hello { formats: formats.clone(), ..pb::Hello::new(None) });
    }
    assert_eq!(rig.members[0].raises, [pb::Raise { device: vec![PHONE; 16].into(), formats }]);
}

#[test]
fn a_word_on_formats_is_repeated_until_the_card_shows_it() {
    use postern_wire::Signable;
    let (mut rig, formats) = (Rig::new(), Some(crate::authority::sign(pb::Formats { reads: 5 })));
    let phone = rig.connect(0, PHONE);
    rig.send(phone, pb::from_device::Kind::Hello(pb::Hello { formats, ..pb::Hello::new(None) }));
    let raises_after_a_while = |rig: &mut Rig| {
        for _ in 0..25 {
            rig.send(phone, pb::from_device::Kind::Ping(Default::default()));
            rig.run(100);
        }
        rig.members[0].raises.len()
    };
    assert_eq!(raises_after_a_while(&mut rig), 3);
    let old = pb::DeviceCard::unverified(&crate::authority::card(PHONE)).unwrap();
    rig.directory.cards.push(crate::authority::sign(pb::DeviceCard { reads: 5, number: 1_000, ..old }));
    rig.feed(0);
    assert_eq!(raises_after_a_while(&mut rig), 3);
}
