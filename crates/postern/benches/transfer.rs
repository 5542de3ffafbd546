//! How custody transfer and failover perform on real processes: `cargo bench -p postern --bench transfer -- NAME`.
//! Each prints one JSON object, and fails if a promise was broken.

#[path = "../tests/changes/scene.rs"]
mod scene;

use std::process::ExitCode;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use postern_admin::{
    AddDevices, AddGrants, DeviceRow, DevicesAdded, GrantsAdded, RelayChange, RelayInfo, RelayState, Request,
    Status, WriteOff, WrittenOff,
};
use postern_cluster::{Cluster, ZONES};
use postern_faults::Faults;
use postern_fleet::{Report, Run};
use postern_workload::{Event, FaultAction};
use scene::{Scene, await_status, is_at_rest, phase, send};
use serde_json::{Value, json};

const MISSIONS: u64 = 1_000;
/// Bundles a second.
const RATE: u64 = 2_000;
const QUIET: Duration = Duration::from_secs(15);
/// Growing to 30 relays alone takes three minutes.
const PATIENCE: Duration = Duration::from_secs(420);

fn main() -> ExitCode {
    let figures = match std::env::args().nth(1).as_deref() {
        Some("grow") => grow(8),
        Some("grow-briefly") => grow(1),
        Some("repair") => repair(),
        Some("outage") => outage(),
        Some("failover") => failover(),
        Some("snapshot") => snapshot(),
        _ => {
            eprintln!("name a benchmark: grow, grow-briefly, repair, outage, failover or snapshot");
            return ExitCode::from(2);
        }
    };
    println!("{figures}");
    ExitCode::SUCCESS
}

/// From 6 relays to `added` more in each zone and back, with 200,000 bundles queued.
fn grow(added: usize) -> Value {
    let scene = Scene::new(2, MISSIONS);
    let mut run = scene.start();
    queue(&mut run, 200);
    scene.under_load(&mut run, "quiet", RATE, |_| sleep(QUIET));
    let new = scene.under_load(&mut run, "grow", RATE, |cluster| {
        let add = |zone| (0..added).map(|_| cluster.add_relay(zone).unwrap().name).collect::<Vec<_>>();
        let new = scope(|scope| {
            ZONES.map(|zone| scope.spawn(move || add(zone))).map(|added| added.join().unwrap())
        });
        await_status(cluster, "evening out", |status| {
            let has_share =
                |relay: &RelayInfo| relay.partitions >= status.copies.partitions / (2 + added) * 3 / 4;
            is_at_rest(status) && status.relays.iter().all(has_share)
        });
        new.concat()
    });
    scene.under_load(&mut run, "quiet, grown", RATE, |_| sleep(QUIET));
    scene.under_load(&mut run, "drain", RATE, |cluster| {
        for name in new.iter().cloned() {
            cluster
                .admin()
                .ask::<RelayInfo>(Request::ChangeRelay { name, change: RelayChange::Drain })
                .unwrap();
        }
        let drained =
            |status: &Status| status.relays.iter().filter(|relay| relay.state == RelayState::Drained).count();
        await_status(cluster, "draining", |status| is_at_rest(status) && drained(status) == new.len());
    });
    new.iter().for_each(|name| run.cluster().wipe(name).unwrap());
    phases(&finish(run), &["quiet", "grow", "quiet, grown", "drain"])
}

/// A relay with a million bundles is destroyed and written off, and a new one takes its place.
fn repair() -> Value {
    const VICTIM: &str = "relay-north-0";
    let scene = Scene::new(1, MISSIONS);
    let mut run = scene.start();
    queue(&mut run, 1_000);
    scene.under_load(&mut run, "quiet", RATE, |_| sleep(QUIET));
    let held = run.admin().status().unwrap().relays.into_iter().find(|relay| relay.name == VICTIM).unwrap();
    run.cluster().wipe(VICTIM).unwrap();
    let new = run.cluster().add_relay("north").unwrap().name;
    let is_missed = |relay: &RelayInfo| relay.name == VICTIM && relay.silent_ms > Some(5_000);
    await_status(&run.cluster(), "its absence", |status| status.relays.iter().any(is_missed));
    let copied = scene.under_load(&mut run, "repair", RATE, |cluster| {
        let write_off = WriteOff { relays: vec![VICTIM.into()], ..Default::default() };
        cluster.admin().ask::<WrittenOff>(Request::WriteOff(write_off)).unwrap();
        let is_new = |relay: &RelayInfo| relay.name == new && relay.partitions_whole == held.partitions;
        let status =
            await_status(cluster, "repair", |status| is_at_rest(status) && status.relays.iter().any(is_new));
        status.relays.into_iter().find(is_new).unwrap()
    });
    json!({
        "held": held.bundles,
        "held_bytes": held.bundle_bytes,
        "held_by_replacement": copied.bundles,
        "phases": phases(&finish(run), &["quiet", "repair"]),
    })
}

/// With a zone down, one more relay dies. The longest accept is how long its mailboxes stood still.
fn outage() -> Value {
    let scene = Scene::new(3, MISSIONS);
    let mut run = scene.start();
    scene.under_load(&mut run, "quiet", RATE, |_| sleep(QUIET));
    run.fault(FaultAction::Kill, "zone:west").unwrap();
    scene.under_load(&mut run, "zone down", RATE, |_| sleep(QUIET));
    run.fault(FaultAction::Kill, "relay:north:0").unwrap();
    scene.under_load(&mut run, "one more", RATE, |_| sleep(2 * QUIET));
    phases(&finish(run), &["quiet", "zone down", "one more"])
}

/// From the death of the authority's leader to its successor's first checkpoint, ten times.
fn failover() -> Value {
    let scene = Scene::new(1, MISSIONS);
    let mut run = scene.start();
    let fail_over = |cluster: &Cluster| {
        let before = await_status(cluster, "service", is_at_rest);
        let (leader, began) = (cluster.authority(&before.leader_zone).unwrap().name, Instant::now());
        cluster.kill(&leader).unwrap();
        let first = cluster.admin().status().unwrap();
        let fresh = |relay: &RelayInfo| {
            relay.checkpoint_age_ms.is_some_and(|age| u128::from(age) < began.elapsed().as_millis())
        };
        let elected = began.elapsed().as_millis();
        assert!(first.term > before.term);
        await_status(cluster, "a checkpoint", |status| status.relays.iter().all(fresh));
        let served = began.elapsed().as_millis();
        cluster.start(&leader).unwrap();
        sleep(Duration::from_secs(3));
        json!({"answering_ms": elected, "relays_fresh_ms": served})
    };
    let times = scene.under_load(&mut run, "failover", RATE, |cluster| {
        (0..10).map(|_| fail_over(cluster)).collect::<Vec<_>>()
    });
    json!({"failovers": times, "phases": phases(&finish(run), &["failover"])})
}

/// With five million grants, the leader writes a snapshot and sends it to a wiped follower.
fn snapshot() -> Value {
    let scene = Scene::new(1, 4);
    let run = scene.start();
    let (cluster, mut admin) = (run.cluster(), run.admin());
    admin.set_timeout(PATIENCE);
    let mut add_devices = |numbers: std::ops::Range<u64>| {
        let row =
            |n| DeviceRow { name: format!("d{n}"), mission: format!("x{}", n / 200), ..Default::default() };
        let (request, began) =
            (AddDevices { rows: numbers.map(row).collect(), ..Default::default() }, Instant::now());
        admin.ask::<DevicesAdded>(Request::AddDevices(request)).unwrap();
        began.elapsed().as_secs_f64() * 1e3
    };
    let mut add_device: Vec<_> = (0..200).map(|n| add_devices(n..n + 1)).collect();
    add_device.sort_by(f64::total_cmp);
    add_devices(200..40_000);
    let edges = (0..40_000)
        .flat_map(|from| (1..=125).map(move |step| (from, from / 200 * 200 + (from + step) % 200)));
    let file: String = edges.map(|(from, to)| format!("d{from},d{to},30d\n")).collect();
    let rows =
        postern_operator::sheet::read_grants(format!("from,to,valid_for\n{file}").as_bytes(), None).unwrap();
    let import = watching_checkpoints(&cluster, || {
        admin.ask::<GrantsAdded>(Request::AddGrants(AddGrants { rows, ..Default::default() })).unwrap();
    });
    let mut bytes = 0;
    let backup = watching_checkpoints(&cluster, || bytes = admin.backup().unwrap().len());
    let leader = cluster.leader().unwrap().zone;
    let follower = cluster.authority(ZONES.iter().find(|zone| **zone != leader).unwrap()).unwrap();
    let rejoin = watching_checkpoints(&cluster, || {
        cluster.wipe(&follower.name).unwrap();
        cluster.start(&follower.name).unwrap();
        while !std::fs::read_to_string(&follower.log).unwrap().contains("voting again") {
            sleep(Duration::from_millis(20));
        }
    });
    finish(run);
    json!({
        "add_device_p50_ms": add_device[100], "add_device_p99_ms": add_device[197],
        "snapshot_bytes": bytes, "import": import, "backup": backup, "rejoin": rejoin,
    })
}

/// How long `work` takes, and the longest wait for a new checkpoint meanwhile.
fn watching_checkpoints(cluster: &Cluster, work: impl FnOnce() + Send) -> Value {
    let (mut admin, began) = (cluster.admin(), Instant::now());
    let (mut checkpoint, mut since, mut longest) = (0, began, Duration::ZERO);
    scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            let latest = admin.status().unwrap().checkpoint;
            longest = longest.max(since.elapsed());
            if std::mem::replace(&mut checkpoint, latest) != latest {
                since = Instant::now();
            }
            sleep(Duration::from_millis(20));
        }
    });
    json!({"seconds": began.elapsed().as_secs_f64(), "checkpoint_gap_max_ms": longest.as_millis()})
}

fn queue(run: &mut Run, each: u32) {
    let sends = (0..MISSIONS).map(|mission| send(mission * u64::from(each) / 40, mission, 'a', "c", each));
    let settle = Event::Settle { timeout_s: PATIENCE.as_secs() };
    run.play_events([phase("queue")].into_iter().chain(sends).chain([settle])).unwrap();
}

fn finish(run: Run) -> Report {
    let outcome = run.finish().unwrap();
    outcome.assert_passed();
    outcome.report
}

fn phases(report: &Report, names: &[&str]) -> Value {
    let figures = names.iter().map(|name| {
        let phase = report.phase(name).unwrap();
        json!({
            "phase": name,
            "seconds": phase.seconds.round(),
            "accept": phase.accept,
            "setbacks": phase.setbacks,
            "driver_lag_p99_ms": phase.driver_lag.p99_ms,
        })
    });
    figures.collect()
}
