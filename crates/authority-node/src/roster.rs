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

    /// Whether a log with those members and that placement is from before this roster's nodes took over.
    ///
    /// The placement alone does not tell: a closed log takes a later one from relays, and keeps its members. Nor do the
    /// terms, which may be of different histories.
    pub(crate) fn outdates(&self, logged: &Self, placement_epoch: u64) -> bool {
        let is_passed = logged.since <= self.since && Contact::are_settled(&self.voters);
        !Contact::are_same(&logged.voters, &self.voters) && (is_passed || placement_epoch < self.number.epoch)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(north: u8, (signer, epoch): (u32, u64), since: u64) -> Roster {
        let node = |(zone, key): (&str, u8)| Contact {
            zone: zone.into(),
            address: key.to_string(),
            key: PublicKey([key; 32]),
        };
        let voters = [("north", north), ("south", 1), ("west", 2)].map(node).into();
        Roster { number: ListNumber { signer, epoch }, since: (since, 0), voters, learners: Vec::new() }
    }

    #[test]
    fn a_later_key_wins_over_any_epoch_and_a_later_placement_over_any_term() {
        for (old, new) in [
            (roster(3, (1, u64::MAX), 9), roster(4, (2, 5), 1)),
            (roster(3, (1, 4), 9), roster(4, (1, 5), 1)),
        ] {
            assert_eq!(old.clone().or_newer(new.clone()).voters, new.voters);
            assert_eq!(new.clone().or_newer(old).voters, new.voters);
        }
    }

    #[test]
    fn a_log_stays_outdated_though_it_has_taken_the_rosters_placement() {
        let (logged, present) = (roster(3, (1, 4), 7), roster(4, (1, 5), 7));
        assert!(present.outdates(&logged, 4) && present.outdates(&logged, 5));
        assert!(!present.outdates(&roster(5, (1, 5), 8), 5), "the log has the next replacement");
    }
}
