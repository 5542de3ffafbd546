use postern_wire::{RelayId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Attested;

/// Repeating it for a relay that has not enrolled gives an invite again.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AddRelay {
    pub name: String,
    pub zone: String,
    /// `host:port`, as its peers and devices will dial it.
    pub address: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayInvite {
    pub name: String,
    #[schema(value_type = String)]
    pub id: RelayId,
    pub invite: String,
    #[schema(value_type = u64)]
    pub expires_at: Time,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelayChange {
    /// Moves its partitions away. It is done when the relay's state is `drained`.
    Drain,
    /// Ends a drain or maintenance.
    Activate,
    /// For this long it is not replaced for being silent.
    Maintenance { for_ms: u64 },
    /// Forgets a relay that no partition needs any more.
    Remove,
    /// Where its peers and devices dial it from now on, as `host:port`.
    Address(String),
}

/// Gives up dead relays for good, with their copies.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteOff {
    pub relays: Vec<String>,
    /// Also stops counting them as witnesses at once. Needed only while a majority is dead.
    pub root_order: Option<Attested<WitnessWriteOff>>,
    pub reason: String,
    /// Only says what may be lost.
    pub preview: bool,
    /// A preview's [`WrittenOff::partitions_at_risk`]. The request is refused if there are more by now.
    #[serde(default)]
    pub shown_at_risk: Option<usize>,
}

/// The root key signs it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WitnessWriteOff {
    #[schema(value_type = Vec<String>)]
    pub relays: Vec<RelayId>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WrittenOff {
    /// For the root key to sign, if `needs_root`.
    pub order: WitnessWriteOff,
    pub needs_root: bool,
    /// Partitions that lose a copy.
    pub partitions: usize,
    /// Those left with fewer than two whole copies, where accepted bundles may be lost.
    pub partitions_at_risk: usize,
    pub devices_at_risk: usize,
    /// What the relays held at their last reports.
    pub bundles: u64,
    /// No relay reports to a leader that gives no leases, so every partition counts as at risk.
    #[serde(default)]
    pub lacks_reports: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    Invited,
    Active,
    Maintenance,
    Draining,
    /// Holds nothing, and can be removed.
    Drained,
    Removed,
    Revoked,
    WrittenOff,
    /// Logged, and NOT committed: other relays may still trust it.
    RevocationPending,
}

/// The worst that the leader knows of a relay.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Silent,
    /// Silent at the leader, but its peers reach it.
    CutFromAuthority,
    /// Two processes report under its key.
    Cloned,
    /// It reaches none of its peers.
    CutFromPeers,
    /// It reaches its peers, but none of them reaches it.
    Unreachable,
    /// Its disk finishes no sync, or hangs in a read, so it counts as failed.
    DiskStuck,
    /// It has no fresh checkpoint.
    Stale,
    DiskFull,
    DiskCrowded,
    CatchingUp,
    /// It has not had the time to report to this leader.
    #[default]
    Unheard,
    Well,
    /// Only invited, or gone for good.
    OutOfService,
}

/// The figures are those of the relay's last report to this leader, and 0 before the first.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RelayInfo {
    pub name: String,
    #[schema(value_type = String)]
    pub id: RelayId,
    pub zone: String,
    pub address: String,
    pub state: RelayState,
    #[serde(default)]
    pub condition: Condition,
    /// Whether the figures are of the last few seconds. If not, they are not to be shown as the present ones.
    #[serde(default)]
    pub reporting: bool,
    #[serde(default)]
    pub version: Option<String>,
    pub connected: bool,
    /// Time since its last report.
    pub silent_ms: Option<u64>,
    pub checkpoint_age_ms: Option<u64>,
    /// The latest revocation that it has confirmed.
    pub revocation: u64,
    /// Partitions that it is a custodian of, and how many of them it has whole.
    pub partitions: usize,
    pub partitions_whole: usize,
    pub bundles: u64,
    pub bundle_bytes: u64,
    pub disk_bytes: u64,
    pub disk_full: bool,
    pub devices_connected: u64,
    /// Counted since it started.
    pub stored: u64,
    pub handed: u64,
    pub repaired: u64,
    pub damaged: u64,
}
