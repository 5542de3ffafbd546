use postern_wire::{DeviceId, Hash, RequestId, SigningKey, Time};
use serde::{Deserialize, Serialize};

use crate::*;

/// Each variant names the [`Response`] that answers it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// `Status`.
    Status,
    /// `Operator`: the one who asks.
    WhoAmI,

    /// `DevicesAdded`.
    AddDevices(AddDevices),
    /// `Invite`: a new one for a device that has not joined. The old one stops working.
    Reinvite {
        name: String,
        invite_valid_ms: Option<u64>,
    },
    /// `DevicesAdded`, with nothing but the open invites that the caller has made for the mission's members.
    ListInvites {
        mission: String,
    },
    /// `DeviceReplaced`: revokes the old phone, and gives its name and grants to a new one.
    ReplaceDevice {
        request: RequestId,
        name: String,
        reason: String,
        /// The phone that the operator was asked about. It is refused if the name has another by now.
        #[serde(default)]
        shown: Option<DeviceId>,
        /// The phone was not stolen, so what it has sent stays out of quarantine.
        #[serde(default)]
        is_broken: bool,
    },
    /// `DevicesAdded`: new phones for those of the names that are revoked, and the open invites of all.
    ReplaceRevoked {
        request: RequestId,
        names: Vec<String>,
        reason: String,
    },
    /// `Done`: says whose a device is, by the id that rosters give that person.
    IdentifyDevice {
        name: String,
        id: String,
    },
    /// `Done`: says what rosters and commands call a device's person. The device keeps its own name.
    RenamePerson {
        name: String,
        new_name: String,
    },
    /// `MembersChanged`.
    MarkServers(MarkServers),
    /// `Devices`.
    ListDevices(DeviceQuery),
    /// `Device`.
    ShowDevice {
        name: String,
        /// With this, it is refused whenever such a `ReplaceDevice` would be. An authority on 0.2.0 only shows the device.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        replacement: Option<Replacement>,
    },
    /// `Mailbox`.
    ShowMailbox {
        name: String,
    },
    /// `KnownNames`: those of the names that a device has.
    FindNames {
        names: Vec<String>,
        /// Also those that are a letter or two from a device's.
        forgives_slips: bool,
    },

    /// `Missions`, in the order of their names.
    ListMissions(SearchQuery),
    /// `Mission`.
    ShowMission {
        name: String,
    },
    /// `MissionsSet`.
    SetMissions(SetMissions),
    /// `MembersChanged`.
    ChangeMembers(ChangeMembers),
    /// `DevicesAdded`.
    SyncRoster(SyncRoster),
    /// `Restricted`: suspends the rows' phones, and has `status` show the refusal, both until a sync succeeds.
    HoldLeavers(RefusedRoster),
    /// `Done`: has `status` forget what was wrong with the last roster, and expect no other. It frees no phone.
    DismissRoster,

    /// `GrantsAdded`.
    AddGrants(AddGrants),
    /// `GrantsRenewed`.
    RenewGrants(RenewGrants),
    /// `Grants`.
    ListGrants(GrantQuery),
    /// `Explanation`.
    Why {
        from: String,
        to: String,
    },

    /// `Restricted`.
    Restrict(Restrict),
    /// `Done`: records the answer to the caller's request that has made no revocation of its own, so that a late repeat
    /// gets that answer, whatever its names mean by then. A number is refused if the request has had another answer.
    NoteAnswer {
        request: RequestId,
        answer: FirstAnswer,
    },
    /// `Revocation`: as soon as it is committed, or else after `wait_ms`.
    RevocationStatus {
        number: u64,
        wait_ms: u64,
    },
    /// `Revocations`, the newest first.
    ListRevocations(SearchQuery),
    /// `Report`. `Unavailable` while the revocation is pending.
    RevocationReport {
        number: u64,
    },
    /// `Exposure`: that report's totals, and a page of its devices.
    Exposure {
        number: u64,
        #[serde(default)]
        paging: Paging,
    },
    /// `ReportedBundles`: the bundles that it names, for one device or for all, the newest first.
    ReportedBundles {
        number: u64,
        device: Option<postern_wire::DeviceId>,
        paging: Paging,
    },
    /// `Quarantine`: of one sender's name, of the senders that one revocation hit, or of all.
    ListQuarantine {
        device: Option<String>,
        revocation: Option<u64>,
        paging: Paging,
    },
    /// `Restricted`.
    ReleaseQuarantine(ReleaseQuarantine),
    /// `Restricted`.
    DiscardQuarantine(DiscardQuarantine),

    /// `Operator`.
    AddOperator(AddOperator),
    /// `Operators`.
    ListOperators,
    /// `Revocation`, which may be pending.
    RevokeOperator {
        name: String,
        reason: String,
    },
    /// `Audit`.
    Audit(AuditQuery),

    /// `RelayInvites`, in order. All or none.
    AddRelays(Vec<AddRelay>),
    /// `Relays`.
    ListRelays,
    /// `Relay`.
    ChangeRelay {
        name: String,
        change: RelayChange,
    },
    /// `Revocation`, which may be pending.
    RevokeRelay {
        name: String,
        reason: String,
    },
    /// `WrittenOff`.
    WriteOff(WriteOff),

    /// `Done`. With `retire_older`, which the key's card must say too, checkpoints under earlier keys are refused from then on, and open
    /// invites stop working: adding their devices or relays again gives new ones.
    RotateSigner {
        signer: NewSigner,
        retire_older: bool,
        #[serde(default)]
        invite_keys: InviteKeys,
        /// In order, for the epochs between the authority's newest and this key's.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        skipped: Vec<SkippedSigner>,
    },
    /// `Done`. Only for the root key: the network is new, so the authority has no relays to wait for.
    /// It holds until the first placement, or until all nodes have stopped.
    Found,
    /// `Resumption`. Only for the root key: a restored authority stops waiting for the relays that it has not heard.
    /// It opens once a `RotateSigner` has come that retires the older keys.
    ResumeAuthority {
        /// The earlier answer that the operator has agreed to. Without it, or if more is now at stake, nothing changes.
        agreed: Option<Resumption>,
    },
    /// `Keepers`.
    ListKeepers,
    /// `Done`: the caller's [`SignedRequest`] with this nonce has been served since, so it need hold nothing.
    NoteServed {
        nonce: RequestId,
    },
    /// `HeldUp`: the first of the restrictions that still hold mail, with those that close everything ahead.
    ResumeDeliveries {
        /// From an earlier answer: those that the operator gives up.
        agreed: Vec<RequestId>,
    },
    /// `Done`: accepts the authority nodes' wall clocks after a large step, if they agree with `now`,
    /// the operator's own clock. A wrong step forward would delete bundles that are still valid.
    ConfirmClocks {
        now: Time,
    },
    Node(NodeRequest),

    /// Not answered: rows that go before those of the next `AddDevices`.
    DeviceRows(Vec<DeviceRow>),
    /// Not answered: rows that go before those of the next `AddGrants`.
    GrantRows(Vec<GrantRow>),
    /// Not answered: rows that go before those of the next `SyncRoster` or `HoldLeavers`.
    RosterRows(Vec<RosterRow>),
}

/// One frame from the authority.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant)]
pub enum Reply {
    Done(Response),
    Failed(Error),
    /// The request may or may not have taken effect. The node closes the link after this.
    NotLeader(Option<Leader>),
    Progress {
        done: u64,
        total: u64,
    },
    /// Invites that go before those of the `DevicesAdded` that follows.
    Invites(Vec<DeviceInvite>),
    /// The next bytes of a backup.
    Chunk(#[serde(with = "hex")] Vec<u8>),
    /// A page of a streamed list, of which more follow, or a [plan](Request::ask_for_plan).
    Part(Response),
}

/// A replacement that the operator has yet to confirm.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub is_broken: bool,
}

macro_rules! with_id {
    ($id:ident) => {
        Request::ReplaceDevice { request: $id, .. }
            | Request::ReplaceRevoked { request: $id, .. }
            | Request::Restrict(Restrict { request: $id, .. })
            | Request::ReleaseQuarantine(ReleaseQuarantine { request: $id, .. })
            | Request::DiscardQuarantine(DiscardQuarantine { request: $id, .. })
            | Request::AddGrants(AddGrants { sync: Some($id), .. })
    };
}

impl Request {
    pub fn preview_replacement(name: String, is_broken: bool) -> Self {
        Self::ShowDevice { name, replacement: Some(Replacement { is_broken }) }
    }

    pub fn rotate_signer(
        root: &SigningKey,
        epoch: u32,
        key: &SigningKey,
        retire_older: bool,
        nodes: Option<Hash>,
    ) -> Self {
        let (signer, invite_keys) =
            (NewSigner::certify(root, epoch, key, retire_older, nodes), InviteKeys::derive(root, epoch));
        Self::RotateSigner { signer, retire_older, invite_keys, skipped: Vec::new() }
    }

    pub fn accept_lost_revocations(
        root: &SigningKey,
        epoch: u32,
        key: &SigningKey,
        skipped: Vec<SkippedSigner>,
        nodes: Option<Hash>,
    ) -> Self {
        let (signer, invite_keys) =
            (NewSigner::voiding_floors(root, epoch, key, nodes), InviteKeys::derive(root, epoch));
        Self::RotateSigner { signer, retire_older: false, invite_keys, skipped }
    }

    /// Begins a retirement, which the authority finishes by itself. It is answered once the key is in use.
    pub fn begin_retirement(
        root: &SigningKey,
        epoch: u32,
        key: &SigningKey,
        skipped: Vec<SkippedSigner>,
        nodes: Option<Hash>,
    ) -> Self {
        let (signer, invite_keys) =
            (NewSigner::certify(root, epoch, key, true, nodes), InviteKeys::derive(root, epoch));
        Self::RotateSigner { signer, retire_older: false, invite_keys, skipped }
    }

    /// The id by which a repeat of it is known.
    pub fn id(&self) -> Option<RequestId> {
        if let with_id!(request) = self { Some(*request) } else { None }
    }

    /// Only if it has one.
    pub fn set_id(&mut self, id: RequestId) {
        if let with_id!(request) = self {
            *request = id;
        }
    }

    /// Whether a late repeat could change something again, and leaves no revocation of its own to be known by.
    pub fn needs_note(&self) -> bool {
        match self {
            Self::AddDevices(AddDevices { dry_run, .. })
            | Self::SyncRoster(SyncRoster { dry_run, .. })
            | Self::SetMissions(SetMissions { dry_run, .. })
            | Self::ChangeMembers(ChangeMembers { dry_run, .. })
            | Self::MarkServers(MarkServers { dry_run, .. })
            | Self::AddGrants(AddGrants { dry_run, .. })
            | Self::RenewGrants(RenewGrants { dry_run, .. })
            | Self::WriteOff(WriteOff { preview: dry_run, .. }) => !dry_run,
            Self::ListInvites { .. } | Self::ShowDevice { .. } | Self::NoteAnswer { .. } | Self::Node(_) => {
                false
            }
            // These name a moment, or operations by their ids.
            Self::ConfirmClocks { .. } | Self::ResumeDeliveries { .. } | Self::NoteServed { .. } => false,
            _ => self.role() != Role::Viewer && self.id().is_none(),
        }
    }

    pub fn is_rows(&self) -> bool {
        matches!(self, Self::DeviceRows(_) | Self::GrantRows(_) | Self::RosterRows(_))
    }

    /// Whether losing the leader can leave it half done, so that a repeat has less to do than was previewed.
    pub fn may_go_in_parts(&self) -> bool {
        matches!(
            self,
            Self::SyncRoster(SyncRoster { dry_run: false, .. })
                | Self::ChangeMembers(ChangeMembers { dry_run: false, .. })
        ) || matches!(self, Self::Restrict(it) if it.selection.issued_by.is_some() && !it.preview
        )
    }

    /// The least role that may ask this.
    pub fn role(&self) -> Role {
        match self {
            Self::Status
            | Self::WhoAmI
            | Self::ListKeepers
            | Self::ListDevices(_)
            | Self::ShowDevice { replacement: None, .. }
            | Self::ShowMailbox { .. }
            | Self::FindNames { .. }
            | Self::ListMissions(_)
            | Self::ShowMission { .. }
            | Self::ListGrants(_)
            | Self::Why { .. }
            | Self::RevocationStatus { .. }
            | Self::ListRevocations(_)
            | Self::RevocationReport { .. }
            | Self::Exposure { .. }
            | Self::ReportedBundles { .. }
            | Self::ListQuarantine { .. }
            | Self::ListOperators
            | Self::Audit(_)
            | Self::ListRelays
            | Self::Node(NodeRequest::List) => Role::Viewer,
            // Issuers and revokers both need it. Its handler refuses viewers.
            Self::NoteAnswer { .. } => Role::Viewer,
            // Each of these both issues and revokes, or undoes what a revoker did.
            Self::AddGrants(AddGrants { sync: Some(_), .. })
            | Self::SetMissions(_)
            | Self::SyncRoster(_)
            | Self::HoldLeavers(_)
            | Self::DismissRoster
            | Self::RosterRows(_)
            | Self::ChangeMembers(ChangeMembers { join: Some(_), leave: Some(_), .. })
            | Self::ChangeMembers(ChangeMembers { leads: Some(false), .. })
            | Self::ReplaceDevice { .. }
            | Self::ShowDevice { replacement: Some(_), .. }
            | Self::IdentifyDevice { .. }
            | Self::RenamePerson { .. }
            | Self::MarkServers(_)
            | Self::ReplaceRevoked { .. } => Role::Admin,
            Self::AddDevices(_)
            | Self::Reinvite { .. }
            | Self::ListInvites { .. }
            | Self::AddGrants(_)
            | Self::RenewGrants(_)
            | Self::ChangeMembers(ChangeMembers { leave: None, .. })
            | Self::DeviceRows(_)
            | Self::GrantRows(_) => Role::Issuer,
            Self::Restrict(_)
            | Self::ChangeMembers(_)
            | Self::ResumeDeliveries { .. }
            | Self::NoteServed { .. }
            | Self::ReleaseQuarantine(_)
            | Self::DiscardQuarantine(_) => Role::Revoker,
            Self::AddOperator(_)
            | Self::RevokeOperator { .. }
            | Self::AddRelays(_)
            | Self::ChangeRelay { .. }
            | Self::RevokeRelay { .. }
            | Self::WriteOff(_)
            | Self::RotateSigner { .. }
            | Self::Found
            | Self::ResumeAuthority { .. }
            | Self::ConfirmClocks { .. }
            | Self::Node(_) => Role::Admin,
        }
    }
}
