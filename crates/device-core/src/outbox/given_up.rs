//! Keeps a backup from sending what its original has given up, where no custodian could block that.
//!
//! A copy that is given up for want of a live grant has no edge to be blocked on. Nor has a cancelled order's copy for
//! someone who joins later. So the device has its own custodians keep a *mark* for each, and tells its application only
//! once they do. No process knows whether it is a backup's. So each asks for the marks of a copy that is to go under a
//! grant for which it was not queued.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_names::name_key;
use postern_wire::limits::GIVE_UPS_A_FRAME_MAX;
use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, BundleId, GrantId, Time, pb};

use super::Outbox;
use super::bundles::sent_bundle;
use super::dating::{latest_expiry, may_be_dated_twice};
use super::orders::mission_of;
use super::tickets::is_ticketed;
use crate::directory::Directory;
use crate::records::{self, Addressee, CopyId, GivingUp, SentBundle, Waiting};
use crate::timing::backoff;
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Result, State};

/// A backup may date the same bundle a little later.
const MARK_SLACK: Duration = Duration::from_secs(24 * 3600);
const ASK_AGAIN_MIN: Duration = Duration::from_millis(500);
const ASK_AGAIN_MAX: Duration = Duration::from_secs(8);
/// For a mark that was over the custodians' limit.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// Another custodian is tried after this many rounds without an answer.
const AWAITED_ROUNDS: u32 = 2;
/// A mark, there and back.
const EXCHANGE_BYTES: u64 = 64;

pub(super) type Mark = [u8; 16];

/// It tells relays neither the bundle nor the name. No name stands for an order's joiners.
fn mark(tx: &Transaction, bundle: BundleId, name: &str) -> Mark {
    tx.me.blind(&format!("given up\0{bundle}\0{}", name_key(name))).first_half()
}

/// Whether a waiting copy was given up.
struct Question {
    name: String,
    /// The original may have given it up between two grants.
    grant: GrantId,
    unanswered: Vec<Mark>,
    is_kept: bool,
}

#[derive(Default)]
pub(super) struct GiveUps {
    /// The stored marks for which a copy's word waits, and those for which a cancellation does, with the latest expiry of each.
    of_copies: BTreeMap<Mark, Time>,
    of_cancellations: BTreeMap<Mark, Time>,
    /// Cancellations' marks that the custodians have kept, while any request is open.
    kept: BTreeSet<Mark>,
    questions: BTreeMap<CopyId, Question>,
    /// The copies whose next step waits for an answer.
    asking: BTreeSet<CopyId>,
}

impl GiveUps {
    /// Questions stay open, or a process that writes more often than answers come would void them all.
    pub(super) fn reload(&mut self, stored: &[GivingUp]) {
        (self.of_copies, self.of_cancellations) = Default::default();
        stored.iter().for_each(|it| self.load(it));
    }

    fn load(&mut self, stored: &GivingUp) {
        let marks = if stored.copy.is_some() { &mut self.of_copies } else { &mut self.of_cancellations };
        marks.insert(stored.mark, stored.expires_by);
    }

    fn store(&mut self, tx: &mut Transaction, new: &GivingUp) -> Result<()> {
        self.load(new);
        tx.records.put(&records::giving_up().id(&new.mark), new)
    }

    pub(super) fn has_copies(&self) -> bool {
        !self.of_copies.is_empty()
    }

    /// Whether the bundle is a cancelled order whose mark is not kept yet.
    pub(super) fn may_reach_joiners(&self, tx: &Transaction, bundle: BundleId) -> bool {
        !self.of_cancellations.is_empty() && self.of_cancellations.contains_key(&mark(tx, bundle, ""))
    }

    pub(super) fn forget_cancellations(&mut self) {
        self.kept.clear();
    }

    pub(super) fn asks_about(&self, copy: CopyId) -> bool {
        self.asking.contains(&copy)
    }

    pub(super) fn withdraw_question(&mut self, copy: CopyId) {
        self.asking.remove(&copy);
    }

    pub(super) fn forget_question(&mut self, copy: CopyId) {
        self.questions.remove(&copy);
    }

    /// For a copy that could go under the grant now. `None` until the custodians have answered.
    pub(super) fn was_given_up(
        &mut self,
        tx: &mut Transaction,
        sent: &SentBundle,
        Waiting { copy, name, meant_for, .. }: &Waiting,
        grant: GrantId,
    ) -> Result<Option<bool>> {
        // A copy that this store is taking back gets a fence on that grant.
        if *meant_for == Some(grant)
            || sent.expires_at <= tx.clock.passed(tx.now)
            || tx.records.find(&copy.cancelling_key())?.is_some()
        {
            return Ok(Some(false));
        }
        if self.questions.get(copy).is_none_or(|question| question.grant != grant) {
            let mut unanswered = vec![mark(tx, copy.bundle, name)];
            unanswered.extend(mission_of(tx, copy.bundle)?.map(|_| mark(tx, copy.bundle, "")));
            self.questions.insert(*copy, Question { name: name.clone(), grant, unanswered, is_kept: false });
        }
        let Question { unanswered, is_kept, .. } = &self.questions[copy];
        self.asking.extend((!unanswered.is_empty()).then_some(*copy));
        Ok(unanswered.is_empty().then_some(*is_kept))
    }

    /// All that is to be said to the custodians, but for the cancellations' marks that they have `refused`.
    fn requests<'a>(&'a self, refused: &'a BTreeSet<Mark>) -> impl Iterator<Item = pb::GiveUp> + 'a {
        let cancelled = self.of_cancellations.iter().filter(|(mark, _)| !refused.contains(*mark));
        let sought =
            self.asking.iter().filter_map(|copy| self.questions.get(copy)).flat_map(|it| &it.unanswered);
        let lasting = |(mark, expires_by): (&Mark, &Time)| (*mark, (*expires_by + MARK_SLACK).0);
        let all = cancelled
            .map(lasting)
            .chain(sought.map(|mark| (*mark, 0)))
            .chain(self.of_copies.iter().map(lasting));
        all.map(|(mark, until)| pb::GiveUp { mark: mark.to_vec().into(), until, ..Default::default() })
    }
}

impl Outbox {
    /// For a waiting copy that is still queued, and will wait no more.
    pub(super) fn give_up(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        &Waiting { copy, ref name, .. }: &Waiting,
        state: State,
    ) -> Result<()> {
        let Some(expires_by) = self.mark_needed_until(tx, directory, sent, name)? else {
            return self.settle(tx, copy, state);
        };
        let mark = mark(tx, copy.bundle, name);
        self.give_ups.store(tx, &GivingUp { mark, expires_by, copy: Some((copy, state)) })
    }

    /// For a bundle that is cancelled for everyone.
    pub(super) fn give_up_joiners(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        bundle: BundleId,
    ) -> Result<()> {
        if mission_of(tx, bundle)?.is_none() || is_ticketed(tx, bundle)? || directory.is_revoked() {
            return Ok(());
        }
        let sent = sent_bundle(tx, bundle)?;
        let (mark, expires_by) = (mark(tx, bundle, ""), latest_expiry(tx, &sent)?);
        if expires_by <= tx.clock.passed(tx.now) {
            return Ok(());
        }
        self.give_ups.store(tx, &GivingUp { mark, expires_by, copy: None })
    }

    /// Whether no backup can send the copy once it is fenced. If one could, under a later grant, it gets a mark first.
    pub(super) fn is_fence_enough(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        copy: CopyId,
    ) -> Result<bool> {
        let Some(Addressee { name, .. }) = tx.records.find(&copy.key())? else { return Ok(true) };
        // An order's own mark keeps a backup from every member too.
        let has_orders_mark = self.give_ups.may_reach_joiners(tx, copy.bundle)
            || self.give_ups.kept.contains(&mark(tx, copy.bundle, ""));
        let (sent, mark) = (sent_bundle(tx, copy.bundle)?, mark(tx, copy.bundle, &name));
        if !has_orders_mark
            && !self.give_ups.kept.contains(&mark)
            && !self.give_ups.of_copies.contains_key(&mark)
            && let Some(expires_by) = self.mark_needed_until(tx, directory, &sent, &name)?
        {
            self.give_ups.store(tx, &GivingUp { mark, expires_by, copy: None })?;
        }
        let is_stored = |marks: &BTreeMap<Mark, Time>| marks.contains_key(&mark);
        let GiveUps { of_copies, of_cancellations, .. } = &self.give_ups;
        Ok(!is_stored(of_copies)
            && !is_stored(of_cancellations)
            && !self.give_ups.may_reach_joiners(tx, copy.bundle))
    }

    /// What keeps a copy from a live edge keeps a backup's from that and all later ones, if it has the same dates.
    fn mark_needed_until(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        sent: &SentBundle,
        name: &str,
    ) -> Result<Option<Time>> {
        let is_barred = self.live_grant_to(directory, name).is_some() && !may_be_dated_twice(tx, sent)?;
        let expires_by = latest_expiry(tx, sent)?;
        Ok((!is_barred && !directory.is_revoked() && expires_by > tx.clock.passed(tx.now))
            .then_some(expires_by))
    }

    /// A revoked device can ask nobody.
    pub(super) fn stop_giving_up(&mut self, tx: &mut Transaction) -> Result<()> {
        let stored = tx.records.all(&records::giving_up())?;
        stored.into_iter().try_for_each(|it| self.end_give_up(tx, it.mark, false))
    }

    fn end_give_up(&mut self, tx: &mut Transaction, mark: Mark, is_kept: bool) -> Result<()> {
        let key = records::giving_up().id(&mark);
        let Some(GivingUp { copy, .. }) = tx.records.find(&key)? else { return Ok(()) };
        tx.records.delete(&key)?;
        self.give_ups.of_copies.remove(&mark);
        if self.give_ups.of_cancellations.remove(&mark).is_some() && self.has_cancellations {
            self.give_ups.kept.insert(mark);
        }
        let Some((copy, word)) = copy else { return Ok(()) };
        self.advance(tx, copy, true, |before| match before {
            State::Queued if is_kept => word,
            State::Queued => State::Unknown,
            cancelled => cancelled,
        })
    }

    fn take_marks_sought(&mut self, answers: &BTreeMap<Mark, bool>) {
        let GiveUps { questions, asking, .. } = &mut self.give_ups;
        asking.retain(|copy| {
            let Some(question) = questions.get_mut(copy) else { return false };
            question.is_kept |= question.unanswered.iter().any(|mark| answers.get(mark) == Some(&true));
            question.unanswered.retain(|mark| !answers.contains_key(mark));
            if question.unanswered.is_empty() {
                self.unplaced.look_at(&question.name);
            }
            !question.unanswered.is_empty()
        });
    }
}

/// Asks on one link, a frame at a time.
#[derive(Default)]
pub(crate) struct GiveUpAsker {
    /// While a frame has no answer: when to ask again.
    due: Option<BootTime>,
    /// The link's bytes up to the end of this round's first frame.
    asked_through: u64,
    rounds_in_vain: u32,
    refused: BTreeSet<Mark>,
    offer_again_at: Option<BootTime>,
}

impl GiveUpAsker {
    /// Returns when to be called again. A relay before release 0.4.0 `is_outdated`, and keeps nothing.
    pub(crate) fn pump(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        uplink: &mut Uplink,
        is_outdated: bool,
    ) -> Result<Option<BootTime>> {
        if self.offer_again_at.take_if(|at| *at <= tx.now).is_some() {
            self.refused.clear();
        }
        if self.due.is_some_and(|at| at > tx.now) {
            return Ok(self.due);
        }
        // The answer may be waiting behind a transfer. A round is over only once a pong has come the same way.
        let is_overdue = self.due.take().is_some();
        let is_same_round = is_overdue && uplink.arrived_bytes() < self.asked_through;
        self.rounds_in_vain += u32::from(is_overdue && !is_same_round);
        if !self.has_requests(outbox) {
            self.rounds_in_vain = 0;
            return Ok(self.offer_again_at);
        }
        let count = match is_outdated {
            true => usize::MAX,
            false if uplink.is_over_budget() => return Ok(None),
            false => {
                (uplink.budget_left() / 2 / EXCHANGE_BYTES).clamp(2, GIVE_UPS_A_FRAME_MAX as u64) as usize
            }
        };
        let requests = outbox.give_ups.requests(&self.refused).take(count);
        if is_outdated {
            let give_ups = requests.map(|it| pb::GiveUp { is_kept: it.until > 0, ..it }).collect();
            self.take_answer(tx, directory, outbox, &pb::GiveUps { give_ups })?;
            return Ok(self.has_requests(outbox).then_some(tx.now));
        }
        let give_ups = Vec::from_iter(requests);
        uplink.send(Kind::GiveUps(pb::GiveUps { give_ups }));
        if !is_same_round {
            self.asked_through = uplink.sent_bytes();
        }
        if is_overdue && uplink.silent_since().is_none() {
            uplink.ping();
        }
        let wait = backoff(&mut tx.entropy, ASK_AGAIN_MIN, ASK_AGAIN_MAX, self.rounds_in_vain);
        self.due = Some(tx.now + wait + 2 * uplink.link_handshake());
        Ok(self.due)
    }

    pub(crate) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        answer: &pb::GiveUps,
    ) -> Result<()> {
        (self.due, self.rounds_in_vain) = (None, 0);
        let mut sought = BTreeMap::new();
        for pb::GiveUp { mark, until, is_kept, .. } in &answer.give_ups {
            let Ok(mark) = Mark::try_from(&mark[..]) else { continue };
            let is_cancellation =
                outbox.give_ups.of_cancellations.get(&mark).is_some_and(|at| *at > tx.clock.passed(tx.now));
            if *until == 0 {
                sought.insert(mark, *is_kept);
            } else if is_cancellation && !is_kept {
                self.refused.insert(mark);
                self.offer_again_at.get_or_insert(tx.now + OFFER_AGAIN_AFTER);
            } else {
                outbox.end_give_up(tx, mark, *is_kept)?;
            }
        }
        if !sought.is_empty() {
            outbox.take_marks_sought(&sought);
        }
        outbox.place_waiting(tx, directory)
    }

    pub(crate) fn has_requests(&self, outbox: &Outbox) -> bool {
        outbox.give_ups.requests(&self.refused).next().is_some()
    }

    /// Whether the last frame may yet be answered in time.
    pub(crate) fn awaits_answer(&self) -> bool {
        self.due.is_some() && self.rounds_in_vain == 0
    }

    pub(crate) fn is_in_vain(&self) -> bool {
        self.rounds_in_vain >= AWAITED_ROUNDS
    }
}
