use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use postern_admin::{RelayInfo, Status};
use postern_cluster::{Cluster, Node, Plan, Role};
pub(crate) use postern_faults::Faults;
use tempfile::TempDir;

use crate::PATIENCE;
use crate::scene::POSTERN;
pub(crate) use crate::wiring::Wiring;

/// Bundles a second.
pub(crate) const RATE: u64 = 50;

pub(crate) fn idle_cluster() -> (Cluster, TempDir) {
    let dir = TempDir::new().unwrap();
    (Cluster::launch(dir.path(), &Plan::new(POSTERN)).unwrap(), dir)
}

/// Runs an operator's command, which must succeed, and returns the objects that it printed.
#[track_caller]
pub(crate) fn postern(cluster: &Cluster, words: &str) -> Vec<serde_json::Value> {
    let output = command(cluster, words).output().unwrap();
    assert!(output.status.success(), "postern {words}: {output:?}");
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

/// Runs in the cluster's folder.
pub(crate) fn command(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(POSTERN);
    command
        .current_dir(cluster.dir())
        .env("POSTERN_ADMIN", cluster.admin_file())
        .env("POSTERN_CONFIRM", "printed");
    command.args(words.split(' ')).args(["--json", "--timeout", &format!("{}s", PATIENCE.as_secs())]);
    command
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "{what} never happened");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Whether the node answered with 200, and what it said.
pub(crate) fn get(node: &Node, path: &str) -> (bool, String) {
    let mut response = String::new();
    let outcome = TcpStream::connect(node.metrics).and_then(|mut stream| {
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut response)
    });
    (outcome.is_ok() && response.split(' ').nth(1) == Some("200"), response)
}

/// The sum of a metric over the nodes. One that does not answer yet counts as 0.
fn metric(nodes: &[Node], name: &str) -> f64 {
    let value = |line: &str| line.strip_prefix("postern_")?.strip_prefix(name)?.trim().parse::<f64>().ok();
    nodes.iter().filter_map(|node| get(node, "/metrics").1.lines().find_map(value)).sum()
}

#[track_caller]
pub(crate) fn await_rise(nodes: &[Node], name: &str, by: u32) {
    let wanted = metric(nodes, name) + f64::from(by);
    eventually(&format!("a rise of {name}"), || metric(nodes, name) >= wanted);
}

#[track_caller]
pub(crate) fn await_ready(node: &Node) {
    eventually(&format!("{} being ready", node.name), || get(node, "/readyz").0);
}

pub(crate) fn has_logged(node: &Node, text: &str) -> bool {
    std::fs::read_to_string(&node.log).unwrap().contains(text)
}

/// The leader first.
pub(crate) fn authorities(cluster: &Cluster) -> [Node; 3] {
    let mut nodes: Vec<_> = cluster.nodes().into_iter().filter(|node| node.role == Role::Authority).collect();
    nodes.iter().for_each(await_ready);
    let leader = cluster.leader().unwrap();
    nodes.sort_by_key(|node| node.name != leader.name);
    nodes.try_into().unwrap()
}

pub(crate) fn relay<'a>(status: &'a Status, name: &str) -> &'a RelayInfo {
    status.relays.iter().find(|relay| relay.name == name).unwrap()
}
