//! Relay 0 is an heir that rests, and so lacks all that came before it.

use postern_store::{Config, MemoryDisk};
use postern_wire::GrantId;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, START, acknowledge, collect, envelope, is_caught_up, place};
use crate::waking::callers;

const EDGE: u8 = RECIPIENTS[0];

fn send(rig: &mut Rig, seq: u64) {
    let sender = rig.connect(1, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(seq), b"orders", NEXT_DAY)], b"orders");
    rig.run(20);
    rig.hang_up(sender);
}

/// The phone has left a token and signed for a bundle before.
fn with_heir() -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.has_dropped_first = true;
    rig.run(100);
    send(&mut rig, 1);
    let phone = rig.connect(1, EDGE);
    rig.send(phone, FromDevice::WakeToken("token".into()));
    rig.send(phone, acknowledge(EDGE, place(1)));
    rig.run(20);
    rig.hang_up(phone);
    seat_heir(&mut rig);
    assert!(!rig.is_whole(0));
    rig
}

fn seat_heir(rig: &mut Rig) {
    let from = START.0;
    rig.authority.vacancy = Some(pb::Vacancy { zone: 0, from, paired: from + 1, until: Some(from + 2) });
    (rig.authority.has_dropped_first, rig.authority.first_is_heir) = (false, true);
    rig.run(500);
}

#[test]
fn a_sender_that_asks_an_heir_hears_of_earlier_deliveries() {
    let mut rig = with_heir();
    let (sender, grants) = (rig.connect(0, SENDER), vec![GrantId([EDGE; 16]).to_bytes()]);
    rig.send(sender, FromDevice::Watch(pb::Watch { grants, request: 1, ..Default::default() }));
    rig.run(50);
    assert!(rig.told(sender).iter().any(|it| matches!(it, ToDevice::Receipts(_))));
}

#[test]
fn nobody_waits_for_an_heir_to_wake_a_phone() {
    let mut rig = with_heir();
    send(&mut rig, 2);
    assert_eq!(callers(&mut rig, 2, &[1]), [1]);
}

#[test]
fn a_relay_that_restarts_first_refills_what_it_shares_with_an_heir() {
    const OTHERS: usize = 400;
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.further_partitions = OTHERS;
    rig.run(300);
    seat_heir(&mut rig);
    rig.restart_process(1);
    let whole = |rig: &Rig| {
        Vec::from_iter(rig.report(1).partitions.into_iter().filter(|it| it.whole).map(|it| it.partition))
    };
    let is_last_whole = (0..500).any(|_| {
        rig.run(1);
        whole(&rig).contains(&(OTHERS as u32))
    });
    assert!(is_last_whole && whole(&rig).len() < OTHERS / 2, "{} are whole", whole(&rig).len());
}

#[test]
fn a_restarted_relay_is_enough_with_an_heir_that_was_late_to_answer_it() {
    let mut rig = with_heir();
    rig.apart = vec![(0, 1)];
    rig.restart_process(1);
    rig.run(100);
    rig.apart.clear();
    rig.run(100);
    rig.apart = vec![(0, 2), (1, 2)];
    let phone = rig.connect(1, EDGE);
    rig.send(phone, collect(1));
    rig.run(150);
    assert!(!rig.is_whole(0) && is_caught_up(&rig.told(phone), 1));
}

#[test]
fn a_slow_heir_does_not_keep_a_restarted_relay_from_the_only_whole_copies() {
    const OTHERS: usize = 600;
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    (rig.authority.further_partitions, rig.authority.further_inherited) = (OTHERS, OTHERS);
    rig.run(300);
    seat_heir(&mut rig);
    rig.restart_process(1);
    while rig.report(1).partitions.iter().all(|it| !it.whole) {
        rig.run(1);
    }
    rig.apart = vec![(0, 1)];
    rig.run(60);
    rig.apart = vec![(0, 2), (1, 2)];
    rig.run(600);
    assert_eq!(rig.report(1).partitions.iter().filter(|it| !it.whole).count(), 0);
}

#[test]
fn an_heir_rests_while_a_survivor_restarts_but_not_once_that_stays_away() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.has_dropped_first = true;
    rig.run(100);
    send(&mut rig, 1);
    seat_heir(&mut rig);
    rig.restart_process(1);
    rig.run(300);
    assert_eq!(rig.report(0).bundles, 0);
    rig.apart = vec![(0, 1), (1, 2)];
    rig.run(1_200);
    assert_eq!(rig.report(0).bundles, 1);
}

/// custody-1601. After an election, a silent relay keeps a new epoch from taking effect for 10 s.
#[test]
fn a_newcomer_that_may_hand_nothing_over_yet_tells_the_phone_that_it_is_delayed() {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::tiny());
    rig.authority.has_dropped_first = true;
    rig.run(100);
    send(&mut rig, 1);
    rig.authority.is_epoch_pending = true;
    seat_heir(&mut rig);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    let news = |rig: &mut Rig| {
        rig.run(100);
        Vec::from_iter(rig.told(phone).into_iter().filter_map(|frame| match frame {
            ToDevice::Parcel(_) => Some(None),
            ToDevice::Verdict(verdict) => Some(Some(verdict.delayed())),
            _ => None,
        }))
    };
    assert_eq!(news(&mut rig), [Some(Reason::NotWhole)]);
    rig.authority.is_epoch_pending = false;
    assert_eq!(news(&mut rig), [None, Some(Reason::Unspecified)]);
}
