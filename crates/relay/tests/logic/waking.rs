//! When relays want a phone woken.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_relay::{WAKE_LIFE, WakeFailure};
use postern_store::MemoryDisk;
use postern_wire::pb::MeasureKind;
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::{Header, Signable, pb};

use crate::authority::{RECIPIENTS, SENDER, card, grant, reissued, sign};
use crate::large::hub_edge;
use crate::rig::{NEXT_DAY, Rig, envelope, place, signed};

const EDGE: u8 = RECIPIENTS[0];
const ALL: [usize; 3] = [0, 1, 2];

fn with_token(token: &str) -> Rig {
    let mut rig = Rig::new();
    let phone = rig.connect(1, EDGE);
    rig.send(phone, FromDevice::WakeToken(token.into()));
    rig.run(10);
    rig
}

fn send(rig: &mut Rig, relay: usize, seq: u64) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place(seq), b"orders", NEXT_DAY)], b"orders");
}

/// The relays that call in that time. Only the calls of those that `reach` the endpoint go through.
pub(crate) fn callers(rig: &mut Rig, seconds: u64, reach: &[usize]) -> Vec<usize> {
    let mut callers = Vec::new();
    for _ in 0..seconds * 10 {
        rig.run(10);
        let now = rig.now();
        for (index, member) in rig.members.iter_mut().enumerate() {
            let Some(call) = member.relay.next_wake_call(now) else { continue };
            callers.push(index);
            if reach.contains(&index) {
                member.relay.wake_call_went_through(now, &call, WAKE_LIFE);
            }
        }
    }
    callers
}

#[test]
fn custodians_take_turns_until_a_call_goes_through_and_later_mail_waits_five_minutes() {
    let mut rig = with_token("token");
    (0..3).for_each(|relay| send(&mut rig, relay, relay as u64 + 1));
    assert_eq!(callers(&mut rig, 60, &[1, 2]), [0, 1]);
    send(&mut rig, 2, 4);
    assert!(callers(&mut rig, 240, &[0]).is_empty());
    assert_eq!(callers(&mut rig, 400, &[0]), [0]);
}

#[test]
fn a_stale_relay_calls_nobody_and_a_revocation_ends_the_retries() {
    let mut rig = with_token("token");
    rig.members[0].is_cut_from_authority = true;
    rig.run(800);
    send(&mut rig, 1, 1);
    assert_eq!(callers(&mut rig, 14, &[]), [1, 2]);
    rig.authority.revoke_edge(EDGE);
    assert!(callers(&mut rig, 120, &[]).is_empty());
}

#[test]
fn a_token_that_could_steer_the_call_is_not_kept() {
    for token in [
        "../admin",
        "a?b",
        "a%2Fb",
        "a\r\nb",
        "@host",
        &"a".repeat(postern_wire::limits::WAKE_TOKEN_BYTES_MAX + 1),
    ] {
        let mut rig = with_token(token);
        send(&mut rig, 0, 1);
        assert!(callers(&mut rig, 3, &[0]).is_empty(), "{token}");
    }
}

#[test]
fn mail_that_waits_through_a_restart_of_every_custodian_is_told_of_once() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert!(!callers(&mut rig, 3, &[]).is_empty());
    for calls in [1, 0] {
        ALL.into_iter().for_each(|relay| rig.restart(relay));
        assert_eq!(callers(&mut rig, 330, &ALL).len(), calls);
    }
}

#[test]
fn a_restart_neither_loses_nor_hastens_a_call_that_is_put_off() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(callers(&mut rig, 20, &ALL), [0]);
    send(&mut rig, 0, 2);
    rig.run(100);
    ALL.into_iter().for_each(|relay| rig.restart(relay));
    assert!(callers(&mut rig, 260, &ALL).is_empty());
    assert_eq!(callers(&mut rig, 60, &ALL), [0]);
}

/// The phone collects just after a restart, and its next mail comes so many steps later.
fn callers_after_a_restart(pause: u64, seconds: u64) -> Vec<usize> {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(callers(&mut rig, 20, &ALL), [0]);
    ALL.into_iter().for_each(|relay| rig.restart(relay));
    rig.run(300);
    let phone = rig.connect(0, EDGE);
    rig.send(phone, crate::rig::acknowledge(EDGE, place(1)));
    rig.run(pause);
    send(&mut rig, 0, 2);
    rig.run(50);
    callers(&mut rig, seconds, &ALL)
}

#[test]
fn a_phone_that_collects_just_after_a_restart_is_woken_for_its_next_mail() {
    assert_eq!(callers_after_a_restart(50, 3), [0]);
}

#[test]
fn such_a_phone_is_woken_only_once() {
    assert_eq!(callers_after_a_restart(600, 20), [0]);
}

#[test]
fn a_receipt_that_dies_with_its_relay_puts_off_no_wake() {
    for is_before_the_answer in [false, true] {
        let mut rig = with_token("token");
        send(&mut rig, 0, 1);
        rig.run(200);
        let now = rig.now();
        let call = rig.members[0].relay.next_wake_call(now).unwrap();
        let answer = |rig: &mut Rig| {
            let now = rig.now();
            rig.members[0].relay.wake_call_went_through(now, &call, WAKE_LIFE);
        };
        if !is_before_the_answer {
            answer(&mut rig);
        }
        let phone = rig.connect(2, EDGE);
        rig.send(phone, crate::rig::acknowledge(EDGE, place(1)));
        rig.wipe(2);
        rig.run(50);
        if is_before_the_answer {
            answer(&mut rig);
        }
        assert!(callers(&mut rig, 20, &ALL).iter().all(|relay| *relay == 2), "no mail is new");
        assert_eq!(rig.report(0).bundles, 1, "the receipt is lost");
        send(&mut rig, 0, 2);
        assert_eq!(callers(&mut rig, 20, &ALL).len(), 1);
        send(&mut rig, 0, 3);
        assert!(callers(&mut rig, 240, &ALL).is_empty());
    }
}

/// The phone has had its call, and may have come while the gate held its mail back.
fn is_told_once_more(hold: impl Fn(&mut Rig), free: impl Fn(&mut Rig)) {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(callers(&mut rig, 5, &ALL), [0]);
    hold(&mut rig);
    assert!(callers(&mut rig, 310, &ALL).is_empty());
    free(&mut rig);
    assert_eq!(callers(&mut rig, 20, &ALL).len(), 1);
    assert!(callers(&mut rig, 330, &ALL).is_empty());
}

#[test]
fn a_resume_draws_one_call() {
    is_told_once_more(
        |rig| rig.authority.order(MeasureKind::SuspendGrant, EDGE),
        |rig| rig.authority.order(MeasureKind::ResumeGrant, EDGE),
    );
}

#[test]
fn a_release_from_quarantine_draws_one_call() {
    is_told_once_more(
        |rig| rig.authority.order(MeasureKind::RevokeDevice, SENDER),
        |rig| rig.authority.order_before(MeasureKind::ReleaseQuarantine, EDGE, (rig.start + rig.now().0).0),
    );
}

#[test]
fn the_renewal_of_a_lapsed_grant_draws_one_call() {
    let renew = |rig: &mut Rig, number, not_after| {
        rig.directory.grants[0] = grant(EDGE, (SENDER, EDGE), number, not_after);
        rig.directory.through = number;
        ALL.into_iter().for_each(|relay| rig.feed(relay));
    };
    is_told_once_more(|rig| renew(rig, 15, (rig.start + rig.now().0).0), |rig| renew(rig, 16, u64::MAX));
}

#[test]
fn mail_that_came_during_a_suspension_draws_one_call_at_its_end() {
    let mut rig = with_token("token");
    rig.authority.order(MeasureKind::SuspendDevice, EDGE);
    rig.run(100);
    send(&mut rig, 0, 1);
    assert!(callers(&mut rig, 20, &ALL).is_empty());
    rig.authority.order(MeasureKind::ResumeDevice, EDGE);
    assert_eq!(callers(&mut rig, 330, &ALL).len(), 1);
}

/// The tokens that are called in that time, by any relay. Every call fails in that way, or goes through.
fn calls(rig: &mut Rig, seconds: u64, failure: Option<WakeFailure>) -> Vec<String> {
    let mut tokens = Vec::new();
    for _ in 0..seconds * 10 {
        rig.run(10);
        let now = rig.now();
        for relay in rig.members.iter_mut().map(|member| &mut member.relay) {
            let Some(call) = relay.next_wake_call(now) else { continue };
            match failure {
                Some(failure) => relay.wake_call_failed(now, &call, failure, "no".into()),
                None => relay.wake_call_went_through(now, &call, WAKE_LIFE),
            }
            tokens.push(call.token);
        }
    }
    tokens
}

fn set_token(rig: &mut Rig, device: u8, token: &str) {
    let phone = rig.connect(2, device);
    rig.send(phone, FromDevice::WakeToken(token.into()));
    rig.run(10);
}

#[test]
fn a_failure_is_reported_and_the_phone_is_woken_soon_after_it_ends() {
    for failure in [WakeFailure::Other, WakeFailure::UnknownToken(None)] {
        let mut rig = with_token("token");
        send(&mut rig, 0, 1);
        let count = calls(&mut rig, 300, Some(failure)).len() as u64;
        let reports = ALL.map(|relay| rig.report(relay).wakes.unwrap());
        assert_eq!(reports.iter().map(|report| report.failures).sum::<u64>(), count);
        assert!((20..60).contains(&count), "{count}");
        for report in reports {
            assert_eq!((report.unwoken, report.unknown_tokens), (1, (failure != WakeFailure::Other).into()));
            assert!(report.failing_ms > Some(280_000) && report.last_failure == "no");
        }
        assert_eq!(calls(&mut rig, 20, None).len(), 1);
        assert!(ALL.into_iter().all(|relay| rig.report(relay).wakes.unwrap().unwoken == 0));
    }
}

#[test]
fn unanswered_calls_come_ever_more_rarely_until_new_mail_does() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(calls(&mut rig, 300, Some(WakeFailure::Unanswered)).len(), 5 * ALL.len());
    send(&mut rig, 0, 2);
    assert_eq!(calls(&mut rig, 3, None)[0], "token");
}

#[test]
fn a_pause_binds_every_custodian_through_a_restart_but_no_other_token() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(calls(&mut rig, 30, Some(WakeFailure::TokenPaused(Duration::from_secs(120)))), ["token"]);
    ALL.into_iter().for_each(|relay| rig.restart(relay));
    rig.run(300);
    set_token(&mut rig, RECIPIENTS[1], "other");
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(RECIPIENTS[1], place(1), b"orders", NEXT_DAY)], b"orders");
    assert_eq!(calls(&mut rig, 87, None), ["other"]);
    assert_eq!(calls(&mut rig, 10, None), ["token"]);
}

#[test]
fn a_pause_of_the_whole_endpoint_spares_it_each_relays_calls_for_other_tokens() {
    let mut rig = with_token("token");
    set_token(&mut rig, RECIPIENTS[1], "other");
    send(&mut rig, 0, 1);
    let paused = Some(WakeFailure::AllPaused(Duration::from_secs(60)));
    assert_eq!(calls(&mut rig, 3, paused), ["token"]);
    let sender = rig.connect(0, SENDER);
    rig.submit(sender, &[envelope(RECIPIENTS[1], place(1), b"orders", NEXT_DAY)], b"orders");
    assert_eq!(callers(&mut rig, 50, &ALL), [1]);
    assert_eq!(calls(&mut rig, 20, None), ["token"]);
}

#[test]
fn a_new_token_is_called_at_once_whatever_became_of_the_last() {
    for failure in [WakeFailure::UnknownToken(None), WakeFailure::TokenPaused(Duration::from_secs(3_600))] {
        let mut rig = with_token("old");
        send(&mut rig, 0, 1);
        assert!(!calls(&mut rig, 20, Some(failure)).is_empty());
        set_token(&mut rig, EDGE, "new");
        assert_eq!(calls(&mut rig, 4, None), ["new"]);
    }
}

#[test]
fn the_last_of_many_tokens_counts_even_if_it_came_during_a_suspension() {
    let mut rig = with_token("first");
    rig.authority.order(MeasureKind::SuspendDevice, EDGE);
    rig.run(100);
    let phone = rig.connect(0, EDGE);
    (0..100).for_each(|count| rig.send(phone, FromDevice::WakeToken(count.to_string())));
    rig.authority.order(MeasureKind::ResumeDevice, EDGE);
    rig.run(100);
    send(&mut rig, 0, 1);
    assert_eq!(calls(&mut rig, 3, Some(WakeFailure::Other)), ["99"]);
    (100..200).for_each(|count| rig.send(phone, FromDevice::WakeToken(count.to_string())));
    rig.run(300);
    assert_eq!(calls(&mut rig, 10, None), ["199"]);
}

#[test]
fn mail_that_is_freed_soon_after_a_call_draws_another_within_seconds() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    assert_eq!(callers(&mut rig, 3, &ALL), [0]);
    rig.authority.order(MeasureKind::SuspendGrant, EDGE);
    assert!(callers(&mut rig, 12, &ALL).is_empty());
    rig.authority.order(MeasureKind::ResumeGrant, EDGE);
    assert_eq!(callers(&mut rig, 30, &ALL), [0]);
}

#[test]
fn a_call_tells_of_no_mail_that_came_after_the_phone_had_heeded_it() {
    for (is_before_the_answer, answer_steps) in [(true, 50), (false, 50), (true, 2_000), (false, 2_000)] {
        let mut rig = with_token("token");
        send(&mut rig, 0, 1);
        rig.run(200);
        let now = rig.now();
        let call = rig.members[0].relay.next_wake_call(now).unwrap();
        rig.run(10);
        let phone = rig.connect(0, EDGE);
        rig.send(phone, crate::rig::acknowledge(EDGE, place(1)));
        if is_before_the_answer {
            send(&mut rig, 0, 2);
        }
        rig.run(answer_steps);
        let now = rig.now();
        rig.members[0].relay.wake_call_went_through(now, &call, WAKE_LIFE);
        if !is_before_the_answer {
            assert!(callers(&mut rig, 20, &ALL).is_empty());
            send(&mut rig, 0, 2);
        }
        assert_eq!(callers(&mut rig, 30, &ALL), [0]);
    }
}

#[test]
fn a_wake_that_the_service_has_dropped_is_repeated_ever_more_rarely_by_whichever_custodian_can() {
    let mut rig = with_token("token");
    send(&mut rig, 0, 1);
    let mut calls = Vec::new();
    for second in 0..1_000 {
        rig.run(100);
        if second == 100 {
            ALL.into_iter().for_each(|relay| rig.restart(relay));
        }
        let now = rig.now();
        for (index, member) in rig.members.iter_mut().enumerate().skip(usize::from(second > 600)) {
            if let Some(call) = member.relay.next_wake_call(now) {
                member.relay.wake_call_went_through(now, &call, Duration::from_secs(30));
                calls.push((second / 60, index));
            }
        }
    }
    assert_eq!(calls, [(0, 0), (5, 0), (15, 1)]);
}

#[test]
fn an_order_to_a_crowd_wakes_each_phone_once_and_500_a_second() {
    const PHONES: u64 = 1_800;
    let (mut rig, id) =
        (Rig::cold(MemoryDisk::new(0), Default::default()), |number| hub_edge(number).to_bytes());
    for number in 0..PHONES {
        let card = pb::DeviceCard { device: id(number), ..pb::DeviceCard::unverified(&card(EDGE)).unwrap() };
        rig.directory.cards.push(sign(card));
        let first = grant(EDGE, (SENDER, EDGE), 1, u64::MAX);
        rig.directory.grants.push(reissued(&first, |it| (it.grant, it.recipient) = (id(number), id(number))));
    }
    rig.run(200);
    ALL.into_iter().for_each(|relay| rig.feed(relay));
    rig.run(50);
    for (number, card) in rig.directory.cards.clone().into_iter().rev().take(PHONES as usize).enumerate() {
        let phone = rig.open(0, EDGE);
        rig.send(phone, FromDevice::Hello(pb::Hello::new(Some(card))));
        rig.send(phone, FromDevice::WakeToken(number.to_string()));
        rig.run(1);
        rig.hang_up(phone);
    }
    let (sender, header) = (rig.connect(0, SENDER), *envelope(EDGE, place(1), b"leave", NEXT_DAY).header());
    let order = |number| signed(Header { grant: hub_edge(number), ..header }.with_urgency(true));
    Vec::from_iter((0..PHONES).map(order)).chunks(1_000).for_each(|part| rig.submit(sender, part, b"leave"));

    let mut called_at = BTreeMap::new();
    for _ in 0..1_500 {
        rig.run(1);
        let now = rig.now();
        for member in &mut rig.members {
            while let Some(call) = member.relay.next_wake_call(now) {
                member.relay.wake_call_went_through(now, &call, WAKE_LIFE);
                assert_eq!(called_at.insert(call.token, now), None);
            }
        }
    }
    assert_eq!(ALL.map(|relay| rig.report(relay).bundles), [PHONES; 3]);
    let mut times = Vec::from_iter(called_at.into_values());
    times.sort();
    assert_eq!(times.len() as u64, PHONES);
    // The first 500 go at once.
    let spans = [999, 1_799].map(|count| (times[count] - times[0]).as_millis());
    assert!(matches!(spans, [990..1_200, 2_590..2_800]), "{spans:?}");
}
