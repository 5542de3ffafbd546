//! Every state that a sender hears is true, and arrives.

use postern_device::{Mode, Reason, Sent, State, ToMission};
use postern_wire::pb;

use crate::stage::*;

fn watches(frames: Vec<Up>) -> Vec<pb::Watch> {
    frames
        .into_iter()
        .filter_map(|frame| if let Up::Watch(watch) = frame { Some(watch) } else { None })
        .collect()
}

fn watched(watch: &pb::Watch, answers: u32) -> Down {
    Down::Watched(pb::Watched { request: watch.request, answers, ..Default::default() })
}

/// Answers each question whether a bundle was handed over, and returns how many there were.
fn vouch(alice: &mut Phone, never_handed: impl Fn(&pb::Cancel) -> bool, is_pending: bool) -> usize {
    alice.wait(millis(100));
    let asked =
        alice.drain().into_iter().filter_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None });
    let answer = |it| pb::CancelAnswer {
        never_handed: never_handed(&it),
        cancel: Some(it),
        is_pending,
        ..Default::default()
    };
    asked.map(|it| alice.hear(Down::CancelAnswer(answer(it)))).count()
}

#[test]
fn a_fetch_asks_about_every_edge_at_once_and_ends_with_the_last_answer() {
    let mut authority = Authority::default();
    let mut hub = Phone::join(&mut authority, "hub");
    let names = Vec::from_iter((0..40).map(|index| format!("phone-{index}")));
    for name in &names {
        let phone = Phone::join(&mut authority, name);
        authority.grant(hub.device.id(), phone.device.id(), EPOCH);
    }
    hub.post(&authority);
    hub.send_for(&Vec::from_iter(names.iter().map(String::as_str)), b"order", HOUR);
    hub.post(&authority);

    for _ in ["on a new link", "on the same"] {
        hub.device.fetch_outcomes();
        if hub.device.mode() == Mode::Offline {
            hub.connect(&authority, Mode::SendOnly)
        } else {
            hub.poll()
        }
        let asked = watches(hub.drain());
        assert_eq!(asked.iter().map(|watch| watch.grants.len()).sum::<usize>(), names.len());
        for watch in asked.iter().chain(&asked) {
            assert!(hub.device.unfinished().is_some());
            hub.hear(watched(watch, 2));
        }
        assert_eq!(hub.device.unfinished(), None);
    }
}

#[test]
fn a_receipt_that_relays_hold_beats_the_end_of_its_edge() {
    for (is_accepted, is_replaced) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut authority, mut alice, mut bob, grant) = pair();
        let sent = ["read", "unread"].map(|text| alice.send(text));
        alice.connect(&authority, Mode::SendOnly);
        let submits = alice.submits();
        alice.stored(if is_accepted { &submits } else { &[] });
        alice.set_mode(Mode::Offline);
        bob.connect(&authority, Mode::Collect);
        bob.hear(parcel(&submits[0]));
        if is_replaced {
            authority.change_card(bob.device.id(), |card| card.standing = pb::Standing::Replaced.into());
        } else {
            authority.revoke(grant);
        }
        alice.wait(HOUR / 60);
        alice.connect(&authority, Mode::SendOnly);
        alice.events();
        // The question outlasts the process.
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);

        let asked = watches(alice.drain()).into_iter().find(|watch| watch.everywhere).unwrap();
        alice.hear_all([watched(&asked, 2), Down::Receipts(bob.receipts())]);
        assert!(alice.device.unfinished().is_some());
        alice.hear(watched(&asked, 2));
        assert!(alice.device.unfinished().is_some());
        assert_eq!(vouch(&mut alice, |_| true, false), 1);
        alice.wait(millis(100));
        let unread = if is_replaced { State::RecipientReplaced } else { State::Withheld };
        assert_eq!(alice.story(), ["delivered", unread.code()]);
        assert_eq!(
            (sent.map(|sent| alice.state(sent)), alice.device.unfinished()),
            ([State::Delivered, unread], None)
        );
    }
}

#[test]
fn what_nobody_vouches_for_is_unknown_until_a_custodian_returns_with_its_receipt() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let sent = alice.send("1");
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post(&authority));
    authority.revoke(grant);
    alice.connect(&authority, Mode::SendOnly);
    for _ in 0..100 {
        watches(alice.drain()).iter().for_each(|watch| alice.hear(watched(watch, 1)));
        alice.wait(millis(100));
    }
    assert_eq!((alice.state(sent), alice.device.unfinished()), (State::Unknown, None));
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(last_words(&mut alice, bob.receipts(), [], [sent]), [State::Delivered]);
}

#[test]
fn withheld_waits_for_the_commit_and_is_not_said_of_what_was_handed_over_and_not_signed_for() {
    let (mut authority, mut alice, _, grant) = pair();
    let sent = ["handed", "unread"].map(|text| alice.send(text));
    alice.post(&authority);
    authority.revoke(grant);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(watches(alice.drain()).iter().map(|it| alice.hear(watched(it, 1))).count(), 2);
    assert!((0..80).map(|_| vouch(&mut alice, |_| false, true)).sum::<usize>() > 8);
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Accepted; 2]);
    assert!(alice.device.unfinished().is_some());
    assert_eq!(alice.device.outbox().unwrap()[0].waits_for, postern_device::Wait::Custodians);
    (0..20).for_each(|_| _ = vouch(&mut alice, |asked| asked.seq == 2, false));
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown, State::Withheld]);
}

#[test]
fn a_bundle_that_was_read_is_never_called_held() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let sent = ["read", "unread"].map(|text| alice.send(text));
    bob.connect(&authority, Mode::Collect);
    bob.hear(alice.post(&authority).remove(0));
    alice.events();
    authority.hold(grant, true);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(last_words(&mut alice, bob.receipts(), [], sent), [State::Delivered, State::Held]);
    assert_eq!(alice.story(), ["delivered", "held"]);
}

#[test]
fn a_phone_that_is_revoked_and_then_replaced_counts_as_replaced() {
    let (mut authority, mut alice, bob, _) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    authority.change_card(bob.device.id(), |card| card.standing = pb::Standing::Revoked.into());
    let successor = Phone::join(&mut authority, "bob");
    authority.grant(alice.device.id(), successor.device.id(), EPOCH + HOUR / 60);
    alice.connect(&authority, Mode::SendOnly);
    alice.answer_watches();
    assert_eq!(alice.state(sent), State::RecipientReplaced);
}

#[test]
fn what_is_sealed_to_another_key_or_not_authentic_holds_up_no_later_order() {
    let (mut authority, mut alice, mut bob, _) = pair();
    let mut true_key = Default::default();
    authority.change_card(bob.device.id(), |card| {
        true_key = std::mem::replace(&mut card.sealing_key, vec![9; 32].into())
    });
    alice.post(&authority);
    let mut sent = vec![alice.send("for another key")];
    let mut parcels = alice.post(&authority);
    authority.change_card(bob.device.id(), |card| card.sealing_key = true_key);
    alice.post(&authority);
    sent.extend(["spoilt", "spoilt", "order"].map(|text| alice.send(text)));
    parcels.extend(alice.post(&authority));
    for parcel in &mut parcels[1..3] {
        let Down::Parcel(pb::Parcel { envelope, .. }) = parcel else { unreachable!() };
        *envelope = [&envelope[..envelope.len() - 1], &[!envelope[envelope.len() - 1]]].concat().into();
    }
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels[..3].to_vec());
    assert_eq!(bob.story(), ["1 unopenable"]);
    bob.hear(parcels[3].clone());
    assert_eq!(bob.story(), ["1 unopenable", "1 unopenable", "order"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    let states = Vec::from_iter(sent.into_iter().map(|sent| alice.state(sent).code()));
    assert_eq!(states, ["unopenable", "unopenable", "unopenable", "delivered"]);
}

/// Returns the states once relays have shown these receipts for every edge that has ended, and vouched for all that was
/// not `handed` over.
fn last_words<const N: usize>(
    alice: &mut Phone,
    receipts: pb::Receipts,
    handed: impl IntoIterator<Item = Sent>,
    sent: [Sent; N],
) -> [State; N] {
    for watch in watches(alice.drain()).iter().filter(|watch| watch.everywhere) {
        alice.hear_all([Down::Receipts(receipts.clone()), watched(watch, 1)]);
    }
    let handed = Vec::from_iter(handed.into_iter().map(|sent| sent.id.to_bytes()));
    (0..20).for_each(|_| _ = vouch(alice, |asked| !handed.contains(&asked.bundle), false));
    sent.map(|sent| alice.state(sent))
}

#[test]
fn what_a_backup_held_without_a_position_is_withheld_only_if_custodians_vouch_for_it() {
    for (was_read, expected) in [(true, State::Unknown), (false, State::Withheld)] {
        let (mut authority, mut alice, mut bob, grant) = pair();
        authority.name_missions(grant, &["ridge"]);
        alice.post(&authority);
        let order = ToMission { mission: "ridge", payload: b"go", valid_for: HOUR, idempotency_key: None };
        let sent = alice.device.send_to_mission(alice.now, order).unwrap();
        let backup = alice.store.snapshot();
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.post(&authority).into_iter().filter(|_| was_read));
        let receipts = if was_read { bob.receipts() } else { Default::default() };
        authority.revoke(grant);
        alice.restore(backup);
        let anew = alice.send("anew");
        alice.wait(HOUR / 60);
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(
            last_words(&mut alice, receipts, was_read.then_some(sent), [sent, anew]),
            [expected, State::Withheld]
        );
    }
}

#[test]
fn what_has_moved_to_a_new_run_is_not_withheld_if_the_old_one_has_a_receipt() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    let moved = alice.send("moved");
    alice.connect(&authority, Mode::SendOnly);
    let first = alice.submits().remove(0);
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcel(&first));
    alice.refuse(&first, Reason::PositionTaken, 0);
    let later = alice.send("later");
    let submits = alice.submits();
    alice.stored(&submits);
    alice.set_mode(Mode::Offline);
    authority.revoke(grant);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(
        last_words(&mut alice, bob.receipts(), [moved], [moved, later]),
        [State::Unknown, State::Withheld]
    );
}

#[test]
fn a_copy_that_outwaits_the_last_receipts_asks_for_them_again() {
    let (mut authority, mut alice, mut bob, grant) = pair();
    alice.connect(&authority, Mode::SendOnly);
    let sent = alice.send("1");
    let submit = alice.submits().remove(0);
    // Only a newer checkpoint can show that no new grant has come.
    alice.refuse(&submit, Reason::EdgeRevoked, 0);
    alice.answer_watches();
    assert_eq!(alice.state(sent), State::Queued);
    alice.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcel(&submit));
    authority.revoke(grant);
    alice.wait(HOUR / 60);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(last_words(&mut alice, bob.receipts(), [sent], [sent]), [State::Delivered]);
}

/// The backup holds a bundle, and knows nothing of a grant that came and went afterwards.
fn restored_behind_a_revoked_grant() -> (Authority, Phone, Sent) {
    let (mut authority, mut alice, bob, first) = pair();
    authority.revoke(first);
    alice.post(&authority);
    let sent = alice.send("1");
    let backup = alice.store.snapshot();
    let second = authority.grant(alice.device.id(), bob.device.id(), EPOCH + HOUR / 60);
    authority.revoke(second);
    alice.restore(backup);
    alice.wait(HOUR / 30);
    (authority, alice, sent)
}

#[test]
fn a_backup_asks_about_what_it_had_queued_before_the_grant_came() {
    for (was_read, expected) in [(true, State::Unknown), (false, State::Withheld)] {
        let (authority, mut alice, sent) = restored_behind_a_revoked_grant();
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(last_words(&mut alice, Default::default(), was_read.then_some(sent), [sent]), [expected]);
    }
}

/// A grant may have come since its backup, and no relay tells it of that any more.
#[test]
fn a_revoked_sender_vouches_for_nothing_that_waited_for_a_grant() {
    let (mut authority, mut alice, _, first) = pair();
    authority.revoke(first);
    alice.post(&authority);
    let sent = [alice.send("1"), alice.send_for(&["stranger"], b"2", HOUR)];
    alice.restart();
    let card = authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Revoked));
    alice.set_mode(Mode::SendOnly);
    alice.link = alice.newest_link();
    alice.answer(Down::Dismissal(pb::Dismissal { card: Some(card), ..Default::default() }));
    assert!(alice.device.is_revoked());
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown; 2]);
}

#[test]
fn no_question_outlives_a_grant_that_a_full_disk_did_not_take() {
    let (authority, mut alice, sent) = restored_behind_a_revoked_grant();
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.store.leave_free(Some(0));
    alice.hear_directory(&authority);

    alice.store.leave_free(None);
    alice.wait(millis(1000));
    alice.link = alice.newest_link();
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear_directory(&authority);
    assert_eq!(last_words(&mut alice, Default::default(), None, [sent]), [State::Withheld]);
}

#[test]
fn an_order_that_a_backup_held_is_for_no_member_only_if_custodians_vouch_for_it() {
    for (was_read, expected) in [(true, State::Unknown), (false, State::NotMember)] {
        let (mut authority, mut alice, _, grant) = pair();
        authority.name_missions(grant, &["ridge"]);
        alice.post(&authority);
        let order = ToMission { mission: "ridge", payload: b"go", valid_for: HOUR, idempotency_key: None };
        let sent = alice.device.send_to_mission(alice.now, order).unwrap();
        authority.name_missions(grant, &[]);
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(last_words(&mut alice, Default::default(), was_read.then_some(sent), [sent]), [expected]);
    }
}

#[test]
fn a_question_by_id_takes_an_order_back_only_on_an_edge_that_lasts() {
    for lasts in [true, false] {
        let (mut authority, mut alice, _, grant) = pair();
        authority.name_missions(grant, &["ridge"]);
        alice.post(&authority);
        let order = ToMission { mission: "ridge", payload: b"go", valid_for: HOUR, idempotency_key: None };
        alice.device.send_to_mission(alice.now, order).unwrap();
        if lasts {
            authority.name_missions(grant, &[]);
        } else {
            authority.revoke(grant);
        }
        alice.restart();
        alice.wait(HOUR / 60);
        alice.connect(&authority, Mode::SendOnly);
        let asked = alice.answer_watches().into_iter();
        let asked = asked.filter_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None });
        assert_eq!(Vec::from_iter(asked.map(|it| (it.seq, it.take_back))), [(0, lasts)]);
    }
}

#[test]
fn one_answer_decides_all_of_an_ended_edge() {
    for (known_from, unread) in [(0, State::Withheld), (u64::MAX, State::Unknown)] {
        let (mut authority, mut alice, _, grant) = pair();
        alice.connect(&authority, Mode::SendOnly);
        let sent = ["1", "2", "3"].map(|text| alice.send(text));
        alice.post_on_link();
        alice.set_mode(Mode::Offline);
        authority.revoke(grant);
        alice.connect(&authority, Mode::SendOnly);
        watches(alice.drain()).iter().for_each(|it| alice.hear(watched(it, 1)));
        let cancel =
            alice.drain().into_iter().find_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None });
        let handovers = Some(pb::Handovers { known_from, highest: 2, latest: u64::MAX });
        alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, handovers, ..Default::default() }));
        assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown, State::Unknown, unread]);
        assert_eq!(alice.device.unfinished(), None);
    }
}
