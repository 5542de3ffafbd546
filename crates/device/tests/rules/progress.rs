//! What one link leaves unfinished, the next takes up.

use std::collections::BTreeSet;

use postern_device::{Mode, Reason};
use postern_wire::pb;

use crate::stage::*;

pub(crate) fn greet(phone: &mut Phone, authority: &Authority, mode: Mode) -> pb::Hello {
    phone.set_mode(mode);
    let Up::Hello(hello) = phone.wires.open[&phone.link][0].clone() else { panic!("no Hello") };
    phone.answer(Down::Welcome(authority.welcome("north", phone.time())));
    hello
}

#[test]
fn a_pong_does_not_end_the_directory() {
    let (authority, mut alice, _, _) = pair();
    assert!(greet(&mut alice, &authority, Mode::SendOnly).wants_ends);
    for _ in 0..2 {
        alice.hear(authority.directory());
        alice.drain();
        assert!(alice.device.unfinished().is_some());
        alice.hear(Down::Synced(pb::Synced {}));
        assert_eq!(alice.device.unfinished(), None);
    }
}

#[test]
fn a_restored_phone_asks_for_the_reminders_that_a_broken_link_did_not_bring() {
    let (mut authority, mut alice, mut bob, first) = pair();
    let mut carol = Phone::join(&mut authority, "carol");
    authority.grant(carol.device.id(), bob.device.id(), EPOCH);
    bob.connect(&authority, Mode::Collect);
    let backup = bob.store.snapshot();
    let [_, reminder] = [&mut carol, &mut alice].map(|sender| {
        sender.send("1");
        bob.hear_all(sender.post(&authority));
        bob.receipts()
    });
    bob.restore(backup);
    let asks = |bob: &mut Phone| {
        bob.set_mode(Mode::Offline);
        let hello = greet(bob, &authority, Mode::Collect);
        (hello.receipt_serial, hello.reminders_from)
    };
    asks(&mut bob);
    bob.hear(Down::Reminders(reminder));
    bob.restart();
    assert_eq!(asks(&mut bob), (0, first.to_bytes()));
    bob.hear(Down::Synced(pb::Synced {}));
    assert_eq!(asks(&mut bob), (2, Default::default()));
}

#[test]
fn a_body_needs_no_room_for_the_part_that_has_come() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send(&"x".repeat(400_000));
    let frames = alice.post_with_chunks(&authority);
    bob.store.leave_free(Some(850_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(frames[..20].to_vec());
    bob.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([&frames[..1], &frames[20..]].concat());
    assert_eq!(bob.device.unconfirmed(), Ok(1));
}

#[test]
fn an_edge_flows_again_once_the_bundle_that_did_not_fit_has_shrunk() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send(&"x".repeat(15_000));
    let parcels = alice.post(&authority);
    bob.store.leave_free(Some(20_000));
    bob.connect(&authority, Mode::Collect);
    for (parcel, rewinds) in [(parcels[0].clone(), false), (shrunk(&parcels[0]), true)] {
        bob.hear(parcel);
        assert_eq!(bob.drain().iter().any(|frame| matches!(frame, Up::Rewind(_))), rewinds);
    }
}

#[test]
fn a_frame_passes_the_budget_only_once_no_live_mail_can() {
    let (authority, mut alice, _, _) = pair();
    alice.post(&authority);
    alice.send_for(&["bob"], &[7; 12_000], HOUR);
    alice.device.set_budget(Some(5_000));
    alice.connect(&authority, Mode::Collect);
    let is_submit = |frame: &Up| matches!(frame, Up::Submit(_));
    assert!(!alice.verdict(CAUGHT_UP).iter().any(is_submit));
    let said = alice.said();
    assert!(!said.iter().any(is_submit));
    let [Up::Credit(0), Up::Ping(ping)] = said[..] else { panic!("{said:?}") };
    alice.hear(Down::Pong(ping));
    assert_eq!(alice.submits().len(), 1);
}

#[test]
fn an_edge_that_is_refused_does_not_take_every_budget() {
    let (mut authority, mut alice, _, to_bob) = pair();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    for name in ["bob", "carol"] {
        alice.send_for(&[name], &[7; 12_000], HOUR);
    }
    // Two calls in a row have tried both edges, and the next two begin anew.
    for grant in [to_bob, to_carol, to_bob, to_carol] {
        alice.restart();
        alice.device.set_budget(Some(5_000));
        alice.connect(&authority, Mode::SendOnly);
        let submits = alice.submits();
        assert_eq!(Vec::from_iter(submits.iter().map(|it| envelope(it).header().grant)), [grant]);
        assert_eq!(alice.device.mode(), Mode::SendOnly, "it has not waited for the answer");
        alice.refuse(&submits[0], Reason::Suspended, 0);
        alice.drain();
        assert_eq!(alice.device.cut_short_by().is_some(), grant == to_bob);
        assert_eq!(alice.device.unfinished().is_none(), grant == to_carol);
    }
}

#[test]
fn a_relay_of_an_earlier_release_is_left_and_named_as_the_cause() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    alice.set_mode(Mode::Collect);
    let (link, welcome) = (alice.link, authority.welcome("north", alice.time()));
    alice.answer(Down::Welcome(pb::Welcome { marks_ends: false, ..welcome }));
    assert!(!alice.wires.open.contains_key(&link));
    assert_eq!(alice.device.status().delay, Some(postern_device::Delay::Relay(Reason::RelaysOutdated)));
    assert_eq!(alice.state(sent), postern_device::State::Queued);
}

#[test]
fn on_a_slow_link_a_custodian_is_dialled_after_each_other_address() {
    let (authority, _, mut bob, _) = pair();
    let gone = ["gone1", "gone2", "gone3", "gone4"];
    for custodians in [&gone[..], &ZONES, &ZONES] {
        bob.set_mode(Mode::SendOnly);
        bob.now = bob.now + millis(7_000);
        bob.shake_hands();
        bob.now = bob.now + millis(1_000);
        let welcome = authority.welcome(&bob.wires.dialled[bob.link.0 as usize], bob.time());
        let custodians = custodians.iter().map(|address| contact(address)).collect();
        bob.hear(Down::Welcome(pb::Welcome { custodians, ..welcome }));
        bob.set_mode(Mode::Offline);
    }
    bob.wires.unreachable = [&gone[..], &ZONES, &["authority"]].concat();
    let before = bob.wires.dialled.len();
    bob.set_mode(Mode::SendOnly);
    bob.wait(millis(120_000));
    let is_custodian = Vec::from_iter(bob.wires.dialled[before..].iter().map(|it| ZONES.contains(&&it[..])));
    assert!(
        is_custodian.contains(&false) && !is_custodian.windows(2).any(|pair| pair == [false, false]),
        "{:?}",
        &bob.wires.dialled[before..]
    );
}

#[test]
fn a_budget_is_not_spent_on_what_another_stale_relay_has_stored() {
    let (authority, mut alice, _, _) = pair();
    (0..2).for_each(|_| _ = alice.send_for(&["bob"], &[7; 12_000], HOUR));
    alice.wait(millis(20_000));
    let places =
        |submits: &[pb::Submit]| Vec::from_iter(submits.iter().map(|it| envelope(it).header().place.seq));
    for seq in 1..=2 {
        alice.device.set_budget(Some(5_000));
        alice.set_mode(Mode::SendOnly);
        alice.answer(Down::Welcome(authority.stale_welcome(alice.open_addresses()[0], EPOCH, alice.time())));
        alice.hear_directory(&authority);
        alice.answer_ping();
        alice.wait(millis(1_100));
        let submits = alice.submits();
        assert_eq!(places(&submits), [seq]);
        alice.stored(&submits);
        alice.set_mode(Mode::Offline);
    }
    alice.device.set_budget(Some(100_000));
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(places(&alice.submits()), [1, 2]);
}

#[test]
fn a_budget_is_not_done_by_what_was_asked_long_ago() {
    let mut authority = Authority::default();
    let (mut alice, names) =
        (Phone::join(&mut authority, "alice"), Vec::from_iter((0..40).map(|n| format!("p{n}"))));
    for name in &names {
        let peer = Phone::join(&mut authority, name);
        authority.grant(alice.device.id(), peer.device.id(), EPOCH);
    }
    alice.post(&authority);
    alice.send_for(&Vec::from_iter(names.iter().map(String::as_str)), b"order", HOUR);
    alice.post(&authority);
    let sync = |alice: &mut Phone, asked: &mut BTreeSet<_>| {
        alice.device.set_budget(Some(2_000));
        alice.device.fetch_outcomes();
        greet(alice, &authority, Mode::SendOnly);
        alice.answer_challenge(&authority);
        alice.hear(Down::Synced(pb::Synced {}));
        for frame in alice.answer_watches() {
            if let Up::Watch(watch @ pb::Watch { request: 1.., .. }) = frame {
                asked.extend(watch.grants);
            }
        }
        let is_done = alice.device.cut_short_by().is_none();
        alice.set_mode(Mode::Offline);
        is_done
    };
    assert!(!sync(&mut alice, &mut BTreeSet::new()));
    alice.wait(HOUR / 6);
    let mut asked = BTreeSet::new();
    assert!((0..100).any(|_| sync(&mut alice, &mut asked)));
    assert_eq!(asked.len(), names.len());
}
