//! Relays that return, restart or are slow, and what that must not cost.

use std::thread::sleep;
use std::time::Duration;

use postern_admin::{CommitState, Request, Restrict, Restricted, Selection, Target};
use postern_cluster::{Cluster, Node, Role};
use postern_placement::REPLACE_AFTER;
use postern_proxy::Speed;
use postern_workload::Event;
use rustix::process::{Pid, Signal, kill_process};

use crate::PATIENCE;
use crate::scene::{Scene, await_status, is_at_rest, send};
use crate::support::*;

#[test]
fn a_zone_that_returns_one_relay_at_a_time_keeps_its_partitions() {
    let scene = Scene::new(3, 24);
    let mut run = scene.start();
    let before = await_status(&run.cluster(), "rest", is_at_rest);
    scene.under_load(&mut run, "away", RATE, |cluster| {
        let west = [0, 1, 2].map(|index| cluster.relay("west", index).unwrap().name);
        west.iter().for_each(|name| cluster.kill(name).unwrap());
        let long = (REPLACE_AFTER + Duration::from_secs(15)).as_millis() as u64;
        await_status(cluster, "the outage", |status| relay(status, &west[0]).silent_ms > Some(long));
        cluster.start(&west[0]).unwrap();
        await_status(cluster, "the first return", |status| relay(status, &west[0]).partitions_whole > 0);
        sleep(Duration::from_secs(5));
        west[1..].iter().for_each(|name| cluster.start(name).unwrap());
        let after = await_status(cluster, "three copies", is_at_rest);
        for name in &west {
            assert_eq!(relay(&after, name).partitions, relay(&before, name).partitions, "{name}");
        }
        let placed = postern(cluster, "audit").into_iter().filter(|entry| entry["action"] == "place");
        assert_eq!(placed.filter(|entry| entry["subject"].as_str().unwrap().contains('+')).count(), 1);
    });
    run.finish().unwrap().assert_passed();
}

/// Revokes the device, and returns the relays that the commit waits for.
fn awaited_by_a_revocation(cluster: &Cluster, device: &str) -> Vec<String> {
    let targets = vec![Target::Device { line: 0, name: device.into() }];
    let selection = Selection { targets, ..Default::default() };
    let restrict = Restrict { request: postern_operator::new_request_id(), selection, ..Default::default() };
    let mut admin = cluster.admin();
    let pending = admin.ask::<Restricted>(Request::Restrict(restrict)).unwrap().revocation.unwrap();
    let awaited = pending.waiting_for.iter().map(|awaited| awaited.relay.clone()).collect();
    assert_ne!(admin.await_commit(pending, PATIENCE, |_| {}).unwrap().state, CommitState::Pending);
    awaited
}

/// Signals the supervisor alone.
fn stop(cluster: &Cluster, node: &Node) {
    let supervisor = Pid::from_raw(cluster.node(&node.name).unwrap().pid as i32).unwrap();
    [Signal::CONT, Signal::TERM].into_iter().for_each(|signal| kill_process(supervisor, signal).unwrap());
    eventually("the stop", || cluster.ended().unwrap().iter().any(|(name, _)| *name == node.name));
}

#[test]
fn no_commit_waits_for_a_relay_that_stopped_cleanly_but_one_does_for_a_frozen_worker() {
    let (cluster, _dir) = idle_cluster();
    let relays: Vec<_> = cluster.nodes().into_iter().filter(|node| node.role == Role::Relay).collect();
    for name in ["north", "south", "west", "last"] {
        postern(&cluster, &format!("device add lost-{name} --mission m"));
    }
    for node in &relays {
        stop(&cluster, node);
        assert!(!awaited_by_a_revocation(&cluster, &format!("lost-{}", node.zone)).contains(&node.name));
        cluster.start(&node.name).unwrap();
        await_ready(node);
    }
    let frozen = &relays[0];
    cluster.pause(&frozen.name).unwrap();
    stop(&cluster, frozen);
    assert!(awaited_by_a_revocation(&cluster, "lost-last").contains(&frozen.name));
}

#[test]
fn nothing_is_forwarded_through_a_relay_with_a_slow_link() {
    const MISSIONS: u64 = 48;
    let scene = Scene::new(2, MISSIONS);
    let mut run = scene.start();
    let cluster = run.cluster();
    let [quick, slow] = [0, 1].map(|index| cluster.relay("north", index).unwrap());
    let speed = Speed { kbit_s: None, round_trip: Duration::from_millis(600) };
    let wiring = Wiring::install_where(&cluster, |from, to| {
        (from.role == to.role && [&from.name, &to.name].contains(&&slow.name)).then_some(speed)
    });
    // Whether a round of 1 KiB bundles, a quarter of which would go this way, has gone another.
    eventually("a way round", || {
        let before = wiring.bytes_between(&quick, &slow);
        let sends = (0..MISSIONS).map(|mission| send(0, mission, 'a', "c", 20));
        run.play_events(sends.chain([Event::Settle { timeout_s: PATIENCE.as_secs() }])).unwrap();
        wiring.bytes_between(&quick, &slow) - before < 10 << 10
    });
    run.finish().unwrap().assert_passed();
}
