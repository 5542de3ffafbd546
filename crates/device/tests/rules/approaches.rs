//! Whom a phone tells who it is, and when it uses Noise.

use postern_device::Mode;
use postern_wire::{Approach, Message, Node, PassKey, Signable, pb};

use crate::stage::*;

fn last_dial(phone: &Phone) -> (&str, &'static str) {
    let way = match phone.wires.approaches.last().unwrap() {
        Approach::Calling { .. } => "noise",
        Approach::Throwaway(_) => "throwaway",
        Approach::Plain | Approach::Knocking(_) | Approach::Through { .. } => "tls",
    };
    (phone.wires.dialled.last().unwrap(), way)
}

fn assert_says_nothing_of_itself(phone: &mut Phone) {
    let said = phone.said().into_iter().flat_map(|kind| pb::FromDevice { kind: Some(kind) }.encode_to_vec());
    let said = Vec::from_iter(said);
    assert!(!said.is_empty());
    for telling in [&phone.device.id().0[..], &phone.device.signing_key().public().0] {
        assert!(!said.windows(telling.len()).any(|part| part == telling));
    }
}

/// A phone whose relays are all blocked, at its dial to the authority's address.
fn blocked() -> (Authority, Phone) {
    let (authority, _, mut bob, _) = pair();
    bob.wires.unreachable = ZONES.into();
    bob.set_mode(Mode::Collect);
    while bob.wires.open.is_empty() {
        bob.wait(millis(100));
    }
    bob.link = bob.newest_link();
    assert_eq!(bob.open_addresses(), ["authority"]);
    (authority, bob)
}

#[test]
fn whoever_answers_at_the_authoritys_address_learns_nothing_and_can_send_the_phone_nowhere() {
    let relays = vec![contact("trap")];
    let forged =
        pb::Directions { relays: relays.clone() }.sign(key("root").public().network(), 1, &key("trap"));
    for directions in [None, Some(forged.into())] {
        let (authority, mut bob) = blocked();
        bob.shake_hands();
        assert_says_nothing_of_itself(&mut bob);
        // The lease is a true one, of another key.
        let welcome = authority.welcome("north", bob.time());
        bob.hear(Down::Welcome(pb::Welcome { custodians: relays.clone(), directions, ..welcome }));
        bob.wait(millis(120_000));
        assert!(!bob.wires.dialled.contains(&"trap".into()));
    }
}

#[test]
fn a_phone_joins_only_where_it_has_seen_a_lease() {
    let mut authority = Authority::default();
    let mut alice = Phone::invited(&authority.invite("alice"), None);
    alice.shake_hands();
    assert_says_nothing_of_itself(&mut alice);
    alice.hear(Down::Welcome(pb::Welcome { lease: None, ..authority.welcome("north", EPOCH) }));
    alice.wait(millis(30_000));
    assert!(alice.wires.approaches.iter().all(|approach| matches!(approach, Approach::Throwaway(_))));
}

fn give_pass(phone: &mut Phone, authority: &Authority, generation: u64) {
    phone.link = phone.newest_link();
    let pass = PassKey::derive(&[1; 32], generation).pass(phone.device.id()).to_bytes();
    phone.answer(Down::Welcome(pb::Welcome { pass, ..authority.welcome("north", phone.time()) }));
    phone.restart();
    phone.set_mode(Mode::Collect);
}

fn refuse(phone: &mut Phone) {
    let link = phone.newest_link();
    phone.wires.open.remove(&link);
    phone.device.garbled(&mut phone.wires, phone.now, link);
    phone.poll();
}

#[test]
fn a_refused_call_is_followed_at_once_by_tls_which_lasts_only_if_the_pass_was_good() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    assert_eq!(last_dial(&bob), ("north", "tls"));
    give_pass(&mut bob, &authority, 0);
    for after_the_detour in ["noise", "tls"] {
        assert_eq!(last_dial(&bob), ("north", "noise"));
        refuse(&mut bob);
        assert_eq!(last_dial(&bob), ("north", "tls"));
        give_pass(&mut bob, &authority, 1);
        assert_eq!(last_dial(&bob), ("north", after_the_detour));
    }
    bob.set_mode(Mode::Offline);
    bob.wait(millis(301_000));
    bob.set_mode(Mode::Collect);
    assert_eq!(last_dial(&bob), ("north", "noise"));
}

#[test]
fn so_it_is_if_the_connect_had_to_wait_for_the_relay_to_boot() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.wires.unreachable = [&ZONES[..], &["authority"]].concat();
    give_pass(&mut bob, &authority, 0);
    bob.wait(millis(2_500));
    bob.wires.unreachable.remove(0);
    bob.poll();
    bob.wait(millis(10));
    refuse(&mut bob);
    assert_eq!(last_dial(&bob), ("north", "tls"));
}

#[test]
fn a_phone_that_waits_among_strangers_calls_another_custodian_and_ends_its_detour() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    give_pass(&mut bob, &authority, 0);
    refuse(&mut bob);
    give_pass(&mut bob, &authority, 0);
    assert_eq!(last_dial(&bob), ("north", "tls"));
    bob.wait(millis(60));
    assert!(matches!(bob.wires.approaches[..], [.., Approach::Calling { .. }, Approach::Plain]));
    bob.welcome(&authority, *bob.wires.open.keys().last().unwrap());
    bob.restart();
    bob.set_mode(Mode::Collect);
    assert_eq!(last_dial(&bob), ("north", "noise"));
}

#[test]
fn one_that_a_custodian_keeps_waiting_among_strangers_soon_asks_the_way_if_the_others_are_silent() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    give_pass(&mut bob, &authority, 0);
    bob.wires.unreachable = vec!["south", "west"];
    refuse(&mut bob);
    bob.wait(millis(900));
    assert_eq!(bob.wires.dialled.last().unwrap(), "authority");
}

#[test]
fn where_calls_vanish_tls_is_greeted_within_seconds() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    give_pass(&mut bob, &authority, 0);
    for _ in 0..120 {
        bob.wait(millis(100));
        let Some(link) = bob.wires.open.keys().last() else { continue };
        bob.link = *link;
        match bob.wires.approaches[bob.link.0 as usize] {
            Approach::Plain => return,
            Approach::Throwaway(_) => bob.answer(Down::Welcome(Default::default())),
            _ => {}
        }
    }
    panic!("it has not tried TLS");
}

#[test]
fn the_pass_of_a_relay_that_speaks_no_noise_is_not_used() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    bob.answer(Down::Welcome(pb::Welcome { pass: vec![7; 64].into(), ..authority.welcome("north", EPOCH) }));
    bob.set_mode(Mode::Offline);
    bob.set_mode(Mode::Collect);
    assert_eq!(last_dial(&bob), ("north", "tls"));
}

fn kinds(frames: &[Up]) -> Vec<String> {
    frames.iter().map(|frame| format!("{frame:?}").split('(').next().unwrap().into()).collect()
}

#[test]
fn a_call_asks_for_mail_and_carries_no_card_or_bundle() {
    let (authority, mut alice, _, _) = pair();
    alice.set_mode(Mode::Collect);
    give_pass(&mut alice, &authority, 0);
    alice.set_mode(Mode::Offline);
    alice.send("order");
    alice.wires.early.clear();
    alice.set_mode(Mode::Collect);
    assert_eq!(kinds(&alice.wires.early), ["Hello", "Ping", "Collect"]);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    assert!(kinds(&alice.said()).contains(&"Submit".into()));
    assert_eq!(alice.wires.early.len(), 3);
    let Up::Hello(hello) = &alice.wires.early[0] else { unreachable!() };
    assert_eq!((&hello.card, hello.custodians), (&None, pb::Hello::digest_of(&ZONES.map(contact))));
}

#[test]
fn a_relay_that_has_missed_a_retirement_is_told_over_tls() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::Collect);
    give_pass(&mut bob, &authority, 0);
    let network = key("root").public().network();
    let card = pb::SignerCard {
        epoch: 2,
        key: key("next").public().to_bytes(),
        retires_before: 2,
        ..Default::default()
    };
    let bulletin = pb::Bulletin { number: 9, oldest_signer: 2, ..Default::default() };
    let (signers, bulletin) =
        (vec![card.sign(network, 0, &key("root"))], Some(bulletin.sign(network, 2, &key("next"))));
    bob.answer(Down::Welcome(pb::Welcome { signers, bulletin, ..Default::default() }));
    bob.restart();
    bob.set_mode(Mode::Collect);
    assert_eq!(last_dial(&bob), ("north", "noise"));
    assert!(matches!(&bob.said()[0], Up::Hello(hello) if hello.retirement.is_none()));

    bob.answer(Down::Welcome(authority.welcome("north", bob.time())));
    assert_eq!(last_dial(&bob), ("north", "tls"));
    bob.link = bob.newest_link();
    assert!(matches!(&bob.said()[0], Up::Hello(hello) if hello.retirement.is_some()));
}

#[test]
fn a_phone_finds_relays_that_were_rebuilt_at_their_old_addresses() {
    let rebuilt = |address: &str| format!("new {address}");
    let contacts = ZONES.map(|zone| pb::Contact { address: zone.into(), ..contact(&rebuilt(zone)) });
    for is_authority_up in [true, false] {
        let (authority, _, mut bob, _) = pair();
        bob.set_mode(Mode::Collect);
        let is_served = (0..1_000).any(|_| {
            bob.wait(millis(50));
            let Some(&link) = bob.wires.open.keys().next() else { return false };
            let (address, expected) =
                (bob.wires.dialled[link.0 as usize].clone(), bob.wires.expected_keys[link.0 as usize]);
            let (key, is_authority) = (relay_key(&rebuilt(&address)), address == "authority");
            let is_up = if is_authority { is_authority_up } else { expected.is_some() || !is_authority_up };
            if !is_up || expected.is_some_and(|expected| expected != key) {
                bob.break_link(link);
                return false;
            }
            bob.link = link;
            bob.device.opened(&mut bob.wires, bob.now, link, postern_wire::Service::Device, key);
            bob.poll();
            let directions = Some(sign(&pb::Directions { relays: contacts.to_vec() }).into());
            let welcome = pb::Welcome {
                custodians: contacts.to_vec(),
                ..authority.welcome(&rebuilt(&address), bob.time())
            };
            bob.hear(Down::Welcome(if is_authority {
                pb::Welcome { lease: None, directions, ..welcome }
            } else {
                welcome
            }));
            expected.is_some()
        });
        assert!(is_served, "{:?}", bob.wires.dialled);
    }
}

#[test]
fn an_invite_for_another_device_gets_other_keys_and_the_same_invite_the_same() {
    let (mut authority, store) = (Authority::default(), postern_device::MemoryStore::new());
    let [ana, ben] = ["ana", "ben"].map(|name| authority.invite(name));
    let keys = [&ana, &ana, &ben].into_iter().zip(1..).map(|(invite, seed)| {
        let (store, entropy) = (Box::new(store.clone()), postern_wire::Entropy::from_seed(seed));
        let device = postern_device::Device::create(
            store,
            invite,
            Default::default(),
            entropy,
            clocks(Default::default()),
        );
        device.unwrap().signing_key().public()
    });
    let keys = Vec::from_iter(keys);
    assert!(keys[0] == keys[1] && keys[1] != keys[2]);
}
