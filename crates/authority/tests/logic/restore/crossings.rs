//! Restores that cross wrong clocks, late relays and half-done steps.

use postern_admin::*;
use postern_authority::Snapshot;
use postern_wire::RequestId;

use super::confirmed::silence;
use super::network;
use crate::relay::Relay;
use crate::requests::{ask, device};
use crate::rig::{Rig, seconds};

fn restrict(rig: &mut Rig, action: Action, name: &str) {
    let restrict = rig.restriction(action, vec![device(name)]);
    ask!(rig, Request::Restrict(restrict) => Restricted);
}

/// Every clock is that far ahead. The relays boot, and the authority goes back to an old folder.
fn boot(rig: &mut Rig, folder: &[u8], skew_ms: i64, silent: usize) {
    rig.wall_skew_ms = skew_ms;
    rig.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = skew_ms);
    rig.relays.iter_mut().for_each(Relay::restart);
    silence(rig, &[silent]);
    rig.roll_back_unawares(folder);
    rig.run(seconds(5));
}

/// Only the last relay, which is away, has met a leader whose numbers were half an hour ahead. It has `b` as number 1.
fn lose_a_leader_with_a_fast_clock() -> Rig {
    let mut rig = network();
    // The second relay answers that leader, and gets nothing from it.
    let (folder, second) = (rig.backup(), rig.relays[1].clone());
    boot(&mut rig, &folder, 1_800_000, 0);
    silence(&mut rig, &[0, 1]);
    rig.revoke(device("b"));
    rig.run(seconds(1));
    rig.relays[1] = second;
    boot(&mut rig, &folder, 0, 2);
    rig
}

#[test]
fn a_committed_revocation_keeps_its_number_against_a_leader_whose_clock_was_fast() {
    for is_restored_again in [false, true] {
        let mut rig = lose_a_leader_with_a_fast_clock();
        let folder = rig.backup();
        assert_eq!(rig.revoke(device("c")), 1);
        rig.await_commit(1);
        let request = rig.revocation(1, seconds(1)).request;
        rig.run(seconds(1));
        if is_restored_again {
            rig.take_over(Some(&folder));
        }
        silence(&mut rig, &[]);
        rig.run(seconds(5));
        rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap();
        rig.await_commit(2);
        assert_eq!(rig.revocation(1, seconds(1)).request, request);
    }
}

/// The fast leader reaches one relay. The restore comes before any relay has the card that says what was committed.
#[test]
fn a_committed_revocation_keeps_its_number_though_no_relay_knows_of_the_commit() {
    let mut rig = network();
    let folder = rig.backup();
    let second = rig.relays[1].clone();
    rig.relays[1].misses_leases = true;
    boot(&mut rig, &folder, 1_800_000, 0);
    silence(&mut rig, &[0, 1]);
    rig.revoke(device("b"));
    rig.run(seconds(1));
    rig.relays[1] = second;
    boot(&mut rig, &folder, 0, 2);
    let cards = Vec::from_iter(rig.relays.iter().map(|relay| relay.cards.clone()));
    assert_eq!(rig.revoke(device("c")), 1);
    rig.await_commit(1);
    let request = rig.revocation(1, seconds(1)).request;
    rig.relays.iter_mut().zip(cards).for_each(|(relay, cards)| relay.cards = cards);
    rig.take_over(Some(&folder));
    silence(&mut rig, &[0]);
    rig.run(seconds(5));
    silence(&mut rig, &[]);
    rig.run(seconds(5));
    rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap();
    rig.await_commit(2);
    assert_eq!(rig.revocation(1, seconds(1)).request, request);
}

/// By its time, the resumption is later than all that the next leader signs.
#[test]
fn a_lost_resumption_lifts_nothing_though_its_leaders_clock_was_fast() {
    let mut rig = network();
    restrict(&mut rig, Action::Suspend, "a");
    rig.await_commit(1);
    let folder = rig.backup();
    let second = rig.relays[1].clone();
    rig.relays[1].misses_leases = true;
    boot(&mut rig, &folder, 1_800_000, 0);
    silence(&mut rig, &[0, 1]);
    restrict(&mut rig, Action::Resume, "a");
    rig.run(seconds(1));
    rig.relays[1] = second;
    boot(&mut rig, &folder, 0, 2);
    rig.run(seconds(20));
    rig.take_over(Some(&folder));
    silence(&mut rig, &[0]);
    rig.run(seconds(5));
    silence(&mut rig, &[]);
    rig.run(seconds(5));
    rig.ask(Request::ConfirmClocks { now: rig.true_time() }).unwrap();
    rig.await_commit(2);
    assert_eq!(rig.show("a").device.state, DeviceState::Suspended);
}

#[test]
fn a_high_checkpoint_under_an_earlier_key_closes_the_log_only_once() {
    let mut rig = lose_a_leader_with_a_fast_clock();
    rig.rotate(false);
    rig.run(seconds(1));
    silence(&mut rig, &[]);
    rig.run(seconds(5));
    let audit = ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items;
    assert_eq!(audit.iter().filter(|entry| entry.action == "recovery begins").count(), 1);
    rig.await_ready();
}

#[test]
fn a_lost_resumption_lifts_nothing_though_it_would_be_next_in_the_list() {
    for is_restored_again in [false, true] {
        let mut rig = network();
        restrict(&mut rig, Action::Suspend, "a");
        rig.await_commit(1);
        let folder = rig.backup();
        silence(&mut rig, &[0, 1]);
        restrict(&mut rig, Action::Resume, "a");
        rig.run(seconds(1));
        boot(&mut rig, &folder, 0, 2);
        rig.run(seconds(20));
        assert_eq!(rig.show("a").device.state, DeviceState::Suspended);
        if is_restored_again {
            rig.take_over(Some(&folder));
        }
        silence(&mut rig, &[]);
        rig.run(seconds(2));
        rig.await_commit(2);
        assert_eq!(rig.show("a").device.state, DeviceState::Suspended);
    }
}

#[test]
fn going_on_without_relays_is_not_advised_once_most_are_gone() {
    let mut rig = network();
    let backup = rig.backup();
    rig.add_devices("m", &["late"]);
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    rig.run(seconds(5));
    silence(&mut rig, &[1, 2]);
    rig.run(seconds(10));
    assert!(!rig.advice().unwrap().contains("resume"));
    let refusal = rig
        .ask_as(rig.root.public(), Request::ResumeAuthority { agreed: Some(Resumption::default()) })
        .unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Refused);
}

#[test]
fn an_order_to_go_on_without_relays_does_not_outlast_the_next_restore() {
    let mut rig = network();
    let backup = rig.backup();
    rig.add_devices("m", &["late"]);
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    rig.resume(false);
    let mut resumed = Vec::new();
    Snapshot::read(&rig.backup()[..]).unwrap().into_backup().write(&mut resumed).unwrap();
    rig.follow_advice();
    rig.add_devices("m", &["later"]);
    rig.take_over(Some(&resumed));
    rig.run(seconds(5));
    rig.rotate(false);
    rig.run(seconds(1));
    assert!(rig.has_problem("restoring"), "it neither heard the last relay nor retired the keys");
}

#[test]
fn one_relay_does_not_set_the_time_against_every_wall_clock() {
    let mut rig = network();
    let folder = rig.backup();
    rig.relays[..2].iter_mut().for_each(Relay::restart);
    let (_, carried) = rig.relays[2].checkpoint.as_mut().unwrap();
    [&mut carried.time_early, &mut carried.time_late].into_iter().for_each(|time| *time += 86_400_000);
    silence(&mut rig, &[0]);
    rig.take_over(Some(&folder));
    rig.run(seconds(2));
    assert!(rig.relays[1].checkpoint().time_early <= rig.true_time().0);
}

#[test]
fn a_closed_authority_blames_neither_the_relays_that_it_has_heard_nor_their_copies() {
    let mut rig = network();
    let backup = rig.backup();
    rig.revoke(device("b"));
    rig.await_commit(1);
    silence(&mut rig, &[2]);
    rig.take_over(Some(&backup));
    rig.run(seconds(12));
    let Status { relays, diagnosis, copies, .. } = rig.status();
    let conditions = Vec::from_iter(relays.iter().map(|relay| relay.condition));
    assert_eq!(conditions, [Condition::Stale, Condition::Stale, Condition::Silent]);
    assert!(!copies.known && diagnosis.summary.iter().all(|line| !line.contains("already lost")));
    let pending = rig.revocation(1, seconds(0));
    assert_eq!((pending.awaits_restore, pending.witnesses_missing), (true, 0));
    let write_off = WriteOff { relays: vec!["r2".into()], preview: true, ..Default::default() };
    assert!(ask!(rig, Request::WriteOff(write_off) => WrittenOff).lacks_reports);
}

/// A relay takes a bulletin only if its number is above that of the one it has.
#[test]
fn a_relay_that_is_revoked_during_a_restore_is_in_every_relays_bulletin() {
    let mut rig = Rig::new(2);
    let backup = rig.backup();
    rig.run(seconds(5));
    silence(&mut rig, &[1, 2, 3, 4, 5]);
    _ = rig.ask(Request::RevokeRelay { name: "r5".into(), reason: String::new() });
    rig.run(seconds(1));
    let mut marked = Vec::new();
    Snapshot::read(&backup[..]).unwrap().into_backup().write(&mut marked).unwrap();
    rig.relays.iter_mut().for_each(Relay::restart);
    silence(&mut rig, &[0, 5]);
    rig.take_over(Some(&marked));
    rig.ask(Request::RevokeRelay { name: "r4".into(), reason: String::new() }).unwrap();
    silence(&mut rig, &[4, 5]);
    rig.write_off_as_root("r5").unwrap();
    rig.run(seconds(5));
    assert!(rig.relays[..4].iter().all(|relay| relay.bulletin.revoked_relay_keys.len() == 2));
}

/// Only the last relay has a checkpoint under the key that retires the first. It greets the restored authority, and
/// falls silent when it is asked for everything. All three have `a` resumed and `b` revoked. If it `has_more`, that
/// checkpoint names a revocation that the other two lack, so that only its own list ties theirs to the checkpoint.
fn lose_the_relay_that_vouches_for_a_retired_key(has_more: bool) -> Rig {
    let mut rig = network();
    restrict(&mut rig, Action::Suspend, "a");
    rig.await_commit(1);
    let backup = rig.backup();
    restrict(&mut rig, Action::Resume, "a");
    rig.revoke(device("b"));
    rig.await_commit(3);
    let (retire, saved) = (rig.rotation(true), rig.relays[0].checkpoint.clone());
    rig.relays[..2].iter_mut().for_each(|relay| relay.ignores_rotation = true);
    assert_eq!(rig.ask(retire).unwrap_err().kind, ErrorKind::Unavailable);
    if has_more {
        silence(&mut rig, &[0, 1]);
        rig.revoke(device("c"));
        rig.run(seconds(1));
    }
    for relay in &mut rig.relays[..2] {
        (relay.checkpoint, relay.ignores_rotation, relay.silent) = (saved.clone(), false, true);
    }
    rig.relays.iter_mut().for_each(Relay::restart);
    rig.take_over(Some(&backup));
    rig.run(seconds(1));
    rig.relays[2].dies_when_recalled = true;
    rig.relays[..2].iter_mut().for_each(|relay| relay.silent = false);
    rig.run(seconds(1));
    assert!(rig.relays[2].silent);
    rig
}

#[test]
fn what_a_retired_key_committed_waits_for_the_relay_that_vouches_for_it() {
    let mut rig = lose_the_relay_that_vouches_for_a_retired_key(true);
    rig.relays[2].dies_when_recalled = false;
    rig.relays[2].restart();
    silence(&mut rig, &[]);
    rig.run(seconds(5));
    rig.follow_advice();
    assert_eq!(
        ["a", "b"].map(|name| rig.show(name).device.state),
        [DeviceState::Invited, DeviceState::Revoked]
    );
}

#[test]
fn a_committed_revocation_outlives_the_relay_that_vouches_for_its_retired_key() {
    let mut rig = lose_the_relay_that_vouches_for_a_retired_key(true);
    rig.run(seconds(15));
    rig.write_off_as_root("r2").unwrap();
    assert!(rig.has_problem("restoring"), "the log lacks a key");
    rig.follow_advice();
    assert_eq!(
        ["a", "b"].map(|name| rig.show(name).device.state),
        [DeviceState::Suspended, DeviceState::Revoked]
    );
    assert!(!rig.has_problem("restoring"));
}

#[test]
fn a_checkpoint_in_a_greeting_vouches_for_the_lists_of_other_relays() {
    let mut rig = lose_the_relay_that_vouches_for_a_retired_key(false);
    rig.run(seconds(15));
    rig.follow_advice();
    assert_eq!(
        ["a", "b"].map(|name| rig.show(name).device.state),
        [DeviceState::Invited, DeviceState::Revoked]
    );
}

#[test]
fn a_list_that_vouches_late_brings_a_committed_resumption_back() {
    let mut rig = lose_the_relay_that_vouches_for_a_retired_key(true);
    rig.run(seconds(15));
    rig.relays[2].dies_when_recalled = false;
    rig.relays[2].restart();
    silence(&mut rig, &[]);
    rig.run(seconds(5));
    rig.follow_advice();
    assert_eq!(
        ["a", "b"].map(|name| rig.show(name).device.state),
        [DeviceState::Invited, DeviceState::Revoked]
    );
}

#[test]
fn a_list_that_damage_has_cut_short_voids_no_committed_resumption() {
    let mut rig = network();
    restrict(&mut rig, Action::Suspend, "a");
    let backup = rig.backup();
    restrict(&mut rig, Action::Resume, "a");
    rig.await_commit(2);
    silence(&mut rig, &[1, 2]);
    rig.run(seconds(3));
    rig.relays[0].revocations.truncate(1);
    rig.relays.iter_mut().for_each(Relay::restart);
    silence(&mut rig, &[]);
    rig.take_over(Some(&backup));
    rig.await_ready();
    assert_eq!(rig.show("a").device.state, DeviceState::Invited);
}

/// restore-1622.
#[test]
fn the_repeat_of_a_release_that_a_restore_has_emptied_releases() {
    let mut rig = network();
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    let (folder, request) = (rig.backup(), RequestId(rig.entropy.bytes()));
    let (devices, before) = (vec!["a".into()], rig.true_time());
    let release =
        ReleaseQuarantine { request, devices, before, clocks_were_right: true, ..Default::default() };
    silence(&mut rig, &[0, 1]);
    rig.send(rig.operator, Request::ReleaseQuarantine(release.clone()));
    rig.run(seconds(1));
    boot(&mut rig, &folder, 0, 2);
    rig.run(seconds(20));
    silence(&mut rig, &[]);
    rig.run(seconds(2));
    let mut repeat = || ask!(rig, Request::ReleaseQuarantine(release.clone()) => Restricted);
    let [second, third] = [repeat(), repeat()];
    assert!(third.edges > 0 && third.already == third.edges, "nothing is released");
    assert_eq!([second, third].map(|it| it.revocation.unwrap().number), [number + 2; 2]);
}

/// restore-1623.
#[test]
fn the_repeat_of_a_replacement_whose_new_card_a_restore_has_lost_invites_the_phone() {
    let mut rig = network();
    let (backup, old, request) = (rig.backup(), rig.show("a").device.id, RequestId(rig.entropy.bytes()));
    let (name, reason) = ("a".into(), String::new());
    let replacement = Request::ReplaceDevice { request, name, reason, shown: Some(old), is_broken: false };
    rig.relays.iter_mut().for_each(|it| it.is_feed_slow = true);
    rig.send(rig.operator, replacement.clone());
    rig.run(seconds(1));
    rig.take_over(Some(&backup));
    rig.relays.iter_mut().for_each(|it| (it.is_feed_slow, it.feed_link) = (false, None));
    rig.await_ready();
    assert_eq!(rig.show("a").device.state, DeviceState::Revoked);
    let [second, third] = [(); 2].map(|()| ask!(rig, replacement.clone() => DeviceReplaced));
    assert!(second.grants > 0 && second.invite.id != old);
    assert_eq!((third.invite, third.revocation, rig.status().revocation), (second.invite, 1, 1));
}
