//! The fence, against hostile readers on real sockets: once a revocation is committed, no byte of a bundle
//! reaches the device, whatever it had left waiting in the relay.

mod freezers;
mod full_disk;
mod phone_disk;
mod power_loss;
mod scene;
mod scratch_disk;
mod stuck_disk;
mod thief;
mod workers;

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use postern_admin::Action;
use postern_cluster::{Node, ZONES};
use postern_faults::Faults;
use postern_wire::Entropy;
use postern_wire::limits::LEASE_AGE_MAX;

use scene::{BUNDLES, HOUR, Scene, eventually, get};

#[test]
fn revoking_a_device_or_an_edge_or_suspending_stops_bytes_that_are_waiting() {
    let scene = Scene::new(3);
    let relays = relays(&scene);

    let gang = scene.gang(0, &relays);
    scene.await_commit(scene.restrict(Action::Revoke, gang.devices()));
    gang.assert_gets_nothing_more(|| assert_eq!(scene.collect("c"), ["a"; BUNDLES]));

    let gang = scene.gang(1, &relays);
    let names = gang.names.clone();
    scene.await_commit(scene.restrict(Action::Revoke, gang.edges_from_a()));
    gang.assert_gets_nothing_more(|| {});
    scene.send("c", &names, b"another edge", HOUR);
    names.iter().for_each(|name| assert_eq!(scene.collect(name), ["c"]));

    let gang = scene.gang(2, &relays);
    scene.await_commit(scene.restrict(Action::Suspend, gang.devices()));
    gang.assert_gets_nothing_more(|| {});
}

#[test]
fn either_ends_leaving_stops_a_missions_orders_that_are_waiting() {
    let scene = Scene::empty(2, |_| {});
    scene.queue_mission_orders();

    let gang = scene.gang(0, &relays(&scene));
    scene.leave_mission(gang.names.clone());
    gang.assert_gets_nothing_more(|| assert_eq!(scene.collect("c"), ["a"; BUNDLES]));

    let gang = scene.gang(1, &relays(&scene));
    scene.leave_mission(vec!["a".into()]);
    gang.assert_gets_nothing_more(|| {});
}

#[test]
fn a_bundle_that_only_the_kernel_still_holds_is_stopped_too() {
    let scene = Scene::empty(1, |_| {});
    scene.send("a", &scene.recipients, &[7; 40_000], HOUR);
    let gang = scene.gang(0, &relays(&scene));
    scene.await_commit(scene.restrict(Action::Revoke, gang.edges_from_a()));
    gang.assert_gets_nothing_more(|| {});
}

#[test]
fn a_relay_that_is_frozen_for_15_s_leaks_nothing_and_returns() {
    let scene = Scene::new(1);
    let north = scene.cluster.relay("north", 0).unwrap();
    let gang = scene.gang(0, std::slice::from_ref(&north));
    sleep(random_span(30));
    scene.cluster.pause(&north.name).unwrap();
    let frozen = Instant::now();

    scene.await_commit(scene.restrict(Action::Revoke, gang.devices()));
    gang.assert_gets_nothing_more(|| {
        sleep(Duration::from_secs(15).saturating_sub(frozen.elapsed()));
        scene.cluster.resume(&north.name).unwrap();
        assert_returns_to_service(&north);
    });
    // With another relay gone, C is caught up only if this one does its part.
    scene.cluster.kill(&scene.cluster.relay("south", 0).unwrap().name).unwrap();
    assert_eq!(scene.collect("c"), ["a"; BUNDLES]);
}

/// It wakes with a fresh lease, or with a stale one before the timer has killed it.
#[test]
fn a_relay_that_wakes_from_a_short_freeze_leaks_nothing() {
    let freezes = [random_span(20), random_span(200), random_span(2_000), Duration::from_millis(7_200)];
    let scene = Scene::new(freezes.len());
    let north = scene.cluster.relay("north", 0).unwrap();
    for (gang, freeze) in freezes.into_iter().enumerate() {
        let gang = scene.gang(gang, std::slice::from_ref(&north));
        sleep(random_span(30));
        scene.cluster.pause(&north.name).unwrap();
        let revocation = scene.restrict(Action::Revoke, gang.edges_from_a());
        sleep(freeze);
        scene.cluster.resume(&north.name).unwrap();
        scene.await_commit(revocation);
        gang.assert_gets_nothing_more(|| assert_returns_to_service(&north));
    }
}

#[test]
fn a_relay_that_loses_the_authority_fences_itself_and_is_not_killed() {
    let scene = Scene::new(1);
    let relays = relays(&scene);
    let starts = || relays.iter().map(start_time).collect::<Vec<_>>();
    let (before, gang) = (starts(), scene.gang(0, &relays));
    for zone in ZONES {
        scene.cluster.pause(&scene.cluster.authority(zone).unwrap().name).unwrap();
    }
    sleep(LEASE_AGE_MAX);
    gang.assert_gets_nothing_more(|| {});
    assert_eq!(starts(), before);
}

#[test]
fn waiting_bytes_do_not_outlive_their_bundle_even_in_a_frozen_relay() {
    let scene = Scene::empty(1, |_| {});
    let expiry = scene.queue_expiring_orders();
    let sleep_until = |time: SystemTime| sleep(time.duration_since(SystemTime::now()).expect("too late"));
    let [north, south, _] = relays(&scene);
    let (before, gang) = (start_time(&south), scene.gang(0, &[north.clone(), south.clone()]));
    // A relay that is awake fences up to 2 s early, and this one must be frozen before it can.
    sleep_until(expiry - Duration::from_secs(3));
    scene.cluster.pause(&north.name).unwrap();
    sleep_until(expiry);
    gang.assert_gets_nothing_more(|| {});
    assert_eq!(start_time(&south), before);
}

fn relays(scene: &Scene) -> [Node; 3] {
    ZONES.map(|zone| scene.cluster.relay(zone, 0).unwrap())
}

fn start_time(relay: &Node) -> String {
    get(relay, "/metrics")
        .lines()
        .find(|line| line.starts_with("postern_relay_start_seconds"))
        .unwrap()
        .into()
}

fn assert_returns_to_service(relay: &Node) {
    eventually("the relay is ready and whole", || {
        get(relay, "/readyz") == "accepting: yes\nreleasing: yes\nkeeping_up: yes\n"
            && get(relay, "/metrics").contains("\npostern_relay_partitions_not_whole 0.0\n")
    });
}

fn random_span(milliseconds_max: u64) -> Duration {
    let span = Duration::from_micros(Entropy::from_os().below(milliseconds_max * 1_000));
    println!("drew {span:?}");
    span
}
