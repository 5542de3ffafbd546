//! Gives the outbox's questions a budget's first turn, once mail has left them nothing of the last.
//!
//! A bundle can wait for an answer before it gets a position, and every outcome comes as one.

use std::time::Duration;

use postern_wire::BootTime;

use crate::Result;
use crate::records;
use crate::transaction::Transaction;

/// Mail does not wait longer for an answer that may never come, on top of the link's own delays.
const TURN_MAX: Duration = Duration::from_secs(2);

#[derive(Default, Clone, Copy, PartialEq)]
pub(super) enum QuestionsTurn {
    /// The link has had no budget yet.
    #[default]
    Unknown,
    /// It begins when the link serves.
    Due,
    Until(BootTime),
    Over,
    /// Mail goes first on this link.
    NotDue,
    /// And the questions on the next.
    Promised,
}

impl QuestionsTurn {
    /// For the start of each turn of a link that has a budget.
    pub(super) fn load(&mut self, tx: &mut Transaction) -> Result<()> {
        if *self == Self::Unknown {
            *self = if tx.records.find(&records::asks_first())?.is_some() { Self::Due } else { Self::NotDue };
        }
        Ok(())
    }

    pub(super) fn holds_mail_back(self) -> bool {
        matches!(self, Self::Due | Self::Until(_))
    }

    /// For the end of each turn of a link that has greeted. Returns when to be called again.
    pub(super) fn advance(
        &mut self,
        tx: &mut Transaction,
        has_questions: bool,
        has_mail_spent_budget: bool,
        handshake: Duration,
    ) -> Result<Option<BootTime>> {
        if *self == Self::Due {
            tx.records.delete(&records::asks_first())?;
            *self = Self::Until(tx.now + TURN_MAX + 4 * handshake);
        }
        match *self {
            Self::Until(end) if has_questions && tx.now < end => return Ok(Some(end)),
            Self::Until(_) => {
                *self = Self::Over;
                return Ok(Some(tx.now));
            }
            Self::NotDue if has_questions && has_mail_spent_budget => {
                tx.records.put(&records::asks_first(), &())?;
                *self = Self::Promised;
            }
            _ => {}
        }
        Ok(None)
    }
}
