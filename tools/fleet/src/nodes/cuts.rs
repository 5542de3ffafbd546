//! Pairs of nodes that are far apart, or that a workload may part, are routed over lines of the driver's.
//! Others talk directly.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use postern_cluster::toml::{Table, Value};
use postern_cluster::{Cluster, Node};
use postern_proxy::{Exchange, Line, Speed};
use postern_wire::Service;

pub(super) struct Cuts {
    /// By the lower node and the higher.
    lines: HashMap<(usize, usize), Line>,
    /// Who dials whom over their line.
    routed: HashSet<(usize, usize)>,
    /// For each relay whose detours may be cut, every other relay with its address.
    carriers: HashMap<usize, Vec<(usize, SocketAddr)>>,
    /// For each node, those that a fault on it has parted it from.
    parted: Vec<HashSet<usize>>,
    exchange: Exchange,
}

impl Cuts {
    pub(super) fn new(nodes: usize) -> Result<Self> {
        let exchange = Exchange::start(nodes.div_ceil(5).min(8))?;
        let (lines, routed, carriers) = Default::default();
        Ok(Self { lines, routed, carriers, parted: vec![HashSet::new(); nodes], exchange })
    }

    pub(super) fn prepare(&mut self, (a, b): (usize, usize), round_trip: Duration) {
        self.route((a, b), round_trip);
        self.route((b, a), round_trip);
    }

    /// A detour is told from the relay's other links by its protocol's name, which TLS does not hide.
    pub(super) fn prepare_detours(&mut self, relay: usize, carriers: Vec<(usize, SocketAddr)>) {
        for (carrier, _) in &carriers {
            self.route((relay, *carrier), Duration::ZERO).single_out(Service::Detour.alpn());
        }
        self.carriers.insert(relay, carriers);
    }

    /// A pair keeps the line that it got first.
    fn route(&mut self, (a, b): (usize, usize), round_trip: Duration) -> &Line {
        self.routed.insert((a, b));
        let speed = Speed { kbit_s: None, round_trip };
        self.lines.entry((a.min(b), a.max(b))).or_insert_with(|| self.exchange.line(speed))
    }

    pub(super) fn install(&self, cluster: &Cluster, nodes: &[Node]) -> Result<()> {
        let mut routes = HashMap::<String, Table>::new();
        for &(from, to) in &self.routed {
            let route = Value::String(self.line(from, to)?.route(nodes[to].address)?.to_string());
            routes.entry(nodes[from].name.clone()).or_default().insert(nodes[to].address.to_string(), route);
        }
        cluster.configure(move |node, config| {
            if let Some(routes) = routes.get(&node.name) {
                config.insert("routes".into(), Value::Table(routes.clone()));
            }
        });
        Ok(())
    }

    pub(super) fn cut(&mut self, (node, other): (usize, usize)) -> Result<()> {
        self.parted[node].insert(other);
        self.set(node, other, true)
    }

    /// Does nothing to an authority node.
    pub(super) fn set_detours_cut(&self, node: usize, cut: bool) -> Result<()> {
        let mut carriers = self.carriers.get(&node).into_iter().flatten();
        carriers.try_for_each(|&(carrier, address)| {
            Ok(self.line(node, carrier)?.set_singled_out_cut(address, cut)?)
        })
    }

    pub(super) fn heal(&mut self, node: usize) -> Result<()> {
        self.set_detours_cut(node, false)?;
        for other in std::mem::take(&mut self.parted[node]) {
            self.set(node, other, self.parted[other].contains(&node))?;
        }
        Ok(())
    }

    fn set(&self, a: usize, b: usize, cut: bool) -> Result<()> {
        Ok(self.line(a, b)?.set_cut(cut)?)
    }

    fn line(&self, a: usize, b: usize) -> Result<&Line> {
        self.lines
            .get(&(a.min(b), a.max(b)))
            .context("only a cut that the workload names somewhere can be made")
    }
}
