//! A sender that is rolled back with its memory never lets two bundles leave with one position.

use postern_device::{MemoryStore, Mode, Reason, Sent, State};
use postern_wire::{Lineage, Place, Receipt, pb};

use crate::stage::*;

/// What leaves on a link whose relay answers no ping.
fn unprompted(phone: &mut Phone) -> Vec<pb::Submit> {
    let submit = |frame| if let Up::Submit(submit) = frame { Some(submit) } else { None };
    phone.said().into_iter().filter_map(submit).collect()
}

fn places(submits: &[pb::Submit]) -> Vec<Place> {
    submits.iter().map(|submit| envelope(submit).header().place).collect()
}

/// Two starts on one store, with the same random numbers and the same input, have the same memory and the same link.
fn open_link(alice: &mut Phone, authority: &Authority, snapshot: &MemoryStore) {
    alice.resume(snapshot, 7);
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear_directory(authority);
}

fn resume_on_link(alice: &mut Phone, authority: &Authority, snapshot: &MemoryStore) -> Vec<pb::Submit> {
    open_link(alice, authority, snapshot);
    alice.send("before");
    let submits = alice.submits();
    alice.stored(&submits);
    submits
}

fn only_ping(phone: &mut Phone) -> pb::Ping {
    let Ok([Up::Ping(ping)]) = <[Up; 1]>::try_from(phone.said()) else { panic!("not one ping") };
    ping
}

#[test]
fn a_copy_that_finds_its_link_dead_sends_in_a_new_run() {
    for lost in [1, 3] {
        let (authority, mut alice, mut bob, _) = pair();
        let snapshot = alice.store.snapshot();
        let mut first = resume_on_link(&mut alice, &authority, &snapshot);
        (0..lost).for_each(|_| _ = alice.send("A"));
        first.extend(alice.submits());
        assert_eq!(first.len(), 1 + lost);

        resume_on_link(&mut alice, &authority, &snapshot);
        let sent = alice.send("B");
        assert_eq!(unprompted(&mut alice), []);
        alice.set_mode(Mode::Offline);
        alice.connect(&authority, Mode::SendOnly);
        let second = unprompted(&mut alice);
        assert!(matches!(places(&second)[..], [Place { first: 2, seq: 2, .. }]));
        alice.stored(&second);

        bob.connect(&authority, Mode::Collect);
        bob.hear_all(first.iter().map(parcel));
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!(alice.state(sent), State::Accepted, "that receipt is for A");
    }
}

#[test]
fn a_receipt_of_the_other_copys_next_run_is_no_delivery_of_what_has_never_left() {
    let (authority, mut alice, mut bob, _) = pair();
    let snapshot = alice.store.snapshot();
    let mut submits = resume_on_link(&mut alice, &authority, &snapshot);
    alice.send("A");
    submits.extend(alice.submits());
    alice.stored(&submits[1..]);
    alice.set_mode(Mode::Offline);
    alice.send("in the next run");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(submits.iter().map(parcel));
    bob.receipts();
    bob.hear_all(alice.post(&authority));

    resume_on_link(&mut alice, &authority, &snapshot);
    let sent = alice.send("B");
    alice.device.cancel(sent.id, &[]).unwrap();
    alice.poll();
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent), State::Queued);
}

#[test]
fn copies_that_queue_with_no_link_share_no_position_whatever_their_random_numbers() {
    let (authority, mut alice, mut bob, _) = pair();
    let snapshot = alice.store.snapshot();
    let mut parcels = Vec::new();
    let sent = ["A", "B"].map(|text| {
        alice.resume(&snapshot, 7);
        let sent = [alice.send("same"), alice.send(text)];
        parcels.extend(alice.post(&authority));
        sent[1]
    });
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["same", "A", "0 branched", "B"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent[1]), State::Delivered);
}

#[test]
fn only_a_ping_that_follows_a_position_proves_it_and_then_for_every_link() {
    let (authority, mut alice, _, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    let mut submits = unprompted(&mut alice);
    assert_eq!(submits.len(), 1, "a run's first position needs no ping");
    let pings = ["2", "3"].map(|text| {
        alice.send(text);
        only_ping(&mut alice)
    });
    for ping in pings {
        alice.hear(Down::Pong(ping));
        let next = unprompted(&mut alice);
        assert_eq!(next.len(), 1);
        submits.extend(next);
    }
    assert!(places(&submits).iter().all(|place| place.first == 1));

    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(places(&unprompted(&mut alice)), places(&submits));
}

#[test]
fn bundles_that_are_queued_apart_keep_their_positions_over_a_restart() {
    let (authority, mut alice, _, _) = pair();
    for text in ["1", "2", "3"] {
        alice.send(text);
        alice.wait(millis(2000));
    }
    let backup = alice.store.snapshot();
    let [first, second] = [(); 2].map(|()| {
        alice.restore(backup.snapshot());
        alice.connect(&authority, Mode::SendOnly);
        places(&alice.submits())
    });
    assert_eq!((first.len(), &first), (3, &second));
}

#[test]
fn a_position_that_a_relay_calls_taken_is_given_up() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    alice.connect(&authority, Mode::SendOnly);
    let first = alice.submits();
    alice.refuse(&first[0], Reason::PositionTaken, 0);
    let second = alice.submits();
    assert_ne!(places(&first)[0].run, places(&second)[0].run);
    alice.stored(&second);
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_receipt_that_names_another_bundle_is_no_delivery() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send("1");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let receipt = Receipt::parse(&bob.receipts().receipts[0]).unwrap();
    let receipts = vec![
        Receipt { lineage: Some(Lineage([9; 8])), ..receipt }
            .sign(key("root").public().network(), bob.device.signing_key()),
    ];
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(pb::Receipts { receipts }));
    assert_eq!(alice.state(sent), State::Unknown);
}

#[test]
fn a_late_lease_confirms_no_position_that_has_moved_meanwhile() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.now = alice.now + millis(120_000);
    alice.send("1");
    let first = alice.submits();
    alice.stored(&first);
    bob.wait(millis(120_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(first.iter().map(parcel));
    let receipt = Receipt::parse(&bob.receipts().receipts[0]).unwrap();
    let contested = Receipt { lineage: Some(Lineage([9; 8])), ..receipt };
    let receipts = vec![contested.sign(key("root").public().network(), bob.device.signing_key())];
    let lease = authority.welcome("north", alice.time());
    alice.hear_all([Down::Receipts(pb::Receipts { receipts }), Down::Welcome(lease)]);
    let second = places(&alice.submits());
    assert!(matches!(second[..], [Place { run, seq: 1, .. }] if run != receipt.place.run), "{second:?}");
}

#[test]
fn a_copy_is_not_told_that_what_the_other_has_delivered_expired() {
    let (authority, mut alice, mut bob, _) = pair();
    let snapshot = alice.store.snapshot();
    let queue = |alice: &mut Phone, texts: &[&str]| {
        alice.resume(&snapshot, 7);
        let sent = Vec::from_iter(texts.iter().map(|text| alice.send_for(&["bob"], text.as_bytes(), HOUR)));
        (sent[1], alice.post(&authority))
    };
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(queue(&mut alice, &["1", "2", "3"]).1);
    bob.set_mode(Mode::Offline);
    let (sent, parcels) = queue(&mut alice, &["1", "2"]);
    bob.wait(2 * HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear(shrunk(&parcels[1]));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent), State::Unknown);
}

#[test]
fn a_body_leaves_once_though_only_some_of_its_edges_need_a_ping() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.post_on_link();
    alice.send_for(&["bob", "carol"], b"2", HOUR);
    assert_eq!(Vec::from_iter(alice.submits().iter().map(|submit| submit.envelopes.len())), [2]);
}

#[test]
fn a_cancelled_bundle_does_not_return_from_a_backup_behind_later_ones() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.send("cancelled");
    let backup = alice.store.snapshot();
    alice.send("3");
    let mut parcels = alice.post_on_link();
    let Down::Parcel(header) = shrunk(&parcels[1]) else { unreachable!() };
    parcels[1] = Down::Parcel(pb::Parcel { cancelled: true, ..header });
    alice.restore(backup);
    parcels.extend(alice.post(&authority));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1", "1 cancelled", "3", "0 branched"]);
}

#[test]
fn a_bundle_that_awaits_a_pong_leaves_though_another_process_has_queued_behind_it() {
    let (authority, mut alice, _, _) = pair();
    let mut other = Phone::join(&mut Authority::default(), "stand-in");
    other.restore(alice.store.clone());
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.post_on_link();
    alice.send("2");
    other.send("3");
    let mut left = 0;
    for _ in 0..50 {
        left += alice.post_on_link().len();
        alice.wait(millis(100));
    }
    assert_eq!(left, 2);
}

#[test]
fn a_pong_for_the_other_copy_proves_nothing_and_ends_the_link() {
    let (authority, mut alice, mut bob, _) = pair();
    let snapshot = alice.store.snapshot();
    let mut first = resume_on_link(&mut alice, &authority, &snapshot);
    alice.send("A");
    let ping = only_ping(&mut alice);
    alice.hear(Down::Pong(ping));
    alice.send("A2");
    first.extend(alice.submits());

    resume_on_link(&mut alice, &authority, &snapshot);
    let sent = alice.send("B");
    alice.hear(Down::Pong(ping));
    assert!(!alice.wires.open.contains_key(&alice.link));
    alice.set_mode(Mode::Offline);
    let second = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(first.iter().map(parcel).chain(second));
    assert_eq!(bob.story(), ["before", "A", "A2", "0 branched", "B"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(sent), State::Delivered);
}

#[test]
fn copies_on_separate_links_draw_separate_runs_at_the_same_moment() {
    let (authority, mut alice, mut bob, _) = pair();
    let (snapshot, mut parcels) = (alice.store.snapshot(), Vec::new());
    for texts in [&["same", "A", "A2"][..], &["same", "B"]] {
        alice.resume(&snapshot, 7);
        alice.connect(&authority, Mode::SendOnly);
        texts.iter().for_each(|text| _ = alice.send(text));
        parcels.extend(alice.post_on_link());
    }
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["same", "A", "A2", "0 branched", "B"]);
}

/// Rivals as only a broken proof could make them: "A" and "A2" of one copy, and what the other sends in their place.
fn rivals(authority: &Authority, alice: &mut Phone, texts: &[&str]) -> (Vec<Down>, Vec<Sent>) {
    let snapshot = alice.store.snapshot();
    let mut first = Vec::from_iter(resume_on_link(alice, authority, &snapshot).iter().map(parcel));
    ["A", "A2"].into_iter().for_each(|text| _ = alice.send(text));
    first.extend(alice.post_on_link());
    resume_on_link(alice, authority, &snapshot);
    (first, texts.iter().map(|text| alice.send(text)).collect())
}

#[test]
fn a_receipt_past_the_end_of_its_own_run_is_no_delivery_to_a_sender() {
    for (is_accepted, expected) in [(true, State::Unknown), (false, State::Delivered)] {
        let (authority, mut alice, mut bob, _) = pair();
        let (first, sent) = rivals(&authority, &mut alice, &["B"]);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(first);
        let submits = alice.submits();
        if is_accepted {
            alice.stored(&submits);
        }
        alice.hear(Down::Receipts(bob.receipts()));
        alice.stored(&submits);
        bob.hear_all(alice.post_on_link());
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!((alice.state(sent[0]), bob.story().contains(&"B".into())), (expected, !is_accepted));
    }
}

#[test]
fn a_recipient_signs_for_no_ancestor_of_a_bundle_that_follows_a_rival() {
    let (authority, mut alice, mut bob, _) = pair();
    let (mut first, sent) = rivals(&authority, &mut alice, &["B", "B2"]);
    first.truncate(2);
    first.extend(alice.post_on_link().pop());
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(first);
    assert_eq!(bob.story(), ["before", "A", "0 branched", "B2"]);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!([alice.state(sent[0]), alice.state(sent[1])], [State::Unknown, State::Delivered]);
}

#[test]
fn an_answer_for_the_other_copy_accepts_nothing() {
    let (authority, mut alice, _, _) = pair();
    let snapshot = alice.store.snapshot();
    let [(_, first), (sent, _)] = ["A", "B"].map(|text| {
        open_link(&mut alice, &authority, &snapshot);
        (alice.send(text), alice.submits())
    });
    alice.stored(&first);
    assert_eq!(alice.state(sent), State::Queued);
}

#[test]
fn a_burst_that_expires_in_the_queue_ends_as_the_custodians_say_whichever_process_queued_it() {
    for restarts in [false, true] {
        let (authority, mut alice, _, _) = pair();
        let sent = ["1", "2", "3"].map(|text| alice.send(text));
        alice.wait(2 * HOUR);
        if restarts {
            alice.restart();
        }
        // As after a rollback with the memory, where the other copy has sent these.
        alice.handed.extend([sent[0].id, sent[1].id]);
        alice.connect(&authority, Mode::SendOnly);
        for _ in 0..20 {
            alice.post_on_link();
            alice.wait(millis(100));
        }
        assert_eq!(sent.map(|it| alice.state(it)), [State::Unknown, State::Unknown, State::Expired]);
        assert_eq!(alice.story(), ["unknown", "unknown", "expired"]);
    }
}

#[test]
fn one_header_for_many_calls_none_expired_that_the_other_copy_may_have_delivered() {
    let (authority, mut alice, mut bob, _) = pair();
    let snapshot = alice.store.snapshot();
    let [(_, first), (sent, second)] = [&["1", "2"][..], &["1", "2", "3", "4"]].map(|texts| {
        alice.resume(&snapshot, 7);
        (Vec::from_iter(texts.iter().map(|text| alice.send(text))), alice.post(&authority))
    });
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(first);
    bob.set_mode(Mode::Offline);
    bob.wait(2 * HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear(shrunk(&second[3]));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    alice.answer_watches();
    let states = Vec::from_iter(sent.into_iter().map(|it| alice.state(it)));
    assert_eq!(states, [State::Delivered, State::Unknown, State::Expired, State::Expired]);
}

#[test]
fn an_answer_for_the_other_copy_accepts_no_resubmission_on_another_edge() {
    let (mut authority, mut alice, _, _) = pair();
    for name in ["carol", "dave"] {
        let other = Phone::join(&mut authority, name);
        authority.grant(alice.device.id(), other.device.id(), EPOCH);
    }
    alice.connect(&authority, Mode::SendOnly);
    let send = |alice: &mut Phone, to| alice.send_for(&[to], b"orders", HOUR);
    ["bob", "carol"].into_iter().for_each(|to| _ = send(&mut alice, to));
    alice.post_on_link();
    let sent = ["bob", "carol"].map(|to| send(&mut alice, to));
    assert_eq!(alice.submits().len(), 2);
    let snapshot = alice.store.snapshot();

    // Both copies are told to try again, and one of them sends something else meanwhile.
    let [first, second] = [true, false].map(|sends_more| {
        open_link(&mut alice, &authority, &snapshot);
        alice.submits().iter().for_each(|submit| alice.refuse(submit, Reason::DirectoryBehind, 0));
        if sends_more {
            send(&mut alice, "dave");
            assert_eq!(alice.submits().len(), 1);
        }
        alice.wait(millis(150));
        alice.submits()
    });
    assert_eq!((first.len(), places(&first)), (2, places(&second)));
    alice.stored(&first[..1]);
    assert_eq!(sent.map(|it| alice.state(it)), [State::Queued; 2]);
}

#[test]
fn an_answer_for_the_other_copy_accepts_no_bundle_in_the_middle_of_a_run() {
    let (authority, mut alice, _, _) = pair();
    let snapshot = alice.store.snapshot();
    let [(_, first), (sent, second)] = [["A", "A2"], ["B", "B2"]].map(|texts| {
        open_link(&mut alice, &authority, &snapshot);
        (texts.map(|text| alice.send(text)), alice.submits())
    });
    assert_eq!((first.len(), second.len()), (2, 2));
    alice.stored(&first);
    alice.stored(&second[..1]);
    assert_eq!(sent.map(|it| alice.state(it)), [State::Accepted, State::Queued]);
}
