//! Relays whose threads are behind, as the event loop tells them, and what spares them work.

use std::time::Duration;

use postern_wire::pb;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{Device, Rig, collect};

const LATE: Duration = Duration::from_millis(700);
const TOO_SHORT_TO_MOVE: Duration = Duration::from_millis(500);

/// In three seconds, after two in which the relays learn of each other's state.
fn times_told_to_stay(rig: &mut Rig, phone: Device) -> usize {
    rig.run(200);
    rig.told(phone);
    for _ in 0..6 {
        rig.send(phone, FromDevice::Ping(Default::default()));
        rig.run(50);
    }
    rig.told(phone).iter().filter(|it| matches!(it, ToDevice::Answers(it) if it.is_behind)).count()
}

#[test]
fn phones_are_told_to_stay_only_where_no_other_custodian_would_serve_them_sooner() {
    let mut rig = Rig::new();
    let phone = rig.connect(0, SENDER);
    rig.set_delay(0, TOO_SHORT_TO_MOVE);
    rig.set_delay(1, TOO_SHORT_TO_MOVE);
    assert_eq!(times_told_to_stay(&mut rig, phone), 0);
    rig.set_delay(2, TOO_SHORT_TO_MOVE);
    assert_eq!(times_told_to_stay(&mut rig, phone), 3);
    rig.run(100);
    rig.told(phone);
    rig.run(300);
    assert_eq!(rig.told(phone), [], "an idle phone's radio is left alone");
    rig.unreached = Some(0);
    rig.run(600);
    assert_eq!(times_told_to_stay(&mut rig, phone), 0);
}

#[test]
fn only_a_delay_that_lasts_is_reported() {
    let mut rig = Rig::new();
    for (delay, steps, reported) in [(LATE, 100, 0), (LATE, 2_000, 700), (Duration::ZERO, 300, 0)] {
        rig.set_delay(0, delay);
        rig.run(steps);
        assert_eq!(rig.report(0).overload_ms, reported);
    }
}

#[test]
fn a_ping_orders_a_dozen_beats_which_only_fill_silences() {
    let mut rig = Rig::new();
    let phone = rig.connect(0, SENDER);
    for beat_ms in [1, 0, 0, 0, 0] {
        rig.send(phone, FromDevice::Ping(pb::Ping { beat_ms, ..Default::default() }));
        rig.run(20);
    }
    assert!(!rig.told(phone).contains(&ToDevice::Beat(true)));
    rig.run(1_000);
    assert_eq!(rig.told(phone), vec![ToDevice::Beat(true); 12]);
}

#[test]
fn a_phone_that_only_waits_for_mail_is_looked_at_once_a_second() {
    let steps_in_ten_seconds = |phones: &[u8]| {
        let mut rig = Rig::new();
        for device in phones {
            let phone = rig.connect(0, *device);
            rig.send(phone, collect(1));
        }
        rig.run(200);
        let before = postern_relay::steps_taken();
        rig.run(1_000);
        postern_relay::steps_taken() - before
    };
    let each = (steps_in_ten_seconds(&RECIPIENTS) - steps_in_ten_seconds(&[])) / RECIPIENTS.len() as u64;
    assert!(each <= 20, "{each} steps");
}

#[test]
fn a_pong_tells_the_time_only_after_a_silence() {
    let mut rig = Rig::new();
    let phone = rig.connect(0, SENDER);
    for (steps, is_timed) in [(310, true), (280, false), (280, false), (310, true)] {
        rig.run(steps);
        rig.told(phone);
        // What a phone puts there is never given back.
        rig.send(phone, FromDevice::Ping(pb::Ping { token: 5, seconds: 1, ..Default::default() }));
        rig.run(1);
        let [ToDevice::Pong(pb::Ping { token: 5, seconds, .. })] = rig.told(phone)[..] else {
            panic!("no pong")
        };
        let now = ((rig.start + rig.now().0).0 / 1000) as u32;
        let expected = if is_timed { now - 1..=now } else { 0..=0 };
        assert!(expected.contains(&seconds), "{seconds} after {steps} steps");
    }
}
