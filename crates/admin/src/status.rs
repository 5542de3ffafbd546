use postern_wire::{DeviceId, GrantId, NetworkId, TimeBounds};
use serde::{Deserialize, Serialize};

use crate::RelayInfo;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub network: NetworkId,
    /// The leader's address and zone.
    pub leader: String,
    pub leader_zone: String,
    pub term: u64,
    /// The placement is in effect, no partition is short of copies, and every custodian is fresh.
    pub ready: bool,
    pub checkpoint: u64,
    pub time: TimeBounds,
    /// The epoch of the present signing key.
    pub signer: u32,
    pub revocation: u64,
    pub revocation_committed: u64,
    pub placement_epoch: u64,
    pub effective_epoch: u64,
    /// Those that are not revoked.
    pub devices: usize,
    /// All that were ever made.
    pub grants: usize,
    pub relays: Vec<RelayInfo>,
    pub copies: Copies,
    /// The first few of each, by the relays' latest reports.
    #[serde(default)]
    pub largest_queues: Vec<LargeQueue>,
    #[serde(default)]
    pub largest_senders: Vec<LargeSender>,
    pub problems: Vec<Problem>,
}

/// What waits on one edge, at the custodian that has most.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LargeQueue {
    pub from: String,
    pub to: String,
    pub grant: GrantId,
    pub quarantined: bool,
    pub bundles: u64,
    pub bytes: u64,
}

/// What one device's bundles and uploads take, at the relay where that is most.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LargeSender {
    pub name: String,
    pub id: DeviceId,
    pub revoked: bool,
    pub relay: String,
    pub bytes: u64,
}

/// Counts of partitions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub partitions: usize,
    /// Without three live custodians that are whole, in step and in effect.
    pub short_of_copies: usize,
    /// Without two whole and fresh custodians, so that their devices are told *delayed*.
    pub delayed: usize,
    /// With a replaced custodian that is still needed.
    pub moving: usize,
    /// How far repair has come: bundles that the unfinished copies hold, and should hold.
    pub repair_bundles_done: u64,
    pub repair_bundles_total: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// Stable, such as `relay_silent`.
    pub code: String,
    pub message: String,
    /// The command that would mend it, if it does not mend itself.
    pub mend: Option<String>,
}
