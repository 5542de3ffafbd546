//! How custody transfer and failover perform on real processes: `cargo bench -p postern --bench transfer -- NAME`.
//! Each prints one JSON object, and fails if a promise was broken.

#[path = "../tests/changes/scene.rs"]
mod scene;
#[allow(dead_code)]
#[path = "../tests/changes/wiring.rs"]
mod wiring;

use std::collections::{HashMap, HashSet};
use std::process::{Child, Command, ExitCode};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use postern_admin::{
    AddDevices, AddGrants, DeviceRow, DevicesAdded, GrantsAdded, RelayChange, RelayInfo, RelayState, Request,
    Status, WriteOff, WrittenOff,
};
use postern_cluster::{Cluster, Node, Role, ZONES};
use postern_faults::Faults;
use postern_fleet::{Report, Run};
use postern_history::Event as Line;
use postern_proxy::Speed;
use postern_workload::{Event, FaultAction};
use scene::{Scene, await_status, is_at_rest, phase, send};
use serde_json::{Value, json};
use wiring::Wiring;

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
        Some("zone-return") => zone_return(),
        Some("slow-disk") => slow_relay(Duration::ZERO),
        Some("slow-link") => slow_relay(Duration::from_millis(300)),
        Some("failover") => failover(),
        Some("snapshot") => snapshot(),
        _ => {
            eprintln!(
                "name a benchmark: grow, grow-briefly, repair, outage, zone-return, slow-disk, slow-link, failover or snapshot"
            );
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

/// A zone is down for 75 s, and one of its relays returns 5 s before the others.
fn zone_return() -> Value {
    let scene = Scene::new(3, MISSIONS);
    let mut run = scene.start();
    let before = await_status(&run.cluster(), "rest", is_at_rest);
    run.fault(FaultAction::Kill, "zone:west").unwrap();
    scene.under_load(&mut run, "away", RATE, |_| sleep(Duration::from_secs(75)));
    run.fault(FaultAction::Start, "relay:west:0").unwrap();
    scene.under_load(&mut run, "one back", RATE, |_| sleep(Duration::from_secs(5)));
    for target in ["relay:west:1", "relay:west:2"] {
        run.fault(FaultAction::Start, target).unwrap();
    }
    let after =
        scene.under_load(&mut run, "return", RATE, |cluster| await_status(cluster, "rest", is_at_rest));
    let held = |status: &Status| status.relays.iter().map(|relay| relay.partitions).collect::<Vec<_>>();
    json!({"before": held(&before), "after": held(&after), "phases": phases(&finish(run), &["away", "return"])})
}

/// Zones are 40, 80 and 120 ms apart. One northern relay's links are slower by `lag`, or else its fsyncs take
/// 400 ms, as at 20 IOPS. The figures are for senders that never collected from that relay.
fn slow_relay(lag: Duration) -> Value {
    const SLOW: &str = "relay-north-0";
    let scene = Scene::new(3, MISSIONS);
    let mut run = scene.start();
    let _wiring = Wiring::install_where(&run.cluster(), |from, to| {
        let zones = [from, to].map(|node| ZONES.iter().position(|zone| *zone == node.zone).unwrap());
        let apart = [[0, 40, 120], [40, 0, 80], [120, 80, 0]][zones[0]][zones[1]];
        let round_trip = Duration::from_millis(apart) + lag * u32::from(from.name == SLOW || to.name == SLOW);
        let is_wired = from.role == Role::Relay && to.role == Role::Relay && !round_trip.is_zero();
        is_wired.then_some(Speed { kbit_s: None, round_trip })
    });
    scene.under_load(&mut run, "warm", RATE, |_| sleep(QUIET));
    scene.under_load(&mut run, "before", RATE, |_| sleep(QUIET));
    let tracer = lag.is_zero().then(|| delay_fsyncs(&run.cluster().node(SLOW).unwrap()));
    scene.under_load(&mut run, "slow", RATE, |_| sleep(2 * QUIET));
    if let Some(mut tracer) = tracer {
        tracer.kill().and_then(|()| tracer.wait()).unwrap();
    }
    let history = run.history().unwrap();
    finish(run);

    let (mut its_own, mut sent, mut took) = (HashSet::new(), HashMap::new(), HashMap::<_, Vec<_>>::new());
    let mut phase = "";
    for line in &history {
        match line {
            Line::Phase { name, .. } => phase = name,
            Line::Handed { device, relay, .. } if relay == "relay:north:0" => _ = its_own.insert(device),
            Line::Sent { at, id, from, .. } => _ = sent.insert(id, (phase, from, at)),
            _ => {}
        }
    }
    for line in &history {
        if let Line::Accepted { at, id, .. } = line
            && let (phase, from, sent_at) = sent[id]
            && !its_own.contains(from)
        {
            took.entry(phase).or_default().push(at.saturating_sub(*sent_at) / 1_000);
        }
    }
    let figures = ["before", "slow"].map(|phase| {
        let took = took.entry(phase).or_default();
        took.sort_unstable();
        let [p50, p90, p99] = [50, 90, 99].map(|percent| took[took.len() * percent / 100]);
        json!({"phase": phase, "accepts": took.len(), "p50_ms": p50, "p90_ms": p90, "p99_ms": p99})
    });
    json!(figures)
}

/// Needs `strace`, and the right to trace the relay.
fn delay_fsyncs(relay: &Node) -> Child {
    let read = |path: String| std::fs::read_to_string(path).unwrap();
    let worker = read(format!("/proc/{0}/task/{0}/children", relay.pid)).trim().to_string();
    let threads = std::fs::read_dir(format!("/proc/{worker}/task")).unwrap();
    let mut threads = threads.map(|thread| thread.unwrap().file_name().into_string().unwrap());
    let committer =
        threads.find(|thread| read(format!("/proc/{thread}/comm")).trim() == "store-commit").unwrap();
    let delay = ["-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=400000"];
    Command::new("strace").args(delay).args(["-p", &committer]).spawn().unwrap()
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
    let rows = postern_operator::sheet::read_grants(
        format!("from,to,valid_for\n{file}").as_bytes(),
        &Default::default(),
        jiff::Timestamp::now(),
    )
    .unwrap()
    .rows;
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
