//! Sending again by a device that has not heard of a change, or that a rescue has made forget it.

use postern_device::{Error, Event, FileState, Mode, Resend, Sent, State, Store};

use crate::bad_days::power_on;
use crate::file_budgets::{file_states, post_without_files, send_files};
use crate::orders::{order, states};
use crate::stage::*;

/// Returns what the relays get.
fn settle(authority: &Authority, phone: &mut Phone) -> Vec<Down> {
    let mut post = |_| {
        phone.wait(millis(5_000));
        phone.post(authority)
    };
    (0..3).flat_map(&mut post).collect()
}

fn resend(phone: &mut Phone, sent: Sent, terms: Resend) -> Result<Sent, Error> {
    phone.device.resend(phone.now, sent.id, terms)
}

fn rescue(phone: &mut Phone, is_lost: impl Fn(&[u8]) -> bool) {
    phone.store.lose(|key| key == b"S" || is_lost(key));
    phone.restart();
}

#[test]
fn a_revocation_that_the_sender_hears_of_only_after_the_resend_ends_the_new_bundle() {
    for is_forgotten in [false, true] {
        let (mut authority, mut alice, _, grant) = pair();
        let sent = alice.send("The codes");
        alice.wait(2 * HOUR);
        settle(&authority, &mut alice);
        authority.regrant(grant, alice.time(), alice.time());
        if is_forgotten {
            settle(&authority, &mut alice);
            rescue(&mut alice, |_| false);
        }
        alice.wait(HOUR);
        let again = resend(&mut alice, sent, Resend::default()).unwrap();
        if !is_forgotten {
            // Relays refuse it on the old grant.
            alice.connect(&authority, Mode::SendOnly);
            alice.set_mode(Mode::Offline);
        }
        assert!(settle(&authority, &mut alice).is_empty(), "forgotten: {is_forgotten}");
        assert_eq!(resend(&mut alice, again, Resend::default()), Err(Error::ENDED_BY_REVOCATION));
        resend(&mut alice, again, Resend { despite_revocation: true, ..Resend::default() }).unwrap();
        assert_eq!(settle(&authority, &mut alice).len(), 1);
    }
}

#[test]
fn an_order_stays_unsent_for_a_member_whom_the_resend_cannot_reach() {
    let (mut authority, mut alice, _, to_bob) = pair();
    authority.name_missions(to_bob, &["ridge"]);
    let [to_carol, _] = ["carol", "dave"].map(|name| {
        let member = Phone::join(&mut authority, name).device.id();
        let grant = authority.grant(alice.device.id(), member, EPOCH);
        authority.name_missions(grant, &["ridge"]);
        grant
    });
    alice.post(&authority);
    let sent = order(&mut alice, b"Hold the bridge");
    alice.wait(2 * HOUR);
    settle(&authority, &mut alice);
    alice.device.discard_unsent(sent.id, &["dave".into()]).unwrap();
    authority.hold(to_carol, true);
    settle(&authority, &mut alice);

    let both = ["bob", "carol"].map(String::from);
    assert_eq!(resend(&mut alice, sent, Resend { to: &both, ..Resend::default() }).ok(), None);
    let first = resend(&mut alice, sent, Resend::default()).unwrap();
    assert_eq!(resend(&mut alice, sent, Resend::default()), Ok(first));
    assert_eq!(states(&mut alice, first), ["bob queued"]);
    authority.hold(to_carol, false);
    settle(&authority, &mut alice);
    let second = resend(&mut alice, sent, Resend::default()).unwrap();
    assert_eq!(states(&mut alice, second), ["carol queued"]);
}

fn file_ends(phone: &mut Phone) -> Vec<(u16, FileState)> {
    let end = |event| match event {
        Event::FileDelivery(it) if it.outcome.is_some() => Some((it.index, it.state)),
        _ => None,
    };
    phone.events().into_iter().filter_map(end).collect()
}

#[test]
fn a_rescue_tells_of_the_files_that_it_gives_up() {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 2, 3_000);
    post_without_files(&authority, &mut alice);
    rescue(&mut alice, |_| false);
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Unknown; 2]);
    assert_eq!(file_ends(&mut alice), [(0, FileState::Unknown), (1, FileState::Unknown)]);
}

#[test]
fn a_rescue_counts_only_the_whole_files_of_an_unsent_bundle() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 2, 3_000);
    let first = alice.store.keys().unwrap().into_iter().find(|it| it.starts_with(b"#s"));
    rescue(&mut alice, |key| Some(key) == first.as_deref());
    assert_eq!(file_ends(&mut alice), [(0, FileState::Unknown), (1, FileState::Unknown)]);
    assert_eq!(Vec::from_iter(alice.device.unsent().unwrap().into_iter().map(|it| it.files)), [1]);
    alice.post(&authority);
    let again = resend(&mut alice, sent, Resend::default()).unwrap();

    // Both ends hear of the one that is lost.
    bob.connect(&authority, Mode::Collect);
    bob.hear(post_without_files(&authority, &mut alice));
    alice.connect(&authority, Mode::SendOnly);
    let fences = crate::custodians_word::answer(&mut alice, crate::custodians_word::vouched(true));
    alice.restart();
    alice.post(&authority);
    let lost = fences.iter().map(|it| (it.file_fault(), &it.bundle));
    let listed = bob.device.files().unwrap();
    let states = file_states(&mut alice, again, "bob");
    let index = states.iter().position(|it| *it == FileState::Damaged).unwrap();
    assert_eq!((listed.len(), states[1 - index]), (2, FileState::Accepted));
    assert_eq!(Vec::from_iter(lost), [(postern_wire::pb::FileFault::Damaged, &listed[index].id.to_bytes())]);
}

#[test]
fn what_was_written_after_a_reboot_for_a_replaced_phone_goes_on_request() {
    let (mut authority, mut alice, _, grant) = pair();
    let new_phone = Phone::join(&mut authority, "bob");
    authority.replace(grant, new_phone.device.id(), alice.time() + millis(30_000));
    let time = alice.time() + millis(60_000);
    power_on(&mut alice, time - EPOCH, time, 2);
    let sent = alice.send("We need a doctor");
    alice.set_mode(Mode::SendOnly);
    alice.shake_hands();
    // They come together, so nothing is submitted on the old grant.
    let welcome = Down::Welcome(authority.welcome("north", alice.time()));
    alice.hear_all([welcome, authority.directory(), Down::Synced(postern_wire::pb::Synced {})]);
    alice.set_mode(Mode::Offline);
    assert!(settle(&authority, &mut alice).is_empty());
    assert_eq!(alice.state(sent), State::InDoubt);
    // Another reboot takes nothing from what the device has learnt.
    let time = alice.time() + millis(60_000);
    power_on(&mut alice, time - EPOCH, time, 3);
    resend(&mut alice, sent, Resend { despite_revocation: true, ..Resend::default() }).unwrap();
    assert_eq!(settle(&authority, &mut alice).len(), 1);
}
