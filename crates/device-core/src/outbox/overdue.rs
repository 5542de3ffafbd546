//! Ends the copies that have expired, or whose edge has [ended](super::ending), with no receipt, whether or not their recipient ever connects,
//! and whether or not a relay ever accepts them.
//!
//! The recipient may have collected one and left before it signed. So the sender asks the custodians, as for a
//! cancellation. The copy is *expired* or *withheld* if they vouch that it was never handed over, and *unknown* if they do not, or
//! do not answer. A receipt can still settle that.
//!
//! An answer can take every custodian, and one may be away for hours. A phone that only syncs has hung up long before its
//! last ask, and starts over with each link. So a copy whose expiry is not recent is *unknown* after one ask in vain.
//! The device [goes on asking](super::unanswered), and a late answer still makes that copy *expired*.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, BundleId, GrantId, Time, pb};

use super::Outbox;
use super::bundles::{entry_key, sent_bundle};
use super::claims::{awaited_expiry, find_claim, unanswered_questions};
use super::dating::{may_be_dated_twice, signed_time};
use super::handovers::NOTHING_KNOWN;
use super::unanswered::Unanswered;
use crate::directory::Directory;
use crate::records::{self, CopyId, Entry, SentBundle};
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Result, State};

/// For the receipt of a recipient that is connected, and for relays' clocks to agree that it is over.
const GRACE: Duration = Duration::from_secs(1);
/// By then no custodian is silent because its clock is behind.
const RECENT: Duration = Duration::from_secs(4);
/// About 10 MB of memory.
pub(super) const FOUND_AT_ONCE_MAX: usize = 50_000;
const ASKED_AT_ONCE_MAX: usize = 256;
/// A question and its answer, with room to spare, so that a budget does not end before the answers have come.
pub(super) const EXCHANGE_BYTES: u64 = 500;
const ASK_AGAIN_MIN: Duration = Duration::from_secs(1);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(8);
const ASKS_MAX: u32 = 4;
/// A custodian may hear of an edge's end a little after the sender.
const ASKS_BEFORE_EXPIRY: u32 = 2;
/// Looking through the copies takes at most about a hundredth of the time.
const PAUSE_A_COPY: Duration = Duration::from_micros(500);
const NEVER: Time = Time(u64::MAX);

/// Asks whether the bundle was ever handed over. `(run, seq)` is its position, or zeros.
pub(super) fn question(
    tx: &mut Transaction,
    grant: GrantId,
    (run, seq): (u64, u64),
    copy: CopyId,
) -> Result<pb::Cancel> {
    let sent = sent_bundle(tx, copy.bundle)?;
    // Release 0.1.0 signed no such time.
    let may_be_undated = may_be_dated_twice(tx, &sent)?
        || tx.records.find(&records::undated().id(&copy.bundle.0))?.is_some()
        || !sent.commits_to_key && tx.records.find(&records::from_first_release())?.is_some();
    let queued_after = if may_be_undated { Time(0) } else { signed_time(tx, &sent)?.early };
    Ok(pb::Cancel {
        grant: grant.to_bytes(),
        run,
        seq,
        bundle: copy.bundle.to_bytes(),
        expires_at: sent.expires_at.0,
        expired_and_queued_after: Some(queued_after.0),
        take_back: false,
        is_cancellation: false,
        // Custodians find the bundle under any number.
        needs_no_later_receipts: true,
        has_one_number: seq > 0 && tx.records.find(&copy.inherited_key())?.is_none(),
    })
}

/// A relay of release 0.3.0 repeats a question without the fields that it does not know.
pub(super) fn answers(answer: &pb::CancelAnswer, asked: &pb::Cancel) -> bool {
    let repeated = answer.cancel.as_ref().filter(|it| it.bundle == asked.bundle);
    let pb::Cancel { has_one_number, is_cancellation, needs_no_later_receipts, .. } = *asked;
    repeated.is_some_and(|it| {
        pb::Cancel { has_one_number, is_cancellation, needs_no_later_receipts, ..it.clone() } == *asked
    })
}

/// The position that the question is about, which may have moved to another run since.
pub(super) fn find_entry(tx: &mut Transaction, asked: &pb::Cancel) -> Result<Option<Entry>> {
    let Ok(grant) = GrantId::parse(&asked.grant) else { return Ok(None) };
    Ok(tx.records.find(&entry_key(grant, asked.seq))?.filter(|it| asked.bundle == it.copy.bundle.0[..]))
}

pub(super) fn is_open(state: State) -> bool {
    state == State::Queued || state.is_in_custody()
}

impl Outbox {
    /// No copy that has a position expires before this. One record for all keeps an index off the path of each bundle.
    fn first_expiry(&mut self, tx: &mut Transaction) -> Result<Time> {
        if self.first_expiry.is_none() {
            self.first_expiry = Some(tx.records.find(&records::first_expiry())?.unwrap_or_default());
        }
        Ok(self.first_expiry.unwrap_or_default())
    }

    fn set_first_expiry(&mut self, tx: &mut Transaction, time: Time) -> Result<()> {
        self.first_expiry = Some(time);
        tx.records.put(&records::first_expiry(), &time)
    }

    /// For a copy that gets its position now, or is accepted.
    pub(super) fn expect_expiry(&mut self, tx: &mut Transaction, sent: &SentBundle) -> Result<()> {
        if sent.expires_at < self.first_expiry(tx)? {
            self.set_first_expiry(tx, sent.expires_at)
        } else {
            Ok(())
        }
    }

    /// Returns the questions about copies that expired `by` then, and how many copies it looked at.
    fn find_overdue(&mut self, tx: &mut Transaction, by: Time) -> Result<(Vec<pb::Cancel>, u32)> {
        let (mut overdue, mut first, mut seen) = (Vec::new(), NEVER, 0);
        for (grant, sending) in self.sending.iter().filter(|(_, it)| it.settled < it.tip.seq) {
            for entry in tx.records.all(&records::entries().id(&grant.0))? {
                seen += 1;
                let sent = sent_bundle(tx, entry.copy.bundle)?;
                let is_wanted = sent.expires_at <= by && overdue.len() < FOUND_AT_ONCE_MAX;
                if !(is_wanted || sent.expires_at < first)
                    || !is_open(tx.records.get(&entry.copy.key())?.state)
                {
                    continue;
                }
                first = first.min(sent.expires_at);
                if is_wanted {
                    overdue.push(question(tx, grant, (entry.run, entry.seq), entry.copy)?);
                    self.questioned.extend((entry.seq > sending.accepted).then_some(grant));
                }
            }
        }
        if first != self.first_expiry(tx)? {
            self.set_first_expiry(tx, first)?;
        }
        Ok((overdue, seen))
    }

    /// The waiting copies that the question is about, and that have no answer yet.
    fn doubted_by(&self, asked: &pb::Cancel) -> Vec<CopyId> {
        let bundle = BundleId::parse(&asked.bundle).unwrap_or_default();
        let doubts = self.doubts.range(CopyId { bundle, index: 0 }..=CopyId { bundle, index: u16::MAX });
        let open = doubts.filter(|(_, doubt)| doubt.question == *asked && doubt.never_handed.is_none());
        open.map(|(copy, _)| *copy).collect()
    }

    fn end_overdue(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        asked: &pb::Cancel,
        never_handed: bool,
    ) -> Result<()> {
        let Ok(grant) = GrantId::parse(&asked.grant) else { return Ok(()) };
        for copy in self.doubted_by(asked) {
            self.doubts.entry(copy).and_modify(|doubt| doubt.never_handed = Some(never_handed));
            self.unplaced.look_again();
        }
        if let Some(claim) = find_claim(tx, asked)? {
            return self.doubt_claim(tx, claim);
        }
        let Some(entry) = find_entry(tx, asked)? else { return Ok(()) };
        let has_ended = directory.has_ended(grant);
        let state = match never_handed {
            false => State::Unknown,
            true if has_ended => self.state_on_dead_edge(directory, grant),
            true => State::Expired,
        };
        self.restate(tx, grant, entry, |before| {
            if is_open(before) || before == State::Unknown { state } else { before }
        })?;
        if has_ended { self.settle_ended(tx, grant) } else { Ok(()) }
    }
}

/// Asks on one link.
#[derive(Default)]
pub(crate) struct OverdueWatcher {
    unasked: VecDeque<pb::Cancel>,
    asked: Vec<pb::Cancel>,
    asks: u32,
    ask_again_at: BootTime,
    look_at: BootTime,
    /// Ended edges that have been decided as a whole.
    decided: BTreeSet<GrantId>,
    has_asked_about_old_claims: bool,
    /// How many of those questions await their answers, and until when a short connection waits for them.
    old_claims: Option<(usize, BootTime)>,
    unanswered: Unanswered,
}

impl OverdueWatcher {
    /// Returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        uplink: &mut Uplink,
    ) -> Result<Option<BootTime>> {
        if !uplink.is_over_budget() && !std::mem::replace(&mut self.has_asked_about_old_claims, true) {
            // Half of a budget is left for other work, in case these get no answer again.
            let count = uplink.budget_left().div_ceil(2 * EXCHANGE_BYTES).try_into().unwrap_or(usize::MAX);
            let questions = unanswered_questions(tx, count)?;
            self.old_claims = Some((questions.len(), tx.now + ASK_AGAIN_MIN + 2 * uplink.link_handshake()));
            questions.into_iter().for_each(|asked| uplink.send(Kind::Cancel(asked)));
        }
        self.old_claims.take_if(|(count, until)| *count == 0 || *until <= tx.now);
        let due = earliest(self.ask(tx, directory, outbox, uplink)?, self.old_claims.map(|(_, until)| until));
        Ok(earliest(due, self.unanswered.pump(tx, uplink)?))
    }

    fn ask(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        uplink: &mut Uplink,
    ) -> Result<Option<BootTime>> {
        if self.asked.is_empty() && self.unasked.is_empty() && !outbox.unvouched.is_empty() {
            self.unasked = outbox.find_unvouched(tx, directory)?.into();
        }
        if self.asked.is_empty() && self.unasked.is_empty() {
            let by = tx.clock.passed(tx.now).before(GRACE);
            let first = outbox.first_expiry(tx)?;
            if first > by || self.look_at > tx.now {
                let wait = (first - by).max(self.look_at - tx.now);
                return Ok((first != NEVER).then(|| tx.now + wait.max(GRACE / 10)));
            }
            let (overdue, seen) = outbox.find_overdue(tx, by)?;
            (self.unasked, self.look_at) = (overdue.into(), tx.now + PAUSE_A_COPY * seen);
        }
        if self.asked.is_empty() {
            if uplink.is_over_budget() && !self.unasked.is_empty() {
                return Ok(None);
            }
            let count = (uplink.budget_left() / EXCHANGE_BYTES).clamp(1, ASKED_AT_ONCE_MAX as u64) as usize;
            self.asked = self.unasked.drain(..self.unasked.len().min(count)).collect();
            self.asks = 0;
            let wait = awaited_expiry(tx, &self.asked)? - tx.clock.passed(tx.now);
            if !wait.is_zero() {
                self.ask_again_at = tx.now + wait;
                return Ok(Some(self.ask_again_at));
            }
        } else if self.ask_again_at > tx.now {
            return Ok(Some(self.ask_again_at));
        } else if self.asks > 0 {
            self.doubt_unanswered(tx, directory, outbox)?;
            if self.asked.is_empty() && !outbox.doubts.is_empty() {
                // Waiting copies are decided at the start of a turn.
                return Ok(Some(tx.now + GRACE / 10));
            }
        }
        self.drop_ended(tx, outbox)?;
        if self.asked.is_empty() {
            return self.ask(tx, directory, outbox, uplink);
        }
        // Answers that decide nothing would keep a spent budget's link up, and the questions going.
        if self.asks == 0 && uplink.is_over_budget() {
            self.unasked.extend(self.asked.drain(..));
            return Ok(None);
        }
        self.asked.iter().for_each(|asked| uplink.send(Kind::Cancel(asked.clone())));
        let wait = backoff(&mut tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, self.asks);
        (self.asks, self.ask_again_at) = (self.asks + 1, tx.now + wait + 2 * uplink.link_handshake());
        Ok(Some(self.ask_again_at))
    }

    fn doubt_unanswered(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let (passed, asks, is_last) = (tx.clock.passed(tx.now), self.asks, self.asks == ASKS_MAX);
        let is_awaited = |asked: &pb::Cancel| match Time(asked.expires_at) {
            at if at > passed => asks < ASKS_BEFORE_EXPIRY,
            at => !is_last && at > passed.before(RECENT),
        };
        for asked in Vec::from_iter(self.asked.iter().filter(|asked| !is_awaited(asked)).cloned()) {
            if Time(asked.expires_at) <= passed && find_entry(tx, &asked)?.is_some() {
                self.unanswered.note(tx, &asked)?;
            }
            outbox.end_overdue(tx, directory, &asked, false)?;
            if Time(asked.expires_at) > passed {
                self.decide_edge(tx, directory, outbox, &asked, NOTHING_KNOWN)?;
            }
        }
        // Those that have yet to be asked about must not wait for late answers.
        let goes_on = !is_last && self.unasked.is_empty() && outbox.unvouched.is_empty();
        self.asked.retain(|asked| goes_on || is_awaited(asked));
        Ok(())
    }

    /// A copy that the recipient has signed for gets its receipt, and no answer.
    pub(crate) fn drop_ended(&mut self, tx: &mut Transaction, outbox: &Outbox) -> Result<()> {
        for asked in std::mem::take(&mut self.asked) {
            if find_entry(tx, &asked)?.is_some()
                || find_claim(tx, &asked)?.is_some()
                || !outbox.doubted_by(&asked).is_empty()
            {
                self.asked.push(asked);
            }
        }
        Ok(())
    }

    pub(crate) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        answer: &pb::CancelAnswer,
    ) -> Result<()> {
        if let Some(asked) = answer.cancel.as_ref().filter(|_| !answer.is_pending)
            && let Some(claim) = find_claim(tx, asked)?
        {
            outbox.decide_claim(tx, &claim, answer.never_handed)?;
            if let Some((count, _)) = self.old_claims.as_mut().filter(|_| claim.was_asked) {
                *count = count.saturating_sub(1);
            }
        }
        let index = self.asked.iter().position(|asked| answers(answer, asked));
        if let Some(asked) = answer.cancel.as_ref().filter(|_| !answer.is_pending)
            && asked.expired_and_queued_after.is_some()
            && find_entry(tx, asked)?.is_some()
            && self.unanswered.take_answer(tx, asked)?
            && index.is_none()
        {
            outbox.end_overdue(tx, directory, asked, answer.never_handed)?;
        }
        let Some(index) = index else { return Ok(()) };
        tracing::debug!("custodians have answered about an expired bundle");
        // The others may be on a slow link, or past the relay's pace. So this ask was not in vain.
        (self.asks, self.ask_again_at) = (0, self.ask_again_at.max(tx.now + ASK_AGAIN_MIN / 2));
        if answer.is_pending {
            tracing::debug!("an edge's end is not committed yet");
            return Ok(());
        }
        let asked = self.asked.swap_remove(index);
        outbox.end_overdue(tx, directory, &asked, answer.never_handed)?;
        answer.handovers.map_or(Ok(()), |known| self.decide_edge(tx, directory, outbox, &asked, known))
    }

    /// Once a link, since it goes through all the edge's copies. The next look finds those that are left.
    fn decide_edge(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        asked: &pb::Cancel,
        known: pb::Handovers,
    ) -> Result<()> {
        let grant = GrantId::parse(&asked.grant).unwrap_or_default();
        if !directory.has_ended(grant) || outbox.endings.contains(&grant) || !self.decided.insert(grant) {
            return Ok(());
        }
        self.asked.retain(|it| it.grant != asked.grant);
        self.unasked.retain(|it| it.grant != asked.grant);
        outbox.unvouched.insert(grant);
        outbox.take_handovers(tx, directory, grant, known)
    }

    /// Whether first answers are still to be expected, which a short connection waits for.
    pub(crate) fn awaits_answers(&self) -> bool {
        self.awaits_batch() || !self.unasked.is_empty()
    }

    /// The same of the questions that it has put.
    pub(crate) fn awaits_batch(&self) -> bool {
        self.old_claims.is_some()
            || !self.asked.is_empty() && self.asks <= 1
            || self.unanswered.awaits_answers()
    }
}
