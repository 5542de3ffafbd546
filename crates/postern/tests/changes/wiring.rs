//! Lines of their own between pairs of nodes, shared with the transfer benchmark.

use std::collections::HashMap;

use postern_cluster::toml::{Table, Value};
use postern_cluster::{Cluster, Node, Role};
use postern_proxy::{Exchange, Line, Speed};
use postern_wire::Service;

pub(crate) struct Wiring {
    lines: HashMap<[String; 2], Line>,
    _exchange: Exchange,
}

impl Wiring {
    /// Between each authority node and every other node.
    pub(crate) fn install(cluster: &Cluster, speed: Speed) -> Self {
        Self::install_where(cluster, |_, to| (to.role == Role::Authority).then_some(speed))
    }

    /// Between all nodes. No relay reaches the authority through a peer.
    pub(crate) fn install_without_detours(cluster: &Cluster) -> Self {
        let wiring = Self::install_where(cluster, |_, _| Some(Speed::default()));
        for (line, node) in
            wiring.lines.values().flat_map(|line| cluster.nodes().into_iter().map(move |it| (line, it)))
        {
            line.set_singled_out_cut(node.address, true).unwrap();
        }
        wiring
    }

    /// Restarts every node.
    pub(crate) fn install_where(cluster: &Cluster, speed: impl Fn(&Node, &Node) -> Option<Speed>) -> Self {
        let (exchange, nodes) = (Exchange::start(2).unwrap(), cluster.nodes());
        let (mut lines, mut routes) = (HashMap::new(), HashMap::<String, Table>::new());
        for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            if let Some(speed) = speed(from, to).filter(|_| from != to) {
                let line = lines.entry(pair(from, to)).or_insert_with(|| exchange.line(speed));
                line.single_out(Service::Detour.alpn());
                let detour = Value::String(line.route(to.address).unwrap().to_string());
                routes.entry(from.name.clone()).or_default().insert(to.address.to_string(), detour);
            }
        }
        cluster.configure(move |node, config| {
            drop(config.insert("routes".into(), routes.get(&node.name).cloned().unwrap_or_default().into()))
        });
        nodes.iter().for_each(|node| cluster.kill(&node.name).unwrap());
        cluster.start_all().unwrap();
        Self { lines, _exchange: exchange }
    }

    pub(crate) fn bytes_between(&self, a: &Node, b: &Node) -> u64 {
        self.lines[&pair(a, b)].bytes_up()
    }

    pub(crate) fn set_cut(&self, a: &Node, b: &Node, cut: bool) {
        self.lines[&pair(a, b)].set_cut(cut).unwrap();
    }
}

fn pair(a: &Node, b: &Node) -> [String; 2] {
    [a.name.clone().min(b.name.clone()), a.name.clone().max(b.name.clone())]
}
