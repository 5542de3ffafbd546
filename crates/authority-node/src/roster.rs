//! Who the authority's nodes are, known apart from the log so that an empty node can find them.

use postern_authority::{Contact, ListNumber};
use postern_wire::PublicKey;
use serde::{Deserialize, Serialize};

use crate::types::{Membership, Peer, node_id};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// It is no older than the placement of that number. Files and probes carry this beside the rest, whose layout
    /// earlier releases fixed.
    #[serde(skip)]
    pub number: ListNumber,
    /// The term and the index of the entry that set it.
    pub since: (u64, u64),
    pub voters: Vec<Contact>,
    pub learners: Vec<Contact>,
}

impl Roster {
    pub(crate) fn of(membership: &Membership, number: ListNumber) -> Option<Self> {
        let log_id = membership.log_id().as_ref()?;
        let contacts = membership.nodes().map(|(_, peer)| peer.0.clone());
        let votes = |contact: &Contact| membership.voter_ids().any(|voter| voter == node_id(contact.key));
        let (mut voters, learners): (Vec<_>, _) = contacts.partition(votes);
        voters.sort_by(|a, b| a.zone.cmp(&b.zone));
        Some(Self { number, since: (log_id.leader_id.term.0, log_id.index), voters, learners })
    }

    /// Whether the other names other nodes, on the word of a later placement.
    pub(crate) fn is_superseded_by(&self, other: &Self) -> bool {
        other.number > self.number && !Contact::are_same(&self.voters, &other.voters)
    }

    /// The newer of the two. Terms decide only under one placement, since they may be of different histories.
    pub(crate) fn or_newer(self, other: Self) -> Self {
        if self.is_superseded_by(&other) {
            Self { since: self.since.max(other.since), ..other }
        } else if other.number >= self.number && other.since > self.since {
            other
        } else {
            Self { number: self.number.max(other.number), ..self }
        }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Contact> {
        self.voters.iter().chain(&self.learners)
    }

    pub(crate) fn is_voter(&self, key: PublicKey) -> bool {
        self.voters.iter().any(|voter| voter.key == key)
    }

    pub(crate) fn voters_by_id(&self) -> std::collections::BTreeMap<u64, Peer> {
        self.voters.iter().map(|voter| (node_id(voter.key), Peer(voter.clone()))).collect()
    }
}
