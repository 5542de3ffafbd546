//! The log is rolled back, and so is `r1`, one of the two relays that saved a revocation. `r0` has missed it.

use postern_admin::DeviceState;

use super::confirmed::silence;
use crate::requests::device;
use crate::rig::{Rig, seconds};

/// The leader has yet to hear anyone, and `r2` is silent.
fn rolled_back() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a"]);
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
fn relays_that_have_restarted_do_not_outrun_one_that_is_on_its_way() {
    assert_no_lease_until_the_last_relay_is_heard(rolled_back(), 2);
}

#[test]
fn a_power_cut_from_which_one_relay_does_not_return_ends_by_itself() {
    let mut rig = Rig::new(1);
    silence(&mut rig, &[2]);
    rig.relays.iter_mut().for_each(|relay| relay.restart());
    rig.take_over(Some(&rig.backup()));
    rig.run(seconds(5));
    assert!(rig.relays[..2].iter().all(|relay| relay.leased_at.is_some()));
}
