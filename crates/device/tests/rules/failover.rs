use postern_device::{Config, Device, Event, Mode, Reason};
use postern_wire::{Entropy, Time, pb};

use crate::stage::*;

#[test]
fn the_first_flight_holds_everything_for_a_verified_key_only() {
    let (authority, mut alice, _, _) = pair();
    alice.send("1");
    // Only a bundle that has left before needs no Welcome to bear out its date.
    alice.connect(&authority, Mode::SendOnly);
    alice.set_mode(Mode::Offline);
    alice.set_mode(Mode::Collect);
    assert_eq!(alice.open_addresses(), ["north"]);
    assert!(matches!(
        alice.said()[..],
        [Up::Hello(_), Up::Ping(_), Up::Collect(_), Up::Watch(_), Up::Submit(_)]
    ));

    alice.break_link(alice.link);
    alice.link = alice.newest_link();
    assert!(matches!(alice.said()[..], [Up::Hello(_), Up::Ping(_), Up::Collect(_)]));
}

#[test]
fn behind_a_captive_portal_dials_are_rare_and_go_on() {
    let (_, _, mut bob, _) = pair();
    let before = bob.wires.dialled.len();
    bob.set_mode(Mode::Collect);
    for _ in 0..1_200 {
        for link in std::mem::take(&mut bob.wires.open).into_keys() {
            postern_wire::Node::garbled(&mut bob.device, &mut bob.wires, bob.now, link);
        }
        bob.poll();
        bob.wait(millis(100));
    }
    let to_north = bob.wires.dialled[before..].iter().filter(|address| *address == "north").count();
    assert!((7..=12).contains(&to_north), "{to_north} dials of one relay in two minutes");
}

#[test]
fn a_frozen_relay_is_left_and_its_submissions_repeated() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    assert!(!alice.submits()[0].repeat);
    alice.wait(millis(350));
    assert_eq!(alice.open_addresses().len(), 2);
    alice.welcome(&authority, alice.newest_link());
    assert_eq!(alice.open_addresses().len(), 1);
    assert!(alice.submits()[0].repeat);
}

#[test]
fn a_handshake_that_spans_a_suspension_holds_up_no_other_dial_for_long() {
    let (_, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.now = bob.now + millis(20_000);
    bob.shake_hands();
    let dials = bob.wires.dialled.len();
    bob.wait(millis(10_100));
    assert!(bob.wires.dialled.len() > dials);
}

#[test]
fn a_custodian_whose_handshake_spanned_a_suspension_is_dialled_again_within_a_minute() {
    let (_, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.now = bob.now + millis(3_600_000);
    bob.shake_hands();
    let (address, dials) = (bob.wires.dialled[bob.link.0 as usize].clone(), bob.wires.dialled.len());
    bob.wait(millis(60_000));
    assert!(bob.wires.dialled[dials..].contains(&address));
}

#[test]
fn a_relay_that_speaks_again_keeps_the_device() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.wait(millis(350));
    let submits = alice.submits();
    alice.stored(&submits);
    assert_eq!(alice.open_addresses(), ["north"]);
}

#[test]
fn a_relay_that_answers_only_pings_is_left() {
    let (authority, _, mut bob, _) = pair();
    bob.connect(&authority, Mode::Collect);
    for _ in 0..10 {
        bob.wait(millis(100));
        bob.drain();
    }
    assert_eq!(bob.open_addresses().len(), 2);
}

#[test]
fn a_silent_home_is_soon_raced_by_both_other_custodians_and_the_nearer_wins() {
    let (authority, _, mut bob, _) = pair();
    bob.wires.unreachable = ZONES.into();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(40));
    assert_eq!(bob.wires.held.len(), 1);
    bob.wait(millis(20));
    assert_eq!(bob.wires.held.len(), 3);
    bob.wait(millis(40));
    let nearer = bob.wires.dialled.last().unwrap().clone();
    bob.wires.unreachable.retain(|address| *address != nearer);
    bob.poll();
    bob.wires.unreachable = vec!["north"];
    bob.poll();
    assert_eq!(bob.open_addresses(), [nearer], "one hello");
    bob.welcome(&authority, bob.newest_link());
    assert!(bob.wires.held.is_empty());
    bob.verdict(CAUGHT_UP);
    assert_eq!((bob.open_addresses().len(), bob.story()), (1, vec!["CaughtUp".into()]));
}

#[test]
fn a_frozen_home_gets_one_rival_which_asks_for_mail_only_once_it_has_answered() {
    let (_, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(60));
    assert_eq!(bob.open_addresses().len(), 2);
    bob.link = bob.newest_link();
    assert!(matches!(bob.said()[..], [Up::Hello(_), Up::Ping(_)]));
    bob.shake_hands();
    assert!(matches!(bob.said()[..], [Up::Collect(_)]));
    assert_eq!(bob.open_addresses().len(), 1);
}

/// A proxy answers each connect at once, and the hellos share 300 bytes a second.
#[test]
fn a_phone_that_comes_from_a_fast_link_connects_on_the_slowest() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    let (first, mut hello_bytes_left) = (bob.link, 1_500);
    while hello_bytes_left > 0 {
        hello_bytes_left -= 300 / bob.wires.open.len() as i32;
        bob.wait(millis(1_000));
        assert!(bob.wires.open.contains_key(&first));
    }
    // The answer and the greeting, with a lost packet or two.
    for _ in 0..8 {
        bob.wires.heard.insert(first, bob.now);
        bob.wait(millis(4_000));
        assert_eq!(bob.open_addresses(), ["north"]);
    }
    bob.welcome(&authority, first);
    assert_eq!(bob.device.status().relay.as_deref(), Some("north"));
}

/// TCP repeats each connect that is a second old, which a link of 2.4 kbit/s cannot carry.
#[test]
fn after_a_slow_connect_rivals_connect_one_at_a_time_and_only_a_quick_one_greets() {
    let (authority, _, mut bob, _) = pair();
    let everyone = [&ZONES[..], &["authority"]].concat();
    bob.wires.unreachable.clone_from(&everyone);
    let dials = bob.wires.dialled.len();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(2_200));
    bob.wires.unreachable.clear();
    bob.poll();
    bob.wires.unreachable = everyone;
    bob.wait(millis(11_000));
    assert_eq!(bob.open_addresses(), ["north"]);
    assert!(bob.wires.dialled.len() - dials <= 4);
    bob.link = bob.newest_link();
    assert!(bob.said().contains(&Up::Credit(3 << 10)));

    bob.wires.unreachable = vec!["north"];
    bob.wait(millis(5_000));
    bob.welcome(&authority, bob.newest_link());
    assert_ne!(bob.device.status().relay.as_deref(), Some("north"), "the link was not the cause");
}

#[test]
fn no_hello_is_spent_on_a_connect_that_may_have_died_long_ago() {
    let (_, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    let mut held_since = std::collections::BTreeMap::new();
    for tenths in 0..400 {
        bob.wait(millis(100));
        for link in bob.wires.held.keys() {
            assert!(tenths - *held_since.entry(*link).or_insert(tenths) <= 51);
        }
    }
    assert!(!held_since.is_empty());
}

#[test]
fn the_custodian_that_a_busy_one_names_is_dialled_alone_at_first_and_only_this_once() {
    for named in ["south", "west"] {
        let (authority, _, mut bob, _) = pair();
        bob.connect(&authority, Mode::Collect);
        bob.wires.unreachable = ZONES.into();
        let (dials, quicker) = (bob.wires.dialled.len(), relay_key(named).to_bytes());
        bob.hear(Down::Dismissal(pb::Dismissal {
            reason: Reason::Busy.into(),
            quicker,
            ..Default::default()
        }));
        bob.wait(millis(200));
        assert_eq!(bob.wires.dialled[dials..], [named]);
        bob.wait(millis(200));
        assert_eq!(bob.wires.dialled[dials..].len(), ZONES.len());

        bob.wires.unreachable.clear();
        bob.set_mode(Mode::Offline);
        bob.set_mode(Mode::Collect);
        assert_eq!(bob.open_addresses(), ["north"]);
    }
}

#[test]
fn a_relay_in_another_zone_is_told_how_far_away_the_device_is() {
    for (connect_ms, told_ms) in [(10, 0), (40, 40)] {
        let (_, _, mut bob, _) = pair();
        bob.wires.unreachable = ZONES.into();
        bob.set_mode(Mode::Collect);
        bob.wait(millis(connect_ms));
        bob.wires.unreachable.clear();
        bob.poll();
        bob.link = bob.newest_link();
        assert!(matches!(&bob.said()[0], Up::Hello(hello) if hello.connect_ms == told_ms));
    }
}

#[test]
fn a_connect_that_waited_for_its_relay_does_not_slow_the_search() {
    let (_, _, mut bob, _) = pair();
    bob.wires.unreachable = [&ZONES[..], &["authority"]].concat();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(2_500));
    bob.wires.unreachable.remove(0);
    bob.poll();
    (bob.link, bob.wires.unreachable) = (bob.newest_link(), ZONES.into());
    bob.wait(millis(10));
    bob.answer(Down::Dismissal(pb::Dismissal { reason: Reason::Starting.into(), ..Default::default() }));
    bob.wait(millis(3_500));
    assert_eq!(bob.open_addresses(), ["authority"]);
}

#[test]
fn one_quick_handshake_elsewhere_does_not_make_every_later_dial_a_race() {
    let (authority, mut bob) = abroad(5);
    for reconnect in 0..4 {
        bob.set_mode(Mode::Offline);
        let dials = bob.wires.dialled.len();
        bob.set_mode(Mode::Collect);
        welcome_slowly(&mut bob, &authority, 600);
        assert!(reconnect == 0 || bob.wires.dialled[dials..] == ["north"]);
    }
}

#[test]
fn a_slow_handshake_at_home_does_not_hold_up_every_dial_while_home_is_down() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    welcome_slowly(&mut bob, &authority, 2_000);
    bob.wires.unreachable = vec!["north"];
    for wait_ms in [2_100, 200] {
        bob.set_mode(Mode::Offline);
        bob.set_mode(Mode::Collect);
        bob.wait(millis(wait_ms));
        bob.welcome(&authority, *bob.wires.open.keys().next().unwrap());
    }
}

/// The greeting has about a quarter of the handshake's bytes.
fn welcome_slowly(phone: &mut Phone, authority: &Authority, handshake_ms: u64) {
    phone.wait(millis(handshake_ms));
    phone.shake_hands();
    phone.wait(millis(handshake_ms / 4));
    phone.hear(Down::Welcome(authority.welcome("north", phone.time())));
    phone.hear_directory(authority);
    phone.answer_ping();
}

#[test]
fn a_slow_link_is_given_time() {
    let (authority, _, mut bob, _) = pair();
    for _ in 0..2 {
        bob.set_mode(Mode::Offline);
        bob.set_mode(Mode::Collect);
        welcome_slowly(&mut bob, &authority, 1800);
    }
    let dials = bob.wires.dialled.len();
    for _ in 0..15 {
        bob.wait(millis(4_000));
        bob.wires.heard.insert(bob.link, bob.now);
    }
    assert_eq!(bob.wires.dialled.len(), dials, "a chunk takes a minute");
    let pings = |phone: &mut Phone| phone.said().iter().filter(|frame| matches!(frame, Up::Ping(_))).count();
    pings(&mut bob);
    for _ in 0..25 {
        bob.wait(millis(4_000));
        bob.wires.heard.insert(bob.link, bob.now);
    }
    assert!(pings(&mut bob) > 0, "or the relay would take it for gone");
    bob.wait(millis(8_100));
    assert!(bob.wires.dialled.len() > dials, "but its packets do not");

    bob.set_mode(Mode::Offline);
    let dials = bob.wires.dialled.len();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(2500));
    assert_eq!(bob.wires.dialled.len(), dials + 1, "it remembers how long a handshake takes");
}

#[test]
fn a_link_that_has_turned_slow_carries_one_first_flight() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(2000));
    assert!(bob.open_addresses().len() > 1);
    bob.shake_hands();
    bob.wait(millis(3500));
    assert_eq!(bob.open_addresses(), ["north"]);
    bob.hear(Down::Welcome(authority.welcome("north", bob.time())));
    assert_eq!(bob.device.status().relay.as_deref(), Some("north"));
}

#[test]
fn only_a_slow_link_limits_what_the_relay_sends() {
    let (authority, _, mut bob, _) = pair();
    let mut credits = |handshake_ms| {
        bob.set_mode(Mode::Offline);
        bob.set_mode(Mode::Collect);
        welcome_slowly(&mut bob, &authority, handshake_ms);
        let credit = |frame| if let Up::Credit(bytes) = frame { Some(bytes) } else { None };
        bob.said().into_iter().filter_map(credit).collect::<Vec<_>>()
    };
    assert_eq!(credits(10), []);
    assert_eq!(credits(1800), [28 << 10]);
    assert_eq!(credits(10), [28 << 10, u64::MAX]);
}

#[test]
fn custodians_that_all_say_the_same_are_not_hammered() {
    let (authority, _, mut bob, _) = pair();
    bob.connect(&authority, Mode::Collect);
    bob.verdict(Reason::NotWhole);
    let before = bob.wires.dialled.len();
    for _ in 0..600 {
        while bob.wires.open.len() > 1 {
            bob.welcome(&authority, bob.newest_link());
            bob.verdict(Reason::NotWhole);
        }
        bob.wait(millis(100));
        bob.drain();
    }
    let dials = bob.wires.dialled.len() - before;
    assert!(dials < 30, "{dials} dials in a minute");
    assert_eq!(bob.story(), ["not_whole"]);
    bob.verdict(Reason::Unspecified);
    assert_eq!(bob.story(), ["CaughtUp"]);
}

#[test]
fn the_way_back_leads_through_the_authority() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    while bob.open_addresses() != ["authority"] {
        bob.break_link(bob.newest_link());
    }
    bob.link = bob.newest_link();
    let directions = Some(sign(&pb::Directions { relays: vec![contact("new")] }).into());
    bob.answer(Down::Welcome(pb::Welcome { directions, ..Default::default() }));
    assert_eq!(bob.open_addresses(), ["new"]);
    bob.link = bob.newest_link();
    bob.answer(Down::Welcome(pb::Welcome {
        custodians: vec![contact("new")],
        ..authority.welcome("new", EPOCH)
    }));
    bob.verdict(Reason::Unspecified);
    assert_eq!(bob.story(), ["CaughtUp"]);
    bob.restart();
    bob.set_mode(Mode::Collect);
    assert_eq!(bob.open_addresses(), ["new"]);
}

#[test]
fn a_relay_without_its_own_lease_or_on_the_bulletin_is_refused() {
    let (authority, _, mut bob, _) = pair();
    let bulletin = pb::Bulletin {
        number: 1,
        revoked_relay_keys: vec![relay_key("north").to_bytes()],
        ..Default::default()
    };
    let revoked = pb::Welcome { bulletin: Some(sign(&bulletin)), ..authority.welcome("north", EPOCH) };
    for welcome in [authority.welcome("south", EPOCH), revoked] {
        bob.set_mode(Mode::Collect);
        assert_eq!(bob.open_addresses(), ["north"]);
        bob.answer(Down::Welcome(welcome));
        assert!(!bob.open_addresses().contains(&"north"));
        bob.set_mode(Mode::Offline);
    }
    bob.restart();
    bob.set_mode(Mode::Collect);
    assert_ne!(bob.open_addresses(), ["north"]);
}

#[test]
fn nothing_new_is_taken_under_a_retired_key_and_old_grants_stay() {
    use postern_wire::Signable;
    let (mut authority, mut alice, _, _) = pair();
    let (root, next) = (key("root"), key("next signer"));
    let network = root.public().network();
    let mut welcome = authority.welcome("north", EPOCH);
    welcome.signers.push(
        pb::SignerCard { epoch: 2, key: next.public().to_bytes(), ..Default::default() }
            .sign(network, 0, &root),
    );
    welcome.bulletin =
        Some(pb::Bulletin { number: 1, oldest_signer: 2, ..Default::default() }.sign(network, 2, &next));
    let checkpoint = welcome.lease.as_mut().and_then(|lease| lease.checkpoint.as_mut()).unwrap();
    *checkpoint = pb::Checkpoint::sign_payload(checkpoint.payload.clone(), network, 2, &next);
    let forged =
        authority.change_card(alice.device.id(), |card| card.standing = pb::Standing::Revoked.into());
    let directory = pb::Directory { cards: vec![forged.clone()], ..Default::default() };

    alice.set_mode(Mode::Collect);
    alice.answer(Down::Welcome(welcome));
    alice.hear(Down::Directory(directory));
    alice.restart();
    alice.set_mode(Mode::Collect);
    alice.answer(Down::Dismissal(pb::Dismissal { card: Some(forged), ..Default::default() }));
    assert!(!alice.events().contains(&Event::Revoked));
    let sent = alice.send("on the grant from before");
    assert_eq!(alice.state(sent), postern_device::State::Queued);
}

#[test]
fn a_verdict_under_an_old_lease_does_not_count() {
    let (authority, _, mut bob, _) = pair();
    bob.wait(HOUR);
    bob.set_mode(Mode::Collect);
    bob.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, bob.time())));
    bob.verdict(Reason::Unspecified);
    assert_eq!(bob.story(), ["checkpoint_stale"]);
    assert!(bob.drain().iter().any(|frame| matches!(frame, Up::Hello(_))));
    bob.hear(Down::Welcome(authority.welcome("north", bob.time())));
    bob.verdict(Reason::Unspecified);
    assert_eq!(bob.story(), ["CaughtUp"]);
}

#[test]
fn a_join_whose_reply_was_lost_repeats_the_same_keys() {
    let mut authority = Authority::default();
    let invite = authority.invite("alice");
    let mut alice = Phone::invited(&invite, None);
    alice.show_the_way(&authority);
    let first = alice.said();
    let store = Box::new(alice.store.clone());
    alice.device =
        Device::create(store, &invite, Config::default(), Entropy::from_seed(99), clocks(alice.now)).unwrap();
    alice.wires.open.clear();
    alice.set_mode(Mode::SendOnly);
    alice.show_the_way(&authority);
    assert_eq!(alice.said(), first);

    alice.answer(Down::Welcome(authority.welcome("north", EPOCH)));
    alice.hear(Down::Dismissal(pb::Dismissal {
        reason: Reason::InviteRefused.into(),
        card: None,
        detail: "used".into(),
        ..Default::default()
    }));
    assert_eq!(alice.events(), [Event::JoinRefused { detail: "used".into() }]);
}

/// Caught up at a relay of another zone, whose handshake took that long.
fn abroad(handshake_ms: u64) -> (Authority, Phone) {
    let (authority, _, mut bob, _) = pair();
    bob.connect(&authority, Mode::Collect);
    bob.break_link(bob.link);
    bob.wait(millis(handshake_ms));
    bob.welcome(&authority, bob.newest_link());
    bob.verdict(CAUGHT_UP);
    assert_ne!(bob.open_addresses(), ["north"]);
    (authority, bob)
}

/// Plays the serving relay until the device dials another, and returns how many seconds that took.
fn seconds_until_a_dial(phone: &mut Phone, welcome: impl Fn(&str, Time) -> pb::Welcome) -> Option<u32> {
    let (dials, relay) = (phone.wires.dialled.len(), phone.device.status().relay.unwrap());
    (1..3_000).find_map(|tenths| {
        phone.wait(millis(100));
        if phone.drain().iter().any(|frame| matches!(frame, Up::Hello(_))) {
            phone.hear(Down::Welcome(welcome(&relay, phone.time())));
        }
        (phone.wires.dialled.len() > dials).then_some(tenths / 10)
    })
}

#[test]
fn a_device_that_failed_over_returns_to_its_zone_once_that_is_well() {
    let (authority, mut bob) = abroad(160);
    let (far, far_link) = (bob.device.status().relay, bob.link);
    let next_try = |bob: &mut Phone| seconds_until_a_dial(bob, |relay, time| authority.welcome(relay, time));

    assert!(matches!(next_try(&mut bob), Some(10..=20)));
    assert!(matches!(next_try(&mut bob), Some(20..=40)), "the first was never answered");
    bob.link = bob.newest_link();
    let lease = authority.welcome("north", EPOCH).lease;
    bob.answer(Down::Welcome(pb::Welcome { lease, ..authority.welcome("north", bob.time()) }));
    assert_eq!((bob.device.status().relay, bob.wires.open.len()), (far, 1), "its lease is stale");

    bob.link = far_link;
    assert!(matches!(next_try(&mut bob), Some(40..=80)));
    bob.welcome(&authority, bob.newest_link());
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.open_addresses(), ["north"]);
    assert_eq!(next_try(&mut bob), None);
    assert!(bob.story().iter().all(|event| event == "CaughtUp"));
}

#[test]
fn a_device_returns_to_a_home_that_was_slow_once_but_not_while_it_is() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(900));
    bob.welcome(&authority, bob.link);
    bob.break_link(bob.link);
    let abroad = bob.newest_link();
    bob.wait(millis(80));
    bob.welcome(&authority, abroad);
    bob.verdict(CAUGHT_UP);
    let far = bob.device.status().relay;
    assert_ne!(far.as_deref(), Some("north"));
    let next_try = |bob: &mut Phone| seconds_until_a_dial(bob, |relay, time| authority.welcome(relay, time));

    assert!(next_try(&mut bob).is_some());
    bob.wait(millis(600));
    bob.link = bob.newest_link();
    bob.shake_hands();
    assert_eq!((bob.device.status().relay, bob.wires.open.len()), (far, 1));

    bob.link = abroad;
    assert!(next_try(&mut bob).is_some());
    bob.welcome(&authority, bob.newest_link());
    assert_eq!(bob.open_addresses(), ["north"]);
}

#[test]
fn a_device_abroad_finds_the_successor_of_its_dead_custodian() {
    let (authority, mut bob) = abroad(160);
    let successor = pb::Contact { zone: "north".into(), ..contact("successor") };
    let custodians = vec![successor, contact("south"), contact("west")];
    let welcome =
        |relay: &str, time| pb::Welcome { custodians: custodians.clone(), ..authority.welcome(relay, time) };
    assert!(seconds_until_a_dial(&mut bob, welcome).is_some());
    assert_eq!(bob.wires.dialled.last().unwrap(), "successor");
}

#[test]
fn a_device_stays_in_a_zone_that_is_as_near_as_its_own() {
    let (authority, mut bob) = abroad(5);
    assert_eq!(seconds_until_a_dial(&mut bob, |relay, time| authority.welcome(relay, time)), None);
}

mod distrust {
    use postern_wire::Signable;

    use super::*;

    fn again<T: Signable>(signed: &pb::Signed) -> pb::Signed {
        T::sign_payload(signed.payload.clone(), key("root").public().network(), 2, &key("next signer"))
    }

    /// Answers the newest link with a Welcome under the second key. Returns the Hello that it had carried.
    fn welcome(phone: &mut Phone, authority: &Authority, bulletin: &pb::Bulletin) -> pb::Hello {
        phone.link = phone.newest_link();
        let Up::Hello(hello) = phone.said().remove(0) else { panic!("no Hello") };
        let mut welcome = authority.welcome(&phone.wires.dialled[phone.link.0 as usize], phone.time());
        let card =
            pb::SignerCard { epoch: 2, key: key("next signer").public().to_bytes(), ..Default::default() };
        welcome.signers.push(card.sign(key("root").public().network(), 0, &key("root")));
        welcome.bulletin = Some(again::<pb::Bulletin>(&sign(bulletin)));
        let checkpoint = &mut welcome.lease.as_mut().unwrap().checkpoint;
        *checkpoint = checkpoint.as_ref().map(again::<pb::Checkpoint>);
        phone.answer(Down::Welcome(welcome));
        hello
    }

    #[test]
    fn what_a_leaked_key_had_planted_ends_with_that_key_and_relays_are_told() {
        let (mut authority, mut alice, mut bob, _) = pair();
        let Down::Directory(mut genuine) = authority.directory() else { unreachable!() };
        let swapped = pb::DeviceCard {
            number: 1 << 50,
            sealing_key: vec![9; 32].into(),
            ..Signable::unverified(&genuine.cards[1]).unwrap()
        };
        let twin = Phone::join(&mut authority, "bob");
        authority.grant(alice.device.id(), twin.device.id(), EPOCH + HOUR);
        alice.connect(&authority, Mode::SendOnly);
        let planted = pb::Directory { cards: vec![sign(&swapped)], grants: Vec::new(), through: 1 << 50 };
        alice.hear(Down::Directory(planted));
        alice.restart();

        let bulletin = pb::Bulletin { number: 1, oldest_signer: 2, ..Default::default() };
        alice.set_mode(Mode::SendOnly);
        welcome(&mut alice, &authority, &bulletin);
        alice.hear(Down::Directory(pb::Directory { through: genuine.through, ..Default::default() }));
        alice.restart();
        alice.set_mode(Mode::SendOnly);
        let hello = welcome(&mut alice, &authority, &bulletin);
        assert_eq!(hello.directory, 0);
        let told = hello.retirement.unwrap();
        assert_eq!((told.signers.len(), told.bulletin), (1, Some(again::<pb::Bulletin>(&sign(&bulletin)))));

        genuine.cards = genuine.cards.iter().map(again::<pb::DeviceCard>).collect();
        genuine.grants = genuine.grants.iter().map(again::<pb::Grant>).collect();
        alice.hear(Down::Directory(genuine));
        alice.send("orders");
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.submits().iter().map(parcel));
        assert_eq!(bob.story()[0], "orders");
    }

    #[test]
    fn the_directory_is_fetched_again_even_from_a_relay_that_had_promised_no_number() {
        let (authority, mut alice, _, _) = pair();
        let retiring = |oldest_signer| pb::Bulletin { number: 1, oldest_signer, ..Default::default() };
        alice.set_mode(Mode::SendOnly);
        welcome(&mut alice, &authority, &retiring(2));
        alice.restart();
        alice.set_mode(Mode::SendOnly);
        assert_eq!(welcome(&mut alice, &authority, &retiring(2)).directory, 0);
        alice.hear(Down::Directory(pb::Directory::default()));
        let (network, third) = (key("root").public().network(), key("third signer"));
        let mut later = authority.welcome(&alice.wires.dialled[alice.link.0 as usize], alice.time());
        later.signers.push(
            pb::SignerCard { epoch: 3, key: third.public().to_bytes(), ..Default::default() }.sign(
                network,
                0,
                &key("root"),
            ),
        );
        later.bulletin = Some(retiring(3).sign(network, 3, &third));
        let checkpoint = later.lease.as_mut().unwrap().checkpoint.as_mut().unwrap();
        *checkpoint = pb::Checkpoint::sign_payload(checkpoint.payload.clone(), network, 3, &third);
        assert!(alice.wires.open.contains_key(&alice.link));
        let link = alice.link;
        alice.answer(Down::Welcome(later));
        assert!(!alice.wires.open.contains_key(&link));
    }

    #[test]
    fn the_directory_is_fetched_again_once_any_relay_is_revoked() {
        for (revoked, is_fetched) in [(Some("west"), true), (Some("unlisted"), true), (None, false)] {
            let (authority, mut alice, _, _) = pair();
            let revoked_relay_keys = Vec::from_iter(revoked.map(|relay| relay_key(relay).to_bytes()));
            let bulletin = pb::Bulletin { number: 1, revoked_relay_keys, ..Default::default() };
            alice.set_mode(Mode::SendOnly);
            welcome(&mut alice, &authority, &bulletin);
            alice.restart();
            alice.set_mode(Mode::SendOnly);
            assert_eq!(welcome(&mut alice, &authority, &bulletin).directory == 0, is_fetched);
        }
    }
}

#[test]
fn a_handshake_that_spanned_a_cut_does_not_pass_for_a_slow_link() {
    for was_greeting_held_up in [false, true] {
        let (authority, _, mut bob, _) = pair();
        bob.set_mode(Mode::Collect);
        bob.now = bob.now + millis(4_900);
        bob.shake_hands();
        if was_greeting_held_up {
            bob.now = bob.now + millis(3_000);
        }
        bob.hear(Down::Welcome(authority.welcome("north", bob.time())));
        if was_greeting_held_up {
            bob.drain();
        }
        let dials = bob.wires.dialled.len();
        bob.wait(millis(2_000));
        assert!(bob.wires.dialled.len() > dials, "the relay has died, and no other is tried");
    }
}

#[test]
fn quick_refusals_do_not_make_the_next_dial_patient() {
    let (_, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    for _ in 0..100 {
        bob.wires.open.keys().copied().collect::<Vec<_>>().into_iter().for_each(|link| bob.break_link(link));
        bob.wait(millis(100));
    }
    bob.wait(millis(2_500));
    let (silent, dials) = (bob.open_addresses()[0].to_owned(), bob.wires.dialled.len());
    bob.wait(millis(5_100 + 2_000));
    assert!(bob.wires.dialled[dials..].contains(&silent));
}

#[test]
fn custodians_that_are_gone_do_not_keep_the_device_from_asking_the_way() {
    for handshake_ms in [1_650, 2_500, 4_000] {
        // One slow handshake in its memory makes it wait long before each further dial.
        let (authority, _, mut bob, _) = pair();
        bob.connect(&authority, Mode::Collect);
        bob.break_link(bob.link);
        let slow = bob.newest_link();
        bob.link = slow;
        bob.now = bob.now + millis(handshake_ms);
        bob.shake_hands();
        bob.now = bob.now + millis(handshake_ms / 4);
        bob.hear(Down::Welcome(authority.welcome(&bob.wires.dialled[bob.link.0 as usize], bob.time())));
        bob.set_mode(Mode::Offline);
        let dials = bob.wires.dialled.len();
        bob.set_mode(Mode::Collect);
        // The third custodian answers, but is only starting and names nobody.
        let slow = bob.wires.dialled[slow.0 as usize].clone();
        for _ in 0..150 {
            let is_third = |address: &str| ZONES[1..].contains(&address) && address != slow;
            let mut open = bob.wires.open.keys().copied();
            if let Some(link) = open.find(|link| is_third(&bob.wires.dialled[link.0 as usize])) {
                bob.link = link;
                bob.answer(Down::Dismissal(pb::Dismissal {
                    reason: Reason::Starting.into(),
                    ..Default::default()
                }));
            }
            bob.wait(millis(100));
        }
        let dialled = &bob.wires.dialled[dials..];
        assert!(dialled.contains(&"authority".to_owned()), "{handshake_ms}: {dialled:?}");
    }
}

#[test]
fn a_sender_asks_again_for_a_grant_that_came_without_its_recipients_card() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    let Down::Directory(whole) = authority.directory() else { unreachable!() };
    for (cards, asks_from) in [(Vec::new(), whole.through - 1), (whole.cards.clone(), whole.through)] {
        alice.set_mode(Mode::SendOnly);
        alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
        alice.hear(Down::Directory(pb::Directory { cards, ..whole.clone() }));
        alice.restart();
        alice.set_mode(Mode::SendOnly);
        assert!(matches!(&alice.said()[0], Up::Hello(hello) if hello.directory == asks_from));
    }
}

#[test]
fn a_relay_that_says_it_is_behind_gets_seconds_and_no_more() {
    for is_behind in [false, true] {
        let (authority, mut alice, _, _) = pair();
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Answers(pb::Answers { is_behind, ..Default::default() }));
        alice.send("1");
        alice.send("2");
        alice.wait(millis(2_000));
        assert_eq!(alice.open_addresses() == ["north"], is_behind);
        alice.wait(millis(1_000));
        assert_ne!(alice.open_addresses(), ["north"]);
    }
}

#[test]
fn a_refusal_that_any_custodian_would_give_is_waited_out_and_retried_when_the_relay_says() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    let refuse_for = |alice: &mut Phone, steps| {
        for _ in 0..steps {
            alice.wait(millis(50));
            for submit in alice.submits() {
                let (ticket, reason) = (submit.envelopes[0].ticket, Reason::NoSecondZone.into());
                let refused = vec![pb::Refusal { ticket, reason, next_chunk: 0, is_everywhere: true }];
                alice.hear(Down::Answers(pb::Answers { refused, ..Default::default() }));
            }
        }
    };
    refuse_for(&mut alice, 200);
    assert_eq!(alice.open_addresses(), ["north"]);
    assert_eq!(alice.submits(), []);
    alice.hear(Down::Answers(pb::Answers { retry_now: true, ..Default::default() }));
    assert!(alice.wires.open[&alice.link].iter().any(|frame| matches!(frame, Up::Submit(_))));
    refuse_for(&mut alice, 200);
    assert_ne!(alice.open_addresses(), ["north"], "the relay may be wrong");
}

#[test]
fn beats_stand_for_pings_until_they_stop() {
    let (authority, mut alice, mut bob, _) = pair();
    (0..12).for_each(|_| _ = alice.send("order"));
    bob.connect(&authority, Mode::Collect);
    bob.verdict(CAUGHT_UP);
    for parcel in alice.post(&authority) {
        bob.hear(parcel);
        for _ in 0..20 {
            bob.wait(millis(50));
            bob.drain();
        }
    }
    for _ in 0..4 {
        bob.hear(Down::Beat(true));
        bob.wait(millis(360));
        assert_eq!(bob.said(), []);
    }
    bob.wait(millis(600));
    assert_ne!(bob.open_addresses(), ["north"]);
}

#[test]
fn a_home_that_was_once_overloaded_is_soon_raced_when_it_has_died() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    welcome_slowly(&mut bob, &authority, 4_000);
    bob.verdict(CAUGHT_UP);
    for _ in 0..1_200 {
        bob.wait(millis(10));
        bob.drain();
    }
    bob.set_mode(Mode::Offline);
    bob.wires.unreachable = vec!["north"];
    bob.set_mode(Mode::Collect);
    bob.wait(millis(300));
    assert!(!bob.wires.open.is_empty());
}

#[test]
fn a_relay_that_is_not_whole_is_left_for_a_stale_one_only_to_send() {
    for (sends, serving) in [(false, "north"), (true, "south")] {
        let (authority, mut alice, _, _) = pair();
        alice.wait(HOUR);
        alice.wires.unreachable = vec!["west"];
        alice.connect(&authority, Mode::Collect);
        if sends {
            alice.send("1");
        }
        alice.verdict(Reason::NotWhole);
        alice.link = *alice.wires.open.keys().last().unwrap();
        alice.answer(Down::Welcome(authority.stale_welcome("south", EPOCH, alice.time())));
        assert_eq!(alice.device.status().relay.as_deref(), Some(serving));
    }
}
