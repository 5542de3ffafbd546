//! The `postern-fleet` command against real nodes.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use postern_cluster::{Cluster, Plan, reserve_address};
use postern_faults::Freezer;
use postern_fleet::{Options, Run};
use postern_history::Event;
use postern_workload::{Builder, FaultAction, HostileMode, Layout};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const FLEET: &str = env!("CARGO_BIN_EXE_postern-fleet");

fn postern() -> PathBuf {
    let program = Path::new(FLEET).with_file_name("postern");
    assert!(program.exists(), "test the whole workspace, or run `cargo build -p postern` first");
    program
}

fn start(dir: &Path, arguments: &str) -> Child {
    let mut command = Command::new(FLEET);
    command.current_dir(dir).arg("--json").args(arguments.split(' ')).stdout(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn answer(child: Child, code: i32) -> Value {
    let output = child.wait_with_output().unwrap();
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        output.status.code(),
        Some(code),
        "{} {}",
        answer["warnings"],
        answer.get("check").unwrap_or(&answer)
    );
    answer
}

fn history(dir: &Path) -> Vec<Event> {
    let files = postern_cluster::files_under(dir).unwrap();
    let text: String = files.iter().map(|file| std::fs::read_to_string(file).unwrap()).collect();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn smoke_keeps_every_promise_and_a_planted_handover_is_caught() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    answer(start(dir, "generate smoke work"), 0);
    let report = answer(start(dir, "run work --out out --threads 2"), 0);
    assert_eq!(report["warnings"], serde_json::json!([]));

    // Recording handovers is what gives the revocation check its teeth.
    let history = history(&dir.join("out/history"));
    let committed = history.iter().find_map(|event| match event {
        Event::RevokeCommitted { at, subjects, .. } if !subjects.devices.is_empty() => Some(*at),
        _ => None,
    });
    let stolen =
        history.iter().find(|event| matches!(event, Event::Handed { device, .. } if device == "staller"));
    let mut planted =
        serde_json::to_value(stolen.expect("the stalled reader got something in time")).unwrap();
    planted["at"] = (committed.unwrap() + 1).into();
    std::fs::write(dir.join("out/history/planted.jsonl"), format!("{planted}\n")).unwrap();
    let whole = answer(start(dir, "check out/history"), 1);
    assert_eq!(whole["passed"], false);

    // Checked in parts, each bundle is examined once, and the same breaches are found.
    answer(start(dir, "split out/history --parts 3 --into parts"), 0);
    let check = |part| start(dir, &format!("check parts/{part}")).wait_with_output().unwrap().stdout;
    let parts: [Value; 3] = [0, 1, 2].map(|part| serde_json::from_slice(&check(part)).unwrap());
    assert!(parts.iter().all(|part| part["accepted"] != whole["accepted"]));
    for (index, finding) in whole["findings"].as_array().unwrap().iter().enumerate() {
        let sum =
            |field| parts.iter().map(|part| part["findings"][index][field].as_u64().unwrap()).sum::<u64>();
        assert_eq!(finding["violations"], sum("violations"), "{finding}");
        if !["P6 secrecy", "P7 caught up", "progress"].contains(&finding["check"].as_str().unwrap()) {
            assert_eq!(finding["examined"], sum("examined"), "{finding}");
        }
    }
}

#[test]
fn so_does_smoke_on_the_store_of_real_phones() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    answer(start(dir, "generate smoke work"), 0);
    let report = answer(start(dir, "run work --out out --threads 2 --sqlite --keep-data"), 0);
    assert_eq!(report["warnings"], serde_json::json!([]));
    let files = postern_cluster::files_under(&dir.join("out/devices")).unwrap();
    // Ten devices, and one's backup.
    assert_eq!(files.iter().filter(|file| file.ends_with("device.db")).count(), 11);
}

#[test]
fn a_driver_that_stood_still_says_so_and_a_late_date_is_not_excused() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("starved", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("main").online(&["a", "b"]).send("a", &["b"], 100, 1).settle(60);
    work.fault(FaultAction::Heal, "relay:north:0").at(5_000).settle(60);
    work.finish().unwrap();
    let mut command = Command::new(FLEET);
    command.current_dir(dir).args(["--json", "run", "work", "--out", "out"]);
    let mut driver = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(driver.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("heal")));
    let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", driver.id())).unwrap();
    let program = Path::new(FLEET).canonicalize().unwrap();
    let is_worker = |pid: &&str| std::fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it == program);
    let worker =
        Pid::from_raw(children.split_whitespace().find(is_worker).unwrap().parse().unwrap()).unwrap();
    kill_process(worker, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    let paused_at = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    std::thread::sleep(Duration::from_millis(500));
    kill_process(worker, Signal::CONT).unwrap();
    answer(driver, 0);

    let history = history(&dir.join("out/history"));
    let is_pause =
        |event: &Event| matches!(event, Event::Unwatched { at, since } if (*since..*at).contains(&paused_at));
    assert!(history.iter().any(is_pause));
    let planted = serde_json::json!({
        "ev": "handed", "at": paused_at, "device": "b", "from": "nobody", "relay": "relay:north:0", "asked_at": 0,
    });
    std::fs::write(dir.join("out/history/planted.jsonl"), format!("{planted}\n")).unwrap();
    let findings = answer(start(dir, "check out/history"), 1)["findings"].to_string();
    assert!(findings.contains("a driver was not watching"), "{findings}");
}

#[test]
fn a_bad_line_stops_the_run_before_it_starts() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    answer(start(dir, "generate smoke work"), 0);
    std::fs::write(dir.join("work/events.jsonl"), "\n{\"op\":\"online\",\"t\":0,\"devices\":[\"nobody\"]}\n")
        .unwrap();
    let error = answer(start(dir, "run work --out out"), 2);
    assert!(error["error"].as_str().unwrap().contains("line 2: device \"nobody\""), "{error}");
    assert!(!dir.join("out").exists());
}

#[test]
fn senders_that_restart_after_every_three_bundles_keep_every_promise() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("restarts", 1, 1)).unwrap();
    work.mission("m", &["a", "b", "c"]).untimed_phase("fill").send("a", &["b", "c"], 100, 12);
    work.phase("main").online(&["a", "b"]).settle(60).send("a", &["b"], 100, 1).settle(60);
    work.finish().unwrap();
    let report = answer(start(dir, "run work --out out --restart-after 3"), 0);
    assert_eq!([0, 1].map(|phase| &report["phases"][phase]["restarts"]), [3, 1]);
    assert_eq!(report["check"]["accepted"], 25);
}

#[test]
fn a_run_fails_if_any_settling_timed_out() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("unsettled", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("main").fault(FaultAction::Kill, "all");
    work.at(1_000).online(&["a"]).send("a", &["b"], 100, 1).settle(1);
    work.finish().unwrap();
    let report = answer(start(dir, "run work --out out"), 1);
    assert_eq!(report["phases"][0]["waits"][0]["timed_out"], true);
    assert_eq!(report["check"]["accepted"], 1);
}

#[test]
fn a_run_fails_if_a_worker_panicked() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("panicky", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("main").online(&["a", "b"]).send("a", &["b"], 100, 1).settle(60);
    work.finish().unwrap();
    std::fs::write(dir.join("words"), "\nthread 'main' (7) panicked at src/lib.rs:1:1:\nasked to\n").unwrap();
    let (words, real) = (dir.join("words"), postern());
    let script =
        format!("#!/bin/sh\n[ \"$1 $2\" = 'relay run' ] && cat {words:?} >&2\nexec {real:?} \"$@\"\n");
    std::fs::write(dir.join("postern"), script).unwrap();
    assert!(Command::new("chmod").arg("+x").arg(dir.join("postern")).status().unwrap().success());

    let report = answer(start(dir, &format!("run work --out out --postern {}/postern", dir.display())), 1);
    let warning = report["warnings"][0].as_str().unwrap();
    assert!(warning.starts_with("relay-north-0 panicked at ") && warning.ends_with("asked to"), "{warning}");
    assert_eq!(report["phases"][0]["waits"][0]["timed_out"], false);
}

#[test]
#[ignore = "needs root, to make a cgroup"]
fn a_relay_that_is_paused_by_cgroup_hands_a_stalling_thief_nothing_late() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("frozen", 1, 1)).unwrap();
    work.mission("m", &["a", "b", "thief"]).untimed_phase("fill").send("a", &["b", "thief"], 100_000, 100);
    work.phase("main").hostile(&["thief"], HostileMode::Stall).online(&["b", "thief"]);
    work.at(3_000).fault(FaultAction::Pause, "relay:north:0").at(3_500).revoke_devices(&["thief"]);
    work.at(17_000).fault(FaultAction::Resume, "relay:north:0").settle(60);
    work.fault(FaultAction::Pause, "relay:south:0").fault(FaultAction::Kill, "relay:south:0");
    work.finish().unwrap();
    let freezer = if Freezer::CgroupV1.is_mounted() { "cgroup-v1" } else { "cgroup-v2" };
    answer(start(dir, &format!("run work --out out --pause-by {freezer}")), 0);
    let is_stolen = |event: &Event| matches!(event, Event::Handed { device, .. } if device == "thief");
    assert!(history(&dir.join("out/history")).iter().any(is_stolen));
}

#[test]
fn a_file_that_its_restored_sender_has_forgotten_ends_once_that_sender_is_back() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("orphan", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("connect").slow_link(&["a"], 512, 0).online(&["a", "b"]).settle(60);
    // The file would take a minute and a half.
    work.phase("main").fault(FaultAction::Snapshot, "device:a").send_file("a", &["b"], 6_000_000);
    work.at(2_000).fault(FaultAction::Rollback, "device:a").settle(60);
    work.phase("back").fault(FaultAction::Start, "device:a").online(&["a"]).settle(60);
    work.finish().unwrap();
    answer(start(dir, "run work --out out"), 0);
    let is_end = |it: &Event| matches!(it, Event::Skipped { device, reason, .. } if device == "b" && reason == "damaged");
    assert!(history(&dir.join("out/history")).iter().any(is_end));
}

#[test]
fn three_shares_drive_a_running_cluster_and_their_histories_check_together() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("shares", 1, 1)).unwrap();
    work.mission("m", &["a", "b", "c", "d", "thief"]).untimed_phase("fill").send(
        "a",
        &["b", "c", "thief"],
        9_000,
        40,
    );
    work.phase("main").hostile(&["thief"], HostileMode::Stall).online(&["b", "c", "thief"]).send(
        "b",
        &["c", "d"],
        50,
        5,
    );
    work.at(500).revoke_devices(&["thief"]).fault(FaultAction::Kill, "relay:north:0").settle(60);
    work.finish().unwrap();
    let cluster = Cluster::launch(&dir.join("cluster"), &Plan::new(postern())).unwrap();

    let meet = reserve_address().unwrap();
    let share = |index| {
        start(
            dir,
            &format!("run work --out out/{index} --admin cluster/admin.toml --share {index}/3 --meet {meet}"),
        )
    };
    let reports = [share(0), share(1), share(2)].map(|share| answer(share, 0));
    assert!(reports[0]["warnings"][0].as_str().unwrap().starts_with("skipped kill relay:north:0"));
    assert!(reports.iter().all(|it| it["phases"][1]["started_at"] == reports[0]["phases"][1]["started_at"]));
    let by_zone = &reports[0]["phases"][0]["accept_by_zone"];
    assert_eq!(
        ["north", "south", "west"].map(|zone| &by_zone[zone]["count"]),
        [120, 0, 0],
        "a is in the north"
    );
    let delivered =
        reports[0]["phases"].as_array().unwrap().iter().map(|phase| phase["delivered"].as_u64().unwrap());
    assert_eq!(delivered.sum::<u64>(), 90);
    answer(start(dir, &format!("search {} --into out/search.jsonl", cluster.dir().display())), 0);
    assert_eq!(answer(start(dir, "check out --clock-error 1ms"), 0)["accepted"], 130);
}

#[test]
fn between_distant_zones_an_accept_waits_for_a_second_zone() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("distant", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("connect").online(&["a", "b"]).settle(60);
    work.phase("main").send("a", &["b"], 50, 1).settle(60);
    work.finish().unwrap();
    let report = answer(start(dir, "run work --out out --round-trips 40ms 80ms 120ms"), 0);
    let accept = &report["phases"][1]["accept"];
    assert!(accept["p50_ms"].as_f64().unwrap() >= 40.0, "{accept}");
}

#[test]
fn a_phone_is_served_in_its_own_zone_and_else_pays_for_the_distance() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("far", 1, 1)).unwrap();
    work.mission("m", &["north", "south", "west"]).untimed_phase("fill").send("north", &["west"], 50, 20);
    work.phase("near").online(&["west"]).settle(60);
    work.phase("death").offline(&["west"]).fault(FaultAction::Kill, "relay:west:0");
    work.phase("far").online(&["west"]).settle(60);
    work.finish().unwrap();
    let report = answer(start(dir, "run work --out out --round-trips 2ms 120ms 120ms"), 0);
    let (near, far) = (&report["phases"][1], &report["phases"][3]);
    assert_eq!(near["by_relay"]["relay:west:0"]["delivered_bytes"], 1_000, "{near}");
    // One round trip to connect, and one for the call and its answer.
    assert!(far["reconnect"]["p50_ms"].as_f64().unwrap() >= 240.0, "{far}");
}

#[test]
#[ignore = "needs root, and the cpu controller of cgroup v1"]
fn a_throttle_outlasts_a_restart_and_ends_with_the_run() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, relay) = (dir.path(), "relay:north:0");
    let mut work = Builder::create(&dir.join("work"), Layout::new("throttled", 1, 1)).unwrap();
    work.mission("m", &["a", "b"]).phase("slow").throttle(relay, 0.5, Some(0.2)).online(&["a", "b"]);
    work.phase("restart").fault(FaultAction::Kill, relay).fault(FaultAction::Start, relay);
    work.phase("quick").fault(FaultAction::Unthrottle, relay);
    work.phase("again").throttle("all", 0.5, None).send("a", &["b"], 50, 5).settle(60);
    let work = work.finish().unwrap();
    let mut run = Run::start(&work, Options::new(dir.join("out"), postern())).unwrap();
    let cluster = run.cluster();
    let cgroups =
        |zone| std::fs::read_to_string(format!("/proc/{}/cgroup", cluster.relay(zone, 0).unwrap().pid));
    for (until, is_held) in [("restart", true), ("quick", true), ("again", false)] {
        run.play_until(until).unwrap();
        assert_eq!(cgroups("north").unwrap() != cgroups("south").unwrap(), is_held, "before {until}");
    }
    let outcome = run.finish().unwrap();
    outcome.assert_passed();
    let last_fault = outcome.history().unwrap().into_iter().rfind(|it| matches!(it, Event::Fault { .. }));
    assert!(matches!(last_fault, Some(Event::Fault { action, .. }) if action == "unthrottle"));
}

/// The proxy answers each connect at once, and the chunk takes over a minute.
#[test]
fn phones_that_come_from_a_fast_link_send_and_collect_on_the_slowest() {
    let (dir, _) = (tempfile::tempdir().unwrap(), postern());
    let dir = dir.path();
    let mut work = Builder::create(&dir.join("work"), Layout::new("slowest", 1, 1)).unwrap();
    work.mission("m", &["a", "b", "c"]).phase("fast").online(&["a", "b", "c"]).settle(60);
    work.phase("slow").offline(&["a", "b"]).slow_link(&["a", "b"], 2, 1_800);
    work.send("a", &["c"], 16_000, 1).send("c", &["b"], 200, 20).at(1_000).online(&["a", "b"]).settle(300);
    work.finish().unwrap();
    let report = answer(start(dir, "run work --out out"), 0);
    assert_eq!(report["check"]["accepted"], 21);
}
