//! The stored records, but for those of sent bundles. Changing a layout here needs a new store version.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{
    self as wire, BootId, BundleId, DeviceId, GrantId, Header, Lineage, MissionTag, Place, PublicKey, Time,
};
use serde::{Deserialize, Serialize};

use super::Moment;
use crate::added_later::added_later;
use crate::{Bundle, Delivery, FileDelivery, IncomingFile, Skipped};

/// A store without a format record has format 1.
pub(crate) const FORMAT: u8 = 6;

/// Fixed from `create` on, but for an invite that was never redeemed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub root: PublicKey,
    pub id: DeviceId,
    pub signing_seed: [u8; 32],
    pub sealing_key: [u8; 32],
    pub names_key: [u8; 32],
    pub enrolment: Bytes,
    pub addresses: Vec<String>,
}

/// What the device knows of the network. The signed objects were verified before they were stored.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KnownNetwork {
    pub card: Option<Bytes>,
    pub signers: Vec<Bytes>,
    pub bulletin: Bytes,
    pub directory: u64,
    /// The custodians, then those of earlier days.
    pub relays: Vec<Relay>,
    pub anchor: Option<Anchor>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Relay {
    pub address: String,
    pub key: PublicKey,
    pub zone: String,
    pub custodian: bool,
    /// How long a handshake took. Set only once the relay has shown a lease for its key.
    pub handshake: Option<Duration>,
}

/// Authority time, and the machine's own clocks at that moment.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub bounds: wire::TimeBounds,
    /// How long before `since_boot` the relay may have read the bounds.
    pub lag: Duration,
    pub since_boot: Duration,
    pub boot: Option<BootId>,
    pub wall: Time,
    /// Unknown to release 0.4.0. An anchor must stay the last field of its record for this.
    #[serde(default, deserialize_with = "crate::added_later::added_later")]
    pub steps: Option<Steps>,
}

/// What a checkpoint signs of the corrections of authority time.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Steps {
    /// The sum of its steps forward.
    pub forward: Duration,
    pub utc_offset: Duration,
}

impl Steps {
    pub(crate) fn era(self) -> Era {
        Era(self.forward.as_millis() as u64)
    }
}

/// A stretch in which running clocks have carried authority time on, named by the sum of the steps before it.
/// Between two eras that time may have stood still, while the device's count went on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Era(pub u64);

#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub sent: u64,
    pub inbox: u64,
    pub receipts: u64,
    /// Of the sent copies: how many are queued, and how many of those are [unconfirmed](super::Caveat::Unconfirmed).
    #[serde(deserialize_with = "added_later")]
    pub queued: u64,
    #[serde(deserialize_with = "added_later")]
    pub unconfirmed: u64,
    /// Of received files, and of the ends of all files.
    #[serde(deserialize_with = "added_later")]
    pub files: u64,
    #[serde(deserialize_with = "added_later")]
    pub file_ends: u64,
    /// The received file after which the next budget goes on, if the last could not ask for them all.
    #[serde(deserialize_with = "added_later")]
    pub files_asked_through: u64,
}

/// The device at the other end of an edge.
#[derive(Serialize, Deserialize)]
pub(crate) struct Peer {
    pub id: DeviceId,
    pub number: u64,
    pub name: String,
    /// Its signing and sealing keys, once it has joined.
    pub keys: Option<(PublicKey, [u8; 32])>,
    pub key_epoch: u8,
    pub revoked: bool,
    pub replaced: bool,
    /// As on its card.
    #[serde(deserialize_with = "added_later")]
    pub reads: u32,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Edge {
    pub grant: GrantId,
    pub number: u64,
    pub sender: DeviceId,
    pub recipient: DeviceId,
    pub recipient_partition: u32,
    pub not_before: Time,
    /// The last grant before it to the same name, and a time by which that was revoked.
    pub follows: Option<(GrantId, Time)>,
    pub revoked: bool,
    /// In which the time in `follows` was signed. It is stored at the end of the [`EdgeRow`].
    #[serde(skip)]
    pub era: Era,
    /// That of the time in `follows`, or an earlier one. It is stored behind `era`.
    #[serde(skip)]
    pub revoked_in: Era,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EdgeRow(
    Edge,
    Sending,
    Receiving,
    #[serde(deserialize_with = "added_later")] Era,
    #[serde(deserialize_with = "added_later")] Era,
    #[serde(deserialize_with = "added_later")] Option<Unnamed>,
);

impl EdgeRow {
    pub(crate) fn into_shares(self) -> (Edge, Sending, Receiving) {
        (Edge { era: self.3, revoked_in: self.4, ..self.0 }, self.1, Receiving { unnamed: self.5, ..self.2 })
    }
}

/// The edges and peers that one transaction wrote.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub edges: BTreeSet<GrantId>,
    pub peers: BTreeSet<DeviceId>,
}

impl Changes {
    pub(crate) fn is_empty(&self) -> bool {
        self.edges.is_empty() && self.peers.is_empty()
    }
}

/// What an outgoing grant says besides.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reach {
    pub grant: GrantId,
    pub not_after: Time,
    /// The recipient's.
    pub missions: Vec<String>,
    /// The grant's other word on missions has been kept too: whose orders it takes, and whether it is held.
    #[serde(deserialize_with = "added_later")]
    pub is_complete: bool,
    /// Those of the recipient's missions that this device has never been in. Releases before 0.6.0 did not keep that.
    #[serde(deserialize_with = "added_later")]
    pub outside_of: Option<Vec<MissionTag>>,
    /// When the recipient came into those that it was not in at the grant's start.
    #[serde(deserialize_with = "added_later")]
    pub arrivals: Vec<(MissionTag, Time)>,
}

/// The missions of this device that an incoming grant's sender has never been in.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Outsider {
    pub grant: GrantId,
    pub of_all: bool,
    pub missions: Vec<MissionTag>,
    /// And those that it was not in until then.
    pub joined: Vec<(MissionTag, Time)>,
}

/// `settled <= accepted <= tip.seq`, and an [`Entry`](super::Entry) exists for each position after `settled`.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sending {
    #[serde(with = "PlaceLayout")]
    pub tip: Place,
    pub horizon: Time,
    /// No later position has ever left this store.
    pub submitted: u64,
    pub accepted: u64,
    pub settled: u64,
    /// A relay has said that the edge is revoked, perhaps ahead of the directory.
    pub refused: bool,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receiving {
    /// The run that moved last. The others have records of their own.
    pub current: Run,
    pub highest: u64,
    /// The highest sequence number and latest expiry in the runs that headers have stood for without naming them.
    pub expired_prefix: (u64, Time),
    /// Set once the device is found to have been restored. Up to here, runs that it collected may be missing.
    pub forgotten: Option<u64>,
    pub end_noticed: bool,
    #[serde(deserialize_with = "added_later")]
    pub tally: Tally,
    /// Of the current run's tip, if that is known.
    #[serde(deserialize_with = "added_later")]
    pub lineage: Option<Lineage>,
    #[serde(deserialize_with = "added_later")]
    pub lateness: Lateness,
    #[serde(deserialize_with = "added_later")]
    pub undated: Undated,
    /// It is stored at the end of the [`EdgeRow`]. `None` until the edge has had a notice.
    #[serde(skip)]
    pub unnamed: Option<Unnamed>,
}

/// Where the bundles are that notices have counted, which the device may not know by their ids.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unnamed {
    /// On the line that ends at this run and sequence number.
    pub line: (u64, u64),
    /// Or else they were queued by then.
    pub others_by: Time,
}

/// A time that the device has found that another copy of it had collected.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lapse {
    /// When a relay was told.
    pub told_at: Time,
    /// When the latest reminders of it came.
    pub reminded: Moment,
    pub learning: Learning,
    /// How many this store and those that it is a copy of have told of.
    pub takeovers: u32,
    /// Drawn at the last of those.
    #[serde(deserialize_with = "added_later")]
    pub copy: u64,
}

/// How much of the other copy's collecting the device has been reminded of.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Learning {
    Begun,
    /// It has been caught up, which takes only two custodians.
    AllButThirdCustodian,
    FromThirdCustodian,
    Done,
}

/// By when the bundles were queued that their sender could not date. Their headers have only the earliest time.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Undated {
    pub newest: Time,
    /// Of those on another branch than the current one.
    pub elsewhere: Time,
}

/// Times of queueing, which tell whether a bundle of a restored sender comes behind a later one.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lateness {
    /// Of the newest bundle that the device has had on the edge.
    pub newest: Time,
    /// None that it had before a restore of its own is newer.
    pub forgotten_by: Time,
    /// Of the newest on another branch than the current one.
    pub elsewhere: Time,
}

/// What keeps the counts of an edge's notices from being too high.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// How many bundles have been delivered or counted, on all branches.
    pub told: u64,
    /// None of them was queued later.
    pub queued_by: Option<Time>,
    /// What the current line has next may have been on another branch, unless it was queued after this.
    pub doubt_until: Option<Time>,
}

/// How far a run has been received, and what the application missed on the way there.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "RunLayout", into = "RunLayout")]
pub(crate) struct Run {
    pub tip: Place,
    pub skips: Vec<wire::Skip>,
    /// As in a [receipt](wire::Receipt::folded), and stored in the same way.
    pub folded: wire::SeqSum,
}

#[derive(Serialize, Deserialize)]
struct RunLayout(#[serde(with = "PlaceLayout")] Place, Vec<SkipRange>);

#[derive(Serialize, Deserialize)]
struct SkipRange(#[serde(with = "SkipLayout")] wire::Skip);

impl From<Run> for RunLayout {
    fn from(Run { tip, skips, folded }: Run) -> Self {
        Self(tip, skips.into_iter().chain(folded.as_skip()).map(SkipRange).collect())
    }
}

impl From<RunLayout> for Run {
    fn from(RunLayout(tip, skips): RunLayout) -> Self {
        let mut skips = skips.into_iter().map(|it| it.0).collect();
        Self { tip, folded: wire::SeqSum::take_from(&mut skips), skips }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum InboxItem {
    Bundle(Bundle),
    Skipped(Skipped),
    /// The end of a sent copy, for a reader that confirms everything by number.
    Outcome(u64, Delivery),
    /// The same for a received file, and for a sent one.
    FileEnd(u64, IncomingFile),
    FileOutcome(u64, FileDelivery),
}

/// What it takes to name a bundle of the inbox whose own record is lost, or to fetch it again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Label {
    pub from: String,
    pub id: BundleId,
    pub late: bool,
    /// Its header, if it is signed for only once it is confirmed.
    #[serde(with = "header_layout")]
    pub unsigned: Option<Header>,
}

/// A bundle of the inbox that could not be read, while relays may still have it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lost {
    pub number: u64,
    pub label: Option<Label>,
    pub recovery: Recovery,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Recovery {
    /// The inbox waits at its number.
    Awaited,
    /// Relays hold its edge back, so a notice has taken its number.
    Passed,
    /// It is stored again, under this number.
    Back,
}

/// A delivered order that a standby of its sender may send again.
#[derive(Serialize, Deserialize)]
pub(crate) struct Repeatable {
    /// What is queued later is a new order.
    #[serde(deserialize_with = "added_later")]
    pub until: Option<Time>,
}

/// A position to sign for once the application has confirmed it.
#[derive(Serialize, Deserialize)]
pub(crate) struct HeldReceipt {
    /// The inbox must be confirmed this far.
    pub number: u64,
    pub header: Vec<u8>,
    pub serial: u64,
}

/// A run's parcels that were dropped, and would be dropped again. The inbox's `Gap` explains the fields.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct WaitingGap {
    pub grant: GrantId,
    #[serde(with = "PlaceLayout")]
    pub place: Place,
    pub turn: u64,
    pub horizon: Time,
    /// Otherwise it waits for another branch.
    pub lacks_predecessor: bool,
    pub can_go_alone: bool,
    pub last: u64,
    pub confirmed: bool,
    pub accepted_before: u64,
}

/// A body of which the first chunks have come.
#[derive(Serialize, Deserialize)]
pub(crate) struct Partial {
    pub bundle: BundleId,
    pub chunks: u32,
    pub expires_at: Time,
    /// Of the whole body.
    #[serde(deserialize_with = "added_later")]
    pub body_bytes: u32,
}

/// Relays list reminders by grant and not by serial, so the highest serial so far does not say which are still to come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reminding {
    /// Of the last receipt that the device remembered by itself.
    pub serial: u64,
    /// It has been reminded of all edges before this one, and there of all runs that start before this `seq`.
    pub from: (GrantId, u64),
}

/// How far an edge's receipts have been read from all its custodians.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastReceipts {
    /// Whether the edge had ended, whether it was refused, and its last accepted `seq`. Any change calls for a new reading.
    pub occasion: (bool, bool, u64),
    /// The `seq` from which the next request goes on, unless all are read.
    pub after: Option<u64>,
}

/// How far budgets have read the receipts of all edges, which they go through in a ring.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lap {
    /// An edge, and the `seq` from which its receipts go on.
    pub next: (GrantId, u64),
    /// `None` if it takes the whole ring, and then the first edge from its start.
    pub last: Option<GrantId>,
    /// The digest of a survey from before the lap.
    pub survey: Option<u64>,
    pub at: Time,
}

/// What one link hands on to the next, so that nothing in the outbox waits for ever.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Turns<T> {
    /// What relays refuse, the latest last, each with whether its edge was found closed just now.
    pub turned_away: Vec<(T, bool)>,
    pub at: Option<Time>,
    /// The digest of a survey that had those edges closed.
    pub survey: Option<u64>,
}

mod header_layout {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Header;

    pub(super) fn serialize<S: Serializer>(header: &Option<Header>, to: S) -> Result<S::Ok, S::Error> {
        header.as_ref().map(Header::encode).serialize(to)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Header>, D::Error> {
        let encoded = Option::<Vec<u8>>::deserialize(from)?;
        encoded.as_deref().map(Header::parse).transpose().map_err(D::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Place")]
struct PlaceLayout {
    first: u64,
    run: u64,
    seq: u64,
    parent: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "wire::Skip")]
struct SkipLayout {
    from: u64,
    to: u64,
    #[serde(with = "SkipReasonLayout")]
    reason: wire::SkipReason,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "wire::SkipReason")]
enum SkipReasonLayout {
    Unknown,
    Expired,
    Unopenable,
    NotMember,
    Declined,
}

/// How far a consumer has got in the inbox.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub confirmed: u64,
    pub shown: u64,
}
