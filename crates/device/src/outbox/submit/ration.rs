//! Which submissions a byte budget pays for. Each budget must leave something done that the next need not repeat.

use std::collections::BTreeMap;

use postern_wire::GrantId;
use postern_wire::limits::CHUNK_BYTES;

use super::{Outbox, Submitter};
use crate::Result;
use crate::records::{self, Rationing};
use crate::transaction::Transaction;
use crate::uplink::{RECEIPT_BYTES, Uplink};

/// A ticket, there and back.
const TICKET_BYTES: u64 = 20;
const GRANT_BYTES: u64 = 18;
/// Asking how much of a body the relay has takes at most this part of the budget, so that the rest can upload it.
const PROBING_SHARE: u64 = 4;

/// What a link that has a budget knows besides.
pub(super) struct Ration {
    stored: Rationing,
    is_changed: bool,
    /// Of the edges in `stored.turned_away`, from 1.
    ranks: BTreeMap<GrantId, usize>,
    /// Something has been sent that is no mere question, or the relay has refused it.
    pub has_had_turn: bool,
    /// A long body is being asked about or uploaded. Questions about others would use up the budget.
    pub is_uploading: bool,
}

impl Ration {
    pub(super) fn rank(&self, grant: GrantId) -> usize {
        self.ranks.get(&grant).copied().unwrap_or(0)
    }

    pub(super) fn note_refusal(&mut self, grant: GrantId) {
        self.has_had_turn = true;
        if self.stored.turned_away.last() != Some(&grant) {
            self.stored.turned_away.retain(|other| *other != grant);
            self.stored.turned_away.push(grant);
            self.is_changed = true;
        }
    }
}

impl Submitter {
    /// For the start of each turn.
    pub(crate) fn follow_budget(
        &mut self,
        tx: &mut Transaction,
        outbox: &Outbox,
        is_limited: bool,
    ) -> Result<()> {
        if !is_limited {
            self.ration = None;
        } else if self.ration.is_none() {
            let mut stored = tx.records.find(&records::rationing())?.unwrap_or_default();
            stored.turned_away.retain(|grant| outbox.unaccepted.contains(grant));
            let ranks = stored.turned_away.iter().copied().zip(1..).collect();
            self.ration =
                Some(Ration { stored, is_changed: false, ranks, has_had_turn: false, is_uploading: false });
        }
        Ok(())
    }

    /// Whether collecting has to wait, since it used up the last budget while something was to be sent.
    pub(crate) fn goes_first(&self, outbox: &Outbox) -> bool {
        self.ration.as_ref().is_some_and(|it| it.stored.sends_first && !it.has_had_turn)
            && !self.is_done(outbox)
    }

    /// For the end of each turn.
    pub(crate) fn save_ration(
        &mut self,
        tx: &mut Transaction,
        outbox: &Outbox,
        is_spent: bool,
    ) -> Result<()> {
        let is_done = self.is_done(outbox);
        let Some(Ration { stored, is_changed, has_had_turn, .. }) = &mut self.ration else { return Ok(()) };
        let sends_first = (stored.sends_first || is_spent) && !*has_had_turn && !is_done;
        if (std::mem::replace(&mut stored.sends_first, sends_first) != sends_first)
            | std::mem::take(is_changed)
        {
            tx.records.put(&records::rationing(), stored)?;
        }
        Ok(())
    }

    /// Those of the lanes at one bundle that are to be served now.
    pub(super) fn affordable(&self, uplink: &mut Uplink, group: &[GrantId]) -> Vec<GrantId> {
        let Some(ration) = &self.ration else { return group.into() };
        let (head, left) = (self.head(group[0]), uplink.budget_left());
        let count = head.chunks_to_upload();
        let mut lanes =
            Vec::from_iter(group.iter().copied().filter(|it| count == 0 || self.head(*it).chunk.is_some()));
        let copy_bytes = head.envelope.bytes().len() as u64 + TICKET_BYTES + RECEIPT_BYTES;
        let (body_bytes, for_copies) = if lanes.is_empty() && !ration.is_uploading {
            lanes = group.into();
            (0, left / PROBING_SHARE)
        } else if lanes.is_empty() {
            return lanes;
        } else if lanes.iter().any(|grant| self.head(*grant).chunk.is_some_and(|next| next < count)) {
            let is_paid =
                uplink.pays_for(CHUNK_BYTES as u64 + GRANT_BYTES * group.len() as u64, ration.has_had_turn);
            return if is_paid { lanes } else { Vec::new() };
        } else if count == 0 && head.envelope.wrapped_key().is_some() {
            let body_bytes = head.envelope.header().body_bytes.into();
            (body_bytes, left.checked_sub(body_bytes).unwrap_or(left))
        } else {
            (0, left)
        };
        lanes.sort_by_key(|grant| ration.rank(*grant));
        let is_paid = uplink.pays_for(body_bytes + copy_bytes, ration.has_had_turn);
        lanes.truncate(if is_paid { (for_copies / copy_bytes).max(1) as usize } else { 0 });
        lanes
    }
}
