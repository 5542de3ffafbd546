//! The revocation report. Fields that release 0.1.0 lacked have defaults, so that its signed reports still open.

use postern_wire::{BundleId, DeviceId, GrantId, Hash, NetworkId, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Page;

/// What the revoked recipients got. The authority signs it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RevocationReport {
    pub network: NetworkId,
    pub number: u64,
    /// The running hash of the list at this number.
    pub hash: Hash,
    pub issued_by: String,
    pub issued_at: Time,
    pub reason: String,
    pub committed_at: Time,
    pub reported_at: Time,
    /// Each revoked device, and each recipient of a revoked edge.
    pub devices: Vec<DeviceAccount>,
}

/// Each edge is accounted for as of the revocation that first ended it, so every report says the same of it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceAccount {
    pub name: String,
    #[schema(value_type = String)]
    pub id: DeviceId,
    /// The sum over `edges`.
    pub total: Tally,
    /// Evidence may be gone, so that it has read more bundles than `total` and `edges` count.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub at_least: bool,
    /// A standby or a restored sender may have sent a bundle again that relays cannot name, and that counts twice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub at_most: bool,
    /// Absent if a custodian has testified before release 0.7.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<FileAccount>,
    /// Of the never handed: those on edges that were only held, or stayed open. They may have been delivered since.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub kept: u64,
    /// Custodians that have not vouched.
    pub silent_custodians: Vec<String>,
    /// Whether enough others have. If not, there may have been bundles that are not counted at all.
    #[serde(default)]
    pub vouched: bool,
    /// A relay that can no longer say was cleared to hand it bundles that were queued before this time.
    /// Those that wait are unknown, and any that only that relay had are not counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub doubt_until: Option<Time>,
    /// Only those on which a custodian knew of any bundle.
    pub edges: Vec<EdgeAccount>,
    /// The bundles that it has or may have read, oldest first. `unnamed` counts the others.
    #[serde(default)]
    pub bundles: Vec<ExposedBundle>,
    #[serde(default)]
    pub unnamed: u64,
}

/// A file counts as handed over, or as collected, once any part of it is. None counts as `expired`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileAccount {
    pub total: Tally,
    /// Evidence may be gone, so that more files were read than `total` counts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub at_least: bool,
}

impl FileAccount {
    pub fn plus(self, other: Self) -> Self {
        Self { total: self.total.plus(other.total), at_least: self.at_least || other.at_least }
    }

    /// `None` unless files are counted for every device.
    pub fn sum(devices: &[DeviceAccount]) -> Option<Self> {
        devices.iter().try_fold(Self::default(), |sum, device| Some(sum.plus(device.files?)))
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EdgeAccount {
    pub from: String,
    #[schema(value_type = String)]
    pub grant: GrantId,
    pub tally: Tally,
    /// Absent if no custodian has told of any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<Tally>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExposedBundle {
    #[schema(value_type = String)]
    pub id: BundleId,
    pub from: String,
    /// It had reached a relay by then. The true time is up to a few seconds earlier.
    #[schema(value_type = u64)]
    pub sent_at: Time,
    /// It had been handed over by then, and up to a few seconds earlier. Absent if no relay recalls a handover.
    #[schema(value_type = Option<u64>)]
    pub handed_at: Option<Time>,
    pub fate: Exposed,
}

/// As in a [`Tally`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Exposed {
    Acknowledged,
    MaybeHanded,
    Unknown,
}

/// Counts of bundles, or of files. Each is in one of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// The device signed that it had them.
    pub acknowledged: u64,
    /// Sent to the device, which did not sign that.
    pub maybe_handed: u64,
    /// Nobody can say.
    pub unknown: u64,
    pub never_handed: u64,
    /// The device signed that they had expired before it came, and the custodians vouch that they left no relay.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub expired: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        Self {
            acknowledged: self.acknowledged.saturating_add(other.acknowledged),
            maybe_handed: self.maybe_handed.saturating_add(other.maybe_handed),
            unknown: self.unknown.saturating_add(other.unknown),
            never_handed: self.never_handed.saturating_add(other.never_handed),
            expired: self.expired.saturating_add(other.expired),
        }
    }

    pub fn all(self) -> u64 {
        self.exposed().saturating_add(self.never_handed).saturating_add(self.expired)
    }

    /// Those that were or may have been read.
    pub fn exposed(self) -> u64 {
        self.acknowledged.saturating_add(self.maybe_handed).saturating_add(self.unknown)
    }
}

impl DeviceAccount {
    /// Whether a custodian's silence leaves the account open.
    pub fn lacks_testimony(&self) -> bool {
        !self.vouched && !self.silent_custodians.is_empty()
    }

    /// Sets `at_least` where the other fields call for it. A report of release 0.4.0 has only those.
    pub fn mark_doubt(&mut self) {
        let may_lack_evidence = self.doubt_until.is_some() || self.lacks_testimony();
        self.at_least |= may_lack_evidence;
        self.files.iter_mut().for_each(|files| files.at_least |= may_lack_evidence);
    }
}

/// What a report cannot say, over all its devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gaps {
    /// Devices whose counts are [`DeviceAccount::at_least`], for the reasons below or for too many branches.
    #[serde(default)]
    pub at_least: usize,
    /// Devices whose counts are [`DeviceAccount::at_most`].
    #[serde(default)]
    pub at_most: usize,
    /// Bundles that were or may have been read, and that its list lacks.
    pub unnamed: u64,
    /// Devices for which too few custodians have vouched.
    pub unvouched: usize,
    /// Devices that have a [`DeviceAccount::doubt_until`], and the latest of those.
    pub doubted: usize,
    #[schema(value_type = Option<u64>)]
    pub doubt_until: Option<Time>,
    /// The sum of [`DeviceAccount::kept`].
    pub kept: u64,
}

impl Gaps {
    pub fn of(devices: &[DeviceAccount]) -> Self {
        let unnamed =
            |device: &DeviceAccount| device.total.exposed().saturating_sub(device.bundles.len() as u64);
        let doubts = || devices.iter().filter_map(|device| device.doubt_until);
        Self {
            at_least: devices.iter().filter(|device| device.at_least).count(),
            at_most: devices.iter().filter(|device| device.at_most).count(),
            unnamed: devices.iter().map(unnamed).fold(0, u64::saturating_add),
            unvouched: devices.iter().filter(|device| device.lacks_testimony()).count(),
            doubted: doubts().count(),
            doubt_until: doubts().max(),
            kept: devices.iter().map(|device| device.kept).fold(0, u64::saturating_add),
        }
    }
}

/// A report's totals and one page of its devices, the most exposed first. It is not signed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Exposure {
    pub total: Tally,
    /// Absent unless files are counted for every device.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<FileAccount>,
    pub gaps: Gaps,
    pub devices: Page<ExposedDevice>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExposedDevice {
    /// Without its bundles.
    #[serde(flatten)]
    pub account: DeviceAccount,
    /// Its name now belongs to another phone.
    pub replaced: bool,
}

/// One row of a report's list of bundles.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReportedBundle {
    pub to: String,
    #[schema(value_type = String)]
    pub device: DeviceId,
    #[serde(flatten)]
    pub bundle: ExposedBundle,
}
