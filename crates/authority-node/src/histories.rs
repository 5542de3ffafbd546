//! Which log the nodes go on from, when theirs are not one history.
//!
//! Raft compares logs by their terms. That means nothing between a backup and a log that was founded anew since, or
//! between logs that name different nodes. So such data stays out of Raft, and is compared by its last checkpoint:
//!
//! - A backup lies beside an empty log. It is dropped if another node has a log as new, and its node joins like a wiped one.
//! - Otherwise the newest backup begins a new history, with the roster's nodes and above all terms. The others follow it.
//! - A log that names a replaced node, and that no other node can bring up to date, becomes a backup.

use openraft::vote::RaftTerm;
use postern_authority::UNCOMMITTED_CHECKPOINTS_MAX;
use postern_wire::PublicKey;
use serde::{Deserialize, Serialize};

use crate::types::{LogId, Term, Vote, node_id};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Holding {
    /// Which may be empty.
    #[default]
    Log,
    /// A log from before a node was replaced.
    Outdated,
    Backup,
}

/// What a node has.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Standing {
    pub key: PublicKey,
    pub holding: Holding,
    pub checkpoint: u64,
    pub last: Option<LogId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Course {
    /// Raft takes it from here.
    Join,
    Wait,
    DropBackup,
    DropLog,
    MakeBackup,
    Begin,
}

/// `may_begin` says that the node is a voter, and has heard all others. One that `is_rejoining` needs them anyway.
pub(crate) fn choose(own: Standing, others: &[Standing], may_begin: bool, is_rejoining: bool) -> Course {
    let mut logs = others.iter().filter(|it| it.holding == Holding::Log && it.last.is_some());
    let is_behind = logs.clone().any(|log| log.last > own.last);
    match own.holding {
        Holding::Backup if logs.any(|log| log.checkpoint >= own.checkpoint) => Course::DropBackup,
        Holding::Backup => {
            let is_beaten = |other: &Standing| match other.holding {
                Holding::Log => true,
                Holding::Outdated => false,
                Holding::Backup => (other.checkpoint, other.key) < (own.checkpoint, own.key),
            };
            if may_begin && others.iter().all(is_beaten) { Course::Begin } else { Course::Wait }
        }
        // Nothing shows that the longer log is of the same history, and Raft cannot mend one with another.
        _ if is_rejoining && own.last.is_some() && is_behind => Course::DropLog,
        Holding::Outdated if is_behind => Course::Join,
        Holding::Outdated if may_begin => Course::MakeBackup,
        Holding::Outdated => Course::Wait,
        // It would found a log beside the one that is about to begin.
        Holding::Log if own.last.is_none() => {
            let is_early = logs.next().is_none() && others.iter().any(|it| it.holding != Holding::Log);
            if is_early { Course::Wait } else { Course::Join }
        }
        Holding::Log => {
            let is_later_history = |log: &Standing| {
                log.last < own.last && log.checkpoint > own.checkpoint + UNCOMMITTED_CHECKPOINTS_MAX
            };
            if logs.any(is_later_history) { Course::DropLog } else { Course::Join }
        }
    }
}

/// The id under which a node begins a new history, above all that is known of the earlier ones.
pub(crate) fn first_id(key: PublicKey, terms: impl Iterator<Item = Term>, index: u64) -> LogId {
    LogId::new(Vote::new(terms.max().unwrap_or_default().next(), node_id(key)).leader_id, index + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn standing(key: u8, holding: Holding, checkpoint: u64, term: u64) -> Standing {
        let last = (term > 0).then(|| LogId::new(Vote::new(Term(term << 32), 0).leader_id, 9));
        Standing { key: PublicKey([key; 32]), holding, checkpoint, last }
    }

    #[test]
    fn of_two_histories_the_later_checkpoint_wins_whatever_the_terms() {
        let live = [1, 2].map(|key| standing(key, Holding::Log, 9_000, 1));
        assert_eq!(choose(standing(0, Holding::Backup, 5_000, 0), &live, true, false), Course::DropBackup);
        assert_eq!(choose(standing(0, Holding::Log, 5_000, 7), &live, true, false), Course::DropLog);
        assert_eq!(choose(standing(0, Holding::Log, 8_990, 2), &live, true, false), Course::Join);
        assert_eq!(choose(standing(0, Holding::Backup, 9_500, 0), &live, true, false), Course::Begin);
        let longer = [standing(1, Holding::Log, 9_000, 8)];
        assert_eq!(choose(standing(0, Holding::Log, 5_000, 7), &longer, true, true), Course::DropLog);
        assert_eq!(choose(standing(0, Holding::Log, 5_000, 7), &longer, false, false), Course::Join);
    }

    #[test]
    fn exactly_one_backup_begins_and_only_once_all_nodes_are_heard() {
        let all = [0, 1, 2].map(|key| standing(key, Holding::Backup, 5_000, 0));
        let course =
            |at: usize, may_begin| choose(all[at], &[all[(at + 1) % 3], all[(at + 2) % 3]], may_begin, false);
        assert_eq!([0, 1, 2].map(|at| course(at, true)), [Course::Wait, Course::Wait, Course::Begin]);
        assert_eq!(course(2, false), Course::Wait);
        assert_eq!(choose(standing(3, Holding::Log, 0, 0), &all[..2], true, false), Course::Wait);
    }

    #[test]
    fn a_log_that_names_a_replaced_node_only_ever_follows() {
        let own = standing(0, Holding::Outdated, 5_000, 3);
        assert_eq!(choose(own, &[standing(1, Holding::Log, 6_000, 4)], false, false), Course::Join);
        let parted = [standing(1, Holding::Log, 6_000, 2), standing(2, Holding::Outdated, 5_000, 4)];
        assert_eq!(choose(own, &parted, false, false), Course::Wait);
        assert_eq!(choose(own, &parted, true, false), Course::MakeBackup);
    }
}
