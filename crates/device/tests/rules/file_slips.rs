//! A file outlasts a restore of its recipient, and ends if a restore has taken it from its sender.

use std::collections::BTreeSet;

use postern_device::{Config, Delay, Device, FileState, Mode, Reason, SqliteStore};
use postern_wire::limits::{PIECE_BYTES, SLIPS_MAX};
use postern_wire::{Entropy, Message, Receipt, SkipReason, pb};

use crate::file_budgets::{post_without_files, send_files};
use crate::stage::*;

fn slips_in(frames: &[Up]) -> Vec<pb::Slips> {
    frames.iter().filter_map(|it| if let Up::GiveUps(it) = it { it.slips.clone() } else { None }).collect()
}

fn answer(slips: pb::Slips) -> Down {
    Down::GiveUps(pb::GiveUps { slips: Some(slips), ..Default::default() })
}

fn signs(frames: &[Up]) -> bool {
    frames.iter().any(|it| matches!(it, Up::Acknowledge(_)))
}

/// Returns the request that leaves the bundle's slips. Nothing answers it.
fn leave(authority: &Authority, bob: &mut Phone, bundle: Down) -> pb::Slips {
    bob.leaves_marks_to_test = true;
    bob.connect(authority, Mode::Collect);
    bob.drain();
    bob.hear(bundle);
    let said = bob.drain();
    assert!(!signs(&said), "{said:?}");
    slips_in(&said).remove(0)
}

/// Returns the request that leaves the bundle's slips, and its receipt.
fn read(authority: &Authority, bob: &mut Phone, bundle: Down) -> (pb::Slips, pb::Receipts) {
    let left = leave(authority, bob, bundle);
    bob.hear(answer(pb::Slips { are_kept: true, ..left.clone() }));
    let receipts = bob.receipts();
    assert_eq!(receipts.receipts.len(), 1);
    bob.set_mode(Mode::Offline);
    (left, receipts)
}

#[test]
fn a_restored_recipient_fetches_each_file_once_whether_or_not_its_bundle_comes_again() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.post(&authority);
    let backup = bob.store.snapshot();
    let [first, second] = [(); 2].map(|()| {
        send_files(&mut alice, &["bob"], 1, 10);
        alice.post(&authority)
    });
    let (signed_for, receipt) = read(&authority, &mut bob, first[0].clone());
    let (unsigned, _) = read(&authority, &mut bob, second[0].clone());

    bob.restore(backup);
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Reminders(receipt));
    let asked = slips_in(&bob.verdict(Reason::Unspecified)).remove(0);
    assert_eq!(bob.device.unfinished(), Some(Delay::Collecting));
    let slips = [&signed_for.slips[..], &signed_for.slips, &unsigned.slips].concat();
    bob.hear(answer(pb::Slips { slips, ..asked }));
    bob.hear_all([first[1].clone(), second[0].clone()]);
    let files = bob.device.files().unwrap();
    assert_eq!(Vec::from_iter(files.iter().map(|it| it.state)), [FileState::Delivered, FileState::Coming]);
    assert_eq!((&files[0].from[..], &files[0].info.name[..]), ("alice", "note.txt"));
}

#[test]
fn a_slip_is_left_on_each_link_and_no_later_bundle_signed_for_until_two_zones_have_it() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    leave(&authority, &mut bob, post_without_files(&authority, &mut alice));
    alice.send("more");
    bob.hear(alice.post(&authority).remove(0));
    assert!(!signs(&bob.drain()));
    for (count, are_kept_here, are_kept) in
        [(1, false, false), (1, true, false), (1, false, true), (0, false, false)]
    {
        bob.restart();
        bob.connect(&authority, Mode::Collect);
        let said = bob.drain();
        let is_named = said.iter().any(|it| matches!(it, Up::Collect(it) if it.kept_through == [2]));
        assert_eq!((slips_in(&said).len(), is_named, signs(&said)), (count, count > 0, false));
        bob.hear_all(
            slips_in(&said).into_iter().map(|it| answer(pb::Slips { are_kept, are_kept_here, ..it })),
        );
        let signed = bob.receipts().receipts.into_iter().map(|it| Receipt::parse(&it).unwrap().place.seq);
        assert_eq!(signed.max(), are_kept.then_some(2));
    }
}

#[test]
fn a_call_stays_for_the_answer_to_its_slips_but_not_for_an_outage() {
    for is_answered in [true, false] {
        let (authority, mut alice, mut bob, _) = pair();
        send_files(&mut alice, &["bob"], 1, 10);
        bob.device.put_files_off(true);
        let left = leave(&authority, &mut bob, post_without_files(&authority, &mut alice));
        bob.verdict(Reason::Unspecified);
        bob.device.flush();
        bob.drain();
        assert!(bob.device.unfinished().is_some() && !bob.device.is_flushed());
        bob.hear_all(is_answered.then(|| answer(pb::Slips { are_kept: true, ..left })));
        bob.wait(millis(if is_answered { 0 } else { 1_000 }));
        assert_eq!(signs(&bob.drain()), is_answered);
        assert!(bob.device.unfinished().is_none() && bob.device.is_flushed());
    }
}

#[test]
fn only_a_forgotten_file_that_two_custodians_lack_is_fenced() {
    for (is_restored, kept, is_fenced) in
        [(true, &[0, 0][..], true), (true, &[0], false), (true, &[0, 1], false), (false, &[0, 0], false)]
    {
        let (authority, mut alice, mut bob, _) = pair();
        alice.post(&authority);
        let backup = alice.store.snapshot();
        send_files(&mut alice, &["bob"], 1, 10);
        let (left, _) = read(&authority, &mut bob, post_without_files(&authority, &mut alice));
        if is_restored {
            alice.restore(backup);
        }
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Answers(pb::Answers { awaited: left.slips, ..Default::default() }));
        for frame in alice.drain() {
            let Up::Watch(pb::Watch { grants, after, request, everywhere: true, .. }) = frame else {
                continue;
            };
            alice.hear_all(kept.iter().map(|&through| {
                let files =
                    vec![pb::KeptFile { lane: grants[0].clone(), run: after[0], through, fence: None }];
                Down::Watched(pb::Watched { request, answers: 3, files, ..Default::default() })
            }));
        }
        let is_fence = |it: &Up| matches!(it, Up::Cancel(it) if it.file_fault() == pb::FileFault::Damaged);
        assert_eq!(alice.drain().iter().any(is_fence), is_fenced, "{is_restored} {kept:?}");
    }
}

#[test]
fn any_budget_gets_to_the_receipt_once_two_zones_have_all_slips() {
    for (budget, are_kept) in [(1, true), (1, false), (3_000, true), (8_000, true), (8_000, false)] {
        let (authority, mut alice, mut bob, _) = pair();
        send_files(&mut alice, &["bob"], 40, 10);
        let mut bundle = Some(post_without_files(&authority, &mut alice));
        let mut kept = BTreeSet::new();
        let is_signed = (0..200).any(|_| {
            bob.restart();
            bob.leaves_marks_to_test = true;
            bob.device.set_budget(Some(budget));
            bob.device.put_files_off(true);
            bob.connect(&authority, Mode::Collect);
            bob.hear_all(bundle.take());
            let mut said = [bob.verdict(Reason::Unspecified), bob.drain()].concat();
            while !said.is_empty() && !signs(&said) {
                for request in slips_in(&said) {
                    kept.extend(request.slips.iter().filter(|_| are_kept).map(|it| it.file.to_vec()));
                    bob.hear(answer(pb::Slips { are_kept, slips: Vec::new(), ..request }));
                }
                said = bob.drain();
            }
            assert!(
                signs(&said) || !are_kept || bob.device.unfinished().is_some(),
                "done before the receipt"
            );
            signs(&said)
        });
        assert_eq!((is_signed, kept.len() == 40), (are_kept, are_kept), "on {budget} bytes");
    }
}

/// One call in a new process, to relays that name these files and have none of them. Returns the faults of its fences.
fn call(
    authority: &Authority,
    phone: &mut Phone,
    budget: Option<u64>,
    awaited: &[pb::Slip],
) -> Vec<pb::FileFault> {
    fences_of_call(authority, phone, budget, awaited).iter().map(pb::Cancel::file_fault).collect()
}

fn fences_of_call(
    authority: &Authority,
    phone: &mut Phone,
    budget: Option<u64>,
    awaited: &[pb::Slip],
) -> Vec<pb::Cancel> {
    phone.restart();
    phone.device.set_budget(budget);
    phone.connect(authority, Mode::Collect);
    let mut fences = Vec::new();
    while let frames @ [_, ..] = &phone.drain()[..] {
        for frame in frames.iter().cloned() {
            match frame {
                Up::Watch(pb::Watch { request, seeks_orphans: true, .. }) => phone.hear_all([
                    Down::Answers(pb::Answers { awaited: awaited.into(), ..Default::default() }),
                    Down::Watched(pb::Watched { request, answers: 1, ..Default::default() }),
                ]),
                Up::Watch(pb::Watch { grants, after, request, everywhere: true, .. }) => {
                    let files =
                        vec![pb::KeptFile { lane: grants[0].clone(), run: after[0], ..Default::default() }];
                    phone.hear_all(vec![
                        Down::Watched(pb::Watched {
                            request,
                            answers: 2,
                            files,
                            ..Default::default()
                        });
                        2
                    ]);
                }
                Up::Collect(pb::Collect { request, .. }) => {
                    phone.hear(Down::Verdict(pb::Verdict { request, ..Default::default() }))
                }
                Up::Cancel(cancel) => {
                    fences.push(cancel.clone());
                    phone.hear(Down::CancelAnswer(pb::CancelAnswer {
                        cancel: Some(cancel),
                        ..Default::default()
                    }));
                }
                _ => {}
            }
        }
    }
    phone.set_mode(Mode::Offline);
    fences
}

/// file-1200.
#[test]
fn a_file_that_relays_have_refused_for_a_leaving_is_not_called_damaged() {
    let (authority, mut alice, mut bob, _, sent) = crate::file_ends::order_with_a_file();
    let order = post_without_files(&authority, &mut alice);
    alice.connect(&authority, Mode::SendOnly);
    let blocked = vec![alice.submits()[0].envelopes[0].ticket];
    alice.hear(Down::Answers(pb::Answers { blocked, ..Default::default() }));
    assert_eq!(alice.device.file_deliveries(sent.id).unwrap()[0].state, FileState::Unknown);

    let (left, _) = read(&authority, &mut bob, order);
    alice.store = alice.store.evident_copy();
    let [fence] = &fences_of_call(&authority, &mut alice, None, &left.slips)[..] else { panic!("no fence") };
    assert_eq!(
        (fence.take_back, fence.is_cancellation, fence.file_fault()),
        (true, false, pb::FileFault::None)
    );
}

#[test]
fn a_restored_sender_ends_its_half_sent_file_on_any_budget() {
    for budget in [None, Some(1), Some(1_700), Some(7_000)] {
        let (authority, mut alice, mut bob, _) = pair();
        alice.post(&authority);
        let backup = alice.store.snapshot();
        send_files(&mut alice, &["bob"], 1, 10);
        let (left, _) = read(&authority, &mut bob, post_without_files(&authority, &mut alice));
        alice.restore(backup.evident_copy());
        let fault = (0..20).find_map(|_| call(&authority, &mut alice, budget, &left.slips).pop());
        assert_eq!(fault, Some(pb::FileFault::Damaged), "{budget:?}");
    }
}

#[test]
fn a_file_whose_receipt_is_lost_with_its_pieces_is_not_called_damaged() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    let parcels = alice.post(&authority);
    let (left, _) = read(&authority, &mut bob, parcels[0].clone());
    let backup = bob.store.snapshot();
    bob.connect(&authority, Mode::Collect);
    bob.drain();
    bob.hear(parcels[1].clone());
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    alice.store = alice.store.evident_copy();
    let [fault] = call(&authority, &mut alice, None, &left.slips)[..] else { panic!("no fence") };

    bob.restore(backup);
    bob.connect(&authority, Mode::Collect);
    bob.drain();
    bob.hear(news_of(
        &left.slips[0],
        pb::FileNews { cancelled: true, fault: fault.into(), ..Default::default() },
    ));
    assert_eq!(bob.device.files().unwrap()[0].state, FileState::Restored);
}

#[test]
fn a_recipient_that_knows_of_its_restore_cannot_tell_that_a_lost_file_never_came() {
    for (is_restored_since, state) in [(false, FileState::Damaged), (true, FileState::Unknown)] {
        let (authority, mut alice, mut bob, _) = pair();
        bob.restore(bob.store.evident_copy());
        call(&authority, &mut bob, None, &[]);
        [&mut alice, &mut bob].into_iter().for_each(|phone| phone.wait(millis(60_000)));
        send_files(&mut alice, &["bob"], 1, 10);
        let (left, _) = read(&authority, &mut bob, post_without_files(&authority, &mut alice));
        if is_restored_since {
            bob.restore(bob.store.evident_copy());
        }
        bob.connect(&authority, Mode::Collect);
        bob.drain();
        let fault = pb::FileFault::Damaged.into();
        bob.hear(news_of(&left.slips[0], pb::FileNews { cancelled: true, fault, ..Default::default() }));
        assert_eq!(bob.device.files().unwrap()[0].state, state);
    }
}

#[test]
fn a_file_that_has_ended_for_one_recipient_is_an_orphan_though_another_has_yet_to_get_it() {
    let (mut authority, mut alice, mut bob, _) = pair();
    let cy = Phone::join(&mut authority, "cy");
    let grant = authority.grant(alice.device.id(), cy.device.id(), EPOCH);
    alice.post(&authority);
    send_files(&mut alice, &["bob"], 1, 10);
    let (left, _) = read(&authority, &mut bob, post_without_files(&authority, &mut alice));
    alice.store = alice.store.evident_copy();
    let for_cy = pb::Slip { lane: grant.other_lane().to_bytes(), ..left.slips[0].clone() };
    assert_eq!(
        call(&authority, &mut alice, None, &[left.slips[0].clone(), for_cy]),
        [pb::FileFault::Damaged]
    );
}

fn news_of(slip: &pb::Slip, news: pb::FileNews) -> Down {
    let news = vec![pb::FileNews { lane: slip.lane.clone(), file: slip.file.clone(), ..news }];
    Down::Fetched(pb::Fetched { request: 1, news, ..Default::default() })
}

fn withheld(slip: &pb::Slip) -> pb::Slip {
    pb::Slip { sealed: Default::default(), ..slip.clone() }
}

#[test]
fn a_restored_recipient_signs_off_a_forgotten_file_that_a_leaving_has_stopped() {
    for not_member in [true, false] {
        let (authority, mut alice, mut bob, _) = pair();
        bob.post(&authority);
        let backup = bob.store.snapshot();
        send_files(&mut alice, &["bob"], 1, 10);
        let (left, receipt) = read(&authority, &mut bob, alice.post(&authority).remove(0));
        bob.restore(backup);
        bob.connect(&authority, Mode::Collect);
        bob.hear(Down::Reminders(receipt));
        let asked = slips_in(&bob.drain()).remove(0);
        bob.hear(answer(pb::Slips {
            slips: vec![pb::Slip { not_member, ..withheld(&left.slips[0]) }],
            ..asked
        }));
        let signed = bob
            .drain()
            .into_iter()
            .filter_map(|it| if let Up::Acknowledge(it) = it { Some(it) } else { None });
        let skips = signed.flat_map(|it| it.receipts).flat_map(|it| Receipt::parse(&it).unwrap().skips);
        assert_eq!(
            Vec::from_iter(skips.map(|it| it.reason)),
            Vec::from_iter(not_member.then_some(SkipReason::NotMember))
        );
        assert!(bob.device.files().unwrap().is_empty());
    }
}

#[test]
fn a_revoked_senders_file_ends_once_its_slip_shows_a_lasting_hole() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    let (left, _) = read(&authority, &mut bob, post_without_files(&authority, &mut alice));
    for (lasting_hole, state) in [(0, FileState::Held), (1, FileState::Withheld)] {
        bob.restart();
        bob.connect(&authority, Mode::Collect);
        bob.drain();
        bob.hear(news_of(
            &left.slips[0],
            pb::FileNews { is_held: true, is_stranded: true, ..Default::default() },
        ));
        let asked = slips_in(&bob.drain()).pop().unwrap();
        bob.hear(answer(pb::Slips {
            slips: vec![pb::Slip { lasting_hole, ..withheld(&left.slips[0]) }],
            ..asked
        }));
        assert_eq!(bob.device.files().unwrap()[0].state, state);
    }
}

#[test]
fn a_gateway_says_once_that_it_takes_a_file_whole_of_which_another_process_has_read() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, PIECE_BYTES + 1);
    leave(&authority, &mut bob, post_without_files(&authority, &mut alice));
    for (is_gateway, said) in [(false, &[false][..]), (true, &[true]), (true, &[])] {
        bob.restart();
        if is_gateway {
            bob.device.sign_once_confirmed();
        }
        bob.connect(&authority, Mode::Collect);
        let left =
            slips_in(&bob.verdict(Reason::Unspecified).into_iter().chain(bob.drain()).collect::<Vec<_>>());
        assert_eq!(Vec::from_iter(left.iter().flat_map(|it| &it.slips).map(|it| it.is_taken_whole)), said);
        bob.hear_all(left.into_iter().map(|it| answer(pb::Slips { are_kept: true, ..it })));
    }
}

#[test]
fn a_backup_that_is_written_over_its_store_shows_as_a_copy() {
    let (folder, mut authority) = (tempfile::tempdir().unwrap(), Authority::default());
    let (path, invite) = (folder.path().join("db"), authority.invite("alice"));
    let store = || Box::new(SqliteStore::open(&path, None).unwrap());
    let mut alice = Phone::redeem(&mut authority, &invite, Some(store()));
    let bob = Phone::join(&mut authority, "bob");
    authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    alice.post(&authority);
    let reopen = |phone: &mut Phone, while_closed: &mut dyn FnMut()| {
        phone.device = Phone::join(&mut Authority::default(), "nobody").device;
        while_closed();
        phone.device =
            Device::open(store(), Config::default(), Entropy::from_seed(7), clocks(phone.now)).unwrap();
        phone.device.seeks_lost_files().unwrap()
    };
    let mut backup = Vec::new();
    assert!(!reopen(&mut alice, &mut || backup = std::fs::read(&path).unwrap()));
    // The file system's clock is coarse.
    std::thread::sleep(millis(20));
    send_files(&mut alice, &["bob"], 1, 10);
    assert!(!reopen(&mut alice, &mut || ()));
    assert!(reopen(&mut alice, &mut || std::fs::write(&path, &backup).unwrap()));
}

#[test]
fn slips_leave_a_few_at_a_time_and_each_answer_counts() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 100, 10);
    let bundle = alice.post(&authority).remove(0);
    bob.leaves_marks_to_test = true;
    bob.device.put_files_off(true);
    bob.connect(&authority, Mode::Collect);
    bob.verdict(Reason::Unspecified);
    bob.drain();
    bob.hear(bundle);
    let (mut said, mut requests) = (bob.said(), Vec::new());
    bob.device.flush();
    // Each batch takes 3 s to arrive, and the relay is late with its answers.
    loop {
        let batch = slips_in(&said);
        assert!(batch.iter().map(Message::encoded_len).sum::<usize>() < 10_000);
        assert!(requests.len() > 1 || !bob.device.is_flushed());
        assert!(requests.len() < 10);
        assert!(!signs(&said));
        requests.extend(batch);
        let files = BTreeSet::from_iter(requests.iter().flat_map(|it| &it.slips).map(|it| it.file.to_vec()));
        if files.len() == 100 {
            break;
        }
        for _ in 0..30 {
            bob.wait(millis(100));
            bob.hear(Down::Answers(Default::default()));
        }
        let pings = said.into_iter().chain(bob.said());
        bob.hear_all(pings.filter_map(|it| if let Up::Ping(it) = it { Some(Down::Pong(it)) } else { None }));
        said = bob.said();
    }
    bob.hear_all(
        said.into_iter().filter_map(|it| if let Up::Ping(it) = it { Some(Down::Pong(it)) } else { None }),
    );
    let mut repeats = 0;
    for _ in 0..40 {
        bob.wait(millis(1_000));
        repeats += slips_in(&bob.drain()).len();
    }
    assert!(repeats > 0 && bob.device.unfinished().is_none());

    bob.hear_all(requests.into_iter().map(|it| answer(pb::Slips { are_kept: true, ..it })));
    assert!(signs(&bob.drain()));
    bob.restart();
    bob.connect(&authority, Mode::Collect);
    assert_eq!(slips_in(&bob.drain()), []);
}

#[test]
fn no_bundle_is_signed_for_while_its_slips_may_be_beyond_the_relays_limit() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.leaves_marks_to_test = true;
    bob.device.put_files_off(true);
    bob.connect(&authority, Mode::Collect);
    bob.verdict(Reason::Unspecified);
    // Returns how far bundles were signed for.
    let answer_all = |bob: &mut Phone, are_kept: bool| {
        let mut signed = 0;
        bob.wait(millis(1_000));
        while let said @ [_, ..] = &bob.drain()[..] {
            let receipts =
                said.iter().flat_map(|it| if let Up::Acknowledge(it) = it { &it.receipts[..] } else { &[] });
            signed = receipts.map(|it| Receipt::parse(it).unwrap().place.seq).fold(signed, u64::max);
            bob.hear_all(slips_in(said).into_iter().map(|it| answer(pb::Slips { are_kept, ..it })));
        }
        signed
    };
    let full = SLIPS_MAX as u64 / 100;
    let mut send = || {
        send_files(&mut alice, &["bob"], 100, 10);
        alice.post(&authority).remove(0)
    };
    bob.hear_all(Vec::from_iter((0..full).map(|_| send())));
    assert_eq!((0..3).map(|_| answer_all(&mut bob, true)).max(), Some(full));
    bob.hear(send());
    assert_eq!((0..3).map(|_| answer_all(&mut bob, false)).max(), Some(0));
    assert_eq!((0..40).map(|_| answer_all(&mut bob, true)).max(), Some(full + 1));
}

/// file-981.
#[test]
fn a_bundle_waits_for_the_slip_of_a_file_that_is_declined_meanwhile() {
    waits_for_the_slip_though(|bob, _| {
        let number = bob.device.files().unwrap()[0].number;
        bob.device.remove_file(number).unwrap();
        bob.poll();
    });
}

/// file-1201.
#[test]
fn so_it_does_if_the_file_is_cancelled_meanwhile() {
    waits_for_the_slip_though(|bob, slip| {
        bob.hear(news_of(slip, pb::FileNews { cancelled: true, ..Default::default() }));
        assert_eq!(bob.device.files().unwrap()[0].state, FileState::Cancelled);
    });
}

fn waits_for_the_slip_though(end_file: impl FnOnce(&mut Phone, &pb::Slip)) {
    let (authority, mut alice, mut bob, grant) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    let left = leave(&authority, &mut bob, post_without_files(&authority, &mut alice));
    end_file(&mut bob, &left.slips[0]);
    let signs_for_bundle = |said: &[Up]| {
        let lists = said.iter().filter_map(|it| if let Up::Acknowledge(it) = it { Some(it) } else { None });
        lists
            .flat_map(|it| &it.receipts)
            .map(|it| Receipt::parse(it).unwrap())
            .any(|it| it.grant == grant && it.lane == postern_wire::Lane::Main)
    };
    assert!(!signs_for_bundle(&bob.drain()));

    bob.restart();
    bob.connect(&authority, Mode::Collect);
    let left = slips_in(&bob.drain()).remove(0);
    bob.hear(answer(pb::Slips { are_kept: true, ..left }));
    assert!(signs_for_bundle(&bob.drain()));
}
