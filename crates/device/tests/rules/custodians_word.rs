//! What only the custodians can tell a sender, and that they are asked whatever state its copy is in.

use std::time::Duration;

use postern_device::{Cancelled, Config, Device, MemoryStore, Mode, Reason, Sent, State, ToMission};
use postern_wire::{Entropy, GrantId, pb};

use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

pub(crate) fn questions(alice: &mut Phone) -> Vec<pb::Cancel> {
    alice.poll();
    alice.drain().into_iter().filter_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None }).collect()
}

/// Returns the questions.
pub(crate) fn answer(alice: &mut Phone, answer: pb::CancelAnswer) -> Vec<pb::Cancel> {
    let asked = questions(alice);
    let answer_to =
        |it: &pb::Cancel| Down::CancelAnswer(pb::CancelAnswer { cancel: Some(it.clone()), ..answer.clone() });
    alice.hear_all(asked.iter().map(answer_to));
    asked
}

pub(crate) fn vouched(never_handed: bool) -> pb::CancelAnswer {
    pb::CancelAnswer { never_handed, ..Default::default() }
}

pub(crate) fn cancel(alice: &mut Phone, sent: Sent) -> Cancelled {
    alice.device.cancel(sent.id, &[]).unwrap();
    answer_of(alice, sent)
}

pub(crate) fn answer_of(alice: &mut Phone, sent: Sent) -> Cancelled {
    alice.device.cancellations(sent.id, &[]).unwrap()[0].answer
}

fn members() -> (Authority, Phone, Phone, GrantId) {
    let (mut authority, mut alice, bob, grant) = pair();
    authority.name_missions(grant, &["ridge"]);
    alice.post(&authority);
    (authority, alice, bob, grant)
}

fn order(alice: &mut Phone) -> Sent {
    let order = ToMission { mission: "ridge", payload: b"go", valid_for: HOUR, idempotency_key: None };
    alice.device.send_to_mission(alice.now, order).unwrap()
}

/// Bob signs for a notice in the place of Alice's order, and she is back on a link that has brought the receipt.
fn skipped(claim: State) -> (Authority, Phone, Sent) {
    let (authority, mut alice, mut bob, _) = members();
    let sent = order(&mut alice);
    let Down::Parcel(notice) = shrunk(&alice.post(&authority)[0]) else { unreachable!() };
    if claim == State::Expired {
        [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(2 * HOUR));
    }
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Parcel(pb::Parcel { not_member: claim == State::NotMember, ..notice }));
    alice.events();
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    (authority, alice, sent)
}

#[test]
fn a_skip_in_a_receipt_is_told_only_if_the_custodians_vouch_for_it() {
    for claim in [State::Expired, State::NotMember] {
        for (never_handed, told) in [(true, claim), (false, State::Unknown)] {
            let (authority, mut alice, sent) = skipped(claim);
            assert_eq!((alice.story(), alice.state(sent)), (vec![], State::Accepted));
            // The question outlasts the process.
            alice.restart();
            alice.connect(&authority, Mode::SendOnly);
            assert!(alice.device.unfinished().is_some() && alice.device.awaits_receipts());
            assert!(
                answer(&mut alice, vouched(never_handed))
                    .iter()
                    .all(|it| it.take_back == (claim == State::NotMember))
            );
            assert_eq!(alice.story(), [told.code()]);
            assert!(alice.device.unfinished().is_none() && !alice.device.awaits_receipts());
        }
    }
}

#[test]
fn a_skip_that_nobody_confirms_is_unknown_until_a_later_link_brings_their_word() {
    let (authority, mut alice, _) = skipped(State::NotMember);
    for _ in 0..100 {
        alice.drain();
        alice.wait(millis(100));
    }
    assert_eq!((alice.story(), alice.device.unfinished()), (vec!["unknown".into()], None));
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    alice.events();
    answer(&mut alice, vouched(true));
    assert_eq!(alice.story(), ["not_member"]);
}

/// Relays refuse the first position, so none of them is ever accepted.
#[test]
fn what_expires_behind_a_closed_edge_ends_and_its_header_goes_when_the_edge_opens() {
    for (never_handed, told) in [(true, "expired"), (false, "unknown")] {
        let (authority, mut alice, _, _) = pair();
        alice.send("lasting");
        alice.send_for(&["bob"], b"brief", MINUTE);
        for (wait, is_any_left) in [(2 * MINUTE, true), (HOUR, false)] {
            alice.set_mode(Mode::Offline);
            alice.wait(wait);
            alice.connect(&authority, Mode::SendOnly);
            assert_eq!(answer(&mut alice, vouched(never_handed)).len(), 1);
            assert_eq!(alice.story(), [told]);
            assert_eq!(alice.device.outbox().unwrap().len(), usize::from(is_any_left));
            assert_eq!(alice.device.status().queued, is_any_left);
        }
        alice.restart();
        assert!(!alice.device.status().queued);
        alice.events();
        assert_eq!(alice.post(&authority).len(), 2);
        assert_eq!(alice.story(), [""; 0]);
    }
}

#[test]
fn a_receipt_ends_what_was_read_though_its_acceptance_was_never_heard() {
    for is_cancelled in [true, false] {
        let (authority, mut alice, mut bob, _) = pair();
        let sent = alice.send("1");
        alice.connect(&authority, Mode::SendOnly);
        bob.connect(&authority, Mode::Collect);
        bob.hear(parcel(&alice.submits()[0]));
        alice.set_mode(Mode::Offline);
        if is_cancelled {
            _ = cancel(&mut alice, sent)
        } else {
            alice.wait(2 * HOUR)
        }
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(questions(&mut alice).len(), 1);
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!(
            (alice.story(), answer_of(&mut alice, sent)),
            (vec!["delivered".into()], Cancelled::TooLate)
        );
    }
}

/// Each leaves Alice offline, with a copy that relays may hold or yet get.
const PREDICAMENTS: [fn(&mut Authority, &mut Phone, GrantId) -> Sent; 5] = [
    // The answer was lost.
    |authority, alice, _| {
        let sent = alice.send("1");
        alice.connect(authority, Mode::SendOnly);
        alice.submits();
        sent
    },
    // The same, and then only the header went, since the recipient had left.
    |authority, alice, grant| {
        let sent = order(alice);
        alice.connect(authority, Mode::SendOnly);
        alice.submits();
        alice.set_mode(Mode::Offline);
        authority.name_missions(grant, &[]);
        alice.connect(authority, Mode::SendOnly);
        alice.set_mode(Mode::Offline);
        alice.post(authority);
        assert_eq!(alice.state(sent), State::Unknown);
        sent
    },
    // It has no position, since the edge is held.
    |authority, alice, grant| {
        authority.hold(grant, true);
        alice.post(authority);
        alice.send("1")
    },
    // Another process has placed it.
    |authority, alice, _| {
        let sent = order(alice);
        alice.restart();
        alice.post(authority);
        sent
    },
    // It has yet to be addressed.
    |_, alice, _| order(alice),
];

#[test]
fn a_cancellation_reaches_the_custodians_whatever_the_copys_state_and_no_body_follows_it() {
    for (index, predicament) in PREDICAMENTS.into_iter().enumerate() {
        for (never_handed, expected) in [(true, Cancelled::Yes), (false, Cancelled::Maybe)] {
            let (mut authority, mut alice, _, grant) = members();
            let sent = predicament(&mut authority, &mut alice, grant);
            alice.set_mode(Mode::Offline);
            assert_eq!(cancel(&mut alice, sent), Cancelled::Pending, "{index}");
            alice.connect(&authority, Mode::SendOnly);
            let asked = answer(&mut alice, vouched(never_handed));
            assert!(asked.iter().any(|it| it.take_back && it.bundle == sent.id.0[..]), "{index}");
            assert_eq!(answer_of(&mut alice, sent), expected, "{index}");

            alice.set_mode(Mode::Offline);
            authority.hold(grant, false);
            authority.name_missions(grant, &["ridge"]);
            alice.connect(&authority, Mode::SendOnly);
            assert!(alice.submits().iter().all(|it| it.body.is_empty()), "{index}");
        }
    }
}

#[test]
fn a_cancellation_that_blocks_nothing_says_so_and_can_be_asked_for_again() {
    for (refusal, expected) in
        [(Reason::Suspended, Cancelled::Barred), (Reason::QuotaExceeded, Cancelled::OverLimit)]
    {
        let (authority, mut alice, _, _) = pair();
        let sent = alice.send("1");
        alice.post(&authority);
        alice.connect(&authority, Mode::SendOnly);
        cancel(&mut alice, sent);
        answer(&mut alice, pb::CancelAnswer { refusal: refusal.into(), ..Default::default() });
        assert_eq!((answer_of(&mut alice, sent), alice.state(sent)), (expected, State::Accepted));
        assert_eq!(cancel(&mut alice, sent), Cancelled::Pending);
        answer(&mut alice, vouched(true));
        assert_eq!(answer_of(&mut alice, sent), Cancelled::Yes);
    }
}

/// The custodian that refuses may not have heard of the block.
#[test]
fn a_suspended_sender_is_not_told_that_nothing_is_blocked_if_it_had_asked_before() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    cancel(&mut alice, sent);
    assert_eq!(questions(&mut alice).len(), 1);
    for _ in 0..2 {
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);
        cancel(&mut alice, sent);
        answer(&mut alice, pb::CancelAnswer { refusal: Reason::Suspended.into(), ..Default::default() });
        assert_eq!(answer_of(&mut alice, sent), Cancelled::Unknown);
    }
}

/// A custodian that has not heard of the revocation can still hand the bundle over.
#[test]
fn an_edges_end_that_is_not_committed_answers_no_cancellation() {
    let (mut authority, mut alice, _, grant) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    authority.revoke(grant);
    alice.connect(&authority, Mode::SendOnly);
    for _ in 0..20 {
        for frame in alice.drain() {
            if let Up::Watch(pb::Watch { request: request @ 1.., .. }) = frame {
                alice.hear(Down::Watched(pb::Watched { request, answers: 1, ..Default::default() }));
            }
        }
        alice.wait(millis(500));
    }
    assert_eq!((alice.state(sent), cancel(&mut alice, sent)), (State::Unknown, Cancelled::Pending));
    alice.set_mode(Mode::Offline);
    alice.connect(&authority, Mode::SendOnly);
    while !answer(&mut alice, vouched(false)).is_empty() {}
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Maybe);
}

/// An operator may yet release it from quarantine.
#[test]
fn a_revoked_sender_is_told_that_it_cancels_nothing() {
    let (mut authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    let card = authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Revoked));
    alice.set_mode(Mode::SendOnly);
    alice.link = alice.newest_link();
    alice.answer(Down::Dismissal(pb::Dismissal { card: Some(card), ..Default::default() }));
    assert_eq!(cancel(&mut alice, sent), Cancelled::Barred);
}

#[test]
fn a_revoked_sender_is_not_told_that_nothing_is_blocked_if_it_had_asked_before() {
    for (is_answered, expected) in [(true, Cancelled::Maybe), (false, Cancelled::Unknown)] {
        let (mut authority, mut alice, _, _) = pair();
        let sent = alice.send("1");
        alice.post(&authority);
        alice.connect(&authority, Mode::SendOnly);
        assert_eq!(cancel(&mut alice, sent), Cancelled::Pending);
        if is_answered {
            answer(&mut alice, vouched(false));
        }
        let card = authority.change_card(alice.device.id(), |card| card.set_standing(pb::Standing::Revoked));
        alice.hear(Down::Dismissal(pb::Dismissal { card: Some(card), ..Default::default() }));
        alice.restart();
        assert_eq!(cancel(&mut alice, sent), expected);
    }
}

#[test]
fn a_cancellation_is_answered_although_the_recipient_took_its_notice_first() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send("1");
    let Down::Parcel(notice) = shrunk(&alice.post(&authority)[0]) else { unreachable!() };
    cancel(&mut alice, sent);
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Parcel(pb::Parcel { cancelled: true, ..notice }));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    answer(&mut alice, vouched(true));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Yes);
    // It is forgotten once.
    alice.set_mode(Mode::Offline);
    alice.wait(1_000 * HOUR);
    assert!(alice.device.store_failure().is_none() && alice.device.deliveries(sent.id).unwrap().is_empty());
}

#[test]
fn a_short_connection_lasts_until_every_cancellation_has_had_its_chance() {
    for is_answered in [true, false] {
        let (authority, mut alice, _, _) = pair();
        let sent = Vec::from_iter((0..1_100).map(|_| alice.send("")));
        alice.post(&authority);
        sent.iter().for_each(|sent| alice.device.cancel(sent.id, &[]).unwrap());
        alice.restart();
        alice.connect(&authority, Mode::SendOnly);
        let mut asked = std::collections::BTreeSet::new();
        while alice.device.unfinished().is_some() {
            assert!(alice.now.0 < MINUTE);
            let batch = if is_answered { answer(&mut alice, vouched(true)) } else { questions(&mut alice) };
            asked.extend(batch.into_iter().map(|it| it.seq));
            alice.wait(millis(100));
        }
        assert_eq!(asked.len(), sent.len());
        assert!(sent.into_iter().all(|sent| (alice.state(sent) == State::Cancelled) == is_answered));
    }
}

#[test]
fn a_copy_whose_header_has_left_alone_is_never_called_over_the_limit() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    cancel(&mut alice, sent);
    alice.connect(&authority, Mode::SendOnly);
    answer(&mut alice, pb::CancelAnswer { refusal: Reason::QuotaExceeded.into(), ..Default::default() });
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Pending);
    alice.wait(millis(1_000));
    answer(&mut alice, vouched(true));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Yes);
}

#[test]
fn bundles_that_were_read_between_many_expired_ones_end_as_delivered() {
    let (authority, mut alice, mut bob, _) = pair();
    let lasting =
        Vec::from_iter((0..100).map(|_| (alice.send("order"), alice.send_for(&["bob"], b"", MINUTE)).0));
    let parcels = alice.post(&authority);
    [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(2 * MINUTE));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels.chunks(2).flat_map(|pair| [pair[0].clone(), shrunk(&pair[1])]));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert!(lasting.into_iter().all(|sent| alice.state(sent) == State::Delivered));
}

/// Alice sends 300 bundles, and cancels every second. Returns her store from before that, the bundles, and what Bob is sent.
fn cancel_every_second(authority: &Authority, alice: &mut Phone) -> (MemoryStore, Vec<Sent>, Vec<Down>) {
    let sent = Vec::from_iter((0..300).map(|_| alice.send("order")));
    let mut parcels = alice.post(authority);
    let backup = alice.store.snapshot();
    alice.connect(authority, Mode::SendOnly);
    for (sent, parcel) in sent.iter().zip(&mut parcels).step_by(2) {
        cancel(alice, *sent);
        while !answer(alice, vouched(true)).is_empty() {}
        assert_eq!(alice.state(*sent), State::Cancelled);
        let Down::Parcel(header) = shrunk(parcel) else { unreachable!() };
        *parcel = Down::Parcel(pb::Parcel { cancelled: true, ..header });
    }
    (backup, sent, parcels)
}

/// truth-52.
#[test]
fn bundles_that_were_read_between_many_cancelled_ones_end_as_delivered() {
    // How many Bob had signed for when Alice last asked.
    for heard in [0, 21, 140, 200] {
        let (authority, mut alice, mut bob, _) = pair();
        let (_, sent, parcels) = cancel_every_second(&authority, &mut alice);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels[..heard].to_vec());
        alice.hear(Down::Receipts(bob.receipts()));
        for phone in [&mut alice, &mut bob] {
            phone.restart();
            phone.connect(&authority, Mode::Collect);
        }
        bob.hear_all(parcels[heard..].to_vec());
        alice.hear(Down::Receipts(bob.receipts()));
        let expected = [State::Cancelled, State::Delivered].into_iter().cycle();
        assert!(sent.into_iter().map(|it| alice.state(it)).eq(expected.take(300)), "{heard}");
    }
}

/// The states of those 300, to a backup that knows of no cancellation.
fn states_to_a_backup() -> Vec<State> {
    let (authority, mut alice, mut bob, _) = pair();
    let (backup, sent, parcels) = cancel_every_second(&authority, &mut alice);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    alice.restore(backup);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    sent.into_iter().map(|it| alice.state(it)).collect()
}

#[test]
fn a_backup_calls_no_cancelled_bundle_delivered() {
    let states = states_to_a_backup();
    assert!(states.iter().step_by(2).all(|it| *it == State::Unknown) && states[299] == State::Delivered);
}

#[test]
#[should_panic(expected = "truth-561")]
fn a_backup_hears_of_every_bundle_that_was_read_between_many_cancelled_ones() {
    assert_eq!(states_to_a_backup()[1], State::Delivered, "truth-561");
}

/// Answers as custodians that keep these marks, and have `room` for more.
fn keep_marks(alice: &mut Phone, marks: &mut Vec<Vec<u8>>, room: bool) {
    let frames = alice.wires.open.get_mut(&alice.link).unwrap();
    for frame in Vec::from_iter(frames.extract_if(.., |it| matches!(it, Up::GiveUps(_)))) {
        let Up::GiveUps(mut asked) = frame else { unreachable!() };
        for give_up in &mut asked.give_ups {
            marks.extend((room && give_up.until > 0).then(|| give_up.mark.to_vec()));
            give_up.is_kept = marks.contains(&give_up.mark.to_vec());
        }
        alice.hear(Down::GiveUps(asked));
    }
}

#[test]
fn a_backup_does_not_send_what_its_original_has_given_up() {
    for is_given_up in [true, false] {
        let (mut authority, mut alice, _, _) = pair();
        let (carol, mut marks) = (Phone::join(&mut authority, "carol"), Vec::new());
        alice.leaves_marks_to_test = true;
        let sent = alice.send_for(&["carol"], b"go", HOUR);
        let backup = alice.store.snapshot();
        alice.wait(MINUTE);
        alice.connect(&authority, Mode::SendOnly);
        assert!(alice.state(sent) == State::Queued && alice.device.unfinished().is_some());
        if is_given_up {
            keep_marks(&mut alice, &mut marks, true);
            assert_eq!((alice.state(sent), alice.device.unfinished()), (State::NoGrant, None));
        }
        alice.set_mode(Mode::Offline);
        alice.wait(MINUTE);
        authority.grant(alice.device.id(), carol.device.id(), alice.time());
        alice.restore(backup);
        alice.wait(MINUTE);
        let later = alice.send_for(&["carol"], b"stay", HOUR);
        alice.connect(&authority, Mode::SendOnly);
        assert!(!alice.wires.open[&alice.link].iter().any(|it| matches!(it, Up::Submit(_))));
        keep_marks(&mut alice, &mut marks, true);
        alice.post_on_link();
        let first = if is_given_up { State::Unknown } else { State::Accepted };
        assert_eq!([alice.state(sent), alice.state(later)], [first, State::Accepted]);
    }
}

#[test]
fn an_answer_about_marks_counts_though_another_process_has_written_meanwhile() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    alice.leaves_marks_to_test = true;
    let sent = alice.send_for(&["carol"], b"go", HOUR);
    authority.grant(alice.device.id(), carol.device.id(), alice.time());
    alice.connect(&authority, Mode::SendOnly);
    let (store, entropy) = (Box::new(alice.store.clone()), Entropy::from_seed(7));
    let mut other = Device::open(store, Config::default(), entropy, clocks(alice.now)).unwrap();
    other.set_failover(true).unwrap();
    keep_marks(&mut alice, &mut Vec::new(), true);
    alice.post_on_link();
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn what_is_being_given_up_outlasts_a_restart_and_a_grant_and_is_unknown_past_the_limit() {
    for (room, word) in [(true, State::NoGrant), (false, State::Unknown)] {
        let (mut authority, mut alice, _, _) = pair();
        let carol = Phone::join(&mut authority, "carol");
        alice.leaves_marks_to_test = true;
        let sent = alice.send_for(&["carol"], b"go", HOUR);
        alice.wait(MINUTE);
        alice.connect(&authority, Mode::SendOnly);
        alice.restart();
        authority.grant(alice.device.id(), carol.device.id(), alice.time());
        alice.connect(&authority, Mode::SendOnly);
        assert!(alice.device.has_queued() && alice.device.outbox().unwrap().len() == 1);
        keep_marks(&mut alice, &mut Vec::new(), room);
        assert_eq!((alice.post_on_link().len(), alice.state(sent)), (0, word));
        assert!(!alice.device.has_queued());
    }
}

#[test]
fn a_backup_gives_nothing_up_under_a_checkpoint_that_its_original_may_have_outlived() {
    for is_granted in [true, false] {
        let (mut authority, mut alice, _, _) = pair();
        let carol = Phone::join(&mut authority, "carol");
        let sent = alice.send_for(&["carol"], b"go", HOUR);
        alice.wait(MINUTE);
        alice.restart();
        alice.set_mode(Mode::SendOnly);
        let address = alice.wires.dialled[alice.link.0 as usize].clone();
        let (signed_at, now) = (alice.time().before(millis(5_000)), alice.time());
        alice.answer(Down::Welcome(authority.stale_welcome(&address, signed_at, now)));
        alice.hear(authority.directory());
        assert_eq!(alice.state(sent), State::Queued);
        if is_granted {
            authority.grant(alice.device.id(), carol.device.id(), signed_at);
        }
        alice.set_mode(Mode::Offline);
        alice.post(&authority);
        assert_eq!(alice.state(sent), if is_granted { State::Accepted } else { State::NoGrant });
    }
}

#[test]
fn nothing_is_given_up_midway_through_a_directory() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    alice.leaves_marks_to_test = true;
    let sent = alice.send_for(&["carol"], b"go", HOUR);
    alice.wait(MINUTE);
    alice.set_mode(Mode::SendOnly);
    let address = alice.wires.dialled[alice.link.0 as usize].clone();
    alice.answer(Down::Welcome(authority.welcome(&address, alice.time())));
    alice.hear(authority.directory());
    // The grant is older than that checkpoint, and comes last since it has been signed anew.
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.hear_all([authority.directory(), Down::Synced(pb::Synced {})]);
    keep_marks(&mut alice, &mut Vec::new(), true);
    alice.post_on_link();
    assert_eq!(alice.state(sent), State::Accepted);
}

#[test]
fn a_cancellation_is_asked_again_on_a_grant_that_has_come_meanwhile() {
    let (mut authority, mut alice, _, old) = pair();
    alice.wait(MINUTE);
    let sent = alice.send("1");
    cancel(&mut alice, sent);
    alice.connect(&authority, Mode::SendOnly);
    let cancel = questions(&mut alice).pop();
    let new = authority.regrant(old, EPOCH, EPOCH + millis(2_000));
    alice.hear(authority.directory());
    alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, ..vouched(true) }));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Pending);
    alice.wait(millis(1_000));
    assert!(answer(&mut alice, vouched(true)).iter().any(|it| it.take_back && it.grant == new.to_bytes()));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Yes);
}

#[test]
fn a_notice_that_comes_just_before_the_expiry_costs_no_fence() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = alice.send_for(&["bob"], b"", MINUTE);
    let notice = shrunk(&alice.post(&authority)[0]);
    [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(MINUTE - millis(1_000)));
    bob.connect(&authority, Mode::Collect);
    bob.hear(notice);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(questions(&mut alice), []);
    for _ in 0..25 {
        alice.wait(millis(100));
        assert!(answer(&mut alice, vouched(true)).iter().all(|it| !it.take_back));
    }
    assert_eq!(alice.state(sent), State::Expired);
}

#[test]
fn a_backup_gives_a_joiner_no_order_that_its_original_has_cancelled_but_every_other() {
    let (mut authority, mut alice, _, _) = members();
    let (sent, other, backup) = (order(&mut alice), order(&mut alice), alice.store.snapshot());
    alice.post(&authority);
    let mut marks = Vec::new();
    alice.leaves_marks_to_test = true;
    cancel(&mut alice, sent);
    alice.connect(&authority, Mode::SendOnly);
    answer(&mut alice, vouched(true));
    assert_eq!((answer_of(&mut alice, sent), alice.state(sent)), (Cancelled::Pending, State::Accepted));
    alice.wait(millis(1_000));
    keep_marks(&mut alice, &mut marks, true);
    answer(&mut alice, vouched(true));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Yes);
    alice.set_mode(Mode::Offline);
    let carol = Phone::join(&mut authority, "carol");
    let grant = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    authority.name_missions(grant, &["ridge"]);
    alice.restore(backup);
    alice.wait(MINUTE);
    alice.connect(&authority, Mode::SendOnly);
    keep_marks(&mut alice, &mut marks, true);
    alice.post_on_link();
    let mut states =
        |it: Sent| Vec::from_iter(alice.device.deliveries(it.id).unwrap().iter().map(|it| it.state));
    assert_eq!([states(sent), states(other)], [[State::Accepted, State::Unknown], [State::Accepted; 2]]);
}

#[test]
fn an_undated_bundle_is_in_doubt_only_if_custodians_vouch_that_no_copy_has_sent_it() {
    // Logs that begin an hour before the phone's last contact cover every date that a copy can have signed.
    for (known_from, word) in [(EPOCH.before(HOUR), State::InDoubt), (EPOCH, State::Unknown)] {
        let (mut authority, mut alice, _, grant) = pair();
        let new_bob = Phone::join(&mut authority, "bob");
        authority.replace(grant, new_bob.device.id(), EPOCH + MINUTE);
        crate::bad_days::power_on(&mut alice, 2 * MINUTE, EPOCH + 2 * MINUTE, 2);
        let sent = ["1", "2"].map(|text| alice.send(text));
        crate::bad_days::power_on(&mut alice, 3 * MINUTE, EPOCH + 3 * MINUTE, 3);
        alice.set_mode(Mode::SendOnly);
        alice.shake_hands();
        // They come together, so nothing is submitted on the old grant.
        let welcome = Down::Welcome(authority.welcome("north", alice.time()));
        alice.hear_all([welcome, authority.directory(), Down::Synced(pb::Synced {})]);
        let handovers = Some(pb::Handovers { known_from: known_from.0, highest: 0, latest: 0 });
        answer(&mut alice, pb::CancelAnswer { handovers, ..vouched(word == State::InDoubt) });
        assert_eq!(sent.map(|it| alice.state(it)), [word; 2]);
    }
}
