//! How far a log has come, in numbers that go on from one history to the next, as Raft's terms do not.

use crate::state::{Change, State};
use crate::{Command, FormatError, ListNumber};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Reach {
    /// A leader opens above every checkpoint that half of the relays have seen, and numbers on from the time.
    pub checkpoint: u64,
    pub placement_epoch: u64,
}

impl Reach {
    pub(crate) fn of(state: &State) -> Self {
        Self { checkpoint: state.lead.checkpoint, placement_epoch: state.roster.epoch() }
    }

    /// What it would be after that entry too, which need not be committed.
    pub fn after(mut self, command: &Command) -> Result<Self, FormatError> {
        for change in command.decode()?.changes {
            match change {
                Change::SkipNumbers { checkpoint, .. } => self.checkpoint = self.checkpoint.max(checkpoint),
                Change::Checkpoint { .. } => self.checkpoint += 1,
                Change::Place(signed) => {
                    self.placement_epoch = self.placement_epoch.max(ListNumber::of(&signed.0).epoch);
                }
                _ => {}
            }
        }
        Ok(self)
    }
}

/// A deposed leader's log may end in this many checkpoints that were never committed. One that is further ahead of
/// another log, and yet has a lower term, is of a later history.
pub const UNCOMMITTED_CHECKPOINTS_MAX: u64 = 1_000;
