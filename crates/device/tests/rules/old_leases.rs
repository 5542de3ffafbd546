//! A revoked relay still has the leases that it got before, and its key. The phone has not heard of the revocation.

use std::time::Duration;

use postern_device::{Clocks, Mode, State};
use postern_wire::{BootId, Nonce, Time, pb};

use crate::stage::*;

fn replay(phone: &mut Phone, authority: &Authority, time: Time) {
    phone.answer(Down::Welcome(authority.welcome("north", time)));
    phone.hear_directory(authority);
    for later in 1..4 {
        phone.verdict(CAUGHT_UP);
        phone.hear(Down::Welcome(authority.welcome("north", time + millis(500 * later))));
    }
    phone.verdict(CAUGHT_UP);
}

#[test]
fn no_run_of_old_leases_makes_a_phone_caught_up() {
    for (away, age) in [(HOUR, HOUR), (8 * HOUR, millis(120_000)), (millis(30_000), millis(12_000))] {
        for wall_after_reboot in [None, Some(EPOCH + away), Some(Time(0)), Some(EPOCH + 99 * HOUR)] {
            let (authority, _, mut bob, _) = pair();
            bob.wait(away);
            if let Some(wall) = wall_after_reboot {
                bob.restart_on(bob.store.clone(), Clocks { now: bob.now, wall, boot: Some(BootId([2; 16])) });
            }
            bob.set_mode(Mode::Collect);
            let then = bob.time().before(age);
            replay(&mut bob, &authority, then);
            bob.wait(millis(2_000));
            assert_eq!(bob.story(), ["checkpoint_stale"]);
            bob.welcome(&authority, bob.newest_link());
            bob.verdict(CAUGHT_UP);
            assert_eq!(bob.story(), ["CaughtUp"]);
        }
    }
}

#[test]
fn a_lease_that_answers_another_challenge_proves_nothing() {
    let (authority, _, mut bob, _) = pair();
    bob.wait(HOUR);
    bob.set_mode(Mode::Collect);
    replay(&mut bob, &authority, EPOCH);
    bob.hear(Down::Welcome(authority.proof(Nonce([7; 16]), "north", EPOCH)));
    assert_eq!(bob.story(), [""; 0]);
}

#[test]
fn a_phone_whose_clock_is_ahead_takes_the_proven_time_before_it_judges_a_bundle() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.booted_after = 24 * HOUR;
    bob.connect(&authority, Mode::SendOnly);
    bob.set_mode(Mode::Offline);
    bob.booted_after = Duration::ZERO;
    alice.send("1");
    bob.set_mode(Mode::Collect);
    bob.answer(Down::Welcome(authority.welcome("north", EPOCH)));
    bob.hear_all(alice.post(&authority));
    assert!(bob.answer_challenge(&authority));
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), ["1", "CaughtUp"]);
}

#[test]
fn a_phone_whose_clocks_agree_with_the_relay_sends_no_challenge() {
    let (authority, _, mut bob, _) = pair();
    for boot in [1, 2] {
        bob.wait(8 * HOUR);
        bob.restart_on(bob.store.clone(), Clocks { boot: Some(BootId([boot; 16])), ..clocks(bob.now) });
        bob.set_mode(Mode::Collect);
        bob.answer(Down::Welcome(authority.welcome("north", bob.time().before(millis(1_000)))));
        assert!(!bob.answer_challenge(&authority));
        bob.set_mode(Mode::Offline);
    }
}

#[test]
fn a_verdict_on_a_link_that_has_lasted_needs_a_new_lease() {
    let (authority, _, mut bob, _) = pair();
    bob.connect(&authority, Mode::Collect);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), ["CaughtUp"]);
    bob.now = bob.now + millis(120_000);
    bob.set_mode(Mode::Collect);
    let said = bob.verdict(CAUGHT_UP);
    assert!(matches!(said[0], Up::Hello(pb::Hello { card: None, .. })));
    assert_eq!(bob.story(), [""; 0]);
    bob.hear(Down::Welcome(authority.welcome("north", bob.time())));
    assert_eq!(bob.story(), ["CaughtUp"]);
}

#[test]
fn what_only_a_stale_relay_called_stored_is_sent_again() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.wait(millis(600_000));
    let sent = alice.send("1");
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, alice.time())));
    let submits = alice.submits();
    alice.stored(&submits);
    assert_eq!((alice.story(), alice.state(sent)), (vec!["accepted".into()], State::Accepted));
    assert!(alice.open_addresses().len() > 1, "it looks for a relay with a fresh lease");

    alice.restart();
    alice.send("2");
    let parcels = alice.post(&authority);
    assert_eq!(alice.story(), ["accepted"]);
    assert!(alice.post(&authority).is_empty());
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1", "2"]);
}

#[test]
fn a_fresh_lease_on_the_same_link_confirms_it() {
    for (was_stale, is_renewed) in [(true, true), (false, true), (false, false)] {
        let (authority, mut alice, _, _) = pair();
        alice.connect(&authority, Mode::SendOnly);
        alice.now = alice.now + millis(120_000);
        if was_stale {
            alice.hear(Down::Welcome(authority.stale_welcome("north", EPOCH, alice.time())));
        }
        let sent = alice.send("1");
        let submits = alice.submits();
        alice.stored(&submits);
        assert_eq!(alice.state(sent), State::Accepted);
        alice.wait(millis(if was_stale { 2_500 } else { 0 }));
        assert!(alice.said().iter().any(|frame| matches!(frame, Up::Hello(_))));
        if is_renewed {
            alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
        }
        alice.set_mode(Mode::Offline);
        assert_eq!(alice.post(&authority).len(), usize::from(!is_renewed));
    }
}

#[test]
fn what_waits_for_a_lease_does_not_greet_a_doubted_relay_once_each_round_trip() {
    let (authority, mut alice, _, _) = pair();
    alice.wait(millis(600_000));
    alice.send("1");
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, alice.time())));
    let submits = alice.submits();
    alice.stored(&submits);
    let doubted = Down::Welcome(authority.welcome("north", EPOCH));
    alice.hear(doubted.clone());
    let challenge = alice.said().into_iter().find_map(|frame| match frame {
        Up::Hello(hello) => Nonce::parse(&hello.challenge).ok(),
        _ => None,
    });
    // The proof has to wait for the relay's next lease.
    for _ in 0..5 {
        alice.hear(doubted.clone());
        assert!(!alice.said().iter().any(|frame| matches!(frame, Up::Hello(_))));
    }
    alice.hear(Down::Welcome(authority.proof(challenge.unwrap(), "north", alice.time())));
    alice.set_mode(Mode::Offline);
    assert!(alice.post(&authority).is_empty(), "the proof confirms what was stored");
}

#[test]
fn a_stale_relay_cannot_end_an_edge() {
    let (authority, mut alice, _, _) = pair();
    alice.wait(millis(600_000));
    alice.send("1");
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, alice.time())));
    let submit = alice.submits().remove(0);
    alice.refuse(&submit, pb::Reason::EdgeRevoked, 0);
    alice.set_mode(Mode::Offline);
    assert_eq!(alice.post(&authority).len(), 1);
}

#[test]
fn a_relay_that_shows_no_lease_again_is_asked_once_and_then_left() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send_for(&["carol"], b"", HOUR);
    let mut hellos = 0;
    alice.said();
    for _ in 0..200 {
        alice.wait(millis(100));
        hellos += alice.drain().iter().filter(|frame| matches!(frame, Up::Hello(_))).count();
    }
    assert_eq!(hellos, 1);
    assert!(alice.open_addresses().len() > 1);
}

#[test]
fn a_slow_answer_lets_no_fast_wall_clock_set_the_time() {
    let (authority, mut alice, _, _) = pair();
    let wall = alice.time() + millis(7_000);
    alice.restart_on(alice.store.clone(), Clocks { now: alice.now, wall, boot: Some(BootId([2; 16])) });
    alice.set_mode(Mode::Collect);
    alice.shake_hands();
    alice.now = alice.now + millis(5_000);
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
    assert!(alice.answer_challenge(&authority));
}

#[test]
fn a_proof_that_waited_in_the_socket_dates_nothing_where_it_overturns_the_count() {
    let (authority, mut alice, _, _) = pair();
    alice.booted_after = HOUR;
    alice.connect(&authority, Mode::SendOnly);
    alice.set_mode(Mode::Offline);
    alice.booted_after = Duration::ZERO;
    alice.set_mode(Mode::Collect);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.now = alice.now + millis(7_000);
    let signed_at = alice.time().before(millis(7_000));
    let Some(Up::Hello(hello)) = alice.drain().into_iter().rfind(|it| matches!(it, Up::Hello(_))) else {
        panic!()
    };
    alice.hear(Down::Welcome(authority.proof(Nonce::parse(&hello.challenge).unwrap(), "north", signed_at)));
    assert!(!alice.device.knows_time());
}

#[test]
fn the_second_relay_that_is_doubted_gets_as_long_as_a_slow_authority_takes() {
    let (authority, _, mut bob, _) = pair();
    crate::bad_days::power_on(&mut bob, HOUR, EPOCH + 2 * HOUR, 2);
    bob.set_mode(Mode::Collect);
    for wait in [2_000, 5_000] {
        bob.link = bob.newest_link();
        bob.answer(Down::Welcome(authority.welcome(&bob.wires.dialled[bob.link.0 as usize], bob.time())));
        bob.wait(millis(wait));
    }
    assert_eq!(bob.open_addresses().len(), 1, "it looks for a third");
    assert!(bob.answer_challenge(&authority));
    bob.hear_directory(&authority);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.device.status().delay, None);
}
