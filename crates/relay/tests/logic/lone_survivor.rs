//! Relay 2's zone is vacant, and relay 0 hears neither of the others.

use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{Place, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{Device, NEXT_DAY, Rig, collect, envelope, is_caught_up, place};

const EDGE: u8 = RECIPIENTS[0];
const BODY: &[u8] = b"orders";
const OPEN: pb::Vacancy = pb::Vacancy { zone: 2, from: 2, until: None, paired: 0 };
/// Long enough for the peers to count as silent, and for a lease to be given up on.
const STEPS_TO_ANSWER: u64 = 300;

fn store(rig: &mut Rig, relay: usize, place: Place) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope(EDGE, place, BODY, NEXT_DAY)], BODY);
    rig.run(30);
    let is_stored = |told: &ToDevice| matches!(told, ToDevice::Answers(it) if !it.stored.is_empty());
    assert!(rig.told(sender).iter().any(is_stored));
    rig.hang_up(sender);
}

fn paired() -> Rig {
    let mut rig = Rig::new();
    store(&mut rig, 1, place(1));
    rig.authority.vacancy = Some(OPEN);
    rig.run(100);
    assert!(rig.report(0).partitions[0].paired);
    rig
}

fn ask(rig: &mut Rig) -> (Device, Vec<ToDevice>) {
    let phone = rig.connect(0, EDGE);
    rig.send(phone, collect(1));
    rig.run(STEPS_TO_ANSWER);
    (phone, rig.told(phone))
}

fn verdicts(told: &[ToDevice]) -> Vec<pb::Reason> {
    told.iter()
        .filter_map(|it| if let ToDevice::Verdict(it) = it { Some(it.delayed()) } else { None })
        .collect()
}

#[test]
fn is_enough_for_as_long_as_its_leases_show_the_vacancy() {
    let mut rig = paired();
    rig.unreached = Some(0);
    rig.grants_clearances = true;
    let (phone, told) = ask(&mut rig);
    assert!(is_caught_up(&told, 1) && verdicts(&told).len() == 1, "{told:?}");
    assert_eq!(rig.report(0).handed, 1);
    rig.run(1_000);
    assert_eq!(verdicts(&rig.told(phone)), []);

    rig.authority.vacancy = Some(pb::Vacancy { until: Some(3), ..OPEN });
    rig.run(100);
    assert_eq!(verdicts(&rig.told(phone)), [pb::Reason::NoSecondZone]);
}

#[test]
fn does_not_go_by_a_lease_from_before_the_request() {
    let mut rig = paired();
    (rig.unreached, rig.grants_clearances, rig.members[0].is_cut_from_authority) = (Some(0), true, true);
    rig.authority.vacancy = Some(pb::Vacancy { until: Some(3), ..OPEN });
    rig.run(50);
    store(&mut rig, 1, place(2));
    let (_, told) = ask(&mut rig);
    assert!(rig.members[0].relay.releasing(rig.now()).is_ok() && rig.report(0).bundles == 1);
    assert_eq!(verdicts(&told), [pb::Reason::NoSecondZone]);
}

#[test]
fn is_not_enough_before_it_has_paired() {
    let mut rig = Rig::new();
    (rig.unreached, rig.grants_clearances) = (Some(0), true);
    store(&mut rig, 1, place(1));
    rig.authority.vacancy = Some(OPEN);
    assert_eq!(verdicts(&ask(&mut rig).1), [pb::Reason::NoSecondZone]);
}

#[test]
fn does_not_order_branches() {
    let mut rig = paired();
    store(&mut rig, 1, Place { run: 8, ..place(1) });
    (rig.unreached, rig.grants_clearances) = (Some(0), true);
    assert_eq!(verdicts(&ask(&mut rig).1), [pb::Reason::NoSecondZone]);
}

#[test]
fn a_refused_sender_hears_whether_to_try_elsewhere_and_is_called_back_once() {
    for (mut rig, is_everywhere) in [(paired(), true), (Rig::new(), false)] {
        let sender = rig.connect(0, SENDER);
        let answers = |rig: &mut Rig| {
            rig.run(STEPS_TO_ANSWER);
            let answer = |it| if let ToDevice::Answers(it) = it { Some(it) } else { None };
            Vec::from_iter(rig.told(sender).into_iter().filter_map(answer))
        };
        rig.unreached = Some(0);
        assert_eq!(answers(&mut rig), []);
        rig.submit(sender, &[envelope(EDGE, place(2), BODY, NEXT_DAY)], BODY);
        let reason = pb::Reason::NoSecondZone.into();
        let refused = vec![pb::Refusal { ticket: 2, reason, next_chunk: 0, is_everywhere }];
        assert_eq!(answers(&mut rig), [pb::Answers { refused, ..Default::default() }]);
        rig.unreached = None;
        assert_eq!(answers(&mut rig), [pb::Answers { retry_now: true, ..Default::default() }]);
    }
}
