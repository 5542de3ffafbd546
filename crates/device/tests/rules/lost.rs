//! With failover on, bundles that the store has lost before they were signed for.

use postern_device::{Event, Mode, Store};
use postern_wire::Receipt;

use crate::stage::*;

/// Bob has stored these, and is offline. Returns their frames too.
fn collected(texts: &[&str]) -> (Authority, Phone, Phone, Vec<Down>) {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.set_failover(true).unwrap();
    texts.iter().for_each(|text| _ = alice.send(text));
    let frames = alice.post_with_chunks(&authority);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(frames.clone());
    bob.set_mode(Mode::Offline);
    (authority, alice, bob, frames)
}

/// Makes these items unreadable, and deletes the tables with those letters. The next process then finds the loss.
fn lose(bob: &mut Phone, numbers: &[u64], tables: &[u8]) {
    bob.store.begin().unwrap();
    for number in numbers {
        bob.store.put(&[&b"x"[..], &number.to_be_bytes()].concat(), vec![u8::MAX]).unwrap();
    }
    tables.iter().for_each(|letter| bob.store.delete(&[*letter], &[letter + 1]).unwrap());
    bob.store.commit().unwrap();
    bob.restart();
    bob.device.show_inbox();
    assert_eq!(bob.story().last().unwrap(), "store");
    bob.poll();
}

/// Release 0.3.0 had neither labels nor held receipts.
const LATER_TABLES: &[u8] = b"D7";

/// What two links bring, each as its number and a word.
fn fetch_twice(bob: &mut Phone, authority: &Authority, frames: &[Down]) -> Vec<String> {
    for _ in 0..2 {
        bob.connect(authority, Mode::Collect);
        bob.hear_all(frames.to_vec());
        bob.verdict(CAUGHT_UP);
        bob.set_mode(Mode::Offline);
    }
    let word = |event| match event {
        Event::Bundle(it) => {
            let late = if it.late { " late" } else { "" };
            Some(format!("{} {}{late}", it.number, String::from_utf8_lossy(&it.payload)))
        }
        Event::Skipped(it) => Some(format!("{} {}", it.number, it.reason.code())),
        _ => None,
    };
    bob.events().into_iter().filter_map(word).collect()
}

#[test]
fn items_without_labels_keep_their_numbers_if_only_their_bundles_are_absent() {
    let (authority, _, mut bob, frames) = collected(&["a", "b", "c", "d"]);
    lose(&mut bob, &[1, 3], LATER_TABLES);
    assert_eq!(fetch_twice(&mut bob, &authority, &frames), ["1 a", "2 b", "3 c", "4 d"]);
}

#[test]
fn otherwise_all_that_are_absent_come_late_and_none_is_signed_for_before() {
    let (authority, _, mut bob, frames) = collected(&["a", "b", "c"]);
    bob.events();
    bob.device.confirm(1).unwrap();
    lose(&mut bob, &[2], LATER_TABLES);
    assert_eq!(fetch_twice(&mut bob, &authority, &frames), ["2 damaged", "3 c", "4 a late", "5 b late"]);
    bob.connect(&authority, Mode::Collect);
    for (number, signed) in [(3, None), (5, Some(3))] {
        bob.device.confirm(number).unwrap();
        bob.poll();
        let receipts = bob.receipts().receipts;
        assert_eq!(receipts.iter().map(|it| Receipt::parse(it).unwrap().place.seq).max(), signed);
    }
}

#[test]
fn a_lost_bundle_is_not_given_up_because_its_download_broke() {
    let (authority, _, mut bob, frames) = collected(&[&"x".repeat(40_000)]);
    lose(&mut bob, &[1], &[]);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all([frames[0].clone(), frames[2].clone()]);
    bob.verdict(CAUGHT_UP);
    bob.hear_all(frames);
    assert!(bob.story().iter().any(|word| word.len() == 40_000));
}

#[test]
fn a_full_disk_does_not_wait_for_a_confirmation_that_waits_for_a_lost_bundle() {
    let (authority, mut alice, mut bob, frames) = collected(&["a", "b"]);
    lose(&mut bob, &[1], &[]);
    alice.send(&"x".repeat(15_000));
    let long = alice.post(&authority);
    bob.store.leave_free(Some(20_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(long);
    assert_eq!(bob.device.status().delay, Some(postern_device::Delay::Collecting));
    bob.hear_all(frames);
    assert_eq!(bob.story()[..2], ["a", "b"]);
}
