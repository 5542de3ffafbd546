//! How far a node has come since its start.

use crate::types::LogId;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Takes no part in Raft.
    Asking {
        silent_zones: Vec<String>,
    },
    /// Follows a leader, and does not stand for election.
    CatchingUp {
        floor: Option<LogId>,
    },
    Member,
}

impl Stage {
    pub(crate) fn may_vote_for(&self, candidates_last: Option<LogId>) -> bool {
        match self {
            Self::Asking { .. } => false,
            Self::CatchingUp { floor } => candidates_last >= *floor,
            Self::Member => true,
        }
    }
}
