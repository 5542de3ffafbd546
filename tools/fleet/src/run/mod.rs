//! One playing of a workload: [`setup`], then [`play`], then the [`finale`].

mod finale;
mod play;
mod setup;

use std::collections::HashSet;
use std::iter::Peekable;
use std::mem::Discriminant;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use postern_cluster::Cluster;
use postern_operator::Client;
use postern_workload::{Event, Events, Fault, FaultAction, Workload};

use crate::Options;
use crate::clock::{self, Micros};
use crate::nodes::{Faults, Sampler};
use crate::operator::Operator;
use crate::order::Goal;
use crate::report::{Phase, Setup, read_history};
use crate::shared::{Shared, Tickets};

/// Dropping it ends the devices and the cluster.
pub struct Run<'w> {
    workload: &'w Workload,
    events: Peekable<Events<'w>>,
    options: Options,
    shared: Arc<Shared>,
    own: Option<OwnCluster>,
    operator: Operator,
    setup: Setup,
    phases: Vec<Phase>,
    /// When the latest event was due.
    latest_due: Micros,
    /// In an untimed phase, the kind of the events that may be under way.
    under_way: Option<Discriminant<Event>>,
    revoked: HashSet<String>,
    errands: Tickets,
    faults: Tickets,
}

struct OwnCluster {
    cluster: Arc<Cluster>,
    faults: Faults,
    sampler: Sampler,
}

impl Run<'_> {
    /// Plays up to the start of the next phase of that name, or else to the workload's end.
    pub fn play_until(&mut self, phase: &str) -> Result<()> {
        self.play(Some(phase))
    }

    /// # Panics
    /// If the run drives a cluster that it did not start.
    pub fn cluster(&self) -> Arc<Cluster> {
        self.own.as_ref().expect("the run has a cluster of its own").cluster.clone()
    }

    pub fn admin(&self) -> Client {
        self.shared.admin()
    }

    /// Does a fault now, and records it. A cut or a node's skew must also occur in the workload.
    pub fn fault(&mut self, action: FaultAction, target: &str) -> Result<()> {
        let target = target.parse().map_err(|problem: String| anyhow!(problem))?;
        self.dispatch(Event::Fault(Fault::new(0, action, target)), Some(clock::now()))?;
        self.await_dispatched()
    }

    /// Returns whether all grants so far were made, and all revocations committed, in time.
    pub fn await_revocations(&self, timeout: Duration) -> bool {
        self.errands.await_all(timeout)
    }

    /// What has been recorded so far, in order of time. For small runs.
    pub fn history(&self) -> Result<Vec<postern_history::Event>> {
        self.shared.crew.reach(Goal::Abandon, None)?;
        self.shared.flush_history()?;
        read_history(&self.options.history_dir())
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        self.shared.end();
    }
}
