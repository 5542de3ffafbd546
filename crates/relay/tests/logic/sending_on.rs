//! Who is sent on to a quicker custodian, and what a busy relay puts off.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};

use crate::authority::{RECIPIENTS, SENDER, card, key};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const LATE: Duration = Duration::from_secs(2);

fn is_sent_on(rig: &mut Rig, phone: Device) -> bool {
    rig.told(phone).iter().any(|it| matches!(it, ToDevice::Dismissal(it) if it.reason() == Reason::Busy))
}

/// The key of the custodian that the phone is sent on to.
fn referral(told: Vec<ToDevice>) -> Option<Bytes> {
    told.into_iter().find_map(|it| if let ToDevice::Dismissal(it) = it { Some(it.quicker) } else { None })
}

fn has_mail(told: &[ToDevice]) -> bool {
    told.iter().any(|it| matches!(it, ToDevice::Parcel(_)))
}

fn run_for(rig: &mut Rig, span: Duration) {
    let until = rig.now() + span;
    while rig.now() < until {
        rig.run(1);
    }
}

/// Its turns are long, and leave work over. Frames wait too briefly for that alone to move a phone.
fn saturate(rig: &mut Rig, relay: usize) {
    rig.set_turn(relay, 4);
    rig.set_backed_up(relay, true);
}

fn greet(rig: &mut Rig, device: u8, hello: impl Fn(pb::Hello) -> pb::Hello) -> Device {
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
fn once_a_burst_of_work_is_over_only_newcomers_are_sent_on() {
    let mut rig = Rig::new();
    let phone = rig.connect(0, SENDER);
    rig.run(5);
    let Some(ToDevice::Welcome(welcome)) = rig.told(phone).into_iter().next() else { panic!("no welcome") };
    let custodians = pb::Hello::digest_of(&welcome.custodians);
    // The others are too busy to take phones at first.
    (0..3).for_each(|relay| rig.set_delay(relay, if relay == 0 { LATE } else { LATE / 6 }));
    run_for(&mut rig, LATE);
    (0..3).for_each(|relay| rig.set_delay(relay, Duration::ZERO));
    run_for(&mut rig, 3 * LATE / 4);
    let newcomer = greet(&mut rig, RECIPIENTS[0], |hello| pb::Hello { custodians, ..hello });
    rig.run(20);
    assert_eq!([phone, newcomer].map(|it| is_sent_on(&mut rig, it)), [false, true]);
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
fn a_phone_that_can_reach_no_other_custodian_is_served_however_slowly_it_dials() {
    for pause in [Duration::ZERO, Duration::from_secs(13)] {
        let mut rig = Rig::new();
        rig.set_delay(0, LATE);
        rig.run(100);
        for _ in 0..3 {
            let phone = rig.connect(0, RECIPIENTS[0]);
            rig.run(20);
            assert!(is_sent_on(&mut rig, phone));
            run_for(&mut rig, pause);
        }
        let phone = rig.connect(0, RECIPIENTS[0]);
        rig.send(phone, collect(1));
        rig.run(3_000);
        assert!(is_caught_up(&rig.told(phone), 1) && rig.is_connected(phone), "{pause:?}");
    }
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

#[test]
fn a_saturated_relay_sends_a_long_mailbox_to_the_quickest_custodian_at_once_and_serves_a_short_one() {
    for (saturated, quickest) in [(&[0, 1][..], Some(2)), (&[0, 2], Some(1)), (&[0, 1, 2], None)] {
        let mut rig = with_mailboxes([600, 32]);
        saturated.iter().for_each(|relay| saturate(&mut rig, *relay));
        run_for(&mut rig, 3 * LATE);
        let [long, short] = RECIPIENTS.map(|device| rig.connect(0, device));
        [long, short].into_iter().for_each(|phone| rig.send(phone, collect(1)));
        rig.run(4);
        assert_eq!(rig.is_connected(long), quickest.is_none());
        run_for(&mut rig, LATE);
        let told = rig.told(long);
        assert_eq!(has_mail(&told), quickest.is_none());
        assert_eq!(referral(told), quickest.map(|relay| key(relay).public().to_bytes()));
        assert!(is_caught_up(&rig.told(short), 1) && rig.is_connected(short));
    }
}

#[test]
fn a_long_mailbox_goes_to_the_further_zone_only_if_that_repays_all_its_round_trips() {
    for (steps, moves) in [(4, true), (30, false)] {
        let mut rig = with_mailboxes([600, 0]);
        rig.far = Some((2, steps));
        [0, 1].into_iter().for_each(|relay| saturate(&mut rig, relay));
        run_for(&mut rig, 20 * LATE);
        let phone = rig.connect(0, RECIPIENTS[0]);
        rig.send(phone, collect(1));
        run_for(&mut rig, 2 * LATE);
        let told = rig.told(phone);
        assert_eq!(is_caught_up(&told, 1), !moves);
        assert_eq!(referral(told), moves.then(|| key(2).public().to_bytes()));
    }
}

#[test]
fn a_phone_in_a_line_that_slows_down_is_sent_on_unless_its_mail_is_flowing() {
    // A relay with other work calls a drain in every eighth turn, so the phone comes at each point between two calls.
    let fates = BTreeSet::from_iter((0..8).map(|offset| {
        let mut rig = with_mailboxes([2_000, 0]);
        rig.set_backed_up(0, true);
        rig.run(200 + offset);
        let phone = rig.connect(0, RECIPIENTS[0]);
        rig.send(phone, collect(1));
        rig.run(1);
        assert!(rig.is_connected(phone));
        rig.set_turn(0, 3);
        run_for(&mut rig, 2 * LATE);
        let told = rig.told(phone);
        (has_mail(&told), is_caught_up(&told, 1), referral(told).is_some())
    }));
    assert_eq!(fates, [(true, true, false), (false, false, true)].into());
}

#[test]
fn a_drain_keeps_its_place_when_its_phones_other_link_is_sent_on() {
    let mut rig = with_mailboxes([8_000, 0]);
    let distant = greet(&mut rig, RECIPIENTS[0], |hello| pb::Hello { connect_ms: 60_000, ..hello });
    rig.set_delay(0, LATE);
    rig.set_backed_up(0, true);
    run_for(&mut rig, LATE);
    rig.send(distant, collect(1));
    rig.run(30);
    let other = rig.connect(0, RECIPIENTS[0]);
    run_for(&mut rig, 5 * LATE);
    assert!(is_sent_on(&mut rig, other) && is_caught_up(&rig.told(distant), 1));
}
