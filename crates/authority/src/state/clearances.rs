//! Clearances for which the authority stood in as the second zone, since no other custodian answered.

use std::collections::BTreeMap;
use std::sync::Arc;

use postern_wire::{DeviceId, Time, pb};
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

/// A span of the log that a restore has lost, with any clearances in it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lapse {
    pub from: Time,
    pub to: Time,
    after_revocation: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Clearances {
    /// By device and tenure.
    logged: Arc<BTreeMap<(DeviceId, u64), Logged>>,
    lapses: Vec<Lapse>,
    /// The state came from a backup, and no leader has logged the lapse yet.
    is_from_backup: bool,
}

impl Clearances {
    pub(super) fn add(&mut self, clearances: &[Clearance], after_revocation: u64) {
        let all = Arc::make_mut(&mut self.logged);
        for &Clearance { device, tenure, until } in clearances {
            let logged = all.entry((device, tenure)).or_insert(Logged { until, after_revocation });
            logged.until = logged.until.max(until);
        }
    }

    pub(crate) fn before(&self, revocation: u64, device: DeviceId) -> impl Iterator<Item = pb::Clearance> {
        let all = self.logged.range((device, 0)..=(device, u64::MAX));
        all.filter(move |(_, logged)| logged.after_revocation < revocation)
            .map(|(&(_, tenure), logged)| pb::Clearance { tenure, until: logged.until })
    }

    pub(crate) fn note_backup(&mut self) {
        self.is_from_backup = true;
    }

    pub(crate) fn is_from_backup(&self) -> bool {
        self.is_from_backup
    }

    pub(super) fn add_lapse(&mut self, from: Time, to: Time, after_revocation: u64) {
        self.lapses.push(Lapse { from, to, after_revocation });
        self.is_from_backup = false;
    }

    pub(crate) fn lapses_before(&self, revocation: u64) -> impl Iterator<Item = Lapse> {
        self.lapses.iter().copied().filter(move |lapse| lapse.after_revocation < revocation)
    }
}
