//! A file outlasts a restore of its recipient, and ends if a restore has taken it from its sender.

use std::collections::BTreeSet;

use postern_device::{Delay, FileState, Mode, Reason};
use postern_wire::pb;

use crate::file_budgets::{post_without_files, send_files};
use crate::stage::*;

fn slips_in(frames: &[Up]) -> Vec<pb::Slips> {
    frames.iter().filter_map(|it| if let Up::GiveUps(it) = it { it.slips.clone() } else { None }).collect()
}

fn answer(slips: pb::Slips) -> Down {
    Down::GiveUps(pb::GiveUps { slips: Some(slips), ..Default::default() })
}

/// Returns the request that leaves the bundle's slips, and its receipt, which must come behind that.
fn read(authority: &Authority, bob: &mut Phone, bundle: Down) -> (pb::Slips, pb::Receipts) {
    bob.leaves_marks_to_test = true;
    bob.connect(authority, Mode::Collect);
    bob.drain();
    bob.hear(bundle);
    let said = bob.drain();
    let [Up::GiveUps(left), Up::Acknowledge(signed), ..] = &said[..] else { panic!("{said:?}") };
    bob.set_mode(Mode::Offline);
    (left.slips.clone().unwrap(), pb::Receipts { receipts: signed.receipts.clone() })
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
fn a_slip_is_left_on_each_link_until_two_zones_have_it() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 10);
    read(&authority, &mut bob, post_without_files(&authority, &mut alice));
    for (count, are_kept) in [(1, false), (1, true), (0, true)] {
        bob.restart();
        bob.connect(&authority, Mode::Collect);
        let left = slips_in(&bob.drain());
        assert_eq!(left.len(), count);
        bob.hear_all(left.into_iter().map(|it| answer(pb::Slips { are_kept, ..it })));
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
fn any_budget_leaves_all_slips_ahead_of_the_receipt_and_gets_to_that() {
    for (budget, are_kept) in [(1, true), (1, false), (3_000, true), (8_000, true)] {
        let (authority, mut alice, mut bob, _) = pair();
        send_files(&mut alice, &["bob"], 10, 10);
        let mut bundle = Some(post_without_files(&authority, &mut alice));
        let mut left = BTreeSet::new();
        let signs = (0..60).any(|_| {
            bob.restart();
            bob.leaves_marks_to_test = true;
            bob.device.set_budget(Some(budget));
            bob.device.put_files_off(true);
            bob.connect(&authority, Mode::Collect);
            bob.hear_all(bundle.take());
            bob.events();
            bob.device.confirm(1).unwrap();
            let said = [bob.verdict(Reason::Unspecified), bob.drain()].concat();
            let receipt = said.iter().position(|it| matches!(it, Up::Acknowledge(_)));
            for request in slips_in(&said[..receipt.unwrap_or(said.len())]) {
                left.extend(request.slips.iter().map(|it| it.file.to_vec()));
                bob.hear(answer(pb::Slips { are_kept, slips: Vec::new(), ..request }));
            }
            receipt.is_some()
        });
        assert_eq!((signs, left.len()), (true, 10), "on {budget} bytes");
    }
}
