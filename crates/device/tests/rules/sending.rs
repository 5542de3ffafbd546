use postern_device::{Clocks, Error, Mode, Outgoing, Reason, State, Wait};
use postern_wire::limits::{PAYLOAD_BYTES_MAX, VALIDITY_MAX};
use postern_wire::{BootId, BootTime, DeviceId, Signable, pb};

use crate::stage::*;

#[test]
fn accepted_only_in_order_and_only_by_an_answer() {
    let (authority, mut alice, mut bob, _) = pair();
    let (first, second) = (alice.send("1"), alice.send("2"));
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(submits.iter().map(parcel));
    alice.hear(Down::Receipts(bob.receipts()));
    alice.stored(&submits[1..]);
    assert_eq!((alice.state(first), alice.state(second)), (State::Queued, State::Queued));
    alice.stored(&submits[..1]);
    assert_eq!(alice.story(), ["accepted", "accepted", "delivered", "delivered"]);
    assert!(alice.device.outbox().unwrap().is_empty());
}

#[test]
fn a_forged_receipt_changes_nothing() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send("1");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let mut receipt = bob.receipts().receipts[0].to_vec();
    *receipt.last_mut().unwrap() ^= 1;
    alice.connect(&authority, Mode::SendOnly);
    assert!(alice.drain().iter().any(|frame| matches!(frame, Up::Watch(_))));
    alice.hear(Down::Receipts(pb::Receipts { receipts: vec![receipt.into()] }));
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_watch_is_repeated_while_a_receipt_is_owed() {
    let (authority, mut alice, _, _) = pair();
    alice.send("1");
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    let mut watches = 0;
    for _ in 0..600 {
        watches += alice.drain().iter().filter(|frame| matches!(frame, Up::Watch(_))).count();
        alice.wait(millis(100));
    }
    assert!((4..8).contains(&watches), "{watches} in a minute");
}

#[test]
fn limits_are_refused_by_name_and_the_edge_carries_on() {
    let (authority, mut alice, _, _) = pair();
    let (bob, many) = (["bob".to_owned()], (0..1_000_001).map(|index| index.to_string()).collect::<Vec<_>>());
    let fine = Outgoing { to: &bob, payload: b"", valid_for: HOUR, idempotency_key: None };
    for (outgoing, reason) in [
        (Outgoing { payload: &vec![0; PAYLOAD_BYTES_MAX + 1], ..fine }, Reason::PayloadTooLarge),
        (Outgoing { to: &many, ..fine }, Reason::TooManyRecipients),
        (Outgoing { valid_for: VALIDITY_MAX + millis(1), ..fine }, Reason::ValidityTooLong),
    ] {
        assert_eq!(alice.device.send_all(alice.now, &[fine, outgoing]), Err(Error::Limit(reason)));
    }
    alice.send("1");
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(
        alice.submits().iter().map(|submit| envelope(submit).header().place.seq).collect::<Vec<_>>(),
        [1]
    );
}

#[test]
fn an_idempotency_key_outlasts_a_restart() {
    let (authority, mut alice, _, _) = pair();
    let to = ["bob".to_owned()];
    let outgoing = Outgoing { to: &to, payload: b"1", valid_for: HOUR, idempotency_key: Some("report 7") };
    let first = alice.device.send(alice.now, outgoing).unwrap();
    assert_eq!(alice.post(&authority).len(), 1);
    alice.restart();
    assert_eq!(alice.device.send(alice.now, outgoing), Ok(first));
    assert!(alice.post(&authority).is_empty());
}

#[test]
fn processes_that_share_a_store_chain_their_runs() {
    let (authority, mut alice, mut bob, _) = pair();
    let mut other = Phone::join(&mut Authority::default(), "stand-in");
    other.restore(alice.store.clone());
    alice.send("1");
    other.send("2");
    other.send("3");
    alice.send("4");
    alice.connect(&authority, Mode::SendOnly);
    let mut submits = Vec::new();
    for _ in 0..3 {
        let run = alice.submits();
        alice.stored(&run);
        submits.extend(run);
    }
    let firsts: Vec<_> = submits.iter().map(|submit| envelope(submit).header().place.first).collect();
    assert_eq!(firsts, [1, 2, 3, 3], "no ping can prove the other's second position, so that moves");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(submits.iter().map(parcel));
    assert_eq!(bob.story(), ["1", "2", "3", "4"]);
    assert_eq!(bob.receipts().receipts.len(), 3);
}

#[test]
fn a_recipient_that_has_not_joined_holds_up_nobody_else() {
    let (mut authority, mut alice, _, _) = pair();
    let invite = authority.invite("carol");
    authority.grant(alice.device.id(), DeviceId::parse(&invite.subject).unwrap(), EPOCH);
    alice.connect(&authority, Mode::SendOnly);
    alice.send_for(&["bob", "carol"], b"1", HOUR);
    alice.send_for(&["carol"], b"2", HOUR);
    let submits = alice.submits();
    alice.stored(&submits);
    let waits: Vec<_> = alice.device.outbox().unwrap().iter().map(|pending| pending.waits_for).collect();
    assert_eq!(waits, [Wait::RecipientToCollect, Wait::RecipientToJoin, Wait::RecipientToJoin]);
    assert_eq!(alice.device.unfinished(), None);

    let mut carol = Phone::redeem(&mut authority, &invite, None);
    alice.hear_directory(&authority);
    carol.connect(&authority, Mode::Collect);
    carol.hear_all(alice.submits().iter().map(parcel));
    assert_eq!(carol.story(), ["1", "2"]);
}

#[test]
fn one_body_serves_every_recipient() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    alice.send("only for bob");
    alice.send_for(&["bob", "carol", "bob"], &[0; 4000], HOUR);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(alice.submits().iter().map(|submit| submit.envelopes.len()).collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn an_unknown_name_is_given_up_only_on_a_later_checkpoint() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    alice.connect(&authority, Mode::SendOnly);
    let (typo, early) = (alice.send_for(&["karol"], b"", HOUR), alice.send_for(&["carol"], b"", HOUR));
    alice.drain();
    alice.wait(millis(1200));
    assert!(alice.drain().iter().any(|frame| matches!(frame, Up::Hello(_))));
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
    assert_eq!(alice.state(typo), State::Queued);
    alice.hear_directory(&authority);
    let submits = alice.submits();
    alice.stored(&submits);
    assert_eq!((alice.state(typo), alice.state(early)), (State::NoGrant, State::Accepted));
}

#[test]
fn a_new_grant_carries_only_what_was_sent_after_it() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let accepted = alice.send("accepted");
    alice.post(&authority);
    let queued = alice.send("queued");
    let revoked_at = alice.time();
    alice.wait(millis(1000));
    authority.regrant(grant, revoked_at, alice.time());
    let later = alice.send("later");
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.said();
    alice.hear_directory(&authority);
    let submits = alice.submits();
    alice.stored(&submits);
    assert_eq!(
        [accepted, queued, later].map(|sent| alice.state(sent)),
        [State::Withheld, State::Withheld, State::Accepted]
    );
    assert_eq!(envelope(&submits[0]).header().place.seq, 1);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(submits.iter().map(parcel));
    assert_eq!(bob.story(), ["0 revoked", "later"]);
}

#[test]
fn what_was_sent_on_a_replaced_grant_is_not_overtaken_on_the_new_one() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let revoked_at = alice.time();
    alice.wait(millis(1000));
    let new = authority.regrant(grant, revoked_at, alice.time());
    alice.wait(millis(1000));
    alice.send("first");
    // A relay that lags has the new grant, and not yet the end of the old one.
    let Down::Directory(mut part) = authority.directory() else { unreachable!() };
    part.grants.retain(|signed| pb::Grant::unverified(signed).unwrap().grant == new.to_bytes());
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear(Down::Directory(pb::Directory { through: 0, ..part }));
    alice.send("second");
    alice.set_mode(Mode::Offline);
    alice.connect(&authority, Mode::SendOnly);
    let mut submits = alice.submits();
    submits.retain(|submit| envelope(submit).header().grant == new);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(submits.iter().map(parcel));
    assert_eq!(bob.story(), ["0 revoked", "first", "second"]);
}

#[test]
fn a_number_from_a_lost_log_does_not_prove_that_there_is_no_grant() {
    let (mut authority, mut alice, ..) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Directory(pb::Directory { through: 1 << 40, ..Default::default() }));
    alice.hear(Down::Synced(pb::Synced {}));
    alice.restart();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    let sent = alice.send_for(&["carol"], b"orders", HOUR);
    alice.wait(millis(1000));
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_backup_does_not_revive_what_was_queued_just_before_a_revocation() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.wait(millis(1000));
    let sent = alice.send("1");
    let backup = alice.store.snapshot();
    alice.post(&authority);
    // The grant starts at the authority's early bound, and the revocation is dated by its late one.
    authority.regrant(grant, alice.time() + millis(200), EPOCH + millis(900));
    alice.restore(backup);
    alice.wait(millis(5000));
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::InDoubt);
    alice.send("anew");
    assert_eq!(alice.post(&authority).len(), 1);
}

#[test]
fn a_wall_clock_does_not_prove_that_a_send_followed_a_revocation() {
    // Without a second reboot, the monotonic clock proves that it came first.
    for (reboots_again, state) in [(true, State::InDoubt), (false, State::Withheld)] {
        let (mut authority, mut alice, _, grant) = pair();
        let ahead = |now: BootTime| Clocks { wall: EPOCH + HOUR + now.0, boot: None, now };
        alice.restart_on(alice.store.clone(), ahead(alice.now));
        let sent = alice.send("1");
        alice.wait(millis(5000));
        if reboots_again {
            alice.restart_on(alice.store.clone(), ahead(alice.now));
        }
        authority.regrant(grant, EPOCH + millis(1000), alice.time());
        alice.post(&authority);
        assert_eq!(alice.state(sent), state);
    }
}

#[test]
fn a_grant_that_the_sender_never_saw_still_ends_what_was_queued_under_it() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    let grant = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    let sent = alice.send_for(&["carol"], b"1", HOUR);
    alice.wait(millis(5000));
    authority.regrant(grant, EPOCH + millis(1000), alice.time());
    assert!(alice.post(&authority).is_empty());
    assert_eq!(alice.state(sent), State::Withheld);
}

#[test]
fn a_welcome_that_is_read_late_does_not_date_a_send_before_its_grant() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.connect(&authority, Mode::SendOnly);
    let waiting = authority.welcome("north", alice.time());
    // The application is suspended for so long that its early bound falls half a second behind.
    alice.now = alice.now + millis(50_000);
    authority.regrant(grant, EPOCH + millis(1000), EPOCH + millis(49_900));
    alice.hear(Down::Welcome(waiting));
    alice.set_mode(Mode::Offline);
    let sent = alice.send("1");
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn having_seen_the_revocation_needs_no_clock() {
    let (mut authority, mut alice, _, grant) = pair();
    authority.revoke(grant);
    alice.post(&authority);
    authority.regrant(grant, EPOCH + HOUR, EPOCH);
    let sent = alice.send("1");
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_checkpoint_from_before_a_send_proves_nothing_however_wide_its_bounds() {
    let (authority, mut alice, _, _) = pair();
    // By now its own bounds are too wide to help.
    alice.wait(HOUR);
    let now = alice.time();
    let welcome =
        |early| pb::Welcome { time_late: (now + millis(1000)).0, ..authority.welcome("north", early) };
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(welcome(now)));
    let sent = alice.send_for(&["carol"], b"", HOUR);
    alice.hear_all([Down::Welcome(welcome(now + millis(900))), authority.directory()]);
    assert_eq!(alice.state(sent), State::Queued);
}

#[test]
fn a_replaced_recipient_is_told_from_a_revoked_one() {
    let (mut authority, mut alice, bob, _) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    let queued = alice.send("never left");
    authority.change_card(bob.device.id(), |card| card.set_standing(pb::Standing::Replaced));
    let mut new_bob = Phone::join(&mut authority, "bob");
    authority.grant(alice.device.id(), new_bob.device.id(), EPOCH);
    alice.post(&authority);
    assert_eq!([sent, queued].map(|sent| alice.state(sent)), [State::RecipientReplaced; 2]);
    alice.send("2");
    new_bob.connect(&authority, Mode::Collect);
    new_bob.hear_all(alice.post(&authority));
    assert_eq!(new_bob.story(), ["2"]);
}

#[test]
fn what_expires_in_the_outbox_goes_as_a_header() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send_for(&["bob"], b"1", millis(1000));
    alice.send("2");
    alice.wait(millis(5000));
    bob.wait(millis(5000));
    bob.connect(&authority, Mode::Collect);
    let parcels = alice.post(&authority);
    assert_eq!(parcels[0], shrunk(&parcels[0]));
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1 expired", "2"]);
    assert_eq!(alice.state(sent), State::Expired);
}

#[test]
fn what_has_once_left_is_not_reported_as_expired() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    let sent = alice.send_for(&["bob"], b"1", millis(100));
    let submits = alice.submits();
    alice.refuse(&submits[0], Reason::EdgeRevoked, 0);
    alice.handed.push(sent.id);
    alice.wait(millis(400));
    assert_eq!(alice.state(sent), State::Queued);
    alice.set_mode(Mode::Offline);
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Unknown);
}

#[test]
fn a_wrong_wall_clock_does_not_date_bundles() {
    let (authority, mut alice, _, _) = pair();
    let day = 24 * HOUR;
    let now = BootTime(HOUR);
    alice.restart_on(alice.store.clone(), Clocks { wall: EPOCH + HOUR + day, ..clocks(now) });
    assert_eq!(alice.send("same boot").expires_at, EPOCH + 2 * HOUR);

    // The error is measured at each contact, and taken off after a reboot.
    alice.post(&authority);
    let rebooted =
        Clocks { now: BootTime::default(), wall: EPOCH + 3 * HOUR + day, boot: Some(BootId([2; 16])) };
    alice.restart_on(alice.store.clone(), rebooted);
    assert_eq!(alice.send("next boot").expires_at, EPOCH + 4 * HOUR);
}

#[test]
fn a_bundle_dated_in_the_future_is_still_decided() {
    let (authority, mut alice, _, _) = pair();
    alice.restart_on(alice.store.clone(), Clocks { wall: EPOCH + HOUR, boot: None, ..clocks(alice.now) });
    let sent = alice.send_for(&["nobody"], b"", HOUR);
    alice.connect(&authority, Mode::SendOnly);
    alice.wait(millis(1200));
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
    assert_eq!(alice.state(sent), State::NoGrant);
}

#[test]
fn an_upload_resumes_and_lets_an_order_pass() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.connect(&authority, Mode::SendOnly);
    alice.send_for(&["bob"], &vec![0; 160 << 10], HOUR);
    alice.send_for(&["carol"], b"order", HOUR);
    let frames = alice.said();
    assert_eq!(frames.iter().filter(|frame| matches!(frame, Up::Upload(_))).count(), 2);
    assert!(frames.iter().any(|frame| matches!(frame, Up::Submit(submit) if !submit.body.is_empty())));

    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    let probe = alice.submits().into_iter().find(|submit| submit.body.is_empty()).unwrap();
    alice.refuse(&probe, Reason::BodyMissing, 7);
    let step = |frame| if let Up::Upload(upload) = frame { Some(upload.index) } else { None };
    assert_eq!(alice.drain().into_iter().map(step).collect::<Vec<_>>(), [Some(7), Some(8), Some(9), None]);
}

#[test]
fn a_refused_edge_is_tried_again_with_backoff_at_the_same_relay() {
    let (authority, mut alice, _, _) = pair();
    alice.send("1");
    alice.connect(&authority, Mode::SendOnly);
    let mut tries = 0;
    for _ in 0..600 {
        for submit in alice.submits() {
            alice.refuse(&submit, Reason::Suspended, 0);
            tries += 1;
        }
        alice.wait(millis(100));
    }
    assert!((15..40).contains(&tries), "{tries} tries in a minute");
    assert_eq!(alice.open_addresses(), ["north"]);
    assert_eq!(alice.device.outbox().unwrap()[0].waits_for, Wait::Retry(Reason::Suspended));
}

/// The takeover as the manual gives it for the library.
#[test]
fn a_standby_that_counts_from_time_keeps_an_orders_expiry_whatever_its_wall_clock() {
    for wall_lag in [0, 1, 5].map(|hours| hours * HOUR) {
        let (authority, mut alice, _, _) = pair();
        let folder = alice.store.snapshot();
        alice.wait(2 * HOUR);
        let expiry = alice.send("order").expires_at;
        alice.wait(HOUR / 2);
        let same = clocks(alice.now);
        let boot = Some(postern_wire::BootId([9; 16]));
        alice.restart_on(folder, postern_device::Clocks { boot, wall: same.wall.before(wall_lag), ..same });
        assert_eq!(alice.device.time(alice.now), None);
        alice.connect(&authority, Mode::SendOnly);
        let left = expiry - alice.device.time(alice.now).unwrap();
        assert!(left.abs_diff(HOUR / 2) < millis(1_000), "{left:?}");
        alice.send_for(&["bob"], b"order", left);
        assert_eq!(envelope(&alice.submits()[0]).header().expires_at, expiry);
    }
}
