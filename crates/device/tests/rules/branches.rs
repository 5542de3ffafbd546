//! Edges on which the sender, the recipient or both are restored from a backup.

use postern_device::{Mode, Sent, State, Store};
use postern_wire::{Envelope, Header, NetworkId, Place, PublicKey, Receipt, Time, pb};

use crate::stage::*;

/// As a command does: in a process, and so a run, of its own.
fn send_in_new_run(phone: &mut Phone, text: &str) -> Sent {
    phone.restart();
    phone.send(text)
}

fn send_brief_in_new_run(phone: &mut Phone) -> Sent {
    phone.restart();
    phone.send_for(&["bob"], b"brief", millis(1000))
}

/// Plays a relay that holds only `parcels`, for as many rounds as a gap can need.
pub(crate) fn serve(phone: &mut Phone, parcels: &[Down]) -> pb::Receipts {
    let mut receipts = Vec::new();
    for _ in 0..4 {
        phone.hear_all(parcels.to_vec());
        receipts.extend(phone.receipts().receipts);
        phone.verdict(CAUGHT_UP);
    }
    pb::Receipts { receipts }
}

/// Bob collects the whole outbox, and is then restored to before his first bundle.
fn collect_and_forget(authority: &Authority, bob: &mut Phone, parcels: Vec<Down>) {
    let backup = bob.store.snapshot();
    bob.connect(authority, Mode::Collect);
    bob.hear_all(parcels);
    let reminders = bob.receipts();
    bob.restore(backup);
    bob.connect(authority, Mode::Collect);
    bob.hear(Down::Reminders(reminders));
}

#[test]
fn both_branches_of_a_restored_sender_arrive() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    let backup = alice.store.snapshot();
    let lost = [alice.send("2"), alice.send("3")];
    let old_branch = alice.post(&authority);
    alice.restore(backup);
    let new = alice.send("2b");
    let new_branch = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(old_branch);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(new), State::Accepted, "a receipt for the other branch is not for it");
    assert!(alice.device.deliveries(lost[0].id).unwrap().is_empty());
    bob.hear_all(new_branch);
    assert_eq!(bob.story(), ["1", "2", "3", "0 branched", "2b"]);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(alice.state(new), State::Delivered);
}

/// As a relay streams an edge that has branches.
fn in_turn(parcel: &Down, turn: u64) -> Down {
    let Down::Parcel(parcel) = parcel else { panic!("not a parcel") };
    Down::Parcel(pb::Parcel { turn, ..parcel.clone() })
}

#[test]
fn a_gap_holds_up_later_branches_until_it_closes_or_no_relay_can_close_it() {
    for (closes, story) in
        [(true, &["1", "2", "0 branched", "new", "CaughtUp"][..]), (false, &["new", "CaughtUp"])]
    {
        let (authority, mut alice, mut bob, _) = pair();
        let backup = alice.store.snapshot();
        alice.send("1");
        send_in_new_run(&mut alice, "2");
        let mut parcels = alice.post(&authority);
        alice.restore(backup);
        alice.send("new");
        parcels.extend(alice.post(&authority));
        let parcels = Vec::from_iter(parcels.iter().zip(1..).map(|(parcel, turn)| in_turn(parcel, turn)));
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels[1..].to_vec());
        assert!(bob.receipts().receipts.is_empty());
        serve(&mut bob, &parcels[usize::from(!closes)..]);
        assert_eq!(bob.story(), story);
    }
}

#[test]
fn a_restored_sender_does_not_call_expired_what_left_after_its_backup() {
    for has_position in [true, false] {
        let mut authority = Authority::default();
        let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
        authority.grant(alice.device.id(), bob.device.id(), EPOCH);
        if has_position {
            alice.post(&authority);
        }
        let sent = alice.send_for(&["bob"], b"brief", HOUR);
        let backup = alice.store.snapshot();
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.post(&authority));
        assert_eq!(bob.story(), ["brief"]);
        alice.wait(2 * HOUR);
        alice.restore(backup);
        alice.handed.push(sent.id);
        alice.connect(&authority, Mode::SendOnly);
        alice.post_on_link();
        alice.wait(millis(1100));
        assert_eq!(alice.state(sent), State::Unknown);
        alice.set_mode(Mode::Offline);
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!(alice.state(sent), if has_position { State::Delivered } else { State::Unknown });
    }
}

#[test]
fn a_bundle_on_two_branches_is_delivered_once() {
    let mut authority = Authority::default();
    let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
    alice.send("once");
    let backup = alice.store.snapshot();
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    alice.restore(backup);
    bob.hear_all(alice.post(&authority));
    assert_eq!(bob.story(), ["once", "0 branched"]);
}

#[test]
fn a_bundle_on_two_branches_is_not_counted_twice_or_after_it_came() {
    for (came, wait, story) in [
        (true, 2 * HOUR, &["once", "0 branched"][..]),
        (true, 100 * HOUR, &["once", "0 branched", "0+ expired"]),
        (false, 2 * HOUR, &["1 expired", "0 branched"]),
    ] {
        let mut authority = Authority::default();
        let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
        alice.send_for(&["bob"], b"once", HOUR);
        let backup = alice.store.snapshot();
        authority.grant(alice.device.id(), bob.device.id(), EPOCH);
        let first = alice.post(&authority).remove(0);
        alice.restore(backup);
        let second = alice.post(&authority).remove(0);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(came.then(|| first.clone()));
        bob.set_mode(Mode::Offline);
        bob.wait(wait);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all([shrunk(&first), shrunk(&second)]);
        assert_eq!(bob.story(), story);
    }
}

#[test]
fn a_bundle_that_has_had_its_notice_does_not_come_on_another_branch() {
    let mut authority = Authority::default();
    let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
    let sent = alice.send_for(&["bob"], b"first", millis(30_000));
    let backup = alice.store.snapshot();
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    alice.send("second");
    let original = alice.post(&authority);
    alice.restore(backup);
    let restored = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    // Shrunk so close to its expiry it counts as expired, as under an earlier date.
    bob.hear_all([shrunk(&original[0]), original[1].clone(), restored[0].clone()]);
    assert_eq!(bob.story(), ["1 expired", "second", "0 branched"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    alice.handed.push(sent.id);
    alice.answer_watches();
    assert_eq!(alice.state(sent), State::Unknown);
}

#[test]
fn a_bundle_that_expired_without_a_position_has_its_notice_in_its_place_on_every_branch() {
    let mut authority = Authority::default();
    let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
    alice.send_for(&["bob"], b"brief", millis(30_000));
    alice.send("next");
    let backup = alice.store.snapshot();
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    let original = alice.post(&authority);
    alice.wait(millis(60_000));
    alice.restore(backup);
    let restored = alice.post(&authority);
    bob.wait(millis(60_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(restored);
    bob.hear_all([shrunk(&original[0]), original[1].clone()]);
    assert_eq!(bob.story(), ["1 expired", "next", "0 branched"]);
}

#[test]
fn what_expires_on_a_held_edge_is_told_at_once_and_keeps_its_place() {
    for is_restored in [false, true] {
        let (mut authority, mut alice, mut bob, grant) = pair();
        authority.hold(grant, true);
        alice.post(&authority);
        let brief = alice.send_for(&["bob"], b"brief", millis(30_000));
        let next = alice.send("next");
        if is_restored {
            alice.restart();
        }
        alice.wait(millis(60_000));
        alice.connect(&authority, Mode::SendOnly);
        for _ in 0..10 {
            for frame in alice.answer_watches() {
                let Up::Cancel(asked) = frame else { continue };
                let answer =
                    pb::CancelAnswer { cancel: Some(asked), never_handed: true, ..Default::default() };
                alice.hear(Down::CancelAnswer(answer));
            }
            alice.wait(millis(200));
        }
        assert_eq!(alice.story(), ["expired"]);
        assert_eq!(Vec::from_iter(alice.device.outbox().unwrap().iter().map(|it| it.sent.id)), [next.id]);
        alice.restart();
        authority.hold(grant, false);
        bob.wait(millis(62_000));
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.post(&authority));
        assert_eq!(bob.story(), ["1 expired", "next"]);
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!([brief, next].map(|sent| alice.state(sent)), [State::Expired, State::Delivered]);
    }
}

#[test]
fn a_late_reminder_of_an_earlier_run_is_not_counted_again() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = bob.store.snapshot();
    (0..3).for_each(|_| _ = send_in_new_run(&mut alice, "forgotten"));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let mut receipts = bob.receipts().receipts;
    receipts.sort_by_key(|signed| Receipt::parse(signed).unwrap().place);
    send_brief_in_new_run(&mut alice);
    let brief = shrunk(&alice.post(&authority)[0]);
    bob.wait(millis(2000));
    bob.restore(backup);
    bob.connect(&authority, Mode::Collect);
    for receipt in receipts.into_iter().rev() {
        bob.hear(Down::Reminders(pb::Receipts { receipts: vec![receipt] }));
    }
    bob.hear(brief);
    assert_eq!(bob.story(), ["3 restored", "0+ restored", "1 expired"]);
}

/// truth-126.
#[test]
fn a_forgotten_bundle_that_comes_again_shortens_no_later_count() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = bob.store.snapshot();
    (0..3).for_each(|_| _ = send_in_new_run(&mut alice, "forgotten"));
    let parcels = alice.post(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.clone());
    let last = bob.receipts().receipts.into_iter().max_by_key(|it| Receipt::parse(it).unwrap().place);
    send_brief_in_new_run(&mut alice);
    let brief = shrunk(&alice.post(&authority)[0]);
    bob.wait(millis(2000));
    bob.restore(backup);
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Reminders(pb::Receipts { receipts: Vec::from_iter(last) }));
    bob.hear_all([parcels[0].clone(), brief]);
    let story = bob.story();
    assert!(story[0] == "3 restored" && story.contains(&"forgotten".into()), "{story:?}");
    assert_eq!(story.last().unwrap(), "1 expired", "the count is short");
}

#[test]
fn each_branch_has_its_own_count() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = alice.store.snapshot();
    let mut headers = Vec::new();
    for length in [3, 1] {
        (0..length).for_each(|_| _ = alice.send_for(&["bob"], b"brief", HOUR));
        headers.extend(alice.post(&authority).last().map(shrunk));
        alice.wait(millis(5000));
        alice.restore(backup.snapshot());
        alice.post(&authority);
    }
    bob.wait(2 * HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(headers);
    assert_eq!(bob.story(), ["3 expired", "0 branched", "1 expired"]);
}

#[test]
fn a_restored_recipient_is_told_what_it_had_collected_and_carries_on() {
    let (authority, mut alice, mut bob, _) = pair();
    let bob_backup = bob.store.snapshot();
    alice.send("1");
    let alice_backup = {
        let parcels = alice.post(&authority);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        alice.store.snapshot()
    };
    for text in ["2", "3", "4"] {
        alice.restart();
        alice.send(text);
    }
    bob.drain();
    bob.hear_all(alice.post(&authority));
    let reminders = bob.receipts();

    // The new branch follows position 1, whose run is long past.
    alice.restore(alice_backup);
    alice.send("new");
    let parcels = alice.post(&authority);
    bob.restore(bob_backup);
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Reminders(reminders));
    for _ in 0..3 {
        bob.hear_all(parcels.clone());
        bob.verdict(CAUGHT_UP);
    }
    assert_eq!(bob.story(), ["4 restored", "0 branched", "new", "CaughtUp"]);
}

#[test]
fn a_restored_recipient_waits_for_the_start_of_a_new_branch() {
    let (authority, mut alice, mut bob, _) = pair();
    let backups = (alice.store.snapshot(), bob.store.snapshot());
    for _ in 0..6 {
        alice.restart();
        alice.send("old");
    }
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    let reminders = bob.receipts();
    alice.restore(backups.0);
    bob.restore(backups.1);
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.send("2");
    let parcels = alice.post_on_link();
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Reminders(reminders));
    for _ in 0..3 {
        bob.hear(parcels[1].clone());
        assert!(bob.receipts().receipts.is_empty());
        bob.verdict(CAUGHT_UP);
    }
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["6 restored", "CaughtUp", "0 branched", "1", "2"]);
}

#[test]
fn a_receipt_does_not_vouch_for_a_branch_by_its_sibling() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = alice.store.snapshot();
    alice.send("old");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    bob.set_mode(Mode::Offline);

    // The last header names the second run, and nothing shows that the first is not the old one.
    alice.restore(backup);
    let sent = [(); 3].map(|()| send_brief_in_new_run(&mut alice));
    let parcels = alice.post(&authority);
    bob.wait(millis(2000));
    bob.connect(&authority, Mode::Collect);
    bob.hear(shrunk(&parcels[2]));
    alice.wait(millis(2000));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    alice.answer_watches();
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown, State::Expired, State::Expired]);
}

#[test]
fn a_receipt_does_not_call_expired_what_came_before_a_shorter_branch() {
    let (authority, mut alice, mut bob, _) = pair();
    let empty = alice.store.snapshot();
    let delivered = [alice.send("1"), alice.send("2")];
    let mut parcels = alice.post(&authority);
    let backup = alice.store.snapshot();
    alice.restore(empty);
    alice.send("sibling");
    parcels.extend(alice.post(&authority));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    bob.set_mode(Mode::Offline);

    alice.restore(backup);
    send_brief_in_new_run(&mut alice);
    send_brief_in_new_run(&mut alice);
    let parcels = alice.post(&authority);
    bob.wait(2 * HOUR);
    bob.connect(&authority, Mode::Collect);
    bob.hear(shrunk(&parcels[1]));
    assert_eq!(bob.story(), ["1", "2", "0 branched", "sibling", "1+ expired"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(delivered.map(|sent| alice.state(sent)), [State::Unknown; 2]);
}

#[test]
fn a_valid_bundle_outlives_ancestors_that_a_sibling_branch_stood_for() {
    for valid_comes_first in [true, false] {
        let (authority, mut alice, mut bob, _) = pair();
        send_brief_in_new_run(&mut alice);
        alice.post(&authority);
        let backup = alice.store.snapshot();
        alice.send("valid");
        let valid = alice.post(&authority).remove(0);
        alice.restore(backup);
        send_brief_in_new_run(&mut alice);
        send_brief_in_new_run(&mut alice);
        let header = shrunk(&alice.post(&authority)[1]);

        bob.wait(millis(2000));
        bob.connect(&authority, Mode::Collect);
        if valid_comes_first {
            serve(&mut bob, &[valid, header]);
            assert_eq!(bob.story(), ["1 expired", "valid", "1+ expired", "CaughtUp"]);
        } else {
            serve(&mut bob, &[header, valid]);
            assert_eq!(bob.story(), ["3+ expired", "0 branched", "valid", "CaughtUp"]);
        }
    }
}

#[test]
fn a_late_header_from_an_expired_prefix_is_not_counted_twice() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    (0..2).for_each(|_| _ = alice.send_for(&["bob"], b"brief", millis(1000)));
    let mut parcels = alice.post_on_link();
    send_brief_in_new_run(&mut alice);
    send_brief_in_new_run(&mut alice);
    parcels.extend(alice.post(&authority));
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcels[0].clone());
    bob.wait(millis(2000));
    bob.hear_all([shrunk(&parcels[3]), shrunk(&parcels[1])]);
    assert_eq!(bob.story(), ["brief", "3+ expired"]);
}

#[test]
fn a_restored_recipient_does_not_write_off_a_run_that_is_still_to_be_accepted() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = alice.store.snapshot();
    for _ in 0..4 {
        send_in_new_run(&mut alice, "old");
    }
    collect_and_forget(&authority, &mut bob, alice.post(&authority));
    alice.restore(backup);
    send_in_new_run(&mut alice, "1");
    send_in_new_run(&mut alice, "2");

    // A relay loses the first, and keeps whatever follows it.
    alice.connect(&authority, Mode::SendOnly);
    let kept: Vec<_> = alice.submits().iter().skip(1).map(parcel).collect();
    alice.set_mode(Mode::Offline);
    serve(&mut bob, &kept);
    bob.hear_all(alice.post(&authority));
    assert_eq!(bob.story(), ["4 restored", "CaughtUp", "0 branched", "1", "0 branched", "2"]);
}

#[test]
fn a_restored_recipient_goes_on_inside_a_run_that_a_sibling_has_left() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("forgotten");
    let mut collected = alice.post_on_link();
    let backup = alice.store.snapshot();
    alice.send("1");
    let mut waiting = alice.post_on_link();
    send_in_new_run(&mut alice, "2");
    waiting.extend(alice.post(&authority));
    alice.restore(backup);
    for _ in 0..3 {
        send_in_new_run(&mut alice, "other");
    }
    collected.extend(alice.post(&authority));
    collect_and_forget(&authority, &mut bob, collected);
    serve(&mut bob, &waiting);
    assert_eq!(bob.story(), ["4 restored", "1", "0 branched", "2", "CaughtUp"]);
}

#[test]
fn a_restored_sender_hears_of_a_run_that_later_ones_have_buried() {
    for later_runs in [7, 9] {
        let (authority, mut alice, mut bob, _) = pair();
        let sent = alice.send("1");
        let mut parcels = alice.post(&authority);
        let backup = alice.store.snapshot();
        for _ in 0..later_runs {
            send_in_new_run(&mut alice, "forgotten");
        }
        parcels.extend(alice.post(&authority));
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        let receipts = bob.receipts();
        assert_eq!(receipts.receipts.len(), 1 + later_runs);

        alice.wait(2 * HOUR);
        alice.restore(backup);
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(receipts));
        assert_eq!(alice.state(sent), State::Delivered);
    }
}

#[test]
fn a_short_branch_goes_on_beside_many_longer_runs() {
    let (authority, mut alice, mut bob, _) = pair();
    let backup = alice.store.snapshot();
    for _ in 0..4 {
        send_in_new_run(&mut alice, "old");
    }
    let mut collected = alice.post(&authority);
    alice.restore(backup);
    alice.connect(&authority, Mode::SendOnly);
    alice.send("forgotten");
    collected.extend(alice.post_on_link());
    collect_and_forget(&authority, &mut bob, collected);
    alice.send("1");
    alice.send("2");
    serve(&mut bob, &alice.post_on_link());
    assert_eq!(bob.story(), ["5 restored", "1", "2", "CaughtUp"]);
}

fn network() -> NetworkId {
    PublicKey::parse(&Authority::default().invite("anyone").root_key).unwrap().network()
}

/// Format 1 has no record of its format.
fn set_up_by_first_release(phone: &mut Phone) {
    let mut store = phone.store.snapshot();
    store.begin().unwrap();
    store.delete(b"v", b"w").unwrap();
    store.commit().unwrap();
    phone.restore(store);
}

/// Bob has collected `forgotten` and then 9 runs of another branch. He is restored, and reminded of those 9 only.
fn with_a_dropped_receipt(
    authority: &Authority,
    alice: &mut Phone,
    bob: &mut Phone,
    is_version_1: bool,
) -> Vec<Down> {
    let (empty, backup) = (alice.store.snapshot(), bob.store.snapshot());
    alice.connect(authority, Mode::SendOnly);
    alice.send("forgotten");
    alice.send("same run");
    // None is accepted before all have left, so none is marked.
    alice.submits();
    send_in_new_run(alice, "next run");
    let mut waiting = alice.post(authority);
    alice.restore(empty);
    (0..9).for_each(|_| _ = send_in_new_run(alice, "other"));
    bob.connect(authority, Mode::Collect);
    bob.hear(waiting.remove(0));
    bob.receipts();
    bob.hear_all(alice.post(authority));
    let (network, key) = (network(), bob.device.signing_key().clone());
    let sign_again = |signed: &bytes::Bytes| {
        let receipt = Receipt::parse(signed).unwrap();
        Receipt { expires_at: receipt.expires_at.filter(|_| !is_version_1), ..receipt }.sign(network, &key)
    };
    let receipts = bob.receipts().receipts.iter().map(sign_again).collect();
    bob.restore(backup);
    bob.connect(authority, Mode::Collect);
    bob.hear(Down::Reminders(pb::Receipts { receipts }));
    waiting
}

/// As release 0.1.0 submitted it. It keeps only its header, since its key was wrapped for another.
fn in_version_1(sender: &Phone, parcel: &Down, mark: &[u8]) -> Down {
    let Down::Parcel(parcel) = parcel else { panic!("not a parcel") };
    let header = Header::parse(&parcel.envelope).unwrap();
    let old = Envelope::version_1(header, &[0; 80], network(), sender.device.signing_key()).shrunk();
    Down::Parcel(pb::Parcel { envelope: [old.bytes(), mark].concat().into(), ..Default::default() })
}

#[test]
fn a_mark_still_stands_in_for_a_receipt_that_the_first_release_dropped() {
    let (authority, mut alice, mut bob, _) = pair();
    let waiting = with_a_dropped_receipt(&authority, &mut alice, &mut bob, true);
    serve(&mut bob, &waiting);
    assert_eq!(bob.story(), ["9 restored", "CaughtUp"], "without the mark it may never have been accepted");
    let (authority, mut alice, mut bob, _) = pair();
    let waiting = with_a_dropped_receipt(&authority, &mut alice, &mut bob, true);
    serve(&mut bob, &[in_version_1(&alice, &waiting[0], &[1]), waiting[1].clone()]);
    assert_eq!(
        bob.story(),
        ["9 restored", "1 restored", "0+ abandoned", "0 branched", "next run", "CaughtUp"]
    );
}

#[test]
fn a_run_goes_on_without_proof_only_after_version_1_receipts_and_in_an_old_envelope() {
    for (old_receipts, old_envelope, story) in [
        (true, true, &["9 restored", "1 restored", "0+ abandoned", "CaughtUp"][..]),
        (false, true, &["9 restored", "CaughtUp"]),
        (true, false, &["9 restored", "CaughtUp"]),
    ] {
        let (authority, mut alice, mut bob, _) = pair();
        let next_run = with_a_dropped_receipt(&authority, &mut alice, &mut bob, old_receipts).remove(1);
        serve(&mut bob, &[if old_envelope { in_version_1(&alice, &next_run, &[]) } else { next_run }]);
        assert_eq!(bob.story(), story);
    }
}

#[test]
fn a_new_run_goes_on_behind_a_receipt_that_the_first_release_dropped() {
    // Later receipts may have taken the place of all but one of that release's.
    for old_receipts in [9, 1, 0] {
        let (authority, mut alice, mut bob, _) = pair();
        let (empty, bob_backup) = (alice.store.snapshot(), bob.store.snapshot());
        alice.send("forgotten");
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.post(&authority));
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        let backup = alice.store.snapshot();
        alice.restore(empty);
        (0..9).for_each(|_| _ = send_in_new_run(&mut alice, "other"));
        bob.hear_all(alice.post(&authority));
        let (mut receipts, key) = (bob.receipts().receipts, bob.device.signing_key().clone());
        for signed in &mut receipts[..old_receipts] {
            *signed = Receipt { expires_at: None, ..Receipt::parse(signed).unwrap() }.sign(network(), &key);
        }
        let reminders = pb::Receipts { receipts };
        bob.restore(bob_backup);
        bob.connect(&authority, Mode::Collect);
        bob.hear(Down::Reminders(reminders.clone()));
        bob.story();

        alice.restore(backup);
        set_up_by_first_release(&mut alice);
        alice.send("1");
        send_in_new_run(&mut alice, "2");
        let parcels = alice.post(&authority);
        serve(&mut bob, &parcels[1..]);
        assert_eq!(bob.story(), ["CaughtUp"], "the first may never be accepted");
        bob.set_mode(Mode::Offline);
        bob.connect(&authority, Mode::Collect);
        bob.hear(Down::Reminders(reminders));
        serve(&mut bob, &parcels);
        // Only that release dropped receipts in the ordinary way.
        let notices = if old_receipts == 0 { &["0+ lost", "0 branched"][..] } else { &["1 restored"] };
        assert_eq!(bob.story(), [notices, &["1", "0 branched", "2", "CaughtUp"]].concat(), "{old_receipts}");
    }
}

#[test]
fn a_backlog_of_new_runs_goes_out_at_once_also_from_a_store_of_the_first_release() {
    for is_old in [true, false] {
        let (authority, mut alice, _, _) = pair();
        if is_old {
            set_up_by_first_release(&mut alice);
        }
        send_in_new_run(&mut alice, "1");
        send_in_new_run(&mut alice, "2");
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(alice.submits().len(), 2);
    }
}

/// A receipt repeats its header's `first`, `parent` and expiry, and so speaks for whatever branch they name.
#[test]
fn a_relay_gets_no_receipt_for_a_duplicate_that_it_has_altered() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    alice.send("1");
    alice.send("2");
    let parcels = alice.post_on_link();
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.clone());
    assert_eq!(bob.receipts().receipts.len(), 1);
    let Down::Parcel(genuine) = &parcels[1] else { panic!("not a parcel") };
    let header = Header::parse(&genuine.envelope).unwrap();
    let grafted = Place { first: 2, parent: 7, ..header.place };
    let past = Time(1);
    for altered in [Header { place: grafted, ..header }, Header { expires_at: past, horizon: past, ..header }]
    {
        let start = altered.encode();
        let envelope = [&start, &genuine.envelope[start.len()..]].concat().into();
        bob.hear(Down::Parcel(pb::Parcel { envelope, ..genuine.clone() }));
        assert!(bob.receipts().receipts.is_empty());
    }
}

/// Each bundle's text, and whether it is marked as late.
pub(crate) fn marks(bob: &mut Phone) -> Vec<(String, bool)> {
    let mark = |event| match event {
        postern_device::Event::Bundle(it) => {
            Some((String::from_utf8_lossy(&it.payload).into_owned(), it.late))
        }
        _ => None,
    };
    bob.events().into_iter().filter_map(mark).collect()
}

#[test]
fn an_order_that_a_backup_brings_behind_a_later_one_is_marked_and_a_new_one_is_not() {
    for has_forgotten_both in [false, true] {
        let mut authority = Authority::default();
        let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
        alice.send("advance");
        let backups = [alice.store.snapshot(), bob.store.snapshot()];
        authority.grant(alice.device.id(), bob.device.id(), EPOCH);
        [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(millis(1_000)));
        alice.send("retreat");
        let original = alice.post(&authority);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(original[..if has_forgotten_both { 2 } else { 1 }].to_vec());
        let receipts = bob.receipts();

        let [of_alice, of_bob] = backups;
        alice.restore(of_alice);
        bob.restore(of_bob);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all([Down::Reminders(receipts), original[1].clone()]);
        alice.wait(millis(1_000));
        alice.send("regroup");
        bob.hear_all(alice.post(&authority));
        let expected = [("retreat", false), ("advance", true), ("regroup", false)];
        assert_eq!(
            marks(&mut bob),
            expected.map(|(text, late)| (text.to_owned(), late))[usize::from(has_forgotten_both)..]
        );
    }
}
