//! The log is rolled back, and so is `r1`, one of the two relays that saved a revocation. `r0` has missed it.

use postern_admin::{DeviceState, Extent};

use super::confirmed::silence;
use crate::requests::device;
use crate::rig::{Rig, seconds};

/// The leader has yet to hear anyone, and `r2` is silent.
fn rolled_back() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    silence(&mut rig, &[0]);
    let (log, old_relay) = (rig.backup(), rig.relays[1].clone());
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    rig.run(seconds(1));

    rig.relays[1] = old_relay;
    rig.relays[..2].iter_mut().for_each(|relay| relay.restart());
    silence(&mut rig, &[2]);
    rig.take_over(Some(&log));
    rig
}

fn assert_no_lease_until_the_last_relay_is_heard(mut rig: Rig, silent_for: u64) {
    rig.run(seconds(silent_for));
    assert_eq!([rig.relays[0].leased_at, rig.relays[1].leased_at], [None; 2]);
    rig.relays[2].silent = false;
    rig.run(seconds(30));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_some() && relay.revocations.len() == 1));
    assert_eq!(rig.show("a").device.state, DeviceState::Revoked);
}

#[test]
fn a_relay_that_knows_its_disk_to_be_old_is_no_witness() {
    let mut rig = rolled_back();
    rig.relays[1].has_lost_data = true;
    assert_no_lease_until_the_last_relay_is_heard(rig, 60);
}

#[test]
fn a_checkpoint_that_a_peer_has_shown_proves_the_log_old() {
    let mut rig = rolled_back();
    rig.relays[0].peers_checkpoint = rig.relays[2].checkpoint.clone().map(|(signed, _)| signed);
    assert_no_lease_until_the_last_relay_is_heard(rig, 60);
}

#[test]
fn relays_that_have_restarted_do_not_outrun_one_that_is_away() {
    assert_no_lease_until_the_last_relay_is_heard(rolled_back(), 120);
}

#[test]
fn clocks_that_are_behind_do_not_pass_restarted_nodes_for_running_ones() {
    let mut rig = rolled_back();
    let started = rig.now;
    rig.shift_clocks(-60_000);
    for _ in 0..90 {
        rig.tell_uptime(rig.now - started);
        rig.run(seconds(1));
    }
    rig.shift_clocks(0);
    assert_no_lease_until_the_last_relay_is_heard(rig, 1);
}

#[test]
fn a_closed_log_gives_a_committed_number_back_when_its_last_saver_is_heard() {
    for elects in [false, true] {
        let mut rig = rolled_back();
        rig.relays[0].peers_checkpoint = rig.relays[2].checkpoint.clone().map(|(signed, _)| signed);
        let committed = rig.relays[2].revocation(1).request;
        rig.run(seconds(5));
        rig.revoke(device("b"));
        if elects {
            rig.elect();
            rig.run(seconds(5));
        }
        silence(&mut rig, &[]);
        rig.await_ready();
        rig.await_commit(2);
        assert_eq!(rig.relays[0].revocation(1).request, committed, "{elects}");
        assert_eq!(["a", "b"].map(|name| rig.show(name).device.state), [DeviceState::Revoked; 2]);
    }
}

/// The nodes and the first `restarted` relays have restarted, and the last relay is gone.
fn power_cut(restarted: usize) -> Rig {
    let mut rig = Rig::new(1);
    silence(&mut rig, &[2]);
    rig.relays[..restarted].iter_mut().for_each(|relay| relay.restart());
    rig.relays.iter_mut().for_each(|relay| relay.leased_at = None);
    rig.take_over(Some(&rig.backup()));
    rig
}

#[track_caller]
fn assert_leased_soon(mut rig: Rig) {
    rig.run(seconds(2));
    assert!(rig.relays[..2].iter().all(|relay| relay.leased_at.is_some()));
    assert!(!rig.has_problem("blackout"));
}

#[test]
fn a_power_cut_from_which_one_relay_does_not_return_ends_with_its_write_off() {
    let mut rig = power_cut(3);
    rig.run(seconds(120));
    assert!(rig.relays.iter().all(|relay| relay.leased_at.is_none()));
    let status = rig.status();
    assert_eq!((&*status.problems[0].code, status.diagnosis.delivering), ("blackout", Extent::No));
    assert_eq!(status.problems[0].mend.as_deref(), Some("postern relay write-off r2 --root-key FILE"));

    rig.write_off_as_root("r2").unwrap();
    assert_leased_soon(rig);
}

#[test]
fn a_power_cut_ends_by_itself_when_the_last_relay_returns() {
    let mut rig = power_cut(3);
    rig.run(seconds(60));
    silence(&mut rig, &[]);
    assert_leased_soon(rig);
}

#[test]
fn no_dead_relay_is_waited_for_if_the_nodes_or_half_of_the_relays_have_kept_running() {
    assert_leased_soon(power_cut(0));
    let mut rig = Rig::new(1);
    silence(&mut rig, &[2]);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.elect();
    assert_leased_soon(rig);
}
