use postern_wire::{Hash, PublicKey, digest_of_nodes, pb};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Requests about consensus itself. The leader's process serves them once its logic has allowed them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRequest {
    /// Answered with [`crate::Response::Members`].
    List,
    /// Puts a new node in the place of that zone's. Answered with [`crate::Response::Members`].
    Replace {
        zone: String,
        address: String,
        key: PublicKey,
        /// Fails as the replacement would, but changes nothing, and so is not audited.
        #[serde(default)]
        only_checks: bool,
    },
    /// Answered with [`crate::Reply::Chunk`]s and then [`crate::Response::Done`]. It holds secret keys.
    Backup,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub zone: String,
    pub address: String,
    #[schema(value_type = String)]
    pub key: PublicKey,
    pub leader: bool,
    pub voter: bool,
    /// Log entries that it lacks, if the leader knows.
    pub behind: Option<u64>,
}

impl Member {
    /// What a signing key's card has, if it vouches for these nodes.
    pub fn digest(members: Vec<Self>) -> Hash {
        let contact = |Self { zone, address, key, .. }| pb::Contact { address, key: key.to_bytes(), zone };
        digest_of_nodes(&Vec::from_iter(members.into_iter().map(contact)))
    }
}

/// Where to ask instead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub address: String,
    pub key: PublicKey,
}

/// Where a restored authority stands, and what going on from there gives up.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Resumption {
    pub is_closed: bool,
    /// The relays that it waits for.
    pub unheard: Vec<String>,
    /// Set if too few of the relays that it knew are left to vouch for a later placement: that one's relays, by address.
    /// Going on then only takes that placement, so ask again.
    pub unvouched: Vec<String>,
    /// Those whose devices and grants since the backup may be with unheard relays only. Since release 0.5.0 there are
    /// none: the authority refuses to go on.
    pub partitions_at_risk: usize,
    /// Whether it has been told to go on.
    pub is_resumed: bool,
}
