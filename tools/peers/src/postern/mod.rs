//! The job on Postern: relays and an authority node on each node, with every default.
//!
//! Valkey's clients neither seal nor open, so bundles are sealed before the timed part and opened after it.
//! Where the trial is about failover, the senders are the device library itself.

mod enrol;
mod mailboxes;
mod senders;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use postern_cluster::{Cluster, Plan, ZONES};
use rayon::prelude::*;

use crate::nodes::Nodes;
use crate::round::{Pace, Round, Tally};
use crate::trials::Broker;
use enrol::Fleet;

const MAILBOX_THREADS: usize = 12;
const SENDERS_PER_THREAD: usize = 12;

pub(crate) struct Postern {
    cluster: Cluster,
    fleet: Fleet,
}

impl Postern {
    pub(crate) fn start(
        program: &Path,
        dir: &Path,
        relays_per_node: usize,
        mailboxes: usize,
    ) -> Result<Self> {
        let cluster = Cluster::launch(dir, &Plan::new(program).with_relays_per_zone(relays_per_node))?;
        Ok(Self { fleet: Fleet::enrol(&cluster, mailboxes)?, cluster })
    }
}

impl Broker for Postern {
    fn nodes(&self) -> Nodes {
        Nodes(ZONES.map(|zone| {
            self.cluster.nodes().iter().filter(|node| node.zone == zone).map(|node| node.pid).collect()
        }))
    }

    fn play(&mut self, round: &Arc<Round>) -> Result<Vec<Tally>> {
        let (fleet, round) = (&self.fleet, &**round);
        let uses_library = matches!(round.pace, Pace::PerSecond(_));
        let sealed = if uses_library { Vec::new() } else { senders::seal(fleet, round)? };
        let mut collected = std::thread::scope(|scope| -> Result<Vec<_>> {
            let mut sending = Vec::new();
            if uses_library {
                sending.extend(
                    (0..fleet.senders.len())
                        .map(|sender| scope.spawn(move || senders::send_with_library(fleet, round, sender))),
                );
            }
            for (thread, frames) in sealed.chunks(SENDERS_PER_THREAD).enumerate() {
                sending.push(
                    scope.spawn(move || {
                        senders::send_sealed(fleet, round, thread * SENDERS_PER_THREAD, frames)
                    }),
                );
            }
            let collect = |first: usize| {
                scope.spawn(move || {
                    mailboxes::collect(fleet, round, (first..round.mailboxes).step_by(MAILBOX_THREADS))
                })
            };
            let collecting: Vec<_> = (0..MAILBOX_THREADS).map(collect).collect();
            sending.into_iter().try_for_each(|thread| thread.join().expect("no sender panics"))?;
            let parts = collecting.into_iter().map(|thread| thread.join().expect("no mailbox panics"));
            Ok(parts.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
        })?;
        collected.sort_unstable_by_key(|(mailbox, _)| *mailbox);
        collected
            .par_iter()
            .map(|(mailbox, parcels)| mailboxes::open(fleet, round, *mailbox, parcels))
            .collect()
    }
}
