//! Who is sent on to a quicker custodian, and what a busy relay puts off.

use std::time::Duration;

use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};

use crate::authority::{RECIPIENTS, SENDER, card};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const LATE: Duration = Duration::from_secs(2);

fn is_sent_on(rig: &mut Rig, phone: Device) -> bool {
    rig.told(phone).iter().any(|it| matches!(it, ToDevice::Dismissal(it) if it.reason() == Reason::Busy))
}

fn greet(rig: &mut Rig, device: u8, hello: fn(pb::Hello) -> pb::Hello) -> Device {
    let phone = rig.open(0, device);
    rig.send(phone, FromDevice::Hello(hello(pb::Hello::new(Some(card(device))))));
    phone
}

#[test]
fn only_a_wait_that_lasts_and_that_another_custodian_does_not_have_moves_a_phone() {
    let (none, half) = (Duration::ZERO, LATE / 2);
    for (others, steps, moves) in
        [([LATE, none], 100, true), ([none, none], 20, false), ([LATE, half], 1_000, false)]
    {
        let mut rig = Rig::new();
        let phone = rig.connect(0, SENDER);
        rig.set_delay(1, others[0]);
        rig.set_delay(2, others[1]);
        rig.set_delay(0, LATE);
        rig.run(steps);
        rig.set_delay(0, none);
        rig.run(20);
        assert_eq!(is_sent_on(&mut rig, phone), moves, "{others:?} for {steps} steps");
    }
}

#[test]
fn a_phone_stays_if_its_own_link_or_its_budget_would_make_a_move_dear() {
    let hellos: [(fn(_) -> _, _); 3] = [
        (|hello| pb::Hello { connect_ms: 200, ..hello }, true),
        (|hello| pb::Hello { connect_ms: 900, ..hello }, false),
        (|hello| pb::Hello { reminder_bytes: 4_000, ..hello }, false),
    ];
    for (hello, moves) in hellos {
        let mut rig = Rig::new();
        let phone = greet(&mut rig, SENDER, hello);
        rig.set_delay(0, LATE);
        rig.run(300);
        assert_eq!(is_sent_on(&mut rig, phone), moves);
    }
}

#[test]
fn a_phone_that_can_reach_no_other_custodian_is_served() {
    let mut rig = Rig::new();
    rig.set_delay(0, LATE);
    rig.run(100);
    for _ in 0..3 {
        let phone = rig.connect(0, RECIPIENTS[0]);
        rig.run(20);
        assert!(is_sent_on(&mut rig, phone));
    }
    let phone = rig.connect(0, RECIPIENTS[0]);
    rig.send(phone, collect(1));
    rig.run(3_000);
    assert!(is_caught_up(&rig.told(phone), 1) && rig.is_connected(phone));
}

fn with_mailboxes(sizes: [u64; 2]) -> Rig {
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    rig.run(100);
    let sender = rig.connect(0, SENDER);
    for (edge, seq) in
        RECIPIENTS.into_iter().zip(sizes).flat_map(|(edge, size)| (1..=size).map(move |seq| (edge, seq)))
    {
        rig.submit(sender, &[envelope(edge, place(seq), b"order", NEXT_DAY)], b"order");
        rig.run(u64::from(seq % 500 == 0));
    }
    rig.run(100);
    rig
}

#[test]
fn other_work_holds_a_drain_back_but_does_not_stop_it_and_a_short_mailbox_passes() {
    let steps_to_catch_up = |is_backed_up| {
        let mut rig = with_mailboxes([3_000, 32]);
        rig.set_backed_up(0, is_backed_up);
        let phones = [0, 1].map(|at| rig.connect(0, RECIPIENTS[at]));
        phones.into_iter().for_each(|phone| rig.send(phone, collect(1)));
        let mut took = [None; 2];
        for step in 1..=1_000 {
            rig.run(1);
            for (phone, took) in phones.into_iter().zip(&mut took) {
                *took = took.or(is_caught_up(&rig.told(phone), 1).then_some(step));
            }
        }
        took.map(Option::unwrap)
    };
    let ([long, short], [long_beside, short_beside]) = (steps_to_catch_up(false), steps_to_catch_up(true));
    assert!(
        long_beside >= 2 * long && short_beside == short,
        "{long}, {short}; {long_beside}, {short_beside}"
    );
}
