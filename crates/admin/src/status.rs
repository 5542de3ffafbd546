use postern_wire::{DeviceId, GrantId, NetworkId, TimeBounds};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{RelayInfo, SignerCard};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[schema(value_type = String)]
    pub network: NetworkId,
    /// The leader's address and zone.
    pub leader: String,
    pub leader_zone: String,
    pub term: u64,
    /// The placement is in effect, no partition is short of copies, and every custodian is fresh.
    pub ready: bool,
    pub checkpoint: u64,
    #[schema(value_type = std::collections::BTreeMap<String, u64>)]
    pub time: TimeBounds,
    /// While the leader has yet to find the time, `time` is the last that it knows of. This is then what most nodes'
    /// wall clocks say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, u64>>)]
    pub wall_time: Option<TimeBounds>,
    /// The epoch of the present signing key.
    pub signer: u32,
    /// The root key's word for that key. Absent before release 0.5.0.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub signer_card: Option<SignerCard>,
    /// The newest such card that also vouches for a list of nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub vouching_card: Option<SignerCard>,
    /// Keys with a lower epoch are retired. An authority of release 0.1.0 does not say.
    #[serde(default)]
    pub oldest_signer: Option<u32>,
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
    /// The causes of whatever `diagnosis` finds wanting, with the one to see to first at the front.
    pub problems: Vec<Problem>,
    /// Worth knowing, though nothing is wrong for it.
    #[serde(default)]
    pub notes: Vec<Problem>,
    #[serde(default)]
    pub diagnosis: Diagnosis,
    #[serde(default)]
    pub authority: Vec<AuthorityNode>,
}

/// What the state of the network means for its users.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    pub health: Health,
    pub accepting: Extent,
    pub delivering: Extent,
    /// How many more nodes can fail, whichever they are, and stop nothing. Absent if it is not known.
    pub spare_failures: Option<usize>,
    pub headline: String,
    /// A sentence each on accepting, delivering and failures.
    pub summary: Vec<String>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// The leader has yet to hear from some relays, and knows of no outage.
    #[default]
    Unknown,
    Well,
    /// Messages are accepted and delivered, but there are problems.
    Degraded,
    Outage,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Extent {
    #[default]
    Unknown,
    Yes,
    /// Of delivery only: every mailbox releases what it holds, but some cannot say that this is all.
    Delayed,
    /// For some mailboxes.
    Partly,
    No,
}

/// A node of the authority, as its leader sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuthorityNode {
    pub zone: String,
    pub address: String,
    pub state: NodeState,
    pub version: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Leading,
    Following,
    /// It answers, but has not saved the log's recent entries.
    Behind,
    Silent,
    /// Not asked yet.
    Unknown,
}

/// What waits on one edge, at the custodian that has most.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LargeQueue {
    pub from: String,
    pub to: String,
    #[schema(value_type = String)]
    pub grant: GrantId,
    pub quarantined: bool,
    pub bundles: u64,
    #[serde(default)]
    pub files: u64,
    pub bytes: u64,
}

/// What one device's bundles and uploads take, at the relay where that is most.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LargeSender {
    pub name: String,
    #[schema(value_type = String)]
    pub id: DeviceId,
    pub revoked: bool,
    pub relay: String,
    pub bytes: u64,
}

/// Counts of partitions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Copies {
    /// False while there is no placement, or a custodian has yet to report. The counts then take the worst.
    #[serde(default)]
    pub known: bool,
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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Finding)]
pub struct Problem {
    /// Stable, such as `relay_silent`.
    pub code: String,
    pub message: String,
    /// The least destructive command that would help, if one would.
    pub mend: Option<String>,
}
