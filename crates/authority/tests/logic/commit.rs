//! Checkpoints and the commit rule.

use std::time::Duration;

use postern_admin::*;
use postern_wire::limits::{LEASE_AGE_MAX, LEASE_WAIT_OUT};
use postern_wire::{Node, Service, pb};

use crate::relay::Relay;
use crate::requests::{DAY_MS, ask, device, device_rows, enrolment};
use crate::rig::{Rig, seconds};

fn network(relays_a_zone: usize) -> Rig {
    let mut rig = Rig::new(relays_a_zone);
    rig.add_devices("m", &["a", "b"]);
    rig
}

#[test]
fn a_new_network_waits_nobody_out() {
    let mut rig = Rig::without_relays(64);
    let start = rig.now;
    rig.add_relays(2);
    rig.await_ready();
    assert!(rig.now - start < seconds(1));
    assert!(rig.relays.iter().all(|relay| !relay.partitions().is_empty()));
    rig.run(Duration::from_millis(50));
    assert!(rig.relays.iter().all(|relay| relay.checkpoint().effective_epoch == relay.epoch()));
}

#[test]
fn confirmations_commit_without_a_checkpoint_interval() {
    let mut rig = network(2);
    let number = rig.revoke(device("a"));
    assert!(rig.await_commit(number) < Duration::from_millis(20));
    assert!(rig.relays.iter().all(|relay| relay.revocations.len() == 1));
}

#[test]
fn a_revoked_phones_custodians_have_its_card_ahead_of_the_revocation() {
    let mut rig = network(2);
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    let cards = rig.relays.iter().flat_map(|relay| &relay.revoked_cards);
    let cards = Vec::from_iter(cards.map(|(after, card)| (*after, card.standing())));
    assert_eq!(cards, [(0, pb::Standing::Revoked); 3]);
}

fn phones_with_word(relay: &Relay) -> usize {
    let cards = relay.revoked_cards.iter().map(|(_, card)| card).chain(relay.cards.values().map(|it| &it.1));
    let revoked = cards.filter(|card| card.standing() == pb::Standing::Revoked);
    std::collections::BTreeSet::from_iter(revoked.map(|card| &card.device)).len()
}

#[test]
fn no_revocation_of_many_phones_commits_before_their_custodians_have_all_cards() {
    for has_new_leader in [false, true] {
        let mut rig = network(1);
        let names = Vec::from_iter((0..2_000).map(|number| format!("phone-{number}")));
        rig.add_devices("crowd", &Vec::from_iter(names.iter().map(String::as_str)));
        let number = rig.revoke(postern_admin::Target::Mission { line: 0, name: "crowd".into() });
        if has_new_leader {
            rig.elect();
        }
        let took = rig.await_commit(number);
        assert!(has_new_leader || took < seconds(1), "it has waited a lease out");
        for relay in &rig.relays {
            assert_eq!(phones_with_word(relay), names.len());
        }
    }
}

#[test]
fn status_does_not_say_of_a_relay_that_has_lost_its_power_that_it_is_heard_again() {
    let mut rig = network(1);
    for (one, other) in [(0, 1), (1, 0)] {
        rig.relays[one].in_touch = vec![rig.relays[other].id.to_bytes()];
    }
    rig.run(seconds(6));
    rig.relays[2].silent = true;
    for _ in 0..50 {
        rig.run(Duration::from_millis(100));
        assert!(!rig.has_problem("relay_uncounted"), "{:?}", rig.status().problems);
    }
    assert!(!rig.status().problems.is_empty());
    rig.relays[2].silent = false;
    rig.run(seconds(8));
    assert!(rig.has_problem("relay_uncounted"), "{:?}", rig.status().problems);
}

#[test]
fn a_silent_holder_is_waited_out() {
    let mut rig = network(1);
    rig.relays[2].silent = true;
    let last_lease = rig.relays[2].leased_at.unwrap();
    let number = rig.revoke(device("a"));
    let pending = rig.revocation(number, seconds(5));
    assert_eq!(pending.confirmed, ["r0", "r1"]);
    assert_eq!(pending.waiting_for.iter().map(|awaited| &awaited.relay[..]).collect::<Vec<_>>(), ["r2"]);
    assert!(rig.await_commit(number) < seconds(6));
    assert!(rig.now - last_lease > LEASE_AGE_MAX);
}

#[test]
fn a_new_boot_does_not_confirm_for_the_old_one() {
    let mut rig = network(1);
    rig.relays[2].restart();
    let number = rig.revoke(device("a"));
    assert!(rig.await_commit(number) > seconds(9));
}

fn stop_cleanly(rig: &mut Rig, relay: usize) {
    rig.relays[relay].hand_back();
    rig.step();
    rig.relays[relay].silent = true;
}

#[test]
fn a_lease_that_is_handed_back_is_not_waited_out() {
    let mut rig = network(1);
    stop_cleanly(&mut rig, 2);
    let number = rig.revoke(device("a"));
    assert!(rig.await_commit(number) < Duration::from_millis(20));
}

#[test]
fn nobody_hands_back_the_lease_of_a_twin_or_of_an_earlier_leader() {
    let as_another_boot = |rig: &mut Rig| rig.relays[2].restart();
    let on_another_link = |rig: &mut Rig| rig.relays[2].lease_link = None;
    let to_another_leader = |rig: &mut Rig| rig.take_over(Some(&rig.backup()));
    for return_as in [as_another_boot, on_another_link, to_another_leader] {
        let mut rig = network(1);
        return_as(&mut rig);
        rig.run(seconds(1));
        stop_cleanly(&mut rig, 2);
        let number = rig.revoke(device("a"));
        assert!(rig.await_commit(number) > seconds(8));
    }
}

#[test]
fn a_holder_counts_from_when_its_checkpoint_is_proposed() {
    let mut rig = network(1);
    rig.relays[2].silent = true;
    rig.run(2 * LEASE_WAIT_OUT);
    // It is no holder now. Its next nonce goes into a checkpoint that is slow to be logged.
    (rig.stuck, rig.relays[2].silent) = (true, false);
    rig.run(seconds(1));
    rig.relays[2].silent = true;
    let restrict = rig.restriction(Action::Revoke, vec![device("a")]);
    rig.send(rig.operator, Request::Restrict(restrict));
    rig.run(Duration::from_millis(10));
    rig.stuck = false;
    rig.run(Duration::from_millis(10));
    assert!(rig.await_commit(1) > seconds(8));
}

#[test]
fn a_new_leader_signs_at_once_but_waits_out_a_whole_lease() {
    let mut rig = network(1);
    rig.take_over(Some(&rig.backup()));
    let start = rig.now;
    rig.run(Duration::from_millis(50));
    assert!(rig.relays.iter().all(|relay| relay.leased_at > Some(start)));
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    assert!((LEASE_WAIT_OUT..seconds(11)).contains(&(rig.now - start)));
}

#[test]
fn a_majority_must_have_saved_it() {
    let mut rig = network(1);
    (rig.relays[0].disk_stuck, rig.relays[1].disk_stuck) = (true, true);
    let number = rig.revoke(device("a"));
    let status = rig.revocation(number, seconds(30));
    assert_eq!((status.state, status.witnesses_missing), (CommitState::Pending, 1));
    rig.relays[1].disk_stuck = false;
    rig.await_commit(number);
}

#[test]
fn a_leader_without_its_log_makes_nobody_fresh_and_commits_nothing() {
    let mut rig = network(1);
    rig.relays[2].silent = true;
    let number = rig.revoke(device("a"));
    let link = rig.send(rig.operator, Request::RevocationStatus { number, wait_ms: 60_000 });
    rig.stuck = true;
    rig.run(Duration::from_millis(10));
    let cut_off_at = rig.now;
    assert_eq!(rig.answer(link, seconds(30)), Some(Step::Redirect(None)));
    rig.run(seconds(20));
    assert!(rig.relays.iter().all(|relay| relay.leased_at < Some(cut_off_at)));
    assert_eq!(rig.authority.metrics(rig.now).revocation_committed, 0);
}

#[test]
fn a_leader_that_may_be_deposed_gives_no_answer_from_its_own_state() {
    let mut rig = network(1);
    let invite = pb::Invite::from_text(&rig.add_devices("m", &["a"])[0].invite).unwrap();
    rig.stuck = true;
    let unknown = enrolment(&pb::Invite { subject: vec![9; 16].into(), ..invite }.to_text(), rig.operator);
    rig.relays[0].ask_feed(pb::feed_request::Kind::Enrol(pb::Enrol { request: 1, enrolment: Some(unknown) }));
    let link =
        rig.send(rig.operator, Request::ShowDevice { name: "added elsewhere".into(), replacement: None });
    assert_eq!(rig.answer(link, seconds(30)), Some(Step::Redirect(None)));
    assert!(rig.relays[0].enrolled.is_empty());
}

#[test]
fn a_dropped_proposal_costs_only_time() {
    let mut rig = network(1);
    let restrict = rig.restriction(Action::Revoke, vec![device("a")]);
    let link = rig.send(rig.operator, Request::Restrict(restrict.clone()));
    rig.step();
    rig.proposed.clear();
    assert_eq!(rig.answer(link, seconds(5)), Some(Step::Redirect(None)));
    assert_eq!(rig.status().revocation, 0);
    assert_eq!(ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap().number, 1);
    rig.await_commit(1);
}

#[test]
fn a_placement_takes_effect_by_the_same_rule() {
    let mut rig = network(1);
    rig.relays[2].silent = true;
    rig.add_relays(1);
    rig.run(seconds(5));
    let status = rig.status();
    assert!(status.effective_epoch < status.placement_epoch);
    rig.run(seconds(6));
    assert!(rig.status().effective_epoch >= status.placement_epoch);
}

#[test]
fn an_outage_of_the_authority_replaces_no_relay_and_time_catches_up() {
    let mut rig = network(2);
    let epoch = rig.status().placement_epoch;
    for restarts in [false, true] {
        rig.now = rig.now + seconds(90);
        if restarts {
            // The relays were running, so no lease from before the outage is still unread.
            rig.wires.frames.clear();
            rig.take_over(Some(&rig.backup()));
        }
        (rig.relays[0].silent, rig.relays[1].silent) = (true, true);
        rig.run(seconds(20));
        (rig.relays[0].silent, rig.relays[1].silent) = (false, false);
        rig.await_ready();
        // With only relays to go by, the late bound is 3 s and 1% of the outage out, and loses 1 s in 100.
        for _ in 0..if restarts { 600 } else { 0 } {
            let time = rig.status().time;
            assert!((time.early..=time.late).contains(&rig.true_time()));
            rig.run(seconds(1));
        }
        let status = rig.status();
        assert_eq!(status.placement_epoch, epoch);
        assert!((status.time.early..=status.time.late).contains(&rig.true_time()));
        assert!(status.time.late - status.time.early < Duration::from_millis(300));
    }
}

#[test]
fn a_large_step_of_the_wall_clocks_waits_for_an_operator() {
    let mut rig = network(1);
    rig.wall_skew_ms = 86_400_000;
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(5));
    let checkpoint = rig.relays[0].checkpoint();
    assert!(checkpoint.time_early <= rig.true_time().0 && checkpoint.time_late < rig.true_time().0 + 5_000);
    assert!(rig.has_problem("time_step"));
    let now = rig.true_time();
    assert_eq!(rig.ask(Request::ConfirmClocks { now }).unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(rig.ask(Request::ConfirmClocks { now: now + seconds(86_400) }), Ok(Response::Done));
    rig.run(seconds(1));
    assert!(rig.relays[0].checkpoint().time_early > rig.true_time().0 + 86_390_000);
    assert!(!rig.has_problem("time_step"));
}

#[test]
fn what_is_granted_while_the_wall_clocks_are_ahead_lasts_no_longer_than_was_asked() {
    let mut rig = network(1);
    rig.wall_skew_ms = 1_800_000;
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(5));
    assert!(rig.has_problem("time_step"));

    let grant = rig.grant(&[("a", "b")]).changes[0].expires_at;
    let devices = AddDevices { invite_valid_ms: Some(DAY_MS), ..device_rows("m", &["c"]) };
    let invite = ask!(rig, Request::AddDevices(devices) => DevicesAdded).invites[0].expires_at;
    let operator = AddOperator {
        name: "second".into(),
        key: rig.new_key(),
        role: Role::Admin,
        valid_ms: DAY_MS,
        missions: Vec::new(),
    };
    let key = ask!(rig, Request::AddOperator(operator) => Operator).expires_at.unwrap();
    for end in [grant, invite, key] {
        assert!((seconds(86_395)..=seconds(86_400)).contains(&(end - rig.true_time())), "{end:?}");
    }
}

#[test]
fn a_confirmation_moves_the_early_bound_no_further_than_the_operators_own_clock() {
    let mut rig = network(1);
    rig.wall_skew_ms = 30_000;
    rig.run(seconds(1));
    assert_eq!(
        rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap_err().kind,
        ErrorKind::Refused
    );
    rig.wall_skew_ms = 1_500;
    rig.run(seconds(1));
    assert_eq!(rig.ask(Request::ConfirmClocks { now: rig.true_time() }), Ok(Response::Done));
    assert!(rig.status().time.early < rig.true_time() + Duration::from_millis(20));
}

#[test]
fn a_relay_gets_a_whole_placement_only_when_it_has_missed_one() {
    let mut rig = network(4);
    let (epoch, before) = (rig.status().placement_epoch, rig.relays[1].whole_placements);
    rig.take_over(Some(&rig.backup()));
    rig.await_ready();
    rig.relays[0].silent = true;
    rig.drain("r3");
    rig.run(seconds(30));
    assert!(rig.relays[1].epoch() > epoch);
    assert_eq!(rig.relays[1].whole_placements, before);

    rig.take_over(Some(&rig.backup()));
    rig.relays[0].lease_link = None;
    rig.relays[0].silent = false;
    rig.await_ready();
    assert_eq!(rig.relays[0].whole_placements, before + 1);
    assert_eq!(rig.relays[0].epoch(), rig.relays[1].epoch());
}

#[test]
fn garbage_costs_only_its_own_link() {
    let mut rig = network(1);
    let keys = [rig.new_key(), rig.relays[0].key.public(), rig.operator];
    for round in 0..3_000 {
        let link = rig.open(Service::ALL[round % 5], keys[round / 5 % 3]);
        let frame = rig.entropy.bytes::<48>()[..round % 49].to_vec();
        rig.deliver(link, frame);
        rig.step();
        rig.authority.closed(&mut rig.wires, rig.now, link);
    }
    rig.await_ready();
    let number = rig.revoke(device("a"));
    assert!(rig.await_commit(number) < seconds(1));
    assert_eq!(rig.relays[0].revocation(1).measures[0].kind(), pb::MeasureKind::RevokeDevice);
}

#[test]
fn a_late_hello_from_an_earlier_boot_does_not_unsay_what_a_relay_has_saved() {
    let mut rig = network(1);
    let mut earlier = rig.relays[0].clone();
    rig.relays[0].restart();
    rig.run(seconds(1));
    rig.relays[2].silent = true;
    let number = rig.revoke(device("a"));
    rig.run(seconds(1));
    let link = rig.open(Service::Lease, earlier.key.public());
    earlier.outbox.clear();
    earlier.greet(rig.now);
    earlier.outbox.into_iter().for_each(|(_, frame)| rig.deliver(link, frame));
    rig.await_commit(number);
}

#[test]
fn a_restored_log_does_not_wait_for_witnesses_that_left_in_placements_that_it_has_lost() {
    let mut rig = network(1);
    let backup = rig.backup();
    rig.add_relays(1);
    rig.run(seconds(2));
    for name in ["r0", "r1", "r2"] {
        rig.drain(name);
        rig.run(seconds(60));
        ask!(rig, Request::ChangeRelay { name: name.into(), change: RelayChange::Remove } => Relay);
    }
    rig.relays[..3].iter_mut().for_each(|relay| relay.silent = true);
    // A silent holder keeps the newest placement from taking effect before the restore.
    rig.relays[3].silent = true;
    rig.add_relays(1);
    rig.run(seconds(2));
    assert!(rig.relays[4].checkpoint().effective_epoch < rig.relays[4].epoch());
    rig.take_over_in_place(Some(&backup));
    rig.relays[3].restart();
    rig.relays[3].silent = false;
    rig.run(seconds(15));
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
}

/// Reports that have waited in its sockets look fresh, and another node may have taken over.
#[test]
fn a_leader_that_wakes_from_a_pause_calls_nothing_ready_until_it_has_logged_again() {
    let mut rig = network(1);
    rig.run(seconds(3));
    assert!(rig.status().ready);
    (rig.now, rig.stuck) = (rig.now + seconds(5), true);
    rig.step();
    assert!(!rig.status().ready);
    rig.stuck = false;
    rig.run(seconds(3));
    assert!(rig.status().ready);
}

#[test]
fn a_stolen_phones_commit_waits_for_no_other_revocations_cards() {
    let mut rig = network(1);
    let names = Vec::from_iter((0..5_000).map(|number| format!("phone-{number}")));
    rig.add_devices("crowd", &Vec::from_iter(names.iter().map(String::as_str)));
    let large = rig.revoke(postern_admin::Target::Mission { line: 0, name: "crowd".into() });
    let single = rig.revoke(device("a"));
    rig.await_commit(single);
    for relay in &rig.relays {
        assert!(phones_with_word(relay) < names.len() / 2);
    }
    assert_eq!(rig.revocation(large, Duration::ZERO).state, CommitState::Pending);
    assert!(rig.await_commit(large) < seconds(1));
    for relay in &rig.relays {
        assert_eq!(phones_with_word(relay), names.len() + 1);
        assert!(relay.revoked_cards.len() < 100, "leases wait behind these");
    }
}

/// Returns the number of the revocation.
fn revoke_a_crowd(fault: impl FnOnce(&mut Rig)) -> (Rig, u64) {
    let mut rig = network(1);
    let names = Vec::from_iter((0..200).map(|number| format!("phone-{number}")));
    rig.add_devices("crowd", &Vec::from_iter(names.iter().map(String::as_str)));
    rig.run(seconds(1));
    fault(&mut rig);
    let number = rig.revoke(postern_admin::Target::Mission { line: 0, name: "crowd".into() });
    (rig, number)
}

#[test]
fn a_revocation_of_many_phones_is_not_called_committed_before_slow_feeds_have_brought_the_cards() {
    let (mut rig, number) = revoke_a_crowd(|rig| rig.relays.iter_mut().for_each(|it| it.is_feed_slow = true));
    assert_eq!(rig.revocation(number, seconds(25)).state, CommitState::Pending);
    rig.elect();
    assert_eq!(rig.revocation(number, seconds(15)).state, CommitState::Pending);
    rig.relays[..2].iter_mut().for_each(|it| it.is_feed_slow = false);
    assert!(rig.await_commit(number) < seconds(1));
    assert!(rig.relays[..2].iter().all(|relay| phones_with_word(relay) == 200));
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.relays.iter_mut().for_each(|it| it.is_feed_slow = true);
    rig.run(seconds(3));
    assert_eq!(rig.revocation(number, Duration::ZERO).state, CommitState::Committed);
}

#[test]
fn full_disks_hold_a_revocation_of_many_phones_up_for_one_lease() {
    let (mut rig, number) =
        revoke_a_crowd(|rig| rig.relays.iter_mut().for_each(|it| it.lacks_room_for_papers = true));
    assert!(rig.await_commit(number) < LEASE_WAIT_OUT + seconds(1));
    assert!(rig.relays.iter().all(|relay| phones_with_word(relay) == 200));
}
