//! Which edges are offered to the scheduler.

use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{BootTime, GrantId};

use super::{Edges, Sender, Submitter, Ticket};
use crate::Result;
use crate::records;
use crate::scheduler::{Demand, RECEIPT_BYTES, RETRY_SHARE, Scheduler, Source};
use crate::transaction::Transaction;

const SOURCES: [Source; 3] = [Source::Short, Source::Long, Source::Retries];
/// A ticket, there and back.
const TICKET_BYTES: u64 = 20;
const GRANT_BYTES: u64 = 18;
/// Asking how much of a body the relay has takes at most this part of the budget, so that the rest can upload it.
const PROBING_SHARE: u64 = 4;

/// A group that may be served in this round.
pub(super) struct Candidate {
    pub lanes: Vec<GrantId>,
    pub source: Source,
    pub is_first_in_line: bool,
    pub is_hurried: bool,
}

impl Submitter {
    pub(crate) fn begin_turn(&mut self, s: &mut Sender) -> Result<()> {
        self.rota.load(s.tx, &records::turns(), |grant| s.edges.unaccepted().contains(grant))
    }

    pub(crate) fn end_turn(&mut self, tx: &mut Transaction, is_done: bool) -> Result<()> {
        self.rota.end_turn(tx, &records::turns(), is_done)
    }

    pub(crate) fn note_survey(&mut self, digest: u64) {
        self.rota.note_survey(digest);
    }

    pub(super) fn note_sent(&mut self, source: Source, bytes: u64) {
        self.retry_allowance = match source {
            Source::Retries => self.retry_allowance.saturating_sub(bytes),
            _ => self.retry_allowance + bytes / u64::from(RETRY_SHARE),
        };
    }

    /// An edge whose next bundle is not loaded yet counts as short and as long.
    pub(crate) fn demand(&self, now: BootTime, edges: &Edges, source: Source) -> Demand {
        let is_of_source = |grant: &GrantId| self.rota.is_turned_away(*grant) == (source == Source::Retries);
        let has_work = edges.unaccepted().iter().filter(|grant| is_of_source(grant)).any(|grant| {
            let Some(lane) = self.lanes.get(grant) else { return true };
            let is_long = lane.probe.map(|_| true).or(lane.head.as_ref().map(|it| it.chunks_to_upload() > 0));
            let is_ready = lane.retry_at <= now && lane.next <= edges.get(*grant).tip.seq;
            (is_ready || lane.probe.is_some())
                && (source == Source::Retries || is_long.is_none_or(|it| it == (source == Source::Long)))
        });
        let is_awaited = |ticket: &&Ticket| ticket.source == source;
        Demand {
            has_work,
            awaited_bytes: self.tickets.values().filter(is_awaited).count() as u64 * TICKET_BYTES,
        }
    }

    /// Takes the groups, oldest first, and leaves out those that must wait for others. The `unproven` lanes are about
    /// to have something to send.
    pub(super) fn candidates(
        &self,
        scheduler: &Scheduler,
        groups: Vec<Vec<GrantId>>,
        unproven: &[GrantId],
    ) -> Vec<Candidate> {
        let candidate = |lanes: Vec<_>| Candidate {
            source: self.source_of(&lanes),
            is_hurried: lanes.iter().any(|grant| self.lanes[grant].is_hurried),
            lanes,
            is_first_in_line: false,
        };
        let mut all = Vec::from_iter(groups.into_iter().map(candidate));
        // They must not hold others up, by their age or by a body that is half uploaded.
        all.retain(|it| !scheduler.yields(it.source));
        let probing = self.lanes.iter().filter(|(_, lane)| lane.probe.is_some()).map(|(grant, _)| grant);
        let coming = Vec::from_iter(probing.chain(unproven).copied());
        for source in SOURCES {
            let first = all.iter_mut().filter(|it| it.source == source).min_by_key(|it| {
                let is_uploading = it.lanes.iter().any(|grant| self.lanes[grant].is_uploading());
                (!is_uploading, it.lanes.iter().map(|grant| self.rota.rank(*grant)).min(), !it.is_hurried)
            });
            first.into_iter().for_each(|first| first.is_first_in_line = true);
        }
        if let Some(leader) = SOURCES.into_iter().find(|it| scheduler.leads(*it)) {
            if !coming.is_empty() && scheduler.has_budget() {
                return Vec::new();
            } else if all.iter().any(|it| it.source == leader) {
                all.retain(|it| it.source == leader && it.is_first_in_line);
                return all;
            }
        }
        let others_wait = all.iter().any(|it| it.source != Source::Retries)
            || coming.iter().any(|grant| !self.rota.is_turned_away(*grant));
        if others_wait && !scheduler.has_budget() {
            let mut allowance = self.retry_allowance;
            all.retain(|it| {
                let bytes =
                    if it.source == Source::Retries { self.head(it.lanes[0]).frame_bytes() } else { 0 };
                allowance.checked_sub(bytes).inspect(|left| allowance = *left).is_some()
            });
        }
        all
    }

    /// Those of the lanes at one bundle that are to be served now.
    pub(super) fn affordable(
        &self,
        scheduler: &mut Scheduler,
        group: &[GrantId],
        source: Source,
    ) -> Vec<GrantId> {
        if !scheduler.has_budget() {
            return group.into();
        }
        let (head, share) = (self.head(group[0]), scheduler.share(source));
        let count = head.chunks_to_upload();
        let mut lanes =
            Vec::from_iter(group.iter().copied().filter(|it| count == 0 || self.head(*it).chunk.is_some()));
        let copy_bytes = head.envelope.bytes().len() as u64 + TICKET_BYTES + RECEIPT_BYTES;
        let (body_bytes, for_copies) = if lanes.is_empty() && !self.is_uploading {
            lanes = group.into();
            (0, share / PROBING_SHARE)
        } else if lanes.is_empty() {
            return lanes;
        } else if lanes.iter().any(|grant| self.head(*grant).chunk.is_some_and(|next| next < count)) {
            let is_paid = scheduler.admits(source, CHUNK_BYTES as u64 + GRANT_BYTES * group.len() as u64);
            return if is_paid { lanes } else { Vec::new() };
        } else if count == 0 && head.envelope.wrapped_key().is_some() {
            let body_bytes = head.envelope.header().body_bytes.into();
            (body_bytes, share.checked_sub(body_bytes).unwrap_or(share))
        } else {
            (0, share)
        };
        lanes.sort_by_key(|grant| self.rota.rank(*grant));
        let is_paid = scheduler.admits(source, body_bytes + copy_bytes);
        lanes.truncate(if is_paid { (for_copies / copy_bytes).max(1) as usize } else { 0 });
        lanes
    }

    fn source_of(&self, group: &[GrantId]) -> Source {
        if group.iter().all(|grant| self.rota.is_turned_away(*grant)) {
            Source::Retries
        } else if self.head(group[0]).chunks_to_upload() > 0 {
            Source::Long
        } else {
            Source::Short
        }
    }
}
