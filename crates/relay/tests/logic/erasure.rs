//! Nothing of an ended edge stays on a relay's disk, however the relay comes to know of it.

use postern_wire::Envelope;
use postern_wire::pb::MeasureKind;
use postern_wire::pb::feed_reply::Kind as Reply;

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, acknowledge, envelope, place};

const STOLEN: u8 = RECIPIENTS[0];
const OTHER: u8 = RECIPIENTS[1];
const STEPS_A_SECOND: u64 = 100;
const BODY: [u8; 400] = [1; _];

fn sent(edge: u8, seq: u64) -> Envelope {
    envelope(edge, place(seq), &BODY, NEXT_DAY)
}

/// A few stolen bundles among many others. The first `delivered` of those ten are acknowledged.
fn loaded(delivered: u64) -> Rig {
    let mut rig = Rig::new();
    let (sender, recipient) = (rig.connect(0, SENDER), rig.connect(0, STOLEN));
    for seq in 1..=200 {
        rig.submit(sender, &[sent(OTHER, seq)], &BODY);
        if seq % 20 == 0 {
            rig.submit(sender, &[sent(STOLEN, seq / 20)], &BODY);
        }
        rig.run(2);
    }
    rig.send(recipient, acknowledge(STOLEN, place(delivered)));
    rig.run(STEPS_A_SECOND);
    assert!((0..3).all(|relay| legible(&rig, relay) > 0));
    rig
}

fn legible(rig: &Rig, relay: usize) -> usize {
    let disk = &rig.members[relay].disk;
    let files = disk.files().into_iter().filter_map(|(name, _)| disk.edit(&name, |data| data.clone()));
    let data = files.collect::<Vec<_>>().concat();
    let shows = |part: &[u8]| data.windows(part.len()).any(|window| window == part);
    (1..=10).filter(|seq| shows(sent(STOLEN, *seq).bytes())).count()
}

fn assert_erased_within(rig: &mut Rig, seconds: u64) {
    rig.run(seconds * STEPS_A_SECOND);
    for relay in 0..3 {
        assert_eq!((legible(rig, relay), rig.report(relay).bundles), (0, 200), "relay {relay}");
    }
}

#[test]
fn a_revoked_devices_or_edges_bundles_are_erased_delivered_or_not() {
    for kind in [MeasureKind::RevokeDevice, MeasureKind::RevokeGrant] {
        for delivered in [5, 10] {
            let mut rig = loaded(delivered);
            rig.authority.order(kind, STOLEN);
            assert_erased_within(&mut rig, 35);
        }
    }
}

#[test]
fn held_mail_is_kept_until_its_phone_is_revoked_and_then_erased() {
    let mut rig = loaded(5);
    rig.authority.order(MeasureKind::HoldGrant, STOLEN);
    rig.authority.order(MeasureKind::LeaveMission, STOLEN);
    rig.run(35 * STEPS_A_SECOND);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 205));
    rig.authority.order(MeasureKind::RevokeDevice, STOLEN);
    assert_erased_within(&mut rig, 35);
}

#[test]
fn a_relay_that_restarts_or_hears_late_erases_too() {
    let mut rig = loaded(5);
    rig.members[1].is_cut_from_authority = true;
    rig.authority.order(MeasureKind::RevokeDevice, STOLEN);
    rig.run(STEPS_A_SECOND / 2);
    rig.restart(0);
    rig.run(40 * STEPS_A_SECOND);
    rig.restart(1);
    assert_erased_within(&mut rig, 35);
}

#[test]
fn a_relay_that_gets_no_lease_again_erases_too() {
    let mut rig = loaded(5);
    rig.authority.order(MeasureKind::RevokeDevice, STOLEN);
    rig.run(25);
    rig.restart(0);
    rig.members[0].is_cut_from_authority = true;
    assert_erased_within(&mut rig, 155);
}

#[test]
fn a_later_revocation_that_awaits_its_testimony_puts_no_erasure_off() {
    let mut rig = loaded(5);
    rig.logs_testimony = false;
    [STOLEN, 99].into_iter().for_each(|device| rig.authority.order(MeasureKind::RevokeDevice, device));
    rig.run(STEPS_A_SECOND);
    assert!((0..3).all(|relay| rig.report(relay).bundles == 205));
    (0..3).for_each(|relay| rig.tell_feed(relay, Reply::Testified(1)));
    assert_erased_within(&mut rig, 35);
}
