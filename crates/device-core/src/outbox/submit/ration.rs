//! Which submissions a byte budget pays for. Each budget must leave something done that the next need not repeat.

use postern_wire::GrantId;
use postern_wire::limits::CHUNK_BYTES;

use super::turns::Work;
use super::{Edges, Sender, Submitter};
use crate::Result;
use crate::records;
use crate::uplink::{RECEIPT_BYTES, Uplink};

/// A ticket, there and back.
const TICKET_BYTES: u64 = 20;
const GRANT_BYTES: u64 = 18;
/// Asking how much of a body the relay has takes at most this part of the budget, so that the rest can upload it.
const PROBING_SHARE: u64 = 4;

/// What a link that has a budget knows besides.
#[derive(Default)]
pub(super) struct Ration {
    /// Collecting has used up the last budget, and nothing was sent.
    sends_first: bool,
    /// Something has been stored, or sent that is neither a mere question nor a retry.
    pub has_moved: bool,
    pub has_retried: bool,
    /// A long body is being asked about or uploaded. Questions about others would use up the budget.
    pub is_uploading: bool,
    pub is_spent: bool,
}

impl Ration {
    fn has_had_turn(&self) -> bool {
        self.has_moved || self.has_retried
    }
}

impl Submitter {
    /// For the start of each turn.
    pub(crate) fn follow_budget(&mut self, s: &mut Sender, is_limited: bool) -> Result<()> {
        if !is_limited {
            self.ration = None;
        } else if self.ration.is_none() {
            let sends_first = s.tx.records.find(&records::sends_first())?.unwrap_or_default();
            self.ration = Some(Ration { sends_first, ..Ration::default() });
        }
        self.rota.load(s, is_limited)
    }

    /// Whether collecting has to wait, since it used up the last budget while something was to be sent.
    pub(crate) fn goes_first(&self, edges: &Edges) -> bool {
        self.ration.as_ref().is_some_and(|it| it.sends_first && !it.has_had_turn()) && !self.can_yield(edges)
    }

    /// Whether only retries are left, which take what others leave of a budget.
    pub(crate) fn can_yield(&self, edges: &Edges) -> bool {
        !self.rota.owes_a_retry() && edges.unaccepted().iter().all(|grant| self.rota.is_turned_away(*grant))
    }

    /// For the end of each turn. The sync `has_outcomes` once it has nothing more to ask.
    pub(crate) fn save_turns(&mut self, s: &mut Sender, is_spent: bool, has_outcomes: bool) -> Result<()> {
        let can_yield = self.can_yield(s.edges);
        if let Some(ration) = &mut self.ration {
            ration.is_spent = is_spent;
            let sends_first = (ration.sends_first || is_spent) && !ration.has_had_turn() && !can_yield;
            if std::mem::replace(&mut ration.sends_first, sends_first) != sends_first {
                s.tx.records.put(&records::sends_first(), &sends_first)?;
            }
        }
        if has_outcomes && self.is_done(s.edges) {
            self.rota.end_round();
        }
        self.rota.save(s.tx)
    }

    /// Those of the lanes at one bundle that are to be served now.
    pub(super) fn affordable(&self, uplink: &mut Uplink, group: &[GrantId], work: Work) -> Vec<GrantId> {
        let Some(ration) = &self.ration else { return group.into() };
        let (head, left) = (self.head(group[0]), uplink.budget_left());
        let count = head.chunks_to_upload();
        // A refusal is no progress, and so takes from nothing else its right to cross the limit.
        let has_moved = if work == Work::Retry { ration.has_had_turn() } else { ration.has_moved };
        let mut lanes =
            Vec::from_iter(group.iter().copied().filter(|it| count == 0 || self.head(*it).chunk.is_some()));
        let copy_bytes = head.envelope.bytes().len() as u64 + TICKET_BYTES + RECEIPT_BYTES;
        let (body_bytes, for_copies) = if lanes.is_empty() && !ration.is_uploading {
            lanes = group.into();
            (0, left / PROBING_SHARE)
        } else if lanes.is_empty() {
            return lanes;
        } else if lanes.iter().any(|grant| self.head(*grant).chunk.is_some_and(|next| next < count)) {
            let is_paid = uplink.pays_for(CHUNK_BYTES as u64 + GRANT_BYTES * group.len() as u64, has_moved);
            return if is_paid { lanes } else { Vec::new() };
        } else if count == 0 && head.envelope.wrapped_key().is_some() {
            let body_bytes = head.envelope.header().body_bytes.into();
            (body_bytes, left.checked_sub(body_bytes).unwrap_or(left))
        } else {
            (0, left)
        };
        lanes.sort_by_key(|grant| self.rota.rank(*grant));
        let is_paid = uplink.pays_for(body_bytes + copy_bytes, has_moved);
        lanes.truncate(if is_paid { (for_copies / copy_bytes).max(1) as usize } else { 0 });
        lanes
    }
}
