//! Every phone reconnects at once, to relays whose disks are cold and capped by the kernel.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use postern_admin::Status;
use postern_cluster::Node;
use postern_history::Event;

use crate::support::*;

const DRAINS: usize = 60;
const BUNDLES: usize = 100;
const BUNDLE_BYTES: u32 = 8_000;
/// Either cap makes the backlog last for 20 s, however its records lie.
const CAPS: [(&str, u64); 2] = [("read_iops", 300), ("read_bps", 2 << 20)];
const BLKIO: &str = "/sys/fs/cgroup/blkio";

/// A group of the kernel's that holds one relay's reads to the caps.
struct Throttle {
    group: PathBuf,
    /// Where each process came from.
    homes: Vec<(u32, PathBuf)>,
}

impl Throttle {
    fn on(relay: &Node) -> Self {
        let group = PathBuf::from(format!("{BLKIO}/postern-overload-{}", relay.pid));
        fs::create_dir(&group).expect("the test needs the kernel's blkio controller");
        let mut throttle = Self { group, homes: Vec::new() };
        for (cap, value) in CAPS {
            let file = throttle.group.join(format!("blkio.throttle.{cap}_device"));
            fs::write(file, format!("{} {value}", disk_of(relay))).unwrap();
        }
        for process in processes(std::slice::from_ref(relay)) {
            let groups = fs::read_to_string(format!("/proc/{process}/cgroup")).unwrap();
            let home = groups.lines().find_map(|line| Some(line.split_once(":blkio:")?.1)).unwrap();
            throttle.homes.push((process, format!("{BLKIO}{home}").into()));
            fs::write(throttle.group.join("cgroup.procs"), process.to_string()).unwrap();
        }
        throttle
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        for (process, home) in &self.homes {
            let _ = fs::write(home.join("cgroup.procs"), process.to_string());
        }
        let _ = fs::remove_dir(&self.group);
    }
}

/// The numbers of the whole disk, since the kernel throttles no partition.
fn disk_of(relay: &Node) -> String {
    let device = fs::metadata(&relay.data).unwrap().dev();
    let block = format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let up = if fs::exists(format!("{block}/partition")).unwrap() { ".." } else { "." };
    fs::read_to_string(format!("{block}/{up}/dev")).expect("the data must be on a block device").trim().into()
}

fn is_keeping_up(relay: &Node) -> bool {
    ureq::get(format!("http://{}/readyz/keeping_up", relay.metrics)).call().is_ok()
}

fn is_saturated(status: &Status) -> bool {
    status.problems.iter().any(|problem| problem.code == "relay_saturated")
}

#[test]
#[ignore = "needs root, to cap the relays' disks"]
fn a_storm_on_slow_disks_costs_time_and_no_progress() {
    let names: Vec<_> = (0..DRAINS).map(|number| format!("away-{number}")).collect();
    let away: Vec<_> = names.iter().map(String::as_str).collect();
    let story = Story::new(|work| {
        for name in &away {
            work.device(name, "relief", "north").initial_grant("b", name, Duration::from_secs(86_400));
        }
        work.untimed_phase("join").online(&away).online(&["b", "c"]).settle(PATIENCE_S).offline(&away);
        work.untimed_phase("fill").send("b", &["a"], 100, 3);
        for name in away.iter().cycle().take(DRAINS * BUNDLES) {
            work.send("b", &[name], BUNDLE_BYTES, 1);
        }
        work.settle(PATIENCE_S).await_repair(PATIENCE_S);
        work.phase("storm").online(&away);
        work.phase("latecomers").online(&["a"]).send("c", &["a"], 100, 1).settle(PATIENCE_S);
        work.untimed_phase("end");
    });
    let (history, report) = story.play(|run| {
        let cluster = run.cluster();
        let relays = relays(&cluster);
        run.play_until("storm").unwrap();
        let before = processes(&relays);
        let _throttles: Vec<_> = relays.iter().map(Throttle::on).collect();
        let chill = || relays.iter().for_each(|relay| postern_fleet::trim_cache(&relay.data, 0.0).unwrap());
        chill();
        thread::scope(|scope| {
            let storm = scope.spawn(|| {
                run.play_until("latecomers").unwrap();
                eventually("/readyz shows it", || !relays.iter().all(is_keeping_up));
                await_status(&cluster, "status shows it", is_saturated);
                run.play_until("end").unwrap();
            });
            while !storm.is_finished() {
                chill();
                thread::sleep(Duration::from_millis(200));
            }
        });
        assert_eq!(processes(&relays), before, "a worker was killed");
        eventually("/readyz recovers", || relays.iter().all(is_keeping_up));
        await_status(&cluster, "status recovers", |status| !is_saturated(status));
    });
    let storm = history.between("storm", "end");
    let (mut done, mut delivered, mut done_at_half, mut done_before_short) = (BTreeSet::new(), 0, 0, DRAINS);
    for event in &storm.0 {
        match event {
            Event::CaughtUp { device, .. } if names.contains(device) => _ = done.insert(device),
            Event::Delivered { device, .. } if device == "a" => done_before_short = done.len(),
            Event::Delivered { .. } => delivered += 1,
            _ => {}
        }
        done_at_half = if delivered == DRAINS * BUNDLES / 2 { done.len() } else { done_at_half };
    }
    assert_eq!((done.len(), delivered), (DRAINS, DRAINS * BUNDLES));
    assert!(done_at_half >= DRAINS / 4, "with half delivered, only {done_at_half} drains were done");
    assert!(done_before_short <= DRAINS * 3 / 4, "a short mailbox waited for {done_before_short} drains");
    // A phone still leaves a relay that a busy test machine has kept off its cores.
    let handed = storm.count(|event| matches!(event, Event::Handed { .. }));
    assert!(handed <= delivered * 11 / 10, "{delivered} bundles were handed over {handed} times");
    let setbacks = ["storm", "latecomers"].map(|phase| &report.phase(phase).unwrap().setbacks);
    assert!(!format!("{setbacks:?}").contains("stale"), "a relay lost its lease: {setbacks:?}");
}
