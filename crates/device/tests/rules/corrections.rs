//! The network's time is set while a phone is away.

use std::time::Duration;

use postern_device::{Clocks, Config, Device, Event, Mode, Outgoing, State};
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

/// Alice has last heard a time that is that far ahead of the stage's.
fn alice_who_heard(ahead: Duration) -> (Authority, Phone, Phone) {
    let (authority, mut alice, bob, _) = pair();
    alice.restart_on(alice.store.clone(), Clocks { boot: Some(BootId([2; 16])), ..clocks(alice.now) });
    alice.booted_after = ahead;
    expiries(&mut alice, &authority);
    (authority, alice, bob)
}

#[test]
fn a_time_that_was_ahead_lengthens_no_validity_and_applications_see_utc() {
    let (mut authority, mut alice, mut bob) = alice_who_heard(HOUR);
    let sent = ["1", "2"].map(|text| alice.send_for(&["bob"], text.as_bytes(), 10 * MINUTE));
    alice.wait(MINUTE);
    (authority.utc_offset, bob.booted_after) = (HOUR, HOUR);
    alice.connect(&authority, Mode::SendOnly);
    bob.connect(&authority, Mode::Collect);
    bob.answer_challenge(&authority);
    bob.hear_all(alice.post_on_link());
    let mut ends = Vec::from_iter(sent.map(|it| alice.device.sent(it.id).unwrap().unwrap().expires_at));
    ends.extend(alice.device.outbox().unwrap().iter().map(|it| it.sent.expires_at));
    for event in bob.events() {
        if let Event::Bundle(bundle) = event {
            ends.extend([bundle.expires_at, bundle.sent_at.unwrap() + 10 * MINUTE]);
        }
    }
    ends.push(alice.send_for(&["bob"], b"3", 9 * MINUTE).expires_at);
    assert_near(&ends, &[EPOCH + 10 * MINUTE; 9]);
    alice.restart_on(alice.store.clone(), Clocks { boot: Some(BootId([2; 16])), ..clocks(alice.now) });
    assert_near(&[alice.device.time(alice.now).unwrap()], &[EPOCH + MINUTE]);
}

#[test]
fn a_count_that_was_ahead_dates_nothing_in_the_future() {
    let (authority, mut alice, _) = alice_who_heard(HOUR);
    alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.booted_after = Duration::ZERO;
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + 10 * MINUTE]);
}

#[test]
fn nor_does_it_across_a_reboot() {
    let (authority, mut alice, _) = alice_who_heard(HOUR);
    alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.booted_after = Duration::ZERO;
    alice.restart_on(
        alice.store.clone(),
        Clocks { boot: Some(BootId([3; 16])), ..clocks(BootTime::default()) },
    );
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + 10 * MINUTE]);
}

/// The phone's wall clock was as wrong as the network's.
#[test]
fn a_time_that_was_behind_shortens_none() {
    let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    let sent = alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.wait(MINUTE);
    (alice.booted_after, authority.stepped) = (HOUR, HOUR);
    assert_near(&expiries(&mut alice, &authority), &[EPOCH + HOUR + 10 * MINUTE]);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_step_counts_only_as_far_as_it_is_both_signed_and_seen() {
    // An outage that the phone has counted through, one that hid a lag, and a pause of the phone beside a step.
    for (signed, seen, gained) in [(60, 0, 0), (60, 20, 20), (20, 60, 20)] {
        let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO);
        alice.send_for(&["bob"], b"", 3 * HOUR);
        alice.wait(MINUTE);
        (authority.stepped, alice.booted_after) = (signed * MINUTE, seen * MINUTE);
        let expiry = EPOCH + 3 * HOUR + gained * MINUTE;
        let expiry = if seen > signed { postern_wire::unsure_time(expiry) } else { expiry };
        assert_near(&expiries(&mut alice, &authority), &[expiry]);
    }
}

#[test]
fn a_phone_that_may_have_stood_still_gains_no_time_and_hears_no_accepted() {
    let (authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    alice.send_for(&["bob"], b"", 10 * MINUTE);
    alice.booted_after = HOUR;
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    assert!(submits.iter().all(|submit: &pb::Submit| envelope(submit).wrapped_key().is_none()));
    alice.stored(&submits);
    alice.answer_watches();
    assert_eq!(alice.story(), ["in_doubt"]);
}

#[test]
fn a_process_dates_by_the_correction_that_another_has_heard() {
    let (mut authority, mut alice, _) = alice_who_heard(HOUR);
    let clocks = Clocks { boot: Some(BootId([2; 16])), ..clocks(alice.now) };
    let mut other =
        Device::open(Box::new(alice.store.clone()), Config::default(), Entropy::from_seed(1), clocks)
            .unwrap();
    (alice.booted_after, authority.stepped, authority.utc_offset) = (2 * HOUR, HOUR, 2 * HOUR);
    expiries(&mut alice, &authority);
    let outgoing = Outgoing { to: &["bob".into()], payload: b"", valid_for: MINUTE, idempotency_key: None };
    assert_near(&[other.send(alice.now, outgoing).unwrap().expires_at], &[EPOCH + MINUTE]);
}

#[test]
fn a_deadline_stays_where_it_is_in_utc() {
    let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    let mut send = |authority: &Authority, ahead| {
        alice.device.send_until(alice.now, &["bob".into()], b"", EPOCH + 2 * HOUR, None).unwrap();
        alice.booted_after = ahead;
        expiries(&mut alice, authority)
    };
    authority.stepped = HOUR;
    assert_near(&send(&authority, HOUR), &[EPOCH + 2 * HOUR]);
    authority.utc_offset = HOUR;
    // It is queued before the phone has heard of the offset, and then after.
    assert_near(&send(&authority, HOUR), &[EPOCH + 3 * HOUR]);
    assert_near(&send(&authority, HOUR), &[EPOCH + 3 * HOUR]);
}

#[test]
fn a_wrong_step_and_its_correction_cut_no_validity() {
    let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    let unjoined = postern_wire::DeviceId::parse(&authority.invite("carol").subject).unwrap();
    authority.grant(alice.device.id(), unjoined, EPOCH);
    expiries(&mut alice, &authority);
    let sent = alice.send_for(&["carol"], b"", 3 * HOUR);
    for offset in [Duration::ZERO, HOUR] {
        (alice.booted_after, authority.stepped, authority.utc_offset) = (HOUR, HOUR, offset);
        expiries(&mut alice, &authority);
    }
    assert_near(&[alice.device.sent(sent.id).unwrap().unwrap().expires_at], &[sent.expires_at]);
}

#[test]
fn a_phone_whose_clocks_went_back_claims_no_close_time_for_what_it_queued() {
    let (authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    let sent = alice.send("1");
    alice.booted_after = MINUTE;
    alice.connect(&authority, Mode::SendOnly);
    let header = *envelope(&alice.submits()[0]).header();
    assert_eq!((header.queued_at(), header.expires_at), (None, postern_wire::unsure_time(sent.expires_at)));
}

/// Every machine is off for an hour, and boots with the time of its shutdown. Alice counts on meanwhile.
#[test]
fn a_revocation_by_a_time_that_is_behind_frees_nothing_that_was_queued_before_it() {
    for (is_corrected, has_rebooted) in [(false, false), (true, false), (true, true)] {
        let (mut authority, mut alice, _, grant) = pair();
        let shutdown = alice.time();
        if has_rebooted {
            alice
                .restart_on(alice.store.clone(), Clocks { boot: Some(BootId([2; 16])), ..clocks(alice.now) });
        }
        alice.wait(HOUR);
        let before = alice.send_for(&["bob"], b"before", 3 * HOUR);
        alice.wait(MINUTE);
        authority.stepped = millis(1);
        let new = authority.regrant(grant, shutdown + MINUTE, shutdown + 2 * MINUTE);
        alice.wait(2 * MINUTE);
        let behind = if is_corrected { Duration::ZERO } else { HOUR };
        (alice.network_lags_by, authority.stepped) = (behind, authority.stepped + HOUR - behind);
        alice.connect(&authority, Mode::SendOnly);
        let after = alice.send("after");
        let submits = alice.submits();
        let headers = submits.iter().map(|submit| *envelope(submit).header()).filter(|it| it.grant == new);
        assert_eq!(
            Vec::from_iter(headers.map(|it| it.bundle())),
            [after.id],
            "{is_corrected} {has_rebooted}"
        );
        alice.answer_watches();
        assert_eq!(alice.state(before), State::InDoubt);
    }
}

#[test]
fn a_sender_that_has_heard_the_time_since_a_gap_tells_again_what_came_after_a_revocation() {
    let (mut authority, mut alice, _, grant) = pair();
    let store = Box::new(alice.store.clone());
    let mut other = Device::open(store, Config::default(), Entropy::from_seed(1), clocks(alice.now)).unwrap();
    authority.stepped = HOUR;
    expiries(&mut alice, &authority);
    authority.regrant(grant, alice.time(), alice.time());
    alice.wait(MINUTE);
    let outgoing = Outgoing { to: &["bob".into()], payload: b"", valid_for: MINUTE, idempotency_key: None };
    let sent = [alice.send("later"), other.send(alice.now, outgoing).unwrap()];
    expiries(&mut alice, &authority);
    assert_eq!(sent.map(|it| alice.state(it)), [State::Accepted; 2]);
}

/// Its count forward may be ahead of a time that has stood still, and its count back is late after a pause.
#[test]
fn a_sender_that_missed_an_outage_and_a_replacement_sends_nothing_to_the_new_phone() {
    for has_rebooted in [false, true] {
        let (mut authority, mut alice, _, grant) = pair();
        if has_rebooted {
            crate::bad_days::power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
        }
        alice.wait(HOUR);
        authority.stepped = HOUR / 2;
        let before = alice.send("before");
        alice.wait(millis(1));
        let new_bob = Phone::join(&mut authority, "bob");
        authority.replace(grant, new_bob.device.id(), alice.time());
        alice.wait(2 * MINUTE);
        let after = alice.send("after");
        alice.wait(MINUTE);
        expiries(&mut alice, &authority);
        assert_eq!([before, after].map(|it| alice.state(it)), [State::InDoubt; 2]);
        let anew = alice.send("anew");
        expiries(&mut alice, &authority);
        assert_eq!(alice.state(anew), State::Accepted);
    }
}

/// The original connects while the network's time is behind the count, and so signs an earlier time. Its backup connects
/// once the network's time has passed the count.
#[test]
fn a_backup_that_missed_an_outage_asks_about_every_time_that_its_original_can_have_signed() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.wait(HOUR);
    alice.send_for(&["bob"], b"go", 24 * HOUR);
    let backup = alice.store.snapshot();
    (alice.network_lags_by, authority.stepped) = (HOUR / 2, millis(1));
    alice.connect(&authority, Mode::SendOnly);
    let signed = envelope(&alice.submits()[0]).header().queued_after;
    assert!(signed < EPOCH + 31 * MINUTE, "{signed:?}");

    alice.set_mode(Mode::Offline);
    alice.wait(HOUR);
    authority.revoke(grant);
    alice.restore(backup);
    assert!(asked_from(&mut alice, &authority) <= signed);
}

/// The same, where the phone's own clock has gained more than a clearance spans.
#[test]
fn so_does_one_whose_clock_has_drifted_ahead() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.wait(10 * HOUR);
    alice.network_lags_by = 3 * MINUTE;
    alice.send_for(&["bob"], b"go", 24 * HOUR);
    let backup = alice.store.snapshot();
    let rebooted = |phone: &Phone| Clocks { boot: Some(BootId([2; 16])), ..clocks(phone.now) };
    alice.restart_on(alice.store.clone(), rebooted(&alice));
    alice.connect(&authority, Mode::SendOnly);
    alice.answer_challenge(&authority);
    let signed = envelope(&alice.submits()[0]).header().queued_after;
    assert!(signed < (EPOCH + 10 * HOUR).before(2 * MINUTE));

    alice.set_mode(Mode::Offline);
    alice.wait(HOUR);
    authority.revoke(grant);
    alice.restore(backup);
    assert!(asked_from(&mut alice, &authority) <= signed);
}

/// The time that the phone's one question names, once it has connected.
fn asked_from(phone: &mut Phone, authority: &Authority) -> Time {
    // The first link only corrects its clock.
    phone.connect(authority, Mode::SendOnly);
    phone.set_mode(Mode::Offline);
    phone.wait(millis(5_000));
    phone.connect(authority, Mode::SendOnly);
    let asked = phone.answer_watches().into_iter().find_map(|it| match it {
        Up::Cancel(cancel) => cancel.expired_and_queued_after,
        _ => None,
    });
    Time(asked.expect("it has asked nothing"))
}

/// The count forward is too late since the network's time has stood still, and the count back since the phone has.
#[test]
fn a_pause_of_the_sender_after_an_unmeasured_outage_frees_nothing() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.wait(HOUR);
    let before = alice.send("before");
    (alice.network_lags_by, authority.stepped) = (HOUR / 2, millis(1));
    authority.regrant(grant, alice.time() + MINUTE, alice.time() + MINUTE);
    alice.booted_after = 10 * MINUTE;
    expiries(&mut alice, &authority);
    assert_eq!(alice.state(before), State::InDoubt);
}

#[test]
fn a_pause_frees_nothing_that_was_queued_without_the_time() {
    for stepped in [Duration::ZERO, MINUTE] {
        let (mut authority, mut alice, _, grant) = pair();
        crate::bad_days::power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
        alice.send("before");
        authority.stepped = stepped;
        authority.regrant(grant, alice.time() + 2 * MINUTE, alice.time() + 2 * MINUTE);
        alice.booted_after += 10 * MINUTE;
        alice.connect(&authority, Mode::SendOnly);
        assert!(alice.submits().iter().all(|it| envelope(it).header().grant == grant), "{stepped:?}");
    }
}

/// Alice boots with her wall clock that far ahead, queues a bundle, and is paused for so long, through a regrant.
fn revives_after_a_pause(ahead: Duration, pause: Duration) -> bool {
    let (mut authority, mut alice, _, grant) = pair();
    crate::bad_days::power_on(&mut alice, MINUTE, EPOCH + MINUTE + ahead, 2);
    alice.send("before");
    authority.regrant(grant, alice.time() + 2 * MINUTE, alice.time() + 2 * MINUTE);
    alice.booted_after += pause;
    alice.connect(&authority, Mode::SendOnly);
    alice.submits().iter().any(|it| envelope(it).header().grant != grant)
}

#[test]
fn a_pause_frees_nothing_though_the_wall_clock_was_ahead_at_the_boot() {
    for ahead in [5 * MINUTE, HOUR] {
        assert!(!revives_after_a_pause(ahead, 10 * MINUTE), "{ahead:?}");
    }
}

#[test]
fn nor_does_one_that_lasts_just_as_long_as_the_clock_was_ahead() {
    assert!(!revives_after_a_pause(10 * MINUTE, 10 * MINUTE), "phone-361");
}

/// Why a rebooted phone's mail cannot go. One phone queues before the revocation and is paused, and the other is off until
/// after it.
#[test]
fn such_a_pause_leaves_every_reading_as_a_sound_phone_has_it() {
    let [paused, sound] = [MINUTE, 11 * MINUTE].map(|booted_after| {
        let (mut authority, mut alice, _, grant) = pair();
        crate::bad_days::power_on(&mut alice, booted_after, EPOCH + 11 * MINUTE, 2);
        let sent = alice.send("1");
        authority.regrant(grant, EPOCH + 3 * MINUTE, EPOCH + 3 * MINUTE);
        alice.booted_after = 11 * MINUTE;
        alice.connect(&authority, Mode::SendOnly);
        let headers = Vec::from_iter(alice.submits().iter().map(|it| *envelope(it).header()));
        assert!(headers.iter().all(|it| it.grant == grant));
        alice.answer_watches();
        (headers, alice.device.sent(sent.id).unwrap().unwrap().expires_at, alice.state(sent))
    });
    assert_eq!((&paused, sound.2), (&sound, State::InDoubt));
}

#[test]
fn nor_does_a_second_pause_once_the_bundle_is_dated() {
    let (mut authority, mut alice, _, grant) = pair();
    authority.hold(grant, true);
    expiries(&mut alice, &authority);
    crate::bad_days::power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
    alice.send("before");
    authority.regrant(grant, alice.time() + 2 * MINUTE, alice.time() + 2 * MINUTE);
    alice.booted_after += 10 * MINUTE;
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.answer_challenge(&authority);
    alice.set_mode(Mode::Offline);
    alice.booted_after += 10 * MINUTE;
    assert_eq!(expiries(&mut alice, &authority), []);
}

#[test]
fn after_a_week_offline_only_the_monotonic_clock_bears_out_mail_for_a_new_grant() {
    for (has_rebooted, state) in [(false, State::Accepted), (true, State::InDoubt)] {
        let (mut authority, mut alice, _, grant) = pair();
        authority.regrant(grant, EPOCH + 24 * HOUR, EPOCH + 24 * HOUR);
        match has_rebooted {
            true => crate::bad_days::power_on(&mut alice, 168 * HOUR, EPOCH + 168 * HOUR, 2),
            false => alice.wait(168 * HOUR),
        }
        let sent = alice.send("after");
        expiries(&mut alice, &authority);
        assert_eq!(alice.state(sent), state);
    }
}

/// The other course of phone-361: the network's time loses an outage, and the phone is then paused for just as long.
#[test]
fn a_pause_that_matches_an_unmeasured_outage_frees_nothing() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.wait(HOUR);
    let before = alice.send("before");
    (alice.network_lags_by, authority.stepped) = (HOUR / 2, millis(1));
    authority.regrant(grant, alice.time() + MINUTE, alice.time() + MINUTE);
    alice.booted_after = HOUR / 2;
    expiries(&mut alice, &authority);
    assert_eq!(alice.state(before), State::InDoubt);
}

#[test]
fn a_keyed_repeat_finds_its_bundle_after_a_correction() {
    let (mut authority, mut alice, _) = alice_who_heard(Duration::ZERO);
    let send = |alice: &mut Phone, deadline| {
        alice.device.send_until(alice.now, &["bob".into()], b"", deadline, Some("key")).map(|it| it.id)
    };
    let first = send(&mut alice, EPOCH + 3 * HOUR);
    expiries(&mut alice, &authority);
    authority.utc_offset = HOUR;
    expiries(&mut alice, &authority);
    assert_eq!(send(&mut alice, EPOCH + 3 * HOUR), first);
    assert!(send(&mut alice, EPOCH + 4 * HOUR).is_err());
}

#[test]
fn after_two_reboots_a_validity_counts_from_the_last_contact() {
    let (authority, mut alice, _, _) = pair();
    alice.wait(5 * MINUTE);
    expiries(&mut alice, &authority);
    crate::bad_days::power_on(&mut alice, 6 * MINUTE, EPOCH + 6 * MINUTE, 2);
    alice.send_for(&["bob"], b"", 3 * MINUTE);
    crate::bad_days::power_on(&mut alice, 7 * MINUTE, EPOCH + 7 * MINUTE, 3);
    let left = expiries(&mut alice, &authority)[0] - alice.time();
    assert!((MINUTE - millis(1_000)..=MINUTE).contains(&left), "{left:?}");
}

#[test]
fn what_a_paused_machine_has_queued_shows_only_its_earliest_time() {
    for is_connected in [false, true] {
        let (authority, mut alice, mut bob, _) = pair();
        if is_connected {
            alice.connect(&authority, Mode::SendOnly);
            alice.send("before");
            alice.post_on_link();
        }
        alice.booted_after += MINUTE / 2;
        alice.send("after");
        if is_connected {
            let Some(Up::Ping(ping)) = alice.said().pop() else { panic!("its position needs a proof") };
            let seconds = (alice.time().0 / 1000) as u32;
            alice.hear(Down::Pong(postern_wire::pb::Ping { seconds, ..ping }));
            alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
            alice.hear_directory(&authority);
        } else {
            alice.connect(&authority, Mode::SendOnly);
        }
        let parcels = alice.post_on_link();
        let [Down::Parcel(parcel)] = &parcels[..] else { panic!("one bundle is to go") };
        assert!(
            postern_wire::Header::parse(&parcel.envelope).unwrap().may_outlast_expiry(),
            "{is_connected}"
        );
        if !is_connected {
            bob.connect(&authority, Mode::Collect);
            bob.hear_all(parcels);
            let [postern_device::Event::Bundle(came)] = &bob.events()[..] else { panic!("it is to come") };
            assert!(came.sent_at.is_none() && came.sent_after <= Some(alice.time()));
        }
    }
}
