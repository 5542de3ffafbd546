//! Every file comes to an end at its sender, whatever a relay has dropped or refused on the way.

use std::collections::BTreeSet;

use postern_device::{Cancelled, Draft, Event, Expiry, FileState, Mode, Reason, Recipients, Sent, State};
use postern_wire::limits::{FILE_RECIPIENTS_MAX, FILES_MAX, PIECE_BYTES};
use postern_wire::{GrantId, Lane, Receipt, pb};

use crate::bad_days::power_on;
use crate::custodians_word::{answer, answer_of, cancel, questions, vouched};
use crate::file_budgets::{attach, file_states, post_without_files, send_files};
use crate::stage::*;

/// Bob has read of two files, and is still collecting.
fn expecting() -> (Authority, Phone) {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 2, 10);
    let bundle = post_without_files(&authority, &mut alice);
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    bob.verdict(Reason::Unspecified);
    (authority, bob)
}

fn decline_one(bob: &mut Phone) {
    let number = bob.device.files().unwrap()[0].number;
    bob.device.remove_file(number).unwrap();
    bob.poll();
    assert!(signs_for_a_file(&bob.drain()));
}

fn signs_for_a_file(frames: &[Up]) -> bool {
    frames.iter().any(|frame| match frame {
        Up::Acknowledge(list) => {
            list.receipts.iter().any(|it| Receipt::parse(it).unwrap().lane == Lane::Files)
        }
        _ => false,
    })
}

#[test]
fn a_receipt_from_before_the_collect_is_repeated_behind_it() {
    let (authority, mut bob) = expecting();
    bob.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::SendOnly);
    decline_one(&mut bob);
    bob.set_mode(Mode::Collect);
    let said = bob.drain();
    let collect = said.iter().position(|it| matches!(it, Up::Collect(_))).unwrap();
    assert!(signs_for_a_file(&said[collect..]));
}

#[test]
fn a_superseded_link_that_collects_again_repeats_its_receipts_and_its_wishes() {
    let (_, mut bob) = expecting();
    bob.verdict(Reason::Superseded);
    decline_one(&mut bob);
    bob.set_mode(Mode::Collect);
    assert!(bob.verdict(Reason::Unspecified).iter().any(|it| matches!(it, Up::Collect(_))));
    let said = bob.drain();
    assert!(signs_for_a_file(&said));
    assert!(said.iter().any(|it| matches!(it, Up::Fetch(fetch) if fetch.files.len() == 1)));
}

/// The bundle and its file were accepted.
fn cancelling() -> (Authority, Phone, Sent) {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    post_without_files(&authority, &mut alice);
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(cancel(&mut alice, sent), Cancelled::Pending);
    (authority, alice, sent)
}

fn suspended() -> pb::CancelAnswer {
    pb::CancelAnswer { refusal: Reason::Suspended.into(), ..Default::default() }
}

fn state_once_resumed(authority: &Authority, alice: &mut Phone, sent: Sent) -> FileState {
    alice.restart();
    alice.connect(authority, Mode::SendOnly);
    answer(alice, vouched(true));
    file_states(alice, sent, "bob")[0]
}

#[test]
fn a_blocked_bundles_file_ends_though_its_own_cancellation_was_refused() {
    let (authority, mut alice, sent) = cancelling();
    answer(&mut alice, vouched(false));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Pending);
    answer(&mut alice, suspended());
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Maybe);
    assert_eq!(state_once_resumed(&authority, &mut alice, sent), FileState::Cancelled);
}

#[test]
fn so_does_the_file_of_a_bundle_that_an_unanswered_request_may_have_blocked() {
    let (authority, mut alice, sent) = cancelling();
    assert_eq!(questions(&mut alice).len(), 1);
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    for _bundle_and_file in 0..2 {
        answer(&mut alice, suspended());
    }
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Unknown);
    assert_eq!(state_once_resumed(&authority, &mut alice, sent), FileState::Cancelled);
}

#[test]
fn a_barred_cancellation_stops_no_file_later() {
    for (refusal, word) in
        [(Reason::Suspended, Cancelled::Barred), (Reason::QuotaExceeded, Cancelled::OverLimit)]
    {
        let (authority, mut alice, sent) = cancelling();
        let asked = answer(&mut alice, pb::CancelAnswer { refusal: refusal.into(), ..Default::default() });
        assert!(asked.iter().all(|it| it.bundle == sent.id.0[..]), "another custodian may fence the file");
        assert_eq!(answer_of(&mut alice, sent), word);
        assert_eq!(state_once_resumed(&authority, &mut alice, sent), FileState::Accepted);
    }
}

#[test]
fn nor_one_whose_bundle_was_still_queued() {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    alice.connect(&authority, Mode::SendOnly);
    let submit = alice.submits().remove(0);
    alice.refuse(&submit, Reason::Suspended, 0);
    cancel(&mut alice, sent);
    answer(&mut alice, suspended());
    assert_eq!(answer_of(&mut alice, sent), Cancelled::Barred);
    alice.restart();
    alice.post(&authority);
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Accepted]);
}

#[test]
fn no_piece_leaves_while_a_cancellation_is_pending_and_one_that_comes_too_late_passes_to_the_file() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    let bundle = post_without_files(&authority, &mut alice);
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    cancel(&mut alice, sent);
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    assert!(alice.submits().is_empty());
    alice.hear(Down::Receipts(bob.receipts()));
    answer(&mut alice, vouched(true));
    assert_eq!(answer_of(&mut alice, sent), Cancelled::TooLate);
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Cancelled]);
}

pub(crate) fn order_with_a_file() -> (Authority, Phone, Phone, GrantId, Sent) {
    let (mut authority, mut alice, bob, grant) = pair();
    authority.name_missions(grant, &["ridge"]);
    alice.post(&authority);
    let files = &[attach(&mut alice, 10)];
    let draft = Draft { files, ..Draft::new(Recipients::Mission("ridge"), b"see", Expiry::After(HOUR)) };
    let sent = alice.device.send(alice.now, draft).unwrap();
    (authority, alice, bob, grant, sent)
}

#[test]
fn the_file_of_an_order_that_is_given_up_for_a_leaving_goes_on_until_a_receipt_shows_no_delivery() {
    for is_stored_whole in [true, false] {
        let (mut authority, mut alice, mut bob, grant, sent) = order_with_a_file();
        alice.connect(&authority, Mode::SendOnly);
        let whole = parcel(&alice.submits()[0]);
        authority.name_missions(grant, &[]);
        alice.hear_directory(&authority);
        alice.restart();
        let header = alice.post(&authority).remove(0);
        assert_eq!(alice.state(sent), State::Unknown);

        bob.connect(&authority, Mode::Collect);
        bob.hear(if is_stored_whole { whole } else { header });
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        let state = if is_stored_whole { FileState::Accepted } else { FileState::Unknown };
        assert_eq!(file_states(&mut alice, sent, "bob"), [state]);
        assert!(questions(&mut alice).iter().all(|it| !it.take_back));
    }
}

#[test]
fn a_file_is_not_called_accepted_while_its_order_is_unknown() {
    let (authority, mut alice, _, _, sent) = order_with_a_file();
    alice.connect(&authority, Mode::SendOnly);
    // Another copy of Alice has had the order left out.
    let tickets = vec![alice.submits()[0].envelopes[0].ticket];
    alice.hear(Down::Answers(pb::Answers {
        blocked: tickets.clone(),
        stored: tickets,
        ..Default::default()
    }));
    assert_eq!(alice.state(sent), State::Unknown);
    alice.post(&authority);

    let mut told = alice.device.file_deliveries(sent.id).unwrap();
    assert_eq!((told[0].accepted_bytes, told[0].state, told[0].outcome), (10, FileState::Unknown, None));
    told.extend(alice.events().into_iter().filter_map(|it| match it {
        Event::FileDelivery(file) => Some(file),
        _ => None,
    }));
    assert!(told.iter().all(|it| it.state != FileState::Accepted));
}

/// Custodians vouch for a file with no fence only once the expiry in the question has passed.
#[test]
fn a_file_ends_at_its_own_expiry_though_a_backup_could_have_given_it_a_later_one() {
    for (boots, word) in [(&[2][..], FileState::Expired), (&[2, 3], FileState::Unknown)] {
        let (authority, mut alice, mut bob, _) = pair();
        power_on(&mut alice, HOUR / 60, EPOCH + HOUR / 60, boots[0]);
        let sent = send_files(&mut alice, &["bob"], 1, 10);
        boots[1..].iter().for_each(|boot| power_on(&mut alice, HOUR / 2, EPOCH + HOUR / 2, *boot));
        let bundle = alice.post(&authority).remove(0);
        bob.wait(alice.time() - EPOCH);
        bob.connect(&authority, Mode::Collect);
        bob.hear(bundle);
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Accepted]);

        alice.set_mode(Mode::Offline);
        alice.wait(EPOCH + HOUR + HOUR / 20 - alice.time());
        alice.connect(&authority, Mode::SendOnly);
        let asked = answer(&mut alice, vouched(true));
        assert!(asked.iter().all(|it| it.expires_at <= alice.time().0), "no custodian would answer");
        assert_eq!(file_states(&mut alice, sent, "bob"), [word]);
    }
}

#[test]
fn a_leaving_has_no_accepted_orders_file_fenced() {
    for is_held in [false, true] {
        let (mut authority, mut alice, _, grant, sent) = order_with_a_file();
        alice.post(&authority);
        authority.name_missions(grant, &[]);
        authority.hold(grant, is_held);
        alice.connect(&authority, Mode::SendOnly);
        assert!(questions(&mut alice).is_empty());
        assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Accepted]);
    }
}

/// Has two custodians say this of the file, for as long as it is asked about. Returns the requests for a fence.
fn say_of_file(alice: &mut Phone, kept: &pb::KeptFile) -> Vec<pb::Cancel> {
    let mut fences = Vec::new();
    while let frames @ [_, ..] = &alice.drain()[..] {
        for frame in frames.iter().cloned() {
            match frame {
                Up::Watch(pb::Watch { grants, after, request, everywhere, .. }) if !grants.is_empty() => {
                    let files = vec![pb::KeptFile { lane: grants[0].clone(), run: after[0], ..*kept }];
                    let answers = 1 + u32::from(everywhere);
                    let answer = pb::Watched { request, answers, files, ..Default::default() };
                    alice.hear_all(vec![Down::Watched(answer); answers as usize]);
                }
                Up::Cancel(cancel) => fences.push(cancel),
                _ => {}
            }
        }
    }
    fences
}

#[test]
fn a_piece_that_is_only_signed_for_is_neither_accepted_nor_lost() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, PIECE_BYTES + 10);
    let bundle = post_without_files(&authority, &mut alice);
    let unanswered = alice.store.snapshot();
    let mut pieces = alice.post_with_chunks(&authority);
    pieces.pop();
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    bob.hear_all(pieces);
    bob.wait(millis(300));
    let receipts = bob.receipts();

    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(receipts.clone()));
    assert!(say_of_file(&mut alice, &pb::KeptFile::default()).is_empty());

    alice.restore(unanswered);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(receipts));
    let file = alice.device.file_deliveries(sent.id).unwrap().remove(0);
    assert_eq!((file.accepted_bytes, file.received_bytes), (0, PIECE_BYTES as u64));
}

#[test]
fn a_sender_learns_of_the_cancellation_that_it_has_forgotten() {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    let fence = Some(pb::FileFence { is_cancellation: true, ..Default::default() });
    let cancel =
        say_of_file(&mut alice, &pb::KeptFile { through: u32::MAX, fence, ..Default::default() }).pop();
    alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, ..vouched(true) }));
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Cancelled]);
}

#[test]
fn a_file_of_which_nothing_comes_keeps_no_room_and_takes_none_that_is_gone() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 2, 900_000);
    let bundle = post_without_files(&authority, &mut alice);
    let pieces = alice.post_with_chunks(&authority);
    bob.store.leave_free(Some(18 << 20));
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    for request in [1, 2] {
        assert!(bob.drain().iter().any(|it| matches!(it, Up::Fetch(fetch) if fetch.files.len() == 1)));
        bob.hear(Down::Fetched(pb::Fetched { request, ..Default::default() }));
    }
    for file in pieces.chunks(pieces.len() / 2).rev() {
        bob.hear_all(file.to_vec());
    }
    let states = Vec::from_iter(bob.device.files().unwrap().iter().map(|it| it.state));
    assert_eq!(states, [FileState::NoRoom, FileState::Delivered]);
}

/// file-1201.
#[test]
fn a_fenced_file_is_not_called_accepted_while_it_waits_for_a_receipt() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    bob.connect(&authority, Mode::Collect);
    bob.hear(post_without_files(&authority, &mut alice));
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    cancel(&mut alice, sent);
    answer(&mut alice, vouched(false));
    let told = alice.device.file_deliveries(sent.id).unwrap().remove(0);
    assert_eq!((told.state, told.outcome), (FileState::Unknown, None));
}

#[test]
fn a_cancellation_names_its_bundles_files() {
    let (_, mut alice, _) = cancelling();
    assert_eq!(questions(&mut alice)[0].files.len(), 1);
}

#[test]
fn a_file_that_relays_can_never_hold_is_given_up_and_its_recipient_is_told() {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    post_without_files(&authority, &mut alice);
    alice.connect(&authority, Mode::SendOnly);
    let submit = alice.submits().remove(0);
    alice.refuse(&submit, Reason::PayloadTooLarge, 0);
    assert_eq!(answer(&mut alice, vouched(true))[0].file_fault(), pb::FileFault::OverLimit);
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::OverLimit]);
}

#[test]
fn a_refused_file_that_custodians_cannot_vouch_for_is_not_called_declined() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    bob.connect(&authority, Mode::Collect);
    bob.hear(post_without_files(&authority, &mut alice));
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    let submit = alice.submits().remove(0);
    alice.refuse(&submit, Reason::PayloadTooLarge, 0);
    answer(&mut alice, vouched(false));

    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    let number = bob.device.files().unwrap()[0].number;
    bob.device.remove_file(number).unwrap();
    bob.poll();
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::OverLimit]);
}

#[test]
fn an_attachment_lasts_for_as_long_as_it_is_kept() {
    for is_kept in [true, false] {
        let (authority, mut alice, _, _) = pair();
        alice.post(&authority);
        let (files, to) = (&[attach(&mut alice, 10)], ["bob".to_owned()]);
        for _ in 0..10 {
            alice.device.keep_files(is_kept.then_some(files[0].staging).as_slice()).unwrap();
            alice.wait(HOUR / 12);
            alice.poll();
        }
        let draft = Draft { files, ..Draft::new(Recipients::Names(&to), b"see", Expiry::After(HOUR)) };
        assert_eq!(alice.device.send(alice.now, draft).is_ok(), is_kept);
    }
}

#[test]
fn a_file_that_has_become_an_item_is_signed_for_once_that_is_confirmed() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    bob.device.set_failover(true).unwrap();
    bob.leaves_marks_to_test = true;
    bob.connect(&authority, Mode::Collect);
    alice.post(&authority).into_iter().for_each(|parcel| bob.hear(parcel));
    let end = bob.events().into_iter().find(|it| matches!(it, Event::File(it) if it.state.is_end()));
    bob.device.number_end_of_file(&end.unwrap()).unwrap();
    for (confirmed, is_signed) in [(1, false), (2, true)] {
        bob.restart();
        bob.connect(&authority, Mode::Collect);
        bob.events();
        bob.device.confirm(confirmed).unwrap();
        bob.poll();
        assert_eq!(signs_for_a_file(&bob.drain()), is_signed);
    }
}

#[test]
fn joiners_beyond_the_limit_get_an_order_without_its_files() {
    let (mut authority, mut alice, _, _, sent) = order_with_a_file();
    for number in 0..FILE_RECIPIENTS_MAX {
        let joiner = Phone::join(&mut authority, &format!("joiner {number}"));
        let grant = authority.grant(alice.device.id(), joiner.device.id(), EPOCH);
        authority.name_missions(grant, &["ridge"]);
    }
    alice.connect(&authority, Mode::SendOnly);
    for _ in 0..100 {
        let frames = alice.answer_watches().into_iter();
        alice.stored(&Vec::from_iter(
            frames.filter_map(|it| if let Up::Submit(it) = it { Some(it) } else { None }),
        ));
        alice.wait(millis(10));
    }
    let files = alice.device.file_deliveries(sent.id).unwrap();
    let count = |state| files.iter().filter(|it| it.state == state).count();
    assert_eq!([FileState::Accepted, FileState::OverLimit].map(count), [FILE_RECIPIENTS_MAX, 1]);
}

/// Plays a relay that has no piece of any file. Returns the files that it has been asked for.
fn answer_fetches(bob: &mut Phone, mut frames: Vec<Up>, is_held: bool) -> BTreeSet<Vec<u8>> {
    let mut asked = BTreeSet::new();
    while !frames.is_empty() {
        for frame in frames {
            if let Up::Fetch(pb::Fetch { request, files, .. }) = frame {
                asked.extend(files.iter().map(|it| it.file.to_vec()));
                let held = files.into_iter().filter(|_| is_held);
                let news = held
                    .map(|it| pb::FileNews { lane: it.lane, file: it.file, is_held, ..Default::default() })
                    .collect();
                bob.hear(Down::Fetched(pb::Fetched { request, news, ..Default::default() }));
            }
        }
        frames = bob.drain();
    }
    asked
}

#[test]
fn files_that_do_not_come_take_turns_with_those_that_have_no_place() {
    for budget in [None, Some(1 << 20)] {
        let (authority, mut alice, mut bob, _) = pair();
        let bundles = [FILES_MAX, 1].map(|count| {
            send_files(&mut alice, &["bob"], count, 10);
            alice.post(&authority).remove(0)
        });
        bob.device.set_budget(budget);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(bundles);
        let mut said = bob.verdict(Reason::Unspecified);
        for (round, seconds) in [("first", 3), ("later", 70)] {
            let mut asked = BTreeSet::new();
            for _ in 0..seconds {
                asked.extend(answer_fetches(&mut bob, said, false));
                let is_early = round == "first" && asked.len() <= FILES_MAX;
                assert!(!is_early || bob.device.unfinished().is_some(), "a call would be done");
                bob.wait(millis(1_000));
                said = bob.drain();
            }
            assert_eq!(asked.len(), FILES_MAX + 1, "in the {round} round, on {budget:?}");
        }
    }
}

#[test]
fn held_files_that_take_turns_stay_held_until_the_relay_no_longer_says_so() {
    let (authority, mut alice, mut bob, _) = pair();
    let bundles = [FILES_MAX, 1].map(|count| {
        send_files(&mut alice, &["bob"], count, 10);
        alice.post(&authority).remove(0)
    });
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(bundles);
    let mut said = bob.verdict(Reason::Unspecified);
    let mut changes_in_25_seconds = |is_held| {
        for _ in 0..25 {
            answer_fetches(&mut bob, std::mem::take(&mut said), is_held);
            bob.wait(millis(1_000));
            said = bob.drain();
        }
        let changes = bob.events().into_iter();
        Vec::from_iter(
            changes.filter_map(|it| if let Event::File(file) = it { Some(file.state) } else { None }),
        )
    };
    assert_eq!(changes_in_25_seconds(true), [FileState::Held; FILES_MAX + 1]);
    assert_eq!(changes_in_25_seconds(true), []);
    assert_eq!(changes_in_25_seconds(false), [FileState::Coming; FILES_MAX + 1]);
}
