//! A cluster of real `postern` processes on loopback, set up with the commands that a user would run.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use postern_cluster::{Cluster, Plan};
//!
//! let cluster = Cluster::launch("/tmp/cluster".as_ref(), &Plan::new("target/release/postern"))?;
//! cluster.kill(&cluster.relay("north", 0)?.name)?;
//! println!("{:?}", cluster.admin().status()?.copies);
//! # Ok(()) }
//! ```
//!
//! The nodes are killed when the [`Cluster`] is dropped, or this process ends in any way.

mod certificate;
mod folder;
mod node;
mod ports;
mod processes;
mod startup;
mod tree;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use postern_net::CertificateFiles;
use postern_operator::{Client, Profile};
use rustix::process::Signal;
pub use toml;

use crate::folder::Folder;
pub use crate::node::{Node, Role};
use crate::ports::Ports;
pub use crate::ports::reserve_address;
use crate::processes::{Processes, lock_log};
pub use crate::tree::files_under;

pub const ZONES: [&str; 3] = ["north", "south", "west"];
pub const RELAYS_MAX: usize = 1_002;

#[derive(Debug, Clone)]
pub struct Plan {
    /// The `postern` program.
    pub program: PathBuf,
    pub zones: [String; 3],
    /// A cluster that is opened again grows to this, and never shrinks.
    pub relays_per_zone: usize,
    /// The authority's default if absent.
    pub partitions: Option<u32>,
    /// The loopback address of new nodes.
    pub host: Ipv4Addr,
    /// Nodes end `wss` too, under `wss.crt` and `wss.key` in the cluster's folder. Absent ones are made, self-signed.
    pub wss: bool,
}

impl Plan {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            zones: ZONES.map(String::from),
            relays_per_zone: 1,
            partitions: None,
            host: Ipv4Addr::LOCALHOST,
            wss: false,
        }
    }

    pub fn with_relays_per_zone(self, relays_per_zone: usize) -> Self {
        Self { relays_per_zone, ..self }
    }
}

type Hook = Arc<dyn Fn(&Node, &mut toml::Table) + Send + Sync>;

/// Can be shared between threads. Nodes go by their names.
pub struct Cluster {
    // First, so that the nodes are dead before the folder is unlocked.
    state: Mutex<State>,
    folder: Folder,
    program: PathBuf,
    profile: Profile,
    wss: Option<CertificateFiles>,
}

struct State {
    processes: Processes,
    nodes: Vec<Node>,
    ports: Ports,
    hook: Option<Hook>,
}

impl Cluster {
    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// Written once the cluster is ready.
    pub fn admin_file(&self) -> PathBuf {
        self.folder.admin_file()
    }

    /// A new client that acts as the first operator, with the nodes that `authority replace` last saved.
    pub fn admin(&self) -> Client {
        let listed = Profile::load(&self.admin_file()).unwrap_or_else(|_| self.profile.clone());
        Client::new(listed.with_key(&self.profile.key()))
    }

    /// Authority nodes first.
    pub fn nodes(&self) -> Vec<Node> {
        self.state().nodes.clone()
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        self.state().node(name).cloned()
    }

    pub fn relay(&self, zone: &str, index: usize) -> Result<Node> {
        self.node(&Node::relay_name(zone, index))
    }

    pub fn authority(&self, zone: &str) -> Result<Node> {
        self.node(&Node::authority_name(zone))
    }

    /// The authority node that leads now.
    pub fn leader(&self) -> Result<Node> {
        self.authority(&self.admin().status()?.leader_zone)
    }

    /// From now on `hook` edits each node's configuration just before that node starts.
    pub fn configure(&self, hook: impl Fn(&Node, &mut toml::Table) + Send + Sync + 'static) {
        self.state().hook = Some(Arc::new(hook));
    }

    /// Takes effect at the node's next start.
    pub fn set_env(&self, name: &str, variable: &str, value: &str) -> Result<()> {
        self.state().node(name)?.env.insert(variable.into(), value.into());
        Ok(())
    }

    /// Starts a node that is not running, and does not wait for it to serve.
    pub fn start(&self, name: &str) -> Result<()> {
        self.spawn(name)?;
        self.folder.republish(&self.state().nodes)
    }

    /// SIGKILL. Returns once every process of the node has let go of its files and sockets.
    pub fn kill(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        self.state().processes.kill(name)?;
        lock_log(&node).map(drop)
    }

    /// To all of the node's processes. Returns whether it was there to take it.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<bool> {
        self.node(name)?;
        Ok(self.state().processes.signal(name, signal))
    }

    /// The nodes that have ended since the last call, other than by [`Cluster::kill`].
    pub fn ended(&self) -> Result<Vec<(String, ExitStatus)>> {
        self.state().processes.reap()
    }

    fn spawn(&self, name: &str) -> Result<()> {
        let (node, hook) = (self.node(name)?, self.state().hook.clone());
        if let Some(files) = self.wss.as_ref().map(toml::Value::try_from).transpose()? {
            node.edit_config(|config| _ = config.insert("wss".into(), files))?;
        }
        if let Some(hook) = hook {
            node.edit_config(|config| hook(&node, config))?;
        }
        let mut state = self.state();
        state.node(name)?.pid = state.processes.start(&node)?;
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        // A test that has panicked must still be able to kill its nodes.
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn node(&mut self, name: &str) -> Result<&mut Node> {
        self.nodes
            .iter_mut()
            .find(|node| node.name == name)
            .with_context(|| format!("there is no node {name}"))
    }
}
