//! Named consumers each get every item, which is erased and signed for once all have confirmed it.

use std::time::Duration;

use postern_device::{Error, Mode};

use crate::held_receipts::signed_for;
use crate::stage::*;

const FAST: Option<&str> = Some("fast");
const SLOW: Option<&str> = Some("slow");

/// Bob has three bundles, of which one consumer has confirmed two.
fn with_two_consumers() -> Phone {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.set_failover(true).unwrap();
    bob.device.add_consumers(&["fast".into(), "slow".into()]).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    _ = ["1", "2", "3"].map(|text| alice.send(text));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(alice.post_on_link());
    assert_eq!(numbers(&mut bob, FAST), [1, 2, 3]);
    bob.device.confirm_page(FAST, 2).unwrap();
    bob.poll();
    bob
}

fn numbers(phone: &mut Phone, consumer: Option<&str>) -> Vec<u64> {
    phone.device.read_page(consumer, 0, 10).unwrap().items.into_iter().map(|(number, _)| number).collect()
}

#[test]
fn an_item_is_signed_for_once_the_slowest_has_confirmed_it() {
    let mut bob = with_two_consumers();
    assert_eq!(signed_for(&mut bob), []);
    assert_eq!((numbers(&mut bob, FAST), numbers(&mut bob, SLOW)), (vec![3], vec![1, 2, 3]));
    bob.device.confirm_page(SLOW, 3).unwrap();
    bob.poll();
    assert_eq!((signed_for(&mut bob), bob.device.unconfirmed()), (vec![2], Ok(1)));
    bob.device.add_consumers(&["late".into(), "slow".into()]).unwrap();
    assert_eq!((numbers(&mut bob, Some("late")), numbers(&mut bob, SLOW)), (vec![3], vec![]));
}

#[test]
fn each_confirms_only_what_it_was_shown_itself_also_after_a_restart() {
    let mut bob = with_two_consumers();
    bob.restart();
    assert_eq!(bob.device.confirm_page(SLOW, 1), Err(Error::NOT_SHOWN));
    assert_eq!(bob.device.confirm(1), Err(Error::NEEDS_CONSUMER));
    assert_eq!(bob.device.confirm_page(Some("other"), 1), Err(Error::NO_SUCH_CONSUMER));
    assert_eq!(bob.device.confirm_page(FAST, 3), Ok(()));
    assert_eq!(numbers(&mut bob, SLOW), [1, 2, 3]);
}

#[test]
fn a_removal_erases_what_the_others_have_confirmed_and_the_last_one_nothing() {
    let mut bob = with_two_consumers();
    bob.device.remove_consumer("slow").unwrap();
    bob.poll();
    assert_eq!(signed_for(&mut bob), [2]);
    bob.device.remove_consumer("fast").unwrap();
    assert_eq!(numbers(&mut bob, None), [3]);
}

#[test]
fn ordinary_mail_stays_at_the_relay_while_even_the_fastest_is_behind_and_that_is_no_stall() {
    let (authority, mut alice, mut bob, _) = pair();
    bob.device.add_consumers(&["fast".into(), "slow".into()]).unwrap();
    bob.device.keep_pace_with_pages();
    let credit = |bob: &mut Phone| {
        bob.poll();
        bob.drain()
            .into_iter()
            .rev()
            .find_map(|it| if let Up::OrdinaryCredit(it) = it { Some(it) } else { None })
    };
    let read = |bob: &mut Phone, count| {
        let last = bob.device.read_page(FAST, 0, count).unwrap().items.last().unwrap().0;
        bob.device.confirm_page(FAST, last).unwrap();
    };
    alice.connect(&authority, Mode::SendOnly);
    bob.connect(&authority, Mode::Collect);
    let mut report = |bob: &mut Phone, count, bytes| {
        (0..count).for_each(|_| _ = alice.send(&"r".repeat(bytes)));
        while let parcels @ [_, ..] = &alice.post_on_link()[..] {
            bob.hear_all(parcels.to_vec());
        }
    };
    report(&mut bob, 2_500, 1);
    read(&mut bob, 100);
    bob.drain();
    bob.now = bob.now + Duration::from_millis(200);
    bob.poll();
    read(&mut bob, 100);
    // At 500 a second it gets the least window, which is full.
    assert!(credit(&mut bob).is_some_and(|bytes| bytes < 2_500 * 1_000));
    // These were on their way.
    report(&mut bob, 700, 8_000);
    assert_eq!(credit(&mut bob), None);
    for _ in 0..50 {
        bob.wait(Duration::from_millis(100));
        bob.drain();
    }
    assert_eq!(bob.open_addresses().len(), 1, "it has taken the relay for stalled");
    read(&mut bob, 1_100);
    assert!(credit(&mut bob).is_some_and(|bytes| bytes > 700 * 8_000));
}

#[test]
fn one_is_idle_from_when_it_had_items_or_last_confirmed_some() {
    let mut bob = with_two_consumers();
    let idle = |bob: &mut Phone, seconds| {
        let consumers = bob.device.consumers(bob.now + Duration::from_secs(seconds)).unwrap();
        Vec::from_iter(consumers.into_iter().map(|it| (it.unconfirmed, it.idle.as_secs())))
    };
    assert_eq!(idle(&mut bob, 40), [(1, 40), (3, 40)]);
    bob.device.confirm_page(FAST, 3).unwrap();
    assert_eq!(idle(&mut bob, 50), [(0, 0), (3, 50)]);
}
