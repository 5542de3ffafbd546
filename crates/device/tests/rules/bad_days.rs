//! Wrong clocks, small disks, and applications that end before they have heard.

use std::time::Duration;

use postern_device::{Clocks, Config, Delivery, Device, Error, Event, Mode, Outgoing, Reason, State, Wait};
use postern_wire::{BootId, BootTime, Entropy, Time, pb, unsure_time};

use crate::stage::*;

const DAY: Duration = Duration::from_secs(24 * 3600);
const MINUTE: Duration = Duration::from_secs(60);

/// The stage's boots all count from its epoch, so a later one names no boot at all.
fn reboot(phone: &mut Phone, at: Duration, wall: Time) {
    phone.restart_on(phone.store.clone(), Clocks { now: BootTime(at), wall, boot: None });
}

#[track_caller]
fn assert_near(time: Time, expected: Time) {
    assert!(time.0.abs_diff(expected.0) < 100, "{time:?} is not {expected:?}");
}

fn header(parcel: &Down) -> postern_wire::Header {
    let Down::Parcel(parcel) = parcel else { panic!("not a parcel") };
    postern_wire::Header::parse(&parcel.envelope).unwrap()
}

fn expiry(parcel: &Down) -> Time {
    header(parcel).expires_at
}

#[test]
fn a_validity_counts_from_the_send_whatever_the_wall_clock_says() {
    for wall in [Time(0), EPOCH + DAY, EPOCH + 4 * DAY, EPOCH + 4000 * DAY] {
        let (authority, mut alice, mut bob, _) = pair();
        reboot(&mut alice, 3 * DAY, wall);
        let sent = alice.send("1");
        assert_eq!(alice.device.outbox().unwrap()[0].waits_for, Wait::Connection);
        alice.wait(10 * MINUTE);
        let parcels = alice.post(&authority);
        assert_near(expiry(&parcels[0]), EPOCH + 3 * DAY + HOUR);
        assert_eq!(alice.device.sent(sent.id).unwrap().unwrap().expires_at, expiry(&parcels[0]));
        bob.wait(alice.now.0);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        assert_eq!(bob.story(), ["1"]);
    }
}

/// The phone was off until `at`, and its monotonic clock starts again.
pub(crate) fn power_on(phone: &mut Phone, at: Duration, wall: Time, boot: u8) {
    phone.booted_after = at;
    phone.restart_on(
        phone.store.clone(),
        Clocks { now: BootTime::default(), wall, boot: Some(BootId([boot; 16])) },
    );
}

#[test]
fn across_two_reboots_no_wall_clock_lengthens_a_validity() {
    let (sent_at, later) = (EPOCH + 3 * DAY, 2 * DAY);
    for (wall_then, wall_now) in [
        (sent_at, sent_at + later),
        (sent_at + DAY, sent_at + later),
        (sent_at + DAY, Time(0)),
        (sent_at + 400 * DAY, sent_at + 400 * DAY + later),
        (Time(5000), Time(0)),
    ] {
        let (authority, mut alice, _, _) = pair();
        power_on(&mut alice, 3 * DAY, wall_then, 2);
        alice.wait(HOUR);
        alice.send_for(&["bob"], b"1", 10 * DAY);
        power_on(&mut alice, 3 * DAY + later, wall_now, 3);
        assert_near(expiry(&alice.post(&authority)[0]), unsure_time(EPOCH + HOUR + 10 * DAY));
    }
}

#[test]
fn the_earliest_time_that_a_bundle_can_have_is_not_given_out_as_its_time() {
    let (authority, mut alice, mut bob, _) = pair();
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    alice.send_for(&["bob"], b"undated", DAY);
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
    alice.send_for(&["bob"], b"dated", DAY);
    bob.wait(2 * HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let times = Vec::from_iter(bob.events().into_iter().filter_map(|event| match event {
        postern_device::Event::Bundle(it) => Some((it.sent_at, it.sent_after)),
        _ => None,
    }));
    let [(None, Some(earliest)), (Some(time), None)] = times[..] else { panic!("{times:?}") };
    assert_near(earliest, unsure_time(EPOCH));
    assert_near(time, EPOCH + 2 * HOUR);
}

#[test]
fn a_bundle_that_has_had_its_notice_under_an_earlier_date_comes_marked_on_another_branch() {
    let (authority, mut alice, mut bob, _) = pair();
    power_on(&mut alice, HOUR / 2, EPOCH + HOUR / 2, 2);
    alice.send("1");
    let backup = alice.store.snapshot();
    power_on(&mut alice, HOUR / 2, EPOCH + HOUR / 2, 3);
    let early = alice.post(&authority);
    bob.wait(HOUR + MINUTE);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(early.iter().map(shrunk));
    assert_eq!(bob.story(), ["1 unknown"]);
    alice.store = backup;
    power_on(&mut alice, HOUR / 2, EPOCH + HOUR / 2, 2);
    alice.wait(HOUR / 2 + MINUTE);
    bob.hear_all(alice.post(&authority));
    assert_eq!(crate::branches::marks(&mut bob), [("1".to_owned(), true)]);
}

#[test]
fn where_the_system_names_no_boot_a_restart_shortens_no_validity() {
    for wall in [EPOCH + 3 * DAY, EPOCH + 400 * DAY] {
        let (authority, mut alice, _, _) = pair();
        reboot(&mut alice, 3 * DAY, wall);
        alice.send("1");
        reboot(&mut alice, 3 * DAY + MINUTE, wall + MINUTE);
        assert_near(expiry(&alice.post(&authority)[0]), unsure_time(EPOCH + 3 * DAY + HOUR));
    }
}

#[test]
fn a_bundle_waits_while_the_authority_doubts_its_time() {
    let (authority, mut alice, _, _) = pair();
    reboot(&mut alice, Duration::ZERO, EPOCH);
    alice.set_mode(Mode::SendOnly);
    let doubting = pb::Welcome { time_late: (EPOCH + 5 * HOUR).0, ..authority.welcome("north", EPOCH) };
    alice.answer(Down::Welcome(doubting));
    alice.send("1");
    assert!(alice.submits().is_empty());
    assert_eq!(alice.device.outbox().unwrap()[0].waits_for, Wait::Retry(Reason::TimeUncertain));
    alice.set_mode(Mode::Offline);
    assert_near(expiry(&alice.post(&authority)[0]), EPOCH + HOUR);
}

#[test]
fn a_small_doubt_of_the_authority_lengthens_no_validity() {
    for is_sent_before_contact in [false, true] {
        let (authority, mut alice, _, _) = pair();
        reboot(&mut alice, Duration::ZERO, EPOCH);
        if is_sent_before_contact {
            alice.send("1");
        }
        alice.set_mode(Mode::SendOnly);
        let welcome = pb::Welcome { time_late: (EPOCH + 4 * MINUTE).0, ..authority.welcome("north", EPOCH) };
        alice.answer(Down::Welcome(welcome));
        if !is_sent_before_contact {
            alice.send("1");
        }
        assert_near(envelope(&alice.submits()[0]).header().expires_at, EPOCH + HOUR);
    }
}

/// A revocation's report goes by it, and must know it to within a minute.
#[test]
fn the_signed_time_does_not_fall_behind_while_a_phone_is_offline() {
    for has_rebooted in [false, true] {
        let (authority, mut alice, _, _) = pair();
        match has_rebooted {
            true => reboot(&mut alice, DAY, Time(0)),
            false => alice.wait(DAY),
        }
        let sent_at = alice.time();
        alice.send_for(&["bob"], b"1", 10 * DAY);
        alice.wait(DAY);
        assert_near(header(&alice.post(&authority)[0]).queued_after, sent_at);
    }
}

#[test]
fn a_ticket_is_not_signed_before_the_one_that_it_follows() {
    // The second process counts from a reading that is six minutes old. Its count is right, or 2.5 s behind.
    for behind in [0, 2_500] {
        let (authority, mut alice, _, _) = pair();
        alice.device.set_failover(true).unwrap();
        let send = |alice: &mut Phone| {
            let to = postern_device::Recipients::Names(&["bob".into()]);
            let ticket = alice.device.prepare(alice.now, to, b"go", EPOCH + DAY).unwrap();
            alice.device.send_prepared(alice.now, &ticket, b"go").unwrap();
            header(&alice.post(&authority)[0]).queued_after
        };
        alice.wait(HOUR);
        alice.post(&authority);
        let first = send(&mut alice);
        let read_at = alice.time().before(6 * MINUTE + millis(behind));
        power_on(&mut alice, read_at - EPOCH, read_at, 2);
        alice.post(&authority);
        alice.wait(6 * MINUTE);
        assert!(send(&mut alice) >= first);
    }
}

#[test]
fn a_bundle_that_two_branches_date_differently_comes_once() {
    let (authority, mut alice, mut bob, _) = pair();
    power_on(&mut alice, 5 * DAY, Time(5000), 2);
    alice.send_for(&["bob"], b"1", 10 * DAY);
    let backup = alice.store.snapshot();
    let mut parcels = alice.post(&authority);
    alice.store = backup;
    power_on(&mut alice, 5 * DAY, Time(0), 3);
    parcels.extend(alice.post(&authority));
    assert!(expiry(&parcels[0]) - expiry(&parcels[1]) > 4 * DAY);
    bob.wait(5 * DAY);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1", "0 branched"]);
}

#[test]
fn no_header_stands_for_a_bundle_that_another_branch_may_have_dated_later() {
    let (authority, mut alice, _, _) = pair();
    power_on(&mut alice, 5 * DAY, Time(5000), 2);
    alice.send_for(&["bob"], b"1", 6 * DAY);
    let backup = alice.store.snapshot();
    let later = expiry(&alice.post(&authority)[0]);
    alice.store = backup;
    power_on(&mut alice, 5 * DAY, Time(0), 3);
    alice.send("2");
    let parcels = alice.post(&authority);
    assert!(expiry(&parcels[0]) < later);
    assert!(header(&parcels[1]).horizon >= later);
}

#[test]
fn an_outcome_comes_after_each_start_until_it_is_confirmed() {
    let (authority, mut alice, mut bob, _) = pair();
    let [brief, _] = [millis(10), HOUR].map(|valid_for| alice.send_for(&["bob"], b"", valid_for));
    alice.wait(millis(5000));
    bob.wait(millis(5000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.story(), ["expired", "accepted", "delivered"]);
    for _ in 0..2 {
        alice.restart();
        assert_eq!(alice.story(), ["expired", "delivered"]);
    }

    let seen = |state| [Delivery { id: brief.id, to: "bob".into(), state }];
    alice.device.confirm_outcomes(&seen(State::Unknown)).unwrap();
    assert_eq!(alice.device.outcomes().unwrap().len(), 2);
    alice.device.confirm_outcomes(&seen(State::Expired)).unwrap();
    // It outlasts the bundle's own records.
    alice.wait(40 * DAY);
    alice.post(&authority);
    alice.restart();
    assert_eq!((alice.story(), alice.device.sent(brief.id)), (vec!["delivered".into()], Ok(None)));
}

#[test]
fn an_application_that_confirms_no_outcome_hears_news_first_and_keeps_a_bounded_store() {
    let (mut authority, mut alice, mut bob, _) = pair();
    authority.grant(bob.device.id(), alice.device.id(), EPOCH);
    let nobody = Vec::from_iter((0..1000).map(|index| index.to_string()));
    let outgoing = Outgoing { to: &nobody, payload: b"", valid_for: millis(1), idempotency_key: None };
    alice.device.send_all(alice.now, &[outgoing; 101]).unwrap();
    alice.wait(millis(1));
    alice.post(&authority);
    alice.wait(HOUR);
    alice.post(&authority);
    assert_eq!(alice.device.outcomes().unwrap().len(), 101_000);

    alice.restart();
    bob.wait(HOUR);
    bob.send_for(&["alice"], b"news", HOUR);
    alice.connect(&authority, Mode::Collect);
    alice.hear_all(bob.post(&authority));
    assert!(matches!(alice.device.next_event(), Ok(Some(Event::Bundle(_)))));
    alice.set_mode(Mode::Offline);
    alice.now = alice.now + 31 * DAY;
    alice.post(&authority);
    assert_eq!(alice.device.outcomes().unwrap().len(), 100_000);
}

#[test]
fn a_process_hears_the_outcomes_that_another_has_learnt() {
    let (authority, mut alice, _, _) = pair();
    let store = Box::new(alice.store.clone());
    let mut follower =
        Device::open(store, Config::default(), Entropy::from_seed(1), clocks(alice.now)).unwrap();
    alice.send_for(&["bob"], b"", millis(10));
    alice.wait(millis(5000));
    alice.post(&authority);
    follower.outbox().unwrap();
    assert!(matches!(
        follower.next_event(),
        Ok(Some(Event::Delivery(Delivery { state: State::Expired, .. })))
    ));
    assert_eq!(follower.next_event(), Ok(None));
}

#[test]
fn what_does_not_fit_holds_up_only_its_own_edge() {
    let (mut authority, mut alice, mut bob, _) = pair();
    let mut carol = Phone::join(&mut authority, "carol");
    authority.grant(carol.device.id(), bob.device.id(), EPOCH);
    let long = "x".repeat(15_000);
    alice.send(&long);
    alice.send("behind it");
    carol.send("beside it");
    let parcels = alice.post(&authority);
    bob.store.leave_free(Some(20_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.iter().cloned().chain(carol.post(&authority)));
    assert_eq!(bob.story(), ["beside it", "disk_full"]);
    bob.device.confirm(1).unwrap();
    bob.poll();
    let is_rewind = |frame: &Up| matches!(frame, Up::Rewind(_));
    assert!(!bob.verdict(CAUGHT_UP).iter().any(is_rewind));
    assert_eq!(bob.story(), [""; 0]);
    let to = ["alice".into()];
    let outgoing = Outgoing { to: &to, payload: long.as_bytes(), valid_for: HOUR, idempotency_key: None };
    assert_eq!(bob.device.send(bob.now, outgoing), Err(Error::DiskFull));

    bob.store.leave_free(None);
    bob.wait(millis(500));
    assert!(bob.drain().iter().any(is_rewind));
    bob.hear_all(parcels);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), [&long, "behind it", "CaughtUp"]);
}

/// Gives alice a new phone, with an edge to bob.
fn replace(authority: &mut Authority, alice: &Phone, bob: &Phone) -> Phone {
    authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Replaced));
    let next = Phone::join(authority, "alice's next");
    let name = postern_seal::NamesKey::from_bytes([9; 32]).seal(next.device.id(), "alice");
    authority.change_card(next.device.id(), |card| card.sealed_name = name);
    authority.grant(next.device.id(), bob.device.id(), EPOCH);
    next
}

#[test]
fn but_also_the_mail_of_its_senders_next_phone() {
    let (mut authority, mut alice, mut bob, _) = pair();
    let long = "x".repeat(15_000);
    alice.send(&long);
    let mut parcels = alice.post(&authority);
    let mut next = replace(&mut authority, &alice, &bob);
    next.send("later");
    parcels.extend(next.post(&authority));
    bob.store.leave_free(Some(20_000));
    bob.connect(&authority, Mode::Collect);
    assert_eq!(bob.story(), ["0 quarantined"]);
    bob.device.confirm(1).unwrap();
    bob.poll();
    bob.hear_all(parcels.clone());
    bob.verdict(CAUGHT_UP);
    bob.wait(millis(500));
    assert_eq!(bob.story(), ["disk_full"]);
    let rewound = |bob: &mut Phone| {
        let grant = |frame| if let Up::Rewind(rewind) = frame { Some(rewind.grant) } else { None };
        Vec::from_iter(bob.drain().into_iter().filter_map(grant))
    };
    assert!(rewound(&mut bob).is_empty());

    bob.store.leave_free(None);
    bob.wait(millis(500));
    assert_eq!(rewound(&mut bob), Vec::from_iter(parcels.iter().map(|it| header(it).grant.to_bytes())));
    bob.hear_all(parcels);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), [&long, "later", "CaughtUp"]);
}

#[test]
fn a_next_phones_mail_waits_while_the_earlier_ones_waits_for_the_clock() {
    let (mut authority, mut alice, mut bob, _) = pair();
    for text in ["1", "2"] {
        alice.send_for(&["bob"], text.as_bytes(), millis(1000));
    }
    alice.send("advance");
    let mut parcels = alice.post(&authority);
    let mut next = replace(&mut authority, &alice, &bob);
    next.send("do not advance");
    parcels.extend(next.post(&authority));
    let stream = [shrunk(&parcels[1]), parcels[2].clone(), parcels[3].clone()];
    bob.connect(&authority, Mode::Collect);
    for _ in 0..2 {
        bob.hear_all(stream.clone());
        bob.verdict(CAUGHT_UP);
    }
    assert_eq!(bob.story(), ["0 quarantined", "time_uncertain"]);
    bob.wait(millis(2000));
    bob.drain();
    bob.hear_all(stream);
    bob.verdict(CAUGHT_UP);
    assert_eq!(bob.story(), ["2 expired", "advance", "do not advance", "CaughtUp"]);
}

#[test]
fn an_earlier_phones_mail_is_late_once_the_next_ones_has_come() {
    let (mut authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let earlier = alice.post(&authority);
    let mut next = replace(&mut authority, &alice, &bob);
    next.send("3");
    next.send("4");
    let later = next.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([earlier[0].clone(), later[0].clone()]);
    bob.restart();
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([earlier[1].clone(), later[1].clone()]);
    let expected = [("1", false), ("3", false), ("2", true), ("4", false)];
    assert_eq!(crate::branches::marks(&mut bob), expected.map(|(text, late)| (text.to_owned(), late)));
}

#[test]
fn a_bundle_ends_without_a_receipt_however_busy_its_edge() {
    let (authority, mut alice, _, _) = pair();
    let old = alice.send("1");
    alice.post(&authority);
    alice.now = alice.now + 31 * DAY;
    let new = alice.send("2");
    alice.post(&authority);
    alice.wait(HOUR / 2);
    alice.post(&authority);
    assert_eq!((alice.state(old), alice.state(new)), (State::Unknown, State::Accepted));
}

#[test]
fn a_revocation_that_a_full_disk_did_not_take_is_fetched_again() {
    let (mut authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    let card = authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Revoked));
    let dismissal = Down::Dismissal(pb::Dismissal { card: Some(card), ..Default::default() });
    alice.store.leave_free(Some(0));
    alice.hear(dismissal.clone());
    assert!(alice.events().is_empty() && !alice.device.is_revoked() && alice.device.has_heard_revocation());

    alice.store.leave_free(None);
    alice.wait(millis(1000));
    alice.link = alice.newest_link();
    alice.answer(dismissal);
    assert_eq!(alice.events(), [Event::Revoked]);
}

#[test]
fn a_lookout_hears_of_a_revocation_behind_a_welcome_that_the_disk_would_not_take() {
    let (mut authority, mut alice, _, _) = pair();
    reboot(&mut alice, DAY, EPOCH + DAY);
    alice.send("1");
    alice.store.leave_free(Some(0));
    alice.device = alice.device.lookout(Entropy::from_seed(1), clocks(alice.now)).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    assert!(alice.submits().is_empty() && !alice.device.has_heard_revocation());
    let card = authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Revoked));
    alice.hear(Down::Dismissal(pb::Dismissal { card: Some(card), ..Default::default() }));
    assert!(alice.device.has_heard_revocation());
}

#[test]
fn a_first_welcome_that_is_read_late_dates_nothing() {
    let (authority, mut alice, _, _) = pair();
    reboot(&mut alice, DAY, EPOCH + DAY);
    alice.send_for(&["bob"], b"1", 5 * HOUR);
    alice.set_mode(Mode::SendOnly);
    alice.shake_hands();
    let waiting = authority.welcome("north", alice.time());
    alice.now = alice.now + 2 * HOUR;
    // Nor does a second one that has waited with it.
    alice.said();
    for unasked in [false, true] {
        alice.hear(Down::Welcome(pb::Welcome { unasked, ..waiting.clone() }));
    }
    alice.wait(millis(1200));
    assert!(matches!(alice.drain()[..], [Up::Hello(_)]));
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
    assert_near(envelope(&alice.submits()[0]).header().expires_at, EPOCH + DAY + 5 * HOUR);
}

#[test]
fn a_better_early_bound_outlasts_a_restart() {
    let (authority, mut alice, _, _) = pair();
    let boot = |now| Clocks { boot: Some(BootId([77; 16])), ..clocks(now) };
    alice.restart_on(alice.store.clone(), boot(BootTime(HOUR)));
    alice.set_mode(Mode::SendOnly);
    // From a relay that has read its lease 8 s late.
    let mut behind = authority.welcome("north", Time(alice.time().0 - 8_000));
    behind.time_late = alice.time().0 + 1_000;
    alice.answer(Down::Welcome(behind));
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));

    alice.restart_on(alice.store.clone(), boot(alice.now));
    alice.send_for(&["bob"], b"1", HOUR);
    let expected = alice.time() + HOUR;
    assert_near(expiry(&alice.post(&authority)[0]), expected);
}

#[test]
fn what_the_recipient_has_passed_in_forgotten_runs_is_not_listed_as_waiting() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send_for(&["bob"], b"1", MINUTE);
    alice.post(&authority);
    let backup = alice.store.snapshot();
    for _ in 0..2 {
        alice.restart();
        alice.send_for(&["bob"], b"later", MINUTE);
    }
    let parcels = alice.post(&authority);
    bob.wait(HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear(shrunk(parcels.last().unwrap()));

    alice.now = bob.now;
    alice.restore(backup);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent), State::Unknown);
    assert!(alice.device.outbox().unwrap().is_empty());
}

#[test]
fn a_handshake_that_was_held_up_does_not_keep_a_phone_on_a_link_that_dies_later() {
    let (authority, _, mut bob, _) = pair();
    bob.set_mode(Mode::SendOnly);
    bob.now = bob.now + millis(3_000);
    bob.welcome(&authority, bob.link);
    let dials = bob.wires.dialled.len();
    bob.set_mode(Mode::Collect);
    bob.wait(millis(10_000));
    assert!(bob.wires.dialled.len() > dials);
}

#[test]
fn a_sender_hears_of_an_expiry_without_its_recipient() {
    for (never_handed, word) in [(Some(true), "expired"), (Some(false), "unknown"), (None, "unknown")] {
        let (authority, mut alice, _, _) = pair();
        alice.send_for(&["bob"], b"lasting", DAY);
        alice.send_for(&["bob"], b"brief", MINUTE);
        alice.post(&authority);
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);
        alice.events();
        let mut asked = Vec::new();
        for _ in 0..90 {
            alice.wait(millis(1_000));
            for frame in alice.drain() {
                let Up::Cancel(cancel) = frame else { continue };
                assert!(alice.time() > EPOCH + MINUTE);
                asked.push(cancel.seq);
                if let Some(never_handed) = never_handed {
                    alice.hear(Down::CancelAnswer(pb::CancelAnswer {
                        cancel: Some(cancel),
                        never_handed,
                        ..Default::default()
                    }));
                }
            }
        }
        assert_eq!(alice.story(), [word]);
        assert_eq!(asked, vec![2; if never_handed.is_some() { 1 } else { 4 }]);
    }
}

#[test]
fn a_sender_asks_again_about_an_expiry_until_it_is_answered() {
    for (never_handed, dials_again) in [(true, true), (true, false), (false, true)] {
        let (authority, mut alice, _, _) = pair();
        let sent = alice.send_for(&["bob"], b"brief", millis(5_000));
        alice.post(&authority);
        let ask_for = |alice: &mut Phone, seconds| {
            let mut asked = Vec::new();
            for _ in 0..seconds {
                alice.wait(millis(1_000));
                let question = |frame| if let Up::Cancel(cancel) = frame { Some(cancel) } else { None };
                asked.extend(alice.drain().into_iter().filter_map(question));
            }
            asked
        };
        let dial = |alice: &mut Phone| {
            alice.restart();
            alice.connect(&authority, Mode::SendOnly);
        };
        dial(&mut alice);
        ask_for(&mut alice, 40);
        assert_eq!(alice.state(sent), State::Unknown);
        if dials_again {
            dial(&mut alice);
        }
        let cancel = ask_for(&mut alice, if dials_again { 1 } else { 60 }).pop();
        alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, never_handed, ..Default::default() }));
        assert_eq!(alice.state(sent), if never_handed { State::Expired } else { State::Unknown });
        dial(&mut alice);
        assert_eq!(ask_for(&mut alice, 70), []);
    }
}
