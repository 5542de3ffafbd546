//! Pairs of nodes that are far apart, or that a workload may part, are routed over lines of the driver's.
//! Others talk directly.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use postern_cluster::toml::{Table, Value};
use postern_cluster::{Cluster, Node};
use postern_proxy::{Exchange, Line, Speed};

pub(super) struct Cuts {
    /// By the lower node and the higher.
    lines: HashMap<(usize, usize), Line>,
    /// For each node, those that a fault on it has parted it from.
    parted: Vec<HashSet<usize>>,
    exchange: Exchange,
}

impl Cuts {
    pub(super) fn new(nodes: usize) -> Result<Self> {
        let exchange = Exchange::start(nodes.div_ceil(5).min(8))?;
        Ok(Self { lines: HashMap::new(), parted: vec![HashSet::new(); nodes], exchange })
    }

    /// A pair keeps the line that it got first.
    pub(super) fn prepare(&mut self, (a, b): (usize, usize), round_trip: Duration) {
        let speed = Speed { kbit_s: None, round_trip };
        self.lines.entry((a.min(b), a.max(b))).or_insert_with(|| self.exchange.line(speed));
    }

    pub(super) fn install(&self, cluster: &Cluster, nodes: &[Node]) -> Result<()> {
        let mut routes = HashMap::<String, Table>::new();
        for (&(a, b), line) in &self.lines {
            for (from, to) in [(&nodes[a], &nodes[b]), (&nodes[b], &nodes[a])] {
                let detour = Value::String(line.route(to.address)?.to_string());
                routes.entry(from.name.clone()).or_default().insert(to.address.to_string(), detour);
            }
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

    pub(super) fn heal(&mut self, node: usize) -> Result<()> {
        for other in std::mem::take(&mut self.parted[node]) {
            self.set(node, other, self.parted[other].contains(&node))?;
        }
        Ok(())
    }

    fn set(&self, a: usize, b: usize, cut: bool) -> Result<()> {
        let line = self.lines.get(&(a.min(b), a.max(b)));
        Ok(line.context("only a cut that the workload names somewhere can be made")?.set_cut(cut)?)
    }
}
