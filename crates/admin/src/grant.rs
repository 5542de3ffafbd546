use postern_wire::{GrantId, Hash, RequestId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Paging;

/// Grants or renews all of the edges or none. Only a sync ever shortens a grant.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct AddGrants {
    pub rows: Vec<GrantRow>,
    /// Besides the rows: both directions between all of a mission's devices that are not revoked.
    pub mission: Option<MissionGrant>,
    /// Allows an edge that was revoked, under a new id. Only an admin may.
    pub regrant: bool,
    /// The rows were typed, and come from no file. Only such rows open an edge that a leaving has closed.
    pub is_by_hand: bool,
    /// Also withdraws every open edge that is not listed, and that no mission's rule permits. What waits there is
    /// held. No explicit grant outlasts what the rows say. Random, and the same when repeated.
    pub sync: Option<RequestId>,
    /// What the rows of a sync were read from. A sync of the same list counts as the repeat of one that was held up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub list: Option<crate::ListSummary>,
    /// How many edges a sync may withdraw. If absent, as many as on an ordinary day.
    pub ended_max: Option<usize>,
    pub dry_run: bool,
    /// See [`crate::Request::ask_for_plan`].
    pub wants_plan: bool,
    /// A dry run's [`GrantsAdded::fingerprint`]. A sync is refused if it would now withdraw other edges.
    pub shown: Option<Hash>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct GrantRow {
    /// Given back in errors.
    #[serde(default)]
    pub line: u64,
    pub from: String,
    pub to: String,
    pub validity: Validity,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MissionGrant {
    pub mission: String,
    pub validity: Validity,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Validity {
    ForMs(u64),
    Until(Time),
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantsAdded {
    /// The time from which [`Validity::ForMs`] was counted.
    #[schema(value_type = u64)]
    pub at: Time,
    pub granted: usize,
    pub renewed: usize,
    pub regranted: usize,
    pub unchanged: usize,
    pub withdrawn: usize,
    /// Explicit grants that a sync ends sooner: at the file's end, or now if it leaves out an edge that is held or
    /// that a rule permits.
    #[serde(default)]
    pub shortened: usize,
    /// Listed edges that are suspended, and stay so.
    pub suspended: usize,
    /// The bundles on the withdrawn edges, if the custodians have answered.
    #[serde(default)]
    pub waiting: Option<u64>,
    /// The files there.
    #[serde(default)]
    pub waiting_files: Option<u64>,
    /// Why a sync that was only tried would be refused.
    #[serde(default)]
    pub objection: Option<String>,
    /// Rows that are passed over, because a device has left or, in a sync, something is revoked: the first
    /// 1,000, and how many.
    #[serde(default)]
    pub skipped: Vec<crate::RowError>,
    #[serde(default)]
    pub skipped_count: usize,
    /// Stands for all the withdrawals.
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    /// The first 1,000 withdrawals, and as many other rows.
    pub changes: Vec<GrantChange>,
    /// The revocation that withdraws or reopens, which may still be pending.
    pub revocation: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_run: Option<crate::EarlierRun>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantChange {
    pub from: String,
    pub to: String,
    pub change: ChangeKind,
    #[schema(value_type = u64)]
    pub expires_at: Time,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Granted,
    Renewed,
    Regranted,
    Unchanged,
    Withdrawn,
    Shortened,
}

/// Extends explicit grants, at a pace that leaves the relays to their work. It makes none.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RenewGrants {
    /// As [`GrantQuery::expiring_within_ms`].
    pub expiring_within_ms: u64,
    pub skip_lapsed: bool,
    /// Of either end.
    pub mission: Option<String>,
    pub validity: Validity,
    pub dry_run: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantsRenewed {
    pub renewed: usize,
    /// Those of them that had lapsed.
    pub lapsed: usize,
    /// Those that were passed over, since one end has left the mission that both were in.
    #[serde(default)]
    pub parted: usize,
    #[schema(value_type = u64)]
    pub expires_at: Time,
}

/// Lists grants in the order in which they were first made.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GrantQuery {
    pub from: Option<String>,
    pub to: Option<String>,
    /// Of either end.
    pub mission: Option<String>,
    /// Only unrevoked grants that have lapsed, or will within this time.
    pub expiring_within_ms: Option<u64>,
    pub state: Option<GrantState>,
    pub paging: Paging,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GrantState {
    Active,
    Lapsed,
    /// The edge or either of its devices.
    Suspended,
    /// The edge or either of its devices.
    Revoked,
    /// Nothing permits it at present. What waits on it is held, and flows again when something does.
    Ended,
    /// Logged, and NOT committed: a relay may still deliver on it.
    SuspensionPending,
    /// Likewise.
    RevocationPending,
    /// Likewise.
    EndPending,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantInfo {
    #[schema(value_type = String)]
    pub id: GrantId,
    pub from: String,
    pub to: String,
    pub state: GrantState,
    #[schema(value_type = u64)]
    pub expires_at: Time,
    /// Whether a mission's rule has carried it further than any explicit grant.
    #[serde(default)]
    pub by_rule: bool,
    pub issued_by: String,
    #[schema(value_type = u64)]
    pub issued_at: Time,
}

/// Where an edge's bundles are, and what holds them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub grant: Option<GrantInfo>,
    pub custodians: Vec<CustodianView>,
    /// Empty if nothing stands in the way.
    pub obstacles: Vec<crate::Problem>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CustodianView {
    pub relay: String,
    pub zone: String,
    /// If false, the other figures are unknown.
    pub answered: bool,
    /// Those that wait and have not expired.
    pub bundles: u64,
    pub bundle_bytes: u64,
    /// Those of which any piece waits. Absent if the relay's release is too old to say.
    #[serde(default)]
    pub files: Option<u64>,
    #[serde(default)]
    pub file_bytes: u64,
    /// By the recipient's receipts.
    pub collected: u64,
    /// This and the next are the highest sequence numbers. They are positions, not counts.
    pub held_through: u64,
    pub acknowledged_through: u64,
    /// Bundles wait behind this sequence number, of which it has neither the bundle nor a receipt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<u64>,
    /// A reason's code, such as `checkpoint_stale`.
    pub blocked: Option<String>,
    pub recipient_connected: bool,
}
