//! Bundles that replace each other before they leave, and those that expire there.

use std::time::Duration;

use postern_device::{Draft, Error, Expiry, Mode, Recipients, Sent, State};
use postern_wire::pb;

use crate::custodians_word::{answer, questions};
use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

fn try_report(phone: &mut Phone, to: &str, key: &str, text: &str) -> Result<Sent, Error> {
    let to = [to.to_owned()];
    let plain = Draft::new(Recipients::Names(&to), text.as_bytes(), Expiry::After(HOUR));
    let sent = phone.device.send(phone.now, Draft { latest: Some(key), ..plain });
    phone.poll();
    sent
}

pub(crate) fn report(phone: &mut Phone, text: &str) -> Sent {
    try_report(phone, "bob", "position", text).unwrap()
}

fn with_last_position(last: u64) -> pb::CancelAnswer {
    pb::CancelAnswer { never_handed: true, last_position: Some(last), ..Default::default() }
}

fn read(bob: &mut Phone, authority: &Authority, parcels: Vec<Down>) -> Vec<String> {
    bob.connect(authority, Mode::Collect);
    bob.events();
    bob.hear_all(parcels);
    bob.story()
}

#[test]
fn only_the_last_value_of_each_key_leaves_and_in_its_turn() {
    let (authority, mut alice, mut bob, _) = pair();
    let first = report(&mut alice, "at 1");
    alice.send("hello");
    alice.restart();
    let second = report(&mut alice, "at 2");
    try_report(&mut alice, "bob", "battery", "low").unwrap();
    report(&mut alice, "at 3");
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(answer(&mut alice, with_last_position(0)).len(), 1);
    let parcels = alice.post_on_link();
    assert_eq!([first, second].map(|it| alice.state(it)), [State::Superseded; 2]);
    assert!(alice.device.unsent().unwrap().is_empty());
    assert_eq!(read(&mut bob, &authority, parcels), ["hello", "low", "at 3"]);
}

#[test]
fn a_value_for_one_recipient_replaces_none_for_another() {
    let (mut authority, mut alice, ..) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    let sent = [report(&mut alice, "at 1"), try_report(&mut alice, "carol", "position", "at 2").unwrap()];
    alice.post(&authority);
    assert_eq!(sent.map(|it| alice.state(it)), [State::Accepted; 2]);
}

#[test]
fn it_is_unknown_where_another_copy_of_the_phone_may_have_sent_it() {
    let unproven = pb::CancelAnswer { never_handed: false, ..with_last_position(0) };
    for word in [with_last_position(1), unproven] {
        let (authority, mut alice, ..) = pair();
        let sent = ["at 1", "at 2", "at 3"].map(|it| report(&mut alice, it));
        alice.connect(&authority, Mode::SendOnly);
        answer(&mut alice, word);
        alice.post_on_link();
        assert_eq!(sent.map(|it| alice.state(it)), [State::Unknown, State::Unknown, State::Accepted]);
    }
}

/// truth-1400. The original has replaced the battery's level, and so has sent the position under the edge's first number.
#[test]
fn a_number_that_this_store_has_given_to_a_value_hides_no_other_copys_bundle() {
    for is_replaced_afterwards in [false, true] {
        let (authority, mut alice, ..) = pair();
        alice.post(&authority);
        try_report(&mut alice, "bob", "battery", "low").unwrap();
        let first = report(&mut alice, "at 1");
        if is_replaced_afterwards {
            alice.leaves_marks_to_test = true;
            alice.connect(&authority, Mode::SendOnly);
            let sought = |it| if let Up::GiveUps(it) = it { Some(it) } else { None };
            let mut answer = alice.drain().into_iter().find_map(sought).unwrap();
            answer.give_ups.truncate(1);
            alice.hear(Down::GiveUps(answer));
            alice.set_mode(Mode::Offline);
            alice.restart();
            alice.leaves_marks_to_test = false;
        }
        report(&mut alice, "at 2");
        alice.connect(&authority, Mode::SendOnly);
        answer(&mut alice, with_last_position(1));
        alice.post_on_link();
        assert_eq!(alice.state(first), State::Unknown, "{is_replaced_afterwards}");
    }
}

/// truth-1402.
#[test]
fn a_backup_that_knows_of_its_restore_does_not_call_superseded_what_a_newer_one_may_send() {
    let (authority, mut alice, ..) = pair();
    alice.post(&authority);
    let first = report(&mut alice, "at 1");
    alice.restore(alice.store.evident_copy());
    report(&mut alice, "at 2");
    alice.connect(&authority, Mode::SendOnly);
    answer(&mut alice, with_last_position(0));
    alice.post_on_link();
    assert_eq!(alice.state(first), State::Unknown);
}

#[test]
fn a_value_behind_one_that_nothing_has_replaced_is_superseded_all_the_same() {
    let (authority, mut alice, mut bob, _) = pair();
    try_report(&mut alice, "bob", "battery", "low").unwrap();
    let [first, _] = ["at 1", "at 2"].map(|it| report(&mut alice, it));
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(answer(&mut alice, with_last_position(0)).len(), 1);
    let parcels = alice.post_on_link();
    assert_eq!(alice.state(first), State::Superseded);
    assert_eq!(read(&mut bob, &authority, parcels), ["low", "at 2"]);
}

#[test]
fn a_backup_does_not_send_what_its_original_has_called_superseded() {
    let (authority, mut alice, ..) = pair();
    let first = report(&mut alice, "at 1");
    let backup = alice.store.snapshot();
    report(&mut alice, "at 2");
    let marks = |alice: &mut Phone| {
        let lists =
            alice.drain().into_iter().filter_map(|it| if let Up::GiveUps(it) = it { Some(it) } else { None });
        Vec::from_iter(lists.flat_map(|it| it.give_ups))
    };
    alice.connect(&authority, Mode::SendOnly);
    let asked = questions(&mut alice).remove(0);
    alice.leaves_marks_to_test = true;
    alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel: Some(asked), ..with_last_position(0) }));
    let kept = marks(&mut alice).remove(0);
    assert!(kept.is_for_value);
    assert_eq!(alice.state(first), State::Queued);

    alice.restore(backup);
    alice.connect(&authority, Mode::SendOnly);
    let sought = marks(&mut alice).remove(0);
    assert_eq!(sought.mark, kept.mark);
    alice.hear(Down::GiveUps(pb::GiveUps {
        give_ups: vec![pb::GiveUp { is_kept: true, ..sought }],
        slips: None,
    }));
    alice.leaves_marks_to_test = false;
    assert!(alice.submits().is_empty());
    alice.poll();
    assert_eq!(alice.state(first), State::Unknown);
}

#[test]
fn on_a_link_each_value_goes_at_once() {
    let (authority, mut alice, ..) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.leaves_marks_to_test = true;
    let sent = ["at 1", "at 2"].map(|it| report(&mut alice, it));
    alice.post_on_link();
    assert_eq!(sent.map(|it| alice.state(it)), [State::Accepted; 2]);
}

#[test]
fn a_blank_or_long_key_is_refused() {
    let (_, mut alice, ..) = pair();
    for key in [" ".into(), "é".repeat(65)] {
        assert!(matches!(try_report(&mut alice, "bob", &key, "at 1"), Err(Error::BadInput(_))));
    }
    try_report(&mut alice, "bob", &"é".repeat(64), "at 1").unwrap();
}

/// Returns the parcels that an SOS behind a hundred expired bundles takes, and what its recipient is told.
fn sos_behind_expired(authority: &Authority, alice: &mut Phone, bob: &mut Phone) -> (usize, Vec<String>) {
    for _ in 0..100 {
        alice.send_for(&["bob"], b"position", MINUTE);
        alice.wait(MINUTE / 6);
    }
    alice.wait(2 * MINUTE);
    bob.wait(20 * MINUTE);
    alice.send("SOS");
    let parcels = alice.post(authority);
    (parcels.len(), read(bob, authority, parcels))
}

#[test]
fn one_header_and_one_notice_stand_for_all_that_has_expired_on_the_phone() {
    let (authority, mut alice, mut bob, _) = pair();
    assert_eq!(
        sos_behind_expired(&authority, &mut alice, &mut bob),
        (2, vec!["100 expired".into(), "SOS".into()])
    );
}

#[test]
fn no_header_stands_for_a_bundle_that_is_still_valid() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("lasting");
    let (_, told) = sos_behind_expired(&authority, &mut alice, &mut bob);
    assert_eq!((&told[0][..], &told[told.len() - 1][..]), ("lasting", "SOS"));
}
