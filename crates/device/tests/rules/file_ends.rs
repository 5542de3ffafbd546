//! Every file comes to an end at its sender, whatever a relay has dropped or refused on the way.

use postern_device::{Cancelled, FileState, Mode, Reason, Sent};
use postern_wire::{Lane, Receipt, pb};

use crate::custodians_word::{answer, answer_of, cancel, questions, vouched};
use crate::file_budgets::{file_states, post_without_files, send_files};
use crate::stage::*;

/// Bob has read of two files, and is still collecting.
fn expecting() -> (Authority, Phone) {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 2, 10);
    let bundle = post_without_files(&authority, &mut alice);
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    bob.verdict(Reason::Unspecified);
    (authority, bob)
}

fn decline_one(bob: &mut Phone) {
    let number = bob.device.files().unwrap()[0].number;
    bob.device.remove_file(number).unwrap();
    bob.poll();
    assert!(signs_for_a_file(&bob.drain()));
}

fn signs_for_a_file(frames: &[Up]) -> bool {
    frames.iter().any(|frame| match frame {
        Up::Acknowledge(list) => {
            list.receipts.iter().any(|it| Receipt::parse(it).unwrap().lane == Lane::Files)
        }
        _ => false,
    })
}

#[test]
fn a_receipt_from_before_the_collect_is_repeated_behind_it() {
    let (authority, mut bob) = expecting();
    bob.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::SendOnly);
    decline_one(&mut bob);
    bob.set_mode(Mode::Collect);
    let said = bob.drain();
    let collect = said.iter().position(|it| matches!(it, Up::Collect(_))).unwrap();
    assert!(signs_for_a_file(&said[collect..]));
}

#[test]
fn a_superseded_link_that_collects_again_repeats_its_receipts_and_its_wishes() {
    let (_, mut bob) = expecting();
    bob.verdict(Reason::Superseded);
    decline_one(&mut bob);
    bob.set_mode(Mode::Collect);
    assert!(bob.verdict(Reason::Unspecified).iter().any(|it| matches!(it, Up::Collect(_))));
    let said = bob.drain();
    assert!(signs_for_a_file(&said));
    assert!(said.iter().any(|it| matches!(it, Up::Fetch(fetch) if fetch.files.len() == 1)));
}

/// With the questions for the bundle and for its file, both of which were accepted.
fn cancelling() -> (Authority, Phone, Sent, [pb::Cancel; 2]) {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    post_without_files(&authority, &mut alice);
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(cancel(&mut alice, sent), Cancelled::Pending);
    let mut asked = questions(&mut alice);
    asked.sort_by_key(|it| it.bundle != sent.id.0[..]);
    (authority, alice, sent, asked.try_into().unwrap())
}

fn suspended() -> pb::CancelAnswer {
    pb::CancelAnswer { refusal: Reason::Suspended.into(), ..Default::default() }
}

fn in_both_orders(to_bundle: pb::CancelAnswer, check: impl Fn(&Authority, &mut Phone, Sent)) {
    for first in 0..2 {
        let (authority, mut alice, sent, [bundle, file]) = cancelling();
        let mut answers = [(bundle, to_bundle.clone()), (file, suspended())];
        answers.rotate_left(first);
        alice.hear_all(
            answers.map(|(asked, it)| Down::CancelAnswer(pb::CancelAnswer { cancel: Some(asked), ..it })),
        );
        alice.wait(millis(1_000));
        answer(&mut alice, suspended());
        check(&authority, &mut alice, sent);
    }
}

fn state_once_resumed(authority: &Authority, alice: &mut Phone, sent: Sent) -> FileState {
    alice.restart();
    alice.connect(authority, Mode::SendOnly);
    answer(alice, vouched(true));
    file_states(alice, sent, "bob")[0]
}

#[test]
fn a_blocked_bundles_file_ends_though_its_own_cancellation_was_refused() {
    in_both_orders(vouched(false), |authority, alice, sent| {
        assert_eq!(answer_of(alice, sent), Cancelled::Maybe);
        assert_eq!(state_once_resumed(authority, alice, sent), FileState::Cancelled);
    });
}

#[test]
fn so_does_the_file_of_a_bundle_that_an_unanswered_request_may_have_blocked() {
    let (authority, mut alice, sent, _) = cancelling();
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    answer(&mut alice, suspended());
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Unknown);
    assert_eq!(state_once_resumed(&authority, &mut alice, sent), FileState::Cancelled);
}

#[test]
fn a_barred_cancellation_stops_no_file_later() {
    in_both_orders(suspended(), |authority, alice, sent| {
        assert_eq!(answer_of(alice, sent), Cancelled::Barred);
        assert_eq!(state_once_resumed(authority, alice, sent), FileState::Accepted);
    });
}
