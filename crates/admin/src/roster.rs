//! What lets a roster's sync run with nobody watching.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Talk;

/// Says whether devices are servers, which no sync takes out of a mission by leaving them out.
///
/// One that a sync has cut off, and that no roster has ever listed, gets its missions back with the mark.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MarkServers {
    pub names: Vec<String>,
    pub are_servers: bool,
    pub reason: String,
    pub dry_run: bool,
}

/// What a sync does beyond making memberships match its rows.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SyncPolicy {
    /// The rule of each mission that it makes.
    pub default_talk: Option<Talk>,
    /// The servers that lead each mission that it makes.
    pub default_leads: Vec<String>,
    /// It revokes the phones that it does not list, and that have been in no mission for so long.
    pub revoke_after_ms: Option<u64>,
    /// `status` reports it if no further sync has succeeded by then.
    pub next_within_ms: Option<u64>,
}

impl SyncPolicy {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Leads without a rule would be of no use.
    pub fn talk(&self) -> Option<Talk> {
        self.default_talk.or((!self.default_leads.is_empty()).then_some(Talk::Leads))
    }
}

/// What a sync has done, or left undone, that its rows do not say. Each list has the first 1,000 names.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Housekeeping {
    /// The servers that it does not list, and leaves alone.
    pub spared: Vec<String>,
    /// The leavers that were added by name, and that no roster has ever listed. Each may be a server that lacks its mark.
    pub never_listed: Vec<String>,
    /// The new missions that get the default rule, and the default leads that have not left.
    pub founded: Vec<String>,
    /// The default leads that are revoked or suspended, or have left, and so send no orders.
    pub leads_out_of_use: Vec<String>,
    /// The leavers whose time is up, and whose phones it revokes.
    pub revoked: Vec<String>,
    /// Those who are back after a sync has revoked their phones. Each gets an invite for a new one.
    pub new_phones: Vec<String>,
}
