use std::fmt;

use postern_wire::{GrantId, Hash, RequestId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    #[default]
    Revoke,
    Suspend,
    Resume,
}

/// One numbered entry for all that is selected. It is answered once logged, as a rule still pending.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Restrict {
    /// Random. A repeat with the same id gets the same number.
    pub request: RequestId,
    pub action: Action,
    pub selection: Selection,
    pub reason: String,
    pub skip_unknown: bool,
    /// Only says what would be hit.
    pub preview: bool,
    /// A preview's [`Restricted::fingerprint`]. The request is refused if it would now hit anything else.
    #[serde(default)]
    pub shown: Option<Hash>,
}

/// The union of all its parts.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Selection {
    pub targets: Vec<Target>,
    /// Every device that this operator invited, and every edge that it granted or renewed last.
    /// A revocation also takes back its memberships and rules.
    pub issued_by: Option<String>,
    /// Narrows `issued_by` to what was issued from then on.
    pub since: Option<Time>,
    /// As [`ReleaseQuarantine::clocks_were_right`], for `since`.
    pub clocks_were_right: bool,
    /// With `since`: also the devices that it invited earlier, and that had not joined by then.
    pub open_invites: bool,
    /// The name in the last target, if that is the end of a file with no final line break. It may be cut short, so
    /// the request is refused if it is the start of the name of a device that is not listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub open_end: Option<String>,
    /// Nothing tells the request from a late repeat of itself. So a revocation only suspends a phone whose name has had
    /// an earlier one, and an edge that was revoked before.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_be_late: bool,
}

/// `line` is given back in errors.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Device { line: u64, name: String },
    Edge { line: u64, from: String, to: String },
    Mission { line: u64, name: String },
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Restricted {
    /// How much earlier the given time counts than it would with [`ReleaseQuarantine::clocks_were_right`].
    #[serde(default)]
    pub moved_back_ms: u64,
    /// Selected devices and edges, of which `already` were in the wanted state.
    pub devices: usize,
    pub edges: usize,
    pub already: usize,
    /// Left out of a suspension or a resumption, because they are revoked.
    pub revoked: usize,
    /// The leavers and the ended edges among those of a resumption, which does not bring them back.
    #[serde(default)]
    pub ended: usize,
    /// What a resumption or a release leaves closed for another reason: how many, and the first of them in words.
    #[serde(default)]
    pub still_closed: usize,
    #[serde(default)]
    pub still_closed_names: Vec<String>,
    /// Stands for all that is selected.
    #[schema(value_type = String)]
    pub fingerprint: Hash,
    /// The first 1,000 of each.
    pub device_names: Vec<String>,
    pub edge_names: Vec<(String, String)>,
    /// The memberships, rules, ids, resumptions and releases that `issued_by` selects, and the first of them in words.
    #[serde(default)]
    pub undone: usize,
    #[serde(default)]
    pub undone_names: Vec<String>,
    /// What the key has done that `issued_by` cannot undo, each with what to do about it. The first 1,000.
    #[serde(default)]
    pub not_undone: Vec<String>,
    /// The first 1,000 phones and edges that a revocation has only suspended, since it [may be late](Selection::may_be_late).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub only_suspended: Vec<String>,
    /// Those of the edges whose explicit grants a revocation by `issued_by` withdraws. Their mail is kept.
    #[serde(default)]
    pub withdrawn: usize,
    /// The further edges that are held, since only those permitted them.
    #[serde(default)]
    pub held: usize,
    /// Missions that were not named, and that lose a lead or a member of a named one.
    #[serde(default)]
    pub other_missions: Vec<OtherMission>,
    #[serde(default)]
    pub other_mission_count: usize,
    /// What a discard deletes, the most that a release frees, or in a preview what a revocation drops.
    #[serde(default)]
    pub waiting: Option<Waiting>,
    /// The most of them that a release's time frees. It counts those too that were queued before it, and arrived after.
    #[serde(default)]
    pub freed: Option<Waiting>,
    /// When the first of a release's revoked phones was cut off, if its time is after that.
    #[serde(default)]
    #[schema(value_type = Option<u64>)]
    pub cut_off_at: Option<Time>,
    /// Names that are unknown or, in a release, have nothing to free.
    pub skipped: Vec<crate::RowError>,
    pub skipped_count: usize,
    /// Absent in a preview. If all was revoked before, this is the earlier revocation.
    pub revocation: Option<RevocationStatus>,
    /// The revocations that it has made before that one. Each has its own report.
    #[serde(default)]
    pub earlier_parts: Vec<u64>,
    /// In a preview: an earlier number that has cut some of it off, and is NOT committed yet.
    #[serde(default)]
    pub pending: Option<u64>,
    /// This is a repeat, and its revocation does not hold for all that it names now: there is a new phone, say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub is_outdated: bool,
}

/// See [`crate::Request::NoteAnswer`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FirstAnswer {
    /// The revocation with this number had done it all.
    DoneBy(u64),
    Refused(String),
    /// It has done all that there was to do then.
    Finished,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OtherMission {
    pub name: String,
    /// Its members among the selected, and those of them that lead it.
    pub devices: usize,
    pub leads: Vec<String>,
}

impl fmt::Display for OtherMission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.leads[..], self.devices) {
            ([], 1) => write!(f, "{} (1 member)", self.name),
            ([], members) => write!(f, "{} ({members} members)", self.name),
            (leads, _) => write!(f, "{} (led by {})", self.name, leads.join(", ")),
        }
    }
}

/// The mail that waits on some edges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    pub bundles: u64,
    /// A file can wait although its bundle is delivered.
    #[serde(default)]
    pub files: u64,
    /// On these, more may wait than is counted.
    pub uncounted_edges: usize,
}

/// Such as "2 bundles and 1 file". `count` words one number with its noun.
pub fn describe_mail(bundles: u64, files: u64, count: impl Fn(u64, &str) -> String) -> String {
    match (bundles, files) {
        (_, 0) => count(bundles, "bundle"),
        (0, _) => count(files, "file"),
        _ => format!("{} and {}", count(bundles, "bundle"), count(files, "file")),
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CommitState {
    Pending,
    Committed,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RevocationStatus {
    pub number: u64,
    /// Until it is committed, a restore of the authority can give its number to another request.
    #[schema(value_type = String)]
    pub request: RequestId,
    pub state: CommitState,
    /// Such as "revoke 3000 devices".
    pub summary: String,
    /// Whether its report, once it is committed, is about any device.
    #[serde(default)]
    pub has_report: bool,
    #[serde(default)]
    pub names: Names,
    pub issued_by: String,
    #[schema(value_type = u64)]
    pub issued_at: Time,
    pub reason: String,
    #[schema(value_type = Option<u64>)]
    pub committed_at: Option<Time>,
    /// While pending: the lease holders that have confirmed it, and those that have not.
    pub confirmed: Vec<String>,
    pub waiting_for: Vec<Awaited>,
    /// While pending: how long a new leader still waits out the leases of earlier ones.
    pub takeover_wait_ms: u64,
    /// While pending: how many more relays must save it.
    pub witnesses_missing: usize,
    /// While pending: the authority was restored, and commits nothing until it opens.
    #[serde(default)]
    pub awaits_restore: bool,
    /// Deliveries are closed after a restore, or for a restriction that was held up, and nothing commits until they open.
    #[serde(default)]
    pub awaits_repeat: bool,
}

/// Whom a revocation is about. An edge is `FROM:TO`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Names {
    pub first: Vec<String>,
    pub count: usize,
    /// Some of their missions, and whether there may be others.
    pub missions: Vec<String>,
    pub more_missions: bool,
}

impl fmt::Display for Names {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.first.join(", "))?;
        if self.count > self.first.len() {
            write!(f, " and {} more", self.count - self.first.len())?;
        }
        if !self.missions.is_empty() {
            write!(f, " (in {}{})", self.missions.join(", "), if self.more_missions { ", …" } else { "" })?;
        }
        Ok(())
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Awaited {
    pub relay: String,
    pub zone: String,
    /// Until it is waited out.
    pub remaining_ms: u64,
}

/// An edge on which bundles or files of a revoked sender wait.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuarantinedEdge {
    pub from: String,
    pub to: String,
    #[schema(value_type = String)]
    pub grant: GrantId,
    pub revocation: u64,
    /// The sender is not revoked, but has left. Its bundles can be released, and not discarded.
    #[serde(default)]
    pub has_left: bool,
    /// That revocation is NOT committed yet, so a relay may still deliver the bundles.
    #[serde(default)]
    pub is_pending: bool,
    /// The most that any custodian holds. Absent if too few answered.
    pub bundles: Option<u64>,
    /// The same for files. Also absent if a relay's release is too old to say.
    #[serde(default)]
    pub files: Option<u64>,
    #[schema(value_type = Option<u64>)]
    pub released_before: Option<Time>,
}

/// Frees what revoked devices had sent before a time.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ReleaseQuarantine {
    pub request: RequestId,
    /// Revoked senders, by name. Each means one phone: the first of that name that was not yet revoked
    /// at `before`, or else the present one.
    pub devices: Vec<String>,
    /// Only this edge of theirs, whichever phone had it.
    #[serde(default)]
    pub grant: Option<GrantId>,
    pub before: Time,
    /// The operator's word that the network's clocks were right before each gap since, and that `before` is by today's.
    /// Otherwise it counts as the earliest time that it may stand for.
    #[serde(default)]
    pub clocks_were_right: bool,
    /// A phone that was cut off before `before` is left out if that time dates a later loss: if another of the phones
    /// was cut off since, or, for the names of a list, if any phone or operator's key was.
    #[serde(default)]
    pub is_list: bool,
    /// In place of all that: frees what the senders had sent to these from release 0.2.0, which a leaving holds.
    #[serde(default)]
    pub untagged_to: Vec<String>,
    pub reason: String,
    pub preview: bool,
    /// As [`Restrict::shown`].
    #[serde(default)]
    pub shown: Option<Hash>,
}

/// Frees the space of what revoked devices had sent. It can never be released after that.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DiscardQuarantine {
    pub request: RequestId,
    /// Revoked senders, by name. A name covers every revoked phone that has had it.
    pub devices: Vec<String>,
    /// Only this edge of theirs.
    #[serde(default)]
    pub grant: Option<GrantId>,
    /// Only the phones that this revocation hit.
    #[serde(default)]
    pub revocation: Option<u64>,
    /// Without it, a bundle that is released and may still wait stops the request.
    pub released_too: bool,
    pub reason: String,
    pub preview: bool,
    /// As [`Restrict::shown`].
    pub shown: Option<Hash>,
}
