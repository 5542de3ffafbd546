//! With failover on, a bundle is signed for only once the application has confirmed it.

use postern_device::{Event, Mode};
use postern_wire::Receipt;

use crate::stage::*;

/// Bob has had three bundles, and has confirmed two of them after his link closed.
fn confirmed_offline() -> (Authority, Phone) {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.set_failover(true).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    _ = ["1", "2", "3"].map(|text| alice.send(text));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post_on_link());
    assert_eq!(signed_for(&mut bob), []);
    bob.set_mode(Mode::Offline);
    let Event::Bundle(second) = bob.events().remove(1) else { panic!("no bundle") };
    bob.device.confirm(second.number).unwrap();
    bob.restart();
    (authority, bob)
}

pub(crate) fn signed_for(phone: &mut Phone) -> Vec<u64> {
    phone.receipts().receipts.iter().map(|it| Receipt::parse(it).unwrap().place.seq).collect()
}

#[test]
fn what_was_confirmed_offline_is_signed_for_before_the_mailbox_is_asked_for() {
    let (_, mut bob) = confirmed_offline();
    bob.set_mode(Mode::Collect);
    let said = bob.said();
    let collect = said.iter().position(|frame| matches!(frame, Up::Collect(_))).unwrap();
    assert!(said[..collect].iter().any(|frame| matches!(frame, Up::Acknowledge(_))));
}

#[test]
fn a_held_receipt_outlasts_a_link_that_never_answers_and_goes_once_on_one_that_does() {
    let (authority, mut bob) = confirmed_offline();
    bob.set_mode(Mode::Collect);
    bob.set_mode(Mode::Offline);
    for expected in [&[2][..], &[]] {
        bob.restart();
        bob.connect(&authority, Mode::Collect);
        assert_eq!(signed_for(&mut bob), expected);
        bob.verdict(CAUGHT_UP);
        assert_eq!(signed_for(&mut bob), []);
    }
}

#[test]
fn turning_failover_off_signs_for_nothing_beyond_a_held_receipts_position() {
    let (authority, mut bob) = confirmed_offline();
    bob.device.set_failover(false).unwrap();
    bob.connect(&authority, Mode::Collect);
    assert_eq!(signed_for(&mut bob), [2]);
}

#[test]
fn a_budget_pays_for_held_receipts_only_once_the_relay_serves() {
    let (authority, mut bob) = confirmed_offline();
    bob.device.set_budget(Some(5_000));
    bob.set_mode(Mode::Collect);
    let first_flight = &bob.wires.open[&bob.link];
    assert!(!first_flight.iter().any(|frame| matches!(frame, Up::Acknowledge(_) | Up::Collect(_))));
    bob.welcome(&authority, bob.link);
    let said = bob.drain().into_iter().filter(|frame| matches!(frame, Up::Acknowledge(_) | Up::Collect(_)));
    assert!(matches!(Vec::from_iter(said)[..], [Up::Acknowledge(_), Up::Collect(_)]));
}

#[test]
fn a_request_for_mail_names_what_is_stored_and_not_signed_for() {
    let (_, mut bob) = confirmed_offline();
    bob.set_mode(Mode::Collect);
    assert!(bob.said().iter().any(|frame| matches!(frame, Up::Collect(it) if it.kept_through == [3])));
}

/// truth-980. The new relay leaves those bundles out, so nothing else would bring their receipt.
#[test]
fn a_link_signs_for_what_it_has_named_though_a_dying_one_has_taken_the_receipt() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.set_failover(true).unwrap();
    alice.send("1");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let Event::Bundle(bundle) = bob.events().remove(0) else { panic!("no bundle") };
    bob.verdict(postern_device::Reason::NotWhole);
    bob.wait(millis(100));
    let (dying, rival) = (bob.link, bob.newest_link());
    assert_ne!(dying, rival);
    bob.link = rival;
    bob.shake_hands();
    assert!(bob.said().iter().any(|it| matches!(it, Up::Collect(it) if it.kept_through == [1])));

    bob.device.confirm(bundle.number).unwrap();
    bob.poll();
    bob.break_link(dying);
    bob.welcome(&authority, rival);
    assert_eq!(signed_for(&mut bob), [1]);
}
