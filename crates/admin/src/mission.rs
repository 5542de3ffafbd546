use std::fmt;
use std::str::FromStr;

use postern_wire::{Hash, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::DeviceRow;

/// Who may send to whom within a mission.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Talk {
    /// Only by explicit grants.
    #[default]
    None,
    /// Leads to and from every other member.
    Leads,
    All,
    /// Leads to every other member, and not back.
    Announce,
}

/// Whom a mission takes in by itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Fill {
    /// Nobody.
    #[default]
    Named,
    All,
    Zone(String),
}

impl Fill {
    pub fn covers(&self, zone: &str) -> bool {
        match self {
            Self::Named => false,
            Self::All => true,
            Self::Zone(own) => own == zone,
        }
    }
}

impl FromStr for Fill {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text, text.strip_prefix("zone:")) {
            ("named", _) => Ok(Self::Named),
            ("all", _) => Ok(Self::All),
            (_, Some(zone)) if !zone.is_empty() => Ok(Self::Zone(zone.to_owned())),
            _ => Err("expected all, zone:NAME or named"),
        }
    }
}

impl fmt::Display for Fill {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Named => out.write_str("named"),
            Self::All => out.write_str("all"),
            Self::Zone(zone) => write!(out, "zone:{zone}"),
        }
    }
}

impl TryFrom<String> for Fill {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Fill> for String {
    fn from(fill: Fill) -> Self {
        fill.to_string()
    }
}

/// Changes the rules of missions, one mission after the other. What is absent stays as it is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SetMissions {
    pub missions: Vec<String>,
    pub talk: Option<Talk>,
    /// Only along with `talk`.
    pub members: Option<Fill>,
    pub until: Option<Time>,
    /// Takes the mission's end away.
    pub open_ended: bool,
    /// How long each of the rule's grants lasts until it is renewed.
    pub term_ms: Option<u64>,
    /// It is refused if it would end more edges than the operator has agreed to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ended_max: Option<usize>,
    pub reason: String,
    pub dry_run: bool,
    /// See [`crate::Request::ask_for_plan`].
    pub wants_plan: bool,
}

/// Puts devices into one mission, takes them out of one, or both at once.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ChangeMembers {
    pub names: Vec<String>,
    pub join: Option<String>,
    /// If absent, a lead stays one, and a newcomer is none.
    pub leads: Option<bool>,
    pub leave: Option<String>,
    pub reason: String,
    pub dry_run: bool,
    /// See [`crate::Request::ask_for_plan`].
    pub wants_plan: bool,
    /// A dry run's [`MembersChanged::fingerprint`]. The request is refused if it would now do anything else.
    pub shown: Option<Hash>,
    /// The joining comes from a file, and not by name. So a roster can end it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_from_import: bool,
    /// True only for a command from before release 0.6.0, which leaves this out and never says the above.
    #[serde(default = "is_unsaid")]
    pub may_be_from_import: bool,
}

fn is_unsaid() -> bool {
    true
}

/// Makes the memberships those of a whole roster, and adds the devices that are new.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SyncRoster {
    /// One for each membership.
    pub rows: Vec<RosterRow>,
    /// As [`crate::AddGrants::list`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub list: Option<crate::ListSummary>,
    pub invite_valid_ms: Option<u64>,
    /// How many devices may be leavers. If absent, as many as on an ordinary day.
    pub leavers_max: Option<usize>,
    /// The missions that it may make although they could be slips. If absent, it may make any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub meant_missions: Option<Vec<String>>,
    /// How many edges may end. If absent, as many as on an ordinary day.
    pub ended_max: Option<usize>,
    /// The file ends without a line break, so its last cell may be cut short.
    pub ends_abruptly: bool,
    #[serde(skip_serializing_if = "crate::SyncPolicy::is_empty")]
    pub policy: crate::SyncPolicy,
    pub reason: String,
    pub dry_run: bool,
    /// See [`crate::Request::ask_for_plan`].
    pub wants_plan: bool,
    /// As [`ChangeMembers::shown`].
    pub shown: Option<Hash>,
}

/// What still counts of a roster whose sync was refused.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RefusedRoster {
    /// Why it was refused, for `status`.
    pub refusal: String,
    /// The rows that surely say that someone has left.
    pub rows: Vec<RosterRow>,
    /// The refusal's [`crate::Error::leavers`].
    pub leavers: Vec<postern_wire::DeviceId>,
    /// As [`SyncRoster::leavers_max`].
    pub leavers_max: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RosterRow {
    pub device: DeviceRow,
    /// As [`ChangeMembers::leads`].
    pub leads: Option<bool>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MembersChanged {
    /// Memberships that begin, that end, and whose member becomes a lead or stops being one.
    pub joined: usize,
    pub left: usize,
    pub recast: usize,
    /// Devices that leave a mission which they were not in. That stops their orders for it all the same.
    #[serde(default)]
    pub kept_out: usize,
    /// Devices that lose a mission without gaining one. A sync counts only those that it does not list.
    pub leavers: usize,
    /// Earlier leavers whose phones a sync revokes.
    #[serde(default)]
    pub revoked: usize,
    /// The first 1,000, departures first.
    pub changes: Vec<MemberChange>,
    /// An import's leads that keep their parts, since those may have changed after the file was written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<String>,
    /// The places in filled missions that a sync does not list, and whose orders it holds, since an import from before
    /// release 0.6.0 may have given them. The first 1,000, as `DEVICE in MISSION`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_in_doubt: Vec<String>,
    /// Missions that nobody is in yet, and that get no rule. One may be a slip of the pen.
    pub new_missions: Vec<String>,
    #[serde(flatten)]
    pub edges: EdgesChanged,
    /// Why a sync that was only tried would be refused.
    #[serde(default)]
    pub objection: Option<String>,
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    /// The one that carries the change to relays, if they had to be told. It may still be pending.
    pub revocation: Option<u64>,
}

/// What a change to missions does to the edges of the devices that it concerns.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct EdgesChanged {
    /// Those that nothing permits any longer. What waits on them is held until it expires.
    pub ended: usize,
    /// The bundles on those. Previews and syncs count them, if the custodians answer.
    pub waiting: Option<u64>,
    /// The bundles on the edges that stay open, of devices that leave a mission. Those that are orders for that
    /// mission become notices. Custodians cannot count them apart.
    pub waiting_on_open: Option<u64>,
    /// As `waiting`, for files.
    pub waiting_files: Option<u64>,
    /// As `waiting_on_open`, for files.
    pub waiting_files_on_open: Option<u64>,
    /// How many such edges there are. A phone on release 0.2.0 names no mission, so its orders there look like other mail.
    #[serde(default)]
    pub left_open: usize,
    /// The bundles from such phones that wait there, if the custodians answer.
    pub untagged: Option<u64>,
    /// The first 1,000 edges that have those, as `FROM:TO`.
    #[serde(default)]
    pub untagged_edges: Vec<String>,
    /// Whether such bundles are held.
    #[serde(default)]
    pub holds_untagged: bool,
    /// Those that will end before their grants run out, as at a mission's end.
    pub ending_later: usize,
    /// Those that had ended and are permitted again, with all that was held.
    pub reopened: usize,
    /// Those that no rule permits, and that stay by explicit grants.
    pub kept: usize,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MemberChange {
    pub device: String,
    pub mission: String,
    pub change: MemberChangeKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MemberChangeKind {
    Leaves,
    StopsLeading,
    Leads,
    Joins,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MembershipInfo {
    pub mission: String,
    pub leads: bool,
    /// With the key that made it, by `suspend --issued-by`.
    #[serde(default)]
    pub suspended: bool,
    /// The number that ends or suspends it, while that is NOT committed.
    #[serde(default)]
    pub pending: Option<u64>,
    /// That number ends it. `issued_by` and `issued_at` are then the leaving's.
    #[serde(default)]
    pub is_leaving: bool,
    pub issued_by: String,
    #[schema(value_type = u64)]
    pub issued_at: Time,
}

/// Its rule, and counts of its members.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct MissionInfo {
    pub name: String,
    pub talk: Talk,
    #[schema(value_type = String)]
    pub members: Fill,
    /// As [`MembershipInfo::suspended`].
    pub rule_suspended: bool,
    /// The same, but NOT committed yet.
    pub rule_suspension_pending: bool,
    #[schema(value_type = Option<u64>)]
    pub until: Option<Time>,
    pub term_ms: Option<u64>,
    pub devices: usize,
    pub leads: usize,
    pub active: usize,
    pub unjoined: usize,
    pub suspended: usize,
    pub revoked: usize,
    /// The members whose revocation, suspension or leaving is NOT committed yet. They are in none of the four counts above.
    pub pending_devices: usize,
    /// The last number that is NOT committed yet, and takes members or edges from it. Relays may still go by what was before.
    pub pending: Option<u64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissionsSet {
    pub missions: Vec<MissionInfo>,
    #[serde(flatten)]
    pub edges: EdgesChanged,
    /// As [`MembersChanged::revocation`].
    pub revocation: Option<u64>,
}
