//! Whom an order goes to, and what both ends hear when one of them leaves its mission.

use postern_device::{Event, Mode, Reason, Sent, State, ToMission, Wait};
use postern_wire::{GrantId, pb};

use crate::stage::*;

/// Bob is in ridge, and both know it.
pub(crate) fn members() -> (Authority, Phone, Phone, GrantId) {
    let (mut authority, mut alice, mut bob, grant) = pair();
    authority.name_missions(grant, &["ridge"]);
    alice.post(&authority);
    bob.post(&authority);
    (authority, alice, bob, grant)
}

pub(crate) fn order(phone: &mut Phone, payload: &[u8]) -> Sent {
    let order = ToMission { mission: "ridge", payload, valid_for: HOUR, idempotency_key: None };
    let sent = phone.device.send_to_mission(phone.now, order).unwrap();
    phone.poll();
    sent
}

pub(crate) fn states(phone: &mut Phone, sent: Sent) -> Vec<String> {
    let copies = phone.device.deliveries(sent.id).unwrap().into_iter();
    copies.map(|copy| format!("{} {}", copy.to, copy.state.code())).collect()
}

fn stopped(parcel: &Down) -> Down {
    let Down::Parcel(header) = shrunk(parcel) else { unreachable!() };
    Down::Parcel(pb::Parcel { not_member: true, ..header })
}

#[test]
fn an_order_goes_to_those_who_are_members_when_it_leaves_and_nothing_overtakes_it() {
    let (mut authority, mut alice, _, to_bob) = members();
    let mut carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    alice.wait(HOUR / 60);
    let (sent, sent_at) = (order(&mut alice, b"order"), alice.time());
    alice.send_for(&["carol"], b"correction", HOUR);
    assert!(alice.device.outbox().unwrap().iter().all(|it| it.waits_for == Wait::Members));

    authority.name_missions(to_bob, &[]);
    authority.name_missions(to_carol, &["ridge"]);
    alice.restart();
    let parcels = alice.post(&authority);
    assert_eq!(states(&mut alice, sent), ["bob not_member", "carol accepted"]);
    carol.connect(&authority, Mode::Collect);
    carol.hear_all(parcels);
    let [Event::Bundle(first), Event::Bundle(second)] = &carol.events()[..] else { panic!() };
    assert_eq!((&first.payload[..], first.mission.as_deref()), (&b"order"[..], Some("ridge")));
    assert!(first.sent_at.unwrap().0.abs_diff(sent_at.0) < 2_000);
    assert_eq!((&second.payload[..], &second.mission), (&b"correction"[..], &None));
}

#[test]
fn a_grant_whose_end_is_on_its_way_takes_nobody_out_of_a_mission() {
    let (mut authority, mut alice, _, grant) = members();
    let sent = order(&mut alice, b"order");
    authority.withhold_missions(grant);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(states(&mut alice, sent), ["bob queued"]);
}

#[test]
fn an_order_waits_for_a_fresh_answer_that_was_asked_for_after_it() {
    let (authority, mut alice, _, _) = members();
    alice.connect(&authority, Mode::SendOnly);
    alice.wait(millis(5_000));
    alice.drain();
    order(&mut alice, b"order");
    assert!(matches!(alice.drain()[..], [Up::Hello(_)]));

    let time = alice.time();
    let stale = pb::Welcome { time_late: time.0 + 60_000, ..authority.welcome("north", time) };
    alice.hear(Down::Welcome(stale));
    assert_eq!(alice.submits(), []);
    alice.set_mode(Mode::Offline);
    assert_eq!(alice.post(&authority).len(), 1);
}

#[test]
fn an_order_that_is_cancelled_before_it_leaves_goes_to_no_joiner() {
    let (mut authority, mut alice, _, _) = members();
    let sent = order(&mut alice, b"order");
    alice.device.cancel(sent.id, &[]).unwrap();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    authority.name_missions(to_carol, &["ridge"]);
    alice.post(&authority);
    assert_eq!(alice.device.deliveries(sent.id).unwrap().len(), 1);
}

#[test]
fn an_order_that_expires_in_the_outbox_holds_nothing_back() {
    let (authority, mut alice, _, _) = members();
    let sent = order(&mut alice, b"order");
    let later = alice.send_for(&["bob"], b"later", 10 * HOUR);
    alice.wait(2 * HOUR);
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    alice.stored(&submits);
    assert_eq!([alice.state(sent), alice.state(later)], [State::Expired, State::Accepted]);
}

#[test]
fn a_refused_orders_position_is_filled_once_the_grant_agrees() {
    let (mut authority, mut alice, mut bob, grant) = members();
    let sent = order(&mut alice, b"order");
    alice.connect(&authority, Mode::SendOnly);
    let whole = alice.submits().remove(0);
    alice.refuse(&whole, Reason::NotMember, 0);
    alice.wait(millis(200));
    let again = alice.submits().remove(0);
    assert!(envelope(&again).wrapped_key().is_some(), "a relay's word alone ends nothing");
    alice.refuse(&again, Reason::NotMember, 0);
    alice.set_mode(Mode::Offline);

    authority.name_missions(grant, &[]);
    alice.send("plain");
    alice.connect(&authority, Mode::SendOnly);
    alice.set_mode(Mode::Offline);
    let parcels = alice.post(&authority);
    assert_eq!(parcels[0], shrunk(&parcels[0]));
    assert_eq!(alice.state(sent), State::Unknown, "some relay may have stored it");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([stopped(&parcels[0]), parcels[1].clone()]);
    bob.verdict(CAUGHT_UP).into_iter().for_each(|frame| {
        if let Up::Acknowledge(receipts) = frame {
            alice.connect(&authority, Mode::SendOnly);
            alice.hear(Down::Receipts(pb::Receipts { receipts: receipts.receipts }));
        }
    });
    assert_eq!(bob.story(), ["1 not_member", "plain", "CaughtUp"]);
    alice.answer_watches();
    assert_eq!(alice.state(sent), State::NotMember);
}

#[test]
fn a_return_brings_back_no_order_that_has_had_its_notice_on_any_branch() {
    let (authority, mut alice, mut bob, _) = members();
    order(&mut alice, b"order");
    let backup = alice.store.snapshot();
    let first = alice.post(&authority).remove(0);
    alice.restore(backup);
    let again = alice.post(&authority).remove(0);

    bob.connect(&authority, Mode::Collect);
    bob.hear_all([stopped(&first), first, again]);
    assert_eq!(bob.story(), ["1 not_member", "0 branched"]);
}

#[test]
fn a_sender_hears_that_its_mail_is_held_and_when_that_is_over() {
    let (mut authority, mut alice, _, grant) = members();
    let accepted = alice.send("accepted");
    alice.post(&authority);
    authority.hold(grant, true);
    alice.post(&authority);
    let queued = alice.send("queued");
    alice.restart();
    assert_eq!(alice.post(&authority), []);
    assert_eq!((alice.story(), alice.device.contacts().unwrap()), (vec!["held".into()], vec![]));
    assert_eq!([accepted, queued].map(|sent| alice.state(sent)), [State::Held, State::Queued]);

    authority.hold(grant, false);
    assert_eq!(alice.post(&authority).len(), 1);
    assert_eq!([accepted, queued].map(|sent| alice.state(sent)), [State::Accepted; 2]);
    assert_eq!(alice.device.outcomes().unwrap(), []);
}

#[test]
fn held_mail_ends_when_it_expires_or_its_edge_is_revoked() {
    let (mut authority, mut alice, _, grant) = members();
    let sent = [alice.send("brief"), alice.send_for(&["bob"], b"lasting", 10 * HOUR)];
    alice.post(&authority);
    authority.hold(grant, true);
    alice.post(&authority);
    alice.wait(2 * HOUR);
    alice.connect(&authority, Mode::SendOnly);
    let asked =
        alice.drain().into_iter().find_map(|frame| if let Up::Cancel(it) = frame { Some(it) } else { None });
    alice.hear(Down::CancelAnswer(pb::CancelAnswer {
        cancel: asked,
        never_handed: true,
        ..Default::default()
    }));
    alice.set_mode(Mode::Offline);
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Expired, State::Held]);
    authority.revoke(grant);
    alice.post(&authority);
    assert_eq!(alice.state(sent[1]), State::Withheld);
}

#[test]
fn a_new_grant_brings_a_joiner_no_order_that_was_queued_before_the_revocation() {
    let (mut authority, mut alice, _, _) = members();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    let before = order(&mut alice, b"before");
    alice.wait(millis(5_000));
    let revoked_at = alice.time();
    alice.wait(millis(5_000));
    let anew = authority.regrant(to_carol, revoked_at, alice.time());
    authority.name_missions(anew, &["ridge"]);
    let after = order(&mut alice, b"after");
    alice.post(&authority);
    assert_eq!(states(&mut alice, before), ["bob accepted", "carol withheld"]);
    assert_eq!(states(&mut alice, after), ["bob accepted", "carol accepted"]);
}

#[test]
fn an_old_edition_of_a_grant_ends_no_order_while_the_directory_lags() {
    let (mut authority, mut alice, _, grant) = members();
    let sent = order(&mut alice, b"order");
    alice.connect(&authority, Mode::SendOnly);
    alice.set_mode(Mode::Offline);
    authority.name_missions(grant, &[]);
    let Down::Directory(old) = authority.directory() else { unreachable!() };
    authority.name_missions(grant, &["ridge"]);
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear(Down::Directory(old));
    alice.hear(Down::Synced(pb::Synced {}));
    alice.set_mode(Mode::Offline);
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.set_mode(Mode::Offline);
    assert_eq!(alice.state(sent), State::Queued);
    let parcels = alice.post(&authority);
    assert_ne!(parcels[0], shrunk(&parcels[0]));
}

#[test]
fn no_process_says_not_a_member_of_an_order_that_was_handed_over() {
    for (was_handed, expected) in [(false, State::NotMember), (true, State::Unknown)] {
        let (mut authority, mut alice, _, grant) = members();
        let sent = order(&mut alice, b"order");
        alice.handed.extend(was_handed.then_some(sent.id));
        authority.name_missions(grant, &[]);
        alice.post(&authority);
        assert_eq!(alice.state(sent), expected);
    }
}

#[test]
fn an_order_that_a_backup_held_without_a_position_has_its_notice_in_its_place_after_a_leaving() {
    let (mut authority, mut alice, mut bob, grant) = members();
    alice.wait(HOUR / 60);
    let stopped_order = order(&mut alice, b"go");
    alice.send("next");
    let backup = alice.store.snapshot();
    let original = alice.post(&authority);
    authority.name_missions(grant, &[]);
    alice.restore(backup);
    alice.connect(&authority, Mode::SendOnly);
    let mut submits = Vec::new();
    for _ in 0..40 {
        for frame in alice.answer_watches() {
            let Up::Submit(submit) = frame else { continue };
            submits.push(submit);
        }
        alice.wait(millis(250));
    }
    assert_eq!(alice.state(stopped_order), State::NotMember);
    let restored = Vec::from_iter(submits.iter().map(envelope));
    let restored =
        restored.iter().map(|it| (it.header().bundle() == stopped_order.id, it.wrapped_key().is_some()));
    assert_eq!(Vec::from_iter(restored.take(2)), [(true, false), (false, true)]);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([
        stopped(&parcel(&submits[0])),
        parcel(&submits[1]),
        stopped(&original[0]),
        original[1].clone(),
    ]);
    assert_eq!(bob.story(), ["1 not_member", "next", "0 branched"]);
}

/// A recipient shows no mission on an order that is signed before its sender joined.
#[test]
fn an_order_is_not_signed_early_for_the_age_of_a_reading() {
    for age in [60_000, 360_000] {
        let (authority, mut alice, _, _) = members();
        alice.wait(millis(age));
        let sent_at = alice.time();
        order(&mut alice, b"order");
        let Down::Parcel(parcel) = &alice.post(&authority)[0] else { panic!("not a parcel") };
        let signed = postern_wire::Header::parse(&parcel.envelope).unwrap().queued_after;
        assert!(signed.0.abs_diff(sent_at.0) < 100, "{signed:?} is not {sent_at:?}");
    }
}

/// Or a backup's order would not be marked late behind it.
#[test]
fn a_correction_is_signed_after_its_order() {
    for has_failover in [false, true] {
        let (authority, mut alice, _, _) = members();
        alice.device.set_failover(has_failover).unwrap();
        alice.wait(millis(30_000));
        order(&mut alice, b"order");
        alice.wait(millis(50));
        alice.device.send_until(alice.now, &["bob".into()], b"correction", EPOCH + HOUR, None).unwrap();
        let signed = |down: &Down| {
            let Down::Parcel(parcel) = down else { panic!("not a parcel") };
            postern_wire::Header::parse(&parcel.envelope).unwrap().queued_after
        };
        let parcels = alice.post(&authority);
        assert_eq!(signed(&parcels[1]) - signed(&parcels[0]), millis(50));
    }
}
