//! A network that an earlier release made, and the changelog's steps to bring it up to date.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use postern_cluster::{Node, Plan, Role, ZONES};
use postern_faults::Faults;
use postern_history::{Event, Micros, Writer};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Desk, POSTERN, Ran, eventually, text};

/// A node is killed this long into each of its first starts, so some kill falls into its migration.
const KILLS_AFTER_MS: [u64; 14] = [1, 2, 3, 4, 6, 8, 11, 15, 20, 30, 45, 70, 120, 250];

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Release {
    First,
    Second,
    Third,
    Fourth,
    Fifth,
    /// The oldest whose programs talk to the present ones.
    Last,
    Present,
}

pub(super) struct Site {
    pub(super) desk: Desk,
    /// Holds the installed program.
    bin: TempDir,
    installed: Cell<Release>,
    history: RefCell<Option<Writer>>,
    /// A lock on a sample's addresses, which outlasts the nodes.
    _turn: Option<File>,
}

/// Commands that list something, each with what it printed.
pub(super) type Records = Vec<(String, Vec<Value>)>;

impl Release {
    pub(super) fn program(self, name: &str) -> PathBuf {
        let folder = match self {
            Self::First => "../releases/0.1.0",
            Self::Second => "../releases/0.2.0",
            Self::Third => "../releases/0.3.0",
            Self::Fourth => "../releases/0.4.0",
            Self::Fifth => "../releases/0.5.0",
            Self::Last => "../releases/0.6.0",
            Self::Present => ".",
        };
        let program = Path::new(POSTERN).with_file_name(folder).join(name);
        assert!(program.exists(), "run tools/build-releases first");
        program
    }
}

impl Site {
    /// A network of the last release, as [`Desk::with_devices`] makes it.
    pub(super) fn found(devices: &[&str]) -> Self {
        Self::found_on(Release::Last, devices)
    }

    pub(super) fn found_on(release: Release, devices: &[&str]) -> Self {
        let site = Self::new(Desk::bare(), release, Ipv4Addr::LOCALHOST, None);
        site.desk.cluster().start_all().unwrap();
        site.desk.enrol_together(devices);
        site
    }

    /// Makes a network at `host`, or opens the one that the desk has. Nothing runs yet.
    pub(super) fn new(desk: Desk, release: Release, host: Ipv4Addr, turn: Option<File>) -> Self {
        let bin = tempfile::tempdir().unwrap();
        std::fs::copy(release.program("postern"), bin.path().join("postern")).unwrap();
        let desk = desk.with_cluster(&Plan { host, ..Plan::new(bin.path().join("postern")) });
        Self { desk, bin, installed: release.into(), history: RefCell::default(), _turn: turn }
    }

    pub(super) fn installed(&self) -> Release {
        self.installed.get()
    }

    /// That release's program, whichever is installed.
    pub(super) fn command(&self, release: Release, line: &str) -> Command {
        self.desk.command_of(&release.program("postern"), line)
    }

    pub(super) fn run(&self, release: Release, line: &str) -> Ran {
        Ran::of(&mut self.command(release, line))
    }

    pub(super) fn upgrade_live(&self) {
        self.install_live(Release::Present);
    }

    /// The relays one after the other, and then all authority nodes together.
    pub(super) fn install_live(&self, release: Release) {
        let previous = self.install(release);
        for relay in self.nodes(Role::Relay) {
            self.restart_roughly(&[relay]);
            self.await_health_by(previous);
        }
        self.restart_roughly(&self.nodes(Role::Authority));
        self.await_health();
    }

    /// As a package does it where a relay and an authority node share each machine. The first zone's node takes
    /// the lead while the others are still old, and logs what they cannot read.
    pub(super) fn upgrade_by_zone(&self) {
        let cluster = self.desk.cluster();
        let in_zone = |zone| Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.zone == zone));
        self.install(Release::Present);
        self.restart_roughly(&in_zone(ZONES[0]));
        // A restarted node is on the present release, so the old leader only stands still for a while.
        eventually("an old node has met an entry that it cannot read", || {
            let status = self.desk.run("--json status --timeout 3s").objects().pop().unwrap_or_default();
            if let Some(zone) = status["leader_zone"].as_str().filter(|zone| *zone != ZONES[0]) {
                let leader = cluster.authority(zone).unwrap().name;
                cluster.pause(&leader).unwrap();
                self.desk.run("status --timeout 3s");
                cluster.resume(&leader).unwrap();
            }
            !cluster.ended().unwrap().is_empty()
        });
        ZONES[1..].iter().for_each(|zone| self.restart_roughly(&in_zone(zone)));
        self.await_health();
    }

    /// The present program finds every folder as the last program that ran left it.
    pub(super) fn upgrade_stopped(&self) {
        self.kill(Role::Relay);
        self.kill(Role::Authority);
        self.install(Release::Present);
        self.restart_roughly(&self.desk.cluster().nodes());
        self.await_health();
    }

    /// After [`Self::kill`] of the relays.
    pub(super) fn start_relays(&self) {
        self.nodes(Role::Relay).iter().for_each(|node| self.desk.cluster().start(&node.name).unwrap());
        self.await_health();
    }

    /// Does not wait for the authority to open.
    pub(super) fn restore(&self, backup: &str) {
        self.kill(Role::Authority);
        for zone in ZONES {
            self.desk.json(&format!("authority restore {backup} --dir net/authority-{zone}"));
        }
        self.nodes(Role::Authority).iter().for_each(|node| self.desk.cluster().start(&node.name).unwrap());
        if self.installed.get() == Release::Present {
            self.desk.resume_deliveries();
        }
    }

    /// Notes all that the installed release lists for operators.
    pub(super) fn note_records(&self) {
        let mut lines =
            vec!["device list", "grant list", "operator list", "revocation list", "quarantine list", "audit"];
        lines.extend((self.installed.get() > Release::First).then_some("mission list"));
        self.note("records", &self.records_of(&lines));
    }

    /// For a check after the upgrade. It is part of a sample.
    pub(super) fn note(&self, name: &str, fact: &impl Serialize) {
        self.desk.write(&format!("{name}.json"), serde_json::to_vec(fact).unwrap());
    }

    pub(super) fn noted<T: DeserializeOwned>(&self, name: &str) -> T {
        serde_json::from_str(&self.desk.read(&format!("{name}.json"))).unwrap()
    }

    pub(super) fn records_of(&self, lines: &[&str]) -> Records {
        let mut records =
            Records::from_iter(lines.iter().map(|line| (line.to_string(), self.desk.list(line))));
        // Release 0.2.0 printed a leaving's edges after its subject. They are in the list of revocations.
        for row in
            records.iter_mut().flat_map(|(_, rows)| rows).filter(|row| row["action"] == "mission leave")
        {
            row["subject"] = text(&row["subject"]).split(": ").next().into();
        }
        // It also named a broken phone's edges, and their far ends' missions, so a search found people by them.
        for row in records.iter_mut().flat_map(|(_, rows)| rows) {
            if row["summary"].as_str().is_some_and(|it| it.starts_with("revoke 1 device, release")) {
                row["names"] = serde_json::json!({"count": 1, "first": [row["names"]["first"][0]]});
            }
            if row["action"] == "device replace" {
                row["subject"] =
                    text(&row["subject"]).replace(": broken, broken:hq (in harbour, ridge)", "").into();
            }
        }
        records
    }

    /// Every row is still listed, with each of its fields as it was.
    pub(super) fn assert_keeps(&self, records: &Records) {
        for (line, before) in records {
            let now = self.desk.list(line);
            for row in before {
                let is_kept = now.iter().any(|it| includes(it, row));
                assert!(is_kept, "{line} lacks {row} in {}", Value::from(now));
            }
            assert!(line == "audit" || now.len() == before.len(), "{line} has more: {now:#?}");
        }
    }

    pub(super) fn await_health(&self) {
        self.await_health_by(self.installed.get());
    }

    pub(super) fn nodes(&self, role: Role) -> Vec<Node> {
        self.desk.cluster().nodes().into_iter().filter(|node| node.role == role).collect()
    }

    pub(super) fn kill(&self, role: Role) {
        self.nodes(role).iter().for_each(|node| self.desk.cluster().kill(&node.name).unwrap());
    }

    /// Returns the release that it replaces. Running nodes keep that one.
    pub(super) fn install(&self, release: Release) -> Release {
        let program = self.bin.path().join("postern");
        std::fs::remove_file(&program).unwrap();
        std::fs::copy(release.program("postern"), program).unwrap();
        self.installed.replace(release)
    }

    fn await_health_by(&self, release: Release) {
        let mut last = String::new();
        eventually("all is well", || {
            let status = self.run(release, "status");
            let verdict = status.stdout.lines().chain(status.stderr.lines()).next().unwrap_or_default();
            if verdict != last {
                // Shown only if the test fails.
                eprintln!("{verdict}");
                last = verdict.into();
            }
            status.stdout.contains("All is well")
        });
    }

    pub(super) fn restart_roughly(&self, nodes: &[Node]) {
        let cluster = self.desk.cluster();
        let restart = || {
            nodes.iter().for_each(|node| cluster.kill(&node.name).unwrap());
            for action in ["kill", "start"] {
                nodes.iter().for_each(|node| self.record_fault(action, node));
            }
            nodes.iter().for_each(|node| cluster.start(&node.name).unwrap());
        };
        for ms in KILLS_AFTER_MS {
            restart();
            std::thread::sleep(Duration::from_millis(ms));
        }
        restart();
    }

    fn record_fault(&self, action: &str, node: &Node) {
        let Some(history) = &mut *self.history.borrow_mut() else { return };
        let (at, target) = (UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros, node.name.replace('-', ":"));
        let fault: Event =
            Event::Fault { at, t: 0.0, action: action.into(), target, ms: None, cpu: None, to: None };
        history.write(&fault).unwrap();
        history.flush().unwrap();
    }

    /// Adds each restart from now on to a history.
    pub(super) fn record_faults_in(&self, path: &Path) {
        self.history.replace(Some(Writer::create(path).unwrap()));
    }
}

/// A later release may add fields.
fn includes(later: &Value, earlier: &Value) -> bool {
    match earlier {
        Value::Object(fields) => fields.iter().all(|(name, value)| includes(&later[name], value)),
        Value::Array(items) => later.as_array().is_some_and(|now| {
            now.len() == items.len() && now.iter().zip(items).all(|(now, item)| includes(now, item))
        }),
        _ => later == earlier,
    }
}
