//! Clearances for which the authority stood in as the second zone, since no fellow custodian answered.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{DeviceId, pb};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Clearance {
    pub device: DeviceId,
    pub tenure: u64,
    pub until: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Logged {
    until: u64,
    /// The revocations that were committed when the tenure was first cleared. It released nothing that they end.
    after_revocation: u64,
}

/// By device and tenure.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Clearances(Arc<BTreeMap<(DeviceId, u64), Logged>>);

impl Clearances {
    pub(super) fn add(&mut self, clearances: &[Clearance], after_revocation: u64) {
        let all = Arc::make_mut(&mut self.0);
        for &Clearance { device, tenure, until } in clearances {
            let logged = all.entry((device, tenure)).or_insert(Logged { until, after_revocation });
            logged.until = logged.until.max(until);
        }
    }

    pub(crate) fn before(&self, revocation: u64, device: DeviceId) -> impl Iterator<Item = pb::Clearance> {
        let all = self.0.range((device, 0)..=(device, u64::MAX));
        all.filter(move |(_, logged)| logged.after_revocation < revocation)
            .map(|(&(_, tenure), logged)| pb::Clearance { tenure, until: logged.until })
    }
}
