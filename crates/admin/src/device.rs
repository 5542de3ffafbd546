use std::ops::Not;

use postern_wire::{DeviceId, Partition, RequestId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{GrantInfo, MembersChanged, MembershipInfo, Paging, RowError};

/// Adds all of the devices or none. A name that is in the row's mission already only has its zone
/// corrected, if the row gives one. A revoked one stays revoked.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct AddDevices {
    pub rows: Vec<DeviceRow>,
    /// [`crate::limits::INVITE_VALIDITY_DEFAULT`] if absent.
    pub invite_valid_ms: Option<u64>,
    pub dry_run: bool,
    /// See [`crate::Request::ask_for_plan`].
    pub wants_plan: bool,
    /// Refuses a row that would change a known device.
    pub corrects_nothing: bool,
    /// As [`crate::SyncRoster::meant_missions`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub meant_missions: Option<Vec<String>>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DeviceRow {
    /// Given back in errors.
    pub line: u64,
    pub name: String,
    pub mission: String,
    /// The zone nearest to the device, or empty.
    pub zone: String,
    /// The person's id, which outlasts a name, or empty.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub person: String,
    /// The row says that the person is in no mission. It adds no device, and its mission is empty.
    #[serde(skip_serializing_if = "Not::not")]
    pub has_left: bool,
    /// It says so only by naming no mission, so the person may well be on the staff.
    #[serde(skip_serializing_if = "Not::not")]
    pub is_unassigned: bool,
    /// Another row has this name with another id.
    #[serde(skip_serializing_if = "Not::not")]
    pub has_namesake: bool,
    /// The name was chosen for a device. It is not a person's, which a later hire may have too.
    #[serde(skip_serializing_if = "Not::not")]
    pub names_a_device: bool,
    /// The file's ids may only count its rows, so this one proves nothing.
    #[serde(skip_serializing_if = "Not::not")]
    pub has_row_number: bool,
    /// The operator knows that a leaver's name, or an id with a new name, still means the same person.
    #[serde(skip_serializing_if = "Not::not")]
    pub is_vouched_for: bool,
    /// The operator has said that no id ever passes to another person, so this one may come with any new name.
    #[serde(skip_serializing_if = "Not::not")]
    pub has_lifelong_id: bool,
    /// Only the name says whose row this is, and the operator has not said that this is enough for a new mission.
    #[serde(skip_serializing_if = "Not::not")]
    pub may_be_namesake: bool,
    /// Other rows have ids, and this one has none.
    #[serde(skip_serializing_if = "Not::not")]
    pub lacks_id: bool,
    /// The row's status is empty, in a file that should give one to those who stay.
    #[serde(skip_serializing_if = "Not::not")]
    pub lacks_status: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hired_at: Option<Time>,
    /// The file ends in this cell of the row, with no line break, so the cell may be cut short.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_cell: Option<LastCell>,
    /// Of the columns on who has left: in a leaver's row those that say so, and in another those that have a word
    /// anywhere in the file. Each is a hash of its heading.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LastCell {
    Name,
    Id,
    /// Or a last day.
    Status,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DevicesAdded {
    pub added: usize,
    /// Known devices whose record the rows have put right.
    #[serde(default)]
    pub corrected: usize,
    pub unchanged: usize,
    /// The first 1,000 of the added names.
    pub names: Vec<String>,
    /// In row order: one for each row whose device waits for this operator's unexpired invite. So a
    /// repeated request gives the same invites, and a device that has joined gets none.
    pub invites: Vec<DeviceInvite>,
    /// What a roster's sync does to known devices.
    #[serde(default)]
    pub members: MembersChanged,
    #[serde(default)]
    pub people: PeopleMatched,
    #[serde(default)]
    pub housekeeping: crate::Housekeeping,
    /// Listed devices whose invites had run out unused, and that get new ones.
    #[serde(default)]
    pub renewed_invites: usize,
    /// Listed devices that have not joined, and whose invites are other operators'.
    #[serde(default)]
    pub others_invites: usize,
    /// An earlier request has come under the same id.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub is_repeat: bool,
    /// Only in a list of a mission's invites.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_out: Option<LeftOut>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_run: Option<crate::EarlierRun>,
}

/// The members that have not joined, and whose invite has expired or is another operator's.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    pub count: usize,
    /// The first 1,000.
    pub names: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeopleMatched {
    /// Known devices that get their first id.
    pub identified: usize,
    /// Rows that say so.
    pub said_to_have_left: usize,
    /// The first 1,000 people who are listed under new names, each with the device's name.
    pub renamed: Vec<(String, String)>,
    /// The same for new people whose names others have or had.
    pub namesakes: Vec<(String, String)>,
    /// The same for rows that would have brought a leaver's phone back, or given a phone a mission, on a guess. The sync
    /// goes on without them.
    #[serde(default)]
    pub kept_out: Vec<RowError>,
    /// The same for phones that a row with no id gives a new mission. A namesake's row would look the same.
    #[serde(default)]
    pub moved_by_name: Vec<String>,
    /// The same for phones that a refused roster had suspended, and that this one lists again.
    #[serde(default)]
    pub resumed: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceInvite {
    pub name: String,
    #[schema(value_type = String)]
    pub id: DeviceId,
    pub invite: String,
    #[schema(value_type = u64)]
    pub expires_at: Time,
    /// The id that rosters give the person.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// From the roster's row. The authority never hears it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub email: Option<String>,
    /// With `app`: opens the web app with this invite.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeviceState {
    Invited,
    InviteExpired,
    Active,
    Suspended,
    Revoked,
    /// Logged, and NOT committed: a relay may still deliver to it.
    SuspensionPending,
    /// Likewise.
    RevocationPending,
}

/// Lists present holders of names, in the order of the names.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DeviceQuery {
    /// As [`crate::SearchQuery::search`], in names and missions.
    pub search: Option<String>,
    pub mission: Option<String>,
    pub state: Option<DeviceState>,
    /// A leader that waits for relays answers too, from a log that may be old.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_old: bool,
    pub paging: Paging,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceInfo {
    pub name: String,
    #[schema(value_type = String)]
    pub id: DeviceId,
    /// The id of its person, and what the latest roster called that person.
    #[serde(default)]
    pub person: Option<String>,
    #[serde(default)]
    pub listed_as: Option<String>,
    /// Rosters need not list it.
    #[serde(default)]
    pub is_server: bool,
    /// The first of `missions`, or empty.
    pub mission: String,
    #[serde(default)]
    pub missions: Vec<MembershipInfo>,
    pub zone: String,
    #[schema(value_type = u32)]
    pub partition: Partition,
    pub state: DeviceState,
    pub issued_by: String,
    #[schema(value_type = u64)]
    pub issued_at: Time,
    #[schema(value_type = Option<u64>)]
    pub joined_at: Option<Time>,
    /// The number that revoked or suspended it.
    pub revocation: Option<u64>,
    /// The last number that is NOT committed yet, and cuts it or an earlier phone of its name off, or out of a mission.
    #[serde(default)]
    pub pending: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceDetail {
    pub device: DeviceInfo,
    /// Names of the relays that keep its mailbox.
    pub custodians: Vec<String>,
    /// The first 1,000 grants from or to it.
    pub grants: Vec<GrantInfo>,
    pub grant_count: usize,
    /// The revocations that ended the earlier phones of its name.
    #[serde(default)]
    pub earlier_revocations: Vec<u64>,
    /// Absent in the preview of a replacement, and while the authority runs an earlier release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mailbox: Option<crate::Mailbox>,
    /// Only in the preview of a replacement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slow_replacement: Option<SlowReplacement>,
}

/// The recent replacement that gave a name its present phone, and whose operator may have stopped waiting for the commit.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SlowReplacement {
    pub revocation: u64,
    #[schema(value_type = String)]
    pub request: RequestId,
    /// It is the caller's own, and nobody has been told that it is committed.
    pub is_unfinished: bool,
    /// It took the phone for broken, and has kept what that had sent out of quarantine.
    #[serde(default)]
    pub delivers_sent: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct DeviceReplaced {
    pub invite: DeviceInvite,
    /// The revocation of the old phone, which may still be pending.
    pub revocation: u64,
    /// Grants that the new phone took over.
    pub grants: usize,
    /// Suspended edges, which it takes over once they are resumed.
    pub suspended: usize,
    /// The phone was called broken, but was cut off just before. So what it has sent is in quarantine all the same.
    #[serde(default)]
    pub was_cut_off: bool,
    /// This is a repeat by name, and the phone that it invited has joined or been revoked since.
    #[serde(default)]
    pub is_outdated: bool,
}
