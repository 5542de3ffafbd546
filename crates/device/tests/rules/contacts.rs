use postern_device::{Error, Mode, Sent, State, ToMission};

use crate::stage::*;

fn to_mission(phone: &mut Phone, mission: &str, idempotency_key: Option<&str>) -> Result<Sent, Error> {
    phone.device.send_to_mission(
        phone.now,
        ToMission { mission, payload: b"orders", valid_for: HOUR, idempotency_key },
    )
}

fn recipients(phone: &mut Phone, sent: Sent) -> Vec<String> {
    phone.device.deliveries(sent.id).unwrap().into_iter().map(|copy| copy.to).collect()
}

fn refresh(phone: &mut Phone, authority: &Authority) {
    phone.connect(authority, Mode::SendOnly);
    phone.set_mode(Mode::Offline);
}

#[test]
fn a_mission_is_its_reachable_members_and_a_repeat_keeps_those_of_the_first_attempt() {
    let (mut authority, mut alice, _, to_bob) = pair();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    authority.name_missions(to_bob, &["Straße", "blue"]);
    refresh(&mut alice, &authority);
    let first = to_mission(&mut alice, "STRASSE", Some("key")).unwrap();
    assert_eq!(recipients(&mut alice, first), ["bob"]);
    assert!(matches!(to_mission(&mut alice, "green", None), Err(Error::BadInput(_))));
    assert!(matches!(to_mission(&mut alice, "blue", Some("key")), Err(Error::BadInput(_))));

    authority.name_missions(to_carol, &["Straße"]);
    authority.revoke(to_bob);
    refresh(&mut alice, &authority);
    assert_eq!(to_mission(&mut alice, "straße", Some("key")).unwrap().id, first.id);
    let second = to_mission(&mut alice, "straße", None).unwrap();
    assert_eq!(recipients(&mut alice, second), ["carol"]);
}

#[test]
fn a_contact_goes_only_once_its_grant_is_known_to_have_lapsed() {
    let (authority, mut alice, _, _) = pair();
    alice.now = alice.now + 1001 * HOUR;
    alice.poll();
    assert_eq!(alice.device.contacts().unwrap()[0].name, "bob");
    refresh(&mut alice, &authority);
    assert_eq!(alice.device.contacts().unwrap(), []);
}

#[test]
fn what_waits_under_several_spellings_goes_once_and_in_order() {
    let (mut authority, mut alice, _, _) = pair();
    let mut zoe = Phone::join(&mut authority, "Zoë");
    alice.send_for(&["zoë", "ZOË"], b"1", HOUR);
    alice.send_for(&["ZOE\u{308}"], b"2", HOUR);
    alice.send_for(&["zoë"], b"3", HOUR);
    authority.grant(alice.device.id(), zoe.device.id(), EPOCH);
    zoe.connect(&authority, Mode::Collect);
    zoe.hear_all(alice.post(&authority));
    assert_eq!(zoe.story(), ["1", "2", "3"]);
}

#[test]
fn twins_from_the_first_release_each_get_their_own() {
    let (mut authority, mut alice, _, _) = pair();
    let mut twins = ["Weiß", "Weiss"].map(|name| Phone::join(&mut authority, name));
    twins.iter().for_each(|twin| _ = authority.grant(alice.device.id(), twin.device.id(), EPOCH));
    refresh(&mut alice, &authority);
    let sent = [alice.send_for(&["WEISS"], b"one", HOUR), alice.send_for(&["weiß", "weiss"], b"both", HOUR)];
    let parcels = alice.post(&authority);
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Accepted; 2]);
    twins[0].connect(&authority, Mode::Collect);
    twins[1].connect(&authority, Mode::Collect);
    let (for_weiss, for_sharp_s): (Vec<_>, Vec<_>) = parcels.into_iter().partition(|parcel| {
        let Down::Parcel(parcel) = parcel else { unreachable!() };
        let grant = postern_wire::Envelope::parse(parcel.envelope.clone()).unwrap().header().grant;
        twins[1].device.sender_of(grant).is_some()
    });
    twins[0].hear_all(for_sharp_s);
    twins[1].hear_all(for_weiss);
    assert_eq!(twins.each_mut().map(Phone::story), [vec!["both"], vec!["one", "both"]]);
}
