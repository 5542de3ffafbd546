//! What a small budget may be passed by, and that nothing waits for ever behind it.

use postern_device::{Mode, Reason};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{Message, pb};

use crate::stage::*;

fn is_submit(frame: &Up) -> bool {
    matches!(frame, Up::Submit(_))
}

#[test]
fn no_frame_passes_the_budget_while_a_question_is_out() {
    let (authority, mut alice, _, _) = pair();
    let regretted = alice.send("1");
    alice.post(&authority);
    alice.device.cancel(regretted.id, &[]).unwrap();
    alice.send_for(&["bob"], &[7; 12_000], HOUR);
    alice.device.set_budget(Some(5_000));
    alice.connect(&authority, Mode::SendOnly);
    let said = alice.drain();
    assert!(!said.iter().any(is_submit));
    let cancel = said.into_iter().find_map(|it| if let Up::Cancel(it) = it { Some(it) } else { None });
    assert!(cancel.is_some());
    alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, never_handed: true, ..Default::default() }));
    assert_eq!(alice.submits().len(), 1);
}

#[test]
fn a_relay_gets_no_credit_before_it_serves() {
    let (authority, _, mut bob, _) = pair();
    let credits = |frames: Vec<Up>| {
        Vec::from_iter(
            frames.into_iter().filter_map(|it| if let Up::Credit(it) = it { Some(it) } else { None }),
        )
    };
    bob.device.set_budget(Some(5_000));
    bob.set_mode(Mode::Collect);
    assert_eq!(credits(bob.wires.open[&bob.link].clone()), [0]);
    bob.welcome(&authority, bob.link);
    assert!(matches!(credits(bob.drain())[..], [0, 1..=5_000]));
}

#[test]
fn a_budget_that_other_relays_have_used_up_is_not_passed_and_the_next_begins_where_it_was_served() {
    let (authority, mut alice, _, _) = pair();
    alice.post(&authority);
    alice.send_for(&["bob"], &[7; 12_000], HOUR);
    alice.device.set_budget(Some(1));
    alice.set_mode(Mode::SendOnly);
    let (reason, detail) = (Reason::Starting.into(), "as long as a Welcome".repeat(60));
    alice.answer(Down::Dismissal(pb::Dismissal { reason, detail, ..Default::default() }));
    alice.wait(millis(10));
    let server = alice.open_addresses()[0].to_owned();
    let link = *alice.wires.open.keys().next().unwrap();
    alice.welcome(&authority, link);
    assert!(!alice.drain().iter().any(is_submit));
    assert!(alice.device.cut_short_by().is_some());

    alice.restart();
    alice.device.set_budget(Some(1));
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(alice.open_addresses(), [server]);
    assert_eq!(alice.submits().len(), 1);
}

#[test]
fn a_call_stays_for_the_checkpoint_that_a_copy_needs_before_it_pays_for_receipts() {
    let (authority, mut alice, _, _) = pair();
    alice.send("1");
    alice.post(&authority);
    alice.send_for(&["nobody"], b"2", HOUR);
    alice.device.set_budget(Some(1));
    alice.device.fetch_outcomes();
    alice.connect(&authority, Mode::SendOnly);
    assert!(!alice.answer_watches().iter().any(|it| matches!(it, Up::Watch(_))));
    alice.wait(millis(1_900));
    assert!(matches!(alice.drain()[..], [Up::Hello(_)]));
    assert_eq!(alice.device.cut_short_by(), None);
}

#[test]
fn a_gap_is_asked_about_though_the_budget_ends_before_the_verdict() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("forgotten in a restore");
    alice.send_for(&["bob"], &[7; 3_000], HOUR);
    let parcels = alice.post(&authority);
    bob.device.set_budget(Some(1));
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcels[1].clone());
    assert!(bob.drain().iter().any(|frame| matches!(frame, Up::Rewind(_))));
}

#[test]
fn relays_are_told_of_a_budget_and_asked_for_all_receipts_once_it_has_ended() {
    let limits = |frames: Vec<Up>| {
        Vec::from_iter(frames.into_iter().filter_map(|frame| match frame {
            Up::Cancel(it) => Some(("cancel", it.is_budgeted)),
            Up::Submit(it) => Some(("submit", it.is_budgeted)),
            Up::Watch(it) => Some(("watch", it.receipts_max > 0)).filter(|_| !it.is_survey),
            _ => None,
        }))
    };
    let (authority, mut alice, _, _) = pair();
    let regretted = alice.send("1");
    alice.post(&authority);
    alice.device.cancel(regretted.id, &[]).unwrap();
    alice.send("2");
    alice.device.set_budget(Some(100_000));
    alice.device.fetch_outcomes();
    alice.connect(&authority, Mode::SendOnly);
    assert_eq!(limits(alice.answer_watches()), [("cancel", true), ("watch", true), ("submit", true)]);
    alice.device.set_budget(None);
    alice.poll();
    assert_eq!(limits(alice.drain()), [("watch", false)]);
}

#[test]
fn the_greetings_of_other_relays_keep_to_the_allowance() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], &[7; 16_300], HOUR);
    let parcels = alice.post(&authority);
    bob.restart();
    bob.device.set_budget(Some(1));
    bob.connect(&authority, Mode::Collect);
    let first = bob.link;
    bob.wait(millis(1_000));
    for rival in Vec::from_iter(bob.wires.open.keys().copied().filter(|link| *link != first)) {
        let mut welcome = authority.welcome(&bob.wires.dialled[rival.0 as usize], bob.time());
        // As long as one that tells of a new signing key.
        while welcome.encoded_len() < 1_500 {
            welcome.custodians.push(welcome.custodians[0].clone());
        }
        bob.link = rival;
        bob.answer(Down::Welcome(pb::Welcome { serving: false, ..welcome }));
    }
    bob.link = first;
    bob.hear(parcels[0].clone());
    bob.drain();
    assert_within_allowance(&bob, authority.directory().encoded_len());
}

#[test]
fn a_call_that_pays_for_no_rival_ends_and_the_next_begins_elsewhere() {
    for is_silent in [false, true] {
        let (authority, _, mut bob, _) = pair();
        let mut call = || {
            bob.restart();
            bob.device.set_budget(Some(1));
            bob.connect(&authority, Mode::Collect);
            let relay = bob.open_addresses()[0].to_owned();
            if !is_silent {
                bob.verdict(Reason::NotWhole);
            }
            bob.wait(millis(9_500));
            assert!(bob.device.cut_short_by().is_some());
            relay
        };
        assert_ne!(call(), call());
    }
}

/// After the `resume`, the relay could send no mail, and so no verdict.
#[test]
fn a_suspended_phones_call_does_not_wait_without_credit() {
    for (budget, custodians) in [1, 2_000].into_iter().flat_map(|budget| (0..40).map(move |it| (budget, it)))
    {
        let (authority, _, mut bob, _) = pair();
        bob.device.set_budget(Some(budget));
        bob.set_mode(Mode::Collect);
        let mut welcome = authority.welcome(bob.open_addresses()[0], bob.time());
        welcome.custodians.extend(vec![welcome.custodians[0].clone(); custodians]);
        bob.answer(Down::Welcome(welcome));
        bob.hear(Down::Synced(pb::Synced {}));
        let mut said = bob.verdict(Reason::Suspended);
        for _ in 0..10 {
            said.extend(bob.drain());
            bob.wait(millis(500));
        }
        let credit = said.iter().rev().find_map(|it| if let Up::Credit(it) = it { Some(*it) } else { None });
        assert!(
            credit > Some(0) || bob.device.cut_short_by().is_some(),
            "{budget} B, {custodians} custodians"
        );
    }
}

#[test]
fn a_tiny_budget_tries_another_relay_beside_one_that_is_doubted() {
    let (authority, _, mut bob, _) = pair();
    bob.wait(HOUR);
    bob.device.set_budget(Some(1));
    bob.set_mode(Mode::Collect);
    let doubted = bob.link;
    bob.answer(Down::Welcome(authority.welcome(bob.open_addresses()[0], EPOCH)));
    assert!(bob.drain().iter().any(|frame| matches!(frame, Up::Hello(it) if !it.challenge.is_empty())));
    bob.wait(millis(3_000));
    assert_ne!(bob.newest_link(), doubted);
}

/// phone-784. The custodians answer before the mail's credit is back, and leave too little to ask them all again.
#[test]
fn what_an_edges_last_receipts_leave_of_a_budget_asks_for_more() {
    let (mut authority, mut alice, _, grant) = pair();
    alice.send("1");
    alice.post(&authority);
    authority.revoke(grant);
    alice.hear_directory(&authority);
    alice.restart();
    alice.device.set_budget(Some(3_000));
    alice.device.fetch_outcomes();
    alice.connect(&authority, Mode::Collect);
    let mut said = alice.said();
    alice.hear(Down::Verdict(pb::Verdict { request: alice.request, ..Default::default() }));
    said.extend(alice.said());
    let watch = |frame: &Up| if let Up::Watch(it) = frame { Some((it.request, it.everywhere)) } else { None };
    let [(request, true)] = Vec::from_iter(said.iter().filter_map(watch))[..] else { panic!("{said:?}") };
    let cuts = vec![pb::Cut { grant: grant.to_bytes(), after: 1 }];
    alice.hear_all([
        Down::Receipts(pb::Receipts { receipts: vec![vec![0; 700].into()] }),
        Down::Watched(pb::Watched { request, answers: 1, cuts, ..Default::default() }),
    ]);
    for frame in said {
        if let Up::Ping(ping) = frame {
            alice.hear(Down::Pong(ping));
        }
    }
    assert!(alice.drain().iter().any(|frame| matches!(watch(frame), Some((_, false)))));
}

/// Makes one call in a network whose every greeting is long. Returns the phone, and its directory's size.
fn collect_after_a_long_greeting() -> (Phone, usize) {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], &[7; 16_300], HOUR);
    let parcels = alice.post(&authority);
    bob.restart();
    bob.device.set_budget(Some(1));
    bob.set_mode(Mode::Collect);
    let padding = Some(Box::new(pb::Signed { payload: vec![0; 2_000].into(), ..Default::default() }));
    let welcome = authority.welcome(bob.open_addresses()[0], bob.time());
    let (signers, bulletin, custodians) = Default::default();
    bob.answer(Down::Welcome(pb::Welcome { signers, bulletin, custodians, directions: padding, ..welcome }));
    bob.hear_directory(&authority);
    let credit = bob.drain().into_iter().rfind(|frame| matches!(frame, Up::Credit(_)));
    if matches!(credit, Some(Up::Credit(1..))) {
        bob.hear(parcels[0].clone());
        bob.drain();
    }
    (bob, authority.directory().encoded_len())
}

#[test]
fn mail_comes_though_every_greeting_is_long() {
    assert_eq!(collect_after_a_long_greeting().0.story().len(), 1);
}

#[test]
#[should_panic(expected = "past its allowance")]
fn a_chunk_after_a_long_greeting_keeps_to_the_allowance() {
    let (bob, directory_bytes) = collect_after_a_long_greeting();
    assert_within_allowance(&bob, directory_bytes);
}

/// Makes one call in which a chunk is on its way when the relay has so many Welcomes with news to send.
fn collect_before_news(welcomes: usize) {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send_for(&["bob"], &[7; 16_300], HOUR);
    let mut frames = alice.post(&authority);
    bob.restart();
    bob.device.set_budget(Some(1));
    bob.connect(&authority, Mode::Collect);
    assert!(bob.drain().iter().any(|frame| matches!(frame, Up::Credit(1..))));
    let news = pb::Welcome { unasked: true, ..authority.welcome(bob.open_addresses()[0], bob.time()) };
    frames.extend(vec![Down::Welcome(news); welcomes]);
    bob.hear_all(frames);
    bob.drain();
    assert_eq!(bob.story().len(), 1);
    assert_within_allowance(&bob, authority.directory().encoded_len());
}

#[test]
fn a_chunk_after_a_usual_greeting_keeps_to_the_allowance() {
    collect_before_news(0);
}

/// phone-208. A relay sends one for each change of the bulletin or the custodians, and no credit limits them.
#[test]
#[should_panic(expected = "past its allowance")]
fn news_behind_a_chunk_keeps_to_the_allowance() {
    collect_before_news(4);
}

/// For a process that has made one call, on a budget of one byte.
pub(crate) fn assert_within_allowance(phone: &Phone, directory_bytes: usize) {
    let bytes = phone.device.spent_bytes() as usize - directory_bytes;
    assert!(bytes <= 1 + 3_000 + CHUNK_BYTES, "{bytes} bytes are past its allowance");
}
