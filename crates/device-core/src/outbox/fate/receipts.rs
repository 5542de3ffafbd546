//! Asks for the receipts of sent bundles on one link, and takes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, Lane, Receipt, Time, pb};

use super::inquiries::{Inquiries, RATION, finish_read_endings, watch};
use super::judge::take_receipt;
use crate::Result;
use crate::outbox::Sender;
use crate::records::{self, Sending};
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;
use crate::uplink::{RECEIPT_BYTES, Uplink};

/// Edges watched in the first flight, so that a reconnect with nothing new stays small.
const FIRST_RATION: usize = 16;
/// The next Watch brings any others again.
const EARLY_RUNS_MAX: usize = 8;
/// The rest follow if the link lasts this long, or as soon as a receipt brings news.
const REST_AFTER: Duration = Duration::from_secs(1);
/// A Watch can be lost between relays, so it is repeated while receipts are owed.
const REPEAT_MIN: Duration = Duration::from_secs(4);
const REPEAT_MAX: Duration = Duration::from_secs(60);
/// Budgets that are further apart do not speak for each other.
const LAP_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Which receipts are wanted, beyond those that come by themselves.
#[derive(Default)]
pub(crate) struct Readings {
    /// Edges that have ended or are held, and whose last receipts are still to be asked for.
    pub(super) endings: BTreeSet<GrantId>,
    fetches: Fetches,
}

#[derive(Default, Clone, Copy)]
struct Fetches {
    wanted: u64,
    done: u64,
    budgeted: u64,
}

impl Readings {
    pub(crate) fn reload(&mut self, all: bool, endings: impl Iterator<Item = GrantId>) {
        self.endings.retain(|_| !all);
        self.endings.extend(endings);
    }

    pub(crate) fn begin_ending(&mut self, grant: GrantId) {
        self.endings.insert(grant);
    }

    pub(crate) fn end_ending(&mut self, grant: GrantId) {
        self.endings.remove(&grant);
    }

    pub(crate) fn is_ending(&self, grant: GrantId) -> bool {
        self.endings.contains(&grant)
    }

    pub(crate) fn has_endings(&self) -> bool {
        !self.endings.is_empty()
    }

    pub(crate) fn fetch(&mut self) {
        self.fetches.wanted += 1;
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.fetches.done < self.fetches.wanted
    }
}

#[derive(Default)]
pub(crate) struct ReceiptWatcher {
    rounds: u32,
    /// What is left of this round.
    unwatched: Vec<GrantId>,
    due: Option<BootTime>,
    /// The application's request for outcomes that this round is to meet, if any.
    fetching: Option<u64>,
    /// How far budgets have got, if one has begun that round.
    lap: Option<Lap>,
    inquiries: Inquiries,
    /// How many receipts the last request of that round can bring.
    asked: usize,
    /// Receipts that came ahead of the answers that accept their positions.
    early: BTreeMap<GrantId, Vec<(Receipt, Bytes)>>,
}

/// One pass over the edges that are owed receipts. It can take several budgets, as none may pay for a whole round.
struct Lap {
    /// How many edges earlier budgets have asked about. They come last in this round, if it gets that far.
    passed: usize,
    /// How many edges were left of the round at the last look.
    left: usize,
    /// Receipts may have come for the edges that it has passed. Another lap follows.
    is_stale: bool,
    /// Earlier budgets have left a lap unfinished.
    follows_others: bool,
    /// The survey that they went by, until this one's has been compared with it.
    earlier_survey: Option<u64>,
    /// Those of the `cuts` that earlier budgets have made.
    begun: BTreeSet<GrantId>,
    /// For each edge that has more receipts than one request could pay for, the `seq` from which the next goes on.
    /// What is settled would not do, since the receipts of another branch settle nothing.
    cuts: BTreeMap<GrantId, u64>,
    /// The edges of the last request, and those of them that its answers have cut short.
    asked: Vec<GrantId>,
    new_cuts: BTreeMap<GrantId, u64>,
}

impl Lap {
    /// Puts the edges, which are taken from the end, in the order that goes on where the last budget ended.
    fn resume(tx: &mut Transaction, unwatched: &mut [GrantId]) -> Result<Self> {
        let (stored, left) = (tx.records.find(&records::next_watched())?, unwatched.len());
        // One call that expected to do all had no survey. To start over costs less than a second lap.
        let next = stored.filter(|(.., survey)| survey.is_some());
        if next != stored {
            tx.records.delete(&records::watched_in_part())?;
        }
        unwatched.sort();
        let ahead = next.map_or(0, |(next, ..)| unwatched.partition_point(|grant| *grant <= next));
        unwatched.rotate_left(ahead);
        let is_stale = next.is_some_and(|(_, at, _)| !is_in_a_row(tx, at));
        let passed = if ahead == 0 { 0 } else { left - ahead };
        let cuts = tx.records.find(&records::watched_in_part())?.unwrap_or_default();
        Ok(Self {
            passed,
            left,
            is_stale,
            follows_others: stored.is_some(),
            earlier_survey: next.and_then(|(.., survey)| survey),
            begun: cuts.keys().copied().collect(),
            cuts,
            asked: Vec::new(),
            new_cuts: BTreeMap::new(),
        })
    }

    /// Has the answer keep to what the budget has left.
    fn limit(&mut self, watch: &mut pb::Watch, grants: Vec<GrantId>, uplink: &Uplink) {
        watch.receipts_max = receipts_max(grants.len(), uplink);
        for (after, grant) in watch.after.iter_mut().zip(&grants) {
            *after = self.cuts.get(grant).map_or(*after, |cut| *cut.max(after));
        }
        self.asked = grants;
    }

    /// For when the last request is answered. The edges that it has left unfinished come next.
    fn take_cuts(&mut self, tx: &mut Transaction, unwatched: &mut Vec<GrantId>) -> Result<()> {
        let mut is_changed = false;
        for grant in std::mem::take(&mut self.asked) {
            let earlier = self.cuts.remove(&grant);
            if let Some(cut) = self.new_cuts.remove(&grant).filter(|cut| Some(*cut) > earlier) {
                self.cuts.insert(grant, cut);
                unwatched.push(grant);
                // So that the next budget begins here, though as many edges may be left as before.
                self.left = usize::MAX;
            } else if self.begun.remove(&grant) && self.is_stale {
                // A new receipt may lie below those of another branch.
                unwatched.insert(0, grant);
                (self.passed, self.left) = (self.passed + 1, usize::MAX);
            }
            is_changed |= earlier.is_some() || self.cuts.contains_key(&grant);
        }
        if is_changed { tx.records.put(&records::watched_in_part(), &self.cuts) } else { Ok(()) }
    }

    /// For when all but these have been answered for. Returns whether the lap has ended.
    fn advance(
        &mut self,
        tx: &mut Transaction,
        unwatched: &mut Vec<GrantId>,
        survey: Option<u64>,
    ) -> Result<bool> {
        self.is_stale |= self.earlier_survey.take().is_some_and(|earlier| Some(earlier) != survey);
        self.take_cuts(tx, unwatched)?;
        if unwatched.len() <= self.passed && std::mem::take(&mut self.is_stale) {
            self.passed = 0;
        }
        let next = unwatched.last().filter(|_| unwatched.len() > self.passed);
        if std::mem::replace(&mut self.left, unwatched.len()) != unwatched.len()
            && let Some(next) = next
        {
            let at = (!self.is_stale).then(|| tx.clock.counted(tx.now));
            tx.records.put(&records::next_watched(), &(*next, at, survey))?;
        }
        Ok(next.is_none())
    }
}

impl ReceiptWatcher {
    /// Returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        s: &mut Sender,
        uplink: &mut Uplink,
        is_serving: bool,
    ) -> Result<Option<BootTime>> {
        if self.inquiries.lost_at().is_some_and(|at| at <= s.tx.now) {
            self.start_over(s.tx.now);
        }
        let due = self.fetch(s, uplink, is_serving)?.then(|| self.repeat(s, uplink, is_serving)).flatten();
        if is_serving {
            if uplink.has_budget() {
                finish_read_endings(s)?;
            }
            self.asked = self.inquiries.ask_about_endings(s, uplink)?.unwrap_or(self.asked);
        }
        Ok(earliest(due, self.inquiries.lost_at()))
    }

    /// Goes through a round without pauses, if the application waits for its outcomes. Returns whether it waits no more.
    fn fetch(&mut self, s: &mut Sender, uplink: &mut Uplink, is_serving: bool) -> Result<bool> {
        let Fetches { wanted, done, budgeted } = s.readings.fetches;
        if wanted == done {
            return Ok(true);
        }
        // From before the survey, which must not take the turn of the first request.
        let (is_first, is_over_budget) = (self.rounds == 0, uplink.is_over_budget());
        if self.fetching.replace(wanted) != Some(wanted) {
            self.start_round(s);
            self.lap = uplink.has_budget().then(|| Lap::resume(s.tx, &mut self.unwatched)).transpose()?;
            if self.lap.is_some() {
                s.readings.fetches.budgeted = wanted;
            }
            self.inquiries.forget_survey();
            // A call that can look at everything itself needs none.
            if self.lap.as_ref().is_some_and(|lap| {
                lap.follows_others
                    || self.unwatched.len() as u64 > (uplink.budget_left() / RECEIPT_BYTES).max(1)
                    || !s.edges.unaccepted().is_empty()
            }) {
                self.inquiries.ask_for_survey(s.tx.now, uplink);
                self.asked = 1;
            }
        }
        let has_lapped = match &mut self.lap {
            Some(lap) if self.inquiries.is_idle() => {
                lap.advance(s.tx, &mut self.unwatched, self.inquiries.survey)?
            }
            _ => false,
        };
        let mut ration = if is_serving {
            RATION
        } else if is_first {
            FIRST_RATION
        } else {
            0
        };
        while ration > 0
            && !self.unwatched.is_empty()
            && self.inquiries.has_room()
            && !is_over_budget
            && (!uplink.has_budget() || self.may_ask_within_budget())
        {
            let (request, grants) = (self.inquiries.begin(s.tx.now), self.take_ration(ration, uplink));
            let (mut watch, count) = (pb::Watch { request, ..watch(s, &grants) }, grants.len());
            if let Some(lap) = self.lap.as_mut().filter(|_| uplink.has_budget()) {
                lap.limit(&mut watch, grants, uplink);
            }
            self.asked = count * watch.receipts_max.max(1) as usize;
            uplink.send(Kind::Watch(watch));
            ration *= usize::from(is_serving);
        }
        let is_done =
            (self.unwatched.is_empty() || has_lapped && uplink.is_over_budget()) && self.inquiries.is_idle();
        if is_done {
            (s.readings.fetches.done, self.due) = (wanted, None);
            // A device that stays connected ends the round after the call has run out. The next call goes on with the lap.
            if self.lap.is_none() && budgeted == wanted {
                return Ok(true);
            }
            if s.tx.records.find(&records::next_watched())?.is_some() {
                s.tx.records.delete(&records::next_watched())?;
            }
            if s.tx.records.find(&records::watched_in_part())?.is_some() {
                s.tx.records.delete(&records::watched_in_part())?;
            }
        }
        Ok(is_done)
    }

    /// One request at a time. Only the first goes beside the survey, whose answer the lap needs in order to advance.
    fn may_ask_within_budget(&self) -> bool {
        self.inquiries.is_idle()
            || !self.inquiries.awaits_receipts() && self.lap.as_ref().is_some_and(|lap| lap.asked.is_empty())
    }

    pub(crate) fn survey(&self) -> Option<u64> {
        self.inquiries.survey
    }

    /// What the answers that are on their way can take of a budget.
    pub(crate) fn awaited_bytes(&self) -> u64 {
        if self.inquiries.is_idle() { 0 } else { self.asked.max(1) as u64 * RECEIPT_BYTES }
    }

    fn take_ration(&mut self, count: usize, uplink: &Uplink) -> Vec<GrantId> {
        let count = (uplink.budget_left() / RECEIPT_BYTES).clamp(1, count as u64) as usize;
        self.unwatched.split_off(self.unwatched.len().saturating_sub(count))
    }

    fn repeat(&mut self, s: &mut Sender, uplink: &mut Uplink, is_serving: bool) -> Option<BootTime> {
        let is_first = self.rounds == 0;
        if !s.tx.config.track_delivery || !(is_first || is_serving) {
            return None;
        }
        let mut wait = || {
            if self.unwatched.is_empty() {
                backoff(&mut s.tx.entropy, REPEAT_MIN, REPEAT_MAX, self.rounds - 1)
            } else {
                REST_AFTER
            }
        };
        if !is_first && *self.due.get_or_insert_with(|| s.tx.now + wait()) > s.tx.now {
            return self.due;
        }
        if self.unwatched.is_empty() {
            self.start_round(s);
        }
        let grants = self.take_ration(if is_first { FIRST_RATION } else { RATION }, uplink);
        if !grants.is_empty() {
            // The rest are for the next request of the application, which goes through them all.
            let is_limited = uplink.has_budget() && self.fetching.is_some();
            let receipts_max = if is_limited { receipts_max(grants.len(), uplink) } else { 0 };
            uplink.send(Kind::Watch(pb::Watch { receipts_max, ..watch(s, &grants) }));
        }
        self.due = None;
        self.repeat(s, uplink, is_serving)
    }

    fn start_round(&mut self, s: &mut Sender) {
        self.rounds += 1;
        let is_owed = |sending: &Sending| {
            s.tx.config.track_delivery && sending.settled < sending.submitted.min(sending.tip.seq)
        };
        self.unwatched =
            s.edges.all().filter(|(_, sending)| is_owed(sending)).map(|(grant, _)| grant).collect();
        // From a random start, so that many short connections cover them all.
        let start = s.tx.entropy.below(self.unwatched.len() as u64);
        self.unwatched.rotate_left(start as usize);
    }

    pub(crate) fn take_receipts(&mut self, s: &mut Sender, receipts: &[Bytes]) -> Result<()> {
        self.inquiries.note_progress(s.tx.now);
        let parsed = receipts.iter().filter_map(|signed| Some((Receipt::parse(signed).ok()?, signed)));
        let receipts = Vec::from_iter(parsed.filter(|(receipt, _)| receipt.lane == Lane::Main));
        for (receipt, signed) in receipts {
            if take_receipt(s, &receipt, signed)? && !self.unwatched.is_empty() {
                self.due = Some(s.tx.now);
            }
            if is_early(s, &receipt) {
                let early = self.early.entry(receipt.grant).or_default();
                early.retain(|(kept, _)| {
                    kept.place.run != receipt.place.run || kept.place.seq > receipt.place.seq
                });
                early.truncate(EARLY_RUNS_MAX - 1);
                early.insert(0, (receipt, Bytes::copy_from_slice(signed)));
            }
        }
        Ok(())
    }

    pub(crate) fn take_watched(&mut self, s: &mut Sender, answer: &pb::Watched) -> Result<()> {
        if let Some(lap) = self.lap.as_mut().filter(|_| self.inquiries.is_open(answer.request)) {
            let cuts =
                answer.cuts.iter().filter_map(|cut| Some((GrantId::parse(&cut.grant).ok()?, cut.after)));
            lap.new_cuts.extend(cuts.filter(|(grant, _)| lap.asked.contains(grant)));
        }
        self.inquiries.take_answer(s, answer)
    }

    /// More positions have been accepted.
    pub(crate) fn retry_early(&mut self, s: &mut Sender) -> Result<()> {
        let early = std::mem::take(&mut self.early);
        self.take_receipts(s, &early.into_values().flatten().map(|(_, signed)| signed).collect::<Vec<_>>())
    }

    pub(crate) fn start_over(&mut self, now: BootTime) {
        (self.rounds, self.unwatched, self.due, self.fetching) = (1, Vec::new(), Some(now), None);
        self.inquiries.start_over();
    }
}

/// For each of that many edges.
fn receipts_max(edges: usize, uplink: &Uplink) -> u32 {
    (uplink.budget_left() / RECEIPT_BYTES / edges as u64).clamp(1, RATION as u64) as u32
}

/// Whether a budget that ended then speaks for this one.
pub(crate) fn is_in_a_row(tx: &Transaction, at: Option<Time>) -> bool {
    let now = tx.clock.counted(tx.now);
    at.is_some_and(|at| (now - at).max(at - now) <= LAP_PAUSE_MAX)
}

fn is_early(s: &Sender, receipt: &Receipt) -> bool {
    s.tx.config.track_delivery
        && s.edges.unaccepted().contains(&receipt.grant)
        && s.edges.get(receipt.grant).accepted < receipt.place.seq
}
