use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use postern_cluster::{Cluster, Plan};
use postern_skew::WallClock;
use postern_wire::Time;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const POSTERN: &str = env!("CARGO_BIN_EXE_postern");

/// A folder in which commands run, as the operator of the cluster in its subfolder `net`.
pub(crate) struct Desk {
    cluster: Option<Cluster>,
    dir: TempDir,
    program: PathBuf,
    clock: Option<WallClock>,
}

#[derive(Debug)]
pub(crate) struct Ran {
    pub(crate) code: i32,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

/// A command that keeps running, until this is dropped.
pub(crate) struct Running {
    pub(crate) child: Child,
    stdout: BufReader<ChildStdout>,
}

impl Desk {
    pub(crate) fn bare() -> Self {
        Self { cluster: None, dir: tempfile::tempdir().unwrap(), program: POSTERN.into(), clock: None }
    }

    /// Three relays, and these devices of the mission `red`, joined and allowed to send to each other.
    pub(crate) fn with_devices(names: &[&str]) -> Self {
        let desk = Self::bare().with_cluster(&Plan::new(POSTERN));
        desk.cluster().start_all().unwrap();
        desk.enrol_together(names);
        desk
    }

    /// Makes the cluster or opens it, and starts nothing. The commands are the plan's program too.
    pub(crate) fn with_cluster(self, plan: &Plan) -> Self {
        let cluster = Cluster::create(&self.path("net"), plan).unwrap();
        for (variable, value) in self.clock.iter().flat_map(WallClock::environment) {
            let value = value.to_str().unwrap();
            cluster.nodes().iter().for_each(|node| cluster.set_env(&node.name, variable, value).unwrap());
        }
        Self { cluster: Some(cluster), program: plan.program.clone(), ..self }
    }

    /// For the commands, and for a cluster that is yet to come.
    pub(crate) fn set_clock(&mut self, clock: WallClock) {
        self.clock = Some(clock);
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        self.cluster.as_ref().unwrap()
    }

    pub(crate) fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), contents).unwrap();
    }

    pub(crate) fn write_secret(&self, name: &str, text: &str) {
        postern_net::write_secret(&self.path(name), text.as_bytes()).unwrap();
    }

    pub(crate) fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    pub(crate) fn copy(&self, from: &str, to: &str) {
        Ran::of(Command::new("cp").arg("-a").arg(self.path(from)).arg(self.path(to))).exits(0);
    }

    /// The line is split at spaces.
    pub(crate) fn command(&self, line: &str) -> Command {
        self.command_of(&self.program, line)
    }

    pub(crate) fn command_of(&self, program: &Path, line: &str) -> Command {
        let mut command = Command::new(program);
        command.args(line.split(' ')).current_dir(self.dir.path());
        command.envs(self.clock.iter().flat_map(WallClock::environment));
        command
            .env("POSTERN_ADMIN", "net/admin.toml")
            .env_remove("POSTERN_HOME")
            .env("POSTERN_CONFIRM", "printed");
        command
    }

    pub(crate) fn run(&self, line: &str) -> Ran {
        Ran::of(&mut self.command(line))
    }

    /// Runs it with `--json`, and demands success and one object.
    pub(crate) fn json(&self, line: &str) -> Value {
        self.run(&format!("--json {line}")).exits(0).object()
    }

    pub(crate) fn list(&self, line: &str) -> Vec<Value> {
        self.run(&format!("--json {line}")).exits(0).objects()
    }

    /// The device's folder has its name.
    pub(crate) fn enrol(&self, name: &str) {
        self.join(name, &self.json(&format!("device add {name} --mission red")));
    }

    /// They may all send to each other.
    pub(crate) fn enrol_together(&self, names: &[&str]) {
        names.iter().for_each(|name| self.enrol(name));
        if names.len() > 1 {
            self.run("grant add --mission red --for 1d").exits(0);
        }
    }

    pub(crate) fn join(&self, home: &str, invite: &Value) {
        self.json(&format!("--home {home} join {}", text(&invite["invite"])));
    }

    pub(crate) fn send(&self, from: &str, to: &str, payload: &str) {
        assert_eq!(self.json(&format!("--home {from} send --to {to} {payload}"))["state"], "accepted");
    }

    /// Returns once that time has surely passed.
    pub(crate) fn await_time(&self, time: Time) {
        let mut admin = self.cluster().admin();
        eventually("the time has passed", || admin.status().unwrap().time.early > time);
    }

    /// A relay dates what happens by its late bound, which is ahead by about one checkpoint.
    /// Returns a time that has passed, and is after all such dates so far.
    pub(crate) fn await_relay_dates(&self) -> Time {
        let mut admin = self.cluster().admin();
        let mut status = || admin.status().unwrap();
        let first = status().checkpoint;
        eventually("six more checkpoints are signed", || status().checkpoint >= first + 6);
        status().time.early
    }

    /// As the last step of a restore.
    pub(crate) fn resume_deliveries(&self) {
        self.json("authority resume-deliveries --root-key net/root.key --yes --timeout 60s");
    }

    /// The payloads that come before the device is caught up.
    pub(crate) fn collect(&self, home: &str) -> Vec<String> {
        let events = self.list(&format!("--home {home} recv"));
        assert_eq!(events.last().unwrap()["event"], "caught_up");
        events.iter().filter_map(payload).map(|bytes| String::from_utf8(bytes).unwrap()).collect()
    }
}

impl Ran {
    pub(crate) fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { code: output.status.code().expect(&stderr), stdout, stderr }
    }

    #[track_caller]
    pub(crate) fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, code, "{self:#?}");
        self
    }

    #[track_caller]
    pub(crate) fn says(self, words: &str) -> Self {
        assert!(self.stdout.contains(words) || self.stderr.contains(words), "no {words:?} in {self:#?}");
        self
    }

    pub(crate) fn objects(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }

    #[track_caller]
    pub(crate) fn object(&self) -> Value {
        let [object] = self.objects().try_into().expect("one object");
        object
    }
}

impl Running {
    pub(crate) fn start(mut command: Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { stdout: BufReader::new(child.stdout.take().unwrap()), child }
    }

    pub(crate) fn next_line(&mut self) -> String {
        let mut line = String::new();
        assert!(self.stdout.read_line(&mut line).unwrap() > 0, "it ended: {:?}", self.child.wait());
        line
    }

    /// Closes its output, and returns its exit code.
    pub(crate) fn stop_reading(mut self) -> i32 {
        let nothing = std::fs::File::open("/dev/null").unwrap();
        self.stdout = BufReader::new(std::os::fd::OwnedFd::from(nothing).into());
        self.child.wait().unwrap().code().unwrap()
    }

    pub(crate) fn next_object(&mut self) -> Value {
        serde_json::from_str(&self.next_line()).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not text"))
}

pub(crate) fn column<'a>(objects: &'a [Value], field: &str) -> Vec<&'a str> {
    objects.iter().map(|object| text(&object[field])).collect()
}

pub(crate) fn payload(event: &Value) -> Option<Vec<u8>> {
    Some(BASE64_STANDARD.decode(event["payload_base64"].as_str()?).unwrap())
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
