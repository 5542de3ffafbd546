//! What goes through the log. Applying a change never fails: what has been overtaken does nothing.

use std::sync::Arc;

use bytes::Bytes;
use postern_admin::{AuditEntry, NewSigner};
use postern_wire::{DeviceId, Hash, Partition, PublicKey, RelayId, RequestId, Time, TimeBounds, pb};
use serde::{Deserialize, Serialize};

use super::clearances::Clearance;
use super::directory::{
    Batch, Cut, DeviceIndex, DeviceKeys, Filling, GrantIndex, Item, Move, Rearrangement, RearrangementPart,
    Rule, RulePart, Setback,
};
use super::keys::NextKey;
use super::operations::{Operation, Progress};
use super::operators::{Issue, Operator, OperatorIndex};
use super::records::Line;
use super::released::marks::{Mark, Stamp};
use super::revocations::Order;
use super::roster::{Duty, Relay};
use super::steps::Lag;
use crate::Contact;
use crate::proto::Proto;

/// Changes that apply together.
///
/// A *reign* is one leader's unbroken run of entries. Serial 0 starts one, and any other entry counts
/// only if it is the next of the present reign. So a leader that sees its entry count knows that all
/// of its earlier ones did, and that no other leader came between.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub reign: u64,
    pub serial: u64,
    pub changes: Vec<Change>,
}

/// Only in logs of release 0.2.0. A revocation, without cause, of those of the devices' edges that nothing permits when it is applied.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ending {
    pub request: RequestId,
    pub issue: Issue,
    pub reason: String,
    pub devices: Vec<DeviceIndex>,
    /// Their explicit grants end too.
    pub leavers: Vec<DeviceIndex>,
    pub now: Time,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    /// Moves the counters past any number that a lost log may have used.
    SkipNumbers {
        checkpoint: u64,
        directory: u64,
    },
    Checkpoint {
        time: TimeBounds,
        nonce_root: Hash,
        has_holders: bool,
    },
    Commit {
        revocation: u64,
        epoch: u64,
        at: Time,
    },

    Restrict(Order),
    Testimony {
        revocation: u64,
        relay: RelayId,
        testimony: Bytes,
    },

    Issue(Arc<Batch>),
    /// Part of an import. It has no effect until the import is activated.
    Stage {
        import: u64,
        batch: Arc<Batch>,
    },
    Activate {
        import: u64,
    },
    Discard {
        import: u64,
    },
    /// One bounded step of the work that activations and revocations have left.
    Advance,
    Reinvite {
        device: DeviceIndex,
        issue: Issue,
        expires_at: Time,
    },
    Enrol {
        device: DeviceIndex,
        keys: DeviceKeys,
        invite_expiry: Time,
        at: Time,
    },
    Replace {
        old: DeviceIndex,
        new: DeviceId,
        issue: Issue,
        invite_expiry: Time,
    },

    InviteRelay(RelayId, Relay),
    EnrolRelay(RelayId, PublicKey),
    SetDuty(RelayId, Duty),
    DropWitnesses(Vec<RelayId>),
    /// The leader's own, or a newer one that a witness had.
    Place(Proto<pb::Signed>),
    SetAuthorities(Vec<Contact>),

    SetOperator(Operator),
    /// Only in released logs.
    RotateSigner {
        signer: NewSigner,
        retire_older: bool,
    },
    /// Only in released logs.
    Audit(AuditEntry, Option<RequestId>),

    /// What witnesses had and the log lacks. The leader has checked the signatures.
    AdoptSigner(Proto<pb::Signed>),
    AdoptBulletin(Proto<pb::Bulletin>),
    AdoptEffectiveEpoch(u64),
    AdoptRevocation(Proto<pb::Signed>),
    AdoptCard(Proto<pb::DeviceCard>),
    AdoptGrant(Box<Proto<pb::Grant>>),

    /// Opens every reign. The first brings the state of release 0.1.0 up to date.
    Upgrade,
    /// This and the next: only in released logs.
    SetRecovering(bool),
    VoidInvites,
    /// Retires the signing keys with a lower epoch.
    RetireBefore(u32),
    Misled,
    Clear(Vec<Clearance>),
    SetAddress(RelayId, String),
    /// This and the next: only in released logs.
    Lapse {
        until: Time,
    },
    SetInviteKey(u32, [u8; 32]),

    Regroup(Vec<Move>, Issue),
    /// The name as it is stored, if the mission exists.
    SetRule(Arc<str>, Rule),
    /// Makes and renews the grants that rules ask for on these devices' edges.
    FollowRules {
        devices: Vec<DeviceIndex>,
        now: Time,
    },
    EndEdges(Ending),
    Renew {
        grants: Vec<GrantIndex>,
        not_after: Time,
        issue: Issue,
    },
    /// As [`Change::SetOperator`], with the missions that the key is limited to.
    SetLimitedOperator(Operator, Vec<String>),

    /// As [`Change::RearrangeAndFill`], but blind to who drops out of a filled mission. Only released logs change members by it.
    Rearrange {
        change: Rearrangement,
        order: Order,
        now: Time,
    },
    /// Issues the grants of earlier releases again, with their missions' tags.
    TagGrants,
    /// Unless it `overrules`, it passes over a device that has another id, and an id that another device has.
    Identify {
        people: Vec<Proto<pb::PersonDossier>>,
        overrules: bool,
        issue: Issue,
    },

    /// The key's card goes to the relays. Nothing is signed with it before [`Change::UseSigner`].
    AnnounceSigner(NextKey),
    UseSigner,
    /// The log is old.
    Close,
    /// By the root key's order, not every relay is waited for.
    Resume,
    /// Keeps this many revocations. The same entry adopts these after them, with all that were dropped.
    KeepRevocations(u64, Vec<RequestId>),
    /// Gives new numbers to items that a relay has under higher ones, from a lost log.
    Republish(Vec<Item>),
    /// What was logged between the last checkpoint and `until` is lost, but for the clearances in these partitions.
    Reopen {
        until: Time,
        spared: Vec<Partition>,
    },
    /// Goes with what is taken back on the word of this key, or of later ones.
    Believe {
        key: u32,
        at: Time,
    },
    /// Raises the rank that checkpoints bear. `leader/rank.rs` says what it is for.
    Rank(u64),
    /// Most nodes have started since the last checkpoint, and before `until`.
    Outage {
        until: Time,
    },
    /// The relay has greeted a leader with this checkpoint.
    RuleOut {
        relay: RelayId,
        checkpoint: u64,
    },
    /// One of the parts of a long [`Change::Testimony`], which follow each other from 0. It counts with the last.
    TestimonyPart {
        revocation: u64,
        relay: RelayId,
        index: u32,
        more: bool,
        bytes: Bytes,
    },

    /// Only in released logs. As [`Change::Rearrange`], for rules that change only their ends or terms.
    Retime {
        rules: Vec<(Arc<str>, Rule)>,
        order: Order,
        now: Time,
    },
    /// Takes from explicit grants what a sync's file does not give them, in one revocation.
    SyncGrants {
        cuts: Vec<Cut>,
        order: Order,
        now: Time,
    },
    /// As [`Change::Restrict`], and issues at once the grants that it extends, each to no more than is permitted.
    Release(Order),
    /// As [`Change::Rearrange`], for the held edges that a file lists. It relists none whose leaving that would undo.
    Relist {
        change: Rearrangement,
        order: Order,
        now: Time,
    },
    /// Gives a card to each commit that has none.
    WitnessCommits,
    /// For each device's name, the columns that say that its person has left.
    NoteLeavers(Vec<(String, Vec<u32>)>),
    /// Only in released logs.
    Brake(Mark),
    /// Release 0.4.0 has carried out or refused the request in the first mark.
    EndDeferred,
    NoteLag(Lag),
    /// This and the next: only in logs of release 0.4.0, whose time could go back.
    SetBack(Setback),
    NoteTimeSet(Time),
    SetAuthors(Vec<Proto<pb::AuthorDossier>>),
    /// Only in released logs.
    SetRuleInPart {
        part: RulePart,
        order: Order,
        now: Time,
    },
    /// For the suspended edges on which an earlier release has replaced a phone, by the grants that hold them.
    AddDormantGrants {
        holding: Vec<GrantIndex>,
        now: Time,
    },
    /// As [`Change::NoteLag`], for a step that no running machine has spanned.
    NoteGap(Lag),
    /// See [`pb::OffsetDossier`].
    SetUtcOffset {
        at: Time,
        offset: std::time::Duration,
        founded_at: Time,
    },
    /// Only in released logs. As [`Change::Rearrange`], for the edges of some members.
    RearrangeInPart {
        part: RearrangementPart,
        order: Order,
        now: Time,
    },
    /// Removes marks, by their ids and keys.
    LiftBrake(Vec<(RequestId, PublicKey)>),
    /// The phone with that key reads this version of the formats.
    RaiseVersion {
        device: DeviceIndex,
        key: PublicKey,
        reads: u32,
    },
    /// These relays have each saved the checkpoint with this number. A disk with an earlier one is old.
    NoteSaved(Vec<(RelayId, u64)>),
    /// The revocations that may have been logged without the time were logged by then.
    BoundBlindDates {
        by: Time,
    },
    /// Changes missions and zones, in one revocation with the order's own measures and all that the change closes or reopens.
    RearrangeAndFill {
        part: RearrangementPart,
        filling: Box<Filling>,
        order: Order,
        now: Time,
    },
    /// Only in logs of release 0.6.0: what the operator with this key was told of a request that made no revocation.
    NoteAnswer(PublicKey, RequestId, Proto<pb::AnswerDossier>),
    /// Only in logs of release 0.6.0: what was held up under these has been repeated or given up.
    Settle(Vec<Stamp>),
    /// Only in logs of release 0.6.0, which issued regrants again for senders on 0.4.0 when the time stepped forward.
    RedateRegrants,
    /// Only in logs of release 0.6.0.
    NotePlan(Proto<pb::PlanDossier>),
    /// Only in logs of release 0.6.0: this and the next enclose the changes of a request that is to be done once.
    BeginPart(RequestId),
    EndPart(RequestId),
    NoteRosterFault(Proto<pb::RosterFaultDossier>),
    SetOperation(Operation),
    AdvanceOperation(RequestId, Progress),
    /// See [`pb::dossier::Kind::ListHeldUpAt`].
    NoteHeldUpList(PublicKey, Hash, Time),
    /// An operator has said that deliveries may start after a restore.
    ResumeDeliveries,
    /// Gives a card to the first operator or the root key, which the genesis has made without one.
    WitnessOperator(OperatorIndex),
    Record(Line),
    /// Opens every reign. A name with more grants than this is a hub.
    SetEdgesAnEntry(usize),
    /// One bounded part of what changes to hubs have left.
    WorkOffRemainder,
    /// With no issue, it takes the marks away.
    MarkServers(Vec<String>, Option<Issue>),
    /// A roster has listed these devices, which were added by name.
    NoteListed(Vec<String>),
    NoteSyncs(Proto<pb::SyncsDossier>),
}

impl From<Line> for Change {
    fn from(line: Line) -> Self {
        Self::Record(line)
    }
}

impl Change {
    pub(crate) fn rearrange(mut change: Rearrangement, order: Order, now: Time) -> Self {
        let filling = Box::new(std::mem::take(&mut change.filling));
        Self::RearrangeAndFill { part: change.into(), filling, order, now }
    }
}
