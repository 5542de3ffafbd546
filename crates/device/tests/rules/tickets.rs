//! A standby sends from the ticket that its primary has made.

use std::time::Duration;

use postern_device::{Cancelled, Event, Mode, Outgoing, Recipients, State, Ticket, ToMission};
use postern_wire::{DEVICE_VERSION, GrantId, Header, pb};

use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Alice has failover on, and Bob is in ridge.
fn dispatch() -> (Authority, Phone, Phone, GrantId) {
    let (mut authority, mut alice, mut bob, grant) = pair();
    authority.name_missions(grant, &["ridge"]);
    alice.device.set_failover(true).unwrap();
    alice.post(&authority);
    bob.post(&authority);
    (authority, alice, bob, grant)
}

fn prepare(alice: &mut Phone, to: Recipients, payload: &[u8]) -> Ticket {
    let ticket = alice.device.prepare(alice.now, to, payload, alice.time() + HOUR).unwrap();
    ticket.to_string().parse().unwrap()
}

fn send(alice: &mut Phone, ticket: &Ticket, payload: &[u8]) {
    let sent = alice.device.send_prepared(alice.now, ticket, payload).unwrap();
    assert_eq!((sent.id, sent.expires_at), (ticket.id(), ticket.expires_at()));
}

fn states(alice: &mut Phone, ticket: &Ticket) -> Vec<(String, State)> {
    alice.device.deliveries(ticket.id()).unwrap().into_iter().map(|it| (it.to, it.state)).collect()
}

fn questions(frames: Vec<Up>) -> Vec<pb::Cancel> {
    frames.into_iter().filter_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None }).collect()
}

#[test]
fn an_order_comes_once_whichever_copies_send_it_and_asks_relays_for_no_note() {
    let (authority, mut alice, mut bob, _) = dispatch();
    alice.leaves_marks_to_test = true;
    let standby = alice.store.snapshot();
    let ticket = prepare(&mut alice, Recipients::Mission("ridge"), b"go");
    let mut parcels = Vec::new();
    for _ in 0..2 {
        send(&mut alice, &ticket, b"go");
        send(&mut alice, &ticket, b"go");
        parcels.extend(alice.post(&authority));
        assert_eq!(states(&mut alice, &ticket), [("bob".into(), State::Accepted)]);
        alice.wait(MINUTE);
        alice.restore(standby.snapshot());
    }
    assert_eq!(parcels.len(), 2);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["go", "0 branched"]);
}

#[test]
fn a_ticket_is_good_for_one_payload_and_one_device_that_knows_the_time() {
    let (_, mut alice, mut bob, _) = dispatch();
    let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
    let refusal = |phone: &mut Phone, ticket: &Ticket, payload: &[u8]| {
        phone.device.send_prepared(phone.now, ticket, payload).unwrap_err().to_string()
    };
    assert!(refusal(&mut alice, &ticket, b"stay").contains("another payload"));
    assert!(refusal(&mut bob, &ticket, b"go").contains("failover on"));
    bob.device.set_failover(true).unwrap();
    assert!(refusal(&mut bob, &ticket, b"go").contains("another device"));
    let text = ticket.to_string();
    for index in 0..text.len() {
        assert!(text[..index].parse::<Ticket>().is_err());
        let changed = format!(
            "{}{}{}",
            &text[..index],
            if &text[index..=index] == "A" { "Q" } else { "A" },
            &text[index + 1..]
        );
        if let Ok(changed) = changed.parse::<Ticket>() {
            assert!(changed == ticket || alice.device.send_prepared(alice.now, &changed, b"go").is_err());
        }
    }
    alice
        .restart_on(alice.store.clone(), postern_device::Clocks { boot: None, ..clocks(Default::default()) });
    assert!(refusal(&mut alice, &ticket, b"go").contains("told this device the time"));
    assert!(alice.device.outbox().unwrap().is_empty());
}

#[test]
fn a_ticket_past_its_deadline_is_not_sent_and_is_unknown() {
    let (authority, mut alice, _, _) = dispatch();
    let standby = alice.store.snapshot();
    let ticket = prepare(&mut alice, Recipients::Mission("ridge"), b"go");
    alice.wait(HOUR);
    alice.restore(standby);
    for _ in 0..2 {
        send(&mut alice, &ticket, b"go");
        assert_eq!(states(&mut alice, &ticket), [("bob".into(), State::Unknown)]);
        assert_eq!((alice.device.outcomes().unwrap().len(), alice.device.has_queued()), (1, false));
        assert_eq!(alice.post(&authority), []);
        assert!(alice.device.outbox().unwrap().is_empty());
    }
    alice.send("next");
    assert_eq!(alice.post(&authority).len(), 1);
}

#[test]
fn a_repeat_finds_its_bundle_without_the_time_and_without_failover() {
    let (_, mut alice, _, _) = dispatch();
    let (to, deadline) = (["bob".to_owned()], EPOCH + HOUR);
    let ticket = prepare(&mut alice, Recipients::Names(&to), b"go");
    send(&mut alice, &ticket, b"go");
    alice.device.set_failover(false).unwrap();
    let first = alice.device.send_until(alice.now, &to, b"stay", deadline, Some("16")).unwrap();
    crate::bad_days::power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
    assert!(!alice.device.knows_time());
    assert_eq!(alice.device.send_until(alice.now, &to, b"stay", deadline, Some("16")), Ok(first));
    send(&mut alice, &ticket, b"go");
}

#[test]
fn members_are_known_only_from_a_whole_answer_to_a_later_greeting() {
    for is_fresh in [true, false] {
        let (authority, mut alice, _, _) = dispatch();
        alice.connect(&authority, Mode::SendOnly);
        alice.drain();
        alice.wait(millis(100));
        let since = alice.now;
        alice.device.ask_for_members(since);
        alice.poll();
        assert!(!alice.device.knows_members(since));
        assert!(alice.drain().iter().any(|it| matches!(it, Up::Hello(_))));
        let signed_at = alice.time().before(if is_fresh { Duration::ZERO } else { MINUTE });
        alice.hear(Down::Welcome(authority.stale_welcome("north", signed_at, alice.time())));
        alice.hear_directory(&authority);
        assert!(alice.device.knows_members(since));
        let ticket = alice.device.prepare(alice.now, Recipients::Mission("ridge"), b"", EPOCH + HOUR);
        assert_eq!(ticket.unwrap().is_open(), !is_fresh);
    }
}

#[test]
fn with_failover_on_a_new_key_is_refused_and_a_stored_one_still_finds_its_bundle() {
    let (_, mut alice, _, _) = dispatch();
    let (to, deadline) = (["bob".to_owned()], EPOCH + HOUR);
    alice.device.set_failover(false).unwrap();
    let earlier = alice.device.send_until(alice.now, &to, b"go", deadline, Some("16"));
    alice.device.set_failover(true).unwrap();
    assert_eq!(alice.device.send_until(alice.now, &to, b"go", deadline, Some("16")), earlier);
    let (payload, valid_for, idempotency_key) = (&b"go"[..], HOUR, Some("17"));
    for refused in [
        alice.device.send(alice.now, Outgoing { to: &to, payload, valid_for, idempotency_key }),
        alice
            .device
            .send_to_mission(alice.now, ToMission { mission: "ridge", payload, valid_for, idempotency_key }),
        alice.device.send_until(alice.now, &to, payload, deadline, idempotency_key),
        alice.device.send_to_mission_until(alice.now, "ridge", payload, deadline, idempotency_key),
    ] {
        assert!(refused.unwrap_err().to_string().contains("ticket"));
    }
}

#[test]
fn a_repeat_goes_to_the_tickets_members_and_is_cancelled_for_just_those() {
    let (mut authority, mut alice, _, _) = dispatch();
    let standby = alice.store.snapshot();
    let add = |authority: &mut Authority, sender, name| {
        let phone = Phone::join(authority, name);
        let grant = authority.grant(sender, phone.device.id(), EPOCH);
        authority.name_missions(grant, &["ridge"]);
        grant
    };
    let to_leaver = add(&mut authority, alice.device.id(), "leaver");
    alice.post(&authority);
    let ticket = prepare(&mut alice, Recipients::Mission("ridge"), b"go");
    authority.name_missions(to_leaver, &["dam"]);
    add(&mut authority, alice.device.id(), "joiner");
    alice.restore(standby);
    send(&mut alice, &ticket, b"go");
    alice.device.cancel(ticket.id(), &[]).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    let blocked = questions(alice.answer_watches());
    assert!(blocked.iter().any(|it| it.take_back && it.grant == to_leaver.0[..]));
    alice.wait(millis(2_000));
    alice.answer_watches();
    let answers = alice.device.cancellations(ticket.id(), &[]).unwrap();
    let answers = Vec::from_iter(answers.iter().map(|it| (it.to.as_str(), it.answer)));
    assert_eq!(answers[0], ("bob", Cancelled::Yes));
    assert_eq!((answers.len(), answers[1].0), (2, "leaver"));
}

#[test]
fn a_standby_that_has_yet_to_hear_of_a_member_does_not_take_him_for_a_leaver() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.device.set_failover(true).unwrap();
    let standby = alice.store.snapshot();
    authority.name_missions(grant, &["ridge"]);
    alice.post(&authority);
    let ticket = prepare(&mut alice, Recipients::Mission("ridge"), b"go");
    alice.restore(standby);
    send(&mut alice, &ticket, b"go");
    alice.wait(MINUTE);
    assert_eq!(alice.post(&authority).len(), 1);
    assert_eq!(states(&mut alice, &ticket), [("bob".into(), State::Accepted)]);
}

#[test]
fn a_standby_does_not_judge_a_ticket_by_a_directory_that_is_older() {
    for is_regranted in [false, true] {
        let (mut authority, mut alice, _, grant) = pair();
        alice.device.set_failover(true).unwrap();
        alice.post(&authority);
        let standby = alice.store.snapshot();
        let (lease, old_directory) = (authority.welcome(ZONES[0], alice.time()), authority.directory());
        let revoked_at = alice.time();
        alice.wait(Duration::from_secs(2));
        if is_regranted {
            authority.revoke(grant)
        } else {
            authority.name_missions(grant, &["ridge"])
        }
        alice.post(&authority);
        let names = ["bob".to_owned()];
        let to = if is_regranted { Recipients::Names(&names) } else { Recipients::Mission("ridge") };
        let ticket = prepare(&mut alice, to, b"go");
        alice.restore(standby);
        send(&mut alice, &ticket, b"go");
        alice.set_mode(Mode::SendOnly);
        let now = alice.time().0;
        alice.answer(Down::Welcome(pb::Welcome { time_early: now, time_late: now, ..lease }));
        alice.hear_all([old_directory, Down::Synced(pb::Synced {})]);
        alice.answer_ping();
        let said = alice.answer_watches();
        assert!(!said.iter().any(|it| matches!(it, Up::Submit(_) | Up::Cancel(_))), "{said:?}");
        alice.set_mode(Mode::Offline);
        if is_regranted {
            authority.regrant(grant, revoked_at, alice.time());
        }
        alice.wait(MINUTE);
        assert_eq!(alice.post(&authority).len(), 1);
        assert_eq!(states(&mut alice, &ticket), [("bob".into(), State::Accepted)]);
    }
}

#[test]
fn a_repeat_does_not_go_under_a_grant_that_followed_a_revocation() {
    for word in [State::Withheld, State::RecipientReplaced] {
        let (mut authority, mut alice, _, grant) = dispatch();
        let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
        alice.wait(MINUTE);
        if word == State::Withheld {
            authority.regrant(grant, alice.time(), alice.time());
        } else {
            let new_bob = Phone::join(&mut authority, "bob");
            authority.replace(grant, new_bob.device.id(), alice.time());
        }
        alice.wait(MINUTE);
        alice.post(&authority);
        send(&mut alice, &ticket, b"go");
        assert_eq!(alice.post(&authority), []);
        assert_eq!(states(&mut alice, &ticket), [("bob".into(), word)]);
    }
}

#[test]
fn a_copy_whose_grant_no_relay_tells_of_is_unknown() {
    let (mut authority, mut alice, _, _) = dispatch();
    let (standby, earlier) = (alice.store.snapshot(), authority.directory());
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    let ticket = prepare(&mut alice, Recipients::Names(&["carol".into()]), b"go");
    alice.restore(standby);
    send(&mut alice, &ticket, b"go");
    let (Down::Directory(earlier), Down::Directory(latest)) = (earlier, authority.directory()) else {
        panic!()
    };
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear(Down::Directory(pb::Directory { through: latest.through, ..earlier }));
    alice.hear(Down::Synced(pb::Synced {}));
    assert_eq!(alice.submits(), []);
    assert_eq!(states(&mut alice, &ticket), [("carol".into(), State::Unknown)]);
}

/// No receipt tells the standby of the first attempt.
#[test]
fn a_standbys_question_covers_the_primarys_attempt() {
    let (authority, mut alice, _, _) = dispatch();
    let standby = alice.store.snapshot();
    let (ticket, prepared_at) =
        (prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go"), alice.time());
    alice.wait(10 * MINUTE);
    alice.restore(standby);
    send(&mut alice, &ticket, b"go");
    alice.post(&authority);
    alice.wait(HOUR);
    alice.connect(&authority, Mode::SendOnly);
    alice.handed.push(ticket.id());
    let [asked] = &questions(alice.answer_watches())[..] else { panic!("one bundle has expired") };
    assert_eq!((&asked.bundle[..], asked.has_one_number), (&ticket.id().0[..], false));
    assert!(asked.expired_and_queued_after <= Some(prepared_at.0));
    assert_eq!(states(&mut alice, &ticket), [("bob".into(), State::Unknown)]);
}

#[test]
fn an_old_ticket_is_late_behind_its_correction_and_only_those_in_their_turn_are_closely_timed() {
    let (authority, mut alice, mut bob, _) = dispatch();
    let to = ["bob".to_owned()];
    let payloads = [&b"go"[..], b"stay", b"rest"];
    let tickets = payloads.map(|payload| {
        alice.wait(millis(5_000));
        prepare(&mut alice, Recipients::Names(&to), payload)
    });
    [1, 0, 2].into_iter().for_each(|index| send(&mut alice, &tickets[index], payloads[index]));
    let parcels = alice.post(&authority);
    let is_close = |parcel: &Down| matches!(parcel, Down::Parcel(it) if Header::parse(&it.envelope).unwrap().is_closely_timed);
    assert_eq!(Vec::from_iter(parcels.iter().map(is_close)), [true, false, true]);
    bob.wait(3 * MINUTE);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    let marks = |event| if let Event::Bundle(it) = event { Some(it.late) } else { None };
    let marks = Vec::from_iter(bob.events().into_iter().filter_map(marks));
    assert_eq!(marks, [false, true, false]);
}

#[test]
fn a_repeat_claims_no_close_time_though_its_standby_has_made_a_ticket_since() {
    let (authority, mut alice, _, _) = dispatch();
    let (standby, to) = (alice.store.snapshot(), ["bob".to_owned()]);
    let old = prepare(&mut alice, Recipients::Names(&to), b"go");
    alice.restore(standby);
    alice.wait(millis(5_000));
    let new = prepare(&mut alice, Recipients::Names(&to), b"stay");
    send(&mut alice, &old, b"go");
    send(&mut alice, &new, b"stay");
    let is_close = |parcel: &Down| matches!(parcel, Down::Parcel(it) if Header::parse(&it.envelope).unwrap().is_closely_timed);
    assert_eq!(Vec::from_iter(alice.post(&authority).iter().map(is_close)), [false, true]);
}

/// How the standby's own bundle and then a repeat come: each as its payload, and whether it is late.
fn repeat_behind(bob_reads: u32, queue_newer: impl FnOnce(&mut Phone)) -> (Vec<(Vec<u8>, bool)>, State) {
    let (mut authority, mut alice, mut bob, _) = dispatch();
    authority.change_card(bob.device.id(), |card| card.reads = bob_reads);
    let standby = alice.store.snapshot();
    alice.wait(millis(10_000));
    let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
    alice.restore(standby);
    queue_newer(&mut alice);
    let mut parcels = alice.post(&authority);
    send(&mut alice, &ticket, b"go");
    parcels.extend(alice.post(&authority));
    bob.wait(MINUTE);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    let came =
        |event| if let Event::Bundle(it) = event { Some((it.payload.to_vec(), it.late)) } else { None };
    (bob.events().into_iter().filter_map(came).collect(), states(&mut alice, &ticket)[0].1)
}

#[test]
fn a_repeat_is_late_behind_a_bundle_that_is_only_a_moment_newer() {
    let (came, _) = repeat_behind(5, |alice| {
        alice.wait(millis(100));
        alice.send("stay");
    });
    assert_eq!(came, [(b"stay".to_vec(), false), (b"go".to_vec(), true)]);
}

fn queue_between_reboots(alice: &mut Phone) {
    let boot = |id, now| postern_device::Clocks { boot: Some(postern_wire::BootId([id; 16])), ..clocks(now) };
    alice.restart_on(alice.store.clone(), boot(2, alice.now));
    alice.send("stay");
    alice.restart_on(alice.store.clone(), boot(3, alice.now + millis(1_000)));
}

#[test]
fn a_valid_repeat_comes_behind_such_a_bundle_though_the_recipients_card_is_from_before_its_update() {
    assert_eq!(repeat_behind(5, queue_between_reboots).1, State::Accepted, "truth-550");
}

/// Custodians vouch only for what is signed at or after the time in a question. An earlier header can leave under an old
/// clearance, and the primary would then hear that an order which was read has never been handed over.
#[test]
fn a_primarys_question_covers_whatever_time_its_standby_signs() {
    for bob_reads in [5, DEVICE_VERSION] {
        let (mut authority, mut alice, bob, _) = dispatch();
        authority.change_card(bob.device.id(), |card| card.reads = bob_reads);
        let standby = alice.store.snapshot();
        alice.wait(10 * MINUTE);
        let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
        send(&mut alice, &ticket, b"go");
        let primary = alice.store.snapshot();
        alice.restore(standby);
        queue_between_reboots(&mut alice);
        alice.post(&authority);
        send(&mut alice, &ticket, b"go");
        let repeats = alice.post(&authority);

        alice.wait(2 * HOUR);
        alice.restore(primary);
        alice.connect(&authority, Mode::SendOnly);
        let [asked] = &questions(alice.answer_watches())[..] else { panic!("one bundle has expired") };
        assert!(repeats.len() == 1);
        for repeat in repeats {
            let Down::Parcel(repeat) = repeat else { panic!("not a parcel") };
            let signed = Header::parse(&repeat.envelope).unwrap().queued_after;
            assert!(asked.expired_and_queued_after.unwrap() <= signed.0, "{bob_reads}");
        }
    }
}

/// The primary died before it had sent the order, so only the repeat can bring it.
#[test]
fn a_valid_repeat_comes_though_its_standby_has_queued_a_bundle_without_the_time() {
    let came = vec![(b"stay".to_vec(), false), (b"go".to_vec(), true)];
    assert_eq!(repeat_behind(DEVICE_VERSION, queue_between_reboots), (came, State::Accepted));
}

/// The copy that sent it is gone, so only the recipient can tell, by when it reached the relays.
#[test]
fn a_repeat_is_late_behind_another_copys_undated_bundle_unless_it_was_prepared_after_that_had_left() {
    for (is_prepared_first, has_turns) in [(true, true), (true, false), (false, true)] {
        let (authority, mut alice, mut bob, _) = dispatch();
        let (standby, to) = (alice.store.snapshot(), ["bob".to_owned()]);
        let prepare_two = |alice: &mut Phone| [(); 2].map(|()| prepare(alice, Recipients::Names(&to), b"go"));
        alice.wait(MINUTE);
        let first = prepare_two(&mut alice);
        alice.wait(MINUTE);
        let (booted_after, wall) = (alice.time() - EPOCH, alice.time());
        alice.store = standby.snapshot();
        crate::bad_days::power_on(&mut alice, booted_after, wall, 2);
        alice.send("stay");
        crate::bad_days::power_on(&mut alice, booted_after, wall, 3);
        let post = |alice: &mut Phone| {
            let turn = if has_turns { alice.time().0 } else { 0 };
            let ranked = move |it| {
                if let Down::Parcel(it) = it { Down::Parcel(pb::Parcel { turn, ..it }) } else { it }
            };
            Vec::from_iter(alice.post(&authority).into_iter().map(ranked))
        };
        let mut parcels = post(&mut alice);
        alice.wait(MINUTE);
        alice.store = standby;
        let (booted_after, wall) = (alice.time() - EPOCH, alice.time());
        crate::bad_days::power_on(&mut alice, booted_after, wall, 4);
        alice.post(&authority);
        for ticket in if is_prepared_first { first } else { prepare_two(&mut alice) } {
            send(&mut alice, &ticket, b"go");
        }
        parcels.extend(post(&mut alice));
        bob.wait(10 * MINUTE);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        let marks = bob
            .events()
            .into_iter()
            .filter_map(|it| if let Event::Bundle(it) = it { Some(it.late) } else { None });
        assert_eq!(Vec::from_iter(marks), [false, is_prepared_first, is_prepared_first]);
    }
}

#[test]
fn only_the_header_of_a_copy_that_is_being_cancelled_asks_for_a_fence() {
    let (authority, mut alice, _, _) = dispatch();
    alice.send_for(&["bob"], b"brief", millis(1_000));
    let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
    send(&mut alice, &ticket, b"go");
    alice.send("next");
    alice.device.cancel(ticket.id(), &[]).unwrap();
    alice.wait(MINUTE);
    alice.connect(&authority, Mode::SendOnly);
    let asks = |frame| if let Up::Submit(it) = frame { Some(it.is_cancellation) } else { None };
    assert_eq!(Vec::from_iter(alice.drain().into_iter().filter_map(asks)), [false, true, false]);
}

#[test]
fn a_repeat_of_an_order_that_its_primary_has_cancelled_is_not_called_accepted() {
    for (was_handed, word) in [(false, "cancelled"), (true, "unknown")] {
        let (authority, mut alice, _, _) = dispatch();
        let standby = alice.store.snapshot();
        let ticket = prepare(&mut alice, Recipients::Names(&["bob".into()]), b"go");
        alice.restore(standby);
        alice.handed.extend(was_handed.then_some(ticket.id()));
        send(&mut alice, &ticket, b"go");
        alice.connect(&authority, Mode::SendOnly);
        let submits = alice.submits();
        let cancelled = vec![submits[0].envelopes[0].ticket];
        alice.hear(Down::Answers(pb::Answers { cancelled, ..Default::default() }));
        alice.stored(&submits);
        alice.answer_watches();
        let story = alice.story();
        assert!(!story.contains(&"accepted".into()) && story.last().unwrap() == word, "{story:?}");
    }
}
