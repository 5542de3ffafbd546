//! What relays know about one device.

use postern_wire::Time;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Problem, Waiting};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Mailbox {
    pub contact: LastContact,
    /// All that waits for the device, also what is held or in quarantine.
    pub waiting: Waiting,
    /// The 20 senders of whom most waits.
    pub senders: Vec<WaitingEdge>,
    pub sender_count: usize,
}

/// Relays keep this in memory alone, so one that restarts forgets whom it has seen.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LastContact {
    pub is_connected: bool,
    /// The last contact that any relay remembers, or else when the device joined. A revoked device's tries do not count.
    #[schema(value_type = Option<u64>)]
    pub last_seen_at: Option<Time>,
    /// Its custodians have all been running since then, and may have forgotten an earlier contact. Null if one has not
    /// answered.
    #[schema(value_type = Option<u64>)]
    pub known_since: Option<Time>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WaitingEdge {
    pub from: String,
    pub bundles: u64,
    pub files: u64,
    /// Why it waits. Empty if the device is collecting it.
    pub obstacles: Vec<Problem>,
}
