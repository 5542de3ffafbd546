//! Clearances, and what relays testify when an edge is revoked.

use std::time::Duration;

use postern_store::{Config, MemoryDisk};
use postern_wire::{Envelope, GrantId, Header, Place, Receipt, Skip, SkipReason, Time, pb};

use crate::authority::{RECIPIENTS, SENDER};
use crate::rig::{
    Device, NEXT_DAY, Rig, acknowledge, collect, envelope, is_caught_up, place, signed, signed_receipt,
};

const EDGE: u8 = RECIPIENTS[0];
const STEPS_A_SECOND: u64 = 100;

fn queued_at(seq: u64, time: Time) -> Envelope {
    signed(Header { queued_after: time, ..*envelope(EDGE, place(seq), b"orders", NEXT_DAY).header() })
}

fn queued_now(rig: &Rig, seq: u64) -> Envelope {
    queued_at(seq, rig.start + rig.now().0)
}

fn submit(rig: &mut Rig, relay: usize, envelope: Envelope) {
    let sender = rig.connect(relay, SENDER);
    rig.submit(sender, &[envelope], b"orders");
}

fn start_collecting(rig: &mut Rig, relay: usize) -> Device {
    let recipient = rig.connect(relay, EDGE);
    rig.send(recipient, collect(1));
    rig.run(50);
    recipient
}

fn revoke(rig: &mut Rig) -> [pb::Evidence; 3] {
    rig.authority.revoke_edge(EDGE);
    rig.run(50);
    [0, 1, 2].map(|relay| rig.members[relay].testimony.clone().unwrap().evidence.unwrap())
}

/// How many bundles wait that some clearance covers, and how many that none does.
fn waiting(evidence: &pb::Evidence) -> (u64, u64) {
    let edge = &evidence.mailboxes[0].edges[0];
    (edge.early.iter().map(|it| it.to + 1 - it.from).sum(), edge.later)
}

fn restart_each(rig: &mut Rig) {
    for relay in 0..3 {
        rig.restart(relay);
        rig.run(200);
        assert!(rig.is_whole(relay));
    }
}

#[test]
fn nothing_is_released_until_a_second_zone_has_the_clearance() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(50);
    let recipient = rig.connect(0, EDGE);
    rig.send(recipient, collect(1));
    (0..10).for_each(|_| rig.turn_alone(0));
    assert_eq!(rig.report(0).handed, 0);
    rig.run(20);
    assert_eq!(rig.report(0).handed, 1);
}

#[test]
fn a_bundle_that_only_a_lost_relay_had_and_handed_over_is_not_cleared() {
    // The third relay either loses its copy too, or gets none and runs on.
    for runs_on in [false, true] {
        let mut rig = Rig::new();
        let old_disk = rig.members[0].disk.snapshot();
        let recipient = start_collecting(&mut rig, 0);
        // A run's first bundle waits for a peer.
        let opening = queued_now(&rig, 1);
        submit(&mut rig, 0, opening);
        rig.run(20);
        rig.send(recipient, acknowledge(EDGE, place(1)));
        rig.run(50);
        let (order, peers_disks) = (queued_now(&rig, 2), [1, 2].map(|it| rig.members[it].disk.snapshot()));
        if runs_on {
            rig.apart.extend([(0, 2), (1, 2)]);
            [0, 1].into_iter().for_each(|relay| rig.sever(relay, 2));
        }
        submit(&mut rig, 0, order.clone());
        rig.run(20);
        assert_eq!(rig.report(0).handed, 2);
        let lost = [old_disk].into_iter().chain(peers_disks).take(if runs_on { 2 } else { 3 });
        for (relay, disk) in lost.enumerate() {
            rig.members[relay].disk.roll_back(&disk);
            rig.restart(relay);
        }
        rig.apart.clear();
        assert_eq!((rig.report(1).bundles, rig.report(2).bundles), (0, 0));
        // It comes again long after, and not marked as a repeat.
        rig.run(180 * STEPS_A_SECOND);
        submit(&mut rig, 1, order.clone());
        rig.run(50);
        for evidence in revoke(&mut rig) {
            let mailbox = &evidence.mailboxes[0];
            assert_eq!(waiting(&evidence), (1, 0));
            assert_eq!(mailbox.edges[0].named[0].id, order.header().bundle().to_bytes());
            assert!(mailbox.clearances.iter().all(|it| it.tenure != evidence.seats[0].tenure));
        }
    }
}

#[test]
fn what_comes_two_minutes_after_a_phone_fell_silent_is_cleared_whatever_restarts() {
    let mut rig = Rig::new();
    start_collecting(&mut rig, 0);
    for (seq, seconds) in [(1, 110), (2, 11)] {
        rig.run(seconds * STEPS_A_SECOND);
        let order = queued_now(&rig, seq);
        submit(&mut rig, 1, order);
    }
    rig.run(50);
    assert_eq!(rig.report(0).handed, 1);
    restart_each(&mut rig);
    assert_eq!(revoke(&mut rig).each_ref().map(waiting), [(1, 1); 3]);
}

#[test]
fn fellows_with_full_disks_save_a_clearance_before_they_answer() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(50);
    let old_disk = rig.members[0].disk.snapshot();
    [1, 2].into_iter().for_each(|relay| rig.fill_disk_and_restart(relay));
    rig.run(500);
    start_collecting(&mut rig, 0);
    assert_eq!(rig.report(0).handed, 1);
    rig.members[0].disk.roll_back(&old_disk);
    [1, 2, 0].into_iter().for_each(|relay| rig.restart(relay));
    let restarted = rig.start + rig.now().0;
    rig.run(500);
    for evidence in revoke(&mut rig) {
        assert_eq!(waiting(&evidence), (1, 0));
        assert!(evidence.booted_by >= restarted.0);
    }
}

/// So its relays admit a bundle that is dated an hour ahead.
fn unsure_of_the_hour() -> Rig {
    let mut rig = Rig::cold(postern_store::MemoryDisk::new(0), postern_store::Config::tiny());
    rig.authority.doubt = 3_600_000;
    rig.run(100);
    rig
}

#[test]
fn a_clearance_that_was_lost_on_its_way_is_asked_for_again() {
    let mut rig = unsure_of_the_hour();
    start_collecting(&mut rig, 0);
    let order = queued_at(1, rig.start + Duration::from_secs(3600));
    submit(&mut rig, 0, order);
    rig.turn_alone(0);
    [1, 2].into_iter().for_each(|peer| rig.sever(0, peer));
    rig.run(STEPS_A_SECOND);
    assert_eq!(rig.report(0).handed, 1);
}

#[test]
fn a_bundle_that_is_dated_ahead_goes_out_under_a_clearance_that_covers_it() {
    let mut rig = unsure_of_the_hour();
    let order = queued_at(1, rig.start + Duration::from_secs(3600));
    submit(&mut rig, 1, order);
    start_collecting(&mut rig, 0);
    assert_eq!(rig.report(0).handed, 1);
    assert_eq!(revoke(&mut rig).each_ref().map(waiting), [(1, 0); 3]);
}

#[test]
fn the_newest_handovers_are_named_on_every_disk_and_all_are_counted() {
    const COLLECTED: u64 = 1_500;
    let mut rig = Rig::new();
    let (sender, recipient) = (rig.connect(0, SENDER), start_collecting(&mut rig, 0));
    for seq in 1..=COLLECTED {
        let order = queued_now(&rig, seq);
        rig.submit(sender, &[order], b"orders");
        rig.run(1);
    }
    rig.run(6 * STEPS_A_SECOND);
    rig.send(recipient, acknowledge(EDGE, place(COLLECTED)));
    rig.run(50);
    restart_each(&mut rig);
    for evidence in revoke(&mut rig) {
        let edge = &evidence.mailboxes[0].edges[0];
        assert_eq!(edge.settled.unwrap().collected, COLLECTED);
        assert!(edge.named.iter().map(|it| it.seq).eq((501..=COLLECTED).rev()));
    }
}

#[test]
fn a_relay_that_caught_up_from_peers_that_had_purged_says_so() {
    let mut rig = Rig::new();
    let (old_disk, order) = (rig.members[0].disk.snapshot(), queued_now(&rig, 1));
    submit(&mut rig, 0, order);
    start_collecting(&mut rig, 0);
    rig.members[0].is_cut_from_authority = true;
    rig.authority.revoke_edge(EDGE);
    rig.run(50);
    // The next boot's first checkpoint is one that was under way before the revocation.
    let ahead = std::mem::take(&mut rig.authority);
    rig.members[1..].iter_mut().for_each(|member| member.is_cut_from_authority = true);
    rig.members[0].disk.roll_back(&old_disk);
    rig.restart(0);
    rig.run(200);
    rig.authority = ahead;
    rig.run(50);
    let seats = &rig.members[0].testimony.as_ref().unwrap().evidence.as_ref().unwrap().seats[0];
    assert!(seats.whole && seats.after_purge);
}

#[test]
fn a_copy_that_a_running_custodian_fetches_later_is_not_doubted() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.sever(0, 2);
    rig.run(500);
    assert_eq!(rig.report(2).repaired, 1);
    assert_eq!(revoke(&mut rig).each_ref().map(waiting), [(0, 1); 3]);
}

/// A frame between relays takes one step, and a write two. One after the other, they would add more.
#[test]
fn the_clearance_is_had_while_the_mailboxes_are_compared() {
    let mut rig = Rig::new();
    // The second connection is still covered by the first one's clearance.
    let [uncleared, cleared] = [1, 2].map(|seq| {
        let order = queued_now(&rig, seq);
        submit(&mut rig, 0, order);
        rig.run(50);
        let (recipient, mut steps, mut first_parcel) = (rig.connect(0, EDGE), 0, None);
        let handed = rig.report(0).handed;
        rig.send(recipient, collect(seq));
        loop {
            rig.run(1);
            steps += 1;
            first_parcel = first_parcel.or((rig.report(0).handed > handed).then_some(steps));
            if is_caught_up(&rig.told(recipient), seq) {
                rig.send(recipient, acknowledge(EDGE, place(seq)));
                return (first_parcel.unwrap(), steps);
            }
        }
    });
    println!("steps to the first parcel and to caught up: {uncleared:?}, and {cleared:?} if cleared already");
    assert!(uncleared.1 <= cleared.1 + 2);
}

#[test]
fn a_receipt_for_one_branch_does_not_hide_a_handover_on_another() {
    let mut rig = Rig::new();
    let soon = rig.start + rig.now().0 + Duration::from_secs(5);
    let branch = Place { first: 1, run: 8, seq: 1, parent: 0 };
    submit(&mut rig, 0, envelope(EDGE, branch, b"orders", soon));
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    let recipient = start_collecting(&mut rig, 0);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.run(10 * STEPS_A_SECOND);
    let [evidence, ..] = revoke(&mut rig);
    let named = &evidence.mailboxes[0].edges[0].named;
    let unacknowledged = named.iter().filter(|it| !it.acknowledged).map(|it| (it.run, it.handed_at > 0));
    // Once as handed over, and once as still waiting.
    assert_eq!(Vec::from_iter(unacknowledged), [(branch.run, true), (branch.run, false)]);
}

/// Without the handover's name, the device could pass it off as expired.
#[test]
fn a_handover_is_named_although_every_disk_is_full() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(50);
    (0..3).for_each(|relay| rig.fill_disk_and_restart(relay));
    rig.run(500);
    start_collecting(&mut rig, 0);
    rig.run(6 * STEPS_A_SECOND);
    rig.authority.revoke_edge(EDGE);
    // A full disk merges nothing, so each waits in vain to be whole.
    rig.run(21 * STEPS_A_SECOND);
    for member in &rig.members {
        let evidence = member.testimony.clone().unwrap().evidence.unwrap();
        assert!(evidence.mailboxes[0].edges[0].named.iter().any(|it| it.handed_at > 0));
    }
}

#[test]
fn each_branchs_own_receipt_says_what_had_expired() {
    let mut rig = Rig::new();
    let recipient = rig.connect(0, EDGE);
    let skips = vec![Skip { from: 1, to: 1, reason: SkipReason::Expired }];
    let place_on_branch = Place { first: 1, run: 8, seq: 1, parent: 0 };
    let grant = GrantId([EDGE; 16]);
    let receipt = Receipt {
        grant,
        place: place_on_branch,
        serial: 1,
        expires_at: Some(NEXT_DAY),
        skips,
        ..Receipt::default()
    };
    let receipts = vec![signed_receipt(EDGE, &receipt)];
    rig.send(recipient, pb::from_device::Kind::Acknowledge(pb::Acknowledgement::untagged(receipts)));
    rig.send(recipient, acknowledge(EDGE, place(2)));
    rig.run(50);
    let [evidence, ..] = revoke(&mut rig);
    let expired = &evidence.mailboxes[0].edges[0].expired;
    assert_eq!(expired.iter().map(|it| (it.run, it.from, it.to)).collect::<Vec<_>>(), [(8, 1, 1)]);
}

#[test]
fn what_has_expired_on_another_branch_is_told_although_its_number_is_signed_for() {
    let mut rig = Rig::new();
    let recipient = start_collecting(&mut rig, 0);
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order.clone());
    rig.run(50);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    let rival = Place { run: place(1).run + 1, ..place(1) };
    submit(&mut rig, 0, signed(Header { place: rival, ..*order.header() }).shrunk());
    rig.run(50);
    assert_eq!(revoke(&mut rig).each_ref().map(waiting), [(1, 0); 3]);
}

/// The device signs for the first three, and then that all had expired, in skips that repeat the first number.
#[test]
fn no_receipt_makes_a_relay_forget_which_numbers_it_handed_over() {
    const READ: u64 = 40;
    let mut rig = Rig::new();
    let (sender, recipient) = (rig.connect(0, SENDER), start_collecting(&mut rig, 0));
    for seq in 1..=READ {
        let order = queued_now(&rig, seq);
        rig.submit(sender, &[order], b"orders");
        rig.run(10);
    }
    rig.send(recipient, acknowledge(EDGE, place(3)));
    let skips =
        [(1, 1), (1, 1), (1, READ + 2)].map(|(from, to)| Skip { from, to, reason: SkipReason::Expired });
    let (grant, expires_at) = (GrantId([EDGE; 16]), Some(NEXT_DAY));
    let receipt = Receipt {
        grant,
        place: place(READ + 2),
        serial: 9,
        expires_at,
        skips: skips.into(),
        ..Receipt::default()
    };
    let receipts = vec![signed_receipt(EDGE, &receipt)];
    rig.send(recipient, pb::from_device::Kind::Acknowledge(pb::Acknowledgement::untagged(receipts)));
    rig.run(6 * STEPS_A_SECOND);
    let ranges = |all: &[pb::Stretch]| Vec::from_iter(all.iter().map(|it| (it.from, it.to)));
    let said = revoke(&mut rig).map(|evidence| {
        let skips = evidence.mailboxes[0].edges[0].skips.clone().unwrap();
        (ranges(&skips.handed), ranges(&skips.claimed))
    });
    let claimed = vec![(1, READ + 2)];
    assert_eq!(said, [(vec![(1, READ)], claimed.clone()), (vec![], claimed.clone()), (vec![], claimed)]);
}

#[test]
fn what_a_leaver_reads_on_an_open_edge_before_the_commit_is_in_the_testimony() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.authority.order(pb::MeasureKind::LeaveMission, EDGE);
    rig.authority.pending = 1;
    rig.run(STEPS_A_SECOND);
    start_collecting(&mut rig, 0);
    rig.authority.pending = 0;
    rig.run(STEPS_A_SECOND);
    let evidence = rig.members[0].testimony.clone().unwrap().evidence.unwrap();
    assert_eq!(evidence.mailboxes[0].edges[0].handed.len(), 1);
}

#[test]
fn a_relay_says_for_how_long_its_disk_has_finished_no_sync() {
    let mut rig = Rig::new();
    rig.members[0].disk.stall(true);
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(6 * STEPS_A_SECOND);
    assert_eq!([0, 1].map(|relay| rig.report(relay).sync_wait_ms / 5_000), [1, 0]);
    rig.members[0].disk.stall(false);
    rig.run(STEPS_A_SECOND);
    assert!(rig.report(0).sync_wait_ms < 1_000);
}

#[test]
fn relays_that_all_crash_before_their_testimony_is_logged_still_vouch() {
    for is_logged in [false, true] {
        let mut rig = Rig::new();
        let order = queued_now(&rig, 1);
        submit(&mut rig, 0, order);
        rig.logs_testimony = is_logged;
        revoke(&mut rig);
        rig.run(1_000);
        (0..3).for_each(|relay| rig.restart(relay));
        rig.members.iter_mut().for_each(|member| member.testimony = None);
        rig.run(21_000);
        for member in &rig.members {
            let evidence = member.testimony.as_ref().unwrap().evidence.as_ref().unwrap();
            assert!(evidence.seats.iter().all(|it| it.whole && !it.after_purge));
            assert_eq!(waiting(evidence), (0, 1));
        }
    }
}

#[test]
fn each_of_many_revocations_costs_one_short_testimony_and_a_few_bytes_of_disk() {
    const COUNT: u64 = 1_000;
    let mut rig = Rig::cold(MemoryDisk::new(0), Config::default());
    rig.authority.further_partitions = 7;
    rig.run(2 * STEPS_A_SECOND);
    let before = rig.members[0].disk.used_bytes();
    for _ in 0..2 {
        (0..COUNT / 2).for_each(|_| rig.authority.revoke_edge(EDGE));
        rig.run(2 * STEPS_A_SECOND);
    }
    let member = &rig.members[0];
    assert!(member.testified.iter().copied().eq(1..=COUNT), "{:?}", member.testified);
    assert_eq!(member.testimony.as_ref().unwrap().evidence.as_ref().unwrap().seats[0].partitions, [0]);
    assert!(member.disk.used_bytes() - before < 1_200 * COUNT, "{}", member.disk.used_bytes() - before);
}

#[test]
fn a_header_stands_for_its_ancestors_though_another_branch_has_their_numbers() {
    let mut rig = Rig::new();
    let soon = rig.start + rig.now().0 + Duration::from_secs(5);
    let sibling = Place { run: place(1).run - 1, ..place(1) };
    for (place, expiry) in [(place(1), soon), (place(2), soon), (sibling, NEXT_DAY)] {
        submit(
            &mut rig,
            0,
            signed(Header { horizon: soon, ..*envelope(EDGE, place, b"orders", expiry).header() }),
        );
    }
    rig.run(10 * STEPS_A_SECOND);
    for evidence in revoke(&mut rig) {
        let folded = &evidence.mailboxes[0].edges[0].folded;
        assert_eq!(Vec::from_iter(folded.iter().map(|it| (it.from, it.to))), [(1, 1)]);
    }
}

#[test]
fn a_restored_authority_gets_an_old_testimony_back_from_a_relay_that_has_restarted() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    start_collecting(&mut rig, 0);
    let [first, ..] = revoke(&mut rig);
    (0..9).for_each(|_| rig.authority.revoke_edge(RECIPIENTS[1]));
    rig.run(10 * STEPS_A_SECOND);
    restart_each(&mut rig);
    let wanted = pb::WantedTestimony { revocations: vec![1, 99] };
    rig.tell_feed(0, pb::feed_reply::Kind::WantedTestimony(wanted));
    rig.run(50);
    assert_eq!(rig.members[0].testimony.clone().unwrap().evidence, Some(first));
}

/// A restored authority gives number 1 to a suspension, and number 2 to the revocation of an edge on which a bundle waits.
fn revoked_as_number_two(was_number_one: bool) -> Rig {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(50);
    if was_number_one {
        revoke(&mut rig);
    }
    rig.run(10 * STEPS_A_SECOND);
    rig.authority.revocations.clear();
    rig.authority.order(pb::MeasureKind::SuspendDevice, RECIPIENTS[1]);
    rig.authority.revoke_edge(EDGE);
    rig.run(5 * STEPS_A_SECOND);
    rig
}

#[test]
fn after_a_fork_an_archived_testimony_is_not_given_for_another_revocation() {
    let mut rig = revoked_as_number_two(true);
    restart_each(&mut rig);
    rig.tell_feed(0, pb::feed_reply::Kind::WantedTestimony(pb::WantedTestimony { revocations: vec![1] }));
    rig.run(50);
    assert_eq!(rig.members[0].testimony.as_ref().unwrap().revocation, 2);
}

#[test]
fn testimony_on_a_renumbered_revocation_counts_what_waited_or_admits_the_purge() {
    let is_true = |rig: Rig| {
        let evidence = rig.members[0].testimony.clone().unwrap().evidence.unwrap();
        evidence.seats.iter().all(|it| it.after_purge && !it.is_intact)
            || !evidence.mailboxes.is_empty() && waiting(&evidence) == (0, 1)
    };
    assert!(is_true(revoked_as_number_two(false)));
    assert!(is_true(revoked_as_number_two(true)), "restore-440: it vouches for an edge that it has purged");
    let mut rig = revoked_as_number_two(true);
    restart_each(&mut rig);
    assert_eq!(waiting(&rig.members[0].testimony.clone().unwrap().evidence.unwrap()), (0, 1));
}

#[test]
fn a_revocation_that_comes_ahead_of_a_renumbered_one_admits_that_ones_purge() {
    let mut rig = Rig::new();
    let order = queued_now(&rig, 1);
    submit(&mut rig, 0, order);
    rig.run(50);
    revoke(&mut rig);
    rig.run(10 * STEPS_A_SECOND);
    rig.authority.revocations.clear();
    rig.authority.order(pb::MeasureKind::HoldGrant, EDGE);
    rig.authority.revoke_edge(EDGE);
    rig.run(5 * STEPS_A_SECOND);
    let pb::Testimony { revocation, evidence, .. } = rig.members[0].testimony.clone().unwrap();
    assert_eq!(revocation, 1);
    assert!(evidence.unwrap().seats.iter().all(|it| it.after_purge && !it.is_intact));
}

/// The recipient is collecting at relay 0, and has signed for its edge's first bundle.
fn in_the_middle_of_a_run() -> Rig {
    let mut rig = Rig::new();
    let recipient = start_collecting(&mut rig, 0);
    let opening = queued_now(&rig, 1);
    submit(&mut rig, 0, opening);
    rig.run(20);
    rig.send(recipient, acknowledge(EDGE, place(1)));
    rig.run(50);
    rig
}

#[test]
fn a_bundle_is_handed_over_only_once_a_peer_has_it() {
    let mut rig = in_the_middle_of_a_run();
    let order = queued_now(&rig, 2);
    submit(&mut rig, 0, order);
    (0..10).for_each(|_| rig.turn_alone(0));
    assert_eq!(rig.report(0).handed, 1);
    rig.run(20);
    assert_eq!(rig.report(0).handed, 2);
}

#[test]
fn a_bundle_whose_signals_are_lost_is_handed_over_once_the_peers_are_back() {
    let mut rig = in_the_middle_of_a_run();
    let order = queued_now(&rig, 2);
    rig.apart.extend([(0, 1), (0, 2)]);
    submit(&mut rig, 0, order);
    rig.run(20);
    [1, 2].into_iter().for_each(|peer| rig.sever(0, peer));
    rig.run(20 * STEPS_A_SECOND);
    assert_eq!((rig.report(0).handed, rig.report(0).bundles), (1, 1));
    rig.apart.clear();
    rig.run(5 * STEPS_A_SECOND);
    assert_eq!((rig.report(0).handed, rig.report(1).bundles), (2, 1));
}

#[test]
#[should_panic(expected = "restore-545")]
fn a_copy_is_handed_over_only_once_another_disk_has_it() {
    let mut rig = in_the_middle_of_a_run();
    [1, 2].into_iter().for_each(|peer| rig.members[peer].disk.stall(true));
    let order = queued_now(&rig, 2);
    submit(&mut rig, 1, order);
    rig.run(20);
    assert_eq!(rig.report(0).handed, 1, "restore-545");
}

fn own_run(seq: u64) -> Place {
    Place { first: seq, run: seq, seq, parent: seq - 1 }
}

/// The bundles at the `same` numbers have one id.
fn submit_runs(rig: &mut Rig, count: u64, same: [u64; 2]) {
    let sender = rig.connect(0, SENDER);
    for seq in 1..=count {
        let body = [if same.contains(&seq) { 0 } else { seq }.to_be_bytes(); 250].concat();
        let header = *envelope(EDGE, own_run(seq), &body, NEXT_DAY).header();
        rig.submit(sender, &[signed(Header { queued_after: rig.start + rig.now().0, ..header })], &body);
        rig.run(2);
    }
    rig.run(50);
}

#[test]
fn of_the_bundles_that_no_clearance_covers_only_repeats_are_named() {
    let mut rig = Rig::new();
    submit_runs(&mut rig, 20, [2, 17]);
    rig.disk(2).fail_reads(Some(13));
    rig.authority.revoke_edge(EDGE);
    rig.run(150);
    // A disk that does not answer holds no testimony up.
    for (member, expected) in rig.members.iter().zip([&[2, 17][..], &[2, 17], &[]]) {
        let evidence = member.testimony.clone().unwrap().evidence.unwrap();
        assert_eq!(waiting(&evidence), (0, 20));
        let named = &evidence.mailboxes[0].edges[0].named;
        assert!(named.iter().rev().map(|it| it.seq).eq(expected.iter().copied()), "{named:?}");
        assert!(named.iter().all(|it| it.is_later));
        assert_eq!(evidence.mailboxes[0].edges[0].singles == 18, !expected.is_empty());
    }
}

/// A store remembers a bundle for as long as that can be valid, so only another copy of it repeats one, on a branch.
#[test]
fn a_branch_shows_though_a_thousand_handovers_have_followed_its_start() {
    for (is_repeated, is_collected) in [(false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        let recipient = start_collecting(&mut rig, 0);
        submit_runs(&mut rig, 1_001, [1, 1]);
        rig.send(recipient, acknowledge(EDGE, own_run(1)));
        let (repeat, body) = (Place { run: 5_000, ..own_run(1) }, [0u8; 2_000]);
        if is_repeated {
            let header = *envelope(EDGE, repeat, &body, NEXT_DAY).header();
            let (sender, queued_after) = (rig.connect(0, SENDER), rig.start + rig.now().0);
            rig.submit(sender, &[signed(Header { queued_after, ..header })], &body);
            rig.run(50);
        }
        if is_repeated && is_collected {
            rig.send(recipient, acknowledge(EDGE, repeat));
        }
        rig.run(50);
        for evidence in revoke(&mut rig) {
            assert_eq!(evidence.mailboxes[0].edges[0].has_branches, is_repeated, "truth-772");
        }
    }
}
