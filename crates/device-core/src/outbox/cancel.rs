//! Takes sent copies back. A request is stored until a custodian has answered it, or the copy cannot come any more.
//!
//! The custodians block a bundle by its id. So the request goes at once, whatever this device knows of the copy: relays
//! may hold one whose acceptance it never heard of, a backup's original may have sent one that has no position here, and
//! a closed edge accepts nothing. A copy that is not accepted yet fills its position with its header alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::time::Duration;

use bytes::Bytes;
use postern_names::name_key;
use postern_wire::pb::from_device::Kind;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, BundleId, GrantId};

use super::Outbox;
use super::bundles::sent_bundle;
use super::dating::latest_expiry;
use super::orders::{is_unaddressed, take_no_joiners};
use super::overdue::{EXCHANGE_BYTES, answers, find_entry, is_open, question};
use super::receipts::is_in_a_row;
use super::unplaced::waiting_list;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, Entry, Key};
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Cancellation, Cancelled, Error, Result, State};

const ASK_AGAIN_MIN: Duration = Duration::from_millis(500);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(8);
/// With the wait for their answers, that stays within the pace at which relays take them.
const ASKED_AT_ONCE_MAX: usize = 250;
/// A short connection ends after this many rounds without any answer.
const AWAITED_ROUNDS: u32 = 2;

impl CopyId {
    pub(super) fn cancelling_key(self) -> Key<CopyId> {
        records::cancelling().id(&self.bundle.0).number(self.index)
    }

    pub(super) fn left_bare_key(self) -> Key<()> {
        records::left_bare().id(&self.bundle.0).number(self.index)
    }

    fn refusal_key(self) -> Key<Cancelled> {
        records::cancel_refusals().id(&self.bundle.0).number(self.index)
    }
}

/// What the custodians are asked about one copy.
struct Request {
    copy: CopyId,
    grant: GrantId,
    question: pb::Cancel,
    /// No copy of this device can have sent it to another phone of that name.
    has_one_recipient: bool,
    /// The newest grant to that name. An answer says nothing of a later one.
    latest: GrantId,
}

/// For the recipients in `to`, or for all if it is empty.
fn copies(tx: &mut Transaction, bundle: BundleId, to: &[String]) -> Result<Vec<(CopyId, Addressee)>> {
    let all = tx.records.all(&records::addressees().id(&bundle.0))?;
    let wanted = BTreeSet::from_iter(to.iter().map(|name| name_key(name)));
    if all.is_empty() {
        return Err(Error::BadInput("this device has sent no such bundle, or has forgotten it"));
    } else if !wanted.is_subset(&all.iter().map(|it| name_key(&it.name)).collect()) {
        return Err(Error::BadInput("the bundle was not sent to that name"));
    }
    let copies = (0..).map(|index| CopyId { bundle, index }).zip(all);
    Ok(copies.filter(|(_, it)| to.is_empty() || wanted.contains(&name_key(&it.name))).collect())
}

impl Outbox {
    /// Whether a relay could yet hand the copy over, unless it is blocked.
    fn may_come(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        copy: CopyId,
        Addressee { name, state }: &Addressee,
    ) -> Result<bool> {
        if !matches!(state, State::Unknown | State::InDoubt) {
            return Ok(is_open(*state));
        }
        // An operator can release what a revoked device has sent.
        let has_way = directory.is_revoked() || self.live_grant_to(directory, name).is_some();
        let sent = sent_bundle(tx, copy.bundle)?;
        Ok(has_way && latest_expiry(tx, &sent)? > tx.clock.passed(tx.now))
    }

    pub(crate) fn cancel(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
        to: &[String],
    ) -> Result<()> {
        for (copy, addressee) in copies(tx, bundle, to)? {
            if !directory.is_revoked() && self.may_come(tx, directory, copy, &addressee)? {
                tx.records.delete(&copy.refusal_key())?;
                tx.records.put(&copy.cancelling_key(), &copy)?;
                (self.cancel_requests, self.has_cancellations) = (self.cancel_requests + 1, true);
            }
        }
        if to.is_empty() {
            take_no_joiners(tx, bundle)?;
            self.give_up_joiners(tx, directory, bundle)?;
        }
        Ok(())
    }

    pub(crate) fn cancellations(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
        to: &[String],
    ) -> Result<Vec<Cancellation>> {
        let mut all = Vec::new();
        for (copy, addressee) in copies(tx, bundle, to)? {
            let answer = match addressee.state {
                State::Delivered | State::Unopenable => Cancelled::TooLate,
                _ if to.is_empty()
                    && self.give_ups.may_reach_joiners(tx, bundle)
                    && tx.records.find(&copy.refusal_key())?.is_none() =>
                {
                    Cancelled::Pending
                }
                State::Cancelled => Cancelled::Yes,
                _ if !self.may_come(tx, directory, copy, &addressee)? => Cancelled::Maybe,
                _ if directory.is_revoked() => Cancelled::Barred,
                _ if tx.records.find(&copy.cancelling_key())?.is_some() => Cancelled::Pending,
                _ => tx.records.find(&copy.refusal_key())?.unwrap_or(Cancelled::Maybe),
            };
            all.push(Cancellation { to: addressee.name, answer });
        }
        // Those who join later have no answer of their own, and the caller must stay until their mark is kept.
        if to.is_empty()
            && self.give_ups.may_reach_joiners(tx, bundle)
            && all.iter().all(|it| it.answer == Cancelled::TooLate)
        {
            all.iter_mut().for_each(|it| it.answer = Cancelled::Pending);
        }
        Ok(all)
    }

    /// Otherwise the next round asks again.
    fn is_conclusive(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        request: &Request,
        answer: &pb::CancelAnswer,
    ) -> Result<bool> {
        if answer.refusal != 0 {
            // It would say that the bundle still goes. A header makes room for its fence, once it is stored.
            let is_over_limit = answer.refusal == Reason::QuotaExceeded as i32;
            return Ok(!is_over_limit || tx.records.find(&request.copy.left_bare_key())?.is_none());
        }
        if !self.is_fence_enough(tx, directory, request.copy)? {
            return Ok(false);
        }
        let is_latest = |it: Addressee| self.grant_to(directory, &it.name) == Some(request.latest);
        Ok(!directory.lags() && tx.records.find(&request.copy.key())?.is_none_or(is_latest))
    }

    fn take_cancel_answer(
        &mut self,
        tx: &mut Transaction,
        Request { copy, grant, question, has_one_recipient, .. }: Request,
        answer: &pb::CancelAnswer,
    ) -> Result<()> {
        if tx.records.find(&copy.cancelling_key())?.is_none() {
            return Ok(());
        }
        tx.records.delete(&copy.cancelling_key())?;
        let Some(Addressee { name, state }) = tx.records.find(&copy.key())? else { return Ok(()) };
        let state = match state {
            _ if answer.refusal == Reason::QuotaExceeded as i32 => {
                return tx.records.put(&copy.refusal_key(), &Cancelled::OverLimit);
            }
            _ if answer.refusal != 0 => return tx.records.put(&copy.refusal_key(), &Cancelled::Barred),
            _ if !is_open(state) && state != State::Unknown => return Ok(()),
            _ if answer.never_handed
                && has_one_recipient
                && tx.records.find(&copy.unvouchable_key())?.is_none() =>
            {
                State::Cancelled
            }
            State::Queued => State::Unknown,
            // A receipt may still tell.
            _ => return Ok(()),
        };
        // It may have been given a position since it was asked about.
        let entry = match find_entry(tx, &question)? {
            None if tx.records.get(&copy.key())?.state == State::Queued => {
                tx.records.all(&records::entries().id(&grant.0))?.into_iter().find(|it| it.copy == copy)
            }
            entry => entry,
        };
        self.unplaced.look_at(&name);
        match entry {
            Some(entry) => self.restate(tx, grant, entry, |_| state),
            None => self.advance(tx, copy, false, |_| state),
        }
    }

    /// Also returns whether any request is open that cannot be made yet.
    fn open_requests(&mut self, tx: &mut Transaction, directory: &Directory) -> Result<(Vec<Request>, bool)> {
        let (mut by_name, mut is_any_waiting) = (BTreeMap::<_, BTreeSet<_>>::new(), false);
        for copy in tx.records.all(&records::cancelling())? {
            match tx.records.find(&copy.key())? {
                // An order's body goes with its last copy, and those who have joined may still need it.
                Some(_) if is_unaddressed(tx, copy.bundle)? => is_any_waiting = true,
                Some(it) if self.may_come(tx, directory, copy, &it)? => {
                    by_name.entry(it.name).or_default().insert(copy);
                }
                _ => tx.records.delete(&copy.cancelling_key())?,
            }
        }
        self.has_cancellations = is_any_waiting || !by_name.is_empty();
        if !self.has_cancellations {
            self.give_ups.forget_cancellations();
        }
        let mut requests = Vec::new();
        for (name, mut copies) in by_name {
            let Some(latest) = self.grant_to(directory, &name) else {
                is_any_waiting = true;
                continue;
            };
            let grants = directory.grants_to(&name);
            for &grant in grants {
                for Entry { copy, run, seq, .. } in tx.records.all(&records::entries().id(&grant.0))? {
                    if copies.remove(&copy) {
                        self.questioned.extend((seq > self.sending.get(grant).accepted).then_some(grant));
                        requests.push(Request::new(tx, copy, (grant, latest), (run, seq), true)?);
                    }
                }
            }
            let leads_to_latest = |it: &GrantId| {
                directory.find_edge(*it).is_some_and(|it| it.recipient == directory.edge(latest).recipient)
            };
            for waiting in tx.records.all(&waiting_list(tx, &name))? {
                if waiting.meant_for.as_ref().is_some_and(leads_to_latest) && copies.remove(&waiting.copy) {
                    requests.push(Request::new(tx, waiting.copy, (latest, latest), (0, 0), true)?);
                }
            }
            for copy in copies {
                requests.push(Request::new(
                    tx,
                    copy,
                    (latest, latest),
                    (0, 0),
                    grants.iter().all(leads_to_latest),
                )?);
            }
        }
        Ok((requests, is_any_waiting))
    }
}

fn subject(question: &pb::Cancel) -> (Bytes, Bytes) {
    (question.grant.clone(), question.bundle.clone())
}

impl Request {
    fn new(
        tx: &mut Transaction,
        copy: CopyId,
        (grant, latest): (GrantId, GrantId),
        position: (u64, u64),
        has_one_recipient: bool,
    ) -> Result<Self> {
        let sent = sent_bundle(tx, copy.bundle)?;
        let (asked, expires_at) = (question(tx, grant, position, copy)?, latest_expiry(tx, &sent)?.0);
        let question = pb::Cancel { take_back: true, is_cancellation: true, expires_at, ..asked };
        Ok(Self { copy, grant, question, has_one_recipient, latest })
    }
}

/// Asks on one link until every request is answered. A round goes through them all, a batch at a time.
#[derive(Default)]
pub(crate) struct Canceller {
    /// The outbox's count of requests at the last look.
    seen: Option<u64>,
    unasked: VecDeque<Request>,
    /// In this round, by [`subject`].
    asked: BTreeMap<(Bytes, Bytes), Request>,
    /// How many answers the last batch still lacks.
    unanswered: usize,
    is_any_waiting: bool,
    due: Option<BootTime>,
    /// Since the last answer, or the last new request.
    rounds_in_vain: u32,
    /// The copies that this budget and those just before it have asked about since the last answer.
    asked_in_vain: BTreeSet<CopyId>,
}

impl Canceller {
    /// Returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        uplink: &mut Uplink,
    ) -> Result<Option<BootTime>> {
        if self.seen.is_none() && uplink.has_budget() && outbox.has_cancellations {
            let earlier =
                tx.records.find(&records::cancelled_in_vain())?.filter(|(_, at)| is_in_a_row(tx, Some(*at)));
            self.asked_in_vain = earlier.map(|(copies, _)| copies).unwrap_or_default();
        }
        let has_news = self.seen.replace(outbox.cancel_requests) != Some(outbox.cancel_requests);
        let is_due = self.due.take_if(|at| *at <= tx.now).is_some();
        if is_due && uplink.has_budget() && !self.asked.is_empty() {
            self.asked_in_vain.extend(self.asked.values().map(|request| request.copy));
            let at = tx.clock.counted(tx.now);
            tx.records.put(&records::cancelled_in_vain(), &(self.asked_in_vain.clone(), at))?;
        }
        if is_due && self.unasked.is_empty() {
            (self.asked, self.rounds_in_vain) = (BTreeMap::new(), self.rounds_in_vain + 1);
            self.look(tx, directory, outbox, uplink.has_budget())?;
        } else if has_news {
            self.look(tx, directory, outbox, uplink.has_budget())?;
            self.rounds_in_vain *= u32::from(self.unasked.is_empty());
        } else if !is_due && (self.unanswered > 0 || self.unasked.is_empty()) {
            return Ok(self.due);
        }
        // Half of a budget is left for the outbox, in case these get no answer. Any budget pays for one.
        let affordable = (uplink.budget_left() / 2).div_ceil(EXCHANGE_BYTES).max(has_news.into());
        // No small budget pays for the rounds after which a short connection ends, so calls in a row share one.
        if is_due && affordable == 0 && self.unasked.iter().all(|it| self.asked_in_vain.contains(&it.copy)) {
            self.rounds_in_vain = self.rounds_in_vain.max(AWAITED_ROUNDS);
        }
        self.unanswered = self.unasked.len().min(affordable.min(ASKED_AT_ONCE_MAX as u64) as usize);
        uplink.set_aside(self.unanswered as u64 * EXCHANGE_BYTES / 2);
        for request in self.unasked.drain(..self.unanswered) {
            uplink.send(Kind::Cancel(request.question.clone()));
            self.asked.insert(subject(&request.question), request);
        }
        if !self.is_open() {
            self.due = None;
            return Ok(None);
        }
        let wait = match self.unasked.is_empty() {
            true => backoff(&mut tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, self.rounds_in_vain),
            false => ASK_AGAIN_MIN,
        };
        // News must not put off the repeat of what was asked before.
        let earlier = self.due.filter(|_| has_news);
        self.due = earliest(earlier, Some(tx.now + wait + 2 * uplink.link_handshake()));
        Ok(self.due)
    }

    fn look(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        has_budget: bool,
    ) -> Result<()> {
        let (mut requests, is_any_waiting) = outbox.open_requests(tx, directory)?;
        requests.retain(|it| !self.asked.contains_key(&subject(&it.question)));
        // From a random start, so that many short connections cover them all.
        if requests.len() > if has_budget { 1 } else { ASKED_AT_ONCE_MAX } {
            let start = tx.entropy.below(requests.len() as u64);
            requests.rotate_left(start as usize);
        }
        requests.sort_by_key(|request| self.asked_in_vain.contains(&request.copy));
        (self.unasked, self.is_any_waiting) = (requests.into(), is_any_waiting);
        Ok(())
    }

    fn is_open(&self) -> bool {
        self.is_any_waiting || !self.asked.is_empty() || !self.unasked.is_empty()
    }

    /// Whether the last batch may yet be answered in time.
    pub(crate) fn awaits_batch(&self) -> bool {
        self.unanswered > 0
    }

    /// Whether answers are still to be expected, which a short connection waits for.
    pub(crate) fn awaits_answers(&self, outbox: &Outbox) -> bool {
        outbox.has_cancellations
            && (self.seen != Some(outbox.cancel_requests)
                || self.is_open() && self.rounds_in_vain < AWAITED_ROUNDS)
    }

    pub(crate) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        answer: &pb::CancelAnswer,
    ) -> Result<()> {
        let Some(subject) = answer.cancel.as_ref().filter(|_| !answer.is_pending).map(subject) else {
            return Ok(());
        };
        match self.asked.entry(subject) {
            btree_map::Entry::Occupied(asked) if answers(answer, &asked.get().question) => {
                if !outbox.is_conclusive(tx, directory, asked.get(), answer)? {
                    return Ok(());
                }
                (self.unanswered, self.rounds_in_vain) = (self.unanswered.saturating_sub(1), 0);
                if !std::mem::take(&mut self.asked_in_vain).is_empty() {
                    tx.records.delete(&records::cancelled_in_vain())?;
                }
                outbox.take_cancel_answer(tx, asked.remove(), answer)
            }
            _ => Ok(()),
        }
    }
}
