//! The run's own cluster: starting it, doing faults to it from outside, and measuring its processes.

mod cuts;
mod faults;
mod sampler;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use postern_cluster::{Cluster, Node, Plan, Role};
use postern_faults::Throttle;
use postern_skew::WallClock;
use postern_workload::{Event, FaultAction, Layout, Target, Workload};

use self::cuts::Cuts;
pub(crate) use self::faults::Faults;
pub(crate) use self::sampler::Sampler;
use crate::Options;

/// What a workload will do, as far as it has to be prepared for before the nodes start.
#[derive(Default)]
pub(crate) struct Foresight {
    pub events: u64,
    /// Bundles of the untimed phases, counted by recipient.
    pub backlog: u64,
    /// The senders of alerts, by audience.
    pub announcers: BTreeMap<String, BTreeSet<String>>,
    faults: HashSet<(FaultAction, Target)>,
}

/// Nodes go by their place in `nodes`.
pub(crate) struct Nodes {
    pub cluster: Arc<Cluster>,
    nodes: Vec<Node>,
    /// As a workload names each.
    targets: Vec<Target>,
    cuts: Cuts,
    clocks: Vec<Option<WallClock>>,
}

impl Foresight {
    /// Reads every event, so that a bad line stops the run before it starts.
    pub(crate) fn of(workload: &Workload) -> Result<Self> {
        let (mut foresight, mut timed) = (Self::default(), true);
        for event in workload.events()? {
            foresight.events += 1;
            match event? {
                Event::Fault(fault) => _ = foresight.faults.insert((fault.action, fault.target)),
                Event::Alert(it) => _ = foresight.announcers.entry(it.audience).or_default().insert(it.from),
                Event::Phase { timed: is_timed, .. } => timed = is_timed,
                Event::Send(send) if !timed => {
                    foresight.backlog += u64::from(send.count) * send.to.len() as u64
                }
                _ => {}
            }
        }
        Ok(foresight)
    }
}

impl Nodes {
    pub(crate) fn launch(
        options: &Options,
        program: &Path,
        layout: &Layout,
        foresight: &Foresight,
    ) -> Result<Self> {
        let out = &options.out;
        let mut plan = Plan::new(program).with_relays_per_zone(layout.relays_per_zone);
        plan.zones = layout.zones.clone().try_into().ok().context("a cluster has three zones")?;
        let cluster = Arc::new(Cluster::create(&out.join("cluster"), &plan)?);
        let (mut nodes, mut targets) = (vec![], vec![]);
        for zone in &layout.zones {
            nodes.push(cluster.authority(zone)?);
            targets.push(Target::Authority(zone.clone()));
            for index in 0..layout.relays_per_zone {
                nodes.push(cluster.relay(zone, index)?);
                targets.push(Target::Relay { zone: zone.clone(), index });
            }
        }
        let clocks = nodes.iter().map(|_| None).collect();
        let mut this = Self { cluster, cuts: Cuts::new(nodes.len())?, nodes, targets, clocks };
        options.zones_apart(layout).for_each(|(zones, round_trip)| this.set_apart(zones, round_trip));
        for (action, target) in &foresight.faults {
            this.prepare(out, *action, target)?;
        }
        this.cuts.install(&this.cluster, &this.nodes)?;
        this.cluster.start_all()?;
        Ok(this)
    }

    /// Each relay's address, and its name in the history.
    pub(crate) fn relays(&self) -> Vec<(String, String)> {
        let relays = self.nodes.iter().zip(&self.targets).filter(|(node, _)| node.role == Role::Relay);
        relays.map(|(node, target)| (node.address.to_string(), target.to_string())).collect()
    }

    fn set_apart(&mut self, zones: [&str; 2], round_trip: Duration) {
        let [here, there] = zones.map(|zone| self.covered_by(&Target::Zone(zone.into())));
        for node in here {
            there.iter().for_each(|other| self.cuts.prepare((node, *other), round_trip));
        }
    }

    fn prepare(&mut self, out: &Path, action: FaultAction, target: &Target) -> Result<()> {
        let hit = self.covered_by(target);
        match action {
            FaultAction::Throttle => Throttle::check_host().context("the workload throttles a node")?,
            FaultAction::Cut | FaultAction::CutAuthority | FaultAction::CutDirect => {
                // Any authority node may be the leader by then, so each may be parted from the others.
                let each_alone = matches!(target, Target::All | Target::AuthorityLeader);
                self.pairs_parted(action, &hit, each_alone)
                    .into_iter()
                    .for_each(|pair| self.cuts.prepare(pair, Duration::ZERO));
                let relays = self.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Relay);
                let relays = relays.map(|(index, node)| (index, node.address));
                for (relay, _) in
                    relays.clone().filter(|(it, _)| action == FaultAction::CutAuthority && hit.contains(it))
                {
                    self.cuts.prepare_detours(
                        relay,
                        relays.clone().filter(|(other, _)| *other != relay).collect(),
                    );
                }
            }
            FaultAction::Skew => {
                for index in hit {
                    let name = &self.nodes[index].name;
                    let clock = WallClock::create(&out.join("clocks"), name)?;
                    for (variable, path) in clock.environment() {
                        self.cluster.set_env(name, variable, &path.to_string_lossy())?;
                    }
                    self.clocks[index] = Some(clock);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// For `authority:leader`, all that may lead.
    fn covered_by(&self, target: &Target) -> Vec<usize> {
        let covers = |index: &usize| match target {
            Target::All => true,
            Target::Zone(zone) => self.nodes[*index].zone == *zone,
            Target::AuthorityAll | Target::AuthorityLeader => self.nodes[*index].role == Role::Authority,
            _ => self.targets[*index] == *target,
        };
        (0..self.nodes.len()).filter(covers).collect()
    }

    /// Each pair starts with the node that was hit. Those that are cut off together still reach each other.
    fn pairs_parted(&self, action: FaultAction, hit: &[usize], each_alone: bool) -> Vec<(usize, usize)> {
        let is_authority = |node: usize| self.nodes[node].role == Role::Authority;
        let parted = |node: usize, other: usize| match action {
            FaultAction::CutAuthority => is_authority(other),
            FaultAction::CutDirect => is_authority(other) && !is_authority(node),
            _ => each_alone || !hit.contains(&other),
        };
        let pairs = hit.iter().flat_map(|node| (0..self.nodes.len()).map(move |other| (*node, other)));
        pairs.filter(|(node, other)| node != other && parted(*node, *other)).collect()
    }
}
