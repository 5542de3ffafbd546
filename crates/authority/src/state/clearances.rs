//! Clearances for which the authority stood in as the second zone, since no other custodian answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_wire::{DeviceId, Partition, RelayId, Time, pb};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Clearance {
    pub device: DeviceId,
    pub tenure: u64,
    pub until: u64,
}

impl Clearance {
    pub(crate) fn asked_in(clear: &pb::Clear) -> Option<Self> {
        let pb::Clearance { tenure, until } = clear.clearance.unwrap_or_default();
        Some(Self { device: DeviceId::parse(&clear.device).ok()?, tenure, until })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Logged {
    until: u64,
    /// The revocations that were committed when the tenure was first cleared. It released nothing that they end.
    after_revocation: u64,
}

/// A span of the log that a restore has lost, with any clearances in it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lapse {
    pub from: Time,
    pub to: Time,
    pub(super) after_revocation: u64,
    /// The partitions whose custodians ran all through it, and gave those clearances back.
    pub(super) spared: BTreeSet<Partition>,
}

/// A time in which most of the nodes were down. They may instead have run, cleared a lone relay, and been rolled back.
///
/// That relay has had a later checkpoint than the log's. So each relay that has run through the outage, and has had none,
/// rules itself out. One that has restarted never can, since its disk may be as old as the log, and the doubt about it stays.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Outage {
    lapse: Lapse,
    /// The number of the log's last checkpoint before it.
    checkpoint: u64,
    /// The relays that are not ruled out, with the partitions that they kept.
    suspects: BTreeMap<RelayId, BTreeSet<Partition>>,
}

impl Outage {
    fn is_answered_by(&self, relay: RelayId, checkpoint: u64) -> bool {
        self.suspects.contains_key(&relay) && (1..=self.checkpoint).contains(&checkpoint)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Clearances {
    /// By device and tenure.
    pub(super) logged: Arc<BTreeMap<(DeviceId, u64), Logged>>,
    pub(super) lapses: Vec<Lapse>,
    pub(super) outages: Vec<Outage>,
}

impl Clearances {
    pub(super) fn add(&mut self, clearances: &[Clearance], after_revocation: u64) {
        let all = Arc::make_mut(&mut self.logged);
        for &Clearance { device, tenure, until } in clearances {
            let logged = all.entry((device, tenure)).or_insert(Logged { until, after_revocation });
            logged.until = logged.until.max(until);
        }
    }

    pub(super) fn add_outage(
        &mut self,
        lapse: Lapse,
        checkpoint: u64,
        keepers: impl Iterator<Item = (RelayId, Partition)>,
    ) {
        let mut suspects = BTreeMap::<_, BTreeSet<_>>::new();
        keepers.for_each(|(relay, partition)| _ = suspects.entry(relay).or_default().insert(partition));
        self.outages.push(Outage { lapse, checkpoint, suspects });
    }

    /// Whether a relay with that checkpoint is a suspect in an outage, and can be ruled out.
    pub(crate) fn can_rule_out(&self, relay: RelayId, checkpoint: u64) -> bool {
        self.outages.iter().any(|outage| outage.is_answered_by(relay, checkpoint))
    }

    pub(super) fn rule_out(&mut self, relay: RelayId, checkpoint: u64) {
        let answered = self.outages.iter_mut().filter(|outage| outage.is_answered_by(relay, checkpoint));
        answered.for_each(|outage| _ = outage.suspects.remove(&relay));
        self.outages.retain(|outage| !outage.suspects.is_empty());
    }

    pub(crate) fn before(&self, revocation: u64, device: DeviceId) -> impl Iterator<Item = pb::Clearance> {
        let all = self.logged.range((device, 0)..=(device, u64::MAX));
        all.filter(move |(_, logged)| logged.after_revocation < revocation)
            .map(|(&(_, tenure), logged)| pb::Clearance { tenure, until: logged.until })
    }

    pub(crate) fn lapses_before(
        &self,
        revocation: u64,
        partition: Partition,
    ) -> impl Iterator<Item = &Lapse> {
        let is_suspect = move |outage: &&Outage| outage.suspects.values().any(|it| it.contains(&partition));
        let outages = self.outages.iter().filter(is_suspect).map(|outage| &outage.lapse);
        let lapses = self.lapses.iter().filter(move |lapse| !lapse.spared.contains(&partition));
        lapses.chain(outages).filter(move |lapse| lapse.after_revocation < revocation)
    }
}
