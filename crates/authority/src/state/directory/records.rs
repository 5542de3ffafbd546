//! What is stored about devices and grants.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use postern_admin::Talk;
use postern_wire::{COMMON, DeviceId, GrantId, Partition, PublicKey, Time, pb};
use serde::{Deserialize, Serialize};

use super::imports::Imports;
use super::numbers::Numbers;
use crate::proto::Proto;
use crate::state::operators::Issue;
use crate::state::table::Table;
use crate::{FormatError, PARTITIONS_MAX};

pub(crate) type DeviceIndex = u32;
pub(crate) type GrantIndex = u32;

/// The numbers of the revocations in force, or 0.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Restriction {
    pub revoked: u64,
    pub suspended: u64,
}

impl Device {
    /// What its next card will say.
    pub(crate) fn next_standing(&self) -> Standing {
        match (self.restriction.is_revoked(), self.holds_name) {
            (false, _) => self.standing,
            (true, true) => Standing::Revoked,
            (true, false) => Standing::Replaced,
        }
    }
}

impl Restriction {
    pub(crate) fn is_revoked(self) -> bool {
        self.revoked != 0
    }

    pub(crate) fn is_suspended(self) -> bool {
        self.suspended != 0
    }
}

/// What a card or a grant says under its present number. It follows a revocation a moment later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Good,
    Revoked,
    Replaced,
}

impl From<Standing> for i32 {
    fn from(standing: Standing) -> Self {
        Self::from(match standing {
            Standing::Good => pb::Standing::Good,
            Standing::Revoked => pb::Standing::Revoked,
            Standing::Replaced => pb::Standing::Replaced,
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeviceKeys {
    pub signing: PublicKey,
    pub sealing: [u8; 32],
    pub suite: u32,
    pub epoch: u32,
}

impl DeviceKeys {
    pub(crate) fn parse(signing: &[u8], sealing: &[u8], suite: u32, epoch: u32) -> Option<Self> {
        Some(Self {
            signing: PublicKey::parse(signing).ok()?,
            sealing: sealing.try_into().ok()?,
            suite,
            epoch,
        })
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Device {
    pub id: DeviceId,
    pub number: u64,
    pub name: Arc<str>,
    /// The first device that had the name. An edge's history is kept under it, so that a revoked edge
    /// stays revoked when a phone is replaced.
    pub line: DeviceIndex,
    pub holds_name: bool,
    /// The mission near whose devices its mailbox was put.
    pub added_to: Arc<str>,
    pub zone: Arc<str>,
    pub partition: Partition,
    pub keys: Option<DeviceKeys>,
    pub joined_at: Option<Time>,
    pub invite_expiry: Time,
    pub issue: Issue,
    pub restriction: Restriction,
    pub standing: Standing,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub id: GrantId,
    pub number: u64,
    pub sender: DeviceIndex,
    pub recipient: DeviceIndex,
    pub not_before: Time,
    pub not_after: Time,
    /// Of the latest renewal.
    pub issue: Issue,
    pub restriction: Restriction,
    pub standing: Standing,
}

pub(crate) type MissionIndex = u32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Mission {
    pub name: Arc<str>,
    pub rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub mission: MissionIndex,
    pub leads: bool,
    pub issue: Issue,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub talk: Talk,
    pub until: Option<Time>,
    /// How long each grant lasts. It is renewed when a third of that is left.
    pub term: Duration,
    pub issue: Issue,
}

impl Rule {
    /// From one member to another.
    pub(super) fn lets_talk(&self, from_lead: bool, to_lead: bool) -> bool {
        match self.talk {
            Talk::None => false,
            Talk::Announce => from_lead,
            Talk::Leads => from_lead || to_lead,
            Talk::All => true,
        }
    }
}

/// How long a grant lasts, and how much of that operators have granted. Only a revocation lowers them.
#[derive(Debug, Clone, Copy)]
pub(super) struct Term {
    pub not_after: Time,
    pub explicit_until: Time,
}

impl Term {
    pub(super) fn explicit(not_after: Time) -> Self {
        Self { not_after, explicit_until: not_after }
    }
}

impl Grant {
    /// It has no term yet, since its edge is suspended under an earlier phone's grant. Relays know a suspension by the
    /// grant, so that one still speaks for the edge. This one only tells senders of the new phone.
    pub(crate) fn is_dormant(&self) -> bool {
        self.not_after == Time(0)
    }

    /// Unrestricted, and without a number until it is published.
    pub(super) fn new(
        id: GrantId,
        (sender, recipient): (DeviceIndex, DeviceIndex),
        validity: Range<Time>,
        issue: Issue,
    ) -> Self {
        let (restriction, standing) = (Restriction::default(), Standing::Good);
        let Range { start: not_before, end: not_after } = validity;
        Self { id, number: 0, sender, recipient, not_before, not_after, issue, restriction, standing }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Item {
    Card(DeviceIndex),
    Grant(GrantIndex),
    /// By the id of the operator, the relay, the mission or the audit entry.
    Keyless([u8; 16]),
}

impl Item {
    pub(super) fn number(
        self,
        devices: &Table<Device>,
        grants: &Table<Grant>,
        keyless: &BTreeMap<[u8; 16], KeylessCard>,
    ) -> u64 {
        match self {
            Self::Card(device) => devices[device].number,
            Self::Grant(grant) => grants[grant].number,
            Self::Keyless(id) => keyless.get(&id).map_or(0, |card| card.number),
        }
    }
}

/// New devices or grants. Their ids are derived from `seed`, which keeps log entries small.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub issue: Issue,
    pub seed: [u8; 16],
    pub rows: Rows,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Rows {
    Devices {
        invite_expiry: Time,
        rows: Vec<NewDevice>,
    },
    Grants {
        not_before: Time,
        rows: Vec<NewGrant>,
    },
    /// From a file. A row that would undo a leaving is passed over, even if that came after the row was checked.
    ListedGrants {
        not_before: Time,
        rows: Vec<NewGrant>,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NewDevice {
    pub name: Arc<str>,
    pub mission: Arc<str>,
    pub zone: Arc<str>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NewGrant {
    pub sender: DeviceIndex,
    pub recipient: DeviceIndex,
    pub not_after: Time,
    /// The revocation that the operator chose to overrule, or 0. A later one stands.
    pub overrules: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DirectoryRecords {
    pub(super) partitions: u32,
    pub(super) numbers: Numbers,
    pub(super) devices: Table<Device>,
    pub(super) grants: Table<Grant>,
    pub(super) imports: Imports,
    /// Revoked, and not yet reissued to say so.
    pub(super) outdated: VecDeque<Item>,
    pub(super) released_before: Arc<BTreeMap<GrantId, Time>>,
    /// Restrictions on ids that the log has lost, in case a relay brings them back.
    pub(super) unmatched: Arc<BTreeMap<[u8; 16], Restriction>>,
}

/// The card of an operator, a relay, a mission's rule or an audit entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KeylessCard {
    /// 0 until it is published.
    pub number: u64,
    pub revision: u64,
    pub dossier: Proto<pb::Dossier>,
}

impl KeylessCard {
    /// Every relay keeps what operators have done. Joins and people are too many for that.
    pub(crate) fn partition(&self, id: [u8; 16], partitions: u32) -> Partition {
        let own = (u128::from_be_bytes(id) % u128::from(partitions)) as Partition;
        match &self.dossier.0.kind {
            Some(pb::dossier::Kind::Audit(entry)) if !entry.by_operator => own,
            Some(pb::dossier::Kind::Person(_) | pb::dossier::Kind::Grounds(_)) => own,
            Some(pb::dossier::Kind::Author(it))
                if matches!(
                    it.of,
                    Some(pb::author_dossier::Of::Device(_) | pb::author_dossier::Of::Zone(_))
                ) =>
            {
                own
            }
            _ => COMMON,
        }
    }
}

/// What version 2 stores beyond [`DirectoryRecords`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DirectoryAdditions {
    pub(super) is_upgraded: bool,
    /// Only in version 2.
    pub(in crate::state) is_recovering: bool,
    pub(super) has_fresh_numbers: bool,
    /// Only those that are not the first.
    pub(super) revisions: Arc<BTreeMap<DeviceIndex, u64>>,
    pub(super) keyless: Arc<BTreeMap<[u8; 16], KeylessCard>>,
    pub(super) missions: Table<Mission>,
    /// By device.
    pub(super) memberships: Table<Arc<[Membership]>>,
    /// By grant.
    pub(super) explicit_until: Table<Time>,
    /// The grants that were ended without cause, and by which revocation.
    pub(super) ended: Arc<BTreeMap<GrantId, u64>>,
}

impl DirectoryRecords {
    pub(crate) fn new(partitions: u32) -> Self {
        Self { partitions, ..Self::default() }
    }

    /// Building the indexes follows these references.
    pub(crate) fn check(&self, added: &DirectoryAdditions) -> Result<(), FormatError> {
        if !(1..=PARTITIONS_MAX).contains(&self.partitions) {
            return Err(FormatError::Partitions(self.partitions));
        }
        let is_device = |index: DeviceIndex| (index as usize) < self.devices.len();
        let is_item = |item: &Item| match *item {
            Item::Card(device) => is_device(device),
            Item::Grant(grant) => (grant as usize) < self.grants.len(),
            Item::Keyless(_) => false,
        };
        let is_sound =
            self.devices.iter().all(|device| device.partition < self.partitions && is_device(device.line))
                && self.grants.iter().all(|grant| is_device(grant.sender) && is_device(grant.recipient))
                && self.outdated.iter().all(is_item)
                && added.memberships.len() <= self.devices.len()
                && added.explicit_until.len() <= self.grants.len()
                && added
                    .memberships
                    .iter()
                    .all(|own| own.iter().all(|it| (it.mission as usize) < added.missions.len()));
        is_sound.then_some(()).ok_or(FormatError::Dangling)
    }
}
