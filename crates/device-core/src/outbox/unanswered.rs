//! Copies that are *unknown* only because nobody answered about them, as while custodians are away.
//! Each link asks again, and so does one that lasts.

use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, pb};

use super::bundles::entry_key;
use super::overdue::{EXCHANGE_BYTES, question};
use crate::records::{self, Key};
use crate::timing::earliest;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Result, State};

const ASKED_AT_ONCE_MAX: usize = 256;
const INTERVAL: Duration = Duration::from_secs(60);
/// Two custodians wait a second for the third before they answer.
const PATIENCE: Duration = Duration::from_secs(2);

fn key(asked: &pb::Cancel) -> Key<(GrantId, u64)> {
    records::unanswered().id(&asked.grant).number(asked.seq)
}

#[derive(Default)]
pub(super) struct Unanswered {
    has_asked: bool,
    ask_at: Option<BootTime>,
    /// How many of the last questions are still open, and whether there are more to ask after them.
    open: usize,
    has_more: bool,
    /// A short connection waits so long for their answers.
    awaited_until: Option<BootTime>,
}

impl Unanswered {
    pub(super) fn note(&mut self, tx: &mut Transaction, asked: &pb::Cancel) -> Result<()> {
        let Ok(grant) = GrantId::parse(&asked.grant) else { return Ok(()) };
        self.ask_at.get_or_insert(tx.now + INTERVAL);
        tx.records.put(&key(asked), &(grant, asked.seq))
    }

    /// Returns whether that answer was missing.
    pub(super) fn take_answer(&mut self, tx: &mut Transaction, asked: &pb::Cancel) -> Result<bool> {
        if tx.records.find(&key(asked))?.is_none() {
            return Ok(false);
        }
        self.open = self.open.saturating_sub(1);
        tx.records.delete(&key(asked)).map(|()| true)
    }

    pub(super) fn awaits_answers(&self) -> bool {
        self.open > 0 && self.awaited_until.is_some()
    }

    /// Returns when to be called again.
    pub(super) fn pump(&mut self, tx: &mut Transaction, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        self.awaited_until.take_if(|until| *until <= tx.now);
        if uplink.is_over_budget() {
            return Ok(self.awaited_until);
        }
        while !self.has_asked || self.has_more && self.open == 0 || self.ask_at.is_some_and(|at| at <= tx.now)
        {
            self.ask(tx, uplink)?;
        }
        Ok(earliest(self.ask_at, self.awaited_until))
    }

    fn ask(&mut self, tx: &mut Transaction, uplink: &mut Uplink) -> Result<()> {
        // Most of a budget is left for other work, in case these get no answer again.
        let count = (uplink.budget_left() / (4 * EXCHANGE_BYTES)).clamp(1, ASKED_AT_ONCE_MAX as u64) as usize;
        let positions = tx.records.between(&records::unanswered(), &records::unanswered(), count)?;
        (self.has_asked, self.open, self.has_more) = (true, 0, positions.len() == count);
        for (grant, seq) in positions {
            match tx.records.find(&entry_key(grant, seq))? {
                Some(entry) if tx.records.get(&entry.copy.key())?.state == State::Unknown => {
                    uplink.send(Kind::Cancel(question(tx, grant, (entry.run, seq), entry.copy)?));
                    self.open += 1;
                }
                _ => tx.records.delete(&records::unanswered().id(&grant.0).number(seq))?,
            }
        }
        self.ask_at = (self.open > 0).then(|| tx.now + INTERVAL);
        self.awaited_until = (self.open > 0).then(|| tx.now + PATIENCE + 2 * uplink.link_handshake());
        Ok(())
    }
}
