//! Valkey in the best layout that we know: a cluster of six shards, each with a server on every node, that
//! fsyncs every write and fails over after a second.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use crate::nodes::{NODES, Nodes};
use crate::round::GROUPS;

const SLOTS: usize = 16_384;
const SETTINGS: &str = "--bind 127.0.0.1 --tls-cert-file ../server.pem --tls-key-file ../server.key --tls-auth-clients no \
    --appendonly yes --appendfsync always --auto-aof-rewrite-min-size 512mb --maxclients 15000 --tcp-backlog 4096 \
    --repl-diskless-sync-delay 0 --cluster-enabled yes --cluster-node-timeout 1000 --cluster-require-full-coverage no \
    --cluster-allow-replica-migration no";

pub(super) struct Server {
    process: Child,
    /// Servers talk to each other in plain, and devices over TLS.
    plain_port: u16,
    pub(super) tls_port: u16,
    bus_port: u16,
}

pub(super) struct Servers {
    /// By shard, then by node.
    pub(super) shards: Vec<Vec<Server>>,
    /// For each shard, a hash tag that puts a key there.
    pub(super) tags: Vec<String>,
    pub(super) root_certificate: Vec<u8>,
}

impl Server {
    fn start(dir: &Path, [plain_port, tls_port, bus_port]: [u16; 3]) -> Result<Self> {
        std::fs::create_dir(dir)?;
        let ports = format!("--port {plain_port} --tls-port {tls_port} --cluster-port {bus_port}");
        let mut command = Command::new("valkey-server");
        command.args(SETTINGS.split(' ').chain(ports.split(' '))).args(["--save", ""]);
        let process = command
            .current_dir(dir)
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()
            .context("starting valkey-server")?;
        Ok(Self { process, plain_port, tls_port, bus_port })
    }

    /// Repeats the command until its answer has `wanted` in it, and returns that answer.
    fn insist(&self, command: &str, wanted: &str) -> Result<String> {
        let client = redis::Client::open(("127.0.0.1", self.plain_port))?;
        let mut request = redis::Cmd::new();
        command.split(' ').for_each(|word| _ = request.arg(word));
        for _ in 0..600 {
            match client.get_connection().and_then(|mut connection| request.query::<String>(&mut connection))
            {
                Ok(answer) if answer.contains(wanted) => return Ok(answer),
                _ => std::thread::sleep(Duration::from_millis(50)),
            }
        }
        bail!("Valkey never answered `{command}` with `{wanted}`")
    }
}

impl Servers {
    pub(super) fn start(dir: &Path) -> Result<Self> {
        let mut servers =
            Self { shards: Vec::new(), tags: Vec::new(), root_certificate: make_certificates(dir)? };
        // Below the range from which outgoing connections take theirs.
        let mut ports = (11_000..16_000).filter(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok());
        for shard in 0..GROUPS {
            servers.shards.push(Vec::new());
            for node in 0..NODES {
                let ports = [(); 3].map(|()| ports.next().expect("some of 5,000 ports are free"));
                servers.shards[shard].push(Server::start(&dir.join(format!("{shard}-{node}")), ports)?);
            }
        }
        servers.form_cluster()?;
        Ok(servers)
    }

    fn form_cluster(&mut self) -> Result<()> {
        let (first, slots_of) =
            (&self.shards[0][0], |shard: usize| shard * SLOTS / GROUPS..(shard + 1) * SLOTS / GROUPS);
        for (shard, servers) in self.shards.iter().enumerate() {
            let slots = slots_of(shard);
            servers[shard % NODES]
                .insist(&format!("CLUSTER ADDSLOTSRANGE {} {}", slots.start, slots.end - 1), "OK")?;
            for server in servers {
                server.insist(
                    &format!("CLUSTER MEET 127.0.0.1 {} {}", first.plain_port, first.bus_port),
                    "OK",
                )?;
            }
            let is_there = |tag: &String| {
                first
                    .insist(&format!("CLUSTER KEYSLOT {tag}"), "")
                    .is_ok_and(|slot| slot.parse().is_ok_and(|slot| slots.contains(&slot)))
            };
            self.tags.push(
                (0..1_000)
                    .map(|number| number.to_string())
                    .find(is_there)
                    .context("no key falls in a shard")?,
            );
        }
        let replicas = || {
            self.shards.iter().enumerate().flat_map(|(shard, servers)| {
                (1..NODES).map(move |offset| (&servers[shard % NODES], &servers[(shard + offset) % NODES]))
            })
        };
        for (primary, replica) in replicas() {
            replica.insist(&format!("CLUSTER REPLICATE {}", primary.insist("CLUSTER MYID", "")?), "OK")?;
        }
        for (_, replica) in replicas() {
            replica.insist("INFO replication", "master_link_status:up")?;
        }
        for server in self.shards.iter().flatten() {
            server.insist("CLUSTER INFO", &format!("cluster_slots_ok:{SLOTS}"))?;
            server.insist("CLUSTER INFO", "cluster_state:ok")?;
            server.insist("INFO persistence", "aof_rewrite_in_progress:0")?;
        }
        Ok(())
    }

    pub(super) fn nodes(&self) -> Nodes {
        Nodes(std::array::from_fn(|node| {
            self.shards.iter().filter_map(|servers| Some(servers.get(node)?.process.id())).collect()
        }))
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        (0..NODES).for_each(|node| self.nodes().signal(node, Signal::KILL));
        self.shards.iter_mut().flatten().for_each(|server| _ = server.process.wait());
    }
}

/// Returns the root's certificate.
fn make_certificates(dir: &Path) -> Result<Vec<u8>> {
    let issued =
        "-CA root.pem -CAkey root.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    for (name, more) in [("root", ""), ("server", issued)] {
        let words = format!(
            "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        );
        let output = Command::new("openssl")
            .args(words.split_whitespace())
            .current_dir(dir)
            .output()
            .context("starting openssl")?;
        ensure!(output.status.success(), "openssl: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(std::fs::read(dir.join("root.pem"))?)
}
