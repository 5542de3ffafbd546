//! Does faults to nodes, each at its time and in order, on a thread of their own.

use std::collections::HashMap;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use postern_faults::{Faults as _, Freezer, Frozen, Throttled};
use postern_history::Event;
use postern_wire::Entropy;
use postern_workload::FaultAction::{self, *};
use postern_workload::{Fault, Target};

use rustix::process::Signal;

use super::Nodes;
use crate::clock::{self, Micros};
use crate::lock;
use crate::report::Outage;
use crate::shared::{Shared, Ticket};

const LEADER_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Faults {
    queue: Sender<(Micros, Fault, Ticket)>,
    state: Arc<Mutex<State>>,
}

struct State {
    shared: Arc<Shared>,
    freezer: Option<Freezer>,
    /// Before the nodes, since a frozen process may not die.
    frozen: HashMap<usize, Frozen>,
    throttled: HashMap<usize, Throttled>,
    /// A node that starts again is throttled as before.
    throttles: HashMap<usize, postern_faults::Throttle>,
    nodes: Nodes,
    entropy: Entropy,
    /// The faults in force, by the node and the action that undoes them, and since when.
    in_force: HashMap<(usize, FaultAction), Micros>,
    outages: Vec<Outage>,
    lag_max: Micros,
    last_leader_hit: usize,
}

impl Faults {
    pub(crate) fn start(shared: Arc<Shared>, nodes: Nodes, seed: u64, freezer: Option<Freezer>) -> Self {
        let (in_force, outages, entropy) = (HashMap::new(), vec![], Entropy::from_seed(seed));
        let state = State {
            shared,
            freezer,
            frozen: HashMap::new(),
            throttled: HashMap::new(),
            throttles: HashMap::new(),
            nodes,
            entropy,
            in_force,
            outages,
            lag_max: 0,
            last_leader_hit: 0,
        };
        let state = Arc::new(Mutex::new(state));
        let (queue, incoming) = mpsc::channel::<(_, _, Ticket)>();
        // Weak, so that the cluster ends with the run and not with this thread.
        let weak = Arc::downgrade(&state);
        std::thread::spawn(move || {
            for (due, fault, _ticket) in incoming {
                clock::sleep_until(due);
                let Some(state) = weak.upgrade() else { return };
                let mut state = lock(&state);
                state.lag_max = state.lag_max.max(clock::now().saturating_sub(due));
                if let Err(error) = state.apply(&fault) {
                    state.shared.fail(error);
                }
            }
        });
        Self { queue, state }
    }

    /// The ticket is dropped once the fault is in force.
    pub(crate) fn submit(&self, due: Micros, fault: Fault, ticket: Ticket) {
        let _ = self.queue.send((due, fault, ticket));
    }

    /// Also starts the nodes that have ended by themselves, and warns of them.
    pub(crate) fn undo_all(&self) -> Result<()> {
        let mut state = lock(&self.state);
        let ended = state.nodes.cluster.ended()?;
        for (name, status) in &ended {
            state.shared.warn(format!("{name} ended by itself ({status})"));
        }
        for action in [Skew, Unthrottle, Heal, Resume, Start] {
            if state.in_force.keys().any(|(_, undo)| *undo == action) || action == Start && !ended.is_empty()
            {
                state.apply(&Fault {
                    ms: (action == Skew).then_some(0),
                    ..Fault::new(0, action, Target::All)
                })?;
            }
        }
        // A test may have stopped nodes through the cluster itself.
        let cluster = &state.nodes.cluster;
        state.nodes.nodes.iter().try_for_each(|node| cluster.resume(&node.name))
    }

    /// The outages that have ended, and the longest that a fault was late.
    pub(crate) fn account(&self) -> (Vec<Outage>, Micros) {
        let state = lock(&self.state);
        (state.outages.clone(), state.lag_max)
    }
}

impl State {
    fn apply(&mut self, fault: &Fault) -> Result<()> {
        let Fault { t, action, target, ms, cpu, .. } = fault;
        let undoes =
            matches!(action, Start | Resume | Heal | Unthrottle) || *action == Skew && *ms == Some(0);
        let hit = match target {
            // A rollback needs the node of the snapshot.
            Target::AuthorityLeader if undoes || *action == Rollback => vec![self.last_leader_hit],
            Target::AuthorityLeader => vec![self.find_leader()],
            _ => self.nodes.covered_by(target),
        };
        // The history may understate a fault's length, but never overstate it.
        let shared = self.shared.clone();
        let record = || {
            let (action, target) = (action.to_string(), target.to_string());
            shared.record(Event::Fault {
                at: clock::now(),
                t: *t as f64,
                action,
                target,
                ms: *ms,
                cpu: *cpu,
                to: None,
            });
        };
        shared.say(format_args!("{action} {target}"));
        if undoes {
            record();
        }
        let began = clock::now();
        self.act(fault, &hit).with_context(|| format!("{action} {target}"))?;
        if !undoes {
            record();
        }
        hit.into_iter().for_each(|node| self.note(node, *action, undoes, began));
        Ok(())
    }

    fn act(&mut self, fault: &Fault, hit: &[usize]) -> Result<()> {
        self.thaw(fault.action, hit)?;
        match fault.action {
            Throttle => {
                let cores = fault.cpu.context("throttle needs cpu")?;
                let throttle = postern_faults::Throttle { cores, cores_a_thread: fault.thread_cpu };
                self.throttles.extend(hit.iter().map(|node| (*node, throttle)));
                let is_dead = |node: &usize| self.in_force.contains_key(&(*node, Start));
                let living = Vec::from_iter(hit.iter().copied().filter(|node| !is_dead(node)));
                living.into_iter().try_for_each(|node| self.throttle(node))
            }
            Unthrottle => {
                self.throttles.retain(|node, _| !hit.contains(node));
                self.throttled.retain(|node, _| !hit.contains(node));
                Ok(())
            }
            Pause if let Some(freezer) = self.freezer => {
                hit.iter().try_for_each(|node| self.freeze(freezer, *node))
            }
            Cut | CutAuthority | CutDirect => {
                if fault.action == CutAuthority {
                    hit.iter().try_for_each(|node| self.nodes.cuts.set_detours_cut(*node, true))?;
                }
                let pairs = self.nodes.pairs_parted(fault.action, hit, fault.target == Target::All);
                pairs.into_iter().try_for_each(|pair| self.nodes.cuts.cut(pair))
            }
            Heal => hit.iter().try_for_each(|node| self.nodes.cuts.heal(*node)),
            Skew => {
                hit.iter().try_for_each(|node| match (&self.nodes.clocks[*node], fault.ms.unwrap_or(0)) {
                    (Some(clock), ms) => Ok(clock.set_shift_ms(ms)?),
                    (None, 0) => Ok(()),
                    (None, _) => {
                        anyhow::bail!("only a clock that the workload names somewhere can be skewed")
                    }
                })
            }
            action => {
                let (cluster, seed) = (&*self.nodes.cluster, self.entropy.number());
                let act = |node: usize, name: &str| match action {
                    Kill => cluster.kill(name),
                    Start => cluster.start(name),
                    Pause => cluster.pause(name),
                    Resume => cluster.resume(name),
                    Wipe => cluster.wipe(name),
                    Snapshot => cluster.snapshot(name),
                    Rollback => cluster.rollback(name),
                    _ => cluster.corrupt(name, seed ^ node as u64).map(drop),
                };
                let nodes = &self.nodes.nodes;
                std::thread::scope(|scope| {
                    let threads: Vec<_> =
                        hit.iter().map(|node| scope.spawn(|| act(*node, &nodes[*node].name))).collect();
                    threads.into_iter().try_for_each(|thread| thread.join().expect("faults do not panic"))
                })?;
                hit.iter().filter(|_| action == Start).try_for_each(|node| self.throttle(*node))
            }
        }
    }

    /// Does nothing to a node that is under no throttle.
    fn throttle(&mut self, node: usize) -> Result<()> {
        if let Some(throttle) = self.throttles.get(&node) {
            self.throttled.remove(&node);
            let group = self.nodes.cluster.node(&self.nodes.nodes[node].name)?.pid;
            self.throttled.insert(node, throttle.hold(group)?);
        }
        Ok(())
    }

    fn freeze(&mut self, freezer: Freezer, node: usize) -> Result<()> {
        if !self.frozen.contains_key(&node) && !self.in_force.contains_key(&(node, Start)) {
            let group = self.nodes.cluster.node(&self.nodes.nodes[node].name)?.pid;
            self.frozen.insert(node, freezer.freeze(group)?);
        }
        Ok(())
    }

    /// A frozen node that is to die gets its signal first, so that it runs no further instruction.
    fn thaw(&mut self, action: FaultAction, hit: &[usize]) -> Result<()> {
        for node in hit {
            let kills = matches!(action, Kill | Wipe | Rollback | Corrupt);
            if kills {
                self.nodes.cluster.signal(&self.nodes.nodes[*node].name, Signal::KILL)?;
            }
            if kills || action == Resume {
                self.frozen.remove(node);
            }
        }
        Ok(())
    }

    fn note(&mut self, node: usize, action: FaultAction, undoes: bool, at: Micros) {
        match action {
            _ if undoes => self.end(node, action),
            Snapshot => {}
            Pause if self.in_force.contains_key(&(node, Start)) => {}
            Pause => _ = self.in_force.entry((node, Resume)).or_insert(at),
            Cut | CutAuthority | CutDirect => _ = self.in_force.entry((node, Heal)).or_insert(at),
            Skew => _ = self.in_force.insert((node, Skew), at),
            Throttle => _ = self.in_force.insert((node, Unthrottle), at),
            _ => {
                self.end(node, Resume);
                self.in_force.entry((node, Start)).or_insert(at);
            }
        }
    }

    fn end(&mut self, node: usize, undo: FaultAction) {
        if let Some(from) = self.in_force.remove(&(node, undo)).filter(|_| !matches!(undo, Skew | Unthrottle))
        {
            self.outages.push(Outage {
                node: self.nodes.targets[node].to_string(),
                from,
                until: clock::now(),
            });
        }
    }

    /// With no leader in reach, the fault goes to the node that was hit last.
    fn find_leader(&mut self) -> usize {
        let mut admin = self.shared.admin();
        admin.set_timeout(LEADER_PATIENCE);
        if let Ok(status) = admin.status() {
            let leader = self.nodes.covered_by(&Target::Authority(status.leader_zone));
            self.last_leader_hit = leader.first().copied().unwrap_or(self.last_leader_hit);
        }
        self.shared.say(format_args!("authority:leader is {}", self.nodes.targets[self.last_leader_hit]));
        self.last_leader_hit
    }
}
