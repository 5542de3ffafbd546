use postern_device::{Config, Device, Event, Mode, Reason, State};
use postern_seal::{PayloadKey, Sealer, SealingPublicKey};
use postern_wire::{Entropy, Envelope, Message, pb};

use crate::stage::*;

fn rewinds(frames: &[Up]) -> bool {
    frames.iter().any(|frame| matches!(frame, Up::Rewind(_)))
}

#[test]
fn duplicates_are_dropped_and_acknowledged_again() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.send("2");
    let parcels = alice.post_on_link();
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.clone());
    assert_eq!(bob.receipts().receipts.len(), 1);
    bob.hear(parcels[0].clone());
    assert_eq!(bob.receipts().receipts.len(), 1);
    assert_eq!(bob.story(), ["1", "2"]);
}

#[test]
fn the_inbox_repeats_until_confirmed() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let Event::Bundle(first) = bob.events().remove(0) else { panic!("no bundle") };
    bob.device.confirm(first.number).unwrap();
    bob.restart();
    bob.device.show_inbox();
    assert_eq!(bob.story(), ["2"]);
}

#[test]
fn a_gap_is_rewound_before_the_device_counts_as_caught_up() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcels[1].clone());
    assert!(bob.receipts().receipts.is_empty());
    bob.verdict(CAUGHT_UP);
    assert!(rewinds(&bob.drain()));
    assert!(bob.story().is_empty());

    // No relay has the first, so it was never accepted, and neither was the second.
    bob.hear(parcels[1].clone());
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), ["CaughtUp"]);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1", "2"]);
}

#[test]
fn one_header_stands_for_an_expired_prefix() {
    let (authority, mut alice, mut bob, _) = pair();
    let mut sent = Vec::new();
    for text in ["1", "2", "3"] {
        alice.restart();
        sent.push(alice.send_for(&["bob"], text.as_bytes(), millis(1000)));
    }
    sent.push(alice.send("4"));
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    for _ in 0..2 {
        bob.hear_all([shrunk(&parcels[2]), parcels[3].clone()]);
        bob.verdict(CAUGHT_UP);
    }
    assert_eq!(bob.story(), ["time_uncertain"], "its horizon has not passed");
    bob.wait(millis(2000));
    bob.drain();
    bob.hear_all([shrunk(&parcels[2]), parcels[3].clone(), shrunk(&parcels[0]), shrunk(&parcels[1])]);
    assert_eq!(bob.story(), ["3+ expired", "4"]);
    alice.wait(millis(2000));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    alice.answer_watches();
    let states: Vec<_> = sent.into_iter().map(|sent| alice.state(sent)).collect();
    assert_eq!(states, [State::Expired, State::Expired, State::Expired, State::Delivered]);
}

#[test]
fn a_header_behind_a_bundle_that_was_never_accepted_delays_nobody_while_that_is_surely_valid() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], b"never accepted", millis(12_000));
    alice.send_for(&["bob"], b"brief", millis(1000));
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    for _ in 0..2 {
        bob.hear(shrunk(&parcels[1]));
        bob.verdict(CAUGHT_UP);
    }
    assert_eq!(bob.story(), ["CaughtUp"]);
}

#[test]
fn expiry_is_checked_again_on_the_device() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send_for(&["bob"], b"2", millis(1000));
    alice.send("3");
    bob.wait(millis(1500));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    assert_eq!(bob.story(), ["1", "1 expired", "3"]);
}

#[test]
fn a_welcome_that_is_read_late_does_not_turn_the_clock_back() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], b"1", millis(3000));
    bob.connect(&authority, Mode::Collect);
    let welcome = Down::Welcome(authority.welcome("north", bob.time()));
    bob.now = bob.now + millis(5000);
    bob.hear_all([welcome].into_iter().chain(alice.post(&authority)));
    assert_eq!(bob.story(), ["1 expired"]);
}

#[test]
fn a_clock_that_is_further_ahead_than_the_link_is_old_is_set_back() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], b"1", millis(3000));
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Welcome(authority.welcome("north", bob.time() + millis(5000))));
    bob.hear(Down::Welcome(authority.welcome("north", bob.time())));
    bob.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    assert_eq!(bob.story(), ["1"]);
}

#[test]
fn a_forgery_is_dropped_and_an_unopenable_bundle_becomes_a_notice() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send("1");
    alice.send("2");
    let parcels = alice.post(&authority);
    let Down::Parcel(first) = &parcels[0] else { panic!("not a parcel") };
    let header = *Envelope::parse(first.envelope.clone()).unwrap().header();
    let network =
        postern_wire::PublicKey::parse(&Authority::default().invite("").root_key).unwrap().network();
    let card = pb::DeviceCard::decode(bob.device.card().unwrap().payload.clone()).unwrap();
    let recipient = SealingPublicKey::parse(&card.sealing_key).unwrap();
    let signed_by = |phone: &Phone| {
        let mut sealer = Sealer::new(network, phone.device.signing_key().clone());
        let envelope = sealer.seal(header, &PayloadKey::from_bytes([7; 32]), recipient).unwrap();
        Down::Parcel(pb::Parcel {
            envelope: envelope.bytes().clone(),
            body: first.body.clone(),
            turn: 0,
            cancelled: false,
            not_member: false,
            arrived_at: 0,
        })
    };
    bob.connect(&authority, Mode::Collect);
    bob.hear(signed_by(&bob));
    assert!(bob.story().is_empty());
    bob.hear_all([signed_by(&alice), parcels[1].clone()]);
    assert_eq!(bob.story(), ["1 unopenable", "2"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent), State::Unopenable);
}

#[test]
fn a_download_resumes_after_a_restart() {
    let (authority, mut alice, mut bob, grant) = pair();
    let text = "x".repeat(70_000);
    alice.send(&text);
    alice.connect(&authority, Mode::SendOnly);
    let mut chunks = Vec::new();
    let mut head = None;
    for frame in alice.drain() {
        match frame {
            Up::Upload(pb::Upload { bundle, index, data, .. }) => {
                chunks.push(Down::Download(pb::Download { grant: grant.to_bytes(), bundle, index, data }));
            }
            Up::Submit(submit) => head = Some(parcel(&submit)),
            _ => {}
        }
    }
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(head.iter().chain(&chunks[..3]).cloned());
    bob.wait(millis(1000));
    bob.restart();
    bob.connect(&authority, Mode::Collect);
    assert!(
        bob.drain()
            .iter()
            .any(|frame| matches!(frame, Up::Collect(collect) if collect.partials[0].chunks == 3))
    );
    bob.hear_all(head.iter().chain(&chunks[3..]).cloned());
    assert!(bob.story() == [text]);
}

#[test]
fn a_parcel_ahead_of_the_directory_keeps_the_device_from_being_caught_up() {
    let (mut authority, _, mut bob, _) = pair();
    bob.connect(&authority, Mode::Collect);
    let mut carol = Phone::join(&mut authority, "carol");
    authority.grant(carol.device.id(), bob.device.id(), EPOCH);
    carol.send("1");
    let parcels = carol.post(&authority);
    for _ in 0..2 {
        bob.hear_all(parcels.clone());
        bob.verdict(CAUGHT_UP);
    }
    assert_eq!(bob.story(), ["directory_behind"]);
    bob.hear_directory(&authority);
    assert!(bob.story().is_empty(), "the parcel is still to come");
    assert!(rewinds(&bob.drain()));
    bob.hear_all(parcels);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), ["1", "CaughtUp"]);
}

#[test]
fn only_a_signed_card_says_revoked() {
    let (mut authority, alice, mut bob, _) = pair();
    let dismissal = |card| {
        Down::Dismissal(pb::Dismissal { reason: Reason::SenderRevoked.into(), card, ..Default::default() })
    };
    let revoke = |card: &mut pb::DeviceCard| card.set_standing(pb::Standing::Revoked);
    let others = authority.change_card(alice.device.id(), revoke);
    bob.connect(&authority, Mode::Collect);
    assert_eq!(bob.story(), ["0 quarantined"]);
    let own = authority.change_card(bob.device.id(), revoke);
    for card in [None, Some(others), Some(pb::Signed { signature: vec![0; 64].into(), ..own.clone() })] {
        bob.hear(dismissal(card));
        assert!(!bob.device.is_revoked());
        bob.link = bob.newest_link();
    }
    bob.answer(dismissal(Some(own)));
    assert_eq!(bob.events().pop(), Some(Event::Revoked));
    assert!(bob.wires.open.is_empty());
    bob.restart();
    assert!(bob.device.is_revoked());
}

#[test]
fn a_revocation_counts_although_a_restored_authority_has_numbered_it_lower() {
    let (mut authority, alice, mut bob, _) = pair();
    let revoke = |card: &mut pb::DeviceCard| (card.number, card.standing) = (0, pb::Standing::Revoked.into());
    authority.change_card(alice.device.id(), revoke);
    bob.connect(&authority, Mode::Collect);
    assert_eq!(bob.story(), ["0 quarantined"]);
    let card = Some(authority.change_card(bob.device.id(), revoke));
    bob.answer(Down::Dismissal(pb::Dismissal {
        reason: Reason::SenderRevoked.into(),
        card,
        ..Default::default()
    }));
    assert!(bob.device.is_revoked());
}

#[test]
fn many_short_runs_open_on_several_threads_and_a_forgery_among_them_does_not() {
    let (authority, mut alice, mut bob, _) = pair();
    let (texts, mut parcels) = (Vec::from_iter((0..120).map(|number| number.to_string())), Vec::new());
    for run in texts.chunks(3) {
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);
        run.iter().for_each(|text| _ = alice.send(text));
        parcels.extend(alice.post(&authority));
    }
    let Down::Parcel(last_opening) = &mut parcels[117] else { panic!("not a parcel") };
    let mut forged = last_opening.envelope.to_vec();
    forged[150] ^= 1;
    last_opening.envelope = forged.into();

    let config = Config { open_threads: 4, ..Config::default() };
    bob.restart();
    bob.device =
        Device::open(Box::new(bob.store.clone()), config, Entropy::from_seed(1), clocks(bob.now)).unwrap();
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), [&texts[..117], &["1 unopenable".into()], &texts[118..]].concat());
}
