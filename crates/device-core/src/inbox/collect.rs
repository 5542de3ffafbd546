//! Collects the mailbox on one link: takes parcels, acknowledges them, mends gaps and weighs verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{BODY_BYTES_MAX, CHECKPOINT_WIDTH_MAX};
use postern_wire::pb::from_device::Kind;
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, Header, PublicKey, Receipt, Signable};

use super::Inbox;
use super::acknowledge::Unacknowledged;
use super::download::Progress;
use super::gaps::{Cause, Gaps};
use super::open::{Opened, Parcel};
use super::order::Fit;
use super::recheck::Recheck;
use super::unproven::Unproven;
use crate::directory::Directory;
use crate::timing::{backoff, earliest};
use crate::transaction::Transaction;
use crate::uplink::Uplink;
use crate::{Delay, Event, Result, Skip};

const REWIND_MIN: Duration = Duration::from_millis(400);
const REWIND_MAX: Duration = Duration::from_secs(60);
/// A header that comes shrunk this long before its expiry was given up by its sender.
const ABANDONED_MARGIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Collector {
    request: u64,
    asked: bool,
    /// The answer to `request`: caught up, or a reason.
    verdict: Option<std::result::Result<(), Reason>>,
    /// What the last verdict called held: grant, count and reason.
    held: BTreeSet<(Bytes, u64, i32)>,
    /// What has come ahead of the next verdict.
    more_held: Vec<pb::Held>,
    /// As the application was last told.
    held_by_senders: BTreeMap<GrantId, u64>,
    recheck: Recheck,
    unacknowledged: Unacknowledged,
    gaps: Gaps,
    unproven: Unproven,
    rewind_at: Option<BootTime>,
    rewinds: u32,
    downloading: BTreeMap<GrantId, Parcel>,
}

/// What became of a parcel.
enum Handled {
    /// Its position is on record.
    Done,
    /// Its body follows in chunks.
    Download,
    Gap(Cause),
    Ignored,
}

impl Collector {
    /// Asks for a new verdict.
    pub(crate) fn ask_again(&mut self) {
        (self.asked, self.verdict) = (false, None);
    }

    /// Whether a confirmation may have made receipts due.
    pub(crate) fn holds_receipts(&self) -> bool {
        self.unacknowledged.holds_any()
    }

    /// Whether confirmed receipts wait for a budget.
    pub(crate) fn is_behind(&self) -> bool {
        self.unacknowledged.is_behind()
    }

    /// For the link that serves.
    pub(crate) fn end_turn(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        peer: Option<PublicKey>,
    ) -> Result<()> {
        self.unproven.save(tx, peer)?;
        self.gaps.save(tx, directory, inbox)
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.request > 0
    }

    /// Until it has, the relay may be sending mail.
    pub(crate) fn has_verdict(&self) -> bool {
        self.verdict.is_some()
    }

    pub(crate) fn held_edges(&self) -> impl Iterator<Item = GrantId> {
        self.held.iter().filter_map(|(grant, ..)| GrantId::parse(grant).ok())
    }

    pub(crate) fn edges_held_by_senders(&self) -> impl Iterator<Item = GrantId> {
        self.held_by_senders.keys().copied()
    }

    pub(crate) fn take_grants(&mut self, grants: &[pb::Signed]) {
        if !self.held.is_empty() || !self.held_by_senders.is_empty() {
            let id = |signed| GrantId::parse(&pb::Grant::unverified(signed).ok()?.grant).ok();
            grants.iter().filter_map(id).for_each(|grant| self.note_news_of(grant));
        }
    }

    /// A bundle or a new edition of the edge may mean that its hold has ended.
    fn note_news_of(&mut self, grant: GrantId) {
        let is_named = || {
            let first = (grant.to_bytes(), 0, i32::MIN);
            self.held.range(&first..).next().is_some_and(|held| held.0 == first.0)
        };
        if !self.held.is_empty() && is_named() || self.held_by_senders.contains_key(&grant) {
            self.recheck.hurry();
        }
    }

    /// A delayed request stays open, and a Rewind brings a verdict anyway.
    fn recheck_at(&self, uplink: &Uplink) -> Option<BootTime> {
        let is_settled = self.verdict == Some(Ok(())) && self.rewind_at.is_none();
        self.recheck.due_at().filter(|_| is_settled && !uplink.has_budget())
    }

    /// Returns whether all that is confirmed has been signed for.
    pub(crate) fn acknowledge(
        &mut self,
        tx: &mut Transaction,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
        is_serving: bool,
        other_custodians: impl Iterator<Item = PublicKey>,
    ) -> Result<bool> {
        self.unacknowledged.send(tx, inbox, uplink, is_serving, other_custodians)?;
        Ok(!self.unacknowledged.is_behind())
    }

    /// Sends requests, and returns when to be called again.
    pub(crate) fn pump(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        uplink: &mut Uplink,
        relay: Option<PublicKey>,
    ) -> Result<Option<BootTime>> {
        let resumes = uplink.has_budget() && !self.has_begun();
        if resumes {
            self.gaps.resume(tx, uplink.scheduler.unspent())?;
            relay.map_or(Ok(()), |relay| self.unproven.resume(tx, inbox, relay))?;
        }
        self.drop_closed_gaps(tx, directory, inbox)?;
        // A budget may end before the verdict. A Rewind brings the reminders that a restored device lacks.
        let has_waiting = || self.gaps.any(Cause::Predecessor) || self.gaps.any(Cause::OtherBranch);
        if uplink.has_budget() && self.rewinds == 0 && has_waiting() || resumes && !self.unproven.is_empty() {
            self.rewind_at = Some(tx.now);
        }
        let is_in_vain = self.rewinds > 0 && uplink.scheduler.unspent() == 0;
        if self.rewind_at.take_if(|at| *at <= tx.now && !is_in_vain).is_some() {
            let mut rewinds =
                self.gaps.rewind(tx, directory, inbox, self.request + 1, uplink.has_budget())?;
            if uplink.has_budget() {
                self.unproven.name(&mut rewinds);
            }
            for rewind in rewinds {
                uplink.send(Kind::Rewind(rewind));
            }
            self.rewinds += 1;
            self.ask_again();
        }
        // The last verdict stands meanwhile, so the application hears only of a change.
        self.asked &= self.recheck_at(uplink).is_none_or(|at| at > tx.now);
        if !std::mem::replace(&mut self.asked, true) {
            self.recheck.note_request();
            self.request += 1;
            let kept = if self.request == 1 { inbox.kept(tx)? } else { Vec::new() };
            if !kept.is_empty() {
                self.unacknowledged.note_named(tx)?;
            }
            uplink.send(Kind::Collect(pb::Collect {
                partials: inbox.downloads.partials(tx)?,
                pack: true,
                copy: super::lapses::name_of_copy(tx)?,
                kept_runs: kept.iter().map(|(grant, tip)| pb::Collect::run_name(*grant, tip.run)).collect(),
                kept_through: kept.iter().map(|(_, tip)| tip.seq).collect(),
                frugal_from: if uplink.has_budget() {
                    1 + tx.entropy.below(u16::MAX.into()) as u32
                } else {
                    0
                },
                ..pb::Collect::new(self.request)
            }));
        }
        if !self.gaps.is_empty() && self.verdict.is_some() && self.rewind_at.is_none() {
            self.rewind_at = Some(tx.now + backoff(&mut tx.entropy, REWIND_MIN, REWIND_MAX, self.rewinds));
        }
        Ok(earliest(self.rewind_at.filter(|_| !is_in_vain), self.recheck_at(uplink)))
    }

    pub(crate) fn take_parcel(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        mut parcel: Parcel,
    ) -> Result<()> {
        let header = *parcel.envelope.header();
        self.downloading.remove(&header.grant);
        let handled = self.handle(tx, directory, inbox, &mut parcel)?;
        match handled {
            Handled::Done => {
                self.note_news_of(header.grant);
                self.unacknowledged.note(tx, inbox, header)?
            }
            Handled::Download => {
                self.gaps.withdraw_losses_behind(&header);
                self.downloading.insert(header.grant, parcel);
            }
            Handled::Gap(cause) => {
                // A sender can make each check cost public-key work, and dropped parcels come again and again.
                let matters = header.is_marked || !self.gaps.is_behind_gap(tx, inbox, &header)?;
                let sender = directory.sender_key(header.grant).filter(|_| matters);
                let is_true = sender.is_some_and(|sender| parcel.has_true_header(&mut tx.me, &sender));
                self.gaps.note(tx, inbox, &parcel, cause, is_true)?;
                if is_true && header.is_marked {
                    self.gaps.note_acceptance(header.grant, header.place);
                }
            }
            Handled::Ignored => {}
        }
        Ok(())
    }

    pub(crate) fn take_acceptance(&mut self, tx: &Transaction, directory: &Directory, word: &pb::Acceptance) {
        if let Ok(grant) = GrantId::parse(&word.grant)
            && let Some(place) = self.gaps.place(grant, word.run, word.seq)
            && directory.sender_key(grant).is_some_and(|sender| word.is_signed_by(tx.me.network, &sender))
        {
            self.gaps.note_acceptance(grant, place);
        }
    }

    /// For a parcel that did not fit. Another branch's may be on their way, and must not get past it.
    pub(crate) fn postpone(&mut self, tx: &mut Transaction, inbox: &Inbox, parcel: &Parcel) -> Result<()> {
        self.gaps.withdraw_losses_behind(parcel.envelope.header());
        if parcel.turn > 0 { self.gaps.note(tx, inbox, parcel, Cause::Room, false) } else { Ok(()) }
    }

    fn handle(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        parcel: &mut Parcel,
    ) -> Result<Handled> {
        let header = *parcel.envelope.header();
        let Header { grant, place, .. } = header;
        let Some(sender) = directory.sender_key(grant) else { return Ok(Handled::Gap(Cause::Directory)) };
        if directory.edge(grant).revoked {
            return Ok(Handled::Ignored);
        }
        if let Some(line) = self.unproven.take_before(&header) {
            if !parcel.is_authentic(&mut tx.me, &sender) {
                self.unproven.keep(line, header);
                return Ok(Handled::Ignored);
            }
            self.skip_unproven(tx, directory, inbox, line)?;
        }
        let (fit, is_shrunk) = (inbox.fit(tx, &header)?, parcel.envelope.wrapped_key().is_none());
        if let Some(number) = inbox.find_lost(&header).filter(|_| fit == Fit::Duplicate) {
            match parcel.open(&mut tx.me, &sender) {
                Opened::Forged => return Ok(Handled::Ignored),
                Opened::HeaderOnly if !is_shrunk => return Ok(Handled::Download),
                Opened::Payload(content) => inbox.regain(tx, directory, number, &header, content.payload)?,
                Opened::WrongBody if self.gaps.confirmed(grant, place) != Some(Cause::Body) => {
                    return Ok(Handled::Gap(Cause::Body));
                }
                _ => inbox.give_up_lost(tx, number)?,
            }
            return Ok(Handled::Done);
        }
        let is_beyond_proof = self.gaps.is_beyond_proof(inbox, grant, place);
        match fit {
            // Its receipt will repeat what this header says of its ancestors and its expiry.
            Fit::Duplicate if parcel.is_authentic(&mut tx.me, &sender) => return Ok(Handled::Done),
            Fit::Duplicate => return Ok(Handled::Ignored),
            Fit::Gap if is_beyond_proof || self.gaps.follows_loss(grant, place) => {}
            // Until the horizon can have passed, no relay has deleted an ancestor, so the gap is an ordinary one.
            Fit::Gap if is_shrunk && header.horizon <= tx.clock.latest(tx.now) + CHECKPOINT_WIDTH_MAX => {
                return Ok(Handled::Gap(Cause::Time));
            }
            Fit::Gap => return Ok(Handled::Gap(Cause::Predecessor)),
            Fit::Next | Fit::AfterExpired => {}
        }
        if self.gaps.hold_back(tx, directory, inbox, grant, (parcel.turn, place))? {
            return Ok(Handled::Gap(Cause::OtherBranch));
        }
        let opened = parcel.open(&mut tx.me, &sender);
        if matches!(opened, Opened::Forged) {
            self.unproven.keep(Vec::new(), header);
            return Ok(Handled::Ignored);
        }
        let is_for_leaving = is_shrunk && parcel.is_for_leaving && header.mission.is_some();
        let has_expired = tx.clock.has_expired(tx.now, header.expires_at)
            || is_shrunk
                && !parcel.is_cancelled
                && !is_for_leaving
                && header.expires_at <= tx.clock.counted(tx.now) + ABANDONED_MARGIN;
        match fit {
            Fit::Gap if is_beyond_proof => inbox.move_past_unknown(tx, directory, grant, place)?,
            Fit::Gap => inbox.skip_ancestors(tx, directory, &header, Skip::Lost)?,
            Fit::AfterExpired if !has_expired => {
                inbox.skip_ancestors(tx, directory, &header, Skip::Expired)?
            }
            _ => {}
        }
        match opened {
            _ if has_expired => inbox.skip_expired(tx, directory, &header, fit)?,
            _ if is_for_leaving => inbox.skip(tx, directory, &header, Skip::NotMember)?,
            _ if is_shrunk && parcel.is_cancelled => inbox.skip(tx, directory, &header, Skip::Cancelled)?,
            _ if is_shrunk => inbox.skip(tx, directory, &header, Skip::Abandoned)?,
            Opened::Payload(content) => {
                inbox.deliver(tx, directory, &header, content, parcel.arrived_at)?;
                inbox.note_if_undated(tx, parcel);
            }
            Opened::HeaderOnly if header.body_bytes as usize <= BODY_BYTES_MAX => {
                return Ok(Handled::Download);
            }
            // A part of it may have been damaged in this device's store, so it is fetched once more.
            Opened::WrongBody if self.gaps.confirmed(grant, place) != Some(Cause::Body) => {
                return Ok(Handled::Gap(Cause::Body));
            }
            _ => inbox.skip(tx, directory, &header, Skip::Unopenable)?,
        }
        Ok(Handled::Done)
    }

    fn skip_unproven(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        line: Vec<Header>,
    ) -> Result<()> {
        for header in line {
            match inbox.fit(tx, &header)? {
                // The true one has come since.
                Fit::Duplicate | Fit::Gap => continue,
                Fit::AfterExpired => inbox.skip_ancestors(tx, directory, &header, Skip::Expired)?,
                Fit::Next => {}
            }
            inbox.skip(tx, directory, &header, Skip::Unopenable)?;
            self.unacknowledged.note(tx, inbox, header)?;
        }
        Ok(())
    }

    pub(crate) fn note_reminders(&mut self, receipts: &[Receipt]) {
        for receipt in receipts {
            self.gaps.old_reminders.note(receipt);
            self.gaps.doubt(receipt.grant);
        }
    }

    pub(crate) fn take_download(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &mut Inbox,
        download: pb::Download,
    ) -> Result<()> {
        let parcel = GrantId::parse(&download.grant).ok().and_then(|grant| self.downloading.get(&grant));
        let Some(parcel) = parcel.filter(|it| it.envelope.header().bundle().0[..] == download.bundle) else {
            return Ok(());
        };
        let (envelope, turn, arrived_at) = (parcel.envelope.clone(), parcel.turn, parcel.arrived_at);
        match inbox.downloads.take_chunk(tx, envelope.header(), download.index, &download.data)? {
            Progress::Continues => Ok(()),
            Progress::Complete(body) => {
                let mut whole = Parcel::new(envelope, body, turn);
                whole.arrived_at = arrived_at;
                self.take_parcel(tx, directory, inbox, whole)
            }
            Progress::Broken => {
                self.downloading.remove(&envelope.header().grant);
                self.gaps.note(
                    tx,
                    inbox,
                    &Parcel::new(envelope, Default::default(), turn),
                    Cause::Body,
                    false,
                )
            }
        }
    }

    pub(crate) fn take_more_held(&mut self, more: pb::MoreHeld) {
        self.more_held.extend(more.held);
    }

    pub(crate) fn take_verdict(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        verdict: pb::Verdict,
    ) -> Result<()> {
        let more_held = std::mem::take(&mut self.more_held);
        if verdict.request != self.request || !self.asked {
            return Ok(());
        }
        let all_held = || verdict.held.iter().chain(&more_held);
        let key = |held: &pb::Held| (held.grant.clone(), held.count, held.reason);
        for held in all_held().filter(|held| !self.held.contains(&key(held))) {
            if let Some(from) = GrantId::parse(&held.grant).ok().and_then(|grant| directory.sender_of(grant))
            {
                tx.emit(Event::Held { from: from.to_owned(), count: held.count, reason: held.reason() });
            }
        }
        // A reason from a later release reads as unspecified, and must not pass for "caught up".
        self.verdict = Some(if verdict.delayed == 0 { Ok(()) } else { Err(verdict.delayed()) });
        self.held = all_held().map(key).collect();
        if verdict.delayed != 0 {
            return Ok(());
        }
        super::lapses::note_caught_up(tx)?;
        self.drop_closed_gaps(tx, directory, inbox)?;
        let held = BTreeSet::from_iter(self.held_edges());
        let may_be_withheld = |grant: &GrantId| verdict.may_be_purged || held.contains(grant);
        if self.gaps.weigh_verdict(tx, directory, inbox, &verdict, may_be_withheld)?
            || self.gaps.wants_left_out(tx, directory, inbox)?
        {
            (self.verdict, self.rewind_at) = (None, Some(tx.now));
        } else {
            self.tell_held_by_senders(tx, directory);
            self.recheck.take_verdict(tx, held.len() + self.held_by_senders.len());
        }
        Ok(())
    }

    fn tell_held_by_senders(&mut self, tx: &mut Transaction, directory: &Directory) {
        let told = std::mem::replace(&mut self.held_by_senders, self.gaps.held_by_senders());
        for (grant, &count) in
            self.held_by_senders.iter().filter(|(grant, count)| told.get(grant) != Some(count))
        {
            let from = directory.sender_of(*grant).unwrap_or_default().to_owned();
            tx.emit(Event::Held { from, count, reason: Reason::BundleMissing });
        }
    }

    /// `None` when caught up. A missing predecessor that no relay has does not count, unless it may have been lost.
    pub(crate) fn delay(&self) -> Option<Delay> {
        let lacks = |cause| self.gaps.any(cause);
        match self.verdict {
            None => Some(Delay::Collecting),
            Some(Err(reason)) => Some(Delay::Relay(reason)),
            Some(Ok(())) if self.unproven.has_overflowed() => Some(Delay::Relay(Reason::Malformed)),
            Some(Ok(())) if lacks(Cause::Directory) => Some(Delay::Relay(Reason::DirectoryBehind)),
            Some(Ok(())) if lacks(Cause::Body) => Some(Delay::Relay(Reason::BodyMissing)),
            Some(Ok(())) if lacks(Cause::Time) => Some(Delay::Relay(Reason::TimeUncertain)),
            Some(Ok(())) if self.gaps.may_have_loss() => Some(Delay::Relay(Reason::NotWhole)),
            Some(Ok(())) if lacks(Cause::OtherBranch) || lacks(Cause::Room) => Some(Delay::Collecting),
            Some(Ok(())) => None,
        }
    }

    fn drop_closed_gaps(&mut self, tx: &mut Transaction, directory: &Directory, inbox: &Inbox) -> Result<()> {
        if self.gaps.review(tx, directory, inbox)? && self.verdict == Some(Ok(()))
            || self.gaps.wants_left_out(tx, directory, inbox)?
        {
            (self.verdict, self.rewind_at) = (None, Some(tx.now));
        }
        if self.gaps.is_empty() && self.verdict.is_some() {
            (self.rewind_at, self.rewinds) = (None, 0);
        }
        Ok(())
    }
}
