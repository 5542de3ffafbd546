//! A relay's two processes, with no authority in reach.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use libtest_mimic::{Arguments, Trial};
use postern_cluster::reserve_address;
use postern_wire::{SigningKey, pb};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;

const DIR_VARIABLE: &str = "POSTERN_TEST_RELAY_DIR";

fn main() -> anyhow::Result<()> {
    if let Some(dir) = env::var_os(DIR_VARIABLE) {
        return postern_relay_node::run(dir.as_ref(), None, None);
    }
    let tests: [(&str, fn()); 6] = [
        ("a_killed_worker_is_replaced", a_killed_worker_is_replaced),
        ("sigterm_ends_both_and_frees_the_port", sigterm_ends_both_and_frees_the_port),
        ("the_worker_dies_with_its_supervisor", the_worker_dies_with_its_supervisor),
        ("a_taken_port_is_reported", a_taken_port_is_reported),
        ("a_port_that_comes_free_is_waited_for", a_port_that_comes_free_is_waited_for),
        ("no_disk_thread_has_a_socket", no_disk_thread_has_a_socket),
    ];
    let trials = tests.map(|(name, test)| {
        Trial::test(name, move || {
            test();
            Ok(())
        })
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit()
}

fn a_killed_worker_is_replaced() {
    let relay = Relay::serving();
    let first = relay.worker().unwrap();
    kill_process(first, Signal::KILL).unwrap();
    eventually(|| relay.worker().is_some_and(|worker| worker != first) && relay.is_serving());
    assert!(relay.get("/readyz").unwrap().contains("releasing: no, "));
}

fn sigterm_ends_both_and_frees_the_port() {
    let mut relay = Relay::serving();
    let worker = relay.worker().unwrap();
    kill_process(relay.pid(), Signal::TERM).unwrap();
    assert!(relay.supervisor.wait().unwrap().success());
    assert!(!is_alive(worker));
    assert!(TcpStream::connect(relay.listen).is_err());
}

fn the_worker_dies_with_its_supervisor() {
    let relay = Relay::serving();
    let worker = relay.worker().unwrap();
    kill_process(relay.pid(), Signal::KILL).unwrap();
    eventually(|| !is_alive(worker));
}

fn a_taken_port_is_reported() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut relay = Relay::start(taken.local_addr().unwrap());
    let mut log = String::new();
    relay.supervisor.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert_eq!(relay.supervisor.wait().unwrap().code(), Some(1));
    assert!(log.contains(&format!("cannot listen on {}", relay.listen)), "{log}");
}

fn a_port_that_comes_free_is_waited_for() {
    let taken = TcpListener::bind(reserve_address().unwrap()).unwrap();
    let relay = Relay::start(taken.local_addr().unwrap());
    // Longer than the supervisor tries a first start again.
    thread::sleep(Duration::from_secs(8));
    drop(taken);
    eventually(|| relay.is_serving());
}

fn no_disk_thread_has_a_socket() {
    let relay = Relay::serving();
    let threads = fs::read_dir(format!("/proc/{}/task", relay.worker().unwrap().as_raw_pid())).unwrap();
    let mut isolated = 0;
    for thread in threads.map(|thread| thread.unwrap().path()) {
        let name = fs::read_to_string(thread.join("comm")).unwrap_or_default();
        let files = fs::read_dir(thread.join("fd")).into_iter().flatten().flatten();
        let mut files = files.filter_map(|file| fs::read_link(file.path()).ok());
        let has_socket = files.any(|file| file.to_string_lossy().starts_with("socket:"));
        if name.starts_with("store-") || name.starts_with("resolver") {
            assert!(!has_socket, "{name} has a socket");
            isolated += 1;
        }
    }
    assert!(isolated > 2);
}

struct Relay {
    supervisor: Child,
    listen: SocketAddr,
    metrics: SocketAddr,
    _dir: TempDir,
}

impl Relay {
    fn serving() -> Self {
        let relay = Self::start(reserve_address().unwrap());
        eventually(|| relay.is_serving());
        relay
    }

    fn start(listen: SocketAddr) -> Self {
        let (dir, metrics) = (TempDir::new().unwrap(), reserve_address().unwrap());
        let key = SigningKey::from_seed([1; 32]).public().to_bytes();
        let authority = pb::Contact { address: "no address".into(), key: key.clone(), zone: "north".into() };
        let invite = pb::Invite {
            root_key: key,
            subject: vec![1; 16].into(),
            secret: vec![2; 32].into(),
            authorities: vec![authority],
            ..Default::default()
        };
        postern_relay_node::init(dir.path(), &invite.to_text(), Some(listen), Some(metrics)).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        // These relays all have one id, so they would share a witness file.
        command.env("RUNTIME_DIRECTORY", dir.path());
        command.env(DIR_VARIABLE, dir.path()).process_group(0).stderr(Stdio::piped());
        Self { supervisor: command.spawn().unwrap(), listen, metrics, _dir: dir }
    }

    fn pid(&self) -> Pid {
        Pid::from_child(&self.supervisor)
    }

    fn worker(&self) -> Option<Pid> {
        let id = self.supervisor.id();
        let mut processes = fs::read_dir("/proc").unwrap().flatten();
        processes.find_map(|process| {
            let status = fs::read_to_string(process.path().join("status")).ok()?;
            status.contains(&format!("\nPPid:\t{id}\n")).then_some(())?;
            Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
        })
    }

    fn get(&self, path: &str) -> Option<String> {
        let (mut stream, mut answer) = (TcpStream::connect(self.metrics).ok()?, String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
        stream.read_to_string(&mut answer).ok().map(|_| answer)
    }

    fn is_serving(&self) -> bool {
        self.get("/healthz").is_some_and(|answer| answer.ends_with("ok\n"))
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if self.supervisor.try_wait().is_ok_and(|status| status.is_none()) {
            let _ = kill_process_group(self.pid(), Signal::KILL);
            let _ = self.supervisor.wait();
        }
    }
}

fn is_alive(process: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", process.as_raw_pid()));
    status.is_ok_and(|status| !status.contains("(zombie)"))
}

fn eventually(holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(30), "it did not happen");
        thread::sleep(Duration::from_millis(20));
    }
}
