use postern_wire::{OperatorId, PublicKey, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Paging;

/// Every role may look at everything but invites and backups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Viewer,
    /// Adds devices and grants.
    Issuer,
    /// Revokes, suspends and resumes devices and edges, and releases quarantines.
    Revoker,
    /// Does all of that, and manages operators, relays and the authority.
    Admin,
}

impl Role {
    pub fn covers(self, needed: Self) -> bool {
        self == needed || self == Self::Admin || needed == Self::Viewer
    }
}

/// The client makes the key. Repeating it with the same name and key sets all the rest anew.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AddOperator {
    pub name: String,
    pub key: PublicKey,
    pub role: Role,
    pub valid_ms: u64,
    /// If there are any, the key changes nothing outside them.
    #[serde(default)]
    pub missions: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OperatorInfo {
    pub name: String,
    #[schema(value_type = String)]
    pub id: OperatorId,
    #[schema(value_type = String)]
    pub key: PublicKey,
    pub role: Role,
    /// Empty unless it is limited to some.
    #[serde(default)]
    pub missions: Vec<String>,
    /// Absent for the first operator, until it is given one.
    #[schema(value_type = Option<u64>)]
    pub expires_at: Option<Time>,
    pub added_by: String,
    pub revocation: Option<u64>,
}

/// Lists the newest entry first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct AuditQuery {
    pub operator: Option<String>,
    pub since: Option<Time>,
    /// Only entries with higher numbers, and then the oldest first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<u64>,
    /// As [`crate::SearchQuery::search`], in an entry's texts and one of its devices. A whole name means that device alone.
    pub search: Option<String>,
    pub paging: Paging,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditLine {
    /// Counts from 1, with no gap but at a restore. The entries since the backup then get new, far higher numbers.
    #[serde(default)]
    pub number: u64,
    #[serde(flatten)]
    pub entry: AuditEntry,
}

impl std::ops::Deref for AuditLine {
    type Target = AuditEntry;

    fn deref(&self) -> &AuditEntry {
        &self.entry
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    #[schema(value_type = u64)]
    pub at: Time,
    pub operator: String,
    /// Such as `grant add`, or `refused`.
    pub action: String,
    pub subject: String,
    pub reason: String,
    pub revocation: Option<u64>,
}
