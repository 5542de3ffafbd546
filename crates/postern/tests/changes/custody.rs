//! Relays that die, leave and join while the fleet works.

use std::thread::sleep;
use std::time::Duration;

use postern_admin::{Copies, RelayState};
use postern_cluster::ZONES;
use postern_history::Event as Line;
use postern_placement::REPLACE_AFTER;
use postern_workload::{Event, FaultAction};

use crate::PATIENCE;
use crate::scene::{Scene, await_status, is_at_rest, send};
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
