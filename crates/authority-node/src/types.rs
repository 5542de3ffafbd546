//! What Postern puts into openraft's type parameters.

use std::fmt;

use openraft::alias;
use postern_authority::{Command, Contact};
use postern_wire::{Entropy, PublicKey};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(pub(crate) Types: D = Proposal, R = (), Node = Peer, Term = Term);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, std::fs::File>;

pub(crate) fn node_id(key: PublicKey) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| key.0[index]))
}

/// A count of elections in the high half, and a random low half. A node that was rolled back could
/// otherwise lead the same term twice, and give two different entries one id.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Term(pub u64);

impl Term {
    pub(crate) fn count(self) -> u64 {
        self.0 >> 32
    }
}

impl openraft::vote::RaftTerm for Term {
    fn next(&self) -> Self {
        Self((self.count() + 1) << 32 | Entropy::from_os().below(1 << 32))
    }

    fn as_u64(&self) -> Option<u64> {
        Some(self.0)
    }
}

impl From<u64> for Term {
    fn from(term: u64) -> Self {
        Self(term)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:08x}", self.count(), self.0 as u32)
    }
}

/// Prints only its size, since commands hold names and keys.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal(pub Command);

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.0.len())
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    const OVERHEAD: usize = 64;
    match &entry.payload {
        openraft::EntryPayload::Normal(Proposal(command)) => OVERHEAD + command.0.len(),
        _ => OVERHEAD,
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Peer(pub Contact);

/// openraft's storage tests make nodes this way.
#[cfg(test)]
impl Default for Peer {
    fn default() -> Self {
        Self(Contact { zone: String::new(), address: String::new(), key: PublicKey::default() })
    }
}
