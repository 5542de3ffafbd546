//! Whose turn it is, from link to link. A budget or a timeout can end each link early, so what one link has passed over
//! goes first on a later one, and what relays refuse gets only what the rest has left.

use std::collections::BTreeMap;

use postern_wire::GrantId;

use super::{Sender, Submitter};
use crate::Result;
use crate::outbox::fate::is_in_a_row;
use crate::records::{self, Turns};
use crate::transaction::Transaction;
use crate::uplink::Uplink;

/// While others have something to send, retries take one link in five, and a fifth of a link's bytes.
const RETRY_SHARE: u8 = 4;

/// What a group of lanes at one bundle is about to send.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    Short,
    /// It needs a question first, and so loses every race.
    Long,
    /// On edges whose last word from a relay was a refusal.
    Retry,
}

#[derive(Default)]
pub(super) struct Rota {
    is_loaded: bool,
    is_changed: bool,
    /// The edges that relays refuse, each with a number that rises with every refusal.
    turned_away: BTreeMap<GrantId, Refusal>,
    refusals: usize,
    /// For each kind of work, on how many links in a row its first in line has waited in vain.
    waits: [u8; 3],
    has_counted: [bool; 3],
    /// The kind whose first in line goes before all else on this link, until it has.
    lead: Option<Work>,
    /// The bytes that the others have earned for retries.
    allowance: u64,
    /// A sync has been called done by the recent refusals, so the next needs new ones.
    has_ended_round: bool,
    /// The digest of a survey that had the recent refusals' edges closed, and whether it is this link's.
    survey: Option<u64>,
    is_surveyed: bool,
    /// Refusals up to this number were on earlier links.
    earlier_refusals: usize,
}

#[derive(Clone, Copy)]
struct Refusal {
    number: usize,
    /// It was for a closed edge, and came on this link or on those in a row before it that were not done.
    is_recent: bool,
}

impl Rota {
    /// For the start of each turn.
    pub(super) fn load(&mut self, s: &mut Sender, has_budget: bool) -> Result<()> {
        if !std::mem::replace(&mut self.is_loaded, true) {
            let Turns { turned_away, waits, at, survey } =
                s.tx.records.find(&records::turns())?.unwrap_or_default();
            let goes_on = is_in_a_row(s.tx, at);
            for (grant, is_recent) in turned_away {
                self.turn_away(grant, is_recent && goes_on);
            }
            (self.survey, self.earlier_refusals) = (survey, self.refusals);
            let is_due = |work: &Work| match work {
                Work::Retry => waits[*work as usize] >= RETRY_SHARE,
                _ => waits[*work as usize] > 0 && has_budget,
            };
            let due = [Work::Short, Work::Long, Work::Retry].into_iter().filter(is_due);
            (self.waits, self.lead) = (waits, due.max_by_key(|work| waits[*work as usize]));
            // The calls in a row go on, whether or not this one gets to a retry.
            self.is_changed = self.turned_away.values().any(|refusal| refusal.is_recent);
        }
        let count = self.turned_away.len();
        self.turned_away.retain(|grant, _| s.edges.unaccepted().contains(grant));
        self.is_changed |= self.turned_away.len() < count;
        Ok(())
    }

    /// For the end of each turn.
    pub(super) fn save(&mut self, tx: &mut Transaction) -> Result<()> {
        if !std::mem::take(&mut self.is_changed) {
            return Ok(());
        }
        let mut line = Vec::from_iter(&self.turned_away);
        line.sort_by_key(|(_, refusal)| refusal.number);
        let line = line.into_iter().map(|(grant, it)| (*grant, it.is_recent && !self.has_ended_round));
        let at = Some(tx.clock.counted(tx.now));
        tx.records.put(
            &records::turns(),
            &Turns { turned_away: line.collect(), waits: self.waits, at, survey: self.survey },
        )
    }

    /// 0 unless the edge is turned away. The longer ago that was, the lower.
    pub(super) fn rank(&self, grant: GrantId) -> usize {
        self.turned_away.get(&grant).map_or(0, |refusal| refusal.number)
    }

    pub(super) fn is_turned_away(&self, grant: GrantId) -> bool {
        self.turned_away.contains_key(&grant)
    }

    pub(super) fn was_closed_just_now(&self, grant: GrantId) -> bool {
        self.turned_away.get(&grant).is_some_and(|refusal| refusal.is_recent)
    }

    pub(super) fn turn_away(&mut self, grant: GrantId, is_closed: bool) {
        (self.refusals, self.is_changed) = (self.refusals + 1, true);
        let refusal = Refusal { number: self.refusals, is_recent: is_closed };
        // An earlier link's survey may have had the edge open, as the next may again.
        if self.turned_away.insert(grant, refusal).is_none() && !self.is_surveyed {
            self.survey = None;
        }
    }

    /// Any edge may have opened since earlier links tried it, unless the digest is theirs.
    fn note_survey(&mut self, digest: u64) {
        self.is_surveyed = true;
        if self.survey.replace(digest) != Some(digest) {
            self.turned_away.values_mut().for_each(|it| it.is_recent &= it.number > self.earlier_refusals);
            self.is_changed |= !self.turned_away.is_empty();
        }
    }

    pub(super) fn let_in(&mut self, grant: GrantId) {
        self.is_changed |= self.turned_away.remove(&grant).is_some();
    }

    pub(super) fn end_round(&mut self) {
        self.is_changed |=
            !self.turned_away.is_empty() && !std::mem::replace(&mut self.has_ended_round, true);
    }

    pub(super) fn owes_a_retry(&self) -> bool {
        self.lead == Some(Work::Retry) && !self.turned_away.is_empty()
    }

    fn note_waiting(&mut self, work: Work) {
        if !std::mem::replace(&mut self.has_counted[work as usize], true) {
            (self.waits[work as usize], self.is_changed) =
                (self.waits[work as usize].saturating_add(1), true);
        }
    }

    /// For the first in line.
    pub(super) fn note_turn(&mut self, work: Work) {
        self.has_counted[work as usize] = true;
        self.is_changed |= std::mem::take(&mut self.waits[work as usize]) > 0;
        self.lead.take_if(|lead| *lead == work);
    }

    pub(super) fn note_sent(&mut self, work: Work, bytes: u64) {
        self.allowance = match work {
            Work::Retry => self.allowance.saturating_sub(bytes),
            _ => self.allowance + bytes / u64::from(RETRY_SHARE),
        };
    }
}

/// A group that may be served in this round.
pub(super) struct Candidate {
    pub lanes: Vec<GrantId>,
    pub work: Work,
    pub is_first_in_line: bool,
}

impl Submitter {
    pub(crate) fn note_survey(&mut self, digest: u64) {
        self.rota.note_survey(digest);
    }

    /// Takes the groups, oldest first, and leaves out those that must wait for others. The `unproven` lanes are about
    /// to have something to send.
    pub(super) fn candidates(
        &mut self,
        uplink: &Uplink,
        groups: Vec<Vec<GrantId>>,
        unproven: &[GrantId],
    ) -> Vec<Candidate> {
        let candidate =
            |lanes: Vec<_>| Candidate { work: self.work_of(&lanes), lanes, is_first_in_line: false };
        let mut all = Vec::from_iter(groups.into_iter().map(candidate));
        let probing = self.lanes.iter().filter(|(_, lane)| lane.probe.is_some()).map(|(grant, _)| grant);
        let coming = Vec::from_iter(probing.chain(unproven).copied());
        for work in [Work::Short, Work::Long, Work::Retry] {
            let line = all.iter_mut().filter(|it| it.work == work);
            let first = line.min_by_key(|it| {
                let is_uploading = it.lanes.iter().any(|grant| self.lanes[grant].is_uploading());
                (!is_uploading, it.lanes.iter().map(|grant| self.rota.rank(*grant)).min())
            });
            if let Some(first) = first {
                first.is_first_in_line = true;
                if work == Work::Retry || uplink.has_budget() {
                    self.rota.note_waiting(work);
                }
            }
        }
        if let Some(lead) = self.rota.lead {
            if !coming.is_empty() && uplink.has_budget() {
                return Vec::new();
            } else if all.iter().any(|it| it.work == lead) {
                all.retain(|it| it.work == lead && it.is_first_in_line);
                return all;
            } else if !all.is_empty() {
                self.rota.note_turn(lead);
            }
        }
        let others_wait = all.iter().any(|it| it.work != Work::Retry)
            || coming.iter().any(|grant| !self.rota.is_turned_away(*grant))
            || uplink.has_budget() && self.awaits_outcomes;
        if others_wait {
            let mut allowance = if uplink.has_budget() { 0 } else { self.rota.allowance };
            all.retain(|it| {
                let bytes = if it.work == Work::Retry { self.head(it.lanes[0]).frame_bytes() } else { 0 };
                allowance.checked_sub(bytes).inspect(|left| allowance = *left).is_some()
            });
        }
        all
    }

    fn work_of(&self, group: &[GrantId]) -> Work {
        if group.iter().all(|grant| self.rota.is_turned_away(*grant)) {
            Work::Retry
        } else if self.head(group[0]).chunks_to_upload() > 0 {
            Work::Long
        } else {
            Work::Short
        }
    }
}
