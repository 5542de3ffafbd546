//! Relays that die, leave and join while the fleet works.

use std::thread::sleep;
use std::time::Duration;

use postern_admin::{Copies, RelayChange, RelayInfo, RelayState, Request, Status};
use postern_cluster::{Cluster, ZONES};
use postern_fleet::Run;
use postern_history::Event as Line;
use postern_placement::REPLACE_AFTER;
use postern_workload::{Event, FaultAction};

use crate::PATIENCE;
use crate::scene::{Scene, await_status, device, is_at_rest, phase, send};
use crate::support::*;

/// The offline devices end up knowing no relay that still exists, and no signing key that is in use.
#[test]
fn every_relay_is_destroyed_and_replaced_zone_by_zone() {
    let scene = Scene::new(2, 24);
    let mut run = scene.start();
    for zone in ZONES {
        scene.under_load(&mut run, zone, RATE, |cluster| {
            let old = [0, 1].map(|index| cluster.relay(zone, index).unwrap().name);
            old.iter().for_each(|name| cluster.wipe(name).unwrap());
            let new = [(); 2].map(|()| cluster.add_relay(zone).unwrap().name);
            await_status(cluster, "their absence", |status| {
                old.iter()
                    .all(|name| !relay(status, name).connected && relay(status, name).silent_ms > Some(5_000))
            });
            let preview = postern(cluster, &format!("relay write-off {} --dry-run", old.join(" ")));
            assert_eq!(preview[0]["partitions_at_risk"], 0);
            postern(cluster, &format!("relay write-off {} --yes", old.join(" ")));
            await_status(cluster, "repair", |status| {
                let held: usize = new.iter().map(|name| relay(status, name).partitions_whole).sum();
                is_at_rest(status) && held == status.copies.partitions
            });
        });
    }
    postern(&run.cluster(), "authority rotate-key --root-key root.key --retire-older");
    run.finish().unwrap().assert_passed();
}

#[test]
fn service_goes_on_with_a_zone_down_and_returns_after_one_more_death() {
    const MISSIONS: u64 = 24;
    let scene = Scene::new(3, MISSIONS);
    let mut run = scene.start();
    run.fault(FaultAction::Kill, "zone:west").unwrap();
    scene.under_load(&mut run, "zone down", RATE, |_| sleep(Duration::from_secs(12)));
    run.play_events([Event::Settle { timeout_s: PATIENCE.as_secs() }]).unwrap();

    run.fault(FaultAction::Kill, "relay:north:0").unwrap();
    let outbox = |run: &postern_fleet::Run| {
        let count = |line: &Line| match line {
            Line::Sent { to, .. } => to.len() as i64,
            Line::Accepted { to, .. } => -(to.len() as i64),
            _ => 0,
        };
        run.history().unwrap().iter().map(count).sum::<i64>()
    };
    scene.under_load(&mut run, "one more", RATE, |cluster| {
        await_status(cluster, "replacement", |status| relay(status, "relay-north-0").partitions == 0);
    });
    run.play_events((0..MISSIONS).map(|mission| send(0, mission, 'a', "b", 1))).unwrap();
    eventually("acceptance of everything, with four relays still dead", || outbox(&run) == 0);

    let outcome = run.finish().unwrap();
    outcome.assert_passed();
    // Timing is the benchmark's to judge. This shows only that the usual minute was not waited for.
    let stalled = outcome.report.phase("one more").unwrap().accept.max_ms;
    assert!(stalled > 5_000.0 && stalled < REPLACE_AFTER.as_millis() as f64, "{stalled} ms");
}

/// The phones that have been offline come for their mail, and leave again once all are caught up.
fn collect(run: &mut Run, name: &str) {
    let devices: Vec<_> = (0..24).map(|mission| device(mission, 'c')).collect();
    let (online, settle) =
        (Event::Online { t: 0, devices: devices.clone() }, Event::Settle { timeout_s: PATIENCE.as_secs() });
    run.play_events([phase(name), online, settle]).unwrap();
    run.play_events([phase("leave"), Event::Offline { t: 0, devices, abrupt: false }]).unwrap();
}

#[track_caller]
fn assert_collected(run: Run, phases: &[&str]) {
    let outcome = run.finish().unwrap();
    println!("{}", outcome.report);
    outcome.assert_passed();
    for phase in phases.iter().map(|name| outcome.report.phase(name).unwrap()) {
        assert_eq!((phase.reconnect.count, phase.reconnects_unfinished), (24, 0), "{phase}");
        assert!(phase.delivered > 0, "{phase}");
    }
}

#[test]
fn with_a_zone_down_the_survivors_lose_their_disks_in_turn() {
    let have_merged =
        |status: &Status| status.problems.iter().any(|it| it.message.contains("may restart one at a time"));
    let scene = Scene::new(1, 24);
    let mut run = scene.start();
    run.fault(FaultAction::Snapshot, "relay:north:0").unwrap();
    run.fault(FaultAction::Kill, "zone:west").unwrap();
    let rounds = [
        ("old disk", FaultAction::Rollback, "relay:north:0"),
        ("empty disk", FaultAction::Wipe, "relay:south:0"),
        ("same disk", FaultAction::Kill, "relay:north:0"),
    ];
    for (name, loss, survivor) in rounds {
        run.play_events((0..24).map(|mission| send(0, mission, 'a', "c", 5))).unwrap();
        scene
            .under_load(&mut run, "zone down", RATE, |cluster| await_status(cluster, "merging", have_merged));
        run.fault(loss, survivor).unwrap();
        await_status(&run.cluster(), "its absence", |status| !have_merged(status));
        run.fault(FaultAction::Start, survivor).unwrap();
        collect(&mut run, name);
    }
    assert_collected(run, &rounds.map(|(name, ..)| name));
}

#[test]
fn after_every_machine_reboots_service_and_commits_need_no_operator() {
    let scene = Scene::new(2, 24);
    let mut run = scene.start();
    run.fault(FaultAction::Kill, "all").unwrap();
    scene.under_load(&mut run, "outage", RATE, |_| sleep(Duration::from_secs(20)));
    // All that a reboot does to a dead node is to void its note of the time.
    for node in run.cluster().nodes() {
        let _ = std::fs::remove_file(node.data.with_file_name("time.toml"));
    }
    run.fault(FaultAction::Start, "all").unwrap();
    let devices = (0..24).map(|mission| device(mission, 'c')).collect();
    let revoke = Event::Revoke { t: 0, devices: Vec::new(), edges: vec![(device(0, 'c'), device(0, 'a'))] };
    let sends = (0..24).map(|mission| send(0, mission, 'a', "b", 1));
    let events = [phase("back"), Event::Online { t: 0, devices }, revoke].into_iter().chain(sends);
    run.play_events(events.chain([Event::Settle { timeout_s: PATIENCE.as_secs() }])).unwrap();
    assert_collected(run, &["back"]);
}

#[test]
fn a_death_during_a_move_needs_no_write_off() {
    let scene = Scene::new(2, 24);
    let mut run = scene.start();
    let change = |cluster: &Cluster, change| {
        let request = Request::ChangeRelay { name: "relay-north-0".into(), change };
        cluster.admin().ask::<RelayInfo>(request).unwrap();
    };
    let dying = ["relay-south-0", "relay-south-1"];
    // The planner starts a move only if it has yet to miss the dead, and on a busy machine it may be too late.
    while scene.under_load(&mut run, "death", RATE, |cluster| {
        dying.iter().for_each(|name| cluster.kill(name).unwrap());
        change(cluster, RelayChange::Drain);
        let is_missed = |status: &Status| relay(status, dying[0]).silent_ms > Some(5_000);
        await_status(cluster, "their absence", is_missed).copies.moving == 0
    }) {
        change(&run.cluster(), RelayChange::Activate);
        dying.iter().for_each(|name| run.cluster().start(name).unwrap());
        await_status(&run.cluster(), "rest", is_at_rest);
    }
    let is_whole = |relay: &RelayInfo| relay.zone == "south" || relay.partitions_whole == relay.partitions;
    await_status(&run.cluster(), "a whole newcomer", |status| status.relays.iter().all(is_whole));
    collect(&mut run, "still dead");
    dying.iter().for_each(|name| run.cluster().start(name).unwrap());
    assert_collected(run, &["still dead"]);
}

#[test]
fn a_dead_relay_is_replaced_unaided_and_one_in_maintenance_is_not() {
    let scene = Scene::new(3, 24);
    let mut run = scene.start();
    scene.under_load(&mut run, "absent", RATE, |cluster| {
        let before = cluster.admin().status().unwrap();
        postern(cluster, "relay maintenance relay-north-0 --for 30m");
        cluster.kill("relay-north-0").unwrap();
        cluster.wipe("relay-north-1").unwrap();
        let kept = relay(&before, "relay-north-0").partitions;
        let after = await_status(cluster, "repair of all but the partitions in maintenance", |status| {
            let Copies { moving, short_of_copies, .. } = status.copies;
            relay(status, "relay-north-1").partitions == 0 && (moving, short_of_copies) == (0, kept)
        });
        assert_eq!(relay(&after, "relay-north-0").partitions, kept);
        cluster.start("relay-north-0").unwrap();
        postern(cluster, "relay activate relay-north-0");
        await_status(cluster, "rest", is_at_rest);
    });
    run.finish().unwrap().assert_passed();
}

#[test]
fn new_relays_take_their_share_and_the_old_are_drained_and_removed() {
    let scene = Scene::new(1, 24);
    let mut run = scene.start();
    scene.under_load(&mut run, "change", RATE, |cluster| {
        let new = ZONES.map(|zone| cluster.add_relay(zone).unwrap().name);
        await_status(cluster, "evening out", |status| {
            is_at_rest(status)
                && new.iter().all(|name| relay(status, name).partitions > status.copies.partitions / 3)
        });
        let early = command(cluster, "relay remove relay-north-0").output().unwrap();
        assert_eq!(early.status.code(), Some(1), "a custodian was removed");
        for old in ZONES.map(|zone| cluster.relay(zone, 0).unwrap().name) {
            let drained = &postern(cluster, &format!("relay drain {old}"))[0];
            assert!(drained["state"] == "drained" && drained["bundles"] == 0, "{drained}");
            postern(cluster, &format!("relay remove {old}"));
            cluster.wipe(&old).unwrap();
        }
    });
    run.finish().unwrap().assert_passed();
}

#[test]
fn a_revoked_relay_that_runs_on_is_shut_out() {
    const HANDED: &str = "relay_handed_total";
    let scene = Scene::new(2, 24);
    let mut run = scene.start();
    let seized = run.cluster().relay("north", 0).unwrap();
    scene.under_load(&mut run, "before", RATE, |_| await_rise(std::slice::from_ref(&seized), HANDED, 20));
    scene.under_load(&mut run, "revoke", RATE, |cluster| {
        postern(cluster, &format!("relay revoke {} --yes", seized.name));
        let status = await_status(cluster, "repair", |status| {
            is_at_rest(status) && relay(status, &seized.name).partitions == 0
        });
        assert_eq!(relay(&status, &seized.name).state, RelayState::Revoked);
        eventually("the end of its lease", || get(&seized, "/readyz/releasing").1.contains("503"));
    });
    scene
        .under_load(&mut run, "after", RATE, |cluster| await_rise(&cluster.nodes(), HANDED, 5 * RATE as u32));
    let outcome = run.finish().unwrap();
    outcome.assert_passed();
    let history = outcome.history().unwrap();
    let by_seized = |line: &Line| matches!(line, Line::Handed { relay, .. } if relay == "relay:north:0");
    let after =
        history.iter().position(|line| matches!(line, Line::Phase { name, .. } if name == "after")).unwrap();
    assert!(history[..after].iter().any(by_seized));
    assert!(!history[after..].iter().any(by_seized));
}
