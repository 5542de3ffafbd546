//! What a relay makes of the time.

use std::time::Duration;

use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{Envelope, Header, Nonce, Place, Time, merkle};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{NEXT_DAY, Rig, collect, envelope, is_caught_up, place, signed};

const EDGE: u8 = RECIPIENTS[0];
const BODY: &[u8] = b"orders";

fn submit(rig: &mut Rig, relay: usize, envelope: Envelope) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope], BODY);
    rig.run(10);
    rig.hang_up(sender);
}

/// Each parcel's place, and whether it has its body.
fn parcels(told: &[ToDevice]) -> Vec<(Place, bool)> {
    let parcel = |frame: &ToDevice| match frame {
        ToDevice::Parcel(it) => {
            Some((Envelope::parse(it.envelope.clone()).ok()?.header().place, !it.body.is_empty()))
        }
        _ => None,
    };
    told.iter().filter_map(parcel).collect()
}

#[test]
fn a_bundle_that_is_about_to_expire_holds_up_no_reconnect() {
    let mut rig = Rig::new();
    let soon = rig.start + rig.now().0 + Duration::from_millis(1_400);
    submit(&mut rig, 0, envelope(EDGE, place(1), BODY, soon));
    submit(&mut rig, 0, envelope(EDGE, place(2), BODY, NEXT_DAY));
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(20);
    let told = rig.told(recipient);
    assert_eq!(parcels(&told), [(place(1), false), (place(2), true)]);
    assert!(is_caught_up(&told, 1));
}

#[test]
fn a_stale_relay_does_not_keep_a_device_with_word_of_a_suspension_that_may_be_over() {
    let mut rig = Rig::new();
    rig.authority.order(pb::MeasureKind::SuspendDevice, EDGE);
    rig.run(40);
    rig.members[0].is_cut_from_authority = true;
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(800);
    let reasons = rig.told(recipient).into_iter().filter_map(|frame| match frame {
        ToDevice::Verdict(verdict) => Some(verdict.delayed()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(reasons), [Reason::Suspended, Reason::CheckpointStale]);
}

#[test]
fn a_challenge_is_answered_by_a_lease_that_is_newer_and_by_no_relay_that_gets_none() {
    let mut rig = Rig::new();
    rig.members[1].is_cut_from_authority = true;
    let links = [(0, 1), (0, 2), (1, 3)].map(|(relay, byte)| (rig.connect(relay, EDGE), Nonce([byte; 16])));
    for (link, challenge) in links {
        rig.send(
            link,
            FromDevice::Hello(pb::Hello { challenge: challenge.to_bytes(), ..Default::default() }),
        );
    }
    rig.run(45);
    let answered = links.map(|(link, challenge)| {
        rig.told(link).into_iter().any(|frame| {
            matches!(frame, ToDevice::Welcome(pb::Welcome { lease: Some(lease), proof: Some(proof), .. })
                if merkle::answers(&lease, challenge, &proof))
        })
    });
    assert_eq!(answered, [true, true, false]);
}

#[test]
fn an_ancestor_that_arrives_again_late_does_not_undo_the_order_of_its_branches() {
    let mut rig = Rig::new();
    let branch = |run| Place { first: 2, run, seq: 2, parent: place(1).run };
    let bundle = |place, body: &[u8]| {
        signed(Header { is_closely_timed: false, ..*envelope(EDGE, place, body, NEXT_DAY).header() })
    };
    for place in [branch(9), branch(8), place(1)] {
        submit(&mut rig, 0, bundle(place, BODY));
        rig.run(500);
    }
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(100);
    assert_eq!(parcels(&rig.told(recipient)), [place(1), branch(9), branch(8)].map(|place| (place, true)));
}

#[test]
fn a_bundle_that_a_second_backup_submits_again_keeps_the_turn_of_its_first_arrival() {
    let branch = |run| Place { first: 1, run, seq: 1, parent: 0 };
    let bundle =
        |place| signed(Header { is_closely_timed: false, ..*envelope(EDGE, place, BODY, NEXT_DAY).header() });
    for restarts in [false, true] {
        let mut rig = Rig::new();
        rig.unreached = Some(0);
        for (relay, run) in [(1, 9), (1, 8), (0, 9)] {
            submit(&mut rig, relay, bundle(branch(run)));
        }
        assert_eq!([0, 1].map(|relay| rig.report(relay).bundles), [1, 2]);
        rig.unreached = None;
        rig.run(300);
        if restarts {
            rig.restart(0);
            rig.run(300);
        }
        let recipient = rig.connect(0, EDGE);
        rig.send(recipient, collect(1));
        rig.run(100);
        assert_eq!(parcels(&rig.told(recipient)), [9, 8].map(|run| (branch(run), true)), "{restarts}");
    }
}

#[test]
fn a_wiped_custodian_is_not_whole_before_it_has_the_first_arrival_of_a_bundle_that_came_again() {
    let branch = |run| Place { first: 1, run, seq: 1, parent: 0 };
    let bundle = |place, queued_at: Option<Time>| {
        let (is_closely_timed, queued_after) = (queued_at.is_some(), queued_at.unwrap_or_default());
        signed(Header { is_closely_timed, queued_after, ..*envelope(EDGE, place, BODY, NEXT_DAY).header() })
    };
    // Relays 1 and 2 accept the first branch. Relay 0 never hears of that.
    let mut rig = Rig::new();
    rig.unreached = Some(0);
    submit(&mut rig, 1, bundle(branch(9), None));
    rig.run(300);
    let queued_at = rig.start + rig.now().0;
    rig.run(300);
    rig.wipe(2);
    rig.sever(1, 0);
    (rig.unreached, rig.apart) = (None, vec![(0, 1), (1, 2)]);
    rig.run(100);
    submit(&mut rig, 0, bundle(branch(9), None));
    rig.run(100);
    assert!(!rig.is_whole(2));
    assert_eq!(rig.report(2).bundles, 1);
    rig.apart.pop();
    rig.run(500);
    assert!(rig.is_whole(2));

    // The later branch has waited offline, and the only custodian that saw the first arrival is out of reach.
    rig.apart.push((1, 2));
    submit(&mut rig, 0, bundle(branch(8), Some(queued_at)));
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(300);
    assert_eq!(parcels(&rig.told(recipient)), [9, 8].map(|run| (branch(run), true)));
}

#[test]
fn a_custodian_puts_a_new_branch_behind_one_that_it_holds_however_soon_it_comes() {
    let branch = |run| Place { first: 1, run, seq: 1, parent: 0 };
    let mut rig = Rig::new();
    let sender = rig.connect(0, SENDER);
    for run in [9, 8] {
        rig.submit(sender, &[envelope(EDGE, branch(run), BODY, NEXT_DAY)], BODY);
    }
    rig.run(100);
    let recipient = rig.connect(1, EDGE);
    rig.send(recipient, collect(1));
    rig.run(100);
    assert_eq!(parcels(&rig.told(recipient)), [9, 8].map(|run| (branch(run), true)));
}

#[test]
fn a_header_that_comes_after_its_expiry_takes_no_ancestor_back_to_that_time() {
    let (old, new) = (Place { first: 1, run: 9, seq: 1, parent: 0 }, place(1));
    let mut rig = Rig::new();
    // A phone that has rebooted twice offline counts a validity from its last contact, long before the queueing.
    for (place, expires_at) in [(old, NEXT_DAY), (new, NEXT_DAY), (place(2), Time(rig.start.0 - 3_600_000))] {
        submit(&mut rig, 0, envelope(EDGE, place, BODY, expires_at));
        rig.run(300);
    }
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    rig.run(100);
    assert_eq!(parcels(&rig.told(recipient)), [(old, true), (new, true), (place(2), false)]);
}

#[test]
fn no_merge_brings_back_the_ancestors_that_an_expired_header_stands_for() {
    let mut rig = Rig::new();
    let expires_at = rig.start + rig.now().0 + Duration::from_secs(5);
    let in_own_run = |seq| Place { first: seq, run: seq, seq, parent: seq - 1 };
    let bundle =
        |place, horizon| signed(Header { horizon, ..*envelope(EDGE, place, BODY, expires_at).header() });
    [1, 2].into_iter().for_each(|seq| submit(&mut rig, 0, bundle(in_own_run(seq), NEXT_DAY)));
    rig.run(50);
    // Relay 2 never gets the last, so it keeps the first two.
    (rig.unanswered, rig.unreached) = (Some(2), Some(2));
    submit(&mut rig, 0, bundle(in_own_run(3), Time(expires_at.0 - 1_000)));
    [0, 1].into_iter().for_each(|relay| rig.sever(relay, 2));
    rig.unreached = None;
    rig.run(500);
    assert_eq!([0, 1, 2].map(|relay| rig.report(relay).bundles), [1, 1, 2]);
    let before = rig.report(0).repaired;
    for _ in 0..3 {
        let recipient = rig.connect(0, EDGE);
        rig.send(recipient, collect(1));
        rig.run(150);
        let told = rig.told(recipient);
        assert_eq!(rig.report(0).repaired, before);
        assert_eq!(parcels(&told), [(in_own_run(3), false)]);
        assert!(is_caught_up(&told, 1));
        rig.hang_up(recipient);
    }
}
