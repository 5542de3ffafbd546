//! What the history is made of. Facts are stored as JSON, so a released field or name must never change.

use std::collections::{BTreeMap, BTreeSet};

use postern_message::Message;
use postern_wire::{BundleId, Hash, Time};
use serde::{Deserialize, Serialize};

/// As in the app. A longer report is kept whole as a file.
pub(crate) const TEXT_CHARS_MAX: usize = 10_000;

/// A record's place in the history. Pages and later facts name a report or an order by it.
pub(crate) type Number = u64;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Fact {
    Report(Source, Report),
    /// A file has come, or will not.
    File(Source, BundleId, File),
    /// Stands for mail that will not come.
    Notice(Source, Notice),
    Order(Order, Sending),
    /// An order goes once more, to some.
    Again(Number, Sending),
    TakenBack {
        order: Number,
        by: String,
    },
    /// From now on the gateway may have this part, whatever it answers. With failover, it has the ticket.
    Offered(PartId, Option<String>),
    Sent(PartId, BundleId),
    /// The gateway will never take this part. It has the gateway's code.
    Refused(PartId, String),
    /// The gateway has an answer from relays to each recipient's cancellation, counted here by kind.
    Cancelled(PartId, BTreeMap<String, u64>),
    States(BundleId, BTreeMap<CopyState, Vec<String>>),
    /// The gateway has listed the bundle's recipients, or never will.
    Listed(BundleId),
    Erased(Erasure),
}

/// Of what has come from the gateway.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Source {
    pub event: Hash,
    pub from: String,
    /// Whose officers may read it. That is settled when it comes, so a move takes no history along.
    pub missions: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Report {
    pub id: BundleId,
    pub message: Message,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    /// When it was written. With `is_sent_after`, the earliest that this can have been.
    pub sent_at: Option<Time>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_sent_after: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub files: Vec<File>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct File {
    pub name: String,
    pub bytes: u64,
    pub sha256: Hash,
    pub content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Content {
    Coming,
    /// The records that have its pieces.
    Stored(Vec<Number>),
    /// With the gateway's word for why.
    Missing(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Notice {
    pub count: u64,
    pub at_least: bool,
    pub reason: String,
}

/// Whatever an officer sends: an order, an answer, an acknowledgement or the taking up of an SOS.
#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    pub message: Message,
    pub urgent: bool,
    pub audience: Audience,
    /// Whose officers may read it, unless it is for everyone.
    pub missions: Vec<String>,
    /// The report that it answers.
    pub answers: Option<Number>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Audience {
    Everyone,
    Missions(Vec<String>),
    Person(String),
}

/// One officer's act of sending an order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sending {
    /// The same for each repeat of her request.
    pub key: Hash,
    pub by: String,
    pub expires_at: Time,
    /// Each becomes a part of the order, and then a bundle.
    pub targets: Vec<Target>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Target {
    Mission(String),
    Names(Vec<String>),
}

/// An order, and a key that is also the part's idempotency key at the gateway.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PartId(pub Number, pub Hash);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    pub through: Number,
    /// Calls for help that nobody has taken up, and orders that have yet to leave.
    pub spared: BTreeSet<Number>,
}

/// A bundle's state for one recipient, in the gateway's words.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CopyState {
    /// The desk's own word: the gateway had listed the name, and no longer does.
    Unlisted,
    Queued,
    Accepted,
    Held,
    Delivered,
    Expired,
    Cancelled,
    NotMember,
    Unopenable,
    Withheld,
    RecipientReplaced,
    NoGrant,
    InDoubt,
    Superseded,
    /// A later release's word claims nothing here.
    #[serde(other)]
    Unknown,
}

impl Fact {
    /// The gateway's event that it stands for, if a repeat would show twice.
    pub(crate) fn event(&self) -> Option<Hash> {
        match self {
            Self::Report(source, _) | Self::File(source, ..) | Self::Notice(source, _) => Some(source.event),
            _ => None,
        }
    }

    /// The earlier order whose sending it tells of.
    pub(crate) fn order(&self) -> Option<Number> {
        match self {
            Self::Again(order, _) | Self::TakenBack { order, .. } => Some(*order),
            Self::Offered(part, _)
            | Self::Sent(part, _)
            | Self::Refused(part, _)
            | Self::Cancelled(part, _) => Some(part.0),
            _ => None,
        }
    }
}

impl CopyState {
    pub(crate) fn is_open(self) -> bool {
        matches!(self, Self::Queued | Self::Accepted | Self::Held)
    }

    /// Lists and events overtake each other, so a state gives way only to one that is at least as settled.
    pub(crate) fn certainty(self) -> u8 {
        match self {
            Self::Unlisted | Self::Queued | Self::Accepted | Self::Held => 0,
            Self::Unknown => 1,
            Self::Delivered => 3,
            _ => 2,
        }
    }
}

impl Report {
    /// It only marks an order, and is no entry of its own.
    pub(crate) fn is_bare_ack(&self) -> bool {
        let Message { ack, text, sos, position, .. } = &self.message;
        ack.is_some() && text.is_empty() && !sos && position.is_none() && self.files.is_empty()
    }
}
