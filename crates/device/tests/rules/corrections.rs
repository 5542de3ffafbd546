//! The network's time is set while a phone is away.

use std::time::Duration;

use postern_device::{Clocks, Config, Device, Mode, Outgoing, State};
use postern_wire::{BootId, BootTime, Entropy, Time, pb};

use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Returns the expiries of all that leaves the phone, from its first flight on.
fn expiries(phone: &mut Phone, authority: &Authority) -> Vec<Time> {
    phone.connect(authority, Mode::SendOnly);
    let submits = phone.submits();
    phone.stored(&submits);
    phone.set_mode(Mode::Offline);
    submits.iter().map(|submit| envelope(submit).header().expires_at).collect()
}

#[track_caller]
fn assert_near(times: &[Time], expected: &[Time]) {
    let is_near = |(time, expected): (&Time, &Time)| time.0.abs_diff(expected.0) < 100;
    assert!(
        times.len() == expected.len() && times.iter().zip(expected).all(is_near),
        "{times:?} is not {expected:?}"
    );
}

/// Alice has last heard a time that is off, while her wall clock is `wall_ahead` of the stage's.
fn alice_who_heard(ahead: Duration, wall_ahead: Duration) -> (Authority, Phone, Phone) {
    let (authority, mut alice, bob, _) = pair();
    alice.restart_on(
        alice.store.clone(),
        Clocks { wall: EPOCH + wall_ahead, boot: Some(BootId([2; 16])), ..clocks(alice.now) },
    );
    alice.booted_after = ahead;
    expiries(&mut alice, &authority);
    (authority, alice, bob)
}

#[test]
fn a_time_that_was_ahead_lengthens_no_validity() {
    let (authority, mut alice, mut bob) = alice_who_heard(HOUR, Duration::ZERO);
    let sent = ["1", "2"].map(|text| alice.send_for(&["bob"], text.as_bytes(), 10 * MINUTE));
    alice.wait(MINUTE);
    alice.booted_after = Duration::ZERO;
    alice.connect(&authority, Mode::SendOnly);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post_on_link());
    assert_near(
        &sent.map(|it| alice.device.sent(it.id).unwrap().unwrap().expires_at),
        &[EPOCH + 10 * MINUTE; 2],
    );
    assert_eq!(bob.story(), ["1", "2"]);
}

#[test]
fn nor_does_it_across_a_reboot() {
    let (authority, mut alice, _) = alice_who_heard(HOUR, Duration::ZERO);
    alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.booted_after = Duration::ZERO;
    alice.restart_on(
        alice.store.clone(),
        Clocks { boot: Some(BootId([3; 16])), ..clocks(BootTime::default()) },
    );
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + 10 * MINUTE]);
}

#[test]
fn a_time_that_was_behind_shortens_none() {
    let (authority, mut alice, _) = alice_who_heard(Duration::ZERO, HOUR);
    let sent = alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.wait(MINUTE);
    alice.booted_after = HOUR;
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + HOUR + 10 * MINUTE]);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_phone_that_may_have_stood_still_gains_no_time_and_hears_no_accepted() {
    let (authority, mut alice, _) = alice_who_heard(Duration::ZERO, Duration::ZERO);
    alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.booted_after = HOUR;
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    assert!(submits.iter().all(|submit: &pb::Submit| envelope(submit).wrapped_key().is_none()));
    alice.stored(&submits);
    alice.answer_watches();
    assert_eq!(alice.story(), ["expired"]);
}

#[test]
fn a_process_dates_by_the_correction_that_another_has_heard() {
    let (authority, mut alice, _) = alice_who_heard(HOUR, Duration::ZERO);
    let clocks = Clocks { boot: Some(BootId([2; 16])), ..clocks(alice.now) };
    let mut other =
        Device::open(Box::new(alice.store.clone()), Config::default(), Entropy::from_seed(1), clocks)
            .unwrap();
    alice.booted_after = Duration::ZERO;
    expiries(&mut alice, &authority);
    let outgoing = Outgoing { to: &["bob".into()], payload: b"", valid_for: MINUTE, idempotency_key: None };
    assert_near(&[other.send(alice.now, outgoing).unwrap().expires_at], &[EPOCH + MINUTE]);
}

#[test]
fn a_deadline_stays_where_it_is() {
    let (authority, mut alice, _) = alice_who_heard(HOUR, Duration::ZERO);
    alice.device.send_until(alice.now, &["bob".into()], b"", EPOCH + 2 * HOUR, None).unwrap();
    alice.booted_after = Duration::ZERO;
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + 2 * HOUR]);
}

#[test]
fn a_wrong_step_and_its_correction_cut_no_validity() {
    let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO, Duration::ZERO);
    let unjoined = postern_wire::DeviceId::parse(&authority.invite("carol").subject).unwrap();
    authority.grant(alice.device.id(), unjoined, EPOCH);
    expiries(&mut alice, &authority);
    let sent = alice.send_for(&["carol"], b"", 3 * HOUR);
    for ahead in [HOUR, Duration::ZERO] {
        alice.booted_after = ahead;
        expiries(&mut alice, &authority);
    }
    assert_near(&[alice.device.sent(sent.id).unwrap().unwrap().expires_at], &[sent.expires_at]);
}

#[test]
fn a_phone_whose_clocks_went_back_claims_no_close_time_for_what_it_queued() {
    let (authority, mut alice, _) = alice_who_heard(Duration::ZERO, Duration::ZERO);
    let sent = alice.send("1");
    alice.booted_after = MINUTE;
    alice.connect(&authority, Mode::SendOnly);
    let header = *envelope(&alice.submits()[0]).header();
    assert_eq!((header.queued_at(), header.expires_at), (None, sent.expires_at));
}
