//! Requests and responses. Both are postcard-encoded, and the link's ALPN name carries their version.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use postern_authority::{KeptSoFar, KeptTime, ListNumber};
use postern_wire::{PublicKey, Statement, Time};
use serde::{Deserialize, Deserializer, Serialize};

use crate::histories::Holding;
use crate::roster::Roster;
use crate::storage::Position;
use crate::types::{LogId, SnapshotMeta, Types, Vote};

/// Every release begins with these words.
pub(super) const UNREADABLE: &str = "unreadable request: ";

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Probe,
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TakeOver(TransferLeaderRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    /// One record of a snapshot's file. Number 0 starts a new file.
    SnapshotRecord {
        number: u64,
        body: Bytes,
    },
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
        records: u64,
    },
    Countersign(Statement),
    /// This and `Marks` keep the numbers that release 0.6.0 used. It sends neither to a node that does not offer to trade.
    TradeMarks,
    Kept(KeptSoFar),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Response {
    Probed(Box<ProbeAnswer>),
    Voted(VoteResponse<Types>),
    TakingOver(TransferLeaderResponse<Types>),
    Appended(Option<LogId>),
    Conflict {
        at: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Received,
    Installed(Vote),
    Unavailable(String),
    /// An encoded `Countersignature`.
    Countersigned(Bytes),
    Marks,
    /// Each an encoded `KeptRequest`.
    Kept(Vec<Bytes>),
}

/// What a node says of itself and of the caller.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeAnswer {
    pub position: Position,
    /// The part of `position` that is on its disk. Absent until it has caught up after its start.
    pub durable: Option<Position>,
    /// How far it remembers that the caller had come.
    pub yours: Position,
    pub roster: Roster,
    pub was_in_use: bool,
    pub wall_clock: Time,
    pub kept_time: Option<KeptTime>,
    /// How many relays have reached it lately.
    pub audience: usize,
    pub version: String,
    /// For how long its process has been running.
    pub uptime: Duration,
    /// The root key has said that the network is new.
    pub is_new: bool,
    /// The roster's.
    pub list_number: ListNumber,
    pub holding: Holding,
    /// The last in what it holds.
    pub checkpoint: u64,
    /// The voters that did not answer its last probes.
    pub misses: Vec<PublicKey>,
    /// It has caught up, and follows a leader that has heard the relays.
    #[serde(deserialize_with = "or_default")]
    pub is_sure: bool,
    /// What a sync of its log takes.
    #[serde(deserialize_with = "or_default")]
    pub sync_time: Duration,
    /// By how much its log can still grow, if its disk is full.
    #[serde(deserialize_with = "or_default")]
    pub last_bytes: Option<u64>,
    /// Always false.
    #[serde(deserialize_with = "or_default")]
    pub trades_marks: bool,
}

fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

pub(super) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message has a known length")
}
