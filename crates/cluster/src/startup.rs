//! From an empty folder to a cluster that serves.

use std::collections::HashSet;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use postern_admin::{AddRelay, ErrorKind, RelayInvite, RelayState, Request, Status};
use postern_operator::Profile;
use postern_wire::PublicKey;

use crate::folder::Folder;
use crate::ports::Ports;
use crate::processes::Processes;
use crate::{Cluster, Node, Plan, RELAYS_MAX, Role, State};

const READY_TIME_MAX: Duration = Duration::from_secs(180);
const READY_PAUSE: Duration = Duration::from_millis(50);

impl Cluster {
    /// [`Cluster::create`], then [`Cluster::start_all`].
    pub fn launch(dir: &Path, plan: &Plan) -> Result<Self> {
        let cluster = Self::create(dir, plan)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Makes a cluster in `dir`, or opens the one there. Every address is then known, and nothing runs.
    pub fn create(dir: &Path, plan: &Plan) -> Result<Self> {
        let most = RELAYS_MAX / plan.zones.len();
        ensure!((1..=most).contains(&plan.relays_per_zone), "a zone here has between 1 and {most} relays");
        let program =
            plan.program.canonicalize().with_context(|| format!("finding {}", plan.program.display()))?;
        let (folder, mut ports) = (Folder::lock(dir)?, Ports::new(plan.host));

        let mut nodes = folder.load()?;
        for node in &mut nodes {
            ports.keep(node.address);
            ports.keep(node.metrics);
            node.settle(folder.path(), &program);
        }
        if nodes.is_empty() {
            for zone in &plan.zones {
                let mut node = Node::new(Node::authority_name(zone), Role::Authority, zone, &mut ports)?;
                node.settle(folder.path(), &program);
                nodes.push(node);
            }
            init(&program, &folder, &nodes, plan.partitions)?;
        }
        let zones: Vec<_> = nodes[..plan.zones.len()].iter().map(|node| node.zone.clone()).collect();
        let profile = Profile::load(&folder.founder_file())?;
        let state = State { processes: Processes::new()?, nodes, ports, hook: None };
        let wss = plan.wss.then(|| crate::certificate::provide(folder.path(), &state.nodes)).transpose()?;
        let cluster = Self { state: Mutex::new(state), folder, program, profile, wss };
        for zone in &zones {
            for _ in cluster.relays_in(zone)..plan.relays_per_zone {
                cluster.plan_relay(zone)?;
            }
        }
        cluster.folder.save(&cluster.nodes())?;
        Ok(cluster)
    }

    /// Starts every node that is not running, and returns when the cluster is ready.
    pub fn start_all(&self) -> Result<()> {
        let (authorities, relays): (Vec<_>, _) =
            self.nodes().into_iter().partition(|node| node.role == Role::Authority);
        authorities.iter().try_for_each(|node| self.spawn(&node.name))?;
        let status = self.await_status(&HashSet::new(), |_| true)?;
        // Only a cluster that has never been ready is new. Any other waits for its relays.
        if !self.admin_file().exists() && status.problems.iter().any(|problem| problem.code == "unfounded") {
            let mut found = Command::new(&self.program);
            found.arg("--admin").arg(self.folder.founder_file()).args(["authority", "found", "--root-key"]);
            run(found.arg(self.dir().join("root.key")))?;
        }
        let gone = |state| {
            matches!(
                state,
                RelayState::Removed
                    | RelayState::Revoked
                    | RelayState::RevocationPending
                    | RelayState::WrittenOff
            )
        };
        let gone: HashSet<_> =
            status.relays.iter().filter(|relay| gone(relay.state)).map(|relay| &relay.name).collect();
        let relays: Vec<_> = relays.into_iter().filter(|node| !gone.contains(&node.name)).collect();
        self.start_relays(&relays)?;
        self.await_status(&relays.iter().map(|node| &node.name).collect(), |status| status.ready)?;
        self.folder.publish(&self.state().nodes, &self.profile)
    }

    /// Invites and starts one more relay. Its share of the mailboxes moves to it afterwards.
    pub fn add_relay(&self, zone: &str) -> Result<Node> {
        let node = self.plan_relay(zone)?;
        self.folder.save(&self.state().nodes)?;
        self.start_relays(std::slice::from_ref(&node))?;
        self.folder.republish(&self.state().nodes)?;
        self.node(&node.name)
    }

    /// Makes the folder of a node that could replace that zone's, from the folder of the node `from`. It is not started.
    pub fn prepare_authority(&self, zone: &str, from: &str) -> Result<(Node, PublicKey)> {
        let (from, mut state) = (self.node(from)?, self.state());
        let name = format!("{}-{}", Node::authority_name(zone), state.nodes.len());
        let mut node = Node::new(name, Role::Authority, zone, &mut state.ports)?;
        node.settle(self.dir(), &self.program);
        let mut prepare = Command::new(&self.program);
        prepare.args(["--json", "authority", "prepare", "--zone", zone, "--from"]).arg(from.dir());
        prepare.arg("--dir").arg(node.dir()).arg(format!("--address={}", node.address));
        let mut printed: serde_json::Value =
            serde_json::from_slice(&run(prepare.arg(format!("--metrics={}", node.metrics)))?)?;
        state.nodes.push(node.clone());
        Ok((node, serde_json::from_value(printed["key"].take())?))
    }

    fn relays_in(&self, zone: &str) -> usize {
        self.state().nodes.iter().filter(|node| node.role == Role::Relay && node.zone == zone).count()
    }

    fn plan_relay(&self, zone: &str) -> Result<Node> {
        let name = Node::relay_name(zone, self.relays_in(zone));
        let mut state = self.state();
        ensure!(state.node(&name).is_err(), "{name} is being added already");
        let mut node = Node::new(name, Role::Relay, zone, &mut state.ports)?;
        node.settle(self.dir(), &self.program);
        state.nodes.push(node.clone());
        Ok(node)
    }

    /// New relays are invited together, so that the first placement waits for them all.
    fn start_relays(&self, relays: &[Node]) -> Result<()> {
        let new: Vec<_> = relays.iter().filter(|node| !node.config_file().exists()).collect();
        if !new.is_empty() {
            let request = |node: &&Node| AddRelay {
                name: node.name.clone(),
                zone: node.zone.clone(),
                address: node.address.to_string(),
            };
            let invites: Vec<RelayInvite> =
                self.admin().ask(Request::AddRelays(new.iter().map(request).collect()))?;
            for (node, invite) in new.iter().zip(invites) {
                let mut init = Command::new(&self.program);
                init.env("POSTERN_INVITE", &invite.invite).args(["relay", "init", "--dir"]).arg(node.dir());
                run(init.args([
                    "--listen",
                    &node.address.to_string(),
                    "--metrics",
                    &node.metrics.to_string(),
                ]))?;
            }
        }
        relays.iter().try_for_each(|node| self.spawn(&node.name))
    }

    /// Waits until the `fresh` relays have a checkpoint and the status is `wanted`, or a node dies.
    fn await_status(&self, fresh: &HashSet<&String>, wanted: impl Fn(&Status) -> bool) -> Result<Status> {
        let (mut admin, deadline) = (self.admin(), Instant::now() + READY_TIME_MAX);
        admin.set_timeout(Duration::from_secs(3));
        loop {
            if let Some((name, exit)) = self.ended()?.pop() {
                bail!("{name} ended ({exit}):\n{}", self.node(&name)?.last_words());
            }
            let obstacle = match admin.status() {
                Ok(status) => {
                    let serving = status
                        .relays
                        .iter()
                        .filter(|relay| relay.connected && relay.checkpoint_age_ms.is_some());
                    let serving = serving.filter(|relay| fresh.contains(&relay.name)).count();
                    if serving == fresh.len() && wanted(&status) {
                        return Ok(status);
                    }
                    // All nodes share this machine's clock, so there is nothing for a person to compare.
                    if status.problems.iter().any(|problem| problem.code == "time_unknown") {
                        _ = admin.ask::<()>(Request::ConfirmClocks { now: postern_wire::Time::wall_clock() });
                    }
                    let problems: Vec<_> = status.problems.iter().map(|problem| &problem.message).collect();
                    format!("{serving} of {} relays serve; {:?}; {problems:?}", fresh.len(), status.copies)
                }
                Err(error) if error.kind == ErrorKind::Unavailable => error.message,
                Err(error) => bail!(error),
            };
            ensure!(Instant::now() < deadline, "the cluster was not ready in {READY_TIME_MAX:?}: {obstacle}");
            std::thread::sleep(READY_PAUSE);
        }
    }
}

fn init(program: &Path, folder: &Folder, authorities: &[Node], partitions: Option<u32>) -> Result<()> {
    let mut init = Command::new(program);
    init.args(["init", "--dir"]).arg(folder.path()).arg("--out").arg(folder.founder_file());
    for node in authorities {
        init.arg(format!("--authority={}={}", node.zone, node.address))
            .arg(format!("--metrics={}", node.metrics));
    }
    run(init.args(partitions.map(|count| format!("--partitions={count}")))).map(drop)
}

/// Returns what it printed.
fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().context("starting postern")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}
