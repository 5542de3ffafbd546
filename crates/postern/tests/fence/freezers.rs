//! A relay that is frozen by cgroup, as by `docker pause`. Version 1 of the freezer holds back even SIGKILL.

use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use postern_admin::Action;
use postern_cluster::{Node, toml};
use postern_faults::Freezer;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

use crate::scene::{Scene, eventually};

/// Longer than the kernel waits between two tries at a reader that has dropped what it was sent.
const WATCH: Duration = Duration::from_secs(15);

fn require(freezer: Freezer) {
    assert!(freezer.is_mounted(), "this host has no {freezer:?} freezer: leave this test out");
}

fn leaks_nothing_under(freezer: Freezer) {
    require(freezer);
    let scene = Scene::new(1);
    let north = scene.cluster.relay("north", 0).unwrap();
    let gang = scene.gang(0, std::slice::from_ref(&north));
    sleep(crate::random_span(500));
    let frozen = freezer.freeze(north.pid).unwrap();

    scene.await_commit(scene.restrict(Action::Revoke, gang.devices()));
    gang.assert_gets_nothing_more(|| {
        sleep(WATCH);
        drop(frozen);
        crate::assert_returns_to_service(&north);
    });
}

#[test]
#[ignore = "needs root, and cgroup v1's freezer"]
fn a_relay_that_cannot_be_killed_leaks_nothing() {
    leaks_nothing_under(Freezer::CgroupV1);
}

#[test]
#[ignore = "needs root, and cgroup v2"]
fn nor_does_one_under_the_second_freezer() {
    leaks_nothing_under(Freezer::CgroupV2);
}

/// For the processes that this thread starts.
fn give_up_filtering_packets() {
    remove_capability_from_bounding_set(CapabilitySet::NET_ADMIN).unwrap();
}

#[test]
#[ignore = "needs root, and cgroup v1's freezer"]
fn nor_one_on_loopback_that_may_not_filter_packets() {
    give_up_filtering_packets();
    leaks_nothing_under(Freezer::CgroupV1);
}

#[test]
#[ignore = "needs root, and cgroup v1's freezer"]
fn waiting_bytes_do_not_outlive_their_bundle_in_a_relay_that_cannot_be_killed() {
    nothing_outlives_its_bundle();
}

#[test]
#[ignore = "needs root, and cgroup v1's freezer"]
fn nor_in_one_that_may_not_filter_packets() {
    give_up_filtering_packets();
    nothing_outlives_its_bundle();
}

fn nothing_outlives_its_bundle() {
    require(Freezer::CgroupV1);
    let scene = Scene::empty(1, |_| {});
    let expiry = scene.queue_expiring_orders();
    let sleep_until = |time: SystemTime| sleep(time.duration_since(SystemTime::now()).expect("too late"));
    let north = scene.cluster.relay("north", 0).unwrap();
    let gang = scene.gang(0, std::slice::from_ref(&north));
    sleep_until(expiry - Duration::from_secs(5));
    let frozen = Freezer::CgroupV1.freeze(north.pid).unwrap();
    sleep_until(expiry);
    gang.assert_gets_nothing_more(|| {
        sleep(Duration::from_secs(2));
        drop(frozen);
    });
}

/// A relay that is stopped, and the command that starts it without the capability.
fn unprivileged(scene: &Scene) -> (Node, Command) {
    let north = scene.cluster.relay("north", 0).unwrap();
    scene.cluster.kill(&north.name).unwrap();
    let mut command = Command::new("timeout");
    command.args(["60", "setpriv", "--bounding-set", "-net_admin"]).args(&north.command);
    (north, command)
}

#[test]
#[ignore = "needs root, to drop a capability"]
fn a_relay_that_may_not_filter_packets_serves_on_loopback() {
    let scene = Scene::empty(0, |_| {});
    let (north, mut command) = unprivileged(&scene);
    let mut local = command.spawn().unwrap();
    eventually("it serves on loopback", || crate::scene::get(&north, "/readyz").contains("releasing: yes"));
    kill_process(Pid::from_child(&local), Signal::TERM).unwrap();
    assert!(local.wait().unwrap().success());
}

#[test]
#[ignore = "needs root, and cgroup v1's freezer"]
fn a_relay_that_could_be_frozen_and_may_not_filter_packets_does_not_start() {
    require(Freezer::CgroupV1);
    is_refused_off_loopback(true);
}

#[test]
#[ignore = "needs root, to drop a capability"]
fn by_default_no_relay_that_may_not_filter_packets_starts_off_loopback() {
    is_refused_off_loopback(false);
}

fn is_refused_off_loopback(allow_weak_fence: bool) {
    let scene = Scene::empty(0, |_| {});
    let (north, mut command) = unprivileged(&scene);
    let file = north.data.with_file_name("relay.toml");
    let mut config: toml::Table = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    config.insert("listen".into(), format!("0.0.0.0:{}", north.address.port()).into());
    config.extend(allow_weak_fence.then(|| ("allow_weak_fence".into(), true.into())));
    std::fs::write(&file, config.to_string()).unwrap();
    let refused = command.output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("CAP_NET_ADMIN"), "{said}");
    assert_ne!(said.contains("allow_weak_fence"), allow_weak_fence, "{said}");
}
